"""How fast a stream's clock drifts, by its frames' stamps against their arrival.

A sensor whose clock runs slow reads the frequency too high by the same share, and so looks like an
island. Its frames also come ever later than their stamps, which those of a true island do not.
"""

import math
from array import array
from bisect import bisect
from collections import deque
from operator import sub, truediv
from statistics import median

SPANS_S = 6, 12, 24  # of the slopes. A longer one is later, but stands more jitter
KEPT_S = 24  # the two stretches in which an island is told
LEAST_GAP_S, LEAST_FRAMES = 0.25, 4  # a steady stream is timed only when it is read, every 2 s
MOST_ARRIVALS = round(max(SPANS_S) / LEAST_GAP_S)
STEADY_S = 1e-3  # the least drift that looks like an island moves the lags so far in 4 s
LEAST_SHARE = 1e-4  # less excuses no island
SURE_ERRORS = 4.0  # a link's jitter must not pass for drift, and so excuse a true island
PLAIN_HZ = 0.08  # a clock that shifts the frequency so far cannot hide in the grid's own wander
REMEMBERED_WINDOWS = 30


class DriftCheck:
    """A queue that fills delays the frames as a slow clock does, and would excuse a true island.
    But a clock shifts the frequency at once. A large drift that has not is mostly the link's."""

    def __init__(self) -> None:
        self._earlier_hz = deque[float](maxlen=REMEMBERED_WINDOWS)
        self._most_hz: float | None = None  # of the present drift, that can be a clock's

    def clock_hz(self, share: float, means_hz: tuple[float, float], newest_hz: float) -> float:
        """For each window in turn: what the sensors' clocks add to the frequency."""
        drift_hz = share * means_hz[1]
        if math.isfinite(means_hz[0]):
            self._earlier_hz.append(means_hz[0])
        if abs(drift_hz) < PLAIN_HZ / 2:
            self._most_hz = None
        elif abs(drift_hz) > PLAIN_HZ and self._most_hz is None and math.isfinite(newest_hz):
            befores_hz, side = (round(newest_hz, -1), *self._earlier_hz), math.copysign(1, drift_hz)
            moved_hz = max(0, *(side * (newest_hz - hz) for hz in befores_hz))
            is_borne_out = moved_hz > abs(drift_hz) / 2
            self._most_hz = math.inf if is_borne_out else min(moved_hz, PLAIN_HZ / 2)
        most_hz = math.inf if self._most_hz is None else self._most_hz
        return math.copysign(min(abs(drift_hz), most_hz), drift_hz)


class Drift:
    """One stream's."""

    def __init__(self) -> None:
        # Each arrival, and how long after its stamp that was.
        self._arrivals_s, self._lags_s = array("d"), array("d")
        # When each sure slope was found, and its size.
        self._slopes: deque[tuple[float, float]] = deque(maxlen=len(SPANS_S) * (KEPT_S + 1))
        self._judged_at_s = -math.inf

    def add(self, stamp_s: float, arrival_s: float) -> None:
        """The arrival is on a clock that never steps."""
        if not self._arrivals_s or arrival_s - self._arrivals_s[-1] >= LEAST_GAP_S:
            self._arrivals_s.append(arrival_s)
            self._lags_s.append(arrival_s - stamp_s)
            del self._arrivals_s[:-MOST_ARRIVALS], self._lags_s[:-MOST_ARRIVALS]

    @property
    def is_unsteady(self) -> bool:
        """Whether the lags scatter or slide. An arrival every 2 s then cannot tell which."""
        if not self._arrivals_s:
            return False
        lags_s = self._lags_s[bisect(self._arrivals_s, self._arrivals_s[-1] - KEPT_S) :]
        return max(lags_s) - min(lags_s) > STEADY_S

    def share(self, now_s: float) -> float:
        """By which it has lately run slow, at most. 0 unless that is sure."""
        if now_s - self._judged_at_s >= 1:
            self._judged_at_s, first = now_s, bisect(self._arrivals_s, now_s - 2 * KEPT_S)
            arrivals_s, lags_s = self._arrivals_s[first:].tolist(), self._lags_s[first:].tolist()
            for span_s in SPANS_S:
                first = bisect(arrivals_s, now_s - span_s - 0.5)
                if slope := _sure_slope(arrivals_s, lags_s, first):
                    self._slopes.append((now_s, slope))
        recent = [slope for at_s, slope in self._slopes if at_s >= now_s - KEPT_S]
        return max(recent, key=abs, default=0.0)


def _sure_slope(arrivals_s: list[float], lags_s: list[float], first: int) -> float:
    """From the arrival `first` on. So few cannot show the jitter, so that comes from them all."""
    if (count := len(lags_s) - first) < LEAST_FRAMES or len(lags_s) < 2 * LEAST_FRAMES:
        return 0.0
    if abs(slope := _slope(arrivals_s[first:], lags_s[first:])) < LEAST_SHARE:
        return 0.0
    # A step of the link's delay lies in one half alone.
    half = (count + 1) // 2
    for own in slice(first, first + half), slice(-half, None):
        if _slope(arrivals_s[own], lags_s[own]) / slope < 1 / 3:
            return 0.0
    rises_s, gaps_s = [*map(sub, lags_s[1:], lags_s)], map(sub, arrivals_s[1:], arrivals_s)
    errors_s = [abs(rise_s - slope * gap_s) for rise_s, gap_s in zip(rises_s, gaps_s, strict=True)]
    # The drift may have begun at any time, so each step may have it or not.
    jitter_s = 1.5 * min(median(errors_s), median([*map(abs, rises_s[:first]), *errors_s[first:]]))
    error = jitter_s / (arrivals_s[-1] - arrivals_s[first]) * (12 / count) ** 0.5
    return slope if abs(slope) > SURE_ERRORS * error else 0.0


def _slope(arrivals_s: list[float], lags_s: list[float]) -> float:
    """By medians, which a stall does not move."""
    apart = max(len(lags_s) // 2, 1)
    rises_s, gaps_s = map(sub, lags_s[apart:], lags_s), map(sub, arrivals_s[apart:], arrivals_s)
    return float(median(map(truediv, rises_s, gaps_s)))
