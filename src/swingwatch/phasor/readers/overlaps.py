"""Whether two sources that have a sensor's name at the same time hold the same sensor."""

import math
from collections.abc import Iterator
from functools import lru_cache
from itertools import product

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.phasor.frequency import MIN_RATE
from swingwatch.phasor.readers.fillers import least_step
from swingwatch.phasor.readers.source import Sensor, SensorSource, Span

PIECE_S = 10
EDGE_S = 0.2  # resampling sees no further than a file's end, so there copies differ
SAME_HZ = 2e-5  # as formats round them
COARSEST_HZ = 0.01  # to which an export may be rounded
DIFFERING_SHARE, TOLERATED_SAMPLES = 0.1, 3  # of a piece; copies differ beside a gap in one
FEW_SENSORS = 16


class Overlaps:
    def __init__(self) -> None:
        self._differing = lru_cache(maxsize=4096)(self._compare)
        # Hundreds of small files may share a name, and each is compared with all the others.
        self._kept_piece = lru_cache(maxsize=4096)(_piece)

    def differ(self, sensor: Sensor, source: SensorSource, other: SensorSource) -> bool:
        """Whether the other's sensor of that name has other values, or meters other lines."""
        return source is other or (sensor.station, sensor.channel) in self._differing(source, other)

    def _compare(self, one: SensorSource, other: SensorSource) -> set[tuple[str, str]]:
        theirs = {(s.station, s.channel): row for row, s in enumerate(other.sensors)}
        names = [(s.station, s.channel) for s in one.sensors]
        pairs = [(row, theirs[name]) for row, name in enumerate(names) if name in theirs]
        rows, other_rows = np.array(pairs).T
        sides = (one, rows), (other, other_rows)
        pieces = list(_shared_pieces(one, other))
        lines = ((one.sensors[a].terminals, other.sensors[b].terminals) for a, b in pairs)
        differs = np.array([bool(pieces and a and b and a != b) for a, b in lines])
        for piece in pieces:
            if differs.all():
                break
            a, b = (self._read(source, piece, False)[own] for source, own in sides)
            steps_hz = np.array([_steps_hz(one, rows, a), _steps_hz(other, other_rows, b)])
            # Rounding leaves copies half a step of each apart, and never a whole step.
            limit_hz = np.minimum(0.62 * steps_hz.sum(axis=0), 0.95 * steps_hz.max(axis=0))
            if (apart := _are_apart(a, b, limit_hz)).any():  # resampling spreads absent rows
                a, b = (self._read(source, piece, True)[own] for source, own in sides)
                if a.size and b.size and (shared := math.gcd(a.shape[1], b.shape[1])) >= MIN_RATE:
                    a, b = (hz[:, :: hz.shape[1] // shared] for hz in (a, b))  # one may be thinned
                    apart &= _are_apart(a, b, limit_hz)
            differs |= apart
        return {names[row] for row in rows[differs]}

    def _read(self, source: SensorSource, span: Span, as_written: bool) -> Floats:
        read = self._kept_piece if len(source.sensors) <= FEW_SENSORS else _piece
        return read(source, span, as_written)


def _shared_pieces(one: SensorSource, other: SensorSource) -> Iterator[Span]:
    for own, theirs in product(one.spans, other.spans):
        start_s, end_s = max(own[0], theirs[0]) + EDGE_S, min(own[1], theirs[1]) - EDGE_S
        for first_s in np.arange(start_s, max(start_s, end_s - EDGE_S), PIECE_S).tolist():
            yield first_s, min(first_s + PIECE_S, end_s)


def _piece(source: SensorSource, span: Span, as_written: bool) -> Floats:
    rows = range(len(source.sensors))
    found = (source.as_written if as_written else source.samples)(rows, *span)
    return np.empty((len(rows), 0)) if found is None else found


def _steps_hz(source: SensorSource, rows: Ints, hz: Floats) -> Floats:
    steps = [source.sensors[r].step_hz or least_step(own) for r, own in zip(rows, hz, strict=True)]
    return np.minimum(steps, COARSEST_HZ)


def _are_apart(a: Floats, b: Floats, limit_hz: Floats) -> Flags:
    apart_hz = np.abs(a - b)
    most = np.maximum(DIFFERING_SHARE * np.isfinite(apart_hz).sum(axis=1), TOLERATED_SAMPLES)
    return np.asarray((apart_hz > np.maximum(limit_hz, SAME_HZ)[:, None]).sum(axis=1) > most)
