"""Backing up real stores and a real ledger, and restoring them."""

import shutil

import pytest
from support.archive import eventually, open_rig
from support.ledger import FIRST_END, after_loss, append_refusals, live_ledger, refusal

from swingwatch.archive.errors import UncertainRanges
from swingwatch.cli.main import dispatch
from swingwatch.cluster.backup import back_up
from swingwatch.cluster.backup_folder import LEDGER_FILE, LEDGER_FILES
from swingwatch.cluster.restore import restore
from swingwatch.errors import UserError
from swingwatch.ledger import keys, upkeep
from swingwatch.ledger.chain import Fenced
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.members import has_quorum

A, B, C = (f"ledger-{number}" for number in range(3))


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    (tmp_path / "cluster").mkdir()
    async with open_rig(tmp_path / "cluster", monkeypatch) as rig:
        rig.backup = tmp_path / "backup"
        rig.start()
        await rig.settled()
        yield rig


async def back_up_all(rig, held_only=False):
    return await back_up(rig.context("operator"), rig.backup, held_only=held_only)


async def lose_everything(rig):
    await rig.stop()
    shutil.rmtree(rig.root)


@pytest.mark.slow
async def test_a_lost_cluster_comes_back_with_the_same_bytes_and_goes_on(rig, monkeypatch):
    monkeypatch.setattr(upkeep, "ROUND_S", 0.02)
    rig.config.ledger.quota_mib = 16
    async with live_ledger(rig.root, rig.config) as cluster, cluster.client() as ledger:
        for turn in range(2):  # the second adds to the first
            head = await append_refusals(ledger, 400, areas=1000)

            async def is_sealed(turn=turn):
                marks = (await ledger.etcd.range(keys.SEALED)).kvs
                return any(int(mark.value) > 100 + 400 * turn for mark in marks)

            await eventually(is_sealed)
            await ledger.events.add(f"alarm-{turn}", b"raised")
            await rig.store(3 * turn, 3 * turn + 3)
            await rig.archive.retain("event", rig.origin_s, rig.origin_s + 1)
            await rig.archive.put_sealed(f"history-{turn}", b"a checkpoint")
            assert await back_up_all(rig) == head
        records = await ledger.between("window", FIRST_END, FIRST_END + 2000, 1000)
    await lose_everything(rig)

    await restore(rig.backup, rig.root)
    rig.start()
    async with live_ledger(rig.root, rig.config) as cluster, cluster.client() as ledger:
        assert await ledger.verify_chain() == after_loss(head)
        assert await ledger.between("window", FIRST_END, FIRST_END + 2000, 1000) == records
        assert [event.key for event in await ledger.events.after()] == ["alarm-0", "alarm-1"]
        head = await append_refusals(ledger, 1)
        with pytest.raises(Fenced):  # a client may hold a second version that was lost
            await ledger.append(head, [refusal(799, version=2)], b"")
        assert (await ledger.append(head, [refusal(800, version=2)], b"")).sequence == 802
        assert not cluster.keepers[A].disk.restored.exists()
    await rig.settled()
    assert await rig.ranges() == [(0, 6)]
    assert await rig.replayed(0, 6) == rig.frames(0, 6)
    assert await rig.retained() == {"event"}
    assert await rig.archive.sealed_names() > {"history-0", "history-1"}


@pytest.mark.slow
async def test_a_restored_machine_neither_votes_nor_vouches_from_its_old_data(rig):
    async with live_ledger(rig.root, rig.config) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await rig.store(0, 2)
        await back_up_all(rig)
        head = await append_refusals(ledger, 5)
        await rig.store(2, 4)
        await cluster.stop(A, B, C)
        await rig.stop()
        (rig.root / "machine").write_text("machine-0")
        with pytest.raises(UserError, match="may be newer than the backup"):
            await restore(rig.backup, rig.root)
        cluster.wipe(A)
        shutil.rmtree(rig.context("store-0").data_dir)
        await restore(rig.backup, rig.root)

        cluster.start(A)
        rig.start("store-0")
        await eventually(lambda: A in cluster.keepers and cluster.keepers[A].report.problem)
        assert not await has_quorum(ledger.etcd, rig.config.named(A))
        with pytest.raises(UncertainRanges):
            await rig.ranges()

        cluster.start(B, C)
        rig.start("store-1", "store-2", "store-3")
        await cluster.voting()
        await cluster.stop(B)  # so that the restored member is part of every quorum
        assert await ledger.verify_chain() == head
        await rig.settled()
        assert await rig.replayed(0, 4) == rig.frames(0, 4)


@pytest.mark.slow
async def test_a_backup_says_what_it_lacks_and_is_never_overwritten_by_another_ledger(rig):
    async with live_ledger(rig.root, rig.config) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await rig.store(0, 5)
        await rig.lose(2.5)
        with pytest.raises(UserError, match=r"incomplete.*\n  area 0: .*samples are missing.*\Z"):
            await back_up_all(rig)
    kept = (rig.backup / LEDGER_FILE).read_bytes()
    async with live_ledger(rig.root, rig.config):
        with pytest.raises(UserError, match="records that this ledger lacks"):
            await back_up_all(rig)
    assert (rig.backup / LEDGER_FILE).read_bytes() == kept
    for name in LEDGER_FILES:
        (rig.backup / name).write_bytes(kept[:-1] + bytes([kept[-1] ^ 1]))
    await lose_everything(rig)
    with pytest.raises(UserError, match=r"(?s)only the samples.*records and alarms, is damaged"):
        await restore(rig.backup, rig.root)
    assert all(Disk(rig.context(name)).founded.exists() for name in (A, B, C))
    rig.start()
    await rig.settled()
    assert await rig.replayed(0, 1) == rig.frames(0, 1)


@pytest.mark.slow
async def test_a_backup_can_leave_out_the_samples_that_no_event_holds(rig):
    async with live_ledger(rig.root, rig.config):
        await rig.store(0, 6)
        await rig.archive.retain("event", rig.origin_s + 2.2, rig.origin_s + 3.5)
        await back_up_all(rig, held_only=True)
    await lose_everything(rig)
    await restore(rig.backup, rig.root)
    rig.start()
    await rig.settled()
    assert await rig.ranges() == [(2.2, 3.5)]
    assert await rig.replayed(0, 6) == rig.frames(2, 4)


def test_a_restore_needs_the_loss_accepted_and_a_backup(tmp_path):
    command = ["restore", str(tmp_path), "--dir", str(tmp_path / "new")]
    with pytest.raises(UserError, match="add --accept-loss"):
        dispatch(command)
    with pytest.raises(UserError, match="is not a backup"):
        dispatch([*command, "--accept-loss"])


@pytest.mark.slow
async def test_a_backup_has_the_oldest_acknowledgement(rig):
    values = [b"acknowledged by the day desk", *[b"{}"] * 30]
    async with live_ledger(rig.root, rig.config) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 1)
        for number, value in enumerate(values):
            await ledger.events.add(f"alarms/{number}", value)
            await ledger.events.trim(kept=20)
        assert len(await ledger.events.after()) <= 21
        await back_up_all(rig, held_only=True)
    await lose_everything(rig)
    await restore(rig.backup, rig.root)
    rig.start()
    async with live_ledger(rig.root, rig.config) as cluster, cluster.client() as ledger:
        assert [event.value for event in await ledger.events.whole()] == values


@pytest.mark.slow
async def test_op43_a_repeated_backup_keeps_the_alarms_that_the_ledger_has_dropped(rig):
    values = [b"%d" % number for number in range(50)]
    async with live_ledger(rig.root, rig.config) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 1)
        ledger.events.bundle_bytes = 150
        for number, value in enumerate(values):
            await ledger.events.add(f"alarms/{number}", value)
            if number % 10 == 9:
                await back_up_all(rig, held_only=True)
                await ledger.events.trim(kept=2 + number // 10)
            if number == 19:  # so that the backup also has a bundle that is later dropped
                await back_up_all(rig, held_only=True)
        assert values[20] not in [event.value for event in await ledger.events.whole()]
        await back_up_all(rig, held_only=True)
    await lose_everything(rig)
    await restore(rig.backup, rig.root)
    rig.start()
    async with live_ledger(rig.root, rig.config) as cluster, cluster.client() as ledger:
        assert [event.value for event in await ledger.events.whole()] == values
        assert [event.value for event in await ledger.events.after()] == values[-6:]


@pytest.mark.slow
async def test_an_area_that_runs_through_a_restore_claims_only_what_the_stores_have(rig):
    async with live_ledger(rig.root, rig.config):
        await rig.store(0, 2)
        await back_up_all(rig)
    await rig.store(2, 4)
    for node in rig.config.with_role("store"):
        await rig.wipe(node.name)
    for name in (A, B, C):
        shutil.rmtree(rig.context(name).data_dir, ignore_errors=True)
    await restore(rig.backup, rig.root)
    rig.start()
    await rig.settled()
    await rig.store(4, 7)  # a backlog, from before the restore
    assert await rig.ranges() == [(0, 2), (4, 7)]
    assert await rig.replayed(0, 7) == rig.frames(0, 2) + rig.frames(4, 7)
    rig.origin_s += 600
    await rig.store(0, 2)
