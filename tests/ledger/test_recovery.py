"""Lost disks, lost machines and members that move."""

import asyncio
import copy
import errno
import shutil
from contextlib import suppress

import pytest
from support.ledger import (
    PATIENCE_S,
    append_refusals,
    complains,
    eventually,
    five_members,
    live_ledger,
    operate,
    refusal,
)

from swingwatch.config import NodeContext, save_config
from swingwatch.errors import UserError
from swingwatch.ledger import members
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import Fenced, Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.keeper import Keeper
from swingwatch.ledger.members import has_quorum
from swingwatch.net.addresses import free_port
from swingwatch.system.files import write_durably

pytestmark = pytest.mark.slow

A, B, C, D, E = (f"ledger-{number}" for number in range(5))


def moved(config, name):
    config = copy.deepcopy(config)
    node = config.named(name)
    node.port, node.peer_port, node.keeper_port = free_port(), free_port(), free_port()
    return config


async def recover_from_a(cluster):
    cluster.wipe(B)
    cluster.wipe(C)
    cluster.start(A, B, C)
    await complains(cluster, B, "ledger recover")
    assert await operate(cluster, "recover", A, "--accept-loss") == 0
    await cluster.voting()


async def test_a_recovered_ledger_revises_no_old_window_and_lets_the_writer_skip(cluster, ledger):
    await append_refusals(ledger, 5)
    await eventually(lambda: has_quorum(ledger.etcd, cluster.config.named(A)))
    await cluster.stop(A)
    await ledger.append(await append_refusals(ledger, 5), [refusal(4, version=2)], b"")
    await cluster.stop(B, C)
    await recover_from_a(cluster)
    async with cluster.client() as writer:
        head = await writer.claim(await writer.head())
        assert (head.sequence, head.follows_loss) == (5, True)
        with pytest.raises(Fenced):
            await writer.append(head, [refusal(4, version=2)], b"")
        head = await writer.append(head, [refusal(20), refusal(21)], b"")
        assert await writer.verify_chain() == head
        assert await writer.get("window", refusal(7).window.end) is None


async def test_the_others_join_a_disk_that_was_recovered_at_a_new_address(cluster, ledger):
    await append_refusals(ledger, 5)
    await cluster.stop(A, B, C)
    cluster.config = moved(cluster.config, A)
    save_config(cluster.root, cluster.config)
    await recover_from_a(cluster)


@pytest.mark.parametrize("fault", ["empty", "damaged", "from before its own rejoin"])
async def test_the_ledger_heals_if_one_disk_goes_bad_during_anothers_rejoin(
    cluster, ledger, monkeypatch, fault
):
    is_copying = asyncio.Event()

    async def never_finish(*_):
        is_copying.set()
        await asyncio.Event().wait()

    await append_refusals(ledger, 10)
    await cluster.stop(B)
    shutil.copytree(folder := cluster.context(B).data_dir, cluster.root / "old")
    cluster.start(B)
    await cluster.voting()
    with monkeypatch.context() as patch:
        patch.setattr("swingwatch.ledger.keeper.catch_up", never_finish)
        await cluster.stop(C)
        cluster.start(C)
        await asyncio.wait_for(is_copying.wait(), 30)
        head = await append_refusals(ledger, 10)
        await cluster.stop(B, C)
    if fault == "damaged":
        with (folder / "etcd" / "member" / "snap" / "db").open("r+b") as file:
            file.write(b"\xff" * 16384)
    else:
        cluster.wipe(B)
        if fault != "empty":
            (cluster.root / "old").rename(folder)
    cluster.start(B, C)
    # etcd must fail three times on a damaged disk before the gate can count without it.
    await asyncio.wait_for(cluster.voting(), PATIENCE_S if fault == "damaged" else 20)
    assert await ledger.verify_chain() == head


async def test_the_ledger_heals_if_that_rejoin_had_only_just_removed_its_member(
    cluster, ledger, monkeypatch
):
    is_removed, remove = asyncio.Event(), members.remove_identities

    async def remove_and_hang(*arguments):
        await remove(*arguments)
        is_removed.set()
        await asyncio.Event().wait()

    await append_refusals(ledger, 10)
    await cluster.stop(C)
    with monkeypatch.context() as patch:
        patch.setattr(members, "remove_identities", remove_and_hang)
        cluster.start(C)
        await asyncio.wait_for(is_removed.wait(), 30)
        head = await append_refusals(ledger, 10)
        await cluster.stop(B, C)
    cluster.wipe(B)
    cluster.start(B, C)
    await cluster.voting()
    assert await ledger.verify_chain() == head


async def test_three_members_of_five_restart_once_both_others_are_declared_lost(tmp_path):
    save_config(tmp_path, config := five_members(tmp_path))
    async with live_ledger(tmp_path, config) as cluster, cluster.client() as ledger:
        await cluster.stop(B, C)
        head = await append_refusals(ledger, 10)  # only A of the first three has these
        await cluster.stop(A, D, E)
        cluster.start(A, B)
        await complains(cluster, B, "the keeper of")
        with pytest.raises(UserError, match="only 2 of 5"):
            await operate(cluster, "lost", C, D, E)
        cluster.start(C)
        await complains(cluster, C, "the keeper of")
        with pytest.raises(UserError, match=f"ledger lost {D} {E}"):
            await operate(cluster, "lost", E)
        assert await operate(cluster, "lost", D, E) == 0
        assert await ledger.verify_chain() == head
        cluster.wipe(D)
        cluster.start(D, E)
        await cluster.voting()


@pytest.mark.parametrize("leader", [A, C])
async def test_a_member_that_was_replaced_does_not_eject_its_successor(cluster, ledger, leader):
    async def has_the_lead():
        heir = await members.status_of(ledger.etcd, cluster.config.named(leader))
        if heir is None:
            return False
        with suppress(Unavailable):
            old = cluster.config.named(await cluster.leader())
            await members.transfer_lead(ledger.etcd, old, heir.header.member_id)
        return await cluster.leader() == leader

    await append_refusals(ledger, 5)
    await eventually(has_the_lead)
    (root := cluster.root / "successor").mkdir()
    (root / "certificates").symlink_to(cluster.root / "certificates")
    context = NodeContext(root, moved(cluster.config, C), C)
    async with Ledger(context) as own:
        successor = asyncio.create_task(Keeper(context, own, find_etcd()).run())
        try:
            await complains(cluster, C, f"{C} also runs at")
            await eventually(lambda: has_quorum(own.etcd, context.node))
        finally:
            successor.cancel()
            await asyncio.gather(successor, return_exceptions=True)
            shutil.rmtree(root / "data")
    await cluster.voting()  # once that has gone, the old one may return


@pytest.mark.parametrize("name", ["Portland, OR", "100%full", "site#2", "why?"])
async def test_etcd_runs_and_keeps_its_log_in_any_folder(tmp_path, name):
    (root := tmp_path / name).mkdir()
    async with live_ledger(root):
        assert (root / "logs" / f"{A}.etcd.log").stat().st_size
    assert list(tmp_path.iterdir()) == [root]


def etcd_that_exits(folder, monkeypatch, condition):
    """At its start, if that condition of the shell holds. Its first argument is its name."""
    program = folder / "etcd"
    program.write_text(f'#!/bin/sh\n{condition} && exit 1\nexec "{find_etcd()}" "$@"\n')
    program.chmod(0o755)
    monkeypatch.setattr("support.ledger.find_etcd", lambda: program)


def hindrance(tmp_path, monkeypatch, cause="full"):
    """A file whose presence keeps etcd from starting on A, whose copy is sound."""
    full, has_room = tmp_path / "full", Disk.has_room

    def has_room_elsewhere(disk, *arguments, **options):
        is_full = cause == "full" and disk.folder.name == A and full.exists()
        return not is_full and has_room(disk, *arguments, **options)

    monkeypatch.setattr(Disk, "has_room", has_room_elsewhere)
    etcd_that_exits(tmp_path, monkeypatch, f'[ "$1" = --name={A} -a -e "{full}" ]')
    return full


@pytest.mark.parametrize("is_rekeyed", [False, True])
async def test_two_sound_members_start_without_one_whose_disk_is_full(
    tmp_path, monkeypatch, is_rekeyed
):
    def write_if_there_is_room(path, content):
        if path.parent.name == A and full.exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        write_durably(path, content)

    full = hindrance(tmp_path, monkeypatch)
    monkeypatch.setattr("swingwatch.ledger.process.write_durably", write_if_there_is_room)
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await cluster.stop(C)
        head = await append_refusals(ledger, 5)
        await cluster.stop(A, B)
        full.touch()
        if is_rekeyed:
            cluster.config.revoked.append("1f")
        cluster.start(A, B, C)
        await cluster.voting(B, C)
        assert await ledger.verify_chain() == head
        full.unlink()
        await cluster.voting()


@pytest.mark.parametrize("cause", ["full", "unknown"])
async def test_a_sound_copy_that_cannot_start_is_not_passed_over_for_an_old_one(
    tmp_path, monkeypatch, cause
):
    async def waits_or_serves():
        said = cluster.keepers[B].report.problem if B in cluster.keepers else ""
        return "may hold records" in said or await has_quorum(ledger.etcd, cluster.config.named(B))

    hindered = hindrance(tmp_path, monkeypatch, cause)
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await cluster.stop(C)
        shutil.copytree(folder := cluster.context(B).data_dir, tmp_path / "old")
        head = await append_refusals(ledger, 5)
        await cluster.stop(A, B)
        cluster.wipe(B)
        (tmp_path / "old").rename(folder)
        hindered.touch()
        cluster.start(A, B, C)
        await eventually(waits_or_serves)
        hindered.unlink()
        await cluster.voting(B, C)
        assert await ledger.verify_chain() == head


@pytest.mark.parametrize("is_of_a_later_term", [False, True])
async def test_two_members_take_over_the_last_entries_of_a_full_disk_and_start(
    tmp_path, monkeypatch, is_of_a_later_term
):
    """A shares them with a disk that is now old, so they must not be left out."""
    full = hindrance(tmp_path, monkeypatch)
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        leader = await cluster.leader()
        if leader == C:
            await cluster.keepers[C].leadership.hand_over("it is about to stop")
        await append_refusals(ledger, 5)
        await cluster.stop(C)
        shutil.copytree(folder := cluster.context(B).data_dir, tmp_path / "old")
        if is_of_a_later_term:
            await cluster.stop(A, B)
            cluster.start(A, B)
            await complains(cluster, B, "the keeper of")
            assert await operate(cluster, "lost", C) == 0
        head = await append_refusals(ledger, 300, batch=150, areas=1000)
        await cluster.stop(A, B)
        cluster.wipe(B)
        (tmp_path / "old").rename(folder)
        full.touch()
        cluster.start(A, B, C)
        await cluster.voting(B, C)
        assert await ledger.verify_chain() == head
        head = await append_refusals(ledger, 5)
        full.unlink()
        await cluster.voting()
        assert await ledger.verify_chain() == head


async def test_a_removed_member_whose_log_has_grown_rejoins_beside_a_full_disk(
    tmp_path, monkeypatch
):
    full = hindrance(tmp_path, monkeypatch)
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        disk = Disk(cluster.context(C))
        disk.note_left(disk.inspect()[0])
        await append_refusals(ledger, 5)
        await cluster.stop(C)
        await append_refusals(ledger, 1)  # C may have led, and a removal is asked only once
        await members.remove_identities(ledger.etcd, *map(cluster.config.named, (B, C)), [])
        head = await append_refusals(ledger, 5)
        await cluster.stop(A, B)
        full.touch()
        cluster.start(A, B, C)
        await cluster.voting(B, C)
        assert await ledger.verify_chain() == head


async def test_a_learner_that_dies_of_the_leaders_copy_gets_another(tmp_path, monkeypatch):
    fatal = tmp_path / "fatal"
    etcd_that_exits(tmp_path, monkeypatch, f'[ -e "{fatal}" ]')
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        damaged = await cluster.leader()
        fatal.touch()
        await cluster.stop(follower := min({A, B, C} - {damaged}))
        cluster.start(follower)

        async def has_moved():
            return await cluster.leader() != damaged

        await eventually(has_moved)
        fatal.unlink()
        await cluster.voting()
