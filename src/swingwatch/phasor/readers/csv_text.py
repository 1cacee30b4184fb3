"""The rows of a delimited text file, whichever delimiter it uses."""

import csv
import io
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, islice
from pathlib import Path

from swingwatch.phasor.readers.source import MAX_FILE_BYTES, TOO_LARGE, BadFile, open_binary

MAX_LINE_CHARACTERS = 8 << 20
HEAD_LINES = 64

Text = tuple[int, str]  # a row's last line's number, and the row as it is written
Row = tuple[int, list[str]]  # that number, and its cells


def read_rows(path: Path) -> Iterator[Row]:
    with open_texts(path) as (texts, delimiter):
        yield from split_rows(texts, delimiter)


@contextmanager
def open_texts(path: Path) -> Iterator[tuple[Iterator[Text], str]]:
    """With the delimiter. A byte that is not UTF-8, as in a name, is kept as its escape."""
    with io.TextIOWrapper(open_binary(path), "utf-8-sig", "backslashreplace") as file:
        lines = _bounded_lines(file)
        head = list(islice(lines, HEAD_LINES))
        if any("\0" in line for line in head):
            raise BadFile("it is not UTF-8 text; if it is a table, save it as CSV UTF-8")
        delimiter = _delimiter(head)
        trimmed = (line.strip(" \n\x1a") for line in chain(head, lines))
        yield _whole_rows(enumerate(trimmed, 1), delimiter), delimiter


def split_rows(texts: Iterable[Text], delimiter: str) -> Iterator[Row]:
    """Skips empty rows."""
    for line, text in texts:
        if any(cells := _cells([text], delimiter, line)):
            yield line, cells


def _whole_rows(lines: Iterator[Text], delimiter: str) -> Iterator[Text]:
    """Only a quote can carry a row on to further lines, so other rows need no splitting here."""
    for line, text in lines:
        taken = [text]
        if '"' in text:
            _cells(chain([text], _noting(lines, taken)), delimiter, line)
        yield line + len(taken) - 1, "".join(taken)


def _noting(lines: Iterator[Text], taken: list[str]) -> Iterator[str]:
    for _, text in lines:
        taken.append(text)
        yield text


def _cells(lines: Iterable[str], delimiter: str, line: int) -> list[str]:
    try:
        return next(csv.reader(lines, delimiter=delimiter, skipinitialspace=True))
    except csv.Error as error:
        raise BadFile(f"line {line}: {error}; is a quote left open?") from None


def _bounded_lines(file: io.TextIOBase) -> Iterator[str]:
    total = 0
    while line := file.readline(MAX_LINE_CHARACTERS):
        total += len(line)
        if len(line) == MAX_LINE_CHARACTERS:
            raise BadFile(f"it has a line longer than {MAX_LINE_CHARACTERS >> 20} MiB")
        if total > MAX_FILE_BYTES:
            raise BadFile(TOO_LARGE)
        yield line


def _delimiter(head: list[str]) -> str:
    """Commas come late, because they may be decimal ones."""
    lines = [line.strip() for line in head if line.strip()]
    found = Counter(mark for line in lines for mark in "\t;|, " if mark in line)
    return next((mark for mark in "\t;|, " if 2 * found[mark] > len(lines)), ",")
