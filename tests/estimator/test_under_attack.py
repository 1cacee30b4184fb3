"""What records say of sources, islands and proven liars. f is 4 of 40."""

from dataclasses import replace

import numpy as np
import pytest
from support.scenes import QUIET, alarms_of, records_of, told, voting
from support.stories import (
    analyzed,
)
from support.traces import as_ambient

from bench.notices.cluster import fit_of
from swingwatch.config import Line
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.flows import Flow, SwingFlows
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import SUSTAINED
from swingwatch.estimator.solve import Solve
from swingwatch.simulator.scenario import (
    DampingChange,
    Forgery,
    GridSettings,
    Scenario,
    ShortCircuit,
)
from swingwatch.simulator.world import World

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


def test_li8_a_liar_is_no_corroborated_source_without_holding_both_ends_of_a_line():
    assert source_named({}).area == 10
    source = source_named({0: {10: 0, 11: 6}, 1: {10: 0, 12: 0}})
    assert source is None or source.area == 10 or not source.corroborated, source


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


def test_li10_a_window_with_more_than_f_proven_liars_is_refused():
    """Five honest areas read 2%. Twelve say 9%, and the record lists all twelve as excluded."""
    votes = dict.fromkeys(range(12), vote(9)) | dict.fromkeys(range(20, 25), vote(2))
    verdict = solved(votes, garblers=range(12))
    assert len(verdict.excluded) == 12 > verdict.hostile_budget
    assert not [mode.damping_pct for mode in verdict.modes]


def test_li12_a_liar_does_not_count_both_as_a_vote_and_as_a_missing_one():
    """Eleven honest areas agree, and none is silent. docs/proofs.md asks for nine."""
    honest = dict.fromkeys(range(10, 21), vote(6))
    for state in ("ringdown", "overloaded"):
        verdict = solved(honest | dict.fromkeys(LIARS, vote(30, 0.519, state=state)))
        assert verdict.modes, (state, verdict.reason)


def test_li13_the_ambient_series_is_within_a_point_of_the_run_without_the_liars_traces():
    """Areas 4 to 11 read the liars' traces. If the liars stop, they do without, and read high."""

    def ambient(pct: float):
        return as_ambient(voting([(0.3, pct, 1.5, 1, 0, 1 / 3)]))

    clean = dict(zip(range(12, 40), map(ambient, np.linspace(13.4, 16.6, 28)), strict=True))
    attacked = solved(clean | dict.fromkeys(range(12), ambient(13.3)), series="ambient")
    alone = clean | dict.fromkeys(range(4, 12), ambient(18))
    stopped = solved(alone, series="ambient")
    honest = solved(clean, series="ambient", roster=range(4, 40))
    reference = (honest.modes or honest.own_estimates)[0]
    assert attacked.modes
    for mode in attacked.modes + stopped.modes:
        assert abs(mode.damping_pct - reference.damping_pct) <= 1


def confirmed(events):
    return [e for e in events if e.alarm.confirmed and e.alarm.kind != "areas_excluded"]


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


def test_al30_clocks_that_start_to_drift_are_no_split_grid():
    """Five of 40 areas, where f is 4, start to read 30 mHz high. They follow the grid's changes."""

    def window(number):
        rng = np.random.default_rng(number)
        grid_hz = 60 + rng.normal(0, 0.003, 2)
        error_hz = 0.03 * np.clip((number - np.array([8, 3])) / 5, 0, 1)
        means_hz = (grid_hz + rng.normal(0, 0.0002, 2) + error_hz * (a <= 4) for a in range(40))
        return {area: replace(QUIET, means_hz=tuple(own)) for area, own in enumerate(means_hz)}

    events = alarms_of(records_of([window(number) for number in range(25)]))
    assert "split" not in {each.alarm.kind for each in events}


def test_ad17_two_areas_with_wrong_clocks_never_get_a_split_notice():
    rng, windows = np.random.default_rng(0), []
    for _ in range(40):
        grid_hz = 60 + rng.normal(0, 0.002, (2, 2))[0]
        means_hz = [grid_hz + 0.03] * 2 + [grid_hz] * 38 + rng.normal(0, 0.0002, (40, 2))
        windows.append({a: replace(QUIET, means_hz=tuple(own)) for a, own in enumerate(means_hz)})
    assert not any(record.notices for record in records_of(windows))


def test_ad17_an_island_of_two_areas_has_its_notice_in_every_window():
    """It is 100 mHz from the grid. Each part's frequency wanders by 2 mHz, in its own way."""
    rng, windows = np.random.default_rng(0), []
    for _ in range(40):
        grid_hz, island_hz = 60 + rng.normal(0, 0.002, (2, 2)) + [[0], [0.1]]
        means_hz = [island_hz] * 2 + [grid_hz] * 38 + rng.normal(0, 0.0002, (40, 2))
        windows.append({a: replace(QUIET, means_hz=tuple(own)) for a, own in enumerate(means_hz)})
    is_told = [any(n.kind == "split" for n in each.notices) for each in records_of(windows)]
    assert all(is_told[3:]), f"{sum(is_told)} of {len(is_told)}"  # once there is evidence


def source_of(flows, sizes, lines):
    """`sizes` has each area's swing, in MW and in times the ambient level."""
    reports = dict.fromkeys(ROSTER, Participant(QUIET).report)
    for area, (mw, over_ambient) in sizes.items():
        own = tuple(Flow(f"to {far}", flow, False) for far, flow in flows.get(area, {}).items())
        fit = fit_of([(0.7, 80, SUSTAINED)], flows=[SwingFlows(0.7, own)] if own else [])
        fit.swings["mw"], fit.swings["over_ambient"] = mw, over_ambient
        reports[area] = Participant(fit).report
    return Solve("window", ROSTER, 4, reports).conclude(lines).notices[0].source


def test_pc5_a_corroborated_source_is_named_although_a_far_area_swings_more():
    flows = {10: {11: 6}, 11: {10: -6}}
    lines = {a: [Line(terminal=f"to {b}", to_area=b) for b in own] for a, own in flows.items()}
    source = source_of(flows, {10: (30, 20), 11: (30, 20), 20: (70, 20)}, lines)
    assert (source.area, source.corroborated) == (10, True)


@pytest.mark.parametrize(("over_ambient", "is_named"), [(5, False), (20, True)])
def test_rd1_what_arrives_of_a_faint_swing_may_come_from_areas_that_miss_it(over_ambient, is_named):
    assert bool(source_of({10: {11: -12, 12: 7}}, {10: (15, over_ambient)}, {})) == is_named


@pytest.mark.parametrize(("bystander_mw", "is_named"), [(20, True), (2, False)])
def test_rd2_no_area_is_named_while_one_that_swings_more_sends_no_flows(bystander_mw, is_named):
    """Area 20 sees the swing dying away, and so keeps its flows to itself."""
    reports = {}
    for area, mw in ((10, bystander_mw), (20, 10)):
        flows = [SwingFlows(0.7, (Flow("unit", 1, False),))] * (area == 10)
        fit = fit_of([(0.7, 80, SUSTAINED)], flows=flows)
        fit.swings["mw"] = mw
        reports[area] = Participant(fit).report
    reports = dict.fromkeys(ROSTER, Participant(QUIET).report) | reports
    assert bool(Solve("window", ROSTER, 4, reports).conclude().notices[0].source) == is_named


def test_li9_a_true_island_of_more_than_f_areas_is_confirmed():
    """Its frequency leaves the grid's, which the earlier stretch shows only in part at first."""
    rng, windows = np.random.default_rng(1), []
    for number in range(20):
        offsets_hz = [[0, 0], [min(0.025 * (number + 1), 0.1), 0.1]]
        grid_hz, island_hz = 60 + rng.normal(0, 0.002, (2, 2)) + offsets_hz
        means_hz = [island_hz] * 5 + [grid_hz] * 35 + rng.normal(0, 0.0002, (40, 2))
        windows.append({a: replace(QUIET, means_hz=tuple(own)) for a, own in enumerate(means_hz)})
    assert all(record.notices[0].confirmed for record in records_of(windows))


@pytest.mark.slow
def test_es13_forgers_who_add_30_mhz_are_excluded_or_named(tmp_path):
    forgers = [3, 11]
    scenario = Scenario(
        grid=GridSettings(least_damping_pct=5, sensors_per_area=4),
        events=[
            DampingChange(at_s=0, damping_pct=2),
            ShortCircuit(at_s=36, every_s=36, size_mhz=60),
        ],
        forgeries=[Forgery(kind="calm", areas=forgers, strength=8)],
    )
    world = World(scenario, 20, 0)

    def share_caught(offset_hz):
        rows = [world.samples(area, 0, 100) + offset_hz * (area in forgers) for area in range(20)]
        estimates = [record for record in analyzed(tmp_path / "case.npz", rows) if record.modes]
        assert len(estimates) >= 10
        excluded = sum(any(each.area in forgers for each in r.excluded) for r in estimates)
        named = sum(any(each.kind == "split" for each in r.notices) for r in estimates)
        return (excluded + named) / len(estimates)

    assert share_caught(0) >= 1 / 3
    assert share_caught(0.03) >= 1 / 3


@pytest.mark.parametrize("liars", [1, 3])
def test_pc25_a_liars_word_does_not_displace_a_corroborated_source(liars):
    claims = {2 + number: {39: 1000 * 5**number} for number in range(liars)}
    source = source_named(claims)
    assert source is None or source.area == 10, source
