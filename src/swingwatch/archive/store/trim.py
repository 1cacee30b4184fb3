"""Cuts expired slots down to what is held, and releases holds to stay within their budget."""

import asyncio
import logging
import shutil
from collections import Counter
from contextlib import closing

from msgspec.structs import replace

from swingwatch.archive.batch import BatchName
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.holds import worth
from swingwatch.archive.store.slots import Slots

log = logging.getLogger(__name__)

BATCHES_PER_STEP = 256


class Trimmer:
    def __init__(self, disk: StoreDisk) -> None:
        self._disk, self._samples, self._holds = disk, disk.samples, disk.holds
        self._drafts = disk.folder / "trimming"
        self._settled: object = None

    async def trim(self) -> None:
        """Does nothing unless the holds or the expired slots have changed."""
        disk, samples = self._disk, self._samples
        expired = {slot: state for slot, state in samples.states.items() if slot < disk.first_slot}
        seen = self._holds.digest, {slot: state.tip for slot, state in expired.items()}
        if seen == self._settled:
            return
        for slot in expired:
            if slot in samples.slots and disk.keeps(slot):
                await self._trim(slot)
        held = [slot for slot in expired if slot in samples.states and disk.keeps(slot)]
        disk.held_usage = Counter()
        for slot in held:
            disk.held_usage.update(samples.states[slot].usage)
        if disk.held_usage.total() > disk.settings.held_bytes and seen[0] == self._holds.digest:
            least = min((hold for slot in held for hold in self._holds.by_slot[slot]), key=worth)
            log.info("released the samples of %s, to stay within archive.held_bytes", least.name)
            self._holds.merge([replace(least, released=True)])
        self._settled = seen

    async def _trim(self, slot: int) -> None:
        """Copies what is held and then swaps the files, so that it can be read throughout."""
        state, done = self._samples.state(slot), {b"trimmed" + self._holds.digest_at(slot): 1}
        if done.keys() <= state.cursors.keys():
            return
        wanted: list[BatchName] = []
        surplus = 0
        for names in self._samples.walk(slot):
            held = list(filter(self._holds.covers, names))
            wanted += held
            surplus += len(names) - len(held)
            await asyncio.sleep(0)
        shutil.rmtree(self._drafts, ignore_errors=True)
        with closing(Slots(self._drafts)) as drafts:
            drafts.add(slot, [], done)
            for first in range(0, len(wanted) if surplus else 0, BATCHES_PER_STEP):
                batches = map(self._samples.get, wanted[first : first + BATCHES_PER_STEP])
                drafts.add(slot, [batch for batch in batches if batch])
                await asyncio.sleep(0)
        if self._samples.states.get(slot) is not state:  # it was found damaged, or was removed
            return
        if surplus:
            await self._samples.replace(slot, drafts)
        else:
            self._samples.add(slot, [], done)
        shutil.rmtree(self._drafts)
