"""Raw runs as frames, CSV or COMTRADE. Each comes in pieces, so that memory is bounded."""

import csv
import io
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterator
from datetime import UTC, datetime
from functools import reduce
from typing import Any

import msgspec
import numpy as np

from swingwatch.arrays import Floats, Ints
from swingwatch.phasor.codec.configuration import Configuration
from swingwatch.phasor.codec.data import CLOCK_CODE, Layout, Measurements, layout_of
from swingwatch.phasor.codec.framing import idcode_of
from swingwatch.phasor.codec.voltages import with_spares
from swingwatch.phasor.copies import (
    POWER_SLACK,
    STATION_SLACK,
    Angles,
    Copies,
    Pmu,
    Rows,
    in_several,
    pmu_of,
)
from swingwatch.phasor.doubts import labelled
from swingwatch.phasor.names import folded, numbered, spreadsheet_text
from swingwatch.phasor.power import power_of
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.readers.frames import FrameStore, StoredFrames, station_names
from swingwatch.phasor.track import sensor_keys
from swingwatch.phasor.twins import SAME_PMU, SENDER, twin_header, with_stream
from swingwatch.phasor.validity import (
    GOOD_BITS,
    STAT_MODIFIED,
    WORST_USABLE_CLOCK_CODE,
    SampleFault,
    faults,
    filled_in,
)

SLICE_S = 10
SLICES_COMPARED = 8  # in which copies with other labels are sought
ROWS_AT_ONCE, VALUES_AT_ONCE = 600, 1 << 20
# For each station, and for each of its lines: a channel's name and its unit.
CHANNELS = ("Frequency", "Hz"), ("VoltageMag", "V"), ("VoltageAng", "deg"), ("Status", "")
LINE_CHANNELS = ("CurrentMag", "A"), ("CurrentAng", "deg"), ("MW", "MW"), ("Mvar", "Mvar")

Piece = tuple[str, bytes]  # a file's suffix, and the next of its bytes


class FrameCopy:
    """The frames byte for byte, each stream's after the configuration that decodes them."""

    def __init__(self, idcodes: Collection[int] = ()) -> None:
        """Of the area's streams. Twins are always named, as another file may have the other."""
        self._shared_idcodes = _repeated(idcodes)
        self._current: dict[int, tuple[str, Configuration]] = {}  # by IDCODE: which twin, and how
        self._first: dict[Configuration, str] = {}  # the stream that had it

    def encode(self, run: RawRun) -> bytes:
        if not run.configuration:
            return labelled(run)
        configuration = layout_of(run.configuration).configuration
        idcode = idcode_of(run.configuration)
        is_first = self._first.setdefault(configuration, run.stream) == run.stream
        twin = "" if is_first and idcode not in self._shared_idcodes else run.stream
        before, self._current[idcode] = self._current.get(idcode, ("", None)), (twin, configuration)
        if before == (twin, configuration):
            return labelled(run)
        header = b"" if before[0] == twin else twin_header(idcode, twin)
        return header + run.configuration + labelled(run)


def _repeated(idcodes: Collection[int]) -> set[int]:
    return {idcode for idcode, count in Counter(idcodes).items() if count > 1}


def as_csv(store: FrameStore, idcodes: Collection[int] = ()) -> Iterator[Piece]:
    """Times are in Unix seconds. Values have up to six decimals, and a missing one is empty."""
    table = _WideTable(store, idcodes)
    names = [spreadsheet_text(name) + f" ({unit})" * bool(unit) for name, unit in table.channels]
    header = io.StringIO()
    csv.writer(header, lineterminator="\n").writerow(["time", *names])
    yield ".csv", header.getvalue().encode()
    for times_s, values in table.slices():
        values = np.where(np.abs(values) < 1000, values.round(6), values.round(3))
        # JSON's encoder prints numbers 2.5 times as fast as Python's own formatting.
        lines = msgspec.json.Encoder().encode_lines(np.c_[times_s.round(6), values].tolist())
        yield ".csv", lines.replace(b".0,", b",").replace(b".0]", b"").translate(None, b"[]nul")


def as_comtrade(store: FrameStore, idcodes: Collection[int] = ()) -> Iterator[Piece]:
    """The 2013 revision with FLOAT32 data, in UTC. The .cfg comes last, as it counts the rows."""
    table = _WideTable(store, idcodes)
    row = comtrade_row(np.dtype("<f4"), len(table.channels), 0)
    tick_us = max(math.ceil((table.last_s - table.first_s) * 1e6 / 4e9), 1)
    count, is_even = 0, table.rate > 0
    for times_s, values in table.slices():
        rows = np.zeros(len(times_s), row)
        positions = np.arange(count, count + len(rows))
        elapsed_s = times_s - table.first_s
        is_even = is_even and bool((np.abs(elapsed_s - positions / table.rate) < 1e-4).all())
        rows["number"], rows["stamp"] = positions + 1, np.rint(elapsed_s * 1e6 / tick_us)
        rows["analogs"] = values
        yield ".dat", rows.tobytes()
        count += len(rows)
    rates = ["1", f"{table.rate},{count}"] if is_even else ["0", f"0,{count}"]
    yield ".cfg", "".join(f"{line}\r\n" for line in _cfg_lines(table, rates, tick_us)).encode()


def comtrade_row(number_type: np.dtype[Any], analogs: int, status_bits: int) -> np.dtype[np.void]:
    status = "status", "<u2", (-(-status_bits // 16),)
    return np.dtype(
        [("number", "<u4"), ("stamp", "<u4"), ("analogs", number_type, (analogs,)), status]
    )


class _WideTable:
    """Every station's channels side by side, with one row for each time. If a stream has several
    frames for one time, as when its clock steps back, that time has a row for each of them."""

    def __init__(self, store: FrameStore, idcodes: Collection[int]) -> None:
        columns: dict[tuple[str, str], int] = {}
        stored = list(store.parts.values())
        self._parts = []
        # Of each stream's columns. The streams are in the same order as in a window.
        self._pmus = {stream: dict[int, Hashable]() for stream in sorted(p.stream for p in stored)}
        self._sent: dict[int, tuple[str, Pmu]] = {}  # each column's stream and own key
        for part, stations in zip(stored, _lasting_names(stored), strict=True):
            keys = [(part.stream, name) for name in stations]
            self._parts.append((part, own := [columns.setdefault(k, len(columns)) for k in keys]))
            for column, pmu in zip(own, map(pmu_of, sensor_keys(part.layout)), strict=True):
                self._pmus[part.stream].setdefault(column, pmu)
                self._sent.setdefault(column, (part.stream, pmu))
        every_s = np.concatenate([np.empty(0), *(part.times_s for part in stored)])
        self._slices, self._width = np.unique(every_s // SLICE_S).tolist(), len(columns)
        self._line_columns, self._line_count = list[list[int]](), 0
        self._copies = Copies()
        if len(self._pmus) > 1:
            self._recognise_copies()
        self._shown = self._first_copies()
        shown = [key for key, column in columns.items() if self._shown[column]]
        names = Counter(name for _, name in shown)
        # A twin that is silent throughout this file may be in the next.
        twins = {p.stream for p in stored if p.layout.configuration.idcode in _repeated(idcodes)}
        self.stations = [
            with_stream(name, at) if names[name] > 1 or (at in twins and all(self._shown)) else name
            for at, name in shown
        ]
        self.channels = [(f"{s}:{c}", unit) for s in self.stations for c, unit in CHANNELS]
        lines = self._place_lines()
        self.channels += [(f"{n}:{c}", unit) for n in lines for c, unit in LINE_CHANNELS]
        # A station of a stream that is silent in this file may have the same name.
        senders = {part.stream: part.layout.configuration.idcode for part in stored}
        self._senders = [senders[stream] for stream, _ in shown] * (len(set(idcodes)) > 1)
        self.channels += [(f"{s}:{SENDER}", "") for s in self.stations if self._senders]
        self._has_clocks = any(map(_has_failed_clock, stored))
        self.channels += [(f"{s}:TimeQuality", "") for s in self.stations if self._has_clocks]
        self._has_good_bits = any(part.layout.good_bits.any() for part in stored)
        self.channels += [(f"{s}:{GOOD_BITS}", "") for s in self.stations if self._has_good_bits]
        self._numbers = self._pmu_numbers([name for _, name in columns])
        self.channels += [(f"{self.stations[at]}:{SAME_PMU}", "") for at in self._numbers]
        self.first_s, self.last_s = map(float, (every_s.min(), every_s.max()) if stored else (0, 0))
        rates = {part.layout.configuration.rate for part in stored}
        self.rate: int = max(rates.pop(), 0) if len(rates) == 1 else 0
        self.nominal_hz = stored[0].layout.configuration.stations[0].nominal_hz if stored else 60

    def _recognise_copies(self) -> None:
        step = max(len(self._slices) // SLICES_COMPARED, 1)
        for number in self._slices[step // 2 :: step]:
            self._copies.recognise([*self._angles(number * SLICE_S)])
        renamed = {}
        for column, (stream, pmu) in self._sent.items():
            (first,) = self._copies.known_as(stream, [pmu])
            self._pmus[stream][column] = first
            if pmu.name != first.name:
                renamed[column] = stream, pmu
        for column in self._with_own_lines(renamed) if renamed else ():
            stream, pmu = renamed[column]
            self._pmus[stream][column] = pmu

    def _angles(self, start_s: float) -> Iterator[Angles]:
        for part, _ in sorted(self._parts, key=lambda each: each[0].stream):
            yield part.angles(int(start_s), int(start_s) + SLICE_S)

    def _pmu_numbers(self, names: list[str]) -> dict[int, int]:
        """By its place in `stations`, each copy that keeps its own columns, and its original."""
        declared = {
            column: folded(station.original)
            for part, own in self._parts
            for column, station in zip(own, part.layout.mapped, strict=True)
            if station.original
        }
        alike = defaultdict[Hashable, list[int]](list)
        for at, column in enumerate(np.flatnonzero(self._shown).tolist()):
            (stream, pmu), name = self._sent[column], declared.get(column, folded(names[column]))
            if name in declared.values():
                alike[name].append(at)
            elif self._pmus[stream][column] == pmu:  # or it has differed from a copy
                first = self._copies.first_of(stream, pmu)
                alike[first if first.rate != pmu.rate else pmu].append(at)
        groups = (own for own in alike.values() if len(own) > 1)
        return {at: number for number, own in enumerate(groups, 1) for at in own}

    def _with_own_lines(self, renamed: Collection[int]) -> set[int]:
        """Those that have a line which the first copy lacks. They may be two PMUs on one voltage
        input, and such a line needs its own station's name and voltage."""
        pmus = {column: str(pmu) for own in self._pmus.values() for column, pmu in own.items()}
        distinct = self._distinct_lines(self._give_columns(by_part := self._lines_under(pmus)))
        lines = [
            (own[station], line)
            for (part, own), keys in zip(self._parts, by_part, strict=True)
            for station, (line, _) in zip(part.layout.terminal_stations, keys, strict=True)
        ]
        shared = {line for column, line in lines if column not in renamed} - distinct
        return {column for column, line in lines if column in renamed and line not in shared}

    def _by_stream(self, values: Floats) -> list[Rows]:
        return [Rows(name, [*own.values()], values[:, [*own]]) for name, own in self._pmus.items()]

    def _first_copies(self) -> list[bool]:
        """For each column. A PMU whose copies differ anywhere in the table has one for each."""
        distinct, shown, seen = set[Hashable](), [False] * self._width, set[Hashable]()
        if in_several((stream, own.values()) for stream, own in self._pmus.items()):
            for _, values, _ in self._as_sent():
                distinct |= self._merge(values)
        for own in self._pmus.values():
            own |= {column: column for column, pmu in own.items() if pmu in distinct}
            for column, pmu in own.items():
                shown[column] = pmu not in seen
            seen.update(own.values())
        return shown

    def _place_lines(self) -> list[str]:
        """Returns their names. The copies of a PMU share the columns of the lines that agree."""
        names = dict(zip(np.flatnonzero(self._shown).tolist(), self.stations, strict=True))
        firsts: dict[Hashable, str] = {}
        for column, pmu in (pair for own in self._pmus.values() for pair in own.items()):
            names.setdefault(column, firsts.setdefault(pmu, names.get(column, "")))
        by_part = self._lines_under(names)
        distinct = self._distinct_lines(self._give_columns(by_part))
        by_part = [[(line, at * (line in distinct)) for line, at in own] for own in by_part]
        keys, streams = self._give_columns(by_part), list(self._pmus)
        return [f"{line} copy {streams.index(at) + 1}" if at else line for line, at in keys]

    def _lines_under(self, names: dict[int, str]) -> list[list[tuple[str, str]]]:
        """Each part's lines, with their stream. `names` has the station of each column."""
        by_part = []
        for part, own in self._parts:
            lines = numbered(
                [
                    f"{names[column]}:{mapped.station.phasors[line.current].name}"
                    for column, mapped in zip(own, part.layout.mapped, strict=True)
                    for line in mapped.wiring.lines
                ]
            )
            by_part.append([(line, part.stream) for line in lines])
        return by_part

    def _give_columns(self, by_part: list[list[tuple[str, str]]]) -> list[tuple[str, str]]:
        """One for each pair of a line and a stream."""
        columns: dict[tuple[str, str], int] = {}
        self._line_columns = [[columns.setdefault(k, len(columns)) for k in own] for own in by_part]
        self._line_count = len(columns)
        return list(columns)

    def _distinct_lines(self, keys: list[tuple[str, str]]) -> set[Hashable]:
        """Those whose copies differ anywhere in the table, as an area compares them."""
        distinct, places = set[Hashable](), {stream: dict[str, int]() for stream in self._pmus}
        for column, (line, stream) in enumerate(keys):
            places[stream][line] = column
        for _, _, lines in self._as_sent() if in_several(places.items()) else ():
            parts = [Rows(at, [*own], lines[2:, [*own.values()]]) for at, own in places.items()]
            (copies := Copies()).merge(parts, POWER_SLACK)
            distinct |= copies.distinct
        return distinct

    def _merge(self, values: Floats) -> set[Hashable]:
        """Fills the first copies, and returns the PMUs whose copies differ."""
        parts = self._by_stream(values)
        (copies := Copies()).merge(parts, STATION_SLACK)
        for own, part in zip(self._pmus.values(), parts, strict=True):
            values[:, [*own]] = part.values
        return copies.distinct

    def slices(self) -> Iterator[tuple[Floats, Floats]]:
        """Times, and [time, channel]."""
        for times_s, values, lines in self._as_sent():
            if not all(self._shown):
                self._merge(values)
            shown = values[-len(CHANNELS) :, self._shown].T.reshape(len(times_s), -1)
            senders = np.tile(self._senders, (len(times_s), 1))
            clocks = [values[len(STATION_SLACK), self._shown].T] * self._has_clocks
            good = [values[len(STATION_SLACK) + 1, self._shown].T] * self._has_good_bits
            by_line = lines.T.reshape(len(times_s), -1)
            numbers = np.tile([*self._numbers.values()], (len(times_s), 1))
            yield times_s, np.hstack([shown, by_line, senders, *clocks, *good, numbers])

    def _as_sent(self) -> Iterator[tuple[Floats, Floats, Floats]]:
        """Times, and two of [quantity, column, time]. The stations' has what copies are compared
        by, the clock's code, the map's good bits and CHANNELS. The lines' has LINE_CHANNELS, once
        they have places."""
        width = len(CHANNELS) * self._width + len(LINE_CHANNELS) * self._line_count
        step = max(1, min(ROWS_AT_ONCE, VALUES_AT_ONCE // (width + 1)))
        quantities = len(STATION_SLACK) + 2 + len(CHANNELS)
        for number in self._slices:
            edges_s = [number * SLICE_S, (number + 1) * SLICE_S]
            places = [np.searchsorted(part.times_s, edges_s) for part, _ in self._parts]
            times_s, rows = _rows(
                [
                    (part.stream, part.times_s[first:stop])
                    for (part, _), (first, stop) in zip(self._parts, places, strict=True)
                ]
            )
            for top in range(0, len(times_s), step):
                shown_s = times_s[top : top + step]
                values = np.full((quantities, self._width, len(shown_s)), np.nan)
                lines = np.full((len(LINE_CHANNELS), self._line_count, len(shown_s)), np.nan)
                for n, (part, columns) in enumerate(self._parts):
                    first, stop = np.searchsorted(rows[n], [top, top + step])
                    if first < stop:
                        frames = part.in_time_order(places[n][0] + first, places[n][0] + stop)
                        sent, at = part.layout.decode(frames), rows[n][first:stop] - top
                        values[:, np.c_[columns], at] = _quantities(part.layout, frames, sent)
                        if self._line_count and self._line_columns[n]:
                            cells = np.s_[:, np.c_[self._line_columns[n]], at]
                            own, earlier = _line_quantities(part.layout, frames, sent), lines[cells]
                            lines[cells] = np.where(np.isnan(earlier[2]), own, earlier)
                yield shown_s, values, lines


def _lasting_names(stored: list[StoredFrames]) -> Iterator[list[str]]:
    """Each part's stations. A namesake keeps its first number when it moves to another position."""
    given: dict[Hashable, str] = {}
    uses = Counter[tuple[str, str]]()
    for part in stored:
        names = station_names(part.layout.configuration)
        for at, ((idcode, name, _, _), repeat) in enumerate(sensor_keys(part.layout)):
            if names[at] != name:
                if (key := (part.stream, idcode, name, repeat)) not in given:
                    uses[part.stream, names[at]] = count = uses[part.stream, names[at]] + 1
                    given[key] = names[at] + f"#{count}" * (count > 1)
                names[at] = given[key]
        yield names


def _has_failed_clock(part: StoredFrames) -> bool:
    firsts = range(0, len(part.times_s), ROWS_AT_ONCE)
    codes = (part.layout.time_quality(part.in_time_order(at, at + ROWS_AT_ONCE)) for at in firsts)
    return any((own & CLOCK_CODE > WORST_USABLE_CLOCK_CODE).any() for own in codes)


def _line_quantities(layout: Layout, frames: bytes, sent: Measurements) -> Floats:
    """Currents are as sent. No power is worked out from a sample that its own flags rule out."""
    power = power_of(sent.terminal_v, sent.terminal_rad, sent.current_a, sent.current_rad)
    found = faults(sent, layout.time_quality(frames))[layout.power_stations]
    power[:, found > SampleFault.NO_VOLTAGE] = np.nan
    mw, mvar, *_ = with_spares(power, layout.spared)
    return np.stack([sent.current_a[: len(mw)], np.degrees(sent.current_rad[: len(mw)]), mw, mvar])


def _quantities(layout: Layout, frames: bytes, sent: Measurements) -> Floats:
    is_usable = faults(sent, layout.time_quality(frames)) == 0
    is_usable &= ~filled_in(sent.status & STAT_MODIFIED != 0, is_usable)
    deviation_hz = np.where(is_usable, sent.frequency_hz - layout.nominal_hz[:, None], np.nan)
    channels = (
        sent.frequency_hz,
        sent.magnitude_v,
        np.degrees(sent.angle_rad),
        layout.status(frames),
    )
    good = np.broadcast_to(layout.good_bits, is_usable.shape)
    clock = np.broadcast_to(layout.time_quality(frames) & CLOCK_CODE, is_usable.shape)
    return np.stack([deviation_hz, sent.angle_rad, sent.magnitude_v / 1000, clock, good, *channels])


def _rows(parts: list[tuple[str, Floats]]) -> tuple[Floats, list[Ints]]:
    """Each row's time, and the row of each frame. Stamps within 0.1 ms of each other are one time.

    A part is a stream's name, and ascending stamps.
    """
    every_s = np.sort(np.concatenate([stamps_s for _, stamps_s in parts]))
    times_s = every_s[np.diff(every_s, prepend=-1) > 1e-4]
    frames_at: dict[str, Ints] = {}  # how many each stream has had for each time
    places = []
    for stream, stamps_s in parts:
        at = np.searchsorted(times_s, stamps_s, "right") - 1
        before = frames_at.get(stream, np.zeros(len(times_s), np.int64))
        places.append((at, before[at] + np.arange(len(at)) - np.searchsorted(at, at)))
        frames_at[stream] = before + np.bincount(at, minlength=len(times_s))
    heights = reduce(np.maximum, frames_at.values())
    tops = np.cumsum(heights) - heights
    return np.repeat(times_s, heights), [tops[at] + repeat for at, repeat in places]


def _cfg_lines(table: _WideTable, rates: list[str], tick_us: int) -> list[str]:
    channels = [
        f"{name.replace(',', ' ')},,,{unit or 'NONE'},1,0,0,-3.4e38,3.4e38,1,1,P"
        for name, unit in table.channels
    ]
    start = datetime.fromtimestamp(table.first_s, UTC).strftime("%d/%m/%Y,%H:%M:%S.%f")
    return [
        "swingwatch,replay,2013",
        f"{len(channels)},{len(channels)}A,0D",
        *(f"{number},{channel}" for number, channel in enumerate(channels, 1)),
        str(table.nominal_hz),
        *rates,
        *(start, start, "FLOAT32", str(tick_us), "0,0", "0,0"),
    ]
