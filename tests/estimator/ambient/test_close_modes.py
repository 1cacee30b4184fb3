"""Close modes in the ambient series."""

import numpy as np
import pytest
from support.quiet_grid import records, traces
from support.traces import TIMES_S


@pytest.mark.slow
def test_xm4_a_poor_mode_whose_frequency_wanders_quickly_is_listed_once():
    grid = traces(416, 2, middle_hz=0.5 + 0.03 * np.sin(2 * np.pi * TIMES_S / 300))
    for record in records(grid, 800, 880):
        assert sum(abs(m.frequency_hz - 0.5) < 0.1 for m in (*record.modes, *record.withheld)) == 1
