"""Notices a voter that has missed too much for etcd to bring it over a slow link.

The leader goes on from where it last heard of the member, and repeats each megabyte until it has
arrived. A member with a new identity is asked for its log's end instead: journal/rejoining.md.
"""

import asyncio
from collections.abc import Callable
from pathlib import Path

from swingwatch.config import Node
from swingwatch.ledger import members
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.wal import read_log_end

LOOK_S = 1.0
FAR_ENTRIES = 128  # about 45 s of records, or half a megabyte
PATIENCE_S = 6.0  # once the others answer. On a short link it has caught up long before


class FarBehind:
    """It outlasts the restarts of etcd."""

    def __init__(self, etcd: Etcd, node: Node, folder: Path) -> None:
        self._etcd, self._node, self._folder = etcd, node, folder
        self.is_so = False

    async def keep_looking(self, lacks_quorum: Callable[[], bool]) -> None:
        """It counts looks and not seconds, since a member cannot catch up while it is paused."""
        looks = 0
        while True:
            await asyncio.sleep(LOOK_S)
            is_behind = lacks_quorum() and await self._is_behind() and lacks_quorum()
            looks = looks + 1 if is_behind else 0
            self.is_so = looks * LOOK_S >= PATIENCE_S

    async def _is_behind(self) -> bool:
        """Of a leader that it can reach, and of enough others to go on without it."""
        nodes = [self._node, *(each for each in self._etcd.members if each != self._node)]
        own, *others = await asyncio.gather(*(members.status_of(self._etcd, n) for n in nodes))
        voters = [each for each in others if each and each.leader and not each.is_learner]
        far = max((each.raft_index for each in voters if each.is_leader), default=0)
        if sum(each.raft_index >= far - FAR_ENTRIES for each in voters) <= len(nodes) // 2:
            return False
        if far - FAR_ENTRIES <= (own.raft_index if own else 0):  # which spares it reading the log
            return False
        end = await asyncio.to_thread(read_log_end, self._folder)
        return end is not None and end.index < far - FAR_ENTRIES
