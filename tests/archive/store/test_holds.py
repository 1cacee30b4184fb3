"""Samples that are kept beyond the retention, and who may read a store's files."""

import itertools
import random
import stat

import msgspec
import pytest
from support.archive import eventually

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import Hold
from swingwatch.archive.spans import without
from swingwatch.archive.store.holds import HoldList, joined_by_name
from swingwatch.archive.store.slots import Slots
from swingwatch.gateway.history.retention import holds_of
from tests.gateway.history.test_holds import event

TWO_DAYS_S = 48 * 3600


async def retain(rig, name, from_s, to_s, *more):
    await rig.archive.retain(name, rig.origin_s + from_s, rig.origin_s + to_s, *more)


async def until_each_home_holds(rig, batches, area=0):
    await eventually(lambda: all(len(rig.held(home, area)) == batches for home in rig.homes(area)))


async def fill(rig, seconds=9, areas=(0,)):
    rig.start()
    for area in areas:
        await rig.store(0, seconds, area)
        await until_each_home_holds(rig, seconds, area)


async def test_only_the_held_span_of_the_named_areas_outlives_the_retention(rig):
    await fill(rig, areas=(0, 1))
    await retain(rig, "event", 3, 4.5, [0])
    await retain(rig, "event", 4, 5.5, [0])
    rig.pass_time(TWO_DAYS_S)
    await until_each_home_holds(rig, 3)
    await until_each_home_holds(rig, 0, area=1)
    await rig.stop()
    rig.start()
    await rig.settled()
    assert await rig.replayed(0, 9) == rig.frames(3, 6)
    assert await rig.retained() == {"event"}
    assert await rig.ranges() == []
    await eventually(lambda: rig.stores[rig.homes()[0]].status().held_bytes)
    assert rig.stores[rig.homes()[0]].disk.used_bytes(0) == 0


async def test_a_store_that_missed_the_hold_or_lost_its_disk_gets_its_copy_back(rig):
    away, wiped, _ = rig.homes()
    await fill(rig)
    await rig.stop(away)
    await retain(rig, "event", 3, 5.5)
    rig.pass_time(TWO_DAYS_S)
    await eventually(lambda: len(rig.held(wiped)) == 3)
    await rig.wipe(wiped)
    rig.start(away, wiped)
    await until_each_home_holds(rig, 3)


async def test_over_budget_the_lowest_rank_goes_first_and_then_the_oldest(rig):
    await fill(rig)
    batch_bytes = rig.stores[rig.homes()[0]].disk.samples.usage.total() / 9
    rig.config.archive.held_bytes = round(2.5 * batch_bytes)
    for second, rank in [(1, 1), (3, 0), (5, 0), (7, 0)]:
        await retain(rig, f"event-{second}", second, second + 0.5, None, rank)
    rig.pass_time(TWO_DAYS_S)
    await until_each_home_holds(rig, 2)
    await retain(rig, "event-3", 3, 3.5)
    assert await rig.retained() == {"event-1", "event-7"}
    assert await rig.replayed(0, 9) == rig.frames(1, 2) + rig.frames(7, 8)


async def test_a_crash_between_the_two_files_of_a_trim_loses_nothing(rig, monkeypatch):
    swapped = []

    async def swap_only_the_log(samples, slot, drafts):
        if samples not in swapped:
            swapped.append(samples)
            (drafts.folder / f"{slot}.log").replace(samples.folder / f"{slot}.log")

    await fill(rig)
    await retain(rig, "event", 3, 5.5)
    with monkeypatch.context() as crashing:
        crashing.setattr(Slots, "replace", swap_only_the_log)
        rig.pass_time(TWO_DAYS_S)
        await eventually(
            lambda: all(rig.stores[home].disk.samples in swapped for home in rig.homes())
        )
        await rig.stop()
    rig.start()
    await eventually(
        lambda: all(store.disk.held_usage for store in map(rig.stores.get, rig.homes()))
    )
    await until_each_home_holds(rig, 3)
    assert await rig.replayed(0, 9) == rig.frames(3, 6)


async def test_a_hold_needs_two_machines(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.links.ANSWER_S", 0.3)
    rig.start("store-0")
    with pytest.raises(ArchiveUnavailable, match="fewer than two"):
        await retain(rig, "event", 3, 5)


async def test_only_their_owner_can_read_samples_and_that_goes_for_old_ones_too(rig):
    def open_to_others():
        paths = rig.root.glob("data/*/**/*")
        return [
            p for p in (*rig.root.glob("data/*"), *paths) if stat.S_IMODE(p.stat().st_mode) & 0o77
        ]

    rig.feed(0, 2)
    await eventually(lambda: rig.shipper().ship() or list(rig.root.glob("data/*/spool/*")))
    assert open_to_others() == []
    rig.start()
    await rig.deliver()
    await rig.archive.put_sealed("records-1", b"content")
    await retain(rig, "event", 0, 1)
    await eventually(lambda: not list(rig.root.glob("data/*/spool/*")))
    assert open_to_others() == []
    await rig.stop()
    for path in rig.root.glob("data/**/*"):
        path.chmod(0o755 if path.is_dir() else 0o644)
    rig.start()
    rig.shipper()
    assert open_to_others() == []


@pytest.mark.parametrize("order", [1, -1], ids=["the earlier last", "the later last"])
async def test_holds_of_one_name_add_up_however_far_apart(rig, order):
    rig.start()
    spans = [(0, 5), (-2400, -2395)]
    for span in spans:
        await rig.store(*span)
    for span in spans[::order]:
        await rig.hold("study", *span)
    await rig.let_expire()
    assert [await rig.frames_found(*span) for span in spans] == [150, 150]


@pytest.mark.parametrize("seed", range(20))
def test_stores_that_got_holds_in_any_order_come_to_one_list_that_covers_them_all(seed):
    chance = random.Random(seed)
    starts_ms = [chance.randrange(6_000_000) for _ in range(8)]
    holds = [Hold("x" * 128, at, at + chance.randrange(1, 1_800_000), None, 0) for at in starts_ms]
    lists = [[], [], []]
    for own in lists:
        for hold in chance.sample(holds, len(holds)):
            own[:] = joined_by_name([*own, hold])
    for _ in range(3):
        for one, other in itertools.permutations(lists, 2):
            one[:] = joined_by_name(one + other)
    assert lists[0] == lists[1] == lists[2] == joined_by_name(lists[0])
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(lists[0]), type=list[Hold]) == lists[0]
    assert not without(HoldList(holds).spans(0), HoldList(lists[0]).spans(0))


@pytest.mark.slow
async def test_sn3_a_long_ambient_event_releases_no_older_swing(rig):
    rig.start()
    await rig.store_three_copies(0, 12)
    used = max(store.disk.used_bytes(0) for store in rig.stores.values())
    rig.config.archive.held_bytes = round(0.8 * used)
    for series, kind, span in (("window", "forced", (0, 2)), ("ambient", "poorly_damped", (4, 12))):
        found = event(
            id=kind, series=series, kind=kind, confirmed=True, start=60, end=None, peak_at=60
        )
        hold = next(holds_of(found, 100, 86_400))
        await rig.hold(hold.name, *span, rank=hold.rank)
    await rig.let_expire()
    await eventually(lambda: all(s.disk.samples.usage[0] < 0.8 * used for s in rig.stores.values()))
    assert await rig.replayed(0, 2) == rig.frames(0, 2)
