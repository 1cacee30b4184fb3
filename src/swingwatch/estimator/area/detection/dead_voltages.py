"""Remembers each voltage's level, which `phasor/liveness.py` knows only within a window.

A line that was switched out earlier may have an induced voltage as steady as a live one. As a share
of so small a voltage, its ripple would be a large swing.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from itertools import chain

import numpy as np

from swingwatch.arrays import INDUCED_KV, LIVE_SHARE, Floats, Readings, ranges
from swingwatch.estimator.area.detection.voltage import MAX_VOLTAGES

NEW_LEVEL = 3.0  # after a change by this factor, its noise is another share of it


class LiveLevels:
    """Each station's voltage while it was live, which tells it from a dead one ever after."""

    def __init__(self, levels_kv: dict[str, float]) -> None:
        self.levels_kv = levels_kv
        self._stations, self._keys = list[tuple[str, ...]](), list[str]()  # of the last window

    def without_dead(
        self, readings: Sequence[Readings], is_new: bool
    ) -> tuple[list[Readings], list[str]]:
        """With NaN for each dead voltage; and the stations whose voltage has a new level.

        Only a new window is remembered.
        """
        found, moved, levels_kv = [], [], {}
        stations = [own.stations for own in readings if own.voltage_kv is not None]
        if stations != self._stations:
            self._stations, self._keys = stations, _keys(stations)
        keys = iter(self._keys)
        for own in readings:
            if (kv := own.voltage_kv) is not None:
                lows, highs, _ = ranges(kv).tolist()
                for row, (low, high, key) in enumerate(zip(lows, highs, keys, strict=False)):
                    old_kv = levels_kv[key] = self.levels_kv.get(key, 0.0)
                    if high >= low and not (old_kv < NEW_LEVEL * low and high < NEW_LEVEL * old_kv):
                        kv = kv.copy() if kv is own.voltage_kv else kv
                        levels_kv[key] = _drop_dead(kv[row], old_kv)
                        moved += [own.stations[row]] * (is_new and 0 < old_kv != levels_kv[key])
            found.append(own if kv is own.voltage_kv else replace(own, voltage_kv=kv))
        if is_new and levels_kv != self.levels_kv:
            # A stream that is absent for a while keeps its levels.
            kept = [*(levels_kv | self.levels_kv | levels_kv).items()]
            self.levels_kv = dict(kept[: len(levels_kv) + MAX_VOLTAGES])
        return found, moved


def _keys(stations: list[tuple[str, ...]]) -> list[str]:
    """Two PMUs may have one name, so each is numbered."""
    keys, counts = [], Counter[str]()
    for name in chain(*stations):
        counts[name] += 1
        keys.append(f"{name} {counts[name]}")
    return keys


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
