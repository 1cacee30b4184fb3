"""Alarms for unconfirmed notices, which may be real and may be lies.

Each area is judged on its own word, and is heard once at each level while its alarm is up. So
liars can neither use up an honest area's room, nor raise alarms faster than a few each."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from swingwatch.events.sightings import same_swing
from swingwatch.events.words import Names, area_names
from swingwatch.gateway.alarms.alarm import Alarm, AlarmEvent, Level
from swingwatch.gateway.alarms.book import Book
from swingwatch.gateway.alarms.changes import ended, escalated, raised, restated
from swingwatch.gateway.alarms.evidence import is_beside
from swingwatch.gateway.alarms.findings import Finding

WINDOWS_TO_RAISE = 4
WITHIN_S = 20
HOLD_S = 120  # long, so that a liar who comes and goes cannot fill the log


class Minority:
    def __init__(self, area_names: Names) -> None:
        self._names = area_names
        self._said: dict[int, dict[int, list[Finding]]] = {}  # by window's end, then by area

    def add(self, end: int, findings: Sequence[Finding]) -> None:
        """For a window that sees the grid. A revision takes the place of the version before."""
        by_area = defaultdict(list)
        for finding in findings:
            for area in finding.areas:
                by_area[area].append(finding)
        self._said[end] = dict(by_area)
        newest_end = max(self._said)
        self._said = {at: said for at, said in self._said.items() if at >= newest_end - HOLD_S}

    def changes(self, book: Book, end: int) -> Iterator[AlarmEvent]:
        shelved = book.shelved_at(end).keys()
        yield from self._rises(book, shelved, end)
        for alarm in book.active():
            if not alarm.confirmed and (fall := self._fall(alarm, set(alarm.areas) - shelved, end)):
                yield fall

    def _rises(self, book: Book, shelved: Iterable[int], end: int) -> Iterator[AlarmEvent]:
        active = book.active()
        heard = defaultdict(lambda: Level.NONE, dict.fromkeys(shelved, Level.EMERGENCY))
        for alarm in (each for each in active if not each.confirmed):
            heard |= {area: max(heard[area], alarm.rank) for area in alarm.areas}
        for area, findings in self._said.get(end, {}).items():
            for finding in findings:
                if finding.raises > heard[area] and not _is_covered(finding, active):
                    level = self._persistent_level(area, finding, end)
                    if level > heard[area]:
                        yield self._rise(finding, level, book, end)

    def _persistent_level(self, area: int, finding: Finding, end: int) -> Level:
        levels = [
            max((each.raises for each in said.get(area, ()) if _is_near(each, finding)), default=0)
            for at, said in self._said.items()
            if at > end - WITHIN_S
        ]
        reached = sorted(levels, reverse=True)[WINDOWS_TO_RAISE - 1 :]
        return min(Level(reached[0]), finding.raises) if reached else Level.NONE

    def _rise(self, finding: Finding, level: Level, book: Book, end: int) -> AlarmEvent:
        """Areas that join a swing whose alarm is up must be acknowledged too."""
        alarm = next((a for a in book.active() if not a.confirmed and _is_near(a, finding)), None)
        areas = list(dict.fromkeys([*finding.areas, *(alarm.areas if alarm else ())]))
        stated = self._stated(finding, areas)
        if alarm is None:
            return raised(stated, level, end, book.alarms)
        return escalated(alarm, stated, max(level, alarm.rank), end)

    def _fall(self, alarm: Alarm, areas: set[int], end: int) -> AlarmEvent | None:
        """An area that has stopped leaves the alarm, so that it is heard again the next time."""
        if not areas:
            return ended("shelved", alarm, end)
        if end not in self._said or end - alarm.changed_at < HOLD_S:
            return None
        newest = {area: self._last_word(area) for area in alarm.areas if area in areas}
        still = [area for area, finding in newest.items() if finding]
        if not (finding := next(filter(None, newest.values()), None)):
            return ended("cleared", alarm, end)
        if still == alarm.areas:
            return None
        return restated("updated", alarm, self._stated(finding, still), alarm.rank, end)

    def _last_word(self, area: int) -> Finding | None:
        return next((said[area][0] for said in reversed(self._said.values()) if area in said), None)

    def _stated(self, finding: Finding, areas: list[int]) -> Finding:
        text = f"Unconfirmed, from {area_names(areas, self._names)} alone. {finding.text}"
        return finding._replace(text=text, areas=areas)


def _is_near(one: Finding | Alarm, other: Finding) -> bool:
    return same_swing(one.frequency_hz or 0.0, other.frequency_hz or 0.0)


def _is_covered(finding: Finding, active: Sequence[Alarm]) -> bool:
    """By a confirmed alarm for that swing, as high as this finding would raise if confirmed."""
    return any(alarm.rank > finding.raises and is_beside(alarm, finding) for alarm in active)
