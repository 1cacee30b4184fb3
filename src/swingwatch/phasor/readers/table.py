"""Labelled columns of numbers, from CSV or COMTRADE, as a source."""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import islice

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.phasor.frequency import deviation_from_angle, in_absolute_hz, snap
from swingwatch.phasor.readers.columns import Survey, wire
from swingwatch.phasor.readers.labels import Label
from swingwatch.phasor.readers.scratch import Scratch, Spool
from swingwatch.phasor.readers.source import BadFile
from swingwatch.phasor.readers.timeline import TOLERATED_SHARE, find_grid, main_span, moment
from swingwatch.phasor.resample import columns_of
from swingwatch.phasor.validity import status_faults

CHUNK_CELLS = 1 << 18
SPOOL_CELLS = 1 << 21
CHUNK_ROWS = 2048


def rows_in_chunk(width: int) -> int:
    return max(min(CHUNK_CELLS // max(width, 1), CHUNK_ROWS), 16)


def _gathered(chunks: Iterable[tuple[Floats, Floats]]) -> Iterator[tuple[Floats, Floats]]:
    """Text is parsed a few rows at a time, but a window is read faster from few large chunks."""
    remaining = iter(chunks)
    for first in remaining:
        width = len(first[1])
        count = min(SPOOL_CELLS // width, CHUNK_ROWS) // rows_in_chunk(width)
        times, values = zip(first, *islice(remaining, max(count - 1, 0)), strict=True)
        yield np.concatenate(times), np.ascontiguousarray(np.concatenate(values, axis=1))


class Table:
    def __init__(
        self,
        name: str,
        default_station: str,
        labels: Sequence[Label],
        chunks: Iterable[tuple[Floats, Floats]],
        scratch: Scratch,
    ) -> None:
        """`chunks` are (times in seconds, [column, row]), in any order of time."""
        self._spool = Spool(scratch, len(labels))
        survey = Survey(len(labels))
        for times_s, values in _gathered(chunks):
            survey.add(times_s, values)
            self._spool.append(times_s, values)
        self._first_s, self._last_s = main_span(name, self._spool)
        if survey.repeats > max(TOLERATED_SHARE * survey.rows, 2):
            raise BadFile(
                f"{survey.repeats} rows repeat a time with other values, the first at"
                f" {moment(survey.first_repeat_s)}: times need their fractions of a second, and"
                " each station its own column or file"
            )
        wired = wire(name, labels, survey)
        self._wirings = [wiring for _, wiring in wired]
        self.sensors = [
            replace(sensor, station=sensor.station or default_station) for sensor, _ in wired
        ]
        self._rate, self._shift_s = find_grid(name, self._spool, self._first_s, self._last_s)
        ends, _ = snap(np.array([self._first_s, self._last_s]) - self._shift_s, self._rate)
        self.start_s, self.end_s = int(ends[0]) / self._rate, int(ends[1] + 1) / self._rate

    def samples(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        wirings = [self._wirings[row] for row in rows]
        span_s = math.floor(start_s), math.ceil(end_s)
        frequency_hz = self._on_grid([wiring.frequency for wiring in wirings], *span_s)
        frequency_hz *= [[wiring.hz_per_unit] for wiring in wirings]
        angle_rad = None
        if any(wiring.angle is not None for wiring in wirings):
            angle_rad = self._on_grid([wiring.angle for wiring in wirings], *span_s)
            angle_rad *= [[wiring.rad_per_unit] for wiring in wirings]
            if bare := [row for row, wiring in enumerate(wirings) if wiring.frequency is None]:
                frequency_hz[bare] = 60 + deviation_from_angle(angle_rad[bare], self._rate)
        if any(wiring.status is not None for wiring in wirings):
            status = np.nan_to_num(self._on_grid([w.status for w in wirings], *span_s)) % 65536
            frequency_hz[status_faults(status.astype(np.uint16)) != 0] = np.nan
        absolute_hz = in_absolute_hz(frequency_hz, angle_rad, self._rate)
        return absolute_hz[:, columns_of(start_s, end_s)]

    def _on_grid(self, columns: list[int | None], start_s: int, end_s: int) -> Floats:
        """Where two rows give different values for one time, neither is believed."""
        places = [place for place, column in enumerate(columns) if column is not None]
        present = [column for column in columns if column is not None]
        times_s, values = self._spool.read(present, start_s - 0.1, end_s + 0.1)
        indexes, on_grid = snap(times_s - self._shift_s, self._rate)
        indexes -= start_s * self._rate
        count = (end_s - start_s) * self._rate
        wanted = on_grid & (indexes >= 0) & (indexes < count)
        indexes, values = indexes[wanted], values.compress(wanted, axis=1)
        in_order = (np.diff(indexes) > 0).all()
        if in_order and values.shape == (len(columns), count):
            return values
        found = np.full((len(present), count), np.nan)
        found[:, indexes] = values
        if not in_order:
            np.fmax.at(found.T, indexes, values.T)
            rows, others = np.nonzero(found[:, indexes] > values)
            found[rows, indexes[others]] = np.nan
        result = np.full((len(columns), count), np.nan)
        result[places] = found
        return result
