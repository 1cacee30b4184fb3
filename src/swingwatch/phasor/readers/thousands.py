"""Whether 1,200 or 1.200 is over a thousand. The table's other numbers must tell."""

import re
from collections.abc import Iterable, Sequence

import pandas as pd

from swingwatch.phasor.readers.labels import MIXED_BAND_HZ, UNITS, Label, is_near
from swingwatch.phasor.readers.source import BadFile, shown

MOST = {"mw": 1e5, "mvar": 1e5, "current": 1e5, "voltage": 1e3}  # in MW, Mvar, A and kV
LINE_MW = 1e4  # hardly a line carries as much, though a system's load may
_GROUPED = re.compile(r"([-+(\N{MINUS SIGN}]?[1-9]\d{0,2})([.,])(\d{3}[-)]?)")
_NAMES = {",": "comma", ".": "point"}
_FRACTION = re.compile(r"[-+\N{MINUS SIGN}]?(\d+)([.,])(\d+)")


def decimal_mark(rows: Sequence[Sequence[str]]) -> str:
    """That of the frequencies, or else of the numbers that can only be fractions. Or empty."""
    found = [match for row in rows for cell in row[:256] if (match := _FRACTION.fullmatch(cell))]
    marks = {m[2] for m in found if is_near(float(f"{m[1]}.{m[3]}"), MIXED_BAND_HZ)}
    marks = marks or {m[2] for m in found if not _GROUPED.fullmatch(m[0])}
    return marks.pop() if len(marks) == 1 else ""


def only_mark(cells: Iterable[str]) -> str:
    """Of cells that have no thousands. Empty if they have no fractions, or both kinds."""
    marks = {match[2] for cell in cells if (match := _FRACTION.fullmatch(cell))}
    return marks.pop() if len(marks) == 1 else ""


def thousands_mark(label: Label, cells: Sequence[str], decimal: str) -> str:
    """Of a column that begins with these cells. Empty if it has fractions with that mark too."""
    mark = "." if decimal == "," else ","
    own = [cell for cell in cells if mark in cell and _FRACTION.fullmatch(cell)]
    if not all(map(_GROUPED.fullmatch, own)):
        return ""
    if own and label.quantity in MOST:
        scale = (
            UNITS[label.unit][1] if label.unit in UNITS else 1e-3 ** (label.quantity == "voltage")
        )
        size = max(int(re.sub(r"\D", "", cell)) for cell in own) * scale
        if size >= MOST[label.quantity]:
            return ""
        if not decimal or (label.quantity in ("mw", "mvar") and size >= LINE_MW):
            raise BadFile(
                f"{shown(label.name)} has {shown(own[0])}, whose {_NAMES[mark]} may mark thousands"
                " or decimals: save it with decimal points, and without thousands separators"
            )
    return mark * bool(decimal)


def thousands_note(label: Label, cells: Iterable[str], mark: str) -> list[str]:
    """For a source's summary, as a column that was pasted in may have the other decimal mark."""
    for cell in cells if mark else ():
        if mark in cell and _GROUPED.fullmatch(cell):
            return [f"{shown(cell)} in {shown(label.name)} is read as {cell.replace(mark, '')}"]
    return []


def without_thousands(cells: pd.Series, mark: str) -> pd.Series:
    def plain(cell: object) -> object:
        match = isinstance(cell, str) and mark in cell and _GROUPED.fullmatch(cell.strip())
        return match[1] + match[3] if match else cell

    return cells.map(plain) if mark else cells
