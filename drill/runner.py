"""Sets a cluster up, and inflicts one fault after another while the recorder watches."""

import asyncio
import logging
import random
import time
from collections import ChainMap
from collections.abc import Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from drill import centres, faults, sandbox, tapped_area
from drill.cluster import DrillCluster
from drill.observations import Fault, HistoryFile
from drill.pairs import PAIR_KINDS
from drill.planted import Plant
from drill.recorder import Recorder
from swingwatch.arrays import STEP_S
from swingwatch.cluster.bundles import deploy
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.layout import API_PORT
from swingwatch.cluster.local import describe_local, private_loopback_subnet
from swingwatch.cluster.preflight import allow_descriptors
from swingwatch.cluster.readiness import wait_until_healthy
from swingwatch.cluster.supervisor import STOP_SIGNALS
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger.binary import find_etcd
from swingwatch.nodes import Runner, lying_area
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import load_simulation, save_simulation

log = logging.getLogger(__name__)

HISTORY_FILE = "history.jsonl"
KINDS = ChainMap(faults.KINDS, PAIR_KINDS, *centres.LAYOUTS.values())
# Those that need no solve come first, while the first window fills.
SHORT = [
    "pause-etcd-leader",
    "full-disk",
    "kill-leader",
    "isolate-leader",
    "wipe-machine",
    "pause-leader-at-append",
    "kill-leader-machine",
    "stall-ledger",
]


def schedule(name: str, count: int | None, seed: int, *, sandboxed: bool) -> list[str]:
    """`full` deals every kind once, in a seeded order, before it deals any again."""
    lists = {"short": SHORT, "full": [*faults.KINDS], "pairs": [*PAIR_KINDS]}
    wanted = centres.LAYOUTS.get(name) or lists.get(name, [name])
    usable = [kind for kind in wanted if sandboxed or not KINDS[kind].needs_sandbox]
    if skipped := [kind for kind in wanted if kind not in usable]:
        log.warning("skipping %s", ", ".join(skipped))
    if not usable:
        raise UserError(f"{name} needs network and mount namespaces")
    chance = random.Random(seed)
    kinds: list[str] = []
    while len(kinds) < (count or len(usable)):
        kinds += chance.sample(usable, len(usable)) if name == "full" else usable
    return kinds[:count]


def run_drill(
    root: Path, grid: Simulated, kinds: Sequence[str], plant: Plant | None, *, sandboxed: bool
) -> None:
    """Leaves the history in `root`."""
    description = describe_local(
        grid, sandbox.SUBNET if sandboxed else private_loopback_subnet(), API_PORT
    )
    description.api = "network"
    centres.place(description, kinds[0])
    config, scenario = configure(description, None), load_scenario(grid.scenario)
    allow_descriptors(config)
    find_etcd()
    save_simulation(root, scenario, grid.areas, grid.seed, time.time())
    load_simulation(root).describe_areas(config)
    deploy(root, config, None)
    tapped = partial(tapped_area.run, root)
    runners: dict[str, Runner] = {node.name: tapped for node in config.with_role("area", "standby")}
    runners |= lying_area.runners(load_simulation(root))
    if plant:
        runners |= {node.name: plant.runner for node in config.with_role(plant.role)}
    if sandboxed:
        sandbox.enter()
    cluster = DrillCluster(root, config, grid.seed, sandboxed=sandboxed)
    with cluster.running(runners), closing(HistoryFile(root / HISTORY_FILE)) as history:
        asyncio.run(_inflict_all(cluster, kinds, history))


async def _inflict_all(cluster: DrillCluster, kinds: Sequence[str], history: HistoryFile) -> None:
    async with Recorder.open(cluster.context, history.add) as recorder:
        recorder.honest_sides = cluster.honest_sides
        if problems := await cluster.recover():
            raise UserError(f"the cluster did not start ({problems}): see {cluster.root / 'logs'}")
        async with recorder.watching():
            await asyncio.sleep(STEP_S)
            for number, kind in enumerate(kinds, 1):
                fault = await _inflict(cluster, recorder, kind)
                history.add(fault)
                took = f"healthy after {fault.to_s - fault.from_s:.1f} s"
                outcome = f"NOT RECOVERED: {fault.unrecovered}" if fault.unrecovered else took
                log.info("%d/%d %s on %s: %s", number, len(kinds), kind, fault.target, outcome)
                if fault.unrecovered:
                    break
        await recorder.read_everything_back()


async def _inflict(cluster: DrillCluster, recorder: Recorder, name: str) -> Fault:
    kind = KINDS[name]
    await asyncio.sleep(cluster.chance.uniform(0, STEP_S / 2))  # at any point of a window
    fault = cluster.fault = Fault(name, "", 0, 0, several_machines=kind.several_machines)
    recorder.one_failure_at_most = not kind.several_machines
    try:
        await kind.inflict(cluster)
        fault.unrecovered = await cluster.recover()
    except TimeoutError as error:
        fault.from_s, fault.unrecovered = time.time(), str(error)
    recorder.one_failure_at_most = True
    fault.to_s = time.time()
    return fault


async def record_only(
    context: NodeContext, history: HistoryFile, duration_s: float, *, several_machines: bool
) -> None:
    """For a deployed cluster, whose faults come from outside and are over by the end."""
    async with Recorder.open(context, history.add) as recorder:
        if problems := await wait_until_healthy(context):
            raise UserError(f"the cluster is not healthy to begin with: {problems}")
        recorder.one_failure_at_most = not several_machines
        log.info("recording for %g s, or until Ctrl-C", duration_s)
        async with recorder.watching():
            await _sleep_unless_stopped(duration_s)
        if problems := await wait_until_healthy(context):
            history.add(Fault("outside", "", time.time(), time.time(), unrecovered=problems))
        log.info("reading everything back")
        await recorder.read_everything_back()


async def _sleep_unless_stopped(duration_s: float) -> None:
    loop, stopped = asyncio.get_running_loop(), asyncio.Event()
    for number in STOP_SIGNALS:
        loop.add_signal_handler(number, stopped.set)
    with suppress(TimeoutError):
        await asyncio.wait_for(stopped.wait(), duration_s)
    for number in STOP_SIGNALS:
        loop.remove_signal_handler(number)
