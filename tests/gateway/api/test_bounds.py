"""What one client, or a crowd of them, can cost a gateway."""

import asyncio
import ssl
from contextlib import aclosing, suppress
from itertools import islice

import aiohttp
import pytest
import uvloop
from support.gateway import PATIENCE_S, until
from support.records import mode

from swingwatch.cluster.certificates import Authority
from swingwatch.config import NodeContext
from swingwatch.gateway.api import connections, downloads, spreadsheets
from swingwatch.gateway.delivery import drop_if_undelivered
from swingwatch.gateway.follow import open_session, read_stream
from swingwatch.gateway.tokens import add_token, revoke_token
from swingwatch.ledger.chain import Unavailable

PATIENT = aiohttp.ClientTimeout(total=2 * PATIENCE_S)


def use_tls(rig):
    rig.config.gateway.tls_certificate = "certificates/cluster/gateway-0.pem"
    rig.config.gateway.tls_key = "certificates/cluster/gateway-0.key"
    return rig.urls[0].replace("http", "https"), rig.root / "certificates/cluster/authority.pem"


async def send(rig, content):
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.nodes[0].port)
    writer.write(content)
    return reader, writer


async def read_to_the_end(reader):
    content = b""
    async with asyncio.timeout(PATIENCE_S):
        with suppress(ConnectionError):
            while more := await reader.read(1 << 16):
                content += more
    return content


async def test_a_request_with_endless_headers_is_cut_off(rig, monkeypatch):
    monkeypatch.setattr(connections, "STRANGER_S", 1e6)
    await rig.start(0)
    headers = b"".join(b"X-%d: %s\r\n" % (number, b"a" * 8000) for number in range(100))
    reader, writer = await send(rig, b"GET /healthz HTTP/1.1\r\n" + headers)
    assert await read_to_the_end(reader) == b""
    writer.close()


async def test_strangers_have_few_places_and_put_out_no_client_that_is_served(rig, monkeypatch):
    for name, value in {"MOST_STRANGERS": 4, "STRANGER_S": 1e6, "SAFE_S": 0.1}.items():
        monkeypatch.setattr(connections, name, value)
    url, authority = use_tls(rig)
    session = open_session(add_token(rig.root, "desk", "viewer"), authority)
    await rig.start(0)
    async with session, aclosing(read_stream(session, url)) as events:
        await anext(events)
        strangers = [await send(rig, b"\x16") for _ in range(12)]  # they finish no handshake
        ends = asyncio.as_completed([read_to_the_end(reader) for reader, _ in strangers])
        assert [await end for end in islice(ends, 8)] == [b""] * 8
        rig.publish()
        while (await anext(events)).id != 1:
            pass
        async with session.get(f"{url}/v1/windows/latest") as response:
            assert response.status == 200
    for _, writer in strangers:
        writer.close()


@pytest.mark.parametrize("path", ["/openapi.json", "/console/main.js", "/v1/alarms"])
async def test_a_connection_with_no_token_gets_one_answer(rig, path):
    url, authority = use_tls(rig)
    await rig.start(0)
    async with open_session(None, authority) as session, session.get(url + path) as response:
        assert response.headers["Connection"] == "close"
        assert await response.read()


@pytest.mark.parametrize(("sent", "source"), [(b"", "127.0.0.1"), (b"G", "127.0.0.2")])
async def test_a_host_that_floods_the_port_keeps_no_client_out(rig, monkeypatch, sent, source):
    bounds = {"MOST_CONNECTIONS": 12, "MOST_STRANGERS": 4, "STRANGER_S": 1e6, "SAFE_S": 1e6}
    for name, value in bounds.items():
        monkeypatch.setattr(connections, name, value)
    await rig.start(0)
    port, flood = rig.nodes[0].port, []
    for _ in range(30):
        flood.append((await asyncio.open_connection("127.0.0.1", port, local_addr=(source, 0)))[1])
        flood[-1].write(sent)
    assert (await rig.get("/v1/cluster")).status == 200
    for writer in flood:
        writer.close()


@pytest.mark.slow
@pytest.mark.parametrize("path", ["/v1/alarms", "/v1/windows/{}"])
async def test_a_crowd_shares_its_reads_of_a_far_ledger(rig, path):
    rig.publish()
    await rig.start(0)
    await rig.settled()
    trips = []

    async def travel():
        trips.append(None)
        await asyncio.sleep(0.2)

    rig.links[0]._travel = travel
    asked = (rig.get(path.format(rig.end), timeout=PATIENT) for _ in range(400))
    assert {answer.status for answer in await asyncio.gather(*asked)} == {200}
    assert len(trips) < 400 / 8


async def test_silent_connections_leave_descriptors_for_other_clients(rig, monkeypatch):
    monkeypatch.setattr(connections, "STRANGER_S", 1e6)
    with monkeypatch.context() as at_its_start:
        at_its_start.setattr("resource.getrlimit", lambda _: (20, 20))
        await rig.start(0)
    silent = [await send(rig, b"") for _ in range(30)]
    assert await read_to_the_end(silent[0][0]) == b""
    for _, writer in silent:
        writer.close()


async def test_an_areas_certificate_does_not_pass_for_a_gateways(rig):
    url, authority = use_tls(rig)
    files = NodeContext(rig.root, rig.config, "area-0").credentials()
    settings = rig.config.gateway
    settings.tls_certificate, settings.tls_key = str(files.certificate), str(files.key)

    async def is_refused(session):
        await rig.start(0)
        async with session:
            with pytest.raises(aiohttp.ClientConnectorCertificateError):
                await session.get(f"{url}/healthz")
        await rig.stop(0)

    any_client = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=authority))
    await is_refused(aiohttp.ClientSession(connector=any_client))
    signer = Authority.open(rig.root, "cluster")
    signer.issue("area-0", "127.0.0.1", files, signer.span)  # as 0.5.0 did
    await is_refused(open_session(None, authority))


async def test_a_kept_connection_serves_any_number_of_requests(rig):
    await rig.start(0)
    request = b"GET /healthz HTTP/1.1\r\nHost: localhost\r\nCookie: %s\r\n\r\n" % (b"a" * 4000)
    reader, writer = await send(rig, b"")
    for _ in range(30):
        writer.write(request)
        await reader.readuntil(b'"recorded":false}')
    writer.close()


async def test_long_answers_that_nobody_reads_share_one_bound(rig, monkeypatch):
    monkeypatch.setattr(connections, "MOST_HELD_BYTES", 30 << 20)
    rig.publish(mode(shape=bytes(200_000)), count=50)  # 13 MB, more than the kernel takes
    await rig.start(0)
    path = f"/v1/windows?from=0&to={rig.end}"
    stalled = []
    for _ in range(3):
        stalled.append(await send(rig, f"GET {path} HTTP/1.0\r\n\r\n".encode()))
        await stalled[-1][0].readuntil(b"\r\n\r\n")
    whole = (await rig.get(path, timeout=PATIENT)).body
    assert len(await read_to_the_end(stalled[0][0])) < len(whole)
    assert await read_to_the_end(stalled[2][0]) == whole
    for _, writer in stalled:
        writer.close()


@pytest.mark.parametrize(("path", "most"), [("/v1/windows/{}", 8), ("/v1/windows/latest", 1)])
async def test_a_crowd_of_lookups_makes_few_reads_of_the_ledger_at_once(rig, path, most):
    rig.publish(count=100)
    await rig.start(0)
    get, reading, counts = rig.links[0].get, set(), []

    async def slow_get(*arguments):
        reading.add(task := asyncio.current_task())
        counts.append(len(reading))
        await asyncio.sleep(0.02)
        reading.remove(task)
        return await get(*arguments)

    rig.links[0].get = slow_get
    asked = (rig.get(path.format(rig.end - 2 * back), timeout=PATIENT) for back in range(100))
    assert {answer.status for answer in await asyncio.gather(*asked)} == {200}
    assert max(counts) <= most


async def test_only_a_few_requests_for_waveforms_hold_their_samples_at_once(rig):
    under_way, counts = set(), []

    def runs_of(area, from_s, to_s):
        request, place_s = divmod(to_s, 1000)
        (under_way.add if place_s < 120 else under_way.discard)(request)
        counts.append(len(under_way))
        return []

    rig.stores.runs_of = runs_of
    await rig.start(0)
    paths = [f"/v1/areas/0/waveforms?from={1000 * n}&to={1000 * n + 120}" for n in range(1, 41)]
    answers = await asyncio.gather(*(rig.get(path, timeout=PATIENT) for path in paths))
    assert {answer.status for answer in answers} == {200}
    assert max(counts) <= 4


@pytest.mark.slow
@pytest.mark.parametrize("path", ["/v1/stream?after=0", "/v1/export.csv?from=0&to=99"])
async def test_a_revoked_token_loses_what_it_is_still_reading(rig, path, monkeypatch):
    async def endless(*_):
        while True:
            yield b"row\n"
            await asyncio.sleep(0.01)

    monkeypatch.setattr(spreadsheets, "_record_chunks", endless)
    url, authority = use_tls(rig)
    token = add_token(rig.root, "contractor", "viewer")
    rig.links[0].cut = True  # so the stream never catches up
    await rig.start(0)
    session = open_session(token, authority)
    async with session, session.get(url + path, timeout=PATIENT) as response:
        revoke_token(rig.root, "contractor")
        with pytest.raises(aiohttp.ClientPayloadError):
            await asyncio.wait_for(response.read(), PATIENCE_S)


@pytest.mark.parametrize(("ending", "status"), [("whole", 200), ("fails", 503), ("long", 505)])
async def test_a_download_over_http_1_0_has_its_length_or_is_refused(
    rig, monkeypatch, ending, status
):
    async def rows(*_):
        yield b"one\n"
        if ending == "fails":
            raise Unavailable("cut off")
        yield b"two\n" * (100 if ending == "long" else 1)

    monkeypatch.setattr(spreadsheets, "_record_chunks", rows)
    monkeypatch.setattr(downloads, "MOST_SPOOLED_BYTES", 100, raising=False)
    await rig.start(0)
    reader, writer = await send(rig, b"GET /v1/export.csv?from=0&to=99 HTTP/1.0\r\n\r\n")
    head, body = (await read_to_the_end(reader)).split(b"\r\n\r\n")
    writer.close()
    assert int(head.split()[1]) == status
    assert b"Content-Length: %d\r\n" % len(body) in head + b"\r\n"
    assert (body == b"one\ntwo\n") == (ending == "whole")


async def test_a_gateway_stops_although_a_part_fails_as_it_is_cancelled(rig, monkeypatch):
    runs = []

    async def fails_when_cancelled(_):
        runs.append(None)
        try:
            await asyncio.Future()
        except asyncio.CancelledError:
            if len(runs) == 1:
                raise ValueError("as a task group does") from None
            raise

    monkeypatch.setattr("swingwatch.gateway.service.Digest.run", fails_when_cancelled)
    await rig.start(0)
    await until(lambda: runs)
    stopping = asyncio.create_task(rig.stop(0))
    await until(lambda: stopping.done() or len(runs) > 1)
    assert len(runs) == 1


def test_a_closed_connection_is_given_no_time_limit():
    """uvloop raises ValueError for an option of a socket that it has closed."""

    async def close_and_limit():
        async with await asyncio.start_server(lambda *_: None, "127.0.0.1") as server:
            _, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
            writer.get_extra_info("socket")
            writer.close()
            await writer.wait_closed()
            drop_if_undelivered(writer.transport, 3)
            return writer.transport.is_closing()

    assert uvloop.run(close_and_limit())


async def test_a_part_starts_again_after_one_of_its_own_tasks_has_failed(rig, monkeypatch):
    runs = []

    async def fail():
        raise ValueError("as a bug does")

    async def fails_in_a_group(_):
        runs.append(None)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(fail())

    monkeypatch.setattr("swingwatch.gateway.service.RESTART_AFTER_S", 0.01)
    monkeypatch.setattr("swingwatch.gateway.service.Digest.run", fails_in_a_group)
    await rig.start(0)
    await until(lambda: len(runs) > 2)


async def test_cl30_streams_leave_connections_for_other_requests(rig, monkeypatch):
    monkeypatch.setattr(connections, "MOST_CONNECTIONS", 12)
    await rig.start(0)
    clients, statuses = [], []
    for _ in range(20):
        clients.append(await send(rig, b"GET /v1/stream HTTP/1.1\r\nHost: localhost\r\n\r\n"))
        with suppress(ConnectionError):
            statuses.append((await clients[-1][0].readline())[9:12])
    assert statuses == [b"200"] * 6 + [b"503"] * 14
    assert (await rig.get("/v1/alarms")).status == 200
    for _, writer in clients:
        writer.close()


async def test_pc27_a_stream_beyond_the_ledger_gets_no_record_and_ends_once_that_is_known(rig):
    rig.publish(count=3)
    await rig.start(0)
    rig.links[0].cut = True
    reader, writer = await send(rig, b"GET /v1/stream?after=99 HTTP/1.1\r\nHost: localhost\r\n\r\n")
    rig.now_s += 6
    await reader.readuntil(b"event: overdue")
    rig.publish(count=3)
    rig.links[0].cut = False
    assert b"id: " not in await read_to_the_end(reader)
    assert (await rig.get("/v1/stream?after=99")).status == 409
    writer.close()


async def test_a_crowd_gets_in_newest_first_and_those_that_left_cost_no_handshake(rig, monkeypatch):
    monkeypatch.setattr(connections.Connections, "_make_room", lambda *_: is_open)
    is_open, loop, greeted = False, asyncio.get_running_loop(), []

    async def shake_hands(_, accepted, ssl):
        greeted.append(accepted.recv(1))
        accepted.close()
        raise ConnectionResetError

    monkeypatch.setattr(loop, "connect_accepted_socket", shake_hands)
    use_tls(rig)
    await rig.start(0)
    writers = []
    for name in b"a", b"b", b"c", b"d":
        writers.append((await send(rig, name))[1])
        await asyncio.sleep(0.05)
    writers[2].close()
    await writers[2].wait_closed()
    is_open = True
    await until(lambda: b"a" in greeted)
    assert greeted == [b"d", b"b", b"a"]
    for writer in writers:
        writer.close()
