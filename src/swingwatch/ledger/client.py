"""Appending to the ledger, following it, and looking records up."""

import asyncio
import secrets
from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing, suppress
from functools import partial
from itertools import islice
from typing import Self

from swingwatch.archive.client import Archive
from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.ledger import keys
from swingwatch.ledger.chain import (
    MAX_APPEND,
    Append,
    BrokenChain,
    Entry,
    Fenced,
    Head,
    Mark,
    RecordsLost,
    Slot,
    Unavailable,
    check_next,
    plan_append,
)
from swingwatch.ledger.etcd import (
    HEDGE_S,
    TIMEOUT_S,
    Etcd,
    Json,
    Outcome,
    Range,
    exists,
    holds,
    insist,
    put,
    read,
    written,
)
from swingwatch.ledger.events import EventLog
from swingwatch.ledger.sealed import SealedRecords
from swingwatch.ledger.stored import (
    HEAD_KEYS,
    READ_HEAD,
    entries_in,
    head_in,
    head_writes,
    index_in,
    leader_mark,
    read_records,
    record_writes,
)
from swingwatch.record import Record, Series

__all__ = ["MAX_APPEND", "BrokenChain", "Entry", "Fenced", "Head", "Ledger", "Unavailable"]

PAGE_RECORDS = 128
PAGE_SLOTS = 1024
SLOW_READ_S = 0.25
NEAREST_EVERY_S = 9.3  # so that it meets each part of a window in turn

Index = list[tuple[Slot, int]]  # each with its record's sequence


class Ledger:
    def __init__(self, context: NodeContext) -> None:
        self._context, self._name = context, context.name
        self._instance = secrets.token_hex(8)  # a paused process may wake beside its replacement
        self.etcd = Etcd(context)
        self.events = EventLog(self.etcd, context.config.ledger.quota_mib)
        self.archive = Archive(context)  # not entered, so it dials only if a record is sealed
        self.sealed = SealedRecords(self.etcd, self.archive)

    async def __aenter__(self) -> Self:
        await self.etcd.__aenter__()
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.gather(self.etcd.__aexit__(), self.archive.__aexit__())

    async def head(self, *, timeout_s: float = TIMEOUT_S) -> Head:
        """Never stale, and no later lookup is older. It costs each member a write to its disk."""
        return await self.etcd.logged(READ_HEAD, head_in, timeout_s)

    async def peek_head(self, *, timeout_s: float = TIMEOUT_S) -> Head:
        """Cheaper, for a writer: if etcd's read index ever gave an old head, it would be fenced."""
        body = read(*HEAD_KEYS)["request_range"]
        return await self.etcd.checked("kv/range", body, Range, lambda r: head_in(r.kvs), timeout_s)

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

    async def keep_to_the_nearest(self) -> None:
        """Runs until cancelled. A write through a distant member crosses the network once more,
        and after any slow answer the client would stay with whichever member gave the next."""
        own, body = self._context.node, read(*HEAD_KEYS)["request_range"]
        near = [each for each in self.etcd.members if each.machine == own.machine]
        near += [each for each in self.etcd.members if own.site and each.site == own.site]
        while near:
            await asyncio.sleep(NEAREST_EVERY_S)
            with suppress(Unavailable, BrokenChain):
                head_in((await self.etcd.ask(near[0], "kv/range", body, Range, HEDGE_S)).kvs)
                self.etcd.prefer(near[0])

    async def claim(self, head: Head, *, timeout_s: float = TIMEOUT_S) -> Head:
        """Raises the epoch if `head` is still the head. Safe to repeat after Unavailable."""
        mark = leader_mark(self._name, self._instance, head.epoch + 1)
        steps = [put(keys.LEADER, mark), READ_HEAD]
        body = {"compare": _unchanged(head), "success": steps, "failure": [READ_HEAD]}

        def check(outcome: Outcome) -> tuple[Head, bool]:
            return head_in(outcome.pairs(-1)), any(p.value == mark for p in outcome.pairs(-1))

        claimed, is_ours = await self.etcd.checked("kv/txn", body, Outcome, check, timeout_s)
        if not is_ours:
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
        steps = head_writes(append.after) + record_writes(append.entries, append.slots)
        body = {"compare": self.fences(append), "success": steps, "failure": [READ_HEAD]}

        def check(outcome: Outcome) -> Head:
            return append.after if outcome.succeeded else head_in(outcome.pairs(0))

        current = await self.etcd.checked("kv/txn", body, Outcome, check, timeout_s)
        if current.hash == last.hash:
            return append.after
        is_past = current.sequence > last.sequence
        stored = await self.page(last.sequence - 1, timeout_s=timeout_s) if is_past else []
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
            # A head that 0.5.0 wrote has no checksum, and a wrong sequence must overwrite nothing.
            *([exists(keys.record(append.before.sequence))] if append.before.sequence else []),
            written(keys.record(append.before.sequence + 1), 0),
            *(written(keys.slot(slot), 1) for slot in append.revised),
            *(written(keys.slot(slot), 0) for slot in append.slots if slot.version > 1),
        ]

    async def page(self, after_sequence: int, *, timeout_s: float = TIMEOUT_S) -> list[Entry]:
        """The next few records, without gaps. Empty only if there are none."""
        wanted = after_sequence + 1
        if wanted > self.sealed.sealed_until():
            entries = await self.unsealed(wanted, PAGE_RECORDS, timeout_s)
            if not entries or entries[0].sequence == wanted:  # the newest records are never sealed
                return entries
        return await self.sealed.block_from(wanted)

    async def holds(self, mark: Mark, *, timeout_s: float = TIMEOUT_S) -> bool:
        """False if this is another ledger, or one that has lost that record."""
        if not mark.sequence:
            return True
        found = await self.unsealed(mark.sequence, 1, timeout_s)
        if found and found[0].sequence != mark.sequence:
            try:
                found = await self.sealed.block_from(mark.sequence)
            except RecordsLost:
                return False
        return bool(found) and found[0].hash == mark.hash

    async def unsealed(self, first: int, count: int, timeout_s: float = TIMEOUT_S) -> list[Entry]:
        return await read_records(self.etcd, first, count, timeout_s)

    async def follow(self, after_sequence: int) -> AsyncGenerator[Entry]:
        """Watches all members at once, so that losing one costs no time.

        Raises BrokenChain if the ledger no longer has a record that this gave, as after a restore.
        """
        given: Mark | None = None

        def give(entry: Entry) -> Entry:
            nonlocal after_sequence, given
            if given and entry.previous_hash != given.hash:
                raise BrokenChain(
                    f"the ledger's history has changed before record {entry.sequence}"
                )
            after_sequence, given = entry.sequence, Mark(entry.sequence, entry.hash)
            return entry

        async with aclosing(self.etcd.changes(keys.RECORDS)) as changes:
            async for batch in changes:
                entries = entries_in(batch)
                if not entries or entries[0].sequence > after_sequence + 1:
                    while page := await insist(partial(self.page, after_sequence)):
                        for entry in page:
                            yield give(entry)
                if given and not entries and not await insist(partial(self.holds, given)):
                    raise BrokenChain(f"the ledger has lost record {given.sequence}")
                for entry in entries:
                    if entry.sequence == after_sequence + 1:
                        yield give(entry)

    async def get(
        self, series: Series, end: int, version: int | None = None, *, timeout_s: float = TIMEOUT_S
    ) -> Entry | None:
        """The highest version by default. None only if it is absent, as of `head` or later."""

        def pick(index: Index) -> Index:
            return [(slot, at) for slot, at in index if version in (None, slot.version)][-1:]

        found = await self._look_up(series, end, end, 1, pick, timeout_s)
        if not found and version in (None, 1):
            run = await self._run_past(series, end, timeout_s)
            return run and next(run.for_each_window(end, end), None)
        return next(iter(found), None)

    async def between(
        self, series: Series, from_end: int, to_end: int, limit: int, timeout_s: float = TIMEOUT_S
    ) -> list[Entry]:
        """The first `limit` records with from_end <= end <= to_end, by end and then version."""
        stored = partial(
            self._look_up, series, from_end, to_end, limit, lambda i: i[:limit], timeout_s
        )
        entries = await stored()
        is_whole = len(entries) >= limit or (entries and entries[-1].slot.end > to_end - STEP_S)
        if not is_whole and (run := await self._run_past(series, to_end, timeout_s)):
            entries = [*await stored(), run]  # afresh, as all up to the run may have landed since
        each = (one for entry in entries for one in entry.for_each_window(from_end, to_end))
        return list(islice(each, max(limit, 0)))

    async def _run_past(self, series: Series, end: int, timeout_s: float) -> Entry | None:
        """The refusal of a run of missed windows that begins by `end` and goes on after it."""
        if series != "window":
            return None
        later = await self._look_up(series, end + 1, keys.LAST_END, 1, lambda i: i[:1], timeout_s)
        return next((entry for entry in later if any(entry.for_each_window(0, end))), None)

    async def verify_chain(
        self, lost: list[RecordsLost] | None = None, after: Mark | None = None
    ) -> Head:
        """Checks every record, sealed or not, up to the head it returns. Raises BrokenChain.

        Given a list, it adds the records that are lost to that, and checks the others. Given a
        mark, it checks only the records after that.
        """
        head, checked = await self.head(), Head()
        if after:
            checked = Head(sequence=after.sequence, hash=after.hash)
        while True:
            try:
                if lost and checked.sequence < (last := lost[-1].last):
                    checked = Head(sequence=last, hash=(await self.page(last))[0].previous_hash)
                async for _ in self.verified(checked, head):
                    pass
                return head
            except RecordsLost as loss:
                if lost is None:
                    raise
                if lost and lost[-1].last + 1 == loss.first:
                    loss = RecordsLost(lost.pop().first, loss.last)
                lost.append(loss)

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

    async def _look_up(
        self,
        series: Series,
        from_end: int,
        to_end: int,
        limit: int,
        pick: Callable[[Index], Index],
        timeout_s: float,
    ) -> list[Entry]:
        located = await self._locate(series, from_end, to_end, limit, timeout_s)
        index = pick(_first_windows(located, limit))
        entries = await self._fetch([at for _, at in index], timeout_s)
        if [entry.slot for entry in entries] != [slot for slot, _ in index]:
            raise BrokenChain(f"the index of {series} {from_end} leads to other records")
        return entries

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
        # Nothing shows that a damaged key is missing, so two members must agree.
        while len({slot.end for slot in found}) <= limit:
            page = read(start, stop, limit=PAGE_SLOTS)
            pairs = (await self.etcd.agreed([page], timeout_s)).pairs(0)
            found |= index_in(pairs, series, start, stop)
            if len(pairs) < PAGE_SLOTS:
                break
            start = pairs[-1].key + b"\0"
        # Records are sealed in order, so nothing after an unsealed first version is sealed. The
        # catalogue is read second: a slot leaves etcd only as its segment enters the catalogue.
        if Slot(series, from_end, 1) not in found or len(found) >= PAGE_SLOTS:
            found |= await self.sealed.locate(series, from_end, to_end, limit)
        return found

    async def _fetch(self, sequences: list[int], timeout_s: float) -> list[Entry]:
        found: dict[int, Entry] = {}
        for sequence in sorted(sequences):
            if sequence not in found and not 1 <= sequence <= self.sealed.sealed_until():
                count = min(PAGE_RECORDS, max(sequences) + 1 - sequence)
                page = await self.unsealed(sequence, count, timeout_s)
                if not page or sequence < 1:
                    raise BrokenChain(f"the index leads to record {sequence}, which does not exist")
                found |= {each.sequence: each for each in page}
            if sequence not in found:
                found |= {each.sequence: each for each in await self.sealed.block_from(sequence)}
        return [found[sequence] for sequence in sequences]


def _unchanged(head: Head) -> list[Json]:
    return [
        written(keys.LEADER, head.epoch),
        holds(keys.HASH, head.hash.encode()) if head.sequence else written(keys.HASH, 0),
    ]


def _first_windows(located: dict[Slot, int], limit: int) -> Index:
    """In order. Raises BrokenChain if a version lacks the one before it."""
    ends = set(sorted({slot.end for slot in located})[: max(limit, 0)])
    index = sorted((slot, at) for slot, at in located.items() if slot.end in ends)
    for slot, _ in index:
        if slot.version != 1 and slot._replace(version=slot.version - 1) not in located:
            raise BrokenChain(f"the index lacks the version before {slot}")
    return index
