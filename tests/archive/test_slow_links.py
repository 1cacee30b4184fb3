"""A slow link is not a dead one."""

import asyncio
import contextlib
import copy
import fcntl
import socket
import sys
import termios
import time
from collections import Counter

import pytest
from support.archive import eventually

from swingwatch.archive import messages
from swingwatch.archive.client import Archive
from swingwatch.archive.shipper import Shipper
from swingwatch.archive.store.server import Store
from swingwatch.config import NodeContext

TICK_S = 0.02


@contextlib.asynccontextmanager
async def through_slow_links(rig, name, bytes_per_s):
    """That node's view of the cluster, with a narrow relay before each store."""
    config, relays = copy.deepcopy(rig.config), set()

    async def carry(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while piece := await reader.read(round(bytes_per_s * TICK_S)):
                writer.write(piece)
                await asyncio.sleep(TICK_S)

    async with contextlib.AsyncExitStack() as opened:
        for node in config.with_role("store"):

            async def relay(reader, writer, address=(node.host, node.port)):
                relays.add(asyncio.current_task())
                with (
                    contextlib.closing(writer),
                    contextlib.suppress(OSError, asyncio.CancelledError),
                ):
                    far_reader, far_writer = await asyncio.open_connection(*address)
                    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

            listener = socket.create_server((node.host, 0))
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
            node.port = listener.getsockname()[1]
            opened.callback((await asyncio.start_server(relay, sock=listener, limit=512)).close)
        try:
            yield NodeContext(rig.root, config, name)
        finally:
            for task in relays:
                task.cancel()
            await asyncio.gather(*relays)


@pytest.mark.slow
async def test_an_answer_may_take_longer_than_a_store_may_be_silent(rig, monkeypatch):
    rig.start()
    await rig.store_three_copies(0, 60)
    size_bytes = rig.stores[rig.homes()[0]].disk.samples.usage[0]
    monkeypatch.setattr("swingwatch.archive.links.ANSWER_S", 2.0)
    async with (
        through_slow_links(rig, "operator", size_bytes / 4) as operator,
        Archive(operator) as rig.archive,
    ):
        assert await rig.replayed(0, 60) == rig.frames(0, 60)


async def test_a_request_whose_answer_was_dropped_ends_although_the_link_is_busy(rig, monkeypatch):
    monkeypatch.setattr(Store, "_fetch", lambda *_: None)
    rig.start()
    async with rig.links_of("operator") as links:
        unanswered = asyncio.create_task(links.ask("store-0", messages.Fetch([]), 0.3))

        async def has_ended():
            await links.ask("store-0", messages.GetStatus())
            return unanswered.done()

        await eventually(has_ended)
        assert unanswered.result() is None


@pytest.mark.slow
async def test_a_backlog_crosses_a_slow_link_with_no_batch_sent_twice(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.sender.RESEND_S", 2.0)
    puts, put = Counter(), Store._put

    def counted(store, link, request):
        puts[store, link, request.blob] += 1
        return put(store, link, request)

    monkeypatch.setattr(Store, "_put", counted)
    rig.start(*rig.homes())
    async with through_slow_links(rig, "area-0", 50_000) as area:
        rig.shippers["area-0"] = shipper = Shipper(area)
        rig._tasks["area-0"] = asyncio.create_task(shipper.run())
        rig.feed(0, 300, step_s=10)
        await rig.deliver()
        await rig.stop("area-0")
    assert set(puts.values()) == {1}
    rig.start(rig.spare())
    await rig.settled()
    assert await rig.replayed(0, 300) == rig.frames(0, 300)


async def test_a_batch_whose_answer_was_dropped_is_sent_again(rig, monkeypatch):
    put, dropped = Store._put, set()

    def drop_the_first(store, link, request):
        return put(store, link, request) if store in dropped else dropped.add(store)

    monkeypatch.setattr(Store, "_put", drop_the_first)
    rig.start(*rig.homes())
    await eventually(lambda: len(rig.shipper()._links.up) == 3)
    seconds = iter(range(250))

    async def has_the_first():
        rig.feed(second := next(seconds), second + 1)
        await asyncio.sleep(0.1)
        return any(name.start_ms < rig.origin_s * 1000 for name in rig.held(rig.homes()[0]))

    await eventually(has_the_first)


async def test_a_store_that_is_far_behind_is_sent_nothing_that_is_still_in_its_queue(
    rig, monkeypatch
):
    queued, put = [], Store._put
    monkeypatch.setattr(Store, "_put", lambda *given: queued.append(given))
    rig.start(*rig.homes())
    sender = rig.shipper()._sender
    await eventually(lambda: len(sender.links.up) == 3)
    monkeypatch.setattr("swingwatch.archive.sender.RESEND_S", 3600)
    rig.feed(0, 5)
    await eventually(lambda: len(queued) == 15)
    for shipment in sender.shipments.values():  # two hours pass before its first answer
        shipment.sent_s = {store: at_s - 7200 for store, at_s in shipment.sent_s.items()}
    outlet = sender.outlets[queued[0][0]._context.name]
    outlet.unanswered_s = {number: at_s - 7200 for number, at_s in outlet.unanswered_s.items()}
    put(*queued[0])
    await eventually(lambda: any(each.synced for each in sender.shipments.values()))
    assert not [stores for *_, stores in sender._owed(time.monotonic()) if stores]


async def test_bytes_in_flight_on_a_long_link_hold_up_no_batch(rig, monkeypatch):
    """The kernel always has unacknowledged bytes, as it has when the round trip is long."""
    ioctl, in_flight = fcntl.ioctl, (100_000).to_bytes(4, sys.byteorder)
    monkeypatch.setattr(
        fcntl, "ioctl", lambda *given: in_flight if given[1] == termios.TIOCOUTQ else ioctl(*given)
    )
    rig.start()
    await rig.store(0, 5)


@pytest.mark.parametrize("too_old", [1, 30])
async def test_batches_that_one_of_two_stores_calls_too_old_hold_up_no_backlog(
    rig, monkeypatch, too_old
):
    spool = rig.context("area-0").data_dir / "spool"
    rig.feed(0, 70)
    await eventually(lambda: rig.shipper().ship() or len(list(spool.glob("*"))) == 70)
    rig.start(*rig.homes()[:2])
    first_ms = (rig.origin_s + too_old - 1) * 1000
    monkeypatch.setattr(
        rig.stores[rig.homes()[0]].disk,
        "refusal",
        lambda name: "out_of_time" if name.start_ms < first_ms else None,
    )
    await eventually(lambda: rig.shipper().ship() or rig.shipper().waiting == too_old)


async def test_a_spooled_batch_outlasts_a_read_that_fails(rig):
    spool = rig.context("area-0").data_dir / "spool"
    rig.feed(0, 3)
    await eventually(lambda: rig.shipper().ship() or len(list(spool.glob("*"))) == 3)
    await rig.stop("area-0")
    path, shipper = min(spool.iterdir()), rig.shipper()
    content = path.read_bytes()
    path.unlink()
    path.mkdir()  # which cannot be read as a file
    rig.start()
    await eventually(lambda: shipper.ship() or shipper.waiting <= 1)
    path.rmdir()
    path.write_bytes(content)
    await rig.deliver()
    assert await rig.replayed(0, 3) == rig.frames(0, 3)
