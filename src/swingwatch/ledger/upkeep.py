"""Keeps etcd small: seals old records, drops old revisions, and recovers from a full quota."""

import asyncio
import logging
import time
from contextlib import suppress
from itertools import count

import msgspec

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.arrays import HEARD_FOR_S
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger import keys
from swingwatch.ledger.chain import Entry, Head, Slot, Unavailable, check_next
from swingwatch.ledger.client import PAGE_RECORDS, Ledger
from swingwatch.ledger.etcd import Json, delete, read, written
from swingwatch.ledger.members import Status, allow_writes, list_members, refuse_writes, status_of
from swingwatch.ledger.process import hard_quota_bytes
from swingwatch.ledger.sealed import Segment, Summary, catalogue_writes, segments_after

log = logging.getLogger(__name__)

ROUND_S = 1.0
COMPACT_AFTER_REVISIONS = 256  # about a minute. Each compaction costs every disk several syncs
SEALED_ABOVE = 1 / 16  # of the quota
URGENT_ABOVE = 1 / 4  # of the quota: two copies do, and the stores make the third when they can
SEALING_S = 30.0  # between two compactions, each of which goes through the whole database
WASTE_ALLOWED = 1 / 4  # of the quota; below that, etcd reuses free pages and needs no defragmenting
ROOM = 1 / 16  # of the quota, that etcd must have left before writes go on
SEGMENT_RECORDS = 512  # a lookup fetches a whole segment
SEGMENT_BYTES = 16 << 20
UNSEALED_RECORDS = 64  # always stay in etcd
REVISABLE_S = HEARD_FOR_S  # newer windows stay too, as a revision needs the version before it there
URGENT_REVISABLE_S = 60  # as a small quota may not hold so many
REVISABLE_SHARE = 1 / 8  # of the quota, which their bodies may take. etcd needs up to twice that
SLOW_TIMEOUT_S = 120.0
DEFRAGMENT_TURN_S = 10


class Upkeep:
    """Every keeper runs this. Each step is safe if it is cut short, or done by two at once."""

    def __init__(self, context: NodeContext, ledger: Ledger) -> None:
        self._node, self._ledger, self._etcd = context.node, ledger, ledger.etcd
        self._quota_bytes = context.config.ledger.quota_mib << 20
        self._roomy_bytes = hard_quota_bytes(context.config.ledger) - self._quota_bytes * ROOM
        self._compacted_at, self._cannot_seal = 0, False
        self._resumed_at_bytes = self._quota_bytes
        self._crowded_until = 0  # the newest record when the revisable ones last took too much
        self._is_tidying, self._sealing = False, asyncio.Lock()
        self.is_defragmenting, self.problem = False, ""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_small())
            tasks.create_task(self._keep_the_reserve())

    async def _keep_the_reserve(self) -> None:
        """etcd frees no room until it has compacted its whole database. So writes stop early while
        nothing can be sealed, and what is left lets them go on as soon as something can."""
        while True:
            await asyncio.sleep(ROUND_S)
            status = await status_of(self._etcd, self._node)
            if status is None:
                continue
            if status.db_size_in_use <= self._quota_bytes:
                self._resumed_at_bytes = self._quota_bytes
            elif status.is_leader and not status.is_full:
                await self._stop_writes_in_time(status)
            elif status.is_leader and self._is_tidying:  # which can take minutes
                with suppress(Exception):  # the next round meets it too, and reports it
                    if await self._may_take_writes() and await self._seal_in_turn(is_urgent=True):
                        await self._disarm_if_roomy()

    async def _stop_writes_in_time(self, status: Status) -> None:
        """A fast writer would use up the reserve before sealing is seen to fail."""
        has_outrun = status.db_size_in_use > self._resumed_at_bytes + self._quota_bytes * ROOM
        if self._cannot_seal or has_outrun:
            log.warning("the ledger is full, and takes no records until the stores return")
            with suppress(Unavailable):
                await refuse_writes(self._etcd, self._node, status)

    async def _keep_small(self) -> None:
        while True:
            await asyncio.sleep(ROUND_S)
            try:
                await self._round()
                self.problem = ""
            except Exception as error:  # raising it would stop each leader in turn
                problem = f"sealing or compacting failed, and is tried again: {error!r}"[:400]
                if problem != self.problem:
                    log.warning("%s: %s", self._node.name, problem)
                self.problem = problem

    async def _round(self) -> None:
        status = await status_of(self._etcd, self._node)
        if status is None or status.is_learner or not status.leader:
            return
        is_full = status.is_full
        await self._defragment_if_wasteful(status, is_full)
        if not status.is_leader:
            self._cannot_seal = False
            return
        excess_bytes = status.db_size_in_use - self._quota_bytes * SEALED_ABOVE
        is_urgent = status.db_size_in_use > self._quota_bytes * URGENT_ABOVE
        due_revision = self._compacted_at + (1 if is_full else COMPACT_AFTER_REVISIONS)
        must_seal = status.db_size_in_use > self._quota_bytes * (1 - ROOM)
        if status.header.revision >= due_revision and not (
            is_full and must_seal and self._cannot_seal
        ):
            await self._tidy(status)
        if is_full and not must_seal:
            is_full = not await self._disarm_if_roomy()
        stop_s = time.monotonic() + SEALING_S
        while True:
            try:
                if not is_full:
                    await self.catalogue()
                sealed_bytes = await self._seal_in_turn(is_urgent) if excess_bytes > 0 else 0
            except Exception:
                self._cannot_seal = True
                raise
            self._cannot_seal = False
            # It may have filled up while this waited for the stores.
            status = await status_of(self._etcd, self._node) or status
            if is_full := status.is_full:
                await self._defragment_if_wasteful(status, is_full)  # writes wait for this file too
                is_full = not await self._disarm_if_roomy()
            if not sealed_bytes:
                return
            excess_bytes, self._compacted_at = excess_bytes - sealed_bytes, 0
            if time.monotonic() > stop_s:
                return

    async def _tidy(self, status: Status) -> None:
        self._is_tidying = True
        try:
            await self._compact(status.header.revision)
            if status.db_size_in_use > self._quota_bytes * URGENT_ABOVE:
                await self._shorten_alarm_log(status.is_full)
            if not status.is_full:
                await self._ledger.events.trim()
        finally:
            self._is_tidying = False

    async def _shorten_alarm_log(self, is_full: bool) -> None:
        try:
            await self._ledger.events.trim_to_size(is_full=is_full)
        except Unavailable:  # sealing must go on. A ledger that has just filled up is tidied again
            self._compacted_at = 0

    async def _seal_in_turn(self, is_urgent: bool) -> int:
        async with self._sealing:
            sealed_bytes = await self.seal(is_urgent=is_urgent)
        self._cannot_seal = False
        return sealed_bytes

    async def seal(self, *, is_urgent: bool = False) -> int:
        """Moves the oldest bodies to the stores, and gives their size. It puts no key, so it works
        on a full quota."""
        for more in count():
            if not (entries := await self._oldest_segment(is_urgent, more)):
                return 0
            if await self._put_segment(entries, is_urgent):
                break
        span = {"key": keys.RECORDS, "range_end": keys.record(entries[-1].sequence + 1)}
        await self._etcd.ask_any("kv/deleterange", span, Json)
        log.info("sealed records %d to %d", entries[0].sequence, entries[-1].sequence)
        return sum(len(entry.body) for entry in entries)

    async def _put_segment(self, entries: list[Entry], is_urgent: bool) -> bool:
        """False if its name is taken, by an earlier try that was compressed or cut otherwise."""
        segment = await asyncio.to_thread(_checked_segment, entries)
        name, content = segment.summary().name, msgspec.msgpack.encode(segment)
        try:
            await self._ledger.archive.put_sealed(name, content, is_urgent=is_urgent)
        except ArchiveUnavailable:
            raise
        except UserError:
            return False
        return True

    async def catalogue(self) -> None:
        """Lists the segments that were sealed, and drops their slots from etcd."""
        marks = (await self._etcd.range(keys.SEALED)).kvs
        listed, edits = (int(marks[0].value), marks[0].version) if marks else (0, 0)
        segments = segments_after(listed, self._etcd, self._ledger.archive)
        unlisted = [_listing(line, slots) async for line, slots in segments]
        if unlisted and (await self._etcd.agreed([read(keys.SEALED)])).pairs(0) != marks:
            return
        # Oldest first: a revision is allowed only while the version before it has its slot.
        for turn, steps in enumerate(reversed(unlisted)):
            done = await self._etcd.transact(steps, [written(keys.SEALED, edits + turn)])
            if not done.succeeded:
                return

    async def _oldest_segment(self, is_urgent: bool, more: int = 0) -> list[Entry]:
        """Empty unless there is a whole one, so that every keeper cuts at the same place.

        With `more` records than that, it gets another name.
        """
        head = await self._ledger.peek_head()
        stop = head.sequence - UNSEALED_RECORDS
        entries: list[Entry] = []
        wanted = size_bytes = 0
        while page := await self._ledger.unsealed(wanted, PAGE_RECORDS):
            wanted = page[-1].sequence + 1
            for entry in page:
                if entry.sequence >= stop:
                    return []
                entries.append(entry)
                size_bytes += len(entry.body)
                is_whole = fill_a_segment(len(entries), size_bytes, self._quota_bytes)
                if is_whole and (more := more - 1) < 0:
                    age_s = (head.last_window_end or 0) - max(each.slot.end for each in entries)
                    if not 0 <= age_s <= REVISABLE_S:
                        return entries
                    may_go = is_urgent and age_s > URGENT_REVISABLE_S
                    return entries if may_go and await self._is_crowded(entries[0], head) else []
        return []

    async def _is_crowded(self, oldest: Entry, head: Head) -> bool:
        """Whether the records from that one on take more than their share. etcd's own size cannot
        tell, as it counts a backlog for some time after that has been sealed."""
        wanted, size_bytes = oldest.sequence, 0
        while oldest.sequence > self._crowded_until:
            if not (page := await self._ledger.unsealed(wanted, PAGE_RECORDS)):
                return False
            wanted = page[-1].sequence + 1
            size_bytes += sum(len(entry.body) for entry in page)
            if size_bytes > self._quota_bytes * REVISABLE_SHARE:
                self._crowded_until = head.sequence
        return True

    async def _compact(self, revision: int) -> None:
        try:
            request = {"revision": revision, "physical": True}
            await self._etcd.ask(self._node, "kv/compaction", request, Json, SLOW_TIMEOUT_S)
        except Unavailable as error:
            if "has been compacted" not in str(error):
                raise
        self._compacted_at = revision

    async def _defragment_if_wasteful(self, status: Status, is_full: bool) -> None:
        """A member answers nothing meanwhile, so they take turns while the ledger is working."""
        turn = int(time.time()) // DEFRAGMENT_TURN_S % (2 * len(self._etcd.members))
        # A member's figure is as of its last write, and a full ledger takes none.
        others = await self._statuses() if is_full else []
        in_use = min(each.db_size_in_use for each in (status, *others) if not each.is_learner)
        is_wasteful = status.db_size - in_use > self._quota_bytes * WASTE_ALLOWED
        if is_wasteful and (is_full or turn == 2 * self._etcd.members.index(self._node)):
            self.is_defragmenting = True
            try:
                await self._etcd.ask(self._node, "maintenance/defragment", {}, Json, SLOW_TIMEOUT_S)
            finally:
                self.is_defragmenting = False

    async def _statuses(self) -> list[Status]:
        statuses = await asyncio.gather(*(status_of(self._etcd, n) for n in self._etcd.members))
        return [status for status in statuses if status]

    async def _may_take_writes(self) -> bool:
        if sum(not each.is_learner for each in await list_members(self._etcd, self._node)) < 2:
            return False  # a record would be on one disk
        return all(status.db_size <= self._roomy_bytes for status in await self._statuses())

    async def _disarm_if_roomy(self) -> bool:
        if not await self._may_take_writes():
            return False
        if status := await status_of(self._etcd, self._node):
            self._resumed_at_bytes = max(status.db_size_in_use, self._quota_bytes)
        await allow_writes(self._etcd, self._node)
        log.info("etcd has room and a second voter, and takes writes again")
        return True


def fill_a_segment(records: int, size_bytes: int, quota_bytes: int) -> bool:
    most_bytes = min(SEGMENT_BYTES, quota_bytes * SEALED_ABOVE / 4)
    return size_bytes >= most_bytes or records >= SEGMENT_RECORDS


def _checked_segment(entries: list[Entry]) -> Segment:
    """Another keeper may have sealed some of them while they were read."""
    head = Head(sequence=entries[0].sequence - 1, hash=entries[0].previous_hash)
    for entry in entries:
        head = check_next(head, entry)
    return Segment.pack(entries)


def _listing(line: Summary, slots: list[Slot]) -> list[Json]:
    return [*catalogue_writes(line), *(delete(keys.slot(slot)) for slot in slots)]
