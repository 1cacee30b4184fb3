"""How fast a stream's clock drifts, by its frames' stamps against their arrival.

A sensor whose clock runs slow reads the frequency too high by the same share, and so looks like an
island. Its frames also come ever later than their stamps, which those of a true island do not.
"""

from collections import deque
from itertools import pairwise
from statistics import median

SPANS_S = 6, 12, 24  # of the slopes. A longer one is later, but stands more jitter
KEPT_S = 24  # the two stretches in which an island is told
LEAST_GAP_S, LEAST_FRAMES = 0.25, 4  # a steady stream is timed only when it is read, every 2 s
STEADY_S = 1e-3  # the least drift that looks like an island moves the lags so far in 4 s
LEAST_SHARE = 1e-4  # less excuses no island
SURE_ERRORS = 4.0  # a link's jitter must not pass for drift, and so excuse a true island

Lags = list[tuple[float, float]]  # each arrival, and how long after its stamp that was


class Drift:
    """One stream's."""

    def __init__(self) -> None:
        self._lags: deque[tuple[float, float]] = deque(maxlen=round(max(SPANS_S) / LEAST_GAP_S))
        self._slopes: deque[tuple[float, float]] = deque(maxlen=KEPT_S)

    def add(self, stamp_s: float, arrival_s: float) -> None:
        """The arrival is on a clock that never steps."""
        if not self._lags or arrival_s - self._lags[-1][0] >= LEAST_GAP_S:
            self._lags.append((arrival_s, arrival_s - stamp_s))

    @property
    def is_unsteady(self) -> bool:
        """Whether the lags scatter or slide. An arrival every 2 s then cannot tell which."""
        lags_s = [lag_s for at_s, lag_s in self._lags if at_s > self._lags[-1][0] - KEPT_S]
        return bool(lags_s) and max(lags_s) - min(lags_s) > STEADY_S

    def share(self, now_s: float) -> float:
        """By which it has lately run slow, at most. 0 unless that is sure."""
        if not self._slopes or now_s - self._slopes[-1][0] >= 1:
            lags = [each for each in self._lags if each[0] > now_s - 2 * KEPT_S]
            spans = ([each for each in lags if each[0] > now_s - own - 0.5] for own in SPANS_S)
            self._slopes.append((now_s, max((_sure_slope(own, lags) for own in spans), key=abs)))
        return max((slope for at_s, slope in self._slopes if at_s >= now_s - KEPT_S), key=abs)


def _sure_slope(lags: Lags, longer: Lags) -> float:
    """A few arrivals cannot show the jitter, so that comes from the `longer` span."""
    if len(lags) < LEAST_FRAMES or len(longer) < 2 * LEAST_FRAMES:
        return 0.0
    if abs(slope := _slope(lags)) < LEAST_SHARE:
        return 0.0
    # A step of the link's delay lies in one half alone.
    half = (len(lags) + 1) // 2
    if any(_slope(own) / slope < 1 / 3 for own in (lags[:half], lags[-half:])):
        return 0.0
    steps = [(b[0] - a[0], b[1] - a[1]) for a, b in pairwise(longer)]
    # The drift may have begun at any time, so each step may have it or not.
    jitter_s = 1.5 * min(
        median(abs(rise - slope * apart * (at >= first)) for at, (apart, rise) in enumerate(steps))
        for first in (0, len(longer) - len(lags))
    )
    error = jitter_s / (lags[-1][0] - lags[0][0]) * (12 / len(lags)) ** 0.5
    return slope if abs(slope) > SURE_ERRORS * error else 0.0


def _slope(lags: Lags) -> float:
    """By medians, which a stall does not move."""
    pairs = zip(lags, lags[max(len(lags) // 2, 1) :], strict=False)
    return median((b[1] - a[1]) / (b[0] - a[0]) for a, b in pairs)
