"""Events, reports and `watch` should tell each swing and sensor as it was."""

import numpy as np
import pytest
from support import pmu
from support.known import xfail_always, xfail_live
from support.records import notice

from swingwatch.events import find_events
from tests.events.test_tracker import windows
from tests.gateway.test_reports_of_the_past import shares_of_the_first_period
from tests.gateway.test_survey import surveyed  # noqa: F401


@pytest.mark.slow
@xfail_live(reason="XE4: a spiking PMU counts as available")
async def test_xe4_a_spiking_pmu_is_not_fully_available(surveyed):  # noqa: F811
    def runs_of(area, from_s, to_s):
        noise = np.random.default_rng(from_s).standard_normal((3, 30 * (to_s - from_s)))
        hz, config = 60 + 0.0005 * noise, pmu.configuration()
        hz[1, 15::30] += 0.2
        return [pmu.run_of(config, pmu.frames(config, from_s, to_s, 0, frequency_hz=hz))]

    surveyed.stores.runs_of = runs_of
    shares = await shares_of_the_first_period(surveyed)
    assert shares["PMU 1"] < 0.99 < shares["PMU 0"]


@xfail_always(reason="YE1: growth that a fault hides passes to its ringdown")
def test_ye1_a_swing_that_began_to_grow_just_before_a_fault_keeps_its_event():
    growing = [[notice("growing", 0.19, mhz)] for mhz in (4, 5, 60, 90, 100, 110, 110, 110)]
    records = windows(*growing, *([notice("oscillating", 0.19, 90 * 0.8**n)] for n in range(14)))
    records[1].reason = "disturbance_in_progress"
    assert "growing" in [each.kind for each in find_events(records)]
