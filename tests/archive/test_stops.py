"""A stop of all the stores costs no sample its retention, and takes no more of their disks."""

import shutil
import time

import pytest
from support.archive import eventually

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.restore import fill_stores
from swingwatch.archive.saved import SavedArchive
from tests.archive.test_wrong_clocks import HOUR_S, upkeep


async def store_a_second(rig, after_hours=0):
    rig.skipped_s += after_hours * HOUR_S
    span = round(rig.skipped_s) + 298, round(rig.skipped_s) + 299
    await upkeep(rig)
    await rig.store(*span)
    await upkeep(rig)
    return span


async def stop_for(rig, hours):
    await rig.stop()
    rig.skipped_s += hours * HOUR_S
    rig.start()


@pytest.fixture
async def before(rig):
    """The span that was stored before a stop of 60 h."""
    rig.start()
    span = await store_a_second(rig)
    await stop_for(rig, 60)
    await upkeep(rig)
    return span


async def test_a_restart_after_a_long_stop_does_not_put_off_expiry(rig, before):
    first = await store_a_second(rig)
    await store_a_second(rig, 22)
    await stop_for(rig, 0)
    await store_a_second(rig, 1.9)
    assert await rig.replayed(*before) and await rig.replayed(*first)
    await store_a_second(rig, 1.5)
    assert not await rig.replayed(*before) and not await rig.replayed(*first)


async def test_samples_that_come_late_after_a_stop_have_their_whole_retention(rig, before):
    rig.skipped_s += 0.9 * HOUR_S
    await upkeep(rig)
    await rig.store(299, 300)
    await store_a_second(rig)
    await store_a_second(rig, 23.9)
    assert await rig.replayed(299, 300)


async def test_a_start_with_the_clock_behind_forgets_no_stop(rig, before):
    await store_a_second(rig)
    for error_s in (-2 * HOUR_S, -1e9, 0):
        await rig.stop()
        rig.clock_errors_s = {node.name: error_s for node in rig.config.with_role("store")}
        rig.start()
        await upkeep(rig)
        assert await rig.replayed(*before)


async def test_new_disks_learn_of_a_stop(rig, before):
    await store_a_second(rig)
    for name in rig.homes()[:2]:
        await rig.wipe(name)
        rig.start(name)
        await eventually(lambda name=name: len(rig.stores[name].status().caught_up_with) == 3)
    await upkeep(rig)
    await upkeep(rig)
    assert await rig.replayed(*before)


async def test_once_new_samples_confirm_the_time_a_backlog_is_no_longer_than_usual(rig, before):
    await store_a_second(rig)
    now_s = 60 * HOUR_S
    rig.feed(now_s - 5 * HOUR_S, now_s - 5 * HOUR_S + 1)
    await rig.store(now_s - 1800, now_s - 1799)
    assert not await rig.replayed(now_s - 6 * HOUR_S, now_s - 4 * HOUR_S)


@pytest.mark.parametrize("hours", [0, 22, 26])
async def test_a_restore_keeps_what_the_stores_had_for_as_long_as_they_would_have(
    rig, before, tmp_path, monkeypatch, hours
):
    await store_a_second(rig)
    (backup := tmp_path / "backup").mkdir()
    for after_hours in (0, hours):
        await store_a_second(rig, after_hours + 0.001)
        copy = ArchiveCopy(backup, rig.config.archive.retention_s)
        checklist, _ = await copy.update(rig.archive, held_only=False)
        copy.close()
        checklist.save(backup)
    await rig.stop()
    names = [node.name for node in rig.config.with_role("store")]
    shutil.rmtree(rig.root / "data")
    now_s = time.time() + rig.skipped_s
    with monkeypatch.context() as later:
        later.setattr(time, "time", lambda: now_s)
        assert not fill_stores(SavedArchive(backup), [rig.context(name) for name in names])
    rig.start()
    await upkeep(rig)
    assert await rig.replayed(*before) == (rig.frames(*before) if hours < 24 else b"")
    await store_a_second(rig, 27 - hours)
    assert not await rig.replayed(*before)


def markers(rig):
    return [path.name for path in rig.root.glob("data/*/stopped.*")]


async def absence(rig, name, hours):
    """Gives the first span that the others stored meanwhile."""
    await rig.stop(name)
    first = await store_a_second_without(rig, 0.1)
    await store_a_second_without(rig, hours)
    rig.start(name)
    await upkeep(rig)
    return first


async def store_a_second_without(rig, after_hours):
    """While a store is away."""
    rig.skipped_s += after_hours * HOUR_S
    span = round(rig.skipped_s) + 298, round(rig.skipped_s) + 299
    await eventually(
        lambda: all(
            s.disk.accepted_ms[1] > (rig.origin_s + span[1]) * 1000 for s in rig.stores.values()
        )
    )
    await rig.store(*span)
    return span


async def test_one_stores_absence_is_no_stop_for_a_backup(rig):
    rig.start()
    await store_a_second(rig)
    await absence(rig, rig.homes()[0], 10)
    assert (await rig.archive.inventory(0)).stops == markers(rig) == []


async def test_stores_that_are_away_in_turn_do_not_put_off_expiry(rig):
    rig.start()
    await store_a_second(rig)
    first, *_ = [await absence(rig, name, 5) for name in rig.homes()]
    await store_a_second(rig, 8)
    assert await rig.replayed(*first)
    await store_a_second(rig, 3)
    assert not await rig.replayed(*first)


async def test_an_absence_after_a_stop_leaves_the_stop(rig, before):
    await store_a_second(rig)
    for name in rig.homes():
        await absence(rig, name, 5)
    await store_a_second(rig, 8)
    assert await rig.replayed(*before)
    await store_a_second(rig, 3)
    assert not await rig.replayed(*before)


@pytest.mark.parametrize("witnesses", ["one that ran alone", "two whose clocks were behind"])
async def test_a_stop_stands_unless_two_machines_ran_through_it(rig, witnesses):
    rig.start()
    before = await store_a_second(rig)
    if witnesses == "one that ran alone":
        await rig.stop(*rig.homes())
        rig.skipped_s += 60 * HOUR_S
        rig.start(*rig.homes())
    else:
        await rig.stop()
        rig.clock_errors_s = dict.fromkeys(rig.homes()[:2], -60 * HOUR_S)
        rig.skipped_s += 60 * HOUR_S
        rig.start()
        await upkeep(rig)
        rig.clock_errors_s = {}
    await store_a_second(rig)
    await store_a_second(rig, 1)
    assert await rig.replayed(*before)


@pytest.mark.parametrize("stop_hours", [0, 30])
async def test_expiry_goes_on_over_restarts_after_clock_and_sensors_were_ahead(rig, stop_hours):
    rig.start()
    await store_a_second(rig)
    for hours in (720, -720):
        await stop_for(rig, hours)
        first = await store_a_second(rig, 0.01)
    await store_a_second(rig, 20)
    await stop_for(rig, stop_hours)
    await store_a_second(rig, 3)
    assert await rig.replayed(*first)
    await stop_for(rig, 0)
    await store_a_second(rig, 3)
    assert not await rig.replayed(*first)
