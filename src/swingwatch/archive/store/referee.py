"""Notices that the two halves of a pair store different frames. A liar would not say so itself.

The batches are unpacked in a worker process, since an area chooses how long that takes.
"""

import asyncio
import logging
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from itertools import groupby

from swingwatch.archive.batch import (
    MAX_BATCH_BYTES,
    Batch,
    DamagedBatch,
    damage_if_unreadable,
    is_plainly_frameless,
    unpack,
)
from swingwatch.archive.echoes import differing
from swingwatch.archive.limits import AREA_NAMES, Allowance
from swingwatch.archive.spans import Span, clipped, merged
from swingwatch.archive.store.slots import Slots
from swingwatch.config.halves import is_standby
from swingwatch.system.workers import Overrun, Workers

log = logging.getLogger(__name__)

# Processor time in a second, and at once. Beyond that, batches go unchecked until a replay.
FOR_A_HALF_S, FOR_ALL_S = (0.002, 1.0), (0.2, 10.0)
LONGEST_S = 10.0  # for one look. The first at 2,000 PMUs with a signal map takes 4 s
LARGEST_BYTES = 4 << 20  # unpacked, which is about twice an honest batch
WAITING_BYTES, WAITING_BATCHES = 32 << 20, 16  # of all halves, and of each
SHOWN_S = 600.0
SPANS_KEPT = 64


class Referee:
    def __init__(self, samples: Slots) -> None:
        self._samples, self._workers = samples, Workers()
        self._time: defaultdict[int, Allowance] = defaultdict(lambda: Allowance(*FOR_A_HALF_S))
        self._all_time = Allowance(*FOR_ALL_S)
        self._waiting: dict[int, deque[Batch]] = {}  # by half, in the order of their turns
        self._has_work, self.waiting_bytes = asyncio.Event(), 0
        self._unechoed: dict[int, list[Span]] = {}  # of each area's standby
        self._differed_at_s: dict[int, float] = {}

    def differing_areas(self) -> list[int]:
        since_s = time.monotonic() - SHOWN_S
        return sorted(area for area, at_s in self._differed_at_s.items() if at_s > since_s)

    def look_at(self, batch: Batch) -> None:
        """Only puts it in line."""
        name = batch.name
        if is_standby(name.half):
            if not self._may_have_frames(batch):
                return
            self._unechoed.setdefault(name.area, [])
        elif name.area not in self._unechoed:  # its standby has stored only echoes
            return
        is_full = len(self._waiting.get(name.half, ())) >= WAITING_BATCHES
        if not is_full and self.waiting_bytes < WAITING_BYTES and self._has_time(name.half):
            self._waiting.setdefault(name.half, deque()).append(batch)
            self.waiting_bytes += len(batch.blob)
            self._has_work.set()

    async def run(self) -> None:
        with closing(self._workers):
            while await self._has_work.wait():
                own = self._waiting.pop(half := next(iter(self._waiting)))
                batch = own.popleft()
                if own:
                    self._waiting[half] = own
                if not self._waiting:
                    self._has_work.clear()
                await self._take_turn(batch)
                self.waiting_bytes -= len(batch.blob)

    def _may_have_frames(self, batch: Batch) -> bool:
        """A worker's answer would cost ten times as much."""
        if not self._has_time(half := batch.name.half):
            return False
        started_s, is_frameless = time.thread_time(), is_plainly_frameless(batch)
        self._charge(half, time.thread_time() - started_s)
        return not is_frameless

    def _has_time(self, half: int) -> bool:
        return self._time[half].spend(0) and self._all_time.spend(0)

    def _charge(self, half: int, used_s: float) -> None:
        for each in self._time[half], self._all_time:
            each.spend(used_s, is_owed=True)

    async def _take_turn(self, batch: Batch) -> None:
        name = batch.name
        span = name.start_ms, name.end_ms
        may_differ = is_standby(name.half) or clipped(self._unechoed.get(name.area, ()), span)
        if not (may_differ and self._has_time(name.half)):
            return
        if not await self._ask(name.half, partial(_has_frames, batch)):
            return
        if is_standby(name.half):
            self._unechoed[name.area] = merged([*self._unechoed[name.area], span])[-SPANS_KEPT:]
        others = self._others(batch)
        if others and await self._ask(name.half, partial(_differs, batch, others)):
            self._differed_at_s[name.area] = time.monotonic()

    def _others(self, batch: Batch) -> list[Batch]:
        name, started_s, others = batch.name, time.thread_time(), list[Batch]()
        with suppress(OSError):
            found = self._samples.find(name.area, (name.start_ms, name.end_ms), AREA_NAMES)
            for _, names in groupby((n for n in found if n.half != name.half), lambda n: n.slot):
                others += filter(None, self._samples.get_some(list(names), MAX_BATCH_BYTES))
        self._charge(name.half, time.thread_time() - started_s)
        return others

    async def _ask(self, half: int, question: Callable[[], bool]) -> bool:
        try:
            return await self._workers.call(half, question, LONGEST_S)
        except (Overrun, DamagedBatch, MemoryError):
            return False
        except OSError as error:
            log.error("cannot compare the halves of a pair: %s", error)
            return False
        finally:
            self._charge(half, self._workers.used_s.pop(half, LONGEST_S))


def _has_frames(batch: Batch) -> bool:
    return bool(unpack(batch, LARGEST_BYTES).runs)


def _differs(batch: Batch, others: list[Batch]) -> bool:
    runs = unpack(batch, LARGEST_BYTES).runs
    for other in others:
        with suppress(DamagedBatch), damage_if_unreadable():
            if differing(runs + unpack(other, LARGEST_BYTES).runs):
                return True
    return False
