"""Inflicts each kind of fault on a simulated cluster. A fault is undone before it returns."""

import asyncio
import logging
import tempfile
from collections import Counter
from pathlib import Path

from bench.simulation.cluster import Cluster
from bench.simulation.kernel import Machine, kernel
from bench.simulation.network import Trouble, network
from bench.simulation.plan import (
    LOSES_A_DISK,
    OF_CLIENTS,
    OF_LINKS,
    OF_PROCESSES,
    OF_THE_LEDGER,
    Fault,
)
from swingwatch.cluster.supervisor import STOP_GRACE_S
from swingwatch.config import Node

log = logging.getLogger(__name__)

BOOT_S = 20.0  # a machine's uptime when its nodes start


class Injector:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._power_cuts, self._fillings = Counter[str](), Counter[str]()

    async def reach(self, fault: Fault) -> list[Node]:
        """The nodes that it would harm now."""
        cluster = self._cluster
        if fault.kind in OF_CLIENTS:
            return []
        nodes = await cluster.nodes("ledger" if fault.kind in OF_THE_LEDGER else fault.target)
        if fault.nodes_only or fault.kind in (*OF_PROCESSES, *OF_THE_LEDGER, "lose-stream"):
            return nodes
        return [node for machine in self._machines(nodes) for node in cluster.on(machine)]

    async def inflict(self, fault: Fault, nodes: list[Node]) -> None:
        log.warning("begins: %s on %s", fault, " ".join(node.name for node in nodes))
        if fault.kind in OF_PROCESSES:
            await (self._pause if fault.kind == "pause" else self._end)(fault, nodes)
        elif fault.kind in (*OF_LINKS, "no-frames"):
            await self._trouble_links(fault, nodes)
        elif fault.kind == "lose-stream":
            await self._lose_streams(fault, nodes)
        elif fault.kind in (*OF_THE_LEDGER, *OF_CLIENTS):
            await self._trouble_service(fault)
        else:
            cuts_power = fault.kind in ("power-cut", *LOSES_A_DISK)
            harm = self._cut_power if cuts_power else self._trouble_machine
            await asyncio.gather(*(harm(fault, machine) for machine in self._machines(nodes)))
        log.warning("ends: %s", fault)

    def _machines(self, nodes: list[Node]) -> list[Machine]:
        return [self._cluster.machines[name] for name in dict.fromkeys(n.machine for n in nodes)]

    async def _pause(self, fault: Fault, nodes: list[Node]) -> None:
        processes = [self._cluster.processes[node.name] for node in nodes]
        for process in processes:
            process.pauses += 1
        await asyncio.sleep(fault.for_s)
        for process in processes:
            process.pauses -= 1
            process.wake()

    async def _end(self, fault: Fault, nodes: list[Node]) -> None:
        with self._cluster.held(nodes):
            processes = [self._cluster.processes[node.name] for node in nodes]
            for process in processes:
                if fault.kind == "kill":
                    process.kill()
                else:
                    process.call(process.task.cancel)
                    kernel.at(kernel.now_s + STOP_GRACE_S, process.kill)
            while any(process.is_alive for process in processes):
                await asyncio.sleep(0.05)
            await asyncio.sleep(fault.for_s)

    async def _cut_power(self, fault: Fault, machine: Machine) -> None:
        cluster, copy = self._cluster, None
        names = [node.name for node in cluster.on(machine)]
        if fault.kind == "old-disk":
            copy = Path(tempfile.mkdtemp(prefix="snapshot-", dir=cluster.root))
            for name in names:
                cluster.disks.snapshot(name, copy)
            await asyncio.sleep(fault.amount)
        machine.is_on = False
        self._power_cuts[machine.name] += 1
        for name in names:
            cluster.processes[name].kill()
            if fault.kind == "power-cut":
                cluster.disks.lose_unsynced(name)
            else:
                cluster.disks.replace(name, copy)
        await asyncio.sleep(fault.for_s)
        self._power_cuts[machine.name] -= 1
        if not self._power_cuts[machine.name]:
            cluster.boot(machine, BOOT_S)

    async def _trouble_machine(self, fault: Fault, machine: Machine) -> None:
        if fault.kind == "hung-disk":
            machine.disk_hangs_until_s = max(machine.disk_hangs_until_s, kernel.now_s + fault.for_s)
        for sign, wait_s in (1, fault.for_s), (-1, 0):
            if fault.kind == "step-clock":
                machine.clock_error_s += sign * fault.amount
            elif fault.kind == "full-disk":
                self._fillings[machine.name] += sign
                self._cluster.disks.set_full(machine, self._fillings[machine.name] > 0)
            await asyncio.sleep(wait_s)

    async def _trouble_links(self, fault: Fault, nodes: list[Node]) -> None:
        """The links to the clients are spared, and so are the sensors' but for `no-frames`."""
        others = await self._cluster.nodes(fault.others)
        if fault.kind == "no-frames":
            others = self._cluster.config.with_role("sensors")
        near, far = (
            {node.name if fault.nodes_only else node.machine for node in own}
            for own in (nodes, others)
        )
        outward = {(one, other) for one in near for other in far - near or far if one != other}
        inward = {(other, one) for one, other in outward}
        one_way = {"mute": outward, "firewall": outward, "deafen": inward}
        trouble = Trouble(one_way.get(fault.kind, outward | inward), kernel.now_s + fault.for_s)
        trouble.is_for_calls = fault.kind == "firewall"
        match fault.kind:
            case "slow-link":
                trouble.delay_s = fault.amount
            case "narrow-link":
                trouble.bytes_per_s = fault.amount
            case "lossy-link":
                trouble.loss = fault.amount
            case _:
                trouble.is_cut = True
        network.troubles.append(trouble)
        await asyncio.sleep(fault.for_s)
        network.troubles.remove(trouble)

    async def _lose_streams(self, fault: Fault, nodes: list[Node]) -> None:
        idcodes = [node.streams[int(fault.amount) % len(node.streams)].idcode for node in nodes]
        self._cluster.silent_idcodes.update(idcodes)
        await asyncio.sleep(fault.for_s)
        self._cluster.silent_idcodes.subtract(idcodes)

    async def _trouble_service(self, fault: Fault) -> None:
        for sign, wait_s in (1, fault.for_s), (-1, 0):
            if fault.kind == "stall-ledger":
                self._cluster.etcd.stalls += sign
            elif fault.kind == "lose-answers":
                self._cluster.etcd.lost_share += sign * fault.amount
            elif fault.kind == "receiver-mute":
                self._cluster.receiver_mutings += sign
            else:
                self._cluster.receiver_outages += sign
            await asyncio.sleep(wait_s)
