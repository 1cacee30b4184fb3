"""Keeps the gaps between etcd's leaders short. journal/ledger-elections.md has the measurements.

- Elections wait a few of the measured round trips.
- Two distant followers often stand together and split the vote, again and again. So one member,
  the tie-breaker, waits half as long: after a split it always stands first. It leads only while
  another member is away, so that it is among the followers when a leader fails.
- Nor does a member lead beside the leading coordinator, or one machine's loss would cost an
  election and then a takeover.
- A leader that hears nobody would hold the election off with its heartbeats. The others still
  hear it, so it tells one of them to take over at once. etcd does not pass that on while an entry
  is unacknowledged, so the leader also falls silent. Slow disks are no reason to hand over.
"""

import asyncio
import logging
import math
import time
from contextlib import suppress
from itertools import islice
from typing import NamedTuple

from swingwatch.arrays import STEP_S
from swingwatch.config import LedgerSettings, Node, NodeContext
from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.etcd import Json
from swingwatch.ledger.process import EtcdProcess

log = logging.getLogger(__name__)

ROUND_TRIPS_AN_ELECTION = 3  # so that even the tie-breaker's wait outlasts a vote
HEARTBEATS_AN_ELECTION, FEWEST_HEARTBEATS = 10, 5  # etcd refuses fewer
DISTANT_S = 0.005  # with shorter round trips, votes hardly ever split
PROBE_EVERY_S = 0.04
MARGIN_S = 0.04  # beyond a round trip, before an answer counts as slow
REST_S = 3.0  # after a hand-over, so that a ledger that is slow everywhere is left alone
HAND_OVER_S = 0.5
SILENT_ELECTIONS = 2  # a follower stands after one to two
CHOOSE_EVERY_S = 0.5
LULL_S = 1.4  # after a window's end, when its records are in


class Timing(NamedTuple):
    heartbeat_ms: int
    election_ms: int


def timing_for(round_trip_s: float, least: LedgerSettings, *, is_last_member: bool) -> Timing:
    election_ms = max(least.election_ms, round(ROUND_TRIPS_AN_ELECTION * round_trip_s * 1000))
    heartbeat_ms = max(least.heartbeat_ms, election_ms // HEARTBEATS_AN_ELECTION)
    if is_last_member and round_trip_s > DISTANT_S:
        return Timing(heartbeat_ms, max(election_ms // 2, FEWEST_HEARTBEATS * heartbeat_ms))
    return Timing(heartbeat_ms, election_ms)


async def _ends_within(task: asyncio.Task[object], timeout_s: float) -> bool:
    done, _ = await asyncio.wait([task], timeout=timeout_s)
    return bool(done)


class Leadership:
    """What one keeper knows of who leads, and of how far away the others are."""

    def __init__(self, context: NodeContext, ledger: Ledger, process: EtcdProcess) -> None:
        self.timing = Timing(0, 0)  # that etcd runs with
        self.round_trips_s: dict[str, float] = {}
        self._config, self._node = context.config, context.node
        self._ledger, self._etcd, self._process = ledger, ledger.etcd, process
        self._others = [member for member in self._etcd.members if member != self._node]
        self._leads = asyncio.Event()
        self._term = self._leader = 0
        self._successor: int | None = None

    def note(self, status: members.Status | None) -> None:
        """Call it with each status of this member."""
        if status and (status.raft_term, status.leader) != (self._term, self._leader):
            self._term, self._leader, self._successor = status.raft_term, status.leader, None
            who = "this member" if status.is_leader else f"member {status.leader:x}"
            leader = who if status.leader else "nobody"
            log.info("%s: %s leads in term %d", self._node.name, leader, status.raft_term)
        if status and status.is_leader:
            self._leads.set()
        else:
            self._leads.clear()

    async def choose_successors(self) -> None:
        """A successor is chosen ahead of time, as a leader that is cut off can ask nobody."""
        while True:
            await self._leads.wait()
            followers = await self._followers()
            self._successor = next(iter(followers.values()), self._successor)
            is_distant = max(self.round_trips_s.values(), default=0.0) > DISTANT_S
            if is_distant and len(followers) == len(self._others):
                with suppress(Unavailable):
                    await self._move_if_badly_placed(followers)
            await asyncio.sleep(CHOOSE_EVERY_S)

    async def _move_if_badly_placed(self, followers: dict[str, int]) -> None:
        coordinator = (await self._ledger.peek_head()).leader
        if not self._is_well_placed(self._node.name, coordinator):
            better = next(name for name in followers if self._is_well_placed(name, coordinator))
            await asyncio.sleep((LULL_S - time.time()) % STEP_S)
            self._successor = followers[better]
            await self.hand_over("it is better placed")

    def _is_well_placed(self, member: str, coordinator: str) -> bool:
        machines = {node.name: node.machine for node in self._config.nodes}
        breaks_ties = member == self._etcd.members[-1].name
        return not breaks_ties and machines[member] != machines.get(coordinator)

    async def watch_quorum(self) -> None:
        while True:
            await self._leads.wait()
            await asyncio.sleep(PROBE_EVERY_S)
            if not await self._check_quorum():
                await asyncio.sleep(REST_S)

    async def _check_quorum(self) -> bool:
        """A read also waits for disks, so a slow one is only a reason to test the network."""
        patience_s = max(self.round_trips_s.values(), default=0.0) + MARGIN_S
        election_s = self.timing.election_ms / 1000
        async with asyncio.TaskGroup() as tasks:
            read = tasks.create_task(members.has_quorum(self._etcd, self._node))
            if await _ends_within(read, patience_s) or self._successor is None:
                return True
            heard = tasks.create_task(self._hear_majority())
            if await _ends_within(heard, patience_s):
                return True
            tasks.create_task(self.hand_over("it hears no majority"))
            if not await _ends_within(heard, max(MARGIN_S, election_s - 2 * patience_s)):
                log.warning(
                    "%s: no majority answers; pausing etcd for an election", self._node.name
                )
                await self._process.pause(SILENT_ELECTIONS * election_s)
            heard.cancel()
        return False

    async def _hear_majority(self) -> None:
        async def hear(node: Node) -> None:
            while not await self._etcd.is_serving(node):
                await asyncio.sleep(PROBE_EVERY_S)

        async with asyncio.TaskGroup() as tasks:
            asked = [tasks.create_task(hear(node)) for node in self._others]
            for answer in islice(asyncio.as_completed(asked), len(self._others) // 2):
                await answer
            for task in asked:
                task.cancel()

    async def hand_over(self, why: str) -> None:
        """Does nothing unless this member leads and its successor has the whole log."""
        if self._leads.is_set() and self._successor:
            log.info("%s: handing the lead to member %x: %s", self._node.name, self._successor, why)
            with suppress(Unavailable):
                path = "maintenance/transfer-leadership"
                target = {"targetID": str(self._successor)}
                await self._etcd.ask(self._node, path, target, Json, HAND_OVER_S)

    async def _followers(self) -> dict[str, int]:
        """The ids of the voters that follow this member, nearest first."""
        nodes = sorted(self._others, key=lambda n: self.round_trips_s.get(n.name, math.inf))
        statuses = await asyncio.gather(*(members.status_of(self._etcd, n) for n in nodes))
        return {
            node.name: status.header.member_id
            for node, status in zip(nodes, statuses, strict=True)
            if status and status.leader == self._leader and not status.is_learner
        }
