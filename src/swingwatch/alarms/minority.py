"""Alarms for unconfirmed claims, which may be real and may be lies.

Each area is judged by its own claims, and has room of its own. So liars can neither touch an honest
area's alarm, nor keep more than a few alarms each up."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from copy import copy
from itertools import islice, pairwise
from typing import Self

from msgspec.structs import asdict, replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, Statement, ended, raised, restated
from swingwatch.alarms.book import Book
from swingwatch.alarms.conditions import statement_of
from swingwatch.alarms.cover import Cover
from swingwatch.alarms.evidence import Evidence, lasting_level, without_harmonics
from swingwatch.alarms.rules import (
    HOLD_S,
    LAPSE_WINDOWS,
    NEWS_FACTOR,
    RECORDS_TO_CLEAR,
    ROOM_OF_AN_AREA,
    UNCONFIRMED_HOLD_S,
    Finding,
    Level,
    exceeds,
    share_of_large,
)
from swingwatch.alarms.shelf import Shelf
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events.sightings import same_place
from swingwatch.events.size import Size, largest
from swingwatch.events.words import Names, area_names

STEADY_S = 10  # an area that has not said `growing` for this long can start to grow again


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

    def reading(self, evidence: Evidence) -> Self:
        own = copy(self)
        own._evidence, own._lasting, own._unheard = evidence, None, []
        return own

    def changes(self, book: Book, shelf: Shelf, confirmed: list[Alarm]) -> Iterator[AlarmEvent]:
        """For the last record, which may be a revision. `confirmed` are the alarms that are up."""
        now = self._evidence.now
        unconfirmed = [alarm for alarm in book.active() if alarm.is_present_claim]
        own = by_area(unconfirmed)
        covers = [Cover(each, self._evidence) for each in confirmed]
        if self._lasting is None:
            self._lasting = [*self._carried, *self._lasting_claims(covers, shelf)]
        self._unheard = [
            (claim, level)
            for claim, level in self._lasting
            if self._is_news(claim, level, own[area_of(claim)])
            and not self._has_been_told(claim, covers, book.lately_cleared)
        ]
        if self._unheard:
            heard = [claim._replace(raises=level) for claim, level in self._unheard]
            yield self._rise(heard, unconfirmed, book)
        for alarm in unconfirmed:
            areas = list(alarm.areas)
            # A late claim may have just raised it, where the area's newer ones would not.
            if may_end := alarm.changed_at < now:
                areas = [area for area in areas if not self._is_silenced(area, alarm, shelf)]
            if not areas:
                yield ended("shelved", alarm, now)
            elif may_end and self.is_told(alarm, areas, covers):
                yield ended("cleared", alarm, now)
            elif change := self._follow(alarm, areas):
                yield change

    def is_told(self, alarm: Alarm, areas: Sequence[int], covers: Sequence[Cover]) -> bool:
        """Whether confirmed alarms tell all that each of these areas claims in that alarm."""

        def is_covered(area: int) -> bool:
            hz = hz_of(area, alarm)
            if not (near := [each for each in covers if each.is_at(area, hz)]):
                return False
            size = largest(size for _, size in self._figures(area, alarm))
            is_growing = any(each.kind == "growing" for each in self._last_of(area, alarm))
            return any(each.tells(area, hz, size, is_growing) for each in near)

        return all(map(is_covered, areas))

    def current(self, alarm: Alarm, areas: Sequence[int]) -> Statement | None:
        """States the alarm by the gravest of these areas' newest claims."""
        claim = max(self._last_claims(alarm, areas), key=self._gravity, default=None)
        return claim and replace(self._stated(claim, areas), frequency_hz=alarm.frequency_hz)

    def _lasting_claims(self, covers: list[Cover], shelf: Shelf) -> Iterator[tuple[Finding, Level]]:
        """The last record's new claims that are not told or shelved, each with the level at which
        it has lasted."""
        seen, replaced = self._evidence.last_added, self._evidence.replaced
        if seen is None or not seen.claims.listed:
            return
        looks = self._evidence.windows_around(seen.window.end, WINDOW_S)
        before = [look for look in looks if look is not seen] + ([replaced] if replaced else [])
        shelf_then = shelf.for_last_record()
        for notice, claims in seen.claims.listed:
            is_split, is_growing = notice.kind == "split", notice.kind == "growing"
            for cover in sorted(covers, key=lambda each: each.gap_hz(notice.frequency_hz)):
                claims = [
                    each
                    for each in claims
                    if not cover.tells(
                        each.area,
                        None if is_split else each.frequency_hz,
                        Size.of(each),
                        is_growing,
                        seen.window.end,
                    )
                ]
            for each in claims:
                if shelf_then.silences_area(each, is_split):
                    continue
                claim = seen.claims.weighed(each, notice)
                if claim is None or (replaced and claim in replaced.claims.of(each.area)):
                    continue
                own = without_harmonics(claim, looks)
                if not any(look is seen for look in own):
                    continue
                # What had lasted before the shelving was told then, and may be why it was shelved.
                is_shelved = shelf.silences_area(each, is_split)
                known = lasting_level(claim, before) if is_shelved else Level.NONE
                if (level := lasting_level(claim, own)) > known:
                    yield claim, level

    def _is_news(self, claim: Finding, level: Level, own: Sequence[Alarm]) -> bool:
        if all(has_room(claim, each, own) for each in {level, claim.raises}):
            return True
        alarm = alarm_for(claim, own)
        return alarm is not None and self._starts_to_grow(claim, alarm)

    def _starts_to_grow(self, claim: Finding, alarm: Alarm) -> bool:
        """Whether the area's growth has lasted, and began after its last was announced. So that
        liars cannot fill the log, a further one waits for an acknowledgement or for two minutes."""
        if not self._grows(claim):
            return False
        if (told_at := alarm.area_grew_at.get(area_of(claim))) is None:
            return True
        now, end = self._evidence.now, claim.sighting.end
        if end <= told_at or (alarm.acknowledged_at is None and now - told_at < UNCONFIRMED_HOLD_S):
            return False
        since = max(told_at, now - UNCONFIRMED_HOLD_S)
        said = (f.sighting.end for f in self._claims(area_of(claim), alarm) if f.kind == "growing")
        steady = [
            f.sighting.end for f in self._claims(area_of(claim), alarm) if f.kind != "growing"
        ]
        # A swing that comes and goes is no news to an alarm that is still calling.
        looks = self._evidence.windows(UNCONFIRMED_HOLD_S) if alarm.acknowledged_at else []
        heard = [each.window.end for each in looks if each.hears(area_of(claim))]
        ends = sorted({since, end, *(at for at in said if since < at < end)})
        return any(
            (last - first > STEADY_S and any(first < at < last for at in steady))
            or sum(first < at < last for at in heard) * STEP_S >= STEADY_S
            for first, last in pairwise(ends)
        )

    def _grows(self, claim: Finding) -> bool:
        if claim.kind != "growing":
            return False
        looks = self._evidence.windows_around(claim.sighting.end, WINDOW_S)
        return bool(lasting_level(claim, looks, "growing"))

    def _has_been_told(self, claim: Finding, covers: list[Cover], cleared: list[Alarm]) -> bool:
        """By a confirmed alarm that is up. For a late claim, also by one that was up at the time,
        or that this window's own confirmed warning helped to raise."""
        seen, look = claim.sighting, self._evidence.last_added
        found = look.findings if look and look.window.end == seen.end else []
        is_confirmed = any(
            f.raises and same_place(f.sighting.place_hz, seen.place_hz) for f in found
        )
        were_up = (
            Cover(alarm, self._evidence)
            for alarm in cleared
            if alarm.raised_at - HOLD_S * is_confirmed <= seen.end <= alarm.changed_at - HOLD_S
        )
        figures = area_of(claim), seen.place_hz, seen.size, self._grows(claim), seen.end
        return any(each.tells(*figures) for each in (*covers, *were_up))

    def _is_silenced(self, area: int, alarm: Alarm, shelf: Shelf) -> bool:
        if area in shelf.areas or not shelf.bands:
            return area in shelf.areas
        return all(shelf.silences_claim(*each) for each in self._figures(area, alarm))

    def _figures(self, area: int, alarm: Alarm) -> list[tuple[float | None, Size]]:
        """Of the area's last claims. If it has long been silent, they are the alarm's."""
        last = (each.sighting for each in self._last_of(area, alarm))
        stated = hz_of(area, alarm), alarm.size
        return [(each.place_hz, each.size) for each in last] or [stated]

    def _last_of(self, area: int, alarm: Alarm) -> list[Finding]:
        """The area's last `HOLD_S` of claims, so that an alarm on an edge does not come and go."""
        claims = list(self._claims(area, alarm))
        return [each for each in claims if each.sighting.end > claims[0].sighting.end - HOLD_S]

    def _claims(self, area: int, alarm: Alarm) -> Iterator[Finding]:
        """That area's recent claims of the alarm's swing, the newest first."""
        hz, since = hz_of(area, alarm), self._evidence.now - UNCONFIRMED_HOLD_S
        for look in self._evidence.newest_first("window"):
            if look.window.end <= since:
                return
            yield from (f for f in look.claims.of(area) if same_place(f.sighting.place_hz, hz))

    def _last_claims(self, alarm: Alarm, areas: Sequence[int]) -> list[Finding]:
        return [claim for area in areas for claim in islice(self._claims(area, alarm), 1)]

    def _gravity(self, claim: Finding) -> tuple[Level, float]:
        return claim.raises, share_of_large(claim.sighting.size, self._settings)

    def _has_doubled(self, size: Size, stated: Size) -> bool:
        """A liar must not fill the log by trading its mHz for MW and back."""
        now, then = (share_of_large(each, self._settings) for each in (size, stated))
        if now > NEWS_FACTOR * then:
            return True
        has_fallen = any((a or 0) < (b or 0) for a, b in zip(size.parts, stated.parts, strict=True))
        return not has_fallen and exceeds(size, stated, NEWS_FACTOR, self._settings)

    def _rise(self, heard: list[Finding], up: list[Alarm], book: Book) -> AlarmEvent:
        """Raises the gravest claim, with the others about that swing, or adds them to its alarm.
        That alarm keeps its frequency and each area's own, so that no liar can lead it away."""
        now = self._evidence.now
        heard.sort(key=self._gravity, reverse=True)
        claim, joining = heard[0], dict[int, Finding]()
        alarm = alarm_for(claim, up)
        for each in heard:
            is_near = alarm or same_place(each.sighting.place_hz, claim.sighting.place_hz)
            if is_near and alarm_for(each, up) is alarm:
                joining.setdefault(area_of(each), each)
        levels = {area: each.raises for area, each in joining.items()}
        places = {area: each.sighting.place_hz for area, each in joining.items()}
        growing = (each for each in heard if area_of(each) in joining and self._grows(each))
        grew_at = {
            area_of(each): each.sighting.end
            for each in growing
            if same_place(each.sighting.place_hz, places[area_of(each)])
        }
        if alarm is None:
            event = raised(self._stated(claim, list(levels)), claim.raises, now, book.alarms)
            return _with_figures(event, levels, places, grew_at)
        # Those that have stopped leave with this change, and need none of their own.
        kept = {*self._staying(alarm, alarm.areas)[0], *joining}
        for area in (area for area in alarm.areas if area in kept):
            level, had = levels.get(area, Level.NONE), _level_of(area, alarm)
            others = [each for each in up if each is not alarm and area in each.areas]
            may_rise = level > had and has_room(joining[area], level, others)
            levels[area], places[area] = level if may_rise else had, hz_of(area, alarm)
        gravest = max([claim, *self._last_claims(alarm, alarm.areas)], key=self._gravity)
        said = replace(self._stated(gravest, list(levels)), frequency_hz=alarm.frequency_hz)
        event = restated("escalated", alarm, said, max(levels.values()), now)
        return _with_figures(event, levels, places, alarm.area_grew_at | grew_at)

    def _staying(self, alarm: Alarm, areas: list[int]) -> tuple[list[int], bool]:
        """An area that has stopped leaves the alarm, so that it is heard again the next time. Also
        returns whether any has left only because it has long been silent."""
        if self._evidence.now - alarm.raised_at < UNCONFIRMED_HOLD_S:
            return areas, False
        stopped = [area for area in areas if not self._last_claims(alarm, [area])]
        unheard = [area for area in stopped if self._is_unheard(area, RECORDS_TO_CLEAR)]
        lost = [area for area in unheard if self._is_unheard(area, LAPSE_WINDOWS, all_of=True)]
        still = [a for a in areas if a not in stopped or (a in unheard and a not in lost)]
        return still, bool(lost)

    def _follow(self, alarm: Alarm, areas: list[int]) -> AlarmEvent | None:
        """Ends or restates it when areas leave it, and restates it when its size has doubled."""
        now = self._evidence.now
        still, is_lost = self._staying(alarm, areas)
        if not still:
            return ended("lapsed" if is_lost else "cleared", alarm, now)
        if now == alarm.changed_at:
            return None
        loudest = max(self._last_claims(alarm, still), key=self._gravity, default=None)
        is_sized = alarm.amplitude_mhz is not None
        has_grown = loudest and is_sized and self._has_doubled(loudest.sighting.size, alarm.size)
        has_left = still != alarm.areas and now - alarm.raised_at >= UNCONFIRMED_HOLD_S
        if not (has_grown or has_left):
            return None
        levels = {area: _level_of(area, alarm) for area in still}
        said = self.current(alarm, still) or Statement(
            kind=alarm.kind, text=alarm.text, frequency_hz=alarm.frequency_hz, areas=still
        )
        level = max(levels.values())
        event = restated("eased" if level < alarm.rank else "updated", alarm, said, level, now)
        return _with_figures(event, levels, alarm.area_hz, alarm.area_grew_at)

    def _is_unheard(self, area: int, windows: int, all_of: bool = False) -> bool:
        """Whether it is silent in any of the newest windows, or in all that saw the grid."""
        looks = self._evidence.newest_first("window")
        if all_of:
            seeing = islice((look for look in looks if look.sees_grid), windows)
            return sum(area in look.silent for look in seeing) == windows
        return not all(look.hears(area) for look in islice(looks, windows))

    def _stated(self, claim: Finding, areas: Sequence[int]) -> Statement:
        swing = self._evidence.tracker.swing_near(claim.sighting)
        naming = swing.totals.source if swing else None
        said = statement_of(claim.kind, claim.sighting, naming, self._names, self._settings)
        said.kind, said.areas = "unconfirmed", list(areas)
        said.text = f"Unconfirmed, from {area_names(areas, self._names)} alone. {said.text}"
        said.event = swing.id if swing and swing.is_event() else None
        said.frequency_hz = claim.sighting.place_hz
        return Statement(**asdict(said))  # with the title of its new kind


def by_area(alarms: Sequence[Alarm]) -> dict[int, list[Alarm]]:
    own = defaultdict(list)
    for alarm in alarms:
        for area in alarm.areas:
            own[area].append(alarm)
    return own


def _with_figures(
    event: AlarmEvent,
    levels: dict[int, Level],
    places: Mapping[int, float | None],
    grew_at: dict[int, int],
) -> AlarmEvent:
    """They are in the order of its areas, as a snapshot gives them back."""
    alarm = event.alarm
    alarm.area_levels = {area: levels[area].word for area in alarm.areas}
    alarm.area_hz = {area: hz for area in alarm.areas if (hz := places.get(area)) is not None}
    alarm.area_grew_at = {area: grew_at[area] for area in alarm.areas if area in grew_at}
    return event


def has_room(claim: Finding, level: Level, own: Sequence[Alarm]) -> bool:
    """Whether the area has room at that level, and no alarm as high for this swing yet."""
    as_high = [alarm for alarm in own if _level_of(area_of(claim), alarm) >= level]
    return len(as_high) < ROOM_OF_AN_AREA and not any(_is_about(each, claim) for each in as_high)


def alarm_for(claim: Finding, up: Sequence[Alarm]) -> Alarm | None:
    """The one that its area has for this swing, or else one that it can join."""
    about = (alarm for alarm in up if _is_about(alarm, claim))
    return min(about, key=lambda alarm: area_of(claim) not in alarm.areas, default=None)


def area_of(claim: Finding) -> int:
    return claim.sighting.areas[0]


def _level_of(area: int, alarm: Alarm) -> Level:
    return Level[alarm.area_levels.get(area, alarm.level).upper()]


def hz_of(area: int, alarm: Alarm) -> float | None:
    """The alarm for a split has no frequency."""
    return alarm.area_hz.get(area, alarm.frequency_hz)


def _is_about(alarm: Alarm, claim: Finding) -> bool:
    return same_place(hz_of(area_of(claim), alarm), claim.sighting.place_hz)
