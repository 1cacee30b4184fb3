"""What is left of JE35."""

import numpy as np
from support.known import xfail_mostly

from bench.detection.bands import Day


@xfail_mostly(reason="ZT4: a swing within 0.2 Hz of half a slow source's rate reads low")
def test_zt4_a_swing_just_under_half_of_a_slow_sources_rate_has_most_of_its_size():
    day = Day.draw(40, 10, np.random.default_rng(0), switching=False)
    day.add("mhz", 25, 4.85, 25)
    assert max(dict(day.watch())[40].swings["mhz"], default=0) > 20
