"""Alarms for unconfirmed claims, which may be real and may be lies.

Each area is judged by its own claims, and has room of its own. So liars can neither touch an honest
area's alarm, nor keep more than a few alarms each up."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import islice

from msgspec.structs import asdict, replace

from swingwatch.arrays import WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events.sightings import Size, same_place
from swingwatch.events.words import Names, area_names
from swingwatch.gateway.alarms.alarm import Alarm, AlarmEvent, Statement, ended, raised, restated
from swingwatch.gateway.alarms.book import Book
from swingwatch.gateway.alarms.conditions import DISPUTED_FACTOR, is_beside, statement_of
from swingwatch.gateway.alarms.evidence import Evidence, Look
from swingwatch.gateway.alarms.rules import (
    HOLD_S,
    LAPSE_WINDOWS,
    RECORDS_TO_CLEAR,
    ROOM_OF_AN_AREA,
    SWING_KINDS,
    UNCONFIRMED_HOLD_S,
    Finding,
    Level,
)
from swingwatch.gateway.alarms.shelf import Shelf
from swingwatch.swing import same_swing

Told = tuple[Statement, Level]  # what a confirmed alarm says


class Minority:
    def __init__(self, evidence: Evidence, settings: GatewaySettings, names: Names) -> None:
        self._evidence, self._settings, self._names = evidence, settings, names
        # A record can have hundreds of claims, so they are weighed once for all its changes.
        self._lasting: list[tuple[Finding, Level]] | None = None
        self._unheard: list[tuple[Finding, Level]] = []  # of those, the ones that await an alarm
        self._carried: list[tuple[Finding, Level]] = []

    def forget_claims(self, keep_unheard: bool) -> None:
        """If a record had too many changes, liars' may have gone before an honest area's last."""
        since = self._evidence.now - UNCONFIRMED_HOLD_S
        waiting = self._unheard if keep_unheard else ()
        self._carried = [each for each in waiting if each[0].sighting.end > since]
        self._lasting, self._unheard = None, []

    def changes(self, book: Book, shelf: Shelf, confirmed: list[Alarm]) -> Iterator[AlarmEvent]:
        """For the last record, which may be a revision. `confirmed` are the alarms that are up."""
        now = self._evidence.now
        unconfirmed = [alarm for alarm in book.active() if not alarm.confirmed]
        own: dict[int, list[Alarm]] = defaultdict(list)
        for alarm in unconfirmed:
            for area in alarm.areas:
                own[area].append(alarm)
        if self._lasting is None:
            self._lasting = [*self._carried, *self._lasting_claims()]
        self._unheard = [
            (claim, level)
            for claim, level in self._lasting
            if not self._has_been_told(claim, level, confirmed, book.lately_cleared)
            and _area(claim) not in shelf.areas
            and not shelf.silences_claim(claim.sighting.place_hz, claim.sighting.size)
            and all(_has_room(claim, each, own[_area(claim)]) for each in {level, claim.raises})
        ]
        if self._unheard:
            heard = [claim._replace(raises=level) for claim, level in self._unheard]
            yield self._rise(heard, unconfirmed, book)
        told: list[Told] = [(each, each.rank) for each in confirmed]
        for alarm in unconfirmed:
            areas = [area for area in alarm.areas if area not in shelf.areas]
            # A late claim may have just raised it, where the area's newer ones would not.
            may_end = alarm.changed_at < now
            if may_end and shelf.bands:
                areas = [area for area in areas if not self._is_silenced(area, alarm, shelf)]
            if not areas:
                yield ended("shelved", alarm, now)
            elif may_end and self.is_told(alarm, areas, told):
                yield ended("cleared", alarm, now)
            elif fall := self._fall(alarm, areas):
                yield fall

    def is_told(self, alarm: Alarm, areas: Sequence[int], confirmed: Sequence[Told]) -> bool:
        """Whether confirmed alarms tell all that each of these areas claims in that alarm."""

        def is_covered(area: int) -> bool:
            hz, level = _hz_of(area, alarm), _level_of(area, alarm)
            near = [each for each in confirmed if _covers(*each, area, hz, 0.0, level)]
            mhz = max(size.mhz for _, size in self._figures(area, alarm)) if near else 0.0
            return any(_covers(*each, area, hz, mhz, level) for each in near)

        return all(map(is_covered, areas))

    def current(self, alarm: Alarm, areas: Sequence[int]) -> Statement | None:
        """States the alarm by the gravest of these areas' newest claims."""
        claim = max(self._last_claims(alarm, areas), key=self._gravity, default=None)
        return claim and replace(self._stated(claim, areas), frequency_hz=alarm.frequency_hz)

    def _lasting_claims(self) -> Iterator[tuple[Finding, Level]]:
        """The last record's new claims, each with the level at which it has lasted."""
        seen, replaced = self._evidence.last_added, self._evidence.replaced
        if seen is None or not seen.claims:
            return
        end = seen.window.end
        looks = self._evidence.windows_around(end, WINDOW_S)
        for area, claims in seen.claims.items():
            known = replaced.claims.get(area, ()) if replaced else ()
            for claim in claims:
                if claim not in known and (level := _persistent_level(claim, looks)):
                    yield claim, level

    def _has_been_told(
        self, claim: Finding, level: Level, up: list[Alarm], cleared: list[Alarm]
    ) -> bool:
        """By a confirmed alarm that is up or, for a late claim, that was up at the time."""
        seen = claim.sighting
        were_up = (a for a in cleared if a.raised_at - HOLD_S <= seen.end <= a.changed_at - HOLD_S)
        figures = _area(claim), seen.place_hz, seen.size.mhz, level
        if any(_covers(each, each.rank, *figures) for each in (*up, *were_up)):
            return True
        return _is_harmonic(claim, self._evidence.last_added, up)

    def _is_silenced(self, area: int, alarm: Alarm, shelf: Shelf) -> bool:
        return all(shelf.silences_claim(*each) for each in self._figures(area, alarm))

    def _figures(self, area: int, alarm: Alarm) -> list[tuple[float | None, Size]]:
        """Of the area's last `HOLD_S` of claims, so that an alarm on an edge does not come and go.
        If it has none, as it has long been silent, they are the alarm's."""
        claims = list(self._claims(area, alarm))
        last = (f.sighting for f in claims if f.sighting.end > claims[0].sighting.end - HOLD_S)
        stated = _hz_of(area, alarm), Size(alarm.amplitude_mhz or 0.0, alarm.amplitude_mw)
        return [(each.place_hz, each.size) for each in last] or [stated]

    def _claims(self, area: int, alarm: Alarm) -> Iterator[Finding]:
        """That area's recent claims of the alarm's swing, the newest first."""
        hz, since = _hz_of(area, alarm), self._evidence.now - UNCONFIRMED_HOLD_S
        for look in self._evidence.newest_first("window"):
            if look.window.end <= since:
                return
            yield from (f for f in look.claims.get(area, ()) if same_place(f.sighting.place_hz, hz))

    def _last_claims(self, alarm: Alarm, areas: Sequence[int]) -> list[Finding]:
        return [claim for area in areas for claim in islice(self._claims(area, alarm), 1)]

    def _gravity(self, claim: Finding) -> tuple[Level, float]:
        size, settings = claim.sighting.size, self._settings
        shares = size.mhz / settings.large_swing_mhz, (size.mw or 0) / settings.large_swing_mw
        return claim.raises, max(shares)

    def _rise(self, heard: list[Finding], up: list[Alarm], book: Book) -> AlarmEvent:
        """Raises the gravest claim, with the others about that swing, or adds them to its alarm.
        That alarm keeps its frequency and each area's own, so that no liar can lead it away."""
        now = self._evidence.now
        heard.sort(key=self._gravity, reverse=True)
        claim, joining = heard[0], dict[int, Finding]()
        alarm = _alarm_for(claim, up)
        for each in heard:
            is_near = alarm or same_place(each.sighting.place_hz, claim.sighting.place_hz)
            if is_near and _alarm_for(each, up) is alarm:
                joining.setdefault(_area(each), each)
        levels = {area: each.raises for area, each in joining.items()}
        places = {area: each.sighting.place_hz for area, each in joining.items()}
        if alarm is None:
            event = raised(self._stated(claim, list(levels)), claim.raises, now, book.alarms)
        else:
            levels |= {a: max(levels.get(a, Level.NONE), _level_of(a, alarm)) for a in alarm.areas}
            places |= {area: _hz_of(area, alarm) for area in alarm.areas}
            gravest = max([claim, *self._last_claims(alarm, alarm.areas)], key=self._gravity)
            said = replace(self._stated(gravest, list(levels)), frequency_hz=alarm.frequency_hz)
            event = restated("escalated", alarm, said, max(levels.values()), now)
        event.alarm.area_levels = {area: own.word for area, own in levels.items()}
        event.alarm.area_hz = {area: hz for area, hz in places.items() if hz is not None}
        return event

    def _fall(self, alarm: Alarm, areas: list[int]) -> AlarmEvent | None:
        """An area that has stopped leaves the alarm, so that it is heard again the next time."""
        now = self._evidence.now
        if now - alarm.raised_at < UNCONFIRMED_HOLD_S:
            return None
        stopped = [area for area in areas if not self._last_claims(alarm, [area])]
        unheard = [area for area in stopped if self._is_unheard(area, RECORDS_TO_CLEAR)]
        lost = [area for area in unheard if self._is_unheard(area, LAPSE_WINDOWS, all_of=True)]
        still = [a for a in areas if a not in stopped or (a in unheard and a not in lost)]
        if not still:
            return ended("lapsed" if lost else "cleared", alarm, now)
        if still == alarm.areas or now == alarm.changed_at:
            return None
        levels = {area: _level_of(area, alarm) for area in still}
        said = self.current(alarm, still) or Statement(
            kind=alarm.kind, text=alarm.text, frequency_hz=alarm.frequency_hz, areas=still
        )
        level = max(levels.values())
        event = restated("eased" if level < alarm.rank else "updated", alarm, said, level, now)
        event.alarm.area_levels = {area: own.word for area, own in levels.items()}
        event.alarm.area_hz = {area: hz for area, hz in alarm.area_hz.items() if area in levels}
        return event

    def _is_unheard(self, area: int, windows: int, all_of: bool = False) -> bool:
        """Whether it is silent in any of the newest windows, or in all that saw the grid."""
        looks = self._evidence.newest_first("window")
        if all_of:
            seeing = islice((look for look in looks if look.sees_grid), windows)
            return sum(area in look.silent for look in seeing) == windows
        return any(area in look.silent or not look.sees_grid for look in islice(looks, windows))

    def _stated(self, claim: Finding, areas: Sequence[int]) -> Statement:
        swing = self._evidence.tracker.swing_near(claim.sighting)
        naming = swing.source_at(self._evidence.now) if swing else None
        said = statement_of(claim.kind, claim.sighting, naming, self._names)
        said.kind, said.areas = "unconfirmed", list(areas)
        said.text = f"Unconfirmed, from {area_names(areas, self._names)} alone. {said.text}"
        said.event = swing.id if swing and swing.is_event() else None
        said.frequency_hz = claim.sighting.place_hz
        return Statement(**asdict(said))  # with the title of its new kind


def _covers(
    confirmed: Statement, its_level: Level, area: int, hz: float | None, mhz: float, level: Level
) -> bool:
    """Whether a confirmed alarm tells all that an area's claim would. A faint echo of a swing,
    which liars can help to confirm, does not. A split has no frequency."""
    if hz is None:
        return confirmed.kind == "split" and area in confirmed.areas
    if confirmed.kind not in SWING_KINDS:
        return False
    if its_level > level:
        return is_beside(confirmed, hz)
    is_as_large = DISPUTED_FACTOR * (confirmed.amplitude_mhz or 0) >= mhz
    return its_level == level and is_as_large and same_swing(confirmed.frequency_hz or 0, hz)


def _is_harmonic(claim: Finding, look: Look | None, up: Sequence[Alarm]) -> bool:
    """Whether it is only an advisory, at twice or three times the frequency of a larger swing that
    this area helps to confirm, and whose emergency is up."""
    hz, mhz = claim.sighting.frequency_hz, claim.sighting.size.mhz
    if look is None or claim.raises != Level.ADVISORY:
        return False
    return any(
        any(same_swing(order * each.frequency_hz, hz) for order in (2, 3))
        and each.size.mhz > mhz
        and _area(claim) in each.areas
        and any(a.rank == Level.EMERGENCY and is_beside(a, each.frequency_hz) for a in up)
        for each in (found.sighting for found in look.findings if found.raises == Level.EMERGENCY)
    )


def _persistent_level(claim: Finding, looks: Sequence[Look]) -> Level:
    """The most that enough of its area's windows reach, in any `WINDOW_S` that holds its own."""
    area, hz, best = _area(claim), claim.sighting.place_hz, Level.NONE
    levels = [
        (look.window.end, each.raises)
        for look in looks
        for each in look.claims.get(area, ())
        if same_place(each.sighting.place_hz, hz)
    ]
    for last in {end for end, _ in levels if end >= claim.sighting.end}:
        for level in Level.ADVISORY, Level.ALERT:
            ends = {end for end, own in levels if own >= level and last - WINDOW_S < end <= last}
            best = max(best, level) if len(ends) >= claim.windows else best
    return min(best, claim.raises)


def _has_room(claim: Finding, level: Level, own: Sequence[Alarm]) -> bool:
    """Whether the area has room at that level, and no alarm as high for this swing yet."""
    as_high = [alarm for alarm in own if _level_of(_area(claim), alarm) >= level]
    return len(as_high) < ROOM_OF_AN_AREA and not any(_is_about(each, claim) for each in as_high)


def _alarm_for(claim: Finding, up: Sequence[Alarm]) -> Alarm | None:
    """The one that its area has for this swing, or else one that it can join."""
    about = (alarm for alarm in up if _is_about(alarm, claim))
    return min(about, key=lambda alarm: _area(claim) not in alarm.areas, default=None)


def _area(claim: Finding) -> int:
    return claim.sighting.areas[0]


def _level_of(area: int, alarm: Alarm) -> Level:
    return Level[alarm.area_levels.get(area, alarm.level).upper()]


def _hz_of(area: int, alarm: Alarm) -> float | None:
    """The alarm for a split has no frequency."""
    return alarm.area_hz.get(area, alarm.frequency_hz)


def _is_about(alarm: Alarm, claim: Finding) -> bool:
    return same_place(_hz_of(_area(claim), alarm), claim.sighting.place_hz)
