"""Three stores in three sites under a thousand pairs: what they cost, and how soon they recover.

The halves are light. They use real links, batches and echoes, but only a few pack fresh frames.
"""

import asyncio
import gc
import itertools
import math
import os
import random
import time
from collections import defaultdict
from contextlib import suppress
from functools import cache
from multiprocessing import get_context
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

import msgspec
import numpy as np
import psutil
import uvloop

from bench.archive.load import cpu_s
from bench.archive.traffic import PATTERNS, Traffic
from bench.ledger_rig import LedgerRig
from swingwatch.archive import messages
from swingwatch.archive.batch import Batch, Contents, Echo, make_batch, verify, with_checksum
from swingwatch.archive.client import Archive
from swingwatch.archive.comparer import ECHO_AFTER_S
from swingwatch.archive.coverage import lane_of
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.links import AreaLinks
from swingwatch.archive.shipper import IN_FLIGHT, PHASES_S, RESTING_S
from swingwatch.archive.spans import AREA_LANE, Span, merged
from swingwatch.arrays import GOLDEN_RATIO, RATE_HZ, STEP_S
from swingwatch.cluster.local import install_local, lay_out, private_loopback_subnet
from swingwatch.cluster.preflight import allow_descriptors
from swingwatch.config import NodeContext
from swingwatch.config.halves import area_of, half_of, is_standby
from swingwatch.net.links import Link, dial
from swingwatch.system.linux import die_with

SITES = "east", "north", "west"
FRESH_AREAS = 3  # whose frames are replayed and checked
SENDERS = 2  # processes
DIALS_A_TURN = 100
DOWN_S, CUT_S, PATIENCE_S = 15, 60, 180
# Three gateways each look at 2 s of every area in five minutes. Here they take a third of the time.
LOOKS_PER_S, SURVEY_S = 10, 15


class Board(NamedTuple):
    """Shared with the senders. The first two have a place for each half."""

    links: np.ndarray
    waiting_s: np.ndarray
    is_cut: np.ndarray  # the first site


class Half:
    def __init__(self, context: NodeContext, traffic: Traffic, board: Board, streams: int) -> None:
        self._half, self._area = half_of(context.node), context.node.number
        self._traffic, self._board = traffic, board
        self._may_be_cut = context.node.site == SITES[0]
        self._lanes = [AREA_LANE, *(lane_of(f"s{n}", self._half) for n in range(streams))]
        self._links = AreaLinks(context, 1 << 19, self._heard, may_stripe=True)
        self._waiting: dict[int, Batch] = {}
        self._sent, self._synced = defaultdict[int, set[str]](set), defaultdict[int, set[str]](set)
        self._told: list[Span] = []

    @property
    def _is_cut(self) -> bool:
        return self._may_be_cut and bool(self._board.is_cut[0])

    async def run(self) -> None:
        self._links.dial(self._links.stores.values())
        phase_s = PHASES_S[0] + (self._area * GOLDEN_RATIO % 1) * (PHASES_S[1] - PHASES_S[0])
        every_s, reached = STEP_S, STEP_S * math.ceil(time.time() / STEP_S)
        if is_standby(self._half):
            every_s, phase_s = RESTING_S, phase_s + ECHO_AFTER_S
            reached += STEP_S * (self._area % (RESTING_S // STEP_S))
        while True:
            await asyncio.sleep(reached + every_s + phase_s - time.time())
            if is_standby(self._half) and (self._is_cut or len(self._links.up) < 2):
                await asyncio.sleep(1)
            else:
                make = self._echoes if is_standby(self._half) else self._frames
                self._waiting[next(self._links.ids)] = await make(reached, reached + every_s)
                reached += every_s
            self._links.urgent = len(self._waiting) > 1 or len(self._links.up) < 2
            self._send()
            oldest_s = min([reached, *(b.name.end_ms / 1000 for b in self._waiting.values())])
            self._board.waiting_s[self._half] = time.time() - oldest_s - every_s - phase_s
            self._board.links[self._half] = len(self._links.up)

    def _batch(self, start_s: int, end_s: int, contents: Contents) -> Batch:
        span = 1000 * start_s - 1, 1000 * end_s - 1
        return make_batch(self._half, *span, [(lane, *span) for lane in self._lanes], contents)

    async def _frames(self, start_s: int, end_s: int) -> Batch:
        if self._area < FRESH_AREAS:
            run = self._traffic.run(self._area, start_s * RATE_HZ, end_s * RATE_HZ, end_s)
            return self._batch(start_s, end_s, Contents([run], []))
        span = 1000 * start_s - 1, 1000 * end_s - 1
        claims = [(lane, *span) for lane in self._lanes]
        body = self._half, *span, claims, _packed(self._traffic, self._area % PATTERNS)
        return verify(with_checksum(msgspec.msgpack.encode(body)))

    async def _echoes(self, start_s: int, end_s: int) -> Batch:
        request = messages.Find(self._area, (1000 * start_s - 1, 1000 * end_s - 1))
        found = await self._links.ask_all(request, messages.Found, self._links.are_independent)
        names = {n for each in found.values() for n in each.names if n.half != self._half}
        if names:
            await self._links.ask(min(found, key=self._links.is_far), messages.Fetch(list(names)))
        echoes = [
            Echo(name, "bench", name.start_ms / 1000, name.end_ms / 1000, end_s)
            for name in names
            for _ in self._lanes[1:]
        ]
        return self._batch(start_s, end_s, Contents([], [], echoes=echoes))

    def _send(self) -> None:
        for number, batch in itertools.islice(self._waiting.items(), IN_FLIGHT):
            for store in () if self._is_cut else self._links.up.keys() - self._sent[number]:
                put = messages.Put(batch.blob, id=number, clock_ms=round(1000 * time.time()))
                if self._links.tell(store, messages.encode(put)):
                    self._sent[number].add(store)

    def _heard(self, store: str, reply: messages.Reply | None) -> None:
        if reply is None:
            for stores in (*self._sent.values(), *self._synced.values()):
                stores.discard(store)
            self._board.links[self._half] = len(self._links.up)
            self._promise([store])
            self._send()
        elif isinstance(reply, messages.Done) and reply.id in self._waiting:
            self._synced[reply.id].add(store)
            if self._links.are_independent(self._synced[reply.id]):
                name = self._waiting.pop(reply.id).name
                self._told = merged([*self._told, (name.start_ms, name.end_ms)])
                del self._sent[reply.id]
                self._promise(list(self._synced.pop(reply.id)))

    def _promise(self, stores: list[str]) -> None:
        promise = messages.Promise(self._area, [(AREA_LANE, *span) for span in self._told[-8:]])
        for store in stores if self._told else ():
            self._links.tell(store, messages.encode(promise))


@cache
def _packed(traffic: Traffic, pattern: int) -> bytes:
    batch = make_batch(0, 0, 1, [], Contents([traffic.run(pattern, 0, STEP_S * RATE_HZ, 0)], []))
    return bytes(msgspec.msgpack.decode(batch.blob[len(with_checksum(b"")) :])[4])


def _be_halves(halves: list[NodeContext], traffic: Traffic, board: Board, streams: int) -> None:
    async def be_all() -> None:
        await asyncio.gather(*(Half(each, traffic, board, streams).run() for each in halves))

    async def dial_in_turn(*arguments: Any) -> Link:
        """Real halves have a process each. All at once, they would stall this one for seconds."""
        async with turns:
            await asyncio.sleep(0)
        return await dial(*arguments)

    die_with(os.getppid())
    gc.set_threshold(200_000)
    turns = asyncio.Semaphore(DIALS_A_TURN)
    with patch("swingwatch.net.links.dial", dial_in_turn):
        uvloop.run(be_all())


def run_pairs(root: Path, traffic: Traffic, areas: int, seconds: float, streams: int) -> None:
    config = lay_out(areas, private_loopback_subnet(), 0, standbys=True)
    config.nodes.remove(config.with_role("store")[-1])
    for node in config.nodes:
        node.site, node.home_of = SITES[(node.number + (node.role == "standby")) % 3], []
    allow_descriptors(install_local(root, config))
    rig, forks = LedgerRig(root, config), get_context("fork")
    board = Board(
        *(np.frombuffer(forks.Array("d", n, lock=False)) for n in (2 * areas,) * 2 + (1,))
    )
    halves = [rig.context(node.name) for node in config.with_role("area", "standby")]
    halves.sort(key=lambda each: area_of(half_of(each.node)))
    senders = [
        forks.Process(target=_be_halves, args=(halves[first::SENDERS], traffic, board, streams))
        for first in range(SENDERS)
    ]
    try:
        rig.start(*rig.stores)
        for sender in senders:
            sender.start()
        uvloop.run(Trial(rig, traffic, board).run(seconds))
    finally:
        for sender in senders:
            sender.kill()
            sender.join()
        rig.kill(*rig.processes)


class Trial:
    def __init__(self, rig: LedgerRig, traffic: Traffic, board: Board) -> None:
        self._rig, self._traffic, self._board = rig, traffic, board
        self._replayed_s = 0.0  # the start of what a replay asks for

    async def run(self, seconds: float) -> None:
        rig, board = self._rig, self._board
        await self._recovery("the first start")
        self._replayed_s = math.ceil(time.time())
        surveying = asyncio.create_task(self._survey())
        await asyncio.sleep(RESTING_S)
        await self._steady(seconds)
        rig.kill(*rig.stores)
        await asyncio.sleep(DOWN_S)
        rig.start(*rig.stores)
        await self._recovery(f"all stores were down for {DOWN_S} s")
        board.is_cut[0] = True
        rig.kill(rig.stores[0])
        await asyncio.sleep(CUT_S)
        rig.start(rig.stores[0])
        board.is_cut[0] = False
        await self._recovery(f"a site was away for {CUT_S} s")
        surveying.cancel()

    def _used_s(self) -> np.ndarray:
        """By each store, and by its workers."""
        stores = [psutil.Process(self._rig.processes[name].pid) for name in self._rig.stores]
        return np.array([(cpu_s(each), sum(map(cpu_s, each.children()))) for each in stores])

    async def _steady(self, seconds: float) -> None:
        before = self._used_s()
        await asyncio.sleep(seconds)
        cores = (self._used_s() - before) / seconds
        each = ", ".join(f"{own:.3f} + {workers:.3f}" for own, workers in cores)
        print(f"with no fault, the stores and their workers take {each} cores", flush=True)

    async def _survey(self) -> None:
        """As gateways do, though it does not unpack what it reads."""
        links = AreaLinks(self._rig.context("gateway-0"), 1 << 20)

        async def look() -> None:
            area, now_ms = random.randrange(len(self._board.links) // 2), int(1e3 * time.time())
            span, enough = (now_ms - 30_000, now_ms - 28_000), links.are_independent
            await links.ask_all(messages.Describe(area, span), messages.Described, enough)
            found = await links.ask_all(messages.Find(area, span), messages.Found, enough)
            for store in random.sample(list(found), min(1, len(found))):
                await links.ask(store, messages.Fetch(found[store].names))

        try:
            for turn in itertools.count():
                await links.ask_all(messages.GetStatus(), messages.StoreStatus)
                if turn * 2 / 3 % SURVEY_S < SURVEY_S / 3:
                    await asyncio.gather(*(look() for _ in range(2 * LOOKS_PER_S)))
                await asyncio.sleep(2 / 3)  # each of three gateways asks for the status every 2 s
        finally:
            await links.close()

    async def _recovery(self, after: str) -> None:
        """Each question comes over new links, as a command's does."""
        started_s, took_s, board = time.monotonic(), dict[str, float](), self._board
        goals = "a replay", "all stores answer", "all links", "no backlog", "all copies"
        failed = 0
        while len(took_s) < len(goals) and time.monotonic() < started_s + PATIENCE_S:
            async with Archive(self._rig.context("operator")) as archive:
                if replays := await self._replays(archive):
                    took_s.setdefault(goals[0], time.monotonic() - started_s)
                failed += goals[0] in took_s and not replays
                stores = (await archive.health()).stores
            is_drained = board.links.min() >= 2 and board.waiting_s.max() < STEP_S
            is_met = (
                replays,
                sum(store.current for store in stores) == len(SITES),
                sum(store.linked_areas for store in stores) == len(SITES) * len(board.links),
                is_drained and goals[1] in took_s,
                goals[3] in took_s and sum(len(each.caught_up_with) for each in stores) == 6,
            )
            for goal in itertools.compress(goals, is_met):
                took_s.setdefault(goal, time.monotonic() - started_s)
            await asyncio.sleep(0.5)
        times = ", ".join(f"{goal} {took_s.get(goal, math.inf):.1f} s" for goal in goals)
        print(f"after {after}: {times}; {failed} later replays failed", flush=True)

    async def _replays(self, archive: Archive) -> bool:
        with suppress(ArchiveUnavailable):
            if not (start_s := self._replayed_s):
                return await archive.acknowledged(1) is not None
            frames = b"".join([run.frames async for run in archive.replay(1, start_s, start_s + 4)])
            if frames != self._traffic.between(1, start_s, start_s + 4):
                raise ValueError("the frames came back changed")
            return True
        return False
