"""Kills and pauses a local cluster's processes when its scenario says so."""

import asyncio
import logging
import math
import os
import signal
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from swingwatch.cluster.survey import ANSWER_S, leading_coordinator, process_of
from swingwatch.config import ClusterConfig, NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger.members import leading_member
from swingwatch.simulator.liars import make_liar
from swingwatch.simulator.scenario import NodeFault, Scenario, load_scenario

log = logging.getLogger(__name__)

LEADERS = {"leader": leading_coordinator, "ledger-leader": leading_member}


def load_playable(name_or_path: str | Path) -> Scenario:
    """A scenario whose attacks exist, which the simulator cannot know."""
    scenario = load_scenario(name_or_path)
    for liars in scenario.liars:
        make_liar(liars.attack, liars.strength, 0, [], 0)
    return scenario


def check_targets(faults: Sequence[NodeFault], config: ClusterConfig) -> None:
    known = {*LEADERS, *(n.name for n in config.nodes), *(n.machine for n in config.nodes)}
    for fault in faults:
        if fault.target not in known:
            raise UserError(
                f"a fault's target is leader, ledger-leader, a node such as store-1 or a machine "
                f"such as machine-0, and this cluster has no {fault.target!r}"
            )


def signal_all(pids: Iterable[int | None], number: signal.Signals) -> None:
    for pid in filter(None, pids):
        with suppress(ProcessLookupError):
            os.kill(pid, number)


async def act_out(context: NodeContext, fault: NodeFault, origin_s: float) -> None:
    at_s = origin_s + fault.at_s
    while True:
        if at_s < time.time():  # done already, or due before this start
            if fault.every_s is None:
                return
            at_s += math.ceil((time.time() - at_s) / fault.every_s) * fault.every_s
        await asyncio.sleep(at_s - ANSWER_S - time.time())
        name = await LEADERS[fault.target](context) if fault.target in LEADERS else fault.target
        await asyncio.sleep(at_s - time.time())
        nodes = [node for node in context.config.nodes if name in (node.name, node.machine)]
        pids = [process_of(context, node) for node in nodes]
        log.info("the scenario %ss %s", fault.action, name or f"nobody: there is no {fault.target}")
        signal_all(pids, signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP)
        if fault.action == "pause":
            await asyncio.sleep(fault.for_s)
            signal_all(pids, signal.SIGCONT)
        await asyncio.sleep(0.01)  # timers may fire a moment early
