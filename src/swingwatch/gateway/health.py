"""Polls the other nodes, so that a request for their state can be answered from memory."""

import asyncio
import logging
import time
from collections.abc import Callable

from swingwatch.archive.client import Archive, ArchiveHealth
from swingwatch.config import Node, NodeContext
from swingwatch.gateway.coordinators import Coordinators
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.history.database import Database, DiskTrouble
from swingwatch.gateway.history.node_changes import NodeChange, NodeState, NodeWatch, save_changes
from swingwatch.ledger.client import Unavailable
from swingwatch.ledger.etcd import TIMEOUT_S
from swingwatch.ledger.members import status_of
from swingwatch.ledger.presence import Heartbeat, exchange_heartbeats

log = logging.getLogger(__name__)

PERIOD_S = 2
PHASE_S = 1.0  # clear of the moment when records go out
MISSED_AFTER_S = 7.0
MOST_UNSAVED = 1000  # polls whose changes wait for the disk
NOT_ANSWERING = "not answering"


class ClusterHealth:
    def __init__(
        self, context: NodeContext, feed: Feed, archive: Archive, coordinators: Coordinators
    ) -> None:
        self.ledger_reachable = False
        self.ledger_members: dict[str, str] = {}  # each one's state, in words
        self.archive: ArchiveHealth | None = None
        self.gateways: dict[str, NodeState] = {}  # the others, while the ledger can tell
        self._context, self._feed, self._archive = context, feed, archive
        self._coordinators = coordinators
        self._unsaved = asyncio.Queue[list[NodeChange]](MOST_UNSAVED)
        self._started_at = time.time()
        self._exchanging_since_s: float | None = None

    async def run(self, database: Database, is_serving: Callable[[], bool]) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_polling(is_serving))
            tasks.create_task(self._keep_saving(database))

    async def _keep_saving(self, database: Database) -> None:
        """Apart from the polling, which must go on while the disk hangs."""
        while True:
            try:
                await database.run(save_changes, await self._unsaved.get())
            except DiskTrouble as error:
                log.warning("left out of the nodes' history: %s", error)

    async def _keep_polling(self, is_serving: Callable[[], bool]) -> None:
        watch, name, now_s = NodeWatch(), self._context.name, self._feed.clock.now_s
        members = self._context.config.with_role("ledger")
        changes = [NodeChange(round(now_s()), "started", [name])]
        while True:
            await asyncio.gather(
                self._ask_quorum(),
                self._ask_gateways(is_serving()),
                self._ask_stores(),
                *map(self._ask_member, members),
            )
            changes += watch.changes(self._states(), now_s())
            if changes and self._unsaved.full():
                log.warning("left out of the nodes' history, as the disk hangs: %s", changes)
            elif changes:
                self._unsaved.put_nowait(changes)
            slept_from_s, changes = now_s(), []
            await asyncio.sleep(PERIOD_S - (slept_from_s - PHASE_S) % PERIOD_S)
            if now_s() - slept_from_s > MISSED_AFTER_S:
                changes.append(NodeChange(round(slept_from_s), "stalled", [name]))
                await asyncio.sleep(PERIOD_S)  # all that it knows of the others is old

    def _states(self) -> dict[str, NodeState]:
        config, heard = self._context.config, self._coordinators.statuses()
        states = {node.name: NodeState(False) for node in config.with_role("coordinator")}
        states |= {name: NodeState(True, s.leading, s.started_at) for name, s in heard.items()}
        states |= {
            name: NodeState(state != NOT_ANSWERING, state == "leading")
            for name, state in self.ledger_members.items()
        }
        if self.archive:
            states |= {name: NodeState(False) for name in self.archive.unreachable}
            states |= {s.name: NodeState(True, False, s.started_at) for s in self.archive.stores}
        areas = self._coordinators.areas()
        states |= {
            node.name: NodeState(area.is_reporting and area.absent_half != node.name)
            for node in config.with_role("area", "standby")
            if (area := areas.get(node.number))
        }
        return states | self.gateways

    async def _ask_quorum(self) -> None:
        try:
            await self._feed.head()
        except Unavailable:
            self.ledger_reachable = False
        else:
            self.ledger_reachable = True

    async def _ask_gateways(self, is_serving: bool) -> None:
        name, now_s = self._context.name, self._feed.clock.now_s()
        others = [n.name for n in self._context.config.with_role("gateway") if n.name != name]
        try:
            own = Heartbeat(now_s, self._started_at, is_serving)
            own.settings_version = self._context.config.version
            own.settings_checksum = self._context.config.short_checksum()
            beats = await exchange_heartbeats(self._feed.ledger.etcd, name, own, TIMEOUT_S)
        except Unavailable:
            self.gateways, self._exchanging_since_s = {}, None
            return
        self._exchanging_since_s = self._exchanging_since_s or now_s
        heard = {other: beat for other, beat in beats.items() if now_s - beat.at < MISSED_AFTER_S}
        # After an outage of the ledger, the others' heartbeats are old through no fault of theirs.
        has_listened = now_s - self._exchanging_since_s >= MISSED_AFTER_S
        self.gateways = {
            other: NodeState(True, False, heard[other].started_at)
            if other in heard
            else NodeState(False)
            for other in others
            if other in heard or has_listened
        }

    async def _ask_member(self, node: Node) -> None:
        status = await status_of(self._feed.ledger.etcd, node)
        if status is None:
            state = NOT_ANSWERING
        elif status.is_learner:
            state = "catching up"
        else:
            state = "leading" if status.is_leader else "following"
        self.ledger_members[node.name] = state

    async def _ask_stores(self) -> None:
        self.archive = await self._archive.health()
        self._coordinators.differing = {a for s in self.archive.stores for a in s.differing_areas}
        for store in self.archive.stores:
            if store.clock_s is not None:
                self._feed.clock.guess(store.name, store.clock_s)
