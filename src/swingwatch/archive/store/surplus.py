"""Frees the disk of copies that belong on other stores: journal/adding-a-store.md.

A store has such copies after another has been added, or has been away. They go only once each of
their three homes has read its own copy and found it sound. A store vouches only for what it counts
as its own, so stores whose settings differ cannot each rely on the other.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict

from swingwatch.archive.batch import SLOT_MS, BatchName
from swingwatch.archive.messages import MAX_NAMES, Vouch, Vouched
from swingwatch.archive.placement import homes
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.peers import StorePeers
from swingwatch.config import NodeContext
from swingwatch.config.halves import area_of

log = logging.getLogger(__name__)

SETTLED_SLOTS = 2  # the newest are still being written
WORTH_SHARE = 0.02  # of a slot's bytes. Less is not worth rewriting the rest
RETRY_S = 300.0
VOUCHED_BYTES = 1 << 20  # read for one answer, which keeps it brief


class Surplus:
    def __init__(self, context: NodeContext, disk: StoreDisk, peers: StorePeers) -> None:
        self._name, self._stores = context.name, context.config.with_role("store")
        self._disk, self._samples, self._peers = disk, disk.samples, peers
        self._homes: dict[int, list[str]] = {}  # by area
        self._looked_at_s: dict[int, float] = {}  # by slot

    def vouch(self, names: list[BatchName]) -> Vouched:
        """For another store that is about to delete these."""
        batches = self._samples.get_some(names, VOUCHED_BYTES) if names else []
        is_staying = self._name not in self._peers.retiring()
        if is_staying and all(batch and self._is_own(batch.name.area) for batch in batches):
            return Vouched(len(batches))
        return Vouched(0)

    async def free_a_slot(self) -> None:
        """The newest first, as it would stay the longest. If there is no room to rewrite any, it
        has the disk keep what expiry frees next, which backlogs would take at once."""
        if not (witnesses := self._calm_peers()):
            self._disk.awaited_bytes = 0
            return
        samples, now_s = self._samples, time.monotonic()
        looked = self._looked_at_s = {
            slot: at_s for slot, at_s in self._looked_at_s.items() if now_s - at_s < RETRY_S
        }
        last = math.floor(1000 * self._disk.clock.wall() / SLOT_MS) - SETTLED_SLOTS
        too_large: list[int] = []
        for slot in sorted((s for s in samples.states.keys() - looked if s <= last), reverse=True):
            usage = samples.states[slot].usage
            kept_bytes = sum(size for half, size in usage.items() if self._is_own(area_of(half)))
            if kept_bytes >= (1 - WORTH_SHARE) * usage.total():
                looked[slot] = now_s
            elif kept_bytes < self._disk.rewriting_bytes():
                looked[slot] = now_s
                await self._free(slot, witnesses)
                return
            else:
                too_large.append(kept_bytes)
        self._disk.awaited_bytes = min(too_large, default=0)

    async def _free(self, slot: int, witnesses: list[str]) -> None:
        state = self._samples.state(slot)
        tip, before_bytes = state.tip, state.usage.total()
        kept, elsewhere = list[BatchName](), defaultdict[str, list[BatchName]](list)
        for names in self._samples.walk(slot):
            for name in names:
                if self._is_own(name.area):
                    kept.append(name)
                else:
                    for home in self._homes_of(name.area):
                        elsewhere[home].append(name)
            await asyncio.sleep(0)
        lacking = asyncio.Event()
        await asyncio.gather(*(self._ask(*each, lacking) for each in elsewhere.items()))

        def is_unchanged() -> bool:
            is_same = self._samples.states.get(slot) is state and state.tip == tip
            return is_same and self._calm_peers() == witnesses

        # The cursors go too, so that repair would fetch these again if they came to belong here.
        if not lacking.is_set() and await self._samples.rewrite(slot, kept, {}, is_unchanged):
            freed_mb = (before_bytes - self._samples.state(slot).usage.total()) / 1e6
            log.info("freed %.0f MB of slot %d, which three other stores have", freed_mb, slot)

    async def _ask(self, home: str, names: list[BatchName], lacking: asyncio.Event) -> None:
        while names and not lacking.is_set():
            reply = await self._peers.links.ask(home, Vouch(names[: MAX_NAMES // 32]))
            if isinstance(reply, Vouched) and reply.count:
                del names[: reply.count]
            else:
                lacking.set()

    def _calm_peers(self) -> list[str]:
        """The others' incarnations. None while any copy may be standing in for another."""
        peers = self._peers
        polls = [peer.latest for peer in peers.all if peer.settled and peer.latest]
        is_whole = len(polls) == len(peers.all) and all(poll.can_vouch for poll in polls)
        if is_whole and not (peers.absent() or peers.retiring() or peers.left_behind):
            return [poll.incarnation for poll in polls]
        return []

    def _is_own(self, area: int) -> bool:
        return self._name in self._homes_of(area)

    def _homes_of(self, area: int) -> list[str]:
        if area not in self._homes:
            self._homes[area] = [node.name for node in homes(area, self._stores)]
        return self._homes[area]
