"""Delimited text as a sheet. pandas parses it, a block of rows at a time."""

import csv
import io
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import islice
from pathlib import Path
from statistics import median_low

import pandas as pd

from swingwatch.phasor.readers.header import HEAD_ROWS, Sheet, first_data_row, is_split_stamp
from swingwatch.phasor.readers.source import BadFile, NoRecording, block_rows, open_binary, read_as
from swingwatch.phasor.readers.thousands import decimal_mark

MAX_LINE_CHARACTERS = 8 << 20
DELIMITERS = "\t;|, "  # commas come late, as they may be decimal ones
MISSING_MARKS = ["", "-", "--", "?", "NA", "N/A", "#N/A", "NaN", "nan", "null", "NULL", "None"]
_SINGLE_QUOTED = re.compile(r"(?<![^\t;|, ])'([^'\"]*)'(?![^\t;|, ])")


def read_rows(path: Path, most: int) -> tuple[list[list[str]], str]:
    """The first lines' cells, and the delimiter."""
    with _opened(path) as file:
        lines = [line.strip(" \n\x1a") for line in islice(iter(partial(_line, file), ""), most)]
    if any("\0" in line for line in lines):
        raise NoRecording("it is not UTF-8 text; if it is a table, save it as CSV UTF-8")
    filled = list(filter(None, lines))[-HEAD_ROWS // 2 :]
    found = Counter(mark for line in filled for mark in DELIMITERS if mark in line)
    delimiter = next((mark for mark in DELIMITERS if 2 * found[mark] > len(filled)), ",")
    quoted = (_SINGLE_QUOTED.sub(r'"\1"', line.removeprefix("# ")) + "\n" for line in lines)
    reader = csv.reader(quoted, delimiter=delimiter, skipinitialspace=True)
    rows: list[list[str]] = []
    with read_as("a table"):
        for row in reader:  # a quoted cell may take several lines
            rows.append([" ".join(cell.split()) for cell in row])
            rows += [[]] * (reader.line_num - len(rows))
    return rows, delimiter


def csv_sheets(path: Path) -> dict[str, Sheet]:
    rows, delimiter = read_rows(path, HEAD_ROWS)
    start = first_data_row(rows)
    above, first = list(filter(any, rows[:start])), list(filter(any, rows[start:]))
    if delimiter == " " and above and is_split_stamp(first[0]) and len(above[-1]) < len(first[0]):
        above[-1].insert(0, "date")
    filled = median_low(len(row) - (not row[-1]) for row in first)
    named = max(map(len, above)) if above and len(above[-1]) > 1 else filled
    lacks_cells = delimiter == " " and above and filled < len(above[-1])
    if filled > named or (lacks_cells and not _ends_early(path, rows, start, filled)):
        advice = "give each column a name, and quote any that holds the separator"
        if delimiter == "," and not any("." in cell for cell in first[0][1:]):
            advice = "decimal commas need semicolons between the columns"
        raise BadFile(f"line {start + 1} has {filled} values under a header of {named}; {advice}")
    width = max(filled, len(above[-1]) if above else 0)
    has_comma = re.search(r"\d,\d", first[-1][-1] + first[0][-1])
    decimal = (
        "."
        if delimiter == ","
        else decimal_mark(c for row in first for c in row[:256]) or ("," if has_comma else ".")
    )
    above, first = ([(row + [""] * width)[:width] for row in part] for part in (above, first))
    return {"": Sheet(above, first, partial(_frames, path, start, width, delimiter, decimal))}


def _ends_early(path: Path, rows: list[list[str]], start: int, filled: int) -> bool:
    """Whether columns are lined up with spaces, and the rows end before their last headings begin.

    Those columns are then empty. Otherwise a heading may hold a space, or any cell may be missing.
    """
    with _opened(path) as file:
        lines = [line.rstrip() for line in islice(iter(partial(_line, file), ""), len(rows))]
    header = lines[max(at for at in range(start) if any(rows[at]))]
    words = list(re.finditer(r"\S+", header))
    ends = [len(line) for line, row in zip(lines, rows, strict=False) if len(row) == filled]
    is_lined_up = len(re.split(" {2,}", header.strip())) == len(words) > filled
    return is_lined_up and median_low(ends) <= words[filled].start()


def _frames(
    path: Path, line: int, width: int, delimiter: str, decimal: str, texts: Sequence[int]
) -> Iterator[pd.DataFrame]:
    """Each has one column more than the header, which shows the rows whose cells have shifted."""
    header = delimiter.join(map(str, range(width + 1)))
    with _opened(path) as file:
        lines = islice(iter(partial(_line, file), ""), line, None)
        while text := "".join(islice(lines, block_rows(width))):
            for _ in range(HEAD_ROWS * (text.count('"') % 2)):  # a quoted cell goes on
                if (text := text + next(lines, "")).count('"') % 2 == 0:
                    break
            with read_as(f"a table from line {line + 1} on"):
                frame = pd.read_csv(
                    io.BytesIO(f"{header}\n{text}".encode()),
                    sep=r"\s+" if delimiter == " " else delimiter,
                    decimal=decimal,
                    usecols=range(width + 1),
                    dtype=dict.fromkeys(map(str, texts), object),
                    index_col=False,
                    na_values=MISSING_MARKS,
                    skipinitialspace=True,
                    skip_blank_lines=False,
                    low_memory=False,
                )
            yield frame.set_axis(range(width + 1), axis=1).set_axis(frame.index + line + 1)
            line += text.count("\n")


def _opened(path: Path) -> io.TextIOWrapper:
    """A byte that is not UTF-8, as in a name, is kept as its escape."""
    return io.TextIOWrapper(open_binary(path), "utf-8-sig", "backslashreplace")


def _line(file: io.TextIOWrapper) -> str:
    if len(line := file.readline(MAX_LINE_CHARACTERS)) == MAX_LINE_CHARACTERS:
        raise BadFile(f"it has a line longer than {MAX_LINE_CHARACTERS >> 20} MiB")
    return line
