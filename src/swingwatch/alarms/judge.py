"""Decides how each record changes the alarms. `changes` is a pure function of the recent records,
the settings and the book, so every gateway reaches the same decision, whenever it started."""

from collections.abc import Iterable, Iterator
from copy import copy
from itertools import chain

from msgspec.structs import replace

from swingwatch.alarms import confirmed, disputed, monitor, unconfirmed
from swingwatch.alarms.alarm import AlarmEvent, Statement, ended, raised
from swingwatch.alarms.book import Book
from swingwatch.alarms.calls import Call, change_for
from swingwatch.alarms.evidence import UNJUDGED, Evidence
from swingwatch.alarms.rules import HOLD_S, LAPSE_WINDOWS, MONITOR_KINDS, RULES, Level
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events import Event
from swingwatch.events.words import Names
from swingwatch.record import Record

MOST_ROUNDS = 100  # for one record. Each raises a confirmed alarm, and two more settle the rest


def changes(evidence: Evidence, book: Book, age_s: float | None = None) -> Iterator[AlarmEvent]:
    """What the last record calls for. Asked again after some of them, it gives the rest."""
    terminals, book = [each for each in book.active() if each.terminal], book.of_records()

    def made(calls: Iterable[Call]) -> Iterator[AlarmEvent]:
        called = (change_for(each, evidence.now, book.taken_ids()) for each in calls)
        for event in filter(None, called):
            book.apply(event := _with_age(event, age_s))
            yield event

    for _ in range(MOST_ROUNDS if evidence.last_added else 0):
        sure = [*_present_calls(evidence, book), *confirmed.earlier_calls(evidence, book)]
        if event := next(made([*sure, *disputed.calls(evidence, book)]), None):
            yield event
            continue
        up = [alarm for alarm in book.active() if alarm.confirmed]
        up += [each.alarm.saying(each.said) for each in sure if each.alarm]
        if not (events := list(made(unconfirmed.calls(evidence, book, up + terminals)))):
            return
        yield from events


def _present_calls(evidence: Evidence, book: Book) -> Iterator[Call]:
    return chain(confirmed.present_calls(evidence, book), monitor.calls(evidence, book))


def _with_age(event: AlarmEvent, age_s: float | None) -> AlarmEvent:
    alarm = event.alarm
    old_s = event.at - (alarm.seen_at or event.at)
    is_restated = event.event in ("updated", "eased") or (event.event == "raised" and not age_s)
    if alarm.kind == "low_damping" and is_restated and old_s >= HOLD_S:
        text = f"Not measured for {old_s:.0f} s, so its last figure stands. {alarm.text}"
        return replace(event, alarm=replace(alarm, text=text, age_s=old_s))
    if alarm.earlier_ends:
        age_s = (age_s or 0.0) + event.at - alarm.earlier_ends[1]
    if not age_s or event.event not in ("raised", "escalated") or alarm.kind == "blind":
        return event
    text = f"Known {age_s:.0f} s late. {alarm.text}"
    return replace(event, alarm=replace(alarm, text=text, age_s=round(age_s, 1)))


class Judge:
    """Keeps the evidence, and hands out the changes one at a time, as the log takes them."""

    def __init__(self, settings: GatewaySettings, area_names: Names) -> None:
        self.evidence = Evidence(settings, area_names)
        self._age_s: float | None = None
        self._plan: tuple[Book, Iterator[AlarmEvent]] | None = None  # with the book that it fits

    def see(self, record: Record, age_s: float | None = None) -> list[Event]:
        """`age_s` is the time since the window's end, for a record that came late. Returns the
        events that no later record can change."""
        self._age_s, self._plan = age_s, None
        return self.evidence.add(record)

    def next_event(self, book: Book) -> AlarmEvent | None:
        """Gives a change that the last record calls for. Apply it to the book, and ask again."""
        if self._plan is None or not self._plan[0].is_judged_as(book):
            self._plan = book.copy(), changes(self.evidence, book, self._age_s)
        if event := next(self._plan[1], None):
            self._plan[0].apply(event)
        return event

    def copy(self) -> "Judge":
        """One that can decide on the last record later, and again, while this one goes on."""
        own = copy(self)
        own.evidence, own._plan = copy(self.evidence), None
        return own

    def give_up(self, record: Record) -> None:
        """The rules have failed on this record, and must not fail on the next for its sake."""
        self._plan = None
        self.evidence.discard(record)

    def failure_event(self, book: Book) -> AlarmEvent | None:
        """A record that was not judged may have held a danger. This needs none of the rules."""
        if any(alarm.kind == "blind" for alarm in book.active()):
            return None
        said = Statement(kind="blind", text=f"{RULES['blind'].title}. {UNJUDGED}")
        return raised(said, Level.ALERT, self.evidence.now, book.taken_ids())

    def statements(self, book: Book) -> dict[str, Statement]:
        """Gives each active alarm's newest figures, by id. The log has only large changes."""
        book = book.of_records()
        calls = (each for each in _present_calls(self.evidence, book) if not each.ends_as)
        said = {each.alarm.id: each.said for each in calls if each.alarm and each.alarm.confirmed}
        return said | unconfirmed.statements(self.evidence, book)


class UnattendedAlarms:
    """It gives the changes that a gateway would log if nobody acknowledged anything."""

    def __init__(self, settings: GatewaySettings, area_names: Names) -> None:
        self.judge, self.book = Judge(settings, area_names), Book()
        self.final_events: list[Event] = []

    def add(self, record: Record) -> Iterator[AlarmEvent]:
        for lapse in self._lapses_before(record):
            self.book.apply(lapse)
            yield lapse
        yield from self.add_live(record)

    def add_live(self, record: Record) -> Iterator[AlarmEvent]:
        self.final_events += self.judge.see(record)
        while event := self.judge.next_event(self.book):
            self.book.apply(event)
            yield event

    def _lapses_before(self, record: Record) -> list[AlarmEvent]:
        """A cluster's alarm waits for an operator however long it is blind. But recordings can lie
        days apart, and a swing of one must not stand for those of the next."""
        evidence, end = self.judge.evidence, record.window.end
        if end - evidence.now <= WINDOW_S or record.reason == "missed_deadline":
            return []
        seen = next((look.window.end for look in evidence.seeing()), evidence.now)
        at = max(seen + LAPSE_WINDOWS * STEP_S, evidence.now)
        swings = (alarm for alarm in self.book.active() if alarm.kind not in MONITOR_KINDS)
        return [ended("lapsed", alarm, at) for alarm in swings if at < end]


def alarm_events(
    records: Iterable[Record], settings: GatewaySettings, area_names: Names
) -> Iterator[AlarmEvent]:
    return chain.from_iterable(map(UnattendedAlarms(settings, area_names).add, records))
