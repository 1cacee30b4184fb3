"""Cuts expired slots and ranges down to what is held, and keeps each area within its share."""

import asyncio
import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import closing
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.archive.batch import SLOT_MS, Batch, BatchName
from swingwatch.archive.echoes import SOURCE_BYTES, echoed_frames, sources_of
from swingwatch.archive.messages import MAX_HOLDS, Hold
from swingwatch.archive.spans import length_of
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.holds import applies, applies_to_half, released_for, worth
from swingwatch.archive.store.peers import StorePeers
from swingwatch.archive.store.repair import Repairer
from swingwatch.config.halves import name_of
from swingwatch.system.workers import Overrun, Workers

log = logging.getLogger(__name__)

SPARED = b"spared "  # with a half, it names a cursor that has the bytes which its echoes spare
NEARLY_FULL = 0.8
RELEASE_SHOWN_S = 86_400.0
UNREADABLE_S = 3600.0  # for which a held batch that cannot be read or replaced stops a trim
FILLING_S = SLOT_MS / 1000  # of the processor's time, for one half's slot. It packed that as fast


class _Count(NamedTuple):
    holds_digest: bytes
    slots: list[int]
    usage: Counter[int]


class Trimmer:
    def __init__(self, disk: StoreDisk, peers: StorePeers, repairer: Repairer) -> None:
        self._peers, self._repairer = peers, repairer
        self._disk, self._samples, self._holds = disk, disk.samples, disk.holds
        self._settled: object = None
        self._count = _Count(b"", [], Counter())
        self._compared: Counter[int] | None = None
        self._ranges_cut: object = None
        self._released: tuple[float, str] = (-math.inf, "")  # when, and the last hold

    def problem(self) -> str:
        """Says so before events lose their samples for lack of room, and afterwards."""
        at_s, name = self._released
        if time.monotonic() - at_s < RELEASE_SHOWN_S:
            return (
                f"its space for events is full, so it has deleted samples of {name}. "
                "Raise archive.held_bytes, or replay the events that you need"
            )
        if self._expected_bytes() > NEARLY_FULL * self._peers.held_bytes():
            return (
                f"events take over {NEARLY_FULL:.0%} of its space for them, and will lose samples "
                "when that is full. Raise archive.held_bytes, or replay the events that you need"
            )
        if sum(not hold.released for hold in self._holds.all) > NEARLY_FULL * MAX_HOLDS:
            return (
                f"it holds over {NEARLY_FULL:.0%} of the {MAX_HOLDS} events that it can, and "
                "beyond that the least lose their samples. Replay the events that you need"
            )
        return ""

    def _expected_bytes(self) -> float:
        """What is held, and what the holds of all areas will add as their samples expire."""
        halves = [half for area in self._repairer.own_areas for half in (area, ~area)]
        size_bytes = float(sum(self._disk.held_usage[half] for half in halves))
        for slot, holds in self._holds.by_slot.items():
            if slot >= self._disk.first_slot and (state := self._samples.states.get(slot)):
                spans = ((hold.from_ms, hold.to_ms) for hold in holds if hold.areas is None)
                if held_ms := length_of(spans, (slot * SLOT_MS, (slot + 1) * SLOT_MS)):
                    size_bytes += held_ms / SLOT_MS * sum(state.usage[half] for half in halves)
        return size_bytes

    async def trim(self) -> None:
        """Does nothing unless the holds, the expired slots or the budget have changed."""
        disk, samples, holds = self._disk, self._samples, self._holds
        await self._cut_ranges()
        kept = disk.first_slot, holds.digest, dict(disk.backlogs.first_slots)
        is_surveyed = samples.is_surveyed
        if is_surveyed and self._settled is None:  # only now is the load known
            disk.grow_held_room()
        budget, areas = self._peers.held_bytes(), self._repairer.own_areas
        expired = {slot: state for slot, state in samples.states.items() if slot < disk.first_slot}
        seen = kept, budget, areas, {slot: state.tip for slot, state in expired.items()}
        if seen == self._settled:
            self._release(budget, areas)
            return
        for slot in holds.by_slot:  # before any trim, as a source may be in the next slot
            await self._fill_in_echoes(slot)
        for slot in expired:
            if kept[1] != holds.digest:
                return
            if holds.is_confirmed and slot in samples.slots and disk.keeps(slot):
                await self._trim(slot)
        held = [slot for slot in expired if slot in samples.states and disk.keeps(slot)]
        disk.held_usage, disk.lent_usage = Counter(), Counter()
        for slot in held:
            late = set(disk.backlogs.halves_in(slot))
            for half, size_bytes in samples.states[slot].usage.items():
                if half not in late:  # a backlog counts towards its own half's share
                    (disk.lent_usage if ~half in late else disk.held_usage)[half] += size_bytes
        if holds.is_confirmed and is_surveyed and all(map(self._is_trimmed, held)):
            self._count, self._compared = _Count(kept[1], held, self._usage(held)), None
            holds.merge(self._emptied())
            self._settled = seen

    async def _cut_ranges(self) -> None:
        """The holds of times that have not expired change nothing, and liars make many."""
        disk, holds = self._disk, self._holds
        expired = [own for slot, own in holds.by_slot.items() if slot <= disk.first_slot]
        kept = disk.first_slot, expired, dict(disk.backlogs.first_slots)
        if holds.is_confirmed and self._ranges_cut != kept:
            after = 0
            while after := disk.promises.expire(disk.expired_before_ms, disk.kept_spans, after):
                await asyncio.sleep(0)
            self._ranges_cut = kept

    def counted(self) -> dict[int, int]:
        """The bytes that each half has under the present holds. Empty until they are counted."""
        return dict(self._count.usage) if self._count.holds_digest == self._holds.digest else {}

    def _usage(self, slots: list[int]) -> Counter[int]:
        """As if a half had no echoes, so that nothing which the other half stores adds to it."""
        usage = self._disk.held_usage.copy()
        for slot in slots:
            cursors = self._samples.states[slot].cursors.items()
            usage.update(
                {int(key[len(SPARED) :]): n for key, n in cursors if key.startswith(SPARED)}
            )
        return usage

    def _release(self, budget: int, areas: set[int]) -> None:
        """A release binds every store for good, so it goes only by bytes that two have counted."""
        if (agreed := self._count.usage & self._peers.held_usage()) != self._compared:
            self._holds.merge(self._releases(agreed, budget, areas))
            self._compared = agreed

    def _releases(self, usage: Counter[int], budget: int, areas: set[int]) -> list[Hold]:
        """Each half that is over its area's share gives up its least hold. Copies that were made
        for an absent or retiring store do not count, as they are within that store's budget."""
        slots = self._count.slots
        share_bytes = _share((max(usage[area], usage[~area]) for area in areas), budget)
        ranked = sorted(
            (hold for slot in slots for hold in self._holds.by_slot.get(slot, ())), key=worth
        )
        least: defaultdict[int, list[int]] = defaultdict(list)
        for half in (h for area in sorted(areas) for h in (area, ~area) if usage[h] > share_bytes):
            own = (at for at, hold in enumerate(ranked) if applies_to_half(hold, half))
            if (at := next(own, None)) is not None:
                is_single = half >= 0 and half not in self._disk.paired and not usage[~half]
                least[at] += [half, ~half] if is_single else [half]
        for at, losers in least.items():
            self._released = time.monotonic(), ranked[at].name
            names = ", ".join(name_of(half) for half in losers if usage[half])
            log.info("released %s for %s, as the space for events is full", ranked[at].name, names)
        return [released_for(ranked[at], losers) for at, losers in least.items()]

    def _emptied(self) -> list[Hold]:
        """A hold that every area has given up leaves the list."""
        if not self._peers.know_all_samples():
            return []
        sampled = self._peers.sampled_areas()
        return [
            replace(hold, released=True)
            for hold in self._holds.all
            if hold.released_areas and not any(applies(hold, area) for area in sampled)
        ]

    def _mark(self, slot: int) -> bytes:
        return b"trimmed" + self._disk.digest_at(slot)

    def _is_trimmed(self, slot: int) -> bool:
        return self._mark(slot) in self._samples.state(slot).cursors

    def _awaits_reading(self, slot: int) -> bool:
        since_s = time.monotonic() - UNREADABLE_S
        return any(
            at_s > since_s and self._disk.wants(name) and not self._samples.get(name)
            for name, at_s in list(self._samples.unreadable.get(slot, {}).items())
        )

    async def _fill_in_echoes(self, slot: int) -> None:
        """A half that keeps a hold alone gets its own copy of the frames that it has echoed."""
        holds = self._holds.by_slot.get(slot, ())
        alone = {~half for hold in holds for half in hold.released_halves}
        if not alone or slot not in self._samples.slots or self._is_trimmed(slot):
            return
        with closing(Workers()) as workers:
            for names in self._samples.walk(slot):
                for name in (name for name in names if name.half in alone):
                    has_time = workers.used_s[name.half] < FILLING_S
                    if has_time and self._holds.covers(name) and (batch := self._samples.get(name)):
                        filled = await self._echoed_frames(workers, batch)
                        if slot not in self._samples.slots:
                            return
                        self._samples.add(slot, filled)
                await asyncio.sleep(0)

    async def _echoed_frames(self, workers: Workers, batch: Batch) -> list[Batch]:
        """Nothing if all its sources are kept. Raises OSError, and then nothing is trimmed."""
        half, sources, size_bytes = batch.name.half, list[Batch](), 0
        try:
            names = await workers.call(half, partial(sources_of, batch), FILLING_S)
            if all(map(self._holds.covers, names)):
                return []
            for name in names:
                if size_bytes < SOURCE_BYTES and (source := self._samples.get(name)):
                    sources.append(source)
                    size_bytes += len(source.blob)
                await asyncio.sleep(0)
            return await workers.call(half, partial(echoed_frames, batch, sources), FILLING_S)
        except (Overrun, MemoryError):
            log.warning("the echoes of %s take too long to fill in", name_of(half))
            return []

    async def _trim(self, slot: int) -> None:
        if self._is_trimmed(slot) or self._awaits_reading(slot):
            return
        state, done = self._samples.state(slot), Counter({self._mark(slot): 1})
        done.update({key: 0 for key in state.cursors if key.startswith(SPARED)})
        wanted: list[BatchName] = []
        surplus, tip = 0, state.tip
        for names in self._samples.walk(slot):
            held = list(filter(self._disk.wants, names))
            wanted += held
            surplus += len(names) - len(held)
            for name in held:
                may_echo = state.usage[~name.half] and not self._holds.is_kept_alone(name)
                if may_echo and self._disk.has_expired(name) and (batch := self._samples.get(name)):
                    done[SPARED + b"%d" % name.half] += batch.spared_bytes
            await asyncio.sleep(0)

        def is_due() -> bool:
            """Unless a read failed, a batch came, it was removed, or its holds have changed."""
            is_same = self._samples.states.get(slot) is state and state.tip == tip
            return is_same and self._mark(slot) in done

        if surplus:
            # Those that have been unreadable for too long get a last try.
            unreadable = set(self._samples.unreadable.get(slot, ()))
            wanted = [name for name in wanted if name not in unreadable or self._samples.get(name)]
            await self._samples.rewrite(slot, wanted, done, is_due)
        elif is_due():
            self._samples.add(slot, [], done)


def _share(sizes: Iterable[int], budget: int) -> float:
    """An equal share of the budget, and of what the smaller areas leave of theirs."""
    rest = sorted(sizes, reverse=True)
    while rest and rest[-1] * len(rest) <= budget:
        budget -= rest.pop()
    return budget / len(rest) if rest else math.inf
