"""Open bugs of the stores and of replays."""

import asyncio
import contextlib
import resource
import sys
import time

import numpy as np
import pytest
from support import pmu
from support.archive import SENSORS, eventually
from support.known import xfail_always, xfail_live

from swingwatch.archive import messages
from swingwatch.archive.batch import Contents, Mark, make_batch
from swingwatch.archive.errors import MissingSpans
from swingwatch.archive.limits import Allowance
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.packer import Packer
from swingwatch.archive.spans import AREA_LANE, by_lane, in_seconds
from swingwatch.errors import UserError
from swingwatch.phasor.codec.configuration import Configuration, Phasor, Station
from swingwatch.phasor.codec.framing import HEADER, checksum
from swingwatch.phasor.recording import open_recording


@pytest.fixture
def rig(stores):
    return stores


async def frames_found(rig, from_s, to_s, area=0):
    """How many frames a replay gives, whether or not it then says that some are missing."""
    count = 0
    with contextlib.suppress(MissingSpans):
        async for run in rig.archive.replay(area, rig.origin_s + from_s, rig.origin_s + to_s):
            count += len(run.times_s)
    return count


@xfail_live(reason="ST16: a range is acknowledged without a late stream's frames")
async def test_st16_a_range_covers_the_frames_of_a_stream_that_is_a_second_late(rig):
    shipper = rig.shipper()
    await eventually(lambda: len(shipper._links.up) == 3)
    for stream, until_s in (("a", 4), ("b", 4), ("c", 3)):
        shipper.add(rig.run_of(0, until_s, stream=stream))
    shipper.ship()
    shipper.ship = lambda: None  # its machine will fail before the next shipment
    shipper.add(rig.run_of(3, 4, stream="c"))  # the area receives the rest
    ((_, to_s),) = await eventually(rig.ranges)
    await rig.stop("area-0")

    with contextlib.suppress(MissingSpans):
        runs = [
            run async for run in rig.archive.replay(0, rig.origin_s, rig.origin_s + to_s - 0.01)
        ]
        assert sum(len(run.times_s) for run in runs if run.stream == "c") == 30 * to_s


@xfail_always(reason="ST16: the ranges wait for a late stream, and keep its gap")
def test_st16_the_ranges_have_no_gap_while_one_stream_never_stopped():
    """The area's other stream is 18 s behind, and then fails."""

    def run(stream, from_s):
        return pmu.run_of(SENSORS, pmu.frames(SENSORS, from_s, from_s + 2), stream)

    packer, claims = Packer(0), []
    for second in range(20, 60, 2):
        runs = [run("a", second), run("b", second - 18)][: 2 if second < 50 else 1]
        claims += [claim for batch in packer.pack(runs, []) for claim in batch.claims]
    spans = in_seconds(by_lane(claims)[AREA_LANE])
    ranges = [(round(start - pmu.ORIGIN_S), round(end - pmu.ORIGIN_S)) for start, end in spans]
    assert any(start <= 20 and end >= 60 for start, end in ranges), ranges


@pytest.mark.slow
@xfail_live(reason="ST17: a store that skipped batches has caught up")
@pytest.mark.parametrize("stores", [20], indirect=True)
async def test_st17_a_store_that_skipped_batches_does_not_say_that_it_has_caught_up(
    rig, monkeypatch
):
    """Area 0 is the large one. The new disk is smaller, but has room for everything twice over."""
    await rig.store_three_copies(0, 20)
    replaced = rig.homes()[0]
    needed = rig.stores[replaced].disk.samples.usage.total()
    rig.origin_s -= 600  # as much again, in the ten minutes before
    await rig.store(0, 20)
    await asyncio.sleep(1)

    def room_bytes(folder, _):
        store = rig.stores.get(folder.name)
        used = store.disk.samples.usage.total() if store else 0
        return (4 * needed if folder.name == replaced else 1 << 30) - used

    await rig.wipe(replaced)
    monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", room_bytes)
    rig.start(replaced)
    try:
        await eventually(lambda: len(rig.stores[replaced].status().caught_up_with) == 3, 5)
    except AssertionError:
        return
    assert rig.stores[replaced].disk.samples.usage.total() >= 1.9 * needed


@xfail_live(reason="ST19: a second hold undoes the first")
async def test_st19_a_hold_that_was_confirmed_is_not_undone_by_a_later_one(rig):
    """`retain` says that calls with one name add up."""
    await rig.store_three_copies(0, 5)
    await rig.hold("study", 0, 5)
    with contextlib.suppress(UserError, ValueError):  # refusing it would be right too
        await rig.hold("study", -2400, -2390)
    await rig.let_expire()
    assert await frames_found(rig, 0, 5) == 150


@pytest.mark.slow
@xfail_live(reason="ST13: areas within their limits stall a store")
async def test_st13_forty_areas_that_keep_to_their_limits_cannot_keep_a_store_busy(rig):
    """One area sends what it may send in 20 minutes, and then asks as often as it may."""
    await rig.stop()
    rig.config.archive.area_bytes_per_s = 10**9  # so that the 20 minutes pass quickly
    rig.start("store-0")
    store, at_ms, busy_s = rig.stores["store-0"], rig.origin_s * 1000, 0.0
    store._work[1] = Allowance(1e9, 1e9)  # likewise
    liar = StoreLinks(rig.context("area-1"), 1 << 20)
    liar.dial([liar.stores["store-0"]])
    try:
        for number in range(120_000):
            batch = make_batch(1, at_ms, at_ms + 1, [], Contents([], [Mark(number, 1, 0.0)]))
            if number % 500:
                liar.tell("store-0", messages.encode(messages.Put(batch.blob)))
            else:
                await liar.ask("store-0", messages.Put(batch.blob), 30)
        await asyncio.sleep(1)
        store._work[1] = Allowance(100, 500)  # as released
        for _ in range(12):
            started_s = time.process_time()
            await liar.ask("store-0", messages.Find(1, (at_ms + 200_000, at_ms + 200_001)), 0.5)
            busy_s += time.process_time() - started_s
            await asyncio.sleep(0.7)
    finally:
        await liar.close()
    assert 40 * busy_s / (12 * 0.7) < 0.2, (
        "this share of the store's time would go to 40 such areas"
    )


@pytest.mark.slow
@xfail_live(reason="ST18: a store on a full disk cannot read")
async def test_st18_samples_can_be_replayed_from_a_disk_that_is_quite_full(rig):
    """A limit of 0 on the size of files stands for the full disk of one server."""
    await rig.store_three_copies(0, 5)
    await asyncio.sleep(1)
    for store in rig.stores.values():
        store.disk.samples.close()  # as after ten idle seconds
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        count = await frames_found(rig, 0, 5)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert count == 150


def noisy(frames, rng):
    """These 60 frames of 100 stations, with a random last byte in every number."""
    rows = np.frombuffer(frames, np.uint8).reshape(60, -1)[:, :-2].copy()
    stations = rows[:, HEADER.size :].reshape(60, 100, -1).copy()
    stations[..., 5::4] = rng.integers(0, 256, stations[..., 5::4].shape)
    rows[:, HEADER.size :] = stations.reshape(60, -1)
    return b"".join(body + checksum(body).to_bytes(2) for body in map(bytes, rows))


@pytest.mark.slow
@xfail_live(reason="SS15: a large area drops samples before it can spool them")
async def test_ss15_a_large_area_keeps_its_samples_while_the_stores_are_away(rig, monkeypatch):
    """It has 500 stations with 12 noisy phasors each, at 60 frames a second."""
    monkeypatch.setattr("swingwatch.archive.shipper.SPOOL_AFTER_S", 1.5)  # as released
    await rig.stop()
    rig.config.archive.area_bytes_per_s = 10**7
    config = pmu.configuration(100, 60, phasors=tuple(Phasor(f"V{n}") for n in range(12)))
    rng, shipper = np.random.default_rng(0), rig.shipper()
    for second in range(6):
        for stream in "abcde":
            frames = noisy(pmu.frames(config, second, second + 1, rig.origin_s), rng)
            shipper.add(pmu.run_of(config, frames, stream))
        shipper.ship()
        await asyncio.sleep(1)
    rig.start()
    await rig.settled()
    await rig.deliver()
    assert await frames_found(rig, 0, 6) == 5 * 6 * 60, shipper.problems()


async def replayed_as_c37(rig, out, area, runs):
    """The exit status of `replay`, once the area has stored these runs of 5 s."""
    for run in runs:
        rig.shipper(area).add(run)
    await rig.deliver(area)
    await eventually(lambda: rig.ranges(area))
    span = "--from", rig.origin_s, "--to", rig.origin_s + 5
    words = "-m", "swingwatch", "replay", "--dir", rig.root, "--area", area, *span, "--out", out
    return await (await asyncio.create_subprocess_exec(sys.executable, *map(str, words))).wait()


@pytest.mark.slow
@xfail_live(reason="CL24: a .c37 replay merges PMUs of one IDCODE")
async def test_cl24_two_pmus_with_one_idcode_stay_two_in_a_replay(rig, folder):
    """A refusal is right too."""
    config = pmu.configuration(1)
    calm = pmu.frames(config, 0, 5, rig.origin_s, frequency_hz=60.01)
    swinging = pmu.frames(config, 0, 5, rig.origin_s)
    runs = pmu.run_of(config, calm, "a"), pmu.run_of(config, swinging, "b")
    status = await replayed_as_c37(rig, folder / "area.c37", 0, runs)
    assert status or len(open_recording(list(folder.glob("*.c37"))).area_ids) == 2


@pytest.mark.slow
@xfail_live(reason="OP20: replayed files lose their areas, so --without names single sensors")
async def test_op20_the_areas_of_replayed_files_are_the_clusters(rig, folder):
    files = [folder / f"a{area}.c37" for area in range(2)]
    for area, file in enumerate(files):
        stations = tuple(Station(f"SIM {area}.{n}", 10 * area + n) for n in range(3))
        config = Configuration(area + 1, stations, 30)
        run = pmu.run_of(config, pmu.frames(config, 0, 5, rig.origin_s))
        assert await replayed_as_c37(rig, file, area, [run]) == 0
    assert list(open_recording(files).area_ids) == [0, 1]


@xfail_live(reason="AD57: nothing warns when an event's samples are released for room")
async def test_ad57_the_stores_say_that_an_event_has_lost_its_samples_for_lack_of_room(rig):
    await rig.store_three_copies(0, 5)
    rig.config.archive.held_bytes = rig.stores[rig.homes()[0]].disk.samples.usage[0] // 2
    for second in range(5):
        await rig.hold(f"event-{second}", second + 0.1, second + 0.9)
    await rig.let_expire()

    async def has_lost_some():
        return await frames_found(rig, 0, 5) < 150

    await eventually(has_lost_some)
    assert any(store.status().problems for store in rig.stores.values())
