"""From samples to the record: a forced tone whose size changes is never published as a mode."""

import numpy as np
import pytest
from support.estimates import verdicts_of

from bench.detection.signals import ambient_mhz, watch
from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.area.monitor import Monitor

AREAS, HZ, SECONDS = 5, 0.52, 80
TIMES_S = np.arange(SECONDS * RATE_HZ) / RATE_HZ
SIZES_MHZ = {
    f"swells and fades, from {peak_s} s": 20 + 14 * np.cos(2 * np.pi * (TIMES_S - peak_s) / 45)
    for peak_s in range(0, 45, 5)
} | {"builds up": 50 * (1 - np.exp(-0.12 * (TIMES_S - 30).clip(0)))}


@pytest.mark.slow
@pytest.mark.parametrize("story", SIZES_MHZ)
def test_it_is_listed_and_never_natural(story):
    def fits(area):
        tone_mhz = (-1) ** area * SIZES_MHZ[story] * np.cos(2 * np.pi * HZ * TIMES_S)
        ambient = ambient_mhz(SECONDS, np.random.default_rng(area), noise_mhz=0.5)
        return [fit for _, fit in watch(ambient + tone_mhz, Monitor())]

    windows = [dict(enumerate(each)) for each in zip(*map(fits, range(AREAS)), strict=True)]
    verdicts = verdicts_of(windows, 1)
    near = [m for verdict in verdicts for m in verdict.modes if abs(m.frequency_hz - HZ) < 0.05]
    assert [mode for mode in near if mode.kind == "natural"] == []
    for verdict in verdicts[10:]:
        assert any(abs(notice.frequency_hz - HZ) < 0.05 for notice in verdict.notices)
