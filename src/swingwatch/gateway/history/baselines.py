"""Each mode over days and weeks, beside its usual band.

Modes are told apart here by frequency alone, from the whole month at once. A mode's number would
not do: it changes whenever the frequency jumps, which is just when an engineer wants to compare.
"""

import asyncio
from collections.abc import Sequence
from itertools import pairwise
from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from swingwatch.arrays import Floats
from swingwatch.config import NamedMode
from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.history.digest import (
    FIGURES,
    KEPT_S,
    PERIOD_S,
    SERIES,
    Digest,
    Readings,
    troughs_in,
)
from swingwatch.gateway.history.survey import Survey
from swingwatch.record import Series
from swingwatch.signals.swing import SAME_SWING_HZ

DAY_S = 24 * 3600
Days = Literal[1, 7, 30, 365]
STEP_S_BY_DAYS: dict[Days, int] = {1: PERIOD_S, 7: 3600, 30: 4 * 3600, 365: DAY_S}
USUAL_PERCENTILES = (10, 90)
LEAST_USUAL_PERIODS = 12
MOST_MODES = 12
CLOUD_POINTS, LEAST_DAMPED = 2000, 100


class Course(Struct):
    """One figure of one mode. Each list has a value for each of its history's `starts`."""

    median: list[float]
    least: list[float]  # of the periods in the step, so that a short dip is not averaged away
    most: list[float]
    latest: float  # in the newest period
    usual: tuple[float, float] | None  # holds 8 in 10 of the month's periods


class History(Struct):
    starts: list[int]  # of the steps that have a reading
    periods: int  # of the month, with a reading
    latest_start: int  # of the newest of them
    frequency_hz: Course
    damping_pct: Course
    amplitude_mhz: Course


class Baseline(Struct):
    name: str | None  # of the configured band
    frequency_hz: float
    from_hz: float  # the lowest and highest that it has had
    to_hz: float
    series: dict[Series, History]


class Baselines(Struct):
    start: int
    end: int
    step_s: int
    modes: list[Baseline]
    lacking: list[
        tuple[int, int]
    ]  # spans that this gateway has yet to read, or that have no records


class AgainstFlow(Struct):
    name: str | None
    frequency_hz: float
    series: dict[Series, list[tuple[int, float, float]]]  # each period's start, MW and damping


async def read_baselines(
    digest: Digest, survey: Survey, clock: ClusterClock, named: Sequence[NamedMode], days: Days
) -> Baselines:
    end, step_s = int(clock.now_s()), STEP_S_BY_DAYS[days]
    start, lacking = end - days * DAY_S, await digest.lacking()
    readings = await digest.readings()
    if days * DAY_S > KEPT_S:
        older = await survey.readings(start, int(readings["start"].min(initial=end)))
        readings = np.concatenate([older, readings])
    modes = await asyncio.to_thread(baselines, readings, named, start, step_s)
    return Baselines(start, end, step_s, modes, lacking)


def baselines(
    readings: Readings, named: Sequence[NamedMode], from_s: int, step_s: int
) -> list[Baseline]:
    """Lists the modes by frequency. `readings` are at least the month's, whatever the span."""
    found = [_baseline(name, own, from_s, step_s) for name, own in by_mode(readings, named)]
    return sorted(found, key=lambda baseline: baseline.frequency_hz)


def against_flow(
    readings: Readings, flows_mw: dict[int, float], named: Sequence[NamedMode]
) -> list[AgainstFlow]:
    """Of many periods, the least damped are all given, and an even choice of the others."""

    def cloud(own: Readings) -> list[tuple[int, float, float]]:
        ranks = np.argsort(own["damping_pct"])
        own = own[np.union1d(ranks[:LEAST_DAMPED], ranks[:: len(ranks) // CLOUD_POINTS + 1])]
        points = zip(own["start"].tolist(), _listed(own["damping_pct"]), strict=True)
        return [(start, flows_mw[start], pct) for start, pct in points]

    found = [
        AgainstFlow(name, _listed(np.median(own["frequency_hz"], keepdims=True))[0], clouds)
        for name, own in by_mode(readings, named)
        if (clouds := {series: cloud(part) for series, part in _by_series(own).items()})
    ]
    return sorted(found, key=lambda mode: mode.frequency_hz)


def _by_series(readings: Readings) -> dict[Series, Readings]:
    parts = {series: readings[readings["series"] == index] for index, series in enumerate(SERIES)}
    return {series: own for series, own in parts.items() if len(own)}


def by_mode(readings: Readings, named: Sequence[NamedMode]) -> list[tuple[str | None, Readings]]:
    modes: list[tuple[str | None, Readings]] = []
    for band in named:
        hz = readings["frequency_hz"]
        is_inside = (band.from_hz <= hz) & (hz < band.to_hz)
        modes += [(band.name, _least_damped(readings[is_inside]))] * bool(is_inside.any())
        readings = readings[~is_inside]
    commonest = sorted(_told_apart(readings), key=len, reverse=True)[:MOST_MODES]
    return modes + [(None, own) for own in commonest]


def _least_damped(readings: Readings) -> Readings:
    """One for each period and series. A median of two modes would be the figure of neither."""
    ranked = readings[np.argsort(readings["damping_pct"], kind="stable")]
    return ranked[np.unique(len(SERIES) * ranked["start"] + ranked["series"], return_index=True)[1]]


def _told_apart(readings: Readings) -> list[Readings]:
    if not len(readings):
        return []
    readings = readings[np.argsort(readings["frequency_hz"])]
    peaks = np.split(readings, troughs_in(readings["frequency_hz"]))
    modes = peaks[:1]
    for lower, upper in pairwise(peaks):
        is_one = _is_one_mode(modes[-1], upper) and _gap_hz(lower, upper) <= SAME_SWING_HZ
        modes.append(np.concatenate([modes.pop(), upper]) if is_one else upper)
    return modes


def _gap_hz(lower: Readings, upper: Readings) -> float:
    return float(upper["frequency_hz"][0] - lower["frequency_hz"][-1])


def _is_one_mode(one: Readings, other: Readings) -> bool:
    """A mode that is lower by day than by night makes two peaks, but seldom both at once."""
    starts = np.unique(one["start"]), np.unique(other["start"])
    return 2 * len(np.intersect1d(*starts)) < min(map(len, starts))


def _baseline(name: str | None, readings: Readings, from_s: int, step_s: int) -> Baseline:
    low_hz, middle_hz, high_hz = _listed(np.percentile(readings["frequency_hz"], (0, 50, 100)))
    histories = {s: _history(own, from_s, step_s) for s, own in _by_series(readings).items()}
    return Baseline(name, middle_hz, low_hz, high_hz, histories)


def _history(readings: Readings, from_s: int, step_s: int) -> History:
    periods = len(np.unique(readings["start"]))
    steps = readings["start"] // step_s * step_s
    is_shown = steps + step_s > from_s
    latest = _least_damped(readings[readings["start"] == readings["start"].max()])
    courses = [
        Course(
            *_by_step(steps[is_shown], readings[figure][is_shown]),
            _listed(latest[figure])[0],
            _usual(readings[figure]) if periods >= LEAST_USUAL_PERIODS else None,
        )
        for figure in FIGURES
    ]
    return History(np.unique(steps[is_shown]).tolist(), periods, int(latest["start"][0]), *courses)


def _by_step(
    steps: NDArray[np.int64], values: Floats
) -> tuple[list[float], list[float], list[float]]:
    """The median, the least and the most in each step."""
    order = np.lexsort((values, steps))
    _, firsts, counts = np.unique(steps[order], return_index=True, return_counts=True)
    ranked, lasts = values[order], firsts + counts - 1
    medians = (ranked[(firsts + lasts) // 2] + ranked[(firsts + lasts + 1) // 2]) / 2
    return _listed(medians), _listed(ranked[firsts]), _listed(ranked[lasts])


def _usual(values: Floats) -> tuple[float, float]:
    low, high = _listed(np.percentile(values, USUAL_PERCENTILES))
    return low, high


def _listed(values: Floats) -> list[float]:
    return list(np.round(values.astype(float), 3).tolist())
