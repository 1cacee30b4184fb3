"""Whether two sources that have a sensor's name at the same time hold the same sensor."""

from collections.abc import Iterator
from functools import lru_cache
from itertools import product

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.phasor.readers.source import Sensor, SensorSource, Span

PIECE_S = 10
EDGE_S = 0.2  # resampling sees no further than a file's end, so there copies differ
SAME_HZ = 2e-5  # as formats round them
STEPS_HZ = 1e-3, 1e-4  # to which an export may be rounded
DIFFERING_SHARE, TOLERATED_SAMPLES = 0.1, 3  # of a piece; copies differ beside a gap in one
FEW_SENSORS = 16


class Overlaps:
    def __init__(self) -> None:
        self._differing = lru_cache(maxsize=4096)(self._compare)
        # Hundreds of small files may share a name, and each is compared with all the others.
        self._kept_piece = lru_cache(maxsize=2048)(_piece)

    def differ(self, sensor: Sensor, source: SensorSource, other: SensorSource) -> bool:
        """Whether the other's sensor of that name has other values, or meters other lines."""
        return source is other or (sensor.station, sensor.channel) in self._differing(source, other)

    def _compare(self, one: SensorSource, other: SensorSource) -> set[tuple[str, str]]:
        theirs = {(s.station, s.channel): row for row, s in enumerate(other.sensors)}
        names = [(s.station, s.channel) for s in one.sensors]
        pairs = [(row, theirs[name]) for row, name in enumerate(names) if name in theirs]
        rows, other_rows = np.array(pairs).T
        pieces = list(_shared_pieces(one, other))
        lines = ((one.sensors[a].terminals, other.sensors[b].terminals) for a, b in pairs)
        differs = np.array([bool(pieces and a and b and a != b) for a, b in lines])
        for piece in pieces:
            if differs.all():
                break
            a, b = (
                (self._kept_piece if len(source.sensors) <= FEW_SENSORS else _piece)(source, *piece)
                for source in (one, other)
            )
            apart_hz = np.abs(a[rows] - b[other_rows])
            rounding_hz = np.abs(_step_hz(a[rows]) - _step_hz(b[other_rows]))
            limit_hz, known = SAME_HZ + 0.62 * rounding_hz, np.isfinite(apart_hz).sum(axis=1)
            most = np.maximum(DIFFERING_SHARE * known, TOLERATED_SAMPLES)
            differs |= (apart_hz > limit_hz).sum(axis=1) > most
        return {names[row] for row in rows[differs]}


def _shared_pieces(one: SensorSource, other: SensorSource) -> Iterator[Span]:
    for own, theirs in product(one.spans, other.spans):
        start_s, end_s = max(own[0], theirs[0]) + EDGE_S, min(own[1], theirs[1]) - EDGE_S
        for first_s in np.arange(start_s, max(start_s, end_s - EDGE_S), PIECE_S).tolist():
            yield first_s, min(first_s + PIECE_S, end_s)


def _piece(source: SensorSource, start_s: float, end_s: float) -> Floats:
    return source.samples(range(len(source.sensors)), start_s, end_s)


def _step_hz(hz: Floats) -> Floats:
    """[row, 1]: the step to which each row was rounded, or 0."""
    fits = [~(np.abs(hz / step - np.rint(hz / step)) > 0.01).any(axis=1) for step in STEPS_HZ]
    return np.select(fits, STEPS_HZ)[:, None]
