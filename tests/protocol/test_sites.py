"""Coordinators in three sites, of which one lies between the others."""

from random import Random

import pytest

from bench.protocol.cluster import Cluster
from bench.protocol.ledger import MemoryLedger
from bench.protocol.network import Network
from bench.protocol.trial import CONFIG, START_S, fits


def started(seed, central, reaches_ledger=True):
    network = Network(Random(seed), START_S)
    ledger = MemoryLedger(network, fencing=True)
    cluster = Cluster(CONFIG, [respondents for respondents, _ in fits()], network, ledger)
    near, far = (name for name in cluster.coordinators if name != central)
    for one, other, lag_s in (central, near, 0.006), (central, far, 0.014), (near, far, 0.02):
        network.lags_s[one, other] = network.lags_s[other, one] = lag_s
    network.cuts[central, "ledger"] = int(not reaches_ledger)
    ledger.no_quorum_until_s = START_S + 3
    for process in (*cluster.coordinators.values(), *cluster.areas.values()):
        cluster.start(process)
    network.run_until(START_S + 7)
    return cluster


@pytest.mark.parametrize("number", range(3))
def test_the_coordinator_between_the_others_leads_first(number):
    head = started(number, central := f"coordinator-{number}").ledger.head
    assert (head.leader, head.epoch) == (central, 1)


def test_another_leads_if_that_one_cannot():
    assert started(1, "coordinator-1", reaches_ledger=False).ledger.head.last_window_end
