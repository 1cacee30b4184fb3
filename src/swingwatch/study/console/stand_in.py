"""The parts of a gateway that its routes of the past use, filled from a study."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterator
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple, cast

import msgspec

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.book import Action
from swingwatch.config import ClusterConfig, Node, NodeContext
from swingwatch.events import Event
from swingwatch.events.earlier import ListedLater
from swingwatch.events.identity import name_of
from swingwatch.events.tracker import in_order
from swingwatch.gateway.history.alarm_copy import RAISED_WITHIN_S, changes_about
from swingwatch.gateway.history.event_index import Query
from swingwatch.gateway.report.reporter import Reporter
from swingwatch.record import Record, Series
from swingwatch.study.console.waveforms import FileWaveforms
from swingwatch.study.saved import SavedStudy

PAGE_RECORDS = 300


class Entry(NamedTuple):
    body: bytes


class Clock:
    """The real time, by which all of a study is past."""

    now_s = staticmethod(time.time)


class Records:
    """As a `Feed`."""

    clock = Clock()

    def __init__(self, study: SavedStudy) -> None:
        self._study = study

    def _of(self, series: Series, from_end: int, to_end: int) -> Iterator[Record]:
        return (each for each in self._study.records(from_end, to_end) if each.series == series)

    async def history(
        self, series: Series, from_end: int, to_end: int, limit: int
    ) -> tuple[list[Entry], int | None]:
        found = list(islice(self._of(series, from_end, to_end), limit + 1))
        next_from = found[limit].window.end if len(found) > limit else None
        return [Entry(msgspec.json.encode(each)) for each in found[:limit]], next_from

    async def standing(
        self, series: Series, from_end: int, to_end: int
    ) -> AsyncIterator[list[Record]]:
        records = self._of(series, from_end, to_end)
        yield list(islice(records, PAGE_RECORDS))  # even if it is empty
        while page := list(islice(records, PAGE_RECORDS)):
            yield page
            await asyncio.sleep(0)

    def late_age_s(self, record: Record) -> None:
        return None


class Events:
    """As an `EventIndex`."""

    def __init__(self, study: SavedStudy) -> None:
        self._by_id, self._gaps = {e.id: e for e in study.findings.events}, study.findings.gaps
        self._start, self._end = study.contents.start, study.contents.end

    async def find(self, query: Query) -> list[Event]:
        found = sorted(filter(query.matches, self._by_id.values()), key=in_order)
        return found[:: -1 if query.newest_first else 1][: query.limit]

    async def get(self, event_id: str) -> Event | None:
        return self._by_id.get(event_id)

    def lacking(self, from_s: float, to_s: float) -> list[tuple[int, int]]:
        """With the times before and after the study."""
        whole = [(gap.start, gap.end) for gap in self._gaps if not gap.areas]
        last_s = int(min(to_s, Clock.now_s()))
        spans = [(int(max(from_s, 0)), self._start), *whole, (self._end, last_s)]
        return [(start, end) for start, end in spans if max(start, from_s) < min(end, to_s)]

    def listed_later(self, from_end: float, to_end: float) -> list[ListedLater]:
        return []


class Alarms:
    """As an `AlarmService`, and as its log."""

    def __init__(self, study: SavedStudy) -> None:
        self._study, self.log = study, self

    async def whole(self) -> Iterator[AlarmEvent]:
        return iter(self._study.findings.alarms)

    async def actions(self) -> list[Action]:
        return []

    def identify(self, record: Record) -> list[tuple[int | None, str]]:
        named = self._study.findings.settings.modes
        return [(None, name_of(None, m.kind, m.frequency_hz, named)) for m in record.modes]

    def up_between(self, from_s: float, to_s: float) -> list[AlarmEvent]:
        up = {life.gravest.id for life in self._study.lives if life.is_up(from_s, to_s)}
        return [change for change in self._study.findings.alarms if change.alarm.id in up]


class StandIn:
    """As a `Gateway`. tests/study/test_console.py asks each route that relies on that."""

    def __init__(self, study: SavedStudy, files: Path) -> None:
        self.study, self.settings, self.names = study, study.findings.settings, study.contents.names
        self.name = study.store.folder.resolve().name
        self.areas = {
            n: Node(name=f"area-{n}", role="area", number=n, machine="", host="", label=label)
            for n, label in self.names.items()
        }
        config = ClusterConfig(
            nodes=[*self.areas.values()], hostile_budget=0, gateway=self.settings
        )
        self.context = NodeContext(study.store.folder, config, f"the study {self.name}")
        self.feed, self.events, self.alarms = Records(study), Events(study), Alarms(study)
        self.archive, self.waveforms = _Archive(list(self.areas)), FileWaveforms(study.store, files)
        self.reporter = Reporter(self.context, cast(Any, self.feed), self.waveforms)

    async def alarms_of(self, event: Event) -> list[AlarmEvent]:
        until_s = (event.end or self.study.contents.end) + RAISED_WITHIN_S
        return changes_about(event, self.alarms.up_between(event.start, until_s), until_s)


class _Archive:
    def __init__(self, areas: list[int]) -> None:
        self._areas = areas

    async def areas(self) -> list[int]:
        return self._areas
