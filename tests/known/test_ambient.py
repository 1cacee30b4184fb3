"""Open bugs of the ambient series."""

import pytest
from support.days import day_warns
from support.known import xfail_mostly

from bench.days.script import WATCHED_S

pytestmark = pytest.mark.slow


@xfail_mostly(reason="DY6: a healthy mode that swells by chance can warn of a fall")
def test_dy6_a_healthy_slow_mode_does_not_warn(monkeypatch):
    monkeypatch.setitem(WATCHED_S, "ordinary", (3536, 6000))
    assert not day_warns("ordinary", 8086)
