"""Three retentions of random outages, full disks and damage, on disks of 1.3 times the need."""

import random
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest
from support.archive import eventually, flip, open_rig

from swingwatch.archive.batch import MAX_EXTENT_MS, Contents, make_batch
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.limits import needed_bytes
from swingwatch.archive.store.slot import ROW_COST_BYTES

AREAS, STEP_S, RETENTION_STEPS = (0, 1), MAX_EXTENT_MS // 1000, 36
STORES = [f"store-{number}" for number in range(4)]


class Run:
    """In each step, an area sends a batch of five minutes that has one second of frames."""

    def __init__(self, rig, monkeypatch, seed):
        self.rig, self.random, self.step = rig, random.Random(seed), 0
        self.acknowledged_at, self.held, self.filled, self.was_full = {}, set(), set(), False
        rig.config.archive.retention_s = rig.config.archive.backlog_s = RETENTION_STEPS * STEP_S
        step_bytes = len(AREAS) * (len(self.batch(0, 0).blob) + ROW_COST_BYTES)
        self.disk_bytes = round(1.3 * needed_bytes(rig.config.archive, step_bytes / STEP_S))
        clock = SimpleNamespace(time=lambda: time.time() + rig.skipped_s, monotonic=time.monotonic)
        monkeypatch.setattr("swingwatch.archive.shipper.time", clock)
        monkeypatch.setattr("swingwatch.archive.sender.MESSAGES_PER_S", 1500)
        monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", self.room_bytes)

    def room_bytes(self, folder, *_):
        store = self.rig.stores.get(folder.name)
        room = self.disk_bytes - (store.disk.samples.usage.total() if store else 0)
        self.was_full |= room <= 0
        return -1 if folder.name in self.filled else room

    def batch(self, area, step):
        span = [1000 * (self.rig.origin_s + STEP_S * each) for each in (step, step + 1)]
        run = self.rig.run_of(STEP_S * step, STEP_S * step + 1)
        return make_batch(area, *span, [(0, *span)], Contents([run], []))

    async def go_on(self, steps):
        rig = self.rig
        for _ in range(steps):
            rig.skipped_s = rig.origin_s + STEP_S * (self.step + 1) - time.time()
            for store in rig.stores.values():
                store.disk.measure()
            for area in AREAS:
                rig.shipper(area)._take_on(self.batch(area, self.step), time.monotonic())
            self.step += 1
            await eventually(self.is_settled)
            for area in AREAS if rig.stores else ():
                with suppress(ArchiveUnavailable):
                    for from_s, to_s in await rig.ranges(area):
                        for step in range(-int(-from_s // STEP_S), int(to_s // STEP_S)):
                            self.acknowledged_at.setdefault((area, step), self.step)

    def is_settled(self):
        """Whether five real minutes would have stored no more."""
        shippers, stores = [self.rig.shipper(area) for area in AREAS], self.rig.stores
        for shipper in shippers:
            shipper.ship()
        if sum(store.disk.room_bytes > 0 for store in stores.values()) > 1:
            return not any(shipper.waiting for shipper in shippers)
        shipments = (each for shipper in shippers for each in shipper._shipments.values())
        return all(each.synced | each.refusals.keys() >= stores.keys() for each in shipments)

    async def check(self):
        for (area, step), at in self.acknowledged_at.items():
            if step in self.held or self.step - at < RETENTION_STEPS:
                span = STEP_S * step, STEP_S * step + 1
                assert await self.rig.replayed(*span, area) == self.rig.frames(*span), (area, step)

    async def outage(self, names=STORES):
        await self.rig.stop(*names)
        await self.go_on(self.random.randint(20, 24) if names is STORES else 5)
        self.rig.start(*names)
        await self.rig.settled()

    async def one_away(self):
        await self.outage([self.random.choice(STORES)])

    async def others_fill_the_disks(self):
        self.filled = set(self.random.sample(STORES, self.random.randint(1, 4)))
        await self.go_on(self.random.randint(2, 8))
        self.filled = set()

    async def damage(self):
        """One disk at a time, so the next waits until this one has been mended."""
        name, is_erased = self.random.choice(STORES), self.random.random() < 0.5
        await (self.rig.wipe if is_erased else self.rig.stop)(name)
        for path in self.rig.root.glob(f"data/{name}/samples/*.log"):
            if size := path.stat().st_size:
                flip(path, size // 3)
        self.rig.start(name)
        await self.rig.settled()
        await (store := self.rig.stores[name]).scrubber.scrub(paced=False)
        store.repairer.caught_up_with.clear()
        await eventually(lambda: store.cannot_write or len(store.repairer.caught_up_with) == 3)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [0, 1])
async def test_no_sample_is_lost_and_storing_always_resumes(tmp_path, monkeypatch, seed):
    async with open_rig(tmp_path, monkeypatch) as rig:
        rig.origin_s -= rig.origin_s % 600
        run = Run(rig, monkeypatch, seed)
        rig.start()
        await rig.settled()
        faults = [run.outage, *2 * [run.one_away, run.others_fill_the_disks, run.damage]]
        for fault in [run.outage, *run.random.sample(faults, len(faults))]:
            await rig.hold(f"event-{run.step}", STEP_S * run.step, STEP_S * run.step + 1)
            run.held.add(run.step)
            await run.go_on(6)
            await fault()
            await run.check()
        last = run.step
        await run.go_on(RETENTION_STEPS)
        await run.check()
        assert last > 3 * RETENTION_STEPS and run.was_full
        assert run.acknowledged_at.keys() >= {(a, step) for a in AREAS for step in range(last)}
        assert not any(rig.shipper(area).backlog().dropped_s for area in AREAS)
