"""Workbooks, MATLAB files, Parquet and arrays in memory, as sheets."""

import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import timedelta
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from swingwatch.phasor.names import some_of
from swingwatch.phasor.readers.header import HEAD_ROWS, Sheet, first_data_row, is_time_name
from swingwatch.phasor.readers.source import BadFile, block_rows, open_binary, read_as

PARQUET_BLOCKS = 6  # read at once, as Arrow too has a cost for each column of each batch

log = logging.getLogger(__name__)


def frame_sheet(frames: Callable[[], Iterable[pd.DataFrame]]) -> Sheet:
    """For frames whose columns have names. Any index but the default one counts as a column."""

    def numbered(_texts: Sequence[int]) -> Iterator[pd.DataFrame]:
        done = 0
        for frame in map(_flattened, frames()):
            frame = frame.set_axis(range(frame.shape[1]), axis=1)
            yield frame.set_axis(range(done + 1, (done := done + len(frame)) + 1))

    first = _flattened(next(iter(frames()), pd.DataFrame()))
    if first.empty:
        raise BadFile("it has no samples")
    return Sheet([list(map(_heading, first.columns))], _as_text(first[:HEAD_ROWS].values), numbered)


def array_sheet(samples: Any) -> Sheet:
    """A DataFrame, a mapping of names to columns, or [sensor, sample]."""
    if isinstance(samples, np.ndarray):
        if samples.ndim > 2 or samples.shape[0] > samples.shape[-1]:
            raise BadFile(f"its shape is {samples.shape}, but must be [sensor, sample]")
        samples = pd.DataFrame(np.atleast_2d(samples).T)
    try:
        frame = pd.DataFrame(samples)
    except (ValueError, TypeError) as error:
        raise BadFile(f"it is no array, DataFrame or dict of columns ({error})") from None
    return frame_sheet(lambda: [frame])


def workbook_sheets(path: Path) -> dict[str, Sheet]:
    """Those with rows of numbers, by title. Read whole."""
    with read_as("an Excel workbook"), open_binary(path) as file:
        book = pd.read_excel(file, None, header=None, dtype=object, engine="openpyxl")
    found = {}
    for title, cells in book.items():
        cells = cells.map(lambda c: c.total_seconds() if isinstance(c, timedelta) else c)
        head = _as_text(cells[:HEAD_ROWS].values)
        with suppress(BadFile):
            rows = _flattened(cells[(start := first_data_row(head)) :].infer_objects())
            frames = partial(_whole, rows.set_axis(rows.index + 1))
            found[title] = Sheet(head[:start], list(filter(any, head[start:])), frames)
    return found


def _whole(frame: pd.DataFrame, _texts: Sequence[int]) -> Iterator[pd.DataFrame]:
    yield frame


def matlab_sheets(path: Path) -> dict[str, Sheet]:
    """Each vector is a column, and each matrix several, if as long as the times. Read whole."""
    from scipy.io import loadmat

    def arrays(variables: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
        for name, value in variables.items():
            if isinstance(value, dict):
                yield from arrays(value, f"{prefix}{name}." * (len(variables) > 4))
            elif isinstance(value, np.ndarray) and value.dtype.kind in "fiu" and value.ndim < 3:
                yield prefix + name, value.T if value.shape[0] < value.shape[-1] else value

    with read_as("a MATLAB file up to version 7 (save -v7)"), open_binary(path) as file:
        found = [pair for pair in arrays(loadmat(file, simplify_cells=True)) if pair[1].size > 1]
    clocks = [
        (name, value)
        for name, value in found
        if value.ndim == 1 and is_time_name(name.rpartition(".")[2]) and (np.diff(value) >= 0).all()
    ]
    longest = max((len(value) for _, value in found), default=0)
    length = max((len(value) for _, value in clocks if len(value) >= HEAD_ROWS), default=longest)
    if others := [name for name, value in found if HEAD_ROWS <= len(value) != length]:
        log.warning("%s: left out what has not %d rows: %s", path.name, length, some_of(others))
    columns = chain.from_iterable(
        [(name, value)]
        if value.ndim == 1
        else [(f"{name} {n}", c) for n, c in enumerate(value.T, 1)]
        for name, value in found
        if len(value) == length
    )
    frame = pd.DataFrame({name: column.astype(np.float64) for name, column in columns})
    return {"": frame_sheet(lambda: [frame])}


def parquet_sheets(path: Path) -> dict[str, Sheet]:
    try:
        from pyarrow import parquet, string, types
    except ImportError:
        raise BadFile(
            "Parquet needs pyarrow, the `parquet` extra: install it, or save the table as CSV"
        ) from None

    def frames() -> Iterator[pd.DataFrame]:
        with read_as("a Parquet file"), open_binary(path) as file:
            table = parquet.ParquetFile(file)
            rows = PARQUET_BLOCKS * block_rows(len(table.schema))
            for batch in table.iter_batches(rows):
                for place, field in enumerate(batch.schema):
                    own = field.type.value_type if types.is_dictionary(field.type) else field.type
                    if types.is_binary(own) or types.is_large_binary(own):
                        with suppress(ValueError):  # unless it is no text
                            batch = batch.set_column(place, field.name, batch[place].cast(string()))
                yield batch.to_pandas()

    return {"": frame_sheet(frames)}


def _flattened(frame: pd.DataFrame) -> pd.DataFrame:
    """Typed times become text, which keeps their zone or their lack of one."""
    index = frame.index  # an even count says nothing, unless it counts time or runs backwards
    is_count = isinstance(index, pd.RangeIndex) and index.step > 0
    if not is_count or (index.step != 1 and is_time_name(str(index.name))):
        levels = map(frame.index.get_level_values, range(frame.index.nlevels))
        names = [own.name or ("index" if own.dtype.kind == "i" else "time") for own in levels]
        frame = frame.reset_index(names=names, allow_duplicates=True)
    frame = frame.copy(deep=False)
    for place in np.flatnonzero([dtype.kind in "Mm" for dtype in frame.dtypes]):
        times = frame.iloc[:, place]
        frame.isetitem(
            place, times.dt.total_seconds() if times.dtype.kind == "m" else times.map(str)
        )
    return frame


def _heading(name: Any) -> str:
    """The levels of a column's name, as in ("Ash", "frequency"), are joined."""
    return ":".join(filter(None, map(str, name))) if isinstance(name, tuple) else str(name)


def _as_text(rows: Any) -> list[list[str]]:
    return [["" if pd.isna(cell) is True else str(cell).strip() for cell in row] for row in rows]
