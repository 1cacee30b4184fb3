"""Keeps up with the other stores: who is alive, their clocks, and their acknowledged ranges."""

import asyncio
import logging
import math
import time
from collections import Counter
from dataclasses import dataclass, field
from functools import reduce
from operator import or_

from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import PeerPoll, Polled
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.legacy import Legacy
from swingwatch.config import Node, NodeContext

log = logging.getLogger(__name__)

POLL_S = 1.0


@dataclass
class Peer:
    node: Node
    heard_s: float = field(default_factory=time.monotonic)
    writing_s: float = field(default_factory=time.monotonic)  # when it last could take samples
    told_s: float = -math.inf  # when it was last told that this store can take samples
    lapsed_s: float = -math.inf  # and the last time that this came too late to keep it waiting
    latest: Polled | None = None
    # Its tips as of the poll before last: anything newer may be on its way from the area anyway.
    settled: Polled | None = None
    latest_s: float = -math.inf  # when each of those two was asked for
    settled_s: float = -math.inf
    merged_into: str = ""  # our own incarnation that has had its promises up to `latest`
    complete_in: str = ""  # and the one that has had all of them
    vouched_in: str = ""  # and the one that has had them while the peer was current
    is_unsaved: bool = False  # its last promises could not be written, so `latest` is out of date
    names_a_fetch: int = 0  # that repair can ask of it at once, if it is far
    copied: Polled | None = None  # the last poll of which all was copied that belongs here


class StorePeers:
    def __init__(self, context: NodeContext, disk: StoreDisk, legacy: Legacy | None = None) -> None:
        self.links = StoreLinks(context, unsent_bytes=1 << 20)
        self.all = [Peer(node) for node in self.links.stores.values() if node.name != context.name]
        self._disk, self._legacy = disk, legacy
        self.in_other_site = [peer for peer in self.all if peer.node.site != context.node.site]
        # With two centres, `nodes/store_marks.py` sets these.
        self.wants_to_be_alone, self.left_behind = False, set[str]()
        self.silent_s = self.unmarked_at_s = math.inf
        self._load: tuple[object, float] = None, 0.0  # with what it was worked out from
        if legacy:
            disk.promises.inherit(legacy)

    @property
    def current(self) -> bool:
        """Any disk may be an old one, so a store vouches only after hearing from every other.

        It can do without one machine if two others vouch. Readers show a range only once they have
        given it to all but one machine, so one of those two has it. It needs no such two if its
        disk has the very ranges that its last process vouched for.
        """
        promises, are_independent = self._disk.promises, self.links.rule.may_hide
        unheard = [p.node.name for p in self.all if p.complete_in != promises.incarnation]
        vouching = [p.node.name for p in self.all if p.vouched_in == promises.incarnation]
        is_backed = promises.were_vouched_for or are_independent(vouching)
        has_heard = not unheard or (is_backed and not are_independent(unheard))
        return has_heard and not promises.awaits_salvage

    @property
    def may_be_marked(self) -> bool:
        """A reading of the ledger holds only while the other centre has no cause to go on alone."""
        if math.isinf(self.unmarked_at_s):
            return self.unmarked_at_s < 0
        since_s = time.monotonic() - self.silent_s
        return self.links.rule.may_hide(
            peer.node.name
            for peer in self.in_other_site
            if peer.told_s < since_s
            or peer.lapsed_s > self.unmarked_at_s
            or (peer.latest and peer.latest.wants_to_be_alone)
        )

    def note_told(self, name: str) -> None:
        now_s = time.monotonic()
        for peer in (peer for peer in self.in_other_site if peer.node.name == name):
            if now_s - peer.told_s > self.silent_s:
                peer.lapsed_s = now_s
            peer.told_s = now_s

    def absent(self) -> set[str]:
        """Not one whose answer is still on its way, behind samples on a slow link."""
        since_s = time.monotonic() - self._disk.settings.absent_s
        awaited = {peer.node.name for peer in self.all if peer.settled} & self.links.up.keys()
        return {peer.node.name for peer in self.all if peer.heard_s < since_s} - awaited

    def retiring(self) -> list[str]:
        """One store's word is enough, so that a store that missed the change still takes over."""
        told = set(self._disk.settings.retiring).union(*(each.retiring for each in self._polls()))
        return sorted(told & self.links.stores.keys())

    def held_bytes(self) -> int:
        """The largest of the stores' settings, so that one store's mistake releases nothing."""
        return max([self._disk.held_bytes, *(each.held_bytes for each in self._polls())])

    def held_usage(self) -> Counter[int]:
        """The most that another store counts for each half, under the same holds as this one."""
        polls = (each for each in self._polls() if each.holds_digest == self._disk.holds.digest)
        return reduce(or_, (Counter(each.held_usage) for each in polls), Counter[int]())

    def needed_bytes(self) -> int:
        """What this store needs at the measured rates, also of the areas that it may take over."""
        disk = self._disk
        told = [disk.area_needs, *(each.area_needs for each in self._polls())]
        if self._load[0] != (basis := (told, disk.duty)):  # every gateway asks, every 2 s
            self._load = basis, disk.duty.load(reduce(or_, map(Counter, told), Counter[int]()))
        return round(max(sum(disk.needs.values()), self._load[1]))

    def sampled_areas(self) -> set[int]:
        """Those of which some store has samples, whether or not they are still in the cluster."""
        spans = (span for p in self.all if p.latest for span in p.latest.sampled_areas or [])
        return self._disk.sampled_areas().union(*(range(*span) for span in spans))

    def know_all_samples(self) -> bool:
        """Whether `sampled_areas` is complete."""
        polls = [peer.latest for peer in self.all]
        return self._disk.samples.is_surveyed and all(
            each and each.surveyed and each.sampled_areas is not None for each in polls
        )

    def _polls(self) -> list[Polled]:
        absent = self.absent()
        return [peer.latest for peer in self.all if peer.latest and peer.node.name not in absent]

    async def run(self) -> None:
        self.links.dial(peer.node for peer in self.all)
        try:
            async with asyncio.TaskGroup() as group:
                for peer in self.all:
                    group.create_task(self._follow(peer))
                await asyncio.Event().wait()
        finally:
            await self.links.close()

    async def _follow(self, peer: Peer) -> None:
        while True:
            ours, last = self._disk.promises.incarnation, peer.latest
            poll = PeerPoll("", 0)
            if last and peer.merged_into == ours:
                poll = PeerPoll(last.incarnation, last.last_change)
            asked_s = time.monotonic()
            reply = await self.links.ask(peer.node.name, poll)
            if not isinstance(reply, Polled):
                peer.settled = None
                await asyncio.sleep(POLL_S / 10)
                continue
            if not reply.cannot_write:
                peer.writing_s = time.monotonic()
            is_recent = peer.settled and not peer.is_unsaved  # or `last` is from before a cut
            peer.heard_s, peer.settled = time.monotonic(), (is_recent and last) or reply
            peer.settled_s = asked_s if peer.settled is reply else peer.latest_s
            self._disk.clock.hear(peer.node.machine, reply.clock_s)
            try:
                self._disk.note_restore(reply.restored_ms)
                self._disk.backlogs.merge(reply.backlogs)
                self._disk.backlogs.save()
                await self._disk.promises.add_in_steps(self._disk.kept_parts(reply.promises))
            except OSError as error:
                if not peer.is_unsaved:
                    log.error("cannot save the ranges that %s sent: %s", peer.node.name, error)
                peer.is_unsaved = True
            else:
                peer.is_unsaved, reply.promises = False, []
                peer.latest, peer.latest_s, peer.merged_into = reply, asked_s, ours
                if reply.more_promises:
                    continue
                peer.complete_in = ours
                if reply.current:
                    peer.vouched_in = ours
                if self._legacy and self.current:
                    self._disk.promises.bequeath(self._legacy)
            await asyncio.sleep(POLL_S)
