import asyncio
import shutil
from types import SimpleNamespace

import aiohttp
import pytest
from support.gateway import tone, until

from swingwatch.archive.remarks import Remarks
from swingwatch.gateway.api import downloads, spreadsheets


async def test_slow_downloads_keep_nobody_out(rig, monkeypatch):
    started, ended = [], []

    async def endless(gateway, series, from_end, to_end):
        started.append(from_end)
        try:
            yield b"first"
            while from_end:
                yield bytes(1 << 18)
        finally:
            ended.append(from_end)

    monkeypatch.setattr(spreadsheets, "_record_chunks", endless)
    monkeypatch.setattr(downloads, "LONGEST_WAIT_S", 0.0)
    await rig.start(0)
    stalled = []
    for number in range(1, downloads.MOST_DOWNLOADS + 1):
        _, writer = await asyncio.open_connection("127.0.0.1", rig.nodes[0].port)
        writer.write(
            b"GET /v1/export.csv?from=%d&to=99 HTTP/1.1\r\nHost: localhost\r\n\r\n" % number
        )
        stalled.append(writer)
        await until(lambda: number in started)  # noqa: B023
        if number == 2:
            assert (await rig.get("/v1/export.csv?from=0&to=99")).body == b"first"
    assert ended == [0]
    assert (await rig.get("/v1/export.csv?from=0&to=99")).body == b"first"
    await until(lambda: len(ended) == 3)
    monkeypatch.setattr(downloads, "LONGEST_WAIT_S", 1e9)
    monkeypatch.setattr(downloads, "MOST_DOWNLOADS", downloads.MOST_DOWNLOADS - 1)
    assert (await rig.get("/v1/export.csv?from=0&to=99")).status == 503
    for writer in stalled:
        writer.close()


@pytest.mark.slow
async def test_cl28_a_steady_reader_outlasts_a_large_chunk(rig, monkeypatch):
    size = 12 << 20

    async def large(*_):
        yield bytes(size)

    monkeypatch.setattr(spreadsheets, "_record_chunks", large)
    monkeypatch.setattr(downloads, "STALLED_S", 1.5)
    await rig.start(0)
    async with rig.session.get(f"{rig.urls[0]}/v1/export.csv?from=0&to=99") as response:
        for _ in range(size >> 16):
            await response.content.readexactly(1 << 16)
            await asyncio.sleep(0.02)
        assert await response.content.read() == b""


async def test_temporary_files_leave_room_on_the_disk(rig, monkeypatch):
    async def check(*_):
        return Remarks()

    rig.stores.runs_of, rig.stores.check = tone, check
    room = SimpleNamespace(free=1 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: room)
    await rig.start(0)
    path = "/v1/areas/0/samples?from=0&to={}&format={}"
    for kind in ("csv", "comtrade"):
        refusal = await rig.get(path.format(600, kind))
        assert refusal.status == 507 and "shorter span" in refusal.json["error"]
        assert (await rig.get(path.format(10, kind))).status == 200
    assert (await rig.get(path.format(600, "c37"))).status == 200


async def test_gw52_with_no_temporary_folder_only_the_formats_that_need_one_fail(rig, monkeypatch):
    def all_are_full():
        raise FileNotFoundError("No usable temporary directory found")

    rig.stores.runs_of = tone
    await rig.start(0)
    monkeypatch.setattr("tempfile.gettempdir", all_are_full)
    path = "/v1/areas/0/samples?from=0&to=5&format="
    assert [(await rig.get(path + kind)).status for kind in ("c37", "csv")] == [200, 507]


async def test_gw53_over_http_1_0_only_a_long_download_needs_the_disk(rig, monkeypatch):
    def all_are_full():
        raise FileNotFoundError("No usable temporary directory found")

    rig.stores.runs_of = tone
    await rig.start(0)
    monkeypatch.setattr("tempfile.gettempdir", all_are_full)
    monkeypatch.setattr(downloads, "SPOOLED_IN_MEMORY", 1000)
    async with aiohttp.ClientSession(rig.urls[0], version=aiohttp.HttpVersion10) as session:
        async with session.get("/v1/alarms/log.csv") as short:
            assert short.status == 200
        async with session.get("/v1/areas/0/samples?from=0&to=5&format=c37") as long:
            assert long.status == 507 and "HTTP/1.1" in (await long.json())["error"]
