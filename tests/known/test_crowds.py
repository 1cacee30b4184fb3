"""Open bugs that show with a thousand areas or clients. Each test counts its cause in the small."""

import asyncio
import socket
from contextlib import ExitStack, closing
from types import SimpleNamespace

import uvloop
from support.known import xfail_always

from swingwatch.archive.copies import Copies
from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.gateway.history import looks
from swingwatch.net.links import serve
from swingwatch.net.stripes import Porter
from tests.net.test_links import Inbox
from tests.net.test_stripes import WIDE, linked


def counted(monkeypatch, owner, name):
    calls, real = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *given: calls.append(given) or real(*given))
    return calls


@xfail_always(reason="NX3: uvloop accepts one connection in each turn of its loop")
def test_nx3_a_store_accepts_a_crowd_in_a_few_turns(tmp_path, monkeypatch):
    accepted = counted(monkeypatch, Porter, "__call__")
    store = NodeContext(tmp_path, create_local(tmp_path, 2, 1), "store-0")

    async def accepted_in(turns):
        with closing(await serve(store, store.node.port, Inbox(), {"area": WIDE})):
            with ExitStack() as crowd:
                for _ in range(60):
                    crowd.enter_context(
                        socket.create_connection((store.node.host, store.node.port))
                    )
                for _ in range(turns):
                    await asyncio.sleep(0)
                count = len(accepted)
            await asyncio.sleep(0.1)  # in which it closes its own ends
        return count

    assert uvloop.run(accepted_in(10)) == 60


@xfail_always(reason="NX4: the survey reads the areas one after another")
async def test_nx4_the_survey_waits_for_several_areas_at_once():
    steps = []

    async def read(*_):
        steps.append("asked")
        await asyncio.sleep(0)
        steps.append("answered")
        yield {}

    readers = SimpleNamespace(stream=read, used_s=0)
    await looks._within_shares(readers, {area: [0] for area in range(20)}, 2)
    assert steps[:2] == ["asked", "asked"]


@xfail_always(reason="ND3: any broken handshake is taken for a store of 0.8.0")
async def test_nd3_a_far_link_has_stripes_after_its_first_handshake_broke(tmp_path, monkeypatch):
    take = Porter._take

    def break_once(porter, transport, data):
        monkeypatch.setattr(Porter, "_take", take)
        transport.abort()

    monkeypatch.setattr(Porter, "_take", break_once)
    async with linked(tmp_path) as (link, *_):
        assert link.stripes


@xfail_always(reason="NR1: an echo's source is fetched from the stores in the order of their names")
async def test_nr1_an_echos_source_is_fetched_from_a_near_store_first():
    asked = []

    async def ask(store, *_):
        asked.append(store)

    copies = Copies(SimpleNamespace(ask=ask, is_far=lambda store: store == "store-0"), 0)
    copies.heard = {"store-0", "store-1"}
    await copies.peek(None)
    assert asked[0] == "store-1"
