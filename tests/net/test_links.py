import asyncio
import ssl
import time
from contextlib import suppress
from random import Random

import pytest
from cryptography import x509
from msgspec.structs import replace

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.net.links import Limits, dial, serve
from swingwatch.net.tls import Session

SMALL = Limits(message_bytes=1000, bytes_per_s=1000, unsent_bytes=1000)
LARGE = Limits(message_bytes=1 << 20, bytes_per_s=1e9, unsent_bytes=1 << 20)


class Inbox:
    def __init__(self):
        self.links, self.messages = asyncio.Queue(), asyncio.Queue()

    def link_up(self, link):
        self.links.put_nowait(link)

    def received(self, link, payload):
        self.messages.put_nowait((link.peer, payload))

    def link_down(self, link):
        pass


class Scene:
    def __init__(self, root):
        self.root, self.config, self.inbox = root, create_local(root, 10, 1), Inbox()

    async def listen(self):
        context = NodeContext(self.root, self.config, "coordinator-0")
        self.server = await serve(context, context.node.port, self.inbox, {"area": SMALL})

    async def dial(self, name, root=None):
        context = NodeContext(root or self.root, self.config, name)
        return await dial(context, self.config.named("coordinator-0"), Inbox(), LARGE)


@pytest.fixture
async def scene(tmp_path):
    scene = Scene(tmp_path / "ours")
    await scene.listen()
    yield scene
    scene.server.close()


async def test_messages_arrive_whole_in_order_and_under_the_certified_name(scene):
    link = await scene.dial("area-3")
    payloads = [b"", b"a", bytes(range(250)) * 4]
    assert all(link.send(payload) for payload in payloads)
    assert [await scene.inbox.messages.get() for _ in payloads] == [("area-3", p) for p in payloads]


@pytest.mark.parametrize("payloads", [[bytes(1001)], [b""] * 100], ids=["oversized", "flood"])
async def test_an_offender_is_dropped_and_kept_out_while_others_carry_on(scene, payloads):
    offender, honest = await scene.dial("area-0"), await scene.dial("area-1")
    for payload in payloads:
        offender.send(payload)
    await offender.wait_closed()
    await (await scene.dial("area-0")).wait_closed()
    honest.send(b"still here")
    accepted = 0
    while await scene.inbox.messages.get() != ("area-1", b"still here"):
        accepted += 1
    assert accepted < len(payloads) / 2


async def test_an_areas_allowance_recovers_while_it_has_no_link(scene):
    for _ in range(2):
        link, served = await scene.dial("area-0"), await scene.inbox.links.get()
        for _ in range(3):
            link.send(bytes(1000))
            await asyncio.wait_for(scene.inbox.messages.get(), 10)
        link.close()
        served.charged_at_s -= 4


async def test_a_peer_that_never_reads_costs_bounded_memory(scene):
    deaf = await scene.dial("area-0")
    deaf._transport.pause_reading()
    ours = await scene.inbox.links.get()
    sent = sum(ours.send(bytes(1 << 16)) for _ in range(2000))
    assert 0 < sent < 500


async def test_a_second_link_of_one_area_replaces_the_first(scene):
    first, second = await scene.dial("area-0"), await scene.dial("area-0")
    await first.wait_closed()
    assert second.is_open


async def test_a_role_that_is_not_listed_is_turned_away(scene):
    await (await scene.dial("store-0")).wait_closed()
    assert scene.inbox.links.empty()


async def test_a_revoked_certificate_is_turned_away(tmp_path):
    scene = Scene(tmp_path)
    pem = NodeContext(scene.root, scene.config, "area-0").credentials().certificate.read_bytes()
    scene.config.revoked = [f"{x509.load_pem_x509_certificate(pem).serial_number:x}"]
    await scene.listen()
    await (await scene.dial("area-0")).wait_closed()
    scene.server.close()
    assert scene.inbox.links.empty()


async def test_another_clusters_certificates_are_refused(scene, tmp_path):
    create_local(tmp_path / "theirs", 10, 1)
    with pytest.raises(ssl.SSLError):
        await scene.dial("area-0", tmp_path / "theirs")


async def test_a_message_of_many_tls_records_arrives_whole(scene):
    inbox, context = Inbox(), NodeContext(scene.root, scene.config, "area-0")
    await dial(context, scene.config.named("coordinator-0"), inbox, LARGE)
    payload = Random(0).randbytes(1_000_000)
    assert await (await scene.inbox.links.get()).send_when_ready(payload)
    assert await inbox.messages.get() == ("coordinator-0", payload)


async def test_a_server_under_another_name_is_refused(scene):
    ours = scene.config.named("coordinator-0")
    context = NodeContext(scene.root, scene.config, "area-0")
    with pytest.raises(ssl.SSLCertVerificationError):
        await dial(context, replace(ours, name="coordinator-1"), Inbox(), LARGE)


@pytest.mark.parametrize("greeting", [b"", b"GET / HTTP/1.0\r\n\r\n"], ids=["mute", "not TLS"])
async def test_a_caller_that_proves_no_name_is_hung_up_on(scene, monkeypatch, greeting):
    monkeypatch.setattr("swingwatch.net.links.DIAL_TIMEOUT_S", 60 if greeting else 0.05)
    node = scene.config.named("coordinator-0")
    reader, writer = await asyncio.open_connection(node.host, node.port)
    writer.write(greeting)
    with suppress(ConnectionResetError):
        await asyncio.wait_for(reader.read(), 30)
    writer.close()
    assert scene.inbox.links.empty()


async def test_a_caller_without_a_certificate_gets_no_link(scene):
    node = scene.config.named("coordinator-0")
    anonymous = ssl.create_default_context(
        cafile=NodeContext(scene.root, scene.config, "area-0").credentials().authority
    )
    reader, writer = await asyncio.open_connection(
        node.host, node.port, ssl=anonymous, server_hostname=node.name
    )
    with suppress(OSError):
        await reader.read()
    writer.close()
    assert scene.inbox.links.empty()


async def test_bytes_that_were_changed_on_the_way_end_the_link(scene):
    link = await scene.dial("area-0")
    sealed = bytearray(link._session.seal(b"\0\0\0\6pay 10"))
    sealed[-20] ^= 1
    link._transport.write(sealed)
    await link.wait_closed()
    assert scene.inbox.messages.empty()


async def test_a_dial_that_runs_out_of_time_as_it_succeeds_leaves_no_open_link(scene, monkeypatch):
    loop, made = asyncio.get_running_loop(), []
    connect = loop.create_connection

    async def connect_too_late(*arguments):
        """uvloop then shuts the socket without a word to its protocol."""
        _, link = await connect(*arguments)
        made.append(link)
        await link.wait_greeted()
        raise TimeoutError

    monkeypatch.setattr(loop, "create_connection", connect_too_late)
    with pytest.raises(TimeoutError):
        await scene.dial("area-0")
    assert not made[0].is_open
    assert not made[0].send(b"to nobody")


async def test_a_socket_shut_without_a_word_ends_the_link_and_not_its_sender(scene, monkeypatch):
    link = await scene.dial("area-0")

    def refuse(_):
        raise RuntimeError("the handler is closed")

    monkeypatch.setattr(link._transport, "write", refuse)
    assert not link.send(b"to nobody")
    await link.wait_closed()


async def test_large_messages_arrive_whole_among_small_ones(tmp_path):
    scene, chance = Scene(tmp_path), Random(5)
    context = NodeContext(tmp_path, scene.config, "coordinator-0")
    server = await serve(context, context.node.port, scene.inbox, {"area": LARGE})
    link = await scene.dial("area-0")
    edges = [(1 << 19) + step for step in (-5, -4, 0, (1 << 14) - 4)]
    sizes = [
        *edges,
        *(chance.choice([3, 1 << 14, 1 << 20]) - chance.randrange(3) for _ in range(40)),
    ]
    payloads = list(map(chance.randbytes, sizes))
    for payload in payloads:
        assert await link.send_when_ready(payload)
    assert [(await scene.inbox.messages.get())[1] for _ in payloads] == payloads
    server.close()


async def test_a_crowd_gets_through_a_store_whose_handshakes_are_slow(tmp_path, monkeypatch):
    """Together they take four times as long as either side would wait for one."""
    shake_hands, begun = Session.shake_hands, []

    def slowly(session, received):
        if session._tls.server_side and received and session not in begun:
            begun.append(session)
            time.sleep(0.1)
        shake_hands(session, received)

    monkeypatch.setattr(Session, "shake_hands", slowly)
    monkeypatch.setattr("swingwatch.net.links.DIAL_TIMEOUT_S", 1)
    config, inbox = create_local(tmp_path, 40, 1), Inbox()
    store = NodeContext(tmp_path, config, "store-0")
    server = await serve(store, store.node.port, inbox, {"area": SMALL}, takes_stripes=True)
    areas = [NodeContext(tmp_path, config, node.name) for node in config.with_role("area")]
    for link in await asyncio.gather(*(dial(a, store.node, Inbox(), LARGE) for a in areas)):
        link.send(b"in")
    assert len({await asyncio.wait_for(inbox.messages.get(), 30) for _ in areas}) == 40
    server.close()


@pytest.mark.parametrize("steps", range(8))
async def test_a_node_that_is_stopped_as_it_starts_leaves_its_port_free(tmp_path, steps):
    store = NodeContext(tmp_path, create_local(tmp_path, 2, 1), "store-0")
    starting = asyncio.create_task(serve(store, store.node.port, Inbox(), {"area": SMALL}))
    for _ in range(steps):
        await asyncio.sleep(0)
    if starting.cancel():
        await asyncio.wait([starting])
    else:
        starting.result().close()
    (await serve(store, store.node.port, Inbox(), {"area": SMALL})).close()
