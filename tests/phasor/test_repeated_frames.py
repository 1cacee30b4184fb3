"""A concentrator that repeats a PMU's last values makes no swing of them."""

import numpy as np

from swingwatch.phasor.frequency import in_absolute_hz


def test_ct9_an_angle_that_is_repeated_once_or_twice_gives_no_false_frequency():
    places, rng = np.arange(600), np.random.default_rng(0)
    angle_rad = 2 * np.pi * 0.0404 * places / 30 + rng.normal(0, 2e-5, 600)
    sent = places - np.select([places % 35 == 3, places % 35 == 4, places % 70 == 17], [1, 2, 1])
    (hz,) = in_absolute_hz(np.full((1, 600), 60.04), angle_rad[None, sent], 30)
    assert np.nanmax(abs(hz - 60.0404)) < 0.001 and np.isfinite(hz).mean() > 0.9
    assert abs(np.nanmean(hz) - 60.0404) < 0.0001  # so it is the angle's, and not the sent one
