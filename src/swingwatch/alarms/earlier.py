"""Alarms for the swings that records list in `earlier_swings`.

They follow the rules of the other unconfirmed alarms, with each entry as a claim of the record that
lists it, until more areas have reported the swing than may lie. They are kept apart from the
present ones, and neither stands for the other."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple, cast

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, Statement, ended, raised, restated
from swingwatch.alarms.book import Book
from swingwatch.alarms.claims import Claims
from swingwatch.alarms.evidence import Evidence
from swingwatch.alarms.minority import (
    Minority,
    alarm_for,
    area_of,
    by_area,
    has_room,
    hz_of,
)
from swingwatch.alarms.rules import ROOM_OF_AN_AREA, UNCONFIRMED_HOLD_S, Finding, Kind, exceeds
from swingwatch.alarms.shelf import Shelf
from swingwatch.alarms.witnesses import Confirmed, Ends, Witnesses, is_near
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.estimator.report import SWING_LIMITS
from swingwatch.events.sightings import DISPUTED_FACTOR, STANDS_OUT, Sighting
from swingwatch.events.size import Size, largest
from swingwatch.events.words import KIND_WORDS, Names, area_names, moment, size_words
from swingwatch.record import Claim, EarlierSwing, Notice, Record
from swingwatch.swing import same_swing

ALL_ROOM = 2 * ROOM_OF_AN_AREA  # at both levels, for present and earlier swings together
LOWEST_HZ, HIGHEST_HZ = SWING_LIMITS["hz"]


class Entry(NamedTuple):
    swing: EarlierSwing
    claim: Finding  # its `end` is that of the record that lists it
    has_lasted: bool
    is_first: bool  # of its swing's entries to have lasted


class Earlier(Minority):
    def __init__(self, evidence: Evidence, settings: GatewaySettings, names: Names) -> None:
        super().__init__(evidence, settings, names)
        self._entries: dict[int, list[Entry]] = {}  # by area, the oldest first
        self._witnesses, self._confirmed = Witnesses(), list[Confirmed]()

    def see(self, record: Record) -> None:
        """An entry counts for as long as a claim would, so its alarm is up for all of that time."""
        since = self._evidence.now - UNCONFIRMED_HOLD_S
        self._entries = {
            area: recent
            for area, entries in self._entries.items()
            if (recent := [each for each in entries if each.claim.sighting.end > since])
        }
        self._confirmed = [each for each in self._confirmed if each.sighting.end > since]
        assert self._evidence.last_added is not None, "the record has been added"
        self._witnesses.add_unconfirmed(record, self._evidence.last_added.claims)
        if record.version > 1 or record.window.end <= since:  # a revision lists them again
            return
        claims, added = Claims(record, self._settings), []
        for swing in record.earlier_swings:
            is_warning = swing.kind not in ("oscillating", "split")
            if not (is_warning and LOWEST_HZ <= swing.frequency_hz <= HIGHEST_HZ):
                continue
            own = _claim_of(swing)
            notice = Notice(kind=swing.kind, frequency_hz=0, amplitude_mhz=0, witnesses=1)
            if claim := claims.weighed(own, notice):
                alike = self._alike(swing.area, swing.frequency_hz)
                swings = [swing, *(each.swing for each in alike)]
                has_lasted = _windows_around(swing.last_end, swings) >= claim.windows
                goes_on = any(
                    e.has_lasted and is_near(_ends_of(swing), _ends_of(e.swing)) for e in alike
                )
                entry = Entry(swing, claim, has_lasted, has_lasted and not goes_on)
                self._entries.setdefault(swing.area, []).append(entry)
                self._witnesses.add(_ends_of(swing), claim)
                added.append((_ends_of(swing), claim))
        for ends, claim in added:
            if sure := self._witnesses.confirming(ends, claim, record.hostile_budget):
                self._keep(sure)

    def _keep(self, sure: Confirmed) -> None:
        """One for each swing: the gravest that any of its entries has given."""
        own = [k for k in self._confirmed if _is_same(k, sure.ends, sure.sighting.frequency_hz)]
        best = max([sure, *own], key=lambda each: (each.level, each.sighting.size.scale))
        best = best._replace(sighting=replace(best.sighting, end=sure.sighting.end))
        self._confirmed = [*(each for each in self._confirmed if each not in own), best]

    def changes(self, book: Book, shelf: Shelf, confirmed: list[Alarm]) -> Iterator[AlarmEvent]:
        """No confirmed alarm stands for one, as that tells of another time."""
        now = self._evidence.now
        up = [alarm for alarm in book.active() if alarm.earlier_ends]
        if not (up or self._entries):
            return
        sure, up = [a for a in up if a.confirmed], [a for a in up if not a.confirmed]
        yield from self._confirmed_changes(sure, up, book)
        taken = by_area([alarm for alarm in book.active() if not alarm.confirmed])
        told = by_area(up)
        unheard = (
            self._untold(area, told[area], sure, len(taken[area]) < ALL_ROOM, book)
            for area in self._entries
            if area not in shelf.areas
        )
        if heard := list(filter(None, unheard)):
            yield self._rise(heard, up, book)
        for alarm in sorted(up, key=lambda each: each.rank):
            areas = [area for area in alarm.areas if area not in shelf.areas]
            if not areas:
                yield ended("shelved", alarm, now)
                continue
            # An area's present swings come first when it has too little room.
            areas = [area for area in areas if len(taken[area]) <= ALL_ROOM]
            if change := self._follow(alarm, areas) or self._widened(alarm, areas, book):
                yield change

    def _confirmed_changes(
        self, sure: list[Alarm], doubted: list[Alarm], book: Book
    ) -> Iterator[AlarmEvent]:
        now, unsupported = self._evidence.now, list(sure)
        for each in self._confirmed:
            seen, hz = each.sighting, each.sighting.frequency_hz
            shelves = (Shelf(book, self._evidence, self._settings, end) for end in each.ends)
            if all(shelf.silences_claim(hz, seen.size) for shelf in shelves):
                continue
            said = self._told(seen.kind, seen, seen.areas, each.ends)
            own = [
                a
                for a in sure
                if a.earlier_ends and _is_same(each, a.earlier_ends, a.frequency_hz or 0)
            ]
            unsupported = [alarm for alarm in unsupported if alarm not in own]
            if own:
                if each.level > own[0].rank or exceeds(
                    seen.size, own[0].size, DISPUTED_FACTOR, self._settings
                ):
                    yield restated("escalated", own[0], said, max(each.level, own[0].rank), now)
            elif early := next((a for a in doubted if self._is_all_told(a, said)), None):
                yield restated("escalated", early, said, each.level, now)
            else:
                yield raised(said, each.level, now, book.alarms)
        yield from (ended("cleared", alarm, now) for alarm in unsupported)

    def _is_all_told(self, alarm: Alarm, sure: Statement) -> bool:
        entries = [e for area in alarm.areas for e in self._alike(area, hz_of(area, alarm) or 0.0)]
        return bool(entries) and all(self._tells(sure, each.swing) for each in entries)

    def _tells(self, sure: Statement, swing: EarlierSwing) -> bool:
        """A faint echo, which liars can help to confirm, does not stand for an area's swing."""
        is_own = same_swing(sure.frequency_hz or 0, swing.frequency_hz)
        is_echo = exceeds(Size.of(swing), sure.size, DISPUTED_FACTOR, self._settings)
        return is_own and not is_echo and is_near(_ends_of(swing), sure.earlier_ends or (0, 0))

    def _untold(
        self, area: int, own: list[Alarm], sure: list[Alarm], may_add: bool, book: Book
    ) -> Finding | None:
        """The newest of the gravest, which holds its room longest, so liars cannot fill the log."""
        lasting = (each for each in reversed(self._entries[area]) if each.has_lasted)
        for swing, claim, *_ in sorted(lasting, key=lambda each: -each.claim.raises):
            fits = has_room(claim, claim.raises, own) and (may_add or alarm_for(claim, own))
            is_told = any(self._tells(each, swing) for each in sure)
            if fits and not (is_told or self._was_silenced(swing, book)):
                return claim
        return None

    def _was_silenced(self, swing: EarlierSwing, book: Book) -> bool:
        then = (Shelf(book, self._evidence, self._settings, end) for end in _ends_of(swing))
        return all(each.silences_area(_claim_of(swing), False) for each in then)

    def _widened(self, alarm: Alarm, areas: list[int], book: Book) -> AlarmEvent | None:
        """Calls again for swings at its frequency that lie outside its span. Each area can cause
        that once in two minutes, for which its entries wait, so liars cannot fill the log."""
        now, told = self._evidence.now, alarm.earlier_ends
        assert told is not None
        further = [
            each
            for area in areas
            if now - alarm.area_grew_at.get(area, 0) >= UNCONFIRMED_HOLD_S
            for each in self._alike(area, hz_of(area, alarm) or 0.0)
            if each.is_first and not is_near(_ends_of(each.swing), told)
            if not self._was_silenced(each.swing, book)
        ]
        if not further:
            return None
        claim = max((each.claim for each in further), key=self._gravity)
        said = self._spanning(claim, alarm.areas, alarm.areas, further, alarm)
        event = restated("escalated", alarm, said, alarm.rank, now)
        grew_at = alarm.area_grew_at | {each.swing.area: now for each in further}
        event.alarm.area_grew_at = {area: grew_at[area] for area in alarm.areas if area in grew_at}
        return event

    def _alike(self, area: int, hz: float) -> list[Entry]:
        return [e for e in self._entries.get(area, ()) if same_swing(e.swing.frequency_hz, hz)]

    def _claims(self, area: int, alarm: Alarm) -> Iterator[Finding]:
        """The gravest first, since the order in which they are listed says nothing."""
        alike = self._alike(area, hz_of(area, alarm) or 0.0)
        return iter(sorted((each.claim for each in alike), key=self._gravity, reverse=True))

    def _grows(self, claim: Finding) -> bool:
        return False

    def _is_unheard(self, area: int, windows: int, all_of: bool = False) -> bool:
        """A swing that is over does not wait for its area to say so."""
        return False

    def _stated(self, claim: Finding, areas: Sequence[int]) -> Statement:
        alike = self._alike(area_of(claim), claim.sighting.frequency_hz)
        return self._spanning(claim, areas, claim.sighting.areas, alike)

    def _spanning(
        self,
        claim: Finding,
        areas: Sequence[int],
        seen_in: Sequence[int],
        entries: Sequence[Entry],
        told: Alarm | None = None,
    ) -> Statement:
        """Gives the whole span and the largest size of the entries, and of what has been told."""
        ends = [end for each in entries for end in _ends_of(each.swing)]
        sizes, hz = [each.claim.sighting.size for each in entries], claim.sighting.frequency_hz
        if told and told.earlier_ends:
            ends, sizes = [*ends, *told.earlier_ends], [*sizes, told.size]
            hz = told.frequency_hz or hz
        seen = replace(claim.sighting, frequency_hz=hz, size=largest(sizes), areas=[*seen_in])
        return self._told("unconfirmed", seen, areas, (min(ends), max(ends)))

    def _told(self, kind: str, seen: Sighting, areas: Sequence[int], ends: Ends) -> Statement:
        doubt, bound = (
            ("unconfirmed, from", "up to")
            if kind == "unconfirmed"
            else ("confirmed by", "at least")
        )
        text = (
            f"Earlier, and {doubt} {area_names(areas, self._names)}."
            f" {KIND_WORDS[seen.kind]} in {area_names(seen.areas, self._names)}"
            f" between {moment(ends[0])} and {moment(ends[1])}: {seen.frequency_hz:.2f} Hz,"
            f" {bound} {size_words(seen.size)}."
        )
        return Statement(
            kind=cast(Kind, kind),
            text=text,
            seen_at=ends[1],
            earlier_ends=ends,
            frequency_hz=seen.frequency_hz,
            areas=list(areas),
            **seen.size.fields(),
        )


def _ends_of(swing: EarlierSwing) -> tuple[int, int]:
    return swing.first_end, swing.last_end


def _is_same(sure: Confirmed, ends: Ends, hz: float) -> bool:
    return is_near(sure.ends, ends) and same_swing(sure.sighting.frequency_hz, hz)


def _claim_of(swing: EarlierSwing) -> Claim:
    """An entry has no ambient level, so a small one gets the benefit of the doubt."""
    return Claim(swing.area, swing.frequency_hz, over_ambient=STANDS_OUT, **Size.of(swing).fields())


def _windows_around(end: int, swings: Sequence[EarlierSwing]) -> int:
    """A long swing can be listed one window at a time."""
    near = range(end - WINDOW_S + STEP_S, end + WINDOW_S, STEP_S)
    return sum(any(each.first_end <= at <= each.last_end for each in swings) for at in near)
