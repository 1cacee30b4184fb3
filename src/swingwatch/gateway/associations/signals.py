"""The signals that a damping may go with, by the half hour: terminals, and columns of SCADA."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Floats
from swingwatch.errors import UserError
from swingwatch.gateway.associations.scada import read_scada
from swingwatch.gateway.associations.terminals import Period
from swingwatch.phasor.names import shown, some_of

HOUR_S, HALF_S = 3600, 1800
LAGS = 0, 1, 3  # half hours. An estimate lags by about 20 minutes, with a long tail
MOST_SIGNALS = 100_000  # which take 720 MB for a month. Each area has an equal share
SCADA_FOLDER = "scada"  # in a gateway's own folder, or in a study's
MOST_SCADA_COLUMNS = 10_000
MOST_DIFFERING = 2  # half hours. Files that follow each other may share one at each end
SHOWN = 20  # columns in one problem


class Signal(NamedTuple):
    area: int | None  # None for SCADA
    name: str


class Signals:
    def __init__(self, from_s: int, to_s: int, areas: int) -> None:
        """For the whole hours of that span, and the lags before them."""
        self.from_s = from_s // HOUR_S * HOUR_S - LAGS[-1] * HALF_S
        self.to_s = to_s // HOUR_S * HOUR_S
        self.problems: list[str] = []
        self.listed: list[Signal] = []
        self._share = MOST_SIGNALS // max(areas, 1)
        self._places: dict[int | None, dict[str, int]] = {}
        self._crowded: set[int | None] = set()
        # The system lends memory only for the rows that are used. The last takes what has no room.
        shape = MOST_SIGNALS + MOST_SCADA_COLUMNS + 1, max(0, (self.to_s - self.from_s) // HALF_S)
        self._sums, self._counts = np.zeros(shape, np.float32), np.zeros(shape, np.uint8)

    def _rows(self, area: int | None, names: Iterable[str]) -> NDArray[np.intp]:
        own, rows = self._places.setdefault(area, {}), []
        room = MOST_SCADA_COLUMNS if area is None else self._share
        for name in names:
            if name not in own and len(own) < room and len(self.listed) < len(self._sums) - 1:
                own[name] = len(self.listed)
                self.listed.append(Signal(area, name))
            if name not in own and area not in self._crowded:
                self._crowded.add(area)
                whose = "SCADA" if area is None else f"area {area}"
                self.problems.append(f"Only {len(own)} signals of {whose} were tested.")
            rows.append(own.get(name, -1))
        return np.array(rows, np.intp)

    def add_terminals(self, periods: Iterable[tuple[int, Period]]) -> None:
        known: dict[int, tuple[bytes, NDArray[np.intp]]] = {}
        for start, period in periods:
            for area, (names, _) in period.items():
                if area not in known or known[area][0] != names:
                    known[area] = names, self._rows(area, msgspec.msgpack.decode(names))
            if period and self.from_s <= start < self.to_s:
                rows = np.concatenate([known[area][1] for area in period])
                mw = np.frombuffer(b"".join(values for _, values in period.values()), "<f4")
                self._sums[rows, (half := (start - self.from_s) // HALF_S)] += mw
                self._counts[rows, half] += 1

    def add_scada(self, folder: Path) -> None:
        """Each file or column that is not used is named among the problems. Of two files that have
        a column for the same time, the later by name counts."""
        files: dict[str, str] = {}  # by column
        for path in sorted(folder.glob("*.[cC][sS][vV]")):
            try:
                columns, problems = read_scada(path)
                for name, times_s, mw in columns:
                    if self._add_column(name, times_s, mw) > MOST_DIFFERING:
                        problems[f"replace other values, as of {shown(files[name])}"].append(name)
                    files[name] = path.name
            except UserError as error:
                self.problems.append(f"{shown(path.name)} was not used: {error}.")
                continue
            for what, names in problems.items():
                self.problems.append(
                    f"In {shown(path.name)}, columns {what}: {some_of(names, SHOWN)}."
                )
        rows = self._places.get(None, {}).items()
        if idle := [n for n, row in rows if not self._counts[row, 1:].reshape(-1, 2).all(1).any()]:
            self.problems.append(
                "SCADA columns were not used, as they cover no hour of that span:"
                f" {some_of(idle, SHOWN)} (see {shown(files[idle[0]])})."
            )

    def _add_column(self, name: str, times_s: Floats, mw: Floats) -> int:
        """Returns the half hours for which it had another value."""
        (row,), count = self._rows(None, [name]), self._sums.shape[1]
        if len(times_s) > 1 and HALF_S < np.median(np.diff(times_s)) < 1.1 * HOUR_S:
            times_s, mw = np.r_[times_s, times_s + HALF_S], np.r_[mw, mw]  # each lasts its hour
        halves = ((times_s - self.from_s) // HALF_S).astype(int)
        inside = (halves >= 0) & (halves < count) & (row >= 0)
        sums, counts = (np.bincount(halves[inside], own, count) for own in (mw[inside], None))
        at = counts.nonzero()[0]
        means = sums[at] / counts[at]
        differs = (self._counts[row, at] > 0) & ~np.isclose(self._sums[row, at], means, 0.01, 0.5)
        self._sums[row, at], self._counts[row, at] = means, 1
        return int(differs.sum())

    def hourly(self, rows: slice, hours: NDArray[np.int64], lag: int = 0) -> Floats:
        """The MW as [hour, signal], NaN where half of the hour is missing. With a `lag`, of the
        hours that start so many half hours before these."""
        firsts = (hours * HOUR_S - self.from_s) // HALF_S - lag
        with np.errstate(invalid="ignore"):
            halves = (self._sums[rows] / self._counts[rows]).T
        return np.asarray((halves[firsts] + halves[firsts + 1]) / 2, float)
