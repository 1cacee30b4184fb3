"""A replay is whole, however much an area stored, and whatever its clocks did."""

import asyncio

import comtrade
import msgspec
import numpy as np
import pandas as pd
import pytest
from support import pmu
from support.archive import SENSORS, eventually

from swingwatch.archive import messages
from swingwatch.archive.batch import Contents, digest_of, make_batch
from swingwatch.archive.errors import MissingSpans
from swingwatch.cli.main import dispatch
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.export import as_comtrade
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.readers.frames import FrameStore
from swingwatch.phasor.readers.scratch import Scratch


@pytest.fixture
def little_memory(monkeypatch):
    """A part holds about three seconds of the rig's frames."""
    monkeypatch.setattr("swingwatch.archive.reader.PART_BYTES", 3 * len(pmu.frames(SENSORS, 0, 2)))


async def export(rig, out, to_s, area=0):
    given = {"dir": rig.root, "area": area, "from": rig.origin_s, "to": rig.origin_s + to_s}
    await asyncio.to_thread(
        dispatch, ["replay", f"--out={out}", *(f"--{k}={v}" for k, v in given.items())]
    )


def at_frequency(rig, from_s, to_s, frequency_hz, **options):
    values = np.full((3, round(30 * (to_s - from_s))), frequency_hz)
    frames = pmu.frames(SENSORS, from_s, to_s, rig.origin_s, frequency_hz=values)
    return pmu.run_of(SENSORS, frames, **options)


async def test_a_minute_that_does_not_fit_in_memory_comes_in_order_and_once(rig, little_memory):
    rig.start()
    await rig.store(0, 40, step_s=2)
    await rig.stop("area-0")
    await rig.store(1, 70, step_s=3)  # its replacement ships most of them again
    assert await rig.replayed(0, 70) == rig.frames(0, 70)
    pages = [page async for page in rig.archive.pages(0, rig.origin_s, rig.origin_s + 70)]
    assert max(len(contents.runs) for _, _, contents in pages) <= 4


@pytest.mark.slow
async def test_a_timestamp_that_stands_still_buries_no_other_stream(rig, little_memory):
    rig.start()
    stuck = [at_frequency(rig, 0, 1 / 30, 59 + n / 1000, stream="stuck") for n in range(600)]
    for second in range(20):
        for run in (rig.run_of(second, second + 1), *stuck[30 * second : 30 * second + 30]):
            rig.shipper().add(run)
        await rig.deliver()
    runs = [run async for run in rig.archive.replay(0, rig.origin_s, rig.origin_s + 20)]
    assert b"".join(run.frames for run in runs if run.stream != "stuck") == rig.frames(0, 20)
    assert sum(len(run.times_s) for run in runs if run.stream == "stuck") == 600


async def test_more_batches_than_one_listing_holds_are_all_read(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.messages.MAX_NAMES", 4)
    monkeypatch.setattr("swingwatch.archive.copies.MAX_NAMES", 4)
    rig.start()
    await rig.store(0, 12)
    assert await rig.replayed(0, 12) == rig.frames(0, 12)


@pytest.mark.slow
@pytest.mark.parametrize("count", [70, 600])
async def test_bad_batches_hide_no_samples(rig, tmp_path, count):
    rig.start()
    await rig.store(0, 5, area=1)
    at_ms, at_s = rig.origin_s * 1000 - 10, rig.origin_s + 1.01
    bodies = [
        msgspec.msgpack.encode([1, at_ms, at_ms + 300_000, [], n.to_bytes(2)]) for n in range(count)
    ]
    run = RawRun("a", rig.run_of(0, 1).configuration[:30], at_s, b"junk", [at_s])
    blobs = [b"\x01" + digest_of(body) + body for body in bodies]
    blobs.append(make_batch(1, at_ms, at_ms + 2000, [], Contents([run], [])).blob)
    async with rig.links_of("area-1") as liar:
        replies = await asyncio.gather(*(liar.ask("store-0", messages.Put(b), 30) for b in blobs))
    assert all(isinstance(reply, messages.Done) for reply in replies)
    await eventually(lambda: all(len(rig.held(h, 1)) == count + 6 for h in rig.homes(1)))
    assert await rig.replayed(0, 5, area=1) == rig.frames(0, 5)
    await export(rig, tmp_path / "a.csv", 5, area=1)
    assert len(pd.read_csv(tmp_path / "a.csv")) == 150


async def test_a_minute_beyond_all_reason_is_given_up_and_named(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.reader.PAGE_BYTES", len(rig.frames(0, 3)))
    rig.start()
    await rig.store(0, 9)
    with pytest.raises(MissingSpans, match="GiB for one minute"):
        await rig.replayed(0, 9)


async def test_different_frames_for_one_time_each_get_a_row(rig, tmp_path, caplog, monkeypatch):
    monkeypatch.setattr("swingwatch.phasor.export.ROWS_AT_ONCE", 7, raising=False)
    rig.start()
    for run in (
        at_frequency(rig, 0, 12, 60.0, stream="a"),
        at_frequency(rig, 0, 12, 60.25, stream="b"),
        at_frequency(rig, 8, 11, 59.5, stream="a", arrival_s=rig.origin_s + 15),
    ):
        rig.shipper().add(run)
        await rig.deliver()
    for name in ("a.csv", "a.cfg"):
        await export(rig, tmp_path / name, 12)
    table = pd.read_csv(tmp_path / "a.csv")
    first, second = (table.filter(like=f" at {stream}:Frequency").iloc[:, 0] for stream in "ab")
    times_s = table["time"] - rig.origin_s
    for column, value, from_s, to_s in (
        (first, 60, 0, 12),
        (first, 59.5, 8, 11),
        (second, 60.25, 0, 12),
    ):
        expected_s = np.arange(30 * from_s, 30 * to_s) / 30
        np.testing.assert_allclose(times_s[column == value], expected_s, atol=1e-5, rtol=0)
    assert len(table) == 450 and times_s.is_monotonic_increasing
    np.testing.assert_allclose(comtrade.load(str(tmp_path / "a.cfg")).analog[0], first)
    assert (
        f"'a' sent different frames for the same times, in [{rig.origin_s + 8}.000" in caplog.text
    )


@pytest.mark.slow
def test_a_wide_table_is_built_a_few_rows_at_a_time():
    store = FrameStore(Scratch())
    configuration = encode_configuration(SENSORS)
    store.add("sound", configuration, pmu.frames(SENSORS, 0, 10))
    for number in range(1500):
        frame = pmu.frames(SENSORS, 0, 1 / 30, frequency_hz=np.full((3, 1), 61.0))
        store.add(f"garbage-{number}", configuration, frame)
    sizes = [len(content) for suffix, content in as_comtrade(store) if suffix == ".dat"]
    assert sum(sizes) > 20e6 > 5e6 > max(sizes)


async def test_st39_a_stream_whose_stamp_is_stuck_leaves_the_others_in_order(rig, monkeypatch):
    """The sound stream's frames of every other second come a second late."""
    monkeypatch.setattr("swingwatch.archive.reader.PART_BYTES", 7 * len(rig.frames(0, 2)))
    rig.start()
    await rig.settled()
    shipper = rig.shipper()
    for second in range(40):
        stuck_hz = np.full((3, 30), 60 + second / 1000)
        stuck_s = np.full(30, float(rig.origin_s))
        frames = pmu.frames(SENSORS, 0, 1, times_s=stuck_s, frequency_hz=stuck_hz)
        shipper.add(pmu.run_of(SENSORS, frames, "stuck"))
        shipper.add(rig.run_of(second + 5, second + 6, stream="ahead"))
        shipper.add(rig.run_of(second ^ 1, (second ^ 1) + 1))
        shipper.ship()
    await rig.deliver()
    runs = [run async for run in rig.archive.replay(0, rig.origin_s, rig.origin_s + 40)]
    assert b"".join(run.frames for run in runs if run.stream == "a") == rig.frames(0, 40)
    assert sum(len(run.times_s) for run in runs if run.stream == "stuck") == 40 * 30
