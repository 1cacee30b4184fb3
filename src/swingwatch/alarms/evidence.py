"""All that the judge reads: the findings of each recent window's standing version, each with the
tracker's account of its swing. A shallow copy is not changed by later records."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import islice, takewhile
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.alarms import findings, rules
from swingwatch.alarms.alarm import Statement
from swingwatch.alarms.earlier import Judged, earlier_findings, with_level_reached
from swingwatch.alarms.findings import RINGS_ON_S, Account, Claims, Finding, lasting_level
from swingwatch.alarms.health import Trouble, troubles_in
from swingwatch.alarms.main_modes import is_main_mode, loudest_mhz
from swingwatch.alarms.rules import (
    HOLD_S,
    LAPSE_WINDOWS,
    NONE,
    UNCONFIRMED_HOLD_S,
    Level,
    MonitorKind,
)
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events import Event, Tracker
from swingwatch.events.sightings import (
    Sighting,
    harmonic_order,
    is_blind,
    same_place,
    sightings_in,
)
from swingwatch.events.size import Size
from swingwatch.events.words import Names
from swingwatch.record import Claim, Record, Series, Window

REMEMBERED_RECORDS = 1200
MOST_REMEMBERED = 4 * REMEMBERED_RECORDS  # while so many are missed that no alarm could lapse
UNJUDGED = "The alarm rules failed on a record. The gateway has logged why."


class Look(NamedTuple):
    """What one record showed."""

    series: Series
    window: Window
    version: int
    hostile_budget: int
    findings: list[Finding]  # confirmed
    earlier: list[Finding]  # of the swings that it lists as too late for their own windows
    sizes: list[tuple[float, Size]]  # of every confirmed swing, by its frequency
    kindless: list[Sighting]  # its `oscillating` notices
    disputed: list[Sighting]  # the withheld modes that more than f areas measure as low
    claims: Claims
    unshelved: dict[object, list[Finding | None]]  # what each set of bands leaves of the findings
    troubles: dict[MonitorKind, Trouble]  # the gravest first
    sees_grid: bool  # so any swing would be in the record
    loudest_mhz: float  # of its ambient modes, and no more than the honest areas give
    silent: frozenset[int]
    impaired: tuple[frozenset[int], ...]  # the areas that watch less than they might, by degrees
    excluded: list[int] | None  # None if it tested nobody

    @property
    def is_gap(self) -> bool:
        return not (self.sees_grid or self.kindless or self.claims.listed)

    def hears(self, area: int) -> bool:
        return self.sees_grid and area not in self.silent

    def backing(self, alarm: Statement) -> list[Finding]:
        holding = (each for each in self.findings if each.holds)
        return [each for each in holding if alarm.is_about(each.kind, each.sighting.frequency_hz)]

    def claims_at(self, area: int, hz: float | None) -> list[Finding]:
        return [each for each in self.claims.of(area) if same_place(each.hz, hz)]


class Evidence:
    def __init__(self, settings: GatewaySettings, names: Names) -> None:
        self.tracker, self.settings, self.names = Tracker(), settings, names
        self.accounts: list[Account] = []  # of the live swings, the unconfirmed ones first
        self.first_end = 0  # of the records that it has read
        self.last_added: Look | None = None
        self.replaced: Look | None = None  # the version before the one that was added last
        self._looks: list[Look] = []  # oldest first
        self._judged = Judged({})
        # What the rules have worked out from the findings at a frequency, until those change.
        self.readings_at: dict[float, list[tuple[Look, Finding]]] = {}
        self._windows: dict[tuple[int, int], list[Look]] = {}  # as found since those last changed
        self._earlier_by_area: dict[int, list[Finding]] | None = None  # likewise

    def add(self, record: Record) -> list[Event]:
        """Returns the events that no later record can change."""
        self.replaced = next(iter(self._looks[self._slot(record)]), None)
        if self.replaced and self.replaced.version >= record.version:
            self.last_added = None
            return []
        self.first_end = self.first_end or record.window.end
        final = self.tracker.add(record)
        self.last_added = look = self._look(record)
        self._put(record, look)
        look.findings.extend(self._findings(record, look))
        if look.findings:
            self.readings_at = {}
        if record.series == "window":
            self._add_earlier(record, look)
        live = sorted(self.tracker.live(), key=lambda swing: swing.confirmed)
        self.accounts = [Account.of(each, self.now) for each in live if each.series == "window"]
        return final

    def discard(self, record: Record) -> None:
        """Takes back a record on which the rules failed. Its earlier version stands again. If it
        has none, its window counts as one that did not see the grid, so that time goes on."""
        blank = Record(
            series=record.series,
            window=record.window,
            status="no_trustworthy_estimate",
            reason=UNJUDGED,
            hostile_budget=record.hostile_budget,
        )
        self._put(record, self.replaced or self._look(blank))
        self.last_added = None

    @property
    def now(self) -> int:
        return self._looks[-1].window.end if self._looks else 0

    def newest_first(self, series: Series | None = None) -> Iterator[Look]:
        looks = reversed(self._looks)
        return (each for each in looks if each.series == series) if series else looks

    def seeing(self) -> Iterator[Look]:
        return (each for each in reversed(self._looks) if each.sees_grid)

    def windows(self, within_s: int, around: int | None = None) -> list[Look]:
        """Those that end less than so long before or after that time, or now. The newest first."""
        end = self.now if around is None else around
        if (within_s, end) not in self._windows:
            since = takewhile(lambda a: a.window.end > end - within_s, self.newest_first("window"))
            self._windows[within_s, end] = [a for a in since if a.window.end < end + within_s]
        return self._windows[within_s, end].copy()

    def across_gaps(self, end: int) -> list[Look]:
        """Those within `WINDOW_S`, not counting the gaps of the last minute."""
        gaps = sum(each.is_gap for each in self.windows(2 * rules.HOLD_S, end))
        return self.windows(WINDOW_S + STEP_S * gaps, end)

    def ambient_readings(self) -> Iterator[Look]:
        """The ambient records that list any mode, the newest first."""
        return (look for look in reversed(self._looks[-REMEMBERED_RECORDS:]) if look.loudest_mhz)

    def earlier(self, confirmed: bool) -> list[Finding]:
        """The earlier swings that have lately been listed, the newest first."""
        listed = (each for look in self.windows(UNCONFIRMED_HOLD_S) for each in look.earlier[::-1])
        return [each for each in listed if each.sighting.confirmed == confirmed]

    def last_claims(self, area: int, hz: float | None, is_earlier: bool) -> Iterator[Finding]:
        """Those of an area's claims of a swing that still count, the newest first. Of a present
        swing, they are its last `HOLD_S`, so that an alarm on an edge does not come and go."""
        if is_earlier:
            yield from (each for each in self._earlier_of(area) if same_place(each.hz, hz))
            return
        since = self.now - UNCONFIRMED_HOLD_S
        for look in self.newest_first("window"):
            if look.window.end <= since:
                return
            if own := look.claims_at(area, hz):
                since = max(since, look.window.end - HOLD_S)
                yield from own

    def is_of_tone(self, said: Statement) -> bool:
        """Whether a model has placed its swing and found it steady, be it forced or not."""
        if said.kind != "sustained":
            return said.kind == "forced"
        looks = self.windows(2 * HOLD_S)
        return any(each.account.tone for look in looks for each in look.backing(said))

    def news(self) -> list[Finding]:
        """The findings of the last record that its window's earlier version lacked."""
        known = [each.sighting for each in self.replaced.findings] if self.replaced else []
        found = self.last_added.findings if self.last_added else []
        return [each for each in found if each.sighting not in known]

    def _add_earlier(self, record: Record, look: Look) -> None:
        """A revision keeps what its window's first version found of earlier swings."""
        warnings = (f for f in look.findings if f.raises and f.sighting.listed_as == "notice")
        judged = self._judged.adding(with_level_reached(f, self._beside(f)) for f in warnings)
        found, self._judged = earlier_findings(self.tracker.earlier, record, self.settings, judged)
        look.earlier.extend(self.replaced.earlier if self.replaced else found)

    def _earlier_of(self, area: int) -> list[Finding]:
        if self._earlier_by_area is None:
            self._earlier_by_area = {}
            for look in self.windows(UNCONFIRMED_HOLD_S):
                for each in (each for each in look.earlier if not each.sighting.confirmed):
                    self._earlier_by_area.setdefault(each.area, []).append(each)
        return self._earlier_by_area.get(area, [])

    def _beside(self, found: Finding) -> Iterator[Finding]:
        near = (each for look in self.windows(HOLD_S, found.end) for each in look.findings)
        return (each for each in near if same_place(each.hz, found.hz))

    def _slot(self, record: Record) -> slice:
        at = bisect_left(self._looks, _place(record), key=_place)
        is_taken = at < len(self._looks) and _place(self._looks[at]) == _place(record)
        return slice(at, at + is_taken)

    def _put(self, record: Record, look: Look) -> None:
        looks = self._looks = list(self._looks)
        slot = self._slot(record)
        gone, looks[slot] = looks[slot], [look]
        self._windows, self._earlier_by_area = {}, None
        # A low damping holds its alarm for as long as all the readings that raised it are here.
        needed = LAPSE_WINDOWS + rules.RULES["low_damping"].windows - 1
        spare = sum(map(attrgetter("sees_grid"), looks)) - needed
        while len(looks) > REMEMBERED_RECORDS:
            if spare < looks[0].sees_grid and len(looks) <= MOST_REMEMBERED:
                break
            gone.append(looks.pop(0))
            spare -= gone[-1].sees_grid
        if len(looks) > UNCONFIRMED_HOLD_S:  # there can be thousands of claims in each window
            gone.append(old := looks[-UNCONFIRMED_HOLD_S - 1])
            looks[-UNCONFIRMED_HOLD_S - 1] = old._replace(
                claims=Claims(None, self.settings), kindless=[]
            )
        if any(each.findings for each in (look, *gone)):
            self.readings_at = {}

    def _look(self, record: Record) -> Look:
        is_window = record.series == "window"
        excluded = [exclusion.area for exclusion in record.excluded]
        sightings = sightings_in(record)
        swings = (each for each in sightings if each.confirmed and each.kind != "split")
        return Look(
            series=record.series,
            window=record.window,
            version=record.version,
            hostile_budget=record.hostile_budget,
            findings=[],
            earlier=[],
            sizes=[(each.frequency_hz, each.size) for each in swings],
            kindless=[s for s in sightings if (s.listed_as, s.kind) == ("notice", "oscillating")],
            disputed=[each for each in sightings if findings.is_disputed(each, self.settings)],
            claims=Claims(record if is_window else None, self.settings),
            unshelved={},
            troubles=troubles_in(record, self.settings),
            sees_grid=is_window and not is_blind(record),
            loudest_mhz=0 if is_window else loudest_mhz(record),
            silent=frozenset(record.silent),
            impaired=_impaired(record),
            excluded=excluded if excluded or record.status == "estimate" else None,
        )

    def _findings(self, record: Record, look: Look) -> Iterator[Finding]:
        for seen in (each for each in sightings_in(record) if each.confirmed):
            if record.series == "ambient":
                found = findings.in_ambient(seen, self.settings)
                if found and found.raises:
                    before = (a for a in self.ambient_readings() if a is not look)
                    usual = [(each.loudest_mhz, each.findings) for each in before]
                    if not is_main_mode(seen, record, usual, self.settings):
                        found = found._replace(raises=NONE)
                if found and found.holds and self._has_heard_a_tone(seen, record):
                    found = None
            elif found := findings.in_window(seen, self.settings, _backing_area(seen, record)):
                found = self._as_witnessed(findings.with_fall(found, record, self.settings), look)
                found = None if found and self._misreads_a_tone(found) else found
            if found:
                swing = self.tracker.swing_of(seen)
                own = Account.of(swing, seen.end) if swing else Account(place_hz=seen.place_hz)
                yield found._replace(account=own)

    def _has_heard_a_tone(self, ambient: Sighting, record: Record) -> bool:
        """A tone stays in an ambient reading's samples for minutes, and reads as no damping."""
        span_s = (ambient.span_s or record.window.end - record.window.start) + WINDOW_S
        found = (each for look in self.windows(span_s, ambient.end) for each in look.findings)
        return any(each.account.tone and same_place(each.hz, ambient.place_hz) for each in found)

    def _misreads_a_tone(self, found: Finding) -> bool:
        """A fit whose span holds a steady swing reads a low damping, also once that has stopped.
        One whose span holds its start reads growth. Neither adds to what its odds have raised,
        unless the growth is certified, and its whole interval is under zero."""
        low_pct, high_pct = found.sighting.damping_range_pct or (1, 1)
        is_rough = found.sighting.listed_as == "withheld" or high_pct >= 0
        is_healthy = found.sighting.falling_from_pct is not None and not found.holds
        if is_healthy or not (is_rough and low_pct <= 0 and found.kind in ("withheld", "growing")):
            return False
        before = (each for look in self.windows(HOLD_S, found.end) for each in look.findings)
        steady = (each for each in before if each.kind == "sustained" and each.sighting.log_odds)
        return any(each.raises >= found.raises and same_place(each.hz, found.hz) for each in steady)

    def _as_witnessed(self, found: Finding, look: Look) -> Finding | None:
        """A warning rests on those of its witnesses for which it is no harmonic."""
        seen, looks = found.sighting, self.across_gaps(found.end)
        if not any(look.claims.witnesses_of(seen)):
            return found
        level = Level(max(found.raises - 1, Level.ADVISORY))  # which one area's word would have
        witnesses = (
            _unhurried(each, look)
            for each in look.claims.witnesses_of(seen)
            if not is_harmonic(each.area, each.frequency_hz, Size.of(each), seen.end, level, looks)
        )
        return findings.of_notice(seen, witnesses, look.hostile_budget, self.settings)


def _backing_area(seen: Sighting, record: Record) -> int | None:
    """The area whose size is the confirmed one at that frequency. Its limits apply to a mode."""
    own = (n for n in record.notices if n.confirmed and same_place(n.frequency_hz, seen.place_hz))
    areas = max((each.areas for each in own), key=len, default=[])
    return areas[: record.hostile_budget + 1][-1] if areas else None


def _unhurried(claim: Claim, look: Look) -> Claim:
    """What may be a harmonic of its area's other swing waits for its windows, which will tell."""
    own = look.claims.of(claim.area) if claim.log_odds else ()
    may_be = any(harmonic_order(claim.frequency_hz, Size.of(claim), f.sighting) for f in own)
    return replace(claim, log_odds=None) if may_be else claim


def is_harmonic(
    area: int, hz: float | None, size: Size, end: int, level: Level, looks: list[Look]
) -> bool:
    """Whether a claim is a harmonic of a swing of its own area, which has lasted for an alarm of
    that level. No other area has a say, so liars can pass nothing off as a harmonic."""
    before = (each for each in looks if hz and each.window.end <= end and not each.is_gap)
    for look in islice(before, RINGS_ON_S // STEP_S):
        if all(same_place(own.frequency_hz, hz) for own, _ in look.claims.by_area.get(area, ())):
            continue  # so that the usual claim need not be weighed
        under = (f for f in look.claims.of(area) if harmonic_order(hz or 0, size, f.sighting))
        if any(claim_level(f, looks) >= level and _keeps_step(hz or 0, f, looks) for f in under):
            return True
    return False


def _keeps_step(hz: float, swing: Finding, looks: list[Look]) -> bool:
    own = (each for look in looks for each in look.claims_at(swing.area, swing.hz))
    readings = [(each.sighting.frequency_hz, each.kind) for each in own]
    return findings.keeps_step(hz, swing.sighting.frequency_hz, readings)


def claim_level(claim: Finding, looks: list[Look], kind: str | None = None) -> Level:
    """The level at which its area has reported that swing for long enough, in these windows."""
    own = (each for look in looks for each in look.claims_at(claim.area, claim.hz))
    counted = (each._replace(windows=claim.windows) for each in own if kind in (None, each.kind))
    return min(lasting_level(counted, claim.end, WINDOW_S), claim.raises)


def _impaired(record: Record) -> tuple[frozenset[int], ...]:
    """The areas that are silent; with those that watch for less than the others; and with those
    that lack any sensor. Where most areas have no samples, they are no exceptions."""
    silent, watched = frozenset(record.silent), record.watched
    has_samples = watched and (watched.least_mhz or watched.least_mw or watched.least_voltage_pct)
    dim = watched.except_areas if watched and has_samples else record.unwatched_areas
    return silent, silent.union(dim), silent.union(record.unwatched_areas)


def _place(look: Look | Record) -> tuple[int, Series]:
    return look.window.end, look.series
