"""Three real etcd members under their keepers, which run as tasks in the test's own loop."""

import argparse
import asyncio
import mmap
import re
import shutil
import signal
from contextlib import asynccontextmanager, suppress

import psutil
from msgspec.structs import replace
from support.waiting import PROGRAM_PATIENCE_S, wait_until

from swingwatch.cli import ledger as command
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import create_local, describe_local, private_loopback_subnet
from swingwatch.config import NodeContext, load_config
from swingwatch.ledger import keeper, upkeep
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.etcd import put
from swingwatch.ledger.founding import StoresWord
from swingwatch.ledger.keeper import Keeper
from swingwatch.ledger.members import has_quorum, leading_member
from swingwatch.record import Record, Window

FIRST_END = 1_800_000_000
PATIENCE_S = 60
upkeep.REVISABLE_S = 60  # or each test of sealing would need 300 more records


async def _new_stores(*_):
    return StoresWord(has_history=False, awaited=[])


keeper.ask_stores = _new_stores  # most tests start no store, and a founding would wait for them


def refusal(number, version=1, series="window", areas=4):
    """The record of the `number`th window."""
    end = FIRST_END + 2 * number
    return Record(
        series=series,
        window=Window(end - 20, end),
        version=version,
        status="no_trustworthy_estimate",
        reason="quiet",
        hostile_budget=areas // 10,
        silent=list(range(areas)),
    )


def after_loss(head):
    """The same head, once `recover` or `restore` has started from it."""
    return replace(head, lost_after=head.last_window_end)


async def eventually(condition, timeout_s=PATIENCE_S):
    """Waits until the async `condition` gives something true, and returns that."""
    async with asyncio.timeout(timeout_s):
        while not (result := await condition()):
            await asyncio.sleep(0.05)
    return result


def _is_stopped(process):
    with suppress(psutil.NoSuchProcess):  # a thread ended meanwhile
        threads = [psutil.Process(thread.id) for thread in process.threads()]
        return all(thread.status() == psutil.STATUS_STOPPED for thread in threads)


class LiveLedger:
    def __init__(self, root, config):
        self.root, self.config = root, config
        self.names = [node.name for node in config.with_role("ledger")]
        self.keepers, self._tasks = {}, {}

    def context(self, name):
        return NodeContext(self.root, self.config, name)

    def client(self, name="coordinator-0"):
        return Ledger(self.context(name))

    def start(self, *names):
        for name in names:
            self.keepers.pop(name, None)
            self._tasks[name] = asyncio.create_task(self._keep(name))

    async def stop(self, *names):
        """As if their machines failed: etcd gets SIGKILL."""
        tasks = [self._tasks.pop(name) for name in names]
        for task in tasks:
            task.cancel()
        for ending in await asyncio.gather(*tasks, return_exceptions=True):
            if not isinstance(ending, asyncio.CancelledError):
                raise ending

    def pid(self, name):
        return int((self.root / "data" / f"{name}.pid").read_text())

    def signal(self, name, number):
        """A stop takes hold only once one thread is scheduled, so this waits for all of them."""
        process = psutil.Process(self.pid(name))
        process.send_signal(number)
        if number == signal.SIGSTOP:
            wait_until(lambda: _is_stopped(process))

    def wipe(self, name):
        shutil.rmtree(self.context(name).data_dir)

    async def leader(self):
        return await eventually(lambda: leading_member(self.context("operator")))

    async def voting(self, *names, timeout_s=PATIENCE_S):
        """Waits until each of them (by default, every member) has passed the gate and answers."""
        async with self.client("operator") as ledger:

            async def votes(name):
                if self._tasks[name].done():
                    self._tasks[name].result()
                is_running = name in self.keepers and self.keepers[name].report.phase == "running"
                return is_running and await has_quorum(ledger.etcd, self.config.named(name))

            for name in names or self.names:
                await eventually(lambda name=name: votes(name), timeout_s)

    async def _keep(self, name):
        async with self.client(name) as ledger:
            self.keepers[name] = Keeper(self.context(name), ledger, find_etcd())
            await self.keepers[name].run()


@asynccontextmanager
async def live_ledger(root, config=None):
    """Uses the cluster in `root`, or makes one with four areas."""
    if config is None:
        config = load_config(root) if (root / "cluster.json").exists() else create_local(root, 4, 1)
    cluster = LiveLedger(root, config)
    is_new = not any(cluster.context(name).data_dir.exists() for name in cluster.names)
    cluster.start(*cluster.names)
    try:
        await cluster.voting(timeout_s=PROGRAM_PATIENCE_S if is_new else PATIENCE_S)
        yield cluster
    finally:
        await cluster.stop(*cluster._tasks)
        for name in cluster.names:  # 128 MB each, and pytest keeps old folders
            shutil.rmtree(cluster.context(name).data_dir, ignore_errors=True)
        shutil.rmtree(root / "founded", ignore_errors=True)


def five_members(root):
    description = describe_local(Simulated(areas=8), private_loopback_subnet(), 1)
    for machine in ("machine-3", "machine-4"):
        description.machines[machine].roles.append("ledger")
    certify_all(root, config := configure(description, None))
    return config


async def complains(cluster, name, words):
    async def does():
        return name in cluster.keepers and words in cluster.keepers[name].report.problem

    await eventually(does)


async def stop_in_a_rejoin(cluster, name, monkeypatch):
    is_copying = asyncio.Event()

    async def never_finish(*_):
        is_copying.set()
        await asyncio.Event().wait()

    with monkeypatch.context() as patch:
        patch.setattr("swingwatch.ledger.keeper.catch_up", never_finish)
        await cluster.stop(name)
        cluster.start(name)
        await asyncio.wait_for(is_copying.wait(), 30)
        await cluster.stop(name)


async def operate(cluster, *arguments):
    parser = argparse.ArgumentParser()
    command.add_arguments(parser)
    return await command.perform(parser.parse_args([*arguments, "--dir", str(cluster.root)]))


def database(cluster, name):
    return cluster.context(name).data_dir / "etcd" / "member" / "snap" / "db"


async def saved(cluster, ledger, name):
    """Makes etcd save its database, which it does after 256 changes, and returns that."""
    for _ in range(2):  # the second is applied once the first is no longer served from memory
        steps = [put(b"filler/%d" % number, b"") for number in range(300)]
        await ledger.etcd.transact(steps, timeout_s=PATIENCE_S)
        await eventually(lambda: has_quorum(ledger.etcd, cluster.config.named(name)))
    return database(cluster, name).read_bytes()


def flip(cluster, name, content, offset, bit=1):
    """Damages `content` wherever that member's database has it."""
    with database(cluster, name).open("r+b") as file, mmap.mmap(file.fileno(), 0) as stored:
        places = [found.start() for found in re.finditer(re.escape(content), stored[:])]
        assert places, "etcd has not saved it"
        for place in places:
            stored[place + offset] ^= bit


async def append_refusals(ledger, count, batch=50, areas=4):
    """Claims the ledger and records the next `count` windows."""
    head = await ledger.claim(await ledger.head(timeout_s=PATIENCE_S), timeout_s=PATIENCE_S)
    first = 0 if head.last_window_end is None else (head.last_window_end - FIRST_END) // 2 + 1
    for start in range(first, first + count, batch):
        numbers = range(start, min(start + batch, first + count))
        records = [refusal(number, areas=areas) for number in numbers]
        head = await ledger.append(head, records, b"state", timeout_s=PATIENCE_S)
    return head
