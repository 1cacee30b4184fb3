"""A range is acknowledged only once every stream's frames of it are stored."""

import asyncio
import contextlib
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import SENSORS, eventually

from swingwatch.archive import ranges
from swingwatch.archive.batch import contents_of
from swingwatch.archive.errors import MissingSpans
from swingwatch.archive.packer import SILENT_S, Packer
from swingwatch.archive.spans import AREA_LANE, by_lane, clipped, in_seconds
from swingwatch.config import Stream


async def test_a_range_covers_the_frames_of_a_stream_that_is_a_second_late(rig):
    rig.start()
    await rig.settled()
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


def test_the_ranges_have_no_gap_while_one_stream_never_stopped(monkeypatch):
    """The area's other stream is 18 s behind, and then fails."""

    def run(stream, from_s):
        return pmu.run_of(SENSORS, pmu.frames(SENSORS, from_s, from_s + 2), stream)

    packer, claims = Packer(0), []
    for second in range(20, 60, 2):
        monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 600 * (second < 58))
        runs = [run("a", second), run("b", second - 18)][: 2 if second < 50 else 1]
        claims += [claim for batch in packer.pack(runs, []) for claim in batch.claims]
    spans = in_seconds(by_lane(claims)[AREA_LANE])
    ranges = [(round(start - pmu.ORIGIN_S), round(end - pmu.ORIGIN_S)) for start, end in spans]
    assert any(start <= 20 and end >= 60 for start, end in ranges), ranges


async def shows(rig, expected):
    async def is_shown():
        await rig.deliver()
        return await rig.ranges() == expected

    await eventually(is_shown, 10)


async def test_frames_are_stored_at_once_and_their_range_follows_the_late_stream(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 600)
    rig.start()
    await rig.settled()
    shipper = rig.shipper()
    for stream, until_s in (("a", 20), ("b", 20), ("late", 2)):
        shipper.add(rig.run_of(0, until_s, stream=stream))
    await shows(rig, [(0, 2)])
    assert await rig.frames_found(0, 20) == 42 * 30
    shipper.add(rig.run_of(2, 9, stream="late"))
    await shows(rig, [(0, 9)])
    monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 0)  # it has failed
    await shows(rig, [(0, 20)])


async def test_js44_a_range_waits_for_a_stream_that_is_minutes_behind(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 600)
    rig.start()
    await rig.settled()
    for stream, from_s in (("a", 0), ("b", 0), ("astray", -400)):
        rig.shipper().add(rig.run_of(from_s, from_s + 2, stream=stream))
    await shows(rig, [(-400, -398)])
    assert await rig.frames_found(0, 2) == 4 * 30
    monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 0)  # it has failed
    await shows(rig, [(-400, -398), (0, 2)])


@pytest.mark.parametrize("fate", ["stored", "dropped"])
def test_a_span_that_is_packed_in_two_batches_waits_for_both(monkeypatch, fate):
    monkeypatch.setattr("swingwatch.archive.packer.CONTENT_BYTES", len(pmu.frames(SENSORS, 0, 2)))
    runs = [pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 2), stream) for stream in "ab"]
    first, second = Packer(0).pack(runs, [])
    gate = ranges.Ranges([first.name, second.name], [])
    assert not by_lane(gate.stored(second, []))[AREA_LANE]
    if fate == "dropped":
        gate.forget(first.name, [(first.name.start_ms, first.name.end_ms)])
    shown = by_lane(gate.stored(first, []))[AREA_LANE]
    assert shown == ([] if fate == "dropped" else [(first.name.start_ms, first.name.end_ms)])


def with_streams(rig, count):
    streams = [Stream(host="127.0.0.1", port=4712, idcode=n + 1) for n in range(count)]
    rig.config.named("area-0").streams = streams


def send(rig, from_s, to_s, **lags_s):
    for at_s in range(from_s, to_s, 2):
        for stream, lag_s in lags_s.items():
            span = at_s - lag_s, at_s + 2 - lag_s
            rig.shipper().add(rig.run_of(*span, stream=stream, arrival_s=rig.origin_s + at_s + 2))
        rig.shipper().ship()


@pytest.mark.parametrize(
    ("lags_s", "expected"),
    [
        ({"a": 0, "b": 18}, (40, 52)),
        ({"a": -4, "b": 0}, (44, 70)),
        ({"a": 0, "b": 200}, None),
        ({"b": 18}, (47, 52)),
        ({"a": 0, "b": 0}, (40, 70)),
    ],
    ids=["behind", "ahead", "minutes behind", "the punctual one is gone", "both punctual"],
)
async def test_a_new_process_acknowledges_no_time_that_the_last_may_have_lost(
    rig, monkeypatch, lags_s, expected
):
    monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 600)
    with_streams(rig, 2)
    rig.start()
    await rig.settled()
    send(rig, 40, 70, **lags_s)
    await shows(rig, [expected] if expected else [])
    assert await rig.frames_found(-200, 80) == 30 * 30 * len(lags_s)


async def test_an_area_with_one_late_stream_acknowledges_all_of_it(rig):
    with_streams(rig, 1)
    rig.start()
    await rig.settled()
    send(rig, 40, 50, b=18)
    await shows(rig, [(22, 32)])


async def test_a_spool_is_not_acknowledged_beyond_its_late_stream(rig, monkeypatch):
    """The area is stopped twice while the stores are away."""
    monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 600)
    with_streams(rig, 2)
    for from_s in (0, 54):
        send(rig, from_s, from_s + 50, a=0, b=18)
        await asyncio.sleep(0)
        await rig.stop("area-0")
    rig.start()
    await rig.settled()
    await shows(rig, [(0, 32), (54, 86)])


def test_frames_are_not_held_back_for_a_stream_that_is_seconds_behind():
    spans = {"a": (18, 20), "b": (0, 2)}
    runs = [pmu.run_of(SENSORS, pmu.frames(SENSORS, *span), name) for name, span in spans.items()]
    (batch,) = Packer(0).pack(runs, [])
    assert sum(len(run.times_s) for run in contents_of(batch).runs) == 120


def arrived(rig, stream, at_s, ahead_s=0):
    span = at_s + ahead_s, at_s + ahead_s + 2
    return rig.run_of(*span, stream=stream, arrival_s=rig.origin_s + at_s + 2)


@pytest.mark.slow
@pytest.mark.parametrize("ahead_s", [18, 200])
async def test_st45_a_stream_that_is_ahead_and_heard_first_holds_up_no_other(rig, ahead_s):
    """Once the sound one is heard, the other is quarantined."""
    with_streams(rig, 2)
    rig.start()
    await rig.settled()
    rig.shipper().add(arrived(rig, "early", 0, ahead_s))
    await rig.deliver()
    send(rig, 2, 60, sound=0)
    await shows(rig, [(7, 60)])


async def test_st36_no_time_is_acknowledged_before_a_silent_stream_could_have_sent_it(rig):
    with_streams(rig, 2)
    rig.start()
    await rig.settled()
    send(rig, 0, 40, early=-18)
    await shows(rig, [(18, 45)])


async def test_streams_that_are_all_ahead_of_the_areas_clock_are_acknowledged(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 600)
    with_streams(rig, 2)
    rig.start()
    await rig.settled()
    send(rig, 0, 40, a=-100, b=-100)
    await shows(rig, [(100, 140)])


@pytest.mark.parametrize("pieces", [[(22, 34)], [(22, 25), (25, 34)], [(33, 34)]])
def test_st49_a_stream_whose_first_frames_were_held_doubts_the_time_before_the_start(pieces):
    """The process starts at 22, and its prompt stream's configuration comes at 34."""

    def run(stream, from_s, to_s, arrival_s):
        own = pmu.run_of(SENSORS, pmu.frames(SENSORS, from_s, to_s), stream)
        return replace(own, arrival_s=pmu.ORIGIN_S + arrival_s)

    packer, claims = Packer(0, 2), []
    for at_s in range(22, 50, 2):
        runs = [run("late", at_s - 22, at_s - 20, at_s)]
        runs += [run("held", *piece, at_s) for piece in pieces if at_s == 34]
        claims += [claim for batch in packer.pack(runs, []) for claim in batch.claims]
    assert in_seconds(by_lane(claims)[AREA_LANE])[0][0] - pmu.ORIGIN_S == pytest.approx(22, abs=0.1)


def test_ys3_a_range_waits_for_a_late_stream_that_is_briefly_silent():
    def run(stream, from_s):
        frames = pmu.frames(SENSORS, from_s, from_s + 2)
        return pmu.run_of(SENSORS, frames, stream, pmu.ORIGIN_S + 74)

    packer = Packer(0)
    batches = packer.pack([run("prompt", 70), run("late", 0)], [])
    packer._streams["late"].heard_at_s -= SILENT_S + 3
    batches += packer.pack([run("prompt", 72)], [])
    claimed = by_lane([claim for batch in batches for claim in batch.claims])[AREA_LANE]
    assert claimed[-1][1] <= 1000 * (pmu.ORIGIN_S + 2)


def claimed_early(monkeypatch, until_s, lags_s):
    """The times whose frames came after they were claimed, and where the claims end."""
    clock = SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr("swingwatch.archive.packer.time", clock)
    packer, claims, early = Packer(0, 2), [], []
    for at_s in range(0, until_s, 2):
        clock.monotonic, runs = lambda at_s=at_s: at_s + 2, []
        for name, lag_s in lags_s(at_s).items():
            frames = pmu.frames(SENSORS, at_s - lag_s, at_s + 2 - lag_s)
            runs.append(pmu.run_of(SENSORS, frames, name, pmu.ORIGIN_S + at_s + 2))
            span = round(1000 * runs[-1].times_s[0]), round(1000 * runs[-1].times_s[-1])
            early += clipped(by_lane(claims)[AREA_LANE], span)
        claims += [claim for batch in packer.pack(runs, []) for claim in batch.claims]
    return early, round(by_lane(claims)[AREA_LANE][-1][1] / 1000 - pmu.ORIGIN_S)


@pytest.mark.parametrize("lag_s", [6, 18, 70])
@pytest.mark.parametrize("silent_s", [10, 120])
def test_ys3_a_range_keeps_the_lag_of_a_stream_that_is_silent(monkeypatch, lag_s, silent_s):
    def lags_s(at_s):
        return {"prompt": 0} | ({} if 0 <= at_s - 80 < silent_s else {"late": lag_s})

    assert claimed_early(monkeypatch, 220, lags_s) == ([], 220 - lag_s)


@pytest.mark.parametrize(
    ("lag_s", "until_s", "end_s"), [(0, 20, 20), (70, 100, 30), (70, 920, 920)]
)
def test_the_ranges_go_on_without_a_stream_that_has_failed(monkeypatch, lag_s, until_s, end_s):
    lags_s = lambda at_s: {"prompt": 0} | ({"failed": lag_s} if at_s < 10 else {})  # noqa: E731
    assert claimed_early(monkeypatch, until_s, lags_s) == ([], end_s)


def test_a_new_process_waits_for_a_late_stream_that_is_heard_a_moment_after_the_first(monkeypatch):
    lags_s = lambda at_s: {"prompt": 0} | ({"late": 40} if at_s >= 6 else {})  # noqa: E731
    assert claimed_early(monkeypatch, 60, lags_s) == ([], 20)


@pytest.mark.parametrize("fault", ["yz2: the prompt stream fails", "yz3: an old disk"])
async def test_a_restart_acknowledges_nothing_that_lacks_a_slow_stream(
    rig, monkeypatch, tmp_path_factory, fault
):
    monkeypatch.setattr("swingwatch.archive.packer.SILENT_S", 600)
    with_streams(rig, 2)
    rig.start()
    await rig.settled()
    send(rig, 0, 20, a=0, b=70)
    await rig.deliver()
    await rig.stop("area-0")
    if "yz2" in fault:
        send(rig, 74, 80, b=70)
    else:
        disk, copy = rig.context("area-0").data_dir, tmp_path_factory.mktemp("copy")
        shutil.copytree(disk, copy, dirs_exist_ok=True)
        area = rig.shipper()
        await asyncio.sleep(0)
        area._hand_over = lambda: asyncio.sleep(0)  # it is killed with all that it has read
        area.add(rig.run_of(0, 14, stream="b"))
        await rig.stop("area-0")
        shutil.copytree(copy, disk, dirs_exist_ok=True)
        send(rig, 84, 100, a=0, b=70)
    await rig.deliver()
    await rig.stop("area-0")
    first_s, last_s = (4, 10) if "yz2" in fault else (14, 30)
    assert all(first_s <= start and end <= last_s for start, end in await rig.ranges())
