"""The ambient modes that have fallen, followed from record to record.

It takes long odds to call a fall, and they waver while the mode stays poorly damped.
"""

from math import sqrt

from msgspec.structs import replace

from swingwatch.record import Mode, Withheld
from swingwatch.swing import WELL_DAMPED_PCT, same_swing


class Falls:
    def __init__(self, safe_pct: float = WELL_DAMPED_PCT) -> None:
        self.hz: list[float] = []  # of the modes that have not read as safe since a fall
        self._safe_pct = safe_pct

    def follow(self, modes: list[Mode], withheld: list[Withheld]) -> list[Withheld]:
        """Takes the next record's modes. Those that are still changing keep their warnings."""
        listed: list[Mode | Withheld] = [*modes, *withheld]
        self.hz = [each.frequency_hz for each in listed if self._has_fallen(each)]
        return [
            replace(each, may_be_poorly_damped=True)
            if each.reason == "changing" and each.frequency_hz in self.hz
            else each
            for each in withheld
        ]

    def _has_fallen(self, mode: Mode | Withheld) -> bool:
        had_fallen = any(same_swing(mode.frequency_hz, hz) for hz in self.hz)
        return mode.fell_from_pct is not None or (had_fallen and _pct(mode) < self._safe_pct)


def _pct(mode: Mode | Withheld) -> float:
    """As the alarms judge it, by the figure or the middle of the range."""
    if isinstance(mode, Mode):
        return mode.damping_pct
    low_pct, high_pct = mode.damping_range_pct or (0, 0)
    return sqrt(low_pct * high_pct) if low_pct > 0 else 0
