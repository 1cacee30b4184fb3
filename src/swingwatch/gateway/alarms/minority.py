"""Alarms for unconfirmed claims, which may be real and may be lies.

Each area is judged by its own claims, and has room of its own. So liars can neither touch an honest
area's alarm, nor keep more than a few alarms each up."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice

from msgspec.structs import asdict, astuple, replace

from swingwatch.arrays import WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events.sightings import same_place
from swingwatch.events.words import Names, area_names
from swingwatch.gateway.alarms.alarm import Alarm, AlarmEvent, Statement, ended, raised, restated
from swingwatch.gateway.alarms.book import Book
from swingwatch.gateway.alarms.conditions import DISPUTED_FACTOR, is_beside, statement_of
from swingwatch.gateway.alarms.evidence import Evidence, Look
from swingwatch.gateway.alarms.rules import (
    LAPSE_WINDOWS,
    RECORDS_TO_CLEAR,
    ROOM_OF_AN_AREA,
    RULES,
    SWING_KINDS,
    UNCONFIRMED_HOLD_S,
    Finding,
    Level,
)
from swingwatch.swing import same_swing

# A window's claims by area, and its confirmed findings with their witnesses.
_Window = tuple[dict[int, list[Finding]], list[tuple[Finding, set[int]]]]
_Lasting = tuple[int, Finding, Level, Statement]  # an area, its claim, its level and its figures


class Minority:
    def __init__(self, evidence: Evidence, settings: GatewaySettings, names: Names) -> None:
        self._evidence, self._settings, self._names = evidence, settings, names
        # Liars send hundreds of claims, so those of a record are weighed once for all its changes.
        self._lasting: tuple[Look | None, list[_Lasting]] = None, []

    def changes(self, book: Book, seen: Look) -> Iterator[AlarmEvent]:
        """`seen` has just come. It may be the revision of an older window."""
        now, active = self._evidence.now, book.active()
        unconfirmed = [alarm for alarm in active if not alarm.confirmed]
        confirmed = [alarm for alarm in active if alarm.confirmed]
        shelved = book.shelved_at(now)
        own: dict[int, list[Alarm]] = defaultdict(list)
        for alarm in unconfirmed:
            for area in alarm.areas:
                own[area].append(alarm)
        if self._lasting[0] is not seen:
            self._lasting = seen, list(self._lasting_claims(seen))
        heard = [
            (area, claim._replace(raises=level))
            for area, claim, level, said in self._lasting[1]
            if area not in shelved
            and all(_has_room(area, claim, each, own[area]) for each in {level, claim.raises})
            and not any(covers(alarm, alarm.rank, said, level) for alarm in confirmed)
            and not book.shelves(said, now, self._settings)
        ]
        if heard:
            yield self._rise(heard, unconfirmed, book)
        for alarm in unconfirmed:
            areas = [area for area in alarm.areas if area not in shelved]
            if not areas or book.shelves(alarm, now, self._settings):
                yield ended("shelved", alarm, now)
            elif any(covers(each, each.rank, alarm, alarm.rank) for each in confirmed):
                yield ended("cleared", alarm, now)
            elif fall := self._fall(alarm, areas):
                yield fall

    def _lasting_claims(self, seen: Look) -> Iterator[_Lasting]:
        """Leaves out those that a confirmed alarm which is about to rise will stand for."""
        looks = self._evidence.windows(WINDOW_S + self._evidence.now - seen.window.end)
        windows = [
            (look.claims, [(f, set(f.sighting.areas)) for f in look.findings if f.raises])
            for look in (looks if seen.claims else ())
        ]
        rising = [
            (f.raises, statement_of(f.kind, f.sighting, None, {}))
            for f in seen.findings
            if f.raises and f.windows == RULES[f.kind].windows
        ]
        for area, claims in seen.claims.items():
            for claim in claims:
                level = _persistent_level(area, claim, windows)
                if level and not _is_harmonic(area, claim, seen):
                    hz, (mhz, mw, _) = claim.sighting.place_hz, astuple(claim.sighting.size)
                    said = Statement(kind="unconfirmed", text="", areas=[area], frequency_hz=hz)
                    said.amplitude_mhz, said.amplitude_mw = mhz, mw
                    if not any(covers(other, rank, said, level) for rank, other in rising):
                        yield area, claim, level, said

    def current(self, alarm: Alarm, areas: Sequence[int]) -> Statement | None:
        """States the alarm by the newest claim of the first of these areas that still has one."""
        looks = self._evidence.windows(UNCONFIRMED_HOLD_S)
        said = (_last_claim(area, alarm, looks) for area in areas)
        claim = next(filter(None, said), None)
        return claim and replace(self._stated(claim, areas), frequency_hz=alarm.frequency_hz)

    def _rise(self, heard: list[tuple[int, Finding]], up: list[Alarm], book: Book) -> AlarmEvent:
        """Raises the gravest claim, with the others about that swing, or adds them to its alarm.
        That alarm keeps its frequency, so that no liar can lead it away."""
        now = self._evidence.now
        heard.sort(key=lambda each: (each[1].raises, each[1].sighting.size.mhz), reverse=True)
        claim = heard[0][1]
        alarm = next((each for each in up if _is_about(each, claim)), None)
        subject = alarm or self._stated(claim, [])
        levels: dict[int, Level] = {}
        for area, each in heard:
            if _is_about(subject, each):
                levels.setdefault(area, each.raises)
        if alarm is None:
            event = raised(self._stated(claim, list(levels)), claim.raises, now, book.alarms)
        else:
            levels |= {a: max(levels.get(a, Level.NONE), _level_of(a, alarm)) for a in alarm.areas}
            said = self._stated(claim, list(levels))
            said.frequency_hz = alarm.frequency_hz
            event = restated("escalated", alarm, said, max(levels.values()), now)
        event.alarm.area_levels = {each: own.word for each, own in levels.items()}
        return event

    def _fall(self, alarm: Alarm, areas: list[int]) -> AlarmEvent | None:
        """An area that has stopped leaves the alarm, so that it is heard again the next time."""
        now = self._evidence.now
        if now - alarm.raised_at < UNCONFIRMED_HOLD_S:
            return None
        looks = self._evidence.windows(UNCONFIRMED_HOLD_S)
        stopped = [area for area in areas if not _last_claim(area, alarm, looks)]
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


def covers(confirmed: Statement, its_level: Level, claimed: Statement, level: Level) -> bool:
    """Whether a confirmed alarm tells all that an unconfirmed one would. A faint echo of a swing,
    which liars can help to confirm, does not."""
    if claimed.frequency_hz is None:
        return confirmed.kind == "split" and set(claimed.areas) <= set(confirmed.areas)
    if confirmed.kind not in SWING_KINDS:
        return False
    is_as_large = DISPUTED_FACTOR * (confirmed.amplitude_mhz or 0) >= (claimed.amplitude_mhz or 0)
    if its_level > level:
        return is_beside(confirmed, claimed)
    is_same = same_swing(confirmed.frequency_hz or 0, claimed.frequency_hz)
    return its_level == level and is_as_large and is_same


def _is_harmonic(area: int, claim: Finding, look: Look) -> bool:
    """Whether it is only an advisory, at twice or three times the frequency of a larger swing that
    this area helps to confirm as an emergency."""
    hz, mhz = claim.sighting.frequency_hz, claim.sighting.size.mhz
    emergencies = (each.sighting for each in look.findings if each.raises == Level.EMERGENCY)
    return claim.raises == Level.ADVISORY and any(
        same_swing(order * each.frequency_hz, hz) and each.size.mhz > mhz and area in each.areas
        for each in emergencies
        for order in (2, 3)
    )


def _persistent_level(area: int, claim: Finding, windows: Iterable[_Window]) -> Level:
    """A window that confirms the swing counts too, as liars can make that come and go."""
    hz, levels = claim.sighting.place_hz, list[int]()
    for claims, confirmed in windows:
        said = [(each.sighting, int(each.raises)) for each in claims.get(area, ())]
        said += [(each.sighting, each.raises - 1) for each, areas in confirmed if area in areas]
        levels.append(max([0, *(level for each, level in said if same_place(each.place_hz, hz))]))
        if sum(level >= claim.raises for level in levels) == claim.windows:
            break
    reached = sorted(levels, reverse=True)[claim.windows - 1 :]
    return min(Level(reached[0]), claim.raises) if reached else Level.NONE


def _last_claim(area: int, alarm: Alarm, looks: Iterable[Look]) -> Finding | None:
    claims = (claim for look in looks for claim in look.claims.get(area, ()))
    return next((claim for claim in claims if _is_about(alarm, claim)), None)


def _has_room(area: int, claim: Finding, level: Level, own: Sequence[Alarm]) -> bool:
    """Whether the area has room at that level, and no alarm as high for this swing yet."""
    as_high = [alarm for alarm in own if _level_of(area, alarm) >= level]
    return len(as_high) < ROOM_OF_AN_AREA and not any(_is_about(each, claim) for each in as_high)


def _level_of(area: int, alarm: Alarm) -> Level:
    return Level[alarm.area_levels.get(area, alarm.level).upper()]


def _is_about(alarm: Statement, claim: Finding) -> bool:
    """The alarm for a split has no frequency."""
    return same_place(alarm.frequency_hz, claim.sighting.place_hz)
