"""The cluster that a drill tests, and the means to inject faults into it."""

import asyncio
import ctypes
import os
import random
import signal
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from multiprocessing.sharedctypes import RawValue
from pathlib import Path
from typing import Any, Literal
from unittest.mock import patch

import psutil

from drill import sandbox
from drill.observations import Fault
from swingwatch.cluster import logs
from swingwatch.cluster.bundles import bundle_of
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.presence import holder
from swingwatch.cluster.readiness import PATIENCE_S, wait_until_healthy, wait_until_restartable
from swingwatch.cluster.scripted_faults import signal_all
from swingwatch.cluster.supervisor import Supervisor, role_runner
from swingwatch.cluster.survey import etcd_of
from swingwatch.config import ClusterConfig, Node, NodeContext
from swingwatch.config.halves import Side
from swingwatch.gateway.overdue import has_deadline
from swingwatch.ledger.chain import Head
from swingwatch.ledger.client import Ledger
from swingwatch.nodes import Runner
from swingwatch.protocol.rounds import Rounds
from swingwatch.record import Record
from swingwatch.simulator.setup import load_simulation
from swingwatch.system import linux

Moment = Literal["round", "append"]
AIM_S = 40.0  # a quiet grid has no solve to aim at
SMALL_DISK_MACHINE = "machine-1"


class DrillCluster:
    """Each node runs from its machine's bundle and, in a sandbox, on its machine's network."""

    def __init__(self, root: Path, config: ClusterConfig, seed: int, *, sandboxed: bool) -> None:
        self.root, self.config, self.chance = root, config, random.Random(seed)
        self.context = NodeContext(bundle_of(root, OPERATOR), config, OPERATOR)
        self.hosts = {node.machine: node.host for node in config.nodes}
        self.fault = Fault("", "", 0, 0)  # the fault in hand
        self.hostile = load_simulation(root).world.hostile
        self.honest_sides: dict[int, Side] = {}  # of the pairs in which a half has forged frames
        self._sandboxed = sandboxed
        self._flags = root / "flags"
        self._clock_errors_s = {machine: RawValue(ctypes.c_double) for machine in self.hosts}

    @contextmanager
    def running(self, runners: Mapping[str, Runner]) -> Iterator[None]:
        self._flags.mkdir()
        if self._sandboxed:
            sandbox.connect(self.hosts)
            self.small_disk = sandbox.SmallDisk(bundle_of(self.root, SMALL_DISK_MACHINE) / "data")
        wrapped = {
            node.name: partial(self._run_node, runners.get(node.name) or role_runner(node.role))
            for node in self.config.nodes
        }
        drill_pid = os.getpid()
        if not (pid := os.fork()):
            try:
                linux.die_with(drill_pid)
                logs.redirect_output(logs.log_path(self.root, "supervisor"))
                Supervisor(self.root, self.config, self.config.nodes, wrapped).run()
            finally:
                os._exit(0)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGTERM)
            os.waitpid(pid, 0)
            if self._sandboxed:
                self.small_disk.remove()

    async def _run_node(self, runner: Runner, context: NodeContext) -> None:
        while (self._flags / context.name).exists():
            await asyncio.sleep(0.05)
        if self._sandboxed:
            sandbox.move_to(context.node.machine)
        if context.node.role == "coordinator":
            self._freeze_before(Rounds, "_close_round", "round", _is_on_a_deadline)
            self._freeze_before(Ledger, "append", "append", _holds_a_first_estimate)
        error_s, true_time = self._clock_errors_s[context.node.machine], time.time
        with patch.object(time, "time", lambda: true_time() + error_s.value):
            await runner(self.context_of(context.node))

    def _freeze_before(
        self, owner: type, method: str, moment: Moment, matters: Callable[..., bool]
    ) -> None:
        """Timing from outside would often miss a solve, which is over in milliseconds."""
        original: Callable[..., Any] = getattr(owner, method)

        def freezing(*arguments: Any, **options: Any) -> Any:
            if matters(*arguments) and random.random() < 0.5:  # so that any round can be the one
                with suppress(FileNotFoundError):
                    (self._flags / moment).unlink()
                    signal.raise_signal(signal.SIGSTOP)
            return original(*arguments, **options)

        setattr(owner, method, freezing)

    async def freeze_leader(self, moment: Moment) -> Node:
        """Returns the leader, stopped at that moment of its work."""
        coordinators = self.config.with_role("coordinator")
        processes = [psutil.Process(holder(self.root, node.name)) for node in coordinators]
        (self._flags / moment).touch()
        give_up_s = time.monotonic() + AIM_S
        while time.monotonic() < give_up_s or not self._disarm(moment):
            for node, process in zip(coordinators, processes, strict=True):
                if process.status() == psutil.STATUS_STOPPED:
                    self.fault.from_s, self.fault.mid_solve = time.time(), True
                    return node
            await asyncio.sleep(0.002)
        raise TimeoutError(f"no coordinator reached a solve's {moment} in {AIM_S:g} s")

    def _disarm(self, moment: Moment) -> bool:
        with suppress(FileNotFoundError):
            (self._flags / moment).unlink()
            return True
        return False

    async def recover(self) -> str | None:
        """Waits until it can afford the next fault. Gives what is still amiss, if anything."""
        return await recovery_problems(self.context, PATIENCE_S)

    def context_of(self, node: Node) -> NodeContext:
        return NodeContext(bundle_of(self.root, node.machine), self.config, node.name)

    def on_machine(self, machine: str) -> list[Node]:
        return [node for node in self.config.nodes if node.machine == machine]

    def pids(self, nodes: Iterable[Node]) -> list[int]:
        """Of each node, and then of any etcd that it keeps."""
        pids = []
        for node in nodes:
            if pid := holder(self.root, node.name):
                etcd = etcd_of(self.context_of(node), node, pid)
                pids += [pid, etcd] if etcd else [pid]
        return pids

    def note_target(self, target: str) -> None:
        self.fault.target, self.fault.from_s = target, self.fault.from_s or time.time()

    def hold(self, nodes: Iterable[Node]) -> None:
        """If they are restarted, they wait."""
        for node in nodes:
            (self._flags / node.name).touch()

    def release(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            (self._flags / node.name).unlink(missing_ok=True)

    @asynccontextmanager
    async def down(
        self, nodes: Sequence[Node], how: signal.Signals = signal.SIGKILL
    ) -> AsyncIterator[None]:
        """Enters once they are dead, and lets them start again on the way out."""
        pids = self.pids(nodes)
        self.hold(nodes)
        signal_all(pids, how)
        try:
            while any(map(psutil.pid_exists, pids)):
                await asyncio.sleep(0.02)
            yield
        finally:
            self.release(nodes)

    @contextmanager
    def wrong_clock(self, machine: str, error_s: float) -> Iterator[None]:
        """Steps the wall clock of its nodes, though not of its etcd, and then steps it back."""
        self.fault.target += f" ({error_s:+g} s)"
        self._clock_errors_s[machine].value = error_s
        try:
            yield
        finally:
            self._clock_errors_s[machine].value = 0

    @asynccontextmanager
    async def cut(self, routes: Iterable[tuple[str, str]]) -> AsyncIterator[None]:
        """Routes are (from, to) machines. nft can take seconds, and the recorder must not wait."""
        await asyncio.to_thread(sandbox.cut, [(self.hosts[a], self.hosts[b]) for a, b in routes])
        try:
            yield
        finally:
            await asyncio.to_thread(sandbox.cut, [])


async def recovery_problems(context: NodeContext, patience_s: float) -> str | None:
    if context.config.with_role("standby"):
        return await wait_until_restartable(context, patience_s, None)
    return await wait_until_healthy(context, patience_s)


def _is_on_a_deadline(rounds: Rounds, *_: object) -> bool:
    return (rounds.subject.series, rounds.subject.version) == ("window", 1)


def _holds_a_first_estimate(
    ledger: Ledger, head: Head, records: list[Record], state: bytes
) -> bool:
    return any(has_deadline(record) and record.modes for record in records)
