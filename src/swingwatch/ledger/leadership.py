"""etcd's timing, and moving its lead before an election would. See journal/ledger-elections.md."""

import asyncio
import logging
import math
from contextlib import suppress
from typing import NamedTuple

from swingwatch.config import LedgerSettings, Node
from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd, Json

log = logging.getLogger(__name__)

ROUND_TRIPS_AN_ELECTION = 3  # a pre-vote and a vote take two
HEARTBEATS_AN_ELECTION = 10
PROBE_EVERY_S = 0.04
SLACK_S = 0.05  # beyond the longest round trip, before a leader's quorum counts as silent
REST_S = 5.0  # after a hand-over, so that a ledger that is slow everywhere is left alone
HAND_OVER_S = 0.5
HEIR_EVERY_S = 0.5


class Timing(NamedTuple):
    heartbeat_ms: int
    election_ms: int


def timing_for(round_trip_s: float, least: LedgerSettings) -> Timing:
    election_ms = max(least.election_ms, round(ROUND_TRIPS_AN_ELECTION * round_trip_s * 1000))
    heartbeat_ms = max(least.heartbeat_ms, election_ms // HEARTBEATS_AN_ELECTION)
    return Timing(heartbeat_ms, election_ms)


class Leadership:
    """What one keeper knows of who leads, and of how far away the others are."""

    def __init__(self, etcd: Etcd, node: Node) -> None:
        self.round_trips_s: dict[str, float] = {}
        self._etcd, self._node = etcd, node
        self._leads = asyncio.Event()
        self._seen = (0, 0)
        self._heir: int | None = None

    def note(self, status: members.Status | None) -> None:
        """Call it with each status of this member."""
        if status and (status.raft_term, status.leader) != self._seen:
            self._seen, self._heir = (status.raft_term, status.leader), None
            who = "this member" if status.is_leader else f"member {status.leader:x}"
            leader = who if status.leader else "nobody"
            log.info("%s: %s leads in term %d", self._node.name, leader, status.raft_term)
        if status and status.is_leader:
            self._leads.set()
        else:
            self._leads.clear()

    async def keep_heir(self) -> None:
        """Chosen ahead of time, as a leader that is cut off can ask nobody."""
        while True:
            await self._leads.wait()
            self._heir = await self._nearest_voter() or self._heir
            await asyncio.sleep(HEIR_EVERY_S)

    async def watch(self) -> None:
        """A leader that hears nobody would hold the election off with its heartbeats.

        The others still hear it, so it can tell one of them to take over at once.
        """
        while True:
            await self._leads.wait()
            await asyncio.sleep(PROBE_EVERY_S)
            patience_s = max(self.round_trips_s.values(), default=0.0) + SLACK_S
            if not await members.has_quorum(self._etcd, self._node, patience_s) and self._heir:
                await self.hand_over("its quorum is slow to answer")
                await asyncio.sleep(REST_S)

    async def hand_over(self, why: str) -> None:
        """Does nothing unless this member leads, and etcd knows its heir to have the whole log."""
        if self._leads.is_set() and self._heir:
            log.info("%s: handing the lead to member %x: %s", self._node.name, self._heir, why)
            with suppress(Unavailable):
                path, heir = "maintenance/transfer-leadership", {"targetID": str(self._heir)}
                await self._etcd.ask(self._node, path, heir, Json, HAND_OVER_S)

    async def _nearest_voter(self) -> int | None:
        others = [node for node in self._etcd.members if node != self._node]
        others.sort(key=lambda node: self.round_trips_s.get(node.name, math.inf))
        for node in others:
            status = await members.status_of(self._etcd, node)
            if status and not status.is_learner and status.raft_term == self._seen[0]:
                return status.header.member_id
        return None
