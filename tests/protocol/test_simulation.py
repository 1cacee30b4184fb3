"""The state machines under seeded faults, judged by the history checker."""

import pytest

from bench.protocol.trial import simulate
from swingwatch.gateway.overdue import Deadlines


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(0, 100, 25))
def test_one_failing_machine_costs_neither_an_answer_nor_much_time(first_seed):
    outcomes = {seed: simulate(seed, 2, storm=False) for seed in range(first_seed, first_seed + 25)}
    assert {seed: o.violations for seed, o in outcomes.items() if o.violations} == {}
    assert sum(outcome.failovers for outcome in outcomes.values()) > 10


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(100, 200, 25))
def test_overlapping_faults_break_no_promise_and_answers_return(first_seed):
    outcomes = {seed: simulate(seed, 5, storm=True) for seed in range(first_seed, first_seed + 25)}
    assert {seed: o.violations for seed, o in outcomes.items() if o.violations} == {}
    assert any(r.reason == "missed_deadline" for o in outcomes.values() for r in o.records)


def test_a_seed_repeats_its_run():
    assert simulate(7, 5, storm=True) == simulate(7, 5, storm=True)


@pytest.mark.slow
def test_the_checker_catches_a_ledger_without_fencing():
    runs = (simulate(seed, 20, storm=True, fencing=False) for seed in range(50))
    assert any(promise == "P2" for run in runs for promise, _ in run.violations)


@pytest.mark.slow
def test_the_checker_catches_a_late_estimate_that_is_served_as_current(monkeypatch):
    monkeypatch.setattr(Deadlines, "is_late", lambda self, end, now_s: False)
    runs = (simulate(seed, 20, storm=True) for seed in range(200))
    assert any("as current" in what for run in runs for _, what in run.violations)
