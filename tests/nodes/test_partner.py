import asyncio
import socket
from contextlib import asynccontextmanager
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.estimator.area.ambient.groups import VOTES_A_LIAR, groups
from swingwatch.estimator.area.ambient.history import History
from swingwatch.estimator.area.ambient.trace import PIECE_TICKS
from swingwatch.net.links import Limits, dial, serve
from swingwatch.nodes import area_partner
from swingwatch.nodes.area import AreaNode
from swingwatch.nodes.area_ambient import AreaAmbient
from swingwatch.protocol.messages import Ask, Subject

READER = 0
GIVER, SECOND_GIVER = groups(range(10))[READER][1:]
LARGE = Limits(message_bytes=1 << 20, bytes_per_s=1e9, unsent_bytes=1 << 20)


class Inbox:
    def __init__(self):
        self.links, self.messages = asyncio.Queue(), asyncio.Queue()

    def link_up(self, link):
        self.links.put_nowait(link)

    def received(self, link, payload):
        self.messages.put_nowait(payload)

    def link_down(self, link):
        pass


@pytest.fixture
def context(tmp_path, monkeypatch):
    monkeypatch.setattr(area_partner, "REDIAL_S", 0.0)
    config = create_local(tmp_path, 10, 1)
    return lambda name: NodeContext(tmp_path, config, name if name == str(name) else f"area-{name}")


@asynccontextmanager
async def running(context, numbers=()):
    ambient = AreaAmbient(context.node.number, 1200, None, None)
    for number in numbers:
        ambient.own.add(number, np.full(PIECE_TICKS, number))
    task = asyncio.create_task(area_partner.exchange_traces(context, ambient))
    try:
        yield ambient
        assert not task.done()
    finally:
        task.cancel()
        await asyncio.wait([task])


async def until(holds):
    async with asyncio.timeout(20):
        while not holds():
            await asyncio.sleep(0.01)


@pytest.mark.slow
async def test_a_reader_gets_the_whole_span_then_each_piece_and_what_it_missed(context):
    async with running(context(READER)) as reader:
        async with running(context(GIVER), range(100, 160)) as giver:
            await until(lambda: 159 in reader.partners[0])
            giver.share(giver.own.add(160, np.ones(PIECE_TICKS))[1])
            await until(lambda: 160 in reader.partners[0])
            assert reader.partners[0].to_bytes() == giver.own.to_bytes()
        async with running(context(GIVER), range(161, 164)):
            await until(lambda: 163 in reader.partners[0])
    assert all(number in reader.partners[0] for number in range(100, 164))


@pytest.mark.parametrize("stranger", ["area-1", "coordinator-0", "operator"])
async def test_nobody_but_its_readers_gets_an_areas_trace(context, stranger):
    async with running(context(GIVER), [100]), running(context(READER)) as reader:
        await until(lambda: 100 in reader.partners[0])
        link = await dial(context(stranger), context(GIVER).node, inbox := Inbox(), LARGE)
        await asyncio.wait_for(link.wait_closed(), 20)
        assert inbox.messages.empty()


async def test_a_reader_takes_no_trace_from_another_area_at_its_partners_address(context):
    impostor = context(1)
    impostor.node.host, impostor.node.port = context(GIVER).node.host, context(GIVER).node.port
    server = await serve(impostor, impostor.node.port, inbox := Inbox(), {"area": LARGE})
    with pytest.raises(OSError, match="certificate"):
        await dial(context(READER), context(GIVER).node, Inbox(), area_partner.GIVER_LIMITS)
    server.close()
    assert inbox.links.empty()


async def test_rubbish_is_left_out_and_a_flood_loses_the_link(context):
    server = await serve(
        context(GIVER), context(GIVER).node.port, inbox := Inbox(), {"area": LARGE}
    )
    async with running(context(READER)) as reader:
        link = await asyncio.wait_for(inbox.links.get(), 20)
        link.send(np.random.default_rng(0).bytes(5000))
        link.send(History(1200).add(7, np.ones(PIECE_TICKS))[1])
        await until(lambda: 7 in reader.partners[0])
        assert np.isfinite(reader.partners[0].trace(30)).sum() == PIECE_TICKS
        for _ in range(3):
            link.send(bytes(area_partner.SPAN_BYTES))
        await asyncio.wait_for(link.wait_closed(), 20)
    server.close()


async def test_a_reader_may_say_nothing(context):
    async with running(context(GIVER), [100]):
        await asyncio.sleep(0.1)
        link = await dial(context(READER), context(GIVER).node, Inbox(), LARGE)
        link.send(b"")
        await asyncio.wait_for(link.wait_closed(), 20)


async def test_a_port_that_is_taken_is_tried_again(context, caplog):
    node = context(GIVER).node
    with socket.create_server((node.host, node.port)) as squatter:
        async with running(context(GIVER), [100]):
            await until(lambda: caplog.records)
            squatter.close()
            async with running(context(READER)) as reader:
                await until(lambda: 100 in reader.partners[0])


async def test_each_of_two_partners_has_its_own_history_and_each_of_two_readers_is_served(context):
    other = next(area for area, group in groups(range(10)).items() if group[2] == GIVER)
    async with (
        running(context(GIVER), [100]),
        running(context(SECOND_GIVER), [101]),
        running(context(READER)) as reader,
        running(context(other)) as second_reader,
    ):
        await until(lambda: 100 in reader.partners[0] and 101 in reader.partners[1])
        await until(lambda: 100 in second_reader.partners[1])
        assert 101 not in reader.partners[0] and 100 not in reader.partners[1]


@pytest.mark.parametrize(("allowed", "answers"), [(2, False), (VOTES_A_LIAR, True)])
async def test_a_leader_that_allows_for_too_few_spoiled_votes_gets_none(context, allowed, answers):
    """Release 0.8.0 allows for two, and P4 would not hold."""
    node, asked = AreaNode(own := context(READER)), []
    node.answer = lambda _, message: asked.append(message)
    ask = Ask(1, Subject("ambient", 100), own.config.roster_checksum(), allowed)
    node.received(SimpleNamespace(peer="coordinator-0"), msgpack.encode(ask))
    assert bool(asked) == answers
