"""Follows each swing from record to record. The same records in the same order give the same
swings anywhere, so events, alarms, reports and `analyze` all tell of the same ones.

Confirmed and unconfirmed sightings never share a swing, so liars cannot rename, enlarge or prolong
a confirmed one."""

from bisect import bisect_left, insort
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from copy import deepcopy
from functools import partial
from itertools import pairwise, permutations
from statistics import median

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.arrays import HEARD_FOR_S, STEP_S, WINDOW_S
from swingwatch.events.earlier import Spells, Told
from swingwatch.events.event import Event, Naming, Tally, Totals, present_size, uncertainty
from swingwatch.events.sightings import GRAVITY, Sighting, is_blind, same_place, sightings_in
from swingwatch.events.size import largest
from swingwatch.record import Record, Series, Window
from swingwatch.swing import same_swing

TRACKER_VERSION = 10  # raise it when the same records would give other events
GAP_S: dict[Series, int] = {"window": WINDOW_S, "ambient": 180}  # unseen for longer, it has ended
REVISABLE_S = 90  # a later revision, as of an area that was long cut off, can only add notices
KEPT_S = HEARD_FOR_S + 30  # after which no record of a window can come
EARLY_WORD_S = 60  # how long before its confirmation a minority may have seen a swing
LONGEST_BLIND_S = 600  # a steady swing that is there before and after an outage this long is one
PLACED_S, PLACING_PCT = 14, 5.0  # a fit's frequency holds so long, if its damping is this sharp
FADED = 0.5  # of its size. A fault that comes after this has not struck a steady swing
OUTLASTS_S = 2 * WINDOW_S  # a swing that is steady so long after a fault is not its ringdown
FRESH_DISTURBANCE = 3.0  # a dying swing that falls and then jumps by this factor is a new one


class Swing(Struct, kw_only=True, eq=False):
    id: str
    series: Series
    confirmed: bool
    is_split: bool
    start: int
    last: int
    frequency_hz: float  # the newest, which follows a swing that wanders
    struck_at: int | None = None  # from here on, it is a new disturbance's swing
    disturbed_at: int = 0  # the last of its windows that had a disturbance in progress
    took_over_at: int = 0  # from the swing that its disturbance struck
    was_listed: bool = False  # as a confirmed event, before a revision
    is_withdrawn: bool = False  # from its last window too, whose sightings it keeps to be told by
    seen_gone: bool = False  # a window that saw the grid has not named it
    blind_s: int = 0  # since its last window, in which it may have gone on unseen
    unsure_after: int | None = None  # its last window before an outage, until it is steady again
    told_at: int = 0  # when an earlier swing last added to it
    recent: dict[int, list[Sighting]] = {}  # of the windows that may still be revised, by end
    settled: Totals = msgspec.field(default_factory=Totals)  # of the windows before those
    tallies: dict[int, Tally] = {}  # of the settled windows that may still get notices, by end
    totals: Totals = msgspec.field(default_factory=Totals)  # of all

    def lasts_at(self, end: int) -> bool:
        is_near = self.start - GAP_S[self.series] <= end <= self.ends_by
        return is_near and (self.struck_at is None or end < self.struck_at)

    @property
    def ends_by(self) -> int:
        return self.last + GAP_S[self.series] + self.blind_s

    def spans(self, first: int, last: int) -> bool:
        """Whether a minority's reports of those windows are of its time. That goes by its own first
        window, since each report that joins it may move its start."""
        return self.totals.first_at - EARLY_WORD_S <= first and last <= self.ends_by

    def had_faded(self, by: int) -> bool:
        """Whether it was no longer steady before that window, and had lost much of its size."""
        lately = [s for at in range(by - WINDOW_S, by, STEP_S) for s in self.recent.get(at, ())]
        notices, peak = [s for s in lately if s.listed_as == "notice"], self.totals.forced_peak
        if not (notices and peak):
            return False
        last = [each for each in notices if each.end == notices[-1].end]
        full = min(peak.sighting.size.scale, max(each.size.scale for each in notices))
        return all(
            GRAVITY[each.kind] < GRAVITY["sustained"] and each.size.scale < FADED * full
            for each in last
        )

    def is_dying(self) -> bool:
        """Whatever it was before, it is a ringdown once a window's length has shown no more."""
        has_calmed = self.last - self.totals.steady_at >= WINDOW_S
        return has_calmed or GRAVITY[self.totals.kind()] <= GRAVITY["poorly_damped"]

    @property
    def place_hz(self) -> float | None:
        return None if self.is_split else self.frequency_hz

    def sized_at(self, end: int) -> Sighting | None:
        """The sighting that gives its size in that window. A fit reckons back to its span's start,
        so a swing that has died away under the areas' notice keeps its last notice's size."""
        now = max(self.recent.get(end, ()), key=present_size, default=None)
        if now is None or GRAVITY[now.kind] > GRAVITY["poorly_damped"]:
            return now
        for at in range(end, end - WINDOW_S, -STEP_S):
            if notices := [s for s in self.recent.get(at, ()) if s.listed_as == "notice"]:
                return min(now, max(notices, key=present_size), key=lambda s: s.size.scale)
        return now

    def is_rough_start_of(self, other: "Swing", end: int) -> bool:
        """A slow swing's first notices lie beside it. They then move over to where a fit has it."""
        is_young = self.last == end - STEP_S and end - self.start <= PLACED_S
        is_near = abs(self.frequency_hz - other.frequency_hz) <= 1 / WINDOW_S
        if not (is_young and is_near and self.start <= other.start):
            return False
        own = {(s.listed_as, s.kind) for said in self.recent.values() for s in said}
        noticed = {s.end for said in other.recent.values() for s in said if s.listed_as == "notice"}
        return own == {("notice", "oscillating")} and noticed == {end} and not other.is_split

    def has_met(self, other: "Swing") -> bool:
        """Whether the two began together, and it has come to where fits have the other. A window
        that fits both has told two modes apart."""
        if abs(self.start - other.start) > PLACED_S or not same_place(
            self.place_hz, other.place_hz
        ):
            return False
        if any(
            s.series != "window" or s.struck_at or s.is_withdrawn or s.settled.windows
            for s in (self, other)
        ):
            return False
        own, others = self._fits_hz(), other._fits_hz()
        if len(others) < max(1, len(own)) or not own.keys().isdisjoint(others):
            return False
        fitted_hz = median(others.values())  # notices can lead its own frequency between two modes
        return all(same_swing(hz, fitted_hz) for hz in own.values())

    def _fits_hz(self) -> dict[int, float]:
        said = (each for own in self.recent.values() for each in own)
        return {each.end: each.frequency_hz for each in said if each.listed_as != "notice"}

    def is_event(self) -> bool:
        if self.series == "ambient":  # each record already spans minutes
            return self.totals.windows > 1
        return self.was_listed or self.totals.is_event(self.confirmed)

    def as_event(self, has_ended: bool) -> Event:
        event = self.totals.as_event(self.id, self.start, self.confirmed)
        event.series, event.end = self.series, self.last if has_ended else None
        event.cut_short = has_ended and not (self.seen_gone or self.is_withdrawn)
        event.withdrawn = self.is_withdrawn
        return event

    def take(self, end: int, sightings: list[Sighting]) -> None:
        """Takes what the highest version of one window says of it, which may be nothing."""
        is_last_word = not self.settled.windows and self.recent.keys() == {end}
        if self.was_listed and is_last_word and not sightings:
            self.is_withdrawn = True
            return
        if self.is_withdrawn:
            self.is_withdrawn, self.recent, self.totals = False, {}, Totals()
        is_newest, before = all(end > known for known in self.recent), self.recent.get(end, [])
        self.recent[end] = sightings
        if is_newest:
            self.totals.add(sightings)
        else:
            self.recent = {at: said for at, said in sorted(self.recent.items()) if said}
            self._revise(before, sightings)
        if sightings and end > self.last + GAP_S[self.series]:
            self.unsure_after = self.unsure_after or self.last
        is_steady = any(GRAVITY[each.kind] >= GRAVITY["sustained"] for each in sightings)
        if is_steady and end > (self.unsure_after or end):
            self.unsure_after = None
        if sightings and end >= self.last:
            self.last, self.seen_gone, self.blind_s = end, False, 0
            # It moves only with all its sightings, so that liars cannot lead it from an honest one.
            hz = max(sightings, key=lambda s: (s.listed_as == "mode", s.size.scale)).frequency_hz
            hz = self.totals.tone_hz(end) or self._placed_hz(end) or hz
            if all(same_swing(hz, each.frequency_hz) for each in sightings):
                self.frequency_hz = hz

    def _revise(self, before: list[Sighting], after: list[Sighting]) -> None:
        """Liars can add to every unconfirmed swing in every version, so what they add must not
        cost a new count of all its windows."""
        if after == before:
            return
        if self.confirmed or any(each not in after for each in before):
            self.recount()
            return
        if before:
            self.totals.count(Tally.of(before), -1)
        (window := Totals()).add(after)
        self.totals.absorb(window)

    def recount(self) -> None:
        self.totals = deepcopy(self.settled)
        for said in self.recent.values():
            self.totals.add(said)

    def _placed_hz(self, end: int) -> float | None:
        """Where a fit has lately found it. Its notices stray for some seconds after a fault."""
        lately = (s for at in range(end, end - PLACED_S, -STEP_S) for s in self.recent.get(at, ()))
        fits = (s for s in lately if s.listed_as != "notice" and uncertainty(s)[1] < PLACING_PCT)
        return next((each.frequency_hz for each in fits), None)

    def settle(self, before: int) -> None:
        for end in [end for end in self.recent if end < before]:
            self.settled.add(said := self.recent.pop(end))
            self.tallies[end] = Tally.of(said)
            if end > (self.unsure_after or end):  # it has outlasted any ringdown
                self.unsure_after = None

    def place_hz_at(self, end: int) -> float | None:
        end = min(max(end, self.start), self.last)
        said = self.tallies.get(end) or next(iter(self.recent.get(end, ())), self)
        return None if self.is_split else said.frequency_hz

    def absorb(self, other: "Swing") -> None:
        """Takes in another part of itself."""
        self.was_listed |= other.was_listed
        self.is_withdrawn &= other.is_withdrawn
        for totals, added in ((self.settled, other.settled), (self.totals, other.totals)):
            totals.absorb(added)
        for end, tally in other.tallies.items():
            if known := self.tallies.get(end):
                both = known.joined(tally)
                for totals in (self.settled, self.totals):
                    for each, times in ((both, 1), (known, -1), (tally, -1)):
                        totals.count(each, times)
            self.tallies[end] = both if known else tally
        ends = sorted(self.recent.keys() | other.recent.keys())
        self.recent = {at: self.recent.get(at, []) + other.recent.get(at, []) for at in ends}
        if other.start < self.start:
            self.id, self.start = other.id, other.start
        if other.last > self.last:
            self.last, self.frequency_hz = other.last, other.frequency_hz
            self.seen_gone, self.blind_s = other.seen_gone, other.blind_s

    def disturbed_from(self, end: int, sightings: list[Sighting], disturbed_at: int) -> int | None:
        """The window from which it has been a new disturbance's swing. `disturbed_at` is the first
        window of the newest one that the records name."""
        if self.series == "ambient" or end <= self.last or not self.recent.get(self.last):
            return None
        if self._may_be_struck(disturbed_at) and disturbed_at < end:
            is_struck = self.is_dying() or self.had_faded(disturbed_at)
            return self.own_until(disturbed_at) + STEP_S if is_struck else None
        return end if self._has_jumped(end, sightings) else None

    def rang_out(self, end: int, disturbed_at: int) -> bool:
        """Whether that disturbance's ringdown died away before it could be told from this swing."""
        is_over = self.seen_gone and self.last < end == self.ends_by and not self.struck_at
        was_rung = is_over and self.own_until(disturbed_at) == disturbed_at
        is_struck = self._may_be_struck(disturbed_at) and disturbed_at < max(self.recent, default=0)
        return was_rung and is_struck

    def own_until(self, disturbed_at: int) -> int:
        """A mode that was unstable when the fault struck it answers for all that followed."""
        ends = range(disturbed_at - WINDOW_S // 2, disturbed_at, STEP_S)
        fits = (s for at in ends for s in self.recent.get(at, ()) if s.listed_as != "notice")
        if any(each.kind == "growing" for each in fits):
            return self.last
        return max([disturbed_at, *(each.end for each in self.totals.tones)])

    def _may_be_struck(self, disturbed_at: int) -> bool:
        is_own = self.confirmed and self.series == "window" and self.start < disturbed_at
        return is_own and self.totals.steady_at <= disturbed_at + OUTLASTS_S

    def named_from(self) -> int | None:
        """The first window to name its source, if it had been far larger before then."""
        if (source := self.totals.source) is None:
            return None
        first = min((n.end for n in self.totals.namings if n.areas == source.areas), default=0)
        peak = self.totals.told_peak().sighting
        is_smaller = self._largest(first, self.last) < FADED * peak.size.scale
        return first if is_smaller and peak.end < first and first in self.recent else None

    def present_source(self) -> Naming | None:
        """Nobody answers for a swing that a fault has doubled since its source was last named."""
        if (source := self.totals.source) is None or source.end not in self.recent:
            return source
        if self.disturbed_at < source.end:
            return source
        now = self.totals.as_tone() if self.totals.is_tone(self.last) else self.sized_at(self.last)
        size = now.size.scale if now else 0.0
        if self.last - self.disturbed_at >= WINDOW_S // 2:  # one that went on would be named again
            size = self._largest(source.end, self.last)
        return source if FADED * size <= self._largest(source.end, source.end) else None

    def _largest(self, first: int, last: int) -> float:
        said = (s for end, own in self.recent.items() if first <= end <= last for s in own)
        return max((each.size.scale for each in said), default=0.0)

    def _has_jumped(self, end: int, sightings: list[Sighting]) -> bool:
        peak, before = self.totals.peak, self.recent[self.last]
        if not (peak and self.is_dying()):
            return False
        then, now = (max(each.size.scale for each in said) for said in (before, sightings))
        if end - self.last > STEP_S and not self.totals.windows_standing_out:
            # A faint reading, perhaps of the ringdown before, is not the start of a loud swing.
            return FRESH_DISTURBANCE * peak.sighting.size.scale < now
        return FRESH_DISTURBANCE * then < min(peak.sighting.size.scale, now)

    def covers(self, frequency_hz: float, gravity: int) -> bool:
        """Whether it stands for an unconfirmed swing of that frequency and gravity."""
        return self.confirms(gravity) and same_swing(self.frequency_hz, frequency_hz)

    def confirms(self, gravity: int) -> bool:
        stands = self.confirmed and not self.is_withdrawn
        return stands and any(GRAVITY[kind] >= gravity for kind in self.totals.kinds)


class Tracker(Struct):
    """Takes records in ledger order. It can be saved with msgspec, and carries on from there."""

    swings: list[Swing] = []  # those that any record could still change
    ended: list[Swing] = []  # those that only a late revision could
    read: dict[
        int, tuple[int, bool]
    ] = {}  # each window's count of notices, and whether it is blind
    newest_end: dict[Series, int] = {}
    disturbed: tuple[int, int] = (0, 0)  # the first and last window of the newest disturbance
    spells: Spells = msgspec.field(default_factory=Spells)
    unrecorded: list[tuple[int, int]] = []  # the spans of long stops, and of lost records
    late_number: int = 10**6  # ends an earlier swing's id, as a final event may have the usual one
    # By the record added last: an id, that of the swing it now belongs to, and if that is confirmed
    renamed: list[tuple[str, str, bool]] = []

    def add(self, record: Record) -> list[Event]:
        """Returns the events that no later record can change."""
        series, end, self.renamed = record.series, record.window.end, []
        if series == "window" and end > self.newest_end.get(series, 0):
            self._pass_time(record)
        newest_end = self.newest_end[series] = max(end, self.newest_end.get(series, end))
        known_notices, _ = self.read.get(end, (0, False))
        if series == "window":
            self.read[end] = len(record.notices), is_blind(record)
            for told in self.spells.add(record, newest_end - REVISABLE_S, known_notices):
                self._add_earlier(told, record)
        if end < newest_end - REVISABLE_S:
            if series == "window" and end >= newest_end - KEPT_S:
                self._add_late(replace(record, modes=[], withheld=[]), known_notices)
            return self._settle()
        sightings = [each for each in sightings_in(record) if _is_followed(each, series)]
        self._follow(series, end, [each for each in sightings if each.confirmed], confirmed=True)
        own = [swing for swing in self.swings if swing.series == series and swing.lasts_at(end)]
        confirmed = [swing for swing in own if swing.confirmed]
        doubted = [
            each
            for each in sightings
            if not each.confirmed
            and not any(s.covers(each.frequency_hz, GRAVITY[each.kind]) for s in confirmed)
        ]
        self._follow(series, end, doubted, confirmed=False)
        self._join_early_reports(confirmed, end)
        self._join_converged(confirmed, end)
        for swing in own if not is_blind(record) else ():
            swing.seen_gone |= end > swing.last
        if series == "window" and end < newest_end:
            self._join_parts(end)
        if series == "window" and end < newest_end - GAP_S[series]:
            self._join_late_confirmations(end)
        return self._settle()

    def live(self) -> list[Swing]:
        lasting = (s for s in self.swings if s.lasts_at(self._now(s.series)) and not s.is_withdrawn)
        return [
            each for each in lasting if self._now(each.series) <= each.last + GAP_S[each.series]
        ]

    def swing_of(self, sighting: Sighting) -> Swing | None:
        """The sighting must be in a record that has been added."""
        return next((s for s in self.swings if sighting in s.recent.get(sighting.end, ())), None)

    def unsettled(self, no_more_records: bool = False) -> list[Event]:
        """All the events that `add` has not returned, as they stand."""
        going_on = [swing for swing in self.live() if not (no_more_records and swing.seen_gone)]
        return [swing.as_event(swing not in going_on) for swing in self._kept() if swing.is_event()]

    def is_final_until(self, time_s: float) -> bool:
        is_settled = time_s < self._now("window") - KEPT_S
        return is_settled and all(swing.start > time_s for swing in self._kept())

    def _kept(self) -> list[Swing]:
        return self.ended + self.swings

    def _lasting_at(self, end: int) -> list[Swing]:
        return [swing for swing in self._kept() if swing.series == "window" and swing.lasts_at(end)]

    def _drop(self, parts: set[Swing]) -> None:
        self.swings = [swing for swing in self.swings if swing not in parts]
        self.ended = [swing for swing in self.ended if swing not in parts]

    @contextmanager
    def _renaming(self, swing: Swing, *parts: Swing) -> Iterator[None]:
        """Notes the ids that are given up as the swing gets an earlier start, or those parts."""
        before = [each.id for each in (swing, *parts)]
        yield
        self.renamed += [(old, swing.id, swing.confirmed) for old in before if old != swing.id]

    def _add_late(self, record: Record, known_notices: int) -> None:
        """Its new notices are added to the totals. To keep 11 minutes of sightings, and count them
        all again for each revision, would let liars hold the gateways up."""
        end = record.window.end
        hosts = {swing: swing.place_hz_at(end) for swing in self._lasting_at(end)}
        news = (s for s in sightings_in(record)[known_notices:] if _is_followed(s, "window"))
        after = (self.read.get(at) for at in range(end + STEP_S, end + WINDOW_S + 1, STEP_S))
        seen_gone = any(not is_blind for _, is_blind in filter(None, after))
        taken = {swing.id for swing in self._kept()}
        for each in sorted(news, key=lambda each: not each.confirmed):
            hz = each.place_hz
            near = [swing for swing, own_hz in hosts.items() if same_place(own_hz, hz)]
            if not each.confirmed and any(s.confirms(GRAVITY[each.kind]) for s in near):
                continue
            part = _begun("window", end, each, taken)
            part.take(end, [each])
            part.settle(before=end + STEP_S)
            part.seen_gone = seen_gone
            own = (swing for swing in near if swing.confirmed == each.confirmed)
            if host := min(own, key=partial(_distance, sighting=each), default=None):
                host.settle(before=self._now("window") - REVISABLE_S)
                with self._renaming(host):
                    host.absorb(part)
                if host.ends_by >= self._now("window") - REVISABLE_S and host in self.ended:
                    self.ended.remove(host)
                    self.swings.append(host)
            else:
                hosts[part] = hz
                self.swings.append(part)
            taken.add(part.id)
        self._join_parts(end)
        self._join_late_confirmations(end)

    def _add_earlier(self, told: Told, record: Record) -> None:
        """It joins the swings of its time that are still kept, or else is one of its own."""
        first, last, notice = told
        then = replace(record, window=Window(first - WINDOW_S, first), notices=[notice])
        if not _is_followed(seen := sightings_in(then)[-1], "window"):
            return
        near = (s for s in self._kept() if s.start - WINDOW_S <= last and first <= s.ends_by)
        hosts = [s for s in near if same_place(s.place_hz_at(first), seen.place_hz)]
        hosts = [swing for swing in hosts if swing.series == "window"]
        if seen.kind == "oscillating" and any(swing.confirmed for swing in hosts):
            return  # its span may hold several ringdowns, which must stay apart
        for sure in (s for s in hosts if not seen.confirmed and s.confirms(GRAVITY[seen.kind])):
            if sure.spans(first, last):  # one more witness
                for peak in filter(None, (sure.settled.peak, sure.totals.peak)):
                    peak.loudest = largest([peak.loudest, seen.loudest])
                return
        part, self.late_number = _begun("window", first, seen, set()), self.late_number + 1
        part.take(first, [seen])
        part.settle(before=first + STEP_S)
        for totals in (part.settled, part.totals):
            totals.count(Tally.of([seen]), (last - first) // STEP_S)
        part.id, part.last, part.seen_gone = f"{first}-{self.late_number}", last, True
        if own := [swing for swing in hosts if swing.confirmed == seen.confirmed]:
            host = max(own, key=lambda swing: swing.last)
            with self._renaming(host, *(parts := [swing for swing in own if swing is not host])):
                for each in (*parts, part):
                    host.absorb(each)
            self._drop(set(parts))
        else:
            self.swings.append(host := part)
        host.told_at = self._now("window")
        for early in (swing for swing in hosts if seen.confirmed and not swing.confirmed):
            self._join_late_confirmations(max(first, early.start))

    def _join_parts(self, end: int) -> None:
        """Revisions come in any order, and so can begin one swing twice."""
        around = sorted(self._lasting_at(end), key=lambda swing: swing.start)
        starting = [swing for swing in around if swing.start > end]
        parts: set[Swing] = set()
        for earlier in (s for s in around if s.last == end and s.struck_at is None):
            alike = (s for s in starting if s.confirmed == earlier.confirmed)
            joining = (s for s in alike if same_place(s.place_hz_at(end), earlier.place_hz))
            if later := next(joining, None):
                with self._renaming(later, earlier):
                    later.absorb(earlier)
                parts.add(earlier)
        self._drop(parts)

    def _join_converged(self, confirmed: list[Swing], end: int) -> None:
        """Rough readings after a fault can begin one swing twice, to either side of it."""
        steady = (
            s for s in confirmed if s.series == "window" and s.last == end and not s.is_dying()
        )
        for one, other in pairwise(sorted(steady, key=_order)):
            if same_place(one.place_hz, other.place_hz):
                with self._renaming(other, one):
                    other.absorb(one)
                self._drop({one})
        for rough, other in permutations((s for s in confirmed if s in self.swings), 2):
            is_one = rough.is_rough_start_of(other, end) or rough.has_met(other)
            if is_one and rough in self.swings and other in self.swings:
                with self._renaming(other, rough):
                    other.absorb(rough)
                other.recount()  # a window that named both counts once
                self._drop({rough})

    def _join_late_confirmations(self, end: int) -> None:
        """A revision can confirm a swing that a few areas had reported."""
        around = sorted(self._lasting_at(end), key=lambda swing: swing.start)
        parts: set[Swing] = set()
        for sure in (swing for swing in around if swing.confirmed):
            for early in (swing for swing in around if not swing.confirmed and swing not in parts):
                is_within = sure.spans(early.start, early.last)
                is_there = same_place(sure.place_hz_at(end), early.place_hz)
                if (
                    is_within
                    and is_there
                    and sure.confirms(max(map(GRAVITY.__getitem__, early.totals.kinds)))
                ):
                    parts.add(early)
                    with self._renaming(sure, early):
                        if early.start <= sure.start:
                            sure.id, sure.start = early.id, early.start
        self._drop(parts)

    def _now(self, series: Series) -> int:
        """The ambient series may stop while windows go on."""
        return max(self.newest_end.get(series, 0), self.newest_end.get("window", 0))

    def _pass_time(self, record: Record) -> None:
        end, (first, last) = record.window.end, self.disturbed
        if record.reason == "disturbance_in_progress":
            self.disturbed = first if end - last <= WINDOW_S // 2 else end, end
            for swing in self.swings:
                swing.disturbed_at = end
        if from_s := record.gap_after or record.missed_from:
            self.unrecorded.append((from_s, end))
        passed_s = end - self.newest_end.get("window", end)
        if (blind_s := passed_s - (0 if is_blind(record) else STEP_S)) > 0:
            for swing in self.swings:
                is_steady = swing.confirmed and swing.series == "window" and not swing.is_dying()
                if is_steady and swing.lasts_at(end - passed_s):
                    swing.blind_s = min(swing.blind_s + blind_s, LONGEST_BLIND_S)

    def _follow(self, series: Series, end: int, sightings: list[Sighting], confirmed: bool) -> None:
        own = [s for s in self.swings if (s.series, s.confirmed) == (series, confirmed)]
        seen: dict[Swing, list[Sighting]] = {swing: [] for swing in own if end in swing.recent}
        own = sorted((swing for swing in own if swing.lasts_at(end)), key=_order)
        for each in sightings:
            if (swing := _nearest(own, each)) is None:
                insort(own, swing := self._begin(series, end, each), key=_order)
            seen.setdefault(swing, []).append(each)
        for swing in (s for s in own if s not in seen and s.rang_out(end, self.disturbed[0])):
            self._part_at_fault(swing, self.disturbed[0] + STEP_S, {})
        for swing, said in seen.items():
            if said and (first := swing.disturbed_from(end, said, self.disturbed[0])):
                self._part_at_fault(swing, first, {end: said}).took_over_at = end
                continue
            if confirmed and end in swing.recent:
                swing.was_listed = swing.is_event()
            is_unnamed = confirmed and end > swing.last and swing.totals.source is None
            swing.take(end, said)
            if is_unnamed and series == "window" and (first := swing.named_from()):
                self._part(swing, first, {})
            if said and end < swing.start:  # the newest windows are revised first
                with self._renaming(swing):
                    swing.id, swing.start = _new_id(end, said[0], {s.id for s in self._kept()}), end
        self.swings = [swing for swing in self.swings if swing.totals.windows]

    def _begin(self, series: Series, end: int, sighting: Sighting) -> Swing:
        self.swings.append(_begun(series, end, sighting, {swing.id for swing in self.swings}))
        return self.swings[-1]

    def _join_early_reports(self, confirmed: list[Swing], end: int) -> None:
        """A few areas may report a swing before it is confirmed. Its event then starts with their
        first report, and has the confirmed figures."""
        current = [swing for swing in confirmed if swing.series == "window" and swing.last == end]
        for early in [s for s in self.swings if not s.confirmed and s.lasts_at(end)]:
            gravity = max(GRAVITY[kind] for kind in early.totals.kinds)
            later = next(
                (each for each in current if each.covers(early.frequency_hz, gravity)), None
            )
            if later is not None and end - early.start <= EARLY_WORD_S:
                self.swings.remove(early)
                with self._renaming(later, early):
                    if early.start < later.start:
                        later.id, later.start = early.id, early.start

    def _part(self, swing: Swing, first: int, news: dict[int, list[Sighting]]) -> Swing:
        """Its windows from `first` on have proved to be another swing's."""
        since = {end: said for end, said in swing.recent.items() if end >= first and said} | news
        other = self._begin(swing.series, start := min(since), since[start][0])
        for end, said in since.items():
            other.take(end, said)
        swing.recent = {end: said for end, said in swing.recent.items() if end < first}
        swing.recount()
        swing.last = max([*swing.recent, *swing.tallies], default=min(swing.last, first - STEP_S))
        swing.struck_at, swing.seen_gone = start, True
        return other

    def _part_at_fault(self, swing: Swing, first: int, news: dict[int, list[Sighting]]) -> Swing:
        rung = {end: [*map(_as_rung, own)] for end, own in swing.recent.items() if end >= first}
        return self._part(swing, first, rung | news)

    def _part_at_outage(self, swing: Swing, last: int) -> None:
        """A tone takes some windows to be known as one again. What has died away by then, as a
        ringdown does, was another swing."""
        if any(said for end, said in swing.recent.items() if end > last):
            seen_gone = swing.seen_gone
            self._part(swing, last + STEP_S, {}).seen_gone = seen_gone
        swing.last, swing.blind_s, swing.seen_gone, swing.unsure_after = last, 0, False, None

    def _settle(self) -> list[Event]:
        for swing in list(self.swings):
            if swing.unsure_after and swing.ends_by < self._now(swing.series):
                self._part_at_outage(swing, swing.unsure_after)
        newest_end, ended = self._now("window"), set()
        for swing in self.swings:
            revisable_from = self._now(swing.series) - REVISABLE_S
            swing.settle(before=min(revisable_from, swing.last))
            while swing.tallies and (end := next(iter(swing.tallies))) < newest_end - KEPT_S:
                del swing.tallies[end]
            if swing.ends_by < revisable_from:
                ended.add(swing)
        self.ended += [swing for swing in self.swings if swing in ended]
        self.swings = [swing for swing in self.swings if swing not in ended]
        self.read = {end: each for end, each in self.read.items() if end >= newest_end - KEPT_S}
        final = [s for s in self.ended if s.series != "window" or s.ends_by < newest_end - KEPT_S]
        final = [s for s in final if not s.told_at or s.told_at < newest_end - KEPT_S]
        self._drop(set(final))
        return [swing.as_event(has_ended=True) for swing in final if swing.is_event()]


def _new_id(start: int, sighting: Sighting, taken: set[str]) -> str:
    millihertz = round(1000 * sighting.frequency_hz)
    while f"{start}-{millihertz}" in taken:
        millihertz += 1
    return f"{start}-{millihertz}"


def _begun(series: Series, end: int, sighting: Sighting, taken: set[str]) -> Swing:
    return Swing(
        id=_new_id(end, sighting, taken),
        series=series,
        confirmed=sighting.confirmed,
        is_split=sighting.kind == "split",
        start=end,
        last=end,
        frequency_hz=sighting.frequency_hz,
    )


def _as_rung(seen: Sighting) -> Sighting:
    """For some seconds after a fault, notices take its ringdown for the steady swing before it."""
    kind = "oscillating" if GRAVITY[seen.kind] >= GRAVITY["sustained"] else seen.kind
    return replace(seen, kind=kind, source_areas=[], source=None)


def _distance(swing: Swing, sighting: Sighting) -> tuple[bool, float]:
    hz = swing.place_hz_at(sighting.end) or 0.0
    return swing.start > sighting.end, abs(hz - sighting.frequency_hz)


def _order(each: Swing | Sighting) -> float:
    return -1.0 if (hz := each.place_hz) is None else hz


def _nearest(swings: list[Swing], sighting: Sighting) -> Swing | None:
    """`swings` are in the order of `_order`, as liars can send hundreds of sightings."""
    hz, at = sighting.frequency_hz, bisect_left(swings, _order(sighting), key=_order)
    near = (s for s in swings[max(0, at - 2) : at + 2] if same_place(s.place_hz, sighting.place_hz))

    def distance(swing: Swing) -> tuple[bool, bool, float]:
        is_its_tone = sighting.listed_as == "notice" and swing.totals.tone_hz(sighting.end)
        return swing.start > sighting.end, not is_its_tone, abs(swing.frequency_hz - hz)

    return min(near, key=distance, default=None)


def _is_followed(sighting: Sighting, series: Series) -> bool:
    """Healthy ambient modes are no news, nor is a minority's swing of which nothing is known."""
    is_known = sighting.confirmed or sighting.damping_range_pct is not None
    return sighting.kind != "oscillating" or (series == "window" and is_known)


def find_events(records: Iterable[Record]) -> list[Event]:
    """Lists them in order of their starts. One that the last record still names has no end."""
    tracker = Tracker()
    events = [event for record in records for event in tracker.add(record)]
    return sorted(events + tracker.unsettled(no_more_records=True), key=in_order)


def in_order(event: Event) -> tuple[int, str]:
    return event.start, event.id
