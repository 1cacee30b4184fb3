"""A crowd that dials at once is let in quickly, and keeps no service waiting."""

import asyncio
import errno
import socket
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest
import uvloop
from msgspec.structs import replace
from support.archive import eventually

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.net import listener, porter, tcp
from swingwatch.net.links import dial, serve
from swingwatch.net.porter import SERVICE, Porter
from tests.net.test_links import Inbox
from tests.net.test_stripes import WIDE


def test_nx3_a_store_accepts_a_crowd_in_a_few_turns(tmp_path, monkeypatch):
    monkeypatch.setattr(Porter, "_take", lambda _, transport, data: heard.append(transport))
    store, heard = NodeContext(tmp_path, create_local(tmp_path, 2, 1), "store-0"), []

    async def heard_in(turns):
        with closing(await serve(store, store.node.port, Inbox(), {"area": WIDE})):
            with ExitStack() as crowd:
                for _ in range(300):
                    address = store.node.host, store.node.port
                    crowd.enter_context(socket.create_connection(address)).sendall(bytes(100))
                for _ in range(turns):
                    await asyncio.sleep(0)
                count = len(heard)
                await eventually(lambda: len(heard) == 300)
            for transport in heard:
                transport.abort()
        return count

    assert uvloop.run(heard_in(20)) == 300


@pytest.mark.parametrize("name, site", [("operator", ""), ("gateway-0", ""), ("store-1", "far")])
async def test_nx3_a_service_passes_the_areas_of_its_own_machine(tmp_path, monkeypatch, name, site):
    config, inbox, serve_line = create_local(tmp_path, 8, 1), Inbox(), Porter._serve_line
    store, names = NodeContext(tmp_path, config, "store-0"), [f"area-{n}" for n in range(8)]
    direct, greeted = Porter._direct, []
    limits = dict.fromkeys(["area", "operator", "gateway", "store"], WIDE)
    monkeypatch.setattr(Porter, "_serve_line", lambda *_: None)
    with closing(await serve(store, store.node.port, inbox, limits, takes_stripes=True)) as door:
        dials, node = [], replace(store.node, site=site)
        for each in [*names, name]:
            own = NodeContext(tmp_path, config, each)
            dials.append(asyncio.create_task(dial(own, node, Inbox(), WIDE, None, bool(site))))
            await eventually(lambda: door.queued == len(dials))
        monkeypatch.setattr(Porter, "_serve_line", serve_line)
        monkeypatch.setattr(Porter, "_direct", lambda *a: greeted.append(a[1]) or direct(*a))
        door._serve_line(0)
        links = await asyncio.gather(*dials)
        first = [transport.get_extra_info("peername") for transport in greeted[:2]]
        assert links[-1]._transport.get_extra_info("sockname") in first
        for link in links:
            link.close()


async def in_order_of_service(monkeypatch, callers):
    """Each caller is a host and its first bytes. Gives those that are served, and the others."""
    monkeypatch.setattr(porter, "MOST_QUEUED", 50)
    monkeypatch.setattr(tcp, "is_abandoned", lambda each: each.get_extra_info("")[0] == "gone")
    door, served, dropped = Porter(asyncio.Protocol, takes_stripes=False), [], []
    for host, greeting in callers:
        transport = SimpleNamespace(
            get_extra_info=lambda _, host=host: (host, 0),
            pause_reading=lambda: None,
            resume_reading=lambda: None,
            set_protocol=lambda _, host=host: served.append(host),
            abort=lambda host=host: dropped.append(host),
        )
        door._take(transport, greeting)
    while door.queued:
        await asyncio.sleep(0)
    return served, dropped


@pytest.mark.parametrize("liars", [bytes(100), SERVICE.encode()])
@pytest.mark.parametrize("others", [bytes(100), SERVICE.encode()])
async def test_a_machine_that_dials_without_end_delays_another_by_one_handshake(
    monkeypatch, liars, others
):
    callers = [("liar", liars)] * 80 + [("honest", others)]
    served, dropped = await in_order_of_service(monkeypatch, callers)
    assert "honest" in served[:2] and len(served) == 50 and dropped == ["liar"] * 31


@pytest.mark.parametrize("others", [bytes(100), SERVICE.encode()])
async def test_a_machine_that_stands_in_both_lines_delays_another_by_three_handshakes(
    monkeypatch, others
):
    callers = [("liar", bytes(100)), ("liar", SERVICE.encode())] * 40 + [("honest", others)]
    served, dropped = await in_order_of_service(monkeypatch, callers)
    assert "honest" in served[:4] and len(served) == 50 and dropped == ["liar"] * 31


async def test_a_caller_that_has_given_up_gets_no_handshake(monkeypatch):
    callers = [("gone", bytes(100)), ("waiting", bytes(100))]
    assert await in_order_of_service(monkeypatch, callers) == (["waiting"], ["gone"])


async def test_a_lack_of_descriptors_only_pauses_the_accepting(monkeypatch):
    accept, taken = socket.socket.accept, []

    def fail_once(_):
        monkeypatch.setattr(socket.socket, "accept", accept)
        raise OSError(errno.EMFILE, "too many open files")

    monkeypatch.setattr(socket.socket, "accept", fail_once)
    monkeypatch.setattr(listener, "RETRY_S", 0.01)
    with (
        closing(await listener.listen("127.0.0.1", 0, lambda each, _: taken.append(each))) as port,
        socket.create_connection(port._sockets[0].getsockname()),
    ):
        await eventually(lambda: taken)
        taken[0].close()
