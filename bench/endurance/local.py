"""The whole trial on one machine, with a process for each node."""

import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from bench.endurance.ageing import age
from bench.endurance.layout import CENTRES, SERVICES, describe
from bench.endurance.watching import say, watch
from bench.soak.machines import Machines, ProcessUse
from bench.soak.run import LEDGER_QUOTA_MIB, SCENARIO
from drill import SWINGWATCH
from swingwatch.cluster.balance import balance
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import install_local, private_loopback_subnet
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.net.addresses import free_port
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import load_simulation, save_simulation

PATCH_S = 10  # for which each machine is down
LOST_SHARE, MOST_LOST_S = 1 / 12, 600  # of the run, for which a centre is down
LEVEL_MIB_AN_HOUR = 2.0
JUDGED_S = 1800  # over a shorter span, one step of an allocator looks like growth
PARTS = 6


def prepare(root: Path, areas: int, pmus: int, seed: int, days: int) -> NodeContext:
    subnet = private_loopback_subnet()
    grid, *hosts = (f"{subnet}.{n + 1}" for n in range(1 + len(SERVICES) + len(CENTRES)))
    description = describe(hosts, [grid], Simulated(areas=areas, standbys=True))
    description.api_port, description.ledger.quota_mib = free_port(), LEDGER_QUOTA_MIB
    config, scenario = configure(description, None), load_scenario(str(SCENARIO))
    scenario = replace(scenario, grid=replace(scenario.grid, sensors_per_area=pmus))
    save_simulation(root, scenario, areas, seed, time.time())
    load_simulation(root).describe_areas(config)
    balance(config, None)
    config = install_local(root, config)
    if days:
        age(root, config, days)
    return NodeContext(root, config, OPERATOR)


def endure(context: NodeContext, duration_s: float) -> bool:
    """The faults come first, so that the processes then run undisturbed for as long as can be."""
    readings: list[tuple[float, list[ProcessUse]]] = []
    with Machines(context) as machines, ThreadPoolExecutor(1) as pool:
        _wait_until_whole(context, "the cluster has started", 300)
        faults = pool.submit(_disturb, context, machines, min(MOST_LOST_S, LOST_SHARE * duration_s))

        def read_memory() -> None:
            if faults.done():
                readings.append((time.time(), list(machines.uses())))

        is_whole = watch(context, duration_s, at_each_look=read_memory)
        faults.result()
    return _judge_memory(readings) and is_whole


def _disturb(context: NodeContext, machines: Machines, lost_s: float) -> None:
    sites = {node.machine: node.site for node in context.config.nodes if node.site}
    time.sleep(PATCH_S)
    for machine in sites:
        machines.stop(machine)
        time.sleep(PATCH_S)
        machines.start(machine)
        _wait_until_whole(context, f"{machine} is patched", 120)
    lost = [machine for machine, site in sites.items() if site == CENTRES[0]]
    machines.kill(*lost)
    say(f"the centre {CENTRES[0]} is lost")
    time.sleep(lost_s)
    for machine in lost:
        machines.start(machine)
    _wait_until_whole(context, "it is back", 120 + lost_s)


def _wait_until_whole(context: NodeContext, what: str, patience_s: float) -> None:
    """As the manual's loop does."""
    command = [*SWINGWATCH, "status", f"--dir={context.root}", f"--wait={patience_s:.0f}"]
    started_s, done = time.time(), subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        say(failure := f"no sign that {what}: {done.stderr.strip()}")
        raise UserError(failure)
    say(f"{what}, after {time.time() - started_s:.0f} s")


def _judge_memory(readings: list[tuple[float, list[ProcessUse]]]) -> bool:
    """Growth is from the peak of the third quarter of the readings to that of the last."""
    if len(readings) < PARTS:
        print("memory was not judged, as the faults took nearly all of the run")
        return True
    series = defaultdict[tuple[str, str, int], list[float]](list)
    for _, uses in readings:
        for use in uses:
            series[use.role, use.name, use.pid].append(use.memory_bytes / 2**20)
    half_s, growing = (readings[-1][0] - readings[0][0]) / 2, []
    print(f"MiB at most in each of {PARTS} parts after the faults, and growth in MiB an hour")
    for (role, name, _), mib in sorted(series.items()):
        if len(mib) == len(readings):
            *_, third, last = np.array_split(mib, 4)
            growth = (last.max() - third.max()) * 3600 / (half_s / 2)
            peaks = (f"{part.max():6.1f}" for part in np.array_split(mib, PARTS))
            print(f"  {f'{name}: {role}':32}", *peaks, f"{growth:+6.1f}")
            if growth > LEVEL_MIB_AN_HOUR:
                growing.append(f"{name}: {role}")
    restarted = {name for (_, name, _), mib in series.items() if len(mib) < len(readings)}
    print(f"with processes that began or ended meanwhile: {', '.join(sorted(restarted)) or 'none'}")
    if half_s < JUDGED_S:
        print(f"that is too short to judge: it takes {2 * JUDGED_S} s after the faults")
        return True
    print(f"still growing: {', '.join(growing) or 'none'}")
    return not growing
