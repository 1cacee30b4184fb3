"""Two generators of a month's ten-minute history: every signal's MW, and a mode's estimates.

Both give estimates that lag, overlap and are sometimes withheld. journal/associations.md sets their
errors beside those of real estimates.
"""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from scipy import signal

from swingwatch.arrays import Floats
from swingwatch.gateway.associations.found import ModeAssociations
from swingwatch.gateway.associations.ranking import associations
from swingwatch.gateway.associations.terminals import Period
from swingwatch.gateway.history.digest import PERIOD_S, READING, SERIES, Readings

EPOCH, A_DAY, IN_AN_AREA = 1_780_272_000, 144, 6
Random = np.random.Generator


class History(NamedTuple):
    mw: Floats  # [signal, period]
    damping_pct: Floats  # as estimated, NaN where it was withheld
    cause: int
    points_per_100_mw: float

    def readings(self, epoch: int = EPOCH) -> Readings:
        known, ambient = np.flatnonzero(np.isfinite(self.damping_pct)), SERIES.index("ambient")
        rows = [(epoch + at * PERIOD_S, ambient, 0.25, self.damping_pct[at], 1.0) for at in known]
        return np.array(rows, READING)

    def periods(self, *_: int) -> Iterator[tuple[int, Period]]:
        firsts = range(0, len(self.mw), IN_AN_AREA)
        rows = [range(first, min(first + IN_AN_AREA, len(self.mw))) for first in firsts]
        names = [msgspec.msgpack.encode([f"T{row}" for row in own]) for own in rows]
        for at, mw in enumerate(np.ascontiguousarray(self.mw.T, "<f4")):
            values = (mw[first : first + IN_AN_AREA].tobytes() for first in firsts)
            yield EPOCH + at * PERIOD_S, dict(enumerate(zip(names, values, strict=True)))

    def ranked(self, folder: Path = Path("/nonexistent")) -> ModeAssociations:
        names = dict.fromkeys(range(-(-len(self.mw) // IN_AN_AREA)), "")
        end = EPOCH + len(self.damping_pct) * PERIOD_S
        return associations(self.readings(), self.periods, folder, [], names, end).modes[0]


def wander(random: Random, hours: float, *shape: int) -> Floats:
    """With a deviation of 1, and a memory of so many hours."""
    kept = np.exp(-1 / (6 * hours))
    steps = random.normal(0, np.sqrt(1 - kept**2), shape)
    steps[..., 0] = random.normal(size=shape[:-1])
    return np.asarray(signal.lfilter([1], [1, -kept], steps))


def remembered(values: Floats, weights: Floats) -> Floats:
    """A mean of this period and of those before it."""
    padded = np.concatenate([np.full(len(weights) - 1, values[0]), values])
    return np.convolve(padded, weights / weights.sum(), "valid")


def meshed(random: Random, days: float, signals: int, has_cause: bool) -> History:
    """Plants that follow the day's load and wander, and lines that each carry a mix of them. The
    damping has a daily cycle and a wander of its own. Its estimates forget exponentially."""
    count, plants = round(days * A_DAY), signals // 3
    day = 2 * np.pi * np.arange(count) / A_DAY
    load = np.sin(day) + 0.4 * np.sin(2 * day + 1) + 0.5 * wander(random, 48, count)
    own = np.array([wander(random, random.uniform(2, 24), count) for _ in range(plants)])
    made = 500 + random.uniform(0, 100, (plants, 1)) * load + 80 * own
    mix = random.normal(size=(signals - plants, plants))
    mix *= random.permuted(np.tile(np.arange(plants) < 5, (len(mix), 1)), axis=1)
    lines = 0.4 * mix @ made + 25 * wander(random, 6, len(mix), count)
    mw, cause = np.vstack([made, lines]), int(random.integers(signals))
    slope = has_cause * random.choice([-1, 1]) * random.uniform(0.6, 1.5) / mw[cause].std()
    true = 8 + slope * (mw[cause] - mw[cause].mean()) + 0.6 * np.sin(day + random.uniform(0, 6))
    true += 0.7 * wander(random, random.uniform(6, 72), count)
    seen = remembered(true, np.power(0.68, np.arange(12), dtype=float)) + 0.7 * wander(
        random, 0.6, count
    )
    seen[wander(random, 1, count) > 0.85] = np.nan
    return History(mw + random.normal(0, 3, mw.shape), seen, cause, 100 * slope)


def dispatched(random: Random, days: float, signals: int, has_cause: bool) -> History:
    """Units that step on the hour, keep to office hours or go out for days. The damping steps with
    switching that nobody meters. Its estimates are means of 50 minutes, with heavy tails and with
    errors that grow with the damping. A falling damping is withheld more often."""
    count = round(days * A_DAY)

    def steps(hours: float) -> Floats:
        changes = (random.random(count) < 1 / hours) & (np.arange(count) % 6 == 0)
        return np.asarray(random.normal(size=count + 1)[np.cumsum(changes)])

    hour = np.arange(count) // 6 % 24
    office, mw = (hour >= 7) & (hour < 19), np.zeros((signals, count))
    for unit in mw:
        unit += 400 + random.uniform(30, 120) * steps(random.uniform(2, 12))
        unit += random.uniform(0, 150) * office
        unit *= steps(96) < 1.5
    cause = int(random.integers(signals))
    slope = has_cause * random.choice([-1, 1]) * random.uniform(0.6, 1.5) / (mw[cause].std() + 30)
    true = 7 + slope * (mw[cause] - mw[cause].mean()) - 0.8 * office + 0.7 * steps(60)
    true += np.linspace(0, random.normal() * days / 30, count)
    errors = 1.3 * random.standard_t(5, count) * np.sqrt(np.maximum(true, 1) / 7)
    seen = remembered(true + errors, np.ones(5))
    is_falling = true - remembered(true, np.ones(5)) < -0.7
    seen[random.random(count) < np.where(is_falling, 0.6, 0.1)] = np.nan
    return History(mw + random.normal(0, 3, mw.shape), seen, cause, 100 * slope)


GENERATORS: dict[str, Callable[[Random, float, int, bool], History]] = {
    "meshed": meshed,
    "dispatched": dispatched,
}
