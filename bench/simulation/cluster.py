"""Lays a cluster out on simulated machines, and does the supervisor's part."""

import asyncio
import logging
import os
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web

from bench.simulation.disk import Disks
from bench.simulation.etcd import Etcd
from bench.simulation.kernel import ORIGIN_S, Machine, Process, kernel
from bench.simulation.network import network
from bench.simulation.plan import Plan
from drill import centres, tapped_area
from drill.observations import Observation, Posted
from swingwatch.archive.store.legacy import Legacy
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.description import Description, Simulated, configure
from swingwatch.cluster.layout import API_PORT
from swingwatch.cluster.local import describe_local, install_local
from swingwatch.cluster.supervisor import RESTART_S, role_runner
from swingwatch.cluster.survey import leading_coordinator
from swingwatch.config import SIMULATION_PLAN, ClusterConfig, Node, NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.tokens import add_token
from swingwatch.nodes import Runner, lying_area
from swingwatch.nodes.sensors import SensorServer
from swingwatch.simulator.scenario import FleetSettings, Liars, Scenario, load_scenario
from swingwatch.simulator.setup import Simulation, load_simulation, save_simulation

log = logging.getLogger(__name__)

SUBNET, CLIENT_HOST, WEBHOOK_PORT = "127.9.9", "127.9.8.1", 8080  # no packet goes to any of them
LATE_ANSWER_S = 10.0


def install(root: Path, plan: Plan) -> ClusterConfig:
    grid = Simulated(areas=plan.areas, seed=plan.seed, standbys=plan.standbys)
    table = msgspec.to_builtins(describe_local(grid, SUBNET, API_PORT))
    table["gateway"]["webhook_url"] = f"http://{CLIENT_HOST}:{WEBHOOK_PORT}/"
    for name, value in plan.settings.items():
        table[name] = table[name] | value if isinstance(value, dict) else value
    description = msgspec.convert(table, Description)
    if plan.sites != "one":
        centres.place(description, next(iter(centres.LAYOUTS[plan.sites])))
    config, named = configure(description, None), plan.scenario
    scenario = load_scenario(named) if isinstance(named, str) else msgspec.convert(named, Scenario)
    scenario.liars += [Liars(attack=plan.attack, count=1)] if plan.attack else []
    scenario.grid.sensors_per_area = plan.sensors
    if plan.pmus_a_stream:
        # The check of P4 knows no rounding.
        scenario.fleet = FleetSettings(pmus_a_stream=plan.pmus_a_stream, whole_number_share=0)
    save_simulation(root, scenario, plan.areas, plan.seed, ORIGIN_S)
    os.utime(root / SIMULATION_PLAN, (ORIGIN_S, ORIGIN_S))  # areas ignore what is older than it
    load_simulation(root).describe_areas(config)
    return install_local(root, config)


class _Sensors(SensorServer):
    """A silent stream's frames are lost, and its connection stays."""

    def __init__(self, simulation: Simulation, silent_idcodes: Counter[int]) -> None:
        super().__init__(simulation)
        self._silent_idcodes = silent_idcodes

    def _send(self, tick: int) -> None:
        for client in self.clients:
            if client.outbox and self._silent_idcodes[client.stream + 1]:
                client.outbox.take(tick)
        super()._send(tick)


class Cluster:
    def __init__(self, root: Path, config: ClusterConfig, disks: Disks) -> None:
        self.root, self.config, self.disks = root, config, disks
        self.context = NodeContext(root, config, OPERATOR)
        self.token = add_token(root, "console", "operator")
        self.history: list[Observation] = []
        self.crashes: list[str] = []
        self.etcd = Etcd(len(config.with_role("ledger")))
        self.processes: dict[str, Process] = {}
        self.machines = {n.machine: Machine(n.machine, n.host, 0.0) for n in config.nodes}
        self.client_machine = Machine("client", CLIENT_HOST, 0.0)
        network.machines = {node.host: self.machines[node.machine] for node in config.nodes}
        network.machines[CLIENT_HOST] = self.client_machine
        self.receiver_outages = self.receiver_mutings = 0
        self.silent_idcodes = Counter[int]()
        self._sensors = _Sensors(load_simulation(root), self.silent_idcodes)
        self._holds = Counter[str]()
        self._legacies: dict[str, Legacy] = {}
        tapped = partial(tapped_area.run, root)
        self.runners: dict[str, Runner] = {
            n.name: tapped for n in config.with_role("area", "standby")
        }
        self.runners |= lying_area.runners(load_simulation(root))
        self.runners |= {node.name: self.etcd.run_member for node in config.with_role("ledger")}
        self.runners |= {node.name: self._run_sensors for node in config.with_role("sensors")}
        for machine in self.machines.values():
            self.boot(machine, kernel.chance.uniform(30, 1e6))

    def boot(self, machine: Machine, uptime_s: float) -> None:
        machine.is_on, machine.booted_s = True, kernel.now_s - uptime_s
        for node in self.on(machine):
            if node.role == "store":
                self._legacies[node.name] = Legacy()
            kernel.at(kernel.now_s + kernel.chance.uniform(0, 0.5), partial(self._start, node))

    def on(self, machine: Machine) -> list[Node]:
        return [node for node in self.config.nodes if node.machine == machine.name]

    async def nodes(self, target: str) -> list[Node]:
        """The simulated sensors are never among them."""
        if target == "leader":
            target = await leading_coordinator(self.context) or "coordinator-0"
        elif target == "ledger-leader":
            target = self.etcd.leader.process.name if self.etcd.leader else "ledger-0"
        nodes = [node for node in self.config.nodes if node.role != "sensors"]
        sited = {node.machine for node in nodes if node.site == target}
        found = [
            n for n in nodes if target in (n.name, n.machine, n.role, "all") or n.machine in sited
        ]
        if not found:
            raise ValueError(f"this cluster has no {target!r}")
        return found

    @contextmanager
    def held(self, nodes: list[Node]) -> Iterator[None]:
        """If they end, they start again only afterwards."""
        self._holds.update(node.name for node in nodes)
        yield
        self._holds.subtract(node.name for node in nodes)
        for node in nodes:
            self._start(node)

    def _start(self, node: Node) -> None:
        machine, running = self.machines[node.machine], self.processes.get(node.name)
        if self._holds[node.name] or not machine.is_on or (running and running.is_alive):
            return
        run: Any = self.runners.get(node.name) or role_runner(node.role)
        if node.name in self._legacies:
            run = partial(run, legacy=self._legacies[node.name])
        main = partial(run, NodeContext(self.root, self.config, node.name))
        process = self.processes[node.name] = Process(node.name, machine, main)
        process.task.add_done_callback(lambda _: self._bury(node, process))

    def _bury(self, node: Node, process: Process) -> None:
        if not process.task.cancelled():
            log.error("it ended", exc_info=(error := process.task.exception()))
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            if not (isinstance(error, OSError | UserError) and process.machine.is_full):
                self.crashes.append(f"{node.name} crashed: {error!r}")
        kernel.at(kernel.now_s, process.kill)
        kernel.at(kernel.now_s + RESTART_S, partial(self._start, node))

    async def _run_sensors(self, context: NodeContext) -> None:
        await self._sensors.serve(context.node.host, context.node.port)

    def is_sent_all_streams(self, area: Node) -> bool:
        sent = {
            (client.transport.get_extra_info("peername")[0], client.stream + 1)
            for client in self._sensors.clients
            if client.outbox
        }
        return all((area.host, stream.idcode) in sent for stream in area.streams)

    async def receive_posts(self) -> None:
        async def take(request: web.BaseRequest) -> web.Response:
            body = await request.read()
            self.history.append(Posted(kernel.wall_s(), body, not self.receiver_outages))
            await asyncio.sleep(LATE_ANSWER_S * bool(self.receiver_mutings))
            return web.Response(status=503 if self.receiver_outages else 200)

        server = web.Server(take, access_log=None)
        await asyncio.get_running_loop().create_server(server, CLIENT_HOST, WEBHOOK_PORT)
