"""What an operator's shelving silences. Each area's claim goes by its own frequency and size."""

from swingwatch.alarms.book import Book
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.rules import (
    HOLD_S,
    Finding,
    finding_of_witnesses,
    is_large,
    settings_at,
)
from swingwatch.config import GatewaySettings
from swingwatch.events.size import Size
from swingwatch.record import Claim
from swingwatch.swing import same_swing


class Shelf:
    """As it stands for the window that ends at `end`, or else for the newest."""

    def __init__(
        self, book: Book, evidence: Evidence, settings: GatewaySettings, end: int | None = None
    ) -> None:
        self._book, self._evidence, self._settings = book, evidence, settings
        self.areas, self.bands = book.in_force_at(evidence.now if end is None else end)
        self._edges = tuple((band.from_hz, band.to_hz) for band in self.bands)

    def for_last_record(self) -> "Shelf":
        """What a revision adds goes by the shelving of its own time."""
        seen = self._evidence.last_added
        return Shelf(self._book, self._evidence, self._settings, seen.window.end if seen else None)

    def silences_area(self, claim: Claim, is_split: bool) -> bool:
        return claim.area in self.areas or (not is_split and self._silences(claim))

    def silences_claim(self, hz: float | None, size: Size) -> bool:
        """A split has no frequency, and no band silences it."""
        if hz is None or not self._is_inside(hz):
            return False
        return not is_large(size, settings_at(hz, self._settings))

    def silences_confirmed(self, hz: float | None, size: Size) -> bool:
        """A swing has several confirmed sizes, and one large size spares all that is known of it:
        a mode has no MW, and a grave kind may be confirmed at a fraction of the swing's size."""
        looks = self._evidence.windows(HOLD_S) if self.silences_claim(hz, size) else None
        return looks is not None and not any(_has_large(look, hz or 0.0) for look in looks)

    def findings(self, look: Look) -> list[Finding]:
        """Its confirmed findings, less what is silenced."""
        if not self.bands:
            return look.findings
        if self._edges not in look.unshelved:
            look.unshelved[self._edges] = [self._left_of(each, look) for each in look.findings]
        recent = [look, *self._evidence.windows(HOLD_S)]
        heard = (
            whole if any(_has_large(each, whole.sighting.frequency_hz) for each in recent) else left
            for whole, left in zip(look.findings, look.unshelved[self._edges], strict=True)
        )
        return [each for each in heard if each is not None]

    def _left_of(self, found: Finding, look: Look) -> Finding | None:
        """A notice rests on those of its witnesses that are not silenced."""
        seen = found.sighting
        if not (witnesses := list(look.claims.witnesses_of(seen))):
            return None if self.silences_claim(seen.place_hz, seen.size) else found
        heard = [each for each in witnesses if not self._silences(each)]
        if len(heard) == len(witnesses):
            return found
        left = finding_of_witnesses(seen, heard, look.hostile_budget, self._settings)
        return left and left._replace(swing=found.swing, mode_name=found.mode_name)

    def _silences(self, claim: Claim) -> bool:
        return bool(self._edges) and self.silences_claim(claim.frequency_hz, Size.of(claim))

    def _is_inside(self, hz: float) -> bool:
        return any(low <= hz < high for low, high in self._edges)


def _has_large(look: Look, hz: float) -> bool:
    return any(same_swing(hz, large_hz) for large_hz in look.large_hz)
