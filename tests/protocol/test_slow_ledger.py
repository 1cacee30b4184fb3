"""When the leader reads the ledger before it appends (AD6), and for old windows (PC42)."""

import pytest

from bench.notices.cluster import QUIET, fit_of
from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.protocol.timing import latest_end


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr("bench.protocol.ledger.TIMEOUT_S", 4)
    return warmed_up(seed=1)


def run(cluster, slow_s, for_s):
    """Gives each first record that was written meanwhile, with its delay."""
    cluster.ledger.slow_s, before = slow_s, len(cluster.ledger.written)
    cluster.network.run_until(cluster.network.now_s + for_s)
    records = [(at_s, entry.record()) for at_s, entry in cluster.ledger.written[before:]]
    return [
        (r, at_s - r.window.end) for at_s, r in records if (r.series, r.version) == ("window", 1)
    ]


def requests_without_a_quorum(cluster, monkeypatch):
    """The leader's, when the quorum is lost just before a window ends."""
    cluster.network.run_until(latest_end(cluster.network.now_s) + 3.8)
    leader, call, kinds = cluster.leader(), cluster.ledger.call, []

    def note(caller, request, done):
        kinds.extend([type(request).__name__] if caller == leader.name else [])
        call(caller, request, done)

    monkeypatch.setattr(cluster.ledger, "call", note)
    faults.lose_quorum(cluster, leader, 13)
    cluster.network.run_until(cluster.network.now_s + 12)
    return kinds


@pytest.mark.parametrize("slow_s", [0.6, 1.0, 1.3])
def test_on_slow_disks_a_window_waits_for_its_append_and_for_no_read(cluster, slow_s):
    run(cluster, slow_s, 10)
    written = run(cluster, slow_s, 40)
    assert len(written) == 20 and all(record.modes for record, _ in written)
    delays_s = sorted(delay_s for _, delay_s in written)
    assert delays_s[14] < slow_s + 0.15  # the others follow an ambient record's append


@pytest.mark.parametrize("slow_for_s", [0, 2, 20])
def test_a_quick_ledger_is_sent_no_estimate_without_a_quorum(cluster, monkeypatch, slow_for_s):
    run(cluster, 1.0, slow_for_s)
    run(cluster, 0, 2)
    assert set(requests_without_a_quorum(cluster, monkeypatch)) == {"ReadHead"}


def test_a_slow_ledger_that_loses_its_quorum_is_sent_one_append_at_most(cluster, monkeypatch):
    run(cluster, 1.0, 20)
    assert set(requests_without_a_quorum(cluster, monkeypatch)[1:]) == {"ReadHead"}
    assert run(cluster, 1.0, 20)[-1][0].modes


@pytest.mark.slow
@pytest.mark.parametrize("slow_s", [0.6, 1.0, 1.4])
def test_pc42_a_new_leader_revises_old_windows_while_the_ledger_is_slow(cluster, slow_s):
    network, swinging = cluster.network, Participant(fit_of([(1.13, 200, GROWING)]))
    ends = range(latest_end(network.now_s) + 4, latest_end(network.now_s) + 50, 2)
    cluster.respondent = lambda area, end: swinging if area == 3 and end in ends else QUIET
    faults._cut(cluster, "area-3", cluster.coordinators, 150)
    run(cluster, slow_s, 130)
    faults.crash(cluster, cluster.leader(), 5)
    run(cluster, slow_s, 18)
    written = run(cluster, slow_s, 60)
    records = (entry.record() for _, entry in cluster.ledger.written)
    assert set(ends) <= {record.window.end for record in records if record.notices}
    assert all(record.reason != "missed_deadline" for record, _ in written)
