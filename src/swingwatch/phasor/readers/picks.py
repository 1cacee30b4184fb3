"""Columns that are read together, window after window.

Windows overlap fifteenfold. So what does not depend on the window is found once, and each minute is
searched once for gaps and fillers. Only the findings are kept, and no values.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cached_property

import numpy as np

from swingwatch.arrays import WINDOW_S, Flags, Floats
from swingwatch.phasor.readers.fillers import are_plain, filled_runs
from swingwatch.phasor.readers.survey import Column
from swingwatch.phasor.readers.timeline import Series

MARGIN_S = 2  # read on each side of a span, for the filter and for rounded stamps
BLOCK_S = 60
BLOCKS_KEPT = 8
LEAST_MOVES = 3  # a second. A run is judged by two steps on each side, which a margin then holds


class Pick:
    """Some columns of one series. `rows` are their places among all that were asked for."""

    def __init__(self, series: Series, rows: list[int], columns: list[Column]) -> None:
        self.series, self.rows, self.columns = series, rows, columns
        self.places = np.array([column.place for column in columns])
        self.fillers = np.array([column.filler for column in columns])
        self.scales = np.array([[column.scale] for column in columns])
        self.offsets = np.array([[column.offset] for column in columns])
        self._gapped, self._odd = dict[int, list[int]](), dict[int, list[int]]()

    def has_gaps(self, start_s: int, end_s: int) -> bool:
        """False only if each row of the span has all its values."""
        return bool(_in_blocks(self._gapped, self._find_gapped, start_s, end_s))

    def may_have_fillers(self, start_s: int, end_s: int) -> list[int]:
        """In the other columns, a search of this span and its margins would find none within it."""
        if end_s - start_s < WINDOW_S:  # such a look comes once, and is not worth a minute's search
            return list(range(len(self.rows)))
        return _in_blocks(self._odd, self._find_odd, start_s - MARGIN_S, end_s + MARGIN_S)

    def _find_gapped(self, start_s: int, end_s: int) -> Flags:
        return np.asarray(~np.isfinite(self.series.between(self.places, start_s, end_s)[1]).all(1))

    def _find_odd(self, start_s: int, end_s: int) -> Flags:
        start_s, end_s = start_s - MARGIN_S, end_s + MARGIN_S
        times_s, values = self.series.between(self.places, start_s, end_s)
        if len(times_s) < 2:
            return np.full(len(values), bool(len(times_s)))
        is_odd = ((values == 0) | (values == self.fillers[:, None])).any(1)
        is_odd |= ~self._keep_moving(times_s, values, start_s, end_s)
        is_blank = np.isnan(values).all(1)
        is_fixed = (values == values[:, :1]).all(1) & [not own.digest for own in self.columns]
        is_clear = is_blank | (is_fixed & (values[:, 0] != self.fillers))
        for at in np.flatnonzero(~(is_odd | is_clear | are_plain(values, self.fillers, BLOCK_S))):
            is_odd[at] = filled_runs(values[at], self.columns[at].quantity).any()
        return np.asarray(is_odd & ~is_clear)

    def _keep_moving(self, times_s: Floats, values: Floats, start_s: int, end_s: int) -> Flags:
        """In each whole second that the series has."""
        first_s, last_s = self.series.times_s[[0, -1]]
        seconds = np.arange(max(start_s, np.ceil(first_s)), min(end_s, np.floor(last_s)) + 1)
        edges = np.searchsorted(times_s, seconds).clip(max=len(times_s) - 1)
        if len(edges) < 2 or (np.diff(edges) < LEAST_MOVES).any():
            return np.zeros(len(values), np.bool_)
        with np.errstate(invalid="ignore", over="ignore"):
            moves = np.abs(np.diff(values[:, : edges[-1] + 1])) > 0
        counts = np.add.reduceat(moves, edges[:-1], axis=1, dtype=np.int16)
        return np.asarray((counts >= LEAST_MOVES).all(1))


class Picks:
    """Any columns, in a pick for each series. Their flags follow them."""

    def __init__(self, columns: Sequence[Column | None]) -> None:
        self._columns = columns

    @cached_property
    def flags(self) -> list[Column]:
        return list(dict.fromkeys(f for column in self._columns if column for f in column.flags))

    @cached_property
    def alone(self) -> list[Pick]:
        return _by_series(self._columns)

    @cached_property
    def with_flags(self) -> list[Pick]:
        return _by_series([*self._columns, *self.flags]) if self.flags else self.alone


def _by_series(columns: Sequence[Column | None]) -> list[Pick]:
    found: dict[Series, tuple[list[int], list[Column]]] = defaultdict(lambda: ([], []))
    for row, column in enumerate(columns):
        if column:
            found[column.series][0].append(row)
            found[column.series][1].append(column)
    return [Pick(series, *own) for series, own in found.items()]


def _in_blocks(
    kept: dict[int, list[int]], find: Callable[[int, int], Flags], start_s: int, end_s: int
) -> list[int]:
    """The columns that `find` marks in any block that the span touches."""
    found: list[int] = []
    for at_s in range(start_s - start_s % BLOCK_S, end_s, BLOCK_S):
        if at_s not in kept:
            if len(kept) == BLOCKS_KEPT:
                del kept[next(iter(kept))]
            kept[at_s] = np.flatnonzero(find(at_s, at_s + BLOCK_S)).tolist()
        found += kept[at_s]
    return found and sorted({*found})
