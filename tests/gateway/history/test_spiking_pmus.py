"""A PMU that the area cannot use is not available."""

import numpy as np
import pytest
from support import pmu

from tests.gateway.history.test_survey import surveyed  # noqa: F401
from tests.gateway.report.test_reports_of_the_past import shares_of_the_first_period


@pytest.mark.slow
async def test_a_spiking_pmu_is_not_fully_available(surveyed):  # noqa: F811
    def runs_of(area, from_s, to_s):
        noise = np.random.default_rng(from_s).standard_normal((3, 30 * (to_s - from_s)))
        hz, config = 60 + 0.0005 * noise, pmu.configuration()
        hz[1, 15::30] += 0.2
        return [pmu.run_of(config, pmu.frames(config, from_s, to_s, 0, frequency_hz=hz))]

    surveyed.stores.runs_of = runs_of
    shares = await shares_of_the_first_period(surveyed)
    assert shares["PMU 1"] < 0.99 < shares["PMU 0"]
