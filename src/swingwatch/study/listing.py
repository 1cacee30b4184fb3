"""Finds the files of an archive, and notes what each holds."""

import logging
import os
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from logging.handlers import BufferingHandler
from pathlib import Path

from msgspec import Struct

from swingwatch.arrays import UNIX_TIMES_S
from swingwatch.errors import UserError
from swingwatch.phasor.area_notes import noted_area
from swingwatch.phasor.readers.files import NOT_RECORDINGS, read_files
from swingwatch.phasor.readers.grouping import Row
from swingwatch.phasor.readers.source import Sensor, Span, plain_name
from swingwatch.phasor.recording import Recording
from swingwatch.study.recipe import Recipe

MOST_FILES = 5_000_000
MOST_NOTES = 20  # of one file, or one part
NOT_DATA = {*NOT_RECORDINGS, ".toml", ".xml", ".html", ".log", ".sqlite"} - {"", ".zip"}
UNMATCHED = "rows of the map match no channel"
DATABASE = "study.sqlite"


class Entry(Struct, frozen=True, array_like=True):
    """A sensor of one file, with all that decides its area."""

    station: str
    channel: str = ""
    terminals: tuple[str, ...] = ()
    is_extra: bool = False
    area: str = ""  # by the signal map, until the catalogue has grouped all sensors
    same_as: str = ""
    aliases: tuple[str, ...] = ()
    namesake: str = ""  # such as PMU (2), if its file has another station of its name

    @classmethod
    def of(cls, row: Row) -> "Entry":
        own, terminals = row.sensor, tuple(name or row.station for name in row.line_ends.names)
        namesake = row.station * (row.station != own.station)
        given = own.is_extra, own.area, own.same_as, row.aliases(), namesake
        return cls(own.station, own.channel, terminals, *given)

    def as_row(self, path: Path) -> Row:
        given = {"area": self.area, "same_as": self.same_as}
        sensor = Sensor(self.station, self.channel, is_extra=self.is_extra, **given)  # type: ignore[arg-type]
        return Row(sensor, self.namesake or self.station, path, listed_aliases=self.aliases)


class File(Struct, kw_only=True, omit_defaults=True):
    """One recording of the archive. A COMTRADE pair is one, under its .cfg file's name."""

    name: str  # within the archive's folder
    stamp: str  # Its size and its time of change, which show whether it has changed.
    problem: str | None = None  # why it cannot be read
    spans: list[Span] = []
    sensors: tuple[Entry, ...] = ()
    noted: str = ""  # the area of which it is a replay
    other_order: tuple[str, float] = ("", 0)  # as in SensorSource
    layout: str = ""  # what was understood of it
    notes: list[str] = []  # the readers' warnings
    mapped: list[str] = []  # the rows of the signal map that match its channels
    # Format 1 had these in place of `sensors`.
    stations: dict[str, list[str]] = {}  # by area
    has_frequency: bool = True

    def __post_init__(self) -> None:
        self.sensors = self.sensors or tuple(
            Entry(station, is_extra=not self.has_frequency, area=area)
            for area, stations in self.stations.items()
            for station in stations
        )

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
            recording = Recording(read)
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
        sensors=tuple(map(Entry.of, recording.rows)),
        noted=noted_area(folder / name),
        other_order=(sources[0].other_order[0], float(sources[0].other_order[1])),
        layout="; ".join(dict.fromkeys(source.summary for source in sources)),
        notes=notes,
        mapped=sorted(rows.difference(hints.signal_map.unmatched())),
    )
