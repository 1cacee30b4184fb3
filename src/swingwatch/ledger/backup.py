"""A copy of the ledger that does not depend on etcd's files, and a member's disk made from one."""

import secrets
from collections.abc import Iterator, Sequence
from functools import reduce
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.archive.saved import SavedArchive
from swingwatch.archive.store.sealed import SealedFiles
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger import keys
from swingwatch.ledger.chain import (
    MAX_APPEND_BYTES,
    BrokenChain,
    Entry,
    Head,
    RecordsLost,
    check_next,
)
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.etcd import Json, put
from swingwatch.ledger.events import LoggedEvent, event_writes, with_dropped
from swingwatch.ledger.process import joining_flags, peer_url
from swingwatch.ledger.recovery import PATIENCE_S, run_apart
from swingwatch.ledger.sealed import (
    BLOCK_RECORDS,
    SEGMENT_PREFIX,
    Segment,
    Summary,
    catalogue_writes,
    segment_name,
)
from swingwatch.ledger.stored import head_writes, leader_mark, record_writes
from swingwatch.ledger.upkeep import fill_a_segment

RECORDS_A_WRITE = 64
HOLDS_MORE = "that backup holds records that this ledger lacks: name a new folder"


class LedgerCopy(Struct, kw_only=True):
    head: Head = Head()
    segments: list[Summary] = []  # oldest first. Their files are kept beside this
    entries: list[Entry] = []  # all that follow the segments
    events: list[LoggedEvent] = []
    lost: list[Summary] = []  # of the segments: those that neither the backup nor a store had
    has_checklist: bool = False  # whether the backup was written with one, as 0.5.0's were not

    @property
    def sealed_until(self) -> int:
        return self.segments[-1].last_sequence if self.segments else 0

    def segments_to_come(self, quota_bytes: int) -> Iterator[tuple[str, bytes]]:
        """Cut as the keepers cut them, for a ledger that has outlived its stores. A name has its
        last record's hash, so no ledger with another history asks for it."""
        first = size_bytes = 0
        for stop, entry in enumerate(self.entries, 1):
            if fill_a_segment(
                stop - first, size_bytes := size_bytes + len(entry.body), quota_bytes
            ):
                segment = Segment.pack(self.entries[first:stop])
                yield segment.summary().name, msgspec.msgpack.encode(segment)
                first, size_bytes = stop, 0


async def copy_ledger(ledger: Ledger, before: LedgerCopy, sealed: SealedFiles) -> LedgerCopy:
    """Fetches only the segments that `sealed` lacks. Raises Unavailable or BrokenChain."""
    events = await ledger.events.stored()  # first, so that no alarm is ahead of its record
    copy = LedgerCopy(head=await ledger.head(), events=with_dropped(before.events, events))
    if not await ledger.holds(before.head.newest):
        raise UserError(HOLDS_MORE)
    newer = [s for s in await ledger.sealed.lines() if s.last_sequence > before.sealed_until]
    for line in before.segments + newer:
        await _copy_segments(ledger, line, copy, sealed)
    if any(
        line.first_sequence <= before.head.sequence and line.last_sequence > before.sealed_until
        for line in copy.lost
    ):
        raise UserError(HOLDS_MORE)  # it has the only copy of those, which this one would replace
    checked = Head()
    if copy.sealed_until:
        last_hash = (await ledger.page(copy.sealed_until))[0].previous_hash
        if segment_name(copy.sealed_until, last_hash) != copy.segments[-1].name:
            raise BrokenChain(f"record {copy.sealed_until + 1} does not follow the sealed ones")
        checked = Head(sequence=copy.sealed_until, hash=last_hash)
    copy.entries = [entry async for entry in ledger.verified(checked, copy.head)]
    return copy


async def _copy_segments(
    ledger: Ledger, line: Summary, copy: LedgerCopy, sealed: SealedFiles
) -> None:
    if line.ends and line.name in sealed.names:
        return copy.segments.append(line)
    try:
        while copy.sealed_until < line.last_sequence:
            segment = await ledger.sealed.segment_with(copy.sealed_until + 1, line)
            copy.segments.append(segment.summary())
            sealed.put(copy.segments[-1].name, msgspec.msgpack.encode(segment))
    except RecordsLost:
        copy.segments.append(replace(line, first_sequence=copy.sealed_until + 1))
        copy.lost.append(copy.segments[-1])


def copy_from_segments(saved: SavedArchive) -> LedgerCopy | None:
    """What a backup's sealed files give by themselves: no alarms, and no reputations.

    Files of a history that an earlier restore left behind may lie among them, so this follows the
    chain back from the latest window. That segment is unpacked, as etcd needs the newest records.
    """
    lines, before = {}, {}
    for name in saved.sealed_names():
        if segment := _saved_segment(saved, name):
            lines[name] = segment.summary()
            before[name] = segment_name(segment.first_sequence - 1, segment.previous_hash)
    latest = max(lines.values(), key=lambda each: each.ends.get("window", (0, 0))[1], default=None)
    if not (latest and (newest := _saved_segment(saved, latest.name))):
        return None
    copy, line = LedgerCopy(), latest
    while line.first_sequence > 1:
        name = before[line.name]
        line = lines.get(name) or Summary(1, line.first_sequence - 1, name, {})
        copy.segments.append(line)
    copy.segments.reverse()
    for first in range(newest.first_sequence, latest.last_sequence + 1, BLOCK_RECORDS):
        copy.entries += newest.block_from(first)
    solvers = (entry.record().solver for entry in copy.entries)
    ambient_ends = (each.ends["ambient"][1] for each in copy.segments if "ambient" in each.ends)
    start = Head(
        epoch=max((solver.epoch for solver in solvers if solver), default=1),
        sequence=copy.sealed_until,
        hash=newest.previous_hash,
        last_ambient_end=max(ambient_ends, default=None),
    )
    copy.head = reduce(check_next, copy.entries, start)
    return copy


def _saved_segment(saved: SavedArchive, name: str) -> Segment | None:
    content = saved.sealed(name) if name.startswith(SEGMENT_PREFIX) else None
    return msgspec.msgpack.decode(content, type=Segment) if content else None


def expect_restore(machine: Sequence[NodeContext]) -> None:
    """Before anything is restored, so that a restore that is cut short leads to no empty ledger."""
    for context in machine:
        if context.node.role == "ledger":
            Disk(context).note_founded()


async def make_disk(context: NodeContext, copy: LedgerCopy, binary: Path) -> None:
    node, disk = context.node, Disk(context)
    founding = joining_flags({node.name: peer_url(node)}, token=secrets.token_hex(8))
    async with run_apart(context, binary, disk.begin_restore(), founding) as etcd:
        for steps in _writes(copy):  # each only once, as fences count how often a key was put
            await etcd.ask(etcd.members[0], "kv/txn", {"success": steps}, Json, PATIENCE_S)
    disk.finish_restore(copy.head.newest)


def _writes(copy: LedgerCopy) -> Iterator[list[Json]]:
    for epoch in range(1, copy.head.epoch + 1):
        yield [put(keys.LEADER, leader_mark(copy.head.leader, "restored", epoch))]
    yield from map(catalogue_writes, copy.segments)
    for entries in _in_appends(copy.entries):
        yield record_writes(entries, [entry.slot for entry in entries])
    if copy.head.sequence:
        yield head_writes(copy.head)
    for event in copy.events:
        yield event_writes(event.key, event.value)


def _in_appends(entries: list[Entry]) -> Iterator[list[Entry]]:
    """Groups that etcd takes in one transaction."""
    group: list[Entry] = []
    for entry in entries:
        size_bytes = sum(len(each.body) for each in (*group, entry))
        if group and (len(group) == RECORDS_A_WRITE or size_bytes > MAX_APPEND_BYTES):
            yield group
            group = []
        group.append(entry)
    if group:
        yield group
