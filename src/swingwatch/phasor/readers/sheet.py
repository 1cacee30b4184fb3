"""Rows and columns of any origin, a stretch at a time, as a source."""

import logging
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, replace

import numpy as np
import pandas as pd

from swingwatch.arrays import Flags, Floats
from swingwatch.phasor.readers.columns import BAD_FLAG, unused, useful_columns
from swingwatch.phasor.readers.header import Block, Rows, read_layout, tagged
from swingwatch.phasor.readers.labels import FLAGS, Label
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.source import BadFile, Hints, folded, shown
from swingwatch.phasor.readers.stamps import OtherDateOrder, TimeColumn, numbers
from swingwatch.phasor.readers.table import Table
from swingwatch.phasor.readers.timeline import TOLERATED_SHARE

TOLERATED_ROWS = 10  # such as a footer
GOOD_WORDS = r"(?i)\s*(?:good.*|ok|normal|valid|nan)?\s*"

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Sheet:
    above: Rows  # the header, and any titles
    first: Rows  # the first rows of data, as text
    frames: Callable[[], Iterator[pd.DataFrame]]  # columns count from 0, and rows by line


def read_sheet(name: str, station: str, sheet: Sheet, scratch: Scratch, hints: Hints) -> Table:
    try:
        return _SheetReader(name, sheet, scratch, hints).table(station)
    except OtherDateOrder as order:
        return read_sheet(name, station, sheet, scratch, replace(hints, day_first=order.day_first))


class _SheetReader:
    def __init__(self, name: str, sheet: Sheet, scratch: Scratch, hints: Hints) -> None:
        self._name, self._sheet, self._rate = name, sheet, hints.rate
        self._layout = read_layout(sheet.above, sheet.first, needs_time=not hints.rate)
        self._table = Table(name, scratch, hints)
        first, blocks = (
            pd.DataFrame(np.array(sheet.first, object), dtype=object),
            self._layout.blocks,
        )
        every = {column: label for block in blocks for column, label in block.labels.items()}
        useful = useful_columns(every)
        self._notes = unused(label for column, label in every.items() if column not in useful)
        blocks = [
            replace(b, labels={c: useful[c] for c in b.labels if c in useful}) for b in blocks
        ]
        self._blocks: list[tuple[Block, TimeColumn | None]] = []
        for block in blocks:
            if hints.rate and not _is_usable_time(block, first):
                self._blocks.append((block, None))
            elif not block.time_columns:
                raise BadFile("no column holds times: name one 'time', or give --rate")
            else:
                times = TimeColumn(block.time_heading, _time_cells(block, first), hints)
                self._blocks.append((block, times))
        self._rows: dict[tuple[int, str], int] = {}
        self._flaws = {"rows": (0, ""), "values": (0, "")}  # how many, and the first

    def table(self, station: str) -> Table:
        total = 0
        for frame in self._sheet.frames():
            if (beyond := len(self._sheet.first[0])) in frame and frame[beyond].notna().any():
                self._note("rows", frame[beyond].notna().to_numpy(), frame[beyond], "no column")
                frame = frame.where(frame[beyond].isna(), axis=0)
            for number, (block, times) in enumerate(self._blocks):
                total += self._add(number, block, times, frame) if block.labels else 0
        bad_rows, where = self._flaws["rows"]
        if bad_rows > max(TOLERATED_SHARE * total, TOLERATED_ROWS):
            raise BadFile(f"{where} ({bad_rows} rows are like it)")
        bad_values, where = self._flaws["values"]
        if 2 * bad_values > total * max(len(block.labels) for block, _ in self._blocks):
            raise BadFile(f"{where} ({bad_values} values are like it)")
        for what, (count, where) in self._flaws.items():
            if count:
                log.warning("%s: left out %d %s; %s", self._name, count, what, where)
        doubts = {doubt: 0 for _, times in self._blocks if times for doubt in times.doubts()}
        table = self._table.finish(station, [*self._notes, *doubts])
        if len(self._rows) == 1 and all(tag.isdigit() for _, tag in self._rows):
            # One terminal's own file names it better than a column with its number does.
            table.sensors = [
                replace(s, station=station, terminals=("",) * len(s.terminals))
                for s in table.sensors
            ]
        return table

    def _add(self, number: int, block: Block, times: TimeColumn | None, frame: pd.DataFrame) -> int:
        values = self._values(block.labels, frame)
        if times:
            cells = _time_cells(block, frame)
            readings = times.readings(cells)
            kept = np.isfinite(readings[0])
            self._note("rows", ~kept & np.isfinite(values).any(axis=0), cells, "its time")
        else:
            kept = frame[list(block.labels)].notna().any(axis=1).to_numpy()
            kept = kept | frame[block.time_columns].notna().any(axis=1).to_numpy()
            kept = np.maximum.accumulate(kept[::-1])[::-1]  # a blank row inside is a sample
        groups = {"": np.arange(len(frame))}
        if tags := self._layout.tag_columns:
            groups = frame.groupby(tags, sort=False).indices
            self._note(
                "rows", kept & frame[tags].isna().any(axis=1).to_numpy(), frame[tags[0]], "its tag"
            )
        for tag, rows in groups.items():
            key, rows = (number, folded(_tag_text(tag))), rows[kept[rows]]
            if not len(rows):
                continue
            done = self._rows.get(key, 0)
            self._rows[key] = done + len(rows)
            if not done:
                column = self._layout.unit_column
                unit = "" if column is None else str(frame[column].iloc[rows[0]])
                labels = block.labels.values()
                self._table.declare(
                    key, [tagged(x, _tag_text(tag), unit) if tags else x for x in labels]
                )
            if times:
                times_s = times.in_sequence(readings[:, rows], key)
            else:
                times_s = np.arange(done, done + len(rows)) / (self._rate or 1)
            self._table.add(key, times_s, values[:, rows])
        return int(kept.sum())

    def _values(self, labels: dict[int, Label], frame: pd.DataFrame) -> Floats:
        """[column, row]. A historian writes words for missing values, such as I/O Timeout."""
        columns = np.array(list(labels))
        is_text = np.array([dtype.kind not in "fiub" for dtype in frame.dtypes])
        # One copy of all that is numeric costs far less than one for each column.
        numeric = frame.copy(deep=False)
        for column in np.flatnonzero(is_text).tolist():
            numeric[column] = np.nan
        values: Floats = numeric.to_numpy(np.float64).T[columns]
        for place in np.flatnonzero(is_text[columns]):
            label, cells = labels[columns[place]], frame[columns[place]]
            values[place] = numbers(cells)
            unread = np.isnan(values[place]) & cells.notna().to_numpy()
            if label.quantity in FLAGS:
                values[place, unread] = _flag_words(cells[unread].astype(str).str.normalize("NFKC"))
            elif label.quantity or not np.isnan(values[place]).all():
                self._note("values", unread, cells, shown(label.name))
        return values

    def _note(self, what: str, flawed: Flags, cells: pd.Series, column: str) -> None:
        if flawed.any():
            count, where = self._flaws[what]
            line, cell = next(iter(cells[flawed].astype(str).fillna("").items()))
            where = where or f"line {line} has {shown(str(cell))} for {column}"
            self._flaws[what] = count + int(flawed.sum()), where


def _flag_words(cells: pd.Series) -> Floats:
    def code(word: str) -> float:
        if word[:2].lower() == "0x" and all(c in "0123456789abcdef" for c in word[2:].lower()):
            return int(word[2:10] or "0", 16)
        return {"true": 1, "false": 0}.get(word.lower(), BAD_FLAG)

    codes = cells.map({word: code(word.strip()) for word in cells.unique()})
    return np.array(codes.where(~cells.str.fullmatch(GOOD_WORDS)), np.float64)


def _time_cells(block: Block, frame: pd.DataFrame) -> pd.Series:
    *date, time = (frame[column] for column in block.time_columns)
    return date[0].astype(str).str.split().str[0] + " " + time.astype(str) if date else time


def _is_usable_time(block: Block, first: pd.DataFrame) -> bool:
    """With --rate, only stamps with a date and seconds are heeded."""
    if not block.time_columns:
        return False
    cells = _time_cells(block, first)
    return bool(cells.str.contains(r"\d:\d\d:\d\d").any() or (numbers(cells) > 1e8).any())


def _tag_text(tag: Hashable) -> str:
    parts = tag if isinstance(tag, tuple) else (tag,)
    return ":".join(str(part).strip().removesuffix(".0") for part in parts)
