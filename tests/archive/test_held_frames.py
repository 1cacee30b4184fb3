"""Wherever frames are held back, no range covers them, and their release loses none."""

import asyncio
import os

import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import SENSORS, eventually

from swingwatch.archive import ranges, shipper
from swingwatch.archive.packer import Packer
from swingwatch.archive.spans import ALL_TIME, AREA_LANE, by_lane, clipped
from swingwatch.phasor.codec.configuration import Phasor
from swingwatch.phasor.codec.framing import FrameSplitter
from swingwatch.phasor.raw import new_run
from tests.archive.test_stream_ranges import send, with_streams

LARGE = pmu.configuration(70, phasors=(Phasor(),) * 10)


async def shows(rig, expected):
    async def is_shown():
        rig.shipper().ship()
        return await rig.ranges() == expected

    await eventually(is_shown, 10)


def noisy(rig, seconds):
    """Runs of 200 kB a second, which do not compress."""
    runs = [pmu.run_of(LARGE, pmu.frames(LARGE, s, s + 1, rig.origin_s)) for s in range(seconds)]
    return [replace(run, frames=os.urandom(len(run.frames))) for run in runs]


@pytest.mark.slow
@pytest.mark.parametrize("how", ["added", "added to a full inbox", "recovered"])
async def test_st46_a_large_release_loses_no_frame(rig, monkeypatch, how):
    monkeypatch.setattr(shipper, "SPOOL_AFTER_S", 1.5)  # as released
    if how == "added to a full inbox":
        monkeypatch.setattr(shipper, "INBOX_BYTES", 1 << 20)
    area, runs = rig.shipper(), noisy(rig, 50)
    area.recover(runs) if how == "recovered" else [area.add(run) for run in runs]
    area.ship()
    area.ship()
    assert "dropped" not in str(area.problems())
    await rig.stop("area-0")
    rig.config.archive.area_bytes_per_s = 50_000_000
    rig.start()
    await rig.settled()
    await rig.deliver()
    assert await rig.replayed(0, 50) == b"".join(run.frames for run in runs)


async def test_an_area_whose_spool_fails_bounds_its_memory(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.spool.room_bytes", lambda *_: 0)
    monkeypatch.setattr(shipper, "IN_MEMORY_BYTES", 4_000_000)
    area = rig.shipper()
    for run in noisy(rig, 50):
        area.add(run)
    area.ship()
    for shipment in area._shipments.values():
        shipment.since_s -= 20
    for _ in range(2 * shipper.SPOOL_ROUNDS):
        area.ship()
    assert not area.backlog().dropped  # a disk may stall for so long
    for shipment in area._shipments.values():
        shipment.since_s -= shipper.IN_MEMORY_S
    await eventually(lambda: area.ship() or "dropped" in str(area.problems()))
    assert sum(len(each.batch.blob) for each in area._shipments.values()) <= 4_000_000


@pytest.mark.parametrize("fate", ["stored", "dropped"])
def test_st47_a_range_waits_for_the_batch_that_has_frames_with_no_configuration(fate):
    read = pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 2))
    (first,), (second,) = Packer(0).pack([read], []), Packer(0, "ab").pack([unfit(read)], [])
    gate = ranges.Ranges([first.name, second.name], [], 0)
    assert not any(end - start > 1 for _, start, end in gate.stored(first, []))
    if fate == "dropped":
        gate.lose([(second.name.start_ms, second.name.end_ms)])
    shown = by_lane(gate.stored(second, []))[AREA_LANE]
    assert shown == [(first.name.start_ms + 1, first.name.end_ms)] * (fate == "stored")


def unfit(run):
    return replace(new_run("b", b"", FrameSplitter().feed(run.frames)), arrival_s=run.arrival_s)


async def test_st47_an_answer_between_two_shipments_acknowledges_no_frame_in_memory(rig):
    area = rig.shipper()
    rig.feed(0, 4)
    area.ship, ship = lambda: None, area.ship
    area.add(rig.run_of(1, 2, stream="back again"))
    rig.start()
    await rig.settled()
    await eventually(lambda: area._send() or not area.waiting)
    await shows(rig, [(0, 1), (2, 4)])
    area.ship = ship
    await shows(rig, [(0, 4)])


@pytest.mark.parametrize("lag_s", [0, 18], ids=["prompt", "st51: late"])
async def test_st60_a_spool_is_not_acknowledged_where_frames_were_still_to_come(rig, lag_s):
    with_streams(rig, "a", "b")
    area, spool = rig.shipper(), rig.context("area-0").data_dir / "spool"
    send(rig, 0, 60, a=0, b=lag_s)
    await eventually(lambda: area.ship() or len(list(spool.glob("*"))) == 30)
    area._hand_over = lambda: asyncio.sleep(0)  # as if it were killed
    await rig.stop("area-0")
    rig.start()
    await rig.settled()
    await rig.deliver()
    await shows(rig, [(0, 60 - lag_s)])


@pytest.mark.slow
@pytest.mark.parametrize(("lags_s", "until_s"), [([170], 200), ([170, 100], 200), ([170, 18], 182)])
async def test_st52_a_stream_that_is_minutes_slow_costs_a_spool_no_range(rig, lags_s, until_s):
    """No range may pass the slowest stream, so the next process reads that up to `until_s`."""
    streams = {f"{lag}": lag for lag in (0, *lags_s)}
    with_streams(rig, *streams)
    send(rig, 0, 200, **streams)
    await asyncio.sleep(0)
    await rig.stop("area-0")
    rig.start()
    await rig.settled()
    send(rig, 200, until_s + max(lags_s), **streams)
    await rig.deliver()

    async def is_shown():
        shown = await rig.ranges()
        return [(max(0, start), end) for start, end in shown if end > 0] == [(0, until_s)]

    await eventually(is_shown, 4)
    await asyncio.sleep(1)  # ranges that went too far would pass through these
    assert await is_shown()


@pytest.mark.parametrize(("lags_s", "until_s"), [([170], 30), ([170, 18], 30), ([100], 100)])
def test_js44_a_spool_is_acknowledged_as_far_as_a_stream_that_is_minutes_slow(lags_s, until_s):
    packer, spool = Packer(0), []
    for at_s in range(0, 200, 2):
        spans = {f"{lag}": (at_s - lag, at_s + 2 - lag) for lag in (0, *lags_s)}
        arrival_s = pmu.ORIGIN_S + at_s + 2
        runs = [pmu.run_of(SENSORS, pmu.frames(SENSORS, *spans[n]), n, arrival_s) for n in spans]
        spool += packer.pack(runs, [])
    gate = ranges.Ranges([batch.name for batch in spool], [], 0)
    claims = [claim for batch in spool for claim in gate.stored(batch, [])]
    shown = clipped(by_lane(claims)[AREA_LANE], (pmu.ORIGIN_S * 1000, ALL_TIME[1]))
    assert [tuple(round(ms / 1000 - pmu.ORIGIN_S) for ms in span) for span in shown] == [
        (0, until_s)
    ]


@pytest.mark.parametrize("ahead_s", [-(10**6), 7, 10**6])
def test_stamps_that_cannot_be_right_do_not_stretch_a_batch(ahead_s):
    run = pmu.run_of(SENSORS, pmu.frames(SENSORS, ahead_s - 1, ahead_s))
    (batch,) = Packer(0).pack([replace(run, arrival_s=pmu.ORIGIN_S, quarantined=True)], [])
    assert batch.name.end_ms - batch.name.start_ms == 1
