import asyncio
import json
import time
from contextlib import aclosing, nullcontext
from unittest.mock import Mock

import pytest
from aiohttp import ClientError, web
from aiohttp.test_utils import TestServer
from support.gateway import PATIENCE_S, Shared, mode, record, until
from support.streams import collected, subscribed

from swingwatch.errors import UserError
from swingwatch.gateway import feed, subscribers
from swingwatch.gateway.events import heartbeat, parse_events, record_event
from swingwatch.gateway.follow import Published, follow, read_stream
from swingwatch.gateway.overdue import Overdue


def ids(events):
    return [event.id for event in events if event.name == "record"]


def overdue_ends(events):
    return [json.loads(event.data)["window"]["end"] for event in events if event.name == "overdue"]


def sequences(items):
    return [item.sequence for item in items if isinstance(item, Published)]


async def test_a_new_client_gets_new_records_only(rig):
    rig.publish(count=3)
    await rig.start(0)
    async with collected(read_stream(rig.session, rig.urls[0])) as events:
        await subscribed(rig, 0)
        entry = rig.publish(mode())
        await until(lambda: ids(events))
    assert [event for event in events if event.name != "time"] == [("record", entry.body, 4, "")]


@pytest.mark.parametrize("after", [0, 290, 305])
async def test_resuming_has_no_gap_or_repeat_while_records_keep_coming(rig, after, monkeypatch):
    monkeypatch.setattr(feed, "KEPT_RECORDS", 8)
    rig.publish(count=300)
    await rig.start(0)
    rig.publish(count=10)
    async with collected(read_stream(rig.session, rig.urls[0], after)) as events:
        for _ in range(40):
            rig.publish()
            await asyncio.sleep(0.002)
        await until(lambda: 350 in ids(events))
    assert ids(events) == list(range(after + 1, 351))


async def test_a_client_that_is_ahead_of_a_lagging_gateway_gets_no_repeat(rig):
    await rig.start(0)
    rig.links[0].lagging = True
    rig.publish(count=5)
    async with collected(read_stream(rig.session, rig.urls[0], 3)) as events:
        await subscribed(rig, 0)
        rig.links[0].lagging = False
        await until(lambda: 5 in ids(events))
    assert ids(events) == [4, 5]


async def test_a_stream_with_no_records_gets_the_time_every_2_s(rig):
    """By the cluster's clock. The rig's client is more patient than the manual's 5 s."""

    def told():
        return sum(event.name == "time" for event in events)

    await rig.start(0)
    async with collected(read_stream(rig.session, rig.urls[0])) as events:
        await subscribed(rig, 0)
        await until(told)
        for _ in range(5):
            before, rig.now_s = told(), rig.now_s + 2
            await until(lambda before=before: told() > before)


async def test_a_gateway_that_starts_with_no_quorum_names_every_late_window(rig):
    rig.publish(count=2)
    last_end = rig.end
    rig.now_s = last_end + 5.6
    rig.links[0].cut = True
    await rig.start(0)
    async with collected(read_stream(rig.session, rig.urls[0], 1)) as events:
        await subscribed(rig, 0)
        rig.now_s += 6
        await until(lambda: len(overdue_ends(events)) == 4)
        rig.publish(count=4, reason="missed_deadline")
        rig.links[0].cut = False
        await until(lambda: 6 in ids(events))
    assert overdue_ends(events) == [last_end + 2, last_end + 4, last_end + 6, last_end + 8]
    assert {event.id for event in events if event.name == "overdue"} == {None}
    assert ids(events) == [2, 3, 4, 5, 6]


async def test_a_revision_or_an_ambient_record_does_not_meet_a_windows_deadline(rig):
    rig.publish()
    await rig.start(0)
    async with collected(read_stream(rig.session, rig.urls[0])) as events:
        await subscribed(rig, 0)
        rig.shared.append(record(rig.end, version=2), record(rig.end + 2, series="ambient"))
        await until(lambda: 3 in ids(events))
        rig.now_s = rig.end + 5.6
        assert await until(lambda: overdue_ends(events)) == [rig.end + 2]


async def test_a_client_that_does_not_read_is_dropped_and_delays_nobody(rig):
    await rig.start(0)
    clients = rig.gateways[0].feed.subscribers
    _, stalled = await asyncio.open_connection("127.0.0.1", rig.nodes[0].port)
    stalled.write(b"GET /v1/stream HTTP/1.1\r\nHost: localhost\r\n\r\n")
    (client,) = await until(lambda: list(clients.all))
    async with collected(read_stream(rig.session, rig.urls[0])) as events:
        await until(lambda: len(clients.all) == 2)
        missed = 0
        while missed < 10:  # which is well over the bound for one client
            entry = rig.publish(mode(shape=bytes(60_000)))
            await until(lambda: entry.sequence in ids(events))  # noqa: B023
            assert entry.sequence < 200
            if client in clients.all:
                assert client.transport.get_write_buffer_size() < subscribers.MOST_UNSENT_BYTES
            missed += client.fell_behind.is_set()
        await until(lambda: client not in clients.all)
        assert clients.dropped == len(clients.all) == 1
    stalled.close()


def clients_with_unsent(*sizes):
    clients = subscribers.Subscribers()
    transports = [
        Mock(**{"is_closing.return_value": False, "get_write_buffer_size.return_value": size})
        for size in sizes
    ]
    clients.all = {
        subscribers.Subscriber(each, subscribers.Framing(False), None): None for each in transports
    }
    return clients, transports


@pytest.mark.parametrize("write", ["announce", "beat"])
async def test_stalled_readers_share_one_bound(monkeypatch, write):
    monkeypatch.setattr(subscribers, "MOST_UNSENT_BYTES_IN_ALL", 100_000)
    clients, transports = clients_with_unsent(0, 60_000, 10_000, 70_000, 20_000)
    clients.publish(1, lambda _: [b"event"])
    assert [each.write.called for each in transports] == [True, False, False, False, False]
    getattr(clients, write)(b"event")
    assert [each.abort.called for each in transports] == [False, False, False, True, False]
    assert [each.write.called for each in transports] == [True, True, True, False, True]


async def test_a_client_for_which_over_256_kib_wait_is_dropped_at_the_next_heartbeat():
    clients, transports = clients_with_unsent(256 << 10, (256 << 10) + 1)
    clients.beat(b"event")
    assert [each.abort.called for each in transports] == [False, True] and clients.dropped == 1


async def test_an_http_1_0_client_gets_no_chunks(rig):
    await rig.start(0)
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.nodes[0].port)
    writer.write(b"GET /v1/stream HTTP/1.0\r\n\r\n")
    await subscribed(rig, 0)
    entry = rig.publish()
    async with asyncio.timeout(PATIENCE_S):
        await reader.readuntil(b"\n\n" + record_event(1, entry.body))
    writer.close()


async def test_an_event_that_is_cut_short_is_never_yielded():
    whole = record_event(1, b"{}") + record_event(2, b"{}")

    async def lines(length):
        for line in whole[:length].splitlines(keepends=True):
            yield line

    for length in range(len(whole) // 2, len(whole)):
        assert ids([event async for event in parse_events(lines(length))]) == [1]


async def test_follow_loses_nothing_while_gateways_die_or_are_cut_off_in_turn(rig):
    await rig.start(0, 1)
    async with collected(follow(rig.urls)) as items:

        async def publish_and_receive():
            last = rig.publish(count=3).sequence
            await until(lambda: last in sequences(items))

        await subscribed(rig, 0, 1)
        await publish_and_receive()
        rig.links[0].cut = True
        await publish_and_receive()
        await rig.stop(1)
        rig.publish(count=2)
        rig.links[0].cut = False
        await publish_and_receive()
        await rig.stop(0)
        rig.publish(count=2)
        await rig.start(1)
        await publish_and_receive()
    assert sequences(items) == list(range(1, 17))


async def test_follow_is_not_held_up_by_a_gateway_that_hangs(rig):
    held = []
    async with await asyncio.start_server(lambda _, w: held.append(w), "127.0.0.1") as paused:
        await rig.start(1)
        urls = [f"http://127.0.0.1:{paused.sockets[0].getsockname()[1]}", rig.urls[1]]
        async with collected(follow(urls, 0)) as items:
            await until(lambda: held)
            rig.publish()
            await until(lambda: items)
            assert (items[0].sequence, len(held)) == (1, 1)
        held[0].close()


@pytest.mark.slow
async def test_follow_says_overdue_itself_by_cluster_time_once_its_gateway_has_gone(rig):
    rig.end += 3600  # this machine's clock is an hour slow
    await rig.start(0)
    rig.now_s = rig.end + 3.0
    async with collected(follow(rig.urls[:1])) as items:
        await subscribed(rig, 0)
        rig.publish()
        await until(lambda: items)
        await rig.stop(0)
        notice = await until(lambda: next((i for i in items if isinstance(i, Overdue)), None))
    assert notice.reason == "no_word_from_gateways"
    assert notice.window.end in (rig.end + 2, rig.end + 4)  # the second, if it connected slowly


async def test_follow_refuses_to_resume_in_another_clusters_ledger(rig):
    await rig.start(0)
    with pytest.raises(UserError, match="has no record 7"):
        await anext(follow(rig.urls[:1], 7))


async def test_follow_stops_if_the_ledger_has_lost_a_record_that_it_gave(rig):
    await rig.start(0)
    kept, end = rig.publish(), rig.end
    head = rig.shared.head
    rig.publish(mode())
    async with aclosing(follow(rig.urls[:1], 0)) as items:
        while getattr(await anext(items), "sequence", 0) != kept.sequence + 1:
            pass
        await rig.stop(0)
        rig.shared.head, rig.shared.entries, rig.end = head, [kept], end
        rig.publish(count=3)
        await rig.start(0)
        with pytest.raises(UserError, match="has lost record 2"):
            async with asyncio.timeout(10):
                async for _ in items:
                    pass


async def test_a_record_that_cannot_be_understood_is_passed_on_and_never_looks_healthy(rig):
    await rig.start(0)
    async with collected(follow(rig.urls[:1], 0)) as items:
        odd = rig.publish(mode(kind="of a later release"))
        await rig.settled()
        assert (await rig.get("/v1/overview")).json["window"]["blind"]
        rig.publish()
        await until(lambda: 2 in sequences(items))
    assert (items[0].body, items[0].record.reason) == (odd.body, "unreadable_record")


@pytest.mark.parametrize("path", ["/v1/stream", "/v1/export.csv?from=0&to=10"])
async def test_a_client_that_leaves_before_the_headers_logs_no_error(
    rig, path, caplog, monkeypatch
):
    await rig.start(0)
    left = asyncio.Event()
    prepare = web.StreamResponse.prepare

    async def prepare_after_the_client_left(response, request):
        request.transport.abort()
        left.set()
        return await prepare(response, request)

    monkeypatch.setattr(web.StreamResponse, "prepare", prepare_after_the_client_left)
    with pytest.raises(ClientError):
        await rig.session.get(rig.urls[0] + path)
    assert left.is_set()
    assert [said.message for said in caplog.records if said.levelname == "ERROR"] == []


@pytest.mark.slow
@pytest.mark.parametrize(
    ("status", "has_streamed", "stops"),
    [
        (404, True, False),
        (429, True, False),
        (429, False, False),
        (404, False, True),
        (401, True, True),
    ],
)
async def test_gw39_follow_outlasts_a_proxy_that_is_busy_or_has_no_route(
    status, has_streamed, stops
):
    replies, body = [200] * has_streamed + [status] * 2, Shared().append(record(100)).body

    async def proxy(request):
        if (reply := replies.pop(0) if replies else 200) != 200:
            return web.Response(status=reply, text="not now")
        events = heartbeat(time.time()) + (b"" if replies else record_event(1, body, is_late=False))
        return web.Response(body=events, content_type="text/event-stream")

    app = web.Application()
    app.router.add_get("/v1/stream", proxy)
    async with TestServer(app) as server, aclosing(follow([str(server.make_url(""))], 0)) as items:
        with pytest.raises(UserError) if stops else nullcontext():
            async with asyncio.timeout(PATIENCE_S):
                assert await anext(i.body async for i in items if isinstance(i, Published)) == body
