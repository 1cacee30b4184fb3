"""`replay`, and the stream of bytes that the API serves."""

import asyncio
import io
import zipfile
from contextlib import aclosing
from datetime import UTC, datetime, timedelta, timezone

import comtrade
import numpy as np
import pandas as pd
import pytest
from support import pmu
from support.archive import SENSORS

from swingwatch.archive.errors import MissingSpans
from swingwatch.archive.export import NoSamples, stream_export
from swingwatch.cli.main import dispatch
from swingwatch.errors import UserError
from swingwatch.phasor.codec.configuration import encode_configuration


async def replay(rig, from_text, to_text, out, area=0):
    given = {"dir": rig.root, "area": area, "from": from_text, "to": to_text, "out": out}
    await asyncio.to_thread(dispatch, ["replay", *(f"--{k}={v}" for k, v in given.items())])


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
