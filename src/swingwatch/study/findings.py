"""What a study has found in its records."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from msgspec import Struct

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events import Event
from swingwatch.events.sightings import is_blind
from swingwatch.gateway.history.digest import Range, ranges_in, readings_in
from swingwatch.phasor.readers.source import Span
from swingwatch.record import Record
from swingwatch.study.courses import Reading
from swingwatch.study.spans import extend, joined, without

ONE_SPELL_S = 60  # an area that falls silent again so soon is listed once

Absences = dict[Span, dict[str, int]]  # as Catalogue.absences


class Gap(Struct):
    """A span that was not watched."""

    start: int
    end: int
    areas: list[int] = []  # If there are any, only these areas were not watched.
    # If there are any, only these stations were not watched, since no file has them.
    stations: list[str] = []
    is_partial: bool = False  # Only some sensors of those areas were not watched.


class Tally(Struct):
    """An area's windows."""

    windows: int
    silent: int
    excluded: int


class Findings(Struct, kw_only=True):
    settings: GatewaySettings
    events: list[Event]
    alarms: list[AlarmEvent]
    gaps: list[Gap]
    readings: list[Reading]  # each mode's medians, for each ten minutes
    # The medians of each mode's range, for the periods in which it was withheld.
    ranges: list[Range]
    outcomes: dict[str, int]  # how many windows were certified, or refused for each reason
    areas: dict[int, Tally]


def survey(
    periods: Iterable[tuple[int, list[Record]]], spans: list[Span], absences: Absences
) -> Findings:
    """All but the events and alarms, which are left empty. `spans` are those that have samples."""
    watch, readings, ranges = _Watch(), list[Reading](), list[Range]()
    for start, records in periods:
        readings += readings_in(start, records).tolist()
        ranges += ranges_in(start, records)
        for record in records:
            if record.series == "window":
                watch.add(record)
    return Findings(
        settings=GatewaySettings(),
        events=[],
        alarms=[],
        gaps=watch.gaps(spans, absences),
        readings=readings,
        ranges=ranges,
        outcomes=dict(watch.outcomes.most_common()),
        areas=watch.tallies(),
    )


class _Watch:
    """A moment was watched only if it has samples, and lies in a window that saw the grid."""

    def __init__(self) -> None:
        self.outcomes = Counter[str]()
        self._seen: list[Span] = []
        self._silences: dict[int, list[Span]] = defaultdict(list)
        self._partial: dict[int, list[Span]] = defaultdict(list)
        self._used, self._silent, self._excluded = Counter[int](), Counter[int](), Counter[int]()

    def add(self, record: Record) -> None:
        self.outcomes[record.reason or "certified"] += 1
        self._used.update(record.contributing)
        self._silent.update(record.silent)
        self._excluded.update(each.area for each in record.excluded)
        if not is_blind(record):
            extend(self._seen, record.window.start, end := record.window.end, 0)
            for area in record.silent:
                extend(self._silences[area], end - STEP_S, end, ONE_SPELL_S)
            for area in record.unwatched_areas:
                extend(self._partial[area], end - STEP_S, end, ONE_SPELL_S)

    def tallies(self) -> dict[int, Tally]:
        windows = sorted((self._used + self._silent + self._excluded).items())
        return {area: Tally(n, self._silent[area], self._excluded[area]) for area, n in windows}

    def gaps(self, spans: list[Span], absences: Absences) -> list[Gap]:
        whole = [(spans[0][0], spans[-1][1])]
        unwatched = joined(without(whole, spans) + without(whole, self._seen), 0)
        gaps = [Gap(int(start), int(end)) for start, end in unwatched]
        explained = defaultdict(list)
        for (start, end), stations in absences.items():
            gaps.append(Gap(int(start), int(end), sorted({*stations.values()}), sorted(stations)))
            for area in stations.values():
                explained[area].append((start, end + WINDOW_S))
        for of_areas, is_partial in (self._silences, False), (self._partial, True):
            alike = defaultdict(list)
            for area, spells in sorted(of_areas.items()):
                wider = unwatched + self._silences.get(area, []) if is_partial else []
                known = explained[area] + [(start, end + WINDOW_S) for start, end in wider]
                for start, end in without(spells, joined(known, 0)):
                    alike[int(start), int(end)].append(area)
            gaps += (Gap(*span, areas, is_partial=is_partial) for span, areas in alike.items())
        return sorted(gaps, key=lambda gap: (gap.start, gap.end))
