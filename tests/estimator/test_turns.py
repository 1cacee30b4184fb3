from functools import partial

import numpy as np
import pytest

from swingwatch.estimator.area.conditioning import condition
from swingwatch.estimator.area.local import fit_conditioned
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import AMPLITUDE_MHZ, ERROR_PCT, HZ, PHASE_RAD
from swingwatch.estimator.turns import AHEAD_S, Turns, age_of, predicts, repeated, replay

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
    windows = {end: window(swing_mhz, end) for end in ENDS}
    return [turns.fit(end, own, condition(own), lambda: late_s) for end, own in windows.items()]


@pytest.mark.parametrize("late_s", [0, 0.8])
def test_an_area_votes_as_a_fresh_fit_of_each_window_does(late_s):
    for end, fit in zip(ENDS, fits_of(ringdown(), late_s=late_s), strict=True):
        fresh = fit_conditioned(condition(window(ringdown(), end)))
        assert fit.age_s <= AHEAD_S
        ours, theirs = (own.modes[own.modes[:, AMPLITUDE_MHZ].argmax()] for own in (fit, fresh))
        assert ours[:2] == pytest.approx(theirs[:2], abs=0.05)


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


@pytest.mark.parametrize("late_samples", [0, 20])
def test_a_draft_made_ahead_gives_the_votes_that_the_samples_alone_give(late_samples):
    live, offline, ages_s = Turns(0, 40), Turns(0, 40), []
    for end in ENDS:
        samples = window(ringdown(), end)
        if live.wants_draft(end):
            so_far = samples.copy()
            so_far[:, -12:] = so_far[:2, -12 - late_samples :] = np.nan
            live.draft(so_far)
        ours, theirs = (turns.fit(end, samples, condition(samples)) for turns in (live, offline))
        ages_s.append(age_of(ours))
        replayed = replay(partial(window, ringdown()), end, ages_s[-1])
        assert len(ours.modes) and ours.repeated == replayed.repeated
        assert ours.modes.tolist() == theirs.modes.tolist() == replayed.modes.tolist()
    assert ages_s == pytest.approx([0] + [0.4] * 7)


def test_a_draft_is_dropped_if_a_disturbance_comes_after_it():
    turns, swing = Turns(0, 40), ringdown() + ringdown(from_s=31.7)
    for end in (30, 32):
        fit = turns.fit(end, window(swing, end), condition(window(swing, end)))
    assert age_of(fit) == 0


@pytest.mark.parametrize(("hole_s", "age_s"), [(22, AHEAD_S), (28, 0)])
def test_a_draft_with_a_restart_stands_if_enough_has_followed_that(hole_s, age_s):
    turns, swing = Turns(0, 40), np.where(abs(TIMES_S - hole_s) < 0.4, np.nan, ringdown())
    for end in (30, 32):
        fit = turns.fit(end, window(swing, end), condition(window(swing, end)))
    assert fit.problem.ringdown.restarts_s and age_of(fit) == age_s
    assert replay(partial(window, swing), 32, age_s).modes.tolist() == fit.modes.tolist()


@pytest.mark.parametrize("age_s", [8, 6 + 2 * AHEAD_S, -2, np.nan])
def test_no_fit_of_an_age_out_of_bounds_is_replayed(age_s):
    assert replay(partial(window, ringdown()), 44, 6 + AHEAD_S)
    assert replay(partial(window, ringdown()), 44, age_s) is None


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
    assert [fit.state for fit in others] == [
        "ringdown",
        *["overloaded"] * 3,
        "ringdown",
        *["overloaded"] * 2,
    ]
    turns, samples = Turns(0, 40), window(ringdown(damping_pct=1), 30)
    fit = Monitor().observe(30, samples, None, partial(turns.fit, 30, samples, late_s=lambda: 2.0))
    assert (fit.state, len(fit.modes), age_of(fit)) == ("overloaded", 0, None)
    assert fit.swings["hz"] == pytest.approx([0.5], abs=0.03)


@pytest.mark.parametrize(("copies", "drafts"), [(33, True), (34, False)])
def test_a_large_area_makes_no_draft(copies, drafts):
    turns, samples = Turns(0, 40), np.tile(window(ringdown(), 30), (copies, 1))
    assert turns.fit(30, samples, condition(samples)).state == "ringdown"
    assert turns.wants_draft(32) == drafts
