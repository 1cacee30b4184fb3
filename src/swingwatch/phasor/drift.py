"""How fast a stream's clock drifts, by its frames' stamps against their arrival.

A sensor whose clock runs slow reads the frequency too high by the same share, and so looks like an
island. Its frames also come ever later than their stamps, which those of a true island do not.
"""

from collections import deque

import numpy as np

SPANS_S = 6, 12, 24  # of the slopes. A longer one is later, but stands more jitter
KEPT_S = 24  # the two stretches in which an island is told
LEAST_GAP_S, LEAST_FRAMES = 0.25, 6
SURE_ERRORS = 5.0  # a link's jitter must not pass for drift, and so excuse a true island


class Drift:
    """One stream's."""

    def __init__(self) -> None:
        self._lags: deque[tuple[float, float]] = deque(maxlen=round(max(SPANS_S) / LEAST_GAP_S))
        self._slopes: deque[tuple[float, float]] = deque(maxlen=KEPT_S)

    def add(self, stamp_s: float, arrival_s: float) -> None:
        """The arrival is on a clock that never steps."""
        if not self._lags or arrival_s - self._lags[-1][0] >= LEAST_GAP_S:
            self._lags.append((arrival_s, arrival_s - stamp_s))

    def share(self, now_s: float) -> float:
        """By which it has lately run slow, at most. 0 unless that is sure."""
        if not self._slopes or now_s - self._slopes[-1][0] >= 1:
            # A large error soon shows, and soon makes an island.
            spans = ([each for each in self._lags if each[0] > now_s - own] for own in SPANS_S)
            self._slopes.append((now_s, max(map(_sure_slope, spans), key=abs)))
        return max((slope for at_s, slope in self._slopes if at_s >= now_s - KEPT_S), key=abs)


def _sure_slope(lags: list[tuple[float, float]]) -> float:
    """By medians, which a stall does not move."""
    if len(lags) < LEAST_FRAMES:
        return 0.0
    times_s, lags_s = (np.array(lags) - lags[0]).T
    lag = len(lags) // 3
    slope = float(np.median((lags_s[lag:] - lags_s[:-lag]) / (times_s[lag:] - times_s[:-lag])))
    jitter_s = 1.5 * np.median(abs(np.diff(lags_s - slope * times_s)))
    error = jitter_s / (times_s.std() * len(lags) ** 0.5)
    # A step of the link's delay lies in one half alone.
    halves = zip(np.array_split(times_s, 2), np.array_split(lags_s, 2), strict=True)
    is_even = all(np.polyfit(*half, 1)[0] * slope > slope**2 / 3 for half in halves)
    return slope if is_even and abs(slope) > SURE_ERRORS * error else 0.0
