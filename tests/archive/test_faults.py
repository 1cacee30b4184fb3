"""Stores that die, lose their disks, go back in time or rot."""

import asyncio
import math
import os
import random
import shutil
import threading
from contextlib import closing, suppress

import pytest
from support.archive import eventually

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans, UncertainRanges
from swingwatch.archive.packer import Packer
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.log import BatchLog
from swingwatch.archive.store.scrub import CATCH_UP_S
from swingwatch.archive.store.slots import Slots
from swingwatch.cluster.local import certify_all
from swingwatch.config import Node
from swingwatch.errors import UserError

pytestmark = pytest.mark.usefixtures("impatient")


async def three_copies(rig, batches):
    await eventually(lambda: all(len(rig.held(name)) == batches for name in rig.homes()))


async def promise_heard(rig, name, at_s):
    onwards = (round((rig.origin_s + at_s) * 1000), 1 << 53)
    await eventually(lambda: rig.stores[name].disk.promises.within(0, onwards))


async def test_any_one_machine_can_be_lost_along_with_the_area(rig):
    first, second, third = rig.homes()
    rig.start()
    await rig.settled()
    await rig.stop(third)
    await rig.store(0, 4)
    await rig.wipe("area-0")
    await rig.wipe(first)
    rig.start(first, third)
    await rig.settled()
    await three_copies(rig, 4)
    await rig.wipe(second)
    assert await rig.ranges() == [(0, 4)]
    assert await rig.replayed(0, 10) == rig.frames(0, 4)


async def test_repair_refills_a_disk_that_was_rolled_back(rig, tmp_path):
    name = rig.homes()[0]
    folder = rig.context(name).data_dir
    rig.start()
    await rig.store(0, 3)
    await rig.stop(name)
    shutil.copytree(folder, tmp_path / "old")
    rig.start(name)
    await rig.store(3, 6)
    await three_copies(rig, 6)
    await rig.wipe(name)
    shutil.copytree(tmp_path / "old", folder)
    rig.start(name)
    assert await rig.replayed(0, 6) == rig.frames(0, 6)
    await three_copies(rig, 6)


@pytest.mark.slow
async def test_an_old_disk_and_a_dead_store_give_doubt_and_never_a_short_answer(rig):
    first, second, third = rig.homes()
    rig.start()
    await rig.store(0, 2)
    await three_copies(rig, 2)
    await promise_heard(rig, third, 1.5)  # it is first made to only two stores
    await rig.settled()
    await rig.stop(third, rig.spare())
    rig.feed(2, 4)
    await rig.deliver()
    await promise_heard(rig, second, 3.5)
    await rig.stop("area-0", second)
    await rig.wipe(first)
    rig.start(first, third, rig.spare())
    with pytest.raises(UncertainRanges, match=f"no answer from {second}") as uncertain:
        await rig.ranges()
    assert [rig.relative(span) for span in uncertain.value.ranges] == [(0, 2)]
    with pytest.raises(MissingSpans, match="may have been acknowledged") as missing:
        await rig.replayed(0, 4)
    assert [rig.relative(span) for span in missing.value.spans] == [(2, 4)]
    assert await rig.replayed(0.5, 1.5) == rig.frames(0.5, 1.5)
    rig.start(second)
    await rig.settled()
    assert await rig.replayed(0, 4) == rig.frames(0, 4)


async def test_a_span_whose_every_copy_is_lost_is_named_after_the_rest_is_given(rig):
    rig.start()
    await rig.store(0, 5)
    await rig.lose(2.5)
    frames = b""
    with pytest.raises(MissingSpans, match="acknowledged samples are missing") as missing:
        async for run in rig.archive.replay(0, 0, 1e12):
            frames += run.frames
    assert frames == rig.frames(0, 2) + rig.frames(3, 5)
    assert [rig.relative(span) for span in missing.value.spans] == [(2, 3)]


async def test_stores_that_stop_answering_during_a_replay_are_named(rig, monkeypatch):
    rig.start()
    await rig.store(0, 2)

    async def no_answer(*_):
        pass

    monkeypatch.setattr("swingwatch.archive.reader.PageReader.read", no_answer)
    with pytest.raises(MissingSpans, match="no answer from store-0, store-1"):
        await rig.replayed(0, 2)


@pytest.mark.parametrize("seed", range(4))
async def test_flipped_bits_anywhere_on_one_disk_are_found_and_mended(rig, seed):
    name, chance = rig.homes()[0], random.Random(seed)
    rig.start()
    await rig.store(0, 12)
    await three_copies(rig, 12)
    await rig.stop(name, "area-0")
    folder = rig.context(name).data_dir
    for path in [*folder.rglob("*.sqlite"), *folder.rglob("*.log")]:
        content = bytearray(path.read_bytes())
        used = [at for at, byte in enumerate(content) if byte]
        for at in chance.sample(used, min(len(used), 4**seed)):
            content[at] ^= 1 << chance.randrange(8)
        path.write_bytes(content)
    rig.start(name)
    assert await rig.replayed(0, 12) == rig.frames(0, 12)
    assert await rig.ranges() == [(0, 12)]
    store, names = rig.stores[name], rig.held(rig.homes()[1])

    async def mended():
        await store.scrubber.scrub(paced=False)
        with_damage = store.disk.samples.states.keys() != store.disk.samples.slots
        return not with_damage and set(rig.held(name)) == set(names)

    await eventually(mended)
    await eventually(lambda: all(map(store.disk.samples.get, names)))


async def test_the_last_copies_are_salvaged_from_a_file_with_a_wrecked_index(rig):
    name = rig.homes()[0]
    rig.start()
    await rig.store(0, 12)
    await three_copies(rig, 12)
    await rig.stop()
    for path in (rig.context(name).data_dir / "samples").glob("*.sqlite"):
        with path.open("r+b") as file:
            page_bytes = int.from_bytes(file.read(18)[16:])
            file.seek(2 * page_bytes)
            file.write(os.urandom(page_bytes))
    rig.start(name)
    await rig.stores[name].scrubber.scrub(paced=False)
    assert list(rig.stores[name].disk.samples.folder.glob("*.damaged"))
    await eventually(lambda: len(rig.held(name)) == 12)


async def test_a_store_that_stays_away_has_its_copies_made_on_the_spare(rig):
    rig.config.archive.absent_s = 0.3
    rig.start()
    await rig.store(0, 4)
    await rig.stop(rig.homes()[0])
    await eventually(lambda: len(rig.held(rig.spare())) == 4)


@pytest.mark.slow
async def test_every_store_can_be_replaced_by_adding_new_ones_and_retiring_the_old(rig):
    rig.start()
    await rig.store(0, 4)
    await rig.archive.put_sealed("records-1", b"content")
    await rig.stop()
    old = [node.name for node in rig.config.with_role("store")]
    host = rig.config.named("store-0").host
    rig.config.nodes += [
        Node(
            name=f"store-{n}", role="store", number=n, machine=f"new-{n}", host=host, port=7500 + n
        )
        for n in (4, 5, 6)
    ]
    rig.config.archive.retiring = old
    certify_all(rig.root, rig.config)
    async with Archive(rig.context("operator")) as archive:
        rig.start("store-4", "store-5", "store-6")
        assert "store-0 is retiring, and is still needed" in (await archive.health()).problems
        rig.start(*old)

        async def removable():
            return sum("can now be removed" in p for p in (await archive.health()).problems) == 4

        await eventually(removable)
    await rig.stop()
    rig.config.nodes = [node for node in rig.config.nodes if node.name not in old]
    rig.config.archive.retiring = []
    rig.start()
    async with Archive(rig.context("operator")) as rig.archive:
        await rig.settled()
        await three_copies(rig, 4)
        assert await rig.ranges() == [(0, 4)]
        assert await rig.replayed(0, 4) == rig.frames(0, 4)
        assert await rig.archive.get_sealed("records-1") == b"content"


async def test_a_store_stops_when_its_folder_is_deleted_under_it(rig):
    rig.start()
    await rig.store(0, 1)
    rig.context("store-0").data_dir.rename(rig.root / "elsewhere")
    failure = await eventually(lambda: rig.failure("store-0"))
    assert "was removed or replaced" in str(failure)


async def test_files_deleted_under_a_running_store_are_copied_afresh(rig):
    rig.start()
    await rig.store(0, 3)
    await three_copies(rig, 3)
    store = rig.stores[rig.homes()[0]]
    repaired = store.repairer.repaired_batches
    for path in store.disk.samples.folder.iterdir():
        path.unlink()
    await eventually(lambda: store.repairer.repaired_batches == repaired + 3)


async def test_a_second_store_on_the_same_folder_is_refused(rig):
    rig.start("store-0")
    with pytest.raises(UserError, match="another store is using"):
        rig.start("store-0")


async def test_with_no_store_there_is_no_answer(rig):
    with pytest.raises(ArchiveUnavailable, match="no store answers"):
        await rig.replayed(0, 1)


@pytest.mark.parametrize("disk", ["its own", "an empty one"])
async def test_a_store_that_restarts_while_another_is_down_vouches_again(rig, impatient, disk):
    rig.start()
    down, restarted, third = rig.homes()
    await rig.store_three_copies(0, 4)
    await rig.stop(down)
    for name in (restarted, third):
        await (rig.stop(name) if disk == "its own" or name == third else rig.wipe(name))
        rig.start(name)
        await eventually(lambda name=name: rig.stores[name].peers.current, 10)
        assert await rig.ranges() == [(0, 4)]
        assert await rig.replayed(-2, 6) == rig.frames(0, 4)


async def test_a_range_that_was_shown_is_on_the_stores_that_a_new_disk_relies_on(
    rig, impatient, monkeypatch
):
    """The stores do not pass ranges on to each other in time."""
    rig.start()
    await rig.settled()
    down, emptied, _ = rig.homes()
    with monkeypatch.context() as slow:
        slow.setattr(StoreDisk, "kept_parts", lambda disk, rows: [])
        for name in (down, emptied):
            rig.stores[name].disk.promises.add(
                [(0, 0, *(1000 * (rig.origin_s + s) for s in (0, 4)))]
            )
        assert await rig.ranges() == [(0, 4)]
        await rig.stop(down)
        await rig.wipe(emptied)
    rig.start(emptied)
    await rig.settled()
    assert await rig.ranges() == [(0, 4)]


async def test_stores_whose_folders_link_to_other_disks_survive_the_loss_of_one(rig, tmp_path):
    (rig.root / "data").mkdir(exist_ok=True)
    for node in rig.config.with_role("store"):
        (disk := tmp_path / f"disk-of-{node.name}").mkdir()
        rig.context(node.name).data_dir.symlink_to(disk)
    rig.start()
    await rig.store_three_copies(0, 4)
    await rig.stop()
    shutil.rmtree(lost := tmp_path / f"disk-of-{rig.homes()[0]}")
    lost.mkdir()
    rig.start()
    await rig.settled()
    assert await rig.replayed(0, 4) == rig.frames(0, 4)


@pytest.mark.slow
async def test_stores_that_restart_together_do_not_hide_a_range_that_the_last_one_missed(
    rig, impatient, monkeypatch
):
    """To the stores that run, this looks the same as AD54's case, in which nothing was missed."""
    rig.start()
    await rig.settled()
    down, *restarted = rig.homes()
    await rig.store_three_copies(0, 4)
    await rig.stop(*restarted)
    for name in restarted:
        shutil.copytree(rig.context(name).data_dir, rig.root / f"copy-of-{name}")
    rig.start(*restarted)
    await rig.settled()
    cut_off = rig.stores[rig.spare()].disk.promises
    await eventually(lambda: cut_off.within(0, (0, 1 << 50)))
    monkeypatch.setattr(cut_off, "_merge", lambda *_: None)
    await rig.store(4, 8)
    await rig.stop("area-0", down, *restarted)
    for name in restarted:
        shutil.rmtree(rig.context(name).data_dir)
        (rig.root / f"copy-of-{name}").rename(rig.context(name).data_dir)
    rig.start(*restarted)
    await asyncio.sleep(0.5)
    with pytest.raises(UncertainRanges) as raised:
        await rig.ranges()
    assert rig.relative(raised.value.ranges[0]) == (0, 4)


@pytest.mark.parametrize(("terabytes", "hours"), [(0.1, 6), (3, 12)])
async def test_a_disk_of_any_size_is_scrubbed_within_half_a_day(rig, monkeypatch, terabytes, hours):
    rig.start("store-0")
    store, waits_s = rig.stores["store-0"], []
    await rig.stop()
    store.disk.samples.usage[0] = size_bytes = round(terabytes * 1e12)
    store.scrubber._due_s = -math.inf  # so the time that this test has taken does not count

    async def sleep(seconds):
        waits_s.append(seconds)

    with monkeypatch.context() as patch:
        patch.setattr("asyncio.sleep", sleep)
        await store.scrubber._pace(size_bytes, paced=True)
    assert waits_s == [pytest.approx(hours * 3600 - CATCH_UP_S)]


async def test_new_samples_are_synced_while_a_repair_waits_for_the_disk(rig, monkeypatch):
    entered, may_go_on = threading.Event(), threading.Event()

    def stalled(*arguments, append=BatchLog.append):
        if threading.current_thread() is not threading.main_thread():
            entered.set()
            may_go_on.wait(30)
        return append(*arguments)

    rig.start()
    await rig.store_three_copies(0, 20)
    monkeypatch.setattr("swingwatch.archive.store.server.FETCH_BYTES", 1)
    monkeypatch.setattr(BatchLog, "append", stalled)
    await rig.wipe(name := rig.homes()[0])
    rig.start(name)
    try:
        await eventually(lambda: entered.is_set() and rig.stores[name].status().linked_areas)
        had = len(rig.held(name))
        await rig.store(20, 25)
        await eventually(lambda: len(rig.held(name)) == had + 5 < 25)
        assert len(rig.stores[name].repairer.caught_up_with) < 3
    finally:
        may_go_on.set()
    await eventually(lambda: len(rig.held(name)) == 25)
    assert all(map(rig.stores[name].disk.samples.get, rig.held(name)))


async def test_a_repair_does_not_hide_that_a_log_has_been_deleted(rig, tmp_path):
    first, second = (Packer(0).pack([rig.run_of(0, end_s)], [])[0] for end_s in (1, 2))

    async def fetched():
        yield [second]

    with closing(Slots(tmp_path / "samples")) as samples:
        samples.add(slot := first.name.slot, [first])
        samples.path(slot).with_suffix(".log").unlink()
        with suppress(OSError):
            await samples.add_stream(slot, fetched())
        samples.notice_removals()
        assert samples.losses == 1
