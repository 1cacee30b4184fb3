"""Finds the swings that have been large on average, however they swell, fade and stray."""

from collections import deque
from itertools import islice, pairwise
from statistics import median_low
from typing import NamedTuple

from swingwatch.arrays import STEP_S
from swingwatch.estimator.area.detection.envelope import SeenSwing
from swingwatch.estimator.area.detection.room import share_of_large
from swingwatch.estimator.tuning import warnings as tuning
from swingwatch.signals.swing import SLOWEST_HZ

_MEAN_OVER = tuning.MEAN_OVER_S, tuning.MEAN_OVER_CYCLES


class Reading(NamedTuple):
    share: float  # of the large size
    hz: float


class LargeOnAverage:
    """One area's. A window that it was not given counts neither way."""

    def __init__(self) -> None:
        self._windows = deque[list[Reading]](maxlen=_windows_in(*_MEAN_OVER, SLOWEST_HZ))

    def add(self, swings: list[SeenSwing]) -> None:
        self._windows.appendleft([Reading(share_of_large(each), each.hz) for each in swings])

    def usual(self, swing: SeenSwing, swings: list[SeenSwing]) -> Reading | None:
        """The median size and frequency in its band, if that band has long been large, and this is
        the largest of the window's `swings` there."""
        if (share := share_of_large(swing)) < tuning.LEAST_OF_LARGE or any(
            _is_near(each.hz, swing.hz) and share_of_large(each) > share for each in swings
        ):
            return None
        short = _windows_in(tuning.LARGE_FOR_S, tuning.LARGE_FOR_CYCLES, swing.hz)
        lately = self._largest_near(swing.hz, short + tuning.DIPS)
        if sum(each.share >= tuning.LEAST_OF_LARGE for each in lately) < tuning.GOING_SHARE * short:
            return None  # it has died away since, and this may be a new ringdown
        past = self._largest_near(swing.hz, long := _windows_in(*_MEAN_OVER, swing.hz))
        if _take_turns(past):
            past = self._largest_near(_median(past).hz, long, tuning.KEPT_FACTOR)
        if sum(min(each.share, tuning.MOST_OF_LARGE) for each in past) >= long:
            return _median(past)
        stays_large = share >= 1 and sum(each.share >= 1 for each in lately) >= short
        return _median(lately) if stays_large else None

    def _largest_near(
        self, hz: float, count: int, factor: float = tuning.STRAY_FACTOR
    ) -> list[Reading]:
        """In each of so many last windows that has a swing there."""
        near = (
            [r for r in own if _is_near(r.hz, hz, factor)] for own in islice(self._windows, count)
        )
        return [max(own) for own in near if own]


def _take_turns(largest: list[Reading]) -> bool:
    """True if these are several modes, which must not add up to one large swing. The largest of
    several jumps from one frequency to another, while one swing that strays moves step by step."""
    jumps = sum(not _is_near(a.hz, b.hz, tuning.KEPT_FACTOR) for a, b in pairwise(largest))
    return jumps > tuning.MOST_JUMPS * len(largest)


def _median(readings: list[Reading]) -> Reading:
    return Reading(*map(median_low, zip(*readings, strict=True)))


def _is_near(one_hz: float, other_hz: float, factor: float = tuning.STRAY_FACTOR) -> bool:
    return 1 / factor < one_hz / other_hz < factor


def _windows_in(seconds: float, cycles: float, hz: float) -> int:
    return round(max(seconds, cycles / hz) / STEP_S)
