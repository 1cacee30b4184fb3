"""One swing that the tracker follows: its windows so far, and when it becomes another."""

from copy import deepcopy
from statistics import median

import msgspec
from msgspec import Struct

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.events.event import (
    LEVEL_FACTOR,
    WINDOWS_TO_COUNT,
    Event,
    Naming,
    Tally,
    Totals,
    present_size,
    uncertainty,
)
from swingwatch.events.sightings import GRAVITY, Sighting, same_place
from swingwatch.record import Series
from swingwatch.signals.swing import same_swing

GAP_S: dict[Series, int] = {"window": WINDOW_S, "ambient": 180}  # unseen for longer, it has ended
EARLY_WORD_S = 60  # how long before its confirmation a minority may have seen a swing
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
    was_listed: bool = False  # as a confirmed event, before a revision or a parting
    is_withdrawn: bool = False  # from its last window too, whose sightings it keeps to be told by
    seen_gone: bool = False  # a window that saw the grid has not named it
    blind_s: int = 0  # since its last window, in which it may have gone on unseen
    unsure_after: int | None = None  # its last window before an outage, until it is steady again
    told_at: int = 0  # when an earlier swing last added to it
    was_final: bool = False  # it has been stored, so it keeps its start, which its id gives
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
        """A mode that was unstable when the fault struck it answers for all that followed. One that
        only notices had found growing keeps enough of those windows to be told so."""
        ends = range(disturbed_at - WINDOW_S // 2, disturbed_at, STEP_S)
        growing = [s for said in self.recent.values() for s in said if s.kind == "growing"]
        before = [each for each in growing if each.end in ends]
        if any(each.listed_as != "notice" for each in before):
            return self.last
        needed = sorted({each.end for each in growing})[:WINDOWS_TO_COUNT] if before else []
        return max([disturbed_at, *needed, *(each.end for each in self.totals.tones)])

    def has_warned(self) -> bool:
        """Whether enough of its windows call it worse than a ringdown, however faint it is."""
        has_lasted = self.totals.windows >= WINDOWS_TO_COUNT
        return has_lasted and GRAVITY[self.totals.kind()] > GRAVITY["ringdown"]

    def _may_be_struck(self, disturbed_at: int) -> bool:
        is_own = self.confirmed and self.series == "window" and self.start < disturbed_at
        has_outlasted = self.totals.steady_at > disturbed_at + OUTLASTS_S
        return is_own and not has_outlasted and not self._is_untouched(disturbed_at)

    def _is_untouched(self, disturbed_at: int) -> bool:
        """Whether it stayed steady after the fault, and no larger than it was."""
        before = self._largest(disturbed_at - WINDOW_S, disturbed_at)
        has_grown = self._largest(disturbed_at, self.last) > LEVEL_FACTOR * before
        return self.totals.steady_at > disturbed_at + WINDOW_S // 2 and not has_grown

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
        # A warning with odds leaves out the fault's ringdown.
        own = (s for s in self.recent.get(self.last, ()) if s.kind == "sustained" and s.log_odds)
        now = max(own, key=present_size, default=now)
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
