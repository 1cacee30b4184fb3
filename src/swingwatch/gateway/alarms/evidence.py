"""The findings of recent records: each window's standing version, in the order of the windows."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import takewhile
from statistics import median
from typing import NamedTuple

from swingwatch.config import GatewaySettings
from swingwatch.events import Event, Tracker
from swingwatch.events.sightings import Sighting, claims_in, is_blind, sightings_in
from swingwatch.events.tracker import Swing
from swingwatch.gateway.alarms import rules
from swingwatch.gateway.alarms.rules import RULES, UNCONFIRMED_HOLD_S, Kind, Level, settings_at
from swingwatch.gateway.identity import band_at
from swingwatch.record import Record, Series, Window
from swingwatch.swing import WELL_DAMPED_PCT, same_swing

REMEMBERED_RECORDS = 1200
# Of the loudest ambient mode's usual amplitude: for any mode, and for one that was well damped.
MAIN_MODE_SHARE, FALLEN_MODE_SHARE = 0.75, 0.5


class Finding(NamedTuple):
    kind: Kind
    raises: Level  # enough to raise an alarm of this level
    holds: Level  # enough to keep one up
    windows: int
    sighting: Sighting
    swing: Swing | None = None
    mode_name: str = ""


class Look(NamedTuple):
    """What one record showed."""

    series: Series
    window: Window
    version: int
    hostile_budget: int
    findings: list[Finding]  # confirmed
    claims: dict[int, list[Finding]]  # each area's own word
    troubles: list[Kind]  # of the monitor, the gravest first
    reason: str | None
    sees_grid: bool  # whatever swings is named
    areas: int
    loudest_mhz: float  # of its modes
    silent: frozenset[int]
    excluded: list[int] | None  # None if it tested nobody


class Evidence:
    def __init__(self, settings: GatewaySettings) -> None:
        self.tracker = Tracker()
        self._settings = settings
        self._looks: list[Look] = []  # oldest first
        self.last_added: Look | None = None

    def add(self, record: Record) -> list[Event]:
        """Returns the events that no later record can change."""
        place = record.window.end, record.series
        at = bisect_left(self._looks, place, key=_place)
        standing = [old for old in self._looks[at : at + 1] if _place(old) == place]
        if any(old.version >= record.version for old in standing):
            return []
        final = self.tracker.add(record)
        self.last_added = self._look(record)
        self._looks[at : at + len(standing)] = [self.last_added]
        del self._looks[:-REMEMBERED_RECORDS]
        for old in self._looks[-2 * UNCONFIRMED_HOLD_S : -UNCONFIRMED_HOLD_S]:
            old.claims.clear()  # liars can make hundreds in each window
        return final

    @property
    def now(self) -> int:
        return self._looks[-1].window.end if self._looks else 0

    def newest_first(self, series: Series | None = None) -> Iterator[Look]:
        return (each for each in reversed(self._looks) if series in (None, each.series))

    def ambient_readings(self) -> Iterator[Look]:
        """The ambient records that list any mode, the newest first."""
        return (look for look in self.newest_first("ambient") if look.loudest_mhz)

    def windows(self, within_s: int) -> list[Look]:
        """The newest first."""
        since = self.now - within_s
        return list(takewhile(lambda each: each.window.end > since, self.newest_first("window")))

    def _look(self, record: Record) -> Look:
        is_window = record.series == "window"
        troubles: list[Kind] = []
        if is_window and is_blind(record):
            troubles.append("overloaded" if record.reason == "overloaded" else "blind")
        if is_window and rules.is_partly_unseen(record, self._settings):
            troubles.append("unseen")
        sizes_mhz = [mode.amplitude_mhz for mode in record.modes]
        sizes_mhz += [mode.amplitude_mhz or 0 for mode in record.withheld]
        excluded = [exclusion.area for exclusion in record.excluded]
        return Look(
            series=record.series,
            window=record.window,
            version=record.version,
            hostile_budget=record.hostile_budget,
            findings=list(self._findings(record)),
            claims=self._claims(record) if is_window else {},
            troubles=troubles,
            reason=record.reason,
            sees_grid=is_window and not is_blind(record),
            areas=len(record.contributing) + len(excluded) + len(record.silent),
            loudest_mhz=max(sizes_mhz, default=0),
            silent=frozenset(record.silent),
            excluded=excluded if excluded or record.status == "estimate" else None,
        )

    def _findings(self, record: Record) -> Iterator[Finding]:
        sightings = [each for each in sightings_in(record) if each.confirmed]
        for each in sightings:
            settings = settings_at(each.frequency_hz, self._settings)
            band = band_at(each.frequency_hz, settings.modes)
            if record.series == "window":
                grade = rules.grade_in_window(each, settings)
            else:
                grade = rules.grade_in_ambient(each, settings)
                if grade and grade.raises and not (band or self._is_main_mode(each, sightings)):
                    grade = grade._replace(raises=Level.NONE)
            if grade is not None:
                swing = self.tracker.swing_of(each)
                yield Finding(*grade, each, swing, band.name if band else "")

    def _is_main_mode(self, mode: Sighting, beside: list[Sighting]) -> bool:
        """An ordinary day holds faint, narrow peaks that come and go. A main mode is about as
        loud as the loudest usually is, or is not far below and has usually been well damped."""
        earlier = list(self.ambient_readings())
        usual_mhz = median([look.loudest_mhz for look in earlier] or [0])
        loudest_mhz = max(usual_mhz, *(each.size.mhz for each in beside))
        well_damped = [
            each
            for each in (found.sighting for look in earlier for found in look.findings)
            if same_swing(each.frequency_hz, mode.frequency_hz)
            and (each.damping_range_pct or [0])[0] >= WELL_DAMPED_PCT
        ]
        if 2 * len(well_damped) > len(earlier):
            return mode.size.mhz >= FALLEN_MODE_SHARE * loudest_mhz
        is_comparable = len(beside) > 1 or mode.damping_pct is not None
        return is_comparable and mode.size.mhz >= MAIN_MODE_SHARE * loudest_mhz

    def _claims(self, record: Record) -> dict[int, list[Finding]]:
        """An area's own word is one level below what it would be if confirmed, and no quicker."""
        claims: dict[int, list[Finding]] = {}
        for notice in record.notices:
            if (kind := notice.kind) == "oscillating":
                continue
            windows = max(RULES[kind].windows, RULES["unconfirmed"].windows)
            for own in claims_in(notice, record):
                settings = settings_at(own.frequency_hz, self._settings)
                if level := rules.level_by_size(kind, own.frequency_hz, own.size, settings):
                    lower = Level(level - 1)
                    found = Finding(kind, lower, lower, windows, own)
                    claims.setdefault(own.areas[0], []).append(found)
        return claims


def _place(look: Look) -> tuple[int, Series]:
    return look.window.end, look.series
