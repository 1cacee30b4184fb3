"""Real stores, shippers and readers on loopback, all in the test's own event loop."""

import asyncio
import contextlib
import inspect
import shutil
import time
from functools import partial

from support import pmu
from support.waiting import PATIENCE_S

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.placement import homes, writable_stores
from swingwatch.archive.shipper import Shipper
from swingwatch.archive.spans import AREA_LANE
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.expiry import outlived_slots
from swingwatch.archive.store.server import Store
from swingwatch.archive.store.slots import Slots
from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext, save_config
from swingwatch.config.halves import name_of

SENSORS = pmu.configuration()
QUICK = {
    "archive.store.intake.GATHER_S": 0.001,
    "archive.store.peers.POLL_S": 0.03,
    "archive.store.repair.POLL_S": 0.03,
    "archive.store.server.UPKEEP_S": 0.03,
    "archive.inheritance.UNLINKED_PAUSE_S": 0.01,
    "archive.inheritance.PAUSES_S": (0.2, 0.4, 0.8, 1.6),
    "archive.links.LOOK_AGAIN_S": 0.03,
    "archive.client.HEALTH_S": 0.3,
    "archive.sender.SPARE_AFTER_S": 0.05,
    "archive.shipper.SPOOL_AFTER_S": 0.05,
    "archive.shipper.HAND_OVER_S": 0.02,
    "archive.shipper.ECHO_AFTER_S": 0.05,
    "archive.sender.RESEND_S": 0.3,
    "archive.store.server.AREA_WORK_PER_S": 2000,
    "archive.store.repair.ARRIVAL_S": 0.3,
    "net.links.REDIAL_S": (0.01, 0.03),
}


async def eventually(condition, timeout_s=PATIENCE_S):
    """Returns the first true value of `condition()`, which may be a coroutine."""
    give_up_s = time.monotonic() + timeout_s
    while True:
        value = condition()
        if value := await value if inspect.isawaitable(value) else value:
            return value
        assert time.monotonic() < give_up_s, f"still false after {timeout_s} s: {condition}"
        await asyncio.sleep(0.01)


def flip(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


class Rig:
    """Sample times are seconds from `origin_s`, which is a little in the past."""

    def __init__(self, root, areas=2, standbys=False):
        self.root, self.config = root, create_local(root, areas, 1, standbys)
        self.config.archive.backlog_s = 3600  # on which the times in the tests of expiry rest
        self.origin_s = int(time.time()) - 300
        self.stores, self.shippers = {}, {}
        self.clock_errors_s = {}
        self.legacies = {}  # a store that has none restarts as after a reboot
        self.skipped_s = 0.0  # time that has passed for every clock
        self._is_busy, self._tasks = False, {}

    def context(self, name):
        return NodeContext(self.root, self.config, name)

    def homes(self, area=0):
        return [node.name for node in homes(area, writable_stores(self.config))]

    def spare(self, area=0):
        (name,) = {node.name for node in self.config.with_role("store")} - set(self.homes(area))
        return name

    def start(self, *names, config=None):
        for name in names or [node.name for node in self.config.with_role("store")]:
            clock = StoreClock(
                self.config.named(name).machine,
                lambda name=name: time.time() + self.skipped_s + self.clock_errors_s.get(name, 0),
                lambda: time.monotonic() + self.skipped_s,
            )
            context = NodeContext(self.root, config or self.config, name)
            self.stores[name] = Store(context, clock, self.legacies.get(name))
            self._count_as_busy(self.stores[name].disk)
            self._tasks[name] = asyncio.create_task(self.stores[name].run())

    def shipper(self, half=0):
        name = name_of(half)
        if name not in self._tasks:
            self.shippers[name] = Shipper(self.context(name))
            self._tasks[name] = asyncio.create_task(self.shippers[name].run())
        return self.shippers[name]

    def failure(self, name):
        return self._tasks[name].done() and self._tasks.pop(name).exception()

    async def stop(self, *names):
        await asyncio.sleep(0)
        for name in names or list(self._tasks):
            task = self._tasks.pop(name)
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
            self.stores.pop(name, None)

    async def wipe(self, name):
        await self.stop(name)
        shutil.rmtree(self.context(name).data_dir, ignore_errors=True)

    def frames(self, start_s, end_s):
        return pmu.frames(SENSORS, start_s, end_s, self.origin_s)

    def run_of(self, start_s, end_s, **options):
        return pmu.run_of(SENSORS, self.frames(start_s, end_s), **options)

    def feed(self, start_s, end_s, area=0, step_s=1):
        shipper = self.shipper(area)
        for second in range(start_s, end_s, step_s):
            shipper.add(self.run_of(second, second + step_s))
            shipper.ship()

    async def deliver(self, area=0):
        """Hurries the shipper's timer until it has nothing waiting."""
        shipper = self.shipper(area)
        await eventually(lambda: shipper.ship() or not shipper.waiting)

    async def store(self, start_s, end_s, area=0, step_s=1):
        """Returns once the span is shown as acknowledged."""
        self.feed(start_s, end_s, area, step_s)
        await self.deliver(area)

        async def shown():
            with contextlib.suppress(ArchiveUnavailable):
                return any(a <= start_s and end_s <= b for a, b in await self.ranges(area))

        await eventually(shown)

    async def store_three_copies(self, start_s, end_s, area=0):
        wanted = len(self.held(self.homes(area)[0], area)) + end_s - start_s
        await self.store(start_s, end_s, area)
        await eventually(lambda: all(len(self.held(h, area)) == wanted for h in self.homes(area)))

    async def hold(self, name, from_s, to_s, areas=None, rank=2):
        await self.archive.retain(name, self.origin_s + from_s, self.origin_s + to_s, areas, rank)
        lists = [store.disk.holds for store in self.stores.values()]
        await eventually(lambda: all(name in {hold.name for hold in each.all} for each in lists))

    def pass_time(self, seconds):
        """For every clock, and the stores count it as full of samples that no test reads."""
        self.skipped_s += seconds
        self._is_busy = True

    def _count_as_busy(self, disk):
        async def count(count_real_samples=disk._count_samples):
            if not self._is_busy:
                return await count_real_samples()
            now_ms = round(1000 * (time.time() + self.skipped_s))
            return outlived_slots(disk.settings, [(AREA_LANE, 0, now_ms)], now_ms)

        disk._count_samples = count

    async def let_expire(self):
        """Two days pass. Returns once every store has dropped or trimmed what has expired."""
        # A range that an area told across the jump would be two days late, and kept as a backlog.
        for name in [name for name in self.shippers if name in self._tasks]:
            await self.stop(name)
            await eventually(partial(self._is_unlinked, name))
        self.pass_time(48 * 3600)
        await eventually(lambda: all(map(self._has_trimmed, self.stores.values())))

    def _is_unlinked(self, name):
        return all(link.peer != name for store in self.stores.values() for link in store._links)

    def _has_trimmed(self, store):
        disk = store.disk
        return (
            disk.expired_before_ms > (self.origin_s + 3600) * 1000
            and disk.holds.is_confirmed
            and disk.samples.is_surveyed
            and all(map(store.trimmer._is_trimmed, disk.samples.slots))
            and disk.held_usage.total() == disk.samples.usage.total()
        )

    async def revoke(self, area):
        await self.stop()
        self.config.nodes = [node for node in self.config.nodes if node.name != f"area-{area}"]
        save_config(self.root, self.config)
        self.start()
        await self.settled()

    @contextlib.asynccontextmanager
    async def links_of(self, name):
        """That node's own links to every store."""
        links = StoreLinks(self.context(name), 1 << 20)
        links.dial(links.stores.values())
        try:
            await eventually(lambda: len(links.up) == len(links.stores))
            yield links
        finally:
            await links.close()

    async def ranges(self, area=0):
        spans = await self.archive.acknowledged(area)
        return [self.relative(span) for span in spans]

    async def differing_areas(self):
        """Once the referees have seen all that was stored."""
        await eventually(lambda: not any(s.referee.waiting_bytes for s in self.stores.values()))
        return {area for store in self.stores.values() for area in store.status().differing_areas}

    async def retained(self):
        holds = await self.archive.holds()
        return {hold.name for hold in holds} - {hold.name for hold in holds if hold.released}

    def relative(self, span):
        return tuple(round(time_s - self.origin_s, 1) for time_s in span)

    async def replayed(self, start_s, end_s, area=0, side=None):
        span = (self.origin_s + start_s, self.origin_s + end_s)
        return b"".join([run.frames async for run in self.archive.replay(area, *span, side=side)])

    async def frames_found(self, from_s, to_s, area=0):
        """How many frames a replay gives, whether or not it then says that some are missing."""
        count = 0
        with contextlib.suppress(MissingSpans):
            async for run in self.archive.replay(
                area, self.origin_s + from_s, self.origin_s + to_s
            ):
                count += len(run.times_s)
        return count

    def held(self, name, area=0):
        origin_ms = self.origin_s * 1000
        span = origin_ms - 1, origin_ms + 600_000
        return list(self.stores[name].disk.samples.find(area, span, 10_000))

    async def lose(self, at_s, area=0):
        """Destroys every copy of the batch that holds that instant."""
        await self.stop()
        at_ms = round((self.origin_s + at_s) * 1000)
        for node in self.config.with_role("store"):
            samples = Slots(self.context(node.name).data_dir / "samples")
            for name in samples.find(area, (at_ms, at_ms + 1), 9):
                with samples.using(name.slot) as file:
                    file.forget([file.read([name])[0][0]])
            samples.close()
        self.start()
        await self.settled()

    async def settled(self):
        await eventually(lambda: all(store.peers.current for store in self.stores.values()))


@contextlib.asynccontextmanager
async def open_rig(root, monkeypatch, areas=2, standbys=False):
    for name, value in QUICK.items():
        monkeypatch.setattr(f"swingwatch.{name}", value)
    rig = Rig(root, areas, standbys)
    async with Archive(rig.context("operator")) as rig.archive:
        try:
            yield rig
        finally:
            await rig.stop()


def be_impatient(rig, monkeypatch):
    """A stopped store's answer times out early. A running one has the usual time to answer."""
    ask = StoreLinks.ask

    def ask_impatiently(links, store, request, timeout_s=None):
        return ask(
            links, store, request, timeout_s if store in rig.stores else min(timeout_s or 0.5, 0.5)
        )

    monkeypatch.setattr(StoreLinks, "ask", ask_impatiently)
