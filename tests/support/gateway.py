"""Real gateways on real sockets, over a ledger in memory whose links a test can cut."""

import asyncio
import random
import socket
import time
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from types import SimpleNamespace

import aiohttp
from support import pmu
from support.records import AREAS, mode, record
from support.waiting import PATIENCE_S, PROGRAM_PATIENCE_S

from swingwatch.archive.client import Acknowledged, ArchiveHealth
from swingwatch.archive.errors import SealedGone
from swingwatch.archive.remarks import Remarks
from swingwatch.cluster.local import certify_all, lay_out
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.api.app import serve
from swingwatch.gateway.disk import DiskTrouble
from swingwatch.gateway.follow import LONGEST_LINE_BYTES, SILENCE_S
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.chain import Head, Unavailable, plan_append
from swingwatch.ledger.etcd import Pair
from swingwatch.ledger.events import LoggedEvent
from swingwatch.net.addresses import free_port
from swingwatch.protocol.timing import latest_end

__all__ = ["AREAS", "PATIENCE_S", "mode", "record"]  # for the tests that use the rig

ASIDE = "/report", "/package", "/flows", "/associations"  # routes that wait for another process


async def until(condition):
    """Returns the first true value of `condition()`."""
    async with asyncio.timeout(PATIENCE_S):
        while not (value := condition()):
            await asyncio.sleep(0.01)
    return value


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Shared:
    """What the ledger's members hold."""

    def __init__(self):
        self.head, self.entries, self.events = Head(), [], []
        self.keys = {}

    def append(self, *records):
        for each in records:
            append = plan_append(self.head, [each], b"")
            self.head = append.after
            self.entries += append.entries
        return self.entries[-1]


class LedgerLink:
    """One gateway's client. `cut` stops everything, and `lagging` only the watch."""

    def __init__(self, shared):
        self.shared, self.cut, self.lagging = shared, False, False
        self.reaches_a_member = False  # although it is cut from a quorum
        self.events = SimpleNamespace(
            add=self._add,
            after=self._after,
            follow=self._follow_events,
            whole=partial(self._after, 0),
            unconfirmed=self._unconfirmed,
        )
        self.etcd = SimpleNamespace(ask=self._no_answer, transact=self._transact)

    async def head(self, timeout_s=None):
        await self._travel()
        return self.shared.head

    async def page(self, after):
        await self._travel()
        return self.shared.entries[after : after + 128]

    async def between(self, series, from_end, to_end, limit):
        await self._travel()
        slots = sorted((entry.slot, entry) for entry in self.shared.entries)
        return [e for s, e in slots if s.series == series and from_end <= s.end <= to_end][:limit]

    async def get(self, series, end, version=None, timeout_s=None):
        versions = await self.between(series, end, end, 99)
        return next((e for e in reversed(versions) if version in (None, e.slot.version)), None)

    async def follow(self, after):
        while True:
            await asyncio.sleep(0.005)
            while not (self.cut or self.lagging) and after < len(self.shared.entries):
                after += 1
                yield self.shared.entries[after - 1]

    async def _add(self, key, value, timeout_s=None):
        await self._travel()
        events = self.shared.events
        if all(event.key != key for event in events):
            events.append(LoggedEvent(events[-1].position + 1 if events else 1, key, value))
        await self._travel()
        return next(event for event in events if event.key == key)

    async def _after(self, position, timeout_s=None):
        await self._travel()
        return [event for event in self.shared.events if event.position > position]

    async def _unconfirmed(self):
        if not self.reaches_a_member:
            await self._travel()
        return list(self.shared.events)

    async def _follow_events(self, position=0):
        while True:
            await asyncio.sleep(0.005)
            with suppress(Unavailable):
                for event in await self._after(position):
                    position = event.position
                    yield event

    async def _transact(self, steps, timeout_s=None):
        """Any puts, and then a read of every key."""
        await self._travel()
        keys = self.shared.keys
        for put in (step["request_put"] for step in steps[:-1]):
            keys[put["key"]] = Pair(put["key"], put["value"])
        return SimpleNamespace(pairs=lambda _: list(keys.values()))

    async def _travel(self):
        await asyncio.sleep(0)
        if self.cut:
            raise Unavailable("cut off")

    async def _no_answer(self, *_):
        raise Unavailable("no members")


def tone(area, from_s, to_s):
    config = pmu.configuration()
    return [pmu.run_of(config, pmu.frames(config, from_s, to_s, origin_s=0))]


class Stores:
    """`runs_of(area, from_s, to_s)` gives their samples."""

    def __init__(self, areas=()):
        self.kept_areas, self.acknowledged_spans = list(areas), []
        self.state = ArchiveHealth([], [], True, [])
        self.holds, self.sealed = {}, {}
        self.runs_of = lambda area, from_s, to_s: []

    async def health(self):
        return self.state

    async def put_sealed(self, name, content, is_urgent):
        if self.sealed.setdefault(name, content) != content:
            raise UserError(f"{name} is already sealed, with other content")

    async def sealed_names(self):
        return set(self.sealed)

    async def get_sealed(self, name):
        if name not in self.sealed:
            raise SealedGone(name)
        return self.sealed[name]

    async def areas(self):
        return self.kept_areas

    async def acknowledged(self, area):
        return self.acknowledged_spans

    async def all_acknowledged(self, area):
        return Acknowledged(await self.acknowledged(area), {})

    async def check(self, area, from_s, to_s, side=None):
        return Remarks()

    def idcodes(self, area):
        return []

    async def retain(self, name, from_s, to_s, areas, rank):
        self.holds[name] = from_s, to_s, areas, rank

    async def replay(self, area, from_s, to_s, quarantined=False, side=None, remarks=None):
        for run in self.runs_of(area, from_s, to_s):
            if run.quarantined == quarantined:
                yield run


def reading_from(stores, readers):
    """Its work is done in the test's own process, where these stores are."""
    readers._run = lambda area, work, limit_s: work(stores)
    return readers


class Rig:
    """The gateways' cluster time is `now_s`, which stands still until the test moves it."""

    def __init__(self, root, config, session):
        self.root, self.config, self.session = root, config, session
        self.shared, self.stores = Shared(), Stores(config.area_ids())
        self.nodes = config.with_role("gateway")
        self.urls = [f"http://{node.host}:{node.port}" for node in self.nodes]
        self.links = [LedgerLink(self.shared) for _ in self.nodes]
        self.gateways, self._tasks = {}, {}
        self.end = latest_end(time.time())  # of the last window that `publish` added
        self.now_s = self.end + 0.5

    async def start(self, *numbers):
        for number in numbers:
            context = NodeContext(self.root, self.config, self.nodes[number].name)
            gateway = Gateway(context, self.links[number], self.stores)
            reading_from(self.stores, gateway.readers)
            gateway.clock.now_s = lambda: self.now_s
            gateway.clock.report("coordinator-0", self.now_s, self.now_s - time.monotonic())
            self.gateways[number] = gateway
            self._tasks[number] = task = asyncio.create_task(serve(gateway))
            await until(lambda: task.done() or is_listening(gateway.context.node.port))  # noqa: B023
            if task.done():
                self._tasks.pop(number).result()
            with suppress(DiskTrouble):  # a slow disk takes seconds to make the file
                await gateway.database.run(lambda _: None)

    async def stop(self, *numbers):
        for number in numbers or list(self._tasks):
            del self.gateways[number]
            task = self._tasks.pop(number)
            task.cancel()
            with suppress(asyncio.CancelledError):
                await task

    def publish(self, *modes, count=1, **fields):
        """The next windows, on time."""
        for _ in range(count):
            self.end += 2
            entry = self.shared.append(record(self.end, *modes, **fields))
        self.now_s = max(self.now_s, self.end + 0.5)
        return entry

    async def settled(self, logged=True):
        """Until every gateway that can has judged the newest window, and `logged` its changes."""

        def has_read(gateway):
            newest = gateway.recent.newest.get("window")
            is_waiting = logged and gateway.alarms.ahead.waiting
            return newest is not None and newest.window.end == self.end and not is_waiting

        async def wait_for(gateway):
            """The patience is for 100 records, since a busy machine is slow to judge hours."""
            while not has_read(gateway):
                read = gateway.alarms._read_sequence
                await until(lambda: has_read(gateway) or gateway.alarms._read_sequence > read + 100)  # noqa: B023

        for number, gateway in self.gateways.items():
            if not (self.links[number].cut or self.links[number].lagging):
                await wait_for(gateway)

    async def get(self, path, number=0, **options):
        """A gateway that has lost the ledger must be prompt, unless another process works."""
        if path.partition("?")[0].endswith(ASIDE):
            options["timeout"] = aiohttp.ClientTimeout(total=PROGRAM_PATIENCE_S)
        elif self.links[number].cut or self.links[number].lagging:
            options.setdefault("timeout", aiohttp.ClientTimeout(sock_read=SILENCE_S))
        async with self.session.get(self.urls[number] + path, **options) as response:
            is_json = response.content_type == "application/json"
            body = await response.read()
            content = await response.json() if is_json else None
            return SimpleNamespace(
                status=response.status, body=body, json=content, headers=response.headers
            )


@asynccontextmanager
async def gateway_rig(root, areas=AREAS, **settings):
    config = lay_out(areas, f"127.{random.SystemRandom().randint(2, 254)}.0", 0)
    for node in config.with_role("gateway"):
        node.host, node.port = "127.0.0.1", free_port()
    for name, value in settings.items():
        setattr(config.gateway, name, value)
    certify_all(root, config)
    async with AsyncExitStack() as exits:
        session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(connect=PATIENCE_S, sock_read=PATIENCE_S),
            read_bufsize=LONGEST_LINE_BYTES,
        )
        rig = Rig(root, config, await exits.enter_async_context(session))
        exits.push_async_callback(rig.stop)
        yield rig
