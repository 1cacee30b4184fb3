"""Follows each swing from record to record. The same records in the same order give the same
swings anywhere, so events, alarms, reports and `analyze` all tell of the same ones.

Confirmed and unconfirmed sightings never share a swing, so liars cannot rename, enlarge or prolong
a confirmed one."""

from bisect import bisect_left, insort
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import pairwise, permutations
from operator import attrgetter

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.arrays import HEARD_FOR_S, STEP_S, WINDOW_S
from swingwatch.events.earlier import EarlierSwings, Told
from swingwatch.events.event import Event, Tally
from swingwatch.events.followed import EARLY_WORD_S, GAP_S, Swing
from swingwatch.events.sightings import GRAVITY, Sighting, is_blind, same_place, sightings_in
from swingwatch.events.size import largest
from swingwatch.record import Record, Series, Window

TRACKER_VERSION = 12  # raise it when the same records would give other events
REVISABLE_S = 90  # a later revision, as of an area that was long cut off, can only add notices
KEPT_S = HEARD_FOR_S + 30  # after which no record of a window can come
LONGEST_BLIND_S = 600  # a steady swing that is there before and after an outage this long is one
FINAL_KEPT = 20
UNCONFIRMED_TOLD_KEPT = (
    500  # earlier swings, for further entries to join. Liars can begin 10 a second
)


class Tracker(Struct):
    """Takes records in ledger order. It can be saved with msgspec, and carries on from there."""

    swings: list[Swing] = []  # those that any record could still change
    ended: list[Swing] = []  # those that only a late revision could
    final: list[Swing] = []  # the last confirmed events, which an earlier swing can still join
    read: dict[
        int, tuple[int, bool]
    ] = {}  # each window's count of notices, and whether it is blind
    newest_end: dict[Series, int] = {}
    disturbed: tuple[int, int] = (0, 0)  # the first and last window of the newest disturbance
    earlier: EarlierSwings = msgspec.field(default_factory=EarlierSwings)
    unrecorded: list[tuple[int, int]] = []  # the spans of long stops, and of lost records
    late_number: int = 10**6  # ends an earlier swing's id, as a final event may have the usual one
    # By the record added last: an id, that of the swing it now belongs to, and if that is confirmed
    renamed: list[tuple[str, str, bool]] = []

    def add(self, record: Record) -> list[Event]:
        """Returns the events that no revision can change. One comes again if an earlier swing
        adds to it."""
        series, end, self.renamed = record.series, record.window.end, []
        if series == "window" and end > self.newest_end.get(series, 0):
            self._pass_time(record)
        newest_end = self.newest_end[series] = max(end, self.newest_end.get(series, end))
        known_notices, _ = self.read.get(end, (0, False))
        if series == "window":
            self.read[end] = len(record.notices), is_blind(record)
            for told in self.earlier.add(record, newest_end - REVISABLE_S, known_notices):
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
        first, last, notice, ends = told
        then = replace(record, window=Window(first - WINDOW_S, first), notices=[notice])
        if not _is_followed(seen := sightings_in(then)[-1], "window"):
            return
        hosts = [each for each in self._kept() if _is_host(each, seen, last)]
        if not any(swing.confirmed for swing in hosts) and (old := self._reopened(seen, last)):
            hosts.append(old)
        if seen.confirmed:
            first = max([first, *(swing.start for swing in hosts if swing.was_final)])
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
        part.tallies = dict.fromkeys(
            ends, Tally.of([seen])
        )  # so one that is told again counts once
        for totals in (part.settled, part.totals):
            totals.count(Tally.of([seen]), len(part.tallies) - 1)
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

    def _reopened(self, seen: Sighting, last: int) -> Swing | None:
        """The final event that an earlier swing is part of, which would else get a second."""
        for swing in (each for each in self.final if _is_host(each, seen, last)):
            is_part = seen.confirmed or swing.confirms(GRAVITY[seen.kind])
            if is_part and swing.spans(seen.end, min(last, swing.last) if seen.confirmed else last):
                self.final.remove(swing)
                self.ended.append(swing)
                swing.told_at, swing.was_final = self._now("window"), True
                return swing
        return None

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
                        if early.start <= sure.start and not sure.was_final:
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
        was_event = swing.confirmed and swing.is_event()
        other = self._part(swing, first, rung | news)
        swing.was_listed |= was_event and swing.has_warned()  # the fault hid the rest of it
        return other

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
        told = [s for s in final if s.told_at and s.told_at >= newest_end - KEPT_S]
        doubted = sorted((s for s in told if not s.confirmed), key=attrgetter("told_at"))
        still_open = set(told).difference(doubted[:-UNCONFIRMED_TOLD_KEPT])
        final = [swing for swing in final if swing not in still_open]
        self._drop(set(final))
        sure = [s for s in final if s.series == "window" and s.confirmed and s.is_event()]
        self.final = [*self.final, *sure][-FINAL_KEPT:]
        return [swing.as_event(has_ended=True) for swing in final if swing.is_event()]


def _is_host(swing: Swing, seen: Sighting, last: int) -> bool:
    """For an earlier swing, from that sighting's window to the `last`."""
    is_near = swing.start - WINDOW_S <= last and seen.end <= swing.ends_by
    is_there = is_near and same_place(swing.place_hz_at(seen.end), seen.place_hz)
    return is_there and swing.series == "window"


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
    events = {event.id: event for record in records for event in tracker.add(record)}
    events |= {event.id: event for event in tracker.unsettled(no_more_records=True)}
    return sorted(events.values(), key=in_order)


def in_order(event: Event) -> tuple[int, str]:
    return event.start, event.id
