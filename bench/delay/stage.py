"""Starts the cluster that `bench delay` measures."""

import asyncio
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from math import ceil, inf
from multiprocessing import get_context
from pathlib import Path
from random import Random

from bench.delay import shared_process, stragglers, synchronous, timeline
from bench.endurance import layout
from bench.leader import live
from bench.leader.crowd import Crowd
from bench.live import READY_S
from swingwatch.arrays import STEP_S
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import (
    AREAS_PER_SENSORS_NODE,
    create_local,
    install_local,
    private_loopback_subnet,
)
from swingwatch.cluster.preflight import check_machine
from swingwatch.cluster.scripted_faults import signal_all
from swingwatch.cluster.supervisor import Supervisor
from swingwatch.cluster.survey import coordinator_statuses, leading_coordinator, process_of
from swingwatch.config import ClusterConfig, Node, NodeContext, save_config
from swingwatch.errors import UserError
from swingwatch.net.addresses import free_port
from swingwatch.nodes import Runner, lying_area
from swingwatch.nodes.coordinator import CoordinatorNode
from swingwatch.protocol.messages import FromArea, WindowClosed
from swingwatch.protocol.timing import Pace, latest_end
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import load_simulation, save_simulation

SOLVERS = ("quorum", "flat", "wait-for-all", "synchronous")
ALL_AREAS = Pace(grace_s=0.8, patience_s=0.8)  # a mute area must not stall it for ever
FREEZE_S = 2.0


class Stage:
    def __init__(
        self, root: Path, areas: int, scenario: str, seed: int, in_centres: bool = False
    ) -> None:
        self.started_s = time.time()
        config = _two_centres(root, areas) if in_centres else create_local(root, areas, free_port())
        self.context = NodeContext(root, config, OPERATOR)
        save_simulation(root, load_scenario(scenario), areas, seed, time.time())
        self.simulation = load_simulation(root)
        if self.simulation.fleet:
            self.simulation.describe_areas(self.context.config)
            save_config(root, self.context.config)
        self._runners: dict[str, Runner] = lying_area.runners(self.simulation)
        self._absent: set[str] = set()
        self._guests: set[str] = set()  # areas that run in another's process

    def add_stragglers(self) -> None:
        simulation, ids = self.simulation, self.context.config.area_ids()
        honest = [area for area in ids if area not in simulation.world.hostile]
        casting = stragglers.cast(honest, len(ids), simulation.seed)
        scripts = lying_area.scripts(simulation)
        for area in ids:
            late = partial(stragglers.run, scripts.get(area), area in casting.slow)
            self._runners[f"area-{area}"] = late
        self._absent |= {f"area-{area}" for area in casting.dead}

    def share_processes(self, count: int) -> None:
        ids, scripts = self.context.config.area_ids(), lying_area.scripts(self.simulation)
        for first, host in enumerate(ids[:count]):
            share = {area: scripts.get(area) for area in ids[first::count]}
            self._runners[f"area-{host}"] = partial(shared_process.run, share)
        self._guests = {f"area-{area}" for area in ids[count:]}

    def replay_areas(self, crowd: Crowd, processes: int) -> None:
        """The hosts are on the last machines, which have no service that a fault is aimed at."""
        areas = self.context.config.with_role("area")
        machines = list(dict.fromkeys(node.machine for node in areas))[::-1]
        self._guests = {node.name for node in areas}
        self._absent |= {node.name for node in self.context.config.with_role("sensors")}
        for first, machine in enumerate(machines[:processes]):
            share = [node.number for node in areas if node.machine in machines[first::processes]]
            self._guests.remove(host := next(n.name for n in areas if n.machine == machine))
            self._runners[host] = partial(live.run, crowd, share)

    def use_solver(self, solver: str) -> None:
        first, *others = (node.name for node in self.context.config.with_role("coordinator"))
        if solver == "synchronous":
            self._runners[first] = synchronous.run
            self._absent.update(others)
        elif runner := {"wait-for-all": _wait_for_all, "flat": _flat}.get(solver):
            self._runners |= dict.fromkeys((first, *others), runner)

    def keep_timeline(self) -> None:
        for node in self.context.config.with_role("coordinator"):
            self._runners[node.name] = timeline.run

    @contextmanager
    def running(self) -> Iterator[None]:
        context, nodes = self.context, [n for n in self._nodes() if n.name not in self._guests]
        with check_machine(context.root, context.config, nodes):
            supervisor = Supervisor(context.root, context.config, nodes, self._runners)
            process = get_context("fork").Process(target=supervisor.run, args=(inf,))
            process.start()
            try:
                yield
            finally:
                process.terminate()
                process.join()

    async def wait_for_areas(self) -> float:
        """Seconds from the start until the leader hears every area."""
        wanted = sum(node.role == "area" for node in self._nodes())
        while (took_s := time.time() - self.started_s) < READY_S:
            statuses = await coordinator_statuses(self.context)
            if any(status.leading and status.areas_connected >= wanted for status in statuses):
                return time.time() - self.started_s
            await asyncio.sleep(0.1)
        raise UserError(f"the cluster did not start in {took_s:.0f} s")

    async def fail_leaders_machine(self, every_s: float, until_s: float, within_s: float) -> int:
        """Or its whole centre, if it is in one. Returns how often.

        It freezes the nodes first, as a machine that dies closes no connections.
        """
        context, chance, failures = self.context, Random(self.simulation.seed), 0
        while time.time() + every_s + 2 * FREEZE_S < until_s:
            await asyncio.sleep(every_s - FREEZE_S - STEP_S)
            if leader := await leading_coordinator(context):
                own = context.config.named(leader)
                place = own.site or own.machine
                nodes = [n for n in context.config.nodes if (n.site or n.machine) == place]
                pids = [process_of(context, node) for node in nodes]
                strike_s = latest_end(time.time()) + STEP_S + chance.uniform(0, within_s)
                await asyncio.sleep(strike_s - time.time())
                signal_all(pids, signal.SIGSTOP)
                await asyncio.sleep(FREEZE_S)
                signal_all(pids, signal.SIGKILL)
                failures += 1
        return failures

    def _nodes(self) -> list[Node]:
        return [node for node in self.context.config.nodes if node.name not in self._absent]


def _two_centres(root: Path, areas: int) -> ClusterConfig:
    subnet, grids = private_loopback_subnet(), ceil(areas / AREAS_PER_SENSORS_NODE)
    count = grids + len(layout.SERVICES) + len(layout.CENTRES)
    hosts = [f"{subnet}.{number + 1}" for number in range(count)]
    simulated = Simulated(areas=areas, standbys=True)
    description = layout.describe(hosts[grids:], hosts[:grids], simulated)
    description.api_port = free_port()
    return install_local(root, configure(description, None))


class _FlatCoordinator(CoordinatorNode):
    """It never sends a table."""

    def from_area(self, area: int, message: FromArea) -> None:
        if isinstance(message, WindowClosed):
            message.mailbox = None
        super().from_area(area, message)


async def _flat(context: NodeContext) -> None:
    await _FlatCoordinator(context).run()


async def _wait_for_all(context: NodeContext) -> None:
    await CoordinatorNode(context, ALL_AREAS).run()
