"""No stop, wrong clock, liar or backlog costs a sample its retention, and samples do expire."""

import shutil
import time

import pytest
from support.archive import eventually, open_rig

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.batch import MAX_EXTENT_MS, Contents, make_batch
from swingwatch.archive.messages import Put, Refused
from swingwatch.archive.restore import fill_stores
from swingwatch.archive.saved import SavedArchive
from swingwatch.archive.store.expiry import Backlogs
from tests.archive.store.test_wrong_clocks import HOUR_S, upkeep

OTHERS, LIAR = (1, 2), 3  # f is 1


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, areas=10) as opened:
        opened.config.archive.backlog_s = 24 * HOUR_S
        opened.start()
        await upkeep(opened)
        yield opened


def acknowledge(rig, areas, from_hours, to_hours):
    """Ranges with no batches behind them, which is all that expiry looks at."""
    span = (round(1000 * (rig.origin_s + 300 + h * HOUR_S)) for h in (from_hours, to_hours))
    rows = [(area, 0, *ends) for ends in [tuple(span)] for area in areas]
    for store in rig.stores.values():
        store.disk.promises.add(rows)


async def run_for(rig, hours, areas=OTHERS):
    acknowledge(rig, areas, rig.skipped_s / HOUR_S, rig.skipped_s / HOUR_S + hours)
    rig.skipped_s += hours * HOUR_S
    await upkeep(rig)


async def stop_for(rig, hours):
    await rig.stop()
    rig.skipped_s += hours * HOUR_S
    rig.start()
    await upkeep(rig)


async def store_a_second(rig, hours_ago=0, area=0):
    start_s = round(rig.skipped_s - hours_ago * HOUR_S) + 298
    await upkeep(rig)
    await rig.store(start_s, start_s + 1, area)
    await rig.stop(f"area-{area}")  # or it would repeat the acknowledgement on each new link
    await upkeep(rig)
    return start_s, start_s + 1, area


async def lasts(rig, span, hours=24, slack_hours=1.5):
    """For just so many more hours of samples."""
    await run_for(rig, hours - 0.01)
    is_kept = await rig.replayed(*span) == rig.frames(*span[:2])
    await run_for(rig, slack_hours)
    return is_kept and not await rig.replayed(*span)


def set_clocks(rig, error_hours, count=4):
    names = [node.name for node in rig.config.with_role("store")][:count]
    rig.clock_errors_s = dict.fromkeys(names, error_hours * HOUR_S)


async def test_a_sample_lasts_for_a_retention_of_new_samples_and_its_files_then_go(rig):
    assert await lasts(rig, await store_a_second(rig))
    await eventually(lambda: not list(rig.root.glob("data/*/samples/*")))


@pytest.mark.slow
async def test_stops_neither_count_nor_put_expiry_off(rig):
    span = await store_a_second(rig)
    for hours in (60, 0, 16):
        await run_for(rig, 5)
        await stop_for(rig, hours)
    assert await lasts(rig, span, 9)


@pytest.mark.slow
async def test_stores_that_are_away_in_turn_or_lose_their_disks_agree_with_the_rest(rig):
    span = await store_a_second(rig)
    for name in rig.homes():
        await (rig.wipe if name == rig.homes()[1] else rig.stop)(name)
        acknowledge(rig, OTHERS, rig.skipped_s / HOUR_S, rig.skipped_s / HOUR_S + 5)
        rig.skipped_s += 5 * HOUR_S
        rig.start(name)
        await eventually(lambda name=name: len(rig.stores[name].status().caught_up_with) == 3)
    assert await lasts(rig, span, 9)
    assert len({store.disk.first_slot for store in rig.stores.values()}) == 1


async def test_a_liar_cannot_age_samples_even_with_every_clock_ahead(rig):
    span = await store_a_second(rig)
    set_clocks(rig, 100)
    await stop_for(rig, 0)
    acknowledge(rig, [LIAR], 0, 100)
    rig.skipped_s += 600
    await upkeep(rig)
    set_clocks(rig, 0)
    assert await lasts(rig, span)


@pytest.mark.slow
@pytest.mark.parametrize("ahead_hours", [3, 30])
async def test_samples_that_were_stamped_ahead_age_no_later_ones(rig, ahead_hours):
    await stop_for(rig, 720)
    await run_for(rig, ahead_hours)
    await stop_for(rig, -720 - ahead_hours)
    assert await lasts(rig, await store_a_second(rig))


@pytest.mark.slow
@pytest.mark.parametrize("error_hours", [0, -30, 30])
@pytest.mark.parametrize("wrong", [1, 4])
async def test_a_backlog_lasts_from_its_acknowledgement(rig, wrong, error_hours):
    await run_for(rig, 23)
    set_clocks(rig, error_hours, wrong)
    await run_for(rig, 0.001)
    span = await store_a_second(rig, hours_ago=23)
    set_clocks(rig, 0)
    await stop_for(rig, 0)
    assert await lasts(rig, span, slack_hours=2.5)


@pytest.mark.parametrize("stores_were_stopped", [False, True])
async def test_backlogs_that_follow_a_cut_of_all_areas_do_not_age_one_another(
    rig, stores_were_stopped
):
    await run_for(rig, 1)
    await (stop_for(rig, 23) if stores_were_stopped else run_for(rig, 23, areas=[]))
    span = await store_a_second(rig, hours_ago=23)
    acknowledge(rig, OTHERS, 1, 24)
    assert await lasts(rig, span, slack_hours=2.5)


@pytest.mark.slow
async def test_a_backlog_keeps_only_its_own_areas_samples_and_takes_no_room_from_holds(rig):
    timely = await store_a_second(rig)
    await run_for(rig, 23)
    late = await store_a_second(rig, hours_ago=23, area=LIAR)
    await run_for(rig, 3)
    disks = [store.disk for store in rig.stores.values()]
    await eventually(lambda: not any(disk.samples.usage[0] for disk in disks))
    assert await rig.replayed(*late) and not await rig.replayed(*timely)
    assert not any(disk.held_usage for disk in disks)


@pytest.mark.slow
async def test_new_disks_learn_of_a_backlog_and_copy_it(rig):
    await run_for(rig, 23)
    span = await store_a_second(rig, hours_ago=23)
    await run_for(rig, 10)
    for name in rig.homes():
        await rig.wipe(name)
        rig.start(name)
        await eventually(lambda name=name: rig.stores[name].disk.first_slot and rig.held(name))
    assert await lasts(rig, span, 14, slack_hours=2.5)


async def test_clocks_that_were_a_year_ahead_do_not_keep_samples_for_a_year(rig):
    await run_for(rig, 0.1)
    set_clocks(rig, 365 * 24)
    await stop_for(rig, 0)
    span = await store_a_second(rig)
    set_clocks(rig, 0)
    await run_for(rig, 0.001)
    assert await lasts(rig, span, slack_hours=2.5)


@pytest.mark.slow
@pytest.mark.parametrize(("hours_ago", "hours"), [(0, 0), (0, 22), (0, 26), (23, 10)])
async def test_a_restore_keeps_what_the_stores_had_for_as_long_as_they_would_have(
    rig, tmp_path, monkeypatch, hours_ago, hours
):
    await run_for(rig, hours_ago)
    span = await store_a_second(rig, hours_ago)
    await stop_for(rig, 60)
    (backup := tmp_path / "backup").mkdir()
    for after_hours in (0, hours):
        await run_for(rig, after_hours)
        copy = ArchiveCopy(backup, rig.config.archive)
        checklist, _ = await copy.update(rig.archive, held_only=False)
        copy.close()
        checklist.save(backup)
    await rig.stop()
    shutil.rmtree(rig.root / "data")
    stores = [rig.context(node.name) for node in rig.config.with_role("store")]
    now_s = time.time() + rig.skipped_s
    with monkeypatch.context() as later:
        later.setattr(time, "time", lambda: now_s)
        losses = fill_stores(SavedArchive(backup), stores)
    assert {loss.partition(":")[0] for loss in losses} <= {f"area {area}" for area in OTHERS}
    rig.start()
    await upkeep(rig)
    if hours < 24:
        assert await lasts(rig, span, 24 - hours, slack_hours=2.5)
    assert not await rig.replayed(*span)


@pytest.mark.parametrize(("retention_s", "due"), [(200, 1003), (24 * HOUR_S, 1008)])
def test_a_note_from_a_clock_that_is_ahead_costs_little_of_a_retention(tmp_path, retention_s, due):
    backlogs = Backlogs(tmp_path, retention_s)
    backlogs.latest_due = 1003
    backlogs.merge([(0, 1153, 1001)])
    assert backlogs.notes() == [(0, due, 1001)]


async def test_st61_a_store_that_starts_a_day_ahead_keeps_timely_samples_no_longer(rig):
    await run_for(rig, 0.1)
    await rig.stop()
    set_clocks(rig, 25, count=1)
    rig.start()
    rig.stores["store-0"].disk.note_acknowledging(0, round(1000 * (time.time() + rig.skipped_s)))
    await eventually(lambda: all(store.disk.backlogs.notes() for store in rig.stores.values()))
    await run_for(rig, 0.001)
    await eventually(lambda: not any(store.disk.backlogs.notes() for store in rig.stores.values()))


async def offer_for(rig, hours, areas):
    """Full stores turn those hours of samples away."""
    first_ms = round(1000 * (rig.origin_s + 300 + rig.skipped_s))
    rig.skipped_s += hours * HOUR_S
    await upkeep(rig)
    for store in rig.stores.values():
        store.disk.measure()
    for area in areas:
        async with rig.links_of(f"area-{area}") as links:
            for at_ms in range(first_ms, first_ms + 1000 * hours * HOUR_S, MAX_EXTENT_MS):
                span = at_ms, at_ms + MAX_EXTENT_MS
                put = Put(make_batch(area, *span, [(0, *span)], Contents([], [])).blob)
                assert len(await links.ask_all(put, Refused)) == 4
    for store in rig.stores.values():
        store.disk.measure()
    await upkeep(rig)


@pytest.mark.slow
async def test_ls1_samples_expire_while_the_stores_are_full_but_not_on_a_liars_word(
    rig, monkeypatch
):
    span = await store_a_second(rig)
    monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", lambda *_: -1)
    await offer_for(rig, 26, [LIAR])
    await offer_for(rig, 23, OTHERS)
    await stop_for(rig, 60)
    assert await rig.replayed(*span) == rig.frames(*span[:2])
    await offer_for(rig, 3, OTHERS)
    await eventually(lambda: not list(rig.root.glob("data/*/samples/*")))


async def test_ls1_a_store_counts_a_backlog_in_the_disk_that_it_needs(rig):
    await store_a_second(rig)
    await run_for(rig, 12)
    await store_a_second(rig)
    status = rig.stores[rig.homes()[0]].status
    before = await eventually(lambda: status().needed_bytes)
    await store_a_second(rig, hours_ago=11)
    assert 1.35 < status().needed_bytes / before < 1.5


@pytest.mark.slow
async def test_vt2_stores_that_start_hours_behind_go_by_the_areas_clocks(rig):
    set_clocks(rig, -20)
    await stop_for(rig, 0)
    span = await store_a_second(rig, hours_ago=20)
    await store_a_second(rig, area=1)
    acknowledge(rig, OTHERS, -20, 0)
    set_clocks(rig, 0)
    assert await lasts(rig, span, slack_hours=2.5)
