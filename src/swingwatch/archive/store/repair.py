"""Copies from the other stores whatever this one should hold and does not.

Each store's slot files are logs. This one reads every other's from where it left off, so mending a
gap costs as much as the gap, however full the disks are. It reads from all stores at once, but
each slot from one at a time, so that nothing is fetched twice.

A batch should cross to this site only once: journal/long-links.md. So before it fetches from a far
store, it waits for the batches that the areas are still bringing, and copies from its neighbours.
It shares the rest with them.
"""

import asyncio
import logging
import math
import time
import zlib
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import suppress
from weakref import WeakValueDictionary

from swingwatch.archive import messages
from swingwatch.archive.batch import Batch, BatchName, digest_of
from swingwatch.archive.copies import fetch, fetch_some
from swingwatch.archive.links import R, StoreLinks
from swingwatch.archive.placement import areas_at, areas_taken_over, homes
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.peers import POLL_S, Peer, StorePeers
from swingwatch.config import NodeContext

log = logging.getLogger(__name__)

TURN_S = 10.0  # with one store, so that a long repair still sees to new samples and new placements
OPEN_SLOTS = 2
FEWEST_A_FETCH = 128
FETCHES_AT_ONCE = 4  # the peer reads some while we write others
FAR_TURN_S = 60.0  # each turn begins with a listing, which takes room on the link too
# One fetch from a far store takes on as many names as come in about a second, within these bounds.
FAR_NAMES, MOST_FAR_NAMES, FAR_FETCH_S = 16, 1024, 1.0
SHARED_FETCHES = 32  # at least, for what is left, if a neighbour may be fetching the next names
FAR_SILENCE_S = 30.0  # on a full link, a piece of the answer comes only every few seconds
ARRIVAL_S = 8.0  # by when an area's new batch has crossed a lossy link, and reached the neighbours
# A store is caught up while it has all that another had this long ago. That allows for two turns
# that each wait for arrivals, however many batches come in that time.
CAUGHT_UP_S = 30.0


class Repairer:
    def __init__(self, context: NodeContext, disk: StoreDisk, peers: StorePeers) -> None:
        self.repaired_batches = 0
        self.caught_up_with: set[str] = set()
        self.short_of_room: dict[str, set[int]] = {}  # by store: the areas that it cannot copy
        self.retiring: list[str] = []
        self.own_areas: set[int] = set()  # whose home it is when none is absent or retiring
        self.future_areas: set[int] = set()  # and once the retiring stores have been removed
        self._name, self._stores = context.name, context.config.with_role("store")
        self._disk, self._peers = disk, peers
        self._placed_by: object = None
        self._known: object = None
        self._holds_from: set[str] = set()
        self._areas: set[int] = set()
        self._placement, self._losses = b"", 0
        self._turns: WeakValueDictionary[object, asyncio.Lock] = WeakValueDictionary()
        # Links of their own, so that no poll waits behind samples.
        self._bulk = StoreLinks(context, unsent_bytes=1 << 20, may_stripe=True)
        self._site = context.node.site
        self._sealing = asyncio.Lock()

    async def run(self) -> None:
        self._place()
        self._bulk.dial(peer.node for peer in self._peers.all)
        try:
            async with asyncio.TaskGroup() as group:
                for peer in self._peers.all:
                    group.create_task(self._follow(peer))
        finally:
            await self._bulk.close()

    @property
    def is_catching_up(self) -> bool:
        """With a store of another site that answers."""
        far = self._peers.in_other_site
        return any(peer.settled and peer.node.name not in self.caught_up_with for peer in far)

    def _is_far(self, peer: Peer) -> bool:
        return peer.node.site != self._site

    async def _follow(self, peer: Peer) -> None:
        loop, lapse = asyncio.get_running_loop(), None
        while True:
            name, was_unsaved, poll = peer.node.name, peer.is_unsaved, peer.settled
            needs, polled_s = self._needs(), peer.settled_s
            try:
                await self._copy_holds(peer)
                self._confirm_holds()
                done = await self._copy_samples(peer) & await self._copy_sealed(peer)
            except OSError as error:
                log.log(logging.INFO if name in self.caught_up_with else logging.DEBUG, "%s", error)
                done = False
            done &= needs == self._needs() and not (was_unsaved or peer.is_unsaved)
            peer.copied = poll if done else None
            if lapse:
                lapse.cancel()
            if done and (left_s := polled_s + CAUGHT_UP_S - time.monotonic()) > 0:
                self.caught_up_with.add(name)
                lapse = loop.call_later(left_s, self.caught_up_with.discard, name)
            else:
                self.caught_up_with.discard(name)
            await asyncio.sleep(POLL_S / 2)

    def _needs(self) -> object:
        """Changes whenever what was caught up with may no longer be."""
        self._place()
        if self._losses != self._disk.samples.losses:
            self._losses = self._disk.samples.losses
            self.caught_up_with.clear()
        return self._placed_by, self._losses

    def _place(self) -> None:
        """An area that has left the cluster keeps its three copies."""
        absent, retiring = self._peers.absent(), self._peers.retiring()
        told = [peer.latest and peer.latest.sampled_areas for peer in self._peers.all]
        if (known := (told, self._disk.areas, set(self._disk.samples.usage))) != self._known:
            self._known, self._all_areas = known, self._disk.areas | self._peers.sampled_areas()
        areas, behind = self._all_areas, self._peers.left_behind
        if (absent, retiring, areas, behind) != self._placed_by:
            self._placed_by, self.retiring = (absent, retiring, areas, behind), retiring
            staying = [node for node in self._stores if node.name not in retiring]
            self.own_areas = areas_at(self._name, areas, self._stores)
            self.future_areas = areas_at(self._name, areas, staying)
            present = [node for node in staying if node.name not in absent]
            self._areas = areas_at(self._name, areas, present)
            self._areas |= areas_taken_over(self._name, areas, present, behind)
            # A cursor holds only for the set of areas that was copied under it.
            self._placement = b"%08x" % zlib.crc32(repr(sorted(self._areas)).encode())
            self.caught_up_with.clear()

    def _confirm_holds(self) -> None:
        """This disk's list may be old or damaged, so the other stores' lists must come first."""
        others = {peer.node.name for peer in self._peers.all}
        if self._holds_from and others <= self._holds_from | self._peers.absent():
            self._disk.holds.is_confirmed = True

    async def _copy_samples(self, peer: Peer) -> bool:
        if (polled := peer.settled) is None:
            return False
        is_far, short = self._is_far(peer), set[int]()
        until_s = time.monotonic() + (FAR_TURN_S if is_far else TURN_S)
        unfinished = self._unfinished(peer, polled) if self._areas else []
        left = self._by_urgency(unfinished, max(polled.tips, default=0))
        while left:
            free = (each for each in left if (each, is_far) not in self._turns)
            left.remove(slot := next(free, left[0]))
            if (halves := await self._copy_slot(peer, polled, slot, until_s)) is None:
                return False
            short.update(halves)
        self.short_of_room[peer.node.name] = short
        # A liar can send each store other batches, and must not keep them from ever catching up.
        return polled.surveyed and short.issubset(polled.greedy_areas)

    def _unfinished(self, peer: Peer, polled: messages.Polled) -> list[int]:
        """It is asked twice a second of thousands of slots, so it passes over the plain cases."""
        states, first_slot = self._disk.samples.states, self._disk.first_slot
        source = self._source(peer)
        return [
            slot
            for slot, tip in polled.tips.items()
            if tip
            if slot < first_slot
            or not (state := states.get(slot))
            or state.skipped
            or state.cursors.get(source, 0) < tip
        ]

    def _source(self, peer: Peer) -> bytes:
        """The name of its cursor in a slot that has not expired."""
        name = peer.node.name
        return self._placement + name.encode() + b" retiring" * (name in self.retiring)

    def _by_urgency(self, slots: list[int], newest: int) -> list[int]:
        """The slots that are being written, then those that events hold, and then the newest."""
        held = self._disk.holds.by_slot
        return sorted(slots, key=lambda s: (s <= newest - OPEN_SLOTS, s not in held, -s))

    async def _copy_slot(
        self, peer: Peer, polled: messages.Polled, slot: int, until_s: float
    ) -> Iterable[int] | None:
        """Gives the halves that it has no room for, or None if it must stop for now.

        Far stores take turns among themselves, since a slow link must not hold up the neighbours.
        """
        async with self._turns.setdefault((slot, self._is_far(peer)), asyncio.Lock()):
            return await self._copy_log(peer, polled, slot, until_s)

    async def _copy_log(
        self, peer: Peer, polled: messages.Polled, slot: int, until_s: float
    ) -> Iterable[int] | None:
        tip = polled.tips[slot]
        while self._disk.keeps(slot):
            source, areas = self._source(peer), self._areas
            is_last_chance = peer.node.name in self.retiring  # so no area's share is a limit
            if slot < self._disk.first_slot:
                source += self._disk.digest_at(slot)
            if slot not in self._disk.samples.states:  # opening it takes a while
                await asyncio.sleep(0)
            state = self._disk.samples.state(slot)
            first, halves = state.skipped.get(source, (0, {}))
            if state.cursors.get(source, 0) >= tip and any(
                self._disk.has_room_for(half) or state.usage[half] != size_bytes
                for half, size_bytes in halves.items()
            ):
                state.cursors[source] = first
                del state.skipped[source]
            if (reached := state.cursors.get(source, 0)) >= tip:
                return halves
            if self._disk.room_bytes <= 0:
                return None
            tail = await self._ask(peer, messages.Tail(slot, reached, tip), messages.Tailed)
            names = [name for name in tail.names if name.area in areas]
            if (skipped := await self._copy(peer, slot, names, is_last_chance, until_s)) is None:
                return None
            for half in skipped:
                state.skipped.setdefault(source, (reached, {}))[1][half] = state.usage[half]
            if self._disk.samples.states.get(slot) is state:  # no damage was found meanwhile
                self._advance(slot, source, tail.reached, newest=slot >= max(polled.tips))
            if time.monotonic() > until_s:
                return None
        return ()

    def _advance(self, slot: int, source: bytes, reached: int, newest: bool) -> None:
        """A cursor that is behind costs only some listing, so most moves are not worth a sync.
        The one on the disk never passes a batch that was skipped."""
        state = self._disk.samples.state(slot)
        is_near = reached >> 24 == state.cursors.get(source, 0) >> 24  # within 17 s of each other
        if (newest and is_near) or source in state.skipped:
            state.cursors[source] = reached
        else:
            self._disk.samples.add(slot, [], {source: reached})

    async def _copy(
        self, peer: Peer, slot: int, names: list[BatchName], is_last_chance: bool, until_s: float
    ) -> set[int] | None:
        """Gives the areas whose share has no room for some of these, or None if time ran out."""
        if not self._disk.keeps(slot):
            return set()
        skipped: set[int] = set()

        def may_take(name: BatchName) -> bool:
            has_room = self._disk.may_repair(name, is_last_chance)
            if not has_room and not self._disk.has_expired(name):
                skipped.add(name.half)
            return has_room

        def lacking(some: list[BatchName]) -> list[BatchName]:
            is_kept = self._disk.keeps(slot)
            return list(filter(may_take, self._disk.samples.missing(slot, some))) if is_kept else []

        async def taken(replies: AsyncIterator[list[Batch]]) -> AsyncIterator[list[Batch]]:
            """A batch that the peer has lost is listed again once the peer has mended it."""
            async for batches in replies:
                if self._disk.room_bytes <= 0:
                    raise OSError("repair has stopped, as the disk is full")
                batches = [batch for batch in batches if may_take(batch.name)]
                self._disk.room_bytes -= sum(len(batch.blob) for batch in batches)
                yield batches
                self.repaired_batches += len(batches)

        async def fetch_near(part: list[BatchName]) -> None:
            await self._disk.samples.add_stream(slot, taken(fetch(self._bulk, store, part)))

        async def fetch_far() -> None:
            """Each reply is indexed at once, so that the neighbours can copy it."""

            async def one_reply() -> AsyncIterator[list[Batch]]:
                asked_s = time.monotonic()
                batches, answered = await fetch_some(self._bulk, store, part, FAR_SILENCE_S)
                fitting = answered * min(4, FAR_FETCH_S / (time.monotonic() - asked_s))
                peer.names_a_fetch = round(fitting)
                left.extendleft(reversed(part[answered:]))
                yield batches

            while left and time.monotonic() < until_s:
                most = len(left) // SHARED_FETCHES if has_neighbours else MOST_FAR_NAMES
                count = min(max(FAR_NAMES, min(peer.names_a_fetch, most)), len(left))
                if part := lacking([left.popleft() for _ in range(count)]):
                    self._bulk.widen(store)
                    await self._disk.samples.add_stream(slot, taken(one_reply()))

        store, wanted, left = peer.node.name, lacking(names), deque[BatchName]()
        has_neighbours = not all(map(self._is_far, self._peers.all))
        if wanted and self._is_far(peer):
            await self._let_others_bring(peer, slot, lambda: bool(lacking(wanted)), until_s)
            left.extend(self._own_first(lacking(wanted)))
            fetches = [fetch_far() for _ in range(FETCHES_AT_ONCE)]
        else:
            share = max(FEWEST_A_FETCH, math.ceil(len(wanted) / FETCHES_AT_ONCE))
            fetches = [fetch_near(wanted[at : at + share]) for at in range(0, len(wanted), share)]
        for failure in await asyncio.gather(*fetches, return_exceptions=True):
            if failure is not None:
                raise failure
        return None if left else skipped

    async def _let_others_bring(
        self, far: Peer, slot: int, lacks_any: Callable[[], bool], until_s: float
    ) -> None:
        """If it was caught up a moment ago, the batches are new ones, and on their way."""
        arrived_s = until_s - FAR_TURN_S + ARRIVAL_S
        while far.node.name in self.caught_up_with and time.monotonic() < arrived_s and lacks_any():
            await asyncio.sleep(POLL_S / 4)
        for peer in self._peers.all:
            polled = peer.settled and peer.latest
            if polled and polled.tips.get(slot) and not self._is_far(peer) and lacks_any():
                with suppress(OSError):
                    await self._copy_slot(peer, polled, slot, until_s)

    def _own_first(self, names: list[BatchName]) -> list[BatchName]:
        """Of two homes in a site, one begins with an area's oldest batches and the other with its
        newest. Each copies the other's, so they meet in the middle, and neither need wait."""
        here = [node for node in self._stores if node.site == self._site]
        own = {a for a in {name.area for name in names} if homes(a, here)[0].name == self._name}
        names = sorted(names, key=lambda name: (name.start_ms, name.digest))
        return [n for n in names if n.area in own] + [n for n in names[::-1] if n.area not in own]

    async def _copy_holds(self, peer: Peer) -> None:
        holds = self._disk.holds
        if peer.settled and peer.latest:
            if peer.latest.holds_digest != holds.digest:
                holds.merge((await self._ask(peer, messages.ListHolds(), messages.Held)).holds)
            self._holds_from.add(peer.node.name)

    async def _copy_sealed(self, peer: Peer) -> bool:
        sealed = self._disk.sealed
        if peer.settled is None or peer.latest is None:
            return False
        if peer.latest.sealed_digest == sealed.digest():
            return True
        listing = await self._ask(peer, messages.ListSealed(), messages.SealedNames)
        for name in sorted(set(listing.names) - sealed.names):
            async with self._sealing:
                if name not in sealed.names:
                    reply = await self._ask(peer, messages.GetSealed(name), messages.Sealed)
                    if digest_of(reply.content) == reply.digest:
                        sealed.put(name, reply.content)
        return sealed.names.issuperset(listing.names)

    async def _ask(self, peer: Peer, request: messages.Request, kind: type[R]) -> R:
        name, links = peer.node.name, self._peers.links
        reply = await links.ask(name, request) if name in links.up else None
        if not isinstance(reply, kind):
            raise OSError(f"repair got no answer from {name}")
        return reply
