"""Turns a stretch of a CSV file's rows into numbers. It keeps no state, so any process can."""

import re
from contextlib import suppress
from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.phasor.readers.csv_header import MISSING_MARKS
from swingwatch.phasor.readers.csv_text import Text, split_rows
from swingwatch.phasor.readers.stamps import number

_HEX = re.compile(r"0x[0-9a-f]{1,4}", re.IGNORECASE)
_DIGIT = re.compile(r"\d")


@dataclass
class RowNotes:
    """What the reader needs of a row besides its values."""

    line: int
    time_cell: str
    wrong_width: int | None = None
    bad_cells: int = 0
    first_bad_cell: tuple[int, str] = (0, "")  # its column and text


@dataclass(frozen=True)
class CellReader:
    delimiter: str
    width: int
    time_columns: list[int]
    columns: list[int]
    quantities: list[str | None]  # of those columns

    def time_cell(self, cells: list[str]) -> str:
        return " ".join(cells[at].strip() for at in self.time_columns if at < len(cells))

    def read(self, texts: list[Text]) -> tuple[list[RowNotes], Floats]:
        """The values are [column, row]."""
        if all(self._is_plain(text) for _, text in texts):
            with suppress(ValueError):  # a cell that is blank, or is not a plain number
                return self._read_plain(texts)
        return self._read_cell_by_cell(texts)

    def _is_plain(self, text: str) -> bool:
        is_whole = text.count(self.delimiter) == self.width - 1
        return is_whole and '"' not in text and self.delimiter != " "

    def _read_plain(self, texts: list[Text]) -> tuple[list[RowNotes], Floats]:
        """Over twice as fast."""
        rows = [text for _, text in texts]
        values = np.loadtxt(
            rows, delimiter=self.delimiter, comments=None, usecols=self.columns, ndmin=2
        )
        cuts = max(self.time_columns) + 1
        notes = [RowNotes(n, self.time_cell(text.split(self.delimiter, cuts))) for n, text in texts]
        return notes, np.ascontiguousarray(values.T)

    def _read_cell_by_cell(self, texts: list[Text]) -> tuple[list[RowNotes], Floats]:
        notes: list[RowNotes] = []
        values = np.empty((len(texts), len(self.columns)))
        for row, (line, cells) in enumerate(split_rows(texts, self.delimiter)):
            notes.append(RowNotes(line, self.time_cell(cells)))
            if len(cells) <= self.columns[-1] or any(cells[self.width :]):
                notes[row].wrong_width = len(cells)
                continue
            wanted = [cells[column] for column in self.columns]
            try:
                values[row] = wanted
            except ValueError:
                values[row] = [self._value(notes[row], *cell) for cell in enumerate(wanted)]
        return notes, np.ascontiguousarray(values[: len(notes)].T)

    def _value(self, notes: RowNotes, place: int, cell: str) -> float:
        cell, quantity = cell.strip(), self.quantities[place]
        try:
            return number(cell)
        except ValueError:
            if quantity == "status":
                return int(cell, 16) if _HEX.fullmatch(cell) else np.nan
            if cell.lower() not in MISSING_MARKS and (quantity or _DIGIT.search(cell)):
                if not notes.bad_cells:
                    notes.first_bad_cell = self.columns[place], cell
                notes.bad_cells += 1
            return np.nan
