import numpy as np
from support.known import xfail_always

from swingwatch.estimator.certify.notices import GROUP_HZ
from swingwatch.signals.swing import same_swing_up_to_hz


@xfail_always(reason="AL61: the tolerance bends at 0.75 Hz")
def test_al61_a_centre_within_half_the_tolerance_counts_a_whole_group_under_1_hz():
    hz = np.geomspace(0.14, 1, 5000)
    centres_hz = hz - (same_swing_up_to_hz(hz) - hz) / 2
    assert (same_swing_up_to_hz(centres_hz) >= hz + GROUP_HZ - 1e-9).all()
