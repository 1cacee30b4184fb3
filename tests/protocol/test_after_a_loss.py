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
