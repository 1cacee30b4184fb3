"""Finds the distinct sensors of several files, and groups them into areas."""

import logging
import re
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path

from swingwatch.errors import UserError
from swingwatch.phasor.area_notes import noted_area, noted_areas
from swingwatch.phasor.names import folded, shown, some_of
from swingwatch.phasor.readers.labels import parent_of
from swingwatch.phasor.readers.line_ends import LineEnds
from swingwatch.phasor.readers.overlaps import Overlaps
from swingwatch.phasor.readers.source import (
    MAX_SENSORS,
    Sensor,
    SensorSource,
    Span,
    plain_name,
)
from swingwatch.phasor.twins import without_stream

log = logging.getLogger(__name__)

EXTRAS = "other channels"  # one area, as many would raise f without adding a witness of any mode
COMPARED_S = 1.0  # less time in common shows nothing of whether two sensors are one


@dataclass
class Row:
    """One sensor. Its samples may continue from one file into the next."""

    sensor: Sensor
    station: str
    path: Path
    parts: list[tuple[SensorSource, int]] = field(default_factory=list)
    line_ends: LineEnds = field(default_factory=LineEnds)
    listed_aliases: tuple[str, ...] = ()  # in place of its parts', while its files are closed

    def aliases(self) -> tuple[str, ...]:
        sensors = self.sensor, *(source.sensors[index] for source, index in self.parts)
        own = dict.fromkeys(each.alias for each in sensors if each.alias)
        return self.listed_aliases or tuple(own)


def shared_s(one: Span, other: Span) -> float:
    return min(one[1], other[1]) - max(one[0], other[0])


class Sensors:
    """The sensors of all files, with repeats left out, since each would count as a witness."""

    def __init__(self) -> None:
        self.rows: list[Row] = []
        self._by_name: dict[tuple[str, str], Row] = {}
        self._by_digest: dict[bytes, Row] = {}
        self._spellings: dict[tuple[str, str], Sensor] = {}  # the first of each heading
        self._overlaps = Overlaps()

    def add(self, path: Path, source: SensorSource) -> None:
        self._spell_as_before(source)
        twins = []
        for index, sensor in enumerate(source.sensors):
            original = self._by_digest.get(sensor.digest) if sensor.digest else None
            if original and original.parts[0][0].spans[0][0] == source.spans[0][0]:
                if _is_copy_of(sensor.station, original.sensor.station):
                    original.line_ends.add(source, index, original.sensor.station)
                    continue
                twins.append(f"{shown(sensor.station)} and {shown(original.station)}")
            row = self._row_for(path, source, sensor)
            row.parts.append((source, index))
            row.line_ends.add(source, index, row.sensor.station)
            self._by_digest.setdefault(sensor.digest, row)
        if len(self.rows) > MAX_SENSORS:
            raise UserError(f"{path}: there are more than {MAX_SENSORS} sensors")
        if twins:
            log.warning("%s: %d stations repeat another's values: %s", path, len(twins), twins[0])

    def _spell_as_before(self, source: SensorSource) -> None:
        """A heading may have another case in a later file, or lack its unit. A station that
        is renamed within a file keeps the name under which an earlier file had it."""
        keys = [
            (folded(sensor.station), re.sub(r" ?[(\[]hz[)\]]", "", folded(sensor.channel)))
            for sensor in source.sensors
        ]
        counts = Counter(keys)
        for at, (key, own) in enumerate(zip(keys, source.sensors, strict=True)):
            known = self._spellings.get((folded(own.alias), key[1])) if own.alias else None
            if known and (known.idcode, known.stream) == (own.idcode, own.stream):
                self._spellings.setdefault(key, known)
            if counts[key] == 1 and (first := self._spellings.setdefault(key, own)) is not own:
                lines = tuple(name.replace(own.station, first.station, 1) for name in own.terminals)
                alias = own.alias or own.station
                source.sensors[at] = replace(
                    own, station=first.station, channel=first.channel, terminals=lines, alias=alias
                )

    def _row_for(self, path: Path, source: SensorSource, sensor: Sensor) -> Row:
        """The same name at another time continues a sensor. So do the same values at one time."""
        station, repeats = sensor.station, 1
        while row := self._by_name.get((station, sensor.channel)):
            differs = any(self._overlaps.differ(sensor, source, other) for other, _ in row.parts)
            if not differs and not _is_another_device(sensor, source, row):
                return row
            repeats += 1
            station = f"{sensor.station} ({repeats})"
        row = self._by_name[station, sensor.channel] = Row(sensor, station, path)
        self.rows.append(row)
        return row


def _is_another_device(sensor: Sensor, source: SensorSource, row: Row) -> bool:
    """By stream or IDCODE, unless the two have enough time in common for the values to decide."""
    known = [other.sensors[index] for other, index in row.parts]
    streams, idcodes = {s.stream for s in known} - {""}, {s.idcode for s in known} - {None}
    has_other_stream = sensor.stream and streams and sensor.stream not in streams
    has_other_idcode = sensor.idcode is not None and idcodes and sensor.idcode not in idcodes
    # A concentrator may number its stations anew.
    is_renumbered = sensor.sender is not None and any(s.sender == sensor.sender for s in known)
    if not (has_other_stream or (has_other_idcode and not is_renumbered)):
        return False
    spans = (span for other, _ in row.parts for span in other.spans)
    return not any(shared_s(span, own) > COMPARED_S for span in spans for own in source.spans)


def _is_copy_of(name: str, original: str) -> bool:
    return bool(re.fullmatch(rf"(?:copy of )?{re.escape(original)}(?:[\W_].*)?", name, re.I))


def group_into_areas(
    rows: list[Row], mapping: dict[str, str] | None, note_of: Callable[[Path], str] = noted_area
) -> dict[str, list[Row]]:
    """A map may name a station, a column or a whole file."""
    areas: dict[str, list[Row]] = defaultdict(list)
    unmapped = []
    has_areas = bool(mapping) or any(row.sensor.area for row in rows)
    noted = {} if has_areas else noted_areas({at: note_of(at) for at in {r.path for r in rows}})
    stations = {row.station for row in rows}
    by_name = {folded(row.station): row for row in rows if row.station and not row.sensor.same_as}
    with_frequency = {folded(row.station): row for row in rows if not row.sensor.is_extra}
    for row in rows:
        # One replay may name a station's stream, and another not.
        own = plain if (plain := without_stream(row.station)) in stations else row.station
        told = (mapping and _mapped(row, mapping)) or row.sensor.area
        if row.sensor.is_extra and with_frequency:
            home = with_frequency.get(parent_of(folded(own), with_frequency))
            own = home.station if home else EXTRAS
            if home and not told:
                told = (mapping and _mapped(home, mapping)) or home.sensor.area
        if original := by_name.get(folded(row.sensor.same_as)):  # the two are one witness
            own = original.station
            told = (mapping and _mapped(original, mapping)) or original.sensor.area or told
        if area := told if has_areas else noted.get(row.path, own):
            areas[area].append(row)
        else:
            unmapped.append(row.station)
    if not areas:
        raise UserError(f"the area map names none of the stations, such as {shown(unmapped[0])}")
    if unmapped:
        log.warning(
            "left out %d sensors that the area map lacks: %s", len(unmapped), some_of(unmapped)
        )
    return dict(areas)


def _mapped(row: Row, mapping: dict[str, str]) -> str | None:
    def first_of(*names: str) -> str | None:
        return next(filter(None, (mapping.get(folded(name)) for name in names)), None)

    column = row.sensor.channel.rpartition(" ")[0]
    # Another station's namesake, such as PMU (2), needs a row of its own.
    others = row.aliases() if row.station == row.sensor.station else ()
    by_station = first_of(row.station, column, without_stream(row.station), *others)
    return by_station or mapped_file(row.path, mapping)


def mapped_file(path: Path, mapping: dict[str, str]) -> str | None:
    return mapping.get(folded(path.name)) or mapping.get(folded(plain_name(path).stem))


def area_ids(names: list[str]) -> list[int]:
    """Areas whose names are all numbers keep them. Otherwise they count from 0."""
    if all(re.fullmatch(r"[0-9]{1,9}", name) for name in names):
        ids = [int(name) for name in names]
        if len(set(ids)) == len(ids):
            return ids
    return list(range(len(names)))
