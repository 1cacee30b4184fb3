"""What a keeper does about who leads. etcd holds the elections: journal/ledger-elections.md.

1. A member that is stopping hands the lead over. So does one whose copy is damaged, since a
   learner copies the leader's.
2. After a cut, etcd's connections wait for TCP's next retransmission, for up to two minutes. A
   member that stays without a quorum, although a quorum's keepers answer, needs new ones. It
   takes them sooner if it saw the cut heal, or if the kernel shows that they wait.
3. A leader whose packets are being lost keeps its place by the heartbeats that get through, while
   records wait for seconds. Restarting it lets the others elect one of themselves.
4. A leader whose disk alone is slow keeps its place too, and holds up every write. It hands over.
5. A member that catches up over a slow link may need new connections too: `standstill.py`.
6. A leader on the leading coordinator's machine hands over within its site. The loss of that
   machine then costs a takeover, and no election.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from math import inf

from swingwatch.arrays import DEADLINE_S, STEP_S
from swingwatch.config import NodeContext
from swingwatch.ledger import members
from swingwatch.ledger.chain import BrokenChain, Head, Unavailable
from swingwatch.ledger.connections import LINGER_S
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.packet_loss import PacketLoss, stranded_hosts
from swingwatch.ledger.process import election_ms
from swingwatch.ledger.reports import ask_keepers, first_keeper
from swingwatch.ledger.standstill import Standstill
from swingwatch.ledger.sync_times import SyncTimes

log = logging.getLogger(__name__)

PROBE_S = 0.25
# How long a member may lack a quorum, in election timeouts.
AFTER_A_CUT = 3  # an election on connections that work takes up to two
WHILE_RUNNING = 12  # on slow disks or long links it can take nine
AT_A_START = 30  # doubled at each restart that brings none, as a large copy may be on its way
LOSS_LOOK_S = 0.4
ASIDE = 4  # timeouts for which a lossy leader stays down, or it would be the first to stand
STEPS_ASIDE_EVERY_S = 60.0  # at most, as every link may be losing packets
SYNC_LOOK_S = 3.0
LULL_AT_S = 1.2  # after a window's end. etcd takes no write during a hand-over
SLOW_SYNC_S = 0.25  # a write waits for two or three, and a read through the log gets 1 s
FASTER = 4  # times, that other disks must be. So the lead stays where it is if all are slow


class Leadership:
    def __init__(self, context: NodeContext, etcd: Etcd) -> None:
        self._context, self._node, self._etcd = context, context.node, etcd
        self._others = [member for member in etcd.members if member != self._node]
        self._stalls = 0  # in a row
        self.syncs = SyncTimes(etcd, self._node)
        self._stepped_aside_at_s = self._quorum_at_s = -inf
        self._timeout_s = election_ms(context.config.ledger) / 1000

    async def hand_over(self, why: str) -> None:
        """To the first sound follower that answers. Does nothing unless this member leads."""
        status = await members.status_of(self._etcd, self._node)
        if not (status and status.is_leader):
            return
        found = await first_keeper(
            self._context, self._others, lambda each: each.votes and not each.is_damaged
        )
        if found and (outlook := found[1].outlook):
            log.info("%s: handing the lead to %s: %s", self._node.name, found[0], why)
            with suppress(Unavailable):
                await members.transfer_lead(self._etcd, self._node, outlook.member_id)

    async def until_stalled(self, is_excused: Callable[[], bool]) -> None:
        """For an etcd that has just started. Returns if it needs a restart."""
        patience = AT_A_START << self._stalls
        while await self._finds_quorum(patience, is_excused):
            patience, self._stalls, self._quorum_at_s = WHILE_RUNNING, 0, time.monotonic()
            await asyncio.sleep(2 * PROBE_S)
        log.warning("%s: etcd has no quorum, although the keepers have", self._node.name)
        self._stalls += 1

    def lacks_quorum(self) -> bool:
        """For longer than an election takes."""
        return time.monotonic() - self._quorum_at_s > AFTER_A_CUT * self._timeout_s

    async def until_lossy(self, leads: Callable[[], bool]) -> None:
        """Returns if this member leads, and is losing packets to most of the others."""
        await asyncio.sleep(self._stepped_aside_at_s + STEPS_ASIDE_EVERY_S - time.monotonic())
        loss = PacketLoss(self._node.peer_port)
        while loss.lossy_hosts() <= len(self._others) // 2 or not leads():
            await asyncio.sleep(LOSS_LOOK_S)
        log.warning("%s: the leader's packets are being lost", self._node.name)
        self._stepped_aside_at_s = time.monotonic()

    async def keep_off_a_slow_disk(self, leads: Callable[[], bool]) -> None:
        """It takes two looks in a row, since any disk is slow now and then."""
        was_slow = False
        while True:
            await asyncio.sleep(SYNC_LOOK_S)
            await self.syncs.look()
            is_slow = leads() and self.syncs.mean_s > SLOW_SYNC_S
            if is_slow and was_slow:
                await self._hand_to_a_faster_disk(self.syncs.mean_s)
            was_slow = is_slow

    async def _hand_to_a_faster_disk(self, own_s: float) -> None:
        faster = [
            (each.outlook.disk_wait_s, name, each.outlook.member_id)
            for name, each in (await ask_keepers(self._context, self._others)).items()
            if each.votes and not each.is_damaged
            if each.outlook and 0 < each.outlook.disk_wait_s < own_s / FASTER
        ]
        if len(faster) > len(self._etcd.members) // 2:  # or writes would still wait for this disk
            _, name, member_id = min(faster)
            log.warning("%s: a sync takes %.2f s, so %s is to lead", self._node.name, own_s, name)
            with suppress(Unavailable):
                await members.transfer_lead(self._etcd, self._node, member_id)

    async def keep_apart(
        self, status: Callable[[], members.Status | None], head: Callable[[], Awaitable[Head]]
    ) -> None:
        """It never hands back to the member that led before, which may have had to give way."""
        before = 0
        while True:
            await asyncio.sleep((LULL_AT_S - time.time()) % STEP_S)
            if (own := status()) and not own.is_leader:
                before = own.leader or before
            elif own and own.leader:
                with suppress(Unavailable, BrokenChain):
                    await self._leave_the_machine_of(await head(), before)
            await asyncio.sleep(STEP_S / 2)

    async def _leave_the_machine_of(self, head: Head, shunned_id: int) -> None:
        own, coordinator = self._node, head.leader
        is_recording = abs(time.time() - (head.last_window_end or 0)) < 2 * DEADLINE_S
        machines = {n.name: n.machine for n in self._context.config.with_role("coordinator")}
        if not is_recording or machines.get(coordinator) != own.machine:
            return
        nearby = [n for n in self._others if n.site == own.site and n.machine != own.machine]
        for name, each in (await ask_keepers(self._context, nearby)).items():
            outlook = each.outlook if each.votes and not each.is_damaged else None
            is_fit = outlook and 0 < outlook.disk_wait_s < SLOW_SYNC_S
            if outlook and is_fit and outlook.member_id != shunned_id:
                log.info("%s: %s leads here too, so %s is to lead", own.name, coordinator, name)
                await members.transfer_lead(self._etcd, own, outlook.member_id)
                return

    async def wait_for_a_successor(self) -> None:
        await asyncio.sleep(self._stepped_aside_at_s + ASIDE * self._timeout_s - time.monotonic())

    async def _finds_quorum(self, patience: int, is_excused: Callable[[], bool]) -> bool:
        async def read() -> None:
            while not await members.has_quorum(self._etcd, self._node, LINGER_S):
                await asyncio.sleep(PROBE_S)

        reading, since_s, absent = asyncio.create_task(read()), time.monotonic(), set[str]()
        began_s, standstill = since_s, Standstill(Disk(self._context).etcd)
        try:
            while not (await asyncio.wait([reading], timeout=PROBE_S))[0]:
                if time.monotonic() - since_s > patience * self._timeout_s:
                    return False
                reports = await ask_keepers(self._context, self._others)
                running = {name for name, each in reports.items() if each.phase == "running"}
                if absent & running:  # one that had restarted would first come to the gate
                    patience, since_s = AFTER_A_CUT, time.monotonic()
                if len(running) < len(self._etcd.members) // 2 or is_excused():
                    since_s = time.monotonic()
                absent = {node.name for node in self._others} - reports.keys()
                has_waited = time.monotonic() - since_s > AFTER_A_CUT * self._timeout_s
                if has_waited and await self._is_stranded_from(running) and not reading.done():
                    return False
                is_slow = time.monotonic() - began_s > self._timeout_s and not is_excused()
                if is_slow and await self._is_left_behind(standstill) and not reading.done():
                    log.warning("%s: etcd has stopped catching up", self._node.name)
                    self._stalls = -1  # it has made progress, so the next start needs no longer
                    return False
            return True
        finally:
            reading.cancel()

    async def _is_left_behind(self, standstill: Standstill) -> bool:
        """Only while the others go on without it, so that its restart costs nothing."""
        if not await standstill.has_come():
            return False
        answers = (members.has_quorum(self._etcd, node) for node in self._others)
        return any(await asyncio.gather(*answers)) and await standstill.has_come()

    async def _is_stranded_from(self, names: set[str]) -> bool:
        """A cut between two followers heals unseen, and matters only once the leader is lost."""
        if not (stranded := stranded_hosts(self._node.peer_port)):
            return False
        resolve = asyncio.get_running_loop().getaddrinfo
        running, absent, is_resolved = set[object](), set[object](), True
        for node in self._others:
            try:
                async with asyncio.timeout(PROBE_S):
                    found = await resolve(node.host, None)
                (running if node.name in names else absent).update(each[4][0] for each in found)
            except OSError:  # which a timeout is too
                is_resolved = False
        # A member behind NAT dials from an address that is nobody's.
        return bool(stranded & running or (is_resolved and stranded - absent))
