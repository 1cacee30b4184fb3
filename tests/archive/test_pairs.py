"""An area and its standby ship the same frames, and one of the two may lie."""

import shutil
import time
from contextlib import closing
from itertools import product

import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import SENSORS, eventually, open_rig

from swingwatch.archive import messages
from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.batch import Contents, Echo, make_batch
from swingwatch.archive.echoes import differing
from swingwatch.archive.errors import HalvesDiffer, MissingSpans
from swingwatch.archive.limits import with_standbys
from swingwatch.archive.reader import in_time_order
from swingwatch.archive.restore import fill_stores
from swingwatch.archive.saved import SavedArchive
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.cluster.description import PlacedArea, Simulated, configure
from swingwatch.cluster.local import describe_local
from swingwatch.config import Stream
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.codec.excerpt import Excerpt
from swingwatch.phasor.codec.framing import Kind, checksum
from swingwatch.phasor.codec.mapped import with_map
from swingwatch.phasor.raw import UNCONFIRMED, UNREADABLE, Ruling

FIRST, STANDBY = 0, ~0
SIDES = {FIRST: "first", STANDBY: "standby"}


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.sender.MESSAGES_PER_S", 1600)
    async with open_rig(tmp_path, monkeypatch, standbys=True) as opened:
        opened.start()
        await opened.settled()
        yield opened


async def ship(rig, half, *entries):
    rig.shipper(half).add(*entries)
    await rig.deliver(half)


async def has_ranges(rig, ranges):
    async def shown():
        return await rig.ranges() == ranges

    await eventually(shown)


def used(rig, half):
    return max(store.disk.used_bytes(half) for store in rig.stores.values())


def forged(run):
    frames, size = bytearray(run.frames), len(run.frames) // len(run.times_s)
    for at in range(20, len(frames), size):
        frames[at] ^= 1
    return replace(run, frames=bytes(frames))


def rescaled(run):
    station = replace(SENSORS.stations[0], nominal_hz=50)
    other = replace(SENSORS, stations=(station, *SENSORS.stations[1:]))
    return replace(run, configuration=encode_configuration(other, Kind.CFG2, 0))


def batch_of(rig, half, contents, start_s=0, end_s=5):
    span = (rig.origin_s + start_s) * 1000 - 1, (rig.origin_s + end_s) * 1000 - 1
    return make_batch(half, *span, [(0, *span)], contents)


async def test_identical_frames_are_stored_once_however_the_halves_cut_them_up(rig):
    await rig.store(0, 30, step_s=2)
    asked_later = encode_configuration(SENSORS, Kind.CFG2, rig.origin_s + 7)
    for start_s in (0, 15):
        run = replace(rig.run_of(start_s, start_s + 15), configuration=asked_later, arrival_s=7.0)
        await ship(rig, STANDBY, run)
    assert 0 < used(rig, STANDBY) < used(rig, FIRST) / 10
    for side in (None, "first", "standby"):
        assert await rig.replayed(3, 28, side=side) == rig.frames(3, 28)
    span = rig.origin_s, rig.origin_s + 30
    runs = [run async for run in rig.archive.replay(0, *span, side="standby")]
    assert {(run.by_standby, run.arrival_s) for run in runs} == {(True, 7.0)}  # as an audit needs


async def test_either_halfs_frames_are_acknowledged_and_join_up(rig):
    await ship(rig, FIRST, rig.run_of(0, 4))
    await rig.stop("area-0")
    await ship(rig, STANDBY, rig.run_of(2, 20))
    await ship(rig, FIRST, rig.run_of(18, 22))
    await has_ranges(rig, [(0, 22)])
    assert await rig.replayed(0, 22) == rig.frames(0, 22)
    assert not await rig.differing_areas()
    with pytest.raises(MissingSpans) as missing:
        await rig.replayed(0, 22, side="first")
    assert list(map(rig.relative, missing.value.spans)) == [(4, 18)]


@pytest.mark.slow
@pytest.mark.parametrize("late", [FIRST, STANDBY])
async def test_a_backlog_that_the_other_half_has_stored_is_not_stored_again(rig, late):
    await rig.stop()
    rig.feed(0, 60, late, step_s=20)
    await rig.stop()
    rig.start()
    await ship(rig, ~late, rig.run_of(0, 60))
    assert rig.shipper(late).waiting == 3
    await rig.deliver(late)
    assert 0 < used(rig, late) < used(rig, ~late) / 5
    assert await rig.replayed(0, 60, side=SIDES[late]) == rig.frames(0, 60)


@pytest.mark.slow
@pytest.mark.parametrize("lie", [forged, rescaled])
@pytest.mark.parametrize("is_sooner", [True, False])
@pytest.mark.parametrize("liar", [FIRST, STANDBY])
async def test_frames_that_differ_are_both_kept_labelled_and_told(rig, liar, is_sooner, lie):
    runs = {liar: lie(rig.run_of(0, 5)), ~liar: rig.run_of(0, 5)}
    for half in runs if is_sooner else reversed(runs):
        await ship(rig, half, runs[half])
    for half, run in runs.items():
        assert await rig.replayed(0, 5, side=SIDES[half]) == run.frames
    with pytest.raises(HalvesDiffer, match="ask for one `half`") as differ:
        await rig.replayed(0, 5)
    assert list(map(rig.relative, differ.value.spans)) == [(0, 5)]
    assert await rig.differing_areas() == {0}


def with_fewer_stations(run):
    excerpt = Excerpt(run.configuration, [0, 2])
    return replace(run, configuration=excerpt.configuration, frames=excerpt.frames(run.frames))


def with_another_map(run):
    return replace(run, configuration=with_map(run.configuration, "station,channel,scale\n"))


@pytest.mark.parametrize("change", [with_fewer_stations, with_another_map])
async def test_halves_that_get_a_new_bundle_at_different_times_do_not_differ(rig, change):
    await ship(rig, FIRST, rig.run_of(0, 4))
    await ship(rig, STANDBY, change(rig.run_of(0, 2)))
    assert await rig.replayed(0, 2)
    assert not await rig.differing_areas()
    await ship(rig, STANDBY, change(forged(rig.run_of(2, 4))))
    with pytest.raises(HalvesDiffer):
        await rig.replayed(0, 4)


def described_as(rig, *versions):
    """Each version gives area 0's streams, as the stations of each port."""
    config = None
    for ports in versions:
        streams = [Stream(host="pdc", port=p, idcode=1, stations=own) for p, own in ports.items()]
        description = describe_local(Simulated(areas=2), "127.0.9", 1)
        areas = [PlacedArea(id=0, machine="machine-0", standby="machine-1", streams=streams)]
        for machine in description.machines.values():
            machine.roles = [r for r in machine.roles if r not in ("simulated-areas", "sensors")]
        config = configure(replace(description, simulation=None, areas=areas), config)
    config.streams_noted_from -= 3600
    rig.archive._take_settings(config)
    return config


@pytest.mark.parametrize("liar", [FIRST, STANDBY])
@pytest.mark.parametrize("added", ["stream", "station", "unlisted station"])
async def test_js9_frames_that_a_half_has_made_up_do_not_pass_for_the_areas(rig, liar, added):
    config = described_as(rig, *[{1: ["PMU 0", "PMU 2"] * (added == "unlisted station")}] * 2)
    true = with_fewer_stations(whole := rig.run_of(0, 2, stream="pdc:1/1"))
    await ship(rig, ~liar, true)
    await ship(rig, liar, *([true, replace(true, stream="new")] if added == "stream" else [whole]))
    with pytest.raises(HalvesDiffer) as differ:
        await rig.replayed(0, 2)
    assert list(map(rig.relative, differ.value.spans)) == [(0, 2)]
    assert await rig.replayed(0, 2, side=SIDES[~liar]) == true.frames
    for config.streams_noted_from in (0, rig.origin_s + 2):  # nobody noted the changes of then
        assert await rig.replayed(0, 2)


SOME, ALL = ["PMU 0", "PMU 2"], ["PMU 0", "pmu 1", "PMU 2"]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("more", [{1: ALL}, {1: []}, {1: SOME, 2: []}])
async def test_a_stream_or_station_that_a_new_bundle_adds_or_removes_is_no_lie(rig, more, order):
    versions = [{1: SOME}, more][::order]
    described_as(rig, *versions, versions[-1])
    await ship(rig, FIRST, some := with_fewer_stations(whole := rig.run_of(0, 2, stream="pdc:1/1")))
    await ship(rig, STANDBY, *([some, replace(whole, stream="pdc:2/1")] if 2 in more else [whole]))
    assert await rig.replayed(0, 2)


async def test_a_half_that_turns_later_cannot_change_what_the_other_has_echoed(rig):
    await ship(rig, FIRST, rig.run_of(0, 5))
    doubted = replace(rig.run_of(5, 6), doubts=bytes([UNCONFIRMED]), stretch=77)
    await ship(rig, STANDBY, rig.run_of(0, 5), doubted)
    seconds = rig.origin_s, rig.origin_s + 5
    rulings = [
        Ruling(n, seconds, b"", bytes([UNREADABLE]), True, time.time()) for n in (0, 77, -77)
    ]
    await ship(rig, FIRST, forged(rig.run_of(0, 5)), *rulings)
    span = rig.origin_s, rig.origin_s + 6
    runs = [run async for run in rig.archive.replay(0, *span, side="standby")]
    assert b"".join(run.frames for run in runs) == rig.frames(0, 6)
    with pytest.raises(HalvesDiffer):
        async for run in rig.archive.replay(0, *span):
            assert not run.is_unreadable


async def test_frames_that_only_one_store_has_are_not_echoed(rig, monkeypatch):
    for store in rig.stores.values():
        monkeypatch.setattr(store.disk, "may_repair", lambda *_: False)
    async with rig.links_of("area-0") as links:
        put = messages.Put(batch_of(rig, FIRST, Contents([rig.run_of(0, 5)], [])).blob)
        assert isinstance(await links.ask(rig.homes()[0], put), messages.Done)
    await ship(rig, STANDBY, rig.run_of(0, 5))
    await rig.wipe(rig.homes()[0])
    assert await rig.replayed(0, 5) == rig.frames(0, 5)


async def test_an_echo_does_not_hide_the_loss_of_its_frames(rig):
    await rig.store(0, 6, step_s=2)
    await ship(rig, STANDBY, rig.run_of(0, 6))
    for store in rig.stores.values():
        for name in rig.held(store.status().name):
            if name.half == FIRST and name.start_ms < (rig.origin_s + 3) * 1000 < name.end_ms:
                with store.disk.samples.using(name.slot) as file:
                    file.forget([file.read([name])[0][0]])
    for side in (None, "standby"):
        with pytest.raises(MissingSpans) as missing:
            await rig.replayed(0, 6, side=side)
        assert list(map(rig.relative, missing.value.spans)) == [(2, 4)]


async def test_a_backup_restores_both_halves(rig, tmp_path):
    await rig.store(0, 4)
    await ship(rig, STANDBY, rig.run_of(0, 8), rig.run_of(0, 6, stream="b"))
    before = await rig.replayed(0, 8, side="standby")
    (backup := tmp_path / "backup").mkdir()
    with closing(ArchiveCopy(backup, rig.config.archive)) as copy:
        checklist, _ = await copy.update(rig.archive, held_only=False)
    checklist.save(backup)
    await rig.stop()
    shutil.rmtree(rig.root / "data")
    assert not fill_stores(SavedArchive(backup), [rig.context(f"store-{n}") for n in range(4)])
    rig.start()
    await rig.settled()
    assert await rig.replayed(0, 8, side="standby") == before
    assert len(before) == len(rig.frames(0, 14))


async def test_neither_half_can_write_or_promise_as_the_other(rig):
    for name, other, lane in (("area-0", STANDBY, 1 << 32 | 5), ("standby-0", FIRST, 5)):
        batch = batch_of(rig, other, Contents([rig.run_of(0, 5)], []))
        promise = messages.Promise(0, [(lane, batch.name.start_ms, batch.name.end_ms)])
        async with rig.links_of(name) as links:
            assert await links.ask("store-0", messages.Put(batch.blob)) is None
            assert await links.ask("store-1", promise) is None
    assert not used(rig, FIRST) and not used(rig, STANDBY)


async def test_echoes_cannot_multiply_into_more_than_a_reader_holds(rig):
    await rig.store_three_copies(0, 1)
    [source], run = rig.held(rig.homes()[0]), rig.run_of(0, 1)
    echoes = [Echo(source, run.stream, run.times_s[0], run.times_s[-1], 0.0)] * 100_000
    async with rig.links_of("standby-0") as links:
        put = messages.Put(batch_of(rig, STANDBY, Contents([], [], [], echoes), 0, 1).blob)
        await links.ask(rig.homes()[0], put)
    pages = [page async for *_, page in rig.archive.pages(0, rig.origin_s, rig.origin_s + 1)]
    assert sum(len(page.runs) for page in pages) == 1


@pytest.mark.parametrize("liar", [FIRST, STANDBY])
@pytest.mark.slow
async def test_a_lying_half_uses_up_only_its_own_room(rig, monkeypatch, liar):
    """It borrows all that it may. Its partner then still stores nearly its whole share."""
    disk_bytes = 3e5

    def room_bytes(folder, *_):
        return disk_bytes - rig.stores[folder.name].disk.samples.usage.total()

    def measure():
        for store in rig.stores.values():
            store.disk.measure()

    shares = {0: 0.4 * disk_bytes, 1: 0.1 * disk_bytes}
    monkeypatch.setattr("swingwatch.archive.store.disk.shares_bytes", lambda *_: shares)
    monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", room_bytes)
    # The partner has shown next to no need, as when it has stored only echoes.
    monkeypatch.setattr(StoreDisk, "_rates", lambda _: {liar: 1e3, ~liar: 0.01, 1: 0.01})
    async with rig.links_of("standby-0" if liar else "area-0") as links:
        for second in range(0, 750, 5):
            measure()
            junk = Contents([forged(rig.run_of(second, second + 5))], [])
            put = messages.Put(batch_of(rig, liar, junk, second, second + 5).blob)
            refusals = await links.ask_all(put, messages.Refused)
    assert [each.reason for each in refusals.values()] == ["over_share"] * 4
    share, until_s = with_standbys(shares, [0, 1], disk_bytes, 0)[~liar], 0
    assert share < used(rig, liar) <= disk_bytes - share + 2 * len(put.blob)
    while used(rig, ~liar) < 0.9 * share:
        await ship(rig, ~liar, rig.run_of(until_s, until_s := until_s + 5))
        measure()
    await has_ranges(rig, [(0, until_s)])
    assert await rig.replayed(0, until_s, side=SIDES[~liar]) == rig.frames(0, until_s)


async def test_a_half_that_fragments_the_ranges_does_not_keep_the_others_out(rig):
    for store in rig.stores.values():
        store.disk.promises._most_rows = 5
    at_ms = (rig.origin_s - 100) * 1000
    fragments = [(0, at_ms + 10 * n, at_ms + 10 * n + 1) for n in range(20)]
    ancient = [(0, 10_000 * n, 10_000 * n + 5000) for n in range(20)]
    async with rig.links_of("standby-0") as links:
        await links.ask_all(messages.Promise(0, fragments + ancient), messages.Done)
    await rig.store(0, 4)
    assert len(await rig.ranges()) == 6


def test_the_disk_holds_every_share_and_a_second_for_each_pair_that_may_lie():
    shares = with_standbys({0: 500.0, 1: 300.0, 2: 200.0}, [1, 2], 1000.0, hostile_budget=1)
    assert shares[1] == shares[~1] and ~0 not in shares
    assert shares[0] + 2 * shares[1] + shares[2] == pytest.approx(1000)


def with_time_quality(run, code, checksum_error=0):
    frames, size = [], len(run.frames) // len(run.times_s)
    for at in range(0, len(run.frames), size):
        frame = run.frames[at : at + 10] + bytes([code]) + run.frames[at + 11 : at + size - 2]
        frames += frame, (checksum(frame) ^ checksum_error).to_bytes(2)
    return replace(run, frames=b"".join(frames), arrival_s=run.arrival_s + 1)


async def test_js14_the_same_values_with_another_time_quality_are_given_once(rig):
    await ship(rig, FIRST, run := rig.run_of(0, 2))
    await ship(rig, STANDBY, graded := with_time_quality(run, 4))
    assert await rig.replayed(0, 2) == run.frames
    assert await rig.replayed(0, 2, side="standby") == graded.frames
    assert not await rig.differing_areas()
    unusable, leap, broken = (with_time_quality(run, *lie) for lie in ([9], [0x20], [4, 1]))
    for other in (unusable, leap, broken, with_time_quality(forged(run), 4)):
        assert differing([run, replace(other, by_standby=True)])


@pytest.mark.slow
@pytest.mark.parametrize("standby_s", [0, 1])
async def test_ta6_what_a_half_has_given_up_is_not_missing(rig, tmp_path, standby_s):
    """The standby had none of the event, or little enough to keep it."""
    await rig.store_three_copies(0, 10)
    rig.feed(0, standby_s, STANDBY)
    await rig.deliver(STANDBY)
    await eventually(lambda: all(len(rig.held(home)) == 10 + standby_s for home in rig.homes()))
    await rig.stop("area-0", "standby-0")
    await rig.hold("event", 0, 10)
    rig.config.archive.held_bytes = used(rig, FIRST) // 2
    await rig.let_expire()
    await eventually(lambda: not any(s.disk.samples.usage[FIRST] for s in rig.stores.values()))
    assert await rig.replayed(0, 10) == (rig.frames(0, 1) if standby_s else b"")
    (backup := tmp_path / "backup").mkdir()
    with closing(ArchiveCopy(backup, rig.config.archive)) as copy:
        checklist, losses = await copy.update(rig.archive, held_only=True)
    assert not losses and any(checklist.batches.values()) == bool(standby_s)


@pytest.mark.parametrize("changed", [False, True])
@pytest.mark.parametrize("change", ["map", "CFG-3"])
def test_tc3_tc4_halves_that_read_frames_otherwise_do_not_take_turns(change, changed):
    station = SENSORS.stations[0]
    scaled = replace(station, phasors=tuple(replace(p, scale=1.05) for p in station.phasors))
    other = {
        "map": with_map(encode_configuration(SENSORS), "channel,scale\n*/*,-1\n"),
        "CFG-3": encode_configuration(
            replace(SENSORS, stations=(scaled, *SENSORS.stations[1:])), Kind.CFG3
        ),
    }[change]
    runs = []
    for second, by_standby in product(range(6), (False, True)):
        runs.append(run := pmu.run_of(SENSORS, pmu.frames(SENSORS, second, second + 1)))
        run.by_standby, run.arrival_s = by_standby, run.arrival_s + (second % 2 == by_standby) / 10
        run.configuration = other if by_standby == changed else run.configuration
    given = in_time_order(runs, 0, 1e12)
    assert b"".join(run.frames for run in given) == pmu.frames(SENSORS, 0, 6)
    assert len({run.configuration for run in given}) == 1


@pytest.mark.parametrize("liar", [FIRST, STANDBY])
async def test_ys4_a_made_up_station_does_not_pass_under_other_stamps(rig, liar):
    described_as(rig, {1: []}, {1: []})
    await ship(
        rig,
        ~liar,
        with_fewer_stations(whole := rig.run_of(0, 2, stream="pdc:1/1")).only(
            list(range(0, 60, 2))
        ),
    )
    await ship(rig, liar, whole.only(list(range(1, 60, 2))))
    with pytest.raises(HalvesDiffer) as differ:
        await rig.replayed(0, 2)
    assert list(map(rig.relative, differ.value.spans)) == [(0, 2)]


@pytest.mark.parametrize("change", ["added", "renamed"])
async def test_a_half_that_misses_frames_as_the_source_changes_a_station_is_no_liar(rig, change):
    described_as(rig, {1: []}, {1: []})
    whole = rig.run_of(0, 2, stream="pdc:1/1")
    before, after = whole.only(list(range(10))), whole.only(list(range(10, 60)))
    if change == "added":
        before = with_fewer_stations(before)
    else:
        stations = replace(SENSORS.stations[0], name="NEW"), *SENSORS.stations[1:]
        after.configuration = encode_configuration(replace(SENSORS, stations=stations))
    await ship(rig, FIRST, before, after)
    await ship(rig, STANDBY, before, whole.only(list(range(20, 60))))
    assert await rig.replayed(0, 2)
