"""Turns records into mode identities and alarms, and takes operators' acknowledgements."""

import asyncio
import logging
from functools import partial

from msgspec.structs import replace

from swingwatch.arrays import DEADLINE_S, STEP_S
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.alarms.alarm import (
    Alarm,
    AlarmEvent,
    Statement,
    alarm_event,
    most_pressing_first,
)
from swingwatch.gateway.alarms.book import Book, Change, ShelvedBand, Shelving
from swingwatch.gateway.alarms.evidence import REMEMBERED_RECORDS
from swingwatch.gateway.alarms.grid import Grid, grid_of
from swingwatch.gateway.alarms.judge import Judge
from swingwatch.gateway.alarms.log import AlarmLog, Proposal
from swingwatch.gateway.alarms.silence import SilenceAlarm
from swingwatch.gateway.alarms.webhook import Webhook
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.recent import KEPT_RECORDS, Recent
from swingwatch.ledger.client import Entry
from swingwatch.ledger.etcd import insist
from swingwatch.record import Record

log = logging.getLogger(__name__)


class HasEscalated(Exception):
    """The alarm is worse than the one that the operator saw."""


class AlarmService:
    def __init__(self, context: NodeContext, feed: Feed) -> None:
        self._feed, self._settings = feed, context.config.gateway
        self.log = AlarmLog(feed.ledger.events, context.name, bool(self._settings.webhook_url))
        self.recent = Recent(self._settings)
        self.silence = SilenceAlarm(feed, self.log, context.name, context.data_dir)
        self.webhook = None
        if url := self._settings.webhook_url:
            token = _webhook_token(context)
            self.webhook = Webhook(url, token, self.log, self.silence.unlogged, context.name)
        self._judged_sequence = 0
        self.is_failing = False  # the rules failed on the newest record
        self._names = {node.number: node.label for node in context.config.with_role("area")}
        self._judge = Judge(self._settings, self._names)
        self._statements: dict[str, Statement] | None = None  # until the next record

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.log.run())
            tasks.create_task(self.silence.run())
            tasks.create_task(self._read_records())
            if self.webhook:
                tasks.create_task(self.webhook.run())

    def listed(self) -> list[Alarm]:
        """The active or unacknowledged alarms with their newest figures, most pressing first."""
        known = self.log.book.alarms | {e.alarm.id: e.alarm for e in self.silence.unlogged}
        if self._statements is None:
            try:
                self._statements = self._judge.statements(self.log.book)
            except Exception:  # the logged figures are older, but the alarms must be shown
                log.exception("cannot bring the alarms' figures up to date")
                self._statements = {}
        for alarm_id, said in self._statements.items():
            alarm = known.get(alarm_id)
            if alarm and alarm.ended_at is None and (said.seen_at or 0) > alarm.changed_at:
                known[alarm_id] = alarm.saying(said)
        return sorted(known.values(), key=most_pressing_first)

    def grid(self) -> Grid:
        evidence, tracks = self._judge.evidence, self.log.book.tracks
        # A gateway that has just started is still judging the past.
        is_behind = self._feed.clock.now_s() - evidence.now > DEADLINE_S + STEP_S
        is_current = not is_behind and self._feed.lapse() is None and not self.is_failing
        up = [alarm for alarm in self.listed() if alarm.ended_at is None]
        return grid_of(
            up, evidence if is_current else None, tracks, self._settings.modes, self._names
        )

    def identify(self, record: Record) -> list[tuple[int | None, str]]:
        """The identity and name of each of its modes."""
        tracks = self.log.book.tracks
        identities = tracks.identify(record.modes, record.window.end)
        return [(mode_id, tracks.name(mode_id, self._settings.modes)) for mode_id in identities]

    async def acknowledge(
        self, alarm_id: str, operator: str, escalations: int | None
    ) -> Alarm | None:
        """The first one counts. Returns None for an unknown alarm, and raises HasEscalated."""

        def propose(book: Book) -> AlarmEvent | None:
            alarm, now_s = book.alarms.get(alarm_id), round(self._feed.clock.now_s(), 3)
            if alarm is None or alarm.acknowledged_at is not None:
                return None
            if escalations is not None and alarm.escalations > escalations:
                raise HasEscalated
            seen = replace(alarm, acknowledged_at=now_s, acknowledged_by=operator)
            return alarm_event("acknowledged", now_s, seen)

        await self.log.refresh()
        await self.log.commit(propose)
        logged = (event.alarm for event in reversed(self.log.history))
        return self.log.book.alarms.get(alarm_id) or next(
            (alarm for alarm in logged if alarm.id == alarm_id), None
        )

    def shelved(self) -> dict[str, object]:
        book, now_s = self.log.book, self._feed.clock.now_s()
        areas = [each for _, each in sorted(book.shelved_at(now_s).items())]
        return {"shelved": areas, "shelved_bands": book.bands_at(now_s)}

    async def shelve(self, change: Shelving | ShelvedBand) -> None:
        """A shelving of no length puts its areas or its band back in service."""

        def propose(book: Book) -> Change | None:
            after = book.copy()
            after.apply(change)
            return None if after == book else change

        await self.log.refresh()
        # A gateway that starts later must not judge earlier records again, by the new shelving.
        await self.log.commit(propose, self._judged_sequence)

    async def _read_records(self) -> None:
        """It starts in the past, to fill the trends and judge what came while no gateway ran."""
        await self._feed.started.wait()
        await insist(self.log.refresh)
        start = max(0, self._feed.sequence - KEPT_RECORDS)
        informed_from = start + REMEMBERED_RECORDS if start else 0
        async for page in self._feed.pages(start):
            for entry in page:
                await self._take(entry, may_decide=entry.sequence >= informed_from)
                self._statements = None
                await asyncio.sleep(0)  # a backlog must not hold up the stream

    async def _take(self, entry: Entry, may_decide: bool) -> None:
        """A failure costs this record alone: a restart would only meet the same record again."""
        record, sequence = None, entry.sequence
        try:
            record = decode_record(entry.body)
            if may_decide:
                await self._decide(partial(_next_fix, record), sequence)
            self.recent.add(record, self.log.book.tracks.identify(record.modes, record.window.end))
            self._judge.see(record, self._age_s(record))
            self._statements = None
            if may_decide:
                await self._decide(self._judge.next_event, sequence)
                self._judged_sequence = sequence
            self.is_failing = False
        except Exception:
            log.exception("the alarm rules failed on record %d", sequence)
            self.is_failing = True
            if record is not None:
                self._judge.give_up(record)
            if may_decide:
                await self._decide(self._judge.failure_event, sequence)

    def _age_s(self, record: Record) -> float | None:
        """The age of a window that came late, was revised, or was recorded while no gateway ran."""
        age_s = self._feed.clock.now_s() - record.window.end
        is_late = age_s > DEADLINE_S or self._feed.late_age_s(record) is not None
        return age_s if is_late and record.series == "window" else None

    async def _decide(self, propose: Proposal, sequence: int) -> None:
        def unless_overtaken(book: Book) -> Change | None:
            return propose(book) if sequence >= book.judged_sequence else None

        if unless_overtaken(self.log.book) is not None:  # or else it need not wait for its turn
            await insist(partial(self.log.commit, unless_overtaken, sequence))


def _next_fix(record: Record, book: Book) -> Change | None:
    return book.tracks.next_fix(record.modes, record.window.end)


def _webhook_token(context: NodeContext) -> str | None:
    name = context.config.gateway.webhook_token_file
    if name is None:
        return None
    try:
        return (context.root / name).read_text(encoding="utf-8-sig").strip()
    except (OSError, UnicodeDecodeError) as error:
        raise UserError(f"cannot read the webhook's token from {name}: {error}") from None
