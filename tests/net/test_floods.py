"""What a peer sends around its messages is bounded too."""

import asyncio

import pytest

from swingwatch.net import stripes
from swingwatch.net.links import _PART
from swingwatch.net.stripes import _ECHO, _HEADER, _PROBE, _WELCOME, PROBES_AT_ONCE
from tests.net.test_stripes import linked

MESSAGE = (1 << 20).to_bytes(4) + bytes(1 << 20)


async def wait_until_dropped(link):
    async with asyncio.timeout(30):
        await link.wait_closed()


@pytest.mark.parametrize("kind", [_PROBE, _ECHO, _WELCOME])
async def test_ny2_a_flood_of_headers_breaks_the_stream(tmp_path, kind):
    async with linked(tmp_path) as (link, _, other, _):
        link.stripes._stripes[3].transport.write(_HEADER.pack(1, kind) * 2 * PROBES_AT_ONCE)
        await wait_until_dropped(other)


async def test_a_minute_of_probes_at_once_breaks_nothing(tmp_path):
    async with linked(tmp_path, count=1) as (link, _, other, far):
        for end in link, other:
            end.stripes._heard_at_s -= 60
        link.stripes._stripes[0].transport.write(
            _HEADER.pack(1, _PROBE) * int(60 / stripes.PROBE_S)
        )
        assert link.send(b"a") and await far.messages.get() == ("area-0", b"a")


async def test_a_message_in_tiny_records_is_an_offence(tmp_path):
    async with linked(tmp_path, site="") as (link, _, other, _):
        link._transport.write(b"".join(link._session.seal(bytes([b])) for b in MESSAGE[:20_000]))
        await wait_until_dropped(other)


async def test_a_message_in_tiny_pieces_is_an_offence(tmp_path, monkeypatch):
    async with linked(tmp_path, count=1) as (link, _, other, _):
        sealed, at = link._session.seal(MESSAGE[:20_000]), link.stripes._dealt
        pieces = (_HEADER.pack(at + n, 1) + bytes([byte]) for n, byte in enumerate(sealed))
        link.stripes._stripes[0].transport.write(b"".join(pieces))
        await wait_until_dropped(other)


async def test_a_message_in_tiny_parts_is_an_offence(tmp_path):
    async with linked(tmp_path, count=1) as (link, _, other, _):
        parts = ((_PART | 1).to_bytes(4) + bytes([byte]) for byte in MESSAGE[:20_000])
        link.stripes.write(link._session.seal(b"".join(parts)))
        await wait_until_dropped(other)


async def test_many_small_messages_are_no_offence(tmp_path):
    async with linked(tmp_path) as (link, _, _, far):
        for _ in range(3000):
            assert link.send(b"") and link.send_spare(b"", stripes.Yielding.REPAIR)
        for _ in range(6000):
            await asyncio.wait_for(far.messages.get(), 30)
