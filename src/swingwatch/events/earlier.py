"""Turns the entries of `earlier_swings` into the notices that their windows would have had."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from swingwatch.arrays import WINDOW_S
from swingwatch.events.sightings import GRAVITY, STANDS_OUT, claims_in
from swingwatch.events.size import Size, each_of, largest
from swingwatch.record import Claim, EarlierSwing, Notice, Record
from swingwatch.swing import FAST_ABOVE_HZ, FAST_STANDS_OUT, same_swing

SPELLS_OF_AN_AREA = 40  # the newest. Each area has its own, so liars push out no honest one
LONGEST_S = 24 * 3600  # a longer event would slow every search of the index
CLEAR_MHZ = 5.0  # an entry has no ambient level, so a healthy swing stands out from this size


class Told(NamedTuple):
    first_end: int
    last_end: int
    notice: Notice


class Spells(Struct):
    """What each area has said of its last swings, on time or late."""

    by_area: dict[int, list[EarlierSwing]] = {}
    waiting: list[Told] = []
    news: list[Told] = []  # of the last record, which alarms take at once

    def add(self, record: Record, settled_end: int, known_notices: int) -> list[Told]:
        """For each entry, what more areas bear out than may lie, and then its area's own word.
        It waits until its windows are settled, as a revision may yet tell the same. The first
        `known_notices` were in an earlier version, and are not weighed again."""
        end, known = record.window.end, len(self.waiting)
        doubted = [each for each in record.notices if not each.confirmed and each.kind != "split"]
        new = set(map(id, record.notices[known_notices:]))
        for notice, claims in claims_in(replace(record, notices=doubted)):
            for claim in claims if id(notice) in new else ():
                said = Size.of(claim).fields()
                said.update(frequency_hz=claim.frequency_hz, first_end=end, last_end=end)
                self._join(EarlierSwing(area=claim.area, kind=notice.kind, **said))
        entries = record.earlier_swings if record.version == 1 else []
        spells, weighed = [self._join(each) for each in entries if each.kind != "split"], []
        for spell in spells:
            beside = [each for own in self.by_area.values() for each in own if _meet(each, spell)]
            if beside not in weighed:  # most of a record's entries are of one swing
                weighed.append(beside)
                self.waiting += _confirmed(spell, beside, record.hostile_budget)
            notice = _notice(spell, [spell], hostile=None)
            self.waiting.append(Told(spell.first_end, spell.last_end, notice))
        self.news = self.waiting[known:]
        due = [each for each in self.waiting if each.last_end < settled_end]
        self.waiting = [each for each in self.waiting if each.last_end >= settled_end]
        return due

    def _join(self, new: EarlierSwing) -> EarlierSwing:
        spells = self.by_area.get(new.area, [])
        parts = [new, *(each for each in spells if each.kind == new.kind and _meet(each, new))]
        last_end = max(each.last_end for each in parts)
        first_end = max(min(each.first_end for each in parts), last_end - LONGEST_S)
        size = largest(map(Size.of, parts))
        whole = replace(new, first_end=first_end, last_end=last_end, **size.fields())
        others = [each for each in spells if each not in parts]
        self.by_area[new.area] = [*others, whole][-SPELLS_OF_AN_AREA:]
        return whole


def _confirmed(spell: EarlierSwing, beside: list[EarlierSwing], hostile: int) -> Iterator[Told]:
    for kind in sorted({each.kind for each in beside}):
        grave = [each for each in beside if GRAVITY[each.kind] >= GRAVITY[kind]]
        for first_end, last_end in _stretches(grave, hostile):
            swing = replace(spell, kind=kind, first_end=first_end, last_end=last_end)
            witnesses = [each for each in grave if _meet(each, swing)]
            yield Told(first_end, last_end, _notice(swing, witnesses, hostile))


def _meet(one: EarlierSwing, other: EarlierSwing) -> bool:
    apart_s = max(one.first_end - other.last_end, other.first_end - one.last_end)
    return apart_s <= WINDOW_S and same_swing(one.frequency_hz, other.frequency_hz)


def _stretches(spells: list[EarlierSwing], hostile: int) -> Iterator[tuple[int, int]]:
    """Those in which more than `hostile` areas swing. A spell counts for a window's length more."""
    edges = [(each.first_end, 1, each.area) for each in spells]
    edges += [(each.last_end + WINDOW_S, -1, each.area) for each in spells]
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


def _notice(swing: EarlierSwing, witnesses: list[EarlierSwing], hostile: int | None) -> Notice:
    """It is confirmed, at the sizes that more than `hostile` areas reach, unless that is None."""
    sizes: dict[int, Size] = {}
    for each in sorted(witnesses, key=lambda each: -Size.of(each).scale):
        sizes[each.area] = largest([Size.of(each), sizes.get(each.area, Size(0))])
    most = hostile or 0
    sure = each_of(lambda own: sorted([*own, *[0.0] * most])[-1 - most], sizes.values())
    # An entry has no ambient level, so it gets the benefit of the doubt.
    clear = FAST_STANDS_OUT if swing.frequency_hz > FAST_ABOVE_HZ else STANDS_OUT
    return Notice(
        kind=swing.kind,
        frequency_hz=swing.frequency_hz,
        **largest(sizes.values()).fields(),
        **({} if hostile is None else sure.fields("confirmed")),
        over_ambient=clear if swing.kind != "oscillating" or sure.scale >= CLEAR_MHZ else 1,
        witnesses=len(sizes),
        confirmed=hostile is not None,
        areas=list(sizes),
        claims=[
            Claim(each.area, each.frequency_hz, over_ambient=clear, **Size.of(each).fields())
            for each in witnesses
        ],
    )
