"""One situation a test, on the simulated network."""

from collections import defaultdict
from itertools import chain

import numpy as np
import pytest

from bench.protocol import faults
from bench.protocol.trial import warmed_up, without_faults
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import SWING, SWING_KINDS, LocalFit
from swingwatch.estimator.solve import Solve
from swingwatch.ledger.keys import LAST_END
from swingwatch.protocol.area import Area, Fitted
from swingwatch.protocol.timing import latest_end
from swingwatch.simulator.liars import make_liar


@pytest.fixture
def cluster():
    return warmed_up(seed=1)


def wait(cluster, seconds):
    cluster.network.run_until(cluster.network.now_s + seconds)


def until_round(cluster, rounds):
    """Runs until the leader has sent that many rounds of the next window. Returns its end."""
    end, leader = latest_end(cluster.network.now_s) + 2, cluster.leader()
    cluster.network.run_until(end - 0.1)
    for _ in range(rounds):
        sent_s = leader.last_target_s
        while leader.last_target_s == sent_s:
            wait(cluster, 0.0005)
    return end


def versions(cluster, end):
    records = [entry.record() for _, entry in cluster.ledger.written]
    return [r for r in records if r.series == "window" and r.window.end == end]


def test_a_standby_resumes_from_the_checkpointed_round(cluster):
    old = cluster.leader()
    end = until_round(cluster, 2)
    faults.crash(cluster, old, 5)
    wait(cluster, 1)
    [record] = versions(cluster, end)
    assert record.solver.coordinator != old.name
    assert record.solver.resumed_from_round == 1
    unbroken = without_faults(1, end)
    assert [m.damping_pct for m in record.modes] == pytest.approx(
        [m.damping_pct for m in unbroken.modes], abs=0.1
    )
    assert record.excluded == unbroken.excluded


def test_a_paused_leader_that_wakes_changes_nothing(cluster):
    old = cluster.leader()
    end = until_round(cluster, 2)
    faults.pause(cluster, old, 1.5)
    wait(cluster, 1)
    taken_over, epoch = versions(cluster, end), cluster.ledger.head.epoch
    wait(cluster, 10)
    assert versions(cluster, end) == taken_over != []
    assert cluster.ledger.head.epoch == epoch
    assert not old.machine.status(old.steady_s).leading


def test_coordinators_that_cannot_hear_each_other_settle_on_one_leader(cluster):
    cluster.network.cuts.update((a, b) for a in cluster.coordinators for b in cluster.coordinators)
    wait(cluster, 6)
    epoch = cluster.ledger.head.epoch
    wait(cluster, 60)
    assert cluster.ledger.head.epoch == epoch
    assert versions(cluster, latest_end(cluster.network.now_s - 1))[0].status == "estimate"


@pytest.mark.slow
@pytest.mark.parametrize("for_s", [0.3, 0.5, 0.95, 1.5, 3.5, 8])
def test_a_stalled_ledger_deposes_nobody(cluster, for_s):
    epoch = cluster.ledger.head.epoch
    for rounds in (0, 1, 2) * 4:
        until_round(cluster, rounds)
        faults.lose_quorum(cluster, cluster.leader(), for_s)
        wait(cluster, for_s + 2)
    assert cluster.ledger.head.epoch == epoch


@pytest.mark.parametrize("slow_s", [0.5, 0.8, 1.4])
def test_a_slow_ledger_deposes_nobody(cluster, slow_s, monkeypatch):
    monkeypatch.setattr("bench.protocol.ledger.TIMEOUT_S", 4)
    epoch = cluster.ledger.head.epoch
    for _ in range(600):
        cluster.ledger.slow_s = slow_s * cluster.network.chance.uniform(0.3, 1.7)
        wait(cluster, 0.1)
    assert cluster.ledger.head.epoch == epoch
    assert versions(cluster, latest_end(cluster.network.now_s - 4))[0].modes


def test_a_leader_that_alone_cannot_reach_the_ledger_is_replaced_in_time(cluster):
    old = cluster.leader()
    end = until_round(cluster, 2)
    cluster.network.cuts.update([(old.name, "ledger")])
    cluster.network.run_until(end + 0.6)
    [record] = versions(cluster, end)
    assert record.modes and record.solver.coordinator != old.name


def test_a_quiet_window_needs_no_round_and_no_checkpoint(cluster, monkeypatch):
    wait(cluster, 0.5)
    quiet = Participant(LocalFit("quiet"))
    monkeypatch.setattr(cluster, "respondent", lambda area, end: quiet)
    monkeypatch.delattr(Solve, "checkpoint")
    target_s = cluster.leader().last_target_s
    wait(cluster, 4)
    [record] = versions(cluster, latest_end(cluster.network.now_s - 0.5))
    assert (record.reason, record.solver.rounds) == ("quiet", 0)
    assert cluster.leader().last_target_s == target_s


def only_area_0_sees_a_swing(cluster, monkeypatch, late_by_s):
    """Returns the versions of the next window."""
    swings = np.zeros(1, SWING)
    swings["hz"], swings["mhz"], swings["kind"] = 1.1, 9, SWING_KINDS.index("growing")
    quiet, swinging = Participant(LocalFit("quiet")), Participant(LocalFit("quiet", swings=swings))
    wait(cluster, 0.5)
    monkeypatch.setattr(cluster, "respondent", lambda area, end: quiet if area else swinging)
    end = latest_end(cluster.network.now_s) + 2
    cluster.network.run_until(end - 0.2)
    faults.pause(cluster, cluster.areas[0], 0.2 + late_by_s)
    wait(cluster, 4)
    return versions(cluster, end)


def test_a_window_with_no_rounds_waits_for_a_slow_area(cluster, monkeypatch):
    [record] = only_area_0_sees_a_swing(cluster, monkeypatch, late_by_s=0.04)
    assert (record.silent, record.notices[0].areas) == ([], [0])


def test_a_new_leader_adds_a_late_swing_under_its_own_name(cluster, monkeypatch):
    old, wait_until = cluster.leader(), cluster.network.run_until

    def crash_after_version_1(until_s):
        if until_s - cluster.network.now_s > 3:
            wait_until(cluster.network.now_s + 0.6)
            faults.crash(cluster, old, 10)
        wait_until(until_s)

    monkeypatch.setattr(cluster.network, "run_until", crash_after_version_1)
    first, second = only_area_0_sees_a_swing(cluster, monkeypatch, late_by_s=0.6)
    assert (first.solver.coordinator, second.notices[0].areas) == (old.name, [0])
    assert second.solver.coordinator != old.name and second.solver.epoch > first.solver.epoch


def test_a_stragglers_swing_gets_a_second_version_and_no_area_fits_again(cluster, monkeypatch):
    fit, asked = cluster.areas[1].fit, []
    cluster.areas[1].fit = lambda subject, *rest: asked.append(subject) or fit(subject, *rest)
    first, second = only_area_0_sees_a_swing(cluster, monkeypatch, late_by_s=0.6)
    assert (first.silent, first.notices) == ([0], [])
    assert (second.version, second.silent, second.notices[0].areas) == (2, [], [0])
    assert {subject.version for subject in asked} == {1}


def test_a_leader_that_hears_fewer_areas_gives_way(cluster):
    old = cluster.leader()
    cluster.network.cuts.update((f"area-{number}", old.name) for number in range(3))
    wait(cluster, 6)
    assert cluster.leader() is not old
    assert len(versions(cluster, latest_end(cluster.network.now_s - 1))[0].silent) <= 1


def test_a_leader_that_is_first_to_notice_dead_areas_keeps_the_lead(cluster):
    epoch, end = cluster.ledger.head.epoch, latest_end(cluster.network.now_s) + 4
    cluster.network.run_until(end - 1.5)
    for number in range(3):
        cluster.kill(cluster.areas[number], noticed=False)
        cluster.leader().link_changed(number, up=False)
    cluster.network.run_until(end + 1)
    assert versions(cluster, end)[0].solver.epoch == epoch == cluster.ledger.head.epoch


def test_hours_of_outage_are_filled_in_order_and_answers_resume(cluster):
    processes = [*cluster.coordinators.values(), *cluster.areas.values()]
    for process in processes:
        cluster.kill(process, noticed=True)
    wait(cluster, 3 * 3600)
    for process in processes:
        cluster.start(process)
    wait(cluster, 6)
    found = (entry.for_each_window(0, LAST_END) for _, entry in cluster.ledger.written)
    slots = [each.slot for each in chain.from_iterable(found)]
    ends = [slot.end for slot in slots if (slot.series, slot.version) == ("window", 1)]
    assert ends == list(range(ends[0], latest_end(cluster.network.now_s - 0.5) + 1, 2))
    assert versions(cluster, ends[-1])[0].status == "estimate"


@pytest.mark.parametrize(
    ("fault", "reason"),
    [(faults.lose_quorum, "missed_deadline"), (faults.late_samples, "too_few_areas")],
)
def test_a_refused_window_gets_a_second_version_once_it_can_be_solved(cluster, fault, reason):
    end = latest_end(cluster.network.now_s) + 2
    fault(cluster, cluster.leader(), 7)
    wait(cluster, 20)
    first, second = versions(cluster, end)
    assert (first.version, first.reason) == (1, reason)
    assert (second.version, second.status) == (2, "estimate")


def test_late_samples_that_change_nothing_get_no_version(cluster):
    now_s = cluster.network.now_s
    for area in cluster.areas.values():
        area.held_back_s = (now_s - 3, now_s)
    wait(cluster, 10)
    assert {entry.slot.version for _, entry in cluster.ledger.written} == {1}


def test_a_lone_coordinator_with_a_fast_clock_refuses_no_future_window(cluster):
    for process in [*cluster.coordinators.values(), *cluster.areas.values()]:
        cluster.kill(process, noticed=True)
    lone, written = cluster.leader(), len(cluster.ledger.written)
    lone.clock_error_s = 3600
    cluster.start(lone)
    wait(cluster, 20)
    assert len(cluster.ledger.written) == written


def test_a_solver_that_raises_costs_its_window_and_no_more(cluster, monkeypatch):
    end = latest_end(cluster.network.now_s) + 2
    with monkeypatch.context() as patch:
        patch.setattr(Solve, "advance", lambda self: 1 / 0)
        cluster.network.run_until(end + 0.5)
    wait(cluster, 2)
    assert versions(cluster, end)[0].reason == "solver_failed"
    assert versions(cluster, end + 2)[0].status == "estimate"


def test_relays_that_drop_every_row_cost_no_area_its_say(cluster):
    def weights(leader):
        return [area.weight for area in leader.machine.status(leader.steady_s).areas]

    unharmed = warmed_up(seed=1)
    unharmed.network.run_until(until_round(unharmed, 1) + 1.05)
    usual = weights(unharmed.leader())
    assert sum(weight > 0 for weight in usual) >= len(usual) - 1  # one may differ on a local mode
    cluster.with_relays = [0, 1, 2]
    for area in cluster.areas.values():
        area.hand_out = lambda *_: None
    leader = cluster.leader()
    end = until_round(cluster, 0)
    cluster.network.run_until(end + 0.05)
    assert versions(cluster, end) == []
    cluster.network.run_until(end + 1.05)
    [record] = versions(cluster, end)
    assert record.status == "estimate"
    assert all(now >= 0.85 * before for now, before in zip(weights(leader), usual, strict=True))


def test_an_area_that_equivocates_tells_each_coordinator_something_else(cluster):
    honest = cluster.respondent(0, 0)
    liar = make_liar("equivocation", None, 0, [0], seed=0)(honest._fit)
    samples = cluster.areas[0]
    samples.fit = lambda *_: Fitted(liar, 20)
    area = Area(["a", "b", "c"], 0.0, samples, lambda: 0.0)
    area.poll(10.5, 10.5)
    sent = area.poll(12.5, 12.5).to_coordinators
    assert len({said.report for _, said in sent}) == 3


def test_areas_beyond_the_first_rounds_limit_join_in_the_second(cluster, monkeypatch):
    unlimited = warmed_up(seed=1)  # with the same earlier windows, which the error model reads
    wait(unlimited, 4)
    monkeypatch.setattr("swingwatch.protocol.rounds.MOST_IN_FIRST_ROUND", 5)
    asked, reply = defaultdict(set), Area._reply

    def noted(area, target):
        asked[target.subject.end, target.round].add(area)
        return reply(area, target)

    monkeypatch.setattr(Area, "_reply", noted)
    first = latest_end(cluster.network.now_s) + 2
    wait(cluster, 4)
    for end in (first, first + 2):
        assert (len(asked[end, 0]), len(asked[end, 1])) == (5, 10)
        usual = versions(unlimited, end)[0]
        assert len(usual.modes) >= 3
        assert [m.damping_pct for m in versions(cluster, end)[0].modes] == pytest.approx(
            [m.damping_pct for m in usual.modes], abs=0.1
        )
    assert asked[first, 0].isdisjoint(asked[first + 2, 0])
