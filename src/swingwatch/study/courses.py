"""Each mode's damping through a study.

A mode whose damping falls is often withheld, with only a range. Baselines have certified figures
alone, so they would be blank just when it matters. A course has both.
"""

from collections.abc import Iterable, Sequence
from itertools import groupby

import numpy as np
from msgspec import Struct

from swingwatch.config import NamedMode
from swingwatch.gateway.history.baselines import Baseline, baselines
from swingwatch.gateway.history.digest import READING, Range
from swingwatch.record import Series
from swingwatch.signals.swing import same_swing

Reading = tuple[int, int, float, float, float]  # as READING


class Course(Struct):
    baseline: Baseline
    ranges: list[tuple[int, float, float]]  # The lowest range of each step that has one.
    told: list[tuple[int, float]] = []  # The steps and the figures of its events and alarms.

    def lowest(self) -> tuple[float, float, int] | None:
        """The bounds and the start of its least damped step. A certified figure is both bounds."""
        steps = [(low, high, start) for start, low, high in self.ranges]
        steps += ((pct, pct, start) for start, pct in self.told)
        for history in self.baseline.series.values():
            pct = history.damping_pct.least
            steps += zip(pct, pct, history.starts, strict=True)
        return min(steps, key=lambda step: step[0] + step[1], default=None)


def courses(
    readings: list[Reading],
    ranges: list[Range],
    named: Sequence[NamedMode],
    from_s: int,
    step_s: int,
    told: Iterable[tuple[int, Series, float, float]] = (),
) -> list[Course]:
    """By frequency. A mode that was never certified has a baseline with no series. `told` is as
    from `dampings_told`."""
    modes = baselines(np.array(readings, READING), named, from_s, step_s)
    others = [(at, 0, hz, 0, 0) for at, hz, *_ in ranges if _nearest(modes, hz) is None]
    for mode in baselines(np.array(others, READING), named, from_s, step_s):
        modes.append(Baseline(mode.name, mode.frequency_hz, mode.from_hz, mode.to_hz, {}))
    modes.sort(key=lambda mode: mode.frequency_hz)
    found = [Course(mode, []) for mode in modes]
    for step, own in groupby(ranges, lambda each: each[0] // step_s * step_s):
        safest_first = sorted(own, key=lambda each: -each[2] - each[3])
        lowest = {_nearest(modes, hz): (step, low, high) for _, hz, low, high in safest_first}
        for at, bounds in lowest.items():
            if at is not None and step + step_s > from_s:
                found[at].ranges.append(bounds)
    for at_s, _, hz, pct in told:
        if at_s >= from_s and (at := _nearest(modes, hz)) is not None:
            found[at].told.append((at_s // step_s * step_s, pct))
    return found


def _nearest(modes: list[Baseline], hz: float) -> int | None:
    near = (
        (abs(mode.frequency_hz - hz), at)
        for at, mode in enumerate(modes)
        if same_swing(hz, min(max(hz, mode.from_hz), mode.to_hz))
    )
    return min(near, default=(0, None))[1]
