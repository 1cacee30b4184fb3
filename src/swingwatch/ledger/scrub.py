"""Looks for damage in one member's own copy of the ledger."""

import asyncio
import logging
from contextlib import suppress
from itertools import groupby

from swingwatch.config import Node
from swingwatch.ledger import keys, summed
from swingwatch.ledger.chain import BrokenChain, Entry, Head, Unavailable
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.etcd import Etcd, Pair, Range, past
from swingwatch.ledger.members import status_of
from swingwatch.ledger.stored import HEAD_KEYS, head_in, vouched

log = logging.getLogger(__name__)

PAGE_RECORDS = 128
READ_TIMEOUT_S = 30.0
HEAD_EVERY_S = 2.0
WHOLE_EVERY_S = 600.0
WRITE_S = 5.0  # for an entry that is committed to reach this member's log
PAGE_PAUSE_S = 0.2  # so that a voter's appends do not wait for its scrub


class Copy:
    """Reads it without a quorum, so that a learner answers too. Each check raises BrokenChain,
    or Unavailable if it could not be made."""

    def __init__(self, etcd: Etcd, node: Node) -> None:
        self._etcd, self._node = etcd, node

    async def head(self) -> Head:
        return head_in((await self._read(*HEAD_KEYS)).kvs)

    async def check(self, pause_s: float = 0.0) -> None:
        first: int | None = 0
        while first is not None:
            with suppress(_Compacted):
                first = await self._check_page(first)
            await asyncio.sleep(pause_s)
        while True:
            with suppress(_Compacted):
                return await self._check_summed()

    async def check_against(self, voter: Node) -> None:
        """That it has made the very writes that another member had made by the same revision."""
        own = await self._read(*HEAD_KEYS)
        at = own.header.revision
        other = await Copy(self._etcd, voter)._read(*HEAD_KEYS, revision=at, serializable=False)
        if own.kvs != other.kvs:
            raise BrokenChain(f"its head is not that of {voter.name}")

    async def _check_page(self, first: int) -> int | None:
        """Gives the first record of the next page, if there is one."""
        found = await self._read(start := keys.record(first), keys.record(first + PAGE_RECORDS + 1))
        if len(found.kvs) <= PAGE_RECORDS:  # an open end costs etcd a count of all the records
            found = await self._read(start, past(keys.RECORDS), limit=PAGE_RECORDS + 1)
        at = found.header.revision
        head = head_in((await self._read(*HEAD_KEYS, revision=at)).kvs)
        entries = vouched(found.kvs, head, first, PAGE_RECORDS)
        if first and entries and entries[0].sequence != first:  # it may have been sealed meanwhile
            older = await self._read(keys.RECORDS, found.kvs[0].key, revision=at, count_only=True)
            if older.count:
                raise BrokenChain(f"record {first} is missing")
        if not first and entries:
            await self._check_oldest(entries[0], at)
        await self._check_index(entries, at)
        return entries[-1].sequence + 1 if len(found.kvs) > PAGE_RECORDS else None

    async def _check_oldest(self, oldest: Entry, at: int) -> None:
        """If the catalogue does not list the record before it, no member may still have that."""
        before, marks = oldest.sequence - 1, (await self._read(keys.SEALED, revision=at)).kvs
        if not before or [pair.value for pair in marks] == [b"%d" % before]:
            return

        async def has_it(node: Node) -> bool:
            with suppress(Unavailable):
                found = await self._etcd.ask(node, "kv/range", {"key": keys.record(before)}, Range)
                return any(Entry(before, p.value).hash == oldest.previous_hash for p in found.kvs)
            return False

        if any(await asyncio.gather(*(has_it(n) for n in self._etcd.members if n != self._node))):
            raise BrokenChain(f"record {before} is missing")

    async def _check_index(self, entries: list[Entry], at: int) -> None:
        placed = sorted((entry.slot, entry.sequence) for entry in entries)
        for _, group in groupby(placed, lambda each: each[0].series):
            wanted = {keys.slot(slot): b"%d" % sequence for slot, sequence in group}
            found = await self._read(min(wanted), max(wanted) + b"\0", revision=at)
            held = {pair.key: pair.value for pair in found.kvs if pair.version == 1}
            if wrong := wanted.items() - held.items():
                raise BrokenChain(f"the index of record {int(min(wrong)[1])} is damaged")

    async def _check_summed(self) -> None:
        mark = await self._read(keys.SEALED)
        values = {
            prefix: await self._summed_values(prefix, mark.header.revision)
            for prefix in summed.PREFIXES
        }
        marked = [keys.SEGMENTS + pair.value.zfill(16) for pair in mark.kvs]
        if marked != [pair.key for pair in values[keys.SEGMENTS][-1:]]:
            raise BrokenChain("the mark of the last sealed record is damaged")

    async def _summed_values(self, prefix: bytes, at: int) -> list[Pair]:
        values = (await self._read(prefix, past(prefix), revision=at)).kvs
        sums = (await self._read(keys.SUMS + prefix, past(keys.SUMS + prefix), revision=at)).kvs
        if lacking := summed.unmatched(values, sums) - {pair.key for pair in values}:
            elsewhere = await summed.read_summed(self._etcd, prefix, past(prefix), READ_TIMEOUT_S)
            if lost := lacking & {pair.key for pair in elsewhere}:
                raise BrokenChain(f"{min(lost).decode()} is missing")
        return values

    async def _read(self, key: bytes, range_end: bytes = b"", **options: object) -> Range:
        body = {"key": key, "range_end": range_end, "serializable": True, **options}
        try:
            return await self._etcd.ask(self._node, "kv/range", body, Range, READ_TIMEOUT_S)
        except Unavailable as error:
            kind = _Compacted if "has been compacted" in str(error) else Unavailable
            raise kind(str(error)) from None


class _Compacted(Unavailable):
    """The revision that was being checked is gone, so that step starts again."""


class Scrub:
    """Checks a voter's head all the time, and its whole copy and its log now and then."""

    def __init__(self, etcd: Etcd, node: Node, disk: Disk) -> None:
        self._etcd, self._node, self._copy = etcd, node, Copy(etcd, node)
        self._disk, self._due = disk, asyncio.Event()
        self._in_head = self._in_whole = self._in_log = ""

    @property
    def damage(self) -> str:
        return self._in_head or self._in_whole or self._in_log

    def hurry(self) -> None:
        self._due.set()

    async def run(self) -> None:
        """For as long as one etcd runs."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._watch_head())
                tasks.create_task(self._watch_whole())
                tasks.create_task(self._watch_log())
        finally:
            self._in_head = self._in_whole = self._in_log = ""

    async def _watch_head(self) -> None:
        while True:
            await asyncio.sleep(HEAD_EVERY_S)
            try:
                with suppress(Unavailable):
                    await self._copy.head()
                    await self._check_keeps_up()
                    self._in_head = ""
            except BrokenChain as error:
                self._in_head = self._note(error)

    async def _watch_whole(self) -> None:
        while True:
            await asyncio.sleep(HEAD_EVERY_S)
            self._due.clear()
            try:
                await self._copy.check(PAGE_PAUSE_S)
                self._in_whole = ""
            except BrokenChain as error:
                self._in_whole = self._note(error)
            except Unavailable:
                continue
            with suppress(TimeoutError):
                async with asyncio.timeout(WHOLE_EVERY_S):
                    await self._due.wait()

    async def _watch_log(self) -> None:
        """A write that is under way can look like damage, so that must show twice."""
        before = ""
        while not self._in_log:
            await asyncio.sleep(0 if before else WHOLE_EVERY_S)
            status = await status_of(self._etcd, self._node)
            await asyncio.sleep(WRITE_S)
            found = await asyncio.to_thread(
                self._disk.log_damage, status.raft_index if status else 0
            )
            if found and found == before:
                self._in_log = self._note(BrokenChain(found))
            before = found

    async def _check_keeps_up(self) -> None:
        """Each member judges a write's fences by its own copy, so a damaged one may skip writes."""

        async def revision(node: Node, *, serializable: bool) -> int:
            body = {"key": keys.NOTHING, "serializable": serializable}
            return (await self._etcd.ask(node, "kv/range", body, Range)).header.revision

        others = [node for node in self._etcd.members if node != self._node]
        theirs = await asyncio.gather(
            *(revision(node, serializable=True) for node in others), return_exceptions=True
        )
        own = await revision(self._node, serializable=False)
        if sum(isinstance(each, int) and each > own for each in theirs) > len(others) // 2:
            raise BrokenChain("it has skipped a write that the others made")

    def _note(self, error: BrokenChain) -> str:
        if str(error) not in (self._in_head, self._in_whole):
            log.error("%s: this copy of the ledger is damaged: %s", self._node.name, error)
        return str(error)
