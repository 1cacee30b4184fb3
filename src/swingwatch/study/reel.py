"""An archive read as one recording, with only the files of the present moment open."""

import resource
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats, Readings, Terminals
from swingwatch.errors import UserError
from swingwatch.phasor.names import folded
from swingwatch.phasor.readers.files import read_files
from swingwatch.phasor.readers.source import MAX_SPAN_S, Hints, SensorSource, Span
from swingwatch.phasor.recording import Recording
from swingwatch.study.catalogue import File, problem_of

BEHIND_S = 120  # the ambient series reads a little behind the windows

Opened = dict[str, list[tuple[Path, SensorSource]]]  # by the file's name


@dataclass
class Reel:
    """Ask for spans in order of time, since a file that was left behind must be read again."""

    folder: Path
    files: Sequence[File]
    hints: Hints
    area_map: dict[str, str]
    area_names: Mapping[int, str]
    bounds: Span  # samples outside are not given
    spare: Opened = field(default_factory=dict)  # Files that an earlier reel has unpacked.
    unread: dict[str, str] = field(default_factory=dict)  # the files that have failed, and why

    def __post_init__(self) -> None:
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)  # each open file takes two
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.area_ids = sorted(self.area_names)
        self._open: Opened = {}
        self._recording: Recording | None = None
        self._places: dict[int, int] = {}  # each area's id in that recording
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
                spare, path = self.spare.pop(file.name, None), self.folder / file.name
                self._open[file.name] = spare or list(read_files([path], self.hints))
            except UserError as error:
                self.unread[file.name] = problem_of(error, self.folder / file.name)
        if sources := [each for name in near for each in self._open.get(name, ())]:
            whole = Recording(sources, self._with_namesakes(sources), MAX_SPAN_S)
            ids = {folded(name): area for area, name in whole.area_names.items()}
            names = ((area, folded(name)) for area, name in self.area_names.items())
            self._places = {area: ids[name] for area, name in names if name in ids}
            self._recording = whole.between(*self.bounds)

    def opened(self) -> Opened:
        return self._open

    def _with_namesakes(self, sources: list[tuple[Path, SensorSource]]) -> dict[str, str]:
        """A station that differs from one of its name, as after a replacement, joins its area."""
        counts = Counter(sensor.station for _, source in sources for sensor in source.sensors)
        namesakes = {
            folded(f"{station} ({n})"): self.area_map[folded(station)]
            for station, count in counts.items()
            if folded(station) in self.area_map
            for n in range(2, count + 1)
        }
        return namesakes | self.area_map

    def keep_to(self, areas: Iterable[int]) -> None:
        """One process reads all the areas."""

    def samples(self, area: int, start_s: float, end_s: float) -> Floats:
        if found := self.at(area, start_s, end_s):
            return found[0].samples(found[1], start_s, end_s)
        return np.empty((0, round((end_s - start_s) * RATE_HZ)))

    def terminals(self, area: int, start_s: float, end_s: float) -> Terminals | None:
        found = self.at(area, start_s, end_s)
        return found[0].terminals(found[1], start_s, end_s) if found else None

    def readings(self, area: int, start_s: float, end_s: float) -> list[Readings]:
        found = self.at(area, start_s, end_s)
        return found[0].readings(found[1], start_s, end_s) if found else []
