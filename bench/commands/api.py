"""Times a real gateway over a long ledger: its queries, and its stream to many clients."""

import argparse
import asyncio
import json
import random
import time
from collections.abc import Callable
from contextlib import aclosing, suppress
from functools import partial

import aiohttp
import psutil
from prometheus_client.parser import text_string_to_metric_families

from bench.delay.audience import listening
from bench.ledger_rig import open_ledger_rig, spread
from bench.publisher import Publisher
from swingwatch.arrays import STEP_S
from swingwatch.config import save_config
from swingwatch.errors import UserError
from swingwatch.gateway.follow import open_session, read_stream
from swingwatch.ledger.client import Ledger
from swingwatch.net.addresses import free_port

ASKED = 200
SETTLE_S = 8
PLAIN_PATHS = (
    *("/v1/overview", "/v1/swings", "/v1/modes", "/v1/areas", "/v1/areas/0/exclusions"),
    *("/v1/events?order=newest&limit=50", "/v1/baselines?days=30", "/v1/baselines.csv?days=30"),
    *("/v1/alarms", "/v1/alarms/log", "/v1/alarms/log.csv", "/v1/cluster", "/v1/cluster/changes"),
    *("/metrics", "/healthz", "/openapi.json"),
)

Queries = dict[str, tuple[int, Callable[[], str]]]  # by name: how often to ask, and for what


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--records", type=int, default=43_200, help="already in the ledger; default: a day's")
    add("--areas", type=int, default=400, help="sets each record's size; default: 400")
    add("--clients", type=int, default=1000, help="on the one gateway; default: 1000")
    add("--windows", type=int, default=50, help="streamed to them; default: 50")


def run(options: argparse.Namespace) -> None:
    if min(options.records, options.areas, options.clients, options.windows) < 1:
        raise UserError("every count must be at least 1")
    asyncio.run(_measure(options))


async def _measure(options: argparse.Namespace) -> None:
    async with open_ledger_rig() as rig, Ledger(rig.context("coordinator-0")) as ledger:
        node = rig.config.named("gateway-0")
        node.port = free_port()
        save_config(rig.root, rig.config)
        head = await ledger.claim(await ledger.head())
        publisher = Publisher(ledger, head, options.areas, options.records)
        await publisher.catch_up()
        publishing = asyncio.create_task(publisher.keep_up())
        url = f"http://{node.host}:{node.port}"
        async with open_session() as session:
            rig.start(node.name)
            await _until_current(session, url)
            await _until_events(session, url, options.records)
            queries = _queries(publisher.first_end, options.records)
            await _until_baselines(session, url, queries["any window"][1])
            await _time_queries(session, url, queries)
            await _time_resume(session, url, options.records)
            await _time_stream(session, url, publisher, options)
        memory = psutil.Process(rig.processes[node.name].pid).memory_info()
        print(f"gateway's memory: {memory.rss >> 20} MiB")
        publishing.cancel()


async def _get(session: aiohttp.ClientSession, url: str) -> bytes:
    async with session.get(url, raise_for_status=True) as response:
        return await response.read()


async def _until_current(session: aiohttp.ClientSession, url: str) -> None:
    listening_s = None
    async with asyncio.timeout(120):
        while True:
            with suppress(aiohttp.ClientError):
                overview = await _get(session, f"{url}/v1/overview")
                listening_s = listening_s or time.monotonic()
                if b'"window":null' not in overview:
                    break
            await asyncio.sleep(0.05)
    print(f"listening to a current console: {time.monotonic() - listening_s:.2f} s")


async def _until_events(session: aiohttp.ClientSession, url: str, records: int) -> None:
    started_s = time.perf_counter()
    async with asyncio.timeout(600):
        while True:
            with suppress(aiohttp.ClientResponseError):
                await _get(session, f"{url}/v1/events?limit=1")
                break
    rate = records / (time.perf_counter() - started_s)
    print(f"working out the events on an empty disk: {rate:.0f} records/s")


async def _until_baselines(
    session: aiohttp.ClientSession, url: str, path: Callable[[], str]
) -> None:
    """Reads old windows meanwhile, with a pause after each few, as an analyst would."""
    started_s, took_s = time.perf_counter(), []
    while json.loads(await _get(session, f"{url}/v1/areas/0/exclusions"))["lacking"]:
        took_s += [await _timed(session, url + path()) for _ in range(ASKED // 20)]
        await asyncio.sleep(1)
    print(f"the baselines were complete {time.perf_counter() - started_s:.0f} s after the events")
    if took_s:
        print(f"any window meanwhile: {spread(took_s)}", flush=True)


def _queries(first: int, records: int) -> Queries:
    chance = random.Random(0)

    def span(windows: int) -> str:
        start = first + STEP_S * chance.randrange(max(1, records - windows))
        return f"from={start}&to={start + STEP_S * (windows - 1)}"

    return {
        "latest": (ASKED, lambda: "/v1/windows/latest"),
        "any window": (ASKED, lambda: f"/v1/windows/{first + STEP_S * chance.randrange(records)}"),
        "100 windows": (ASKED // 4, lambda: f"/v1/windows?{span(100)}"),
        "an hour as CSV": (5, lambda: f"/v1/export.csv?{span(1800)}"),
        "an hour's trend": (ASKED // 4, lambda: "/v1/trend?seconds=3600"),
        "an hour's events": (ASKED // 4, lambda: f"/v1/events?{span(1800)}"),
    } | {path: (ASKED // 4, partial(str, path)) for path in PLAIN_PATHS}


async def _timed(session: aiohttp.ClientSession, url: str) -> float:
    started_s = time.perf_counter()
    await _get(session, url)
    return time.perf_counter() - started_s


async def _time_queries(session: aiohttp.ClientSession, url: str, queries: Queries) -> None:
    for name, (count, path) in queries.items():
        took_s = [await _timed(session, url + path()) for _ in range(count)]
        print(f"{name}: {spread(took_s)}", flush=True)


async def _time_resume(session: aiohttp.ClientSession, url: str, records: int) -> None:
    started_s, expected = time.perf_counter(), 1
    async with aclosing(read_stream(session, url, 0)) as events:
        async for event in events:
            if event.id is not None:
                if event.id != expected:
                    raise UserError(f"the stream gave record {event.id} for {expected}")
                if (expected := expected + 1) > records:
                    break
    print(f"resuming from the first: {records / (time.perf_counter() - started_s):.0f} records/s")


async def _time_stream(
    session: aiohttp.ClientSession, url: str, publisher: Publisher, options: argparse.Namespace
) -> None:
    from_s = time.time() + SETTLE_S
    until_s = from_s + STEP_S * options.windows
    writing_s = []
    with listening([[url]] * options.clients, until_s + STEP_S) as deliveries:
        await asyncio.sleep(SETTLE_S)
        while time.time() < until_s:
            await asyncio.sleep(STEP_S - (time.time() - 1.5) % STEP_S)
            families = text_string_to_metric_families(
                (await _get(session, f"{url}/metrics")).decode()
            )
            writing_s += [
                f.samples[0].value for f in families if f.name.endswith("fan_out_seconds")
            ]
    timed = {at: at_s for at, at_s in publisher.appended_s.items() if from_s < at_s < until_s}
    for sequence in timed:
        if deliveries[sequence].clients != options.clients or len(deliveries[sequence].bodies) != 1:
            raise UserError(f"record {sequence} did not reach every client alike")
    delays_s = [deliveries[sequence].last_at_s - at_s for sequence, at_s in timed.items()]
    print(f"writing a record to {options.clients} clients: {spread(writing_s)}")
    print(f"from the append's start to the last client: {spread(delays_s)}")
