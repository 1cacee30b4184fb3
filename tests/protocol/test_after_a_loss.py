"""After `recover` or `restore`, no window and version is used a second time."""

import copy
from itertools import product

import pytest
from msgspec.structs import replace

from bench.notices.cluster import QUIET, fit_of
from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.ledger.chain import Head, check_next
from swingwatch.ledger.recovery import PAUSE_S

SWINGING = Participant(fit_of([(1.13, 200, GROWING)]))


@pytest.mark.slow
@pytest.mark.parametrize("lost_s", [0, 3, 31])
@pytest.mark.parametrize(
    ("fault", "is_marked"),
    [*product(["none", "failover before"], [True, False]), ("restart", True)],
)
def test_what_was_lost_is_not_written_again_and_records_go_on(lost_s, fault, is_marked):
    """With no mark, as after a snapshot of a member's memory, only the coordinators can know."""
    cluster = warmed_up(seed=lost_s)
    network, ledger = cluster.network, cluster.ledger
    cluster.respondent = lambda area, end: SWINGING if area == 3 else QUIET
    faults._cut(cluster, "area-3", cluster.coordinators, 6)  # its swings then cause revisions
    network.run_until(network.now_s + 5)
    head, slots, written = ledger.head, copy.copy(ledger._slots), list(ledger.written)
    if fault == "failover before":
        faults.crash(cluster, cluster.leader(), 2)
    network.run_until(network.now_s + lost_s)
    served = dict(ledger._slots)

    faults.lose_quorum(cluster, None, PAUSE_S if is_marked else 0.3)
    for coordinator in cluster.coordinators.values() if fault == "restart" else ():
        faults.crash(cluster, coordinator, 1)
    ledger.head = replace(head, lost_after=head.last_window_end) if is_marked else head
    ledger._slots, ledger.written = slots, written
    network.run_until(network.now_s + 40)

    assert [slot for slot, entry in slots.items() if served.get(slot, entry) != entry] == []
    checked = Head()
    for _, entry in written:
        checked = check_next(checked, entry)
    assert checked.last_window_end > network.now_s - 4
    assert checked.last_ambient_end > network.now_s - 15
    assert written[-1][1].record().reason != "missed_deadline"


def after_failovers(count, seed):
    cluster = warmed_up(seed)
    cluster.respondent = lambda area, end: QUIET
    for _ in range(count):
        faults.crash(cluster, cluster.leader(), 2)
        cluster.network.run_until(cluster.network.now_s + 8)
    return cluster


def swap_disks(ledger, head, slots, written):
    """Gives what was on them."""
    before = ledger.head, ledger._slots, ledger.written
    ledger.head, ledger._slots, ledger.written = head, dict(slots), list(written)
    return before


def assert_one_leads_and_can_be_replaced(cluster):
    network, ledger = cluster.network, cluster.ledger
    leading = [n for n, c in cluster.coordinators.items() if c.machine.status(c.steady_s).leading]
    assert leading == [ledger.head.leader]
    cluster.kill(cluster.leader(), noticed=True)
    network.run_until(network.now_s + 6)
    assert ledger.head.last_window_end > network.now_s - 4


@pytest.mark.parametrize("failovers", range(4))
def test_lg50_one_coordinator_leads_a_ledger_that_was_founded_again(failovers):
    cluster = after_failovers(failovers, seed=failovers)
    faults.lose_quorum(cluster, None, 5)
    _, served, _ = swap_disks(cluster.ledger, Head(), {}, [])
    cluster.network.run_until(cluster.network.now_s + 15)
    assert_one_leads_and_can_be_replaced(cluster)
    assert not served.keys() & cluster.ledger._slots.keys()


@pytest.mark.slow
@pytest.mark.parametrize("recovered_s", [8, 50])
@pytest.mark.parametrize("leader", ["the same", "another", "an earlier epoch", "a later epoch"])
def test_lg51_the_true_disks_do_not_repeat_what_a_recovered_ledger_published(leader, recovered_s):
    cluster = after_failovers(2, seed=1)
    network, ledger = cluster.network, cluster.ledger
    old = ledger.head, dict(ledger._slots), list(ledger.written)
    network.run_until(network.now_s + 35)
    faults.lose_quorum(cluster, None, PAUSE_S)
    head, *true = swap_disks(ledger, replace(old[0], lost_after=old[0].last_window_end), *old[1:])
    network.run_until(network.now_s + recovered_s)

    name, epoch = ledger.head.leader, ledger.head.epoch
    name = name if leader == "the same" else min(cluster.coordinators.keys() - {name})
    epoch += {"an earlier epoch": -1, "a later epoch": 1}.get(leader, 0)
    faults.lose_quorum(cluster, None, 5)
    _, served, _ = swap_disks(ledger, replace(head, leader=name, epoch=epoch), *true)
    network.run_until(network.now_s + 15)
    assert max(served).end > head.last_window_end
    assert [slot for slot, each in ledger._slots.items() if served.get(slot, each) != each] == []
    assert_one_leads_and_can_be_replaced(cluster)
