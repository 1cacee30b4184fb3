"""Every swing that a record names, in one form, whether it is a mode, withheld or a notice."""

from collections.abc import Iterator, Mapping, Sequence
from math import copysign
from typing import Literal, TypeVar, get_args

from msgspec import Struct

from swingwatch.events.size import Size
from swingwatch.record import Claim, Mode, Notice, Record, Source, Withheld
from swingwatch.signals.swing import (
    POORLY_DAMPED_PCT,
    SAME_SWING_HZ,
    WELL_DAMPED_PCT,
    same_swing,
    wander_hz,
)

# From the mildest to the gravest.
Kind = Literal[
    "oscillating", "ringdown", "poorly_damped", "sustained", "forced", "growing", "split"
]
GRAVITY: dict[Kind, int] = {kind: rank for rank, kind in enumerate(get_args(Kind))}
STANDS_OUT = 10.0  # times the ambient level, which noise does not reach
DISPUTED_FACTOR = 4.0  # a swing's loudest area is seldom this far above its confirmed size
HARMONICS, HARMONIC_FACTOR = (
    (2, 3, 5, 7),
    2.0,
)  # their orders, and how much smaller they are at least
HARMONIC_WITHIN_HZ = 0.015  # of the swing's frequency, once divided by the order
MOST_CONFIRMED_AREAS = 5  # that an event or an alarm names
ROUNDING_HZ = 2e-5  # between two frequencies of a record
# These refusals describe the grid. Every other one means that the monitor could not see.
GRID_REASONS = frozenset({"quiet", "disturbance_in_progress", "too_uncertain", "unmeasured_swing"})

AnyKind = TypeVar("AnyKind", bound=str)
Listed = list[tuple[Notice, list[Claim]]]


class Sighting(Struct, kw_only=True, omit_defaults=True):
    listed_as: Literal["mode", "withheld", "notice"]  # one that lacks only a kind counts as a mode
    end: int
    kind: Kind
    frequency_hz: float
    size: Size  # if it is confirmed, what liars cannot inflate
    loudest: Size  # on any one area's word
    stands_out: bool  # from the noise: it is loud, or a model fits it
    confirmed: bool = True  # more areas report it than may lie
    damping_pct: float | None = None  # only if certified
    damping_range_pct: tuple[float, float] | None = None  # if certified, its interval
    describes_until: float | None = None  # that figure says nothing of any later time
    reported_damping_pct: float | None = None  # a notice's, which nothing certifies
    log_odds: float | None = None  # of danger, by a notice's witnesses
    falling_from_pct: float | None = None  # it would be certified at this, but for a fall
    low_votes_pct: float | None = None  # the witnesses disagree, but more than f are under this
    span_s: int | None = None  # of an ambient reading
    has_no_kind: bool = False  # it is withheld, as nothing tells it from a tone
    may_be_poorly_damped: bool = False
    has_fallen: bool = False  # an ambient mode that was well damped, and very probably is not now
    has_changed: bool = False  # an ambient mode that has lately become louder or quieter
    offset_mhz: float | None = None
    image_hz: float | None = None  # another frequency, which the samples cannot tell from its own
    is_harmonic: bool = False  # of a far larger swing in the same record
    harmonics: list[int] = []  # the orders of its own
    areas: list[int] = []  # those that report it, largest first
    area_scales: dict[int, float] = {}  # of a notice: the size in each of the first, where known
    source_areas: list[int] = []
    source: Source | None = None

    @property
    def place_hz(self) -> float | None:
        return None if self.kind == "split" else self.frequency_hz

    @property
    def is_tone(self) -> bool:
        """A model finds it steady, whether or not it is known to be forced."""
        return self.listed_as == "mode" and self.kind in ("forced", "sustained")

    def is_sized_as(self, other: "Sighting") -> bool:
        """A notice has the size of the last seconds, and a fit reckons back to its span's start."""
        return (self.listed_as == "notice") == (other.listed_as == "notice")


def same_place(one_hz: float | None, other_hz: float | None) -> bool:
    """A swing's place is its frequency. A split has none: it is one event, at any frequency."""
    if one_hz is None or other_hz is None:
        return one_hz is other_hz
    return same_swing(one_hz, other_hz)


def is_blind(record: Record) -> bool:
    return record.status != "estimate" and record.reason not in GRID_REASONS


def is_confirmed(notice: Notice, record: Record) -> bool:
    """Records of 0.2.0 have no `confirmed`, and no `over_ambient` either."""
    is_old = notice.over_ambient is None and notice.kind != "split"
    return notice.confirmed or (is_old and notice.witnesses > record.hostile_budget)


def sightings_in(record: Record) -> list[Sighting]:
    """The ambient series is minutes old on average, so it speaks of damping alone."""
    end = record.window.end
    modes = [_of_mode(each, end) for each in record.modes]
    modes += [_of_withheld(each, record) for each in record.withheld if _is_shown(each, record)]
    if record.series == "window":
        return _with_harmonics(modes + [_of_notice(each, record) for each in record.notices])
    for each in modes:
        is_low = each.damping_range_pct is not None and each.damping_range_pct[1] < WELL_DAMPED_PCT
        is_low = is_low or each.may_be_poorly_damped or each.has_fallen
        each.kind = "poorly_damped" if is_low else "oscillating"
    return modes


def harmonic_order(hz: float, size: Size, of: Sighting) -> int | None:
    """The multiple of a steady or growing swing's frequency at which it lies, if it is far smaller
    than that swing. A swing that is large enough to saturate something has such harmonics."""
    if of.kind not in ("sustained", "forced", "growing") or of.frequency_hz <= 0:
        return None
    order = round(hz / of.frequency_hz)
    is_multiple = order in HARMONICS and abs(hz / order - of.frequency_hz) <= HARMONIC_WITHIN_HZ
    if not is_multiple or HARMONIC_FACTOR * size.scale > of.size.scale:
        return None
    # A swing in MW has its second harmonic in Mvar, so the two count as one power.
    own, other = (max(each.mw or 0, each.mvar or 0) for each in (size, of.size))
    return order if own <= other else None


def _is_well_damped(seen: Sighting) -> bool:
    return seen.damping_pct is not None and seen.damping_pct >= WELL_DAMPED_PCT


def _with_harmonics(sightings: list[Sighting]) -> list[Sighting]:
    """A mode may ring at a multiple of a tone, so only a swing that lasts is told as a harmonic."""
    for swing in (each for each in sightings if each.confirmed and each.listed_as == "notice"):
        for each in (each for each in sightings if each.kind != "split"):
            order = harmonic_order(each.frequency_hz, each.size, swing)
            if order and not _is_well_damped(each):
                each.is_harmonic = True
                is_lasting = GRAVITY[each.kind] >= GRAVITY["sustained"]
                if each.confirmed and is_lasting and order not in swing.harmonics:
                    swing.harmonics = [*swing.harmonics, order]
    return sightings


def claims_in(record: Record) -> Listed:
    """Each area's own warnings, under the notices that give their kinds."""
    listed = [(each, each.claims) for each in record.notices if each.kind != "oscillating"]
    for notice, claims in list(listed):
        if missing := set(notice.areas).difference(each.area for each in claims):
            seen = _of_notice(notice, record)
            missing -= {each.area for each in witnesses_among(listed, seen, missing)}
            listed.append((notice, [_implied(a, seen) for a in notice.areas if a in missing]))
    return listed


def witnesses_among(listed: Listed, seen: Sighting, areas: set[int]) -> Iterator[Claim]:
    """These areas' claims that are of the notice's swing, and of its kind or a graver one."""
    hz, is_split = seen.frequency_hz, seen.kind == "split"
    reach_hz = witness_reach_hz(hz)
    for notice, claims in listed:
        if (notice.kind == "split") != is_split or GRAVITY[notice.kind] < GRAVITY[seen.kind]:
            continue
        gap_hz = abs(notice.frequency_hz - hz) - witness_reach_hz(notice.frequency_hz)
        for each in claims if is_split or gap_hz <= reach_hz else ():
            own_hz = each.frequency_hz
            if each.area in areas and (
                is_split or same_swing(own_hz, hz) or same_swing(_towards(hz, own_hz), hz)
            ):
                yield each


def witness_reach_hz(hz: float) -> float:
    """No witness of a notice is further from it."""
    return max(SAME_SWING_HZ, wander_hz(hz)) + 2 * ROUNDING_HZ


def _towards(hz: float, rounded_hz: float) -> float:
    return rounded_hz + copysign(ROUNDING_HZ, hz - rounded_hz)


def gravest(windows: Mapping[AnyKind, int], lasting: int, order: Sequence[AnyKind]) -> AnyKind:
    """Returns the most serious kind among the commonest and those seen in `lasting` windows."""
    commonest = max(windows, key=lambda kind: (windows[kind], order.index(kind)))
    lasted = (kind for kind, count in windows.items() if count >= lasting)
    return max([commonest, *lasted], key=order.index)


def _of_mode(mode: Mode, end: int) -> Sighting:
    natural = mode.kind == "natural"
    return Sighting(
        listed_as="mode",
        stands_out=True,
        end=end,
        kind=_kind_below(mode.damping_interval_pct[1], "ringdown") if natural else "forced",
        frequency_hz=mode.frequency_hz,
        size=Size(mode.amplitude_mhz),
        loudest=Size(mode.amplitude_mhz),
        damping_pct=mode.damping_pct if natural else None,
        damping_range_pct=mode.damping_interval_pct if natural else None,
        describes_until=(mode.describes_until or end) if natural else None,
        span_s=mode.span_s,
        has_fallen=mode.fell_from_pct is not None,
        source_areas=mode.source_areas,
        source=mode.source,
    )


def _is_shown(mode: Withheld, record: Record) -> bool:
    """Liars and one area's fit to noise make a peak of few witnesses. It is a swing only if enough
    areas see one there. The ambient series lists no swings."""
    if mode.reason != "too_few_witnesses" or record.series == "ambient":
        return True
    confirmed = (each for each in record.notices if is_confirmed(each, record))
    return any(same_swing(each.frequency_hz, mode.frequency_hz) for each in confirmed)


def _of_withheld(mode: Withheld, record: Record) -> Sighting:
    """Beside certified modes, a withheld one is a detail. Alone, its range is all that is known."""
    backed = None if mode.steady else mode.damping_range_pct
    kind = _kind_below(backed[1], "oscillating") if backed else "oscillating"
    decays = backed is not None and (backed[0] > 0 or not mode.may_be_poorly_damped)
    return Sighting(
        listed_as="mode" if mode.steady else "withheld",
        end=record.window.end,
        stands_out=mode.steady or (decays and not record.modes),
        kind="sustained" if mode.steady else kind,
        frequency_hz=mode.frequency_hz,
        size=Size(mode.amplitude_mhz or 0.0),
        loudest=Size(mode.amplitude_mhz or 0.0),
        damping_range_pct=backed,
        falling_from_pct=mode.falling_from_pct,
        low_votes_pct=mode.low_votes_pct,
        span_s=mode.span_s,
        has_no_kind=mode.reason == "forced_or_undamped",
        may_be_poorly_damped=mode.may_be_poorly_damped and bool(mode.span_s),  # 0.2.0 had no span
        has_changed=mode.reason == "changing",
        has_fallen=mode.fell_from_pct is not None,
        source_areas=mode.source_areas,
        source=mode.source,
    )


def _of_notice(notice: Notice, record: Record) -> Sighting:
    loudest = Size.of(notice)
    size = loudest if notice.confirmed_mhz is None else Size.of(notice, "confirmed")
    is_loud = (notice.over_ambient or STANDS_OUT) >= STANDS_OUT
    return Sighting(
        listed_as="notice",
        end=record.window.end,
        kind=notice.kind,
        frequency_hz=notice.frequency_hz,
        size=size,
        loudest=loudest,
        stands_out=is_loud or notice.damping_range_pct is not None,
        confirmed=is_confirmed(notice, record),
        damping_range_pct=notice.damping_range_pct,
        reported_damping_pct=notice.reported_damping_pct,
        log_odds=notice.log_odds,
        offset_mhz=notice.offset_mhz,
        image_hz=notice.image_hz,
        areas=notice.areas,
        area_scales=_area_scales(notice, size, record.hostile_budget),
        source_areas=notice.source_areas,
        source=notice.source,
    )


def _area_scales(notice: Notice, confirmed: Size, hostile: int) -> dict[int, float]:
    """An area with no claim here has at least the confirmed size, if it is among the first."""
    scales = dict.fromkeys(notice.areas[: min(hostile + 1, MOST_CONFIRMED_AREAS)], confirmed.scale)
    loudest = notice.claims[: 2 * MOST_CONFIRMED_AREAS]
    return scales | {each.area: Size.of(each).scale for each in reversed(loudest)}


def of_claim(claim: Claim, notice: Notice, record: Record) -> Sighting:
    size = Size.of(claim)
    return Sighting(
        listed_as="notice",
        end=record.window.end,
        kind=notice.kind,
        frequency_hz=claim.frequency_hz,
        size=size,
        loudest=size,
        stands_out=True,
        confirmed=False,
        offset_mhz=notice.offset_mhz,
        image_hz=notice.image_hz,
        areas=[claim.area],
    )


def _implied(area: int, notice: Sighting) -> Claim:
    """A split lists no claims, and releases up to 0.5.0 listed few. The notice stands for them."""
    size = notice.loudest if area == notice.areas[0] or not notice.confirmed else notice.size
    return Claim(area, notice.frequency_hz, over_ambient=size.over_ambient, **size.fields())


def _kind_below(highest_pct: float, otherwise: Kind) -> Kind:
    if highest_pct < 0:
        return "growing"
    return "poorly_damped" if highest_pct < POORLY_DAMPED_PCT else otherwise
