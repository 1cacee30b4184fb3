"""When samples expire. journal/expiry.md has the reasons.

A batch expires once more than f areas have each brought a retention time of samples that were taken
after its acknowledgement. A stop, a wrong clock or a liar adds none of those. Samples that a store
had no room for count too, or a full store would stay full.

Nearly every batch is acknowledged within an hour of its own time, so its slot stands for that
moment. The others are noted as backlog, and keep only their own area's samples for longer.
"""

from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from swingwatch.archive.batch import MAX_EXTENT_MS, SLOT_MS, Batch, checked, with_checksum
from swingwatch.archive.limits import TIMELY_MS, backlog_ms
from swingwatch.archive.spans import AREA_LANE, Claim, Span, clipped, merged
from swingwatch.config import ArchiveSettings
from swingwatch.system.files import OWNER_ONLY, read_at_most, write_durably

BRIDGED_MS = 60_000  # a shorter gap in what is turned away is not kept, which bounds the list
NOTES_A_RETENTION = 24  # for one area. Each may keep its samples longer by that part of one
MOST_FILE_BYTES = 16 << 20
Note = tuple[int, int, int]  # a half, the slot that they expire with, and its first such slot


def slot_acknowledged_at(settings: ArchiveSettings, time_ms: int) -> int:
    """The oldest slot for which that is timely."""
    return (time_ms - min(TIMELY_MS, backlog_ms(settings))) // SLOT_MS


def outlived_slots(settings: ArchiveSettings, claims: Iterable[Claim], until_ms: int) -> int:
    """The slots before this one are followed by a retention time of this area's samples."""
    left_ms = 1000 * settings.retention_s
    for start, end in reversed(clipped((claim[1:] for claim in claims), (0, until_ms))):
        if end - start >= left_ms:
            return max(0, slot_acknowledged_at(settings, end - left_ms - MAX_EXTENT_MS))
        left_ms -= end - start
    return 0


def first_kept_slot(outlived: Iterable[int], hostile_budget: int) -> int:
    return [*sorted(outlived, reverse=True), *[0] * (hostile_budget + 1)][hostile_budget]


def start_of(first_slot: int) -> int:
    """Of what is whole. A batch in an expired slot can reach this far into the next one."""
    return first_slot and first_slot * SLOT_MS + MAX_EXTENT_MS


class TurnedAway:
    """The times of the new samples that this store has had no room for, by area."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "turned-away"
        self._spans: dict[int, list[Span]] = {}
        if content := checked(read_at_most(self._path, MOST_FILE_BYTES)):
            self._spans = msgspec.msgpack.decode(content, type=dict[int, list[Span]])

    def note(self, batch: Batch) -> None:
        for start, end in merged(claim[1:] for claim in batch.claims):
            spans = self._spans.setdefault(batch.name.area, [])
            if not spans or start > spans[-1][1] + BRIDGED_MS:
                spans.append((start, end))
            elif end > spans[-1][1]:
                spans[-1] = spans[-1][0], end

    def claims(self, area: int) -> list[Claim]:
        return [(AREA_LANE, *span) for span in self._spans.get(area, ())]

    def newest_ms(self) -> dict[int, int]:
        return {area: spans[-1][1] for area, spans in self._spans.items()}

    def save(self, kept: Span) -> None:
        """If the disk takes nothing, they still count for as long as the process runs."""
        if self._spans:
            parts = ((area, clipped(spans, kept)) for area, spans in self._spans.items())
            self._spans = {area: spans for area, spans in parts if spans}
            content = with_checksum(msgspec.msgpack.encode(self._spans))
            with suppress(OSError):
                write_durably(self._path, content, OWNER_ONLY)


class Backlogs:
    """Every store has all the notes. They only grow until they lapse, so any order merges them.

    A damaged file counts as empty: a store deletes nothing before it has heard the others.
    """

    def __init__(self, folder: Path, retention_s: int = 0) -> None:
        self._step = max(1, 1000 * retention_s // NOTES_A_RETENTION // SLOT_MS)  # in slots
        self._path = folder / "backlogs"
        self._slots: dict[tuple[int, int], int] = {}
        self.first_slots: dict[int, int] = {}  # by half: its area's later samples do not expire
        self.earliest_due, self.latest_due = 0, 1 << 62
        if content := checked(read_at_most(self._path, MOST_FILE_BYTES)):
            self.merge(msgspec.msgpack.decode(content, type=list[Note]))
        self._is_saved = True

    def notes(self) -> list[Note]:
        return [(half, due, slot) for (half, due), slot in self._slots.items()]

    def merge(self, notes: Iterable[Note]) -> None:
        for half, due, slot in notes:
            key = half, -(-min(due, self.latest_due) // self._step) * self._step
            is_timely = slot + 1 >= self.latest_due  # and was noted by a clock that is ahead
            if (
                not is_timely
                and key[1] >= self.earliest_due
                and slot < self._slots.get(key, key[1])
            ):
                self._slots[key], self._is_saved = slot, False
                self.first_slots[half] = min(slot, self.first_slots.get(half, slot))

    def revise(self) -> None:
        """Once the bounds have moved. A note from a clock that was ahead is brought back."""
        notes, was_saved = self.notes(), self._is_saved
        self._slots, self.first_slots = {}, {}
        self.merge(notes)
        self._is_saved = was_saved and notes == self.notes()

    def save(self) -> None:
        """Synced when it returns."""
        if not self._is_saved:
            content = with_checksum(msgspec.msgpack.encode(self.notes()))
            write_durably(self._path, content, OWNER_ONLY)
            self._is_saved = True

    def first_slot(self, area: int, usual: int) -> int:
        """Either half's backlog may be echoes of the other's samples."""
        return min(usual, self.first_slots.get(area, usual), self.first_slots.get(~area, usual))

    def overstay_s(self) -> Counter[int]:
        """By half: how much longer than timely samples the oldest of its backlog stay."""
        longest: Counter[int] = Counter()
        for half, due, slot in self.notes():
            longest[half] = max(longest[half], (due - slot) * SLOT_MS // 1000)
        return longest

    def halves_in(self, slot: int) -> list[int]:
        return sorted(half for half, first in self.first_slots.items() if first <= slot)
