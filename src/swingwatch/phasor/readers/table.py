"""Labelled columns of numbers, from a sheet or COMTRADE, as a source."""

import math
from collections import defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import replace

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.phasor.frequency import deviation_from_angle, in_absolute_hz, snap
from swingwatch.phasor.power import believable_terminals, power_of, unwrapped
from swingwatch.phasor.readers.columns import (
    BAD_FLAG,
    OPC_GOOD,
    Column,
    ColumnSurvey,
    Wiring,
    unused,
    wire,
)
from swingwatch.phasor.readers.labels import Label
from swingwatch.phasor.readers.scratch import Scratch, Spool
from swingwatch.phasor.readers.source import MAX_SENSORS, BadFile, Hints, SensorSource, Span
from swingwatch.phasor.readers.timeline import (
    TOLERATED_SHARE,
    TimeGrid,
    find_grid,
    joined,
    moment,
    stretches,
    uneven_grid,
)
from swingwatch.phasor.resample import columns_of
from swingwatch.phasor.validity import STAT_MODIFIED, filled_in, status_faults

CHUNK_ROWS = 2048
EXAMINED_ROWS = 10_000
MARGIN_S = 1  # read on each side of a span, for the filter and for rounded stamps


class _Block:
    """Columns that share their times."""

    def __init__(self, width: int, scratch: Scratch) -> None:
        self.spool, self.survey = Spool(scratch, width), ColumnSurvey(width)
        self.repeats, self.first_repeat_s = 0, 0.0

    def add(self, times_s: Floats, values: Floats) -> None:
        self.survey.add(values)
        order = np.argsort(times_s, kind="stable")
        same = np.flatnonzero(np.diff(times_s[order]) == 0)
        clashes = same[(np.abs(values[:, order[same]] - values[:, order[same + 1]]) > 0).any(0)]
        if len(clashes) and not self.repeats:
            self.first_repeat_s = times_s[order[clashes[0]]]
        self.repeats += len(clashes)
        for at in range(0, len(times_s), CHUNK_ROWS):
            self.spool.append(times_s[at : at + CHUNK_ROWS], values[:, at : at + CHUNK_ROWS])

    def timing(self, name: str, told_rate: float | None) -> tuple[TimeGrid, list[Span]]:
        spans, some_s = stretches(name, self.spool.times()), np.empty(0)
        for times_s in self.spool.times():
            if len(some_s) < EXAMINED_ROWS:
                some_s = np.r_[
                    some_s, times_s[(times_s >= spans[0][0]) & (times_s <= spans[-1][1])]
                ]
        grid = find_grid(some_s, self.repeats / self.survey.rows, told_rate)
        if grid.kind != "rounded" and self.repeats > max(TOLERATED_SHARE * self.survey.rows, 10):
            raise BadFile(
                f"{self.repeats} rows repeat a time with other values, the first at"
                f" {moment(self.first_repeat_s)}: each station needs its own column or a 'station'"
                " column, and rounded times need --rate"
            )
        off_grid = sum((~snap(t - grid.shift_s, grid.rate)[1]).sum() for t in self.spool.times())
        if grid.kind == "even" and off_grid > TOLERATED_SHARE * self.survey.rows:
            grid = uneven_grid(grid.rate)
        return grid, [grid.span(*span) for span in spans]


class Table(SensorSource):
    """Declare each block of columns, add its rows in any order of time, then finish."""

    def __init__(self, name: str, scratch: Scratch, hints: Hints) -> None:
        self._name, self._scratch, self._hints = name, scratch, hints
        self._numbers: dict[Hashable, int] = {}
        self._blocks: list[_Block] = []
        self._columns: list[Column] = []

    def declare(self, key: Hashable, labels: Sequence[Label]) -> None:
        if len(self._blocks) > MAX_SENSORS:
            raise BadFile(f"it has more than {MAX_SENSORS} tags")
        number = self._numbers[key] = len(self._blocks)
        self._blocks.append(block := _Block(len(labels), self._scratch))
        self._columns += [Column(label, number, n, block.survey) for n, label in enumerate(labels)]

    def add(self, key: Hashable, times_s: Floats, values: Floats) -> None:
        self._blocks[self._numbers[key]].add(times_s, values)

    def finish(self, default_station: str, notes: Sequence[str] = ()) -> "Table":
        if not any(block.survey.rows for block in self._blocks):
            raise BadFile("it has no samples")
        self._wirings, channels = wire(self._name, self._columns, self._hints)
        self.sensors = [
            replace(w.sensor, station=w.sensor.station or default_station) for w in self._wirings
        ]
        self._grids: dict[int, TimeGrid] = {}
        self.spans: list[Span] = []
        numbers = sorted({_main(w).block for w in self._wirings}, key=lambda n: -self._rows(n))
        for number in numbers:
            # A dead tag has a row or two, which give no rate.
            if self._grids and self._rows(number) < TOLERATED_SHARE * self._rows(numbers[0]):
                self._grids[number] = self._grids[numbers[0]]
            else:
                self._grids[number], own = self._blocks[number].timing(self._name, self._hints.rate)
                self.spans = joined(self.spans + own)
        self._good_code = _good_code([c for c in self._columns if c.label.quantity == "quality"])
        rates = ", ".join(dict.fromkeys(map(str, self._grids.values())))
        self.summary = "; ".join(
            [", ".join(channels), rates, *unused(c.label for c in self._columns), *notes]
        )
        return self

    def samples(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        span_s = math.floor(start_s), math.ceil(end_s)
        by_grid: dict[TimeGrid, list[int]] = defaultdict(list)
        for place, row in enumerate(rows):
            by_grid[self._grids[_main(self._wirings[row]).block]].append(place)
        parts = []
        for grid, places in by_grid.items():
            wirings = [self._wirings[rows[place]] for place in places]
            frequency_hz = self._read([w.frequency for w in wirings], grid, *span_s)
            angle_rad = None
            if any(wiring.angle for wiring in wirings):
                angle_rad = self._read([w.angle for w in wirings], grid, *span_s)
                if not wirings[0].frequency:
                    nominal_hz = self._hints.nominal or 60
                    frequency_hz = nominal_hz + deviation_from_angle(angle_rad, grid.rate)
            parts.append(in_absolute_hz(frequency_hz, angle_rad, grid.rate))
        if len(parts) > 1:
            parts = [np.concatenate(parts)[np.argsort(np.concatenate(list(by_grid.values())))]]
        return parts[0][:, columns_of(start_s, end_s)]

    def terminals(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        """Voltages are phase to neutral, as C37.118 has them."""
        wirings = [self._wirings[row] for row in rows]
        grid = self._grids[_main(wirings[0]).block]
        terminals = [parts for wiring in wirings for parts in wiring.terminals]
        quantities = "mw", "mvar", "voltage", "angle", "current", "current_angle"
        wanted = [parts.get(quantity) for quantity in quantities for parts in terminals]
        values = self._read(wanted, grid, math.floor(start_s), math.ceil(end_s))
        mw, mvar, kv, angle_rad, amperes, current_rad = values.reshape(6, len(terminals), -1)
        readings = power_of(1000 * kv, angle_rad, amperes, current_rad)
        if not np.isnan(mw).all():  # the file gives the power itself
            readings = np.where(np.isnan(mw), readings, [mw, mvar, kv, angle_rad])
        return believable_terminals(readings, grid.rate)[:, :, columns_of(start_s, end_s)]

    def _rows(self, block: int) -> int:
        return self._blocks[block].survey.rows

    def _read(
        self, columns: list[Column | None], grid: TimeGrid, start_s: int, end_s: int
    ) -> Floats:
        """[column, sample] in Hz, rad, kV, A or MW, without the values that flags rule out."""
        flags = {id(f): f for column in columns if column for f in column.flags}
        wanted = [*columns, *flags.values()]
        by_block: dict[int, list[tuple[int, Column]]] = defaultdict(list)
        for row, column in enumerate(wanted):
            if column:
                by_block[column.block].append((row, column))
        found = np.full((len(wanted), (end_s - start_s) * grid.rate), np.nan)
        for block, own in by_block.items():
            spool, places = self._blocks[block].spool, [column.place for _, column in own]
            times_s, values = spool.read(places, start_s - MARGIN_S, end_s + MARGIN_S)
            values *= [[column.scale] for _, column in own]
            values += [[column.offset] for _, column in own]
            for at, (row, column) in enumerate(own):
                if row >= len(columns):
                    values[at] = self._rules_out(column.label.quantity, values[at])
                elif grid.kind == "uneven" and column.label.unit[:3] in ("deg", "rad"):
                    values[at] = unwrapped(values[at : at + 1])
            found[[row for row, _ in own]] = grid.place(times_s, values, start_s, end_s)
        raised = dict(zip(flags, found[len(columns) :] > 0.1, strict=True))
        for row, column in enumerate(columns):
            for flag in column.flags if column else ():
                found[row, raised[id(flag)]] = np.nan
        return found[: len(columns)]

    def _rules_out(self, quantity: str, codes: Floats) -> Flags:
        words = (np.nan_to_num(codes) % 65536).astype(np.uint16)
        if quantity == "status":
            faulty = status_faults(words) != 0
            filled = filled_in(words & STAT_MODIFIED != 0, np.isfinite(codes) & ~faulty)
            return np.asarray(faulty | filled)
        is_good = {0: codes == 0, 1: codes != 0, OPC_GOOD: words & OPC_GOOD == OPC_GOOD}
        return np.asarray((codes == BAD_FLAG) | ~(is_good[self._good_code] | np.isnan(codes)))


def _main(wiring: Wiring) -> Column:
    return wiring.frequency or wiring.angle  # type: ignore[return-value]


def _good_code(qualities: list[Column]) -> int:
    """OPC's 192 if it occurs. Otherwise most values are good, be that zero or not zero."""
    if any(column.share("good") for column in qualities):
        return OPC_GOOD
    raised = sum(column.survey.counts["nonzero"][column.place] for column in qualities)
    return int(2 * raised > sum(column.survey.rows for column in qualities))
