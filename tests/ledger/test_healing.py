"""With sound disks and a working network, the ledger needs nobody."""

import asyncio
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace
from support.ledger import append_refusals, eventually, live_ledger, operate

from swingwatch.drill import sandbox
from swingwatch.ledger import members
from swingwatch.ledger.leadership import STALL_S, TICK_S
from swingwatch.ledger.process import Activity


class TwoSurvivors:
    """Raft's terms, for two members of which only `longer` has the log to win."""

    def __init__(self, statuses, longer):
        self.statuses = {name: replace(status, leader=0) for name, status in statuses.items()}
        self.terms = {name: status.raft_term for name, status in statuses.items()}
        self.longer, self.is_cut, self.calls, self.has_leader = longer, True, [], False

    async def status_of(self, _, node):
        return self.statuses[node.name]

    async def stand(self, _, node, own, term):
        self.calls.append(node.name)
        if term >= self.terms[node.name]:
            self.terms[node.name] = term + 1
            if not self.is_cut:
                self.has_leader |= node.name == self.longer and term + 1 > min(self.terms.values())
                self.terms = dict.fromkeys(self.terms, max(self.terms.values()))


async def test_two_keepers_that_fell_out_of_step_elect_the_longer_log(tmp_path, monkeypatch):
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 1)
        lost = await cluster.leader()
        shorter, longer = sorted(set(cluster.names) - {lost})
        nodes = map(cluster.config.named, (shorter, longer))
        raft = TwoSurvivors(
            {n.name: await members.status_of(ledger.etcd, n) for n in nodes}, longer
        )
        monkeypatch.setattr(members, "status_of", raft.status_of)
        monkeypatch.setattr(members, "stand", raft.stand)
        with monkeypatch.context() as patch:  # the reports that it needs for its turn come late
            patch.setattr(cluster.keepers[longer].leadership, "_is_election_due", lambda: False)
            await cluster.stop(lost)
            await eventually(lambda: asyncio.sleep(0, len(raft.calls) >= 5))
        raft.is_cut = False
        await eventually(lambda: asyncio.sleep(0, raft.has_leader or len(raft.calls) > 12))
        assert raft.has_leader


async def test_status_fails_while_one_member_has_no_quorum(tmp_path, monkeypatch):
    async def all_but_one(etcd, node):
        return node.name != "ledger-2" and await members.has_quorum(etcd, node)

    async def passes():
        return await operate(cluster, "status") == 0

    async with live_ledger(tmp_path) as cluster:
        await eventually(passes)
        monkeypatch.setattr("swingwatch.cli.ledger.has_quorum", all_but_one)
        assert await operate(cluster, "status") == 1


@pytest.mark.slow
@pytest.mark.parametrize("busy", [None, "ledger-0", "ledger-1"])
async def test_an_etcd_is_restarted_later_while_a_member_wants_the_processor(
    tmp_path, monkeypatch, busy
):
    async def no_quorum(*_):
        return False

    async with live_ledger(tmp_path) as cluster:
        for name, keeper in cluster.keepers.items():
            activity = Activity(waits_for_disk=False, wants_processor=name == busy)
            monkeypatch.setattr(keeper.process, "activity", lambda activity=activity: activity)
            monkeypatch.setattr(keeper.leadership, "_whom_to_ask", lambda: cluster.names)
        monkeypatch.setattr(members, "has_quorum", no_quorum)
        judge = cluster.keepers["ledger-0"].leadership
        first_tick = judge._tick
        await eventually(judge._stays_without_quorum)
        waited_s = (judge._tick - first_tick) * TICK_S
        assert (waited_s > 3 * STALL_S) == (busy is not None)


def storm(*arguments):
    if reason := sandbox.why_unavailable():
        pytest.skip(reason)
    command = [
        sys.executable,
        "-m",
        "swingwatch",
        "bench",
        "ledger_storm",
        "--each",
        "1",
        *arguments,
    ]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.slow
def test_the_ledger_heals_although_etcds_connections_never_recover_from_a_cut():
    storm("--kinds", "cut_all", "cut_between_survivors", "--longest-cut-s", "8", "--for-good")


@pytest.mark.slow
@pytest.mark.parametrize("members", ["3", "5"])
def test_a_short_storm_loses_no_record_and_heals_by_itself(members):
    disks = "empty_disk", "empty_disk_during_a_rejoin", "old_disk", "damaged_disk"
    kinds = "--kinds", "cut_some", "restarts", *disks
    storm("--members", members, *kinds, "--longest-cut-s", "6", "--seed", members)
