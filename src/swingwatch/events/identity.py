"""Keeps each mode's identity across windows and series, while its frequency drifts."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from swingwatch.config import NamedMode
from swingwatch.record import Mode
from swingwatch.signals.swing import same_swing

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
        """Numbers the modes. The closest pairs are matched first, and no number is used twice. A
        mode that was first seen after that window takes only what the others leave."""
        fixes = [
            (self._is_newer(mode_id, end), self._fix_at(mode_id, end)) for mode_id in self.fixes
        ]
        pairs = sorted(
            (is_newer, abs(mode.frequency_hz - fix.frequency_hz), fix.mode_id, index)
            for index, mode in enumerate(modes)
            for is_newer, fix in fixes
            if fix.kind == mode.kind and same_swing(mode.frequency_hz, fix.frequency_hz)
        )
        identities: list[int | None] = [None] * len(modes)
        for *_, mode_id, index in pairs:
            if identities[index] is None and mode_id not in identities:
                identities[index] = mode_id
        return identities

    def nearest(self, kind: Kind, frequency_hz: float) -> int | None:
        """The known mode that a swing at this frequency belongs to."""
        fixes = (fixes[-1] for fixes in self.fixes.values())
        near = [f for f in fixes if f.kind == kind and same_swing(f.frequency_hz, frequency_hz)]
        return min(near, key=lambda f: abs(f.frequency_hz - frequency_hz)).mode_id if near else None

    def next_fix(self, modes: Sequence[Mode], end: int) -> Fix | None:
        """Returns a fix for the first of these modes that is new, has drifted or is due."""
        for mode, mode_id in zip(modes, self.identify(modes, end), strict=True):
            if mode_id is None:
                return Fix(self.last_id + 1, mode.kind, mode.frequency_hz, end)
            last = self.fixes[mode_id][-1]
            has_drifted = abs(mode.frequency_hz - last.frequency_hz) > MOVED_HZ
            if end > last.end and (has_drifted or self._is_due(last)):
                return Fix(mode_id, mode.kind, mode.frequency_hz, end)
        return None

    def _is_due(self, last: Fix) -> bool:
        """The mode with the oldest fix is forgotten first, so one that is still seen needs a new
        fix well before its turn. Only a new mode pushes another out."""
        has_newcomer = self.fixes[max(self.fixes)][0].end > last.end
        return has_newcomer and last.mode_id in list(self.fixes)[: -MOST_TRACKS // 2]

    def _is_newer(self, mode_id: int, end: int) -> bool:
        fixes = self.fixes[mode_id]
        return fixes[0].end > end and len(fixes) < MOST_FIXES  # or else its first is forgotten

    def _fix_at(self, mode_id: int, end: int) -> Fix:
        fixes = self.fixes[mode_id]
        return next((fix for fix in reversed(fixes) if fix.end <= end), fixes[0])


def name_of(mode_id: int | None, kind: Kind, hz: float, named: Sequence[NamedMode]) -> str:
    """A reading goes by its own frequency, as its thresholds do, wherever its mode is by now."""
    if kind == "natural" and (band := band_at(hz, named)):
        return band.name
    if mode_id is None:
        return "Unidentified mode"
    return f"Forced oscillation {mode_id}" if kind == "forced" else f"Mode {mode_id}"


def band_at(frequency_hz: float, named: Sequence[NamedMode]) -> NamedMode | None:
    return next((band for band in named if band.from_hz <= frequency_hz < band.to_hz), None)
