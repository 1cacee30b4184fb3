"""Turns the entries of `earlier_swings` into the notices that their windows would have had."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import cache, partial
from itertools import islice, product
from operator import itemgetter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import astuple, replace

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.events.sightings import GRAVITY, STANDS_OUT, claims_in
from swingwatch.events.size import Size, largest
from swingwatch.record import Claim, EarlierSwing, LateWindow, Notice, NoticeKind, Record
from swingwatch.signals.swing import FAST_ABOVE_HZ, FAST_STANDS_OUT, same_swing

# The newest are kept. Each area has its own room, so liars push out nothing of an honest one.
SPELLS_OF_AN_AREA, WINDOWS_OF_AN_AREA = 40, 450
LISTINGS_OF_AN_AREA = 100  # of warnings, and as many of other swings
LONGEST_S = 24 * 3600  # a longer event would slow every search of the index
AROUND_S = 30  # the judge weighs a window together with those that are this near
MOST_WEIGHED = 45  # windows, for one entry
CLEAR_MHZ = 5.0  # an entry with no windows has no ambient level, and stands out from this size
SLOWER_SHARE = 0.6  # of a harmonic's frequency, which its swing stays under

_SHARED_FIELDS = [name for name in Claim.__struct_fields__ if name in Notice.__struct_fields__]
Dated = list[tuple[int, Notice]]  # each with its window's end


class Spell(Struct, eq=False):
    """One area's swing of one kind, with no gap that is longer than a window."""

    whole: EarlierSwing  # its span and its peak
    windows: dict[int, LateWindow]  # by their ends
    is_rough: bool = False  # a long entry with no windows gave it, so its peak stands for them
    has_peaks: bool = False  # some of its windows have only the peak of an entry with no windows
    # The scale at which some of them have been confirmed so far, as each kind.
    confirmed: dict[int, dict[NoticeKind, float]] = {}

    def at(self, end: int) -> LateWindow | None:
        is_within = self.is_rough and self.whole.first_end <= end <= self.whole.last_end
        return self.windows.get(end) or (_at_its_peak(self.whole, end) if is_within else None)

    def notices(self, ends: Iterable[int]) -> Dated:
        """Of its area's word alone, in those of these windows that it has."""
        return [(end, _own_notice(self.whole.kind, at)) for end in ends if (at := self.at(end))]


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


class Told(NamedTuple):
    first_end: int
    last_end: int
    notice: Notice  # with the largest figures of the windows that are news
    ends: list[int]  # of those windows


class News(NamedTuple):
    first_end: int
    last_end: int
    notices: Dated  # of the new windows and of those around them
    known: dict[int, float]  # the scale at which some of those windows were confirmed before
    under: dict[int, list[Spell]]  # by area, its other swings of which this may be a harmonic
    has_peaks: bool


class Spells(Struct):
    """What each area has said of its last swings, on time or late."""

    by_area: dict[int, list[Spell]] = {}
    listings: dict[int, list[ListedLater]] = {}  # by area. Another thread may read them
    waiting: list[Told] = []
    news: list[News] = []  # of the last record, which alarms take at once

    def add(self, record: Record, settled_end: int, known_notices: int) -> list[Told]:
        """For each entry, what more areas bear out than may lie, and then its area's own word.
        It waits until its windows are settled, as a revision may yet tell the same. The first
        `known_notices` were in an earlier version, and are not weighed again."""
        for each, scale in _claims_on_time(record, known_notices):
            spell = self._join(each)
            if scale:
                spell.confirmed.setdefault(each.last_end, {})[each.kind] = scale
        entries = record.earlier_swings if record.version == 1 else []
        entries, self.news = [each for each in entries if each.kind != "split"], []
        for each in entries:
            self._join(each)
            self._list(each, record.window.end)
        confirm, weighed = cache(partial(_confirmed, record.hostile_budget)), set()
        for entry in entries:
            spells = (each for own in self.by_area.values() for each in own)
            near = [each for each in spells if _meet(each.whole, entry)]
            # Most of a record's entries are of one swing and one time.
            if (key := (entry.first_end, entry.last_end, *near)) not in weighed:
                weighed.add(key)
                for kind in sorted({each.whole.kind for each in near}):
                    grave = tuple(s for s in near if GRAVITY[s.whole.kind] >= GRAVITY[kind])
                    for span in _stretches(grave, record.hostile_budget):
                        found = ((end, confirm(grave, kind, end)) for end in _ends(entry, span))
                        self._tell_if_more(span, kind, [(e, n) for e, n in found if n], grave)
            self._tell_own_word(entry, [each for each in near if each.whole.area == entry.area])
        due = [each for each in self.waiting if each.last_end < settled_end]
        self.waiting = [each for each in self.waiting if each.last_end >= settled_end]
        return due

    def listed_later(self, from_end: float, to_end: float) -> list[ListedLater]:
        listed = (each for own in list(self.listings.values()) for each in own)
        return [each for each in listed if each.first_end <= to_end and from_end <= each.last_end]

    def _list(self, entry: EarlierSwing, end: int) -> None:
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

    def _tell_own_word(self, entry: EarlierSwing, spells: list[Spell]) -> None:
        """Its area's windows of other kinds count towards an alarm too."""
        ends = _ends(entry, (0, entry.last_end + AROUND_S))
        notices = sorted((n for each in spells for n in each.notices(ends)), key=itemgetter(0))
        for own in (each.whole for each in spells if each.whole.kind == entry.kind):
            self._tell((own.first_end, own.last_end), entry.kind, notices, spells, {})

    def _tell_if_more(
        self, span: tuple[int, int], kind: NoticeKind, notices: Dated, spells: Sequence[Spell]
    ) -> None:
        """Only what confirms more than before is news, or liars could tell a swing for ever."""
        known: dict[int, float] = {}
        for end, _ in notices:
            before = (item for each in spells for item in each.confirmed.get(end, {}).items())
            if scales := [scale for own, scale in before if GRAVITY[own] >= GRAVITY[kind]]:
                known[end] = max(scales)
        now = ((end, Size.of(each, "confirmed").scale) for end, each in notices)
        if more := [(end, scale) for end, scale in now if scale > known.get(end, -1)]:
            self._tell(span, kind, notices, spells, known)
        for (end, scale), spell in product(more, spells):
            if end in spell.windows:
                spell.confirmed.setdefault(end, {})[kind] = scale

    def _tell(
        self,
        span: tuple[int, int],
        kind: NoticeKind,
        notices: Dated,
        spells: Sequence[Spell],
        known: dict[int, float],
    ) -> None:
        if own := [each for _, each in notices if each.kind == kind]:
            ends = [end for end, each in notices if each.kind == kind]
            under = {s.whole.area: found for s in spells if (found := self._under(s.whole))}
            self.news.append(News(*span, notices, known, under, any(s.has_peaks for s in spells)))
            self.waiting.append(Told(*span, _peak_of(own), ends))

    def _under(self, swing: EarlierSwing) -> list[Spell]:
        """Its area's largest swing of that time that is about half as fast or slower."""
        own = (s for s in self.by_area[swing.area] if _apart_s(s.whole, swing) <= WINDOW_S)
        slower = [s for s in own if s.whole.frequency_hz < SLOWER_SHARE * swing.frequency_hz]
        most = max((s.whole for s in slower), key=lambda each: Size.of(each).scale, default=None)
        return [each for each in slower if most and _meet(each.whole, most)]

    def _join(self, new: EarlierSwing) -> Spell:
        spells = self.by_area.setdefault(new.area, [])
        parts = [s for s in spells if s.whole.kind == new.kind and _meet(s.whole, new)]
        wholes = [new, *(each.whole for each in parts)]
        last_end = max(each.last_end for each in wholes)
        first_end = max(min(each.first_end for each in wholes), last_end - LONGEST_S)
        size = largest(map(Size.of, wholes)).fields()
        whole = replace(new, first_end=first_end, last_end=last_end, windows=(), **size)
        spell = replace(parts[0], whole=whole) if parts else Spell(whole, {})
        for each in parts[1:]:
            spell.windows |= each.windows
            spell.confirmed |= each.confirmed
            spell.is_rough |= each.is_rough
            spell.has_peaks |= each.has_peaks
        ends = range(new.first_end, new.last_end + 1, STEP_S)
        spell.has_peaks |= not new.windows and len(ends) > 1
        spell.is_rough |= not new.windows and len(ends) > MOST_WEIGHED
        for at in new.windows or (_at_its_peak(new, end) for end in ends[:MOST_WEIGHED]):
            known = spell.windows.get(at.end, at)
            spell.windows[at.end] = max(at, known, key=lambda each: Size.of(each.claim).scale)
        spells[:] = [*(each for each in spells if each not in parts), spell][-SPELLS_OF_AN_AREA:]
        excess = sum(len(each.windows) for each in spells) - WINDOWS_OF_AN_AREA
        oldest = ((each, end) for each in spells for end in each.windows)
        for each, end in list(islice(oldest, max(0, excess))):
            del each.windows[end]
            each.confirmed.pop(end, None)
        return spell


def _claims_on_time(record: Record, known_notices: int) -> Iterator[tuple[EarlierSwing, float]]:
    """Those that a late witness could help to confirm in full, with the scale that is confirmed."""
    end, new = record.window.end, set(map(id, record.notices[known_notices:]))
    doubted = [each for each in record.notices if not each.confirmed and each.kind != "split"]
    listed = claims_in(replace(record, notices=doubted))
    for notice in (each for each in record.notices if each.confirmed and id(each) in new):
        sure = notice.confirmed_mhz or 0, notice.confirmed_mw or 0
        larger = (
            c for c in notice.claims if c.amplitude_mhz > sure[0] or (c.amplitude_mw or 0) > sure[1]
        )
        listed.append((notice, list(larger)))
    for notice, claims in listed:
        for claim in claims if id(notice) in new else ():
            swing = EarlierSwing(
                area=claim.area,
                first_end=end,
                last_end=end,
                kind=notice.kind,
                frequency_hz=claim.frequency_hz,
                windows=(LateWindow(end, claim, notice.reported_damping_pct),),
                **Size.of(claim).fields(),
            )
            yield swing, Size.of(notice, "confirmed").scale * notice.confirmed


def _at_its_peak(swing: EarlierSwing, end: int) -> LateWindow:
    """For an entry with no windows, which gets the benefit of the doubt."""
    size, hz = Size.of(swing), swing.frequency_hz
    clear = FAST_STANDS_OUT if hz > FAST_ABOVE_HZ else STANDS_OUT
    over_ambient = clear if swing.kind != "oscillating" or size.scale >= CLEAR_MHZ else 1
    return LateWindow(end, Claim(swing.area, hz, over_ambient=over_ambient, **size.fields()))


def _ends(entry: EarlierSwing, span: tuple[int, int]) -> list[int]:
    """The windows of that span whose verdict the entry can change, and those around them."""
    around = range(-AROUND_S + STEP_S, AROUND_S, STEP_S)
    first, last = max(span[0], entry.first_end), min(span[1], entry.last_end)
    own = [each.end for each in entry.windows] or range(first, last + 1, STEP_S)[:MOST_WEIGHED]
    near = {end + by_s for end in own for by_s in around}
    return sorted(end for end in near if span[0] <= end <= span[1])


def _apart_s(one: EarlierSwing | ListedLater, other: EarlierSwing) -> int:
    return max(one.first_end - other.last_end, other.first_end - one.last_end)


def _meet(one: EarlierSwing | ListedLater, other: EarlierSwing) -> bool:
    return _apart_s(one, other) <= WINDOW_S and same_swing(one.frequency_hz, other.frequency_hz)


def _stretches(spells: Sequence[Spell], hostile: int) -> Iterator[tuple[int, int]]:
    """Those in which more than `hostile` areas swing. A spell counts for a window's length more."""
    edges = [(each.whole.first_end, 1, each.whole.area) for each in spells]
    edges += [(each.whole.last_end + WINDOW_S, -1, each.whole.area) for each in spells]
    swinging, since = Counter[int](), None
    for end, step, area in sorted(edges, key=lambda edge: (edge[0], -edge[1])):
        swinging[area] += step
        if not swinging[area]:
            del swinging[area]
        if since is None and len(swinging) > hostile:
            since = end
        elif since is not None and len(swinging) <= hostile:
            yield since, max(since, end - WINDOW_S)
            since = None


def _confirmed(hostile: int, spells: Sequence[Spell], kind: NoticeKind, end: int) -> Notice | None:
    witnesses = [at for each in spells if (at := each.at(end))]
    is_confirmed = len({each.claim.area for each in witnesses}) > hostile
    return _notice(kind, witnesses, hostile) if is_confirmed else None


def _own_notice(kind: NoticeKind, at: LateWindow) -> Notice:
    claim = at.claim
    figures = {name: getattr(claim, name) for name in _SHARED_FIELDS}
    figures["over_ambient"] = claim.over_ambient or 0.0
    return Notice(
        kind=kind,
        **figures,
        reported_damping_pct=at.damping_pct,
        witnesses=1,
        confirmed=False,
        areas=[claim.area],
        claims=[claim],
    )


def _notice(kind: NoticeKind, witnesses: list[LateWindow], hostile: int) -> Notice:
    """It is confirmed, at the sizes that more than `hostile` areas reach."""
    by_size = sorted(witnesses, key=lambda each: -Size.of(each.claim).scale)
    votes = list({each.claim.area: each for each in reversed(by_size)}.values())
    columns = list(zip(*(astuple(Size.of(each.claim)) for each in votes), strict=True))
    peak, sure = (Size(*(_backed(own, f) for own in columns)) for f in (0, hostile))  # type: ignore[arg-type]
    dampings_pct = sorted(each.damping_pct for each in votes if each.damping_pct is not None)
    honest_pct = dampings_pct[max(hostile, len(dampings_pct) // 2) :]
    return Notice(
        kind=kind,
        frequency_hz=sorted(each.claim.frequency_hz for each in votes)[(len(votes) - 1) // 2],
        **peak.fields(),
        **sure.fields("confirmed"),
        over_ambient=sure.over_ambient or 0.0,
        reported_damping_pct=next(iter(honest_pct), None),
        log_odds=_backed([each.claim.log_odds for each in votes], hostile or 0),
        witnesses=len(votes),
        confirmed=True,
        areas=list(dict.fromkeys(each.claim.area for each in by_size)),
        claims=[each.claim for each in by_size],
    )


def _backed(figures: Sequence[float | None], hostile: int) -> float | None:
    """What more than `hostile` of them reach. None if none of them measures it."""
    known = sorted((each for each in figures if each is not None), reverse=True)
    return next(iter(known[hostile:]), 0.0) if known else None


def _peak_of(notices: list[Notice]) -> Notice:
    prefix = "confirmed" if notices[0].confirmed else "amplitude"
    loudest = max(notices, key=lambda each: Size.of(each, prefix).scale)
    peak = largest(map(Size.of, notices))
    return replace(loudest, **peak.fields(), over_ambient=peak.over_ambient)
