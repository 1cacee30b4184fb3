"""Clients that are behind get each window's word in time, and hold up nobody else."""

import asyncio
import json
from collections import Counter
from contextlib import AsyncExitStack, aclosing

import pytest
from support.gateway import mode, until
from support.streams import collected, subscribed

from swingwatch.gateway import backlog, subscribers
from swingwatch.gateway.alarms.service import AlarmService
from swingwatch.gateway.api import stream
from swingwatch.gateway.follow import read_stream


def words_of(events, end):
    words = (each for each in events if each.name != "time")
    return [each.name for each in words if json.loads(each.data)["window"]["end"] == end]


class Turns:
    """Of the event loop."""

    now = 0

    async def count(self):
        while True:
            self.now += 1
            await asyncio.sleep(0)


def before_each_slice(monkeypatch, note):
    write = stream._write_slice
    monkeypatch.setattr(stream, "_write_slice", lambda *given: note(given[1]) or write(*given))


def counted(monkeypatch, owner, name):
    calls, real = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *given: calls.append(given) or real(*given))
    return calls


def ids(events):
    return [event.id for event in events if event.id]


@pytest.mark.parametrize("starts_cut_off", [False, True])
async def test_rg4_a_client_that_is_behind_is_told_at_the_deadline(rig, starts_cut_off):
    link, readable, page = rig.links[0], asyncio.Event(), rig.links[0].page

    async def slow_page(after):
        await readable.wait()
        return await page(after)

    rig.publish(count=5)
    link.cut, link.page = starts_cut_off, slow_page
    await rig.start(0)
    feed = rig.gateways[0].feed
    async with collected(read_stream(rig.session, rig.urls[0], 1)) as behind:
        await subscribed(rig, 0)
        rig.publish(mode())
        link.cut = False
        await until(lambda: feed.sequence == 6)
        async with collected(read_stream(rig.session, rig.urls[0], 6)) as level:
            await until(lambda: len(feed.subscribers.all) == 2)
            rig.now_s = (end := rig.end) + 3.6
            assert await until(lambda: words_of(behind, end)) == ["overdue"]
            readable.set()
            rig.publish(mode())
            await until(lambda: words_of(behind, rig.end) and words_of(level, rig.end))
    assert words_of(behind, end) == ["overdue", "late"] and words_of(level, end) == []
    assert words_of(behind, rig.end) == words_of(level, rig.end) == ["record"]


async def test_rg2_so_is_one_that_is_let_in_just_after_the_window_has_ended(rig):
    rig.publish(count=5)
    rig.links[0].page = lambda _: asyncio.Future()
    await rig.start(0)
    rig.publish(mode())
    await until(lambda: rig.gateways[0].feed.sequence == 6)
    async with collected(read_stream(rig.session, rig.urls[0], 1)) as behind:
        await subscribed(rig, 0)
        rig.now_s = rig.end + 3.6
        assert await until(lambda: words_of(behind, rig.end)) == ["overdue"]


async def test_rg2_one_turn_of_the_loop_catches_up_only_a_few_clients(rig, monkeypatch):
    """Their pages come all at once, since the ledger's own queue would space them out."""
    turns, served, ready, together = Turns(), [], [], asyncio.Event()
    send = stream._send_slice

    async def send_together(*given):
        ready.append(given)
        await together.wait()
        await send(*given)

    monkeypatch.setattr(stream, "_send_slice", send_together)
    before_each_slice(monkeypatch, lambda client: served.append((turns.now, client)))
    rig.publish(count=20)
    await rig.start(0)
    async with AsyncExitStack() as exits:
        exits.callback(asyncio.create_task(turns.count()).cancel)
        streams = (collected(read_stream(rig.session, rig.urls[0], 0)) for _ in range(20))
        clients = [await exits.enter_async_context(each) for each in streams]
        await until(lambda: len(ready) >= 20)
        together.set()
        await until(lambda: all(any(each.id == 20 for each in events) for events in clients))
    assert max(Counter(turn for turn, _ in served).values()) <= 4


async def test_nx1_requests_that_come_together_are_opened_a_few_in_each_turn(rig, monkeypatch):
    """Their connections are open already, as a proxy's are, so no handshakes space them out."""
    turns, opened = Turns(), []
    monkeypatch.setattr(stream, "_takes_gzip", lambda _: bool(opened.append(turns.now)))
    await rig.start(0)
    async with AsyncExitStack() as exits:
        writers = []
        for _ in range(100):
            reader, writer = await asyncio.open_connection("127.0.0.1", rig.nodes[0].port)
            exits.callback(writer.close)
            writer.write(b"HEAD /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
            await reader.readuntil(b"\r\n\r\n")
            writers.append(writer)
        exits.callback(asyncio.create_task(turns.count()).cancel)
        for writer in writers:
            writer.write(b"GET /v1/stream HTTP/1.1\r\nHost: localhost\r\n\r\n")
        await until(lambda: len(opened) == 100)
    assert max(Counter(opened).values()) <= 32


async def test_nx1_a_crowd_shares_the_work_of_catching_up(rig, monkeypatch):
    """Its clients were cut off at different records, and ask for different forms."""
    monkeypatch.setattr(stream, "is_loopback", lambda _: False)  # so that they get gzip
    decoded = counted(monkeypatch, backlog, "decode_record")
    packed = counted(monkeypatch, subscribers, "_deflated")
    rig.publish(mode(), count=100)
    await rig.start(0)
    await rig.settled()
    async with AsyncExitStack() as exits:
        streams = (read_stream(rig.session, rig.urls[0], n, brief=n % 2) for n in range(8))
        clients = [await exits.enter_async_context(collected(each)) for each in streams]
        await until(lambda: all(100 in ids(events) for events in clients))
    assert [ids(events) for events in clients] == [list(range(n + 1, 101)) for n in range(8)]
    assert [{event.name for event in events if event.id} for events in clients[:2]] == [
        {"late", "record"},
        {"brief-late", "brief-record"},
    ]
    records = [event for (event,) in packed if b"\nid: " in event]
    assert len(decoded) == 100 and len(records) == len(set(records)) == 199


async def test_nx1_a_few_near_clients_are_finished_before_more_are_begun():
    turns, served = backlog.Backlog(), []

    async def catch_up(number, behind):
        for left in range(behind, 0, -1):
            async with turns.turn(left):
                served.append(number)

    clients = [asyncio.create_task(catch_up(n, 30 if n < 50 else 10)) for n in range(100)]
    await asyncio.sleep(0)
    for leaving in clients.pop(), clients.pop(0):  # one waits for its turn, and one has it
        leaving.cancel()
    await asyncio.gather(*clients)
    finished = list(dict.fromkeys(reversed(served)))[::-1]
    assert sorted(finished[:49]) == list(range(50, 99))
    assert len(set(served[:50])) < 20  # with equal turns, all would have been begun


async def test_nx1_a_backlog_from_the_ledger_drops_no_client_on_a_narrow_link(rig, monkeypatch):
    monkeypatch.setattr(stream, "UNDELIVERED_S", 600)
    await rig.start(0)
    feed = rig.gateways[0].feed
    async with aclosing(read_stream(rig.session, rig.urls[0])) as events:
        await anext(events)  # and it reads no more until the gateway has the whole backlog
        rig.publish(mode(shape=bytes(60_000)), count=120)
        await until(lambda: feed.sequence == 120)
        (client,) = feed.subscribers.all
        assert client.sequence < 120 and client.transport.get_write_buffer_size() < 100_000
        got = []
        while 120 not in ids(got):
            got.append(await anext(events))
        rig.publish(mode())
        while 121 not in ids(got):
            got.append(await anext(events))
    assert ids(got) == list(range(1, 122)) and not feed.subscribers.dropped


async def test_healthz_passes_only_once_the_points_are_valid(rig, monkeypatch):
    """GS5. The records come in time, but the judge is still in the past."""
    judged, take = asyncio.Event(), AlarmService._take

    async def take_later(*arguments):
        await judged.wait()
        await take(*arguments)

    monkeypatch.setattr(AlarmService, "_take", take_later)
    rig.publish(count=5)
    await rig.start(0)
    rig.publish()
    await until(lambda: rig.gateways[0].feed.sequence == 6)
    assert (await rig.get("/healthz")).status == 503
    judged.set()
    await rig.settled()
    assert (await rig.get("/healthz")).status == 200
