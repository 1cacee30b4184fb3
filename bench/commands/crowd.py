"""Times a crowd of stream clients that comes back from a cut together, each with a new handshake.

The gateway has the first core, and the clients have the others. Loopback gets no gzip, so for that
give `--source` another address of this machine.
"""

import argparse
import asyncio
import os
import random
import re
import resource
import ssl
import time
import zlib
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from typing import NamedTuple

import aiohttp
import psutil
import uvloop

from bench.commands.api import metric, secure
from bench.ledger_rig import open_ledger_rig, spread
from bench.publisher import Publisher
from swingwatch.arrays import STEP_S
from swingwatch.config import save_config
from swingwatch.gateway.follow import RECONNECT_S, SILENCE_S, open_session, read_stream
from swingwatch.ledger.client import Ledger
from swingwatch.net.addresses import free_port

POSITIONS = 4  # at which the clients were cut off
SETTLE_S = 6.0
HEAD = re.compile(rb"event: (record|late)\nid: (\d+)\n")


class Crowd(NamedTuple):
    port: int
    token: str
    source: str
    from_s: float
    until_s: float


class Heard(NamedTuple):
    current_s: list[float]  # when each client first had a current record
    times_s: dict[int, list[float]]  # by sequence
    connections: list[float]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=1000, help="sets each record's size; default: 1000")
    add("--clients", type=int, default=1000, help="default: 1000")
    add("--missed", type=int, default=36, help="records; default: 36, as in a cut of 60 s")
    add("--duration", type=int, default=40, help="seconds, of which the last half is timed too")
    add("--source", default="127.0.0.1", help="the clients' address")


def run(options: argparse.Namespace) -> None:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    asyncio.run(_measure(options))


async def _measure(options: argparse.Namespace) -> None:
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    async with open_ledger_rig() as rig, Ledger(rig.context("coordinator-0")) as ledger:
        node = rig.config.named("gateway-0")
        node.port, (token, authority) = free_port(), secure(rig)
        save_config(rig.root, rig.config)
        await ledger.claim(await ledger.head())
        rig.start(node.name)
        (gateway := psutil.Process(rig.processes[node.name].pid)).cpu_affinity([first])
        await asyncio.sleep(SETTLE_S)
        before = options.missed - round(SETTLE_S / STEP_S)
        publisher = Publisher(ledger, await ledger.head(), options.areas, before)
        publishing = asyncio.create_task(publisher.keep_up())
        from_s = time.time() + SETTLE_S
        crowd = Crowd(node.port, token, options.source, from_s, from_s + options.duration)
        loop, share = asyncio.get_running_loop(), options.clients // len(others)
        with ProcessPoolExecutor(len(others)) as pool:
            listening = [
                loop.run_in_executor(pool, _listen, crowd, node.host, share) for _ in others
            ]
            used_s, writing_s, stayed_s = {}, [], dict[int, float]()
            url = f"https://{node.host}:{node.port}"
            async with open_session(token, authority) as session:
                staying = asyncio.create_task(_stay(session, url, stayed_s))
                while (now_s := time.time()) < crowd.until_s - 1:
                    used_s[now_s] = sum(gateway.cpu_times()[:2])
                    if now_s > from_s + options.duration / 2 and now_s % STEP_S > 1.75:
                        writing_s.append(await metric(session, url, "fan_out_seconds"))
                    await asyncio.sleep(0.25)
                staying.cancel()
            memory = gateway.memory_info().rss >> 20
            heard = await asyncio.gather(*listening)
        publishing.cancel()
    _report(crowd, share * len(others), heard, used_s, publisher)
    appended_s = publisher.appended_s.items()
    delays_s = [stayed_s[n] - at_s for n, at_s in appended_s if at_s > from_s and n in stayed_s]
    print(f"from the append to a client that stayed: {spread(delays_s)}")
    print(f"writing a record: {spread(writing_s)}; the gateway's memory: {memory} MiB")


async def _stay(session: aiohttp.ClientSession, url: str, times_s: dict[int, float]) -> None:
    while True:
        with suppress(aiohttp.ClientError):  # as when it came before the gateway knew the time
            async for event in read_stream(session, url):
                times_s[event.id or 0] = time.time()
        await asyncio.sleep(RECONNECT_S)


def _report(
    crowd: Crowd, clients: int, heard: list[Heard], used_s: dict[float, float], publisher: Publisher
) -> None:
    def used(from_s: float, to_s: float) -> float:
        within = [total for at_s, total in used_s.items() if from_s - 0.25 <= at_s <= to_s + 0.25]
        return within[-1] - within[0]

    current_s = sorted(at_s for part in heard for at_s in part.current_s)
    connections = sum(len(part.connections) for part in heard)
    print(f"{len(current_s)} of {clients} clients became current, with {connections} connections")
    if len(current_s) < clients:
        return
    half_s, all_s = current_s[clients // 2] - crowd.from_s, current_s[-1] - crowd.from_s
    took_s = used(crowd.from_s, current_s[-1])
    print(f"half after {half_s:.1f} s, all after {all_s:.1f} s, for {took_s:.1f} s of its CPU")
    calm_s, delays_s = max(current_s[-1], (crowd.from_s + crowd.until_s) / 2), []
    for sequence, at_s in publisher.appended_s.items():
        if calm_s < at_s < crowd.until_s - 1:
            delays_s.append(sorted(t - at_s for part in heard for t in part.times_s[sequence]))
    for name, at in (("first", 0), ("middle", clients // 2), ("last", -1)) if delays_s else ():
        print(f"then from the append to the {name} client: {spread([d[at] for d in delays_s])}")
    print(
        f"the gateway then: {used(calm_s, crowd.until_s) / (crowd.until_s - 1 - calm_s):.3f} cores"
    )


def _listen(crowd: Crowd, host: str, clients: int) -> Heard:
    heard, tls = Heard([], defaultdict(list), []), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE  # the clients must not be the limit

    async def listen() -> None:
        await asyncio.sleep(crowd.from_s - time.time())
        with suppress(TimeoutError):
            async with asyncio.timeout(crowd.until_s - time.time()):
                await asyncio.gather(
                    *(_Client(crowd, heard).run(host, tls) for _ in range(clients))
                )

    uvloop.run(listen())
    return heard


class _Client:
    """It reads only the names and ids of the events, and checks that none is left out."""

    def __init__(self, crowd: Crowd, heard: Heard) -> None:
        self._crowd, self._heard, self._is_current = crowd, heard, False
        self._sequence = random.randrange(POSITIONS)

    async def run(self, host: str, tls: ssl.SSLContext) -> None:
        crowd = self._crowd
        while True:
            self._heard.connections.append(time.time())
            with suppress(OSError, EOFError):
                async with asyncio.timeout(SILENCE_S):
                    reader, writer = await asyncio.open_connection(
                        host, crowd.port, ssl=tls, local_addr=(crowd.source, 0)
                    )
                writer.write(
                    f"GET /v1/stream?after={self._sequence} HTTP/1.0\r\nAccept-Encoding: gzip\r\n"
                    f"Authorization: Bearer {crowd.token}\r\n\r\n".encode()
                )
                try:
                    await self._read(reader)
                finally:
                    writer.transport.abort()
            await asyncio.sleep(RECONNECT_S)

    async def _read(self, reader: asyncio.StreamReader) -> None:
        async with asyncio.timeout(SILENCE_S) as silence:
            headers, text = await reader.readuntil(b"\r\n\r\n"), b""
            unpack = zlib.decompressobj(31).decompress if b"gzip" in headers else bytes
            while received := await reader.read(1 << 20):
                silence.reschedule(asyncio.get_running_loop().time() + SILENCE_S)
                *events, text = (text + unpack(received)).split(b"\n\n")
                for found in filter(None, map(HEAD.match, events)):
                    self._note(int(found[2]), is_current=found[1] == b"record")

    def _note(self, sequence: int, *, is_current: bool) -> None:
        assert sequence == self._sequence + 1
        self._sequence = sequence
        if is_current:
            self._heard.times_s[sequence].append(now_s := time.time())
            self._heard.current_s.extend([] if self._is_current else [now_s])
            self._is_current = True
