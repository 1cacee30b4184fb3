"""Decides when etcd elects a new leader. journal/ledger-elections.md has the measurements.

etcd sends no heartbeat while it syncs, so its own timer cannot tell a slow disk from a dead leader.
That timer is therefore long, and the keepers call the elections. Raft is safe whenever one is held.

1. Each keeper asks the leader's for its report twenty times a second, and all once that is late.
2. It misses the leader after a short time with no good report from it. A report is good if that
   etcd runs, and has not been waiting for its disk much longer than this member's etcd does.
3. Once a majority misses the leader, they stand in turn, so that the vote is not split. Each tells
   the others its term. The turns grow longer, until etcd's own timer can run out between them.
4. A member does not lead beside the leading coordinator, or the loss of that one machine would
   cost an election and then a takeover.
5. Nor does a member whose copy is damaged, since a learner copies the leader's.
6. After a cut, etcd's connections wait for TCP's next retransmission, for up to two minutes. A
   member that the cut has left without a quorum is restarted, which gives it new ones.
7. A learner's copy can fill the leader's link, and an election starts it again. So after one
   election during a rejoin, the keepers are more patient until that rejoin ends.
"""

import asyncio
import logging
import time
from collections import deque
from contextlib import suppress
from math import inf, isfinite

from msgspec.structs import replace

from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.connections import LINGER_S
from swingwatch.ledger.gate import Outlook
from swingwatch.ledger.process import OWN_ELECTION_MS, EtcdProcess
from swingwatch.ledger.reports import KeeperLinks
from swingwatch.ledger.scrub import Scrub
from swingwatch.ledger.wal import LogEnd

log = logging.getLogger(__name__)

# Times are counted in ticks, so a keeper that was itself held up blames nobody for that.
TICK_S = 0.05
LATE_TICKS = 2
ROUND_TRIPS_AN_ELECTION = 3
SLOW_DISK_RATIO = 4  # of the leader's wait for its disk, to the longest recent one here
REMEMBERED_TICKS = 600  # of this member's own disk
DISTANT_S = 0.005  # with shorter round trips, an election and a takeover together are quick
PLACE_EVERY_S = 0.5
TURN_GROWTH = 1.4
LONGEST_TURN_S = 2 * OWN_ELECTION_MS / 1000 + 2  # etcd's timer takes up to twice its setting
HEARD_S = 1.0  # for which a report shows that its keeper can be reached
STALL_S = 1.0  # without a quorum, although its keepers can be reached
# Of time in which an etcd wants the processor. Not 0, as on a starved machine an idle one does too.
BUSY_WEIGHT = 0.2
FIRST_STALL_S = 2.0  # after etcd's start, when a quorum cannot be expected yet
# etcd serves once it has announced itself. An election just then loses that, and costs it 11 s.
RECONNECTING_TURN_S = 1.0
MOST_RESTARTS = 3  # for one cut, in case that happens all the same
BACK_OFF_S = 130.0  # TCP's longest wait
COPYING_PATIENCE_S = 2.0  # outlasts a long queue and a retransmission, but not etcd's own timer
JOINING_S = 5.0  # for which a report shows that its keeper is rejoining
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
        self._called_term = self._highest_call = self._turns = self._restarts = 0
        self._is_stalled = self._is_reconnecting = self._spares_a_copy = False
        self._wants_processor = False
        self.log_at_restart: LogEnd | None = None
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
            called_term=self._called_term,
            log=self.log_at_restart if self._is_reconnecting else None,
            wants_processor=self._wants_processor,
        )

    async def look(self) -> members.Status | None:
        """Asks this member's etcd who leads."""
        status = await members.status_of(self._etcd, self._node)
        before, self._status = self._status, status or self._status
        self._is_reconnecting &= status is None
        if status and before and before.leader and not status.leader:  # it was asked for its vote
            self._voting_at = self._tick
        if status and status.leader and (not before or before.leader != status.leader):
            self._leader_heard_at = self._tick
            self._spares_a_copy = before is not None and bool(self._joiners())
            leader = "this member" if status.is_leader else f"member {status.leader:x}"
            log.info("%s: %s leads", self._node.name, leader)
        return status

    def note_stopped(self) -> None:
        """etcd gives no status until it has a leader, so one that reconnects keeps its last."""
        self._status = (
            replace(self._status, leader=0) if self._is_stalled and self._status else None
        )
        self._is_reconnecting, self._is_stalled = self._status is not None, False

    async def until_stalled(self) -> None:
        """Returns if a cut has healed since this etcd started, but has left it without a quorum."""
        started_s = time.monotonic()
        await asyncio.sleep(FIRST_STALL_S)
        while True:
            await asyncio.sleep(STALL_S / 4)
            has_healed = self._links.healed_at_s > max(started_s, time.monotonic() - BACK_OFF_S)
            is_unannounced = self._is_reconnecting and self._restarts < MOST_RESTARTS
            if (has_healed or is_unannounced) and await self._stays_without_quorum():
                log.warning("%s: a cut has healed, but etcd has no quorum", self._node.name)
                self._is_stalled, self._restarts = True, 1 if has_healed else self._restarts + 1
                return

    async def _stays_without_quorum(self) -> bool:
        """A slow election looks the same, so time in which a member is busy counts for less."""

        async def read() -> None:
            while not await members.has_quorum(self._etcd, self._node, LINGER_S):
                await asyncio.sleep(TICK_S)

        reading, idle_s = asyncio.create_task(read()), 0.0
        try:
            while not reading.done() and self._can_reach_a_quorum():
                if idle_s >= STALL_S + 2 * ROUND_TRIPS_AN_ELECTION * self._round_trip_s:
                    return True
                await asyncio.sleep(TICK_S)
                recent = [each for each, tick in self._outlooks.values() if self._is_recent(tick)]
                if not self._disk_waits_s[-1] and not any(each.disk_wait_s for each in recent):
                    is_busy = self._wants_processor or any(each.wants_processor for each in recent)
                    idle_s += TICK_S * (BUSY_WEIGHT if is_busy else 1)
            return False
        finally:
            reading.cancel()

    def _can_reach_a_quorum(self) -> bool:
        heard = sum(time.monotonic() - at_s < HEARD_S for at_s in self._links.running_at_s.values())
        hears_leader = (self._tick - self._leader_heard_at) * TICK_S < HEARD_S
        return hears_leader or heard >= len(self._etcd.members) // 2

    async def _count_ticks(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            waits_for_disk, self._wants_processor = self._process.activity()
            if not waits_for_disk:
                self._disk_was_free_at = self._tick + 1
            self._disk_waits_s.append(max(0, self._tick - self._disk_was_free_at) * TICK_S)
            self._tick += 1
            self._is_running = self._process.is_running()
            self._spares_a_copy &= bool(self._joiners())
            self._links.ask(self._whom_to_ask())
            if self._misses_leader():
                self._missed.set()

    def _whom_to_ask(self) -> list[str]:
        if self._leads() and self._tick % 2:  # it only needs to know where it could hand over
            return []
        if not self._leads() and self._tick - self._leader_heard_at < LATE_TICKS:
            return [self._leader_name, *self._joiners()]
        return [node.name for node in self._others]

    def _joiners(self) -> list[str]:
        heard = self._links.joining_at_s.items()
        return [name for name, at_s in heard if time.monotonic() - at_s < JOINING_S]

    def _heard(self, name: str, outlook: Outlook) -> None:
        before, _ = self._outlooks.get(name, (outlook, 0))
        self._outlooks[name] = outlook, self._tick
        self._highest_call = max(self._highest_call, outlook.called_term)
        if outlook.called_term > before.called_term:
            self._note_turn()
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
        silent_s = (self._tick - self._leader_heard_at) * TICK_S
        is_excused = self._spares_a_copy and silent_s < COPYING_PATIENCE_S
        return not (self._leads() or is_excused or self._is_recent(self._leader_heard_at))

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

    def _note_turn(self) -> None:
        self._turns, self._voting_at = self._turns + 1, self._tick

    def _is_own_turn(self) -> bool:
        """The one who has waited longest stands first, and the next one if it does not."""
        own, followers = self.outlook(), self._followers()
        logs = [each.log for each in (own, *followers.values()) if each and each.log]

        def may_win(outlook: Outlook | None) -> bool:
            return outlook is not None and (outlook.log is None or outlook.log == max(logs))

        if not may_win(own):
            return False
        calls = {name: each.called_term for name, each in followers.items() if may_win(each)}
        ahead = sum(
            (term, name) < (self._called_term, self._node.name) for name, term in calls.items()
        )
        step_s = max(self._patience_s(), RECONNECTING_TURN_S if self._is_reconnecting else 0.0)
        turn_s = step_s * TURN_GROWTH ** min(self._turns - 1, 20) if self._turns else 0.0
        waited_s = (self._tick - self._voting_at) * TICK_S
        return waited_s >= min(turn_s, LONGEST_TURN_S) + ahead * step_s

    async def _call_elections(self) -> None:
        """A member with a shorter log than another's loses, and the next one has its turn."""
        was_due, healed_at_s = False, self._links.healed_at_s
        while True:
            if self._misses_leader():
                await asyncio.sleep(TICK_S / 2)
            else:
                was_due = False
                self._missed.clear()
                await self._missed.wait()
                self._turns = int(self._turns > 0 and self._is_recent(self._voting_at))
            if healed_at_s != self._links.healed_at_s:
                self._turns, healed_at_s = min(self._turns, 1), self._links.healed_at_s
            if self._is_reconnecting and not self._is_running:  # it would not hear a call at once
                self._turns, self._voting_at = 1, self._tick
            if self._is_running and not self._is_reconnecting:
                await self.look()
            is_due = self._is_election_due()
            if is_due and not (was_due or self._turns):
                self._voting_at = self._tick
            was_due = is_due
            if not is_due or self._status is None:
                continue
            if self._turns and self._is_any_disk_busy():  # each vote waits for syncs
                self._voting_at = self._tick
            elif self._is_own_turn():
                log.warning("%s: a majority misses the leader; standing", self._node.name)
                # A status has the term of the last entry, and a call raises the term by one more.
                term = max(self._status.raft_term, self._highest_call) + 2
                self._called_term = self._highest_call = term
                self._note_turn()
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

    def likeliest_to_stay(self) -> str | None:
        """Of the keepers that have just said that they run a voter: the leader's, if it has."""
        heard = self._links.running_at_s.items()
        running = [name for name, at_s in heard if time.monotonic() - at_s < HEARD_S]
        return max(running, key=lambda name: name == self._leader_name, default=None)

    async def hand_over(self, why: str) -> None:
        """Does nothing unless this member leads."""
        if self._leads() and (followers := self._followers()):
            name = self._successor()
            log.info("%s: handing the lead to %s: %s", self._node.name, name, why)
            with suppress(Unavailable):
                await members.transfer_lead(self._etcd, self._node, followers[name].member_id)
            await self.look()
