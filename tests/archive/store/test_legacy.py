"""A store's process restarts under a supervisor that has kept the digest of its ranges (AD54)."""

import asyncio
import os
import random
import shutil
from contextlib import closing, suppress
from signal import SIGKILL

import pytest
from support.archive import eventually
from support.site import API_PORT, fetch, patiently, within

from swingwatch.archive.errors import MissingSpans, UncertainRanges
from swingwatch.archive.spans import ALL_TIME
from swingwatch.archive.store.legacy import Legacy
from swingwatch.archive.store.promises import Promises
from swingwatch.cluster.presence import holder


@pytest.fixture
async def supervised(rig, impatient):
    rig.legacies = {node.name: Legacy() for node in rig.config.with_role("store")}
    rig.start()
    await rig.store_three_copies(0, 4)
    await all_have_bequeathed(rig)
    return rig


async def all_have_bequeathed(rig):
    await eventually(lambda: all(s.disk.promises.were_vouched_for for s in rig.stores.values()))


def copy_disks(rig, names):
    for name in names:
        shutil.copytree(rig.context(name).data_dir, rig.root / f"copy-of-{name}")


def put_copies_back(rig, names):
    for name in names:
        shutil.rmtree(rig.context(name).data_dir)
        (rig.root / f"copy-of-{name}").rename(rig.context(name).data_dir)


async def test_two_stores_that_restart_while_another_is_down_vouch_again(supervised):
    down, *restarted = (rig := supervised).homes()
    await rig.stop(down)
    for end_s in (8, 12):
        await rig.store(end_s - 4, end_s)
        await rig.stop(*restarted)
        rig.start(*restarted)
        await rig.settled()
        assert await rig.ranges() == [(0, end_s)]
        assert await rig.replayed(-2, end_s) == rig.frames(0, end_s)


@pytest.mark.slow
async def test_st56_stores_that_have_not_confirmed_their_holds_name_lost_held_samples(supervised):
    down, *restarted = (rig := supervised).homes()
    await rig.hold("event", 0, 3)
    await rig.lose(1.5)
    await rig.let_expire()
    await all_have_bequeathed(rig)
    await rig.stop(down, *restarted, rig.spare())
    rig.start(*restarted, rig.spare())
    await rig.settled()
    assert not any(store.disk.holds.is_confirmed for store in rig.stores.values())
    with pytest.raises(MissingSpans) as missing:
        await rig.replayed(0, 4)
    assert list(map(rig.relative, missing.value.spans)) == [(1, 2)]
    assert await rig.replayed(2, 3) == rig.frames(2, 3)


@pytest.mark.slow
async def test_older_disks_hide_no_range_that_the_last_store_missed(supervised, monkeypatch):
    down, *restarted = (rig := supervised).homes()
    await rig.stop(*restarted)
    copy_disks(rig, restarted)
    rig.start(*restarted)
    await rig.settled()
    cut_off = rig.stores[rig.spare()].disk.promises
    await eventually(lambda: cut_off.within(0, ALL_TIME))
    monkeypatch.setattr(cut_off, "_merge", lambda *_: None)
    await rig.store(4, 8)
    await rig.stop("area-0", down, *restarted)
    put_copies_back(rig, restarted)
    for _ in range(2):  # nor may a process that did not vouch leave a digest
        rig.start(*restarted)
        await asyncio.sleep(0.5)
        with pytest.raises(UncertainRanges):
            await rig.ranges()
        await rig.stop(*restarted)


def opened(folder, legacy):
    promises = Promises(folder / "promises.sqlite", 86_400)
    promises.inherit(legacy)
    return promises


def rows_of(promises):
    return sorted(promises.changed_after(0, 10_000)[0])


def then_failure(rows):
    yield from rows
    raise OSError("the disk is full")


@pytest.mark.parametrize("seed", range(5))
def test_a_disk_is_vouched_for_if_and_only_if_it_has_the_rows_that_were_left(tmp_path, seed):
    rng, legacy, copies, outcomes = random.Random(seed), Legacy(), [], set()
    (disk := tmp_path / "disk").mkdir()
    promises = opened(disk, legacy)
    for step in range(60):
        if rng.random() < 0.6:
            promises.bequeath(legacy)
        starts = [rng.randrange(200) for _ in range(rng.randrange(4))]
        rows = [(rng.randrange(2), rng.randrange(2), at, at + rng.randint(1, 20)) for at in starts]
        with suppress(OSError):
            promises.add(then_failure(rows) if rng.random() < 0.2 else rows)
        if rng.random() < 0.2:
            before = rng.randrange(200)
            promises.expire(before, lambda _, before=before + 12: [(5, 9), (before, ALL_TIME[1])])
        if rng.random() < 0.6:
            left = rows_of(promises) if promises.were_vouched_for else None
            promises.close()
            copies.append(shutil.copytree(disk, tmp_path / str(step)))
            shutil.copytree(rng.choice([copies[-1], *copies[-3:]]), disk, dirs_exist_ok=True)
            promises = opened(disk, legacy)
            assert promises.were_vouched_for == (rows_of(promises) == left)
            outcomes.add(promises.were_vouched_for)
    promises.close()
    assert outcomes == {True, False}


def test_a_digest_does_not_outlast_a_process_that_ran_on_another_disk(tmp_path):
    legacy, (first, second) = Legacy(), (tmp_path / name for name in "12")
    for folder in (first, second):
        folder.mkdir()
    with closing(opened(first, legacy)) as promises:
        promises.add([(0, 0, 0, 4)])
        promises.bequeath(legacy)
    with closing(opened(second, legacy)) as promises:
        promises.add([(0, 0, 4, 8)])
    with closing(opened(first, legacy)) as promises:
        assert not promises.were_vouched_for


def test_damage_withdraws_the_digest(tmp_path):
    with closing(opened(tmp_path, legacy := Legacy())) as promises:
        promises.add([(0, 0, 0, 4)])
        promises.bequeath(legacy)
        promises._db.execute("UPDATE promises SET to_ms = 5")
        with pytest.raises(OSError, match="checksum"):
            promises.verify()
        promises.add([(0, 0, 8, 9)])
        assert not promises.were_vouched_for
    assert not legacy.take()


@pytest.mark.slow
def test_of_three_machines_one_fails_and_then_the_other_stores_crash(site):
    def ranges():
        url = f"http://{site.host('a')}:{API_PORT}/v1/areas/0/acknowledged"
        return (fetch(url) or {}).get("ranges")

    site.launch()
    assert patiently(ranges)
    site.stop("c", how=SIGKILL)
    for machine, store in (("a", "store-0"), ("b", "store-1")):
        before, crashed = patiently(ranges), holder(site.folder / machine, store)
        os.kill(crashed, SIGKILL)
        assert patiently(lambda: holder(site.folder / machine, store) not in (None, crashed))  # noqa: B023
        assert (after := within(20, ranges))
        assert all(any(a <= start and end <= b for a, b in after) for start, end in before)
