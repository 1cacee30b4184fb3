"""One situation a test, on the simulated network."""

import pytest

from bench.protocol import faults
from bench.protocol.play import scenes, warmed_up
from swingwatch.drill.liars import make_liar
from swingwatch.estimator.solve import Solve
from swingwatch.protocol.area import Area, Fitted
from swingwatch.protocol.timing import latest_end


@pytest.fixture
def cast():
    return warmed_up(seed=1)


def wait(cast, seconds):
    cast.network.run_until(cast.network.now_s + seconds)


def until_round(cast, rounds):
    """Runs until the leader has sent that many rounds of the next window. Returns its end."""
    end, leader = latest_end(cast.network.now_s) + 2, cast.leader()
    cast.network.run_until(end - 0.1)
    for _ in range(rounds):
        sent_s = leader.last_target_s
        while leader.last_target_s == sent_s:
            wait(cast, 0.0005)
    return end


def versions(cast, end):
    records = [entry.record() for _, entry in cast.ledger.written]
    return [r for r in records if r.series == "window" and r.window.end == end]


def test_a_standby_resumes_from_the_checkpointed_round(cast):
    old = cast.leader()
    end = until_round(cast, 3)
    faults.crash(cast, old, 5)
    wait(cast, 1)
    [record] = versions(cast, end)
    assert record.solver.coordinator != old.name
    assert record.solver.resumed_from_round == 2
    unbroken = scenes()[cast.scene(end)][1]
    assert [m.damping_pct for m in record.modes] == pytest.approx(
        [m.damping_pct for m in unbroken.modes], abs=0.1
    )
    assert record.excluded == unbroken.excluded


def test_a_paused_leader_that_wakes_changes_nothing(cast):
    old = cast.leader()
    end = until_round(cast, 2)
    faults.pause(cast, old, 1.5)
    wait(cast, 1)
    taken_over, epoch = versions(cast, end), cast.ledger.head.epoch
    wait(cast, 10)
    assert versions(cast, end) == taken_over != []
    assert cast.ledger.head.epoch == epoch
    assert not old.machine.status(old.steady_s).leading


def test_coordinators_that_cannot_hear_each_other_settle_on_one_leader(cast):
    cast.network.cuts.update((a, b) for a in cast.coordinators for b in cast.coordinators)
    wait(cast, 6)
    epoch = cast.ledger.head.epoch
    wait(cast, 60)
    assert cast.ledger.head.epoch == epoch
    assert versions(cast, latest_end(cast.network.now_s - 1))[0].status == "estimate"


def test_a_leader_that_hears_fewer_areas_gives_way(cast):
    old = cast.leader()
    cast.network.cuts.update((f"area-{number}", old.name) for number in range(3))
    wait(cast, 6)
    assert cast.leader() is not old
    assert len(versions(cast, latest_end(cast.network.now_s - 1))[0].silent) <= 1


def test_hours_of_outage_are_filled_in_order_and_answers_resume(cast):
    processes = [*cast.coordinators.values(), *cast.areas.values()]
    for process in processes:
        cast.kill(process, noticed=True)
    wait(cast, 3 * 3600)
    for process in processes:
        cast.start(process)
    wait(cast, 6)
    slots = [entry.slot for _, entry in cast.ledger.written]
    ends = [slot.end for slot in slots if (slot.series, slot.version) == ("window", 1)]
    assert ends == list(range(ends[0], latest_end(cast.network.now_s - 0.5) + 1, 2))
    assert versions(cast, ends[-1])[0].status == "estimate"


@pytest.mark.parametrize(
    ("fault", "reason"),
    [(faults.lose_quorum, "missed_deadline"), (faults.late_samples, "too_few_areas")],
)
def test_a_refused_window_gets_a_second_version_once_it_can_be_solved(cast, fault, reason):
    end = latest_end(cast.network.now_s) + 2
    fault(cast, cast.leader(), 7)
    wait(cast, 20)
    first, second = versions(cast, end)
    assert (first.version, first.reason) == (1, reason)
    assert (second.version, second.status) == (2, "estimate")


def test_late_samples_that_change_nothing_get_no_version(cast):
    now_s = cast.network.now_s
    for area in cast.areas.values():
        area.held_back_s = (now_s - 3, now_s)
    wait(cast, 10)
    assert {entry.slot.version for _, entry in cast.ledger.written} == {1}


def test_a_lone_coordinator_with_a_fast_clock_refuses_no_future_window(cast):
    for process in [*cast.coordinators.values(), *cast.areas.values()]:
        cast.kill(process, noticed=True)
    lone, written = cast.leader(), len(cast.ledger.written)
    lone.clock_error_s = 3600
    cast.start(lone)
    wait(cast, 20)
    assert len(cast.ledger.written) == written


def test_a_solver_that_raises_costs_its_window_and_no_more(cast, monkeypatch):
    end = latest_end(cast.network.now_s) + 2
    with monkeypatch.context() as patch:
        patch.setattr(Solve, "advance", lambda self: 1 / 0)
        cast.network.run_until(end + 0.5)
    wait(cast, 2)
    assert versions(cast, end)[0].reason == "solver_failed"
    assert versions(cast, end + 2)[0].status == "estimate"


def test_a_standby_that_stalls_while_it_relays_costs_no_area_its_say(cast):
    cast.nearby = list(cast.coordinators)
    leader = cast.leader()
    end = until_round(cast, 1)
    for standby in set(cast.coordinators.values()) - {leader}:
        faults.pause(cast, standby, 1.5)
    cast.network.run_until(end + 0.05)
    assert versions(cast, end) == []
    cast.network.run_until(end + 1.05)
    [record] = versions(cast, end)
    assert record.status == "estimate"
    assert {area.weight > 0 for area in leader.machine.status(leader.steady_s).areas} == {True}


def test_an_area_that_equivocates_tells_each_coordinator_something_else(cast):
    honest = cast.respondent(0, 0)
    liar = make_liar("equivocation", None, 0, [0], seed=0)(honest._fit)
    samples, sent = cast.areas[0], []
    samples.fit = lambda subject, now_s: Fitted(liar, 20)
    area = Area(["a", "b", "c"], 0.0, samples, lambda _, said: sent.append(said), lambda: 0.0)
    for now_s in (10.5, 12.5):
        area.poll(now_s, now_s)
    assert len({said.report for said in sent}) == 3
