"""The start gate, on real etcd."""

import argparse
import asyncio
import re
import shutil
import signal
import socket
from contextlib import suppress

import psutil
import pytest
from support.ledger import append_refusals, eventually, live_ledger

from swingwatch.cli import ledger as command
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import describe_local, private_loopback_subnet
from swingwatch.config import LedgerSettings
from swingwatch.drill.ungated import UngatedKeeper
from swingwatch.errors import UserError
from swingwatch.ledger import disk, keeper, members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.leadership import timing_for
from swingwatch.ledger.members import list_members
from swingwatch.ledger.reports import ask_keeper
from swingwatch.net.links import Link

A, B, C, D, E = (f"ledger-{number}" for number in range(5))


@pytest.fixture
async def cluster(tmp_path):
    async with live_ledger(tmp_path) as cluster:
        yield cluster


@pytest.fixture
async def ledger(cluster):
    async with cluster.client() as ledger:
        yield ledger


def copy_disk(cluster, name):
    """Returns a function that rolls the disk back to now."""
    folder, copy = cluster.context(name).data_dir, cluster.root / "copy"
    cluster.signal(name, signal.SIGSTOP)
    shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("*.tmp"))
    cluster.signal(name, signal.SIGCONT)

    def roll_back():
        shutil.rmtree(folder)
        copy.rename(folder)

    return roll_back


async def complains(cluster, name, words):
    async def does():
        return name in cluster.keepers and words in cluster.keepers[name].report.problem

    await eventually(does)


async def identities(cluster, ledger):
    await cluster.voting()
    members = await list_members(ledger.etcd, cluster.config.named(await cluster.leader()))
    assert sorted((m.name, m.is_learner) for m in members) == [(name, False) for name in (A, B, C)]
    return {member.name: member.id for member in members}


async def operate(cluster, *arguments):
    parser = argparse.ArgumentParser()
    command.add_arguments(parser)
    return await command.perform(parser.parse_args([*arguments, "--dir", str(cluster.root)]))


async def leave_records_on_one_disk(cluster, ledger, fault):
    """Ends with all stopped: A has 150 records, C has 50, and B has lost the last 100 or all."""
    await append_refusals(ledger, 50)
    roll_back = copy_disk(cluster, B)
    await cluster.stop(C)
    head = await append_refusals(ledger, 100)
    await cluster.stop(A, B)
    roll_back() if fault == "old" else cluster.wipe(B)
    return head


@pytest.mark.parametrize("fault", ["old", "empty"])
async def test_a_bad_disk_and_a_lagging_one_never_make_a_quorum(cluster, ledger, fault):
    head = await leave_records_on_one_disk(cluster, ledger, fault)
    cluster.start(B, C)
    await complains(cluster, B, f"the keeper of {A}")
    with pytest.raises(Unavailable):
        await ledger.head(timeout_s=0.3)
    cluster.start(A)
    await cluster.voting()
    assert await ledger.verify_chain() == head


async def test_without_the_gate_the_same_faults_lose_records(cluster, ledger):
    await leave_records_on_one_disk(cluster, ledger, "old")
    cluster.start(B, C, keeper=UngatedKeeper)
    assert (await ledger.head(timeout_s=30)).sequence <= 50


async def test_a_killed_or_hung_etcd_restarts_in_place_but_not_on_a_swapped_disk(
    cluster, ledger, monkeypatch
):
    async def restarted(name, fault):
        old_pid = cluster.pid(name)
        fault()

        async def has_new_pid():
            return cluster.keepers[name].process.is_alive() and cluster.pid(name) != old_pid

        await eventually(has_new_pid)
        return await identities(cluster, ledger)

    roll_back = copy_disk(cluster, B)
    head, before = await append_refusals(ledger, 10), await identities(cluster, ledger)
    assert await restarted(B, lambda: cluster.signal(B, signal.SIGKILL)) == before
    with monkeypatch.context() as patch:
        patch.setattr(keeper, "HUNG_S", 0)
        assert await restarted(B, lambda: cluster.signal(B, signal.SIGSTOP)) == before
    assert (await restarted(B, roll_back))[B] != before[B]
    assert await ledger.verify_chain() == head


async def test_a_join_survives_a_full_disk_and_the_failure_of_every_keeper(
    cluster, ledger, monkeypatch
):
    await cluster.stop(C)
    node = cluster.config.named(C)
    with monkeypatch.context() as patch:
        patch.setattr(disk, "ROOM_BYTES", 1 << 62)
        with socket.create_server((node.host, node.port)):  # as a dying etcd holds it
            cluster.start(C)
            await eventually(lambda: ask_keeper(cluster.context("operator"), node))
        await complains(cluster, C, "is full")
        head = await append_refusals(ledger, 100)

    async def is_a_learner():
        return cluster.keepers[C].process.is_alive()

    await eventually(is_a_learner)
    await cluster.stop(A, B, C)
    cluster.start(A, B, C)
    await identities(cluster, ledger)
    assert await ledger.verify_chain() == head


async def test_three_grow_to_five_which_outlast_a_failure_during_a_service(tmp_path):
    description = describe_local(Simulated(areas=8), private_loopback_subnet(), 1)
    three = configure(description, None)
    for machine in ("machine-3", "machine-4"):
        description.machines[machine].roles.append("ledger")
    five = configure(description, three)
    certify_all(tmp_path, five)
    async with live_ledger(tmp_path, three) as cluster:
        async with cluster.client() as ledger:
            await append_refusals(ledger, 10)
        cluster.config, cluster.names = five, [A, B, C, D, E]
        cluster.start(D, E)
        await cluster.voting()
        async with cluster.client() as ledger:
            await cluster.stop(A, B, C)
            cluster.wipe(B)
            cluster.start(A, B, C)
            await cluster.voting()
            await cluster.stop(A, D)
            await append_refusals(ledger, 10)
            cluster.start(A)
            await cluster.voting(A)
            await cluster.stop(B)
            head = await append_refusals(ledger, 10)
            cluster.start(B, D)
            await cluster.voting()
            assert await ledger.verify_chain() == head
            assert head.sequence == 30
            assert len(await list_members(ledger.etcd, five.named(E))) == 5


async def test_elections_slow_down_when_round_trips_outgrow_them(cluster, ledger, monkeypatch):
    def election_ms():
        with suppress(OSError, psutil.Error):  # between two processes
            command = " ".join(psutil.Process(cluster.pid(A)).cmdline())
            return re.findall(r"--election-timeout=(\d+)", command)

    assert election_ms() == [str(cluster.config.ledger.election_ms)]
    monkeypatch.setattr(Link, "round_trip_s", lambda _: 0.2)
    head = await append_refusals(ledger, 10)
    for name in (B, C):
        cluster.signal(name, signal.SIGSTOP)
    await eventually(lambda: asyncio.sleep(0, election_ms() == ["600"]))
    for name in (B, C):
        with suppress(OSError, psutil.Error):  # its keeper is restarting it for the same reason
            cluster.signal(name, signal.SIGKILL)
    await cluster.voting()
    assert await ledger.verify_chain() == head


async def test_a_distant_lead_avoids_the_tie_breaker_and_the_leading_coordinator(cluster):
    for each in cluster.keepers.values():
        each.leadership.round_trips_s = dict.fromkeys((A, B, C), 0.02)
    for coordinator, expected in (("coordinator-0", B), ("coordinator-1", A)):
        async with cluster.client(coordinator) as ledger:
            await append_refusals(ledger, 1)

        async def leads(expected=expected):
            return await cluster.leader() == expected

        await eventually(leads)


def test_distant_members_wait_three_round_trips_and_the_last_half_as_long():
    timings = [
        timing_for(round_trip_s, LedgerSettings(), is_last_member=is_last)
        for round_trip_s in (0.001, 0.2)
        for is_last in (False, True)
    ]
    assert timings == [(20, 200), (20, 200), (60, 600), (60, 300)]


async def test_a_leader_hands_over_if_it_hears_nobody_and_not_for_slow_reads(cluster, monkeypatch):
    async def hand_over(why):
        reasons.append(why)

    reasons, leader = [], await cluster.leader()
    leadership = cluster.keepers[leader].leadership
    await eventually(lambda: asyncio.sleep(0, leadership._successor))
    monkeypatch.setattr("swingwatch.ledger.leadership.MARGIN_S", 1.0)  # for a busy machine
    monkeypatch.setattr(leadership, "hand_over", hand_over)
    monkeypatch.setattr(leadership, "note", lambda _: None)  # etcd steps down within that margin
    monkeypatch.setattr(members, "has_quorum", lambda *_: asyncio.sleep(1.2, True))
    await leadership._check_quorum()
    assert "it hears no majority" not in reasons
    for name in {A, B, C} - {leader}:
        cluster.signal(name, signal.SIGSTOP)
    await leadership._check_quorum()
    assert "it hears no majority" in reasons


async def test_an_operator_gives_up_a_machine_and_then_two_disks(cluster, ledger, capsys):
    await append_refusals(ledger, 10)
    with pytest.raises(UserError, match="has a quorum"):
        await operate(cluster, "lost", C)
    await cluster.stop(B, C)
    cluster.start(B)
    await complains(cluster, B, f"the keeper of {C}")
    assert await operate(cluster, "status") == 1
    assert f"the keeper of {C}" in capsys.readouterr().out
    assert await operate(cluster, "lost", C) == 0
    head = await append_refusals(ledger, 10)

    await cluster.stop(A, B)
    cluster.wipe(B)
    cluster.wipe(C)
    cluster.start(A, B, C)
    await complains(cluster, B, "fewer than 2 disks")
    with pytest.raises(UserError, match="accept-loss"):
        await operate(cluster, "recover", A)
    with pytest.raises(UserError, match=f"cannot recover from {B}"):
        await operate(cluster, "recover", B, "--accept-loss")
    assert await operate(cluster, "recover", A, "--accept-loss") == 0
    await identities(cluster, ledger)
    assert await ledger.verify_chain() == head
    assert head.sequence == 20
