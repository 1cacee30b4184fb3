"""A periodic load swings at several multiples of one frequency, and gets one alarm for them all.

That alarm lists each harmonic with its size. A harmonic that grows or is large gets its own.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, Statement
from swingwatch.alarms.evidence import Evidence
from swingwatch.alarms.findings import RINGS_ON_S
from swingwatch.alarms.grounds import Ground
from swingwatch.alarms.rules import ALERT, is_noticeable, settings_at
from swingwatch.arrays import WINDOW_S
from swingwatch.events.words import size_words
from swingwatch.swing import same_swing

STEADY = "sustained", "forced"
MOST_ORDER = 9
WITHIN_HZ, WITHIN_SHARE = 0.015, 0.025  # of the exact multiple, as a load's period jitters
BEGINS_WITHIN_CYCLES = 4  # of the slowest: a slow swing is seen later than its harmonics


def belongs_to(ground: Ground, alarm: Alarm, evidence: Evidence) -> bool:
    """Whether a swing that calls for an alert is a harmonic of the load of an alarm that is up."""
    said = ground.said
    if said.kind not in STEADY or ground.raises > ALERT or alarm.kind not in (*STEADY, "growing"):
        return False
    is_lower = (said.frequency_hz or 0) < (alarm.frequency_hz or 0)
    if is_lower and alarm.kind == "growing":
        return False
    return _are_one_load(alarm, said, evidence)


def is_cause_of(ground: Ground, alarm: Alarm, evidence: Evidence) -> bool:
    """Whether it should take over an alert that one of its harmonics raised first."""
    hz, own_hz = ground.said.frequency_hz or 0.0, alarm.frequency_hz or 0.0
    is_alert = alarm.kind in STEADY and alarm.rank == ALERT
    is_under = ground.said.kind in (*STEADY, "growing") and _order(own_hz, hz) > 1
    return is_alert and is_under and _are_one_load(ground.said, alarm, evidence)


def listing(said: Statement, harmonics: Iterable[Statement]) -> Statement:
    """With these harmonics, each at its own size."""
    rising = sorted(harmonics, key=lambda each: each.frequency_hz or 0)
    words = [f"{each.frequency_hz:.2f} Hz ({size_words(each.size)})" for each in rising]
    if not words:
        return said
    text = f"{said.text} It also swings at {' and '.join(words)}, as a periodic load would."
    return replace(said, text=text, harmonics_hz=[each.frequency_hz or 0.0 for each in rising])


def _are_one_load(main: Statement, other: Statement, evidence: Evidence) -> bool:
    """Both lie at multiples of a confirmed swing, and neither names a source of its own.

    Two plants' swings can lie so by chance, so a noticeable one must also have begun with it.
    """
    hz, other_hz = main.frequency_hz or 0.0, other.frequency_hz or 0.0
    sources = {*main.source_areas[:1], *other.source_areas[:1]}
    if len(sources) > 1:
        return False
    looks = evidence.windows(RINGS_ON_S, other.seen_at)
    swings_hz = {own_hz for look in looks for own_hz, _ in look.sizes}
    is_small = not is_noticeable(other.size, settings_at(other_hz, evidence.settings))
    apart_s = abs(_start(main, evidence) - _start(other, evidence))
    return any(
        _order(other_hz, base_hz) > 1
        and (same_swing(hz, base_hz) or _order(hz, base_hz) > 1)
        and (is_small or apart_s <= max(WINDOW_S, BEGINS_WITHIN_CYCLES / base_hz))
        for base_hz in swings_hz
    )


def _order(hz: float, base_hz: float) -> int:
    """0 if it is no multiple."""
    order = round(hz / base_hz) if base_hz > 0 else 0
    is_near = abs(hz - order * base_hz) <= min(max(WITHIN_HZ, WITHIN_SHARE * hz), base_hz / 6)
    return order * (is_near and order <= MOST_ORDER)


def _start(said: Statement, evidence: Evidence) -> int:
    """An event's id begins with its start."""
    return int(said.event.partition("-")[0]) if said.event else said.seen_at or evidence.now
