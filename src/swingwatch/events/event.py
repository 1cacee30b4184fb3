"""An event, and the running totals from which it is told."""

from collections import Counter
from collections.abc import Sequence
from statistics import median_low
from typing import Any, Self

from msgspec import Struct
from msgspec.structs import replace

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.events.sightings import (
    DISPUTED_FACTOR,
    GRAVITY,
    MOST_CONFIRMED_AREAS,
    Kind,
    Sighting,
    gravest,
)
from swingwatch.events.size import Size, each_of, largest
from swingwatch.record import Series, Source

WINDOWS_TO_COUNT = 3  # a kind that no model certifies must last this long to describe an event
FAINT_WINDOWS = 12  # longer than a window, so that one burst of noise cannot fill them
TONE_KEPT_S = 20  # a fault stays in the windows for this long
DRIVEN_S = 1200  # since a tone was certified. Every gateway has read that far back
TONE_WINDOWS = 5  # a tone's size is their median, as a fault is counted into it for a moment
LEVEL_FACTOR = 1.25  # their sizes differ by more if a fault has rung the modes beside it
KEPT_NAMINGS = 9  # so another source can take over once five windows have named it
NAMINGS_ALONE = 7  # for a source that no other area backs. A fault can mislead six windows in a row


class Event(Struct, kw_only=True):
    """Times are the ends of windows. docs/api.md describes each field."""

    id: str
    start: int
    end: int | None
    cut_short: bool = False  # the monitor lost sight of the grid, so the swing may have gone on
    withdrawn: bool = False  # revisions have taken the swing out of every one of its windows
    series: Series = "window"
    kind: Kind
    frequency_hz: float
    image_hz: float | None = None
    harmonics_hz: list[float] = []
    peak_mhz: float
    peak_mw: float | None
    peak_mvar: float | None = None
    peak_voltage_pct: float | None = None
    peak_at: int
    offset_mhz: float | None = None
    confirmed_mhz: float | None
    damping_pct: float | None
    damping_range_pct: tuple[float, float] | None = None
    describes_until: float | None = None
    source_areas: list[int]
    source: Source | None
    source_named_at: int | None = None
    areas: list[int]
    confirmed: bool


class Peak(Struct):
    """The largest that a swing has been. `sighting` goes by what liars cannot inflate."""

    sighting: Sighting
    loudest: Size
    at: int  # the loudest window, unless too few areas bear that out
    at_scale: float


class Naming(Struct, array_like=True):
    """The source that one window names."""

    end: int
    areas: list[int]  # likeliest first
    source: Source | None


class Tally(Struct, array_like=True):
    """What one window has added to a swing's counts, so that a late revision adds it only once."""

    frequency_hz: float
    kinds: list[Kind]
    stands_out: bool
    is_tone: bool = False

    @classmethod
    def of(cls, sightings: Sequence[Sighting]) -> Self:
        """A harmonic belongs to its swing, so it does not help to make an event of its own."""
        own = [each for each in sightings if not each.is_harmonic]
        return cls(
            sightings[0].frequency_hz,
            list(dict.fromkeys(each.kind for each in own)) or ["oscillating"],
            any(each.stands_out for each in own),
            any(each.is_tone for each in own),
        )

    def joined(self, other: "Tally") -> "Tally":
        kinds = list(dict.fromkeys(self.kinds + other.kinds))
        stands_out = self.stands_out or other.stands_out
        return Tally(self.frequency_hz, kinds, stands_out, self.is_tone or other.is_tone)


class Totals(Struct):
    windows: int = 0
    kinds: dict[Kind, int] = {}  # in how many windows each applied
    windows_standing_out: int = 0
    windows_as_tone: int = 0
    first_at: int = 0  # its own first window, whatever a minority reported before
    steady_at: int = 0  # the last window in which it was not dying away
    tones: list[Sighting] = []  # the last two that a model found steady
    lately: list[Sighting] = []  # the largest of each of the last windows that knew more of it
    peak: Peak | None = None
    forced_peak: Peak | None = None  # of `as_tone`, so without the faults that rang beside it
    sharpest: Sighting | None = None
    sunk: Sighting | None = None  # the lowest of those that only signs of a fall withhold
    harmonics: list[int] = []
    namings: list[Naming] = []  # the newest
    source: Naming | None = None  # the newest that enough others bore out
    reporters: list[int] = []  # of its unconfirmed sightings, so that a louder liar displaces none
    former_sources: list[Naming] = []  # those that it took over from, the oldest first
    islanded: list[int] = []  # some areas of each island
    offset_mhz: float | None = None  # of the island that was furthest off
    swung: dict[int, float] = {}  # each area's size, summed over the windows that warned

    def add(self, sightings: Sequence[Sighting]) -> None:
        """Adds one window's sightings of the swing."""
        self.count(Tally.of(sightings))
        end, kinds = sightings[0].end, {each.kind for each in sightings}
        self.first_at = min(self.first_at or end, end)
        for each in (each for each in sightings if each.kind == "split"):
            is_new = set(each.areas).isdisjoint(self.islanded)
            self._add_island(each.areas[:MOST_CONFIRMED_AREAS] * is_new, each.offset_mhz)
        if max(map(GRAVITY.__getitem__, kinds)) >= GRAVITY["sustained"]:
            self.steady_at = end
        self.tones = (self.tones + [s for s in sightings if s.is_tone][:1])[-2:]
        now = max(sightings, key=present_size)
        now = replace(now, loudest=largest(s.loudest for s in sightings if s.is_sized_as(now)))
        self.peak = _joined(self.peak, _peak_of(now))
        if known := [s for s in sightings if (s.listed_as, s.kind) != ("notice", "oscillating")]:
            if warned := [each for each in known if each.is_sized_as(now)]:
                loudest = largest(each.loudest for each in warned)
                now = replace(max(warned, key=present_size), loudest=loudest)
            self.lately = [*self.lately, now][-TONE_WINDOWS:]
            is_tone = self.is_tone(end) and "growing" not in kinds
            self.forced_peak = _joined(
                self.forced_peak, _peak_of(self.as_tone() if is_tone else now)
            )
        fitted = (each for each in (self.sharpest, *sightings) if each and not each.is_harmonic)
        self.sharpest = min(
            (s for s in fitted if s.damping_range_pct), key=uncertainty, default=None
        )
        self._keep_sunk(*sightings)
        if any(each.listed_as == "notice" and each.kind != "oscillating" for each in sightings):
            scales = Counter[int]()
            for each in sightings:
                scales |= Counter(each.area_scales)
            self.swung = dict(scales + Counter(self.swung))
        self.harmonics = sorted({*self.harmonics, *(n for s in sightings for n in s.harmonics)})
        reporting = (area for each in sightings if not each.confirmed for area in each.areas)
        self.reporters = sorted({*self.reporters, *reporting})
        if named := next((each for each in sightings if each.source_areas), None):
            self._weigh([Naming(end, named.source_areas, named.source)])

    def count(self, tally: Tally, times: int = 1) -> None:
        self.windows += times
        self.windows_standing_out += times * tally.stands_out
        self.windows_as_tone += times * tally.is_tone
        self.kinds = self.kinds | {kind: self.kinds.get(kind, 0) + times for kind in tally.kinds}

    def absorb(self, other: "Totals") -> None:
        """Adds the totals of another part of the same swing, earlier or later."""
        self.windows += other.windows
        self.windows_standing_out += other.windows_standing_out
        self.windows_as_tone += other.windows_as_tone
        self.kinds = dict(Counter(self.kinds) + Counter(other.kinds))
        self.first_at = min(filter(None, (self.first_at, other.first_at)), default=0)
        self._add_island(other.islanded, other.offset_mhz)
        self.steady_at = max(self.steady_at, other.steady_at)
        self.tones = sorted(self.tones + other.tones, key=lambda each: each.end)[-2:]
        self.lately = sorted(self.lately + other.lately, key=lambda each: each.end)[-TONE_WINDOWS:]
        self.peak = _joined(self.peak, other.peak)
        self.forced_peak = _joined(self.forced_peak, other.forced_peak)
        fitted = filter(None, (self.sharpest, other.sharpest))
        self.sharpest = min(fitted, key=uncertainty, default=None)
        self._keep_sunk(other.sunk)
        self.swung = dict(Counter(self.swung) + Counter(other.swung))
        self.harmonics = sorted({*self.harmonics, *other.harmonics})
        self.reporters = sorted({*self.reporters, *other.reporters})
        if other.source:
            named = self._sources() + other._sources()
            self.source, self.former_sources = None, []
            for each in sorted(named, key=lambda each: each.end):
                self._name(each)
        self._weigh(other.namings)

    def _keep_sunk(self, *sightings: Sighting | None) -> None:
        own = (each for each in (self.sunk, *sightings) if each and not each.is_harmonic)
        falling = (each for each in own if each.falling_from_pct is not None)
        self.sunk = min(falling, key=lambda each: (_range_pct(each)[1], each.end), default=None)

    def _told_fit(self) -> Sighting | None:
        """The sharpest, unless the damping has since fallen under all that it allows."""
        best, sunk = self.sharpest, self.sunk
        if best and sunk and sunk.end > best.end and _range_pct(sunk)[1] < _range_pct(best)[0]:
            return sunk
        return best

    def _add_island(self, areas: list[int], offset_mhz: float | None) -> None:
        self.islanded = list(dict.fromkeys(self.islanded + areas))
        self.offset_mhz = max(self.offset_mhz, offset_mhz, key=lambda mhz: abs(mhz or 0))

    def _weigh(self, namings: Sequence[Naming]) -> None:
        """A source needs sustained evidence: most of the last namings, and enough within a window's
        length. It then stays, through windows that name nobody, until another has as much."""
        by_end = {each.end: each for each in (*namings, *self.namings)}
        self.namings = [by_end[end] for end in sorted(by_end)[-KEPT_NAMINGS:]]
        if not namings:
            return
        ((area, _),) = Counter(each.areas[0] for each in self.namings).most_common(1)
        own = [each for each in self.namings if each.areas[0] == area]
        backed = [each for each in own if each.source is None or each.source.corroborated]
        spans = (
            *zip(backed, backed[WINDOWS_TO_COUNT - 1 :], strict=False),
            *zip(own, own[NAMINGS_ALONE - 1 :], strict=False),
        )
        is_known = self.source is not None and self.source.areas[0] == area
        if is_known or any(last.end - first.end < WINDOW_S for first, last in spans):
            # Lines that carry much the same energy take turns, so the commonest is named.
            lines = Counter(each.source and each.source.terminal for each in own)
            usual = max(reversed(own), key=lambda each: lines[each.source and each.source.terminal])
            before = self.source.source if self.source and is_known else None
            is_backed = len(backed) >= WINDOWS_TO_COUNT or bool(before and before.corroborated)
            source = usual.source and replace(usual.source, corroborated=is_backed)
            self._name(Naming(own[-1].end, usual.areas, source))

    def _name(self, naming: Naming) -> None:
        """Each former source is kept once, and so is the one that was named at the peak."""
        if (last := self.source) and last.areas[0] != naming.areas[0]:
            at_peak = self._source_at_peak()
            kept = (n for n in self.former_sources if n is at_peak or n.areas[0] != last.areas[0])
            self.former_sources = [*kept, last]
        self.source = naming

    def _sources(self) -> list[Naming]:
        return [*self.former_sources, self.source] if self.source else []

    def _source_at_peak(self) -> Naming | None:
        return next((n for n in self._sources() if n.end >= self.told_peak().at), self.source)

    def _all_sources(self) -> Naming | None:
        """The peak's source leads, so that no plant is charged with another's swing."""
        if (first := self._source_at_peak()) is None:
            return None
        newest = {each.areas[0]: each for each in self._sources()}
        first = newest[first.areas[0]]
        return replace(first, areas=list(dict.fromkeys([*first.areas, *newest])))

    def told_peak(self) -> Peak:
        peak = (self.forced_peak if self.is_told_as_tone() else None) or self.peak
        assert peak is not None, "a swing is seen before it is told"
        return peak

    def is_tone(self, end: int) -> bool:
        return self.is_driven(end) or self.tone_hz(end) is not None

    def as_tone(self) -> Sighting:
        """Its size as a steady tone. For a moment after a fault, a notice at its frequency takes in
        the modes beside it."""
        own = [each for each in self.lately if each.is_sized_as(self.lately[-1])]
        usual = sorted(own, key=present_size)[(len(own) - 1) // 2]
        size = each_of(median_low, (each.size for each in own))
        return replace(usual, size=size, loudest=each_of(median_low, (s.loudest for s in own)))

    def kind(self) -> Kind:
        """It is the most serious kind that lasted. A tone grows too while it builds up."""
        kind = gravest(self.kinds, WINDOWS_TO_COUNT, list(GRAVITY))
        tones = max(self.windows_as_tone, self.kinds.get("forced", 0))
        is_driven = kind == "sustained" and len(self.tones) > 1
        if is_driven or (kind == "growing" and tones > self.kinds[kind]):
            return "forced" if self.is_forced() else "sustained"
        return "ringdown" if kind == "oscillating" and self.is_certified() else kind

    def is_forced(self) -> bool:
        """A tone that has been certified as forced stays so while a fault blurs its phases."""
        has_lasted = self.kinds.get("forced", 0) >= WINDOWS_TO_COUNT
        return has_lasted or any(each.kind == "forced" for each in self.tones)

    def is_told_as_tone(self) -> bool:
        kind = self.kind()
        is_steady = kind == "sustained" and self.windows_as_tone >= WINDOWS_TO_COUNT
        return kind == "forced" or is_steady

    def is_driven(self, end: int) -> bool:
        """Then what a fit reads as it starts or stops is no mode's damping."""
        return len(self.tones) > 1 and end - self.tones[0].end < DRIVEN_S

    def tone_hz(self, end: int) -> float | None:
        """A model places a tone far better than its notices do, which stray after a fault. But no
        model fits one that wanders, so notices that move steadily away at one size place that."""
        if not self.tones or end - self.tones[-1].end > TONE_KEPT_S:
            return None
        tone = self.tones[-1]
        since = max(tone.end, end - TONE_WINDOWS * STEP_S)
        steady = (each for each in self.lately if each.end > since and each.kind == "sustained")
        path_hz = [each.frequency_hz for each in (tone, *steady)]
        is_one_way = len(path_hz) > WINDOWS_TO_COUNT and sorted(path_hz) in (path_hz, path_hz[::-1])
        sizes = [each.size.scale for each in self.lately]
        return path_hz[-1 if is_one_way and max(sizes) <= LEVEL_FACTOR * min(sizes) else 0]

    def is_certified(self) -> bool:
        return self.sharpest is not None and self.sharpest.damping_pct is not None

    def is_event(self, confirmed: bool) -> bool:
        if self.is_certified() or self.windows_standing_out >= WINDOWS_TO_COUNT:
            return True
        if self.windows < WINDOWS_TO_COUNT or GRAVITY[self.kind()] <= GRAVITY["ringdown"]:
            return False
        return self.windows_standing_out > 0 or (confirmed and self.windows >= FAINT_WINDOWS)

    def _largest_in(self) -> list[int]:
        """One notice lacks the areas that gave the swing another kind in that window."""
        is_warning = GRAVITY["ringdown"] < GRAVITY[self.kind()] < GRAVITY["split"]
        ranked = sorted(self.swung, key=lambda area: -self.swung[area]) if is_warning else []
        at_peak = self.told_peak().sighting.areas[:MOST_CONFIRMED_AREAS]
        return [*dict.fromkeys(ranked + at_peak)][: len(at_peak) or MOST_CONFIRMED_AREAS]

    def as_event(self, event_id: str, start: int, confirmed: bool) -> Event:
        """The event has no end yet. A tone has no damping, whatever was read as it began."""
        kind, is_tone, peak = self.kind(), self.is_told_as_tone(), self.told_peak()
        sharpest = None if is_tone else self._told_fit()
        certified = sharpest if sharpest and sharpest.damping_pct is not None else None
        fit = self.sharpest if self.is_certified() else None
        placed = self.tones[-1] if is_tone else fit or peak.sighting
        areas = self._largest_in() if confirmed else [*peak.sighting.areas, *self.reporters]
        return Event(
            id=event_id,
            start=start,
            end=None,
            kind=kind,
            frequency_hz=placed.frequency_hz,
            image_hz=placed.image_hz,
            harmonics_hz=[round(order * placed.frequency_hz, 5) for order in self.harmonics],
            **peak.loudest.fields("peak"),
            peak_at=peak.at,
            offset_mhz=self.offset_mhz,
            confirmed_mhz=peak.sighting.size.mhz if confirmed else None,
            damping_pct=certified.damping_pct if certified else None,
            damping_range_pct=sharpest.damping_range_pct if sharpest and not certified else None,
            describes_until=certified.describes_until if certified else None,
            **source_fields(self._all_sources()),
            areas=list(dict.fromkeys(areas + self.islanded)),
            confirmed=confirmed,
        )


def source_fields(naming: Naming | None) -> dict[str, Any]:
    """As events, alarms and live swings give them."""
    end, areas, source = (naming.end, naming.areas, naming.source) if naming else (None, [], None)
    return {"source_areas": areas, "source": source, "source_named_at": end}


def present_size(sighting: Sighting) -> tuple[bool, float]:
    """A sort key, by which a notice gives the size wherever there is one."""
    return sighting.listed_as == "notice", sighting.size.scale


def uncertainty(sighting: Sighting) -> tuple[bool, float]:
    """A sort key: certified dampings first, and then the narrowest."""
    low, high = _range_pct(sighting)
    return sighting.damping_pct is None, high - low


def _range_pct(sighting: Sighting) -> tuple[float, float]:
    return sighting.damping_range_pct or (-100, 100)


def _peak_of(seen: Sighting) -> Peak:
    """Liars must not lead a report away from the swing."""
    borne_out = min(seen.loudest.scale, DISPUTED_FACTOR * seen.size.scale)
    return Peak(seen, seen.loudest, seen.end, borne_out)


def _joined(one: Peak | None, other: Peak | None) -> Peak | None:
    if one is None or other is None:
        return one or other
    earlier, later = sorted((one, other), key=lambda peak: peak.at)
    is_late_fit = earlier.sighting.listed_as == "notice" and later.sighting.listed_as != "notice"
    # A fit reckons back to its span's start. It is news only if the notices missed the swing.
    if is_late_fit and later.at_scale <= DISPUTED_FACTOR * earlier.at_scale:
        return earlier
    # Of equals, the earlier stands, in whichever order revisions bring them.
    top = max(one, other, key=lambda peak: (peak.at_scale, -peak.at))
    sighting = max(one.sighting, other.sighting, key=lambda s: (*present_size(s), -s.end))
    return Peak(sighting, largest([one.loudest, other.loudest]), top.at, top.at_scale)
