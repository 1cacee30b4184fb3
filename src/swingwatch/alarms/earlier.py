"""What a late report calls for. Each of its windows is weighed as it would have been on time."""

from bisect import insort
from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from heapq import nsmallest
from itertools import islice
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.alarms import findings, rules
from swingwatch.alarms.findings import RINGS_ON_S, Claims, Finding, lasting_level
from swingwatch.alarms.rules import HOLD_S, NONE, Level
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events.earlier import KEPT_WINDOWS, Confirmed, EarlierSwings, OwnWord
from swingwatch.events.old_reports import Reported
from swingwatch.events.sightings import (
    DISPUTED_FACTOR,
    GRAVITY,
    harmonic_order,
    same_place,
    sightings_in,
)
from swingwatch.events.size import Size
from swingwatch.record import Claim, Notice, Record, Window
from swingwatch.signals.swing import same_swing

MOST_WEIGHED = 15  # of an entry's own windows. Only one that has a peak for all of them has more
MOST_BESIDE = 20  # windows of that swing from its area's other entries, the nearest
SLOWER_SHARE = 0.6  # of a harmonic's frequency, which its swing stays under


class Judged(NamedTuple):
    """What the confirmed notices of each window have in fact called for, on time or late.
    A finding's `holds` is the level that it reached with its neighbours, when it was weighed."""

    by_end: Mapping[int, list[Finding]]

    def adding(self, found: Iterable[Finding]) -> "Judged":
        """Nothing is taken back, so no later report can lower what a window has called for."""
        if not (new := [each for each in found if each.raises]):
            return self
        by_end = dict(self.by_end)
        for each in new:
            known = by_end.get(each.end, [])
            if not any(_outweighs(own, each) for own in known):
                seen = replace(each.sighting, areas=[], area_scales={})  # there can be a thousand
                brief = Finding(seen, each.kind, each.raises, each.holds, each.windows)
                by_end[each.end] = [*(own for own in known if not _outweighs(each, own)), brief]
        while len(by_end) > KEPT_WINDOWS:
            del by_end[next(iter(by_end))]
        return Judged(by_end)

    def around(self, found: Finding) -> list[Finding]:
        hz, ends = found.sighting.frequency_hz, _around(found.end, HOLD_S)
        near = (each for end in ends for each in self.by_end.get(end, ()))
        return [each for each in near if same_swing(each.sighting.frequency_hz, hz)]

    def news_in(self, lasted: Finding) -> Finding | None:
        """A swing that has had that level already, at about that size, raises no alarm again, and
        only a further window holds one up. Liars could otherwise do either for ever."""
        told_ends = {
            own.end
            for own in self.around(lasted)
            if own.holds >= lasted.holds
            and GRAVITY[own.sighting.kind] >= GRAVITY[lasted.sighting.kind]
            and lasted.size.scale <= DISPUTED_FACTOR * own.size.scale
        }
        raises = NONE if told_ends else lasted.holds
        return None if lasted.end in told_ends else lasted._replace(raises=raises)


def earlier_findings(
    swings: EarlierSwings, record: Record, settings: GatewaySettings, before: Judged
) -> tuple[list[Finding], Judged]:
    """One for each swing that the record has news of: that of its largest window, at the level that
    its windows reach. Returns what has been judged with them, too."""
    weigher = _Weigher(swings, record, settings)
    found = [each for window in swings.confirmed for each in weigher.confirmed(window)]
    now = before.adding(each._replace(holds=NONE) for each in found)
    lasted = [with_level_reached(each, now.around(each)) for each in found]
    news = [*filter(None, map(before.news_in, lasted))]
    own = filter(None, map(weigher.own_word, swings.own_words))
    return [*_leads(news), *own], now.adding(lasted)


def with_level_reached(found: Finding, around: Iterable[Finding]) -> Finding:
    """As `Judged` keeps it."""
    return found._replace(holds=min(lasting_level(around, found.end, HOLD_S), found.raises))


def _leads(found: list[Finding]) -> list[Finding]:
    """The most urgent window of each swing."""
    leads: list[Finding] = []
    for each in sorted(
        found, key=lambda own: (own.raises, own.holds, own.size.scale), reverse=True
    ):
        alike = (own for own in leads if own.earlier_ends == each.earlier_ends)
        if not any(same_place(own.hz, each.hz) for own in alike):
            leads.append(each)
    return leads


class _Weigher:
    """Weighs old windows for one record."""

    def __init__(self, swings: EarlierSwings, record: Record, settings: GatewaySettings) -> None:
        self._swings, self._record, self._settings = swings, record, settings
        self._claims, self._alone = Claims(None, settings), cache(self._weigh_alone)
        self._warnings = cache(self._loudest_first)

    def confirmed(self, window: Confirmed) -> Iterator[Finding]:
        """A warning rests on those of its witnesses for which it is no harmonic."""
        then = self._then(window.end, window.notices)
        claims, rest = Claims(then, self._settings), (then.hostile_budget, self._settings)
        for seen, notice in zip(sightings_in(then), window.notices, strict=True):
            is_warning = seen.kind != "oscillating" and rules.is_possible(seen.frequency_hz)
            if not (seen.confirmed and is_warning):
                continue
            found = findings.of_notice(seen, claims.witnesses_of(seen), *rest)
            if found and found.raises:
                level = Level(max(found.raises - 1, Level.ADVISORY))  # that of one area's word
                witnesses = (self._witness(c, seen.end, level) for c in claims.witnesses_of(seen))
                found = findings.of_notice(seen, filter(None, witnesses), *rest)
            if found and found.raises:
                spell = self._swings.spell_of(notice, seen.end)
                span = spell.first_end, spell.last_end
                yield found._replace(earlier_ends=span, by_peaks=window.has_peaks)

    def own_word(self, word: OwnWord) -> Finding | None:
        """Its area's windows of other kinds and entries count towards an alarm too."""
        whole, swings = word
        if whole.kind == "oscillating":
            return None
        own = list(islice(((end, s) for s in swings for end in s.ends()), MOST_WEIGHED))
        ends = {end for end, _ in own}
        weighed = (self._own(*each) for each in (*own, *self._beside(word, ends)))
        if not (found := [each for each in weighed if each and each.raises]):
            return None
        level = max(lasting_level(found, end, WINDOW_S) for end in ends)
        loudest = max(found, key=lambda each: (each.raises >= level, each.size.scale))
        span = whole.first_end, whole.last_end
        return loudest._replace(raises=level, holds=level, earlier_ends=span)

    def _beside(self, word: OwnWord, ends: set[int]) -> list[tuple[int, Reported]]:
        near = {at for end in ends for at in _around(end, WINDOW_S)} - ends
        known = self._loudest(word.whole.area, word.whole.frequency_hz, sorted(near))
        return nsmallest(MOST_BESIDE, known, lambda each: min(abs(each[0] - e) for e in ends))

    def _loudest(self, area: int, hz: float, ends: Iterable[int]) -> Iterator[tuple[int, Reported]]:
        """Its warning of that swing, in each of these windows that has one."""
        for end in ends:
            for each in self._warnings(area, end):
                if same_swing(each.claim.frequency_hz, hz):
                    yield end, each
                    break

    def _loudest_first(self, area: int, end: int) -> list[Reported]:
        own = (each for each in self._swings.reports[area].at(end) if each.kind != "oscillating")
        return sorted(own, key=attrgetter("scale"), reverse=True)

    def _then(self, end: int, notices: list[Notice]) -> Record:
        window = Window(end - WINDOW_S, end)
        return replace(self._record, window=window, modes=[], withheld=[], notices=notices)

    def _weigh_alone(self, end: int, swing: Reported) -> Finding | None:
        if not rules.is_possible(swing.claim.frequency_hz):
            return None
        claims = self._claims.in_other(self._then(end, [swing.as_notice()]))
        return next(iter(claims.of(swing.claim.area)), None)

    def _own(self, end: int, swing: Reported) -> Finding | None:
        found = self._alone(end, swing)
        return found if found and self._witness(swing.claim, end, found.raises) else None

    def _witness(self, claim: Claim, end: int, level: Level) -> Claim | None:
        """None if it is a harmonic of its area's largest slower swing, and that has lasted for an
        alarm of this level. If it only may be one, it loses its odds, and waits for its windows."""
        below_hz = SLOWER_SHARE * claim.frequency_hz
        for at in range(end, end - RINGS_ON_S, -STEP_S):
            slower = (s for s in self._warnings(claim.area, at) if s.claim.frequency_hz < below_hz)
            swing = next(slower, None)
            under = self._alone(at, swing) if swing else None
            if under and harmonic_order(claim.frequency_hz, Size.of(claim), under.sighting):
                is_harmonic = under.raises >= level and self._has_lasted(under, claim, level)
                return None if is_harmonic else replace(claim, log_odds=None)
        return claim

    def _has_lasted(self, under: Finding, harmonic: Claim, level: Level) -> bool:
        """Of the span in which it was largest, only the least window that it needs is weighed."""
        hz = under.sighting.frequency_hz
        known = list(self._loudest(under.area, hz, _around(under.end, WINDOW_S)))
        readings = [(each.claim.frequency_hz, each.kind) for _, each in known]
        if not findings.keeps_step(harmonic.frequency_hz, hz, readings):
            return False
        ends_so_far: list[int] = []
        for at, swing in sorted(known, key=lambda each: -each[1].scale):
            insort(ends_so_far, at)
            spans = zip(ends_so_far, ends_so_far[under.windows - 1 :], strict=False)
            if any(last - first < WINDOW_S for first, last in spans):
                least = self._alone(at, swing)
                return least is not None and least.raises >= level
        return False


def _around(end: int, within_s: int) -> range:
    return range(end - within_s + STEP_S, end + within_s, STEP_S)


def _outweighs(one: Finding, other: Finding) -> bool:
    is_as_urgent = one.raises >= other.raises and one.windows <= other.windows
    is_as_urgent &= one.holds >= other.holds
    is_as_grave = GRAVITY[one.sighting.kind] >= GRAVITY[other.sighting.kind]
    is_there = same_swing(one.sighting.frequency_hz, other.sighting.frequency_hz)
    return is_there and is_as_urgent and is_as_grave and one.size.scale >= other.size.scale
