"""The start gate, on real etcd."""

import asyncio
import math
import mmap
import re
import shutil
import signal
import socket
from contextlib import ExitStack

import psutil
import pytest
from support.ledger import after_loss, append_refusals, complains, eventually, live_ledger, operate

from bench.commands.slow_disks import slow_syncs
from drill.planted import ungated
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import describe_local, private_loopback_subnet
from swingwatch.errors import UserError
from swingwatch.ledger import disk, far_behind, keeper, leadership, members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.members import list_members
from swingwatch.ledger.reports import ask_keeper
from swingwatch.ledger.resumes import resume_mark
from swingwatch.ledger.wal import Log, protobuf

pytestmark = pytest.mark.slow

A, B, C, D, E = (f"ledger-{number}" for number in range(5))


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


async def identities(cluster, ledger):
    await cluster.voting()
    members = await list_members(ledger.etcd, cluster.config.named(await cluster.leader()))
    assert sorted((m.name, m.is_learner) for m in members) == [(name, False) for name in (A, B, C)]
    return {member.name: member.id for member in members}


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


async def test_without_the_gate_the_same_faults_lose_records(cluster, ledger, monkeypatch):
    await leave_records_on_one_disk(cluster, ledger, "old")
    monkeypatch.setattr(keeper.Keeper, "admit", ungated(keeper.Keeper.admit))
    cluster.start(B, C)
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
        patch.setattr(leadership, "WHILE_RUNNING", 2)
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


async def reign(cluster, ledger):
    leader = await cluster.leader()
    await ledger.head()  # a status has the term of the last entry
    return leader, (await members.status_of(ledger.etcd, cluster.config.named(leader))).raft_term


async def until_replaced(cluster, old):
    async def another():
        return (leader := await cluster.leader()) != old and leader

    return await eventually(another)


async def test_a_paused_leader_is_replaced(cluster, ledger):
    old = await cluster.leader()
    await append_refusals(ledger, 1)
    cluster.signal(old, signal.SIGSTOP)
    await until_replaced(cluster, old)
    assert (await append_refusals(ledger, 1)).sequence == 2


async def test_lg55_a_restart_of_all_members_takes_one_election(cluster, ledger):
    await append_refusals(ledger, 1)
    await cluster.stop(A, B, C)
    for name in cluster.names:
        cluster.keepers[name].process.log_file.unlink()
    cluster.start(A, B, C)
    await cluster.voting()
    await asyncio.sleep(2)
    said = "".join(each.process.log_file.read_text() for each in cluster.keepers.values())
    assert said.count("became leader") == 1


@pytest.mark.skipif(not shutil.which("strace"), reason="strace makes the disks slow")
async def test_slow_disks_keep_their_leader_and_can_still_elect_one(cluster, ledger):
    before = await reign(cluster, ledger)
    with ExitStack() as disks:
        for name in cluster.names:
            disks.enter_context(slow_syncs(cluster.pid(name), 0.7 if name == before[0] else 0.5))
        await asyncio.sleep(0.5)  # until strace has reached every thread
        await append_refusals(ledger, 3, batch=1)
        assert await reign(cluster, ledger) == before
        await cluster.stop(before[0])
        assert (await append_refusals(ledger, 1)).sequence == 4


@pytest.mark.skipif(not shutil.which("strace"), reason="strace makes the disks slow")
async def test_a_leader_whose_disk_alone_is_slow_is_replaced(cluster, ledger):
    old = await cluster.leader()
    with slow_syncs(cluster.pid(old), 2.0):

        async def is_replaced():
            await append_refusals(ledger, 1)
            return await cluster.leader() != old

        await eventually(is_replaced)


async def test_a_record_that_is_damaged_on_one_disk_is_read_from_another(cluster, ledger, caplog):
    head = await append_refusals(ledger, 300)  # enough changes for etcd to save its database
    good = await ledger.page(0)
    database = cluster.context(A).data_dir / "etcd" / "member" / "snap" / "db"
    await eventually(lambda: asyncio.sleep(0, good[5].body in database.read_bytes()))
    with database.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        for found in list(re.finditer(re.escape(good[5].body), content[:])):
            content[found.start() + good[5].body.index(b"quiet")] ^= 1

    async def has_met_the_damage():
        ledger.etcd._preferred = 0
        assert await ledger.page(0) == good
        ledger.etcd._preferred = 0
        assert await ledger.get("window", good[5].slot.end) == good[5]
        return "record 6 or the next is damaged" in caplog.text

    await eventually(has_met_the_damage)
    assert await ledger.verify_chain() == head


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
    assert await ledger.verify_chain() == after_loss(head)
    assert head.sequence == 20


@pytest.mark.slow
async def test_a_member_whose_machine_shows_a_resume_goes_back_to_the_gate(
    cluster, ledger, monkeypatch, tmp_path
):
    """AD49. A file stands for the device, and a start past the gate for the resumed keeper."""
    await append_refusals(ledger, 50)
    resume_disk = copy_disk(cluster, B)
    cluster.signal(C, signal.SIGSTOP)
    head = await append_refusals(ledger, 100)
    await cluster.stop(A, B)
    cluster.signal(C, signal.SIGKILL)  # its keeper starts it again, with the log that it had
    resume_disk()
    (device := tmp_path / "vmclock").write_bytes(bytes(104) + (1).to_bytes(8, "little"))
    monkeypatch.setattr("swingwatch.ledger.resumes.DEVICE", device)
    cluster.keepers[C]._resume_mark = resume_mark()  # its machine was not resumed
    with monkeypatch.context() as resumed:
        admit = keeper.Keeper.admit
        resumed.setattr(keeper.Keeper, "admit", lambda own: resumed.undo() or ungated(admit)(own))
        cluster.start(B)
        await complains(cluster, B, "waiting for a quorum")
    cluster.start(A)
    await cluster.voting()
    assert await ledger.head() == head


async def test_a_member_that_stays_far_behind_rejoins(cluster, ledger, monkeypatch):
    """A paused etcd stands in for one whose link is too slow."""
    monkeypatch.setattr(far_behind, "PATIENCE_S", 1)
    before, leader = await identities(cluster, ledger), await cluster.leader()
    behind = next(name for name in (A, B, C) if name != leader)
    watch = cluster.keepers[behind].leadership  # which would restart a hung etcd in place
    finds_quorum, watch._quorum_at_s = watch._finds_quorum, -math.inf
    watch._finds_quorum = lambda patience, _: finds_quorum(patience, lambda: True)
    await eventually(lambda: asyncio.sleep(0, not watch.lacks_quorum()))
    cluster.keepers[behind].process.is_paused, paused = lambda: False, cluster.pid(behind)
    cluster.signal(behind, signal.SIGSTOP)
    head = await append_refusals(ledger, 2 * far_behind.FAR_ENTRIES, batch=1)
    await eventually(lambda: asyncio.sleep(0, not psutil.pid_exists(paused)))
    assert (await identities(cluster, ledger))[behind] != before[behind]
    await cluster.stop(leader)
    await cluster.voting(behind)
    assert (await append_refusals(ledger, 1)).sequence == head.sequence + 1


async def test_a_member_that_cannot_reach_the_leader_keeps_its_vote(cluster, ledger, monkeypatch):
    """Only the leader could give it back, and the third member needs it once the leader is lost."""
    head, before = await append_refusals(ledger, 5), await identities(cluster, ledger)
    leader = await cluster.leader()
    apart = next(name for name in (A, B, C) if name != leader)
    await cluster.stop(apart)
    cluster.start(apart)
    await asyncio.sleep(0)
    ask = (etcd := cluster.keepers[apart].etcd).ask

    async def ask_all_but_the_leader(node, *request):
        if node.name == leader:
            raise Unavailable("cut off")
        return await ask(node, *request)

    monkeypatch.setattr(etcd, "ask", ask_all_but_the_leader)
    monkeypatch.setattr(cluster.keepers[apart], "_join", None)
    await complains(cluster, apart, "waiting for a quorum")
    listed = await list_members(ledger.etcd, cluster.config.named(leader))
    assert {each.name: each.id for each in listed if not each.is_learner} == before
    monkeypatch.undo()
    await cluster.voting()
    assert await ledger.head() == head


async def test_a_rejoin_fetches_what_it_lacks_although_its_last_entries_were_never_committed(
    cluster, ledger, caplog
):
    caplog.set_level("INFO")
    await append_refusals(ledger, 5, batch=1)
    await cluster.stop(stopped := await cluster.leader())
    own = Log(cluster.keepers[stopped].disk.etcd)
    own.append([protobuf(0, own.end.term, own.end.index + step) for step in range(1, 4)])
    await cluster.voting(*{A, B, C} - {stopped})
    head = await append_refusals(ledger, 20, batch=1)
    cluster.start(stopped)
    await cluster.voting()
    assert int(re.search(r"copying what it lacks as a learner: (\d+)", caplog.text)[1]) >= 20
    assert "copying the ledger from" not in caplog.text
    assert (await ledger.head()).hash == head.hash
