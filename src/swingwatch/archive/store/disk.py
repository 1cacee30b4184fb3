"""Everything that one store keeps, and the rules for what it lets in and lets go."""

import fcntl
import math
import os
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

from swingwatch.archive.batch import MAX_EXTENT_MS, SLOT_MS, Batch, BatchName
from swingwatch.archive.limits import backlog_ms, first_kept_slot, room_bytes, shares_bytes
from swingwatch.archive.messages import Refusal
from swingwatch.archive.spans import ALL_TIME, Span, common, length_of, merged
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.database import check_format
from swingwatch.archive.store.holds import Holds
from swingwatch.archive.store.promises import Promises, Row
from swingwatch.archive.store.sealed import SealedFiles
from swingwatch.archive.store.slots import Slots
from swingwatch.archive.store.stops import LEAST_S, Stops, waits_s
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.files import OWNER_ONLY, make_private, open_private, sync_folder

EXPIRED_PREFIX = "first-slot."  # a file's name, where no flipped bit in the data can reach it
FUTURE_MS = 1_200_000
REPAIR_SHARE = 1.25  # repair may exceed an area's share by this much, as stores differ a little


class StoreFolder:
    """The files of a store, or of a backup."""

    def __init__(self, folder: Path, retention_s: int) -> None:
        check_format(folder)
        self.samples = Slots(folder / "samples")
        self.promises = Promises(folder / "promises.sqlite", retention_s)
        self.sealed = SealedFiles(folder / "sealed")
        self.holds = Holds(folder / "holds")
        self.stops = Stops(folder)

    def close(self) -> None:
        self.samples.close()
        self.promises.close()


class StoreDisk(StoreFolder):
    def __init__(self, context: NodeContext, clock: StoreClock) -> None:
        self.folder, self.clock, self.settings = context.data_dir, clock, context.config.archive
        self.pmus = {node.number: node.pmus for node in context.config.with_role("area")}
        self.areas = set(self.pmus)
        self._hostile_budget = context.config.hostile_budget
        make_private(self.folder)
        self._lock = open(self.folder / "lock", "a", opener=open_private)  # noqa: SIM115
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self._lock.close()
            raise UserError(f"another store is using {self.folder}") from None
        super().__init__(self.folder, self.settings.retention_s)
        self.held_usage: Counter[int] = Counter()  # by area, in slots that have expired
        for folder in (self.folder, self.folder.parent, self.folder.parent.parent):
            sync_folder(folder)
        marked = (int(each.suffix[1:]) for each in self.folder.glob(f"{EXPIRED_PREFIX}*"))
        self.first_slot = min(marked, default=0)  # earlier ones have expired
        self.room_bytes, self._shares = 0, dict[int, float]()
        self.accepted_ms: Span = (0, 0)
        self._is_resumed = False
        self.measure()

    def close(self) -> None:
        super().close()
        self._lock.close()

    def measure(self) -> None:
        self.room_bytes = room_bytes(self.folder, self.settings)
        capacity = self.samples.usage.total() - self.held_usage.total() + max(0, self.room_bytes)
        self._shares = shares_bytes(self.settings, self.pmus, capacity, self.used_bytes)
        with suppress(OSError):  # the ranges are copied again, and nothing expires early meanwhile
            if ends_ms := sorted(self.promises.newest_ms(self.areas), reverse=True):
                newest_s = ends_ms[: self._hostile_budget + 1][-1] / 1000
                if not self.clock.has_samples:
                    self._resume(int(newest_s))
                self.clock.sampled(newest_s)
            self.stops.refute([self.clock.ran_s()])
        first_ms, last_ms = (round(time_s * 1000) for time_s in self.clock.possible_s())
        earliest_ms = max(first_ms - backlog_ms(self.settings), self.expired_before_ms)
        self.accepted_ms = (earliest_ms, last_ms + FUTURE_MS)

    def _resume(self, newest_s: int) -> None:
        """Lets expiry go on after a start from where it was, over however many stops."""
        wall_s = int(self.clock.wall())
        # If neither the clock nor the samples have reached its end, a clock was ahead.
        stops = [stop for stop in self.stops.all if stop[1] <= max(wall_s, newest_s + LEAST_S)]
        if wall_s - newest_s > LEAST_S and not self._is_resumed:
            stops.append((newest_s, wall_s))
        self._is_resumed = True
        waits = waits_s(merged(stops), newest_s, self.settings)
        self.clock.resume(
            (newest_s - length_of(waits, (stop[0], newest_s)), wait_s)
            for stop, wait_s in waits.items()
        )
        with suppress(OSError):  # a disk that cannot be written acknowledges nothing either
            self.stops.replace(list(waits))

    def learn_stops(self, stops: list[Span]) -> None:
        """A new disk takes them from the other stores, along with its first ranges."""
        if not self._is_resumed:
            self.stops.add(stops)

    def refute_stops(self, ran: list[Span]) -> None:
        """Other stores ran through those times, so it was only this one that was away."""
        with suppress(OSError):
            if self._is_resumed and self.stops.refute(ran):
                self.clock.start_afresh()
                self.measure()

    def check_in_place(self) -> None:
        """Files that are deleted or swapped while open go on taking writes, and lose them."""
        try:
            same = os.path.samestat(os.fstat(self._lock.fileno()), (self.folder / "lock").stat())
        except FileNotFoundError:
            same = False
        if not same:
            raise UserError(f"{self.folder} was removed or replaced while the store was running")

    @property
    def expired_before_ms(self) -> int:
        """A batch in an expired slot can reach this far into the next one."""
        return self.first_slot and self.first_slot * SLOT_MS + MAX_EXTENT_MS

    def refusal(self, name: BatchName) -> Refusal | None:
        if name.end_ms < self.accepted_ms[0] or name.start_ms > self.accepted_ms[1]:
            return "out_of_time"
        if self.room_bytes <= 0:
            return "full"
        return "over_share" if self.used_bytes(name.area) >= self.share_bytes(name.area) else None

    def share_bytes(self, area: int) -> float:
        """An area that has left the cluster adds no samples, and keeps its copies."""
        return self._shares.get(area, math.inf)

    def used_bytes(self, area: int) -> int:
        """Of its share. What is held has a budget of its own."""
        return self.samples.usage[area] - self.held_usage[area]

    def greedy_areas(self) -> list[int]:
        return sorted(a for a in self.samples.usage if self.used_bytes(a) >= self.share_bytes(a))

    def keeps(self, slot: int) -> bool:
        return slot >= self.first_slot or slot in self.holds.by_slot or not self.holds.is_confirmed

    def kept_spans(self, area: int) -> list[Span]:
        if not self.holds.is_confirmed:
            return [ALL_TIME]
        return merged([(self.expired_before_ms, ALL_TIME[1]), *self.holds.spans(area)])

    def kept_parts(self, rows: list[Row]) -> Iterator[Row]:
        """Of the ranges that another node sends."""
        kept = cache(self.kept_spans)
        for area, lane, start, end in rows:
            is_recent = start >= self.expired_before_ms
            for part in [(start, end)] if is_recent else common([(start, end)], kept(area)):
                yield area, lane, *part

    def still_wanted(self, batches: list[Batch]) -> list[Batch]:
        return [b for b in batches if b.name.slot >= self.first_slot or self.holds.covers(b.name)]

    def may_repair(self, name: BatchName, beyond_share: bool) -> bool:
        if name.slot < self.first_slot:
            return self.holds.covers(name)
        return beyond_share or self.has_room_for(name.area)

    def has_room_for(self, area: int) -> bool:
        """To repair its samples."""
        return self.used_bytes(area) < REPAIR_SHARE * self.share_bytes(area)

    async def expire(self) -> None:
        if (now_s := self.clock.surely_past_s()) is None:
            return
        first_slot = first_kept_slot(self.settings, round(now_s * 1000))
        was_ahead = self.expired_before_ms > self.clock.consensus_s() * 1000
        if moves := first_slot > self.first_slot or (was_ahead and first_slot < self.first_slot):
            self.first_slot = first_slot
        for slot in [slot for slot in self.samples.slots if not self.keeps(slot)]:
            await self.samples.remove(slot)
        if moves:  # last, as the disk may have been full
            for marker in self.folder.glob(f"{EXPIRED_PREFIX}*"):
                marker.unlink()
            (self.folder / f"{EXPIRED_PREFIX}{first_slot}").touch(OWNER_ONLY)
