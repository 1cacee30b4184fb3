"""A frequency in whole millihertz is read from its angle, which must not shrink a swing."""

import numpy as np
import pytest

from swingwatch.phasor.frequency import believable


@pytest.mark.parametrize(("rate", "hz"), [(10, 0.7), (10, 2), (10, 2.5), (10, 3.5), (15, 3.1)])
def test_ni11_a_swing_keeps_its_size(rate, hz):
    turned = 2 * np.pi * hz * (times_s := np.arange(20 * rate) / rate) + 0.7
    reported = (0.012 + 0.05 * np.sin(turned)).round(3)
    angle_rad = 2 * np.pi * 0.012 * times_s - 0.05 / hz * np.cos(turned)
    [read] = believable(reported[None], angle_rad[None], rate, np.array([60.0]))
    assert read[1:-1].std() * 2**0.5 == pytest.approx(0.05, rel=0.12)
