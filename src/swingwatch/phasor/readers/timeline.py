"""Where a table's rows lie in time, and how they are put on an even grid."""

import logging
import math
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Literal

import numpy as np

from swingwatch.arrays import RATE_HZ, UNIX_TIMES_S, WINDOW_S, Floats
from swingwatch.phasor.frequency import MIN_RATE, SNAP_TOLERANCE, snap
from swingwatch.phasor.readers.source import MAX_FILE_RATE, MAX_SPAN_S, BadFile, Span

GAP_S = 60  # a longer pause ends a stretch
MAX_MINUTES = 20_000
TOLERATED_SHARE = 0.02  # of rows that are off the grid, or that repeat a time with other values
LONGEST_STEP_S = 0.26  # between uneven rows; a longer one is a gap

log = logging.getLogger(__name__)


def moment(time_s: float) -> str:
    if UNIX_TIMES_S.start <= time_s < UNIX_TIMES_S.stop:
        return datetime.fromtimestamp(time_s, UTC).isoformat(" ", "milliseconds")[:-6] + "Z"
    return f"{time_s:.3f} s"


def checked_rate(rate: float) -> int:
    if not MIN_RATE - 0.5 <= rate <= MAX_FILE_RATE:
        raise BadFile(
            f"it has {rate:.4g} samples a second; {MIN_RATE} to {MAX_FILE_RATE} are needed"
        )
    return round(rate)


def joined(spans: Iterable[Span]) -> list[Span]:
    found: list[Span] = []
    for start_s, end_s in sorted(spans):
        if found and start_s - found[-1][1] < GAP_S:
            start_s, end_s = found[-1][0], max(found.pop()[1], end_s)
        found.append((start_s, end_s))
    return found


def stretches(name: str, chunks: Iterable[Floats]) -> list[Span]:
    """The first and last time of each, without strays such as a device's stamps from 1970."""
    minutes: dict[float, tuple[float, float, int]] = {}
    for times_s in map(np.sort, chunks):
        for part in np.split(times_s, np.flatnonzero(np.diff(times_s // 60)) + 1):
            first_s, last_s, count = minutes.get(part[0] // 60, (part[0], part[-1], 0))
            minutes[part[0] // 60] = min(first_s, part[0]), max(last_s, part[-1]), count + len(part)
        if len(minutes) > MAX_MINUTES:
            raise BadFile(f"it has samples in more than {MAX_MINUTES} minutes; split it by time")
    spans = joined((float(first_s), float(last_s)) for first_s, last_s, _ in minutes.values())
    firsts_s, _, counts = np.array(list(minutes.values())).T
    sizes = np.bincount(np.searchsorted([s for s, _ in spans], firsts_s, "right") - 1, counts)
    apart_s = np.abs([first_s - spans[sizes.argmax()][0] for first_s, _ in spans])
    kept = (apart_s == 0) | ((sizes >= WINDOW_S * MIN_RATE / 2) & (apart_s < MAX_SPAN_S))
    if not kept.all():
        count, first = sizes[~kept].sum(), moment(spans[kept.argmin()][0])
        log.warning("%s: left out %d samples stamped far from the rest: %s", name, count, first)
    return [span for span, is_kept in zip(spans, kept, strict=True) if is_kept]


@dataclass(frozen=True)
class TimeGrid:
    """Rows are on it, or have stamps too coarse to tell them apart, or lie anywhere."""

    rate: int
    kind: Literal["even", "rounded", "uneven"] = "even"
    shift_s: float = 0  # of even stamps, from whole multiples of the step
    tick_s: float = 0  # of rounded ones

    def __str__(self) -> str:
        rounded = f", spread evenly over stamps rounded to {self.tick_s:g} s" * bool(self.tick_s)
        return "uneven steps" if self.kind == "uneven" else f"{self.rate} a second{rounded}"

    def span(self, first_s: float, last_s: float) -> Span:
        ends, _ = snap(np.array([first_s, last_s]) - self.shift_s, self.rate)
        step_s = max(self.tick_s, 1 / self.rate)
        return int(ends[0]) / self.rate, int(ends[1]) / self.rate + step_s

    def place(self, times_s: Floats, values: Floats, start_s: int, end_s: int) -> Floats:
        """[column, sample]. Where two rows give different values for one time, neither counts."""
        count = (end_s - start_s) * self.rate
        if self.kind == "uneven":
            return _interpolated(times_s - start_s, values, np.arange(count) / self.rate)
        if self.kind == "rounded" and len(times_s):
            times_s = self._spread(times_s - start_s) + start_s
        indexes, on_grid = snap(np.nan_to_num(times_s - start_s - self.shift_s, nan=-1), self.rate)
        wanted = on_grid & (indexes >= 0) & (indexes < count)
        indexes, values = indexes[wanted], values.compress(wanted, axis=1)
        in_order = (np.diff(indexes) > 0).all()
        if in_order and len(indexes) == count:
            return values
        found = np.full((len(values), count), np.nan)
        found[:, indexes] = values
        if not in_order:
            np.fmax.at(found.T, indexes, values.T)
            rows, others = np.nonzero(found[:, indexes] > values)
            found[rows, indexes[others]] = np.nan
        return found

    def _spread(self, stamps_s: Floats) -> Floats:
        """Each row follows the last, but not before its stamp. NaN where a stamp lacks a row."""
        if stamps_s[0] > stamps_s[-1]:
            return self._spread(stamps_s[::-1])[::-1]
        _, runs, sizes = np.unique(stamps_s, return_inverse=True, return_counts=True)
        due = self.rate * self.tick_s
        sound = np.abs(sizes[runs] - due) < 0.999
        earliest = np.ceil(stamps_s * self.rate - 0.01)
        sound[runs == 0] = sizes[0] <= math.ceil(due)  # a file may start in the midst of a stamp
        earliest[0] += max(math.floor(due + 1e-6) - sizes[0], 0)
        rows = np.cumsum(sound)
        indexes = rows + np.maximum.accumulate(np.where(sound, earliest - rows, -np.inf))
        return np.where(sound, indexes / self.rate, np.nan)


def find_grid(some_s: Floats, repeats: float, told_rate: float | None) -> TimeGrid:
    """From some thousand stamps in a row, and the share that repeat a time with other values."""
    distinct_s = np.unique(some_s)
    if len(distinct_s) < 2:
        raise BadFile("it has samples at one time only")
    steps_s = np.diff(distinct_s)
    usual_s = np.quantile(steps_s, 0.3, method="lower")
    # Steps rounded to 0.033 and 0.034 average out; absent and repeated rows do not count.
    is_usual = (steps_s > usual_s / 2) & (steps_s < 1.6 * usual_s)
    ticks_s = (t for t in (1, 0.1, 0.01) if np.abs(steps_s / t - np.rint(steps_s / t)).max() < 0.01)
    in_order = abs(np.sign(np.diff(some_s)).sum()) == np.count_nonzero(np.diff(some_s))
    if in_order and (tick_s := next(ticks_s, 0)) and (repeats > TOLERATED_SHARE or usual_s < 0.015):
        is_near = steps_s < 2.5 * tick_s
        sizes = np.unique(some_s, return_counts=True)[1][:-1][is_near][1:]
        rate = told_rate or sizes.sum() / max(steps_s[is_near][1:].sum(), tick_s)
        if tick_s == 1 and len(sizes) and not told_rate:
            rate = float(np.median(sizes))
        if is_near.mean() > 0.9 and abs(rate * tick_s - 1) > 0.15 and abs(rate - round(rate)) < 0.3:
            return TimeGrid(checked_rate(rate), "rounded", tick_s=tick_s)
    rate = checked_rate(1 / steps_s[is_usual].mean())
    shift_s = float(np.angle(np.exp(2j * np.pi * (some_s % 1) * rate).mean())) / (2 * np.pi * rate)
    off_grid = np.abs((some_s - shift_s) * rate % 1 - 0.5) < 0.5 - SNAP_TOLERANCE
    is_sparse = steps_s[is_usual].sum() < steps_s[steps_s < LONGEST_STEP_S].sum() / 4
    if off_grid.mean() > TOLERATED_SHARE or is_sparse:
        return uneven_grid(rate)
    return TimeGrid(rate, shift_s=shift_s)


def uneven_grid(rate: float) -> TimeGrid:
    """At least as fine as the rows, so that `resample` filters all that they hold."""
    return TimeGrid(RATE_HZ * max(math.ceil(rate / RATE_HZ), 2), "uneven")


def _interpolated(times_s: Floats, values: Floats, grid_s: Floats) -> Floats:
    """A solver writes two rows at a switching. The later one stands."""
    from scipy.interpolate import Akima1DInterpolator  # slow to import, and seldom needed

    found = np.full((len(values), len(grid_s)), np.nan)
    times_s, places = np.unique(times_s[::-1].round(6), return_index=True)
    for row, signal in zip(found, values[:, ::-1][:, places], strict=True):
        if len(known_s := times_s[np.isfinite(signal)]) > 2:
            row[:] = Akima1DInterpolator(known_s, signal[np.isfinite(signal)])(grid_s)
            after = np.searchsorted(known_s, grid_s).clip(1, len(known_s) - 1)
            row[np.diff(known_s)[after - 1] > LONGEST_STEP_S] = np.nan
    return found
