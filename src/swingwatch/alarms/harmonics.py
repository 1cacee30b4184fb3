"""A periodic load swings at several multiples of one frequency, and gets one alarm for them all.

That alarm lists each harmonic with its size. A harmonic that grows or is large gets its own.
"""

from collections.abc import Iterable, Iterator
from itertools import chain, permutations
from math import gcd

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, Statement
from swingwatch.alarms.cover import is_same_time
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.findings import RINGS_ON_S
from swingwatch.alarms.grounds import Ground
from swingwatch.alarms.rules import ALERT, Level, is_noticeable, settings_at
from swingwatch.arrays import WINDOW_S
from swingwatch.events.words import size_words
from swingwatch.signals.swing import same_swing

STEADY = "sustained", "forced"
HARMONIC_KINDS = *STEADY, "withheld"  # a fit reads a faint harmonic as a mode with little damping
MOST_ORDER = 9
WITHIN_HZ, WITHIN_SHARE = 0.015, 0.025  # of the exact multiple, as a load's period jitters
YOUNG_SHARE = 0.06
EXACT_SHARE = 0.005  # two harmonics jitter together, so their ratio is far more exact
BEGINS_WITHIN_CYCLES = 4  # of the slowest: a slow swing is seen later than its harmonics


def is_one_load(ground: Ground, alarm: Alarm, evidence: Evidence) -> bool:
    """Whether a swing that calls for an alarm should share one that is up."""
    said = ground.said
    if is_cause_of(ground, alarm):
        return _are_one_load(said, alarm, evidence, _share_for(ground))
    may_share = _may_share(said, ground.raises, alarm)
    return may_share and _are_one_load(alarm, said, evidence, _share_for(ground))


def is_one_earlier_load(said: Statement, level: Level, alarm: Alarm, evidence: Evidence) -> bool:
    """The same, for a swing that was reported too late for its own windows."""
    ends, own_ends = said.earlier_ends, alarm.earlier_ends
    if not (ends and own_ends and is_same_time(ends, own_ends) and _may_share(said, level, alarm)):
        return False
    then = (f for f in evidence.earlier(confirmed=True) if is_same_time(f.earlier_ends, ends))
    swings_hz = {alarm.frequency_hz or 0.0, *(each.sighting.frequency_hz for each in then)}
    return _are_multiples(alarm, said, swings_hz, abs(ends[0] - own_ends[0]), evidence)


def _may_share(said: Statement, level: Level, alarm: Alarm) -> bool:
    is_lower = (said.frequency_hz or 0) < (alarm.frequency_hz or 0)
    may_lead = alarm.kind in STEADY or (alarm.kind == "growing" and not is_lower)
    return said.kind in HARMONIC_KINDS and level == ALERT and may_lead


def is_cause_of(ground: Ground, alarm: Alarm) -> bool:
    """Whether the alarm may be an alert that one of its harmonics raised first."""
    is_alert = alarm.kind in HARMONIC_KINDS and alarm.rank == ALERT
    order = _order(alarm.frequency_hz or 0.0, ground.said.frequency_hz or 0.0, _share_for(ground))
    return is_alert and order > 1 and ground.said.kind in (*STEADY, "growing")


def _share_for(ground: Ground) -> float:
    """A young swing is only roughly placed. If the two then prove to be no multiples, the one
    that has no alarm raises its own."""
    return YOUNG_SHARE if ground.is_young else WITHIN_SHARE


def listing(said: Statement, harmonics: Iterable[Statement]) -> Statement:
    """With these harmonics, each at its own size."""
    rising = sorted(harmonics, key=lambda each: each.frequency_hz or 0)
    words = [f"{each.frequency_hz:.2f} Hz ({size_words(each.size)})" for each in rising]
    if not words:
        return said
    text = f"{said.text} It also swings at {' and '.join(words)}, as a periodic load would."
    return replace(said, text=text, harmonics_hz=[each.frequency_hz or 0.0 for each in rising])


def _are_one_load(
    main: Statement, other: Statement, evidence: Evidence, share: float = WITHIN_SHARE
) -> bool:
    """Both lie at multiples of a confirmed swing, and neither names a source of its own."""
    hz, other_hz = main.frequency_hz or 0.0, other.frequency_hz or 0.0
    sources = {*main.source_areas[:1], *other.source_areas[:1]}
    if len(sources) > 1:
        return False
    looks = evidence.windows(RINGS_ON_S, other.seen_at)
    swings_hz = {own_hz for look in looks for own_hz, _ in look.sizes}
    swings_hz.update(_unconfirmed_bases_hz(hz, other_hz, looks))
    apart_s = abs(_start(main, evidence) - _start(other, evidence))
    return _are_multiples(main, other, swings_hz, apart_s, evidence, share)


def _are_multiples(
    main: Statement,
    other: Statement,
    swings_hz: Iterable[float],
    apart_s: int,
    evidence: Evidence,
    share: float = WITHIN_SHARE,
) -> bool:
    """Of one of these swings. Two plants' swings can lie so by chance, so a noticeable one must
    also have begun with it. Once it is listed, it stays so, although a fault may begin a new event.
    """
    hz, other_hz = main.frequency_hz or 0.0, other.frequency_hz or 0.0
    is_small = not is_noticeable(other.size, settings_at(other_hz, evidence.settings))
    is_listed = any(same_swing(other_hz, each) for each in main.harmonics_hz)
    return any(
        _order(other_hz, base_hz, share) > 1
        and (same_swing(hz, base_hz) or _order(hz, base_hz) > 1)
        and (is_small or is_listed or apart_s <= max(WINDOW_S, BEGINS_WITHIN_CYCLES / base_hz))
        for base_hz in swings_hz
    )


def _unconfirmed_bases_hz(hz: float, other_hz: float, looks: list[Look]) -> Iterator[float]:
    """The frequencies of which both are exact multiples, and at which some area reports a swing.
    The two confirmed swings place each of these, so a liar cannot choose one."""
    for order, other_order in permutations(range(2, MOST_ORDER + 1), 2):
        base_hz = hz / order
        if gcd(order, other_order) == 1 and abs(other_hz / other_order / base_hz - 1) < EXACT_SHARE:
            warned = (notice.frequency_hz for look in looks for notice, _ in look.claims.listed)
            reported_hz = chain(warned, (s.frequency_hz for look in looks for s in look.kindless))
            if any(same_swing(each, base_hz) for each in reported_hz):
                yield base_hz


def _order(hz: float, base_hz: float, share: float = WITHIN_SHARE) -> int:
    """0 if it is no multiple."""
    order = round(hz / base_hz) if base_hz > 0 else 0
    is_near = abs(hz - order * base_hz) <= min(max(WITHIN_HZ, share * hz), base_hz / 6)
    return order * (is_near and order <= MOST_ORDER)


def _start(said: Statement, evidence: Evidence) -> int:
    """An event's id begins with its start."""
    return int(said.event.partition("-")[0]) if said.event else said.seen_at or evidence.now
