"""A copy of the ledger that does not depend on etcd's files, and a member's disk made from one."""

import secrets
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec import Struct

from swingwatch.archive.store.sealed import SealedFiles
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger import keys
from swingwatch.ledger.chain import Entry, Head
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.etcd import Json, put
from swingwatch.ledger.events import LoggedEvent, event_writes
from swingwatch.ledger.process import joining_flags, peer_url
from swingwatch.ledger.recovery import PATIENCE_S, run_apart
from swingwatch.ledger.sealed import Summary, catalogue_writes, segments_after
from swingwatch.ledger.stored import head_writes, leader_mark, record_writes

RECORDS_A_WRITE = 64


class LedgerCopy(Struct, kw_only=True):
    head: Head = Head()
    segments: list[Summary] = []  # oldest first. Their files are kept beside this
    entries: list[Entry] = []  # all that follow the segments
    events: list[LoggedEvent] = []

    @property
    def sealed_until(self) -> int:
        return self.segments[-1].last_sequence if self.segments else 0


async def copy_ledger(ledger: Ledger, before: LedgerCopy, sealed: SealedFiles) -> LedgerCopy:
    """Fetches only the segments that `before` lacks. Raises Unavailable or BrokenChain."""
    events = await ledger.events.stored()  # first, so that no alarm is ahead of its record
    copy = LedgerCopy(head=await ledger.head(), events=events)
    if before.head.sequence:
        page = await ledger.page(before.head.sequence - 1)
        if not page or page[0].hash != before.head.hash:
            raise UserError("that backup holds records that this ledger lacks: name a new folder")
    async for segment in segments_after(before.sealed_until, ledger.etcd, ledger.archive):
        copy.segments.insert(0, segment.summary())
        sealed.put(copy.segments[0].name, msgspec.msgpack.encode(segment))
    copy.segments[:0] = before.segments
    checked = Head()
    if copy.sealed_until:
        last_sealed = (await ledger.page(copy.sealed_until - 1))[0]
        checked = Head(sequence=last_sealed.sequence, hash=last_sealed.hash)
    copy.entries = [entry async for entry in ledger.verified(checked, copy.head)]
    return copy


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
    for first in range(0, len(copy.entries), RECORDS_A_WRITE):
        entries = copy.entries[first : first + RECORDS_A_WRITE]
        yield record_writes(entries, [entry.slot for entry in entries])
    if copy.head.sequence:
        yield head_writes(copy.head)
    for event in copy.events:
        yield event_writes(event.key, event.value)
