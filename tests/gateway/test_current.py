"""Nothing old is served as current: after a revision, a restart, a pause or a slow link."""

import asyncio
import math
import socket
import struct
import time
from contextlib import aclosing, asynccontextmanager, closing
from types import SimpleNamespace

import pytest
from aiohttp import web
from support.gateway import is_listening, until
from support.records import mode, notice, record
from support.streams import collected, subscribed

from swingwatch.config import C37Output
from swingwatch.events.lines import outline
from swingwatch.gateway import clock, feed
from swingwatch.gateway.events import heartbeat, record_event
from swingwatch.gateway.follow import Late, Published, follow, read_stream
from swingwatch.gateway.outputs.c37 import ResultFrames, ResultServer
from swingwatch.gateway.outputs.points import Snapshot
from swingwatch.ledger.chain import Head, plan_append
from swingwatch.net.addresses import free_port
from swingwatch.phasor.codec.framing import Command, body_of, encode_command
from swingwatch.protocol.timing import latest_end


async def land_late(rig):
    rig.publish()
    await rig.start(0)
    await rig.settled()
    rig.end += 2
    rig.now_s = rig.end + 4.5
    rig.shared.append(record(rig.end, mode()))
    await rig.settled()


async def test_a_revision_does_not_make_a_late_estimate_current(rig):
    await land_late(rig)
    rig.shared.append(record(rig.end, mode(), notice(), version=2))
    await until(lambda: rig.gateways[0].recent.newest["window"].version == 2)
    assert (await rig.get("/v1/windows/latest")).json["reason"] == "late"
    assert (await rig.get("/healthz")).status == 503
    assert rig.gateways[0].current("window") is None
    assert b"swingwatch_mode_damping_pct{" not in (await rig.get("/metrics")).body
    assert "Late-Age" in (await rig.get(f"/v1/windows/{rig.end}")).headers


async def test_a_restart_keeps_the_age_of_a_late_estimate(rig):
    await land_late(rig)
    await rig.gateways[0].database.run(lambda _: None)  # what it was writing is written
    await rig.stop(0)
    rig.now_s += 60
    await rig.start(0)
    await rig.settled()
    async with asyncio.timeout(10):
        while "Late-Age" not in (headers := (await rig.get(f"/v1/windows/{rig.end}")).headers):
            await asyncio.sleep(0.05)
    assert float(headers["Late-Age"]) == pytest.approx(4.5, abs=0.1)


async def test_an_ambient_estimate_is_not_current_once_the_samples_have_stopped(rig):
    await rig.start(0)
    rig.publish()
    rig.shared.append(record(rig.end, mode(), series="ambient"))
    await until(lambda: rig.gateways[0].current("ambient"))
    rig.publish(reason="too_few_areas")
    await rig.settled()
    assert rig.gateways[0].current("ambient") is None
    assert (await rig.get("/v1/windows/latest?series=ambient")).status == 503


async def test_an_estimate_that_was_labelled_before_a_pause_is_sent_as_late(rig, monkeypatch):
    label, pauses_s = feed.record_event, [10]

    def label_and_then_pause(*arguments, **options):
        rig.now_s += pauses_s.pop() if pauses_s else 0
        return label(*arguments, **options)

    rig.publish(mode())
    await rig.start(0)
    monkeypatch.setattr(feed, "record_event", label_and_then_pause)
    async with aclosing(read_stream(rig.session, rig.urls[0])) as events:
        await anext(events)
        rig.publish(mode())
        while (event := await anext(events)).id is None:
            pass
    assert event.name == "late"


@asynccontextmanager
async def c37_server(now_s):
    def snapshot():
        return Snapshot(record(latest_end(now_s()), mode()), None, [])

    output = C37Output(port=free_port(), rate=60)
    server = ResultServer(output, [], now_s, snapshot)
    task = asyncio.create_task(server.run("127.0.0.1"))
    try:
        await until(lambda: is_listening(output.port))
        yield server, output.port
    finally:
        task.cancel()
        await asyncio.wait([task])


async def test_a_frame_that_was_made_before_a_pause_is_not_sent_after_it():
    paused_s = 0
    async with c37_server(lambda: time.time() + paused_s) as (server, port):
        make = server.frames.frame

        def make_and_then_pause(*arguments):
            nonlocal paused_s
            frame, paused_s = make(*arguments), 1000
            return frame

        server.frames.frame = make_and_then_pause
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(encode_command(1, Command.START))
        (second,) = struct.unpack_from(">I", await reader.readexactly(10), 6)
        writer.close()
    assert second > time.time() + 900


@pytest.mark.slow
async def test_frames_do_not_wait_for_a_receiver_that_takes_nothing():
    """To the gateway, a cut link looks the same. What waits would be delivered afterwards."""
    async with c37_server(time.time) as (server, port):
        with socket.socket() as receiver:
            receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
            receiver.connect(("127.0.0.1", port))
            receiver.sendall(encode_command(1, Command.START))
            await until(lambda: any(client.started for client in server.clients))
            await until(lambda: not any(client.started for client in server.clients))


def test_the_c37_output_and_the_terminal_give_the_gravest_swing_of_a_revision():
    first, added = notice("poorly_damped", 0.3, 2), notice("growing", 0.3, 60)
    revised = record(1_800_000_000, first, added, version=2)
    frame = ResultFrames(C37Output(), []).frame(18_000_000_000, Snapshot(revised, None, []))
    *_, amplitude_mhz = struct.unpack_from(">H4f", body_of(frame), struct.calcsize(">H4fH"))
    assert amplitude_mhz == 60
    assert "growing" in outline(revised, 100)


async def test_a_resumed_follow_gives_nothing_old_as_current(rig):
    rig.publish(mode())
    rig.shared.append(record(rig.end, mode(), series="ambient"), record(rig.end, mode(), version=2))
    rig.publish(mode(), count=20)
    await rig.start(0)
    async with collected(follow(rig.urls[:1], 0)) as items:
        await until(lambda: len(items) >= 23)
    assert [type(each) for each in items[:21]] == [Late, Late, Published, *[Late] * 18]
    assert (items[1].series, items[2].is_current) == ("ambient", False)


@pytest.mark.slow
async def test_follow_does_not_take_its_time_from_heartbeats_that_lag():
    """All that follows a stream's first heartbeat is 10 s old, as behind a full tunnel."""

    async def lagging(request):
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await response.prepare(request)
        await response.write(heartbeat(time.time()))
        for _ in range(6):
            await asyncio.sleep(1.05)
            await response.write(heartbeat(time.time() - 10))
        old = plan_append(Head(), [record(latest_end(time.time() - 10), mode())], b"")
        await response.write(record_event(1, old.entries[0].body))
        await asyncio.Future()

    (app := web.Application()).router.add_get("/v1/stream", lagging)
    await (runner := web.AppRunner(app, handler_cancellation=True)).setup()
    await web.TCPSite(runner, "127.0.0.1", port := free_port()).start()
    async with collected(follow([f"http://127.0.0.1:{port}"])) as items:
        got = await until(lambda: [each for each in items if isinstance(each, Published | Late)])
    await runner.cleanup()
    assert isinstance(got[0], Late)
    assert got[0].age_s >= 10


@pytest.mark.parametrize("wall_ahead_s", [0, -2, 3600, -3600])
def test_a_slow_first_heartbeat_never_makes_the_time_too_early(monkeypatch, wall_ahead_s):
    """It was asked for at 996.9, sent at 997 and heard at 1000."""
    clocks = SimpleNamespace(monotonic=lambda: 50.0, time=lambda: 1000.0 + wall_ahead_s)
    monkeypatch.setattr(clock, "time", clocks)
    known = clock.ClusterClock()
    known.report("a", 997.0, 997.0 - 46.9)
    assert (known.now_s(), known.doubt_s) == pytest.approx((1000.1, 3.1))
    known.report("a", 900.0, 900.0 - 50.0)  # the gateway's own clock has been corrected
    assert known.now_s() == pytest.approx(900)


def test_a_slow_round_trip_does_not_undo_a_quick_one(monkeypatch):
    """This machine's clock is 3 s slow, which the slow round trip cannot rule out."""
    clocks = SimpleNamespace(monotonic=lambda: 50.0, time=lambda: 997.0)
    monkeypatch.setattr(clock, "time", clocks)
    known = clock.ClusterClock()
    known.report("a", 1000.0, 1000.0 - 49.9)
    known.report("a", 994.0, 994.0 - 44.0)
    assert known.now_s() == pytest.approx(1000)


def test_the_time_does_not_sink_on_a_link_that_lags_for_hours(monkeypatch):
    elapsed_s = 0.0
    clocks = SimpleNamespace(monotonic=lambda: elapsed_s, time=lambda: 1000 + elapsed_s)
    monkeypatch.setattr(clock, "time", clocks)
    known = clock.ClusterClock()
    known.report("a", 1000.0, 1000.0)
    for elapsed_s in range(10, 20_000, 10):
        known.report("a", 994.0 + elapsed_s, math.inf)
        known.report("a", 994.0 + elapsed_s, 1000.01)
    assert known.now_s() == pytest.approx(1000 + elapsed_s, abs=0.02)


@pytest.mark.slow
async def test_follow_gets_what_it_called_overdue_while_its_first_request_was_held_up(
    rig, monkeypatch
):
    rig.publish(count=5)  # the first closes after the client has started
    await rig.start(0)
    released = asyncio.Event()

    async def held_up(*arguments):
        await released.wait()
        async with aclosing(read_stream(*arguments)) as events:
            async for event in events:
                yield event

    monkeypatch.setattr("swingwatch.gateway.follow.read_stream", held_up)
    async with collected(follow(rig.urls[:1])) as items:
        end = (await until(lambda: items))[0].window.end
        rig.publish(count=30)
        await rig.settled()
        rig.now_s = time.time()  # or the client's clock would be a minute slow
        released.set()
        got = await until(lambda: [each for each in items if isinstance(each, Published)])
    assert got[0].record.window.end == end


async def test_follow_misses_no_record_if_it_loses_its_gateway_before_the_first(rig):
    rig.publish(count=5)
    await rig.start(0)
    async with collected(follow(rig.urls[:1])) as items:
        await subscribed(rig, 0)
        await asyncio.sleep(0.2)
        await rig.stop(0)
        missed = rig.publish()
        await rig.start(0)
        await until(lambda: any(getattr(each, "body", None) == missed.body for each in items))


async def test_a_client_of_a_gateway_that_started_cut_off_misses_no_record(rig):
    rig.publish(count=10)
    rig.links[0].cut = True
    await rig.start(0)
    async with collected(read_stream(rig.session, rig.urls[0])) as events:
        await subscribed(rig, 0)
        rig.publish(count=5)
        rig.links[0].cut = False
        await rig.settled()
        rig.publish()
        await until(lambda: any(event.id == 16 for event in events))
    assert [event.id for event in events if event.id] == list(range(8, 17))


async def test_a_stream_beyond_a_slow_ledger_is_ended(rig):
    rig.publish(count=3)
    await rig.start(0)
    rig.links[0].cut = True
    _, writer = await asyncio.open_connection("127.0.0.1", rig.nodes[0].port)
    writer.write(b"GET /v1/stream?after=5000 HTTP/1.0\r\n\r\n")
    await subscribed(rig, 0)
    rig.links[0].cut = False
    await until(lambda: not rig.gateways[0].feed.subscribers.all)
    writer.close()


@pytest.mark.slow
@pytest.mark.parametrize("clock_ahead_s", [0, 60, -3600])
async def test_follow_begins_with_its_first_window_if_no_gateway_answered_at_first(
    rig, monkeypatch, clock_ahead_s
):
    """It starts a second after a window has ended."""
    rig.publish(count=21)
    await rig.start(0)
    await rig.settled()
    rig.now_s, steady_s = rig.end + 1.0, time.monotonic()
    clocks = SimpleNamespace(monotonic=lambda: steady_s, time=lambda: rig.now_s + clock_ahead_s)
    for module in ("follow", "clock"):
        monkeypatch.setattr(f"swingwatch.gateway.{module}.time", clocks)
    released = asyncio.Event()

    async def refused_at_first(*arguments):
        if not released.is_set():
            raise ConnectionRefusedError
        async with aclosing(read_stream(*arguments)) as events:
            async for event in events:
                yield event

    monkeypatch.setattr("swingwatch.gateway.follow.read_stream", refused_at_first)
    owed_end = rig.end + 2
    async with collected(follow(rig.urls[:1])) as items:
        await asyncio.sleep(0.1)
        waited = 3 if clock_ahead_s else 1  # long enough to call one overdue, or not
        rig.publish(count=waited)
        rig.now_s, steady_s = rig.end + 1.0, steady_s + 2 * waited
        await rig.settled()
        await asyncio.sleep(0.3)
        released.set()
        await subscribed(rig, 0)
        rig.publish()
        got = await until(lambda: [each for each in items if isinstance(each, Published)])
    assert got[0].record.window.end == owed_end


@pytest.mark.slow
async def test_the_time_that_a_connection_takes_does_not_age_the_records(rig):
    async def slow_to_connect(reader, writer):
        await asyncio.sleep(2)
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", rig.nodes[0].port)
        await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))

    async def pipe(reader, writer):
        with closing(writer):
            while chunk := await reader.read(1 << 16):
                writer.write(chunk)

    rig.publish(count=5)
    await rig.start(0)
    await rig.settled()
    relay = await asyncio.start_server(slow_to_connect, "127.0.0.1", port := free_port())
    rig.now_s = rig.end + 4.2  # the next window's estimate will be 2.2 s old
    with closing(relay):
        async with collected(follow([f"http://127.0.0.1:{port}"], 5)) as items:
            await subscribed(rig, 0)
            rig.publish(mode())
            got = await until(lambda: [e for e in items if isinstance(e, Published | Late)])
    assert isinstance(got[0], Published)
