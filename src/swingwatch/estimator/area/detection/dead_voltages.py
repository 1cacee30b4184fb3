"""Leaves out what a PMU reads on a line that is switched out.

As a share of so small a voltage, its noise would be a huge swing.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy import fft

from swingwatch.arrays import Floats, Readings, bridged, hann
from swingwatch.estimator.area.detection.voltage import MAX_VOLTAGES

DEAD_SHARE = 0.1  # of the live voltage. What other lines induce stays under it
LIVE_KV = 5.0  # a voltage that stays over this is live, even if a wrong scale once made it larger
NEW_LEVEL = 3.0  # after a change by this factor, its noise is another share of it
MOST_NOISE = 0.01  # of a live voltage. It is all the error that the standard allows a PMU


class LiveLevels:
    """Each station's voltage while it was live, which tells it from a dead one ever after."""

    def __init__(self, levels_kv: dict[str, float]) -> None:
        self.levels_kv = levels_kv

    def without_dead(
        self, readings: Sequence[Readings], is_new: bool
    ) -> tuple[list[Readings], list[str]]:
        """With NaN for each dead voltage; and the stations whose voltage has a new level.

        Only a new window is remembered.
        """
        found, moved, levels_kv, counts = [], [], {}, Counter[str]()
        for own in readings:
            if (kv := own.voltage_kv) is not None:
                lows, highs = np.fmin.reduce(kv, 1).tolist(), np.fmax.reduce(kv, 1).tolist()
                for row, (name, low, high) in enumerate(
                    zip(own.stations, lows, highs, strict=True)
                ):
                    counts[name] += 1  # two PMUs may have one name
                    old_kv = self.levels_kv.get(key := f"{name} {counts[name]}", 0.0)
                    is_usual = old_kv / NEW_LEVEL < low <= high < NEW_LEVEL * old_kv
                    levels_kv[key] = old_kv
                    if high >= low and not (is_usual and _is_smooth(kv[row], low, high)):
                        kv = kv.copy() if kv is own.voltage_kv else kv
                        levels_kv[key] = _drop_dead(kv[row], old_kv)
                        moved += [name] * (is_new and 0 < old_kv != levels_kv[key])
            found.append(own if kv is own.voltage_kv else replace(own, voltage_kv=kv))
        if is_new and levels_kv != self.levels_kv:
            # A stream that is absent for a while keeps its levels.
            kept = [*(levels_kv | self.levels_kv | levels_kv).items()]
            self.levels_kv = dict(kept[: len(levels_kv) + MAX_VOLTAGES])
        return found, moved


def _is_smooth(kv: Floats, low: float, high: float) -> bool:
    """A quick test, which most voltages pass even in a fault."""
    if high - low < 4 * MOST_NOISE * low:
        return True
    changes, most_kv = abs(kv[1:] - kv[:-1]), MOST_NOISE * low
    return bool(np.count_nonzero(changes < most_kv) > np.count_nonzero(changes >= most_kv))


def _drop_dead(kv: Floats, level_kv: float) -> float:
    """Changes one station's samples in place, and returns its live level. 0 if none is known."""
    kv[~((kv > 0) & (kv < np.inf))] = np.nan
    if np.isnan(kv).all():
        return level_kv
    usual_kv = float(np.nanmedian(kv))
    is_dead = usual_kv < min(DEAD_SHARE * level_kv, LIVE_KV) or _is_noise(kv / np.float64(usual_kv))
    if is_dead:
        kv[kv < max(DEAD_SHARE * level_kv, usual_kv / DEAD_SHARE)] = np.nan
        return level_kv
    kv[(kv < DEAD_SHARE * usual_kv) | (kv > usual_kv / DEAD_SHARE)] = np.nan
    return level_kv if level_kv / NEW_LEVEL < usual_kv < NEW_LEVEL * level_kv else usual_kv


def _is_noise(shares: Floats) -> bool:
    """Most of its changes are large, unlike a fault's, and so is most of its spectrum, unlike a
    swing's."""
    known = np.isfinite(shares)
    if known.sum() < 2 or np.median(abs(np.diff(shares[known]))) < MOST_NOISE:
        return False
    given = np.flatnonzero(known)
    line = bridged(shares, known)[given[0] : given[-1] + 1]
    taper = hann(len(line))
    powers = abs(fft.rfft((line - line.mean()) * taper)) ** 2 / (taper @ taper)
    # Lost frames spread a little of a large swing over the whole spectrum.
    return bool(np.median(powers) > max(MOST_NOISE**2, powers.mean() / 3))
