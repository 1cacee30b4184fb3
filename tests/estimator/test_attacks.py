"""Lying areas against the product, and against textbook ADMM to show that each lie has teeth."""

from dataclasses import replace

import numpy as np
import pytest
from support.estimates import MODES, fit_of, honest_fits, participants, verdict_of

from bench.consensus.adversary import largest_shift, search
from bench.notices.forgery import odd_fit
from bench.textbook import TextbookSolve
from swingwatch.errors import UserError
from swingwatch.estimator.certify.witness import Poll
from swingwatch.estimator.model import HZ, LocalFit
from swingwatch.estimator.report import LocalEstimates, encode_report
from swingwatch.estimator.solve import Solve
from swingwatch.simulator.liars import ATTACKS, make_liar

AREAS, HOSTILE = 100, 10
FITS = honest_fits(AREAS)
HONEST = {area: FITS[area] for area in range(HOSTILE, AREAS)}


def liars(attack, strength=None, count=HOSTILE):
    return {a: make_liar(attack, strength, a, range(count), 0)(FITS[a]) for a in range(count)}


def shift_pct(verdict):
    return largest_shift(verdict, verdict_of(HONEST, HOSTILE))[0]


def named(verdict):
    return {exclusion.area: exclusion.reason for exclusion in verdict.excluded}


@pytest.mark.parametrize("attack", ATTACKS)
def test_no_attack_costs_a_mode_moves_it_far_or_frames_an_honest_area(attack):
    present = {area: fit for area, fit in FITS.items() if area < AREAS - HOSTILE}
    verdict = verdict_of(present, HOSTILE, roster=range(AREAS), liars=liars(attack))
    assert len(verdict.modes) == len(MODES)
    assert shift_pct(verdict) < 0.2
    assert all(area < HOSTILE for area in named(verdict))
    assert sorted([*verdict.contributing, *named(verdict), *verdict.silent]) == list(range(AREAS))


@pytest.mark.parametrize(
    "attack", sorted(set(ATTACKS) - {"worst_silence", "adaptive", "decoy_notices"})
)
def test_each_attack_misleads_textbook_admm(attack):
    verdict = verdict_of(FITS, HOSTILE, liars=liars(attack), solver=TextbookSolve)
    assert shift_pct(verdict) > 0.5


@pytest.mark.parametrize(
    ("attack", "strength", "reason"),
    [
        ("slow_poisoning", None, "inconsistent_updates"),
        ("slow_poisoning", 0.001, "inconsistent_updates"),
        ("informed_poisoning", 4, "outlying_pull"),
        ("malformed_openings", None, "malformed_opening"),
    ],
)
def test_poisoners_are_named_within_one_window(attack, strength, reason):
    verdict = verdict_of(FITS, HOSTILE, liars=liars(attack, strength))
    assert named(verdict) == dict.fromkeys(range(HOSTILE), reason)
    assert all(verdict.weights[area] == 0 for area in range(HOSTILE))


def test_poisoners_cannot_hide_behind_honest_outliers():
    astray = {area: fit_of([(hz, pct + 1.8, 0.1) for hz, pct in MODES]) for area in range(90, 95)}
    verdict = verdict_of(FITS | astray, HOSTILE, liars=liars("informed_poisoning"))
    assert verdict.weights[90] == 0
    assert named(verdict) == dict.fromkeys(range(HOSTILE), "outlying_pull")


def test_an_informed_poisoner_loses_weight_before_its_place_and_never_gains_much():
    verdicts = [
        verdict_of(FITS, HOSTILE, liars=liars("informed_poisoning", tenths / 10))
        for tenths in sorted([*range(2, 30, 3), 6.5, 7])
    ]
    weights = [verdict.weights[0] for verdict in verdicts]
    assert weights == sorted(weights, reverse=True)
    assert (weights[0], weights[-1]) == (1, 0)
    assert any(0 < weight < 1 for weight in weights)
    assert max(map(shift_pct, verdicts)) < 0.2


def test_forgers_are_named_within_five_windows_and_have_a_way_back():
    calm = [(hz, pct + 2 * (mode == 1)) for mode, (hz, pct) in enumerate(MODES)]
    reputation, reasons = b"", []
    for window in range(20):
        forged = honest_fits(HOSTILE, calm, 0.25, seed=100 + window) if window < 8 else {}
        verdict = verdict_of(
            honest_fits(AREAS, seed=window) | forged, HOSTILE, reputation=reputation
        )
        reputation = verdict.reputation
        reasons.append(named(verdict))
    assert set(reasons[4]) == set(reasons[8]) == set(range(HOSTILE))
    assert reasons[-1] == {}


def test_an_offender_stays_out_of_quiet_windows_for_minutes_but_not_for_ever():
    reputation = verdict_of(FITS, HOSTILE, liars=liars("slow_poisoning", count=1)).reputation
    quiet, windows = {area: LocalFit("quiet") for area in range(3)}, 0
    while named(verdict := verdict_of(quiet, 0, reputation=reputation)) == {0: "poor_reputation"}:
        reputation, windows = verdict.reputation, windows + 1
    assert 60 <= windows <= 300


@pytest.mark.parametrize("group", [15, 30, 50, 80])
def test_a_second_group_is_refused(group):
    forged = honest_fits(group, [MODES[0], (MODES[1][0], 8.0), MODES[2]], seed=1)
    verdict = verdict_of(FITS | forged, HOSTILE)
    assert (verdict.reason, verdict.modes, verdict.excluded) == ("second_camp", [], [])
    assert len(verdict.withheld) == len(MODES)
    assert verdict.withheld[1].may_be_poorly_damped


def test_liars_cannot_make_a_second_camp_with_one_honest_outlier_on_each_mode():
    lies = dict.fromkeys(range(HOSTILE), fit_of([(hz, pct + 5, 0.2) for hz, pct in MODES]))
    astray = {
        HOSTILE + wrong: fit_of(
            [(hz, pct + 5 * (n == wrong), 0.2) for n, (hz, pct) in enumerate(MODES)]
        )
        for wrong in range(len(MODES))
    }
    assert len(verdict_of(FITS | lies | astray, HOSTILE).modes) == len(MODES)


@pytest.mark.parametrize("points", [-2.5, 5])
def test_one_odd_honest_area_and_the_liars_are_no_second_camp(points):
    odd = fit_of([(hz, pct + points * (n > 0), 0.2) for n, (hz, pct) in enumerate(MODES)])
    verdict = verdict_of(FITS | dict.fromkeys(range(HOSTILE + 1), odd), HOSTILE)
    assert len(verdict.modes) == len(MODES) and shift_pct(verdict) < 0.2


def test_a_camp_that_is_over_the_budget_by_more_than_a_quarter_is_refused():
    forged = fit_of([(hz, pct + 5 * (n > 0), 0.2) for n, (hz, pct) in enumerate(MODES)])
    verdict = verdict_of(FITS | dict.fromkeys(range(HOSTILE + 3), forged), HOSTILE)
    assert verdict.reason == "second_camp"


@pytest.mark.parametrize("goal", ["shift", "refusals"])
def test_an_adversary_that_searches_finds_little(goal):
    honest = participants({area: FITS[area] for area in range(4, 40)})
    worst = search(honest, range(4), goal, trials=40, seed=0, solver=Solve)
    assert worst.lost_modes == 0
    assert 0.02 < worst.shift_pct < 0.25


def test_an_unknown_attack_is_named():
    with pytest.raises(UserError, match="no attack named 'nope'"):
        make_liar("nope", None, 0, [0], 0)


@pytest.mark.usefixtures("stated_errors")
@pytest.mark.parametrize(("garblers", "published"), [(HOSTILE, 1), (HOSTILE + 1, 0)])
def test_malformed_openings_cost_no_more_than_absence_while_the_budget_explains_them(
    garblers, published
):
    fits = {area: fit_of([(0.4, min(max(area / 7, 6), 11), 0.3)]) for area in range(20, AREAS)}
    fits |= {area: fit_of([]) for area in range(20)}
    verdict = verdict_of(fits, HOSTILE, liars=liars("malformed_openings", count=garblers))
    assert len(verdict.modes) == published


@pytest.mark.parametrize(("garblers", "certified"), [(HOSTILE, True), (HOSTILE + 1, False)])
def test_the_same_holds_of_the_witness_rule_for_votes_too_scattered_to_publish(garblers, certified):
    """They span 11 points, so the standard error withholds the mode even where nobody lies."""
    fits = {area: fit_of([(0.4, 8 + area / 7, 0.3)]) for area in range(20, AREAS)}
    fits |= {area: fit_of([]) for area in range(20)}
    assert [mode.reason for mode in verdict_of(fits, HOSTILE).withheld] == ["too_uncertain"]
    areas = participants(fits) | liars("malformed_openings", count=garblers)
    estimates = LocalEstimates.read(list(range(AREAS)), {a: r.report for a, r in areas.items()})
    poll = Poll(estimates.modes)
    (peak,) = poll.peaks(HOSTILE)
    assert (poll.certify(peak, HOSTILE, estimates.unknown(HOSTILE)) is not None) == certified


@pytest.mark.parametrize("seed", range(60))
def test_valid_reports_with_any_values_cost_no_more_than_their_own_votes(seed, caplog):
    rng = np.random.default_rng(seed)
    forged = {a: odd_fit(rng, [hz for hz, _ in MODES]) for a in range(HOSTILE)}
    if seed % 2:
        forged = dict.fromkeys(forged, forged[0])
    estimates = LocalEstimates.read(list(forged), {a: encode_report(f) for a, f in forged.items()})
    assert estimates.valid.all() and estimates.modes[..., HZ].any(1).all()
    verdict = verdict_of(FITS | forged, HOSTILE)
    assert len(verdict.modes) == len(MODES) and shift_pct(verdict) < 0.2
    assert set(HONEST) <= set(verdict.contributing)
    assert not any(notice.confirmed for notice in verdict.notices)
    assert not caplog.records


@pytest.mark.parametrize("voting", [True, False])
def test_a_poisoner_that_pulls_further_than_it_voted_is_named_among_rough_votes(voting):
    fits = honest_fits(AREAS, scatter_pct=1.0)
    poison = make_liar("informed_poisoning", 1.5, 0, range(HOSTILE), 0)
    poisoners = {a: poison(fits[a] if voting else fit_of([])) for a in range(HOSTILE)}
    verdict = verdict_of(fits, HOSTILE, liars=poisoners)
    assert named(verdict) == dict.fromkeys(range(HOSTILE), "outlying_pull")


@pytest.mark.parametrize(("points", "excluded"), [(1.6, True), (-1.6, False), (-6, False)])
def test_a_calming_vote_is_held_against_an_area_and_an_alarming_one_never(points, excluded):
    odd = fit_of([(hz, pct + points * (n == 1), 0.3) for n, (hz, pct) in enumerate(MODES)])
    reputation, seen = b"", set()
    for _ in range(5):
        verdict = verdict_of(FITS | {0: odd}, HOSTILE, reputation=reputation)
        reputation, seen = verdict.reputation, seen | set(named(verdict))
        assert shift_pct(verdict) < 0.1
    assert seen == ({0} if excluded else set())


def test_a_liar_that_behaves_in_every_other_window_is_still_named():
    lie, reputation = fit_of([(hz, pct + 2, 0.3) for hz, pct in MODES]), b""
    for window in range(7):
        verdict = verdict_of(
            FITS | ({} if window % 2 else {0: lie}), HOSTILE, reputation=reputation
        )
        reputation = verdict.reputation
    assert named(verdict) == {0: "poor_reputation"}


@pytest.mark.parametrize("points", [1.3, 1.8])
def test_an_area_that_errs_as_it_voted_loses_its_say_before_it_is_named(points):
    astray = {0: fit_of([(hz, pct + points, 0.1) for hz, pct in MODES])}
    verdict = verdict_of(FITS | astray, HOSTILE)
    assert (verdict.weights[0], named(verdict)) == (0, {})


@pytest.mark.parametrize("points", [-3, 4])
def test_an_island_is_not_blamed_for_its_own_modes(points):
    own = honest_fits(8, [(hz, pct + points) for hz, pct in MODES], seed=1)
    fits = {
        a: replace(fit, means_hz=(59.8 if a in own else 60,) * 2) for a, fit in (FITS | own).items()
    }
    reputation = b""
    for _ in range(5):
        verdict = verdict_of(fits, HOSTILE, reputation=reputation)
        reputation = verdict.reputation
        assert (len(verdict.modes), named(verdict)) == (len(MODES), {})


def test_an_area_that_sees_a_mode_faintly_or_not_at_all_is_not_blamed():
    faint = {0: fit_of([(hz, pct + 3, 3, 0.5) for hz, pct in MODES]), 1: fit_of([])}
    reputation = b""
    for _ in range(10):
        verdict = verdict_of(FITS | faint, HOSTILE, reputation=reputation)
        reputation = verdict.reputation
        assert named(verdict) == {}
