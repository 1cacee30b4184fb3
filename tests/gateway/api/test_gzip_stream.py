"""The stream is compressed for the clients that offer to take gzip, and for no others."""

import asyncio
import zlib
from contextlib import aclosing

import pytest
from support.gateway import PATIENCE_S, mode, until

from swingwatch.gateway.api import stream
from swingwatch.gateway.events import record_event
from swingwatch.gateway.follow import read_stream
from swingwatch.gateway.subscribers import Framing
from swingwatch.net.addresses import is_loopback


@pytest.fixture(autouse=True)
def from_afar(monkeypatch):
    monkeypatch.setattr(stream, "is_loopback", lambda _: False)


async def received(rig, offer, path="/v1/stream"):
    """The headers, and the bytes up to a record that is published once the client is in."""
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.nodes[0].port)
    writer.write(f"GET {path} HTTP/1.0\r\nAccept-Encoding: {offer}\r\n\r\n".encode())
    async with asyncio.timeout(PATIENCE_S):
        headers = await reader.readuntil(b"\r\n\r\n")
        await until(lambda: rig.gateways[0].feed.subscribers.all)
        entry, is_gzipped = rig.publish(mode(shape=bytes(2000))), b"Encoding: gzip" in headers
        unpack = zlib.decompressobj(16 + zlib.MAX_WBITS).decompress if is_gzipped else bytes
        wire, text = 0, b""
        while record_event(entry.sequence, entry.body) not in text:
            wire, text = wire + len(piece := await reader.read(1 << 16)), text + unpack(piece)
    writer.close()
    return is_gzipped, wire, text


@pytest.mark.parametrize("offer", ["gzip", "deflate, GZIP", "br;q=1, gzip; q=0.5"])
async def test_a_client_that_offers_gzip_gets_each_record_whole_in_fewer_bytes(rig, offer):
    await rig.start(0)
    is_gzipped, wire, text = await received(rig, offer)
    assert is_gzipped and wire < len(text) / 2


@pytest.mark.parametrize("offer", ["identity", "br", "gzip;q=0", "gzip; q=0.000", ""])
async def test_any_other_client_gets_plain_text(rig, offer):
    await rig.start(0)
    is_gzipped, wire, text = await received(rig, offer)
    assert not is_gzipped and wire == len(text)


async def test_a_client_on_the_gateways_own_machine_gets_plain_text(rig, monkeypatch):
    monkeypatch.setattr(stream, "is_loopback", is_loopback)
    await rig.start(0)
    is_gzipped, _, _ = await received(rig, "gzip")
    assert not is_gzipped


async def test_swingwatchs_own_client_reads_the_gzip_stream(rig):
    await rig.start(0)
    entry = rig.publish(mode())
    async with aclosing(read_stream(rig.session, rig.urls[0], 0)) as events:
        while (event := await anext(events)).id is None:
            pass
        assert next(iter(rig.gateways[0].feed.subscribers.all)).framing.is_gzipped
    assert event.data == entry.body


async def test_records_that_a_client_catches_up_on_are_part_of_the_same_gzip_stream(rig):
    await rig.start(0)
    earlier = [rig.publish(mode()) for _ in range(3)]
    _, _, text = await received(rig, "gzip", "/v1/stream?after=0")
    assert all(each.body in text for each in earlier)


def test_the_same_bytes_continue_a_stream_whatever_came_before():
    framing = Framing(is_chunked=False, is_gzipped=True)
    shared = framing.frame(b"record" * 100)
    for before in b"", b"record", b"other" * 9000:
        wire = framing.opening + framing.frame(before) + shared
        assert zlib.decompressobj(16 + zlib.MAX_WBITS).decompress(wire) == before + b"record" * 100
