"""When a confirmed alarm stands for an area's own claim, which then raises no alarm itself."""

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, Statement
from swingwatch.alarms.conditions import is_beside
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.rules import HOLD_S, RULES, SWING_KINDS, Level, exceeds
from swingwatch.arrays import WINDOW_S
from swingwatch.events.sightings import DISPUTED_FACTOR
from swingwatch.events.size import Size, largest
from swingwatch.swing import same_swing


class Cover:
    """A confirmed alarm is at least an alert, so it is never lower than a claim."""

    def __init__(self, confirmed: Statement, evidence: Evidence) -> None:
        self._said, self._evidence = confirmed, evidence
        self._is_swing, self._hz = confirmed.kind in SWING_KINDS, confirmed.frequency_hz or 0.0
        is_seen = isinstance(confirmed, Alarm) and confirmed.acknowledged_at is not None
        is_emergency = isinstance(confirmed, Alarm) and confirmed.rank == Level.EMERGENCY
        self._is_calling = is_emergency and not is_seen
        # An alarm that was acknowledged as a steady swing's calls nobody to one that grows.
        self._tells_growth = confirmed.kind == "growing" or not is_seen
        self._sizes: dict[int | None, Size] = {}

    def tells(
        self, area: int, hz: float | None, size: Size, is_growing: bool, end: int | None = None
    ) -> bool:
        """For a claim of the window that ends at `end`, or else for all of the area's last."""
        if not self.is_at(area, hz):
            return False
        if hz is None:
            return True
        # A faint echo of a swing, which liars can help to confirm, does not tell it.
        if self._dwarfs(size, self._size_at(end)) and not self._is_a_moment(area, size, end):
            return False
        return self._tells_growth or not is_growing

    def is_at(self, area: int, hz: float | None) -> bool:
        """A split has no frequency."""
        if hz is None:
            return self._said.kind == "split" and area in self._said.areas
        return self._is_swing and (
            same_swing(self._hz, hz) or (is_beside(self._said, hz) and self._may_stray(area))
        )

    def gap_hz(self, hz: float) -> float:
        return abs(self._hz - hz)

    def _dwarfs(self, size: Size, other: Size) -> bool:
        """A swing in MW moves Mvar in a few areas, and that is no swing of their own."""
        other = replace(other, mvar=max(other.mvar or 0, other.mw or 0))
        return exceeds(size, other, DISPUTED_FACTOR, self._evidence.settings)

    def _size_at(self, own_end: int | None) -> Size:
        """An alarm outlasts its swing, so it counts with no more than was confirmed about then. An
        emergency that is still calling counts with all of that, whichever kind it gives."""
        if own_end not in self._sizes:
            end = self._evidence.now if own_end is None else own_end
            looks = self._evidence.windows(self._evidence.now - end + HOLD_S)
            own = largest(s for look in looks for hz, s in look.sizes if same_swing(self._hz, hz))
            # A tone's notices stray, but what is confirmed beside it may be another swing.
            near = self._largest_beside(looks) if self._said.kind == "forced" else own
            # A mode's figures have only mHz. What nothing confirms counts as none.
            parts = zip(self._said.size.parts, own.parts, near.parts, strict=True)
            size = Size(*((o or 0) if said is None else min(said, n or 0) for said, o, n in parts))
            self._sizes[own_end] = largest([size, own]) if self._is_calling else size
        return self._sizes[own_end]

    def _is_a_moment(self, area: int, size: Size, end: int | None) -> bool:
        """A tone's figures leave out a fault's moment, and that is no swing of one area. How long
        it lasts goes by the area's own claims, so that nobody else can prolong it."""
        if self._said.kind != "forced" or end is None or not self._has_reported(area):
            return False
        looks, usual = self._evidence.windows_around(end, WINDOW_S), self._size_at(end)
        then = self._largest_beside([look for look in looks if look.window.end == end])
        loud = {
            look.window.end
            for look in looks
            for seen in (each.sighting for each in look.claims.of(area))
            if is_beside(self._said, seen.place_hz) and self._dwarfs(seen.size, usual)
        }
        is_confirmed = not self._dwarfs(size, largest([usual, then]))
        return is_confirmed and len(loud) < RULES["unconfirmed"].windows

    def _largest_beside(self, looks: list[Look]) -> Size:
        return largest(s for look in looks for hz, s in look.sizes if is_beside(self._said, hz))

    def _may_stray(self, area: int) -> bool:
        """Whether its reading beside the alarm may be a rough one of the alarm's own swing: a model
        has placed that swing, or the area has lately placed it there itself."""
        return self._said.kind in ("low_damping", "forced") or self._has_reported(area)

    def _has_reported(self, area: int) -> bool:
        return any(
            same_swing(self._hz, each.sighting.frequency_hz)
            for look in self._evidence.windows(HOLD_S)
            for each in look.claims.of(area)
        )
