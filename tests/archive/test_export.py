"""`replay`, and the stream of bytes that the API serves."""

import asyncio
import io
import json
import zipfile
from contextlib import aclosing
from datetime import UTC, datetime, timedelta, timezone
from unittest.mock import ANY

import comtrade
import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import SENSORS, eventually
from support.namesakes import levels_hz, namesakes
from support.recordings import all_samples

from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.archive.export import NoSamples, stream_export, zipped
from swingwatch.archive.many_areas import files_of, with_list
from swingwatch.cli.main import dispatch
from swingwatch.config import Stream, save_config
from swingwatch.errors import UserError
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.phasor.codec.configuration import Configuration, Station, encode_configuration
from swingwatch.phasor.codec.framing import FrameSplitter
from swingwatch.phasor.raw import new_run
from swingwatch.phasor.recording import open_recording


async def replay(rig, from_text, to_text, out, area=0, *more):
    given = {"dir": rig.root, "area": area, "from": from_text, "to": to_text, "out": out}
    await asyncio.to_thread(dispatch, ["replay", *(f"--{k}={v}" for k, v in given.items()), *more])


async def streamed(rig, kind, start_s=0, end_s=100):
    chunks = stream_export(rig.archive, 0, rig.origin_s + start_s, rig.origin_s + end_s, kind)
    return b"".join([chunk async for chunk in chunks])


async def test_the_command_and_the_stream_give_the_same_three_formats(rig, tmp_path):
    rig.start()
    await rig.store(0, 70, step_s=10)
    naive = datetime.fromtimestamp(rig.origin_s + 1, UTC).replace(tzinfo=None).isoformat()
    zoned = datetime.fromtimestamp(rig.origin_s + 65, timezone(timedelta(hours=-5))).isoformat()
    for suffix in ("c37", "csv", "cfg"):
        await replay(rig, naive, zoned, tmp_path / f"area-0.{suffix}")

    frames = (tmp_path / "area-0.c37").read_bytes()
    assert frames == encode_configuration(SENSORS) + rig.frames(1, 65)
    assert await streamed(rig, "c37", 1, 65) == frames
    sent_hz = 60 + pmu.swing(np.arange(30, 65 * 30) / 30)[0][0]
    table = pd.read_csv(tmp_path / "area-0.csv")
    np.testing.assert_allclose(table.iloc[:, 1], sent_hz, atol=1e-5, rtol=0)
    assert await streamed(rig, "csv", 1, 65) == (tmp_path / "area-0.csv").read_bytes()
    analog = comtrade.load(str(tmp_path / "area-0.cfg")).analog[0]
    np.testing.assert_allclose(analog, sent_hz, atol=1e-5, rtol=0)
    with zipfile.ZipFile(io.BytesIO(await streamed(rig, "comtrade", 1, 65))) as bundle:
        assert bundle.read("area-0.dat") == (tmp_path / "area-0.dat").read_bytes()


async def test_a_short_answer_is_an_error_and_never_takes_the_name_asked_for(rig, tmp_path):
    rig.start()
    await rig.store(0, 3)
    await rig.lose(1.5)
    out = tmp_path / "out.c37"
    out.write_bytes(b"earlier")
    with pytest.raises(UserError, match=rf"\[{rig.origin_s}.999, {rig.origin_s + 1}.999\)"):
        await replay(rig, rig.origin_s, rig.origin_s + 3, out)
    assert out.read_bytes() == b"earlier"
    rest = encode_configuration(SENSORS) + rig.frames(0, 1) + rig.frames(2, 3)
    assert (tmp_path / "out.partial.c37").read_bytes() == rest
    with pytest.raises(MissingSpans):
        await streamed(rig, "csv")


async def test_op42_a_replay_needs_no_store_to_take_a_write(rig, tmp_path, monkeypatch):
    async def refused(*_):
        raise ArchiveUnavailable("the ranges are recorded on only one machine")

    rig.start()
    await rig.store(0, 2)
    monkeypatch.setattr("swingwatch.archive.client.Archive._write_back", refused)
    await replay(rig, rig.origin_s, rig.origin_s + 2, out := tmp_path / "a.c37")
    assert out.read_bytes() == encode_configuration(SENSORS) + rig.frames(0, 2)
    with pytest.raises(UserError, match="acknowledged: not known"):
        await replay(rig, 5, 9, out)


async def test_each_mistake_is_named(rig, tmp_path):
    rig.start()
    await rig.store(0, 1)
    for start, end, name, area, message in [
        (5, 9, "a.csv", 0, "no samples in that span .acknowledged: from"),
        (9, 5, "a.csv", 0, "must be later"),
        (0, 1e12, "a.txt", 0, "must end in .c37"),
        (0, 1e12, "nowhere/a.csv", 0, "no folder"),
        (0, 1e12, "a.csv", 7, "no area 7"),
    ]:
        with pytest.raises(UserError, match=message):
            await replay(rig, start, end, tmp_path / name, area)
    assert not list(tmp_path.glob("a.*")) + list(tmp_path.glob(".replay*"))
    with pytest.raises(NoSamples):
        await streamed(rig, "c37", 50, 60)


@pytest.mark.parametrize("kind", ["c37", "csv", "comtrade"])
async def test_a_client_that_leaves_early_stops_the_export(rig, kind):
    rig.start()
    await rig.store(0, 15)
    async with aclosing(stream_export(rig.archive, 0, 0, 1e12, kind)) as chunks:
        assert await anext(chunks)
    await asyncio.wait_for(asyncio.get_running_loop().shutdown_default_executor(), 20)


async def replayed_as(rig, out, area, runs, *more):
    for run in runs:
        rig.shipper(area).add(run)
    await rig.deliver(area)
    await eventually(lambda: rig.ranges(area))
    await replay(rig, rig.origin_s, rig.origin_s + 6, out, area, *more)


async def test_pmus_with_one_idcode_and_configuration_stay_apart(rig, tmp_path):
    rig.start()
    await rig.settled()
    config, sent_hz = pmu.configuration(1), {"a": 60.01, "b": 60.02, "c": 60.03}
    runs = [
        pmu.run_of(config, pmu.frames(config, at, at + 2, rig.origin_s, frequency_hz=hz), stream)
        for at in (0, 2, 4)
        for stream, hz in sent_hz.items()
    ]
    await replayed_as(rig, tmp_path / "a.c37", 0, runs)
    recording = open_recording([tmp_path / "a.c37"])
    read_hz = [recording.samples(a, rig.origin_s, rig.origin_s + 6)[0] for a in recording.area_ids]
    np.testing.assert_allclose(read_hz, np.repeat([[*sent_hz.values()]], 180, 0).T, atol=1e-4)


@pytest.mark.parametrize("sent_hz", [(60.01, 60.02), (60.01, 60.01)], ids=["twins", "one PMU"])
@pytest.mark.parametrize("back_s", [5, 8], ids=["late", "absent"])
async def test_st35_twins_keep_their_places_in_consecutive_replays(rig, tmp_path, back_s, sent_hz):
    """The first is silent when the second file begins. One PMU may also come by two ways."""
    streams = [Stream(host=host, port=4712, idcode=SENSORS.idcode) for host in "ab"]
    rig.config.named("area-0").streams = streams
    save_config(rig.root, rig.config)
    rig.start()
    await rig.settled()
    config = pmu.configuration(1)
    for at, *span in [(0, 0, 4), (1, 0, 8), (0, back_s, 8)][: 3 if back_s < 8 else 2]:
        frames = pmu.frames(config, *span, rig.origin_s, frequency_hz=sent_hz[at])
        rig.shipper().add(pmu.run_of(config, frames, streams[at].name))
    await rig.deliver()
    files = [tmp_path / "1.c37", tmp_path / "2.c37"]
    await replay(rig, rig.origin_s, rig.origin_s + 4, files[0])
    files[1].write_bytes(await streamed(rig, "c37", 4, 8))
    recording = open_recording(files)
    read_hz = [recording.samples(a, rig.origin_s, rig.origin_s + 8) for a in recording.area_ids]
    expected_hz = sorted(set(sent_hz))
    for extreme in (np.nanmin, np.nanmax):
        np.testing.assert_allclose(list(map(extreme, read_hz)), expected_hz, atol=1e-4)


@pytest.mark.parametrize("sending", [("a", "b"), ("ab", "b"), ("b", "ab"), ("ab", "ba")])
@pytest.mark.parametrize("suffix, idcodes", [("csv", (7, 7)), ("cfg", (7, 7)), ("c37", (7, 8))])
async def test_op39_namesakes_keep_their_samples_from_file_to_file(
    tmp_path, suffix, idcodes, sending
):
    files = await namesakes(tmp_path, suffix, idcodes, sending)
    assert levels_hz(open_recording(files)) == [[60.01], [60.02]]
    (area_map := tmp_path / "areas.csv").write_text("PMU,4\nPMU (2),4\n")
    assert len(open_recording(files, area_map).sensor_names(4)) == 2


@pytest.mark.parametrize("kind", ["csv", "comtrade"])
async def test_op39_a_table_from_the_api_names_the_stream_of_a_lone_twin(rig, kind):
    rig.start()
    await rig.store(0, 2)
    rig.config.named("area-0").streams = [
        Stream(host=host, port=4712, idcode=SENSORS.idcode) for host in "ab"
    ]
    content = await streamed(rig, kind)
    if kind == "comtrade":
        content = zipfile.ZipFile(io.BytesIO(content)).read("area-0.cfg")
    assert f" at {rig.run_of(0, 1).stream}:Frequency".encode() in content


@pytest.mark.parametrize("suffix", ["c37", "csv", "cfg"])
async def test_replays_of_several_areas_are_read_as_those_areas(rig, tmp_path, suffix):
    rig.start()
    await rig.settled()
    files = [tmp_path / f"{name}.{suffix}" for name in ("west", "east")]
    for area, file in enumerate(files):
        stations = tuple(Station(f"SIM {area}.{n}", 10 * area + n) for n in range(3))
        config = Configuration(area + 1, stations, 30)
        noisy_hz = np.random.default_rng(area).normal(60, 1e-3, (3, 180))
        frames = pmu.frames(config, 0, 6, rig.origin_s, frequency_hz=noisy_hz)
        await replayed_as(rig, file, area, [pmu.run_of(config, frames)])
    recording = open_recording(files[::-1])
    assert recording.area_ids == [0, 1]
    assert recording.sensor_names(1) == ["SIM 1.0", "SIM 1.1", "SIM 1.2"]
    assert len(open_recording(files[:1]).area_ids) == 3
    await replay(rig, rig.origin_s, rig.origin_s + 5, other := tmp_path / f"other.{suffix}", 1)
    for part in tmp_path.glob("other.*"):  # another file takes the name, but not the note
        part.replace(part.with_stem("east"))
    assert not other.exists() and len(open_recording(files).area_ids) == 6


@pytest.mark.parametrize("suffix", ["c37", "csv"])
async def test_frames_in_doubt_are_named_and_no_value_of_theirs_is_read(
    rig, tmp_path, caplog, suffix
):
    rig.start()
    await rig.settled()
    runs = [rig.run_of(0, 4), replace(rig.run_of(4, 5), doubts=b"\0\2\0"), rig.run_of(5, 6)]
    unfit = new_run("b", b"", FrameSplitter().feed(rig.frames(0, 3)))
    await replayed_as(
        rig, out := tmp_path / f"a.{suffix}", 0, [*runs, replace(unfit, doubts=b"\3")]
    )
    assert "stream 'a' has frames whose layout is in doubt" in caplog.text
    assert (await rig.archive.check(0, rig.origin_s, rig.origin_s + 6)).doubted == ["a", "b"]
    assert (await rig.archive.check(0, rig.origin_s + 3, rig.origin_s + 4)).doubted == []
    is_read = np.isfinite(all_samples(open_recording([out]), rig.origin_s, 6))
    assert is_read.sum(axis=1).tolist() == [180, 150, 180]
    assert suffix == "csv" or all(run.frames in out.read_bytes() for run in [*runs, unfit])


async def test_an_area_stores_frames_whose_connection_broke_before_their_configuration(rig):
    rig.config.named("area-0").streams = [Stream(host="127.0.0.1", port=1, idcode=SENSORS.idcode)]
    rig.start()
    await rig.settled()
    area = AreaSamples(rig.context("area-0"), Participant)
    area.shipper, (link,) = rig.shipper(), area.reader._links
    link._on_bytes(FrameSplitter(), rig.frames(0, 2))
    link._decoder = link._new_decoder()
    for at_s in (2, 4):
        area.complete_until(rig.origin_s, rig.origin_s + at_s)
    await rig.deliver()
    runs = rig.archive.replay(0, rig.origin_s, rig.origin_s + 5)
    assert b"".join([run.frames async for run in runs]) == rig.frames(0, 2)


@pytest.mark.parametrize("kind", ["c37", "csv"])
async def test_one_request_replays_many_areas_and_names_the_one_that_lacks_a_span(
    rig, tmp_path, kind
):
    rig.start()
    await rig.store_three_copies(0, 6)
    await rig.store_three_copies(2, 8, area=1)
    await rig.lose(4.5, area=1)
    span = rig.origin_s, rig.origin_s + 100
    chunks = zipped(with_list((n, files_of(rig.archive, n, *span, kind)) for n in (1, 0)))
    bundle = zipfile.ZipFile(io.BytesIO(b"".join([chunk async for chunk in chunks])))
    short, whole = json.loads(bundle.read("replay.json"))["areas"]
    assert whole == {"area": 0, "files": [f"area-0.{kind}"], "problem": None, "remarks": ANY}
    assert "samples are missing" in short["problem"] in bundle.read("area-1.partial.txt").decode()
    assert bundle.read(f"area-0.{kind}") == await streamed(rig, kind)
    with pytest.raises(UserError, match=r"areas \[1\] could not be replayed whole"):
        await replay(rig, *span, tmp_path / f"a.{kind}", "all")
    for area, name in enumerate(["a-0", "a-1.partial"]):
        assert (tmp_path / f"{name}.{kind}").read_bytes() == bundle.read(f"area-{area}.{kind}")
    with pytest.raises(NoSamples):
        await anext(with_list((n, files_of(rig.archive, n, span[1], span[1] + 9)) for n in (0, 1)))
