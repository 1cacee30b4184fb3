import asyncio

from support.gateway import until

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
