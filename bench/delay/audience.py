"""Many subscribed clients, spread over processes, and when the last of them got each record."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import aclosing, contextmanager, suppress
from dataclasses import dataclass, field
from math import inf

import aiohttp
import uvloop

from swingwatch.gateway.follow import open_session, read_stream

CLIENTS_A_PROCESS = 125
RECONNECT_S = 0.1


@dataclass
class Delivery:
    """Of one record."""

    clients: int = 0
    first_at_s: float = inf
    last_at_s: float = 0.0
    bodies: set[bytes] = field(default_factory=set)

    def add(self, other: "Delivery") -> None:
        self.clients += other.clients
        self.first_at_s = min(self.first_at_s, other.first_at_s)
        self.last_at_s = max(self.last_at_s, other.last_at_s)
        self.bodies |= other.bodies


@contextmanager
def listening(
    clients: Sequence[Sequence[str]], until_s: float, brief: bool = False
) -> Iterator[dict[int, Delivery]]:
    """Each client is its gateways' addresses. Deliveries, by sequence, are filled in at the end."""
    groups = [
        clients[at : at + CLIENTS_A_PROCESS] for at in range(0, len(clients), CLIENTS_A_PROCESS)
    ]
    merged: dict[int, Delivery] = defaultdict(Delivery)
    with ProcessPoolExecutor(len(groups)) as pool:
        parts = [pool.submit(_listen_as, group, until_s, brief) for group in groups]
        yield merged
        for part in parts:
            for sequence, got in part.result().items():
                merged[sequence].add(got)


def _listen_as(
    clients: Sequence[Sequence[str]], until_s: float, brief: bool
) -> dict[int, Delivery]:
    deliveries: dict[int, Delivery] = defaultdict(Delivery)

    async def listen_all() -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(until_s - time.time()):
                await asyncio.gather(*(_client(urls, deliveries, brief) for urls in clients))

    uvloop.run(listen_all())
    return deliveries


async def _client(urls: Sequence[str], deliveries: dict[int, Delivery], brief: bool) -> None:
    """A record counts when the first of these gateways delivers it."""
    newest: int | None = None

    async def subscribe(url: str) -> None:
        nonlocal newest
        while True:
            with suppress(aiohttp.ClientError, OSError):
                async with aclosing(read_stream(session, url, newest, brief=brief)) as events:
                    async for event in events:
                        if event.id is not None and event.id > (newest or 0):
                            newest, now_s = event.id, time.time()
                            deliveries[event.id].add(Delivery(1, now_s, now_s, {event.data}))
            await asyncio.sleep(RECONNECT_S)

    async with open_session() as session:
        await asyncio.gather(*map(subscribe, urls))
