"""The common frequency of a real grid bends and wanders, and neither is a swing."""

import numpy as np
import pytest
from scipy import signal
from support.stories import analyzed

from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.model import HZ, poles_of

TIMES_S = np.arange(60 * RATE_HZ) / RATE_HZ
LOSS_S = 8


def after_a_trip(areas, hz, pct, hz_per_s, shed, governors):
    """Load is shed 8 s after the loss, over 3 s. Governors have a rate limit, a gain and a lag."""
    (limit, gain, lag_s), off_hz, answer, common = governors, 0.0, 0.0, []
    done = ((TIMES_S - LOSS_S - 8) / 3).clip(0, 1)
    for loss in hz_per_s * (TIMES_S > LOSS_S) * (1 - shed * done**2 * (3 - 2 * done)):
        answer += np.clip((-gain * off_hz - answer) / lag_s, -limit, limit) / RATE_HZ
        off_hz += (answer - loss - 0.05 * off_hz) / RATE_HZ
        common.append(60 + off_hz)
    ring = 0.06 * np.exp(poles_of(hz, pct) * (TIMES_S - LOSS_S).clip(0)).imag
    shape = np.cos(np.pi * (np.arange(areas) + 0.3) / max(areas, 2))
    noise = np.random.default_rng(1).normal(0, 5e-4, (areas, len(TIMES_S)))
    return common + shape[:, None] * ring + noise


def test_an_area_votes_for_the_mode_under_a_bend_and_not_for_the_bend():
    samples = after_a_trip(1, 0.7, 15, 0.2, 0.5, (1, 0.3, 15))[:, : 26 * RATE_HZ]
    assert fit_window(samples).modes[:, HZ] == pytest.approx([0.7], abs=0.01)


@pytest.mark.slow
@pytest.mark.parametrize(
    "grid",
    [
        (12, 0.7, 15, 0.2, 0.5, (1, 0.3, 15)),
        (12, 0.4, 9, 0.3, 0.3, (0.01, 0.8, 10)),
        (1, 0.7, 15, 0.3, 0.3, (0.04, 0.3, 15)),
    ],
)
def test_go1_load_shedding_is_no_mode(tmp_path, grid):
    records = analyzed(tmp_path / "trip.npz", after_a_trip(*grid)[:, None])
    published_hz = [mode.frequency_hz for record in records for mode in record.modes]
    assert published_hz or grid[0] == 1
    assert published_hz == pytest.approx([grid[1]] * len(published_hz), abs=0.03)


def resonance(rng, hz, pct, mhz):
    turn = np.exp(poles_of(hz, pct) / RATE_HZ)
    values = signal.lfilter([1], np.poly([turn, turn.conj()]).real, rng.normal(size=9000))[-3600:]
    return values * mhz / 1000 / values.std()


@pytest.mark.slow
@pytest.mark.parametrize("seed", [0, 1])
def test_go3_ordinary_wander_is_no_disturbance(tmp_path, seed):
    rng = np.random.default_rng(seed)
    wander, mode = resonance(rng, 0.03, 35, 12), resonance(rng, 0.45, 10, 0.4)
    rows = [60 + wander + side * mode + rng.normal(0, 3e-4, (1, 3600)) for side in (1, 0.2, -0.7)]
    reasons = [record.reason for record in analyzed(tmp_path / "calm.npz", rows)]
    assert reasons.count("disturbance_in_progress") < 0.1 * len(reasons)
