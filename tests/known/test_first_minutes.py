"""Open bugs of an area that has not yet learned its ambient level."""

import numpy as np
import pytest
from scipy.signal import lfilter
from support.known import xfail_always
from support.stories import analyzed

from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.model import poles_of


def resonance(rng, hz, pct, mhz):
    turn = np.exp(poles_of(hz, pct) / RATE_HZ)
    values = lfilter([1], np.poly([turn, turn.conj()]).real, rng.normal(size=9000))[-3600:]
    return values * mhz / 1000 / values.std()


@pytest.mark.slow
@xfail_always(reason="NJ27: in an area's first minutes, calm wander is not called quiet")
def test_nj27_calm_wander_is_quiet_from_the_start(tmp_path):
    rng = np.random.default_rng(0)
    wander, mode = resonance(rng, 0.03, 35, 12), resonance(rng, 0.45, 10, 0.4)
    rows = [60 + wander + side * mode + rng.normal(0, 3e-4, (1, 3600)) for side in (1, 0.2, -0.7)]
    records = analyzed(tmp_path / "calm.npz", rows)
    assert {record.reason for record in records if record.series == "window"} == {"quiet"}
