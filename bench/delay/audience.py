"""Many subscribed clients, spread over processes, and when the last of them got each record."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import aclosing, contextmanager, suppress
from dataclasses import dataclass, field

import aiohttp
import uvloop

from swingwatch.gateway.follow import open_session, read_stream

CLIENTS_A_PROCESS = 125
RECONNECT_S = 0.1

OpenSession = Callable[[], aiohttp.ClientSession]


@dataclass
class Delivery:
    """Of one record."""

    times_s: list[float] = field(default_factory=list)  # one for each client
    bodies: set[bytes] = field(default_factory=set)

    @property
    def clients(self) -> int:
        return len(self.times_s)

    @property
    def first_at_s(self) -> float:
        return min(self.times_s)

    @property
    def last_at_s(self) -> float:
        return max(self.times_s)

    def add(self, other: "Delivery") -> None:
        self.times_s += other.times_s
        self.bodies |= other.bodies


@contextmanager
def listening(
    clients: Sequence[Sequence[str]],
    until_s: float,
    brief: bool = False,
    connect: OpenSession = open_session,
) -> Iterator[dict[int, Delivery]]:
    """Each client is its gateways' addresses. Deliveries, by sequence, are filled in at the end."""
    groups = [
        clients[at : at + CLIENTS_A_PROCESS] for at in range(0, len(clients), CLIENTS_A_PROCESS)
    ]
    merged: dict[int, Delivery] = defaultdict(Delivery)
    with ProcessPoolExecutor(len(groups)) as pool:
        parts = [pool.submit(_listen_as, group, until_s, brief, connect) for group in groups]
        yield merged
        for part in parts:
            for sequence, got in part.result().items():
                merged[sequence].add(got)


def _listen_as(
    clients: Sequence[Sequence[str]], until_s: float, brief: bool, connect: OpenSession
) -> dict[int, Delivery]:
    deliveries: dict[int, Delivery] = defaultdict(Delivery)

    async def listen_all() -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(until_s - time.time()):
                await asyncio.gather(
                    *(_client(urls, deliveries, brief, connect) for urls in clients)
                )

    uvloop.run(listen_all())
    return deliveries


async def _client(
    urls: Sequence[str], deliveries: dict[int, Delivery], brief: bool, connect: OpenSession
) -> None:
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
                            deliveries[event.id].add(Delivery([now_s], {event.data}))
            await asyncio.sleep(RECONNECT_S)

    async with connect() as session:
        await asyncio.gather(*map(subscribe, urls))
