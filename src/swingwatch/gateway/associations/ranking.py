"""Ranks the signals for each mode, and names only those that chance would not explain."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cache
from pathlib import Path

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.config import NamedMode
from swingwatch.gateway.associations.found import (
    Association,
    Associations,
    Finding,
    ModeAssociations,
    in_words,
)
from swingwatch.gateway.associations.regression import LEAST_HOURS, Damping, Regression
from swingwatch.gateway.associations.signals import HOUR_S, LAGS, SCADA_FOLDER, Signals
from swingwatch.gateway.associations.terminals import Period
from swingwatch.gateway.history.baselines import by_mode
from swingwatch.gateway.history.digest import KEPT_S, SERIES, Readings

FALSE_NAMING = 0.01  # the chance for one mode, shared among its signals by Bonferroni's rule
ENOUGH_HOURS = 14 * 24  # before "none found" is said
MOST_FITTED, MOST_LISTED = 24, 8
MOST_OF_AN_AREA = 4  # among those fitted, so that no one area can fill the list
AT_ONCE = 2000  # signals


def associations(
    readings: Readings,
    periods: Callable[[int, int], Iterable[tuple[int, Period]]],
    folder: Path,
    named: Sequence[NamedMode],
    names: Mapping[int, str],
    end: int,
) -> Associations:
    """Over the 30 days before `end`. `folder` is a gateway's or a study's."""
    readings = readings[(readings["start"] >= end - KEPT_S) & (readings["start"] < end)]
    readings = readings[readings["series"] == SERIES.index("ambient")]
    signals = Signals(start := int(readings["start"].min(initial=end)), end, len(names))
    signals.add_terminals(periods(signals.from_s, signals.to_s))
    signals.add_scada(folder / SCADA_FOLDER)
    modes = [of_mode(name, own, signals) for name, own in by_mode(readings, named)]
    for mode in modes:
        mode.text = in_words(mode, names)
    return Associations(start, end, sorted(modes, key=lambda m: m.frequency_hz), signals.problems)


def of_mode(name: str | None, readings: Readings, signals: Signals) -> ModeAssociations:
    hz = np.percentile(readings["frequency_hz"].astype(float), (50, 0, 100)).round(3).tolist()
    readings = readings[readings["start"] < signals.to_s]
    hours, places, counts = np.unique(
        readings["start"] // HOUR_S, return_inverse=True, return_counts=True
    )
    pct = np.bincount(places, readings["damping_pct"]) / counts
    damping = Damping(hours, pct, counts.astype(float))
    known_hours, found = np.zeros(0), list[Association]()
    if len(hours) >= LEAST_HOURS and signals.listed:
        known_hours, found = _ranked(damping, signals)
    finding: Finding = "associated" if found else "not_enough_history"
    if not found and len(known_hours) and np.median(known_hours) >= ENOUGH_HOURS:
        finding = "none_found"
    return ModeAssociations(name, hz[0], hz[1], hz[2], finding, len(hours), len(known_hours), found)


def _ranked(damping: Damping, signals: Signals) -> tuple[Floats, list[Association]]:
    """The hours of each signal that was tested, and those that are named."""

    @cache
    def regression(is_known: bytes) -> Regression:
        return Regression(damping.only(np.frombuffer(is_known, bool)))

    whole, count = regression(np.ones(len(damping.hours), bool).tobytes()), len(signals.listed)
    promise, known_hours = np.zeros(count), np.zeros(count)
    for first in range(0, count, AT_ONCE):
        mw = signals.hourly(rows := slice(first, min(first + AT_ONCE, count)), damping.hours)
        known_hours[rows] = np.isfinite(mw).sum(axis=0)
        if (is_tested := known_hours[rows] >= LEAST_HOURS).any():
            promise[rows][is_tested] = whole.promise(mw[:, is_tested])
    known_hours, clear = known_hours[known_hours >= LEAST_HOURS], []
    for row in _most_promising(promise, signals):
        mw = np.hstack([signals.hourly(slice(row, row + 1), damping.hours, lag) for lag in LAGS])
        own, mw = regression((is_known := np.isfinite(mw[:, 0])).tobytes()), mw[is_known]
        test = own.tested(mw[:, :2])  # the longest lag matters to a slope's size, not to its test
        if test and test.chance * len(known_hours) < FALSE_NAMING:
            clear.append((test, row, own, mw))
    found = []
    for test, row, own, mw in sorted(clear, key=lambda each: -each[0].score)[:MOST_LISTED]:
        slope = own.measured(mw)
        if slope and min(bound * test.value for bound in slope.interval) > 0:
            value, low, high = (float(f"{100 * x:.4g}") for x in (slope.value, *slope.interval))
            least_mw, most_mw = np.percentile(mw[:, 0], (5, 95)).round(1).tolist()
            figures = value, (low, high), (least_mw, most_mw), len(mw), round(test.score, 1)
            area, name = signals.listed[row]
            found.append(Association(area, name, *figures))
    return known_hours, found


def _most_promising(promise: Floats, signals: Signals) -> list[int]:
    chosen: list[int] = []
    for row in np.argsort(-promise)[: np.count_nonzero(promise)].tolist():
        area = signals.listed[row].area
        if area is None or sum(signals.listed[c].area == area for c in chosen) < MOST_OF_AN_AREA:
            chosen.append(row)
        if len(chosen) == MOST_FITTED:
            break
    return chosen
