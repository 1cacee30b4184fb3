"""Decides when etcd elects a new leader. journal/ledger-elections.md has the measurements.

etcd sends no heartbeat while it syncs, so its own timer cannot tell a slow disk from a dead leader.
That timer is therefore long, and the keepers call the elections. Raft is safe whenever one is held.

1. Each keeper asks the leader's for its report twenty times a second, and all once that is late.
2. It misses the leader after a short time with no good report from it. A report is good if that
   etcd runs, and has not been waiting for its disk much longer than this member's etcd does.
3. Once a majority misses the leader, they stand in turn, so that the vote is not split.
4. A member does not lead beside the leading coordinator, or the loss of that one machine would
   cost an election and then a takeover.
5. Nor does a member whose copy is damaged, since a learner copies the leader's.
"""

import asyncio
import logging
import time
from collections import deque
from contextlib import suppress
from math import inf, isfinite

from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.gate import Outlook
from swingwatch.ledger.process import EtcdProcess
from swingwatch.ledger.reports import KeeperLinks
from swingwatch.ledger.scrub import Scrub

log = logging.getLogger(__name__)

# Times are counted in ticks, so a keeper that was itself held up blames nobody for that.
TICK_S = 0.05
LATE_TICKS = 2
ROUND_TRIPS_AN_ELECTION = 3
SLOW_DISK_RATIO = 4  # of the leader's wait for its disk, to the longest recent one here
REMEMBERED_TICKS = 600  # of this member's own disk
DISTANT_S = 0.005  # with shorter round trips, an election and a takeover together are quick
PLACE_EVERY_S = 0.5
LULL_S = 1.4  # after a window's end, when its records are in


class Leadership:
    """What one keeper knows of who leads."""

    def __init__(
        self, context: NodeContext, ledger: Ledger, process: EtcdProcess, scrub: Scrub
    ) -> None:
        self._config, self._node = context.config, context.node
        self._ledger, self._etcd, self._process = ledger, ledger.etcd, process
        self._scrub = scrub
        self._others = [member for member in self._etcd.members if member != self._node]
        self._links = KeeperLinks(context, self._others, self._heard)
        self._status: members.Status | None = None  # the last from the etcd that now runs
        self._outlooks: dict[str, tuple[Outlook, int]] = {}  # each with the tick of its arrival
        self._tick = self._leader_heard_at = self._disk_was_free_at = self._voting_at = 0
        self._leader_name, self._round_trip_s, self._is_running = "", 0.0, False
        self._missed = asyncio.Event()
        self._disk_waits_s = deque([0.0], REMEMBERED_TICKS)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for work in (self._links.run, self._count_ticks, self._call_elections, self._place):
                tasks.create_task(work())

    def outlook(self) -> Outlook | None:
        """None unless this member could vote now."""
        if self._status is None or self._status.is_learner or not self._is_running:
            return None
        return Outlook(
            self._status.header.member_id,
            self._misses_leader(),
            self._disk_waits_s[-1],
            is_damaged=bool(self._scrub.damage),
        )

    async def look(self) -> members.Status | None:
        """Asks this member's etcd who leads."""
        status = await members.status_of(self._etcd, self._node)
        before, self._status = self._status, status or self._status
        if status and before and before.leader and not status.leader:  # it was asked for its vote
            self._voting_at = self._tick
        if status and status.leader and (not before or before.leader != status.leader):
            self._leader_heard_at = self._tick
            leader = "this member" if status.is_leader else f"member {status.leader:x}"
            log.info("%s: %s leads", self._node.name, leader)
        return status

    def note_stopped(self) -> None:
        self._status = None

    async def _count_ticks(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            if not self._process.waits_for_disk():
                self._disk_was_free_at = self._tick + 1
            self._disk_waits_s.append(max(0, self._tick - self._disk_was_free_at) * TICK_S)
            self._tick += 1
            self._is_running = self._process.is_running()
            self._links.ask(self._whom_to_ask())
            if self._misses_leader():
                self._missed.set()

    def _whom_to_ask(self) -> list[str]:
        if self._leads() and self._tick % 2:  # it only needs to know where it could hand over
            return []
        if not self._leads() and self._tick - self._leader_heard_at < LATE_TICKS:
            return [self._leader_name]
        return [node.name for node in self._others]

    def _heard(self, name: str, outlook: Outlook) -> None:
        self._outlooks[name] = outlook, self._tick
        is_leader = self._status is not None and self._status.leader == outlook.member_id
        longest_s = outlook.disk_wait_s and SLOW_DISK_RATIO * max(self._disk_waits_s)
        if is_leader and not outlook.misses_leader and outlook.disk_wait_s <= longest_s:
            self._leader_name, self._leader_heard_at = name, self._tick

    def _patience_s(self) -> float:
        least_s = self._config.ledger.election_ms / 1000
        return max(least_s, ROUND_TRIPS_AN_ELECTION * self._round_trip_s)

    def _is_recent(self, tick: int) -> bool:
        return (self._tick - tick) * TICK_S < self._patience_s()

    def _leads(self) -> bool:
        return self._status is not None and self._status.is_leader

    def _misses_leader(self) -> bool:
        return not self._leads() and not self._is_recent(self._leader_heard_at)

    def _followers(self) -> dict[str, Outlook]:
        """The other voters that answer, apart from the leader."""
        leader = self._status and self._status.leader
        return {
            name: outlook
            for name, (outlook, tick) in self._outlooks.items()
            if self._is_recent(tick) and outlook.member_id != leader
        }

    def _is_election_due(self) -> bool:
        agreeing = sum(outlook.misses_leader for outlook in self._followers().values())
        own = self.outlook()
        return own is not None and own.misses_leader and agreeing >= len(self._etcd.members) // 2

    def _is_any_disk_busy(self) -> bool:
        waits_s = [outlook.disk_wait_s for outlook in self._followers().values()]
        return max([self._disk_waits_s[-1], *waits_s]) > 0

    async def _call_elections(self) -> None:
        """A member with a shorter log than another's loses, and the next one has its turn."""
        turn = -1
        while True:
            if self._misses_leader():
                await asyncio.sleep(TICK_S / 2)
            else:
                turn = -1
                self._missed.clear()
                await self._missed.wait()
            if self._is_running:
                await self.look()
            if not self._is_election_due() or self._status is None:
                turn = -1
            elif turn >= 0 and self._is_any_disk_busy():  # each vote waits for syncs
                self._voting_at = self._tick
            elif turn < 0 or not self._is_recent(self._voting_at):
                turn, self._voting_at = turn + 1, self._tick
                names = sorted([self._node.name, *self._followers()])
                if names[turn % len(names)] == self._node.name:
                    log.warning("%s: a majority misses the leader; standing", self._node.name)
                    term = self._status.raft_term + 2 * (turn + 1)  # above those of earlier turns
                    await members.stand(self._etcd, self._node, self._status.header, term)

    async def _place(self) -> None:
        while True:
            await asyncio.sleep(PLACE_EVERY_S)
            trips_s = self._links.round_trips_s().values()
            self._round_trip_s = max(filter(isfinite, trips_s), default=0.0)
            if self._scrub.damage and not all(o.is_damaged for o in self._followers().values()):
                await self.hand_over("this copy is damaged")
            elif self._leads() and self._round_trip_s > DISTANT_S:
                with suppress(Unavailable):
                    await self._leave_the_coordinator()

    async def _leave_the_coordinator(self) -> None:
        coordinator = (await self._ledger.peek_head()).leader
        if any(
            n.name == coordinator and n.machine == self._node.machine for n in self._config.nodes
        ):
            await asyncio.sleep((LULL_S - time.time()) % STEP_S)
            if len(self._followers()) < len(self._others) or self._is_any_disk_busy():
                return
            # etcd takes no write until the successor has caught up, so it must have already.
            if await members.has_quorum(self._etcd, self._config.named(self._successor())):
                await self.hand_over("the leading coordinator is on this machine")

    def _successor(self) -> str:
        """The nearest follower whose copy is sound and whose disk is free."""
        followers, trips_s = self._followers(), self._links.round_trips_s()
        return min(
            followers,
            key=lambda name: (
                followers[name].is_damaged,
                followers[name].disk_wait_s,
                trips_s.get(name, inf),
            ),
        )

    async def hand_over(self, why: str) -> None:
        """Does nothing unless this member leads."""
        if self._leads() and (followers := self._followers()):
            name = self._successor()
            log.info("%s: handing the lead to %s: %s", self._node.name, name, why)
            with suppress(Unavailable):
                await members.transfer_lead(self._etcd, self._node, followers[name].member_id)
            await self.look()
