"""Open bugs of the ambient series."""

import numpy as np
import pytest
from support.days import day_warns
from support.known import xfail_mostly
from support.quiet_grid import MODES_HZ, forcing, invented, records, traces
from support.traces import TIMES_S

from bench.days.script import WATCHED_S

pytestmark = pytest.mark.slow


@xfail_mostly(reason="DY6: a healthy mode that swells by chance can warn of a fall")
def test_dy6_a_healthy_slow_mode_does_not_warn(monkeypatch):
    monkeypatch.setitem(WATCHED_S, "ordinary", (3536, 6000))
    assert not day_warns("ordinary", 8086)


@xfail_mostly(reason="JE4: a sudden fall on a quiet grid shows only after some time")
def test_je4_no_old_figure_is_dated_after_a_sudden_fall():
    for seed in range(12):
        for record in records(traces(seed, np.where(TIMES_S < 900, 10, 1.5)), 880, 1000):
            for mode in (each for each in record.modes if abs(each.frequency_hz - 0.5) < 0.03):
                assert mode.damping_pct < 5 or mode.describes_until <= 900


@xfail_mostly(reason="UW2: a forcing of a few times the load noise can list a withheld false mode")
def test_uw2_a_moderate_forcing_lists_no_false_mode():
    for seed in range(4):
        for hz, size in ((0.67, 3), (0.67, 6), (0.38, 2), (0.38, 4)):
            found = records(traces(seed, force=forcing(hz, size, 620)), 600, 900)
            assert invented(found, MODES_HZ) == []
