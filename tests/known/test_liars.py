"""Open bugs in what records and alarms say under attack. Unless a test says so, f is 4 of 40."""

from dataclasses import replace

import numpy as np
from support.known import xfail_always
from support.scenes import QUIET, alarms_of, records_of, told, voting

from bench.notices.cluster import fit_of
from swingwatch.config import Line
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.flows import Flow, SwingFlows
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import SUSTAINED
from swingwatch.estimator.solve import Solve

ROSTER, LIARS = range(40), range(4)


def source_named(said, metered=(), silent=()):
    """Area 10 is the source. It feeds areas 0 and 1, and they feed 11 and 12."""
    true = {10: {0: 6, 1: 4}, 0: {10: -6, 11: 6}, 1: {10: -4, 12: 4}, 11: {0: -6}, 12: {1: -4}}
    true.update(metered)
    lines = {a: [Line(terminal=f"to {b}", to_area=b) for b in own] for a, own in true.items()}
    reports = {}
    for area in set(ROSTER) - set(silent):
        flows = tuple(Flow(f"to {b}", mw, False) for b, mw in (true | said).get(area, {}).items())
        fit = fit_of([(0.7, 80, SUSTAINED)], flows=[SwingFlows(0.7, flows)] if flows else [])
        reports[area] = Participant(fit).report
    return Solve("window", ROSTER, 4, reports).conclude(lines).notices[0].source


@xfail_always(reason="LI8: a liar is named as a corroborated source")
def test_li8_a_liar_is_no_corroborated_source_without_holding_both_ends_of_a_line():
    assert source_named({}).area == 10
    source = source_named({0: {10: 0, 11: 6}, 1: {10: 0, 12: 0}})
    assert source is None or source.area == 10 or not source.corroborated, source


@xfail_always(reason="PC5: a neighbour of a silent source is named")
def test_pc5_no_neighbour_is_named_while_the_source_is_silent():
    """The source's own lines are metered only at its end."""
    onwards = {0: {11: 6}, 1: {12: 1}, 10: {0: 6, 1: 1}, 12: {1: -1}}
    assert source_named({}, onwards).area == 10
    source = source_named({}, onwards, silent=[10])
    assert source is None or source.area == 10, source


class Garbler(Participant):
    """Its replies have the wrong size, so it is excluded on proof."""

    def respond(self, plan, target):
        return super().respond(plan, target) + b"\0"


def vote(pct: float, hz: float = 0.5, error_pct: float = 0.3, **fields):
    return replace(voting([(hz, pct, error_pct, 30, 0, 1)]), **fields)


def solved(votes, garblers=(), series="window", roster=ROSTER):
    sent = {a: (Garbler if a in garblers else Participant)(votes.get(a, QUIET)) for a in roster}
    return solve_in_process(series, roster, 4, sent)


@xfail_always(reason="LI10: more than f proven liars set the damping")
def test_li10_a_window_with_more_than_f_proven_liars_is_refused():
    """Five honest areas read 2%. Twelve say 9%, and the record lists all twelve as excluded."""
    votes = dict.fromkeys(range(12), vote(9)) | dict.fromkeys(range(20, 25), vote(2))
    verdict = solved(votes, garblers=range(12))
    assert len(verdict.excluded) == 12 > verdict.hostile_budget
    assert not [mode.damping_pct for mode in verdict.modes]


@xfail_always(reason="LI12: liars cost more answers than the method says")
def test_li12_a_liar_does_not_count_both_as_a_vote_and_as_a_missing_one():
    """Eleven honest areas agree, and none is silent. docs/method.md asks for nine."""
    honest = dict.fromkeys(range(10, 21), vote(6))
    for state in ("ringdown", "overloaded"):
        verdict = solved(honest | dict.fromkeys(LIARS, vote(30, 0.519, state=state)))
        assert verdict.modes, (state, verdict.reason)


@xfail_always(reason="LI12: liars cost more answers than the method says")
def test_li12_liars_cannot_widen_every_interval_by_claiming_a_disturbance():
    """All 36 honest areas read 3.9%, so the interval must lie under 5% for the alert to rise."""
    honest = dict.fromkeys(range(4, 40), voting([(0.5, 3.9, 0.44, 10, 0, 1)]))
    errors_pct = []
    for state in ("quiet", "disturbance_in_progress"):
        window = honest | dict.fromkeys(LIARS, replace(QUIET, state=state))
        errors_pct.append(records_of([window])[0].modes[0].standard_error_pct)
    assert errors_pct[1] == errors_pct[0]


@xfail_always(reason="LI13: the ambient reference is not a cluster without the liars")
def test_li13_the_ambient_series_is_within_a_point_of_what_the_honest_areas_give_alone():
    """Areas 4 to 7 read the liars' traces. With the liars gone they fit alone, and read high."""

    def ambient(pct: float):
        return replace(voting([(0.3, pct, 1.5, 1, 0, 1 / 3)]), state="too_uncertain")

    clean = dict(zip(range(8, 40), map(ambient, np.linspace(12.2, 17.8, 32)), strict=True))
    attacked = solved(clean | dict.fromkeys(range(8), ambient(12)), series="ambient")
    alone = clean | dict.fromkeys(range(4, 8), ambient(18))
    honest = solved(alone, series="ambient", roster=range(4, 40))
    for mode in attacked.modes:
        reference = (honest.modes or honest.own_estimates)[0]
        assert abs(mode.damping_pct - reference.damping_pct) <= 1


def confirmed(events):
    return [e for e in events if e.alarm.confirmed and e.alarm.kind != "areas_excluded"]


@xfail_always(reason="LI9: one drifting clock and the liars split the grid")
def test_li9_one_drifting_clock_and_the_liars_are_no_split_grid():
    """Area 4's clock is 500 ppm fast, so its frequency is 30 mHz off and follows the grid's."""

    def window(number: int) -> dict:
        rng = np.random.default_rng(number)
        grid_hz = 60 + rng.normal(0, 0.003, 2)
        means_hz = [grid_hz + rng.normal(0, 0.0002, 2) + 0.03 * (area <= 4) for area in range(40)]
        return {area: replace(QUIET, means_hz=tuple(own)) for area, own in enumerate(means_hz)}

    windows = [window(number) for number in range(10)]
    assert not alarms_of(records_of(windows, liars_absent=True))
    assert not told(confirmed(alarms_of(records_of(windows))))
