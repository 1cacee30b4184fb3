"""Other designs for refilling a store, against the real peers: journal/stores-speed.md."""

import asyncio
import os
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Collection
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from multiprocessing import get_context
from pathlib import Path

import uvloop

from swingwatch.archive.batch import Batch, BatchName, verify
from swingwatch.archive.copies import NAMES_A_FETCH, fetch
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import Fetch, Fetched, PeerPoll, Polled, Tail, Tailed
from swingwatch.archive.store.repair import FETCHES_AT_ONCE
from swingwatch.archive.store.slots import Slots
from swingwatch.config import NodeContext

Plan = dict[tuple[str, int], list[BatchName]]  # by peer and slot


async def fetch_and_check_in_thread(
    links: StoreLinks, store: str, names: list[BatchName]
) -> AsyncGenerator[list[Batch]]:
    """Stands in for repair's `fetch`, and takes SHA-256 off the store's loop."""
    while names:
        reply = await links.ask(store, Fetch(names[:NAMES_A_FETCH]))
        if not isinstance(reply, Fetched):
            raise OSError(f"{store} gave no samples")
        yield await asyncio.to_thread(_checked, reply.blobs, names)
        names = names[len(reply.blobs) :]


async def by_workers(
    context: NodeContext, areas: Collection[int], folder: Path, count: int
) -> float:
    """Bytes a second, if so many processes each have links, logs and indexes of their own."""
    plan, loop = await _plan(context, areas), asyncio.get_running_loop()
    with ProcessPoolExecutor(count, get_context("spawn")) as pool:
        await asyncio.gather(*(loop.run_in_executor(pool, _start) for _ in range(count)))
        started_s = time.monotonic()
        shares = [{key: _part(plan[key], n, count) for key in plan} for n in range(count)]
        copies = [
            loop.run_in_executor(pool, _copy, context, share, folder / str(n))
            for n, share in enumerate(shares)
        ]
        return sum(await asyncio.gather(*copies)) / (time.monotonic() - started_s)


def disk_bytes_per_s(path: Path) -> float:
    block, started_s = os.urandom(16 << 20), time.monotonic()
    with path.open("wb", buffering=0) as file:
        size_bytes = sum(file.write(block) for _ in range(32))
        os.fdatasync(file.fileno())
    taken_s = time.monotonic() - started_s
    path.unlink()
    return size_bytes / taken_s


async def _plan(context: NodeContext, areas: Collection[int]) -> Plan:
    """Each batch comes from one of its holders, so that all peers have as much to give."""
    links, holders = StoreLinks(context, 1 << 20), defaultdict[BatchName, list[str]](list)
    links.dial(node for node in links.stores.values() if node.name != context.name)
    for peer, polled in (await links.ask_all(PeerPoll("", 0), Polled)).items():
        for slot, tip in polled.tips.items():
            reached = 0
            while reached < tip:
                tail = await links.ask(peer, Tail(slot, reached, tip))
                assert isinstance(tail, Tailed)
                reached = tail.reached
                for name in (name for name in tail.names if name.area in areas):
                    holders[name].append(peer)
    await links.close()
    plan: Plan = defaultdict(list)
    for name, peers in holders.items():
        plan[peers[name.digest[0] % len(peers)], name.slot].append(name)
    return plan


def _part(names: list[BatchName], number: int, count: int) -> list[BatchName]:
    return names[len(names) * number // count : len(names) * (number + 1) // count]


def _start() -> None:
    time.sleep(3)  # so that each worker takes one call, and has done its imports


def _copy(context: NodeContext, plan: Plan, folder: Path) -> int:
    async def take(links: StoreLinks, slots: Slots, peer: str, turn: int) -> None:
        for slot in (slot for holder, slot in plan if holder == peer):
            names = _part(plan[peer, slot], turn, FETCHES_AT_ONCE)
            await slots.add_stream(slot, fetch(links, peer, names))

    async def take_all(slots: Slots) -> int:
        links, peers = StoreLinks(context, 1 << 20), {peer for peer, _ in plan}
        links.dial(links.stores[peer] for peer in peers)
        turns = range(FETCHES_AT_ONCE)
        await asyncio.gather(*(take(links, slots, peer, turn) for peer in peers for turn in turns))
        await links.close()
        return slots.usage.total()

    folder.mkdir(parents=True)
    with closing(Slots(folder)) as slots:
        return uvloop.run(take_all(slots))


def _checked(blobs: list[bytes], names: list[BatchName]) -> list[Batch]:
    return list(map(verify, blobs, names))
