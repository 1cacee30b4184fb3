"""Open bugs that the last fixes to the alarms left."""

from dataclasses import replace

import numpy as np
from support.known import xfail_mostly
from support.scenes import QUIET, alarms_of, records_of


@xfail_mostly(reason="AL30: clocks that go wrong while the monitor runs are a confirmed island")
def test_al30_clocks_that_start_to_drift_are_no_split_grid():
    """Five of 40 areas, where f is 4, start to read 30 mHz high. They follow the grid's changes."""

    def window(number):
        rng = np.random.default_rng(number)
        grid_hz = 60 + rng.normal(0, 0.003, 2)
        error_hz = 0.03 * np.clip((number - np.array([8, 3])) / 5, 0, 1)
        means_hz = (grid_hz + rng.normal(0, 0.0002, 2) + error_hz * (a <= 4) for a in range(40))
        return {area: replace(QUIET, means_hz=tuple(own)) for area, own in enumerate(means_hz)}

    events = alarms_of(records_of([window(number) for number in range(25)]))
    assert "split" not in {each.alarm.kind for each in events}
