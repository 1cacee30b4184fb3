"""Times a real gateway over a long ledger: its queries, and its stream to many clients."""

import argparse
import asyncio
import json
import random
import time
from collections.abc import Callable
from contextlib import aclosing, suppress
from functools import partial
from pathlib import Path

import aiohttp
import psutil
from prometheus_client.parser import text_string_to_metric_families

from bench.delay.audience import OpenSession, listening
from bench.ledger_rig import LedgerRig, open_ledger_rig, spread
from bench.past import PATH, Past
from bench.publisher import Publisher
from swingwatch.arrays import STEP_S
from swingwatch.config import save_config
from swingwatch.config.control_room import FlowPath, PathTerminal
from swingwatch.errors import UserError
from swingwatch.gateway.follow import open_session, read_stream
from swingwatch.gateway.tokens import add_token
from swingwatch.ledger.client import Ledger
from swingwatch.net.addresses import free_port

ASKED = 20
SETTLE_S, SETTLE_A_CLIENT_S = 8, 0.01
READY_S = 600
PATIENT = aiohttp.ClientTimeout(total=READY_S)
PLAIN_PATHS = (
    *("/v1/windows/latest", "/v1/overview", "/v1/swings", "/v1/modes", "/v1/trend?seconds=3600"),
    *("/v1/areas", "/v1/areas/0/exclusions", "/v1/events", "/v1/events?order=newest&limit=50"),
    *("/v1/events?only=confirmed&kinds=growing", "/v1/baselines?days=1", "/v1/baselines?days=30"),
    *("/v1/baselines.csv?days=30", f"/v1/flows?path={PATH}", f"/v1/flows?path={PATH}&days=366"),
    *("/v1/alarms", "/v1/alarms/log", "/v1/alarms/log.csv", "/v1/cluster", "/v1/cluster/changes"),
    *("/metrics", "/healthz", "/openapi.json"),
)

Queries = dict[str, tuple[int, Callable[[], str]]]  # by name: how often to ask, and for what


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--days", type=int, default=365, help="of history, or 0 for the stream alone; default: 365")
    add("--areas", type=int, default=400, help="sets each record's size; default: 400")
    add("--clients", type=int, default=1000, help="on the one gateway; default: 1000")
    add("--windows", type=int, default=50, help="streamed to them; default: 50")
    add("--brief", action="store_true", help="they ask for records without shapes and lists")
    add("--tls", action="store_true", help="serve with TLS and a token, as on a network")


def run(options: argparse.Namespace) -> None:
    if min(options.days + 1, options.areas, options.clients, options.windows) < 1:
        raise UserError("every count must be at least 1")
    asyncio.run(_measure(options))


async def _measure(options: argparse.Namespace) -> None:
    async with open_ledger_rig() as rig, Ledger(rig.context("coordinator-0")) as ledger:
        node = rig.config.named("gateway-0")
        node.port = free_port()
        terminals = [PathTerminal(area=0, terminal="line")]
        rig.config.gateway.paths = [FlowPath(name=PATH, terminals=terminals)]
        connect = partial(open_session, *(secure(rig) if options.tls else ()))
        save_config(rig.root, rig.config)
        await ledger.claim(await ledger.head())
        if past := options.days and Past(options.days, options.areas):
            await past.install(rig, ledger)
        publisher = Publisher(ledger, await ledger.head(), options.areas, 0)
        await publisher.catch_up()
        publishing = asyncio.create_task(publisher.keep_up())
        url = f"{'https' if options.tls else 'http'}://{node.host}:{node.port}"
        async with connect() as session:
            rig.start(node.name)
            gateway = psutil.Process(rig.processes[node.name].pid)
            await _time_start(session, url, gateway)
            if past:
                await _time_queries(session, url, _queries(past))
                await _time_resume(session, url, past.whole[-1])
            await _time_stream(session, connect, url, publisher, gateway, options)
        memory = gateway.memory_info()
        print(f"gateway's memory: {memory.rss >> 20} MiB")
        publishing.cancel()


def secure(rig: LedgerRig) -> tuple[str, Path]:
    """Returns a token, and the authority to trust."""
    settings, own = rig.config.gateway, "certificates/cluster/gateway-0"
    settings.tls_certificate, settings.tls_key = f"{own}.pem", f"{own}.key"
    return add_token(rig.root, "bench", "viewer"), rig.context("gateway-0").credentials().authority


async def _get(session: aiohttp.ClientSession, url: str) -> bytes:
    async with session.get(url, raise_for_status=True, timeout=PATIENT) as response:
        return await response.read()


async def _time_start(session: aiohttp.ClientSession, url: str, gateway: psutil.Process) -> None:
    stages: dict[str, tuple[str, Callable[[dict[str, object]], object]]] = {
        "a current console": ("/v1/overview", lambda answer: answer["window"]),
        "all events": ("/v1/events?limit=1", lambda answer: not answer["lacking"]),
        "all baselines": ("/v1/baselines", lambda answer: not answer["lacking"]),
    }
    started_s = time.monotonic()
    for stage, (path, is_ready) in stages.items():
        while True:
            with suppress(aiohttp.ClientError):
                if is_ready(json.loads(await _get(session, url + path))):
                    break
            if time.monotonic() - started_s > READY_S:
                raise UserError(f"the gateway did not have {stage} within {READY_S} s")
            await asyncio.sleep(0.2)
        took = f"{time.monotonic() - started_s:.1f} s, CPU {sum(gateway.cpu_times()[:2]):.1f} s"
        print(f"from an empty disk to {stage}: {took}", flush=True)


def _queries(past: Past) -> Queries:
    chance = random.Random(0)

    def end() -> int:
        return past.end_of(chance.choice(chance.choice(past.whole)[2000:-4000]))

    def span(windows: int) -> str:
        return f"from={(start := end())}&to={start + STEP_S * (windows - 1)}"

    def event() -> str:
        at = end()
        return next(e.id for e in past.events_between(at, at + 3600) if e.confirmed)

    return {
        "any window": (ASKED, lambda: f"/v1/windows/{end()}"),
        "500 windows": (ASKED, lambda: f"/v1/windows?{span(500)}&limit=500"),
        "500 ambient records": (
            ASKED,
            lambda: f"/v1/windows?{span(2000)}&limit=500&series=ambient",
        ),
        "an hour as CSV": (ASKED, lambda: f"/v1/export.csv?{span(1800)}"),
        "a day's events": (ASKED, lambda: f"/v1/events?{span(43_200)}"),
        "an event and its alarms": (ASKED, lambda: f"/v1/events/{event()}"),
        "an event's report": (3, lambda: f"/v1/events/{event()}/report"),
        "a day's report": (3, lambda: "/v1/report"),
    } | {path: (ASKED, partial(str, path)) for path in PLAIN_PATHS}


async def _timed(session: aiohttp.ClientSession, url: str) -> float:
    started_s = time.perf_counter()
    await _get(session, url)
    return time.perf_counter() - started_s


async def _time_queries(session: aiohttp.ClientSession, url: str, queries: Queries) -> None:
    """Meanwhile a probe finds the longest that the gateway would have kept a record waiting."""

    async def probe() -> None:
        while True:
            waits_s.append(await _timed(session, f"{url}/openapi.json"))
            await asyncio.sleep(0.005)

    probing, waits_s = asyncio.create_task(probe()), list[float]()
    for name, (count, path) in queries.items():
        waits_s.clear()
        took_s = [await _timed(session, url + path()) for _ in range(count)]
        await asyncio.sleep(0.05)
        print(f"{name}: {spread(took_s)}; others waited {1000 * max(waits_s):.0f} ms", flush=True)
    probing.cancel()


async def _time_resume(session: aiohttp.ClientSession, url: str, records: range) -> None:
    started_s, expected = time.perf_counter(), records[0]
    async with aclosing(read_stream(session, url, expected - 1)) as events:
        async for event in events:
            if event.id is not None:
                if event.id != expected:
                    raise UserError(f"the stream gave record {event.id} for {expected}")
                if (expected := expected + 1) > records[-1]:
                    break
    print(f"resuming a stream: {len(records) / (time.perf_counter() - started_s):.0f} records/s")


async def metric(session: aiohttp.ClientSession, url: str, ending: str) -> float:
    families = text_string_to_metric_families((await _get(session, f"{url}/metrics")).decode())
    return next(each.samples[0].value for each in families if each.name.endswith(ending))


async def _time_stream(
    session: aiohttp.ClientSession,
    connect: OpenSession,
    url: str,
    publisher: Publisher,
    gateway: psutil.Process,
    options: argparse.Namespace,
) -> None:
    from_s = time.time() + SETTLE_S + options.clients * SETTLE_A_CLIENT_S
    until_s = from_s + STEP_S * options.windows
    writing_s = []
    clients, started_s = [[url]] * options.clients, time.time()
    with listening(clients, until_s + STEP_S, options.brief, connect) as deliveries:
        used_s, subscribed = sum(gateway.cpu_times()[:2]), 0.0
        while subscribed < options.clients and time.time() < from_s:
            await asyncio.sleep(0.5)
            subscribed = await metric(session, url, "subscribers")
        took = f"{time.time() - started_s:.1f} s, CPU {sum(gateway.cpu_times()[:2]) - used_s:.1f} s"
        print(f"{subscribed:.0f} clients got in: {took}", flush=True)
        await asyncio.sleep(from_s - time.time())
        gateway.cpu_percent()
        while time.time() < until_s:
            await asyncio.sleep(STEP_S - (time.time() - 1.5) % STEP_S)
            writing_s.append(await metric(session, url, "fan_out_seconds"))
        cores = gateway.cpu_percent() / 100
    timed = {at: at_s for at, at_s in publisher.appended_s.items() if from_s < at_s < until_s}
    for sequence in timed:
        if deliveries[sequence].clients != options.clients or len(deliveries[sequence].bodies) != 1:
            raise UserError(f"record {sequence} did not reach every client alike")
    firsts_s = [deliveries[sequence].first_at_s - at_s for sequence, at_s in timed.items()]
    lasts_s = [deliveries[sequence].last_at_s - at_s for sequence, at_s in timed.items()]
    (body,) = deliveries[min(timed)].bodies
    print(f"writing {len(body)} bytes to {options.clients} clients: {spread(writing_s)}")
    print(f"from the append's start to the first client: {spread(firsts_s)}")
    print(f"from the append's start to the last client: {spread(lasts_s)}")
    print(f"the gateway meanwhile: {cores:.3f} cores")
