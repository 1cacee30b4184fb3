"""Delimited text as a sheet. pandas parses it, a block of whole rows at a time."""

import csv
import io
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path

import numpy as np
import pandas as pd

from swingwatch.phasor.readers.header import first_data_row
from swingwatch.phasor.readers.sheet import Sheet
from swingwatch.phasor.readers.source import MAX_FILE_BYTES, TOO_LARGE, BadFile, open_binary

MAX_LINE_CHARACTERS = 8 << 20
HEAD_LINES = 100
BLOCK_ROWS = 200  # pandas has a cost for each column of each block
BLOCK_CHARACTERS = 2 << 20, 32 << 20
WIDE = 1000  # columns, above which numpy reads plain numbers three times as fast
MISSING_MARKS = ["", "-", "--", "?", "NA", "N/A", "#N/A", "NaN", "nan", "null", "NULL", "None"]


def read_rows(path: Path, most: int) -> tuple[list[list[str]], str]:
    """The first lines' cells, and the delimiter. Commas come late, as they may be decimal ones."""
    with _opened(path) as file:
        lines = [line.strip(" \n\x1a") for line in islice(iter(partial(_line, file), ""), most)]
    if any("\0" in line for line in lines):
        raise BadFile("it is not UTF-8 text; if it is a table, save it as CSV UTF-8")
    filled = [line for line in lines[-HEAD_LINES // 2 :] if line] or [
        line for line in lines if line
    ]
    found = Counter(mark for line in filled for mark in "\t;|, " if mark in line)
    delimiter = next((mark for mark in "\t;|, " if 2 * found[mark] > len(filled)), ",")
    reader = csv.reader((f"{line}\n" for line in lines), delimiter=delimiter, skipinitialspace=True)
    rows: list[list[str]] = []
    try:
        for row in reader:  # a quoted cell may take several lines
            rows += [
                [" ".join(cell.split()) for cell in row],
                *[[]] * (reader.line_num - len(rows) - 1),
            ]
    except csv.Error as error:
        raise BadFile(f"{error}; is it a table?") from None
    return rows, delimiter


def csv_sheets(path: Path) -> dict[str, Sheet]:
    rows, delimiter = read_rows(path, HEAD_LINES)
    start = first_data_row(rows)
    above, first = [row for row in rows[:start] if any(row)], [r for r in rows[start:] if any(r)]
    filled = max(len(row) - (not row[-1]) for row in first[:8])
    named = max(map(len, above), default=0)
    if 1 < named < filled and len(above[-1]) > 1:
        if delimiter != " " or filled > named + 1:
            raise BadFile(
                f"line {start + 1} has {filled} values under a header of {named}; decimal commas"
                " need semicolons between the columns"
            )
        above[-1].insert(0, "date")  # the space in each stamp has split it in two
    width = max(filled, len(above[-1]) if above else 0)
    decimal = "," if delimiter != "," and re.search(r"\d,\d", first[-1][-1] + first[0][-1]) else "."
    above, first = ([(row + [""] * width)[:width] for row in part] for part in (above, first))
    return {"": Sheet(above, first, partial(_frames, path, start, width, delimiter, decimal))}


def _frames(
    path: Path, line: int, width: int, delimiter: str, decimal: str
) -> Iterator[pd.DataFrame]:
    with _opened(path) as file:
        for _ in range(line):
            _line(file)
        size, total = BLOCK_CHARACTERS[0], 0
        while text := file.read(size) + _line(file):
            while text.count('"') % 2 and len(text) < 2 * size and (more := file.read(size // 8)):
                text += more + _line(file)
            if (total := total + len(text)) > MAX_FILE_BYTES:
                raise BadFile(TOO_LARGE)
            try:
                frame = _parsed(text, width, delimiter, decimal)
            except (pd.errors.ParserError, OverflowError):
                raise BadFile(f"a quote after line {line} is left open") from None
            frame.index += line + 1
            line += text.count("\n")
            size = max(min(BLOCK_ROWS * len(text) // max(len(frame), 1), BLOCK_CHARACTERS[1]), size)
            yield frame


def _parsed(text: str, width: int, delimiter: str, decimal: str) -> pd.DataFrame:
    """pandas gives one column more than the header has, which shows rows whose cells shifted."""
    if width > WIDE:
        with suppress(ValueError, IndexError):  # a cell that is blank, or no plain number
            times, _, rest = zip(
                *(row.partition(delimiter) for row in text.splitlines()), strict=True
            )
            values = np.loadtxt(rest, delimiter=delimiter, comments=None, ndmin=2)
            frame = pd.DataFrame(values, columns=range(1, width))
            frame.insert(0, 0, [time.strip(' "') for time in times])
            return frame
    return pd.read_csv(
        io.BytesIO(f"{delimiter.join(map(str, range(width + 1)))}\n{text}".encode()),
        sep=r"\s+" if delimiter == " " else delimiter,
        decimal=decimal,
        usecols=range(width + 1),
        index_col=False,
        na_values=MISSING_MARKS,
        skipinitialspace=True,
        skip_blank_lines=False,
        low_memory=False,
    ).rename(columns=int)


def _opened(path: Path) -> io.TextIOWrapper:
    """A byte that is not UTF-8, as in a name, is kept as its escape."""
    return io.TextIOWrapper(open_binary(path), "utf-8-sig", "backslashreplace")


def _line(file: io.TextIOWrapper) -> str:
    if len(line := file.readline(MAX_LINE_CHARACTERS)) == MAX_LINE_CHARACTERS:
        raise BadFile(f"it has a line longer than {MAX_LINE_CHARACTERS >> 20} MiB")
    return line
