"""The one list of points that every output serves."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import zip_longest
from typing import NamedTuple

from swingwatch.alarms.alarm import Alarm
from swingwatch.alarms.rules import (
    NONE,
    level_by_damping,
    level_by_size,
    settings_at,
    share_of_large,
)
from swingwatch.config import GatewaySettings, NamedMode
from swingwatch.events.sightings import GRAVITY
from swingwatch.events.size import Size
from swingwatch.gateway.modes import Answer, KnownMode
from swingwatch.record import Notice, Record
from swingwatch.signals.swing import same_swing

ALARM_ANALOGS = ("ALARM_LEVEL", "AGE_S")
ALARM_BITS = ("ADVISORY", "ALERT", "EMERGENCY", "UNACKNOWLEDGED", "ESTIMATE", "QUIET", "OVERDUE")
SWING_ANALOGS = ("SWING_HZ", "AMPLITUDE_MHZ", "AMPLITUDE_MW", "CONFIRMED", "SOURCE_AREA")
VOLTAGE_ANALOGS = ("AMPLITUDE_MVAR", "AMPLITUDE_PCT")
MODE_ANALOGS = ("MODE_HZ", "DAMPING_PCT", "DAMPING_LOW", "DAMPING_HIGH", "AMPLITUDE_MHZ")
NOW_ANALOGS = (*MODE_ANALOGS, "WARNS", "AGE_S")
WHOLE_BAND = NamedMode(name="LEAST DAMPED", from_hz=0, to_hz=math.inf)

Values = Sequence[float | None] | None  # None if the whole group is invalid


@dataclass(frozen=True)
class Snapshot:
    """A record is None unless it is current: on time, and not yet due to be replaced."""

    window: Record | None
    ambient: Record | None
    alarms: Sequence[Alarm]
    is_time_in_doubt: bool = False
    modes: Sequence[KnownMode] = ()
    settings: GatewaySettings = field(default_factory=GatewaySettings)


class Group(NamedTuple):
    """Points that are known or unknown together."""

    name: str
    channels: tuple[str, ...]
    values: Values


def groups(named: Sequence[NamedMode], now: Snapshot, time_s: float) -> list[Group]:
    """The named modes come last, so that adding one moves no other point."""
    swing, voltage = _swing(now)
    found = [
        Group("HEARTBEAT", ("SECOND",), [time_s % 3600 // 1] if now.window else None),
        Group("ALARMS", ALARM_ANALOGS, _alarms(now, time_s)),
        Group("STATE", ALARM_BITS, alarm_bits(now) if now.window else None),
        Group("SWING", SWING_ANALOGS, swing),
        Group("SWING VOLTAGE", VOLTAGE_ANALOGS, voltage),
    ]
    for band in (WHOLE_BAND, *named):
        found += [
            Group(f"N {band.name}", NOW_ANALOGS, _answer(now.modes, band, now.settings)),
            Group(f"W {band.name}", MODE_ANALOGS, _mode(now.window, band)),
            Group(f"A {band.name}", MODE_ANALOGS, _mode(now.window and now.ambient, band)),
        ]
    return found


def points(named: Sequence[NamedMode], now: Snapshot, time_s: float) -> list[float | None]:
    """By number, with None for an invalid one. Ages go up by whole seconds, to spare the link."""
    return [
        math.ceil(value) if value and channel == "AGE_S" else value
        for _, channels, values in groups(named, now, time_s)
        for channel, value in zip_longest(channels, values or ())
    ]


def _alarms(now: Snapshot, time_s: float) -> Values:
    if now.window is None:
        return None
    level = max((alarm.rank for alarm in now.alarms if alarm.ended_at is None), default=0)
    return level, time_s - now.window.window.end


def alarm_bits(now: Snapshot) -> list[bool]:
    raised = {alarm.level.upper() for alarm in now.alarms if alarm.ended_at is None}
    if any(alarm.acknowledged_at is None for alarm in now.alarms):
        raised.add("UNACKNOWLEDGED")
    if now.window is None:
        raised.add("OVERDUE")
    elif now.window.modes:
        raised.add("ESTIMATE")
    elif now.window.reason == "quiet":
        raised.add("QUIET")
    return [name in raised for name in ALARM_BITS]


def _danger(notice: Notice, now: Snapshot) -> tuple[bool, int, int, float]:
    """A sort key. A swing's level is that of its alarm, or that which its size will give it."""
    kind, hz, size = notice.kind, notice.frequency_hz, _size(notice)
    limits = settings_at(hz, now.settings)
    up = (each for each in now.alarms if each.ended_at is None and not each.earlier_ends)
    own = (each for each in up if each.frequency_hz and same_swing(each.frequency_hz, hz))
    levels = [each.rank for each in own if each.confirmed == notice.confirmed]
    levels.append(NONE if kind == "oscillating" else level_by_size(kind, hz, size, limits))
    return notice.confirmed, max(levels), GRAVITY[kind], share_of_large(size, limits)


def _size(notice: Notice) -> Size:
    """One liar can inflate the largest reported size."""
    return Size.of(notice, "amplitude" if notice.confirmed_mhz is None else "confirmed")


def _swing(now: Snapshot) -> tuple[Values, Values]:
    notices = [each for each in now.window.notices if each.kind != "split"] if now.window else []
    if not notices:
        return None, None
    first = max(notices, key=lambda each: _danger(each, now))
    source = first.source_areas[0] if first.source_areas else None
    size = _size(first)
    swing = first.frequency_hz, size.mhz, size.mw, first.confirmed, source
    return swing, (size.mvar, size.voltage_pct)


def _mode(record: Record | None, band: NamedMode) -> Values:
    """The least damped one in the band."""
    modes = [
        mode
        for mode in (record.modes if record else ())
        if mode.kind == "natural" and band.from_hz <= mode.frequency_hz < band.to_hz
    ]
    if not modes:
        return None
    mode = min(modes, key=lambda mode: mode.damping_pct)
    return mode.frequency_hz, mode.damping_pct, *mode.damping_interval_pct, mode.amplitude_mhz


def _answer(modes: Sequence[KnownMode], band: NamedMode, settings: GatewaySettings) -> Values:
    """The current one in the band that would raise the gravest alarm, or else warns, or else is
    least damped."""

    def safety(now: Answer) -> tuple[int, bool, float]:
        level = level_by_damping(now.damping_range_pct[1], settings_at(now.frequency_hz, settings))
        middle_pct = sum(now.damping_range_pct) / 2
        return -level, not now.warns, middle_pct if now.damping_pct is None else now.damping_pct

    current = (each.answer for each in modes if each.is_current and each.kind == "natural")
    if not (inside := [now for now in current if band.from_hz <= now.frequency_hz < band.to_hz]):
        return None
    now = min(inside, key=safety)
    figures = now.frequency_hz, now.damping_pct, *now.damping_range_pct, now.amplitude_mhz
    return *figures, now.warns, now.age_s
