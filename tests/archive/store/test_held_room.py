"""Held samples are not deleted for another's fault, and a replay notices if they are lost."""

import asyncio
import copy
import random
import shutil
import sqlite3
from contextlib import closing

import pytest
from support.archive import eventually, flip, open_rig

from swingwatch.archive import messages
from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.batch import Contents, make_batch
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.archive.restore import fill_stores
from swingwatch.archive.saved import SavedArchive
from swingwatch.archive.store.promises import Promises
from swingwatch.archive.store.repair import Repairer
from swingwatch.cli import status
from swingwatch.phasor.raw import RawRun

EVENTS = 5


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, areas=8) as opened:
        opened.start()
        await opened.settled()
        yield opened


async def hold_each_second(rig):
    for second in range(EVENTS):
        await rig.hold(f"event-{second}", second + 0.1, second + 0.9)


async def trim_twice(*stores):
    """The stores' own turns at it may be under way, so it waits for two more."""
    for store in stores:
        for _ in range(2):
            store.trimmer._settled = None
            await eventually(lambda store=store: store.trimmer._settled)


async def fill_the_budget(rig):
    areas = rig.config.area_ids()
    for area in areas:
        await rig.store_three_copies(0, EVENTS, area)
    fullest = max(len([a for a in areas if name in rig.homes(a)]) for name in rig.stores)
    area_bytes = max(store.disk.samples.usage[0] for store in rig.stores.values())
    rig.config.archive.held_bytes = round(1.02 * fullest * area_bytes)
    assert fullest < len(areas)
    await hold_each_second(rig)
    await rig.let_expire()
    return areas


@pytest.mark.slow
async def test_a_store_that_is_away_costs_no_event_its_samples(rig):
    areas = await fill_the_budget(rig)
    rig.config.archive.absent_s = 0.3
    await rig.stop("store-0")
    await eventually(lambda: all(rig.held(name, area) for name in rig.stores for area in areas))
    await trim_twice(*rig.stores.values())
    for area in areas:
        assert await rig.replayed(0, EVENTS, area) == rig.frames(0, EVENTS)
    assert len(await rig.retained()) == EVENTS


@pytest.mark.slow
@pytest.mark.parametrize("told", [1, 4], ids=["one has the bundle", "all have it"])
async def test_a_retirement_that_is_under_way_costs_no_event_its_samples(rig, told):
    """It may be undone, or come with new stores that the others do not know yet."""
    areas = await fill_the_budget(rig)
    newer = copy.deepcopy(rig.config)
    newer.archive.retiring = ["store-0"]
    names = [f"store-{number}" for number in range(told)]
    await rig.stop(*names)
    rig.start(*names, config=newer)
    others = {name: store for name, store in rig.stores.items() if name != "store-0"}
    await eventually(lambda: all(rig.held(name, area) for name in others for area in areas))
    await trim_twice(*others.values())
    for area in areas:
        assert await rig.replayed(0, EVENTS, area) == rig.frames(0, EVENTS)
    assert "Raise it before" in str(others["store-1"].status().problems)


async def test_an_area_that_pads_an_event_loses_only_its_own_samples(rig):
    await rig.store_three_copies(0, EVENTS)
    rig.config.archive.held_bytes = 8 * rig.stores[rig.homes()[0]].disk.samples.usage[0]
    await hold_each_second(rig)
    at_s = rig.origin_s + EVENTS - 0.5
    padding = random.Random(1).randbytes(2 * rig.config.archive.held_bytes)
    run = RawRun("a", b"", at_s, padding, [at_s], quarantined=True)
    batch = make_batch(1, round(at_s * 1000), round(at_s * 1000) + 1, [], Contents([run], []))
    async with rig.links_of("area-1") as liar:
        assert len(await liar.ask_all(messages.Put(batch.blob), messages.Done)) == 4
    await rig.let_expire()
    await eventually(lambda: not any(rig.held(name, 1) for name in rig.stores))
    await trim_twice(*rig.stores.values())
    assert await rig.replayed(0, EVENTS) == rig.frames(0, EVENTS)
    assert await rig.replayed(0, EVENTS, area=1) == b""


async def test_one_store_with_too_small_a_budget_releases_nothing_and_says_so(rig):
    await rig.store_three_copies(0, EVENTS)
    await hold_each_second(rig)
    await rig.let_expire()
    name, mistyped = rig.homes()[0], copy.deepcopy(rig.config)
    mistyped.archive.held_bytes = 16
    await rig.stop(name)
    rig.start(name, config=mistyped)
    await eventually(lambda: rig.stores[name].disk.held_usage)
    await trim_twice(rig.stores[name])
    assert await rig.replayed(0, EVENTS) == rig.frames(0, EVENTS)
    assert "held_bytes is less than it holds" in str(rig.stores[name].status().problems)


async def test_a_store_whose_list_of_holds_is_damaged_deletes_nothing(rig, monkeypatch):
    await rig.store_three_copies(0, EVENTS)
    await hold_each_second(rig)
    await rig.let_expire()
    name, copy_holds, is_late = rig.homes()[0], Repairer._copy_holds, True

    async def copy_late(repairer, peer):
        await eventually(lambda: not is_late)
        await copy_holds(repairer, peer)

    await rig.stop(name)
    flip(rig.context(name).data_dir / "holds", 20)
    monkeypatch.setattr(Repairer, "_copy_holds", copy_late)
    rig.start(name)
    disk = rig.stores[name].disk
    await eventually(lambda: disk.first_slot and any(p.latest for p in rig.stores[name].peers.all))
    await disk.expire()
    assert len(rig.held(name)) == EVENTS
    is_late = False
    await eventually(lambda: len(disk.holds.all) == EVENTS)


async def test_an_area_with_many_holds_pushes_out_only_its_own_and_is_told(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.store.holds.MAX_HOLDS", 3)
    await rig.hold("honest", 0, 1, [0], rank=0)
    for second in range(10, 15):
        await rig.hold(f"liar-{second}", second, second + 1, [1], rank=0)
    await eventually(
        lambda: all(store.disk.holds.all[1].name == "liar-13" for store in rig.stores.values())
    )
    assert await rig.retained() == {"honest", "liar-13", "liar-14"}
    with pytest.raises(ArchiveUnavailable, match="others come before it"):
        await rig.hold("liar-5", 5, 6, [1], rank=0)


async def test_one_store_alone_does_not_give_the_list_of_holds(rig, impatient):
    await rig.stop("store-1", "store-2", "store-3")
    with pytest.raises(ArchiveUnavailable, match="no answer from store-1"):
        await rig.archive.holds()


@pytest.mark.slow
@pytest.mark.parametrize("has_ranges", [True, False], ids=["held now", "held by 0.5.0"])
async def test_a_replay_of_held_samples_that_is_cut_off_says_so(
    rig, impatient, monkeypatch, has_ranges
):
    await rig.store(0, 240, step_s=10)
    await rig.hold("event", 0, 240)
    await rig.let_expire()
    if not has_ranges:
        monkeypatch.setattr(Promises, "within", lambda *_: [])
    assert await rig.replayed(0, 240) == rig.frames(0, 240)
    with pytest.raises(MissingSpans, match="no answer from") as missing:
        async for _ in rig.archive.replay(0, rig.origin_s, rig.origin_s + 240):
            await rig.stop()
    assert rig.relative(missing.value.spans[-1])[1] == 240


async def test_a_held_frame_whose_every_copy_is_lost_is_named(rig):
    await rig.store_three_copies(0, 9)
    await rig.hold("event", 3.5, 6.5)
    await rig.let_expire()
    assert await rig.replayed(0, 9) == rig.frames(3, 7)
    await rig.wipe(rig.spare())
    rig.start(rig.spare())
    await rig.settled()
    await rig.lose(4.5)
    await rig.let_expire()
    with pytest.raises(MissingSpans, match="acknowledged samples are missing") as missing:
        await rig.replayed(0, 9)
    assert [rig.relative(span) for span in missing.value.spans] == [(4, 5)]


async def test_the_stores_say_that_an_event_has_lost_its_samples_for_lack_of_room(rig):
    await rig.store_three_copies(0, 5)
    rig.config.archive.held_bytes = rig.stores[rig.homes()[0]].disk.samples.usage[0] // 2
    for second in range(5):
        await rig.hold(f"event-{second}", second + 0.1, second + 0.9)
    await rig.let_expire()

    async def has_lost_some():
        return await rig.frames_found(0, 5) < 150

    await eventually(has_lost_some)
    assert any("deleted samples of event-" in str(s.status().problems) for s in rig.stores.values())


async def test_the_stores_warn_before_events_fill_their_space(rig):
    rig.origin_s -= rig.origin_s % 600 - 10
    await rig.store_three_copies(0, 5)
    store = rig.stores[rig.homes()[0]]
    used_bytes = store.disk.samples.usage[0]
    await rig.hold("event", -10, 590)
    assert "space for" not in str(store.status().problems)
    rig.config.archive.held_bytes = round(1.1 * used_bytes)
    await eventually(lambda: "will lose samples" in str(store.status().problems))
    await rig.let_expire()
    assert "will lose samples" in str(store.status().problems)
    assert await rig.frames_found(0, 5) == 150


async def test_the_stores_warn_before_their_list_of_holds_is_full(rig):
    store, origin_ms = rig.stores[rig.homes()[0]], rig.origin_s * 1000
    holds = [messages.Hold(f"event-{n}", origin_ms, origin_ms + 1, [0], 1) for n in range(1601)]
    store.disk.holds.merge(holds[1:])
    assert "events that it can" not in str(store.status().problems)
    store.disk.holds.merge(holds)
    assert "events that it can" in str(store.status().problems)


@pytest.mark.slow
async def test_status_gives_the_stores_warnings(rig, monkeypatch, caplog):
    async def nothing(*_):
        return []

    monkeypatch.setattr(status, "area_statuses", nothing)
    monkeypatch.setattr(status, "wait_until_healthy", nothing)
    monkeypatch.setattr("swingwatch.archive.client.HEALTH_S", 10)
    rig.origin_s -= rig.origin_s % 600 - 10
    await rig.store_three_copies(0, 5)
    await rig.hold("event", -10, 590)
    rig.config.archive.held_bytes = 1
    await eventually(lambda: "will lose" in str(rig.stores[rig.homes()[0]].status().problems))
    await status._health(rig.context("operator"))
    assert f"{rig.homes()[0]}: events take over 80%" in caplog.text


async def test_the_usual_room_for_events_grows_with_the_load_and_never_shrinks(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.store.disk.USUAL_HELD_BYTES", 100)
    rig.config.archive.held_bytes = 100
    await rig.stop()
    rig.start()
    await rig.store_three_copies(0, 60)
    await rig.hold("event", 0.5, 1.5)
    rig.pass_time(600)
    await eventually(lambda: all(rig.stores[home].disk.held_bytes > 100 for home in rig.homes()))
    await rig.let_expire()
    await rig.stop()
    rig.start()
    await eventually(lambda: all(store.trimmer._settled for store in rig.stores.values()))
    assert await rig.retained() == {"event"}
    assert not any(hold.released_areas for hold in await rig.archive.holds())


async def test_ls2_a_batch_that_was_mended_is_counted_once(rig):
    await rig.store_three_copies(0, 2)
    samples = rig.stores[name := rig.homes()[0]].disk.samples
    before, (first, _) = samples.usage[0], rig.held(name)
    flip(samples.path(first.slot).with_suffix(".log"), 100)
    assert None in list(map(samples.get, rig.held(name)))
    await eventually(lambda: len(rig.held(name)) == 2)
    assert samples.usage[0] == before


@pytest.mark.slow
async def test_ls2_one_stores_wrong_count_releases_nothing(rig):
    areas = await fill_the_budget(rig)
    await rig.stop("store-0")
    for path in rig.root.glob("data/store-0/samples/*.sqlite"):
        with closing(sqlite3.connect(path)) as db, db:
            db.execute("UPDATE usage SET bytes = 3 * bytes")
    rig.start("store-0")
    await trim_twice(*rig.stores.values())
    await asyncio.sleep(0.3)
    assert not any(hold.released or hold.released_areas for hold in await rig.archive.holds())
    for area in areas:
        assert await rig.replayed(0, EVENTS, area) == rig.frames(0, EVENTS)


@pytest.mark.slow
async def test_ta1_a_restore_keeps_the_events_that_the_grown_room_held(rig, tmp_path, monkeypatch):
    await rig.store_three_copies(0, EVENTS)
    await hold_each_second(rig)
    await rig.let_expire()
    (backup := tmp_path / "backup").mkdir()
    with closing(ArchiveCopy(backup, rig.config.archive)) as copied:
        (await copied.update(rig.archive, held_only=True))[0].save(backup)
    await rig.stop()
    shutil.rmtree(rig.root / "data")
    rig.config.archive.held_bytes = 1000
    monkeypatch.setattr("swingwatch.archive.store.disk.USUAL_HELD_BYTES", 1000)
    stores = [rig.context(node.name) for node in rig.config.with_role("store")]
    assert not fill_stores(SavedArchive(backup), stores)
    rig.start()
    await rig.let_expire()
    await asyncio.sleep(0.5)
    assert await rig.replayed(0, EVENTS) == rig.frames(0, EVENTS)
