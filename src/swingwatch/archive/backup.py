"""A copy of the archive in one folder, in the stores' own format, and a store filled from one."""

from collections.abc import Iterator
from contextlib import closing
from itertools import chain, product

from swingwatch.archive.batch import SLOT_MS, Batch, BatchName
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import MissingSpans
from swingwatch.archive.placement import homes, writable_stores
from swingwatch.archive.spans import ALL_TIME, Claim, in_seconds, joined, unmet
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk, StoreFolder
from swingwatch.config import NodeContext

MOST_BATCHES = 100_000  # of one area in one slot, which is more than a store lets it send


class ArchiveCopy(StoreFolder):
    async def add_area(self, archive: Archive, area: int, *, held_only: bool) -> None:
        """Fetches what it lacks. Raises MissingSpans, last, unless it has all that was promised."""
        promised, slots = await archive.inventory(area)
        found: list[Claim] = []
        for slot in sorted(slots & self.holds.by_slot.keys() if held_only else slots):
            whole = {batch.name for batch in self._batches(area, slot)}

            def is_wanted(name: BatchName, whole: set[BatchName] = whole) -> bool:
                return name not in whole and (not held_only or self.holds.covers(name))

            async for batches in archive.batches(area, slot, is_wanted):
                self.samples.add(slot, batches)
            found = joined(chain(found, *(batch.claims for batch in self._batches(area, slot))))
        if not held_only:
            self.promises.add((area, *claim) for claim in promised)
            if missing := unmet(promised, found, ALL_TIME):
                raise MissingSpans(area, in_seconds(missing))

    def fill_store(self, context: NodeContext) -> None:
        """Adds to what the store holds. Like any, it vouches only once it has heard the others."""
        config = context.config
        stores, clock = writable_stores(config), StoreClock(context.node.machine, 0)
        with closing(StoreDisk(context, clock)) as disk:
            for name in sorted(self.sealed.names):
                if (content := self.sealed.get(name)) is not None:
                    disk.sealed.put(name, content)
            disk.holds.merge(self.holds.all)
            for area in config.area_ids():
                disk.promises.add((area, *claim) for claim in self.promises.within(area, ALL_TIME))
            own = [area for area in config.area_ids() if context.node in homes(area, stores)]
            for slot, area in product(sorted(self.samples.slots), own):
                disk.samples.add(slot, list(self._batches(area, slot)))

    def _batches(self, area: int, slot: int) -> Iterator[Batch]:
        """Those that pass their checksum."""
        for name in self.samples.find(area, (slot * SLOT_MS, (slot + 1) * SLOT_MS), MOST_BATCHES):
            if name.slot == slot and (batch := self.samples.get(name)):
                yield batch
