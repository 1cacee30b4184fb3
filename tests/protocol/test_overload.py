"""Areas and leaders that are short of processor time, on the simulated network."""

from dataclasses import replace
from functools import partial

import pytest

from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.solve import Solve
from swingwatch.protocol.area import Fitted
from swingwatch.protocol.messages import Beat
from swingwatch.protocol.peers import Peers
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import BACK_OFF_S, latest_end
from tests.protocol.test_stories import until_round, versions, wait


@pytest.fixture
def cluster():
    return warmed_up(seed=1)


def slow_window(cluster, areas, late_s):
    """These areas report that late on the next window. Returns its end."""
    end = latest_end(cluster.network.now_s + 0.2) + 2
    cluster.network.run_until(end - 0.2)
    for number in areas:
        faults.pause(cluster, cluster.areas[number], 0.2 + late_s)
    return end


def count_refits(cluster):
    refits, area = [], cluster.areas[9]
    fit = area.fit
    area.fit = lambda subject, *rest: refits.append(subject.version) or fit(subject, *rest)
    return refits


@pytest.mark.parametrize("late_s", [0.8, 1.3, 1.8])
@pytest.mark.parametrize("slow", [4, 10])
def test_slow_areas_cost_time_but_neither_the_answer_nor_the_leader(cluster, slow, late_s):
    epoch, end = cluster.ledger.head.epoch, slow_window(cluster, range(slow), late_s)
    cluster.network.run_until(end + 2.9)
    [record] = versions(cluster, end)
    assert record.modes and cluster.ledger.head.epoch == epoch


def test_replies_that_never_come_leave_the_certified_median(cluster, monkeypatch):
    twin = warmed_up(seed=1)  # it has the same history, which bears on a marginal mode
    wait(cluster, 0.5)
    end = latest_end(cluster.network.now_s) + 2
    twin.network.run_until(end + 2.9)
    monkeypatch.setattr(Participant, "respond", lambda *_: None)
    cluster.network.run_until(end + 2.9)
    [record], [solved] = versions(cluster, end), versions(twin, end)
    assert record.solver.rounds == 0 < solved.solver.rounds and len(solved.modes) >= 5
    assert [m.damping_pct for m in record.modes] == pytest.approx(
        [m.damping_pct for m in solved.modes], abs=0.5
    )


def shed_fits(cluster, areas):
    for number in areas:

        def detect_only(subject, *_, number=number):
            fit = cluster.respondent(number, subject.end)._fit
            bare = replace(fit, state="overloaded", modes=fit.modes[:0], problem=None)
            return Fitted(Participant(bare), 20, is_overloaded=True)

        cluster.areas[number].fit = detect_only


def test_areas_with_no_time_to_fit_get_their_own_refusal_and_no_more_work(cluster):
    shed_fits(cluster, range(8))
    refits = count_refits(cluster)
    cluster.areas[9].held_back_s = cluster.areas[8].held_back_s = (cluster.network.now_s - 9, 0)
    wait(cluster, 10)
    [record] = versions(cluster, latest_end(cluster.network.now_s - 1))
    assert (record.reason, record.silent, set(refits)) == ("overloaded", [], {1})
    leader = cluster.leader()
    cluster.network.run_until(latest_end(cluster.network.now_s) + 3.2)
    assert sum(area.is_behind for area in leader.machine.status(leader.steady_s).areas) == 8


def test_liars_who_claim_overload_stop_neither_the_answer_nor_the_rounds(cluster):
    shed_fits(cluster, range(cluster.config.hostile_budget))
    wait(cluster, 10)
    [record] = versions(cluster, latest_end(cluster.network.now_s - 1))
    assert record.modes and record.solver.rounds


@pytest.mark.parametrize("are_awaited", [True, False])
def test_areas_that_are_always_slow_order_no_refit(cluster, are_awaited, monkeypatch):
    if not are_awaited:
        monkeypatch.setattr(Roster, "set_waits", lambda _: None)
        monkeypatch.setattr(Solve, "lacks_votes", False)
    refits = count_refits(cluster)
    for _ in range(6):
        end = slow_window(cluster, range(2), 0.9)
    cluster.network.run_until(end + 1.5)
    assert versions(cluster, end)[0].silent == ([] if are_awaited else [0, 1])
    assert set(refits) == {1}


@pytest.mark.parametrize("late_s", [0.9, 1.7])
def test_nor_does_one_that_is_always_silent_with_every_wait_left_on(cluster, late_s):
    refits = count_refits(cluster)
    for _ in range(6):
        end = slow_window(cluster, [0], late_s)
    cluster.network.run_until(end + 1.9)
    assert [record.silent for record in versions(cluster, end)] == [[0]]
    assert set(refits) == {1}


def test_a_leaders_silence_is_judged_by_its_size_and_its_recent_gaps():
    def silence_s(areas, gaps_s):
        peers, now_s = Peers(areas), 0.0
        for gap_s in [0.1, *gaps_s]:
            now_s += gap_s
            peers.heard("leader", Beat(now_s, 1, None, areas), now_s)
        return peers.silence_s

    assert silence_s(40, [0.1]) == silence_s(40, [0.3]) < silence_s(1000, [0.1]) < 0.45
    assert silence_s(1000, [0.4, 0.1]) > 0.5
    assert silence_s(1000, [0.4] + [0.1] * 600) == silence_s(1000, [3.0]) == silence_s(1000, [])


def hold_up_a_late_leader(cluster, fault=faults.pause, for_s=0.7):
    """More than f areas are too slow, and the leader is struck just before it gives them up."""
    end = slow_window(cluster, range(4), 3.1)
    cluster.network.run_until(end + 2.6)
    fault(cluster, cluster.leader(), for_s)
    cluster.network.run_until(end + 3.7)
    return end


@pytest.fixture
def backed_off(cluster):
    """The first leader's claim counts as a takeover too."""
    hold_up_a_late_leader(cluster)
    assert cluster.ledger.head.epoch == 2
    return cluster


@pytest.mark.slow
def test_takeovers_that_come_too_late_to_help_are_not_repeated(backed_off):
    epoch = backed_off.ledger.head.epoch
    for _ in range(6):
        assert versions(backed_off, hold_up_a_late_leader(backed_off))
    assert backed_off.ledger.head.epoch == epoch
    wait(backed_off, BACK_OFF_S)
    hold_up_a_late_leader(backed_off)
    assert backed_off.ledger.head.epoch == epoch + 1


@pytest.mark.parametrize(
    "fault", [faults.crash, faults.pause, partial(faults.crash, noticed=False)]
)
def test_a_late_leader_that_fails_is_replaced_in_time_all_the_same(backed_off, fault):
    assert versions(backed_off, hold_up_a_late_leader(backed_off, fault, 10))


@pytest.mark.parametrize("fault", [faults.pause, faults.cut_from_ledger, faults.isolate])
def test_a_takeover_that_can_save_its_window_is_not_put_off(backed_off, fault):
    wait(backed_off, 6)
    end = until_round(backed_off, 1)
    fault(backed_off, backed_off.leader(), 10)
    backed_off.network.run_until(end + 1)
    assert versions(backed_off, end)[0].modes


@pytest.mark.parametrize("rest_s", [6, BACK_OFF_S + 6], ids=["backed_off", "control"])
def test_co31_a_takeover_at_the_last_call_saves_its_estimate(backed_off, rest_s):
    wait(backed_off, rest_s)
    end = slow_window(backed_off, range(4), 3.1)
    backed_off.network.run_until(end - 0.1)
    faults.cut_from_ledger(backed_off, backed_off.leader(), 10)
    backed_off.network.run_until(end + 8)
    record = versions(backed_off, end)[0]
    assert record.reason != "missed_deadline" and record.decided_at < end + 4
