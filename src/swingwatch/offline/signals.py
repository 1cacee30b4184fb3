"""The signals that an analyst has chosen from a recording."""

import math
import warnings
from collections.abc import Sequence
from dataclasses import dataclass
from fnmatch import fnmatchcase
from functools import cached_property

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.errors import UserError
from swingwatch.phasor.names import folded, shown
from swingwatch.phasor.recording import Recording
from swingwatch.phasor.resample import first_index

# The end of a size's key in JSON, and its unit in words. Voltages are relative, so that a model's
# per-unit values compare with kV.
UNITS = {
    "frequency": ("mhz", "mHz"),
    "mw": ("mw", "MW"),
    "mvar": ("mvar", "Mvar"),
    "kv": ("voltage_pct", "% of kV"),
}


@dataclass(frozen=True)
class Signals:
    recording: Recording
    roster: Sequence[int]
    quantity: str = "frequency"
    patterns: Sequence[str] = ()  # of stations' or terminals' names. Default: all

    @cached_property
    def names(self) -> dict[int, dict[int, str]]:
        """Of the chosen ones, by area and by place in it."""
        recording, is_power = self.recording, self.quantity in ("mw", "mvar")
        names_in = recording.terminal_names if is_power else recording.sensor_names
        every = [(a, at, name) for a in self.roster for at, name in enumerate(names_in(a))]
        chosen: dict[int, dict[int, str]] = {}
        for pattern in [*filter(None, self.patterns)] or ["*"]:
            plain = folded(pattern).replace("[", "[[]")
            if not (found := [each for each in every if fnmatchcase(folded(each[2]), plain)]):
                kind = "terminal with power" if is_power else "station"
                raise UserError(f"no {kind} matches {shown(pattern)}; --list-areas shows the names")
            for area, at, name in found:
                chosen.setdefault(area, {})[at] = name
        return chosen

    def read(self, area: int, start_s: float, end_s: float) -> Floats:
        """[signal, sample] at RATE_HZ, in the quantity's unit, and NaN where missing."""
        recording, rows = self.recording, list(self.names[area])
        if self.quantity == "frequency":
            hz = recording.samples(area, start_s, end_s)[rows]
            return np.asarray(1000 * (hz - np.where(hz < 55, 50, 60)))
        if self.quantity != "kv":
            return np.asarray(
                getattr(recording.terminals(area, start_s, end_s), self.quantity)[rows]
            )
        whole_s = math.floor(start_s)
        first, end = (first_index(at_s, RATE_HZ) - whole_s * RATE_HZ for at_s in (start_s, end_s))
        kv = recording.as_given(area, "voltage_kv", whole_s, math.ceil(end_s), RATE_HZ)[
            rows, first:end
        ]
        with warnings.catch_warnings(action="ignore"):  # numpy warns of stations with no voltage.
            return np.asarray(
                100 * (np.where(kv > 0, kv, np.nan) / np.nanmedian(kv, axis=1)[:, None] - 1)
            )
