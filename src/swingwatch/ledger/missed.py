"""Fetches what a voter has missed in a cut, where etcd would take minutes: journal/rejoining.md.

Until a member has answered, etcd's leader sends it the same megabyte again at every heartbeat, on
one connection. Another keeper sends the entries once, over stripes. They are added to the log while
etcd is stopped, and only where they continue it, which is all that a leader would do.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from pathlib import Path

from swingwatch.config import Node, NodeContext
from swingwatch.ledger import members
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.learner import missed_entries
from swingwatch.ledger.wal import Log, LogEnd, end_after, read_log_end

log = logging.getLogger(__name__)

LOOK_S = 1.0
FAR_BEHIND = 64  # entries, or about ten seconds. etcd brings fewer soon enough
# The leader still repeats the few seconds that the restart took. Another would begin that anew.
SETTLING_S = 90.0


class Missed:
    def __init__(self, context: NodeContext, etcd: Etcd, folder: Path) -> None:
        self._context, self._etcd, self._folder = context, etcd, folder
        self._found: tuple[LogEnd, list[bytes]] | None = None  # and the end that they follow
        self._added_at_s, self._others_go_on = -math.inf, False

    @property
    def are_here(self) -> bool:
        return self._found is not None

    def is_settling(self) -> bool:
        """Whether etcd should be left alone, as it has just been given them and is not needed."""
        return self._others_go_on and time.monotonic() < self._added_at_s + SETTLING_S

    async def keep_looking(self, is_cut_off: Callable[[], bool]) -> None:
        """etcd runs meanwhile, so the member can vote as soon as the others need it."""
        while True:
            await asyncio.sleep(LOOK_S)
            if not is_cut_off():
                self._added_at_s = -math.inf
            elif time.monotonic() < self._added_at_s + SETTLING_S:
                self._others_go_on = bool(await self._voters())
            elif not self._found and (found := await self._fetch()):
                end = await asyncio.to_thread(read_log_end, self._folder)
                is_behind = end and end.index + FAR_BEHIND < end_after(*found).index
                if is_behind and await self._voters() and is_cut_off():
                    self._found = found

    def forget(self) -> None:
        self._found = None

    def add_to_log(self) -> None:
        """With etcd stopped. It may have taken the first of them by itself."""
        found, self._found = self._found, None
        if found:
            (start, entries), own = found, Log(self._folder)
            had = own.end.index - start.index
            if 0 <= had < len(entries) and end_after(start, entries[:had]) == own.end:
                own.append(entries[had:])
                self._added_at_s, self._others_go_on = time.monotonic(), True
                log.info("%s: took %d entries that it had missed", self._context.name, len(entries))

    async def _fetch(self) -> tuple[LogEnd, list[bytes]] | None:
        voters, own = await asyncio.gather(
            self._voters(), members.status_of(self._etcd, self._context.node)
        )
        if own:  # which spares it reading the log
            voters = [(node, at) for node, at in voters if at > own.raft_index + FAR_BEHIND]
        end = await asyncio.to_thread(read_log_end, self._folder) if voters else None
        if end and (ahead := [node for node, index in voters if index > end.index + FAR_BEHIND]):
            return end, await missed_entries(self._context, end, ahead)
        return None

    async def _voters(self) -> list[tuple[Node, int]]:
        """The others that have a leader, and the last entry that each knows to be committed."""
        others = [node for node in self._etcd.members if node.name != self._context.name]
        statuses = await asyncio.gather(*(members.status_of(self._etcd, node) for node in others))
        return [
            (node, status.raft_index)
            for node, status in zip(others, statuses, strict=True)
            if status and status.leader and not status.is_learner
        ]
