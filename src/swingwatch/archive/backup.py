"""Copies the archive into one folder, in the stores' own format."""

import asyncio
import logging
import os
import time
from collections import Counter
from collections.abc import Container, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from swingwatch.archive.batch import SLOT_MS, Batch, BatchName
from swingwatch.archive.client import Archive, Inventory
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans, named_spans
from swingwatch.archive.limits import backlog_ms
from swingwatch.archive.saved import WRITE_BYTES, Checklist, SavedArchive, Tally, logs_in
from swingwatch.archive.spans import (
    ALL_TIME,
    AREA_LANE,
    Claim,
    Span,
    claims_within,
    in_seconds,
    joined,
    merged,
    unmet,
    without,
)
from swingwatch.archive.store.disk import StoreFolder
from swingwatch.archive.store.expiry import slot_acknowledged_at, start_of
from swingwatch.archive.store.slots import SlotDamaged
from swingwatch.config import ArchiveSettings

log = logging.getLogger(__name__)

AREAS_AT_ONCE = 16  # each listing may wait seconds for stores that are silent
FETCHES_AT_ONCE = (
    8  # each of another area, so that all stores read while this one checks and writes
)
DAY_MS = 86_400_000


class ArchiveCopy(StoreFolder):
    def __init__(self, folder: Path, settings: ArchiveSettings) -> None:
        super().__init__(folder, settings.retention_s)
        self.saved = SavedArchive(folder)  # as earlier runs left it
        self._settings = settings
        self._tally, self._losses = Tally(), list[str]()
        self._missed: list[Span] = []  # they expired before a run reached them
        self._unwritten: list[Batch] = []
        self._unwritten_bytes = 0
        self._fetched: Counter[int] = Counter()  # bytes of each area in this run
        self._writer = ThreadPoolExecutor(1)  # while it fetches, only this touches `samples`

    def close(self) -> None:
        self._writer.shutdown(cancel_futures=True)
        super().close()

    async def update(
        self, archive: Archive, *, held_only: bool, verify: bool = False
    ) -> tuple[Checklist, list[str]]:
        """Fetches the samples that it lacks. It then reads the earlier ones that the stores will
        soon let go, or all of them with `verify`, and replaces what is damaged.

        Gives what it should now contain, and what of that cannot be had. If too few stores
        answer, it keeps what those have, and then raises ArchiveUnavailable.
        """
        with archive.noting_doubts() as doubts:
            try:
                checklist, losses = await self._update(archive, held_only, verify, doubts)
            except ArchiveUnavailable as error:
                raise ArchiveUnavailable("; ".join([*doubts[:1], str(error)])) from None
        if doubts:  # the checklist names no head, so a restore says that this run was cut short
            checklist.copied_until = self.saved.checklist.copied_until
            checklist.setup = self.saved.checklist.setup
            checklist.save(self.saved.folder)
            raise ArchiveUnavailable(f"{doubts[0]}. The backup has what the other stores gave")
        return checklist, losses

    async def _update(
        self, archive: Archive, held_only: bool, verify: bool, doubts: list[str]
    ) -> tuple[Checklist, list[str]]:
        before, tally = self.saved.checklist, self._tally
        self.holds.merge([*before.holds, *await archive.holds()])
        areas, inventories = await archive.areas(), dict[int, Inventory]()
        for first in range(0, len(areas), AREAS_AT_ONCE):
            some = areas[first : first + AREAS_AT_ONCE]
            found = await asyncio.gather(*map(archive.inventory, some))
            inventories.update(zip(some, found, strict=True))
        self.backlogs.merge(before.backlogs)
        self.backlogs.merge(note for each in inventories.values() for note in each.backlogs)
        self.backlogs.save()
        await self._copy(archive, inventories, held_only, verify)
        checklist = Checklist(
            promised=dict(before.promised),
            holds=self.holds.all,
            authority=before.authority,
            log_bytes=self._log_bytes(),
            found={area: joined(claims) for area, claims in tally.claims.items()},
            all_until_ms=before.all_until_ms,
            backlogs=self.backlogs.notes(),
            sealed=before.sealed,
            sealed_lost=before.sealed_lost,
        )
        if checklist.all_until_ms is None:
            checklist.all_until_ms = _newest_ms(before.promised.values())
        if not (held_only or doubts):
            self._note_missed_since(checklist.all_until_ms, inventories)
            self._note_missed_backlogs(checklist.all_until_ms, inventories)
            checklist.all_until_ms = _newest_ms(each.promised for each in inventories.values())
        for area, inventory in inventories.items():
            promised = await self._owed(archive, area, inventory, held_only)
            if doubts:  # what this run has passed over may expire before the next
                lacking = unmet(promised, tally.claims[area], ALL_TIME)
                promised = claims_within(promised, without([ALL_TIME], lacking))
            checklist.promised[area] = joined(promised + before.promised.get(area, []))
        counted = list(tally.counts)  # the slots that this run has looked into
        checklist.batches = dict(before.batches)
        for slot in counted:
            checklist.batches[slot] = tally.counts[slot] | Counter(before.batches.get(slot, {}))
        with suppress(OSError):  # which sets a damaged file aside
            self.promises.verify()
        self.promises.add(
            (a, *claim) for a, claims in checklist.promised.items() for claim in claims
        )
        losses = tally.losses(checklist, counted, lambda area: [ALL_TIME])
        if missed := in_seconds(merged(self._missed)):
            losses.insert(0, f"samples expired before they were copied: {named_spans(missed)}")
        return checklist, losses + self._losses

    async def _copy(
        self, archive: Archive, inventories: dict[int, Inventory], held_only: bool, verify: bool
    ) -> None:
        """No old log is read until all that is new has been fetched, as that may expire."""
        before, tally, sizes = self.saved.checklist, self._tally, _sizes(self.saved.logs)
        # A log that has grown is from a run that was cut short. One that has shrunk is damaged.
        verify |= any(sizes.get(slot, 0) < size for slot, size in before.log_bytes.items())
        unknown = {s for s in self.saved.slots if verify or sizes.get(s) != before.log_bytes.get(s)}
        if not verify:
            tally.claims.update({area: list(claims) for area, claims in before.found.items()})
        listed = {slot for inventory in inventories.values() for slot in inventory.slots}
        if held_only:
            listed &= self.holds.by_slot.keys()
        unknown |= self._last_chances(listed & sizes.keys(), inventories)
        expired_ms = max((each.expired_before_ms for each in inventories.values()), default=0)
        # The oldest expire first, but those that have outlived that time are held or a backlog.
        for slot in sorted(listed, key=lambda slot: (slot < expired_ms // SLOT_MS, slot)):
            rows = self.saved.index(slot) if slot in sizes else []
            tally.counts[slot] = Counter(row[0] for row in rows)
            if Counter(before.batches.get(slot, {})) - tally.counts[slot]:
                unknown.add(slot)
            await self._update_slot(archive, slot, inventories, held_only, {r[1] for r in rows})
        if unknown:
            self.saved.logs = logs_in(self.samples.folder)
        for slot in sorted(unknown):
            tally.counts[slot], whole = Counter(), set()
            for batch in self.saved.batches(slot):
                whole.add(batch.name.digest)
                tally.add(batch)
            if slot in listed:
                await self._update_slot(archive, slot, inventories, held_only, whole)

    def _last_chances(self, slots: set[int], inventories: dict[int, Inventory]) -> set[int]:
        """The slots that the stores may have let go by the next run, even if that is late.

        With the usual retention, those are all. With twenty days, reading all would take longer
        than the day between two runs.
        """
        newest_ms = _newest_ms(each.promised for each in inventories.values())
        since_last_ms = newest_ms - (self.saved.checklist.all_until_ms or 0)
        until_ms = newest_ms + 2 * max(since_last_ms, DAY_MS) - 1000 * self._settings.retention_s
        return {slot for slot in slots if slot * SLOT_MS < until_ms or slot in self.holds.by_slot}

    def _log_bytes(self) -> dict[int, int]:
        """Only the slots that this run has looked into can have changed."""
        looked = self._tally.counts.keys()
        sizes = {s: size for s, size in self.saved.checklist.log_bytes.items() if s not in looked}
        logs = logs_in(self.samples.folder)
        return sizes | _sizes({slot: logs[slot] for slot in looked & logs.keys()})

    def _note_missed_since(self, last_ms: int, inventories: dict[int, Inventory]) -> None:
        """The stores keep no ranges of what has expired, so any area may have had samples."""
        for area, inventory in inventories.items():
            if 0 < last_ms < inventory.expired_before_ms:
                gone = [(AREA_LANE, last_ms, inventory.expired_before_ms)]
                self._missed += unmet(gone, self._tally.claims[area], ALL_TIME)

    def _note_missed_backlogs(self, last_ms: int, inventories: dict[int, Inventory]) -> None:
        """An area may have filled the gaps in its ranges since the last run. A sample expires by
        the time of its acknowledgement, so only a run that is late can have missed any."""
        safe_until_ms = start_of(slot_acknowledged_at(self._settings, last_ms))
        if not last_ms or all(i.expired_before_ms <= safe_until_ms for i in inventories.values()):
            return
        known = self.saved.checklist.promised
        first_ms = min((claim[1] for claims in known.values() for claim in claims), default=0)
        from_ms = max(first_ms, last_ms - backlog_ms(self._settings) - SLOT_MS)
        for area, inventory in inventories.items():
            span = AREA_LANE, from_ms, min(last_ms, inventory.expired_before_ms)
            gaps = unmet([span], self._tally.claims[area], ALL_TIME)
            if gaps and (inventory.promised or known.get(area)):
                self._losses.append(
                    f"area {area}: samples that came late may have expired before they were "
                    f"copied: {named_spans(in_seconds(gaps))}"
                )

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
        self._missed += without(unmet(promised, found, ALL_TIME), now.kept)
        promised = claims_within(promised, now.kept)
        # A liar can acknowledge what it never sent. Revoking it must end the failures of backups.
        if now.has_left and (lacking := unmet(promised, found, (0, now.expired_before_ms))):
            log.warning(
                "%s. No store has them, and it has left", MissingSpans(area, in_seconds(lacking))
            )
            return claims_within(promised, without([ALL_TIME], lacking))
        return promised

    async def _update_slot(
        self,
        archive: Archive,
        slot: int,
        inventories: dict[int, Inventory],
        held_only: bool,
        digests_had: Container[bytes],
    ) -> None:
        def is_wanted(name: BatchName) -> bool:
            return name.digest not in digests_had and (not held_only or self.holds.covers(name))

        async def take_turns() -> None:
            for area in areas:
                try:
                    async for batch in archive.batches(area, slot, is_wanted):
                        self._unwritten.append(batch)
                        self._unwritten_bytes += len(batch.blob)
                        self._fetched[area] += len(batch.blob)
                        if self._unwritten_bytes > WRITE_BYTES:
                            await self._flush(slot)
                except MissingSpans as missing:
                    # The ranges tell of later ones.
                    if missing.spans[0][0] * 1000 < inventories[area].expired_before_ms:
                        self._losses.append(str(missing))

        # The largest first, or it would be fetched alone at the end.
        areas = iter(sorted(inventories, key=lambda area: -self._fetched[area]))
        try:
            async with asyncio.TaskGroup() as group:
                for _ in range(FETCHES_AT_ONCE):
                    group.create_task(take_turns())
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        await self._flush(slot)

    async def _flush(self, slot: int) -> None:
        batches, self._unwritten, self._unwritten_bytes = self._unwritten, [], 0
        if batches:
            loop = asyncio.get_running_loop()
            await loop.run_in_executor(self._writer, self._write, slot, batches)
        for batch in batches:
            self._tally.add(batch)

    def _write(self, slot: int, batches: list[Batch]) -> None:
        try:
            for batch in batches:
                self.samples.get(batch.name)  # which drops the row of a damaged copy
            self.samples.add(slot, batches)
        except SlotDamaged:  # its log stays beside the new one, and is read too
            self.samples.add(slot, batches)


def _sizes(logs: Mapping[int, list[os.DirEntry[str]]]) -> dict[int, int]:
    return {slot: sum(entry.stat().st_size for entry in own) for slot, own in logs.items()}


def _newest_ms(claims_of_areas: Iterable[list[Claim]]) -> int:
    """No later than now, as a liar can acknowledge the future."""
    newest_ms = max((end for claims in claims_of_areas for _, _, end in claims), default=0)
    return min(newest_ms, round(1000 * time.time()))
