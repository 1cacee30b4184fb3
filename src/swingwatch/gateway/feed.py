"""The gateway's view of the ledger: the newest records in memory, and which windows are late."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Awaitable
from contextlib import suppress
from functools import partial
from itertools import islice, takewhile
from typing import NamedTuple, TypeVar

from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.events import heartbeat, overdue_event, record_event
from swingwatch.gateway.late import LateWindows
from swingwatch.gateway.overdue import (
    Deadlines,
    Overdue,
    can_be_late,
    has_deadline,
    overdue,
    tick,
)
from swingwatch.gateway.shared_read import SharedRead
from swingwatch.gateway.subscribers import Subscribers
from swingwatch.ledger.chain import Slot
from swingwatch.ledger.client import Entry, Head, Ledger, Unavailable
from swingwatch.ledger.etcd import insist
from swingwatch.protocol.timing import latest_end
from swingwatch.record import Record, Series

KEPT_RECORDS = 256  # about seven minutes. A client that is further behind reads the ledger
PAGE_RECORDS = 64
CACHED_RECORDS = 2048  # of older ones, shared by all the clients that are catching up
READ_TIMEOUT_S = 1.0  # outlasts a ledger election
PATIENCE_S = 15.0
RETRY_S = 0.1
FIRST_LOOK_S = 0.5
HEARTBEAT_PHASE_S = 1.0  # after a window's end, when its record has usually gone out
BULK_READS = 4
SPARE_VERSIONS = 16  # more than a window ever has


Result = TypeVar("Result")


class _Held(NamedTuple):
    slot: Slot
    entry: Entry


class Feed:
    def __init__(self, ledger: Ledger, clock: ClusterClock) -> None:
        self.ledger, self.clock = ledger, clock
        self.subscribers = Subscribers()
        self.started = asyncio.Event()  # set once the ledger has answered
        self.sequence = 0
        self.last_window_end: int | None = None
        self.last_delay_s: float | None = None
        self.overdue_count = 0
        self.late_windows = LateWindows(clock)
        self._bulk_reads = asyncio.Semaphore(BULK_READS)  # history must not starve the appends
        self._recent: deque[_Held] = deque()
        self._older: dict[int, Entry] = {}
        self._older_is_in_use = self._has_looked = False
        self._versions: dict[tuple[Series, int], dict[int, Entry]] = {}
        self._grew = asyncio.Event()
        self._deadlines = Deadlines()
        self._read_head = SharedRead(lambda: ledger.head(timeout_s=READ_TIMEOUT_S))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow())
            tasks.create_task(self._keep_time())

    async def first_look(self) -> None:
        """Gives the ledger a moment to answer, so that a restart sends no false `overdue`."""
        with suppress(TimeoutError):
            async with asyncio.timeout(FIRST_LOOK_S):
                await self.started.wait()

    def overdue(self) -> Overdue | None:
        """The newest overdue window. What one client is told, every stream is told too."""
        now_s = self.clock.now_s()
        for due_end in self._deadlines.newly_overdue(now_s) if self._has_looked else ():
            self.overdue_count += 1
            self.subscribers.announce(overdue_event(overdue(due_end)))
        end = self._deadlines.overdue_end(now_s)
        return None if end is None else overdue(end)

    def is_late(self, record: Record) -> bool:
        """Whether it would be late for a stream's client that got it now."""
        now_s = self.clock.now_s()
        return can_be_late(record) and self._deadlines.is_late(record.window.end, now_s)

    def was_overdue(self, record: Record) -> bool:
        """Whether it is an estimate that must not stand as the current one."""
        return can_be_late(record) and self._deadlines.was_overdue(record.window.end)

    def late_age_s(self, record: Record) -> float | None:
        """How old it was when it reached this gateway, if it came late since this one started."""
        return self.late_windows.age_of(record.window.end) if can_be_late(record) else None

    async def head(self) -> Head:
        """Linearizable. Raises Unavailable."""
        return await _within(READ_TIMEOUT_S, self._read_head())

    def remembered(self, series: Series, end: int, version: int) -> Entry | None:
        return self._versions.get((series, end), {}).get(version)

    async def find(self, head: Head, series: Series, end: int, version: int | None) -> Entry | None:
        """True as of `head` at least. Raises Unavailable."""
        versions = self._versions.get((series, end))
        if version is None and versions and self.sequence >= head.sequence:
            return versions[max(versions)]
        return await self.ledger.get(series, end, version, timeout_s=READ_TIMEOUT_S)

    async def page(self, after_sequence: int) -> list[Entry]:
        """Some records that follow, for `after_sequence` below ours. Waits out an outage."""
        return await insist(lambda: self._page(after_sequence))

    async def _page(self, after_sequence: int) -> list[Entry]:
        if (skipped := len(self._recent) - (self.sequence - after_sequence)) < 0:
            return (await self._older_page(after_sequence))[: self.sequence - after_sequence]
        return [held.entry for held in islice(self._recent, skipped, skipped + PAGE_RECORDS)]

    async def _older_page(self, after_sequence: int) -> list[Entry]:
        first, self._older_is_in_use = after_sequence + 1, True
        if first not in self._older:
            async with self._bulk_reads:
                if first not in self._older:
                    entries = await self.ledger.page(after_sequence)
                    self._older |= {entry.sequence: entry for entry in entries[:CACHED_RECORDS]}
        wanted = takewhile(self._older.__contains__, range(first, first + PAGE_RECORDS))
        page = [self._older[sequence] for sequence in wanted]
        for sequence in list(islice(self._older, max(0, len(self._older) - CACHED_RECORDS))):
            del self._older[sequence]
        return page

    async def history(
        self, series: Series, from_end: int, to_end: int, limit: int
    ) -> tuple[list[Entry], int | None]:
        """About `limit` records, with every version of each window, and where to go on from."""
        async with self._bulk_reads:
            entries = await self.ledger.between(series, from_end, to_end, limit + SPARE_VERSIONS)
        if len(entries) <= limit:
            return entries, None
        last_end = entries[limit - 1].slot.end
        rest = [entry for entry in entries[limit:] if entry.slot.end == last_end]
        more = limit + len(rest) < len(entries)
        return entries[:limit] + rest, last_end + 1 if more else None

    async def standing(
        self, series: Series, from_end: int, to_end: int
    ) -> AsyncIterator[list[Record]]:
        """Yields the highest version of each window, page by page. Raises Unavailable, but once
        it has begun, it waits out a brief outage of the ledger."""
        entries, next_from = await self.history(series, from_end, to_end, PAGE_RECORDS)
        while True:
            records = (decode_record(entry.body) for entry in entries)
            yield list({record.window.end: record for record in records}.values())
            if next_from is None:
                return
            read = partial(self.history, series, next_from, to_end, PAGE_RECORDS)
            entries, next_from = await _within(PATIENCE_S, insist(read))

    async def entries(self, after_sequence: int) -> AsyncIterator[Entry]:
        """For ever, and each only after the stream's clients have had it."""
        while True:
            while self.sequence <= after_sequence:
                await self._grew.wait()
            for entry in await self.page(after_sequence):
                after_sequence = entry.sequence
                yield entry

    async def _follow(self) -> None:
        head = await insist(self.head)
        self.sequence, self.last_window_end = head.sequence, head.last_window_end
        if head.last_window_end is not None:
            self._deadlines.found_recorded(head.last_window_end, self.clock.now_s())
        self.started.set()
        async for entry in self.ledger.follow(self.sequence):
            self._publish(entry)
            await asyncio.sleep(0)  # sockets are written between turns, and a backlog is long

    def _publish(self, entry: Entry) -> None:
        record = decode_record(entry.body)
        slot = Slot(record.series, record.window.end, record.version)
        if record.decided_at is not None:
            self.clock.at_least(record.decided_at)
        if can_be_late(record):
            self.overdue()  # after a pause, its record may be read before the timer runs
        if is_late := self.is_late(record):
            self.late_windows.add(slot.end)
        event = record_event(entry.sequence, entry.body, is_late=is_late)
        self.subscribers.publish(entry.sequence, event)
        self._remember(slot, entry)
        if has_deadline(record):
            self.last_window_end = slot.end
            self._deadlines.recorded(slot.end)
            self.last_delay_s = self.clock.now_s() - slot.end
        self._grew.set()
        self._grew.clear()

    def _remember(self, slot: Slot, entry: Entry) -> None:
        self.sequence = entry.sequence
        self._recent.append(_Held(slot, entry))
        self._versions.setdefault((slot.series, slot.end), {})[slot.version] = entry
        if len(self._recent) > KEPT_RECORDS:
            old = self._recent.popleft().slot
            del self._versions[old.series, old.end][old.version]
            if not self._versions[old.series, old.end]:
                del self._versions[old.series, old.end]

    async def _keep_time(self) -> None:
        await self.first_look()
        beaten_end = 0
        self._deadlines.newly_overdue(self.clock.now_s())  # clients are told these as they connect
        self._has_looked = True
        while True:
            await tick(self.clock)
            self.overdue()
            now_s = self.clock.now_s()
            if beaten_end != (end := latest_end(now_s - HEARTBEAT_PHASE_S)):
                beaten_end = end
                self.subscribers.announce(heartbeat(now_s))
                if not self._older_is_in_use:
                    self._older.clear()
                self._older_is_in_use = False


async def _within(timeout_s: float, read: Awaitable[Result]) -> Result:
    try:
        return await asyncio.wait_for(read, timeout_s)
    except TimeoutError:
        raise Unavailable("the ledger did not answer in time") from None
