"""Textbook synchronous ADMM over the cluster's own links: 50 rounds, each with every live area.

It cannot keep up with the windows, so it takes one at a time, and it is spared the append.
"""

import asyncio
import time
from math import inf
from pathlib import Path

import msgspec

from bench.textbook import TextbookSolve
from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.net.links import Link, serve
from swingwatch.nodes.coordinator import LIMITS_BY_ROLE
from swingwatch.protocol.messages import Ask, FromArea, Reply, Reported, Subject, ToArea
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.rounds import Rounds
from swingwatch.protocol.timing import Pace, latest_end

EVERYBODY = Pace(grace_s=inf, patience_s=inf)
EPOCH = 1
LOOK_S = 0.001


def delays_file(root: Path) -> Path:
    return root / "synchronous-delays.txt"


class SynchronousCoordinator:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._roster = Roster(context.config.area_ids(), context.config.hostile_budget, EVERYBODY)
        self._links: dict[int, Link] = {}
        self._subject = Subject("window", 0)
        self._reports = self._roster.gather(EVERYBODY, 0)
        self._rounds: Rounds | None = None

    async def run(self) -> None:
        await serve(self._context, self._context.node.port, self, {"area": LIMITS_BY_ROLE["area"]})
        while True:
            end = latest_end(time.time()) + STEP_S
            await asyncio.sleep(end - time.time())
            if await self._solve(end):
                with delays_file(self._context.root).open("a") as file:
                    print(time.time() - end, file=file)

    async def _solve(self, end: int) -> bool:
        roster, self._rounds = self._roster, None
        if 2 * len(self._links) <= len(roster.ids):
            return False
        self._subject = Subject("window", end, attempt=(EPOCH, end))
        self._reports = roster.gather(EVERYBODY, -STEP_S)  # every linked area counts as live
        for area in self._links:
            self.to_area(area, Ask(EPOCH, self._subject))
        while self._reports.quorum.missing:
            await asyncio.sleep(LOOK_S)
        reports = {area: body for area, body in self._reports.by_area.items() if body}
        solve = TextbookSolve("window", roster.ids, roster.hostile_budget, reports)
        self._rounds = Rounds(EPOCH, self._subject, solve, roster, self._reports, EVERYBODY)
        while not solve.done:
            if self._rounds.advance(time.time()):
                for area, target in self._rounds.targets(time.time()):
                    self.to_area(area, target)
            await asyncio.sleep(LOOK_S)
        return bool(solve.conclude().modes)

    def received(self, link: Link, payload: bytes) -> None:
        message, area = msgspec.msgpack.decode(payload, type=FromArea), self._number(link)
        if isinstance(message, Reported) and message.subject == self._subject:
            self._reports.add(area, message.report, time.time())
        elif isinstance(message, Reply) and self._rounds:
            self._rounds.replied([(area, message)], time.time())

    def link_up(self, link: Link) -> None:
        self._links[self._number(link)] = link
        self._roster.link_up(self._number(link), time.time())

    def link_down(self, link: Link) -> None:
        raise SystemExit(f"{link.peer} left, and synchronous ADMM would wait for ever")

    def to_area(self, area: int, message: ToArea) -> None:
        self._links[area].send(msgspec.msgpack.encode(message))

    def _number(self, link: Link) -> int:
        return int(link.peer.removeprefix("area-"))


async def run(context: NodeContext) -> None:
    await SynchronousCoordinator(context).run()
