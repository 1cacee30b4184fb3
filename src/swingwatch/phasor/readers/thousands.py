"""Whether 1,200 or 1.200 is over a thousand. Its own column must show it, or the user say."""

import re
from collections.abc import Iterable, Sequence

import pandas as pd

from swingwatch.phasor.readers.labels import MIXED_BAND_HZ, Label, is_near
from swingwatch.phasor.signal_map import UNIT_SIZES

MOST = {"mw": 1e5, "mvar": 1e5, "current": 1e5, "voltage": 1e3}  # in MW, Mvar, A and kV
_GROUPED = re.compile(r"([-+(\N{MINUS SIGN}]?[1-9]\d{0,2})([.,])(\d{3}[-)]?)")
_FRACTION = re.compile(r"[-+\N{MINUS SIGN}]?(\d+)([.,])(\d+)")


def decimal_mark(cells: Iterable[str], are_fractions: bool = False) -> str:
    """That of the frequencies, or else of the numbers that can only be fractions. Or empty."""
    found = [match for cell in cells if (match := _FRACTION.fullmatch(cell))]
    marks = {m[2] for m in found if is_near(float(f"{m[1]}.{m[3]}"), MIXED_BAND_HZ)}
    marks = marks or {m[2] for m in found if are_fractions or not _GROUPED.fullmatch(m[0])}
    return marks.pop() if len(marks) == 1 else ""


def thousands_mark(
    label: Label, cells: Sequence[str], decimal: str, is_told: bool
) -> tuple[str, str]:
    """Of a column that begins with these cells, or empty. And the doubt, if it may be the other.

    A column that was pasted in may have another decimal mark than the rest of its table.
    """
    mark = "." if decimal == "," else ","
    own = [cell for cell in cells if mark in cell and _FRACTION.fullmatch(cell)]
    if not all(map(_GROUPED.fullmatch, own)):
        return "", ""
    size = max((int(re.sub(r"\D", "", cell)) for cell in own), default=0)
    unit = UNIT_SIZES.get(label.unit, 1e-3 ** (label.quantity == "voltage"))
    if size * unit >= MOST.get(label.quantity, float("inf")):
        return "", ""
    is_shown = any(re.fullmatch(rf"-?[1-9]\d\d|.*\d\{decimal or '.'}\d+", cell) for cell in cells)
    if not own or (decimal and (is_told or is_shown)):
        return mark * bool(decimal), ""
    return mark, f"has {own[0]!r}, in thousands (scale 1, or --decimal) or decimals (scale 0.001)"


def without_thousands(cells: pd.Series, mark: str) -> pd.Series:
    def plain(cell: object) -> object:
        match = isinstance(cell, str) and mark in cell and _GROUPED.fullmatch(cell.strip())
        return match[1] + match[3] if match else cell

    return cells.map(plain) if mark else cells
