"""The parts of one gateway, joined up."""

import asyncio
import logging

from swingwatch.archive.client import Archive
from swingwatch.config import NodeContext
from swingwatch.gateway.alarms.service import AlarmService
from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.coordinators import Coordinators
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.health import NOT_ANSWERING, Health
from swingwatch.gateway.overdue import STALE_S
from swingwatch.gateway.recent import Recent
from swingwatch.ledger.client import Ledger
from swingwatch.record import Record, Series

log = logging.getLogger(__name__)

RESTART_ALARMS_S = 5.0


class Gateway:
    def __init__(self, context: NodeContext, ledger: Ledger, archive: Archive) -> None:
        self.context, self.archive = context, archive
        self.settings = context.config.gateway
        self.areas = {node.number: node for node in context.config.with_role("area")}
        self.clock = ClusterClock()
        self.coordinators = Coordinators(context, self.clock)
        self.feed = Feed(ledger, self.clock, context.data_dir)
        self.alarms = AlarmService(context, self.feed)
        self.health = Health(context, self.feed, archive)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for part in (self.feed, self.coordinators, self.health):
                tasks.create_task(part.run())
            tasks.create_task(self._run_alarms())

    async def _run_alarms(self) -> None:
        """A fault in the alarms must not stop the records. The console shows that it is behind."""
        while True:
            try:
                await self.alarms.run()
            except Exception:
                log.exception("the alarms have failed, and will start again")
            await asyncio.sleep(RESTART_ALARMS_S)
            self.alarms = AlarmService(self.context, self.feed)

    @property
    def recent(self) -> Recent:
        return self.alarms.recent

    def current(self, series: Series) -> Record | None:
        """The newest record that has been judged, unless it came late or its successor is late."""
        record = self.recent.newest.get(series)
        fresh = record is not None and self.clock.now_s() - record.window.end < STALE_S[series]
        return record if record and fresh and self.feed.late_age_s(record) is None else None

    def problems(self) -> list[str]:
        """What is wrong with the cluster, in sentences."""
        heard = self.coordinators.statuses()
        problems = [
            f"{node.name} is not heard."
            for node in self.context.config.with_role("coordinator")
            if node.name not in heard
        ]
        if heard and not any(status.leading for status in heard.values()):
            problems.append("No coordinator is leading.")
        if not self.health.ledger_reachable:
            problems.append("The ledger has no quorum that this gateway can reach.")
        members = sorted(self.health.ledger_members.items())
        problems += [
            f"{name} does not answer." for name, state in members if state == NOT_ANSWERING
        ]
        if self.alarms.webhook is not None and self.alarms.webhook.is_failing:
            problems.append("The webhook is not taking alarms.")
        return problems + (self.health.archive.problems if self.health.archive else [])
