"""What an operator's shelving silences. Each area's claim goes by its own frequency and size."""

from functools import cached_property
from itertools import islice

from swingwatch.alarms.book import REACH_BACK_S, Book, ShelvedBand
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.findings import Finding, of_notice
from swingwatch.alarms.rules import HOLD_S, is_large, settings_at
from swingwatch.arrays import STEP_S
from swingwatch.events.size import Size
from swingwatch.signals.swing import same_swing


class Shelf:
    """As it stands for the window that ends at `end`, or else for the newest."""

    def __init__(self, book: Book, evidence: Evidence, end: int | None = None) -> None:
        self._book, self._evidence, self._settings = book, evidence, evidence.settings
        self.areas, self.bands = book.in_force_at(end := evidence.now if end is None else end)
        self._tones = [each for each in book.tones_at(end) if each.at <= end + REACH_BACK_S]
        self._edges = tuple((band.from_hz, band.to_hz) for band in self.bands)

    def silences(self, hz: float | None, size: Size, area: int | None = None) -> bool:
        """A split has no frequency, and no band silences it."""
        edges = self._edges + tuple((t.from_hz, t.to_hz) for t in self._tones if t.area == area)
        if hz is None or not any(low <= hz < high for low, high in edges):
            return area in self.areas
        return area in self.areas or not is_large(size, settings_at(hz, self._settings, area))

    def silences_confirmed(self, hz: float | None, size: Size) -> bool:
        return self.silences(hz, size) and not self._was_large(hz or 0.0)

    @cached_property
    def just_ended(self) -> list[ShelvedBand]:
        """It counts windows and not seconds, since one record can stand for a long stop."""
        newest = islice(self._evidence.newest_first("window"), HOLD_S // STEP_S)
        since, now = min((look.window.end for look in newest), default=0), self._evidence.now
        return [b for b in (*self._book.bands, *self._book.unshelved) if since <= b.until <= now]

    def frees(self, hz: float, size: Size) -> bool:
        was_shelved = any(band.from_hz <= hz < band.to_hz for band in self.just_ended)
        return was_shelved and not self.silences_confirmed(hz, size)

    def findings(self, look: Look) -> list[Finding]:
        """Its confirmed findings that could hold an alarm up, less what is silenced."""
        if self._edges not in look.unshelved:
            look.unshelved[self._edges] = [self._left_of(each, look) for each in look.findings]
        heard = (
            whole if left is whole or self._was_large(whole.sighting.frequency_hz, look) else left
            for whole, left in zip(look.findings, look.unshelved[self._edges], strict=True)
        )
        return [each for each in heard if each and each.holds]

    def _left_of(self, found: Finding, look: Look) -> Finding | None:
        """A notice rests on those of its witnesses that are not silenced."""
        if not (self.bands and (witnesses := list(look.claims.witnesses_of(found.sighting)))):
            return None if self.silences(found.hz, found.size) else found
        heard = [each for each in witnesses if not self.silences(each.frequency_hz, Size.of(each))]
        if len(heard) == len(witnesses):
            return found
        left = of_notice(found.sighting, heard, look.hostile_budget, self._settings)
        return left and left._replace(account=found.account)

    def _was_large(self, hz: float, *also: Look) -> bool:
        """A swing has several confirmed sizes, and one large size spares all that is known of it:
        a mode has no MW, and a grave kind may be confirmed at a fraction of the swing's size."""
        sizes = (each for look in (*also, *self._evidence.windows(HOLD_S)) for each in look.sizes)
        own = ((at, size) for at, size in sizes if same_swing(hz, at))
        return any(is_large(size, settings_at(at, self._settings)) for at, size in own)
