"""Rows and columns of any origin, read once into the scratch file, as sources."""

import logging
from collections import Counter, defaultdict
from collections.abc import Hashable, Sequence
from itertools import chain

import numpy as np
import pandas as pd

from swingwatch.arrays import UNIX_TIMES_S, Flags, Floats, Ints
from swingwatch.phasor.names import folded, shown
from swingwatch.phasor.readers.clocks import joined_stamps
from swingwatch.phasor.readers.fillers import NINES
from swingwatch.phasor.readers.flags import flag_values
from swingwatch.phasor.readers.header import (
    HEAD_ROWS,
    Block,
    Rows,
    Sheet,
    is_value,
    level_of,
    read_layout,
    tagged,
)
from swingwatch.phasor.readers.labels import MAINS, MIXED_BAND_HZ, is_near
from swingwatch.phasor.readers.scratch import Matrix, Scratch
from swingwatch.phasor.readers.source import (
    DECIMALS,
    MAX_SENSORS,
    BadFile,
    Hints,
    NoRecording,
    SensorSource,
)
from swingwatch.phasor.readers.stamps import (
    HOUR_S,
    MINUTES_AND_SECONDS,
    TimeColumn,
    numbers,
    over_minutes,
)
from swingwatch.phasor.readers.survey import Column, columns_in
from swingwatch.phasor.readers.table import tables
from swingwatch.phasor.readers.thousands import (
    MOST,
    decimal_mark,
    thousands_mark,
    without_thousands,
)
from swingwatch.phasor.readers.timeline import (
    TOLERATED_ROWS,
    TOLERATED_SHARE,
    Series,
    at_rate,
    dates_at_rate,
    is_falling,
    row_positions,
)

log = logging.getLogger(__name__)


class SheetReader:
    def __init__(self, name: str, sheet: Sheet, hints: Hints, quantity: str = "") -> None:
        """`quantity` is that of every column of numbers, whatever its heading may suggest."""
        self._name, self._sheet, self._hints = name, sheet, hints
        self._layout = layout = read_layout(sheet, hints.rate, hints.time)
        self._labels, self._notes = layout.labels, list[str]()
        cells = list(zip(*sheet.first, strict=True))
        levels = {column: level_of(cells[column]) for column in self._labels}
        said = {c: hints.signal_map.says(label.name) for c, label in self._labels.items()}
        self._quantities = {c: said[c].quantity or own.quantity for c, own in self._labels.items()}
        if quantity:
            self._quantities |= {c: quantity for c in self._labels if any(map(is_value, cells[c]))}
        self._flags = {
            column: said[column].good
            for column, quantity in self._quantities.items()
            if quantity == "flag" and not is_near(levels[column], MIXED_BAND_HZ)
        }
        is_labelled = any(quantity in MAINS for quantity in self._quantities.values())
        near_hz = sum(is_near(levels[c]) for c, own in self._quantities.items() if own != "unused")
        is_list = not is_labelled and _lists_names(sheet.first)
        # A list of stations has one such column, its latitudes, whatever rate is given.
        if not layout.blocks[0].time_columns and (not hints.rate or (is_list and near_hz <= 1)):
            may_be_one = is_labelled or (near_hz and not is_list)
            refusal = BadFile if may_be_one and len(sheet.first) > HEAD_ROWS / 2 else NoRecording
            raise refusal("no column holds times: name one 'time', or give --rate")
        self._places = {column: place for place, column in enumerate(self._labels)}
        first = pd.DataFrame(np.array(sheet.first, object), dtype=object)
        self._blocks = {
            block: _time_column(block, first, hints)
            for block in layout.blocks
            if self._labels.keys() & set(block.columns)
        }
        frequencies = (c for c, quantity in self._quantities.items() if quantity == "frequency")
        decimal = DECIMALS.get(hints.decimal or "") or (
            decimal_mark(chain(*cells[:256]))
            or decimal_mark(chain(*(cells[column] for column in frequencies)), are_fractions=True)
        )
        self._thousands = {
            column: thousands_mark(
                self._labels[column], cells[column], decimal, bool(hints.decimal)
            )
            for column, quantity in self._quantities.items()
            if quantity in MOST or (layout.tag_columns and not quantity)
        }
        self._tags: dict[str, tuple[str, str]] = {}  # its first spelling, and its unit
        self._flaws = Counter[str]()
        self._examples: dict[str, str] = {}

    @property
    def time_columns(self) -> list[TimeColumn]:
        return [*filter(None, self._blocks.values())]

    def sources(self, station: str, scratch: Scratch) -> list[SensorSource]:
        columns = self.columns(scratch)
        doubts = (doubt for times in self.time_columns for doubt in times.doubts)
        zones = {zone for times in self.time_columns for zone in times.zones}
        notes = list(dict.fromkeys([*self._notes, *doubts]))
        sources = tables(self._name, station, columns, self._hints, notes, zones)
        for source in sources:
            source.other_order = max(t.other_order if t else ("", 0) for t in self._blocks.values())
        return sources

    def columns(self, scratch: Scratch) -> list[Column]:
        offset, count = scratch.size, 0
        # For each time column and tag, in pieces: the rows' numbers, over their times' readings.
        found: dict[tuple[Block, str], list[Floats]] = defaultdict(list)
        # A parser would take 1.200 for a fraction.
        top = self._sheet.first[0]
        with_points = [
            c for c, (mark, _) in self._thousands.items() if mark == "." and "," not in top[c]
        ]
        for frame in self._sheet.frames([*self._flags, *with_points]):
            self._check_headers(frame)
            if (beyond := len(self._sheet.first[0])) in frame and frame[beyond].notna().any():
                self._note("rows", frame[beyond].notna().to_numpy(), frame[beyond], "no column")
                frame = frame.where(frame[beyond].isna(), axis=0)
            scratch.write((values := self._values(frame)).tobytes())
            rows, groups = (
                np.arange(count, count := count + len(frame)),
                self._groups(frame, values),
            )
            for block in self._blocks:
                readings = np.vstack([rows, self._readings(block, frame, values)])
                for tag, own in groups:
                    if len(own := own[np.isfinite(readings[1, own])]):
                        found[block, tag].append(readings[:, own])
        self._check_flaws(count)
        matrix, columns = Matrix(scratch, offset, (count, len(self._labels))), []
        for block, tag in sorted(found, key=lambda key: key[0].columns[0]):
            columns += self._columns(block, tag, matrix, np.hstack(found.pop((block, tag))))
        return columns

    def _columns(self, block: Block, tag: str, matrix: Matrix, readings: Floats) -> list[Column]:
        readings = readings[:, readings[0].argsort()]  # a tag may have had two spellings
        rows, rate = readings[0].astype(np.int64), self._hints.rate or 1
        if times := self._blocks[block]:
            times_s = times.seconds(readings[1:])
            if block.counts_rows:
                times_s = row_positions(times_s) / rate
            elif self._hints.rate and (times.is_day_number or times_s[0] < UNIX_TIMES_S.start):
                times_s = at_rate(over_minutes(times_s), rate)
            elif self._hints.rate:
                times_s = dates_at_rate(times_s, rate)
            elif not times.is_text:
                times_s = over_minutes(times_s)
        elif block.has_minutes:
            times_s = at_rate(np.unwrap(readings[1], period=HOUR_S), rate)
            times_s = times_s - min(times_s[0], times_s[-1])
        else:  # a blank row is a sample too, unless it belongs to another tag
            times_s = (np.arange(len(rows)) if tag else rows) / rate
            if is_falling(np.unwrap(readings[1][readings[1] >= 0], period=60)):
                times_s = times_s[-1] - times_s
        if times_s[0] > times_s[-1] and is_falling(times_s):
            self._notes.append("the rows are taken as newest first")
        labels = {self._places[c]: self._labels[c] for c in block.columns if c in self._labels}
        # One terminal's own file names it better than a column with its number does.
        if len(self._tags) > 1 or (tag and not tag.isdigit()):
            labels = {place: tagged(label, *self._tags[tag]) for place, label in labels.items()}
        columns = columns_in(Series.of(matrix, rows, times_s), labels)
        doubts = {self._places[c]: doubt for c, (_, doubt) in self._thousands.items()}
        for column in columns:
            column.marks = doubts.get(column.place, "")
        return columns

    def _check_headers(self, frame: pd.DataFrame) -> None:
        """Exports that were joined end to end must have the same columns."""
        for head in self._sheet.above if frame[0].dtype.kind == "O" else ():
            if head[0] and any(head[c] == label.name for c, label in self._labels.items()):
                for line, row in frame[frame[0].isin([head[0], f"\ufeff{head[0]}"])].iterrows():
                    cells = {c: row[c] for c in self._labels if isinstance(row[c], str)}
                    if all(_differing(cells, other) for other in self._sheet.above):
                        column = _differing(cells, head)[0]
                        raise BadFile(
                            f"line {line} is a header with {shown(cells[column])} in place of"
                            f" {shown(head[column])}: give each export as a file of its own"
                        )

    def _values(self, frame: pd.DataFrame) -> Floats:
        """[row, column]. A historian writes words for missing values, such as I/O Timeout."""
        texts = [c for c, dtype in enumerate(frame.dtypes) if dtype.kind not in "fiub"]
        # One copy of all that is numeric costs far less than one for each column.
        numeric = frame.copy(deep=False)
        for column in texts:
            numeric[column] = np.nan
        values: Floats = numeric.to_numpy(np.float64)[:, list(self._labels)]
        for column, good in self._flags.items():
            label = self._labels[column]
            values[:, self._places[column]] = flag_values(
                frame[column], label.type or label.stem, good
            )
        for column in (self._labels.keys() & texts).difference(self._flags):
            label, cells, own = self._labels[column], frame[column], values[:, self._places[column]]
            if self._quantities[column] != "unused" or label.by_name_only:
                own[:] = numbers(without_thousands(cells, self._thousands.get(column, [""])[0]))
            if self._quantities[column] not in ("", "unused") or not np.isnan(own).all():
                self._note(
                    "values", np.isnan(own) & cells.notna().to_numpy(), cells, shown(label.name)
                )
        for place in np.flatnonzero((is_filler := np.isin(values, NINES)).any(axis=0)):
            column = list(self._labels)[place]
            if self._quantities[column] not in ("flag", "unused"):
                name = shown(self._labels[column].name)
                self._note("fillers", is_filler[:, place], frame[column], name)
                values[is_filler[:, place], place] = np.nan
        return np.where(np.abs(values) > 1e30, np.nan, values)

    def _readings(self, block: Block, frame: pd.DataFrame, values: Floats) -> Floats:
        used = (c for c in block.columns if c in self._places and self._quantities[c] != "unused")
        places = [self._places[column] for column in used] or slice(None)
        has_values = np.isfinite(values[:, places]).any(axis=1)
        if not (times := self._blocks[block]) and not block.has_minutes:
            minutes = _minutes(frame[block.time_columns[-1]]) if block.time_columns else 0
            return np.where(has_values | bool(self._layout.tag_columns), minutes, np.nan)[None]
        cells = _time_cells(block, frame)
        readings = times.readings(cells) if times else _into_the_hour_s(cells)[None]
        self._note("rows", np.isnan(readings[0]) & has_values, cells, "its time")
        return readings

    def _groups(self, frame: pd.DataFrame, values: Floats) -> list[tuple[str, Ints]]:
        """The rows of each tag."""
        if not (columns := self._layout.tag_columns):
            return [("", np.arange(len(frame)))]
        is_untagged, units = frame[columns].isna().any(axis=1).to_numpy(), self._layout.unit_column
        self._note(
            "rows", is_untagged & np.isfinite(values).any(axis=1), frame[columns[0]], "its tag"
        )
        groups = []
        for cells, rows in frame.groupby(columns, sort=False).indices.items():
            if not is_untagged[rows[0]]:
                tag, unit = (
                    _tag_text(cells),
                    "" if units is None else str(frame[units].iloc[rows[0]]),
                )
                self._tags.setdefault(folded(tag), (tag, unit))
                groups.append((folded(tag), rows))
        if len(self._tags) > MAX_SENSORS:
            raise BadFile(f"it has more than {MAX_SENSORS} tags")
        return groups

    def _note(self, what: str, flawed: Flags, cells: pd.Series, column: str) -> None:
        if flawed.any():
            line, cell = next(iter(cells[flawed].astype(str).fillna("").items()))
            self._examples.setdefault(what, f"line {line} has {shown(str(cell))} for {column}")
            self._flaws[what] += int(flawed.sum())

    def _check_flaws(self, rows: int) -> None:
        most_rows = max(TOLERATED_SHARE * rows * len(self._blocks), TOLERATED_ROWS)
        most = {
            "rows": most_rows,
            "values": rows * sum(q != "unused" for q in self._quantities.values()) / 2,
        }
        for what, count in self._flaws.items():
            if count > most.get(what, count):
                raise BadFile(f"{self._examples[what]} ({count} {what} are like it)")
            log.warning("%s: left out %d %s; %s", self._name, count, what, self._examples[what])


def _differing(cells: dict[int, str], head: Sequence[str]) -> list[int]:
    """The columns of a repeated header that have changed. Its cells still have single quotes."""
    return [
        column
        for column, cell in cells.items()
        if folded(cell.strip(" '")) != folded(head[column].strip(" '"))
    ]


def _lists_names(rows: Rows) -> bool:
    """Whether each row has a name of its own, as in a list of stations."""
    columns = zip(*rows, strict=True)
    return any(len({c for c in cells if c[:1].isalpha()}) > 0.9 * len(rows) for cells in columns)


def _minutes(cells: pd.Series) -> Floats:
    """Of stamps without seconds, which show only the order of the rows. -1 where there is none."""
    return np.nan_to_num(numbers(cells.astype(str).str.extract(r":(\d\d)")[0]), nan=-1)


def _into_the_hour_s(cells: pd.Series) -> Floats:
    parts = cells.astype(str).str.partition(":")
    return 60 * numbers(parts[0]) + numbers(parts[2])


def _time_cells(block: Block, frame: pd.DataFrame) -> pd.Series:
    if block.parts:
        return joined_stamps(block.parts, frame)
    *date, time = (frame[column] for column in block.time_columns)
    return date[0].astype(str).str.split().str[0] + " " + time.astype(str) if date else time


def _time_column(block: Block, first: pd.DataFrame, hints: Hints) -> TimeColumn | None:
    """Stamps that lack their hours or seconds need --rate. Any others are always read."""
    if block.time_columns:
        cells = _time_cells(block, first)
        is_cut = cells.str.contains(r"\d:\d\d").any() > cells.str.contains(r"\d:\d\d:\d\d").any()
        if not (is_cut and hints.rate):
            return TimeColumn(block.time_heading, cells, hints)
        block.has_minutes = bool(cells.str.match(MINUTES_AND_SECONDS).any())
    return None


def _tag_text(cells: Hashable) -> str:
    parts = cells if isinstance(cells, tuple) else (cells,)
    return ":".join(str(part).strip().removesuffix(".0") for part in parts)
