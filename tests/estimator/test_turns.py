import numpy as np
import pytest

from swingwatch.estimator.area.conditioning import condition
from swingwatch.estimator.area.local import fit_conditioned
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.consensus import reputation
from swingwatch.estimator.model import AMPLITUDE_MHZ, ERROR_PCT, HZ, PHASE_RAD
from swingwatch.estimator.turns import Turns, predicts, repeated

TIMES_S = np.arange(70 * 30) / 30
ENDS = range(30, 46, 2)


def ringdown(mhz=30.0, hz=0.5, damping_pct=5.0, from_s=15.0):
    since_s = (TIMES_S - from_s).clip(0)
    omega = 2 * np.pi * hz
    return mhz * np.exp(-damping_pct / 100 * omega * since_s) * np.sin(omega * since_s)


def window(swing_mhz, end):
    noise = np.random.default_rng(1).normal(0, 0.2, (6, len(TIMES_S)))
    return (60 + (swing_mhz + noise) / 1000)[:, (end - 28) * 30 : end * 30]


def fits_of(swing_mhz, areas=40, late_s=0.0):
    turns = Turns(0, areas)
    return [turns.fit(end, condition(window(swing_mhz, end)), lambda: late_s) for end in ENDS]


def test_an_area_fits_a_steady_ringdown_only_in_its_turn():
    fresh = [end for end, fit in zip(ENDS, fits_of(ringdown()), strict=True) if not fit.repeated]
    assert fresh == [30, 32, 38, 40]  # its turns, the first fit, and once as the span grows


def test_small_clusters_and_poor_damping_are_fitted_in_every_window():
    fits = fits_of(ringdown(), areas=8) + fits_of(ringdown(damping_pct=1))
    assert all(fit.state == "ringdown" and not fit.repeated for fit in fits)


@pytest.mark.parametrize(
    "change",
    [ringdown(3, from_s=30.5), ringdown(2, 0.9, 0, 30), -ringdown() * (TIMES_S > 30.3)],
    ids=["a second disturbance", "a tone", "the swing stops"],
)
def test_a_fit_that_misses_the_newest_samples_is_not_repeated(change):
    earlier = fit_conditioned(condition(window(ringdown(), 30)))
    assert predicts(earlier, 2, condition(window(ringdown(), 32)))
    assert not predicts(earlier, 2, condition(window(ringdown() + change, 32)))


def test_nothing_is_confirmed_across_a_gap():
    earlier, samples = fit_conditioned(condition(window(ringdown(), 30))), window(ringdown(), 32)
    samples[:, -45:] = np.nan
    assert not predicts(earlier, 2, condition(samples))


def test_repeated_votes_have_the_size_and_phase_of_the_new_window():
    swing = ringdown(hz=0.4, damping_pct=4)
    earlier, fresh = (fit_conditioned(condition(window(swing, end))) for end in (38, 42))
    ours, theirs = (
        fit.modes[abs(fit.modes[:, HZ] - 0.4).argmin()] for fit in (repeated(earlier, 4), fresh)
    )
    assert ours[AMPLITUDE_MHZ] == pytest.approx(theirs[AMPLITUDE_MHZ], rel=0.05)
    assert ours[PHASE_RAD] == pytest.approx(theirs[PHASE_RAD], abs=0.05)


def test_a_repeated_vote_claims_no_precision_from_samples_that_have_left_the_window():
    earlier = fit_conditioned(condition(window(ringdown(damping_pct=8), 42)))
    [before], [after] = earlier.modes, repeated(earlier, 4).modes
    assert after[ERROR_PCT] == pytest.approx(before[ERROR_PCT] * np.exp(0.08 * np.pi * 4), rel=0.1)
    assert not len(repeated(earlier, 40).modes)


def test_a_late_area_fits_only_in_its_turn_and_a_later_one_only_detects():
    first, *others = fits_of(ringdown(damping_pct=1), late_s=1.2)
    assert first.state == "overloaded"
    assert [fit.repeated for fit in others] == [False, True, True, True, False, True, True]
    turns, samples = Turns(0, 40), window(ringdown(damping_pct=1), 30)
    fit = Monitor().observe(30, samples, None, lambda given: turns.fit(30, given, lambda: 2.0))
    assert (fit.state, len(fit.modes), turns.age_s(30, fit)) == ("overloaded", 0, None)
    assert fit.swings["hz"] == pytest.approx([0.5], abs=0.03)


def test_a_liar_cannot_escape_judgement_by_calling_every_vote_repeated():
    stored, judged = b"", []
    for number in range(8):
        stored = reputation.repeats_in_a_row(stored, np.array([number % 4 > 0, True]))
        judged.append(reputation.are_fresh(stored).tolist())
    assert [honest for honest, _ in judged] == [True, False, False, False] * 2
    assert [liar for _, liar in judged] == [False] * 3 + [True] * 5
