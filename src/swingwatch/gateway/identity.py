"""Keeps each mode's identity across windows and series, while its frequency drifts."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from swingwatch.config import NamedMode
from swingwatch.record import Mode
from swingwatch.swing import same_swing

MOVED_HZ = 0.012
MOST_TRACKS = 32
MOST_FIXES = 16

Kind = Literal["natural", "forced"]


class Fix(Struct, tag="fix"):
    """From the window that ends at `end`, mode `mode_id` is near this frequency."""

    mode_id: int
    kind: Kind
    frequency_hz: float
    end: int


class Tracks(Struct):
    """Gateways agree on the fixes, so they agree on every identity."""

    fixes: dict[int, list[Fix]] = {}
    last_id: int = 0

    def apply(self, fix: Fix) -> None:
        self.last_id = max(self.last_id, fix.mode_id)
        self.fixes[fix.mode_id] = [*self.fixes.pop(fix.mode_id, []), fix][-MOST_FIXES:]
        if len(self.fixes) > MOST_TRACKS:
            del self.fixes[next(iter(self.fixes))]

    def identify(self, modes: Sequence[Mode], end: int) -> list[int | None]:
        """Numbers the modes. The closest pairs are matched first, and no number is used twice."""
        fixes = [self._fix_at(mode_id, end) for mode_id in self.fixes]
        pairs = sorted(
            (abs(mode.frequency_hz - fix.frequency_hz), fix.mode_id, index)
            for index, mode in enumerate(modes)
            for fix in fixes
            if fix.kind == mode.kind and same_swing(mode.frequency_hz, fix.frequency_hz)
        )
        identities: list[int | None] = [None] * len(modes)
        for _, mode_id, index in pairs:
            if identities[index] is None and mode_id not in identities:
                identities[index] = mode_id
        return identities

    def nearest(self, kind: Kind, frequency_hz: float) -> int | None:
        """The known mode that a swing at this frequency belongs to."""
        fixes = (fixes[-1] for fixes in self.fixes.values())
        near = [f for f in fixes if f.kind == kind and same_swing(f.frequency_hz, frequency_hz)]
        return min(near, key=lambda f: abs(f.frequency_hz - frequency_hz)).mode_id if near else None

    def next_fix(self, modes: Sequence[Mode], end: int) -> Fix | None:
        """Returns a fix for the first of these modes that is new, or that has drifted."""
        for mode, mode_id in zip(modes, self.identify(modes, end), strict=True):
            if mode_id is None:
                return Fix(self.last_id + 1, mode.kind, mode.frequency_hz, end)
            last = self.fixes[mode_id][-1]
            if end > last.end and abs(mode.frequency_hz - last.frequency_hz) > MOVED_HZ:
                return Fix(mode_id, mode.kind, mode.frequency_hz, end)
        return None

    def _fix_at(self, mode_id: int, end: int) -> Fix:
        fixes = self.fixes[mode_id]
        return next((fix for fix in reversed(fixes) if fix.end <= end), fixes[0])

    def name(self, mode_id: int | None, named: Sequence[NamedMode]) -> str:
        if mode_id not in self.fixes or mode_id is None:
            return "Unidentified mode"
        fix = self.fixes[mode_id][-1]
        if fix.kind == "forced":
            return f"Forced oscillation {mode_id}"
        band = band_at(fix.frequency_hz, named)
        return band.name if band else f"Mode {mode_id}"


def band_at(frequency_hz: float, named: Sequence[NamedMode]) -> NamedMode | None:
    return next((band for band in named if band.from_hz <= frequency_hz < band.to_hz), None)
