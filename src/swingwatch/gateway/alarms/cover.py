"""When a confirmed alarm stands for an area's own claim, which then raises no alarm itself."""

from functools import partial

from swingwatch.events.sightings import DISPUTED_FACTOR, Size
from swingwatch.gateway.alarms.alarm import Alarm, Statement
from swingwatch.gateway.alarms.conditions import is_beside
from swingwatch.gateway.alarms.evidence import Evidence, Look
from swingwatch.gateway.alarms.rules import HOLD_S, SWING_KINDS, Level, exceeds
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
        is_echo = exceeds(size, self._size_at(end), DISPUTED_FACTOR, self._evidence.settings)
        return not is_echo and (self._tells_growth or not is_growing)

    def is_at(self, area: int, hz: float | None) -> bool:
        """A split has no frequency."""
        if hz is None:
            return self._said.kind == "split" and area in self._said.areas
        return self._is_swing and (
            same_swing(self._hz, hz) or (is_beside(self._said, hz) and self._may_stray(area))
        )

    def gap_hz(self, hz: float) -> float:
        return abs(self._hz - hz)

    def _size_at(self, own_end: int | None) -> Size:
        """An alarm outlasts its swing, so it counts with no more than was confirmed about then. An
        emergency that is still calling counts with all of that, whichever kind it gives."""
        if own_end not in self._sizes:
            end = self._evidence.now if own_end is None else own_end
            looks = self._evidence.windows(self._evidence.now - end + HOLD_S)
            mhz, mw = self._largest_in(looks)
            if not self._is_calling:
                stated = self._said.size  # a mode's figures have no MW
                mhz, mw = min(mhz, stated.mhz), mw if stated.mw is None else min(mw, stated.mw)
            if self._said.kind == "forced" and own_end is not None:
                # It leaves a fault's moment out of its figures, and that is no swing of one area.
                own = self._largest_in([each for each in looks if each.window.end == end])
                mhz, mw = max(mhz, own[0]), max(mw, own[1])
            self._sizes[own_end] = Size(mhz, mw)
        return self._sizes[own_end]

    def _largest_in(self, looks: list[Look]) -> tuple[float, float]:
        is_near = (
            partial(is_beside, self._said)
            if self._said.kind == "forced"
            else partial(same_swing, self._hz)
        )
        near = [size for look in looks for hz, size in look.sizes if is_near(hz)]
        return max((s.mhz for s in near), default=0), max((s.mw or 0 for s in near), default=0)

    def _may_stray(self, area: int) -> bool:
        """Whether its reading beside the alarm may be a rough one of the alarm's own swing: a model
        has placed that swing, or the area has lately placed it there itself."""
        return self._said.kind in ("low_damping", "forced") or any(
            same_swing(self._hz, each.sighting.frequency_hz)
            for look in self._evidence.windows(HOLD_S)
            for each in look.claims.of(area)
        )
