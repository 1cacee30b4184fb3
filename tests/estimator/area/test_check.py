"""An area gives the right damping, or says that the model does not hold."""

import numpy as np
import pytest
from support.swings import MODES, TIMES_S, between, swings, tone

from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.model import AMPLITUDE_MHZ, DAMPING_PCT, ERROR_PCT, HZ, MODEL_HOLDS

HZ_AT_STAKE, SEEDS = 0.52, range(12)
OTHERS = (MODES[0], MODES[2])
POOR = (MODES[0], (HZ_AT_STAKE, 2.5), MODES[2])


def ringing(hz, pct, onset_s, mhz):
    """One mode, whose frequency and damping may be curves."""
    rates = 2 * np.pi * hz * (1j - pct / 100) * (onset_s <= TIMES_S)
    return mhz / 1000 * np.exp(rates.cumsum() / 30).real * (onset_s <= TIMES_S)


def votes(areas):
    """Each area's loudest estimate near the mode at stake."""
    near = (m[abs(m[:, HZ] - HZ_AT_STAKE) < 0.06] for m in (fit_window(a).modes for a in areas))
    loudest = [rows[rows[:, AMPLITUDE_MHZ].argmax()] for rows in near if len(rows)]
    return np.reshape(loudest, (-1, MODEL_HOLDS + 1))


def holds(estimates):
    return estimates[:, MODEL_HOLDS] > 0.5


def misleads(estimates, pct):
    off_pct = abs(estimates[:, DAMPING_PCT] - pct)
    return holds(estimates) & (off_pct > np.maximum(1, 3 * estimates[:, ERROR_PCT]))


@pytest.mark.parametrize("onset_s", [-8, -3, 6])
@pytest.mark.parametrize("sensors", [1, 30])
def test_a_free_decay_holds(onset_s, sensors):
    estimates = votes(swings({onset_s: 40}, POOR, sensors, seed) for seed in range(30))
    assert len(estimates) == 30
    assert holds(estimates).sum() >= 25


@pytest.mark.parametrize("move_hz", [-0.08, 0.05])
def test_a_frequency_that_moves_gives_no_wrong_damping(move_hz):
    hz = HZ_AT_STAKE + np.interp(TIMES_S, (2, 16), (-move_hz / 2, move_hz / 2))
    swing = ringing(hz, 2.4, 0, 40)
    estimates = votes(swings({0: 20}, OTHERS, 3, seed) + swing for seed in SEEDS)
    assert len(estimates) >= 9
    assert misleads(estimates, 2.4).sum() <= 1


def test_a_step_in_damping_does_not_hold():
    swing = ringing(HZ_AT_STAKE, np.where(TIMES_S < 6, 9, 0.5), 0, 80)
    estimates = votes(swings({0: 40}, OTHERS, 3, seed) + swing for seed in SEEDS)
    assert len(estimates) >= 9
    assert (~holds(estimates) | (estimates[:, DAMPING_PCT] < 1.5)).sum() >= len(estimates) - 1


def test_few_areas_are_misled_by_a_mode_that_is_rung_under_a_tone():
    estimates = votes(swings({5: 30}, MODES, 3, seed) + tone(0.525, 10) for seed in range(100))
    assert len(estimates) >= 90
    assert misleads(estimates, 5.0).sum() <= 12


def test_the_tail_of_the_last_ringdown_is_no_tone():
    swing = ringing(0.24, 4, -20, 80) + ringing(0.24, 4, 2, 60)
    fits = (fit_window(swings({2: 40}, MODES[1:], 3, seed) + swing) for seed in SEEDS)
    estimates = np.array([fit.modes[abs(fit.modes[:, HZ] - 0.24).argmin()] for fit in fits])
    assert np.median(estimates[:, DAMPING_PCT]) == pytest.approx(4, abs=0.3)
    assert holds(estimates).sum() >= 10


@pytest.mark.parametrize("again_s", [8.9, 14.7])  # against the swing
@pytest.mark.parametrize("gap_s", [0.6, 2])
def test_a_second_disturbance_in_a_gap_is_fitted(again_s, gap_s):
    lost = between(again_s - gap_s / 2, again_s + gap_s / 2)
    areas = (swings({6: 60, again_s: 25}, POOR, 3, seed) for seed in range(60))
    estimates = votes(np.where(lost, np.nan, area) for area in areas)
    assert holds(estimates).sum() >= 55
    assert np.median(estimates[:, DAMPING_PCT]) == pytest.approx(2.5, abs=0.7)
    assert misleads(estimates, 2.5).sum() <= 5


def test_a_disturbance_just_after_the_samples_begin_does_not_fail_the_model():
    time_s = np.arange(-6 * 30, 22 * 30) / 30
    since_s = np.maximum(time_s - 1, 0)
    holds = []
    for seed in range(8):
        rng = np.random.default_rng(seed)
        swing_hz = sum(
            size_hz
            * np.exp(-pct / 100 * 2 * np.pi * hz * since_s)
            * np.sin(2 * np.pi * hz * since_s)
            for hz, pct, size_hz in ((0.38, 5, 0.02), (0.72, 3.5, rng.uniform(-0.01, 0.01)))
        )
        samples = 60 + swing_hz + rng.normal(0, 2e-4, (1, len(time_s)))
        samples[:, time_s <= 0] = np.nan
        holds += fit_window(samples).modes[:, MODEL_HOLDS].tolist()
    assert len(holds) >= 8 and np.mean(np.array(holds) > 0.5) > 0.9
