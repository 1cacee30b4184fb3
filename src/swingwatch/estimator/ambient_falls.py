"""The ambient modes that have fallen, followed from record to record.

It takes long odds to call a fall, and they waver while the mode stays poorly damped.
"""

from math import sqrt

from msgspec.structs import replace

from swingwatch.record import Mode, Withheld
from swingwatch.signals.swing import WELL_DAMPED_PCT, same_swing

# A fall is forgotten once so many records in a row, or ten minutes, have listed only other modes.
UNLISTED_RECORDS = 75
_NO_EVIDENCE = "too_few_witnesses", "forced_or_undamped"  # such a range may be liars', or a tone's


class Falls:
    def __init__(self, safe_pct: float = WELL_DAMPED_PCT) -> None:
        self._unlisted: dict[float, int] = {}  # by frequency: the records since it was last listed
        self._safe_pct = safe_pct

    @property
    def hz(self) -> list[float]:
        """Of the modes that have not read as safe since a fall."""
        return list(self._unlisted)

    def follow(self, modes: list[Mode], withheld: list[Withheld]) -> list[Withheld]:
        """Takes the next record's modes. Those that have not recovered keep their warnings."""
        listed: list[Mode | Withheld] = [*modes, *withheld]
        missing = {
            hz: records + bool(listed)
            for hz, records in self._unlisted.items()
            if records < UNLISTED_RECORDS
            and not any(same_swing(hz, each.frequency_hz) for each in listed)
        }
        fallen = {each.frequency_hz: 0 for each in listed if self._has_fallen(each)}
        self._unlisted = missing | fallen
        return [
            replace(each, may_be_poorly_damped=True)
            if each.frequency_hz in fallen and each.reason not in _NO_EVIDENCE
            else each
            for each in withheld
        ]

    def _has_fallen(self, mode: Mode | Withheld) -> bool:
        had_fallen = any(same_swing(mode.frequency_hz, hz) for hz in self._unlisted)
        return mode.fell_from_pct is not None or (had_fallen and _pct(mode) < self._safe_pct)


def _pct(mode: Mode | Withheld) -> float:
    """As the alarms judge it, by the figure or the middle of the range."""
    if isinstance(mode, Mode):
        return mode.damping_pct
    low_pct, high_pct = mode.damping_range_pct or (0, 0)
    return sqrt(low_pct * high_pct) if low_pct > 0 else 0
