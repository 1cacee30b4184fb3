"""Spans whose samples outlive the retention. Every store has the whole list."""

import logging
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from swingwatch.archive.batch import (
    MAX_EXTENT_MS,
    SLOT_MS,
    BatchName,
    checked,
    digest_of,
    with_checksum,
)
from swingwatch.archive.messages import MAX_HOLD_MS, MAX_HOLDS, Hold
from swingwatch.archive.spans import Span, includes, merged, ranges_of
from swingwatch.config.halves import area_of
from swingwatch.system.files import OWNER_ONLY, write_durably

log = logging.getLogger(__name__)

NAME_CHARS = 119  # which leaves room for a tag within a `SealedName`


class HoldList:
    def __init__(self, holds: list[Hold]) -> None:
        self._set(holds)

    def covers(self, name: BatchName) -> bool:
        return any(self._covering(name))

    def is_kept_alone(self, name: BatchName) -> bool:
        """By some hold that the other half has given up."""
        return any(~name.half in hold.released_halves for hold in self._covering(name))

    def _covering(self, name: BatchName) -> Iterator[Hold]:
        near = (h for h in self.by_slot.get(name.slot, ()) if applies_to_half(h, name.half))
        return (hold for hold in near if hold.from_ms < name.end_ms and name.start_ms < hold.to_ms)

    def spans(self, area: int) -> list[Span]:
        """Those that are kept whole. A half that has given a hold up may have had the only frames
        of some of its time, so what the other keeps is no longer owed in full."""
        whole = (h for h in self.all if applies_to_half(h, area) and applies_to_half(h, ~area))
        return merged((hold.from_ms, hold.to_ms) for hold in whole)

    def digest_at(self, slot: int) -> bytes:
        """Changes whenever what is to be kept of that slot may have."""
        return digest_of(msgspec.msgpack.encode(self.by_slot.get(slot)))

    def _set(self, holds: list[Hold]) -> None:
        self.all, self.digest = holds, digest_of(msgspec.msgpack.encode(holds))
        by_slot = defaultdict(list)
        for hold in (hold for hold in holds if not hold.released):
            for slot in range((hold.from_ms - MAX_EXTENT_MS) // SLOT_MS, hold.to_ms // SLOT_MS + 1):
                by_slot[slot].append(hold)
        self.by_slot: dict[int, list[Hold]] = dict(by_slot)


class Holds(HoldList):
    """A hold only grows, or is released for good, so stores can merge theirs in any order."""

    def __init__(self, path: Path) -> None:
        self.is_confirmed = False  # by the other stores. Until then, anything may be held
        self._path = path
        holds = read_holds(path)
        super().__init__(holds or [])
        self._is_damaged = holds is None
        if self._is_damaged:
            log.error("%s is damaged, and will be copied again from the stores", path)

    def merge(self, holds: Iterable[Hold]) -> None:
        """Synced when it returns."""
        kept = joined_by_name([*self.all, *holds])
        if kept != self.all or self._is_damaged:
            write_durably(self._path, with_checksum(msgspec.msgpack.encode(kept)), OWNER_ONLY)
            self._is_damaged = False
            self._set(kept)


def applies(hold: Hold, area: int) -> bool:
    is_named = hold.areas is None or area in hold.areas
    return is_named and not hold.released and not includes(hold.released_areas, area)


def applies_to_half(hold: Hold, half: int) -> bool:
    return applies(hold, area_of(half)) and half not in hold.released_halves


def released_for(hold: Hold, halves: Iterable[int]) -> Hold:
    """An area has given it up once both its halves have."""
    gone = {*hold.released_halves, *halves}
    areas = merged(hold.released_areas + ranges_of(area_of(h) for h in gone if ~h in gone))
    singles = sorted(half for half in gone if not includes(areas, area_of(half)))
    return replace(hold, released_areas=areas, released_halves=singles)


def joined_by_name(holds: Iterable[Hold]) -> list[Hold]:
    """One for each name, and no more than MAX_HOLDS that are in force. Of two that are too far
    apart to be joined, the later gets a name of its own."""
    by_name: dict[str, Hold] = {}
    for given in sorted(holds, key=lambda hold: hold.from_ms):
        hold = replace(given, to_ms=min(given.to_ms, given.from_ms + MAX_HOLD_MS))
        while hold.to_ms > by_name.get(hold.name, hold).from_ms + MAX_HOLD_MS:
            tag = digest_of(f"{hold.name} {hold.from_ms}".encode()).hex()[:8]
            hold = replace(hold, name=f"{hold.name[:NAME_CHARS]}.{tag}")
        by_name[hold.name] = _joined(hold, by_name.get(hold.name, hold))
    ranked = sorted(by_name.values(), key=worth, reverse=True)
    released = sorted((h for h in ranked if h.released), key=lambda hold: -hold.from_ms)
    return _in_turn([hold for hold in ranked if not hold.released]) + released[:MAX_HOLDS]


def _in_turn(ranked: list[Hold]) -> list[Hold]:
    """Within a rank, areas take turns, so that one with many holds pushes out only its own."""
    if len(ranked) <= MAX_HOLDS:
        return ranked
    taken: Counter[tuple[int, int]] = Counter()
    turns = {}
    for hold in ranked:
        holders = [(hold.rank, area) for area in hold.areas or [-1]]
        turns[hold.name] = -hold.rank, min(taken[holder] for holder in holders)
        taken.update(holders)
    kept = set(sorted(turns, key=turns.__getitem__)[:MAX_HOLDS])
    return [hold for hold in ranked if hold.name in kept]


def worth(hold: Hold) -> tuple[int, int, str]:
    """The least is released first."""
    return hold.rank, hold.from_ms, hold.name


def _joined(one: Hold, other: Hold) -> Hold:
    from_ms, to_ms = min(one.from_ms, other.from_ms), max(one.to_ms, other.to_ms)
    areas = None if one.areas is None or other.areas is None else sorted({*one.areas, *other.areas})
    rank, released = max(one.rank, other.rank), one.released or other.released
    hold = Hold(one.name, from_ms, to_ms, areas, rank, released)
    if released:
        return hold
    hold.released_areas = one.released_areas + other.released_areas
    return released_for(hold, one.released_halves + other.released_halves)


def read_holds(path: Path) -> list[Hold] | None:
    """None if the file is damaged."""
    try:
        content = checked(path.read_bytes())
    except FileNotFoundError:
        return []
    return None if content is None else msgspec.msgpack.decode(content, type=list[Hold])
