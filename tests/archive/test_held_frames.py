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
from swingwatch.config import Stream
from swingwatch.phasor.codec.configuration import Phasor

LARGE = pmu.configuration(70, phasors=(Phasor(),) * 10)


@pytest.fixture
def two_streams(rig):
    streams = [Stream(host="127.0.0.1", port=4712, idcode=n) for n in (1, 2)]
    rig.config.named("area-0").streams = streams


async def shows(rig, expected):
    async def is_shown():
        rig.shipper().ship()
        return await rig.ranges() == expected

    await eventually(is_shown, 10)


def noisy(rig, seconds):
    """Runs of 200 kB a second, which do not compress."""
    runs = [pmu.run_of(LARGE, pmu.frames(LARGE, s, s + 1, rig.origin_s)) for s in range(seconds)]
    return [replace(run, frames=os.urandom(len(run.frames))) for run in runs]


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
        shipment.since_s -= shipper.IN_MEMORY_S
    await eventually(lambda: area.ship() or "dropped" in str(area.problems()))
    assert sum(len(each.batch.blob) for each in area._shipments.values()) <= 4_000_000


@pytest.mark.parametrize("fate", ["stored", "dropped"])
def test_st47_a_range_waits_for_the_batch_that_has_its_unread_frames(fate):
    read, unread = (pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 2), stream) for stream in "ab")
    packer, gate = Packer(0), ranges.Ranges([])
    (first,), (second,) = packer.pack([read], []), packer.pack([unread.as_unread()], [])
    gate.expect_unread(second)
    assert gate.stored(first) == []
    if fate == "dropped":
        gate.note_drops(lambda name: False)
    assert gate.stored(second) == (first.claims if fate == "stored" else [])


@pytest.mark.parametrize(("silent_s", "until_s"), [(600, 2), (0, 22)])
def test_a_range_waits_for_a_late_stream_whose_first_frames_are_quarantined(
    monkeypatch, silent_s, until_s
):
    packer, gate = Packer(0), ranges.Ranges([], 2)
    prompt = pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 22), "prompt")
    late = pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 2), "late", prompt.arrival_s).as_unread()
    gate.follow([], {}, [late])
    monkeypatch.setattr(ranges, "SILENT_S", silent_s)
    (batch,) = packer.pack([prompt, late], [])
    gate.follow([prompt, late], packer.ends_ms(), [])
    assert [round(end / 1000) - pmu.ORIGIN_S for *_, end in gate.stored(batch)] == [until_s]


async def test_st47_an_answer_between_two_shipments_acknowledges_no_frame_in_memory(rig):
    area = rig.shipper()
    rig.feed(0, 4)
    area.withhold([rig.run_of(1, 2, stream="back again")])
    area.ship, ship = lambda: None, area.ship
    rig.start()
    await rig.settled()
    await eventually(lambda: area._send() or not area.waiting)
    await shows(rig, [(0, 1), (2, 4)])
    area.ship = ship


@pytest.mark.usefixtures("two_streams")
@pytest.mark.parametrize("until_s", [30, 12, None], ids=["prompt", "st51: late", "none"])
async def test_st60_a_spool_is_not_acknowledged_where_frames_were_only_in_memory(rig, until_s):
    area, spool = rig.shipper(), rig.context("area-0").data_dir / "spool"
    area._packer._restart.doubted = list
    area.withhold([rig.run_of(5, until_s, stream="b")] if until_s else [])
    rig.feed(0, 30)
    await eventually(lambda: area.ship() or len(list(spool.glob("*"))) == 30)
    area._hand_over = lambda: asyncio.sleep(0)  # as if it were killed
    await rig.stop("area-0")
    rig.start()
    await rig.settled()
    await rig.deliver()
    await shows(rig, [(0, 5 if until_s else 23)])


@pytest.mark.parametrize(
    ("lags_s", "is_unread", "is_readable", "expected"),
    [
        ([170], True, True, [(0, 22), (90, 192)]),
        ([170], False, True, [(0, 22), (90, 192)]),
        ([170, 100], False, True, [(0, 22), (90, 92), (160, 192)]),
        ([170, 18], False, True, [(0, 22), (90, 174)]),
        ([50], False, True, [(0, 142)]),
        ([170], False, False, [(0, 22)]),
    ],
)
def test_st52_a_stream_that_is_minutes_slow_costs_a_spool_only_its_own_times(
    lags_s, is_unread, is_readable, expected
):
    packer, spool = Packer(0), {}
    for at_s in range(0, 200, 2):
        arrival_s = pmu.ORIGIN_S + at_s + 2
        prompt, *slow = (
            pmu.run_of(
                SENSORS, pmu.frames(SENSORS, at_s - lag, at_s + 2 - lag), f"{lag}", arrival_s
            )
            for lag in (0, *lags_s)
        )
        runs = [prompt, *(run.as_unread() if is_unread else run for run in slow)]
        spool |= {batch.name: batch for batch in packer.pack(runs, [])}
    gate = ranges.Ranges(spool, 2, read=lambda names: [spool[n] for n in names if is_readable])
    claims = [claim for batch in spool.values() for claim in gate.stored(batch)]
    shown = clipped(by_lane(claims)[AREA_LANE], (pmu.ORIGIN_S * 1000, ALL_TIME[1]))
    assert [tuple(round(ms / 1000 - pmu.ORIGIN_S) for ms in span) for span in shown] == expected


async def replayed_apart(rig, from_s, to_s):
    """The quarantined frames, and the streams that a plain replay and the API's check name."""
    span, named = (0, rig.origin_s + from_s, rig.origin_s + to_s), set()
    [_ async for _ in rig.archive.replay(*span, on_unread=named.add)]
    assert await rig.archive.check(*span) == sorted(named)
    return b"".join([run.frames async for run in rig.archive.replay(*span, True)]), named


@pytest.mark.parametrize("arrival_s", [30, 50, 185])
async def test_st48_frames_with_no_configuration_are_found_by_their_stamps(rig, arrival_s):
    rig.start()
    await rig.settled()
    run = replace(rig.run_of(0, 30, stream="doubted"), arrival_s=rig.origin_s + arrival_s)
    rig.shipper().add(run.as_unread())
    await rig.store(0, 40)
    assert await replayed_apart(rig, 4, 14) == (rig.frames(4, 14), {"doubted"})
    assert await replayed_apart(rig, 4.2, 4.4) == (rig.frames(4, 5), {"doubted"})
    assert await replayed_apart(rig, -45, 20) == (rig.frames(0, 20), {"doubted"})
    for span in (-50, 200), (arrival_s, arrival_s + 1):
        assert await replayed_apart(rig, *span) == (run.frames, {"doubted"})
    assert await replayed_apart(rig, -9, 0) == await replayed_apart(rig, 32, 40) == (b"", set())


@pytest.mark.parametrize("ahead_s", [-(10**6), -191, 7, 10**6])
def test_stamps_that_cannot_be_right_do_not_stretch_a_batch(ahead_s):
    run = pmu.run_of(SENSORS, pmu.frames(SENSORS, ahead_s - 1, ahead_s))
    (batch,) = Packer(0).pack([replace(run, arrival_s=pmu.ORIGIN_S).as_unread()], [])
    assert batch.name.end_ms - batch.name.start_ms == 1
