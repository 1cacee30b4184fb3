"""When a confirmed alarm, or that of one of its own terminals, stands for an area's claim, which
then raises no alarm itself."""

from collections.abc import Sequence
from functools import cached_property
from math import inf

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, Statement
from swingwatch.alarms.calls import parts_of
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.findings import Ends, Finding
from swingwatch.alarms.rules import HOLD_S, RULES, SWING_KINDS, Level, dwarfs, is_noticeable
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.events.sightings import same_place
from swingwatch.events.size import Size, largest
from swingwatch.signals.swing import same_swing


class Cover:
    """Either is at least an alert, so it is never lower than a claim."""

    def __init__(self, said: Statement, evidence: Evidence) -> None:
        self._said, self._evidence, self.hz = said, evidence, said.frequency_hz or 0.0
        is_seen = isinstance(said, Alarm) and said.acknowledged_at is not None
        self._is_calling = isinstance(said, Alarm) and said.rank == Level.EMERGENCY and not is_seen
        # An alarm that was acknowledged as a steady swing's calls nobody to one that grows.
        self._tells_growth = said.kind == "growing" or not is_seen
        self._sizes: dict[int, Size] = {}

    @cached_property
    def _is_tone(self) -> bool:
        return self._evidence.is_of_tone(self._said)

    def tells(
        self, area: int, hz: float | None, size: Size, is_growing: bool, end: int | None = None
    ) -> bool:
        """For a claim of the window that ends at `end`, or else for all of the area's last."""
        said = self._said
        if hz is None:
            return said.kind == "split" and area in said.areas
        if said.terminal:
            return area in said.areas and not is_growing and self._is_terminals(hz, size)
        if said.earlier_ends:
            return False
        if not is_growing and self._lists(hz):
            return not self._dwarfs(size, self._confirmed_at(hz, end or self._evidence.now))
        if not is_beside(said, hz) or (is_growing and not self._tells_growth):
            return False
        # A reading beside it is a rough one of its swing, if a model or this area has placed that.
        is_placed = said.kind == "low_damping" or self._is_tone
        if not (is_placed or same_swing(self.hz, hz) or self._has_reported(area)):
            return False
        # A faint echo of a swing, which liars can help to confirm, does not tell it.
        is_echo = self._dwarfs(size, self._size_at(end or self._evidence.now))
        return not is_echo or (end is not None and self._is_a_moment(area, size, end))

    def names(self, claim: Finding, is_growing: bool) -> bool:
        """Whether it has announced the claim as its outlier's, at a quarter of the size or more.

        A swing that has shrunk or stopped since then must call again if it returns."""
        alarm, area, evidence = self._said, claim.area, self._evidence
        if not (isinstance(alarm, Alarm) and alarm.outlier and alarm.outlier.area == area):
            return False
        known, since = Size.of(alarm.outlier), evidence.now - HOLD_S
        if min(alarm.changed_at, alarm.acknowledged_at or inf) <= since:
            before = (look for look in evidence.windows(2 * HOLD_S) if look.window.end <= since)
            own = (each.size for look in before for each in look.claims_at(area, claim.hz))
            known = known.at_most(largest(own))
        is_own = same_place(self.hz, claim.hz) and not claim.earlier_ends
        is_told = self._tells_growth or not is_growing
        return is_own and is_told and not self._dwarfs(claim.size, known)

    def tells_earlier(self, claim: Finding) -> bool:
        """It must be of the claim's own time."""
        said, hz, size = self._said, claim.sighting.frequency_hz, claim.size
        if said.earlier_ends:
            if not is_same_time(said.earlier_ends, claim.earlier_ends):
                return False
            if self._lists(hz) and claim.kind != "growing" and not claim.sighting.confirmed:
                sure = (f for f in self._evidence.earlier(confirmed=True) if same_place(f.hz, hz))
                then = (f.size for f in sure if is_same_time(f.earlier_ends, claim.earlier_ends))
                return not self._dwarfs(size, largest(then))
            return same_swing(self.hz, hz) and not self._dwarfs(size, said.size)
        return isinstance(said, Alarm) and all(
            said.raised_at - HOLD_S <= end <= (said.ended_at or end)
            and self.tells(claim.area, hz, size, claim.kind == "growing", end)
            for end in claim.earlier_ends or ()
        )

    def _lists(self, hz: float) -> bool:
        return any(same_swing(hz, each) for each in self._said.harmonics_hz)

    def _is_terminals(self, hz: float, size: Size) -> bool:
        """A terminal's alarm tells the MW of its own tones, and nothing of the grid's frequency or
        voltage."""
        if not size.mw or is_noticeable(replace(size, mw=None, mvar=None), self._evidence.settings):
            return False
        own = (Size(size.mhz, mw) for at, mw in self._said.tones_mw if same_swing(hz, at))
        return any(not self._dwarfs(size, tone) for tone in own)

    def _dwarfs(self, size: Size, other: Size) -> bool:
        return dwarfs(size, other, self._evidence.settings)

    def _size_at(self, end: int) -> Size:
        """An alarm outlasts its swing, so it counts with no more than was confirmed about then. An
        emergency that is still calling counts with all of that, whichever kind it gives."""
        if end not in self._sizes:
            looks = self._evidence.windows(HOLD_S, end)
            own = self._confirmed_at(self.hz, end)
            # A tone's notices stray, but what is confirmed beside it may be another swing.
            near = self._largest_beside(looks) if self._is_tone else own
            # A mode's figures have only mHz. What nothing confirms counts as none.
            parts = zip(self._said.size.parts, own.parts, near.parts, strict=True)
            size = Size(*((o or 0) if said is None else min(said, n or 0) for said, o, n in parts))
            self._sizes[end] = largest([size, own]) if self._is_calling else size
        return self._sizes[end]

    def _confirmed_at(self, hz: float, end: int) -> Size:
        sizes = (each for look in self._evidence.windows(HOLD_S, end) for each in look.sizes)
        return largest(size for own_hz, size in sizes if same_swing(hz, own_hz))

    def _is_a_moment(self, area: int, size: Size, end: int) -> bool:
        """A tone's figures leave out a fault's moment, and that is no swing of one area. How long
        it lasts goes by the area's own claims, so that nobody else can prolong it."""
        if not self._is_tone or not self._has_reported(area):
            return False
        usual, then = self._size_at(end), self._largest_beside(self._evidence.windows(STEP_S, end))
        own = (f for look in self._evidence.windows(WINDOW_S, end) for f in look.claims.of(area))
        loud = {f.end for f in own if is_beside(self._said, f.hz) and self._dwarfs(f.size, usual)}
        is_confirmed = not self._dwarfs(size, largest([usual, then]))
        return is_confirmed and len(loud) < RULES["unconfirmed"].windows

    def _largest_beside(self, looks: list[Look]) -> Size:
        return largest(s for look in looks for hz, s in look.sizes if is_beside(self._said, hz))

    def _has_reported(self, area: int) -> bool:
        return any(look.claims_at(area, self.hz) for look in self._evidence.windows(HOLD_S))


def stands_for(covers: Sequence[Cover], alarm: Alarm, evidence: Evidence) -> bool:
    """Whether these tell all that each area of an unconfirmed alarm has lately claimed in it."""

    def is_told(area: int, hz: float | None) -> bool:
        last = [*evidence.last_claims(area, hz, bool(alarm.earlier_ends))]
        if alarm.earlier_ends:
            return bool(last) and all(any(c.tells_earlier(each) for c in covers) for each in last)
        size = largest(each.size for each in last) if last else alarm.size
        is_growing = any(each.kind == "growing" for each in last)
        return any(each.tells(area, hz, size, is_growing) for each in covers)

    parts = parts_of(alarm)
    return bool(covers and parts) and all(is_told(area, own.hz) for area, own in parts.items())


def is_beside(one: Statement, other_hz: float | None) -> bool:
    """Without a model, one window cannot tell swings apart that are this near."""
    one_hz, other_hz = one.frequency_hz or 0.0, other_hz or 0.0
    is_near = abs(one_hz - other_hz) <= 1 / WINDOW_S or same_swing(one_hz, other_hz)
    return is_near and one.kind in SWING_KINDS


def is_same_time(one: Ends | None, other: Ends | None) -> bool:
    return bool(one and other and max(one[0] - other[1], other[0] - one[1]) <= WINDOW_S)
