"""One or more files as areas with samples. docs/recordings.md lists the formats."""

import copy
import logging
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Floats, Readings, Terminals
from swingwatch.errors import UserError
from swingwatch.phasor.names import folded, some_of
from swingwatch.phasor.nominal import odd_ones, other_grid
from swingwatch.phasor.readers.grouping import (
    Row,
    Sensors,
    area_ids,
    group_into_areas,
    shared_s,
)
from swingwatch.phasor.readers.source import (
    Hints,
    SensorSource,
    Span,
)
from swingwatch.phasor.readers.timeline import joined, moment
from swingwatch.phasor.resample import first_index
from swingwatch.signals.resampling import resample

WEEK_S = 7 * 86400
SOURCES_DESCRIBED = 4
TWO_DECIMALS = (
    "in two decimals, which look frozen on a calm grid and then raise `unseen` or `blind`, unless"
    " the file has their angles or a third decimal"
)

log = logging.getLogger(__name__)
_Places = dict[SensorSource, tuple[list[int], list[int]]]


class Recording:
    """Times are Unix seconds, or the files' own. Forked processes may share it."""

    def __init__(
        self,
        sources: Iterable[tuple[Path, SensorSource]],
        area_map: dict[str, str] | None = None,
        longest_s: int = WEEK_S,
    ) -> None:
        """Without a map, replays of several areas keep them. Otherwise each station is one."""
        sensors, self._summaries = Sensors(), defaultdict[str, dict[Path, None]](dict)
        for path, source in sources:
            sensors.add(path, source)
            self._summaries[source.summary][path] = None
        check_date_order({source for row in sensors.rows for source, _ in row.parts})
        if split := [row.station for row in sensors.rows if row.station != row.sensor.station]:
            log.warning(
                "%d stations differ from one of the same name in another file, and count apart: %s",
                *(len(split), some_of(split)),
            )
        self.rows = sensors.rows  # also those that are in no area
        areas = group_into_areas(sensors.rows, area_map)
        self.area_names = dict(zip(area_ids(list(areas)), areas, strict=True))
        self.area_ids = sorted(self.area_names)
        self._rows = {area: areas[name] for area, name in self.area_names.items()}
        self._parts = {area: _by_source(rows) for area, rows in self._rows.items()}
        used = {source for parts in self._parts.values() for source in parts}
        self.spans = joined(span for source in used for span in source.spans)  # with samples
        self.start_s, self.end_s = self.spans[0][0], self.spans[-1][1]
        self._bounds = -math.inf, math.inf
        self.zones = {zone for source in used for zone in source.zones}
        self.sensor_count = sum(map(len, self._rows.values()))
        if self.end_s - self.start_s > longest_s:
            raise UserError(
                f"the samples run from {moment(self.start_s)} to {moment(self.end_s)},"
                f" but the limit is {longest_s // 86400} days"
            )

    def between(self, from_s: float, to_s: float) -> "Recording":
        """As if the files held only this span, in which case there may be no `spans`."""
        part = copy.copy(self)
        cut = ((max(start_s, from_s), min(end_s, to_s)) for start_s, end_s in self.spans)
        part.spans, part._bounds = [span for span in cut if span[0] < span[1]], (from_s, to_s)
        part.start_s, part.end_s = max(self.start_s, from_s), min(self.end_s, to_s)
        return part

    def keep_to(self, areas: Iterable[int]) -> None:
        """This process will read no other areas, so their frames need no decoding."""
        own = [row for area in areas for row in self._rows[area]]
        for source, (_, rows) in _by_source(own).items():
            source.keep_to(rows)

    def _bounded(self, values: Floats, start_s: float, end_s: float, rate: int = RATE_HZ) -> Floats:
        from_s, to_s = (min(max(bound_s, start_s), end_s) for bound_s in self._bounds)
        if (from_s, to_s) == (start_s, end_s):
            return values
        at = np.arange(values.shape[-1])
        is_inside = (_count(start_s, from_s, rate) <= at) & (at < _count(start_s, to_s, rate))
        return np.where(is_inside, values, np.nan)

    def samples(self, area: int, start_s: float, end_s: float) -> Floats:
        """[sensor, sample] in absolute Hz at RATE_HZ, NaN where missing, for any span."""
        parts = [
            (places, source.samples(rows, start_s, end_s)[None])
            for source, (places, rows) in self._parts[area].items()
            if shared_s(_extent(source), (start_s, end_s)) > 0
        ]
        merged = _merged((1, len(self._rows[area]), _count(start_s, end_s)), parts)
        return self._bounded(merged[0], start_s, end_s)

    def sensor_names(self, area: int) -> list[str]:
        return [row.station for row in self._rows[area]]

    def terminal_names(self, area: int) -> tuple[str, ...]:
        return tuple(
            name or row.station for row in self._rows[area] for name in row.line_ends.names
        )

    def terminals(self, area: int, start_s: float, end_s: float) -> Terminals | None:
        """Power and voltage at RATE_HZ, for any span. None if the area meters no power."""
        if not (names := self.terminal_names(area)):
            return None
        parts = [
            (places, source.terminals(rows, start_s, end_s))
            for source, (rows, places) in self._line_ends(area, start_s, end_s).items()
        ]
        merged = _merged((4, len(names), _count(start_s, end_s)), parts)
        return Terminals(names, *self._bounded(merged, start_s, end_s))

    def _line_ends(self, area: int, start_s: float, end_s: float) -> _Places:
        wanted: _Places = defaultdict(lambda: ([], []))
        first = 0
        for row in self._rows[area]:
            for source, index, places in row.line_ends.parts:
                if shared_s(_extent(source), (start_s, end_s)) > 0:
                    wanted[source][0].append(index)
                    wanted[source][1].extend(first + place for place in places)
            first += len(row.line_ends.names)
        return wanted

    def sensor_of_terminals(self, area: int) -> list[int]:
        return [at for at, row in enumerate(self._rows[area]) for _ in row.line_ends.names]

    def rate(self, area: int) -> int:
        """Of its fastest source."""
        spans = ((s, rows, math.floor(s.spans[0][0])) for s, (_, rows) in self._parts[area].items())
        firsts = (
            own
            for source, rows, at_s in spans
            for own in (
                source.readings(rows, at_s, at_s + 1),
                *source.at_own_rates(rows, at_s, at_s + WINDOW_S),
            )
        )
        return max((own.rate for own in firsts if own), default=RATE_HZ)

    def as_given(self, area: int, quantity: str, start_s: int, end_s: int, rate: int) -> Floats:
        """That field of `Readings` at any rate, with the rows of `samples` or `terminals`."""
        is_power = quantity in ("mw", "mvar")
        count = len(self.terminal_names(area) if is_power else self._rows[area])
        merged = np.full((count, (end_s - start_s) * rate), np.nan)
        for places, values, own_rate in self.given_parts(area, quantity, start_s, end_s):
            merged[places] = np.fmax(merged[places], resample(values, own_rate, rate))
        return merged

    def given_parts(
        self, area: int, quantity: str, start_s: int, end_s: int
    ) -> Iterator[tuple[list[int], Floats, int]]:
        """Those rows, their values and their own rate. A row may be in several parts."""
        for own in self._placed(area, start_s, end_s):
            places = own.places and own.places[quantity in ("mw", "mvar")]
            if places and (values := getattr(own, quantity)) is not None:
                yield list(places), values, own.rate

    def readings(self, area: int, start_s: float, end_s: float) -> list[Readings]:
        """Of the area's sources that have samples in the span. Those that go on from one file into
        the next are joined."""
        found: dict[object, Readings] = {}
        for own in self._placed(area, start_s, end_s):
            bounded = {
                name: self._bounded(values, math.floor(start_s), math.ceil(end_s), own.rate)
                for name, values in vars(own).items()
                if isinstance(values, np.ndarray)
            }
            sensors = own.places[0] if own.places else ()
            if earlier := found.get(key := (own.rate, own.terminals, *sensors, *bounded)):
                for name, values in bounded.items():
                    before = getattr(earlier, name)
                    bounded[name] = np.where(np.isnan(before), values, before)
            found[key] = replace(own, **bounded)  # type: ignore[arg-type]
        return list(found.values())

    def _placed(self, area: int, start_s: float, end_s: float) -> Iterator[Readings]:
        line_ends = self._line_ends(area, start_s, end_s)
        for source, (sensors, rows) in self._parts[area].items():
            is_there = shared_s(_extent(source), (start_s, end_s)) > 0
            # A copy is no sensor, so only `terminals` has the lines that it lends to its original.
            indices, ends = line_ends[source]
            owners, read = (n for n in indices for _ in source.sensors[n].terminals), set(rows)
            lines = [end for owner, end in zip(owners, ends, strict=True) if owner in read]
            for own in source.at_own_rates(rows, start_s, end_s) if is_there else ():
                of_sensors, of_lines = own.places or (range(len(sensors)), range(len(lines)))
                places = [sensors[at] for at in of_sensors], [lines[at] for at in of_lines]
                yield replace(own, places=places, meters=_meters(own, places[0], self._rows[area]))

    def describe(self) -> list[str]:
        """What was understood, for a user to check."""
        lines = [
            f"{next(iter(names)).name}{f' and {len(names) - 1} more' * (len(names) > 1)}: {summary}"
            for summary, names in self._summaries.items()
        ]
        if len(lines) > SOURCES_DESCRIBED + 1:
            lines[SOURCES_DESCRIBED:] = [f"and {len(lines) - SOURCES_DESCRIBED} other layouts"]
        metered = sum(len(self.terminal_names(area)) for area in self.area_ids)
        copies = [row.station for own in self._rows.values() for row in _copies_among(own)]
        if copies:
            lines.append(f"copies, which are no further witness ({len(copies)}): {some_of(copies)}")
        spans = ", ".join(
            f"{moment(start_s)} to {moment(end_s)}" for start_s, end_s in self.spans[:3]
        )
        return [
            *lines,
            f"areas: {len(self.area_ids)} ({some_of(list(self.area_names.values()))}), sensors:"
            f" {self.sensor_count - len(copies)}, terminals with power: {metered}",
            spans + f" and {len(self.spans) - 3} more stretches" * (len(self.spans) > 3),
            *self._describe_sensors(),
        ]

    def _describe_sensors(self) -> Iterator[str]:
        start_s, end_s = max(self.spans, key=lambda span: span[1] - span[0])
        midway_s, dead, nominals_hz = (start_s + end_s) // 2, [], {}
        for area in self.area_ids:
            midway = self.samples(area, midway_s - 2, midway_s + 2)
            for row, samples in zip(self._rows[area], midway, strict=True):
                if not np.isnan(samples).all():
                    nominals_hz[row.station] = int(round(float(np.nanmedian(samples)), -1))
                elif _has_frequency(row):
                    dead.append(row.station)
        if dead:
            causes = "missing, flagged, frozen or implausible"
            yield f"{causes} around {moment(midway_s)} ({len(dead)}): {some_of(dead)}"
        rows = (row for own in self._rows.values() for row in own)
        if coarse := [row.station for row in rows if abs(row.sensor.step_hz - 0.01) < 1e-4]:
            yield f"{TWO_DECIMALS} ({len(coarse)}): {some_of(coarse)}"
        if odd := odd_ones(nominals_hz):
            yield f"{other_grid(nominals_hz[odd[0]])} ({len(odd)}): {some_of(odd)}"


def open_recording(
    paths: Sequence[Path], area_map: Path | None = None, hints: Hints | None = None
) -> Recording:
    """Raises UserError. Cluster nodes import this module, and must not pay for the readers."""
    from swingwatch.phasor.readers.files import read_files, read_map

    mapping = read_map(area_map) if area_map else None
    return Recording(read_files(paths, hints or Hints()), mapping)


def _copies_among(rows: list[Row]) -> list[Row]:
    names = {folded(row.station) for row in rows if not row.sensor.same_as}
    return [row for row in rows if row.sensor.same_as and folded(row.sensor.same_as) in names]


def _meters(own: Readings, places: list[int], rows: list[Row]) -> list[int]:
    """Those of these rows that no file gives a frequency, and that measure a line or a voltage."""
    return [
        place
        for at, place in enumerate(places)
        if all(source.sensors[index].is_extra for source, index in rows[place].parts)
        and (
            own.stations[at] in own.owners
            or (own.voltage_kv is not None and np.isfinite(own.voltage_kv[at]).any())
        )
    ]


def _has_frequency(row: Row) -> bool:
    source, index = row.parts[0]
    own = source.readings([index], at_s := math.floor(source.spans[0][0]), at_s + 1)
    return own is None or own.hz is not None


def check_date_order(sources: Collection[SensorSource]) -> None:
    """A guess at 12/03/2024 must not part files that the other order joins."""

    def stretch_count(order: str) -> int:
        shifts_s = ((s, s.other_order[1] * (s.other_order[0] == order)) for s in sources)
        return len(joined((a + by_s, b + by_s) for s, by_s in shifts_s for a, b in s.spans))

    for order in sorted({source.other_order[0] for source in sources} - {""}):
        if stretch_count(order) < stretch_count(""):
            raise UserError(
                f"some dates read both ways, and the files join only with the {order} first:"
                " give --day-first or --month-first"
            )


def _merged(shape: tuple[int, int, int], parts: list[tuple[list[int], Floats]]) -> Floats:
    """[quantity, row, sample]. Each sample is from the first part that has it."""
    if len(parts) == 1 and parts[0][0] == list(range(shape[1])):
        return parts[0][1]
    merged = np.full(shape, np.nan)
    for places, values in parts:
        merged[:, places] = np.where(np.isnan(merged[:2, places]).all(0), values, merged[:, places])
    return merged


def _count(start_s: float, end_s: float, rate: int = RATE_HZ) -> int:
    return first_index(end_s, rate) - first_index(start_s, rate)


def _extent(source: SensorSource) -> Span:
    return source.spans[0][0], source.spans[-1][1]


def _by_source(rows: list[Row]) -> _Places:
    parts: _Places = defaultdict(lambda: ([], []))
    for place, row in enumerate(rows):
        for source, index in row.parts:
            parts[source][0].append(place)
            parts[source][1].append(index)
    return dict(parts)
