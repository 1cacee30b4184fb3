"""How long etcd waits before an election. It takes a restart of etcd to change that.

A vote needs a round trip and a sync of the voter's disk, and a leader sends no heartbeat while it
syncs. A wait that is shorter than these makes each election start the next one.
"""

import re
from collections import deque
from collections.abc import Collection
from contextlib import suppress
from statistics import median_high, median_low
from typing import NamedTuple

from swingwatch.config import LedgerSettings, Node
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.gate import Report

VOTES_AN_ELECTION = 3  # so that even the tie-breaker's wait outlasts a vote
SYNCS_AN_ELECTION = 6  # twice as many, since the log's sync may queue behind the database's
HEARTBEATS_AN_ELECTION, FEWEST_HEARTBEATS = 10, 5  # etcd refuses fewer
DISTANT_S = 0.005  # with shorter round trips, votes hardly ever split
LONGEST_SYNC_S = 2.0  # on slower disks no record is in time, whoever leads
SYNC_READINGS = 3  # their median passes over one stall
_SYNC_TOTALS = re.compile(rb"^etcd_disk_wal_fsync_duration_seconds_(?:sum|count) (\S+)", re.M)


class Timing(NamedTuple):
    heartbeat_ms: int
    election_ms: int


def timing_for(
    reports: Collection[Report], least: LedgerSettings, *, is_last_member: bool
) -> Timing:
    """For the longest round trip, and for the disks of a majority: the others can be outvoted."""
    round_trip_s = max(report.round_trip_s for report in reports)
    sync_s = min(LONGEST_SYNC_S, median_high(report.sync_s for report in reports))
    network_ms = round(VOTES_AN_ELECTION * round_trip_s * 1000)
    election_ms = max(least.election_ms, network_ms, round(SYNCS_AN_ELECTION * sync_s * 1000))
    # Disks are left out of this, so that members that still wait less hear the leader in time.
    heartbeat_ms = max(least.heartbeat_ms, network_ms // HEARTBEATS_AN_ELECTION)
    if is_last_member and round_trip_s > DISTANT_S:
        return Timing(heartbeat_ms, max(election_ms // 2, FEWEST_HEARTBEATS * heartbeat_ms))
    return Timing(heartbeat_ms, election_ms)


class SyncTimes:
    """How long one member takes to sync its log, by etcd's own count, which costs no write."""

    def __init__(self, etcd: Etcd, member: Node) -> None:
        self._etcd, self._member = etcd, member
        self._total_s = self._count = 0.0
        self._means_s = deque([0.0], maxlen=SYNC_READINGS)

    @property
    def usual_s(self) -> float:
        return median_low(self._means_s)

    async def read(self) -> None:
        with suppress(Unavailable):
            metrics = await self._etcd.get(self._member, "metrics")
            total_s, count = map(float, _SYNC_TOTALS.findall(metrics))
            if count > self._count and total_s > self._total_s:  # both start again with etcd
                self._means_s.append((total_s - self._total_s) / (count - self._count))
            self._total_s, self._count = total_s, count
