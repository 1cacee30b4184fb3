"""Open bugs of the ambient series."""

import pytest
from support.days import day_warns
from support.known import xfail_mostly

from bench.days.script import WATCHED_S

pytestmark = pytest.mark.slow


@xfail_mostly(reason="DY4: for some minutes after switching, the readings rest on the old grid")
def test_dy4_a_healthy_mode_does_not_warn_after_switching():
    assert not day_warns("switching", 3007)


@xfail_mostly(reason="DY5: a tone that wanders about a slow mode reads as its fall")
def test_dy5_a_wandering_tone_on_a_slow_mode_is_no_fall():
    assert not day_warns("tone", 7)


@xfail_mostly(reason="DY6: a healthy slow mode that swells can warn of a fall")
def test_dy6_a_healthy_slow_mode_does_not_warn(monkeypatch):
    monkeypatch.setitem(WATCHED_S, "ordinary", (3952, 6000))
    assert not day_warns("ordinary", 5023)
