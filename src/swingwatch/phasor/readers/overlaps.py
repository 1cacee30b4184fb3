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
SMOOTHER_FACTOR = 1.2  # of the steps of a copy that was filtered
UNEXPLAINED_SHARE = 0.25  # of a copy's noise. Another station explains none of it


class Overlaps:
    def __init__(self) -> None:
        self._differing = lru_cache(maxsize=4096)(self._compare)
        # Hundreds of small files may share a name, and each is compared with all the others.
        self._kept_piece = lru_cache(maxsize=4096)(_piece)

    def differ(self, sensor: Sensor, source: SensorSource, other: SensorSource) -> bool:
        """Whether the other's sensor of that name has other values."""
        return source is other or (sensor.station, sensor.channel) in self._differing(source, other)

    def _compare(self, one: SensorSource, other: SensorSource) -> set[tuple[str, str]]:
        theirs = {(s.station, s.channel): row for row, s in enumerate(other.sensors)}
        names = [(s.station, s.channel) for s in one.sensors]
        pairs = [(row, theirs[name]) for row, name in enumerate(names) if name in theirs]
        rows, other_rows = np.array(pairs).T
        sides = (one, rows), (other, other_rows)
        pieces = list(shared_pieces(one, other))
        differs = np.zeros(len(pairs), np.bool_)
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
                    thinned = [hz[:, :: hz.shape[1] // shared] for hz in (a, b)]
                    apart &= _are_apart(thinned[0], thinned[1], limit_hz)
                    for row in np.flatnonzero(apart & ~differs):
                        apart[row] = not _is_one_filtered(a[row], b[row], shared)
            differs |= apart
        return {names[row] for row in rows[differs]}

    def _read(self, source: SensorSource, span: Span, as_written: bool) -> Floats:
        read = self._kept_piece if len(source.sensors) <= FEW_SENSORS else _piece
        return read(source, span, as_written)


def shared_pieces(one: SensorSource, other: SensorSource, piece_s: int = PIECE_S) -> Iterator[Span]:
    for own, theirs in product(one.spans, other.spans):
        start_s, end_s = max(own[0], theirs[0]) + EDGE_S, min(own[1], theirs[1]) - EDGE_S
        for first_s in np.arange(start_s, max(start_s, end_s - EDGE_S), piece_s).tolist():
            last_s = min(first_s + piece_s, end_s)
            yield max(start_s, last_s - piece_s), last_s


def _piece(source: SensorSource, span: Span, as_written: bool) -> Floats:
    rows = range(len(source.sensors))
    found = (source.as_written if as_written else source.samples)(rows, *span)
    return np.empty((len(rows), 0)) if found is None else found


def _steps_hz(source: SensorSource, rows: Ints, hz: Floats) -> Floats:
    steps = [source.sensors[r].step_hz or least_step(own) for r, own in zip(rows, hz, strict=True)]
    return np.minimum(steps, COARSEST_HZ)


def _is_one_filtered(a: Floats, b: Floats, shared: int) -> bool:
    """Whether one is a weighted mean of the other's samples, noise and all, as when an export
    averages rows. Both cover the same time, and have `shared` times in common."""
    (_, smooth_hz), (_, rough_hz) = sizes = sorted((len(hz), _roughness_hz(hz)) for hz in (a, b))
    if len(a) == len(b) and rough_hz <= SMOOTHER_FACTOR * smooth_hz:
        return False
    copy, full = (a, b) if (len(a), _roughness_hz(a)) == sizes[0] else (b, a)
    reach = max(4, math.ceil(2 * len(full) / len(copy)))
    wanted = copy[:: len(copy) // shared] - (level_hz := np.mean(full[np.isfinite(full)]))
    given = _around(full - level_hz, reach)[:: len(full) // shared]
    weights, unexplained_hz = _fitted(wanted, given)
    # Its noise is what its own neighbours do not explain, for those explain any swing.
    own = np.delete(_around(copy - level_hz, 3), 3, axis=1)[:: len(copy) // shared]
    _, noise_hz = _fitted(wanted, own)
    return bool(abs(weights.sum() - 1) < 0.05 and unexplained_hz < UNEXPLAINED_SHARE * noise_hz)


def _roughness_hz(hz: Floats) -> float:
    steps = np.abs(np.diff(hz, 3))
    return float(np.nansum(steps) / max(np.isfinite(steps).sum(), 1))


def _around(values: Floats, reach: int) -> Floats:
    padded = np.pad(values, reach, constant_values=np.nan)
    return np.lib.stride_tricks.sliding_window_view(padded, 2 * reach + 1)


def _fitted(wanted: Floats, given: Floats) -> tuple[Floats, float]:
    """The weights of the columns and the rms that they leave, which is NaN for too few rows."""
    is_known = np.isfinite(wanted + given.sum(axis=1))
    if (spare := is_known.sum() - given.shape[1]) < given.shape[1]:
        return np.zeros(0), math.nan
    weights = np.linalg.lstsq(given[is_known], wanted[is_known])[0]
    return weights, math.sqrt(np.sum((wanted - given @ weights)[is_known] ** 2) / spare)


def _are_apart(a: Floats, b: Floats, limit_hz: Floats) -> Flags:
    apart_hz = np.abs(a - b)
    most = np.maximum(DIFFERING_SHARE * np.isfinite(apart_hz).sum(axis=1), TOLERATED_SAMPLES)
    return np.asarray((apart_hz > np.maximum(limit_hz, SAME_HZ)[:, None]).sum(axis=1) > most)
