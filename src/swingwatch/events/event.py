"""An event, and the running account of one that is still being seen."""

from collections.abc import Sequence
from typing import get_args

from msgspec import Struct

from swingwatch.events.sightings import Kind, Sighting, same_swing
from swingwatch.record import Source

GRAVITY: dict[Kind, int] = {kind: rank for rank, kind in enumerate(get_args(Kind))}
WINDOWS_TO_COUNT = 3  # a kind that no model certifies must last this long to describe an event
FRESH_DISTURBANCE = 3.0  # a dying swing that falls and then jumps by this factor is a new one
FAINT_WINDOWS = 12  # longer than a window, so that one burst of noise cannot fill them
MOST_SOURCES = 3


class Event(Struct, kw_only=True):
    """Times are the ends of windows. docs/api.md describes each field."""

    id: str
    start: int
    end: int | None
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


class Swing(Struct, kw_only=True):
    """Confirmed and unconfirmed sightings never share one, so liars cannot rename or prolong it."""

    id: str
    start: int
    last: int
    confirmed: bool
    frequency_hz: float  # the newest, which follows a swing that wanders
    amplitude_mhz: float = 0.0  # the newest that liars cannot inflate
    windows: int = 0
    kinds: dict[Kind, int] = {}  # in how many windows each applied
    stands_out: bool = False
    highest_mhz: float = -1.0  # of the amplitudes that liars cannot inflate
    peak_mhz: float = 0.0  # of all
    peak_mw: float | None = None
    peak_at: int = 0
    peak_hz: float = 0.0
    sharpest: Sighting | None = None
    narrowest_pct: tuple[float, float] | None = None
    source_votes: dict[int, int] = {}
    sources: dict[int, Source] = {}  # for each area that was named, the evidence nearest the peak
    areas: list[int] = []

    def fits(self, sighting: Sighting) -> bool:
        return same_swing(self.frequency_hz, sighting.frequency_hz) and ("split" in self.kinds) == (
            sighting.kind == "split"
        )

    def is_struck_again(self, sightings: Sequence[Sighting]) -> bool:
        loudest_mhz = max(each.confirmed_mhz for each in sightings)
        is_dying = GRAVITY[self.kind()] <= GRAVITY["poorly_damped"]
        return is_dying and FRESH_DISTURBANCE * self.amplitude_mhz < min(
            self.highest_mhz, loudest_mhz
        )

    def add(self, end: int, sightings: Sequence[Sighting]) -> None:
        """All that one window says of it."""
        loudest = max(sightings, key=lambda each: each.confirmed_mhz)
        self.last, self.windows = end, self.windows + 1
        self.frequency_hz, self.amplitude_mhz = loudest.frequency_hz, loudest.confirmed_mhz
        if is_peak := self.amplitude_mhz > self.highest_mhz:
            self.highest_mhz, self.peak_at, self.peak_hz = (
                self.amplitude_mhz,
                end,
                self.frequency_hz,
            )
        self.peak_mhz = max(self.peak_mhz, *(each.amplitude_mhz for each in sightings))
        self.stands_out |= any(each.stands_out for each in sightings)
        for kind in dict.fromkeys(each.kind for each in sightings):
            self.kinds[kind] = self.kinds.get(kind, 0) + 1
        for area in dict.fromkeys(each.source_areas[0] for each in sightings if each.source_areas):
            self.source_votes[area] = self.source_votes.get(area, 0) + 1
        for each in sightings:
            if each.areas and (is_peak or not self.areas or not self.confirmed):
                self.areas = each.areas
            if each.amplitude_mw is not None:
                self.peak_mw = max(self.peak_mw or 0.0, each.amplitude_mw)
            if each.damping_pct is not None:
                self.sharpest = min(self.sharpest or each, each, key=_error_pct)
            if backed := each.damping_range_pct:
                self.narrowest_pct = min(self.narrowest_pct or backed, backed, key=_width)
            if each.source is not None and (is_peak or each.source.area not in self.sources):
                self.sources[each.source.area] = each.source

    def kind(self) -> Kind:
        """The gravest that applied. A forced swing looks like a growing one while it builds up."""
        lasting = [kind for kind, count in self.kinds.items() if count >= WINDOWS_TO_COUNT]
        certified: list[Kind] = ["ringdown"] if self.sharpest else []
        most_seen = max(self.kinds, key=lambda kind: (self.kinds[kind], GRAVITY[kind]))
        gravest = max([most_seen, *lasting, *certified], key=lambda kind: GRAVITY[kind])
        if gravest == "growing" and self.kinds.get("forced", 0) > self.kinds["growing"]:
            return "forced"
        return gravest

    def is_event(self) -> bool:
        if self.stands_out:
            return self.sharpest is not None or self.windows >= WINDOWS_TO_COUNT
        return self.confirmed and self.kind() != "oscillating" and self.windows >= FAINT_WINDOWS

    def as_event(self, has_ended: bool) -> Event:
        named = sorted(self.source_votes, key=lambda area: (-self.source_votes[area], area))
        # An area that a few stray windows named is no source.
        named = [area for area in named if 2 * self.source_votes[area] >= self._most_votes()]
        return Event(
            id=self.id,
            start=self.start,
            end=self.last if has_ended else None,
            kind=self.kind(),
            frequency_hz=self.sharpest.frequency_hz if self.sharpest else self.peak_hz,
            peak_mhz=self.peak_mhz,
            peak_mw=self.peak_mw,
            peak_at=self.peak_at,
            confirmed_mhz=self.highest_mhz if self.confirmed else None,
            damping_pct=self.sharpest.damping_pct if self.sharpest else None,
            damping_range_pct=None if self.sharpest else self.narrowest_pct,
            source_areas=named[:MOST_SOURCES],
            source=self.sources.get(named[0]) if named else None,
            areas=self.areas,
            confirmed=self.confirmed,
        )

    def _most_votes(self) -> int:
        return max(self.source_votes.values())


def _width(range_pct: tuple[float, float]) -> float:
    return range_pct[1] - range_pct[0]


def _error_pct(sighting: Sighting) -> float:
    return sighting.standard_error_pct or 0.0
