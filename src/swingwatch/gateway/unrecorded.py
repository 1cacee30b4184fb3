"""Swings and alarms while nothing can be recorded, for want of a ledger or of a confirmed time.

Coordinators pass on the refusals that they cannot append, and the usual rules judge them. Gateways
that hear each other judge each window in turn, and copy each other's changes, so they share their
alarms. The changes wait in an outbox. When records come again they are logged, and each alarm goes
on as its swing's, or lapses if the log already has one. It also lapses if the gateways have been
away, since the records then know better what has become of the swing.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import chain, combinations

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, Happening, alarm_event
from swingwatch.alarms.book import Book
from swingwatch.alarms.judge import UnattendedAlarms
from swingwatch.alarms.rules import HOLD_S, MONITOR_KINDS
from swingwatch.arrays import DEADLINE_S, STEP_S
from swingwatch.config import NodeContext
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.alarms.outbox import Outbox
from swingwatch.gateway.alarms.sharing import Sharing
from swingwatch.gateway.alarms.silence import SilenceAlarm
from swingwatch.gateway.coordinators import Coordinators
from swingwatch.gateway.feed import Feed
from swingwatch.ledger.client import Unavailable
from swingwatch.record import Record
from swingwatch.swing import same_swing

log = logging.getLogger(__name__)

UNRECORDED_FILE = "unrecorded-alarms.json"
TICK_S = 0.1
RESTING_TICKS = 40  # after a record. The changes of a gap's records are on their way to the log
TURN_S = 1.5  # the longest wait for another gateway, whose disk may take a second
MARK = "Unrecorded. "

# It gives a judge, and the changes that the log failed too soon to take.
Begin = Callable[[], tuple[UnattendedAlarms, list[AlarmEvent]]]


class Unrecorded:
    def __init__(
        self,
        context: NodeContext,
        feed: Feed,
        coordinators: Coordinators,
        alarm_log: AlarmLog,
        silence: SilenceAlarm,
    ) -> None:
        self.outbox = Outbox(context.data_dir / UNRECORDED_FILE, alarm_log)
        self.judged: UnattendedAlarms | None = None
        self._gateway, self._coordinators, self._log = context.name, coordinators, alarm_log
        self._feed, self._silence = feed, silence
        self._sharing = Sharing(
            context, coordinators.exchange, alarm_log, self.outbox, silence.outbox
        )
        self._unsettled: set[str] = set()  # the alarms that its outbox has had
        self._ids: dict[str, str] = {}  # by the judge's own, which another gateway's may give too
        self._doubted: set[str] = set()  # from its disk, and another gateway may have ended them
        self._newest: dict[str, Alarm] = {}
        self._resting_ticks = 0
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
        if (extract := self._sharing.extract) and self._log.length is None and is_cut_off:
            logged = extract.book.alarms | logged
        own = [a for a in self.alarms.values() if a.ended_at or self._is_current or is_cut_off]
        # An unrecorded alarm is up in the log only until its gateway's next entry.
        others = [a for a in logged.values() if a.recorded or a.ended_at or self._as_recorded(a)]
        own_up = sorted((alarm for alarm in own if not alarm.ended_at), key=_highest_first)

        def is_overtaken(other: Alarm) -> bool:
            return any(alarm.rank >= other.rank and _covers(alarm, other) for alarm in own_up)

        # Gateways that did not hear each other at first have each raised one.
        twins = {b.id for a, b in combinations(own_up, 2) if _are_twins(a, b)}
        kept = (other for other in others if other.ended_at or not is_overtaken(other))
        return list({a.id: a for a in (*kept, *own) if a.id not in twins}.values())

    async def run(self, begin: Begin) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            await self._share()
            record = self._coordinators.unrecorded()
            record = record if record and record.window.end != self._end else None
            self._resting_ticks = max(0, self._resting_ticks - 1)
            may_begin = self._feed.lapse() and not self._resting_ticks
            if not self._silence.active() or not (self.judged or may_begin):
                continue
            if record or (not self.judged and begin()[1]):
                if record:
                    await self._wait_for_turn(record.window.end)
                await self._take_turn(record, begin)
                await self._share()

    async def _share(self) -> None:
        is_cut_off = self._feed.lapse() is not None
        self._unsettled.update(self.outbox.alarms())
        for event in await self._sharing.take(is_cut_off):
            if self.judged:
                self._follow(self.judged.book, event.alarm)
            else:
                self._is_current = self._sharing.is_vouched_for()
        self._sharing.tell(is_cut_off, self._is_current, self._end)

    async def _wait_for_turn(self, end: int) -> None:
        """The gateways before it must have judged this window, and those after it the last."""
        until_s, self._end = time.monotonic() + TURN_S, end - STEP_S  # it may have missed the last
        while True:
            is_due = time.monotonic() > until_s or all(
                note.end >= (end if name < self._gateway else end - STEP_S)
                for name, note in self._sharing.peers().items()
                if note.is_cut_off
            )
            await self._share()
            if is_due:
                return
            await asyncio.sleep(TICK_S / 5)

    async def _take_turn(self, record: Record | None, begin: Begin) -> None:
        judged, unlogged = (self.judged, []) if self.judged else begin()
        if not self.judged:
            if self._feed.lapse() is None:  # records have come while it waited
                return
            self._resume(judged)
        news = [each for each in unlogged if each.alarm.id not in self._ids]
        events = list(filter(None, map(self._told, news)))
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
        self._doubted -= {event.alarm.id for event in events}
        for alarm in [a for a in self._newest.values() if a.id in self._doubted]:
            if alarm.seen_at == self._end:
                self._doubted.remove(alarm.id)
                events.append(self._event("updated", self._end, alarm))
        return events

    async def hand_over(self, record: Record, now_s: float) -> None:
        """A new record has come. If the log cannot be written even so, the next tries again."""
        self.judged, self._ids, self._newest = None, {}, {}
        self._resting_ticks = RESTING_TICKS
        self._is_current |= self._sharing.is_vouched_for()
        self._is_current &= now_s - (record.decided_at or now_s) < HOLD_S
        self._unsettled.update(self.outbox.alarms())
        if self.outbox.events or self._next_settled(now_s, self._log.book):
            with suppress(Unavailable):
                await self.outbox.write(then=partial(self._next_settled, now_s))
                self._unsettled.clear()
        else:
            self._unsettled.clear()

    def _resume(self, judged: UnattendedAlarms) -> None:
        """It goes on with the alarms that another gateway has, or this one had before a restart."""
        self.judged, self._ids, self._is_current = judged, {}, True
        extract, waiting = self._sharing.extract, self.outbox.alarms()
        if extract and self._log.length is None:
            judged.book = extract.book.copy()
        self._doubted = set() if extract else set(waiting)
        for alarm in waiting.values():
            self._follow(judged.book, alarm)

    def _follow(self, book: Book, alarm: Alarm) -> None:
        """Brings the judge into line with a change that it has not made."""
        known = (key for key, told in self._ids.items() if told == alarm.id)
        untold = (k for k in book.alarms if k not in self._ids and alarm.id.startswith(f"{k}-"))
        key = next(chain(known, untold), alarm.id)
        book.alarms[key], self._ids[key] = replace(alarm, id=key), alarm.id
        self._newest.pop(alarm.id, None)

    def _told(self, event: AlarmEvent) -> AlarmEvent | None:
        """An alarm that was logged before is left as it is, unless it gets worse. It keeps its id
        only if no other gateway can be changing it too, or their posts would have no order."""
        alarm, extract = event.alarm, self._sharing.extract
        if event.event in ("raised", "escalated") and alarm.kind not in MONITOR_KINDS:
            keeps_id = (
                extract and alarm.id in extract.book.alarms and self._sharing.are_all_cut_off()
            )
            own_id = f"{alarm.id}-{event.at:.0f}-{self._gateway}"
            self._ids.setdefault(alarm.id, alarm.id if keeps_id else own_id)
        is_told = alarm.id in self._ids
        return self._event(event.event, event.at, self._marked(alarm)) if is_told else None

    def _event(self, happening: Happening, at: float, alarm: Alarm) -> AlarmEvent:
        """Another gateway's change of that alarm may have the same time, and another body."""
        event = alarm_event(happening, at, alarm)
        return replace(event, id=f"{event.id}.{self._gateway}")

    def _marked(self, alarm: Alarm) -> Alarm:
        text = MARK + alarm.text.removeprefix(MARK)
        return replace(alarm, id=self._ids[alarm.id], text=text, recorded=False)

    def _list(self, judged: UnattendedAlarms) -> None:
        known, figures = judged.book.alarms, judged.judge.statements(judged.book)
        newest = (known[key].saying(said) for key, said in figures.items() if key in self._ids)
        self._newest = {each.id: each for each in map(self._marked, newest)}

    def _as_recorded(self, alarm: Alarm) -> Alarm | None:
        """As the log had it, apart from its unrecorded changes."""
        logged = (each.alarm for each in reversed(self._log.history))
        return next((each for each in logged if each.id == alarm.id and each.recorded), None)

    def _next_settled(self, now_s: float, book: Book) -> AlarmEvent | None:
        for own in sorted((a for a in book.active() if not a.recorded), key=_highest_first):
            before = self._as_recorded(own)
            if not (before or own.id in self._unsettled or own.id.endswith(f"-{self._gateway}")):
                continue
            # Windows end on even seconds, so no other change has this id.
            times = (each.at for each in self._log.history if each.alarm.id == own.id)
            at = max(self._end, own.changed_at, *times) // 2 * 2 + 1
            at += 2 * bool(before and before.changed_at >= at)
            text = own.text.removeprefix(MARK)
            alarm = replace(own, text=text, recorded=True, changed_at=at)
            is_ahead = own.changed_at + 1 > now_s + DEADLINE_S  # then no record could end it
            if before and (before.ended_at or before.escalations >= own.escalations or is_ahead):
                # The log has gone on meanwhile, and an old change must undo nothing.
                kept = before if is_ahead else replace(before, changed_at=at)
                return self._event("lapsed" if before.ended_at else "updated", at, kept)
            if at > now_s + DEADLINE_S:  # a wrong clock dated it
                return self._event("lapsed", at, replace(alarm, ended_at=at))
            up = (each for each in book.active() if each.recorded and not before)
            if other := next((each for each in up if _covers(each, own)), None):
                text = f"{text} It goes on as alarm {other.id}."
                return self._event("lapsed", at, replace(alarm, text=text, ended_at=at))
            if not (self._is_current or before):
                return self._event("lapsed", at, replace(alarm, ended_at=at))
            return self._event("updated", at, alarm)
        return None


def _highest_first(alarm: Alarm) -> tuple[int, str]:
    return -alarm.rank, alarm.id


def _are_twins(one: Alarm, other: Alarm) -> bool:
    is_alike = (
        one.confirmed and other.confirmed and (one.kind == "split") == (other.kind == "split")
    )
    return is_alike and _covers(one, other)


def _covers(one: Alarm, other: Alarm) -> bool:
    are_present = not any(a.kind in MONITOR_KINDS or a.earlier_ends for a in (one, other))
    is_as_wide = one.confirmed or (not other.confirmed and set(other.areas) <= set(one.areas))
    return are_present and is_as_wide and same_swing(one.frequency_hz or 0, other.frequency_hz or 0)
