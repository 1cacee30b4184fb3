"""When the windows show that a swing has gone. Not hearing of it is no such evidence: the areas
that reported it must watch again as well as they did then, and see less."""

from collections.abc import Callable, Collection, Iterable, Set
from functools import cached_property
from itertools import islice, takewhile
from math import ceil, inf
from typing import NamedTuple

from swingwatch.alarms.alarm import Alarm
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.findings import level_held
from swingwatch.alarms.rules import (
    HOLD_S,
    LAPSE_WINDOWS,
    MARGIN_FACTOR,
    RECORDS_TO_CLEAR,
    UNCONFIRMED_HOLD_S,
    Level,
    exceeds,
    is_noticeable,
    settings_at,
)
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.events.sightings import DISPUTED_FACTOR, same_place
from swingwatch.events.size import Size

SETTLING_CYCLES = 3  # after a gap, before an area reads a slow swing at half its size again


class LastWord(NamedTuple):
    look: Look
    windows_ago: int  # of those that saw the grid


class Absence:
    """What the windows have shown since a confirmed alarm's swing last held that level."""

    def __init__(self, alarm: Alarm, level: Level, evidence: Evidence) -> None:
        self._alarm, self._level, self._evidence = alarm, level, evidence
        self.hz = None if alarm.kind == "split" else alarm.frequency_hz
        self._newest = newest_windows(self.hz, evidence)

    def has_lapsed(self) -> bool:
        looks = list(islice(self._evidence.seeing(), LAPSE_WINDOWS))
        return len(looks) == LAPSE_WINDOWS and not self._is_held_by(looks)

    def _is_held(self) -> bool:
        """A short circuit can hide a swing for a while, so a gap must not use up the hold. A
        window that saw only part of the grid uses none of it either, but can show the swing."""
        oldest = next(islice(self._evidence.seeing(), HOLD_S // STEP_S - 1, None), None)
        since = oldest.window.end if oldest else -inf
        looks = self._evidence.newest_first("window")
        return self._is_held_by(takewhile(lambda look: look.window.end >= since, looks))

    def _is_held_by(self, looks: Iterable[Look]) -> bool:
        found = (each for look in looks for each in look.backing(self._alarm))
        return any(each.holds >= self._level for each in found)

    def is_out_of_sight(self) -> bool:
        """Whether more of its witnesses are lost than may lie, or the whole grid is."""
        if not self._newest:
            return self._is_held()
        return bool(self._lost) and len(self._lost) > self._newest[0].hostile_budget

    @cached_property
    def _lost(self) -> dict[int, Look]:
        since = min(self._alarm.raised_at, self._alarm.seen_at or inf)
        lost = lost_witnesses(self._witnesses, self._newest, since, self._evidence).items()
        return {area: word.look for area, word in lost if word.windows_ago < LAPSE_WINDOWS}

    def unheard(self) -> list[int] | None:
        """None if the swing may well go on. Otherwise, the areas that cannot say that it has
        stopped, and for which the others cannot say so either."""
        alarm, level, evidence = self._alarm, self._level, self._evidence
        if not self._newest or is_still_listed(alarm, self.hz, level, self._newest, evidence):
            return None
        if self._is_held():
            return None
        hostile, lost = self._newest[0].hostile_budget, self._lost
        looks = {look.window.end: look for look in lost.values()}
        others = {area for look in looks.values() for area in self._witnesses(look)}
        reporting = set(filter(self._still_reports, others))
        if len({*lost, *reporting}) > hostile:
            return [] if len(reporting) <= hostile and self._are_outvoted(reporting) else None
        # Without the liars, so few would each have had an alarm of their own.
        is_few = {end: len(self._alike(look)) <= 2 * hostile for end, look in looks.items()}
        return sorted(area for area, look in lost.items() if is_few[look.window.end])

    def _witnesses(self, look: Look, among: Set[int] | None = None) -> set[int]:
        """Those whose own size held the level. An old window no longer has their sizes."""
        found = (each for each in look.backing(self._alarm) if each.holds >= self._level)
        areas = set[int]().union(*(each.sighting.areas for each in found))
        return {
            area
            for area in (areas if among is None else areas & among)
            if not (sizes := self._sizes(look, area)) or any(self._holds(s, area) for s in sizes)
        }

    def _holds(self, size: Size, area: int) -> bool:
        kind, settings = self._alarm.kind, self._evidence.settings
        return level_held(kind == "growing", self.hz or 0.0, size, settings, area) >= self._level

    def _are_outvoted(self, reporting: Set[int]) -> bool:
        """Whether most of the honest areas that saw it at a like size have seen it stop."""
        doubting = {*self._lost, *reporting}
        least = len(doubting) + 2 * self._newest[0].hostile_budget
        looks = {look.window.end: look for look in self._lost.values()}
        return all(
            not look.claims.are_forgotten and len(self._alike(look) - doubting) > least
            for look in looks.values()
        )

    def _alike(self, look: Look) -> set[int]:
        """An area that saw the swing faintly can lose sight of it while it goes on."""
        notices = (each.size for each in look.backing(self._alarm) if each.sighting.areas)
        sure = max(notices, key=lambda size: size.scale)
        figures = DISPUTED_FACTOR, self._evidence.settings
        sizes = {area: self._sizes(look, area) or [sure] for area in self._witnesses(look)}
        return {a for a, own in sizes.items() if not all(exceeds(sure, s, *figures) for s in own)}

    def _still_reports(self, area: int) -> bool:
        newest = self._newest[:RECORDS_TO_CLEAR]
        return any(self._holds(size, area) for look in newest for size in self._sizes(look, area))

    def _sizes(self, look: Look, area: int) -> list[Size]:
        claims = (own for own, _ in look.claims.by_area.get(area, ()))
        return [Size.of(own) for own in claims if same_place(own.frequency_hz, self.hz)]


def newest_windows(hz: float | None, evidence: Evidence) -> list[Look]:
    """Those in which an area must have watched, before its report of nothing counts. There are
    none while too few windows have seen the grid. An island takes a whole window to show."""
    settling_s = min(SETTLING_CYCLES / hz, UNCONFIRMED_HOLD_S) if hz else WINDOW_S
    count = max(RECORDS_TO_CLEAR, ceil(settling_s / STEP_S))
    span_s = HOLD_S + STEP_S * (count - RECORDS_TO_CLEAR)
    newest = [each for each in evidence.windows(span_s) if each.sees_grid][:count]
    return newest if len(newest) == count else []


def is_still_listed(
    alarm: Alarm,
    hz: float | None,
    level: Level,
    newest: list[Look],
    evidence: Evidence,
    area: int | None = None,
) -> bool:
    """After a gap, areas see a swing's size some seconds before they can tell its kind. One whose
    damping is measured as good is a ringdown, and a faint one may be the ambient level."""
    for look in newest[:RECORDS_TO_CLEAR] if hz else ():
        own = (each for each in look.findings if same_place(each.hz, hz))
        if any(each.sighting.damping_pct is not None and each.holds < level for each in own):
            return False
        for seen in (each for each in look.kindless if same_place(each.frequency_hz, hz)):
            size, at = seen.size if area is None else seen.loudest, seen.frequency_hz
            place = next(iter(seen.areas), None) if area is None else area
            is_clear = MARGIN_FACTOR * size.scale >= alarm.size.scale or is_noticeable(
                size, settings_at(at, evidence.settings, place), MARGIN_FACTOR
            )
            holds = level_held(alarm.kind == "growing", at, size, evidence.settings, place) >= level
            if is_clear and holds and (seen.confirmed or area in seen.areas):
                return True
    return False


def lost_witnesses(
    witnesses: Callable[[Look, Set[int]], Set[int]],
    newest: list[Look],
    raised_at: float,
    evidence: Evidence,
    among: Collection[int] | None = None,
) -> dict[int, LastWord]:
    """The areas that watch less than when they last reported a swing. An area that has since gone
    `WINDOW_S` without it, or has seen it for so long with what it has left, is not lost."""
    enough = WINDOW_S // STEP_S + len(newest) - RECORDS_TO_CLEAR
    lost: dict[int, LastWord] = {}
    for degree, impaired in enumerate(zip(*(look.impaired for look in newest), strict=True)):
        pending = set[int]().union(*impaired) - lost.keys()
        pending = pending if among is None else pending.intersection(among)
        calm, coping = (dict.fromkeys(pending, enough) for _ in range(2))
        for ago, look in enumerate(evidence.seeing()):
            if not pending or look.window.end <= raised_at - HOLD_S:
                break
            if look.claims.are_forgotten and pending <= look.impaired[degree]:
                continue  # liars can make this walk half an hour long for each of their alarms
            sound, reporting = pending - look.impaired[degree], witnesses(look, pending)
            for area in sound | reporting:
                left = calm if area in sound else coping
                left[area] -= 1
                if area in sound and area in reporting:
                    lost[area] = LastWord(look, ago)
                if area in lost or not left[area]:
                    pending.remove(area)
    return lost
