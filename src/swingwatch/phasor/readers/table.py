"""Labelled columns of numbers, from a sheet or COMTRADE, as sources."""

import logging
import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from datetime import tzinfo
from itertools import groupby

import numpy as np

from swingwatch.arrays import UNIX_TIMES_S, Floats
from swingwatch.phasor.codec.voltages import Choice, first_live, out_of_turn
from swingwatch.phasor.frequency import deviation_from_angle_alone, in_absolute_hz
from swingwatch.phasor.power import believable_terminals, power_of, unwrapped
from swingwatch.phasor.readers.columns import Wiring, nominal_of, quality_code, wire
from swingwatch.phasor.readers.fillers import (
    LOADS,
    PULSES,
    SLOWEST_PULSE_S,
    filled_runs,
    first_pulse_s,
    may_fill,
)
from swingwatch.phasor.readers.flags import OPC_GOOD, opc_in_doubt, ruled_out
from swingwatch.phasor.readers.labels import as_values_show
from swingwatch.phasor.readers.phasors import Parts, has_own_voltage
from swingwatch.phasor.readers.source import BadFile, Hints, SensorSource, Span, printable, shown
from swingwatch.phasor.readers.survey import Column
from swingwatch.phasor.readers.timeline import (
    TOLERATED_SHARE,
    Series,
    TimeGrid,
    find_grid,
    is_steady,
    joined,
    moment,
    stretches,
    usual_step,
)
from swingwatch.phasor.resample import columns_of

MARGIN_S = 2  # read on each side of a span, for the filter and for rounded stamps
OUTAGE_S = 600  # how far a run of fillers is followed beyond a span, to see both its ends

log = logging.getLogger(__name__)


def tables(
    name: str,
    station: str,
    columns: list[Column],
    hints: Hints,
    notes: Sequence[str],
    zones: set[tzinfo],
) -> list[SensorSource]:
    """One for each run of sensors on one grid. `station` stands in where a label names none."""
    if not columns:
        raise BadFile("it has no samples")
    labels = {at: column.label for at, column in enumerate(columns)}
    for at, label in as_values_show(labels, {at: columns[at].typical for at in labels}).items():
        columns[at].label = label
    hints = replace(hints, nominal=hints.nominal or nominal_of(columns))
    wirings, channels = wire(name, columns, hints)
    if all(math.isnan(wiring.main.largest) for wiring in wirings):
        raise BadFile(f"{shown(wirings[0].main.label.name)} holds no plain numbers")
    for wiring in wirings:
        _check_statuses(wiring.main, hints.status)
        wiring.sensor = replace(wiring.sensor, station=printable(wiring.sensor.station or station))
    every = {wiring.main.series: wiring.main for wiring in wirings}
    longest = max(every, key=lambda series: len(series.rows))
    timings: dict[Series, tuple[TimeGrid, list[Span]]] = {}
    for series in dict.fromkeys([longest, *every]):
        if len(series.rows) < TOLERATED_SHARE * len(longest.rows):  # a dead tag shows no rate
            timings[series] = timings[longest]
        else:
            grid = find_grid(series, spans := stretches(name, series.times_s), hints.rate)
            _check_grid(name, grid, every[series], hints.rate)
            timings[series] = grid, [grid.span(*span) for span in spans]
    rates = ", ".join(dict.fromkeys(str(grid) for grid, _ in timings.values()))
    found: list[SensorSource] = []
    for grid, alike in groupby(wirings, lambda wiring: timings[wiring.main.series][0]):
        table = Table(name, own := list(alike), grid, hints, quality_code(columns))
        table.spans = joined({span for wiring in own for span in timings[wiring.main.series][1]})
        table.summary = "; ".join([", ".join(channels), rates, *notes])
        table.zones = frozenset(zones)
        if hints.zeros is None:
            table.check_zeros()
        found.append(table)
    return found


def _check_statuses(main: Column, told: str | None) -> None:
    """A guess of OPC must not cost a live station, as PMUs with good clocks send 0, 64 or 192."""
    for flag in main.flags if main.digest and not told else []:
        if flag.code == "opc" and (0 < flag.typical < OPC_GOOD or flag.zero_share > 0.9):
            raise opc_in_doubt(flag.label.name)


def _check_rate(name: str, grid: TimeGrid, times_s: Floats, told_rate: float) -> None:
    rate = round(1 / usual_step(np.diff(times_s)))
    if abs(rate / told_rate - 1) <= 0.02 or not (grid.kind == "even" or is_steady(times_s)):
        return
    in_a_second = np.searchsorted(times_s, times_s + 0.999) - np.arange(len(times_s))
    if rate * grid.tick_s == 1 and 0.8 < np.median(in_a_second) / told_rate < 1.03:
        return  # that step is only the rounding, as 0.01 s is at 60 a second
    contradiction = f"its times give {rate} rows a second, and not {told_rate:g}"
    if times_s[-1] < UNIX_TIMES_S.start:
        remedy = "put the unit in the times' heading, as in 'time (min)'"
    elif abs(told_rate / rate - 1) < 0.25:
        remedy = "remove the times if they are wrong"
    else:  # no rounding explains it, so the rate is meant for another file
        log.warning("%s: %s, so --rate is not used for it", name, contradiction)
        return
    raise BadFile(f"{contradiction}: leave out --rate, or {remedy}")


def _check_grid(name: str, grid: TimeGrid, column: Column, told_rate: float | None) -> None:
    series = column.series
    if told_rate:
        _check_rate(name, grid, series.times_s, told_rate)
        under_one = np.median(np.unique(series.times_s, return_counts=True)[1])
        if grid.kind == "rounded" and under_one >= told_rate * grid.tick_s + 1:
            raise BadFile(
                f"{under_one:.0f} rows share a time, which is too many for --rate {told_rate:g}:"
                " if they are several stations, head the column that names them 'station'"
            )
    elif grid.kind == "rounded" and series.alternates(column.place, grid.rate * grid.tick_s):
        raise BadFile(
            f"the rows of {shown(column.label.name)} that share a time look like several stations:"
            " head the column that names them 'station', or give --rate if they are one"
        )


class Table(SensorSource):
    def __init__(
        self, name: str, wirings: list[Wiring], grid: TimeGrid, hints: Hints, quality: str
    ) -> None:
        self._name, self._wirings, self._grid, self._has_fillers = name, wirings, grid, False
        self._nominal_hz, self._quality_code = hints.nominal or 60, quality
        self._keeps_zeros = hints.zeros == "measured"
        self.sensors = [wiring.sensor for wiring in wirings]

    def samples(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        wirings, rate = [self._wirings[row] for row in rows], self._grid.rate
        frequency_hz, angle_rad = self._read([w.main for w in wirings], start_s, end_s), None
        if wirings[0].main is wirings[0].angle:
            angle_rad = frequency_hz
            frequency_hz = self._nominal_hz + deviation_from_angle_alone(angle_rad, rate)
        elif any(wiring.angle for wiring in wirings):
            angle_rad = self._read([w.angle for w in wirings], start_s, end_s)
        return in_absolute_hz(frequency_hz, angle_rad, rate)[:, columns_of(start_s, end_s)]

    def as_written(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats | None:
        wirings = [self._wirings[row] for row in rows]
        if wirings[0].main is wirings[0].angle:
            return None
        return self._read([w.main for w in wirings], start_s, end_s)

    def terminals(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        """Voltages are phase to neutral, as C37.118 has them."""
        terminals = [parts for row in rows for parts in self._wirings[row].terminals]
        quantities = "mw", "mvar", "voltage", "angle", "current", "current_angle"
        wanted = [parts.get(quantity) for quantity in quantities for parts in terminals]
        values = self._read(wanted, start_s, end_s)
        mw, mvar, kv, angle_rad, amperes, current_rad = values.reshape(6, len(terminals), -1)
        self._replace_dead(terminals, kv, angle_rad, start_s, end_s)
        readings = power_of(1000 * kv, angle_rad, amperes, current_rad)
        if (
            metered := np.asarray(~np.isnan(mw).all(axis=1))
        ).any():  # the file gives the power itself
            readings = np.where(np.isnan(mw), readings, [mw, mvar, kv, angle_rad])
        believable = believable_terminals(readings, self._grid.rate, self._keeps_zeros, metered)
        return believable[:, :, columns_of(start_s, end_s)]

    def _replace_dead(
        self, terminals: list[Parts], kv: Floats, angle_rad: Floats, start_s: float, end_s: float
    ) -> None:
        """Another voltage stands in for a dead one. A few lost samples stay a gap."""
        spares = {at: own["voltage"].spares for at, own in enumerate(terminals) if "voltage" in own}
        if not (rows := [at for at in spares if spares[at]]):
            return
        pairs = dict.fromkeys(pair for at in rows for pair in spares[at])
        row_of = {pair: row for row, pair in enumerate(pairs, len(kv))}
        read = self._read([column for pair in pairs for column in pair], start_s, end_s)
        every_kv, every_rad = np.r_[kv, read[::2]], np.r_[angle_rad, read[1::2]]
        choices = [
            Choice([at, *(row_of[pair] for pair in spares[at])], has_own_voltage(terminals[at]))
            for at in rows
        ]
        chosen = first_live(1000 * every_kv, choices), np.arange(kv.shape[1])
        is_lost = np.isnan(kv[rows]).reshape(len(rows), -1, self._grid.rate)
        is_gap = (is_lost & ~is_lost.all(axis=2, keepdims=True)).reshape(len(rows), -1)
        is_gap |= out_of_turn(chosen[0], ~is_gap & (every_kv[chosen] > 0))
        kv[rows], angle_rad[rows] = np.where(is_gap, np.nan, every_kv[chosen]), every_rad[chosen]

    def check_zeros(self) -> None:
        """A load that is switched off and on is written just as lost samples are."""
        for wiring in self._wirings:
            for parts in wiring.terminals:
                column = parts.get("mw") or parts.get("current")
                has_zeros = column and column.digest and (column.filler == 0 or column.zero_share)
                if (
                    column
                    and has_zeros
                    and (at_s := self._pulse_s(column, wiring.main)) is not None
                ):
                    raise BadFile(
                        f"{shown(column.label.name)} falls to exactly 0 at an even pace from"
                        f" {moment(at_s)} on, while its station's frequency goes on: give --zeros"
                        " measured if that is a load being switched, or --zeros lost"
                    )

    def _pulse_s(self, column: Column, main: Column) -> float | None:
        for first_s, last_s in self.spans:
            for start_s in range(math.floor(first_s), math.ceil(last_s), OUTAGE_S):
                end_s = min(start_s + OUTAGE_S + PULSES * SLOWEST_PULSE_S, math.ceil(last_s))
                times_s, (values,) = column.series.between([column.place], start_s, end_s)
                is_off = values == 0
                if is_off.any() and column.filler != 0:
                    is_off &= filled_runs(values, column.label.quantity)
                is_loaded = np.abs(values * column.scale) >= LOADS[column.label.quantity]
                if first_pulse_s(times_s, is_off, is_loaded) is None:
                    continue
                (own,) = self._read([main], start_s, end_s)
                at = np.rint((times_s - start_s) * self._grid.rate).astype(int)
                is_off &= np.isfinite(own.take(at, mode="clip"))
                if (at_s := first_pulse_s(times_s, is_off, is_loaded)) is not None:
                    return at_s
        return None

    def _read(self, columns: list[Column | None], start_s: float, end_s: float) -> Floats:
        """[column, sample] over whole seconds, in Hz, rad, kV, A or MW, without flagged values."""
        grid, start_s, end_s = self._grid, math.floor(start_s), math.ceil(end_s)
        flags = dict.fromkeys(flag for column in columns if column for flag in column.flags)
        by_series: dict[Series, list[tuple[int, Column]]] = defaultdict(list)
        for row, column in enumerate([*columns, *flags]):
            if column:
                by_series[column.series].append((row, column))
        found = np.full((len(columns) + len(flags), (end_s - start_s) * grid.rate), np.nan)
        for series, own in by_series.items():
            places = [column.place for _, column in own]
            times_s, values = series.between(places, start_s - MARGIN_S, end_s + MARGIN_S)
            for signal, (row, column) in zip(values, own, strict=True):
                if row < len(columns):
                    self._clear_fillers(column, times_s, signal)
            values *= [[column.scale] for _, column in own]
            values += [[column.offset] for _, column in own]
            for at, (row, column) in enumerate(own):
                if row >= len(columns):
                    values[at] = ruled_out(column.code or self._quality_code, values[at])
                elif grid.kind == "uneven" and column.label.unit[:3] in ("deg", "rad"):
                    values[at] = unwrapped(values[at : at + 1])
            found[[row for row, _ in own]] = grid.place(times_s, values, start_s, end_s)
        raised = dict(zip(flags, found[len(columns) :] > 0.1, strict=True))
        for row, column in enumerate(columns):
            for flag in column.flags if column else ():
                found[row, raised[flag]] = np.nan
        return found[: len(columns)]

    def _clear_fillers(self, column: Column, times_s: Floats, values: Floats) -> None:
        is_filler = filled_runs(values, quantity := column.label.quantity)
        ends = values[: self._grid.rate], values[-self._grid.rate :]
        resting = np.array([end[0] for end in ends if len(end) and (end == end[0]).all()])
        resting = resting[
            np.abs(np.abs(resting) - column.typical) > max(column.move, 5 * column.step)
        ]
        if column.digest and len(resting) and may_fill(resting, column.typical, quantity).any():
            span = math.floor(times_s[0]) - OUTAGE_S, math.ceil(times_s[-1]) + OUTAGE_S
            wider_s, (wider,) = column.series.between([column.place], *span)
            first = np.searchsorted(wider_s, times_s[0])
            is_filler = filled_runs(wider, quantity)[first:][: len(values)]
        is_filler |= values == column.filler
        if self._keeps_zeros and quantity in LOADS:
            is_filler &= values != 0
        if is_filler.any():
            if not self._has_fillers:
                first = is_filler.argmax()
                log.warning(
                    "%s: left out values that fill in for lost samples, such as %g in %s at %s",
                    *(self._name, values[first], shown(column.label.name), moment(times_s[first])),
                )
            values[is_filler], self._has_fillers = np.nan, True
