"""A link that leaves its site runs over several connections."""

import asyncio
from contextlib import asynccontextmanager, closing
from random import Random

import pytest
from msgspec.structs import replace
from support.archive import eventually

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.net import stripes, tcp
from swingwatch.net.links import Limits, dial, serve
from swingwatch.net.stripes import MOST_STRIPES, PIECE_BYTES, Urgency
from tests.net.test_links import Inbox

WIDE = Limits(message_bytes=16 << 20, bytes_per_s=1e12, unsent_bytes=32 << 20)


@asynccontextmanager
async def linked(root, count=8, takes_stripes=True, site="far"):
    """Gives each end's link and inbox."""
    config, near, far = create_local(root, 2, 1), Inbox(), Inbox()
    store = NodeContext(root, config, "store-0")
    server = await serve(store, store.node.port, far, {"area": WIDE}, takes_stripes=takes_stripes)
    area, node = NodeContext(root, config, "area-0"), replace(store.node, site=site)
    with closing(server), closing(await dial(area, node, near, WIDE, may_stripe=True)) as link:
        if link.stripes:
            link.stripes.widen(count)
            await eventually(lambda: len(link.stripes._stripes) == min(count, MOST_STRIPES))
        yield link, near, await far.links.get(), far


def count_pieces(monkeypatch):
    """Gives the stripes that have been given one, in order."""
    given, give = [], stripes.Stripes._give_piece

    def counted(self, stripe):
        if had_room := give(self, stripe):
            given.append(stripe)
        return had_room

    monkeypatch.setattr(stripes.Stripes, "_give_piece", counted)
    return given


async def test_messages_arrive_whole_and_in_order_although_a_stripe_lags(tmp_path, monkeypatch):
    monkeypatch.setattr(stripes, "EARLY_BYTES", 100_000)
    chance = Random(1)
    payloads = [chance.randbytes(chance.choice([0, 5, 16_000, 900_000])) for _ in range(40)]
    async with linked(tmp_path) as (link, near, other, far):
        given, ends = count_pieces(monkeypatch), other.stripes._stripes
        ends[3].transport.pause_reading()
        assert all(map(link.send, payloads)) and all(map(other.send, payloads))
        await asyncio.sleep(0.2)
        assert far.messages.qsize() < len(payloads) and len(set(given)) == 16
        assert sum(len(each.unread) for each in ends) < sum(map(len, payloads)) / 3
        ends[3].transport.resume_reading()
        for inbox in (far, near):
            assert [(await inbox.messages.get())[1] for _ in payloads] == payloads


async def test_a_link_ends_with_any_of_its_stripes(tmp_path):
    async with linked(tmp_path) as (link, _, other, _), asyncio.timeout(10):
        link.stripes._stripes[5].transport.abort()
        await link.wait_closed()
        await other.wait_closed()
        assert all(each.transport.is_closing() for each in other.stripes._stripes)


@pytest.mark.parametrize("plain", [{"site": ""}, {"takes_stripes": False}], ids=["near", "0.8.0"])
async def test_a_near_store_and_an_old_one_get_a_plain_link(tmp_path, plain):
    async with linked(tmp_path, **plain) as (link, _, _, far):
        assert not link.stripes and link.send(b"a")
        assert await far.messages.get() == ("area-0", b"a")


async def test_a_long_link_within_a_site_gets_stripes(tmp_path, monkeypatch):
    monkeypatch.setattr(tcp, "round_trips_s", lambda _: (0.1, 0.1))
    async with linked(tmp_path, site="") as (link, *_):
        assert link.stripes


async def test_a_stranger_joins_no_link_and_a_peer_only_so_often(tmp_path):
    async with linked(tmp_path, 1000) as (link, _, other, far):
        for name in (bytes(16), link.stripes.name):
            reader, writer = await asyncio.open_connection(*link.stripes.get_extra_info("peername"))
            with closing(writer), pytest.raises((ConnectionError, asyncio.IncompleteReadError)):
                writer.write(stripes.FURTHER + name)
                await reader.readexactly(10)
        assert len(other.stripes._stripes) == MOST_STRIPES and link.send(b"a")
        assert await far.messages.get() == ("area-0", b"a")


async def test_a_full_link_goes_to_new_samples_then_the_backlog_then_repair(tmp_path, monkeypatch):
    payload = bytes(20 * PIECE_BYTES)
    async with linked(tmp_path) as (link, _, _, far):
        monkeypatch.setattr(tcp, "queue_s", lambda _: 0.25)
        given = count_pieces(monkeypatch)
        link.send(payload, Urgency.BACKLOG)
        await far.messages.get()
        assert len(set(given)) == 1
        given.clear()
        link.send(payload, Urgency.REPAIR)
        await asyncio.sleep(0.2)
        assert len(given) <= 2
        link.send(payload)  # which cannot overtake, and so takes the repair along
        await far.messages.get(), await far.messages.get()
        assert len(set(given)) == 8


async def test_repair_takes_every_stripe_of_a_link_that_is_slow_but_not_full(tmp_path, monkeypatch):
    monkeypatch.setattr(stripes, "DOUBLING_S", 0.02)
    async with linked(tmp_path) as (link, *_):
        given, looked_at = count_pieces(monkeypatch), {}

        def unsent_bytes(transport):
            """Room for one piece in every other look."""
            looked_at[transport] = not looked_at.get(transport)
            return PIECE_BYTES * looked_at[transport]

        monkeypatch.setattr(tcp, "queue_s", lambda _: 0.0)
        monkeypatch.setattr(tcp, "unsent_bytes", unsent_bytes)
        link.send(bytes(500 * PIECE_BYTES), Urgency.REPAIR)
        await eventually(lambda: len(set(given)) == 8)
