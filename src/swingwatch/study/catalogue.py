"""The files of an archive: what each holds, and which areas they make up together."""

import logging
import math
import os
import sys
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate, product
from logging.handlers import BufferingHandler
from pathlib import Path

from msgspec import Struct

from swingwatch.arrays import UNIX_TIMES_S
from swingwatch.errors import UserError
from swingwatch.phasor.names import folded, some_of
from swingwatch.phasor.readers.files import NOT_RECORDINGS, read_files
from swingwatch.phasor.readers.grouping import EXTRAS, area_ids
from swingwatch.phasor.readers.labels import parent_of
from swingwatch.phasor.readers.source import Span, plain_name
from swingwatch.phasor.recording import Recording, check_date_order
from swingwatch.study.recipe import Recipe
from swingwatch.study.spans import clipped, extend, joined, without

MOST_FILES = 5_000_000
SEAM_S = 1  # a shorter gap between two files is none
MOST_NOTES = 20  # of one file, or one part
NOT_DATA = {*NOT_RECORDINGS, ".toml", ".xml", ".html", ".log", ".sqlite"} - {"", ".zip"}
UNMATCHED = "rows of the map match no channel"
DATABASE = "study.sqlite"


class File(Struct, kw_only=True):
    """One recording of the archive. A COMTRADE pair is one, under its .cfg file's name."""

    name: str  # within the archive's folder
    stamp: str  # Its size and its time of change, which show whether it has changed.
    problem: str | None = None  # why it cannot be read
    spans: list[Span] = []
    stations: dict[str, list[str]] = {}  # The stations of each of its areas.
    terminals: dict[str, tuple[str, ...]] = {}  # the same
    has_frequency: bool = True
    other_order: tuple[str, float] = ("", 0)  # as in SensorSource
    layout: str = ""  # what was understood of it
    notes: list[str] = []  # the readers' warnings
    mapped: list[str] = []  # the rows of the signal map that match its channels

    def overlaps(self, start_s: float, end_s: float) -> bool:
        return any(from_s < end_s and start_s < to_s for from_s, to_s in self.spans)


def find_files(folder: Path) -> dict[str, str]:
    """Each recording's name and stamp. It passes over hidden files, notes and other studies."""

    def refuse(error: OSError) -> None:
        raise UserError(f"{error.filename}: {error.strerror}")

    found: dict[str, str] = {}
    walked: set[Path] = set()
    for parent, folders, names in os.walk(folder, onerror=refuse, followlinks=True):
        if (real := Path(parent).resolve()) in walked or DATABASE in names:
            folders.clear()
            continue
        walked.add(real)
        folders[:] = sorted(name for name in folders if not name.startswith("."))
        paths = [Path(parent, name) for name in sorted(names) if not name.startswith(".")]
        plain = {path: Path(plain_name(path).name.lower()) for path in paths}
        configurations = {own.stem: path for path, own in plain.items() if own.suffix == ".cfg"}
        for path, own in plain.items():
            if own.suffix not in NOT_DATA and own.stem not in ("readme", "license"):
                main = configurations.get(own.stem, path) if own.suffix == ".dat" else path
                name = escaped(str(main.relative_to(folder)))
                found[name] = f"{found.get(name, '')} {_stamp(path)}".strip()
        if len(found) > MOST_FILES:
            raise UserError(f"{folder} has more than {MOST_FILES:,} files; study it in parts")
    return found


def escaped(text: str) -> str:
    """A file's name need not be UTF-8, but the study's text must be."""
    return text.encode(errors="backslashreplace").decode()


def _stamp(path: Path) -> str:
    try:
        status = path.stat()
    except OSError:  # such as a broken link, which the reader will name
        return "none"
    return f"{status.st_size}@{status.st_mtime_ns}"


@contextmanager
def warnings_kept() -> Iterator[list[str]]:
    """Gives this thread's warnings when the block ends. They are not printed."""
    logger, notes = logging.getLogger("swingwatch.phasor"), list[str]()
    handler, thread = BufferingHandler(sys.maxsize), threading.get_ident()
    handler.setLevel(logging.WARNING)
    handler.addFilter(lambda said: UNMATCHED not in said.msg)  # another file may match them
    handler.addFilter(lambda said: said.thread == thread and len(handler.buffer) < MOST_NOTES)
    propagates, logger.propagate = logger.propagate, False
    logger.addHandler(handler)
    try:
        yield notes
    finally:
        logger.removeHandler(handler)
        logger.propagate = propagates
        notes += dict.fromkeys(escaped(said.getMessage()) for said in handler.buffer)


def problem_of(error: Exception, path: Path | None = None) -> str:
    if isinstance(error, UserError):
        return escaped(str(error).removeprefix(f"{path}: "))
    return escaped(f"swingwatch failed on it, which is a bug: {error!r}")


def look_into(folder: Path, recipe: Recipe, name: str, stamp: str) -> File:
    """No file may stop a month's study, so whatever goes wrong is that file's `problem`."""
    if "\\udc" in name:
        return File(name=name, stamp=stamp, problem="its name is not UTF-8, so rename it")
    hints = recipe.reading_hints()
    rows = set(hints.signal_map.unmatched())
    try:
        with warnings_kept() as notes:
            read = list(read_files([folder / name], hints))
            recording = Recording(read, recipe.area_map)
    except Exception as error:
        return File(name=name, stamp=stamp, problem=problem_of(error, folder / name))
    if int(recording.start_s) not in UNIX_TIMES_S:
        problem = "its times have no dates, so it has no place among the others"
        return File(name=name, stamp=stamp, problem=problem)
    sources = [source for _, source in read]
    return File(
        name=name,
        stamp=stamp,
        spans=[(float(start_s), float(end_s)) for start_s, end_s in recording.spans],
        stations={n: recording.sensor_names(area) for area, n in recording.area_names.items()},
        terminals={n: recording.terminal_names(area) for area, n in recording.area_names.items()},
        has_frequency=not all(sensor.is_extra for each in sources for sensor in each.sensors),
        other_order=(sources[0].other_order[0], float(sources[0].other_order[1])),
        layout="; ".join(dict.fromkeys(source.summary for source in sources)),
        notes=notes,
        mapped=sorted(rows.difference(hints.signal_map.unmatched())),
    )


class Catalogue:
    """The files that can be read. Areas are numbered in the order in which they first appear."""

    def __init__(self, files: Sequence[File], recipe: Recipe) -> None:
        self.files = sorted((f for f in files if f.spans), key=lambda f: (f.spans[0], f.name))
        check_date_order(self.files)  # type: ignore[arg-type]
        from_s = -math.inf if recipe.from_ is None else recipe.from_
        to_s = math.inf if recipe.to is None else recipe.to
        self.files = [file for file in self.files if file.overlaps(from_s, to_s)]
        whole = joined((span for file in self.files for span in file.spans), SEAM_S)
        self.spans = list(clipped(whole, from_s, to_s))  # The spans that have samples.
        self._homes = _homes(self.files, recipe.groups_stations())
        # Without the user's map, this one makes any few files group as all of them do.
        self.area_map = recipe.area_map if recipe.groups_stations() else self._homes
        names = list(dict.fromkeys(self._homes.values()))
        self.area_names = dict(zip(area_ids(names), names, strict=True))
        self.area_ids = sorted(self.area_names)
        self._ids = {name: area for area, name in self.area_names.items()}
        self._terminals: dict[int, dict[str, None]] = {area: {} for area in self.area_ids}
        self.lives: dict[int, Span] = {}  # from each area's first sample to its last
        for file in self.files:
            for area, terminals in zip(self.areas_in(file), file.terminals.values(), strict=True):
                first_s, last_s = self.lives.get(area, file.spans[0])
                self.lives[area] = first_s, max(last_s, file.spans[-1][1])
                self._terminals[area].update(dict.fromkeys(terminals))
        self._check_names()
        self.notes = [note for file in self.files for note in file.notes]
        mapped = {row for file in files for row in file.mapped}
        if rows := [r for r in recipe.reading_hints().signal_map.unmatched() if r not in mapped]:
            self.notes.insert(0, f"{len(rows)} {UNMATCHED}: {some_of(rows)}")

    def _check_names(self) -> None:
        """A table that names no station takes its file's name, and that may hold a date."""
        stems = {plain_name(Path(file.name)).stem for file in self.files}
        named = [area for area, name in self.area_names.items() if name in stems]
        edges = [(self.lives[area][0] + SEAM_S, 1) for area in named]
        edges += [(self.lives[area][1], -1) for area in named]
        if named and 2 * max(accumulate(step for _, step in sorted(edges))) <= len(named):
            names = some_of([self.area_names[area] for area in named])
            raise UserError(
                f"the files name no station, so each would be a new area ({names}): give each PMU"
                " its `station` in a --map, with a row for a channel such as Ash_*/Frequency"
            )

    def absences(self) -> dict[Span, dict[str, int]]:
        """The stations that no file has while it has others, each with its area."""
        covered: dict[tuple[int, str], list[Span]] = defaultdict(list)
        spellings: dict[str, str] = {}
        for file in self.files:
            for area, stations in zip(self.areas_in(file), file.stations.values(), strict=False):
                for station, span in product(stations, file.spans):
                    own = covered[area, spellings.setdefault(folded(station), station)]
                    extend(own, *span, SEAM_S)
        found: dict[Span, dict[str, int]] = defaultdict(dict)
        for (area, station), own in covered.items():
            for span in without(self.spans, joined(own, SEAM_S)):
                found[span][station] = area
        return found

    def areas_in(self, file: File) -> list[int]:
        return [self._ids[self._homes[folded(name)]] for name in file.terminals]

    def terminal_names(self, area: int) -> tuple[str, ...]:
        return tuple(self._terminals[area])


def _homes(files: Sequence[File], is_mapped: bool) -> dict[str, str]:
    """The area of each name. A file of powers alone belongs to the stations of the other files."""
    homes: dict[str, str] = {}
    for name in dict.fromkeys(n for f in files if f.has_frequency for n in f.terminals):
        homes.setdefault(folded(name), name)
    stations = {} if is_mapped else dict(homes)
    for name in dict.fromkeys(n for f in files if not f.has_frequency for n in f.terminals):
        parent = stations.get(parent_of(folded(name), stations), EXTRAS) if stations else name
        homes.setdefault(folded(name), parent)
    return homes
