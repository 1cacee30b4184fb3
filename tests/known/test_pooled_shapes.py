"""The shapes of the pooled fit."""

from pathlib import Path

from support.known import xfail_always

import swingwatch

RINGDOWN = Path(__file__).parents[1] / "offline/andes/ringdown.csv"


@xfail_always(reason="PS1: the common motion after a fault leaks into a weak mode's shape")
def test_the_two_generators_of_a_local_mode_swing_against_each_other():
    [fit] = swingwatch.analyze(RINGDOWN, pooled=True).records
    [local] = (mode for mode in fit.modes + fit.withheld if abs(mode.frequency_hz - 1.108) < 0.02)
    phases_deg = {share.station: share.phase_deg for share in local.shares}
    assert 135 < (phases_deg["G1"] - phases_deg["G2"]) % 360 < 225
