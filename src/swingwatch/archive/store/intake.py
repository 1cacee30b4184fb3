"""Gathers writes into groups, and answers each only once its group is synced."""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from swingwatch.archive.batch import Batch
from swingwatch.archive.limits import PMU_BYTES_PER_S
from swingwatch.archive.messages import Done, Refused, encode
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.promises import Row
from swingwatch.config.halves import area_of
from swingwatch.net.links import Link

log = logging.getLogger(__name__)

GATHER_S = 0.06  # fewer syncs, on a disk that the ledger may share, for a little delay
# It hears nothing during a nap. So it takes none during a flood, while connections wait for their
# handshakes, or so soon after a read that others may follow.
NAPS, READING_S = 3, 1.0
RATE_MEMORY_S = 60.0
GATHER_BYTES = 4 << 20
SLOW_S = 1.0
FAILURE_SHOWN_S = 30.0
SHARED_BYTES_PER_S = 64e6  # for all the areas that send as fast as they can. A core takes more
TURN_S = (0.005, 1.0)  # a shorter wait is not worth a timer, and a longer one breaks the link
COUNTED_S = 10.0  # an area that sends too little in this time to wait for its turn starts afresh

Asker = tuple[Link, int]


class Intake:
    def __init__(self, disk: StoreDisk) -> None:
        self._disk, self.read_at_s = disk, -math.inf
        self._batches: defaultdict[int, list[tuple[Batch, Asker]]] = defaultdict(list)
        self._promises: list[tuple[list[Row], Asker]] = []
        self._waiting, self._gathered_bytes = asyncio.Event(), 0
        self._recent_bytes, self._recent_at_s = 0.0, time.monotonic()
        self._turns: dict[Link, asyncio.Task[None]] = {}  # the links that wait for theirs
        self._taken = defaultdict[int, int](int)  # bytes from each half, since it last waited
        self._counted_from_s = time.monotonic()
        self._failure, self._failed_at_s = "", -math.inf
        self.is_failing = False  # its last write of batches failed

    def add_batch(self, batch: Batch, asker: Asker) -> None:
        disk, name, size_bytes = self._disk, batch.name, len(batch.blob)
        disk.note_acknowledging(name.half, name.start_ms)
        disk.restored.note(name)
        self._batches[name.slot].append((batch, asker))
        disk.room_bytes -= size_bytes
        self._gathered_bytes += size_bytes
        if self._gathered_bytes > GATHER_BYTES:  # as after a pause, when every link has a backlog
            self._commit()
        else:
            self._waiting.set()

    def take_turns(self, link: Link, half: int, size_bytes: int) -> None:
        """Shares the store's time, so that backlogs and floods slow only one another. An area whose
        size is known gets twice its rate besides."""
        taken = self._taken[half] = self._taken[half] + size_bytes
        rate = SHARED_BYTES_PER_S / (len(self._turns) + 1)
        if taken < rate * TURN_S[0]:
            return
        pmus = self._disk.pmus.get(area_of(half), 0)
        wait_s = taken / (rate + 2 * PMU_BYTES_PER_S * pmus)
        if wait_s > TURN_S[0] and link not in self._turns:
            del self._taken[half]
            self._turns[link] = asyncio.create_task(link.hold_off(min(wait_s, TURN_S[1])))
            self._turns[link].add_done_callback(lambda _: self._turns.pop(link))

    def add_promises(self, rows: list[Row], asker: Asker) -> None:
        if asker[0].role == "area":
            rows = self._disk.restored.take(asker[0].peer, rows)
        self._promises.append((rows, asker))
        self._waiting.set()

    def bytes_per_s(self) -> float:
        fading = math.exp((self._recent_at_s - time.monotonic()) / RATE_MEMORY_S)
        return self._recent_bytes * fading / RATE_MEMORY_S

    def problem(self) -> str:
        return self._failure if time.monotonic() - self._failed_at_s < FAILURE_SHOWN_S else ""

    async def run(self, has_callers: Callable[[], object]) -> None:
        """Writes on the event loop: a store has nothing better to do while its disk is busy."""
        while True:
            await self._waiting.wait()
            for _ in range(NAPS):
                if self._turns or has_callers() or time.monotonic() < self.read_at_s + READING_S:
                    await asyncio.sleep(GATHER_S / NAPS)
                else:  # one wake-up for many messages saves a fifth of a store's processor time
                    time.sleep(GATHER_S / NAPS)
                    await asyncio.sleep(0)
            self._waiting.clear()
            self._commit()

    def _commit(self) -> None:
        started_s, self._gathered_bytes = time.monotonic(), 0
        if started_s > self._counted_from_s + COUNTED_S:
            self._counted_from_s = started_s
            self._taken.clear()
        self._commit_promises()
        while self._batches:
            self._commit_batches(*self._batches.popitem())
        if (taken_s := time.monotonic() - started_s) > SLOW_S:
            self._report(f"its disk took {taken_s:.1f} s to sync")

    def _commit_promises(self) -> None:
        """A promise that joins many ranges takes several turns, and is answered after the last."""
        promises, self._promises = self._promises, []
        with self._answering(askers := [asker for _, asker in promises]):
            self._disk.backlogs.save()
            left = self._disk.promises.add_some(rows for rows, _ in promises)
            outcomes = list(zip(left, askers, strict=True))
            askers[:] = [asker for rows, asker in outcomes if not rows]
            for rows, asker in outcomes:
                if rows:
                    self.add_promises(rows, asker)

    def _commit_batches(self, slot: int, entries: list[tuple[Batch, Asker]]) -> None:
        self.is_failing = True
        with self._answering([asker for _, asker in entries]):
            self._disk.backlogs.save()
            gained = self._disk.samples.add(slot, [batch for batch, _ in entries])
            self._recent_bytes = self.bytes_per_s() * RATE_MEMORY_S + gained
            self._recent_at_s, self.is_failing = time.monotonic(), False

    def _report(self, trouble: str) -> None:
        if not self.problem():
            log.error("%s", trouble)
            self._failure, self._failed_at_s = trouble, time.monotonic()

    @contextmanager
    def _answering(self, askers: list[Asker]) -> Iterator[None]:
        """Around a synced write."""
        failure = None
        try:
            yield
        except OSError as error:
            self._report(failure := f"a write failed: {error}")
        self._disk.check_in_place()
        for link, number in askers:
            if number:
                link.send(encode(Refused("disk_error", id=number) if failure else Done(id=number)))
