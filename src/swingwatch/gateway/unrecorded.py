"""Swings and alarms while nothing can be recorded, for want of a ledger or of a confirmed time.

Coordinators pass on the refusals that they cannot append, and the usual rules judge them. These
alarms are this gateway's own, and wait in an outbox. When records come again they are logged, and
each goes on as its swing's alarm, or lapses if the log already has one. It also lapses if the
gateway has been away, since the records then know better what has become of the swing.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, alarm_event
from swingwatch.alarms.book import Book
from swingwatch.alarms.judge import UnattendedAlarms
from swingwatch.alarms.rules import HOLD_S, MONITOR_KINDS
from swingwatch.arrays import DEADLINE_S
from swingwatch.config import NodeContext
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.alarms.outbox import Outbox
from swingwatch.gateway.coordinators import Coordinators
from swingwatch.ledger.client import Unavailable
from swingwatch.record import Record
from swingwatch.swing import same_swing

log = logging.getLogger(__name__)

UNRECORDED_FILE = "unrecorded-alarms.json"
TICK_S = 0.25
MARK = "Unrecorded. "


class Unrecorded:
    def __init__(self, context: NodeContext, coordinators: Coordinators, alarm_log: AlarmLog):
        self.outbox = Outbox(context.data_dir / UNRECORDED_FILE, alarm_log)
        self.judged: UnattendedAlarms | None = None
        self._gateway, self._coordinators, self._log = context.name, coordinators, alarm_log
        self._ids: dict[str, str] = {}  # by the judge's own, which another gateway's may give too
        self._newest: dict[str, Alarm] = {}
        self._end = 0  # of the last window that was judged
        self._is_current = False  # what the outbox says is up has been held against the present

    @property
    def alarms(self) -> dict[str, Alarm]:
        """Those that are not yet logged, with their newest figures."""
        return self.outbox.alarms() | self._newest

    def is_heard(self) -> bool:
        return self._coordinators.unrecorded() is not None

    def joined(self, logged: dict[str, Alarm], is_cut_off: bool) -> list[Alarm]:
        """Those and its own, with one alarm for each swing. What an earlier process left as up is
        shown only while no record can say better."""
        own = [a for a in self.alarms.values() if a.ended_at or self._is_current or is_cut_off]
        # An unrecorded alarm is up in the log only until its gateway's next entry.
        others = [a for a in logged.values() if a.recorded or a.ended_at]
        own_up = [alarm for alarm in own if not alarm.ended_at]

        def is_overtaken(other: Alarm) -> bool:
            return any(alarm.rank >= other.rank and _covers(alarm, other) for alarm in own_up)

        kept = (other for other in others if other.ended_at or not is_overtaken(other))
        return list({alarm.id: alarm for alarm in (*kept, *own)}.values())

    async def run(
        self,
        has_no_records: Callable[[], object],
        begin: Callable[[], tuple[UnattendedAlarms, list[AlarmEvent]]],
    ) -> None:
        """`begin` gives a judge, and the changes that the log failed too soon to take."""
        while True:
            await asyncio.sleep(TICK_S)
            record = self._coordinators.unrecorded()
            if not has_no_records():
                continue
            record = record if record and record.window.end != self._end else None
            judged, unlogged = (self.judged, []) if self.judged else begin()
            if not self.judged and (record or unlogged):
                self._resume(judged)
            events = list(filter(None, map(self._told, unlogged)))
            if events := events + (self._judge(judged, record) if record else []):
                await self.outbox.add(*events)

    def _judge(self, judged: UnattendedAlarms, record: Record) -> list[AlarmEvent]:
        self._end, events = record.window.end, list[AlarmEvent]()
        try:
            events += filter(None, map(self._told, judged.add(record)))
            self._list(judged)
        except Exception:  # the alarm for having no records is up in any case
            log.exception("the alarm rules failed on an unrecorded window")
            judged.judge.give_up(record)
        return events

    async def hand_over(self, record: Record, now_s: float) -> None:
        """A new record has come. If the log cannot be written even so, the next tries again."""
        self.judged, self._ids, self._newest = None, {}, {}
        self._is_current &= now_s - (record.decided_at or now_s) < HOLD_S
        if self.outbox.events or self._next_settled(now_s, self._log.book):
            with suppress(Unavailable):
                await self.outbox.write(then=partial(self._next_settled, now_s))

    def _resume(self, judged: UnattendedAlarms) -> None:
        """It goes on with the alarms that this gateway had before a restart."""
        self.judged, waiting = judged, self.outbox.alarms()
        self._is_current = True
        judged.book.alarms |= waiting
        self._ids = {key: key for key in waiting}

    def _told(self, event: AlarmEvent) -> AlarmEvent | None:
        """An alarm that was logged before is left as it is, unless it gets worse."""
        alarm = event.alarm
        if event.event in ("raised", "escalated") and alarm.kind not in MONITOR_KINDS:
            self._ids.setdefault(alarm.id, f"{alarm.id}-{event.at:.0f}-{self._gateway}")
        is_told = alarm.id in self._ids
        return alarm_event(event.event, event.at, self._marked(alarm)) if is_told else None

    def _marked(self, alarm: Alarm) -> Alarm:
        text = MARK + alarm.text.removeprefix(MARK)
        return replace(alarm, id=self._ids[alarm.id], text=text, recorded=False)

    def _list(self, judged: UnattendedAlarms) -> None:
        known, figures = judged.book.alarms, judged.judge.statements(judged.book)
        newest = (known[key].saying(said) for key, said in figures.items() if key in self._ids)
        self._newest = {each.id: each for each in map(self._marked, newest)}

    def _next_settled(self, now_s: float, book: Book) -> AlarmEvent | None:
        up = book.active()
        for own in (a for a in up if not a.recorded and a.id.endswith(f"-{self._gateway}")):
            # Windows end on even seconds, so no other change has this id.
            at, text = max(self._end, own.changed_at) + 1, own.text.removeprefix(MARK)
            alarm = replace(own, text=text, recorded=True, changed_at=at)
            if at > now_s + DEADLINE_S:  # a wrong clock dated it, so no record could end it
                return alarm_event("lapsed", at, replace(alarm, ended_at=at))
            if other := next((each for each in up if each.recorded and _covers(each, own)), None):
                text = f"{text} It goes on as alarm {other.id}."
                return alarm_event("lapsed", at, replace(alarm, text=text, ended_at=at))
            if not self._is_current:
                return alarm_event("lapsed", at, replace(alarm, ended_at=at))
            return alarm_event("updated", at, alarm)
        return None


def _covers(one: Alarm, other: Alarm) -> bool:
    are_present = not any(a.kind in MONITOR_KINDS or a.earlier_ends for a in (one, other))
    is_as_wide = one.confirmed or (not other.confirmed and set(other.areas) <= set(one.areas))
    return are_present and is_as_wide and same_swing(one.frequency_hz or 0, other.frequency_hz or 0)
