"""Open bugs of the alarms."""

from types import SimpleNamespace

import pytest
from support.known import xfail_mostly

from bench.commands.alarms import _run_grid


@pytest.mark.slow
@xfail_mostly(reason="AL44: one area takes two beating modes for a growing swing")
def test_al44_a_ringdown_beside_a_forced_swing_raises_no_second_alert():
    assert not _run_grid(SimpleNamespace(scenario="forced", areas=40, minutes=4), 302).nuisances
