"""Swings and alarms while nothing can be recorded, for want of a ledger or of a confirmed time.

Coordinators pass on the refusals that they cannot append, and a copy of the gateway's judge goes on
with them. Its changes are shown and posted, but they stay in memory and are never logged. The
records that fill the gap list the same swings, and raise the logged alarms. An unrecorded alarm
that they do not bear out lapses. If its gateway dies first, it expires at the receiver.
"""

import logging
from collections import deque

from msgspec import msgpack
from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, alarm_event, ended
from swingwatch.alarms.book import Book
from swingwatch.alarms.judge import Judge, UnattendedAlarms
from swingwatch.alarms.rules import MONITOR_KINDS
from swingwatch.arrays import DEADLINE_S
from swingwatch.events import Tracker
from swingwatch.record import Record
from swingwatch.signals.swing import same_swing

log = logging.getLogger(__name__)

MARK = "Unrecorded. "
MOST_EVENTS = 2000
MOST_WAITING_WINDOWS = 30
# The records have this long after the outage to raise an alarm, in case they lack its swing.
GRACE_S = 12


class Unrecorded:
    def __init__(self) -> None:
        self.judged: UnattendedAlarms | None = None  # the copy of the judge, during an outage
        self.alarms: dict[str, Alarm] = {}  # those that it has changed, with their newest figures
        self.events = deque[AlarmEvent](maxlen=MOST_EVENTS)  # for the webhook
        self.seen_at: dict[str, int] = {}  # by alarm, the last of those windows that had its swing
        self.end = 0  # of the last window that it has heard
        self._waiting = deque[Record](maxlen=MOST_WAITING_WINDOWS)  # until the outage has lasted

    def hear(self, window: Record) -> None:
        """A window that is a little older than the last comes from a slower coordinator. A far
        older one means that a wrong clock has been corrected."""
        if not 0 <= self.end - window.window.end <= DEADLINE_S:
            self.end = window.window.end
            self._waiting.append(window)

    def go_on(self, judge: Judge, book: Book, unlogged: list[AlarmEvent]) -> None:
        """Judges the windows that it has heard. `judge` and `book` are where the records have left
        off, and `unlogged` are the changes of that book which the log has failed to take."""
        if self.judged is None and (self._waiting or unlogged):
            self.judged = _copy_of(judge, book)
            for event in unlogged:
                self._tell(event)
        while self.judged and self._waiting:
            self._judge(self.judged, self._waiting.popleft())

    def recorded(self, end: int) -> None:
        """The judge itself has got that far."""
        while self._waiting and self._waiting[0].window.end <= end:
            self._waiting.popleft()

    def settle(self, book: Book, end: int, is_current: bool) -> None:
        """`book` has all the changes of the records, which reach that window."""
        if self.judged is None:
            return
        last_end = self.judged.judge.evidence.now
        was_ahead = is_current and last_end > end + DEADLINE_S  # by a wrong clock
        if end < last_end + GRACE_S and not was_ahead:
            return
        logged = book.active()
        for own in (each for each in self.alarms.values() if each.ended_at is None):
            if not any(each.id == own.id for each in logged):
                heir = next((each for each in logged if _covers(each, own)), None)
                why = f"It goes on as alarm {heir.id}." if heir else "The records have taken over."
                self._post(ended("lapsed", replace(own, text=f"{own.text} {why}"), end))
        self.judged, self.alarms = None, {}
        self._waiting.clear()

    def joined(self, logged: dict[str, Alarm], is_cut_off: bool) -> list[Alarm]:
        """The logged alarms, and its own where they say more."""
        up = [each for each in logged.values() if each.ended_at is None]

        def says_more(own: Alarm) -> bool:
            if same := logged.get(own.id):
                is_worse = own.rank > same.rank or own.escalations > same.escalations
                return is_cut_off and (is_worse or own.changed_at > same.changed_at)
            if own.ended_at is not None:
                return is_cut_off
            return not any(each.rank >= own.rank and _covers(each, own) for each in up)

        return [*(logged | {a.id: a for a in self.alarms.values() if says_more(a)}).values()]

    def _judge(self, judged: UnattendedAlarms, window: Record) -> None:
        judge = judged.judge
        if window.window.end < judge.evidence.now:  # a wrong clock dated all that it remembers
            for own in (each for each in self.alarms.values() if each.ended_at is None):
                self._post(ended("lapsed", own, window.window.end))
            judge = judged.judge = Judge(judge.evidence.settings, judge.evidence.names)
            judged.book, self.alarms = replace(judged.book, alarms={}), {}
        try:
            for event in judged.add_live(window):
                self._tell(event)
            statements = judge.statements(judged.book)
            self.seen_at = {key: said.seen_at or 0 for key, said in statements.items()}
            for key, said in statements.items():
                if key in self.alarms:
                    self.alarms[key] = _marked(judged.book.alarms[key].saying(said))
        except Exception:  # the alarm for having no records is up in any case
            log.exception("the alarm rules failed on an unrecorded window")
            judge.give_up(window)
        judged.final_events.clear()
        self.alarms = {key: own for key, own in self.alarms.items() if key in judged.book.alarms}

    def _tell(self, event: AlarmEvent) -> None:
        """A logged alarm stays as it is unless it gets worse, as these windows have no modes."""
        alarm = event.alarm
        is_worse = event.event in ("raised", "escalated") and alarm.kind not in MONITOR_KINDS
        if is_worse or alarm.id in self.alarms:
            self.alarms[alarm.id] = _marked(alarm)
            self._post(alarm_event(event.event, event.at, self.alarms[alarm.id]))

    def _post(self, event: AlarmEvent) -> None:
        """Gateways that hear the same windows give the same ids, so the receiver pages once."""
        self.events.append(replace(event, id=f"{event.id}.{event.alarm.level}.unrecorded"))


def _copy_of(judge: Judge, book: Book) -> UnattendedAlarms:
    own = UnattendedAlarms(judge.evidence.settings, judge.evidence.names)
    own.judge, own.book = judge.copy(), book.copy()
    own.judge.evidence.tracker = msgpack.decode(
        msgpack.encode(judge.evidence.tracker), type=Tracker
    )
    return own


def _marked(alarm: Alarm) -> Alarm:
    return replace(alarm, text=MARK + alarm.text.removeprefix(MARK), recorded=False)


def _covers(one: Alarm, other: Alarm) -> bool:
    are_present = not any(
        a.kind in MONITOR_KINDS or a.earlier_ends or a.terminal for a in (one, other)
    )
    is_as_wide = one.confirmed or (not other.confirmed and set(other.areas) <= set(one.areas))
    return are_present and is_as_wide and same_swing(one.frequency_hz or 0, other.frequency_hz or 0)
