"""Appending to the ledger, following it, and looking records up."""

import asyncio
import logging
import secrets
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, suppress
from functools import partial
from itertools import pairwise
from typing import Self

import msgspec
from msgspec.structs import replace

from swingwatch.archive.client import Archive
from swingwatch.config import NodeContext
from swingwatch.ledger import keys
from swingwatch.ledger.chain import (
    MAX_APPEND,
    Append,
    BrokenChain,
    Entry,
    Fenced,
    Head,
    Slot,
    Unavailable,
    check_next,
    plan_append,
)
from swingwatch.ledger.etcd import (
    TIMEOUT_S,
    Etcd,
    Json,
    Pair,
    Range,
    holds,
    insist,
    past,
    put,
    read,
    written,
)
from swingwatch.ledger.events import EventLog
from swingwatch.ledger.sealed import SealedRecords
from swingwatch.record import Record, Series

__all__ = ["MAX_APPEND", "BrokenChain", "Entry", "Fenced", "Head", "Ledger", "Unavailable"]

log = logging.getLogger(__name__)

PAGE_RECORDS = 128
PAGE_SLOTS = 1024
SLOW_READ_S = 0.25
HEAD_KEYS = keys.HEADS, past(keys.HEADS)
READ_HEAD = read(*HEAD_KEYS)


class Ledger:
    def __init__(self, context: NodeContext) -> None:
        self._name = context.name
        self._instance = secrets.token_hex(8)  # a paused process may wake beside its replacement
        self.etcd = Etcd(context)
        self.events = EventLog(self.etcd)
        self.archive = Archive(context)  # not entered, so it dials only if a record is sealed
        self._sealed = SealedRecords(self.etcd, self.archive)

    async def __aenter__(self) -> Self:
        await self.etcd.__aenter__()
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.gather(self.etcd.__aexit__(), self.archive.__aexit__())

    async def head(self, *, timeout_s: float = TIMEOUT_S) -> Head:
        """Never stale, and no later lookup is older. It costs each member a write to its disk."""
        return _head_in(await self.etcd.logged_range(*HEAD_KEYS, timeout_s))

    async def peek_head(self, *, timeout_s: float = TIMEOUT_S) -> Head:
        """Cheaper, for a writer: if etcd's read index ever gave an old head, it would be fenced."""
        return _head_in((await self.etcd.range(*HEAD_KEYS, timeout_s)).kvs)

    async def soonest_head(self) -> Head:
        """As `peek_head`. On slow disks a read waits for more syncs than a write, so both race."""

        async def through_the_log() -> Head:
            await asyncio.sleep(SLOW_READ_S)
            return await self.head()

        reads = [asyncio.create_task(each) for each in (self.peek_head(), through_the_log())]
        try:
            return await next(asyncio.as_completed(reads))
        finally:
            for each in reads:
                each.cancel()

    async def claim(self, head: Head, *, timeout_s: float = TIMEOUT_S) -> Head:
        """Raises the epoch if `head` is still the head. Safe to repeat after Unavailable."""
        mark = f"{self._name} {self._instance}".encode()
        outcome = await self.etcd.transact(
            [put(keys.LEADER, mark), READ_HEAD],
            _unchanged(head),
            [READ_HEAD],
            timeout_s,
        )
        claimed = _head_in(outcome.pairs(-1))
        if claimed.epoch != head.epoch + 1 or outcome.pairs(-1)[0].value != mark:
            raise Fenced(f"{claimed.leader} holds epoch {claimed.epoch}, at {claimed.sequence}")
        return claimed

    async def append(
        self, head: Head, records: Sequence[Record], state: bytes, *, timeout_s: float = TIMEOUT_S
    ) -> Head:
        """All the records or none. After Unavailable, the same call finds out which."""
        if head.leader != self._name:
            raise Fenced(f"{self._name} has not claimed epoch {head.epoch}")
        append = plan_append(head, records, state)
        last = append.entries[-1]
        check = [read(keys.record(last.sequence)), READ_HEAD]
        steps = head_writes(append.after) + record_writes(append.entries, append.slots)
        outcome = await self.etcd.transact(steps, self.fences(append), check, timeout_s)
        if outcome.succeeded:
            return append.after
        current, stored = _head_in(outcome.pairs(-1)), _entries(outcome.pairs(0))
        if not stored and current.sequence >= last.sequence:
            stored = await self._sealed.block_from(last.sequence)
        if stored[:1] == [last]:  # an earlier attempt landed
            return append.after
        raise Fenced(
            f"the ledger is at epoch {current.epoch} and record {current.sequence}, and refused "
            f"{append.slots[0]} from epoch {head.epoch} after record {head.sequence}"
        )

    def fences(self, append: Append) -> list[Json]:
        """`Append.is_allowed`, as comparisons. The head vouches for first versions' slots."""
        return [
            *_unchanged(append.before),
            *(written(keys.slot(slot), 1) for slot in append.revised),
            *(written(keys.slot(slot), 0) for slot in append.slots if slot.version > 1),
        ]

    async def page(self, after_sequence: int, *, timeout_s: float = TIMEOUT_S) -> list[Entry]:
        """The next few records, without gaps. Empty only if there are none."""
        wanted = after_sequence + 1
        entries = await self.unsealed(wanted, PAGE_RECORDS, timeout_s)
        if not entries or entries[0].sequence == wanted:  # the newest records are never sealed
            return entries
        return await self._sealed.block_from(wanted)

    async def unsealed(self, first: int, count: int, timeout_s: float = TIMEOUT_S) -> list[Entry]:
        """etcd does not check what it reads from disk, so the next record must vouch for each."""
        span, limit = (keys.record(first), past(keys.RECORDS)), count + 1
        found = await self.etcd.range(*span, timeout_s, limit=limit)
        if (altered := _first_altered(entries := _entries(found.kvs))) is None:
            return entries[:count]
        log.error("record %d or the next is damaged on member %x", altered, found.header.member_id)
        for member in self.etcd.members:
            with suppress(Unavailable):
                body = {"key": span[0], "range_end": span[1], "limit": limit}
                found = await self.etcd.ask(member, "kv/range", body, Range, timeout_s)
                if _first_altered(entries := _entries(found.kvs)) is None:
                    return entries[:count]
        raise BrokenChain(f"record {altered} does not have the hash that the next one carries")

    async def follow(self, after_sequence: int) -> AsyncGenerator[Entry]:
        """Watches all members at once, so that losing one costs no time."""
        async with aclosing(self.etcd.changes(keys.RECORDS)) as changes:
            async for batch in changes:
                entries = _entries(batch)
                if not entries or entries[0].sequence > after_sequence + 1:
                    while page := await insist(partial(self.page, after_sequence)):
                        for entry in page:
                            yield entry
                        after_sequence = page[-1].sequence
                for entry in entries:
                    if entry.sequence == after_sequence + 1:
                        after_sequence += 1
                        yield entry

    async def get(
        self, series: Series, end: int, version: int | None = None, *, timeout_s: float = TIMEOUT_S
    ) -> Entry | None:
        """The highest version by default. None only if it is absent, as of `head` or later."""
        located = await self._locate(series, end, end, 1, timeout_s)
        found = [at for slot, at in sorted(located.items()) if version in (None, slot.version)]
        return (await self._fetch(found[-1:], timeout_s))[0] if found else None

    async def between(
        self, series: Series, from_end: int, to_end: int, limit: int, timeout_s: float = TIMEOUT_S
    ) -> list[Entry]:
        """The first `limit` records with from_end <= end <= to_end, by end and then version."""
        located = await self._locate(series, from_end, to_end, limit, timeout_s)
        return await self._fetch([at for _, at in sorted(located.items())[:limit]], timeout_s)

    async def verify_chain(self) -> Head:
        """Checks every record, sealed or not, up to the head it returns. Raises BrokenChain."""
        head = await self.head()
        async for _ in self.verified(Head(), head):
            pass
        return head

    async def verified(self, checked: Head, head: Head) -> AsyncGenerator[Entry]:
        """The records after `checked` and up to `head`. Raises BrokenChain unless they chain."""
        while checked.sequence < head.sequence:
            if not (page := await self.page(checked.sequence)):
                raise BrokenChain(f"record {checked.sequence + 1} is missing")
            for entry in page[: head.sequence - checked.sequence]:
                checked = check_next(checked, entry)
                yield entry
        if checked.hash != head.hash:
            raise BrokenChain(f"record {head.sequence} does not have the hash in the head")

    async def _locate(
        self, series: Series, from_end: int, to_end: int, limit: int, timeout_s: float
    ) -> dict[Slot, int]:
        """The sequence of every version of at least the first `limit` windows."""
        from_end, to_end = max(from_end, 0), min(to_end, keys.LAST_END)
        found: dict[Slot, int] = {}
        if from_end > to_end or limit < 1:
            return found
        start = keys.slot(Slot(series, from_end, 0))
        stop = keys.slot(Slot(series, to_end + 1, 0))
        while len({slot.end for slot in found}) <= limit:
            pairs = (await self.etcd.range(start, stop, timeout_s, limit=PAGE_SLOTS)).kvs
            found |= {keys.slot_of(series, pair.key): int(pair.value) for pair in pairs}
            if len(pairs) < PAGE_SLOTS:
                break
            start = pairs[-1].key + b"\0"
        # Records are sealed in order, so nothing after an unsealed first version is sealed. The
        # catalogue is read second: a slot leaves etcd only as its segment enters the catalogue.
        if Slot(series, from_end, 1) not in found or len(found) >= PAGE_SLOTS:
            found |= await self._sealed.locate(series, from_end, to_end, limit)
        return found

    async def _fetch(self, sequences: list[int], timeout_s: float) -> list[Entry]:
        found: dict[int, Entry] = {}
        for sequence in sorted(sequences):
            if sequence not in found:
                count = min(PAGE_RECORDS, max(sequences) + 1 - sequence)
                found |= {e.sequence: e for e in await self.unsealed(sequence, count, timeout_s)}
            if sequence not in found:
                found |= {each.sequence: each for each in await self._sealed.block_from(sequence)}
        return [found[sequence] for sequence in sequences]


def _unchanged(head: Head) -> list[Json]:
    return [
        written(keys.LEADER, head.epoch),
        holds(keys.HASH, head.hash.encode()) if head.sequence else written(keys.HASH, 0),
    ]


def head_writes(head: Head) -> list[Json]:
    return [put(keys.HEAD, msgspec.msgpack.encode(head)), put(keys.HASH, head.hash.encode())]


def record_writes(entries: list[Entry], slots: list[Slot]) -> list[Json]:
    steps = []
    for entry, slot in zip(entries, slots, strict=True):
        steps.append(put(keys.record(entry.sequence), entry.body))
        steps.append(put(keys.slot(slot), b"%d" % entry.sequence))
    return steps


def _head_in(pairs: list[Pair]) -> Head:
    by_key = {pair.key: pair for pair in pairs}
    leader, stored = by_key.get(keys.LEADER), by_key.get(keys.HEAD)
    head = msgspec.msgpack.decode(stored.value, type=Head) if stored else Head()
    if leader is None:
        return head
    return replace(head, epoch=leader.version, leader=leader.value.split()[0].decode())


def _first_altered(entries: list[Entry]) -> int | None:
    pairs = pairwise(entries)
    return next((one.sequence for one, after in pairs if one.hash.encode() not in after.body), None)


def _entries(pairs: list[Pair]) -> list[Entry]:
    return [Entry(keys.sequence_of(pair.key), pair.value) for pair in pairs]
