"""Close modes in the ambient series."""

import pytest
from support.quiet_grid import close_pair, records
from support.scenes import alarms_of


@pytest.mark.slow
def test_je47_two_close_modes_that_used_to_read_as_one_mostly_raise_an_alarm():
    grids = map(close_pair, (5001, 5009, 5021, 5022, 5023))
    assert sum(bool(alarms_of(records(grid, 800, 1180))) for grid in grids) >= 3
