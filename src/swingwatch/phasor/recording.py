"""One or more files as areas with samples. docs/analyze.md lists the formats."""

import gzip
import logging
import re
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, Executor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from zipfile import BadZipFile

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.errors import UserError
from swingwatch.phasor.readers.area_map import folded, read_area_map
from swingwatch.phasor.readers.capture import read_capture
from swingwatch.phasor.readers.comtrade_table import companion, read_comtrade
from swingwatch.phasor.readers.csv_table import read_csv
from swingwatch.phasor.readers.frames import read_raw_frames
from swingwatch.phasor.readers.npz import read_npz
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.source import (
    MAX_FILE_BYTES,
    MAX_SENSORS,
    MAX_SPAN_S,
    TOO_LARGE,
    BadFile,
    Sensor,
    Source,
    open_binary,
    plain_name,
    shown,
)
from swingwatch.phasor.readers.timeline import moment
from swingwatch.phasor.resample import first_index

_CAPTURE_MAGICS = {
    bytes.fromhex(magic)[::order]
    for magic in ("a1b2c3d4", "a1b23c4d", "0a0d0d0a")
    for order in (1, -1)
}

log = logging.getLogger(__name__)


@dataclass
class _Row:
    """One sensor. Its samples may continue from one file into the next."""

    sensor: Sensor
    station: str
    path: Path
    parts: list[tuple[Source, int]] = field(default_factory=list)


class Recording:
    """Times are Unix seconds, or the files' own. Forked processes may share it."""

    def __init__(self, areas: dict[str, list[_Row]], ids: Sequence[int]) -> None:
        self.area_ids = sorted(ids)
        self.area_names = dict(zip(ids, areas, strict=True))
        self._sizes = {area: len(areas[name]) for area, name in self.area_names.items()}
        self._parts = {area: _by_source(areas[name]) for area, name in self.area_names.items()}
        sources = {source for parts in self._parts.values() for source in parts}
        self.start_s = min(source.start_s for source in sources)
        self.end_s = max(source.end_s for source in sources)
        self.sensor_count = sum(self._sizes.values())

    def samples(self, area: int, start_s: float, end_s: float) -> Floats:
        """[sensor, sample] in absolute Hz at RATE_HZ, NaN where missing, for any span."""
        count = first_index(end_s, RATE_HZ) - first_index(start_s, RATE_HZ)
        merged = None
        for source, (places, rows) in self._parts[area].items():
            if source.start_s < end_s and source.end_s > start_s:
                values = source.samples(rows, start_s, end_s)
                if merged is None and len(self._parts[area]) == 1:
                    return values
                if merged is None:
                    merged = np.full((self._sizes[area], count), np.nan)
                merged[places] = np.fmax(merged[places], values)
        return np.full((self._sizes[area], count), np.nan) if merged is None else merged


def open_recording(
    paths: Sequence[Path], area_map: Path | None = None, pool: Executor | None = None
) -> Recording:
    """Without a map, each station is an area. `pool` parses large CSVs. Raises UserError."""
    mapping = None
    if area_map:
        with _reading(area_map):
            mapping = read_area_map(area_map)
    scratch = Scratch()
    roll = _Roll()
    for path in dict.fromkeys(_main_file(Path(path)) for path in paths):
        with _reading(path):
            for source in _reader_for(path, pool)(path, scratch):
                roll.add(path, source)
    areas = _group(roll.rows, mapping)
    recording = Recording(areas, _area_ids(list(areas)))
    if recording.end_s - recording.start_s > MAX_SPAN_S:
        raise UserError(
            f"the samples run from {moment(recording.start_s)} to {moment(recording.end_s)},"
            f" but the limit is {MAX_SPAN_S // 86400} days"
        )
    return recording


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except BadFile as error:
        raise UserError(f"{path}: {error}") from None
    except (EOFError, zlib.error, gzip.BadGzipFile, BadZipFile, NotImplementedError) as error:
        raise UserError(f"{path}: it is damaged or cut short ({error})") from None
    except BrokenExecutor:
        raise UserError(f"{path}: a process that was reading it died") from None
    except OSError as error:
        raise UserError(f"{path}: {error.strerror or error}") from None


def _main_file(path: Path) -> Path:
    """A COMTRADE recording may be named by either of its files, or by both."""
    if plain_name(path).suffix.lower() == ".dat" and path.exists():
        return companion(path, ".cfg") or path
    return path


def _reader_for(path: Path, pool: Executor | None) -> Callable[[Path, Scratch], list[Source]]:
    if path.stat().st_size > MAX_FILE_BYTES:
        raise BadFile(TOO_LARGE)
    if not path.is_file():
        raise BadFile("it is a folder or a pipe, not a file")
    with open_binary(path) as file:
        magic = file.read(4)
    suffix = plain_name(path).suffix.lower()
    if magic in _CAPTURE_MAGICS:
        return read_capture
    if magic == b"PK\3\4" or suffix == ".npz":
        return read_npz
    if magic[:1] == b"\xaa" or suffix == ".c37":
        return read_raw_frames
    return read_comtrade if suffix in (".cfg", ".cff") else partial(read_csv, pool=pool)


class _Roll:
    """The sensors of all files, with repeats left out, since each would count as a witness."""

    def __init__(self) -> None:
        self.rows: list[_Row] = []
        self._by_name: dict[tuple[str, str], _Row] = {}
        self._by_digest: dict[bytes, _Row] = {}

    def add(self, path: Path, source: Source) -> None:
        twins = []
        for index, sensor in enumerate(source.sensors):
            original = self._by_digest.get(sensor.digest) if sensor.digest else None
            if original and original.parts[0][0].start_s == source.start_s:
                if _is_copy_of(sensor.station, original.sensor.station):
                    continue
                twins.append(f"{shown(sensor.station)} and {shown(original.station)}")
            row = self._row_for(path, source, sensor)
            row.parts.append((source, index))
            self._by_digest.setdefault(sensor.digest, row)
        if len(self.rows) > MAX_SENSORS:
            raise BadFile(f"there are more than {MAX_SENSORS} sensors")
        if twins:
            log.warning("%s: %d stations repeat another's values: %s", path, len(twins), twins[0])

    def _row_for(self, path: Path, source: Source, sensor: Sensor) -> _Row:
        """The same name at another time continues a sensor. At the same time, it is another."""
        station, repeats = sensor.station, 1
        while row := self._by_name.get((station, sensor.channel)):
            if not any(_mostly_overlap(source, other) for other, _ in row.parts):
                return row
            repeats += 1
            station = f"{sensor.station} ({repeats})"
        row = self._by_name[station, sensor.channel] = _Row(sensor, station, path)
        self.rows.append(row)
        return row


def _is_copy_of(name: str, original: str) -> bool:
    return bool(re.fullmatch(rf"(?:copy of )?{re.escape(original)}(?:[\W_].*)?", name, re.I))


def _mostly_overlap(one: Source, other: Source) -> bool:
    shared_s = min(one.end_s, other.end_s) - max(one.start_s, other.start_s)
    return 2 * shared_s > min(one.end_s - one.start_s, other.end_s - other.start_s)


def _by_source(rows: list[_Row]) -> dict[Source, tuple[list[int], list[int]]]:
    parts: dict[Source, tuple[list[int], list[int]]] = defaultdict(lambda: ([], []))
    for place, row in enumerate(rows):
        for source, index in row.parts:
            parts[source][0].append(place)
            parts[source][1].append(index)
    return dict(parts)


def _group(rows: list[_Row], mapping: dict[str, str] | None) -> dict[str, list[_Row]]:
    """A map may name a station, a column or a whole file."""
    areas: dict[str, list[_Row]] = defaultdict(list)
    unmapped = []
    for row in rows:
        if area := _mapped(row, mapping) if mapping else row.station:
            areas[area].append(row)
        else:
            unmapped.append(row.station)
    if not areas:
        raise UserError(f"the area map names none of the stations, such as {shown(unmapped[0])}")
    if unmapped:
        names_shown = ", ".join(map(shown, unmapped[:3]))
        log.warning("left out %d sensors that the area map lacks: %s", len(unmapped), names_shown)
    return dict(areas)


def _mapped(row: _Row, mapping: dict[str, str]) -> str | None:
    def first_of(*names: str) -> str | None:
        return next(filter(None, (mapping.get(folded(name)) for name in names)), None)

    column = row.sensor.channel.rpartition(" ")[0]
    return first_of(row.station, column) or first_of(row.path.name, plain_name(row.path).stem)


def _area_ids(names: list[str]) -> list[int]:
    """Areas whose names are all numbers keep them. Otherwise they count from 0."""
    if all(re.fullmatch(r"[0-9]{1,9}", name) for name in names):
        ids = [int(name) for name in names]
        if len(set(ids)) == len(ids):
            return ids
    return list(range(len(names)))
