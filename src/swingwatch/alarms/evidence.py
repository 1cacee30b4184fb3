"""The findings of recent records: each window's standing version, in the order of the windows."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from copy import copy
from itertools import islice, takewhile
from math import inf
from statistics import median
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.alarms import rules
from swingwatch.alarms.claims import Claims
from swingwatch.alarms.health import Trouble, troubles_in
from swingwatch.alarms.rules import LAPSE_WINDOWS, UNCONFIRMED_HOLD_S, Finding, Level, MonitorKind
from swingwatch.arrays import WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events import Event, Tracker
from swingwatch.events.identity import band_at
from swingwatch.events.sightings import (
    HARMONICS,
    Sighting,
    harmonic_order,
    is_blind,
    same_place,
    sightings_in,
    witness_reach_hz,
)
from swingwatch.events.size import Size
from swingwatch.events.tracker import Swing
from swingwatch.record import Claim, Mode, Record, Series, Window
from swingwatch.swing import WELL_DAMPED_PCT, same_swing

REMEMBERED_RECORDS = 1200
MOST_REMEMBERED = 4 * REMEMBERED_RECORDS  # while so many are missed that no alarm could lapse
RINGS_ON_S = 10  # for which a harmonic may still be reported after its swing
UNJUDGED = "The alarm rules failed on a record. The gateway has logged why."
MAIN_MODE_SHARE = 0.75  # of the loudest ambient mode's usual amplitude


class Look(NamedTuple):
    """What one record showed."""

    series: Series
    window: Window
    version: int
    hostile_budget: int
    findings: list[Finding]  # confirmed
    sizes: list[tuple[float, Size]]  # of every confirmed swing, by its frequency
    large_hz: list[float]  # where a confirmed size is large
    claims: Claims
    unshelved: dict[object, list[Finding | None]]  # what each set of bands leaves of the findings
    troubles: dict[MonitorKind, Trouble]  # the gravest first
    sees_grid: bool  # so any swing would be in the record
    loudest_mhz: float  # of its ambient modes, and no more than the honest areas give
    silent: frozenset[int]
    excluded: list[int] | None  # None if it tested nobody

    def hears(self, area: int) -> bool:
        return self.sees_grid and area not in self.silent


class Evidence:
    def __init__(self, settings: GatewaySettings) -> None:
        self.tracker = Tracker()
        self.settings = settings
        self._looks: list[Look] = []  # oldest first
        self._accounts: dict[Swing, Swing] = {}  # in a copy: each swing, as it was then
        self.first_end = 0  # of the records that it has read
        self.last_added: Look | None = None
        self.replaced: Look | None = None  # the version before the one that was added last

    def add(self, record: Record) -> list[Event]:
        """Returns the events that no later record can change."""
        self.replaced = next(iter(self._looks[self._slot(record)]), None)
        if self.replaced and self.replaced.version >= record.version:
            self.last_added = None
            return []
        self.first_end = self.first_end or record.window.end
        final = self.tracker.add(record)
        self.last_added = self._look(record)
        self._put(record, self.last_added)
        return final

    def copy(self) -> "Evidence":
        """Later records leave it as it is."""
        own = copy(self)
        own._looks = list(self._looks)
        if not self._accounts:
            own._accounts = {
                each: replace(each, recent=dict(each.recent), totals=replace(each.totals))
                for each in self.tracker.swings
            }
            own.tracker = Tracker([*own._accounts.values()], newest_end={**self.tracker.newest_end})
        return own

    def account(self, swing: Swing) -> Swing:
        return self._accounts.get(swing, swing)

    def discard(self, record: Record) -> None:
        """Takes back a record on which the rules failed. Its earlier version stands again. If it
        has none, its window counts as one that did not see the grid, so that time goes on."""
        standing = [*self._looks[self._slot(record)], self.replaced]
        earlier = (a for a in standing if a and _place(a) == _place(record))
        if (look := next((a for a in earlier if a.version < record.version), None)) is None:
            blank = Record(
                series=record.series,
                window=record.window,
                status="no_trustworthy_estimate",
                reason=UNJUDGED,
                hostile_budget=record.hostile_budget,
            )
            look = self._look(blank)
        self._put(record, look)
        self.last_added = None

    def news(self) -> list[Finding]:
        """The findings of the last record that its window's earlier version lacked."""
        known = [each.sighting for each in self.replaced.findings] if self.replaced else []
        found = self.last_added.findings if self.last_added else []
        return [each for each in found if each.sighting not in known]

    def _slot(self, record: Record) -> slice:
        at = bisect_left(self._looks, _place(record), key=_place)
        is_taken = at < len(self._looks) and _place(self._looks[at]) == _place(record)
        return slice(at, at + is_taken)

    def _put(self, record: Record, look: Look) -> None:
        self._looks[self._slot(record)] = [look]
        # A low damping holds its alarm for as long as all the readings that raised it are here.
        needed = LAPSE_WINDOWS + rules.RULES["low_damping"].windows - 1
        spare = sum(each.sees_grid for each in self._looks) - needed
        while len(self._looks) > REMEMBERED_RECORDS:
            if spare < self._looks[0].sees_grid and len(self._looks) <= MOST_REMEMBERED:
                break
            spare -= self._looks.pop(0).sees_grid
        if len(self._looks) > UNCONFIRMED_HOLD_S:  # there can be thousands of claims in each window
            old = self._looks[-UNCONFIRMED_HOLD_S - 1]
            self._looks[-UNCONFIRMED_HOLD_S - 1] = old._replace(claims=Claims(None, self.settings))

    @property
    def now(self) -> int:
        return self._looks[-1].window.end if self._looks else 0

    def newest_first(self, series: Series | None = None) -> Iterator[Look]:
        return (each for each in reversed(self._looks) if series in (None, each.series))

    def ambient_readings(self) -> Iterator[Look]:
        """The ambient records that list any mode, the newest first."""
        looks = islice(self.newest_first(), REMEMBERED_RECORDS)
        return (look for look in looks if look.series == "ambient" and look.loudest_mhz)

    def windows(self, within_s: int) -> list[Look]:
        """The windows of those last seconds, the newest first."""
        since = self.now - within_s
        return list(takewhile(lambda each: each.window.end > since, self.newest_first("window")))

    def windows_around(self, end: int, within_s: int) -> list[Look]:
        """Those that are less than so long before or after it, the newest first."""
        since = self.windows(self.now - end + within_s)
        return [each for each in since if each.window.end < end + within_s]

    def _look(self, record: Record) -> Look:
        is_window = record.series == "window"
        excluded = [exclusion.area for exclusion in record.excluded]
        confirmed = [each for each in sightings_in(record) if each.confirmed]
        claims = Claims(record if is_window else None, self.settings)
        look = Look(
            series=record.series,
            window=record.window,
            version=record.version,
            hostile_budget=record.hostile_budget,
            findings=[],
            sizes=[(each.frequency_hz, each.size) for each in confirmed if each.kind != "split"],
            large_hz=[each.frequency_hz for each in confirmed if self._is_large(each)],
            claims=claims,
            unshelved={},
            troubles=troubles_in(record, self.settings),
            sees_grid=is_window and not is_blind(record),
            loudest_mhz=0 if is_window else _loudest_mhz(record),
            silent=frozenset(record.silent),
            excluded=excluded if excluded or record.status == "estimate" else None,
        )
        return look._replace(findings=list(self._findings(record, confirmed, look)))

    def _is_large(self, seen: Sighting) -> bool:
        settings = rules.settings_at(seen.frequency_hz, self.settings)
        return seen.kind != "split" and rules.is_large(seen.size, settings)

    def _findings(self, record: Record, sightings: list[Sighting], look: Look) -> Iterator[Finding]:
        for each in sightings:
            settings = rules.settings_at(each.frequency_hz, self.settings)
            band = band_at(each.frequency_hz, settings.modes)
            is_window = record.series == "window"
            judge = rules.finding_in_window if is_window else rules.finding_in_ambient
            if (found := judge(each, settings)) and each.listed_as == "notice" and is_window:
                found = self._as_witnessed(found, look)
            if found:
                is_watched = is_window or band or each.has_fallen
                if found.raises and not (is_watched or self._is_main_mode(each, record)):
                    found = found._replace(raises=Level.NONE)
                name = band.name if band else ""
                yield found._replace(swing=self.tracker.swing_of(each), mode_name=name)

    def _as_witnessed(self, found: Finding, look: Look) -> Finding | None:
        """Each figure of a notice has more than `hostile` witnesses. So their own claims say no
        less, unless they have other thresholds, or the finding takes two figures together."""
        seen, settings = found.sighting, self.settings
        claims, hostile = look.claims, look.hostile_budget
        if found.holds and (others := self._unless_harmonic(found, look)) is not None:
            return rules.finding_of_witnesses(seen, others, hostile, settings)
        hz, reach_hz = seen.frequency_hz, witness_reach_hz(seen.frequency_hz)
        by_size = replace(seen, size=replace(seen.size, over_ambient=None))
        plain = rules.finding_in_window(by_size, rules.settings_at(hz, settings))
        if plain == found._replace(sighting=by_size):
            if not rules.has_edge_within(hz - reach_hz, hz + reach_hz, settings):
                return found
            places = [hz, *(each.frequency_hz for each in claims.witnesses_of(seen))]
            if not rules.has_edge_within(min(places), max(places), settings):
                return found
        if next(claims.witnesses_of(seen), None) is None:
            return found
        return rules.finding_of_witnesses(seen, claims.witnesses_of(seen), hostile, settings)

    def _unless_harmonic(self, found: Finding, look: Look) -> Iterator[Claim] | None:
        """Its witnesses for which it is no harmonic, if it lies near where any swing's would."""
        seen = found.sighting
        around = self.windows_around(seen.end, WINDOW_S)
        looks = [look, *(each for each in around if each.window != look.window)]
        listed = (notice.frequency_hz for each in looks for notice, _ in each.claims.listed)
        gaps_hz = (abs(seen.frequency_hz / order - hz) / 2 for hz in listed for order in HARMONICS)
        is_near = any(gap_hz <= witness_reach_hz(seen.frequency_hz) for gap_hz in gaps_hz)
        if not is_near or next(look.claims.witnesses_of(seen), None) is None:
            return None

        level = Level(max(found.raises - 1, Level.ADVISORY))  # which one area's word would have

        def is_own_swing(witness: Claim) -> bool:
            swings = _swings_under(witness.area, witness.frequency_hz, level, looks)
            own = replace(seen, frequency_hz=witness.frequency_hz, size=Size.of(witness))
            return not _is_harmonic(own, swings)

        return filter(is_own_swing, look.claims.witnesses_of(seen))

    def _is_main_mode(self, mode: Sighting, record: Record) -> bool:
        """An ordinary day holds faint, narrow peaks that come and go. A main mode is about as
        loud as the loudest usually is. One that has usually been well damped and surely is not now
        may be of any size, since a slide can be too slow for its record to call it a fall."""
        earlier = list(self.ambient_readings())
        well_damped = sum(
            same_swing(each.frequency_hz, mode.frequency_hz)
            and (each.damping_range_pct or [0])[0] >= WELL_DAMPED_PCT
            for each in (found.sighting for look in earlier for found in look.findings)
        )
        top_pct = (mode.damping_range_pct or (0, inf))[1]
        is_sure = mode.damping_pct is not None or top_pct < WELL_DAMPED_PCT
        if is_sure and 2 * well_damped > len(earlier):
            return True
        usual_mhz = median([look.loudest_mhz for look in earlier] or [0])
        loudest_mhz = max(usual_mhz, _loudest_mhz(record))
        own = (each for each in record.modes if each.frequency_hz == mode.frequency_hz)
        mhz = max([mode.size.mhz, *(_honest_mhz(each, record.hostile_budget)[1] for each in own)])
        is_comparable = len(record.modes) + len(record.withheld) > 1 or mode.damping_pct is not None
        return is_comparable and mhz >= MAIN_MODE_SHARE * loudest_mhz


def lasting_level(claim: Finding, looks: Sequence[Look], kind: str | None = None) -> Level:
    """The most that enough of its area's windows reach, in any `WINDOW_S` that holds its own."""
    area, hz, best = claim.sighting.areas[0], claim.sighting.place_hz, Level.NONE
    levels = [
        (look.window.end, each.raises)
        for look in looks
        for each in look.claims.of(area)
        if same_place(each.sighting.place_hz, hz) and kind in (None, each.kind)
    ]
    for last in {claim.sighting.end, *(end for end, _ in levels if end > claim.sighting.end)}:
        for level in Level.ADVISORY, Level.ALERT:
            ends = {end for end, own in levels if own >= level and last - WINDOW_S < end <= last}
            best = max(best, level) if len(ends) >= claim.windows else best
    return min(best, claim.raises)


def without_harmonics(claim: Finding, looks: list[Look]) -> list[Look]:
    """The windows in which that claim is not a harmonic of a swing of its own area."""
    area, hz = claim.sighting.areas[0], claim.sighting.place_hz
    if hz is None or not (swings := _swings_under(area, hz, claim.raises, looks)):
        return looks
    said = (each.sighting for look in looks for each in look.claims.of(area))
    ends = {s.end for s in said if same_place(s.place_hz, hz) and not _is_harmonic(s, swings)}
    return [look for look in looks if look.window.end in ends]


def _swings_under(area: int, hz: float, level: Level, looks: list[Look]) -> list[Sighting]:
    """An area's claims that may have a harmonic there, if they have lasted for an alarm of that
    level. No other area has a say, so liars can pass nothing off as a harmonic."""
    own = (each for look in looks for each in look.claims.of(area))
    swings = [each for each in own if harmonic_order(hz, Size(0), each.sighting)]
    has_lasted = any(lasting_level(each, looks) >= level for each in swings)
    return [each.sighting for each in swings] if has_lasted else []


def _is_harmonic(seen: Sighting, swings: list[Sighting]) -> bool:
    lately = (each for each in swings if 0 <= seen.end - each.end < RINGS_ON_S)
    return any(harmonic_order(seen.frequency_hz, seen.size, each) for each in lately)


def _loudest_mhz(record: Record) -> float:
    certified = (_honest_mhz(each, record.hostile_budget)[0] for each in record.modes)
    return max([*certified, *(each.amplitude_mhz or 0 for each in record.withheld)], default=0)


def _honest_mhz(mode: Mode, hostile: int) -> tuple[float, float]:
    """The least and the most that its amplitude would be without the liars. That is a quartile of
    the witnesses, which liars can move by some ranks either way. Its shape has those ranks."""
    sizes = sorted(filter(None, mode.shape[::2]), reverse=True)
    if len(sizes) <= hostile:
        return mode.amplitude_mhz, mode.amplitude_mhz
    stated, honest = (hostile + max(len(sizes) - n * hostile, 0) // 4 for n in (1, 2))
    scale = mode.amplitude_mhz / sizes[stated]
    return scale * sizes[min(honest + hostile, len(sizes) - 1)], scale * sizes[honest]


def _place(look: Look | Record) -> tuple[int, Series]:
    return look.window.end, look.series
