"""Reads the entries of `earlier_swings`, and confirms their windows as the leader would have.

An entry's windows join its area's old reports. Each such window then waits for its area's turn, and
gets its notices from the leader's own function. So whatever areas send, a record costs no more than
its 20 entries and `BUDGET`, and at worst one further window."""

from collections import defaultdict
from functools import partial
from heapq import nsmallest
from itertools import islice
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct, field
from msgspec.structs import replace

from swingwatch.arrays import WINDOW_S
from swingwatch.estimator.certify.notices import notices_of_claims
from swingwatch.events.old_reports import (
    MOST_SPELLED_OUT,
    AreaReports,
    Reported,
    reported_late,
    reported_on_time,
)
from swingwatch.events.sightings import GRAVITY, witness_reach_hz
from swingwatch.events.size import Size, largest
from swingwatch.events.turns import Turns
from swingwatch.record import EarlierSwing, Notice, NoticeKind, Record
from swingwatch.signals.swing import same_swing

LISTINGS_OF_AN_AREA = 100  # of warnings, and as many of other swings
LONGEST_S = 24 * 3600  # a longer event would slow every search of the index
# Of what was confirmed, the newest are kept. Each has an honest witness, so liars add none alone.
KEPT_WINDOWS, KEPT_SPELLS = 5000, 200
# Work is counted in claims that are confirmed and judged. journal/late-windows.md has the times.
BUDGET = 800  # for one record
COST_OF_A_WINDOW, COST_OF_A_NOTICE, COST_IF_SETTLED = 6, 3, 1 / 16
LOOKS_FOR_ONE = 200  # so many areas or swings can be passed over for the cost of one claim
# The swings of a window are confirmed together if they are within so many tolerances: those that
# are due, the notices that they witness, and all the witnesses of those notices.
REACHES = 3


class ListedLater(Struct, kw_only=True):
    """Leads from the windows of an earlier swing to the first record that lists it."""

    area: int
    first_end: int
    last_end: int
    kind: NoticeKind
    frequency_hz: float
    amplitude_mhz: float
    amplitude_mw: float | None
    amplitude_mvar: float | None
    amplitude_voltage_pct: float | None
    listed_in: int  # the end of that record's window


class Spell(Struct, eq=False):
    """The confirmed windows of one swing, with no gap that is longer than a window."""

    first_end: int
    last_end: int
    frequency_hz: float
    is_healthy: bool

    def is_joined_by(self, other: "Spell") -> bool:
        return self.is_healthy == other.is_healthy and _meet(self, other)


class Told(NamedTuple):
    """What the tracker adds to its events."""

    first_end: int
    last_end: int
    notice: Notice  # with the largest figures of the windows that are news
    ends: list[int]  # of those windows


class Due(NamedTuple):
    """A window with a swing that has not yet been put beside the other areas' reports."""

    end: int
    frequency_hz: float
    until: int = 0  # of a long entry with no windows: all others' windows up to this one are due


class OwnWord(NamedTuple):
    whole: ListedLater  # with the entries of that swing before it
    swings: list[Reported]


class Confirmed(NamedTuple):
    """One window's notices about one frequency."""

    end: int
    notices: list[Notice]
    has_peaks: bool


class EarlierSwings(Struct):
    reports: dict[int, AreaReports] = {}  # by area
    listings: dict[int, list[ListedLater]] = {}  # by area. Another thread may read them
    turns: Turns[Due] = field(default_factory=Turns)
    # By window, the frequencies that wait in `turns`. One turn settles all that are the same swing.
    due_hz: dict[int, dict[float, None]] = {}
    # By window, the kind, frequency and scale of what has been confirmed, on time or late.
    known: dict[int, list[tuple[NoticeKind, float, float]]] = {}
    spells: list[Spell] = []
    waiting: list[Told] = []
    # Of the last record, which alarms take at once.
    own_words: list[OwnWord] = []
    confirmed: list[Confirmed] = []

    def add(self, record: Record, settled_end: int, known_notices: int) -> list[Told]:
        """What more areas bear out than may lie, and then each area's own word. It waits until its
        windows are settled, as a revision may yet tell the same. The first `known_notices` were in
        an earlier version, and are not read again."""
        self.own_words, self.confirmed = [], []
        notices = record.notices[known_notices:]
        if new := [each for each in notices if each.kind not in ("split", "oscillating")]:
            for swing in reported_on_time(record, new):
                self._of(swing.claim.area).add(swing)
            for notice in (each for each in new if each.confirmed):
                self._is_news(record.window.end, notice)
        if record.version == 1:
            for entry in (each for each in record.earlier_swings if each.kind != "split"):
                self._take(entry, record.window.end)
            self.turns.spend(BUDGET, partial(self._take_turn, record.hostile_budget))
            self.waiting += [*self._confirmed_news(), *map(_told_alone, self.own_words)]
        due = [each for each in self.waiting if each.last_end < settled_end]
        self.waiting = [each for each in self.waiting if each.last_end >= settled_end]
        return due

    def listed_later(self, from_end: float, to_end: float) -> list[ListedLater]:
        listed = (each for own in list(self.listings.values()) for each in own)
        return [each for each in listed if each.first_end <= to_end and from_end <= each.last_end]

    def spell_of(self, notice: Notice, end: int) -> Spell:
        """For a confirmed notice of the last record's news."""
        own = Spell(end, end, notice.frequency_hz, notice.kind == "oscillating")
        holding = (each for each in self.spells if each.first_end <= end <= each.last_end)
        return next((each for each in holding if each.is_joined_by(own)), own)

    def _of(self, area: int) -> AreaReports:
        return self.reports.get(area) or self.reports.setdefault(area, AreaReports())

    def _take(self, entry: EarlierSwing, listed_in: int) -> None:
        if swings := reported_late(entry):
            self.own_words.append(OwnWord(self._list(entry, listed_in), swings))
        new = list(filter(self._of(entry.area).add, swings))
        # Areas begin at different windows, or a thousand would have the first confirmed for ever.
        first = entry.area % max(len(new), 1)
        for each in new[first:] + new[:first]:
            self._queue(entry.area, Due(each.end, each.claim.frequency_hz, each.until))

    def _list(self, entry: EarlierSwing, end: int) -> ListedLater:
        known = self.listings.get(entry.area, [])
        parts = [each for each in known if each.kind == entry.kind and _meet(each, entry)]
        swings: list[ListedLater | EarlierSwing] = [entry, *parts]
        whole = ListedLater(
            area=entry.area,
            first_end=min(each.first_end for each in swings),
            last_end=max(each.last_end for each in swings),
            kind=entry.kind,
            frequency_hz=entry.frequency_hz,
            listed_in=min([end, *(each.listed_in for each in parts)]),
            **largest(map(Size.of, swings)).fields(),
        )
        known = [*(each for each in known if each not in parts), whole]
        healthy = [each for each in known if each.kind == "oscillating"]
        warnings = [each for each in known if each.kind != "oscillating"]
        self.listings[entry.area] = warnings[-LISTINGS_OF_AN_AREA:] + healthy[-LISTINGS_OF_AN_AREA:]
        return replace(whole, first_end=max(whole.first_end, whole.last_end - LONGEST_S))

    def _queue(self, area: int, due: Due) -> None:
        if self.turns.add(area, due) and not due.until:
            self.due_hz.setdefault(due.end, {})[due.frequency_hz] = None

    def _take_turn(self, hostile: int, area: int, due: Due) -> float:
        """Returns its cost."""
        end, hz, until = due
        if until:
            return self._queue_within(area, due)
        if hz not in (due_hz := self.due_hz.get(end, {})):
            return COST_IF_SETTLED
        self.due_hz[end] = {each: None for each in due_hz if not same_swing(each, hz)}
        if not self.due_hz[end]:
            del self.due_hz[end]
        swings = [each for own in self.reports.values() for each in own.at(end)]
        looks = sum(1 + len(own.long) for own in self.reports.values()) + len(swings) + len(due_hz)
        reach_hz = REACHES * witness_reach_hz(hz)
        near = [each for each in swings if abs(each.claim.frequency_hz - hz) <= reach_hz]
        is_enough = len({each.claim.area for each in near}) > hostile
        return 1 + looks // LOOKS_FOR_ONE + (self._confirm(end, near, hostile) if is_enough else 0)

    def _queue_within(self, area: int, span: Due) -> int:
        """The next few windows of that span which any area has, and then the rest of the span."""
        ends, looks = set[int](), 0
        for own in self.reports.values():
            ends.update(own.windows)
            looks += len(own.windows) + len(own.long)
            for each in (
                s for s in own.long if same_swing(s.claim.frequency_hz, span.frequency_hz)
            ):
                ends.update(each.ends())
        within = (end for end in ends if span.end <= end <= span.until)
        first = nsmallest(MOST_SPELLED_OUT, within)
        for end in first:
            self._queue(area, Due(end, span.frequency_hz))
        if len(first) == MOST_SPELLED_OUT:
            self._queue(area, span._replace(end=first[-1] + 1))
        return 1 + looks // LOOKS_FOR_ONE

    def _confirm(self, end: int, swings: list[Reported], hostile: int) -> int:
        notices = notices_of_claims([(s.kind, s.claim, s.damping_pct) for s in swings], hostile)
        sure = [each for each in notices if each.confirmed]
        for each in sure:
            self._join(each, end, _lasts_until(each, end, swings, hostile))
        if sure:
            self.confirmed.append(Confirmed(end, notices, any(each.is_peak for each in swings)))
        witnesses = sum(each.witnesses for each in sure)
        return COST_OF_A_WINDOW + COST_OF_A_NOTICE * len(notices) + max(len(swings), witnesses)

    def _join(self, notice: Notice, first_end: int, last_end: int) -> None:
        new = Spell(first_end, last_end, notice.frequency_hz, notice.kind == "oscillating")
        parts = [each for each in self.spells if each.is_joined_by(new)]
        new.last_end = max(each.last_end for each in (new, *parts))
        new.first_end = max(min(s.first_end for s in (new, *parts)), new.last_end - LONGEST_S)
        self.spells = [*(each for each in self.spells if each not in parts), new][-KEPT_SPELLS:]

    def _confirmed_news(self) -> list[Told]:
        """Only what confirms more than before is news, or liars could tell a swing for ever."""
        news = defaultdict[tuple[int, int, float, NoticeKind], list[tuple[int, Notice]]](list)
        for end, notices, _ in sorted(self.confirmed, key=attrgetter("end")):
            for notice in (each for each in notices if each.confirmed and self._is_news(end, each)):
                spell = self.spell_of(notice, end)
                key = spell.first_end, spell.last_end, spell.frequency_hz, notice.kind
                news[key].append((end, notice))
        return [
            Told(first_end, last_end, _peak_of([notice for _, notice in own]), [e for e, _ in own])
            for (first_end, last_end, *_), own in news.items()
        ]

    def _is_news(self, end: int, notice: Notice) -> bool:
        """If it is, it is known from now on."""
        new = notice.kind, notice.frequency_hz, Size.of(notice, "confirmed").scale
        known = self.known.get(end, [])
        if any(_covers(each, new) for each in known):
            return False
        self.known[end] = [*(each for each in known if not _covers(new, each)), new]
        if len(self.known) > KEPT_WINDOWS:
            del self.known[next(iter(self.known))]
        return True


def _covers(one: tuple[NoticeKind, float, float], other: tuple[NoticeKind, float, float]) -> bool:
    (kind, hz, scale), (other_kind, other_hz, other_scale) = one, other
    is_as_much = GRAVITY[kind] >= GRAVITY[other_kind] and scale >= other_scale
    return is_as_much and same_swing(hz, other_hz)


def _lasts_until(notice: Notice, end: int, swings: list[Reported], hostile: int) -> int:
    """The last window for which more than `hostile` of its witnesses speak with long entries."""
    untils: dict[int, int] = {}
    for each in (s for s in swings if s.until and GRAVITY[s.kind] >= GRAVITY[notice.kind]):
        if same_swing(each.claim.frequency_hz, notice.frequency_hz):
            untils[each.claim.area] = max(each.until, untils.get(each.claim.area, 0))
    return next(islice(sorted(untils.values(), reverse=True), hostile, None), end)


def _told_alone(word: OwnWord) -> Told:
    ends = [end for s in word.swings for end in s.ends()]
    notice = _peak_of([each.as_notice() for each in word.swings])
    return Told(word.whole.first_end, word.whole.last_end, notice, ends)


def _meet(one: ListedLater | Spell, other: EarlierSwing | Spell) -> bool:
    is_near = (
        one.first_end - WINDOW_S <= other.last_end and other.first_end - WINDOW_S <= one.last_end
    )
    return is_near and same_swing(one.frequency_hz, other.frequency_hz)


def _peak_of(notices: list[Notice]) -> Notice:
    prefix = "confirmed" if notices[0].confirmed else "amplitude"
    loudest = max(notices, key=lambda each: Size.of(each, prefix).scale)
    peak = largest(map(Size.of, notices))
    return replace(loudest, **peak.fields(), over_ambient=peak.over_ambient)
