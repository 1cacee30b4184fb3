"""CSV recordings: a time column, then one terminal's channels or many stations'."""

import logging
import math
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor, Future
from itertools import dropwhile, islice, tee
from pathlib import Path

from swingwatch.arrays import Floats
from swingwatch.phasor.readers.columns import useful_columns
from swingwatch.phasor.readers.csv_cells import CellReader, RowNotes
from swingwatch.phasor.readers.csv_header import Header, is_value, read_header
from swingwatch.phasor.readers.csv_text import HEAD_LINES, Text, open_texts, split_rows
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.source import BadFile, Source, plain_name, shown
from swingwatch.phasor.readers.stamps import TimeColumn
from swingwatch.phasor.readers.table import Table, rows_in_chunk
from swingwatch.phasor.readers.timeline import TOLERATED_SHARE

TOLERATED_ROWS = 5  # such as a footer
BYTES_WORTH_A_POOL = 8 << 20
CHUNKS_AHEAD = 16

Cells = tuple[list[RowNotes], Floats]

log = logging.getLogger(__name__)


def read_csv(path: Path, scratch: Scratch, pool: Executor | None = None) -> list[Source]:
    with open_texts(path) as (texts, delimiter):
        texts, again = tee(texts)
        head = list(islice(split_rows(again, delimiter), HEAD_LINES))
        del again  # or it would hold every later row
        header = read_header(head)
        labels = useful_columns(header.labels)
        quantities: list[str | None] = [header.labels[column].quantity for column in labels]
        reader = CellReader(delimiter, header.width, header.time_columns, list(labels), quantities)
        data = head[header.data_from :]
        body = _Body(path.name, header, [reader.time_cell(cells) for _, cells in data])
        stretches = _stretches(dropwhile(lambda text: text[0] < data[0][0], texts), header.width)
        if pool and path.stat().st_size > BYTES_WORTH_A_POOL:
            chunks = body.chunks(_read_ahead(reader, stretches, pool))
        else:
            chunks = body.chunks(map(reader.read, stretches))
        return [Table(path.name, plain_name(path).stem, list(labels.values()), chunks, scratch)]


def _stretches(texts: Iterator[Text], width: int) -> Iterator[list[Text]]:
    while stretch := list(islice(texts, rows_in_chunk(width))):
        yield stretch


def _read_ahead(
    reader: CellReader, stretches: Iterable[list[Text]], pool: Executor
) -> Iterator[Cells]:
    """`pool.map` would take in the whole file at once."""
    ahead: deque[Future[Cells]] = deque()
    for stretch in stretches:
        ahead.append(pool.submit(reader.read, stretch))
        if len(ahead) == CHUNKS_AHEAD:
            yield ahead.popleft().result()
    while ahead:
        yield ahead.popleft().result()


class _Tally:
    """A kind of flaw: a few are left out with a warning, and many refuse the file."""

    def __init__(self, what: str) -> None:
        self._what = what
        self._count = 0
        self._first = ""

    def add(self, line: int, description: str, count: int = 1) -> None:
        self._count += count
        self._first = self._first or f"line {line} {description}"

    def refuse_above(self, tolerated: float) -> None:
        if self._count > tolerated:
            raise BadFile(f"{self._first} ({self._count} {self._what} are like it)")

    def warn(self, name: str) -> None:
        if self._count:
            log.warning("%s: left out %d %s; %s", name, self._count, self._what, self._first)


class _Body:
    def __init__(self, name: str, header: Header, first_times: list[str]) -> None:
        self._name = name
        self._header = header
        self._bad_rows, self._bad_cells = _Tally("rows"), _Tally("values")
        self._times = TimeColumn(name, header.time_heading, list(filter(is_value, first_times)))

    def chunks(self, stretches: Iterable[Cells]) -> Iterator[tuple[Floats, Floats]]:
        total = 0
        for notes, values in stretches:
            total += len(notes)
            times_s = self._times.seconds([row.time_cell for row in notes])
            good = [self._is_good(*row) for row in zip(notes, times_s.tolist(), strict=True)]
            self._bad_rows.refuse_above(max(TOLERATED_SHARE * total, TOLERATED_ROWS))
            self._bad_cells.refuse_above(total * len(values) / 2)
            if any(good):
                yield (times_s, values) if all(good) else (times_s[good], values[:, good])
        self._bad_rows.warn(self._name)
        self._bad_cells.warn(self._name)

    def _is_good(self, row: RowNotes, time_s: float) -> bool:
        if math.isnan(time_s):
            self._bad_rows.add(row.line, f"has {shown(row.time_cell)} for its time")
            return False
        if row.wrong_width is not None:
            self._bad_rows.add(row.line, f"has {row.wrong_width} values, not {self._header.width}")
            return False
        if row.bad_cells:
            column, cell = row.first_bad_cell
            name = self._header.labels[column].name
            self._bad_cells.add(row.line, f"has {shown(cell)} for {shown(name)}", row.bad_cells)
        return True
