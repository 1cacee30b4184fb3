"""From an area to the stores and back."""

import asyncio

import msgspec
import numpy as np
import pytest
from support import pmu
from support.archive import SENSORS, eventually

from swingwatch.archive.batch import Mark
from swingwatch.archive.reader import PageReader
from swingwatch.errors import UserError
from swingwatch.phasor.codec.configuration import Phasor
from swingwatch.phasor.codec.framing import HEADER, checksum


async def test_acknowledged_frames_replay_byte_for_byte_with_their_arrival_times(rig):
    rig.start()
    await rig.store(0, 5)
    await rig.store(2, 3, area=1)
    assert await rig.ranges() == [(0, 5)]
    assert await rig.replayed(1.5, 4) == rig.frames(1.5, 4)
    assert await rig.replayed(0, 5, area=1) == rig.frames(2, 3)
    ((from_s, to_s),) = await rig.archive.acknowledged(0)
    runs = [run async for run in rig.archive.replay(0, from_s, to_s)]
    assert runs == [rig.run_of(second, second + 1) for second in range(5)]
    await eventually(lambda: [len(rig.held(name)) for name in rig.homes()] == [5, 5, 5])


async def test_a_healthy_cluster_makes_three_copies_and_leaves_the_spare_empty(rig, monkeypatch):
    # The rig's haste would take a slow sync for a failed store.
    monkeypatch.setattr("swingwatch.archive.sender.SPARE_AFTER_S", 3600)
    rig.start()
    await rig.settled()
    await rig.store(0, 5)
    await eventually(lambda: [len(rig.held(name)) for name in rig.homes()] == [5, 5, 5])
    spare = rig.stores[rig.spare()]

    def has_been_through(home):
        tips = {slot: state.tip for slot, state in rig.stores[home].disk.samples.states.items()}
        return all(
            tip in spare.disk.samples.state(slot).cursors.values()
            for slot, tip in tips.items()
            if tip
        )

    await eventually(lambda: all(map(has_been_through, rig.homes())))
    assert rig.held(rig.spare()) == []


async def test_a_gap_in_the_stream_is_a_gap_in_the_ranges(rig):
    rig.start()
    await rig.store(0, 2)
    await rig.store(3, 4)
    assert await rig.ranges() == [(0, 2), (3, 4)]
    assert await rig.replayed(0, 10) == rig.frames(0, 2) + rig.frames(3, 4)


async def test_one_copy_is_not_acknowledged_and_a_spare_store_makes_the_second(rig):
    first = rig.homes()[0]
    rig.start(first)
    rig.feed(0, 3)
    await eventually(lambda: rig.shipper().ship() or len(rig.held(first)) == 3)
    assert rig.shipper().waiting == 3
    assert rig.stores[first].disk.promises.within(0, (0, 1 << 53)) == []
    rig.start(rig.spare())
    await rig.deliver()
    rig.start(*rig.homes()[1:])
    await rig.settled()
    assert await rig.ranges() == [(0, 3)]


async def test_two_stores_on_one_machine_count_as_one(rig):
    rig.config.named("store-1").machine = rig.config.named("store-0").machine
    rig.start("store-0", "store-1")
    rig.feed(0, 1)
    await eventually(lambda: rig.shipper().ship() or all(map(rig.held, rig.stores)))
    rig.feed(1, 2)
    await eventually(lambda: rig.shipper().ship() or {2} == {len(rig.held(s)) for s in rig.stores})
    assert rig.shipper().waiting == 2


async def test_a_backlog_is_spooled_survives_a_restart_and_catches_up(rig):
    spool = rig.context("area-0").data_dir / "spool"
    rig.feed(0, 45)
    await eventually(lambda: rig.shipper().ship() or len(list(spool.glob("*"))) == 45)
    assert "45 s of samples are waiting" in rig.shipper().problems()[0]
    await rig.stop("area-0")
    torn = sorted(spool.iterdir())[10]
    torn.write_bytes(torn.read_bytes()[:-9])
    rig.start()
    await rig.deliver()
    await rig.store(45, 46)
    assert await rig.ranges() == [(0, 10), (11, 46)]
    assert await rig.replayed(0, 46) == rig.frames(0, 10) + rig.frames(11, 46)
    await eventually(lambda: not list(spool.iterdir()))


async def test_an_area_that_is_told_to_stop_loses_nothing(rig):
    rig.shipper().add(rig.run_of(0, 1))
    await rig.stop("area-0")
    rig.start()
    await rig.deliver()
    assert await rig.replayed(0, 1) == rig.frames(0, 1)


async def test_the_spool_keeps_to_its_bound_and_says_what_it_dropped(rig):
    rig.config.archive.spool_bytes = 50_000
    spool = rig.context("area-0").data_dir / "spool"
    rig.feed(0, 100)
    await eventually(lambda: rig.shipper().ship() or "dropped" in str(rig.shipper().problems()))
    await rig.stop("area-0")
    assert 45_000 < sum(path.stat().st_size for path in spool.iterdir()) <= 50_000


async def reloaded(rig, start_s, end_s):
    reloading = rig.shipper().reload(rig.origin_s + start_s, rig.origin_s + end_s)
    return b"".join([run.frames async for runs in reloading for run in runs])


async def test_a_replacement_with_an_empty_disk_reloads_its_window(rig):
    rig.start()
    await rig.store(0, 30, step_s=3)
    await rig.wipe("area-0")
    await rig.stop(rig.homes()[0])
    assert await reloaded(rig, 2, 30) == rig.frames(2, 30)
    assert await rig.ranges() == [(0, 30)]


async def test_an_area_that_returns_before_its_stores_still_reloads_its_window(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.shipper.RELOAD_PAUSE_S", 0.01)
    rig.start()
    await rig.store(0, 30, step_s=3)
    await rig.stop()
    read = PageReader.read

    async def read_in_vain_once(reader, *arguments):
        with monkeypatch.context() as patch:
            patch.setattr("swingwatch.archive.links.ANSWER_S", 0.01)
            await read(reader, *arguments)
        monkeypatch.setattr(PageReader, "read", read)
        rig.start()

    monkeypatch.setattr(PageReader, "read", read_in_vain_once)
    assert await reloaded(rig, 2, 30) == rig.frames(2, 30)


async def test_frames_shipped_by_an_area_and_its_replacement_replay_once(rig):
    rig.start()
    await rig.store(0, 4, step_s=2)
    await rig.stop("area-0")
    await rig.store(1, 7, step_s=3)
    assert await rig.replayed(0, 7) == rig.frames(0, 7)


async def test_absurd_timestamps_are_kept_apart_and_move_nothing(rig):
    rig.start()
    absurd = []
    for origin_s in (0, 2_085_978_496):
        run = pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 1, origin_s), arrival_s=rig.origin_s + 1)
        absurd.append(msgspec.structs.replace(run, quarantined=True))
        rig.shipper().add(absurd[-1])
    await rig.store(0, 2)
    assert await rig.ranges() == [(0, 2)]
    assert [run.frames async for run in rig.archive.replay(0, 0, 1e12)] == [
        rig.frames(0, 1),
        rig.frames(1, 2),
    ]
    assert [run async for run in rig.archive.replay(0, 0, 1e12, quarantined=True)] == absurd


@pytest.mark.slow
async def test_samples_from_the_far_future_are_refused_and_do_not_block_the_rest(rig):
    rig.start()
    rig.shipper().add(rig.run_of(300_000_000, 300_000_001))
    await rig.store(0, 2)
    assert await rig.ranges() == [(0, 2)]
    assert "dropped, unacknowledged" in rig.shipper().problems()[0]
    assert rig.shipper().backlog().dropped_s == 1


async def test_marks_are_found_by_their_window(rig):
    rig.start()
    rig.shipper().mark(rig.origin_s + 2, 2, 77.5, 3)
    await rig.store(40, 41)
    pages = [page async for page in rig.archive.pages(0, rig.origin_s + 2, rig.origin_s + 3)]
    assert pages[0][2].marks == [Mark(rig.origin_s + 2, 2, 77.5, 3)]


@pytest.mark.slow
async def test_an_unknown_area_and_a_backwards_span_are_named(rig):
    with pytest.raises(UserError, match="no area 9"):
        await rig.archive.acknowledged(9)
    with pytest.raises(UserError, match="must end after it starts"):
        await rig.replayed(5, 1)


def noisy(frames, rng):
    """These 60 frames of 100 stations, with a random last byte in every number."""
    rows = np.frombuffer(frames, np.uint8).reshape(60, -1)[:, :-2].copy()
    stations = rows[:, HEADER.size :].reshape(60, 100, -1).copy()
    stations[..., 5::4] = rng.integers(0, 256, stations[..., 5::4].shape)
    rows[:, HEADER.size :] = stations.reshape(60, -1)
    return b"".join(body + checksum(body).to_bytes(2) for body in map(bytes, rows))


@pytest.mark.slow
async def test_a_large_area_keeps_its_samples_while_the_stores_are_away(rig, monkeypatch):
    """It has 500 stations with 12 noisy phasors each, at 60 frames a second."""
    monkeypatch.setattr("swingwatch.archive.shipper.SPOOL_AFTER_S", 1.5)  # as released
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
    assert await rig.frames_found(0, 6) == 5 * 6 * 60, shipper.problems()


async def test_js43_an_outage_soon_after_a_lost_frame_is_in_no_range(rig):
    rig.start()
    for span_s in ((0, 1), (1.1, 2)):
        rig.shipper().add(rig.run_of(*span_s))
    await rig.store(5, 7)

    async def shows_both_gaps():
        return await rig.ranges() == [(0, 1), (1.1, 2), (5, 7)]

    await eventually(shows_both_gaps)
