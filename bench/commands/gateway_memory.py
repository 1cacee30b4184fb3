"""A real gateway's memory: over a day on a faster clock, and with readers that stall."""

import argparse
import asyncio
import multiprocessing
import socket
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, aclosing, asynccontextmanager, contextmanager, suppress
from unittest.mock import patch

import aiohttp
import psutil
import uvloop

from bench.ledger_rig import open_ledger_rig
from bench.publisher import Publisher
from swingwatch.arrays import STEP_S
from swingwatch.cluster.preflight import allow_descriptors
from swingwatch.config import NodeContext
from swingwatch.gateway.follow import open_session, read_stream
from swingwatch.ledger.client import Ledger
from swingwatch.net.addresses import free_port
from swingwatch.nodes import gateway

POLLED = ("metrics", "v1/overview", "v1/windows/latest", "v1/alarms", "v1/areas")
POLL_S, RECONNECT_S = 10, 600
STALL_S = 90


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("part", choices=("day", "stalled"))
    add("--areas", type=int, default=400, help="sets each record's size; default: 400")
    add("--hours", type=int, default=26)
    add("--speed", type=float, default=100, help="of the day's clock; default: 100")
    add("--readers", type=int, default=2000, help="half live and half catching up; default: 2000")


def run(options: argparse.Namespace) -> None:
    asyncio.run(_day(options) if options.part == "day" else _stalled(options))


@contextmanager
def _faster(origin_s: float, speed: float) -> Iterator[None]:
    """Clocks and sleeps only: timeouts must still allow for a real disk and network."""
    wall, steady, sleep = time.time, time.monotonic, asyncio.sleep
    with (
        patch.object(time, "time", lambda: origin_s + speed * (wall() - origin_s)),
        patch.object(time, "monotonic", lambda: speed * steady()),
        patch.object(asyncio, "sleep", lambda for_s: sleep(for_s / speed)),
    ):
        yield


def _be_gateway(context: NodeContext, origin_s: float, speed: float) -> None:
    with _faster(origin_s, speed):
        uvloop.run(gateway.run(context))


@asynccontextmanager
async def _gateway(
    areas: int, records: int, speed: float
) -> AsyncIterator[tuple[int, list[psutil.Process], Publisher, float]]:
    async with open_ledger_rig() as rig, Ledger(rig.context("coordinator-0")) as ledger:
        allow_descriptors(rig.config)
        rig.config.named("gateway-0").port = port = free_port()
        publisher = Publisher(ledger, await ledger.claim(await ledger.head()), areas, records)
        await publisher.catch_up()
        arguments = rig.context("gateway-0"), (origin_s := time.time()), speed
        process = multiprocessing.get_context("spawn").Process(target=_be_gateway, args=arguments)
        process.start()
        try:
            pids = [process.pid, *(rig.processes[name].pid for name in rig.members)]
            yield port, list(map(psutil.Process, pids)), publisher, origin_s
        finally:
            process.kill()
            process.join()


async def _day(options: argparse.Namespace) -> None:
    speed = options.speed
    async with (
        _gateway(options.areas, 1, speed) as (port, (process, *keepers), publisher, origin_s),
        open_session() as session,
    ):
        url, received = f"http://127.0.0.1:{port}", [0]

        async def poll() -> None:
            while True:
                for path in POLLED:
                    with suppress(aiohttp.ClientError, OSError):
                        async with session.get(f"{url}/{path}") as response:
                            await response.read()
                await asyncio.sleep(POLL_S / speed)

        async def listen() -> None:
            while True:
                with suppress(aiohttp.ClientError, OSError):
                    async with (
                        asyncio.timeout(RECONNECT_S / speed),
                        aclosing(read_stream(session, url, received[0])) as events,
                    ):
                        async for event in events:
                            received[0] = event.id or received[0]
                await asyncio.sleep(0.01)

        tasks = [asyncio.create_task(client()) for client in (poll, listen)]
        print("hour  records streamed  MiB  descriptors  each keeper's MiB")
        for hour in range(1, options.hours + 1):
            while (now_s := origin_s + speed * (time.time() - origin_s)) < origin_s + 3600 * hour:
                await publisher.catch_up(now_s)
                await asyncio.sleep(STEP_S / speed / 4)
            own = f"{hour:4} {received[0]:17} {_mib(process):5.1f} {process.num_fds():6}      "
            print(own, *(f"{_mib(keeper):5.1f}" for keeper in keepers), flush=True)
        for task in tasks:
            task.cancel()


async def _stalled(options: argparse.Namespace) -> None:
    async with _gateway(options.areas, 3000, 1) as (port, (process, *_), publisher, _):
        publishing = asyncio.create_task(publisher.keep_up())
        await asyncio.sleep(20)
        before, peak = _mib(process), 0.0
        with ExitStack() as readers:
            for number in range(options.readers):
                reader = readers.enter_context(socket.socket())
                reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                reader.connect(("127.0.0.1", port))
                after = b"?after=%d" % number * (number % 2)
                reader.sendall(b"GET /v1/stream%b HTTP/1.1\r\nHost: localhost\r\n\r\n" % after)
                await asyncio.sleep(0)
            for _ in range(STALL_S * 4):
                await asyncio.sleep(0.25)
                peak = max(peak, _mib(process))
            print(f"before: {before:.0f} MiB; at most: {peak:.0f} MiB")
            print(f"after {STALL_S} s: {_mib(process):.0f} MiB, {process.num_fds()} descriptors")
        publishing.cancel()


def _mib(process: psutil.Process) -> float:
    return float(process.memory_info().rss / 2**20)
