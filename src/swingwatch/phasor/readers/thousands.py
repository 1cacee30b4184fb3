"""Whether 1,200 or 1.200 is over a thousand. The table's other numbers must tell."""

import re
from collections.abc import Sequence

import pandas as pd

from swingwatch.phasor.readers.labels import MIXED_BAND_HZ, UNITS, Label, is_near
from swingwatch.phasor.readers.source import BadFile, shown

MOST = {"mw": 1e5, "mvar": 1e5, "current": 1e5, "voltage": 1e3}  # in MW, Mvar, A and kV
_GROUPED = re.compile(r"([-+(\N{MINUS SIGN}]?[1-9]\d{0,2})([.,])(\d{3}[-)]?)")
_FRACTION = re.compile(r"[-+\N{MINUS SIGN}]?(\d+)([.,])(\d+)")


def decimal_mark(rows: Sequence[Sequence[str]]) -> str:
    """That of the frequencies, or else of the numbers that can only be fractions. Or empty."""
    found = [match for row in rows for cell in row[:256] if (match := _FRACTION.fullmatch(cell))]
    marks = {m[2] for m in found if is_near(float(f"{m[1]}.{m[3]}"), MIXED_BAND_HZ)}
    marks = marks or {m[2] for m in found if not _GROUPED.fullmatch(m[0])}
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
        if max(int(re.sub(r"\D", "", cell)) for cell in own) * scale >= MOST[label.quantity]:
            return ""
        if not decimal:
            raise BadFile(
                f"{shown(label.name)} has {shown(own[0])}, whose comma may mark thousands or"
                " decimals: save it with decimal points, and without thousands separators"
            )
    return mark * bool(decimal)


def without_thousands(cells: pd.Series, mark: str) -> pd.Series:
    def plain(cell: object) -> object:
        match = isinstance(cell, str) and mark in cell and _GROUPED.fullmatch(cell.strip())
        return match[1] + match[3] if match else cell

    return cells.map(plain) if mark else cells
