"""An archive read as one recording, with only the files of the present moment open."""

import resource
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats, Readings, Terminals
from swingwatch.errors import UserError
from swingwatch.phasor.names import folded
from swingwatch.phasor.readers.files import read_files
from swingwatch.phasor.readers.source import MAX_SPAN_S, Hints, SensorSource, Span
from swingwatch.phasor.recording import Recording
from swingwatch.study.catalogue import Member
from swingwatch.study.listing import Entry, File, problem_of

BEHIND_S = 120  # the ambient series reads a little behind the windows

Opened = dict[str, list[tuple[Path, SensorSource]]]  # by the file's name


@dataclass
class Reel:
    """Ask for spans in order of time, since a file that was left behind must be read again."""

    folder: Path
    files: Sequence[File]
    hints: Hints
    area_names: Mapping[int, str]
    bounds: Span  # samples outside are not given
    # When each is expected. It is then there with no samples if no file has it, and so unwatched.
    members: Sequence[tuple[Member, Span]] = ()
    spare: Opened = field(default_factory=dict)  # Files that an earlier reel has unpacked.
    unread: dict[str, str] = field(default_factory=dict)  # the files that have failed, and why

    def __post_init__(self) -> None:
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)  # each open file takes two
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.area_ids = sorted(self.area_names)
        self._open: Opened = {}
        self._recording: Recording | None = None
        self._places: dict[int, int] = {}  # each area's id in that recording
        self._absent: dict[int, list[tuple[Member, Span]]] = {}  # from the open files, by area
        self._span: Span | None = None  # The span that was asked for last.

    def at(self, area: int, start_s: float, end_s: float) -> tuple[Recording, int] | None:
        """A recording that has all of the span, and the area's id in it. None if it has no file."""
        if self._span != (start_s, end_s):
            self._span = start_s, end_s
            due = (f for f in self.files if f.name not in self._open and f.name not in self.unread)
            if new := [file for file in due if file.overlaps(start_s, end_s)]:
                self._wind(new, start_s, end_s)
        if self._recording is None or area not in self._places:
            return None
        return self._recording, self._places[area]

    def _wind(self, new: list[File], start_s: float, end_s: float) -> None:
        near = [f.name for f in self.files if f.overlaps(start_s - BEHIND_S, end_s)]
        self._recording = None  # so that the old files' scratch space is freed first
        self._open = {name: self._open[name] for name in near if name in self._open}
        for file in new:
            try:
                spare = self.spare.pop(file.name, None)
                self._open[file.name] = spare or self._read(file)
            except UserError as error:
                self.unread[file.name] = problem_of(error, self.folder / file.name)
        if sources := [each for name in near for each in self._open.get(name, ())]:
            entries = [e for f in self.files if f.name in self._open for e in f.sensors]
            namesakes = {folded(each.namesake): each.area for each in entries if each.namesake}
            whole = Recording(sources, namesakes, MAX_SPAN_S)
            self._note_absent(entries)
            ids = {folded(name): area for area, name in whole.area_names.items()}
            names = ((area, folded(name)) for area, name in self.area_names.items())
            self._places = {area: ids[name] for area, name in names if name in ids}
            self._recording = whole.between(*self.bounds)

    def opened(self) -> Opened:
        return self._open

    def _read(self, file: File) -> list[tuple[Path, SensorSource]]:
        """Each sensor gets the name and the area that the catalogue has given it."""
        areas: dict[tuple[str, str], str] = {}
        for each in reversed(file.sensors):
            for name in map(folded, (each.station, *each.aliases)):
                areas[name, ""] = areas[name, each.channel] = each.area
        stations = {folded(each.station) for each in file.sensors}
        first_names = {folded(name): e.station for e in file.sensors for name in e.aliases}
        sources = list(read_files([self.folder / file.name], self.hints))
        for _, source in sources:
            for at, own in enumerate(source.sensors):
                area = areas.get((name := folded(own.station), own.channel)) or areas.get(
                    (name, "")
                )
                first = own.station if name in stations else first_names.get(name, own.station)
                lines = tuple(line.replace(own.station, first, 1) for line in own.terminals)
                source.sensors[at] = replace(own, station=first, terminals=lines, area=area or "")
        return sources

    def _note_absent(self, entries: list[Entry]) -> None:
        stations = (name for e in entries for name in (e.station, e.namesake, *e.aliases))
        present = {(folded(name), False) for name in stations}
        present |= {(folded(name), True) for each in entries for name in each.terminals}
        self._absent = defaultdict(list)
        for member, span in self.members:
            if (folded(member.name), member.is_terminal) not in present:
                self._absent[member.area].append((member, span))

    def _lacking(self, area: int, end_s: float, *, terminals: bool) -> tuple[str, ...]:
        due = (each for each, (first_s, last_s) in self._absent[area] if first_s < end_s <= last_s)
        return tuple(each.name for each in due if each.is_terminal == terminals)

    def keep_to(self, areas: Iterable[int]) -> None:
        """One process reads all the areas."""

    def samples(self, area: int, start_s: float, end_s: float) -> Floats:
        if found := self.at(area, start_s, end_s):
            lacking = self._lacking(area, end_s, terminals=False)
            return _padded(found[0].samples(found[1], start_s, end_s), len(lacking))
        return np.empty((0, round((end_s - start_s) * RATE_HZ)))

    def terminals(self, area: int, start_s: float, end_s: float) -> Terminals | None:
        if not (found := self.at(area, start_s, end_s)):
            return None
        own = found[0].terminals(found[1], start_s, end_s)
        if not (lacking := self._lacking(area, end_s, terminals=True)):
            return own
        own = own or Terminals((), *np.empty((4, 0, round((end_s - start_s) * RATE_HZ))))
        values = own.mw, own.mvar, own.voltage_kv, own.angle_rad
        return Terminals(own.names + lacking, *(_padded(each, len(lacking)) for each in values))

    def readings(self, area: int, start_s: float, end_s: float) -> list[Readings]:
        found = self.at(area, start_s, end_s)
        return found[0].readings(found[1], start_s, end_s) if found else []


def _padded(values: Floats, rows: int) -> Floats:
    return np.pad(values, ((0, rows), (0, 0)), constant_values=np.nan) if rows else values
