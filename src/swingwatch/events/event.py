"""An event, and the running totals from which it is told."""

from collections import Counter
from collections.abc import Iterable, Sequence
from operator import itemgetter
from typing import Self

from msgspec import Struct

from swingwatch.events.sightings import DISPUTED_FACTOR, GRAVITY, Kind, Sighting, Size, gravest
from swingwatch.record import Series, Source

WINDOWS_TO_COUNT = 3  # a kind that no model certifies must last this long to describe an event
FAINT_WINDOWS = 12  # longer than a window, so that one burst of noise cannot fill them
TONE_KEPT_S = 20  # a fault stays in the windows for this long
DRIVEN_S = (
    1200  # since a tone was certified. Every gateway has read that far back, however new it is
)
MOST_SOURCES, MOST_CONFIRMED_AREAS = 3, 5


class Event(Struct, kw_only=True):
    """Times are the ends of windows. docs/api.md describes each field."""

    id: str
    start: int
    end: int | None
    cut_short: bool = False  # the monitor lost sight of the grid, so the swing may have gone on
    series: Series = "window"
    kind: Kind
    frequency_hz: float
    peak_mhz: float
    peak_mw: float | None
    peak_at: int
    confirmed_mhz: float | None
    damping_pct: float | None
    damping_range_pct: tuple[float, float] | None = None
    source_areas: list[int]
    source: Source | None
    areas: list[int]
    confirmed: bool


class Peak(Struct):
    """The largest that a swing has been. `sighting` goes by what liars cannot inflate."""

    sighting: Sighting
    loudest: Size
    at: int  # the window with the loudest mHz, unless too few areas bear that out
    at_mhz: float


class Tally(Struct, array_like=True):
    """What one window has added to a swing's counts, so that a late revision adds it only once."""

    frequency_hz: float
    kinds: list[Kind]
    stands_out: bool
    source_areas: list[int]

    @classmethod
    def of(cls, sightings: Sequence[Sighting]) -> Self:
        return cls(
            sightings[0].frequency_hz,
            list(dict.fromkeys(each.kind for each in sightings)),
            any(each.stands_out for each in sightings),
            list(dict.fromkeys(each.source_areas[0] for each in sightings if each.source_areas)),
        )

    def joined(self, other: "Tally") -> "Tally":
        return Tally(
            self.frequency_hz,
            list(dict.fromkeys(self.kinds + other.kinds)),
            self.stands_out or other.stands_out,
            list(dict.fromkeys(self.source_areas + other.source_areas)),
        )


class Totals(Struct):
    windows: int = 0
    kinds: dict[Kind, int] = {}  # in how many windows each applied
    windows_standing_out: int = 0
    forced_in_a_row: int = 0
    tones: list[Sighting] = []  # the last two that were certified as forced
    peak: Peak | None = None
    forced_peak: Peak | None = None  # while it was a steady tone, and no fault rang beside it
    sharpest: Sighting | None = None
    source_votes: dict[int, int] = {}
    sources: dict[int, Source] = {}  # for each area that was named, its clearest evidence

    def add(self, sightings: Sequence[Sighting]) -> None:
        """Adds one window's sightings of the swing."""
        self.count(tally := Tally.of(sightings))
        self.forced_in_a_row = self.forced_in_a_row + 1 if "forced" in tally.kinds else 0
        self.tones = (self.tones + [s for s in sightings if s.kind == "forced"][:1])[-2:]
        self.peak = _higher(self.peak, sightings)
        if self.forced_in_a_row >= WINDOWS_TO_COUNT:
            self.forced_peak = _higher(self.forced_peak, sightings)
        fitted = [each for each in (self.sharpest, *sightings) if each and each.damping_range_pct]
        self.sharpest = min(fitted, key=uncertainty, default=None)
        self._note_sources(each.source for each in sightings if each.source)

    def count(self, tally: Tally, times: int = 1) -> None:
        self.windows += times
        self.windows_standing_out += times * tally.stands_out
        self.kinds |= {kind: self.kinds.get(kind, 0) + times for kind in tally.kinds}
        for area in tally.source_areas:
            self.source_votes[area] = self.source_votes.get(area, 0) + times

    def absorb(self, other: "Totals") -> None:
        """Adds the totals of another part of the same swing, earlier or later."""
        self.windows += other.windows
        self.windows_standing_out += other.windows_standing_out
        self.kinds = dict(Counter(self.kinds) + Counter(other.kinds))
        self.source_votes = dict(Counter(self.source_votes) + Counter(other.source_votes))
        self.tones = sorted(self.tones + other.tones, key=lambda each: each.end)[-2:]
        self.peak = _joined(self.peak, other.peak)
        self.forced_peak = _joined(self.forced_peak, other.forced_peak)
        fitted = filter(None, (self.sharpest, other.sharpest))
        self.sharpest = min(fitted, key=uncertainty, default=None)
        self._note_sources(other.sources.values())

    def _note_sources(self, sources: Iterable[Source]) -> None:
        for source in sources:
            known = self.sources.get(source.area, source)
            self.sources[source.area] = max(known, source, key=lambda each: each.margin)

    def kind(self) -> Kind:
        """It is the most serious kind that lasted. A forced swing grows too while it builds up."""
        kind = gravest(self.kinds, WINDOWS_TO_COUNT, list(GRAVITY))
        if kind == "growing" and self.kinds.get("forced", 0) > self.kinds[kind]:
            return "forced"
        return "ringdown" if kind == "oscillating" and self.is_certified() else kind

    def is_driven(self, end: int) -> bool:
        """Then what a fit reads as it starts or stops is no mode's damping."""
        return len(self.tones) > 1 and end - self.tones[0].end < DRIVEN_S

    def tone_hz(self, end: int) -> float | None:
        """A model places a tone far better than its notices do, which stray after a fault."""
        is_recent = self.tones and end - self.tones[-1].end <= TONE_KEPT_S
        return self.tones[-1].frequency_hz if is_recent else None

    def is_certified(self) -> bool:
        return self.sharpest is not None and self.sharpest.damping_pct is not None

    def is_event(self, confirmed: bool) -> bool:
        if self.is_certified() or self.windows_standing_out >= WINDOWS_TO_COUNT:
            return True
        if self.windows < WINDOWS_TO_COUNT or GRAVITY[self.kind()] <= GRAVITY["ringdown"]:
            return False
        return self.windows_standing_out > 0 or (confirmed and self.windows >= FAINT_WINDOWS)

    def as_event(self, event_id: str, start: int, confirmed: bool) -> Event:
        """The event has no end yet. A tone has no damping, whatever was read as it began."""
        kind = self.kind()
        peak = (self.forced_peak if kind == "forced" else None) or self.peak
        assert peak is not None, "a swing is seen before it is told"
        sharpest = None if kind == "forced" else self.sharpest
        certified = sharpest if self.is_certified() else None
        placed = self.tones[-1] if kind == "forced" else certified or peak.sighting
        votes = self.source_votes
        # An area that a few stray windows named is no source.
        named = [area for area in votes if 2 * votes[area] >= max(votes.values())]
        named.sort(key=lambda area: (-votes[area], area))
        return Event(
            id=event_id,
            start=start,
            end=None,
            kind=kind,
            frequency_hz=placed.frequency_hz,
            peak_mhz=peak.loudest.mhz,
            peak_mw=peak.loudest.mw,
            peak_at=peak.at,
            confirmed_mhz=peak.sighting.size.mhz if confirmed else None,
            damping_pct=certified.damping_pct if certified else None,
            damping_range_pct=sharpest.damping_range_pct if sharpest and not certified else None,
            source_areas=named[:MOST_SOURCES],
            source=self.sources.get(named[0]) if named else None,
            areas=peak.sighting.areas[: MOST_CONFIRMED_AREAS if confirmed else None],
            confirmed=confirmed,
        )


def present_size(sighting: Sighting) -> tuple[bool, float]:
    """A sort key. A notice has the size of the last seconds, and a fit that of its span's start."""
    return sighting.listed_as == "notice", sighting.size.mhz


def uncertainty(sighting: Sighting) -> tuple[bool, float]:
    """A sort key: certified dampings first, and then the narrowest."""
    low, high = sighting.damping_range_pct or (-100, 100)
    return sighting.damping_pct is None, high - low


def _higher(peak: Peak | None, sightings: Sequence[Sighting]) -> Peak | None:
    largest = max(sightings, key=present_size)
    loudest = _loudest([each.loudest for each in sightings])
    return _joined(peak, Peak(largest, loudest, largest.end, _borne_out_mhz(sightings)))


def _joined(one: Peak | None, other: Peak | None) -> Peak | None:
    if one is None or other is None:
        return one or other
    mhz, at = max((one.at_mhz, one.at), (other.at_mhz, other.at), key=itemgetter(0))
    sighting = max(one.sighting, other.sighting, key=present_size)
    return Peak(sighting, _loudest([one.loudest, other.loudest]), at, mhz)


def _loudest(sizes: Sequence[Size]) -> Size:
    megawatts = [each.mw for each in sizes if each.mw is not None]
    return Size(max(each.mhz for each in sizes), max(megawatts, default=None))


def _borne_out_mhz(sightings: Sequence[Sighting]) -> float:
    """Liars must not lead a report away from the swing."""
    sure_mhz = max(each.size.mhz for each in sightings)
    return min(max(each.loudest.mhz for each in sightings), DISPUTED_FACTOR * sure_mhz)
