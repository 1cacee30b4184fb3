"""A SCADA export's columns of MW. The recordings' reader finds its times, tags and numbers."""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pandas as pd

from swingwatch.arrays import Flags, Floats
from swingwatch.errors import UserError
from swingwatch.gateway.associations.terminals import MOST_MW
from swingwatch.phasor.names import numbered, printable
from swingwatch.phasor.readers.csv_text import csv_sheets
from swingwatch.phasor.readers.fillers import may_fill
from swingwatch.phasor.readers.header import Sheet, is_plain
from swingwatch.phasor.readers.labels import is_type
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.sheet import SheetReader
from swingwatch.phasor.readers.source import BadFile, Hints
from swingwatch.phasor.readers.survey import Column
from swingwatch.phasor.readers.timeline import TOLERATED_ROWS, TOLERATED_SHARE
from swingwatch.phasor.signal_map import UNIT_SIZES, units_of

MOST_BYTES = 1 << 28
FIRST_S, LAST_S = 10**9, 10**10
FILLER_MARGIN = 0.1  # of a column's range. A stock value that lies so far outside it is no MW
_TO_THE_MINUTE = re.compile(r"^((?:[^:]*[ T])?\d\d?:\d\d)(?![\d:.,])")
_DATE = re.compile(r"\d{4}[-_.]?\d\d(?:[-_.]?\d\d)?")

Problems = defaultdict[str, list[str]]  # the columns' names, by what is said of them


def read_scada(path: Path) -> tuple[Iterator[tuple[str, Floats, Floats]], Problems]:
    """Each column's name, Unix seconds and MW. The problems are complete once all are read."""
    try:
        if path.stat().st_size > MOST_BYTES:
            raise BadFile(f"it is over {MOST_BYTES >> 20} MiB, so split it by days")
        reader = SheetReader(path.name, _with_seconds(csv_sheets(path)[""]), Hints(), "mw")
        columns = reader.columns(Scratch())
    except (BadFile, OSError) as error:  # the advice after a colon names options of `analyze`
        cause = re.sub(r": [^:]*--\w.*", "", printable(str(error)))
        raise UserError(cause[:200].rstrip(".")) from None
    for times in reader.time_columns:
        if (times.is_text or times.is_day_number) and (times.doubts or not times.zones):
            raise UserError("each time needs its offset, as in 2026-06-01T10:00:00+02:00")
    for series in {column.series for column in columns}:
        if not FIRST_S < series.times_s[0] <= series.times_s[-1] < LAST_S:
            raise UserError("its times must be Unix seconds, or have their dates and offsets")
        if series.clashes()[0] > max(TOLERATED_SHARE * len(series.rows), TOLERATED_ROWS):
            raise UserError("its times repeat, so head the column that tells its rows apart 'Tag'")
    if all(np.isnan(column.largest) for column in columns):
        raise UserError("it has no column of numbers")
    problems: Problems = defaultdict(list)
    return _in_mw(columns, _names(columns, path), problems), problems


def _with_seconds(sheet: Sheet) -> Sheet:
    """A recording's times need them, but SCADA's often end at the minute."""
    first = [[_TO_THE_MINUTE.sub(r"\1:00", cell) for cell in row] for row in sheet.first]
    clocks = {at for row in first for at, cell in enumerate(row) if re.search(r"\d:\d\d", cell)}

    def frames(texts: Sequence[int]) -> Iterator[pd.DataFrame]:
        for frame in sheet.frames([*texts, *clocks]):
            for at in clocks:
                frame[at] = frame[at].str.replace(_TO_THE_MINUTE, r"\1:00", regex=True)
            yield frame

    return Sheet(sheet.above, first, frames)


def _names(columns: list[Column], path: Path) -> list[str]:
    """A file for one tag may head it only Value or MW. Its own name then says whose that is."""
    own = _DATE.sub("", path.stem).strip(" _-.")
    labels = [column.label for column in columns]
    bare = [is_plain(label) or is_type(label.name) or label.name == "column 2" for label in labels]
    is_one = own and sum(b and not np.isnan(c.largest) for b, c in zip(bare, columns, strict=True))
    return numbered(
        [
            own if b and is_one == 1 and n.quantity != "flag" else n.name
            for b, n in zip(bare, labels, strict=True)
        ]
    )


def _in_mw(
    columns: list[Column], names: list[str], problems: Problems
) -> Iterator[tuple[str, Floats, Floats]]:
    for column, name in zip(columns, names, strict=True):
        times_s, (values,) = column.series.between([column.place], FIRST_S, LAST_S)
        unit = "MW" if column.label.unit[:1] in ("", "(") else column.label.unit
        is_state = column.is_code and column.label.quantity in ("flag", "unused")
        if unit not in units_of("mw") or is_state or np.isnan(values).all():
            problems["were not used, as they hold no MW"].append(name)
        elif column.marks:
            problems["were not used, as 1,234 or 1.234 in them can be read two ways"].append(name)
        else:
            if (is_filler := _are_fillers(values, column.typical)).any():
                problems["have fillers for lost values, which were left out"].append(name)
            mw = values * UNIT_SIZES[unit]
            known = ~is_filler & (abs(mw) < MOST_MW)
            yield name, times_s[known], mw[known]


def _are_fillers(values: Floats, usual: float) -> Flags:
    """A plant that is off reads 0, or draws a little."""
    may = may_fill(values, usual, "mw") & (abs(values) > 1)
    if not may.any() or not len(others := values[~may & np.isfinite(values)]):
        return np.zeros(len(values), np.bool_)
    distinct, counts = np.unique(values[may], return_counts=True)
    outside = np.maximum(others.min() - distinct, distinct - others.max())
    return np.isin(values, distinct[(counts > 1) & (outside > FILLER_MARGIN * np.ptp(others))])
