"""The ledger's keepers and the stores as processes, with nothing else, for benchmarks."""

import asyncio
import logging
import multiprocessing
import os
import random
import sys
import tempfile
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from multiprocessing.process import BaseProcess
from pathlib import Path

import numpy as np
import uvloop

from drill import sandbox
from swingwatch.cluster.local import create_local
from swingwatch.cluster.supervisor import role_runner, run_until_told
from swingwatch.config import ClusterConfig, NodeContext
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import Head
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.members import has_quorum, status_of
from swingwatch.ledger.reports import Order, ask_keeper
from swingwatch.record import Mode, Record, Window

FIRST_END = 1_800_000_000
PATIENCE_S = 60
STATE = random.Random(0).randbytes(4000)


def make_record(number: int, areas: int, modes: int) -> Record:
    """The `number`th window's record, of a real one's size. A refusal if it has no modes."""
    end, chance = FIRST_END + 2 * number, random.Random(number)
    return Record(
        series="window",
        window=Window(end - 20, end),
        status="estimate" if modes else "no_trustworthy_estimate",
        reason=None if modes else "missed_deadline",
        hostile_budget=areas // 10,
        contributing=list(range(areas)) if modes else [],
        silent=[] if modes else list(range(areas)),
        modes=[
            Mode(
                frequency_hz=chance.random(),
                damping_pct=chance.random(),
                damping_interval_pct=(0.0, 1.0),
                standard_error_pct=chance.random(),
                amplitude_mhz=chance.random(),
                kind="natural",
                witnesses=areas,
                shape=chance.randbytes(2 * areas),
            )
            for _ in range(modes)
        ],
    )


def next_records(head: Head, count: int = 1, areas: int = 400, modes: int = 4) -> list[Record]:
    return [make_record(head.sequence + k, areas, modes) for k in range(count)]


def spread(seconds: Sequence[float]) -> str:
    median, p99, worst = np.percentile(seconds, [50, 99, 100]) * 1000
    return f"median {median:.1f} ms, p99 {p99:.1f} ms, worst {worst:.1f} ms (n={len(seconds)})"


async def highest_term(ledger: Ledger) -> int:
    statuses = [await status_of(ledger.etcd, member) for member in ledger.etcd.members]
    return max(status.raft_term for status in statuses if status)


def _be_node(context: NodeContext, in_namespace: bool) -> None:
    if in_namespace:
        sandbox.move_to(context.node.machine)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    with (context.root / f"{context.name}.log").open("a") as log:
        os.dup2(log.fileno(), 2)
    uvloop.run(run_until_told(context, role_runner(context.node.role)))


class LedgerRig:
    def __init__(self, root: Path, config: ClusterConfig | None = None) -> None:
        self.root, self.config = root, config or create_local(root, 4, 1)
        self.members = [node.name for node in self.config.with_role("ledger")]
        self.stores = [node.name for node in self.config.with_role("store")]
        self.processes: dict[str, BaseProcess] = {}
        self._forks = multiprocessing.get_context("forkserver")
        self._forks.set_forkserver_preload([__name__, "swingwatch.nodes.ledger"])

    def context(self, name: str) -> NodeContext:
        return NodeContext(self.root, self.config, name)

    def start(self, *names: str, in_namespaces: bool = False) -> None:
        for name in names:
            arguments = self.context(name), in_namespaces
            self.processes[name] = self._forks.Process(target=_be_node, args=arguments)
            self.processes[name].start()

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).join()

    def etcd_pid(self, name: str) -> int:
        return int((self.root / "data" / f"{name}.pid").read_text())

    async def found_without_stores(self) -> None:
        """As `ledger found` does, since the keepers would otherwise wait for the stores."""
        operator, first = self.context("operator"), self.config.named(self.members[0])
        async with asyncio.timeout(PATIENCE_S):
            while not (report := await ask_keeper(operator, first)) or report.phase != "running":
                if report:
                    await ask_keeper(operator, first, Order(stay=report.stay, found=True))
                await asyncio.sleep(0.05)

    async def all_vote(self) -> None:
        operator = self.context("operator")
        async with asyncio.timeout(PATIENCE_S), Ledger(operator) as ledger:
            for node in ledger.etcd.members:
                while True:
                    report = await ask_keeper(operator, node)
                    if report and report.phase == "running" and await has_quorum(ledger.etcd, node):
                        break
                    await asyncio.sleep(0.05)


@asynccontextmanager
async def open_ledger_rig() -> AsyncIterator[LedgerRig]:
    find_etcd()
    with tempfile.TemporaryDirectory(prefix="swingwatch-", ignore_cleanup_errors=True) as folder:
        rig = LedgerRig(Path(folder))
        try:
            rig.start(*rig.members, *rig.stores)
            await rig.all_vote()
            yield rig
        except Exception:
            for log in sorted(rig.root.glob("ledger-*.log")):
                print(log.name, *log.read_text().splitlines()[-15:], sep="\n", file=sys.stderr)
            raise
        finally:
            rig.kill(*rig.processes)
