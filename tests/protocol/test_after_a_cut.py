"""A cut and its heal change the lead once at most (FL2, NJ2)."""

import pytest
from support.known import xfail_always

from bench.protocol import faults
from bench.protocol.trial import AREAS, warmed_up
from swingwatch.cluster.local import lay_out
from swingwatch.estimator.report import LocalEstimates
from swingwatch.protocol.messages import HandedOver
from swingwatch.protocol.pairs import WHOLE_S
from swingwatch.protocol.timing import HEALING_S, LAST_APPEND_S, latest_end


def wait(cluster, seconds):
    cluster.network.run_until(cluster.network.now_s + seconds)


def followers(cluster):
    return [name for name in cluster.coordinators if name != cluster.leader().name]


def cut_off(cluster, names, for_s):
    others = [name for name in cluster.coordinators if name not in names]
    others += ["ledger", *(area.name for area in cluster.areas.values())]
    for name in names:
        faults._cut(cluster, name, others, for_s, (1, -1))


def delay_s(cluster, end):
    return next(at_s for at_s, each in cluster.ledger.written if each.slot.end == end) - end


def test_a_coordinator_that_is_just_back_leaves_the_lead_to_one_that_works():
    cluster = warmed_up(seed=1)
    network, leader, epoch = cluster.network, cluster.leader().name, cluster.ledger.head.epoch
    cut_off(cluster, back := followers(cluster), 60)
    network.run_until(latest_end(network.now_s + 66) - 0.5)
    assert cluster.ledger.head.epoch == epoch
    network.cuts.update(pairs := [(leader, name) for name in back])
    network.after(0.6, lambda: network.cuts.subtract(pairs))  # when TCP has sent it again
    network.run_until(network.now_s + 10)
    assert cluster.ledger.head.epoch == epoch


@pytest.mark.parametrize(("after_s", "most_s"), [(6, 1.2), (HEALING_S + 6, 0.2)])
def test_one_that_is_back_still_takes_over_from_a_dead_leader(after_s, most_s):
    cluster = warmed_up(seed=1)
    cut_off(cluster, followers(cluster), 10)
    end = latest_end(cluster.network.now_s + 10 + after_s)
    cluster.network.run_until(end - 0.5)
    cluster.kill(cluster.leader(), noticed=False)
    wait(cluster, 4)
    assert delay_s(cluster, end) < most_s


@pytest.mark.parametrize("noticed", [True, False])
def test_a_leader_that_dies_with_over_f_areas_just_after_a_cut_costs_no_estimate(noticed):
    cluster = warmed_up(seed=1)
    cut_off(cluster, followers(cluster), 10)
    end = latest_end(cluster.network.now_s + 16)
    cluster.network.run_until(end - 0.5)
    for process in (cluster.leader(), *(cluster.areas[area] for area in range(3))):
        cluster.kill(process, noticed)
    wait(cluster, 6)
    first = next(each for _, each in cluster.ledger.written if each.slot.end == end)
    assert first.record().status == "estimate"
    assert delay_s(cluster, end) < LAST_APPEND_S


def test_a_leader_that_beats_may_be_slow_just_after_another_was_cut_off():
    cluster = warmed_up(seed=1)
    leader, epoch = cluster.leader().name, cluster.ledger.head.epoch
    cut_off(cluster, followers(cluster)[:1], 10)
    wait(cluster, 13)
    cluster.network.lags_s |= {(area.name, leader): 0.6 for area in cluster.areas.values()}
    wait(cluster, 10)
    assert cluster.ledger.head.epoch == epoch


@pytest.mark.parametrize(
    "late_s",
    [0.5, pytest.param(0.9, marks=xfail_always(reason="QI1: the follower waits too long"))],
)
def test_a_leader_that_is_cut_off_from_late_areas_is_replaced(late_s):
    config = lay_out(AREAS, "127.0.0", 0)
    config.estimator.sample_wait_s = 1.2  # as real areas lengthen it by themselves
    cluster = warmed_up(seed=1, config=config)
    for area in cluster.areas.values():
        area.stamps_error_s = -late_s
    wait(cluster, 8)
    leader, areas = cluster.leader().name, [area.name for area in cluster.areas.values()]
    faults._cut(cluster, leader, areas, 30, (1, -1))
    wait(cluster, 10)
    assert cluster.leader().name != leader


def test_the_lead_does_not_follow_whoever_the_areas_reach_first():
    cluster = warmed_up(seed=1)
    leader, epoch = cluster.leader().name, cluster.ledger.head.epoch
    away = [cluster.areas[area].name for area in range(3)]
    for name in cluster.coordinators:
        faults._cut(cluster, name, away, 26 if name == leader else 20, (1, -1))
    wait(cluster, 40)
    assert cluster.ledger.head.epoch == epoch


@pytest.mark.slow
def test_a_report_that_is_offered_again_has_no_other_pairs_reports_read(monkeypatch):
    cluster = warmed_up(seed=1, config=lay_out(AREAS, "127.0.0", 0, standbys=True))
    wait(cluster, WHOLE_S + 10)
    leader, end = cluster.leader(), latest_end(cluster.network.now_s) - 6
    report = cluster.respondent(0, end).report
    for area in range(1, AREAS):
        leader.machine.from_area(~area, HandedOver([(end, False, report)]), leader.steady_s)
    cluster.network.run_until(latest_end(cluster.network.now_s) + 3.3)
    read, rows = LocalEstimates.read, []
    monkeypatch.setattr(LocalEstimates, "read", lambda *what: rows.extend(what[0]) or read(*what))
    leader.machine.from_area(~0, HandedOver([(end, False, report)]), leader.steady_s)
    wait(cluster, 0.3)
    assert len(rows) == 2


def test_the_leader_that_a_cut_has_made_may_be_slow_too():
    cluster = warmed_up(seed=1)
    cluster.kill(cluster.leader(), noticed=False)
    wait(cluster, 4)
    leader, epoch = cluster.leader().name, cluster.ledger.head.epoch
    cluster.network.lags_s |= {(area.name, leader): 0.6 for area in cluster.areas.values()}
    wait(cluster, 10)
    assert cluster.ledger.head.epoch == epoch
