"""The referee must be able to fail an estimator, and must be fair to a perfect one."""

import argparse
from types import SimpleNamespace

import numpy as np
import pytest

from bench.accuracy import cases
from bench.accuracy.cases import Case
from bench.accuracy.report import report
from bench.accuracy.trial import run_case
from bench.commands import accuracy
from bench.scoring import judge, judge_records
from drill.scoring import judge_against_honest
from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.certify.verdict import OwnEstimate
from swingwatch.record import Mode, Record, Window, Withheld
from swingwatch.simulator.dynamics import gather
from swingwatch.simulator.grid import damping_pct
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import load_simulation, save_simulation
from swingwatch.simulator.truth import TrueTone, WindowMode, WindowTruth
from swingwatch.simulator.world import World


def mode(hz, pct, error=0.2, kind="natural"):
    return Mode(
        frequency_hz=hz,
        damping_pct=pct,
        damping_interval_pct=(pct - 2 * error, pct + 2 * error),
        standard_error_pct=error,
        amplitude_mhz=10,
        kind=kind,
        witnesses=30,
    )


def record(*modes, end=20, withheld=()):
    return Record(
        series="window",
        window=Window(end - 20, end),
        status="estimate",
        hostile_budget=4,
        modes=list(modes),
        withheld=list(withheld),
    )


def truth(*pairs, tones=(), quiet=False):
    modes = [
        WindowMode(index, hz, pct, (pct, pct), 20, 0.1, 30, answerable=not quiet)
        for index, (hz, pct) in enumerate(pairs)
    ]
    return WindowTruth(20, None, modes, list(tones), np.empty(0, complex), quiet)


@pytest.mark.parametrize(
    ("published", "answered", "misleading", "covered"),
    [
        (mode(0.51, 5.3), 1, 0, 1),
        (mode(0.5, 5.9), 1, 0, 0),
        (mode(0.5, 6.1), 0, 1, 0),
        (mode(0.5, 6.5, error=0.8), 0, 0, 1),
        (mode(0.525, 5), 0, 0, 1),
        (mode(0.535, 5), 0, 1, 0),
        (mode(0.5, 5, kind="forced"), 0, 0, 0),
    ],
)
def test_a_published_mode_is_scored_by_its_tolerances(published, answered, misleading, covered):
    counts = judge(record(published), truth((0.5, 5))).counts
    assert [counts[key] for key in ("answerable", "answered", "misleading", "covered")] == [
        1,
        answered,
        misleading,
        covered,
    ]


def test_one_root_cannot_answer_for_two_close_modes():
    counts = judge(record(mode(0.514, 5)), truth((0.5, 5), (0.53, 5))).counts
    assert (counts["answerable"], counts["answered"]) == (2, 1)


def test_a_growing_mode_must_be_told_of():
    growing, doubt = truth((0.5, -1)), Withheld(frequency_hz=0.5, reason="too_uncertain")
    assert judge(record(withheld=[doubt]), growing).counts["danger untold"] == 1
    doubt.may_be_poorly_damped = True
    assert judge(record(withheld=[doubt]), growing).counts["danger untold"] == 0
    assert judge(record(withheld=[doubt]), growing).counts["groundless doubt"] == 0
    assert judge(record(withheld=[doubt]), truth((0.5, 8))).counts["groundless doubt"] == 1


def test_tones_and_quiet_windows_are_scored():
    forced = truth((0.3, 5), tones=[TrueTone(0.5, 7, harmonic=False, steady=True)])
    assert judge(record(mode(0.5, 0, kind="forced")), forced).counts["forced"] == 1
    assert judge(record(mode(0.5, 0)), forced).counts["tone published as natural"] == 1
    assert judge(record(mode(0.5, 6)), forced).counts["tone untold"] == 1
    counts = judge(record(mode(0.3, 5)), truth((0.3, 5), quiet=True)).counts
    assert counts["mode in a quiet window"] == 1


@pytest.mark.parametrize(
    ("published", "breaches"),
    [(mode(0.51, 5.9), 0), (mode(0.5, 6.2), 1), (mode(0.7, 3.5), 0), (mode(0.6, 5), 1)],
)
def test_breaches_are_judged_against_the_honest_run_or_its_median(published, breaches):
    medians = [OwnEstimate(0.5, 5.4, 30), OwnEstimate(0.7, 3, 12)]
    honest = SimpleNamespace(modes=[mode(0.5, 5)], own_estimates=medians)
    assert judge_against_honest([published], honest).counts["breach"] == breaches


def test_the_bound_is_the_error_of_an_estimator_that_sees_the_modal_state():
    world, errors = World(load_scenario("default"), 12, 0), []
    for end_s in range(30, 2200, 36):
        states = gather(world.dynamics.states, (end_s - 20) * RATE_HZ, end_s * RATE_HZ)
        for true in world.answerable(end_s):
            state = states[true.index]
            pole = np.log(np.vdot(state[:-1], state[1:]) / np.vdot(state[:-1], state[:-1]))
            errors.append((damping_pct(pole) - true.damping_pct) / true.bound_pct)
    assert len(errors) > 100
    assert np.std(errors) == pytest.approx(1, abs=0.2)


def test_live_records_are_judged_in_unix_time(tmp_path):
    save_simulation(tmp_path, load_scenario("default"), 40, 0, 1_800_000_000)
    simulation = load_simulation(tmp_path)
    first, *others = simulation.world.answerable(28)
    published = record(mode(first.frequency_hz, first.damping_pct), end=1_800_000_028)
    counts = judge_records(simulation, [published]).counts
    assert (counts["answerable"], counts["answered"]) == (1 + len(others), 1)


@pytest.mark.slow
def test_a_case_runs_through_the_estimator_into_the_tables():
    case = Case("stiff", "ringdown", 10, 0, attacks=("calm_10", "slow_poisoning"), last_end_s=46)
    runs = run_case(case, with_peers=False)
    assert [run.attack for run in runs] == ["none", "calm_10", "slow_poisoning"]
    assert all(run.score.counts["answered"] for run in runs)
    assert runs[1].score.counts["compared"]
    assert "| Breaches of P4 | 0 in 16 attacked windows" in report(runs)


@pytest.mark.parametrize("story", cases.STORIES)
def test_every_attack_within_the_budget_falls_on_the_same_areas(story):
    case = Case("stiff", story, 30, 4)
    grid = World(case.scenario(), 30, 4).grid
    attacks = set(cases.ATTACKS) - {cases.OVER_BUDGET}
    (hostile,) = {frozenset(World(case.scenario(a), 30, 4, grid).hostile) for a in attacks}
    assert len(hostile) == 3


def test_only_the_held_out_suite_uses_the_held_out_family_and_seeds():
    parser = argparse.ArgumentParser()
    accuracy.add_arguments(parser)
    for name, suite in accuracy.SUITES.items():
        planned = accuracy.plan(suite, parser.parse_args([name]))
        assert all((case.seed >= cases.FIRST_HELD_OUT_SEED) == suite.held_out for case in planned)
        assert any(case.family == cases.HELD_OUT_FAMILY for case in planned) == suite.held_out
