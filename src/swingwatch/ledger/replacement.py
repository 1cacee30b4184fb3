"""When a member's copy may be replaced by the running ledger's. journal/start-gate.md says why.

The old copy is deleted only once the new one is the same ledger, has the newest record that the
old one is known to have held, and shows no damage.
"""

import asyncio
import logging
import time
from collections.abc import Iterable, Mapping
from contextlib import suppress

from swingwatch.config import Node, NodeContext
from swingwatch.ledger import members
from swingwatch.ledger.chain import BrokenChain, Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.disk import Disk, Holdings
from swingwatch.ledger.gate import Report
from swingwatch.ledger.reports import Order, ask_keeper
from swingwatch.ledger.scrub import Copy
from swingwatch.ledger.wal import LogEnd

log = logging.getLogger(__name__)

LAST_SPARE_S = 30.0  # that a member with no vote may go first. Its disk may be dead


class Replacement:
    """Each method raises Unavailable, with what stands in the way."""

    def __init__(self, context: NodeContext, ledger: Ledger, disk: Disk) -> None:
        self._context, self._node, self._ledger, self._disk = context, context.node, ledger, disk
        self._etcd = ledger.etcd
        self._others = [node for node in self._etcd.members if node != self._node]
        self._fatal_copies = 0  # in a row
        self._yields_until_s = 0.0  # 0 unless it has waited for its turn since its last rejoin

    async def check_may_begin(self, sponsor: Node, old: Holdings) -> None:
        status = await self._status(sponsor)
        if not await self._has_all_of(old, status.header.cluster_id):
            raise Unavailable(
                f"the running ledger lacks records that {self._disk.folder} holds. Bring back the "
                "other members' data, or move this folder away to join without those records"
            )
        if not self._disk.has_room(status.db_size, counting_copies=True):
            raise Unavailable(self._disk.lack_of_room())
        if old.cluster and (url := await members.live_namesake(self._etcd, sponsor, self._node)):
            raise Unavailable(f"{self._node.name} also runs at {url}: stop one of the two")

    async def _has_all_of(self, old: Holdings, cluster: int) -> bool:
        if old.newest is None:
            return old.cluster in (None, cluster)
        try:
            return await self._ledger.holds(old.newest, timeout_s=members.PROBE_TIMEOUT_S)
        except BrokenChain as error:
            raise Unavailable(f"the running ledger cannot be compared: {error}") from None

    async def check_turn(self, sponsor: Node, reports: Mapping[str, Report]) -> None:
        """A member that gives up its vote leaves one log fewer, so they do that one at a time."""
        listed = await members.list_members(self._etcd, sponsor)
        voters = [member for member in listed if not member.is_learner]
        if not any(member.is_of(self._node) for member in voters):
            return
        self._yields_until_s = self._yields_until_s or time.monotonic() + LAST_SPARE_S
        is_last_spare = len(voters) - 1 <= len(self._etcd.members) // 2
        yields = is_last_spare and time.monotonic() < self._yields_until_s
        for node in (node for node in self._others if node.name in reports):
            has_vote = any(member.is_of(node) for member in voters)
            goes_first = not has_vote and (yields or reports[node.name].keeps_turn)
            if reports[node.name].phase == "joining" or goes_first:
                raise Unavailable(f"waiting for {node.name} to rejoin first")

    async def make_room(self, sponsor: Node) -> None:
        """Without room for both, the old copy goes once another member's is proved in its place."""
        size_bytes = (await self._status(sponsor)).db_size
        if not self._disk.has_room(size_bytes):
            if not await self._sound_member(prefer_leader=True):
                raise Unavailable("there is no room for two copies, and the others' are damaged")
            await asyncio.to_thread(self._disk.drop_set_aside)
        if not self._disk.has_room(size_bytes):
            raise Unavailable(self._disk.lack_of_room())

    async def give_up_vote(self, sponsor: Node, alive: Iterable[Node]) -> None:
        if own := (await asyncio.to_thread(self._disk.inspect))[0]:
            await asyncio.to_thread(self._disk.note_left, own)  # the keeper may die in between
        await members.remove_identities(self._etcd, sponsor, self._node, alive)
        status = await self._status(sponsor)
        left_at = LogEnd(status.raft_term, status.raft_index, status.header.cluster_id)
        await asyncio.to_thread(self._disk.note_left, left_at)
        await asyncio.to_thread(self._disk.begin_join)

    async def prove(self) -> None:
        """Checks the learner's copy. If that is damaged, so probably is the leader's."""
        copy = Copy(self._etcd, self._node)
        try:
            await copy.check()
            self._disk.note_newest((await copy.head()).newest)
        except BrokenChain as error:
            log.error("%s: the new copy is damaged: %s", self._node.name, error)
            asks = (ask_keeper(self._context, node, Order(scrub=True)) for node in self._others)
            await asyncio.gather(*asks)
            # Some damage shows only in a copy of the leader's file, and not in its answers.
            if sound := await self._sound_member(prefer_leader=False):
                await self._give_lead_to(sound)
                raise Unavailable(
                    f"the copy was damaged, and comes from {sound.name} now"
                ) from None
            # Staying out would save no record, and the old copy may be the last sound one.
            if kept := await asyncio.to_thread(self._disk.keep_set_aside, str(error)):
                log.error("%s: every member's copy is damaged; keeping %s", self._node.name, kept)
        self._note_proved()

    async def prove_reused(self, sponsor: Node) -> None:
        """Checks a learner's copy that began as this member's own, so any damage is its own."""
        copy = Copy(self._etcd, self._node)
        try:
            await copy.check()
            await copy.check_against(sponsor)
            self._disk.note_newest((await copy.head()).newest)
        except BrokenChain as error:
            raise Unavailable(f"its old copy is damaged, and is not used: {error}") from None
        self._note_proved()

    def _note_proved(self) -> None:
        self._disk.note_proved()
        self._fatal_copies, self._yields_until_s = 0, 0.0

    async def note_fatal_copy(self) -> None:
        """Some damage ends any etcd that reads it, so the lead moves on with no look at the copy.
        That happens ever more seldom, since the cause may be on this machine."""
        self._fatal_copies += 1
        if self._fatal_copies > 1 and self._fatal_copies.bit_count() == 1:
            for node in self._others:
                status = await members.status_of(self._etcd, node)
                if status and status.leader and not (status.is_leader or status.is_learner):
                    log.error("%s: etcd dies of the copy; asking %s", self._node.name, node.name)
                    await self._give_lead_to(node)
                    break

    async def _sound_member(self, *, prefer_leader: bool) -> Node | None:
        """None if a quorum's copies are all damaged."""
        statuses = await asyncio.gather(*(members.status_of(self._etcd, n) for n in self._others))
        pairs = zip(self._others, statuses, strict=True)
        voters = [(node, s) for node, s in pairs if s and s.leader and not s.is_learner]
        damaged = 0
        for node, _ in sorted(voters, key=lambda each: each[1].is_leader != prefer_leader):
            try:
                with suppress(Unavailable):
                    await Copy(self._etcd, node).check()
                    return node
            except BrokenChain:
                damaged += 1
        listed = await members.list_members(self._etcd, voters[0][0]) if voters else []
        if damaged <= sum(not member.is_learner for member in listed) // 2:
            raise Unavailable("no member that answers has a sound copy")
        return None

    async def _give_lead_to(self, node: Node) -> None:
        heir = await self._status(node)
        for other in self._others:
            status = await members.status_of(self._etcd, other)
            if other != node and status and status.is_leader:
                await members.transfer_lead(self._etcd, other, heir.header.member_id)

    async def _status(self, node: Node) -> members.Status:
        if (status := await members.status_of(self._etcd, node)) is None:
            raise Unavailable(f"{node.name} does not answer")
        return status
