"""The rules of an append, with no sockets and no clock."""

import hashlib
from collections.abc import Container, Iterator, Sequence
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.arrays import STEP_S
from swingwatch.record import Record, Series, Window

MAX_APPEND = 256
MAX_VERSIONS = 7  # of a window. Ledgers of release 0.5.0 can hold more
MAX_APPEND_BYTES = 8 << 20
FIRST_HASH = "0" * 64


class Fenced(Exception):
    """The epoch, the head or the version is taken. Nothing was written, or ever will be."""


class Unavailable(Exception):
    """No answer in time. A write may or may not have landed."""


class RecordsLost(Unavailable):
    """They were sealed, and no store has them. Only a restore of the stores can bring them back."""

    def __init__(self, first: int, last: int) -> None:
        super().__init__(f"records {first} to {last} are lost: no store has them")
        self.first, self.last = first, last


class BrokenChain(Exception):
    """A record is missing, out of place or altered."""


class Mark(NamedTuple):
    """A record's hash stands for the whole ledger up to that record."""

    sequence: int
    hash: str


class Head(Struct, frozen=True, kw_only=True):
    epoch: int = 0
    leader: str = ""
    sequence: int = 0
    hash: str = FIRST_HASH
    last_window_end: int | None = None
    last_ambient_end: int | None = None
    state: bytes = b""
    lost_after: int | None = None  # the last window that the latest `recover` or `restore` kept

    @property
    def follows_loss(self) -> bool:
        """Clients may hold lost records of the next windows, so the writer must skip those."""
        return self.lost_after is not None and self.lost_after == self.last_window_end

    @property
    def newest(self) -> Mark:
        return Mark(self.sequence, self.hash)


class Slot(NamedTuple):
    """A place that is written at most once."""

    series: Series
    end: int
    version: int


class _Link(Struct):
    series: Series
    window: Window
    version: int
    sequence: int
    previous_hash: str
    missed_from: int | None = None
    gap_after: int | None = None


_decode_link = msgspec.json.Decoder(_Link).decode


class Entry(Struct, frozen=True):
    sequence: int
    body: bytes  # the record's JSON, the same bytes for ever

    @property
    def hash(self) -> str:
        return hashlib.sha256(self.body).hexdigest()

    @property
    def previous_hash(self) -> str:
        return _decode_link(self.body).previous_hash

    @property
    def mark(self) -> Mark:
        """By the sequence that the body gives, which its hash covers."""
        return Mark(_decode_link(self.body).sequence, self.hash)

    @property
    def slot(self) -> Slot:
        link = _decode_link(self.body)
        return Slot(link.series, link.window.end, link.version)

    def record(self) -> Record:
        return msgspec.json.decode(self.body, type=Record)

    def for_each_window(self, from_end: int, to_end: int) -> Iterator["Entry"]:
        """Of that span. In a run, a window's bytes differ from the stored ones only in `window`."""
        link = _decode_link(self.body)
        own, stored = link.window, msgspec.json.encode(link.window)
        first = max(link.missed_from or own.end, from_end + from_end % STEP_S)
        for end in range(first, min(own.end, to_end) + 1, STEP_S):
            window = msgspec.json.encode(Window(own.start + end - own.end, end))
            yield (
                self if end == own.end else Entry(self.sequence, self.body.replace(stored, window))
            )


class Append(Struct, frozen=True):
    """One transaction: what must hold, and what it writes."""

    before: Head
    after: Head
    entries: list[Entry]
    slots: list[Slot]  # one for each entry; all must be free
    revised: list[Slot]  # earlier versions, which must exist

    def is_allowed(self, current: Head, taken: Container[Slot]) -> bool:
        """What etcd's comparisons decide, for a ledger held in memory."""
        return (
            (current.epoch, current.hash) == (self.before.epoch, self.before.hash)
            and all(slot in taken for slot in self.revised)
            and not any(slot in taken for slot in self.slots)
        )


def plan_append(head: Head, records: Sequence[Record], state: bytes) -> Append:
    """Raises Fenced for a slot that `head` shows to be taken, ValueError for a gap or bad size."""
    if not 0 < len(records) <= MAX_APPEND:
        raise ValueError(f"an append takes 1 to {MAX_APPEND} records, not {len(records)}")
    after, entries = replace(head, state=state), []
    slots: dict[Slot, None] = {}
    revised = []
    for record in records:
        slot = Slot(record.series, record.window.end, record.version)
        if slot in slots:
            raise Fenced(f"{slot} is in the append twice")
        if slot.version > MAX_VERSIONS:
            raise Fenced(f"{slot} is beyond the {MAX_VERSIONS} versions that a window may have")
        if head.lost_after is not None and slot.end <= head.lost_after:
            raise Fenced(f"{slot} may have been in the records that were lost")
        earlier = slot._replace(version=slot.version - 1)
        if slot.version != 1 and earlier not in slots:
            revised.append(earlier)
        slots[slot] = None
        placed = replace(record, sequence=after.sequence + 1, previous_hash=after.hash)
        if slot.version > 1:  # a revision starts as a copy of the version before it
            placed.gap_after = None
        elif after.follows_loss and slot.series == "window":
            placed.gap_after = after.lost_after
        entries.append(Entry(after.sequence + 1, msgspec.json.encode(placed)))
        after = _advance(after, entries[-1], slot, placed)
    if len(state) + sum(len(entry.body) for entry in entries) > MAX_APPEND_BYTES:
        raise ValueError(f"an append takes at most {MAX_APPEND_BYTES} bytes")
    return Append(head, after, entries, list(slots), revised)


def _advance(head: Head, entry: Entry, slot: Slot, record: Record | _Link) -> Head:
    if slot.version < 1 or slot.end < 0 or slot.end % STEP_S:
        raise ValueError(f"{slot} needs a positive version and an even end")
    head = replace(head, sequence=entry.sequence, hash=entry.hash)
    if slot.version > 1:
        return head
    last_end = head.last_window_end if slot.series == "window" else head.last_ambient_end
    if last_end is not None and slot.end <= last_end:
        raise Fenced(f"{slot} is not after {last_end}")
    if slot.series == "ambient":
        return replace(head, last_ambient_end=slot.end)
    first_end = min(record.missed_from or slot.end, slot.end)
    if last_end is not None and first_end != last_end + STEP_S and record.gap_after != last_end:
        raise ValueError(f"{slot} leaves a gap after {last_end}")
    return replace(head, last_window_end=slot.end)


def check_next(head: Head, entry: Entry) -> Head:
    """The head after a stored entry. Raises BrokenChain unless the entry follows `head`."""
    number = head.sequence + 1
    try:
        link = _decode_link(entry.body)
        if (entry.sequence, link.sequence) != (number, number):
            raise BrokenChain(f"record {number} is missing or out of place")
        if link.previous_hash != head.hash:
            raise BrokenChain(f"record {number} does not carry the hash of record {number - 1}")
        slot = Slot(link.series, link.window.end, link.version)
        return _advance(head, entry, slot, link)
    except (msgspec.DecodeError, ValueError, Fenced) as error:
        raise BrokenChain(f"record {number}: {error}") from None
