"""Remembers each voltage's level, which `phasor/liveness.py` knows only within a window.

A line that was switched out earlier may have an induced voltage as steady as a live one. As a share
of so small a voltage, its ripple would be a large swing.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from swingwatch.arrays import INDUCED_KV, LIVE_SHARE, Floats, Readings
from swingwatch.estimator.area.detection.voltage import MAX_VOLTAGES

NEW_LEVEL = 3.0  # after a change by this factor, its noise is another share of it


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
                    if high >= low and not is_usual:
                        kv = kv.copy() if kv is own.voltage_kv else kv
                        levels_kv[key] = _drop_dead(kv[row], old_kv)
                        moved += [name] * (is_new and 0 < old_kv != levels_kv[key])
            found.append(own if kv is own.voltage_kv else replace(own, voltage_kv=kv))
        if is_new and levels_kv != self.levels_kv:
            # A stream that is absent for a while keeps its levels.
            kept = [*(levels_kv | self.levels_kv | levels_kv).items()]
            self.levels_kv = dict(kept[: len(levels_kv) + MAX_VOLTAGES])
        return found, moved


def _drop_dead(kv: Floats, level_kv: float) -> float:
    """Changes one station's samples in place, and returns its live level. 0 if none is known."""
    kv[~((kv > 0) & (kv < np.inf))] = np.nan
    if np.isnan(kv).all():
        return level_kv
    usual_kv = float(np.nanmedian(kv))
    if usual_kv < min(LIVE_SHARE * level_kv, INDUCED_KV):
        kv[kv < max(LIVE_SHARE * level_kv, usual_kv / LIVE_SHARE)] = np.nan
        return level_kv
    kv[(kv < LIVE_SHARE * usual_kv) | (kv > usual_kv / LIVE_SHARE)] = np.nan
    return level_kv if level_kv / NEW_LEVEL < usual_kv < NEW_LEVEL * level_kv else usual_kv
