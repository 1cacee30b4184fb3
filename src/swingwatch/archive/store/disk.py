"""Everything that one store keeps, and the rules for what it lets in and lets go."""

import asyncio
import fcntl
import math
import os
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, reduce
from operator import or_
from pathlib import Path
from statistics import median

from swingwatch.archive.batch import MAX_EXTENT_MS, SLOT_MS, Batch, BatchName, digest_of
from swingwatch.archive.duties import duties
from swingwatch.archive.limits import (
    TIMELY_MS,
    UPGRADED_FILE,
    backlog_ms,
    by_larger_half,
    needed_bytes,
    room_bytes,
    shares_bytes,
    with_loans,
    with_standbys,
)
from swingwatch.archive.messages import Refusal
from swingwatch.archive.placement import areas_at, writable_stores
from swingwatch.archive.spans import ALL_TIME, Span, common, merged
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.database import check_format
from swingwatch.archive.store.expiry import (
    Backlogs,
    TurnedAway,
    first_kept_slot,
    outlived_slots,
    slot_acknowledged_at,
    start_of,
)
from swingwatch.archive.store.holds import Holds
from swingwatch.archive.store.promises import Promises, Row
from swingwatch.archive.store.restored import RESTORED_PREFIX, Restored
from swingwatch.archive.store.sealed import SealedFiles
from swingwatch.archive.store.slots import Slots
from swingwatch.config import ArchiveSettings, ClusterConfig, NodeContext
from swingwatch.config.halves import area_of
from swingwatch.errors import UserError
from swingwatch.system.files import OWNER_ONLY, make_private, open_private, sync_folder

EXPIRED_PREFIX = "first-slot."  # a file's name, where no flipped bit in the data can reach it
HELD_PREFIX = "held-room."  # likewise
NOTED_FILE = "backlogs-noted"  # no backlog on this disk lacks its note
USUAL_HELD_BYTES = ArchiveSettings().held_bytes
HELD_S = 7200  # of all samples, which is sixty events of two minutes
LEAST_MEASURED_S = 30.0
FUTURE_MS = 1_200_000
# A full measurement takes 10 microseconds for each half. So the turns of the upkeep between two
# grow with the halves, up to five, unless the room has changed by this share.
HALVES_A_TURN, MOST_TURNS, ROOM_CHANGE = 400, 5, 0.01
REPAIR_SHARE = 1.25  # repair may exceed an area's share by this much, as stores differ a little


def absence_of(folder: Path) -> str:
    """For a store's folder that is a link to another disk."""
    if not folder.is_symlink() or os.path.exists(folder):  # noqa: PTH110, as a dead disk raises
        return ""
    return (
        f"there is no {folder.readlink()}: mount its disk. "
        "If that disk has been replaced, make this folder on the new one"
    )


class StoreFolder:
    """The files of a store, or of a backup."""

    def __init__(self, folder: Path, retention_s: int) -> None:
        check_format(folder)
        self.samples = Slots(folder / "samples")
        self.promises = Promises(folder / "promises.sqlite", retention_s)
        self.sealed = SealedFiles(folder / "sealed")
        self.holds = Holds(folder / "holds")
        self.backlogs = Backlogs(folder, retention_s)

    def close(self) -> None:
        self.samples.close()
        self.promises.close()


class StoreDisk(StoreFolder):
    def __init__(self, context: NodeContext, clock: StoreClock) -> None:
        self.folder, self.clock, self.settings = context.data_dir, clock, context.config.archive
        self._name = context.name
        context.follow(lambda: self._take_areas(context.config))
        if absence := absence_of(self.folder):
            raise UserError(absence)
        make_private(self.folder)
        self._lock = open(self.folder / "lock", "a", opener=open_private)  # noqa: SIM115
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self._lock.close()
            raise UserError(f"another store is using {self.folder}") from None
        super().__init__(self.folder, self.settings.retention_s)
        self.turned_away, self.restored = TurnedAway(self.folder), Restored(self.folder)
        self.held_usage: Counter[int] = Counter()  # by half, in slots that have expired
        self.lent_usage: Counter[int] = Counter()  # likewise, kept by the other half's backlog
        for folder in (self.folder, self.folder.parent, self.folder.parent.parent):
            sync_folder(folder)
        marked = (int(each.suffix[1:]) for each in self.folder.glob(f"{EXPIRED_PREFIX}*"))
        self.first_slot = min(marked, default=0)  # earlier ones have expired
        self.room_bytes, self._shares = 0, dict[int, float]()
        self._promised_bytes = math.inf  # of that room, to new samples of its own areas
        self.awaited_bytes = 0  # kept from all samples, so that `surplus.py` can free more
        # As of `measure`: by half, by each area's larger half, and the halves whose share is less.
        self.needs: dict[int, float] = {}
        self.area_needs: dict[int, int] = {}
        self.outgrowing: list[int] = []
        self._sampled = set[int](), set[int]()  # the halves that have samples, and their areas
        self.accepted_ms: Span = (0, 0)
        rooms = (int(each.suffix[1:]) for each in self.folder.glob(f"{HELD_PREFIX}*"))
        self._held_room_bytes = max(rooms, default=USUAL_HELD_BYTES)
        self._peaks = set[int](), dict[int, float]()
        self._counted_at: object = None
        self._newest_ms: int | None = None
        # An upgrade from 0.6.0 starts on that release's settings, which have no version.
        is_upgraded = not context.config.version or (self.folder / UPGRADED_FILE).exists()
        self._may_lack_notes = is_upgraded and not (self.folder / NOTED_FILE).exists()
        if self._may_lack_notes and not self.samples.slots:
            self._finish_notes()
        self.measure()

    def _take_areas(self, config: ClusterConfig) -> None:
        self.pmus = {node.number: node.pmus for node in config.with_role("area")}
        self._turns_left = 0  # until the next full measurement
        self.paired = {node.number for node in config.with_role("standby")}
        self.areas, self._hostile_budget = set(self.pmus), config.hostile_budget
        self.duty, stores = duties(config)[self._name], writable_stores(config)
        self._load_pmus = self.duty.load(self.pmus)
        # An area that has left the cluster still has homes.
        self._is_home = cache(lambda area: bool(areas_at(self._name, [area], stores)))

    def close(self) -> None:
        super().close()
        self._lock.close()

    def measure_if_due(self) -> None:
        """Once in each turn of the upkeep. The room is always measured."""
        room, self._turns_left = room_bytes(self.folder, self.settings), self._turns_left - 1
        if self._turns_left > 0 and abs(room - self._shared_room) < ROOM_CHANGE * room:
            self.room_bytes = room - self.awaited_bytes
        else:
            self.measure()

    def measure(self) -> None:
        self.room_bytes = self._shared_room = room_bytes(self.folder, self.settings)
        turns = min(len(self.samples.usage) // HALVES_A_TURN, MOST_TURNS)
        self._turns_left = turns if self.samples.is_surveyed else 0
        capacity = self.samples.usage.total() - self.held_usage.total() + max(0, self.room_bytes)
        rates = self._rates()
        self._share_out(capacity, rates)
        self.needs = self._needs_at(rates)
        self._keep_room(self.needs)
        self.room_bytes -= self.awaited_bytes
        with suppress(OSError):  # the ranges are copied again, and nothing expires early meanwhile
            newest = Counter(self.promises.newest_ms(self.areas))
            newest |= Counter(self.turned_away.newest_ms())
            ends_ms = sorted((newest[area] for area in self.areas & newest.keys()), reverse=True)
            self._newest_ms = ends_ms[: self._hostile_budget + 1][-1] if ends_ms else None
        self.clock.weigh_areas(self.areas, self._hostile_budget)
        self.clock.sampled(self._newest_ms and self._newest_ms / 1000)
        first_ms, last_ms = (round(time_s * 1000) for time_s in self.clock.possible_s())
        earliest_ms = max(first_ms - backlog_ms(self.settings), self.expired_before_ms)
        self.accepted_ms = (earliest_ms, last_ms + FUTURE_MS)

    def _share_out(self, capacity: int, rates: dict[int, float]) -> None:
        pmus, used = self.pmus, self._used_by_larger_half
        shares = shares_bytes(self.settings, pmus, capacity, used, self._load_pmus)
        sized = {area: shares[area] for area in pmus if pmus[area]}
        sized_bytes = sum(sized.values()) * self._load_pmus / max(1, sum(pmus.values()))
        others = {area: shares[area] for area in pmus if not pmus[area]}
        paired, budget = self.paired & others.keys(), self._hostile_budget
        sized |= {~area: sized[area] for area in self.paired & sized.keys()}
        self._shares = sized | with_standbys(others, paired, capacity - sized_bytes, budget)
        if self.samples.is_surveyed and rates:
            unused = sized_bytes - sum(min(self.used_bytes(half), sized[half]) for half in sized)
            self._lend(rates, capacity, self.room_bytes - max(0, unused))

    def _keep_room(self, needs: dict[int, float]) -> None:
        """For new samples of its own areas, and to rewrite a slot that has others' as well."""
        self.area_needs = by_larger_half(needs)
        self.outgrowing = [half for half, need in needs.items() if need > self.share_bytes(half)]
        if not self.samples.is_surveyed:
            self._promised_bytes = math.inf
            return
        peaks = self._peak_needs()  # so that an area which is cut off or refused keeps its room
        own = {
            half: min(self.share_bytes(half), max(needs.get(half, 0), peaks.get(half, 0)))
            for half in needs.keys() | peaks.keys()
            if area_of(half) in self.duty.own
        }
        slot_bytes = round(sum(own.values()) / needed_bytes(self.settings, 1000 / SLOT_MS))
        growth = sum(max(0, need - self.used_bytes(half)) for half, need in own.items())
        self._promised_bytes = growth + slot_bytes

    def rewriting_bytes(self) -> int:
        """The room for a slot's new file. It is soon given back, so half the reserve may do."""
        return room_bytes(self.folder, self.settings, 0.5)

    def _lend(self, rates: dict[int, float], capacity: int, free: float) -> None:
        """Only once it knows what the areas need, and never the room that `pmus` keeps."""
        needs = {half: needed_bytes(self.settings, rate) for half, rate in rates.items()}
        for half, need in self._peak_needs().items():  # so that one that is cut off keeps its room
            needs[half] = max(need, needs.get(half, 0))
        # If only backlogs make the room short, all areas wait alike, so that no spool overflows.
        if sum(needs.values()) > capacity:
            kept_s, longer_s = needed_bytes(self.settings, 1), self.backlogs.overstay_s()
            needs = {half: need * (1 + longer_s[half] / kept_s) for half, need in needs.items()}
        usual = min(median(needs.values()), capacity / max(1, len(self.areas)))
        unsized = {
            half: size for half, size in self._shares.items() if not self.pmus[area_of(half)]
        }
        needs = dict.fromkeys(self.areas, usual) | needs
        self._shares |= with_loans(unsized, needs, self.used_bytes, free, capacity)

    def _needs_at(self, rates: dict[int, float]) -> dict[int, float]:
        """The bytes that each half will have when its oldest expire."""
        kept_s, longer_s = needed_bytes(self.settings, 1), self.backlogs.overstay_s()
        return {half: rate * (kept_s + longer_s[half]) for half, rate in rates.items()}

    def _rates(self) -> dict[int, float]:
        """Each half's bytes for a second of samples, in the newest slots."""
        now_ms, states = 1000 * self.clock.wall(), self.samples.states
        slots = [slot for slot in states if now_ms - 2 * SLOT_MS < slot * SLOT_MS <= now_ms]
        since_ms = max(min(slots, default=0) * SLOT_MS, self.samples.none_before_ms)
        usage = sum((states[slot].usage for slot in slots), Counter[int]())
        if (span_s := (now_ms - since_ms) / 1000) <= LEAST_MEASURED_S:
            return {}
        return {half: size_bytes / span_s for half, size_bytes in usage.items()}

    def _peak_needs(self) -> dict[int, float]:
        """At the rate of each half's fullest slot. It is worked out once for each new slot."""
        if self._peaks[0] != (states := self.samples.states).keys():
            usages = (state.usage for slot, state in states.items() if slot >= self.first_slot)
            fullest = reduce(or_, usages, Counter[int]())
            slots_kept = needed_bytes(self.settings, 1000 / SLOT_MS)
            self._peaks = set(states), {half: size * slots_kept for half, size in fullest.items()}
        return self._peaks[1]

    def note_offer(self, name: BatchName, clock_ms: int | None) -> None:
        self.clock.hear_area(name.half, name.end_ms / 1000, clock_ms and clock_ms / 1000)

    def note_acknowledging(self, half: int, start_ms: int) -> None:
        """The note must be saved before the answer. It takes in the slot that reaches there."""
        if (slot := start_ms // SLOT_MS) < (due := self._timely_slot(half)):
            self.backlogs.merge([(half, due, slot - 1)])

    async def _note_older_backlogs(self) -> None:
        """Release 0.6.0 noted none, but a slot's index shows when each batch was stored. One that
        came later than `backlog_s` allows was only repaired."""
        is_raised = (most_ms := backlog_ms(self.settings)) > TIMELY_MS
        for slot in sorted(self.samples.slots) if is_raised else ():
            ends_ms, reach = (slot + 1) * SLOT_MS, max(slot - 1, self.first_slot)
            late = ends_ms + TIMELY_MS, ends_ms + MAX_EXTENT_MS + most_ms
            if slot >= self.first_slot and slot in self.samples.slots:
                with suppress(OSError), self.samples.using(slot) as file:  # others have copies
                    self.backlogs.merge(
                        (half, slot_acknowledged_at(self.settings, at_ms), reach)
                        for half, at_ms in file.last_stored_ms(late).items()
                    )
                await asyncio.sleep(0)
        self._finish_notes()

    def _finish_notes(self) -> None:
        self._may_lack_notes = False
        with suppress(OSError):  # a full disk must go on expiring
            self.backlogs.save()
            (self.folder / NOTED_FILE).touch(OWNER_ONLY)

    def _timely_slot(self, half: int | None = None) -> int:
        return slot_acknowledged_at(self.settings, round(1000 * self.clock.now_s(half)))

    def check_in_place(self) -> None:
        """Files that are deleted or swapped while open go on taking writes, and lose them."""
        try:
            same = os.path.samestat(os.fstat(self._lock.fileno()), (self.folder / "lock").stat())
        except FileNotFoundError:
            same = False
        if not (same and self.samples.folder.is_dir() and self.sealed.folder.is_dir()):
            raise UserError(
                f"{self.folder}, or a folder in it, was removed or replaced "
                "while the store was running"
            )

    @property
    def expired_before_ms(self) -> int:
        """Apart from backlogs and holds."""
        return start_of(self.first_slot)

    def kept_from_ms(self, area: int) -> int:
        return start_of(self.backlogs.first_slot(area, self.first_slot))

    def refusal(self, name: BatchName) -> Refusal | None:
        if name.end_ms < self.accepted_ms[0] or name.start_ms > self.accepted_ms[1]:
            return "out_of_time"
        if self.room_bytes <= 0:
            return "full"
        half = name.half
        return "over_share" if self.used_bytes(half) >= self.share_bytes(half) else None

    def share_bytes(self, half: int) -> float:
        """An area that has left the cluster adds no samples, and keeps its copies."""
        return self._shares.get(half, math.inf)

    def used_bytes(self, half: int) -> int:
        """Of its share. What is held has a budget of its own."""
        expired_bytes = self.held_usage.get(half, 0) + self.lent_usage.get(half, 0)
        return self.samples.usage.get(half, 0) - expired_bytes

    def _used_by_larger_half(self, area: int) -> int:
        return max(self.used_bytes(area), self.used_bytes(~area))

    def sampled_areas(self) -> set[int]:
        if self._sampled[0] != (halves := self.samples.usage.keys()):
            self._sampled = set(halves), set(map(area_of, halves))
        return self._sampled[1]

    def greedy_areas(self) -> list[int]:
        least = min(self._shares.values(), default=math.inf)
        if max(self.samples.usage.values(), default=0) < least:
            return []
        large = (half for half, size_bytes in self.samples.usage.items() if size_bytes >= least)
        return sorted(half for half in large if self.used_bytes(half) >= self.share_bytes(half))

    def keeps(self, slot: int) -> bool:
        first_slot = min([self.first_slot, *self.backlogs.first_slots.values()])
        return slot >= first_slot or slot in self.holds.by_slot or not self.holds.is_confirmed

    def has_expired(self, name: BatchName) -> bool:
        return name.slot < self.backlogs.first_slot(name.area, self.first_slot)

    def wants(self, name: BatchName) -> bool:
        return not self.has_expired(name) or self.holds.covers(name)

    def digest_at(self, slot: int) -> bytes:
        """Changes whenever what is to be kept of that slot may have."""
        late = self.backlogs.halves_in(slot)
        return self.holds.digest_at(slot) + (digest_of(repr(late).encode()) if late else b"")

    def kept_spans(self, area: int) -> list[Span]:
        if not self.holds.is_confirmed:
            return [ALL_TIME]
        return merged([(self.kept_from_ms(area), ALL_TIME[1]), *self.holds.spans(area)])

    def kept_parts(self, rows: list[Row]) -> Iterator[Row]:
        """Of the ranges that another node sends."""
        kept = cache(self.kept_spans)
        for area, lane, start, end in rows:
            is_recent = start >= self.expired_before_ms
            for part in [(start, end)] if is_recent else common([(start, end)], kept(area)):
                yield area, lane, *part

    def still_wanted(self, batches: list[Batch]) -> list[Batch]:
        return [b for b in batches if self.wants(b.name)]

    def may_repair(self, name: BatchName, beyond_share: bool) -> bool:
        if self.has_expired(name):
            return self.holds.covers(name)
        return beyond_share or self.has_room_for(name.half)

    def has_room_for(self, half: int) -> bool:
        """To repair its samples. Copies for an absent store get only the room that is spare."""
        may_take = self.room_bytes > self._promised_bytes or self._is_home(area_of(half))
        return may_take and self.used_bytes(half) < REPAIR_SHARE * self.share_bytes(half)

    async def expire(self) -> None:
        if self._may_lack_notes:
            await self._note_older_backlogs()
        first_slot = await self._count_samples()
        was_ahead = self.expired_before_ms > self.clock.consensus_s() * 1000
        if moves := first_slot is not None and (first_slot > self.first_slot or was_ahead):
            self.first_slot = first_slot or 0
        self.backlogs.earliest_due = self.first_slot
        self.backlogs.latest_due = self._timely_slot() if self.clock.has_new_samples else 1 << 62
        self.backlogs.revise()
        for slot in [s for s in self.samples.slots if s < self.first_slot and not self.keeps(s)]:
            await self.samples.remove(slot)
        if moves:  # last, as the disk may have been full
            self._mark(EXPIRED_PREFIX, self.first_slot)
        if first_slot is not None:
            self.grow_held_room()

    def grow_held_room(self, least_bytes: int = 0) -> None:
        states = self.samples.states.items()
        unexpired_bytes = sum(s.usage.total() for slot, s in states if slot >= self.first_slot)
        wanted_bytes = max(least_bytes, HELD_S * unexpired_bytes / needed_bytes(self.settings, 1))
        if wanted_bytes > self._held_room_bytes:
            self._held_room_bytes = round(1.05 * wanted_bytes)
            self._mark(HELD_PREFIX, self._held_room_bytes)

    @property
    def held_bytes(self) -> int:
        """The room for events. By default it grows with the load, and never shrinks, or a day
        without a large area would cost the older events."""
        is_usual = self.settings.held_bytes == USUAL_HELD_BYTES
        return self._held_room_bytes if is_usual else self.settings.held_bytes

    def note_restore(self, at_ms: int) -> None:
        if at_ms > self.restored.at_ms:
            self._mark(RESTORED_PREFIX, at_ms)
            self.restored.at_ms = at_ms

    def _mark(self, prefix: str, number: int) -> None:
        path = self.folder / f"{prefix}{number}"
        for marker in list(self.folder.glob(f"{prefix}*")):
            marker.replace(path)  # so that no crash leaves it without one
        path.touch(OWNER_ONLY)

    async def _count_samples(self) -> int | None:
        """The first slot to keep. None while little can have changed, as a count takes a while.

        Samples that were stamped ahead count only once the clocks have reached them.
        """
        until_ms = round(1000 * self.clock.consensus_s())
        step_ms = min(SLOT_MS, 100 * self.settings.retention_s)
        if (at := (until_ms // step_ms, (self._newest_ms or 0) // step_ms)) == self._counted_at:
            return None
        self.turned_away.save((self.expired_before_ms, until_ms + FUTURE_MS))
        outlived = []
        for area in self.areas:
            claims = self.promises.within(area, (0, until_ms)) + self.turned_away.claims(area)
            outlived.append(outlived_slots(self.settings, claims, until_ms))
            await asyncio.sleep(0)
        self._counted_at = at
        return first_kept_slot(outlived, self._hostile_budget)
