"""The parts of one gateway, joined up."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import closing
from functools import partial

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.archive.client import Archive
from swingwatch.archive.readers import Readers
from swingwatch.config import NodeContext
from swingwatch.config.control_room import import_extra
from swingwatch.errors import UserError
from swingwatch.events import Event
from swingwatch.gateway.alarms.service import AlarmService
from swingwatch.gateway.associations.service import Associator
from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.coordinators import Coordinators
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.health import NOT_ANSWERING, ClusterHealth
from swingwatch.gateway.history.alarm_copy import AlarmCopy
from swingwatch.gateway.history.band_trends import BandTrends
from swingwatch.gateway.history.baselines import STEP_S_BY_DAYS, read_baselines
from swingwatch.gateway.history.database import Database
from swingwatch.gateway.history.digest import Digest
from swingwatch.gateway.history.event_index import EventIndex
from swingwatch.gateway.history.recent_events import RecentEvents
from swingwatch.gateway.history.retention import keep_retaining
from swingwatch.gateway.history.sealed_flows import keep_exchanging
from swingwatch.gateway.history.survey import Survey
from swingwatch.gateway.modes import known_modes
from swingwatch.gateway.outputs.c37 import ResultServer
from swingwatch.gateway.outputs.ems import Outstation
from swingwatch.gateway.outputs.points import Snapshot, points
from swingwatch.gateway.overdue import lag_problem
from swingwatch.gateway.recent import Recent
from swingwatch.gateway.report.reporter import Reporter
from swingwatch.gateway.security_log import SecurityLog
from swingwatch.gateway.shared_read import SharedRead
from swingwatch.gateway.spools import Spools
from swingwatch.gateway.waveforms import WaveformReader
from swingwatch.ledger.client import Ledger
from swingwatch.net.certificates import first_expiry, renewal_notice
from swingwatch.protocol.status import clocks_problem
from swingwatch.record import Record, Series

log = logging.getLogger(__name__)

RESTART_AFTER_S = 5.0
OUTPUTS = {"c37": "C37.118 frames", "dnp3": "DNP3 points", "iec104": "IEC 60870-5-104 points"}


class Gateway:
    def __init__(self, context: NodeContext, ledger: Ledger, archive: Archive) -> None:
        self.context, self.archive, self.spools = context, archive, Spools()
        self.readers = Readers(context, [self.spools.fd])
        self.clock = ClusterClock()
        self.coordinators = Coordinators(context, self.clock)
        self.database = Database(context.data_dir / "history.sqlite")
        self.feed = Feed(ledger, self.clock, self.database)
        self.health = ClusterHealth(context, self.feed, archive, self.coordinators)
        self.alarms = AlarmService(context, self.feed, self.coordinators)
        self.band_trends = self.alarms.terminals.trends = BandTrends(self.database)
        self.events = EventIndex(self.feed, self.database, archive)
        self.signed_out: set[str] = set()  # the sessions whose end is not on the disk yet
        self.digest = Digest(self.feed, self.database)
        self.survey = Survey(context, self.feed, self.digest, self.database)
        self.associator = Associator(context, self.digest, self.clock)
        self.waveforms = WaveformReader(self.readers)
        self.reporter = Reporter(context, self.feed, self.waveforms)
        self.security = SecurityLog(context)
        self.alarm_copy = AlarmCopy(self.database)
        self._failures: dict[str, str] = {}
        self.is_hidden = False  # it has TLS for the network, but listens only on loopback
        context.follow(self._take_settings)

    def _take_settings(self) -> None:
        self.settings = self.context.config.gateway
        self.areas = {node.number: node for node in self.context.config.with_role("area")}
        self.names = {area: node.label for area, node in self.areas.items()}
        self.alarms.take_settings()
        self.expiry = first_expiry(self.context.bundle)
        read = partial(read_baselines, self.digest, self.survey, self.clock, self.settings.modes)
        # However many consoles ask, each span is worked out once at a time.
        self.baselines = {days: SharedRead(partial(read, days)) for days in STEP_S_BY_DAYS}

    async def run(self) -> None:
        with closing(self.database), closing(self.readers), closing(self.spools):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.feed.run())
                tasks.create_task(self.coordinators.run())
                tasks.create_task(self.database.keep_checking())
                tasks.create_task(self.health.run(self.database, self._serves_clients))
                tasks.create_task(self._keep_running("alarms", self._run_alarms))
                tasks.create_task(self._keep_running("events", self._run_events))
                tasks.create_task(self._keep_running("baselines", self.digest.run))
                tasks.create_task(self._keep_running("flows", self.survey.run))
                exchange = partial(keep_exchanging, self.database, self.archive)
                tasks.create_task(self._keep_running("copies of the flows", exchange))
                trends = partial(self.band_trends.run, self.archive, lambda: self.clock.now_s())
                tasks.create_task(self._keep_running("terminals' trends", trends))
                for key, part in OUTPUTS.items():
                    tasks.create_task(self._keep_running(part, partial(self._run_output, key)))

    async def _keep_running(self, part: str, run: Callable[[], Awaitable[None]]) -> None:
        """A fault in one part must not stop the records, or another part."""
        while True:
            why = ". Its log says why."
            try:
                # In a task of its own: on Python 3.11, a task group whose child has failed leaves
                # its task marked as cancelled.
                await asyncio.ensure_future(run())
            except* UserError as errors:
                log.error("the %s have failed%s", part, why := f": {errors.exceptions[0]}.")
            except* Exception:
                log.exception("the %s have failed, and will start again", part)
            # A task group that fails while it is cancelled raises the failure in its place.
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError
            self._failures[part] = f"This gateway's {part} have failed{why}"
            await asyncio.sleep(RESTART_AFTER_S)
            del self._failures[part]

    def _snapshot(self) -> Snapshot:
        records = self.current("window"), self.current("ambient")
        modes = known_modes(self.recent, self.clock.now_s(), self.current)
        is_in_doubt = self.feed.doubt() is not None
        return Snapshot(*records, self.alarms.listed(), is_in_doubt, modes, self.settings)

    async def _run_output(self, key: str) -> None:
        served: ResultServer | None = None

        async def run() -> None:
            nonlocal served
            output, named, now_s = (
                getattr(self.settings, key),
                self.settings.modes,
                self.clock.now_s,
            )
            if output and key == "c37":
                earlier, served = served, ResultServer(output, named, now_s, self._snapshot)
                served.frames.follow((earlier or served).frames, now_s())
                await served.run(self.context.node.host)
            elif output and (name := self.context.name) in output.listen:
                station = Outstation(
                    output,
                    name,
                    now_s,
                    lambda: points(named, self._snapshot(), now_s()),
                    lambda: self.feed.doubt() is not None,
                )
                await import_extra(f"swingwatch.gateway.outputs.{key}", key).serve(station)

        def basis() -> object:
            bands = [(mode.name, mode.from_hz, mode.to_hz) for mode in self.settings.modes]
            return getattr(self.settings, key), bands

        await self.context.rerun(run, basis)

    async def _run_alarms(self) -> None:
        try:
            await self.alarms.run()
        finally:
            self.alarms = self.alarms.successor(self.coordinators)

    def with_unrecorded(self, unread: list[tuple[int, int]], last_s: int) -> list[tuple[int, int]]:
        """Adds the spans of lost records and of long stops in those last seconds."""
        now_s = self.clock.now_s()
        return sorted(unread + self.events.lacking(now_s - last_s, now_s))

    async def _run_events(self) -> None:
        async def retain() -> None:
            events = RecentEvents(self.events, self.feed)
            await keep_retaining(events, self.archive, self.clock, self.context.config)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.events.run())
            tasks.create_task(self.alarm_copy.keep_copying(lambda: self.alarms.log, self.clock))
            tasks.create_task(self.context.rerun(retain, lambda: self.settings))

    async def alarms_of(self, event: Event) -> list[AlarmEvent]:
        if not self.knows_alarms():
            await self.alarms.log.refresh()
        return await self.alarm_copy.of(event, self.alarms.log, self.clock.now_s())

    @property
    def recent(self) -> Recent:
        return self.alarms.recent

    def current(self, series: Series) -> Record | None:
        return self.alarms.current(series)

    def is_serving(self) -> bool:
        """Whether it has judged a current record, so that its alarms and EMS points are valid."""
        is_current = self.feed.lapse() is None and self.current("window") is not None
        return is_current and not self.has_failing_alarms()

    def has_failing_alarms(self) -> bool:
        return not self.alarms.is_judging() or "alarms" in self._failures

    def _serves_clients(self) -> bool:
        return self.is_serving() and not self.is_hidden

    def knows_alarms(self) -> bool:
        """The alarm log is read before any record is judged."""
        is_empty = self.feed.started.is_set() and not (
            self.feed.found.sequence or self.feed.sequence
        )
        return is_empty or bool(self.recent.newest)

    def problems(self) -> list[str]:
        """What is wrong with the cluster, in sentences."""
        heard = self.coordinators.statuses()
        problems = [
            f"{node.name} is not heard."
            for node in self.context.config.with_role("coordinator")
            if node.name not in heard
        ]
        doubt = self.feed.doubt() or clocks_problem(heard.values())
        problems += filter(None, [doubt, lag_problem(self.clock)])
        if heard and not any(status.is_time_confirmed for status in heard.values()):
            problems.append("The coordinators record nothing until samples confirm their time.")
        elif heard and not any(status.leading for status in heard.values()):
            problems.append("No coordinator is leading.")
        if not self.health.ledger_reachable:
            problems.append("The ledger has no quorum that this gateway can reach.")
        members = sorted(self.health.ledger_members.items())
        problems += [
            f"{name} does not answer." for name, state in members if state == NOT_ANSWERING
        ]
        gateways = self.health.gateways.items()
        problems += [f"{name} is not heard." for name, state in gateways if not state.is_up]
        if not self.knows_alarms():
            problems.append("This gateway has not read the alarms yet.")
        problems += [*self._failures.values(), *filter(None, self.security.problems.values())]
        if notice := renewal_notice(self.expiry):
            problems.append(f"A certificate on this gateway's machine {notice}.")
        problems += self.alarms.call_outs.problems() + self.alarms.terminals.problems()
        return problems + (self.health.archive.problems if self.health.archive else [])
