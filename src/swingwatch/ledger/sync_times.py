"""How long a member's disk takes to sync its log, by etcd's own count."""

import re

from swingwatch.config import Node
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd

TOTALS = re.compile(rb"^etcd_disk_wal_fsync_duration_seconds_(sum|count) (\S+)$", re.MULTILINE)


class SyncTimes:
    def __init__(self, etcd: Etcd, node: Node) -> None:
        self._etcd, self._node = etcd, node
        self._total_s = self._count = 0.0
        self.mean_s = 0.0  # between the last two looks, or 0 if that is not known

    async def look(self) -> None:
        try:
            found = dict(TOTALS.findall(await self._etcd.metrics(self._node)))
            total_s, count = float(found[b"sum"]), float(found[b"count"])
        except (Unavailable, KeyError):
            total_s, count = self._total_s, self._count
        syncs = count - self._count
        self.mean_s = max(0.0, total_s - self._total_s) / syncs if syncs > 0 else 0.0
        self._total_s, self._count = total_s, count
