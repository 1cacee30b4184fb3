"""Copies the archive into one folder, in the stores' own format."""

import asyncio
import logging
from collections import Counter
from contextlib import suppress
from pathlib import Path

from swingwatch.archive.batch import Batch, BatchName
from swingwatch.archive.client import Archive, Inventory
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.archive.saved import WRITE_BYTES, Checklist, SavedArchive, Tally
from swingwatch.archive.spans import (
    ALL_TIME,
    Claim,
    claims_within,
    in_seconds,
    joined,
    unmet,
    without,
)
from swingwatch.archive.store.disk import StoreFolder
from swingwatch.archive.store.slots import SlotDamaged

log = logging.getLogger(__name__)

AREAS_AT_ONCE = 16  # each listing may wait seconds for stores that are silent


class ArchiveCopy(StoreFolder):
    def __init__(self, folder: Path, retention_s: int) -> None:
        super().__init__(folder, retention_s)
        self.saved = SavedArchive(folder)  # as earlier runs left it
        self._tally, self._losses = Tally(), list[str]()
        self._unwritten: list[Batch] = []
        self._unwritten_bytes = 0

    async def update(self, archive: Archive, *, held_only: bool) -> tuple[Checklist, list[str]]:
        """Reads all that it has, and fetches what it lacks or has lost. Gives what it should now
        contain, and what of that cannot be had. If too few stores answer, it keeps what those
        have, and then raises ArchiveUnavailable."""
        with archive.noting_doubts() as doubts:
            try:
                checklist, losses = await self._update(archive, held_only, doubts)
            except ArchiveUnavailable as error:
                raise ArchiveUnavailable("; ".join([*doubts[:1], str(error)])) from None
        if doubts:  # the checklist names no head, so a restore says that this run was cut short
            checklist.copied_until = self.saved.checklist.copied_until
            checklist.setup = self.saved.checklist.setup
            checklist.save(self.saved.folder)
            raise ArchiveUnavailable(f"{doubts[0]}. The backup has what the other stores gave")
        return checklist, losses

    async def _update(
        self, archive: Archive, held_only: bool, doubts: list[str]
    ) -> tuple[Checklist, list[str]]:
        before, tally = self.saved.checklist, self._tally
        self.holds.merge([*before.holds, *await archive.holds()])
        areas, inventories = await archive.areas(), dict[int, Inventory]()
        for first in range(0, len(areas), AREAS_AT_ONCE):
            some = areas[first : first + AREAS_AT_ONCE]
            found = await asyncio.gather(*map(archive.inventory, some))
            inventories.update(zip(some, found, strict=True))
        self.backlogs.merge(note for each in inventories.values() for note in each.backlogs)
        self.backlogs.save()
        listed = {slot for inventory in inventories.values() for slot in inventory.slots}
        if held_only:
            listed &= self.holds.by_slot.keys()
        for slot in sorted(self.saved.slots | listed):
            await self._update_slot(archive, slot, inventories if slot in listed else {}, held_only)
        checklist = Checklist(
            promised=dict(before.promised), holds=self.holds.all, authority=before.authority
        )
        for area, inventory in inventories.items():
            promised = await self._owed(archive, area, inventory, held_only)
            if doubts:  # what this run has passed over may expire before the next
                lacking = unmet(promised, tally.claims[area], ALL_TIME)
                promised = claims_within(promised, without([ALL_TIME], lacking))
            checklist.promised[area] = joined(promised + before.promised.get(area, []))
        for slot in tally.counts.keys() | before.batches.keys():
            checklist.batches[slot] = tally.counts[slot] | Counter(before.batches.get(slot, {}))
        with suppress(OSError):  # which sets a damaged file aside
            self.promises.verify()
        self.promises.add(
            (a, *claim) for a, claims in checklist.promised.items() for claim in claims
        )
        losses = tally.losses(checklist, checklist.batches, lambda area: [ALL_TIME])
        return checklist, losses + self._losses

    async def _owed(
        self, archive: Archive, area: int, inventory: Inventory, held_only: bool
    ) -> list[Claim]:
        """The ranges that the backup must have."""
        wanted, found = (
            self.holds.spans(area) if held_only else [ALL_TIME],
            self._tally.claims[area],
        )
        promised = claims_within(inventory.promised, wanted)
        if not unmet(promised, found, ALL_TIME):
            return promised
        now = await archive.inventory(area)  # they may have expired meanwhile
        promised = claims_within(promised, now.kept)
        # A liar can acknowledge what it never sent. Revoking it must end the failures of backups.
        if now.has_left and (lacking := unmet(promised, found, (0, now.expired_before_ms))):
            log.warning(
                "%s. No store has them, and it has left", MissingSpans(area, in_seconds(lacking))
            )
            return claims_within(promised, without([ALL_TIME], lacking))
        return promised

    async def _update_slot(
        self, archive: Archive, slot: int, inventories: dict[int, Inventory], held_only: bool
    ) -> None:
        whole: set[BatchName] = set()
        for batch in self.saved.batches(slot):
            whole.add(batch.name)
            self._tally.add(batch)

        def is_wanted(name: BatchName) -> bool:
            return name not in whole and (not held_only or self.holds.covers(name))

        for area, inventory in inventories.items():
            try:
                async for batch in archive.batches(area, slot, is_wanted):
                    self._unwritten.append(batch)
                    self._unwritten_bytes += len(batch.blob)
                    if self._unwritten_bytes > WRITE_BYTES:
                        self._write(slot)
            except MissingSpans as missing:
                if missing.spans[0][0] * 1000 < inventory.expired_before_ms:  # or the ranges tell
                    self._losses.append(str(missing))
        self._write(slot)

    def _write(self, slot: int) -> None:
        batches, self._unwritten, self._unwritten_bytes = self._unwritten, [], 0
        if not batches:
            return
        try:
            for batch in batches:
                self.samples.get(batch.name)  # which drops the row of a damaged copy
            self.samples.add(slot, batches)
        except SlotDamaged:  # its log stays beside the new one, and is read too
            self.samples.add(slot, batches)
        for batch in batches:
            self._tally.add(batch)
