"""The ambient modes that have fallen, followed from record to record.

It takes long odds to call a fall, and they waver while the mode stays poorly damped.
"""

from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.record import Mode, Withheld
from swingwatch.signals.swing import WELL_DAMPED_PCT, same_swing

# A fall is forgotten once so many records in a row, or ten minutes, have listed only other modes.
UNLISTED_RECORDS = 75
_NO_EVIDENCE = "too_few_witnesses", "forced_or_undamped"  # such a range may be liars', or a tone's


class Fall(NamedTuple):
    from_pct: float
    unlisted: int = 0  # the records since its mode was last listed


class Falls:
    def __init__(self) -> None:
        self._falls: dict[float, Fall] = {}  # by frequency

    @property
    def hz(self) -> list[float]:
        """Of the modes that have not read as wholly over 5% since a fall."""
        return list(self._falls)

    def follow(
        self, modes: list[Mode], withheld: list[Withheld]
    ) -> tuple[list[Mode], list[Withheld]]:
        """Takes the next record's modes. Those that have not recovered keep their warnings."""
        listed: list[Mode | Withheld] = [*modes, *withheld]
        missing = {
            hz: Fall(fall.from_pct, fall.unlisted + bool(listed))
            for hz, fall in self._falls.items()
            if fall.unlisted < UNLISTED_RECORDS
            and not any(same_swing(hz, each.frequency_hz) for each in listed)
        }
        fallen = {each.frequency_hz: Fall(pct) for each in listed if (pct := self._fell_from(each))}
        self._falls = missing | fallen
        return [
            replace(each, fell_from_pct=fallen[each.frequency_hz].from_pct)
            if each.frequency_hz in fallen and each.damping_pct < WELL_DAMPED_PCT
            else each
            for each in modes
        ], [
            replace(each, may_be_poorly_damped=True)
            if each.frequency_hz in fallen and each.reason not in _NO_EVIDENCE
            else each
            for each in withheld
        ]

    def _fell_from(self, mode: Mode | Withheld) -> float | None:
        ends = mode.damping_interval_pct if isinstance(mode, Mode) else mode.damping_range_pct
        if mode.fell_from_pct is not None or (ends and ends[0] >= WELL_DAMPED_PCT):
            return mode.fell_from_pct
        own = (fall for hz, fall in self._falls.items() if same_swing(mode.frequency_hz, hz))
        return next((fall.from_pct for fall in own), None)
