"""Fills a machine's stores from a backup."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing
from itertools import chain

from swingwatch.archive.batch import Batch
from swingwatch.archive.limits import room_bytes
from swingwatch.archive.placement import homes, writable_stores
from swingwatch.archive.saved import WRITE_BYTES, SavedArchive, Tally
from swingwatch.archive.spans import ALL_TIME, Span, claims_within, merged
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.expiry import first_kept_slot, outlived_slots, start_of
from swingwatch.archive.store.holds import HoldList
from swingwatch.archive.store.slot import ROW_COST_BYTES
from swingwatch.config import NodeContext
from swingwatch.errors import UserError


def fill_stores(
    saved: SavedArchive,
    stores: Sequence[NodeContext],
    more_sealed: Iterable[tuple[str, bytes]] = (),
) -> list[str]:
    """Adds to what they hold, so it can be repeated. Gives the samples that the backup lacks.

    Like any store, each vouches for its ranges only once it has heard the others.
    """
    with ExitStack() as opened:
        disks = {
            store.name: opened.enter_context(
                closing(StoreDisk(store, StoreClock(store.node.machine)))
            )
            for store in stores
        }
        return _Filling(saved, stores[0], disks).run(more_sealed) if stores else []


class _Filling:
    """It leaves out what had expired when the backup was last added to, and is not held."""

    def __init__(self, saved: SavedArchive, any_store: NodeContext, disks: dict[str, StoreDisk]):
        self._saved, self._disks, self._settings = saved, disks, any_store.config.archive
        self._stores = writable_stores(any_store.config)
        self._holds = HoldList(saved.checklist.holds)
        now_ms, promised = round(1000 * time.time()), saved.checklist.promised
        outlived = (outlived_slots(self._settings, each, now_ms) for each in promised.values())
        self._first_slot = first_kept_slot(outlived, any_store.config.hostile_budget)
        saved.backlogs.earliest_due = self._first_slot
        saved.backlogs.revise()
        first_slot = min([self._first_slot, *saved.backlogs.first_slots.values()])
        kept = (s for s in saved.slots if s >= first_slot or s in self._holds.by_slot)
        self._slots = sorted(kept, reverse=True)
        self._homes: dict[int, list[str]] = {}

    def run(self, more_sealed: Iterable[tuple[str, bytes]]) -> list[str]:
        self._check_room()
        saved, tally, held = self._saved, Tally(), Counter[str]()
        for disk in self._disks.values():  # first, so that a store that is left short knows it
            disk.note_restore(round(1000 * time.time()))
            disk.holds.merge(saved.checklist.holds)
            disk.backlogs.merge(saved.backlogs.notes())
            disk.backlogs.save()
            disk.promises.add(
                (area, *claim)
                for area, claims in saved.checklist.promised.items()
                for claim in claims_within(claims, self._kept_spans(area))
            )
        copied = ((name, saved.sealed(name)) for name in saved.sealed_names())
        for name, content in chain(copied, more_sealed):
            if content is not None:
                for disk in self._disks.values():
                    disk.sealed.put(name, content)
        for slot in self._slots:
            for batches in _in_groups(saved.batches(slot)):
                own: defaultdict[str, list[Batch]] = defaultdict(list)
                for batch in batches:
                    tally.add(batch)
                    for store in self._takers(batch):
                        own[store].append(batch)
                        if self._holds.covers(batch.name):
                            held[store] += len(batch.blob) + ROW_COST_BYTES + batch.spared_bytes
                for store, taken in own.items():
                    # The room had grown with a load that the backup need not show.
                    self._disks[store].grow_held_room(held[store])
                    self._disks[store].samples.add(slot, taken)
        return tally.losses(saved.checklist, self._slots, self._kept_spans)

    def _kept_spans(self, area: int) -> list[Span]:
        unexpired = (start_of(self._saved.backlogs.first_slot(area, self._first_slot)), ALL_TIME[1])
        return merged([unexpired, *self._holds.spans(area)])

    def _takers(self, batch: Batch) -> list[str]:
        """The area need not be in this configuration: it may have left, or be newer."""
        if (area := batch.name.area) not in self._homes:
            self._homes[area] = [n.name for n in homes(area, self._stores) if n.name in self._disks]
        first_slot = self._saved.backlogs.first_slot(area, self._first_slot)
        is_kept = batch.name.slot >= first_slot or self._holds.covers(batch.name)
        return self._homes[area] if is_kept else []

    def _check_room(self) -> None:
        """Reading the backup an extra time is needed only if a whole copy would not fit."""
        logs = [path for slot in self._slots for path in self._saved.logs[slot]]
        whole_bytes = 2 * sum(path.stat().st_size for path in logs)  # an index is smaller
        if self._shortage(Counter(dict.fromkeys(self._disks, whole_bytes))):
            needed: Counter[str] = Counter()
            for slot in self._slots:
                sizes: Counter[str] = Counter()
                for batch in self._saved.batches(slot):
                    sizes.update(
                        dict.fromkeys(self._takers(batch), len(batch.blob) + ROW_COST_BYTES)
                    )
                for store, size_bytes in sizes.items():
                    samples = self._disks[store].samples
                    had_bytes = samples.state(slot).usage.total() if slot in samples.slots else 0
                    needed[store] += max(0, size_bytes - had_bytes)
            if shortage := self._shortage(needed):
                raise UserError(shortage)

    def _shortage(self, needed: Counter[str]) -> str:
        """Stores may share a disk."""
        by_device: Counter[int] = Counter()
        for store, size_bytes in (+needed).items():
            folder = self._disks[store].folder
            by_device[device := folder.stat().st_dev] += size_bytes
            if by_device[device] > (room := room_bytes(folder, self._settings)):
                return (
                    f"the samples need {by_device[device] / 1e6:,.1f} MB or more on the disk of "
                    f"{folder}, which has room for {max(0, room) / 1e6:,.1f} MB"
                )
        return ""


def _in_groups(batches: Iterator[Batch]) -> Iterator[list[Batch]]:
    group, size_bytes = [], 0
    for batch in batches:
        group.append(batch)
        if (size_bytes := size_bytes + len(batch.blob)) > WRITE_BYTES:
            yield group
            group, size_bytes = [], 0
    yield group
