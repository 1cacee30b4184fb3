"""What liars can do to the ambient series with the votes that they spoil: three for each."""

import numpy as np
import pytest
from support.quiet_grid import traces
from support.traces import TIMES_S, fit_groups

from swingwatch.estimator import outlooks as told
from swingwatch.estimator.area.ambient.votes import MeasuredPoles
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, HZ, LocalFit

AREAS, HOSTILE, SPOILED = 40, 4, 12
NO_VOTE = LocalFit("too_uncertain")


def middle_votes(pct):
    """Ten areas' votes on the mode at 0.5 Hz, four times over."""
    fits = []
    for fit in fit_groups(traces(0, pct)):
        row = [abs(fit.modes[:, HZ] - 0.5).argmin()]
        outlooks = told.decode_outlooks([fit.outlooks], len(fit.modes))[0, row]
        fits.append(vote(fit.modes[row], outlooks))
    return fits * 4


def vote(modes, outlooks):
    tail = told.encode_outlooks(outlooks)
    return LocalFit("too_uncertain", modes, MeasuredPoles(modes), outlooks=tail)


def changed(fit, pct=None, answers=(), piece=None):
    modes, outlooks = fit.modes.copy(), told.decode_outlooks([fit.outlooks], 1)[0]
    if pct:
        factor = pct / modes[0, DAMPING_PCT]
        modes[:, [DAMPING_PCT, ERROR_PCT]] *= factor
        outlooks["answers"][:, [told.LEVEL, told.WARY_LEVEL, told.WAS_LEVEL]] += np.log(factor)
    for column, value in answers:
        outlooks["answers"][:, column] = value
    outlooks["piece"] = piece or outlooks["piece"]
    return vote(modes, outlooks)


def solved(fits, absent=0):
    voters = dict(list(enumerate(map(Participant, fits)))[absent:])
    return solve_in_process("ambient", list(voters), HOSTILE, voters)


@pytest.fixture(scope="module")
def healthy():
    return middle_votes(10)


@pytest.fixture(scope="module")
def fallen():
    return middle_votes(np.where(TIMES_S < 950, 10, 1.5))


@pytest.mark.slow
def test_p4_holds_when_liars_choose_their_readers_votes_too(healthy):
    """They push from the votes that would have pulled the other way."""
    published = 0
    for rng in map(np.random.default_rng, range(60)):
        pct = np.sort(12 + rng.uniform(0.5, 4) * rng.standard_normal(AREAS)).clip(5)
        kept = [changed(fit, own) for fit, own in zip(healthy, pct, strict=True)][SPOILED:]
        honest = solved([NO_VOTE] * SPOILED + kept, absent=HOSTILE).own_estimates[0]
        for lies in ([25] * 4 + [pct[30]] * 8, [pct[20] - 1.4] * SPOILED):
            for mode in solved([changed(healthy[0], lie) for lie in lies] + kept).modes:
                published += 1
                assert abs(mode.damping_pct - honest.damping_pct) <= 0.9
    assert published > 40


def test_the_votes_that_liars_can_spoil_make_no_mode_and_no_warning(healthy, fallen):
    lies = [changed(fallen[0], answers=[(told.POOR_ODDS, 50), (told.UNDER_3_ODDS, 50)])] * SPOILED
    verdict = solved(lies + [NO_VOTE] * (AREAS - SPOILED))
    assert (verdict.modes, verdict.withheld) == ([], [])
    verdict = solved(lies + healthy[SPOILED:])
    assert ([mode.damping_interval_pct[0] > 5 for mode in verdict.modes], verdict.withheld) == (
        [True],
        [],
    )


@pytest.mark.parametrize("answer", [None, np.nan, 6e4, -6e4])
def test_liars_cannot_hide_a_fall_whatever_they_answer(healthy, fallen, answer):
    lie = changed(healthy[0], answers=[(slice(None), answer)] if answer else [])
    verdict = solved([lie] * SPOILED + fallen[SPOILED:])
    (listed,) = *verdict.modes, *verdict.withheld
    assert listed.fell_from_pct > 5


def test_a_fall_that_two_fifths_are_sure_of_is_a_warning_and_not_a_safe_figure(healthy, fallen):
    sure = changed(fallen[0], answers=[(told.POOR_ODDS, 6)])
    (held,) = solved([sure] * 16 + healthy[16:]).withheld
    assert (held.reason, held.may_be_poorly_damped) == ("changing", True)
    assert held.damping_range_pct[0] < 5


def test_a_low_reading_gets_no_figure_and_no_warning_if_the_votes_doubt_it(healthy):
    verdict = solved([changed(fit, 3) for fit in healthy])
    assert not verdict.modes and not any(held.may_be_poorly_damped for held in verdict.withheld)


def test_a_tone_that_the_votes_see_withholds_a_low_figure_but_liars_claims_of_one_do_not(fallen):
    tone = [(told.TONE_ODDS, 8), (told.POOR_ODDS, -6), (told.UNDER_3_ODDS, -6)]
    fits = [changed(fit, answers=tone) for fit in fallen]
    verdict = solved(fits)
    assert not verdict.modes and not any(held.may_be_poorly_damped for held in verdict.withheld)
    verdict = solved(fits[:SPOILED] + fallen[SPOILED:])
    assert [bool(each.fell_from_pct) for each in (*verdict.modes, *verdict.withheld)] == [True]


def test_votes_unlike_any_that_the_network_was_shown_get_only_a_wide_range(healthy):
    verdict = solved([changed(fit, answers=[(told.WARY_LEVEL, 40)]) for fit in healthy])
    (held,) = verdict.withheld
    assert not verdict.modes and held.damping_range_pct[1] > 2.5 * held.damping_range_pct[0]


def test_ly7_liars_cannot_date_a_mode_that_few_areas_see(healthy):
    honest = [changed(fit, piece=99) for fit in healthy[:16]]
    lies = [changed(healthy[0], piece=2**32 - 1)] * HOSTILE
    (held,) = solved(lies + honest + [NO_VOTE] * 20).withheld
    assert held.describes_until == 1782
