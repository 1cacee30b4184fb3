"""Records in, changes to the alarms out. A decision depends only on recent records and the alarms
that are up, so every gateway reaches the same one, whenever it started."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

from msgspec.structs import replace

from swingwatch.config import GatewaySettings
from swingwatch.events.words import Names
from swingwatch.gateway.alarms.alarm import AlarmEvent
from swingwatch.gateway.alarms.book import Book
from swingwatch.gateway.alarms.evidence import Assessment, Evidence
from swingwatch.gateway.alarms.falls import falls
from swingwatch.gateway.alarms.findings import Examiner, is_blind
from swingwatch.gateway.alarms.minority import Minority
from swingwatch.gateway.alarms.rises import rises
from swingwatch.record import Record


class Judge:
    def __init__(self, settings: GatewaySettings, area_names: Names) -> None:
        self._examiner = Examiner(settings, area_names)
        self._evidence, self._minority = Evidence(), Minority(area_names)
        self._seen: Assessment | None = None
        self._age_s: float | None = None

    def see(self, record: Record, mode_names: Sequence[str], age_s: float | None = None) -> None:
        """`age_s` is the time since the window's end, for a record that came late."""
        is_window = record.series == "window"
        assessment = Assessment(
            series=record.series,
            window=record.window,
            version=record.version,
            findings=self._examiner.confirmed(record, mode_names),
            sees_grid=is_window and not is_blind(record),
            is_quiet=is_window and record.reason == "quiet",
            tests_areas=is_window and record.status == "estimate",
            silent=record.silent if is_window and not is_blind(record) else (),
        )
        self._seen, self._age_s = assessment if self._evidence.add(assessment) else None, age_s
        if self._seen and (assessment.sees_grid or record.notices):
            self._minority.add(record.window.end, self._examiner.unconfirmed(record))

    def next_event(self, book: Book) -> AlarmEvent | None:
        """A change that the last record calls for, the confirmed first. Apply it and ask again."""
        if self._seen is None:
            return None
        evidence = self._evidence
        if rise := next(rises(evidence, self._seen, book), None):
            return self._with_age(rise)
        others = chain(falls(evidence, book), self._minority.changes(book, evidence.newest_end))
        other = next(others, None)
        return self._with_age(other) if other and other.event in ("raised", "escalated") else other

    def _with_age(self, event: AlarmEvent) -> AlarmEvent:
        if self._age_s is None or event.alarm.kind == "blind":
            return event
        text = f"Known {self._age_s:.0f} s late. {event.alarm.text}"
        return replace(event, alarm=replace(event.alarm, text=text, age_s=round(self._age_s, 1)))


def alarm_events(
    records: Iterable[Record], settings: GatewaySettings, area_names: Names
) -> Iterator[AlarmEvent]:
    """What a gateway would log for these records, with nobody at the console."""
    judge, book = Judge(settings, area_names), Book()
    for record in records:
        judge.see(record, ["A mode"] * len(record.modes))
        while event := judge.next_event(book):
            book.apply(event)
            yield event
