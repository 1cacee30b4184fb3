"""Spans whose samples outlive the retention. Every store has the whole list."""

import logging
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import msgspec

from swingwatch.archive.batch import (
    MAX_EXTENT_MS,
    SLOT_MS,
    BatchName,
    checked,
    digest_of,
    with_checksum,
)
from swingwatch.archive.messages import MAX_HOLD_MS, MAX_HOLDS, Hold
from swingwatch.files import OWNER_ONLY, write_durably

log = logging.getLogger(__name__)


class Holds:
    """A hold only grows, or is released for good, so stores can merge theirs in any order."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._set(_read(path))

    def merge(self, holds: Iterable[Hold]) -> None:
        """Synced when it returns."""
        by_name = {hold.name: hold for hold in self.all}
        for hold in holds:
            by_name[hold.name] = _joined(hold, by_name.get(hold.name, hold))
        ranked = sorted(by_name.values(), key=worth, reverse=True)
        released = sorted((h for h in ranked if h.released), key=lambda hold: -hold.from_ms)
        kept = [hold for hold in ranked if not hold.released][:MAX_HOLDS] + released[:MAX_HOLDS]
        if kept != self.all:
            write_durably(self._path, with_checksum(msgspec.msgpack.encode(kept)), OWNER_ONLY)
            self._set(kept)

    def covers(self, name: BatchName) -> bool:
        return any(
            hold.from_ms < name.end_ms and name.start_ms < hold.to_ms
            for hold in self.by_slot.get(name.slot, ())
            if hold.areas is None or name.area in hold.areas
        )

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


def worth(hold: Hold) -> tuple[int, int, str]:
    """The least is released first."""
    return hold.rank, hold.from_ms, hold.name


def _joined(one: Hold, other: Hold) -> Hold:
    from_ms = min(one.from_ms, other.from_ms)
    to_ms = min(max(one.to_ms, other.to_ms), from_ms + MAX_HOLD_MS)
    areas = None if one.areas is None or other.areas is None else sorted({*one.areas, *other.areas})
    rank, released = max(one.rank, other.rank), one.released or other.released
    return Hold(one.name, from_ms, to_ms, areas, rank, released)


def _read(path: Path) -> list[Hold]:
    try:
        content = checked(path.read_bytes())
    except FileNotFoundError:
        return []
    if content is None:
        log.error("%s is damaged, and will be copied again from the other stores", path)
        return []
    return msgspec.msgpack.decode(content, type=list[Hold])
