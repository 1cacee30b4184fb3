"""The start gate, with disks that know of fewer voters than there are members."""

import asyncio
import shutil
import signal
from contextlib import suppress
from functools import partial

import pytest
from support.ledger import (
    append_refusals,
    complains,
    eventually,
    five_members,
    live_ledger,
    operate,
    refusal,
    stop_in_a_rejoin,
)

from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.etcd import insist
from swingwatch.ledger.gate import Report, decide, small_quorums
from swingwatch.ledger.keeper import Keeper
from swingwatch.ledger.process import EtcdProcess
from swingwatch.ledger.wal import Log, LogEnd, Membership, Voters

A, B, C, D, E = (f"ledger-{number}" for number in range(5))
ALL = Voters(frozenset(range(1, 6)))


def waiting(own_id, index, *voters, size=5):
    membership = small_quorums(Membership(own_id, index, list(voters)), size)
    return Report(phase="waiting", has_history=True, log=LogEnd(2, index, 7), membership=membership)


def plan_of(*reports, size=5):
    plan = decide(dict(zip("abcde", reports, strict=False)), size)
    return plan.kind, "".join(plan.starters)


def test_the_best_log_starts_alone_if_those_behind_it_are_a_quorum_on_their_way():
    few = frozenset({1, 2, 3})
    behind = waiting(2, 20, ALL), waiting(3, 10, ALL)
    assert plan_of(waiting(1, 30, ALL), *behind) == ("restart", "abc")
    assert plan_of(waiting(1, 30, Voters(few, 10), ALL), *behind) == ("restart", "abc")
    assert plan_of(waiting(1, 30, Voters(few, 25), ALL), *behind) == ("recover", "a")
    assert plan_of(waiting(1, 30, Voters(few - {2} | {4})), *behind) == ("restart", "abc")
    assert plan_of(waiting(1, 30, Voters(frozenset())), *behind) == ("recover", "a")
    tied = [waiting(own_id, 30, Voters(few)) for own_id in few]
    assert plan_of(*tied) == ("restart", "abc")


def test_one_of_three_that_is_behind_starts_unless_it_is_its_own_quorum():
    pair, lone = Voters(frozenset({1, 2})), Voters(frozenset({2}))
    best = waiting(1, 30, pair, size=3)
    assert plan_of(best, waiting(2, 10, pair, size=3), size=3) == ("restart", "ab")
    assert plan_of(best, waiting(2, 10, lone, size=3), size=3) == ("recover", "a")


@pytest.mark.slow
@pytest.mark.parametrize("has_snapshots", [False, True])
async def test_a_log_shows_the_voters_that_etcd_has(tmp_path, monkeypatch, has_snapshots):
    if has_snapshots:
        monkeypatch.setattr("swingwatch.ledger.process.SNAPSHOT_ENTRIES", 7)
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        await cluster.stop(C)
        cluster.start(C)
        await cluster.voting()
        await append_refusals(ledger, 10, batch=1)
        listed = await members.list_members(ledger.etcd, cluster.config.named(A))
        for member in listed:
            read = Log(Disk(cluster.context(member.name)).etcd).membership()
            assert read.own_id == member.id
            assert read.voters[-1] == Voters(frozenset(each.id for each in listed))
            sizes = [len(each.ids) for each in read.voters]
            assert has_snapshots or sizes == [1, 2, 3, 2, 3]


async def restart_with_an_old_disk(cluster, monkeypatch, old, best):
    """The best log's etcd is slow to start. The others may not serve before it has."""
    start_under, is_planned, may_start = Keeper._start_under, asyncio.Event(), asyncio.Event()

    async def start_late(keeper, plan):
        if keeper.node.name == best:
            keeper.report = Report(phase="running", plan=plan)
            is_planned.set()
            await may_start.wait()
        await start_under(keeper, plan)

    monkeypatch.setattr(Keeper, "_start_under", start_late)
    cluster.wipe(old)
    (cluster.root / "old").rename(cluster.context(old).data_dir)
    cluster.start(*cluster.names)
    await asyncio.wait_for(is_planned.wait(), 30)
    with suppress(TimeoutError):
        pytest.fail(f"{await asyncio.wait_for(cluster.leader(), 9)} leads without the records")
    may_start.set()
    await cluster.voting()


@pytest.mark.slow
async def test_an_old_disk_of_a_lone_voter_does_not_elect_itself(cluster, monkeypatch):
    async with cluster.client() as ledger:
        await append_refusals(ledger, 5)
    await cluster.stop(A, B, C)
    cluster.wipe(B)
    cluster.wipe(C)
    with monkeypatch.context() as patch:
        patch.setattr(Keeper, "_may_join", lambda *_: asyncio.sleep(0, False))
        cluster.start(A, B, C)
        await complains(cluster, B, "ledger recover")
        assert await operate(cluster, "recover", A, "--accept-loss") == 0
        shutil.copytree(cluster.context(A).data_dir, cluster.root / "old")
    await cluster.voting()
    await stop_in_a_rejoin(cluster, C, monkeypatch)
    async with cluster.client() as ledger:
        head = await ledger.append(await ledger.claim(await ledger.head()), [refusal(20)], b"")
        await cluster.stop(A, B)
        await restart_with_an_old_disk(cluster, monkeypatch, old=A, best=B)
        assert await ledger.verify_chain() == head


@pytest.mark.slow
async def test_a_start_alone_that_is_killed_at_once_is_made_again(cluster, ledger, monkeypatch):
    start, killed = EtcdProcess.start, []

    def kill_the_first(process, flags):
        start(process, flags)
        if process is cluster.keepers[A].process and not killed:
            killed.append(cluster.signal(A, signal.SIGKILL))

    await stop_in_a_rejoin(cluster, C, monkeypatch)
    head = await append_refusals(ledger, 5)
    await cluster.stop(A, B)
    cluster.wipe(B)
    monkeypatch.setattr(EtcdProcess, "start", kill_the_first)
    cluster.start(A, B, C)
    await asyncio.wait_for(cluster.voting(), 30)  # a deadlock is given up only after 60 s
    assert killed and await ledger.verify_chain() == head


@pytest.mark.slow
async def test_two_of_three_voters_among_five_members_elect_no_old_log(tmp_path, monkeypatch):
    config = five_members(tmp_path)
    async with live_ledger(tmp_path, config) as cluster, cluster.client() as ledger:
        for name in (D, E):
            await stop_in_a_rejoin(cluster, name, monkeypatch)
        await append_refusals(ledger, 5)
        for name in (B, C):
            await eventually(lambda name=name: members.has_quorum(ledger.etcd, config.named(name)))
        await cluster.stop(C)
        shutil.copytree(cluster.context(B).data_dir, tmp_path / "old")
        head = await append_refusals(ledger, 5)
        await cluster.stop(A, B)
        await restart_with_an_old_disk(cluster, monkeypatch, old=B, best=A)
        assert await ledger.verify_chain() == head


@pytest.mark.slow
async def test_a_voter_that_started_alone_acknowledges_nothing_until_another_votes(
    cluster, ledger, monkeypatch
):
    await stop_in_a_rejoin(cluster, C, monkeypatch)
    head = await append_refusals(ledger, 5)
    await cluster.stop(A, B)
    cluster.wipe(B)
    with monkeypatch.context() as patch:
        patch.setattr(Keeper, "_may_join", lambda *_: asyncio.sleep(0, False))
        cluster.start(A, B, C)
        await cluster.voting(A)
        for _ in range(2):  # also once etcd has been started again
            with pytest.raises(Unavailable):
                await ledger.append(head, [refusal(5)], b"", timeout_s=3)
            async with cluster.client(A) as keeper:
                assert await keeper.verify_chain() == head
            cluster.signal(A, signal.SIGKILL)
            await cluster.voting(A)
    head = await ledger.append(head, [refusal(5)], b"", timeout_s=30)
    await cluster.voting()
    assert await ledger.verify_chain() == head


@pytest.mark.slow
async def test_a_recovery_that_was_cut_short_marks_its_loss_when_a_disk_returns(
    cluster, ledger, monkeypatch
):
    is_cut = asyncio.Event()

    async def hang(_):
        is_cut.set()
        await asyncio.Event().wait()

    await append_refusals(ledger, 5)
    await eventually(lambda: members.has_quorum(ledger.etcd, cluster.config.named(A)))
    if await cluster.leader() == A:
        await cluster.keepers[A].leadership.hand_over("the next records are to be of this term")
    await cluster.stop(A)
    lost = await append_refusals(ledger, 5)
    await cluster.stop(B, C)
    (folder := cluster.context(B).data_dir).rename(cluster.root / "away")
    cluster.wipe(C)
    with monkeypatch.context() as patch:
        patch.setattr("swingwatch.ledger.recovery.Copy.head", hang)
        cluster.start(A, B, C)
        await complains(cluster, B, "ledger recover")
        order = asyncio.create_task(operate(cluster, "recover", A, "--accept-loss"))
        await asyncio.wait_for(is_cut.wait(), 30)
        order.cancel()
        await cluster.stop(A, B, C)
    (cluster.root / "away").rename(folder)
    cluster.start(A, B, C)
    await cluster.voting(C)
    async with cluster.client() as reader:
        head = await reader.head()
    assert head.follows_loss or head.hash == lost.hash


def test_the_best_log_starts_alone_if_the_starters_are_too_few_of_its_voters():
    pair, former = Voters(frozenset({1, 4})), Voters(frozenset({1, 2, 3}))
    best, removed = waiting(1, 30, pair, size=3), waiting(3, 10, former, size=3)
    assert plan_of(best, removed, Report(phase="waiting"), size=3) == ("recover", "a")
    assert plan_of(best, removed, waiting(4, 20, pair, size=3), size=3) == ("restart", "ac")
    two_are_gone = waiting(1, 30, Voters(frozenset({1, 6, 7})))
    assert plan_of(two_are_gone, waiting(2, 10, ALL), waiting(3, 10, ALL)) == ("restart", "abc")


@pytest.mark.slow
async def test_the_ledger_heals_if_one_of_two_voters_is_lost_beside_a_removed_member(
    cluster, ledger
):
    await cluster.stop(C)
    await append_refusals(ledger, 1)  # C may have led, and a removal is asked only once
    await members.remove_identities(ledger.etcd, *map(cluster.config.named, (B, C)), [])
    head = await append_refusals(ledger, 5)
    await cluster.stop(A, B)
    cluster.wipe(B)
    cluster.start(A, B, C)
    await cluster.voting()
    assert await ledger.verify_chain() == head


@pytest.mark.slow
async def test_a_start_alone_that_was_cut_short_leaves_no_lone_voter_that_takes_writes(
    cluster, ledger, monkeypatch
):
    is_cut = asyncio.Event()

    async def hang(*_):
        is_cut.set()
        await asyncio.Event().wait()

    await stop_in_a_rejoin(cluster, C, monkeypatch)
    head = await append_refusals(ledger, 5)
    await cluster.stop(A, B)
    (folder := cluster.context(B).data_dir).rename(cluster.root / "away")
    monkeypatch.setattr(Keeper, "_may_join", lambda *_: asyncio.sleep(0.1, False))
    with monkeypatch.context() as patch:
        patch.setattr(members, "refuse_writes", hang)
        cluster.start(A, B, C)
        await asyncio.wait_for(is_cut.wait(), 30)
        await cluster.stop(A, B, C)
    (cluster.root / "away").rename(folder)
    cluster.start(A, B, C)
    await cluster.voting(A, B)
    head = await ledger.append(head, [refusal(5)], b"")
    await cluster.stop(B)
    with pytest.raises(Unavailable):
        await ledger.append(head, [refusal(6)], b"", timeout_s=3)


@pytest.mark.slow
async def test_al37_a_lone_voter_shows_no_alarm_that_only_its_disk_has(
    cluster, ledger, monkeypatch
):
    lone = await cluster.leader()
    away, rejoining = sorted(set(cluster.names) - {lone})
    await stop_in_a_rejoin(cluster, rejoining, monkeypatch)
    await append_refusals(ledger, 5)
    await cluster.stop(away)
    with suppress(Unavailable):
        await ledger.events.add("alarms/0", b"raised", timeout_s=1)
    await cluster.stop(lone)
    cluster.context(away).data_dir.rename(cluster.root / "unmounted")
    with monkeypatch.context() as patch:
        patch.setattr(Keeper, "_may_join", lambda *_: asyncio.sleep(0.1, False))
        cluster.start(*cluster.names)
        await cluster.voting(lone)
        async with cluster.client(lone) as keeper:
            (unacknowledged,) = await keeper.events.after()
        with pytest.raises(Unavailable):
            await ledger.events.add("alarms/0", b"raised")
        with pytest.raises(Unavailable, match="started alone"):
            await ledger.events.after()
    await cluster.voting()
    assert await insist(ledger.events.after) == [unacknowledged]


@pytest.mark.slow
@pytest.mark.parametrize("is_lost", [True, False])
async def test_a_lone_voter_shows_no_record_that_would_be_lost_with_its_disk(
    cluster, ledger, monkeypatch, is_lost
):
    lone = await cluster.leader()
    away, rejoining = sorted(set(cluster.names) - {lone})
    await stop_in_a_rejoin(cluster, rejoining, monkeypatch)
    head = await append_refusals(ledger, 5)
    await cluster.stop(away)
    with suppress(Unavailable):
        await ledger.append(head, [refusal(5)], b"", timeout_s=1)
    await cluster.stop(lone)
    (folder := cluster.context(away).data_dir).rename(cluster.root / "unmounted")
    with monkeypatch.context() as patch:
        patch.setattr(Keeper, "_may_join", lambda *_: asyncio.sleep(0.1, False))
        cluster.start(*cluster.names)
        await cluster.voting(lone)
        async with cluster.client(lone) as keeper:
            unacknowledged = await keeper.head()
        assert unacknowledged.sequence == 6
        end = refusal(5).window.end
        for read in (ledger.head, ledger.peek_head, partial(ledger.page, 5)):
            with pytest.raises(Unavailable, match="started alone"):
                await read()
        with pytest.raises(Unavailable, match="no two members"):
            await ledger.get("window", end)
        if is_lost:
            await cluster.stop(*cluster.names)
    if is_lost:
        (cluster.root / "unmounted").rename(folder)
        cluster.wipe(lone)
        cluster.start(*cluster.names)
    await cluster.voting()
    async with cluster.client() as reader:
        assert await reader.verify_chain() == (head if is_lost else unacknowledged)
