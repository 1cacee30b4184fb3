"""The signals that a damping may go with, by the half hour: terminals, and columns of SCADA."""

import warnings
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pandas as pd
from numpy.typing import NDArray

from swingwatch.arrays import Floats
from swingwatch.errors import UserError
from swingwatch.gateway.associations.terminals import MOST_MW, Period
from swingwatch.phasor.names import printable, shown

HOUR_S, HALF_S = 3600, 1800
LAGS = 0, 1, 3  # half hours. An estimate lags by about 20 minutes, with a long tail
MOST_SIGNALS = 100_000  # which take 720 MB for a month. Each area has an equal share
SCADA_FOLDER = "scada"  # in a gateway's own folder, or in a study's
MOST_SCADA_COLUMNS, MOST_SCADA_BYTES = 10_000, 1 << 28  # in all, and of one file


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
        """A file that cannot be read is named among the problems. Of two files that have a column
        for the same time, the later by name counts."""
        for path in sorted(folder.glob("*.[cC][sS][vV]")):
            try:
                table = read_scada(path)
            except UserError as error:
                self.problems.append(f"{shown(path.name)} was not used: {error}.")
                continue
            means = table.groupby((table.index - self.from_s) // HALF_S).mean()
            means = means[(means.index >= 0) & (means.index < self._sums.shape[1])].stack().dropna()
            rows = self._rows(None, means.index.levels[1])[means.index.codes[1]]
            halves = means.index.get_level_values(0).to_numpy(int)
            self._sums[rows, halves], self._counts[rows, halves] = means.to_numpy(), 1

    def hourly(self, rows: slice, hours: NDArray[np.int64], lag: int = 0) -> Floats:
        """The MW as [hour, signal], NaN where half of the hour is missing. With a `lag`, of the
        hours that start so many half hours before these."""
        firsts = (hours * HOUR_S - self.from_s) // HALF_S - lag
        with np.errstate(invalid="ignore"):
            halves = (self._sums[rows] / self._counts[rows]).T
        return np.asarray((halves[firsts] + halves[firsts + 1]) / 2, float)


def read_scada(path: Path) -> pd.DataFrame:
    """MW by Unix seconds. A cell that is no number counts as missing."""
    try:
        if path.stat().st_size > MOST_SCADA_BYTES:
            raise UserError(f"it is over {MOST_SCADA_BYTES >> 20} MiB, so split it by days")
        with warnings.catch_warnings(action="ignore", category=pd.errors.DtypeWarning):
            table = pd.read_csv(path, index_col=0, skipinitialspace=True)
        times = table.index
        if not pd.api.types.is_numeric_dtype(times):
            if not times.astype(str).str.contains(r":\d\d(?:\.\d+)? ?(?:Z|[+-][\d:]+)$").all():
                raise UserError("each time needs its offset, as in 2026-06-01T10:00:00+02:00")
            since = pd.to_datetime(times, utc=True, format="ISO8601") - pd.Timestamp(0, tz="UTC")
            times = since.total_seconds()
    except (OSError, ValueError) as error:
        raise UserError(printable(str(error))[:200].rstrip(".")) from None
    if not ((times > 1e9) & (times < 1e10)).all():
        raise UserError("its first column must hold Unix seconds, or ISO 8601 times")
    table = table.set_axis(times).apply(pd.to_numeric, errors="coerce").astype(float)
    if (table := table.where(table.abs() < MOST_MW).dropna(axis=1, how="all")).empty:
        raise UserError("it has no column of numbers, with commas between the columns")
    return table
