"""With sound disks and a working network, the ledger needs nobody."""

import asyncio
import subprocess
import sys
from itertools import accumulate
from pathlib import Path

import pytest
from support.ledger import eventually, live_ledger, operate

from drill import sandbox
from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.ledger import leadership, members, packet_loss
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.gate import Report


@pytest.mark.slow
async def test_status_fails_while_one_member_has_no_quorum(tmp_path, monkeypatch):
    async def all_but_one(etcd, node):
        return node.name != "ledger-2" and await members.has_quorum(etcd, node)

    async def passes():
        return await operate(cluster, "status") == 0

    async with live_ledger(tmp_path) as cluster:
        await eventually(passes)
        monkeypatch.setattr("swingwatch.cli.ledger.has_quorum", all_but_one)
        assert await operate(cluster, "status") == 1


@pytest.mark.parametrize(
    ("phases", "restarts"),
    [
        ([None, "running"], True),
        ([None, "waiting", "running"], False),
        (["running", None], False),
    ],
    ids=["a cut heals", "the others restart", "it is cut off"],
)
async def test_an_etcd_with_no_quorum_is_restarted_early_only_after_a_cut(
    tmp_path, monkeypatch, phases, restarts
):
    async def ask_keepers(_, nodes):
        phase = phases.pop(0) if phases[1:] else phases[0]
        return {node.name: Report(phase=phase) for node in nodes if phase}

    context = NodeContext(tmp_path, create_local(tmp_path, 4, 1), "ledger-0")
    monkeypatch.setattr(leadership, "ask_keepers", ask_keepers)
    monkeypatch.setattr(leadership, "PROBE_S", 0.01)
    monkeypatch.setattr(leadership, "AFTER_A_CUT", 0.05)
    async with Etcd(context) as etcd:
        stall = asyncio.create_task(leadership.Leadership(context, etcd).until_stalled(bool))
        done, _ = await asyncio.wait([stall], timeout=20 if restarts else 0.5)
        stall.cancel()
    assert bool(done) == restarts


@pytest.mark.parametrize(
    ("stranded", "restarts"), [("ledger-1", True), ("ledger-2", False), ("behind NAT", True)]
)
async def test_ld1_only_a_stranded_connection_to_a_running_member_brings_an_early_restart(
    tmp_path, monkeypatch, stranded, restarts
):
    async def only_the_other_follower(*_):
        return {"ledger-1": Report(phase="running")}

    context = NodeContext(tmp_path, create_local(tmp_path, 4, 1), "ledger-0")
    host = "127.255.0.9" if stranded == "behind NAT" else context.config.named(stranded).host
    monkeypatch.setattr(leadership, "ask_keepers", only_the_other_follower)
    monkeypatch.setattr(leadership, "stranded_hosts", lambda _: {host})
    monkeypatch.setattr(leadership, "AFTER_A_CUT", 0.05)
    async with Etcd(context) as etcd:
        stall = asyncio.create_task(leadership.Leadership(context, etcd).until_stalled(bool))
        done, _ = await asyncio.wait([stall], timeout=20 if restarts else 0.7)
        stall.cancel()
    assert [each.result() for each in done] == [None] * restarts


@pytest.mark.parametrize(
    ("resent", "sent", "is_lossy"),
    [([1, 0, 2, 1, 0, 1], 8, True), ([3, 4, 1, 0, 0, 0], 8, False), ([1] * 6, 100, False)],
    ids=["a fifth is lost", "the round trip jumps", "one in a hundred is lost"],
)
def test_only_a_heavy_and_lasting_loss_of_packets_counts(monkeypatch, resent, sent, is_lossy):
    totals = enumerate(accumulate(resent, initial=50))
    looks = iter([[(b"host", 7, (again, 99 + sent * look))] for look, again in totals])
    monkeypatch.setattr(packet_loss, "_connections", lambda _: next(looks))
    loss = packet_loss.PacketLoss(1)
    assert any(loss.lossy_hosts() for _ in range(7)) == is_lossy


@pytest.mark.slow
def test_lg56_a_leader_that_loses_a_fifth_of_its_packets_is_replaced():
    printed = bench(
        "ledger_elections", "--kinds", "lossy", "--each", "1", "--round-trips-ms", *"222"
    )
    assert " terms" in printed and "; 0 terms" not in printed


def storm(*arguments):
    bench("ledger_storm", "--each", "1", *arguments)


@pytest.mark.slow
def test_lg54_a_sudden_round_trip_of_half_a_second_starts_no_election():
    options = "--kinds", "delayed", "--each", "2", "--round-trips-ms", "1", "1", "1"
    assert "; 0 terms" in bench("ledger_elections", *options)


@pytest.mark.slow
def test_a_leader_that_hears_nobody_is_replaced_though_its_heartbeats_go_on():
    printed = bench("ledger_elections", "--kinds", "deaf", "--each", "1")
    assert " terms" in printed and "; 0 terms" not in printed


def bench(*arguments):
    if reason := sandbox.why_unavailable():
        pytest.skip(reason)
    command = [sys.executable, "-m", "swingwatch", "bench", *arguments]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.slow
def test_the_ledger_heals_although_etcds_connections_never_recover_from_a_cut():
    storm("--kinds", "cut_all", "cut_between_survivors", "--longest-cut-s", "8", "--for-good")


@pytest.mark.slow
@pytest.mark.parametrize("members", ["3", "5"])
def test_a_short_storm_loses_no_record_and_heals_by_itself(members):
    disks = "empty_disk", "empty_disk_during_a_rejoin", "old_disk", "damaged_disk"
    kinds = "--kinds", "cut_some", "restarts", *disks
    storm("--members", members, *kinds, "--longest-cut-s", "6", "--seed", members)
