"""What one window's word on a swing calls for, and when enough windows have said so."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property, partial
from itertools import product
from math import sqrt
from typing import NamedTuple, cast

from swingwatch.alarms import rules
from swingwatch.alarms.rules import ALERT, EMERGENCY, NONE, RULES, Kind, Level, settings_at
from swingwatch.config import GatewaySettings
from swingwatch.events.event import Naming
from swingwatch.events.followed import Swing
from swingwatch.events.sightings import (
    Listed,
    Sighting,
    claims_in,
    of_claim,
    same_place,
    sightings_in,
    witness_reach_hz,
    witnesses_among,
)
from swingwatch.events.size import Size, largest
from swingwatch.record import Claim, Notice, Record
from swingwatch.signals.swing import FAST_ABOVE_HZ, POORLY_DAMPED_PCT, WELL_DAMPED_PCT

P4_PCT = 1.0  # by which liars can move a certified figure
RINGS_ON_S = 10  # for which a harmonic may still be reported after its swing
IN_STEP_HZ = 0.008  # the error of a steady harmonic's frequency is about a quarter of this
Ends = tuple[int, int]  # of a swing's first and last window
Weight = tuple[Level, Level, int]  # a finding's `raises`, `holds` and `windows`


class Account(NamedTuple):
    """What the tracker said of a swing at one time. Later records leave it as it is."""

    event: str | None = None
    place_hz: float | None = None
    source: Naming | None = None
    harmonics: Iterable[int] = ()
    is_driven: bool = False
    sized: Sighting | None = None  # what gives its size in that window
    tone: Sighting | None = None  # its size as a steady tone, if it is one
    tone_hz: float | None = None
    is_forced: bool = False
    took_over_at: int = 0  # what was found there before is of a swing that has ended

    @classmethod
    def of(cls, swing: Swing, end: int) -> "Account":
        totals, event = swing.totals, swing.id if swing.confirmed or swing.is_event() else None
        source = swing.present_source() if swing.series == "window" else None
        tone = totals.as_tone() if totals.is_tone(end) else None
        own = swing.sized_at(end), tone, totals.tone_hz(end), totals.is_forced()
        driven = totals.is_driven(end)
        return cls(
            event, swing.place_hz, source, totals.harmonics, driven, *own, swing.took_over_at
        )


class Finding(NamedTuple):
    """What one sighting calls for. It is confirmed, or else one area's own claim."""

    sighting: Sighting
    kind: Kind
    raises: Level  # enough to raise an alarm of this level
    holds: Level  # enough to keep one up
    windows: int  # with such a finding, for it to rise
    account: Account = Account()
    earlier_ends: Ends | None = None  # if it was too late for its own windows
    by_peaks: bool = False  # some of those windows count at their swing's peak, for lack of figures
    is_open: bool = False  # an ambient reading that spans the limit, so it neither holds nor clears

    @property
    def end(self) -> int:
        return self.sighting.end

    @property
    def hz(self) -> float | None:
        return self.sighting.place_hz

    @property
    def size(self) -> Size:
        return self.sighting.size

    @property
    def area(self) -> int:
        return self.sighting.areas[0]


def lasting_level(findings: Iterable[Finding], end: int, within_s: int) -> Level:
    """The highest that enough windows raise, in any span of that length that holds `end`.

    Each window adds its share of those that its kind needs, so a swing that is listed now one way
    and now another is no later for it."""
    findings = list(findings)
    for level in sorted({each.raises for each in findings}, reverse=True):
        shares: dict[int, float] = defaultdict(float)
        for each in (each for each in findings if each.raises >= level):
            shares[each.end] = max(shares[each.end], 1 / each.windows)
        for last in {end, *(at for at in shares if end < at < end + within_s)}:
            if round(sum(own for at, own in shares.items() if 0 <= last - at < within_s), 6) >= 1:
                return level
    return NONE


def keeps_step(hz: float, swing_hz: float, own: Sequence[tuple[float, str]]) -> bool:
    """A steady swing is placed so well that its harmonic lies at a multiple of where its area has
    lately read it, which `own` gives with the kind. One that grows is read more roughly."""
    multiples_hz = [round(hz / swing_hz) * own_hz for own_hz, _ in own]
    is_among = min(multiples_hz) - IN_STEP_HZ <= hz <= max(multiples_hz) + IN_STEP_HZ
    return is_among or hz > FAST_ABOVE_HZ or any(kind == "growing" for _, kind in own)


def of_notice(
    notice: Sighting, witnesses: Iterable[Claim], hostile: int, settings: GatewaySettings
) -> Finding | None:
    """What more than `hostile` witnesses call for, each by the thresholds at its own frequency and
    place, and by its own figures. Liars can move the notice's frequency across the edge of a band,
    and can confirm one honest area's size together with another's ambient level."""
    kind, hz, sure = cast(Kind, notice.kind), notice.frequency_hz, notice.size
    low_hz, high_hz = hz - witness_reach_hz(hz), hz + witness_reach_hz(hz)
    edges = (edge for edge in rules.edges_hz(settings) if low_hz <= edge <= high_hz)
    places = product(
        (low_hz, high_hz, *edges), rules.named_areas(settings), {None, notice.log_odds}
    )
    weigh = partial(_of_warning, kind, notice.reported_damping_pct, settings)
    possible = {weigh(at, sure, area, odds) for at, area, odds in places}
    weights, fullest = defaultdict[int, list[Weight]](list), set[int]()
    for each in witnesses:
        size = Size.of(each).at_most(sure)
        is_known = len(possible) == 1 and size == sure
        own = (
            min(possible) if is_known else weigh(each.frequency_hz, size, each.area, each.log_odds)
        )
        weights[each.area].append(own)
        if all(_urgency(own) >= _urgency(other) and own[1] >= other[1] for other in possible):
            fullest.add(each.area)
        if len(fullest) > hostile:  # no other of a thousand witnesses can add to that
            break
    if len(weights) <= hostile:
        return None
    raises, haste = sorted(max(map(_urgency, own)) for own in weights.values())[-1 - hostile]
    holds = sorted(max(weight[1] for weight in own) for own in weights.values())[-1 - hostile]
    return Finding(notice, kind, raises, holds, -haste)


def _urgency(weight: Weight) -> tuple[Level, int]:
    return weight[0], -weight[2]


def _of_warning(
    kind: Kind,
    damping_pct: float | None,
    settings: GatewaySettings,
    hz: float,
    size: Size,
    area: int | None,
    log_odds: float | None,
) -> Weight:
    raises, holds, windows = _by_size(kind, hz, size, settings, area)
    own = settings_at(hz, settings, area)
    most = partial(_most_for, kind, damping_pct, own)
    if rules.is_sure(log_odds, size, own) and not _has_lower_limit(kind, own):
        windows = 1
    return min(raises, most()), min(holds, most(rules.MARGIN_PCT)), windows


def _has_lower_limit(kind: Kind, settings: GatewaySettings) -> bool:
    """Areas call a swing poorly damped by a fixed limit, so their odds say nothing of a user's
    lower one."""
    return kind == "poorly_damped" and settings.emergency_below_pct < POORLY_DAMPED_PCT


def _most_for(
    kind: Kind, damping_pct: float | None, settings: GatewaySettings, margin_pct: float = 0
) -> Level:
    if not _has_lower_limit(kind, settings) or damping_pct is None:
        return EMERGENCY
    least = ALERT if settings.alert_below_pct >= POORLY_DAMPED_PCT else NONE
    return max(least, rules.level_by_damping(damping_pct - margin_pct, settings))


def _by_size(
    kind: Kind, hz: float, size: Size, settings: GatewaySettings, area: int | None
) -> Weight:
    settings, rule = settings_at(hz, settings, area), RULES[kind]
    raises = rules.level_by_size(kind, hz, size, settings)
    holds = rules.level_by_size(kind, hz, size, settings, rules.MARGIN_FACTOR)
    if rule.windows_if_small and not raises and rules.is_worth_an_alarm(hz, size, settings):
        return ALERT, max(holds, ALERT), rule.windows_if_small
    is_prompt = rules.is_prompt(kind, hz, size, settings)
    return raises, holds, rules.PROMPT_WINDOWS if is_prompt else rule.windows


def level_held(
    is_growing: bool, hz: float, size: Size, settings: GatewaySettings, area: int | None
) -> Level:
    """The level that a confirmed swing of this size would keep up, if it did not decay."""
    return _by_size("growing" if is_growing else "sustained", hz, size, settings, area)[1]


def is_disputed(seen: Sighting, settings: GatewaySettings) -> bool:
    """Whether enough votes put a withheld mode under the limit, whatever the others say."""
    pct = seen.low_votes_pct
    return pct is not None and pct < settings_at(seen.frequency_hz, settings).alert_below_pct


def in_window(seen: Sighting, settings: GatewaySettings, area: int | None) -> Finding | None:
    """By its confirmed figures, and that area's limits. A good damping is a finding too, as it
    clears alarms."""
    kind, hz, size = cast(Kind, seen.kind), seen.frequency_hz, seen.size
    if seen.listed_as == "notice" or seen.damping_range_pct is None:
        figures = seen.reported_damping_pct, settings, hz, size, area, seen.log_odds
        return Finding(seen, kind, *_of_warning(kind, *figures)) if kind in RULES else None
    own, is_certified = settings_at(hz, settings, area), seen.damping_pct is not None
    kind = "low_damping" if is_certified else "growing" if kind == "growing" else "withheld"
    # A figure that is withheld as too safe still warns as it would have, but clears nothing.
    figure_pct = seen.damping_pct if is_certified else seen.falling_from_pct
    rule: Kind = kind if figure_pct is None else "low_damping"
    raises, holds, windows = _by_size(rule, hz, size, settings, area)
    # A swing gets the benefit of the doubt, but a large one with a figure gets less.
    judged_pct = seen.damping_range_pct[1]
    if figure_pct is not None and rules.is_large(size, own):
        judged_pct = max(figure_pct, judged_pct - rules.LARGE_DOUBT_PCT)
    held_pct = judged_pct
    if seen.damping_pct is not None:  # a faint reading is no sign of a better damping
        holds, held_pct = EMERGENCY, seen.damping_pct
    return Finding(
        seen,
        "growing" if judged_pct < 0 else kind,
        min(raises, rules.level_by_damping(judged_pct, own)),
        min(holds, rules.level_by_damping(held_pct - rules.MARGIN_PCT, own)),
        RULES["growing"].windows if judged_pct < 0 and raises == EMERGENCY else windows,
    )


def with_fall(found: Finding, record: Record, settings: GatewaySettings) -> Finding:
    """A window that holds a fall in damping fits no one figure, so its range is too wide to alarm
    until the fall has left it. The fall itself, which an honest area must see, is an alert.

    A healthy ringdown also stops decaying, as it sinks into the load noise. So this goes by the
    size that the swing still has, and not by the fit's, which reckons back to its span's start."""
    hz = found.sighting.frequency_hz
    own = (each for each in record.withheld if each.frequency_hz == hz and found.kind == "withheld")
    if not any(each.reason == "model_fails" and each.may_be_poorly_damped for each in own):
        return found
    settings = settings_at(hz, settings)
    notices = (each for each in sightings_in(record) if each.listed_as == "notice")
    size = largest(s.size for s in notices if s.confirmed and same_place(s.place_hz, hz))

    def level(factor: float = 1) -> Level:
        is_sizeable = rules.is_noticeable(size, settings, factor)
        return (
            ALERT if is_sizeable and rules.is_worth_an_alarm(hz, size, settings, factor) else NONE
        )

    # Areas weigh a fall against the usual limit, so it says nothing of a lower one.
    if found.raises or settings.alert_below_pct < WELL_DAMPED_PCT:
        return found
    holds = max(found.holds, level(rules.MARGIN_FACTOR))
    windows = rules.FALLING_WINDOWS + (hz < rules.SLOW_FALL_BELOW_HZ)
    return found._replace(raises=level(), holds=holds, windows=windows)


def in_ambient(seen: Sighting, settings: GatewaySettings) -> Finding | None:
    """Ambient swings are always faint, so size plays no part. A range that spans the
    threshold says nothing either way, unless the record warns of a fall. So only a reading that
    lies wholly over the threshold is a recovery, wherever its middle lies."""
    if seen.damping_range_pct is None:
        return None
    (low_pct, high_pct), settings = seen.damping_range_pct, settings_at(seen.frequency_hz, settings)
    raises = rules.level_by_damping(high_pct, settings)
    middle_pct = sqrt(max(low_pct, 0) * high_pct) if high_pct > 0 else high_pct
    figure_pct = middle_pct if seen.damping_pct is None else seen.damping_pct
    holds = rules.level_by_damping(figure_pct - rules.MARGIN_PCT, settings)
    if (seen.may_be_poorly_damped or seen.has_fallen) and low_pct < settings.alert_below_pct:
        raises, holds = max(raises, ALERT), max(holds, ALERT)
    # A figure whose interval only just reaches the limit would else stay poor and silent for good.
    judged_pct = max(figure_pct + P4_PCT, high_pct - rules.LARGE_DOUBT_PCT)
    if seen.damping_pct is not None and judged_pct < settings.alert_below_pct:
        raises = max(raises, ALERT)
    if not raises and seen.damping_pct is None and holds:
        holds, is_open = NONE, True
    else:
        is_open = not holds and low_pct < settings.alert_below_pct
    windows = RULES["low_damping"].windows
    return Finding(seen, "low_damping", raises, holds, windows, is_open=is_open)


class Claims:
    """The areas' own warnings in one record. It can hold thousands, nearly all of a swing whose
    alarm is up, so each is weighed only when a rule asks for it."""

    def __init__(self, record: Record | None, settings: GatewaySettings) -> None:
        self._record, self._settings = record, settings
        self._found: dict[int, list[Finding]] = {}

    def in_other(self, record: Record) -> "Claims":
        """By the same settings, which need not be worked through again."""
        own = Claims(record, self._settings)
        own._least = self._least
        return own

    @property
    def are_forgotten(self) -> bool:
        return self._record is None

    @cached_property
    def listed(self) -> Listed:
        return claims_in(self._record) if self._record else []

    @cached_property
    def by_area(self) -> dict[int, list[tuple[Claim, Notice]]]:
        by_area = defaultdict(list)
        for notice, claims in self.listed:
            for claim in claims:
                by_area[claim.area].append((claim, notice))
        return dict(by_area)

    def of(self, area: int) -> list[Finding]:
        """Those of its claims that call for an alarm."""
        if area not in self._found:
            weighed = (self._weighed(*each) for each in self.by_area.get(area, ()))
            self._found[area] = [each for each in weighed if each]
        return self._found[area]

    def witnesses_of(self, seen: Sighting) -> Iterator[Claim]:
        """The claims on which a confirmed warning rests. Other sightings have none."""
        if seen.listed_as != "notice" or seen.kind in ("oscillating", "split"):
            return iter(())
        return witnesses_among(self.listed, seen, set(seen.areas))

    def _weighed(self, claim: Claim, notice: Notice) -> Finding | None:
        """It is one level below what it would be if confirmed, and no quicker."""
        assert self._record is not None, "the claim is of this record"
        kind, hz, size = cast(Kind, notice.kind), claim.frequency_hz, Size.of(claim)
        if kind != "split" and not size.reaches(self._least):
            return None
        settings = settings_at(hz, self._settings, claim.area)
        # Liars could lift the median of so few, and so hide an honest area's swing.
        is_few = 1 < notice.witnesses <= 2 * self._record.hostile_budget
        pct = notice.least_damping_pct if is_few else notice.reported_damping_pct
        level = min(rules.level_by_size(kind, hz, size, settings), _most_for(kind, pct, settings))
        if not level:
            return None
        windows = max(RULES[kind].windows, RULES["unconfirmed"].windows)
        windows = rules.PROMPT_WINDOWS if rules.is_prompt(kind, hz, size, settings) else windows
        own = of_claim(claim, notice, self._record)
        return Finding(own, kind, Level(level - 1), Level(level - 1), windows)

    @cached_property
    def _least(self) -> Size:
        return rules.least_for_an_alarm(self._settings)
