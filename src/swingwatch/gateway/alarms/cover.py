"""When a confirmed alarm stands for an area's own claim, which then raises no alarm itself."""

from swingwatch.events.sightings import same_place
from swingwatch.gateway.alarms.alarm import Alarm, Statement
from swingwatch.gateway.alarms.conditions import DISPUTED_FACTOR, is_beside
from swingwatch.gateway.alarms.evidence import Evidence
from swingwatch.gateway.alarms.rules import HOLD_S, SWING_KINDS, Level
from swingwatch.swing import same_swing


class Cover:
    """A confirmed alarm is at least an alert, so it is never lower than a claim."""

    def __init__(self, confirmed: Statement, evidence: Evidence) -> None:
        self._said, self._evidence = confirmed, evidence
        self._is_swing, self._hz = confirmed.kind in SWING_KINDS, confirmed.frequency_hz or 0.0
        is_seen = isinstance(confirmed, Alarm) and confirmed.acknowledged_at is not None
        sizes_mhz = [confirmed.amplitude_mhz or 0.0]
        if isinstance(confirmed, Alarm) and confirmed.rank == Level.EMERGENCY and not is_seen:
            # It is still calling the operator, if perhaps by a graver kind at a smaller size.
            found = (f.sighting for look in evidence.windows(HOLD_S) for f in look.findings)
            sizes_mhz += [each.size.mhz for each in found if same_place(each.place_hz, self._hz)]
        # A faint echo of a swing, which liars can help to confirm, does not tell it.
        self._most_mhz = DISPUTED_FACTOR * max(sizes_mhz)
        # An alarm that was acknowledged as a steady swing's calls nobody to one that grows.
        self._tells_growth = confirmed.kind == "growing" or not is_seen

    def tells(self, area: int, hz: float | None, mhz: float, is_growing: bool) -> bool:
        """A split has no frequency."""
        if hz is None:
            return self._said.kind == "split" and area in self._said.areas
        if not self._is_swing or mhz > self._most_mhz or (is_growing and not self._tells_growth):
            return False
        return same_swing(self._hz, hz) or (is_beside(self._said, hz) and self._may_stray(area))

    def gap_hz(self, hz: float) -> float:
        return abs(self._hz - hz)

    def _may_stray(self, area: int) -> bool:
        """Whether its reading beside the alarm may be a rough one of the alarm's own swing: a model
        has placed that swing, or the area has lately placed it there itself."""
        return self._said.kind in ("low_damping", "forced") or any(
            same_swing(self._hz, each.sighting.frequency_hz)
            for look in self._evidence.windows(HOLD_S)
            for each in look.claims.of(area)
        )
