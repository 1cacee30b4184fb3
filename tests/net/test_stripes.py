"""A link that leaves its site runs over several connections."""

import asyncio
import time
from contextlib import asynccontextmanager, closing
from random import Random

import pytest
from msgspec.structs import replace
from support.archive import eventually

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.net import stripes, tcp
from swingwatch.net.links import Limits, dial, serve
from swingwatch.net.porter import Porter
from swingwatch.net.spare import QueueGauge, Yielding
from swingwatch.net.stripes import MOST_STRIPES
from tests.net.test_links import Inbox

WIDE = Limits(message_bytes=16 << 20, bytes_per_s=1e12, unsent_bytes=32 << 20)


@asynccontextmanager
async def linked(root, count=8, site="far"):
    """Gives each end's link and inbox."""
    config, near, far = create_local(root, 2, 1), Inbox(), Inbox()
    store = NodeContext(root, config, "store-0")
    server = await serve(store, store.node.port, far, {"area": WIDE}, takes_stripes=True)
    area, node = NodeContext(root, config, "area-0"), replace(store.node, site=site)
    with closing(server), closing(await dial(area, node, near, WIDE, may_stripe=True)) as link:
        if link.stripes:
            link.stripes.widen(count)
            await eventually(lambda: len(link.stripes._stripes) == min(count, MOST_STRIPES))
        yield link, near, await far.links.get(), far


def count_pieces(monkeypatch):
    """Gives the stripes that have been given one, in order."""
    given, give = [], stripes.Stripes._give
    monkeypatch.setattr(stripes.Stripes, "_give", lambda *a: given.append(a[1]) or give(*a))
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


async def test_a_broken_handshake_never_leaves_a_far_link_without_stripes(tmp_path, monkeypatch):
    take = Porter._take

    def break_once(porter, transport, data):
        monkeypatch.setattr(Porter, "_take", take)
        transport.abort()

    monkeypatch.setattr(Porter, "_take", break_once)
    with pytest.raises(ConnectionError):
        async with linked(tmp_path):
            pass


async def test_a_near_store_gets_a_plain_link(tmp_path):
    async with linked(tmp_path, site="") as (link, _, _, far):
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


async def test_what_can_wait_is_overtaken_and_then_takes_the_idle_link(tmp_path, monkeypatch):
    monkeypatch.setattr(tcp, "queue_s", lambda _: 1.0)  # so that only the probes can show room
    large = [Random(number).randbytes(300_000) for number in range(2)]
    async with linked(tmp_path) as (link, _, _, far):
        assert all(link.send_spare(each, Yielding.BACKLOG) for each in large)
        await asyncio.sleep(0.1)
        assert 0 < link.waiting_bytes() < 600_000 and link.send(b"new")
        assert [(await far.messages.get())[1] for _ in range(3)] == [b"new", *large]
        assert link.stripes.spare.bytes_per_s > 100_000


async def test_new_samples_slow_down_for_a_queue_and_a_backlog_passes_between(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(QueueGauge, "queue_s", Yielding.REPAIR.value)  # too long only for them
    new, old = Random(1).randbytes(400_000), Random(2).randbytes(40_000)
    async with linked(tmp_path) as (link, _, _, far):
        given = count_pieces(monkeypatch)
        link.stripes.keep_pace(100_000)
        assert link.send(new) and link.send_spare(old, Yielding.BACKLOG)
        assert link.unsent_bytes() > 350_000
        await eventually(lambda: not link.waiting_bytes())
        assert link.unsent_bytes() > 0
        assert [(await far.messages.get())[1] for _ in range(2)] == [new, old]
        assert link.stripes._stripes[0] not in given  # which is for the probes


async def test_a_peer_that_is_slow_to_read_its_probes_is_not_taken_for_a_queue(
    tmp_path, monkeypatch
):
    delays_s = []
    monkeypatch.setattr(QueueGauge, "note_delay", lambda _, __, delay_s: delays_s.append(delay_s))
    async with linked(tmp_path) as (link, *_):
        before_s = time.monotonic()
        link.stripes._probe(1e12)
        sending_s = time.monotonic() - before_s
        time.sleep(1)
        await eventually(lambda: delays_s)
    assert delays_s[0] < sending_s + 0.5


@pytest.mark.parametrize(("queue_s", "grows"), [(0, True), (1, False)])
async def test_a_lossy_link_gets_more_stripes_while_it_has_room(
    tmp_path, monkeypatch, queue_s, grows
):
    async with linked(tmp_path, 3) as (link, *_):
        monkeypatch.setattr(QueueGauge, "is_lossy", True)
        monkeypatch.setattr(QueueGauge, "lasting_queue_s", queue_s)
        monkeypatch.setattr(stripes._Stripe, "has_room", lambda _: False)
        link.send_spare(b"a", Yielding.BACKLOG)
        assert bool(link.stripes._joining) == grows
