"""Lets one control centre's stores acknowledge without the other's: journal/centres.md.

Before a store goes on alone, it marks the other centre's stores as behind, in the ledger. A store
that is marked cannot do that, so only one centre is ever alone. A store removes its own mark, once
the others have stopped going alone and it has copied what they took. If they are lost before that,
it is enough to have their ranges and holds, since a replay then names what is missing.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress

from swingwatch.archive.messages import Polled
from swingwatch.archive.store.peers import Peer
from swingwatch.archive.store.server import Store
from swingwatch.config import NodeContext
from swingwatch.ledger import keys
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd, delete, put, written

log = logging.getLogger(__name__)

SILENT_S = 5.0  # of all the other centre's stores, each of which is polled every second
ROUND_S = 0.5
STALL_S = 1.0  # a round that is this late shows that the store itself stood still
NO_LEDGER_S = 5.0  # it outlasts an election


class Marks:
    def __init__(self, context: NodeContext, store: Store) -> None:
        self._etcd, self._store, self._peers = Etcd(context), store, store.peers
        self._others = store.peers.in_other_site
        self._neighbours = [each for each in store.peers.all if each.node.site == context.node.site]
        self._key = keys.behind(context.name)
        self._marked_at = self._seen_at = 0  # the mark's revision, and the next poll's id by then
        self._peers.silent_s, self._peers.unmarked_at_s = SILENT_S, -math.inf
        self._informed_at = 0  # the revision of the last mark after which it got those
        self._answered_s = self._running_s = time.monotonic()
        self._back_s = -math.inf  # when the ledger last answered after a long silence

    async def run(self) -> None:
        async with self._etcd, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_needing_the_ledger())
            while True:
                await asyncio.sleep(ROUND_S)
                with suppress(Unavailable):
                    if not self._is_left_alone():
                        self._store.go_alone(False)
                        self._peers.wants_to_be_alone = False
                        await self._remove_own_mark()
                    else:
                        self._peers.wants_to_be_alone = True
                        await self._etcd.range(self._key)
                        self._note_answer()
                        if not self._store.is_alone and self._has_listened():
                            await self._mark_the_others()
                    self._note_answer()

    def _note_answer(self) -> None:
        if (now_s := time.monotonic()) - self._answered_s > NO_LEDGER_S:
            self._back_s = now_s
        self._answered_s = now_s

    def _has_listened(self) -> bool:
        """A store that had lost the ledger too may itself have been cut off."""
        return time.monotonic() - self._back_s > SILENT_S and self._is_left_alone()

    async def _keep_needing_the_ledger(self) -> None:
        """A centre that has lost the ledger is not the one that will go on."""
        while True:
            await asyncio.sleep(ROUND_S)
            self._discount_stall()
            if time.monotonic() - self._answered_s > NO_LEDGER_S:
                self._store.go_alone(False)

    def _discount_stall(self) -> None:
        """The time in which this store did not run is no silence of the others."""
        now_s = time.monotonic()
        stall_s, self._running_s = now_s - self._running_s - ROUND_S, now_s
        for each in self._peers.all if stall_s > STALL_S else ():
            each.writing_s = min(now_s, each.writing_s + stall_s)
            each.heard_s = min(now_s, each.heard_s + stall_s)

    def _is_left_alone(self) -> bool:
        """Whether the other centre takes no samples. A store that takes none either does not mark
        stores that answer, as they may be the first to have room again."""
        self._discount_stall()
        since_s = time.monotonic() - SILENT_S
        return all(each.writing_s < since_s for each in self._others) and (
            not self._store.cannot_write or all(each.heard_s < since_s for each in self._others)
        )

    async def _mark_the_others(self) -> None:
        if self._informed_at:
            await self._remove_mark(self._informed_at)
        marks = [put(keys.behind(each.node.name), b"") for each in self._others]
        if (await self._etcd.transact(marks, [written(self._key, 0)])).succeeded:
            log.warning("the other centre's stores take no samples, so this centre goes on alone")
            self._store.go_alone(True)
            self._peers.unmarked_at_s = math.inf  # stores that it has marked cannot mark it in turn
        else:
            self._peers.unmarked_at_s = -math.inf

    async def _remove_own_mark(self) -> None:
        asked_s = time.monotonic()
        self._peers.unmarked_at_s = min(self._peers.unmarked_at_s, asked_s)
        marks = (await self._etcd.range(self._key)).kvs
        self._peers.unmarked_at_s = -math.inf if marks else asked_s
        is_placed = await self._stand_in_for_neighbours()
        if not marks:
            return
        if self._marked_at != marks[0].mod_revision:
            self._marked_at, self._seen_at = marks[0].mod_revision, next(self._peers.links.ids)
        if self._are_final(lambda peer: peer.copied) and is_placed:
            await self._remove_mark(self._marked_at)
        elif self._are_final(self._with_the_same_holds):
            self._informed_at = self._marked_at

    def _with_the_same_holds(self, peer: Peer) -> Polled | None:
        is_same = peer.latest and peer.latest.holds_digest == self._store.disk.holds.digest
        return peer.latest if is_same and self._peers.current else None

    def _are_final(self, poll_of: Callable[[Peer], Polled | None]) -> bool:
        """Whether enough of those came after the mark, from stores that took no more alone."""
        polls = ((each.node.name, poll_of(each)) for each in self._others)
        return not self._peers.links.rule.may_hide(
            name
            for name, poll in polls
            if not (poll and poll.id >= self._seen_at and poll.current)
            or poll.wants_to_be_alone
            or poll.more_promises
        )

    async def _remove_mark(self, revision: int) -> None:
        unchanged = {"key": self._key, "target": "MOD", "mod_revision": revision}
        await self._etcd.transact([delete(self._key)], [unchanged | {"result": "EQUAL"}])
        self._informed_at = 0

    async def _stand_in_for_neighbours(self) -> bool:
        """Two stores can go on without their centre's third, so they copy what that has missed.
        False while one that is behind is neither at work nor silent for long enough."""
        since_s, behind = time.monotonic() - SILENT_S, []
        for each in self._neighbours:
            is_at_work = each.settled and each.latest and not each.latest.cannot_write
            if not is_at_work and (await self._etcd.range(keys.behind(each.node.name))).kvs:
                behind.append(each)
        silent = {each.node.name for each in behind if each.writing_s < since_s}
        if silent != self._peers.left_behind:
            self._peers.left_behind = silent
            for each in self._others:
                each.copied = None
        return len(silent) == len(behind)
