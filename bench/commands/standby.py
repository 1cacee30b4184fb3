"""Measures what a standby costs beside its area while it rests: processor time, memory and disk."""

import argparse
import tempfile
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

import psutil

from bench.live import LiveCluster
from swingwatch.archive.store.slots import Slots
from swingwatch.arrays import STEP_S
from swingwatch.cluster.local import create_local
from swingwatch.config import Role
from swingwatch.config.halves import is_standby
from swingwatch.net.addresses import free_port

ROLES: list[Role] = ["area", "standby", "coordinator", "store"]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=20)
    add("--scenario", default="default")
    add("--seed", type=int, default=1000)
    add("--warm-up", type=float, default=50, metavar="S", help="ambient fits begin after minutes")
    add("--windows", type=int, default=45)
    add("--without", action="store_true", help="no standbys, to compare the services' cost")


def run(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        root, port = Path(folder), free_port()
        config = create_local(root, options.areas, port, not options.without)
        grid = {"scenario": options.scenario, "seed": options.seed}
        with LiveCluster(root, options.areas, port=port, **grid) as cluster:
            processes = {
                role: [psutil.Process(cluster.pid(node.name)) for node in nodes]
                for role in ROLES
                if (nodes := config.with_role(role))
            }
            time.sleep(options.warm_up)
            before_s = {role: _cpu_s(own) for role, own in processes.items()}
            time.sleep(options.windows * STEP_S)
            for role, own in processes.items():
                ms = 1000 * (_cpu_s(own) - before_s[role]) / options.windows
                mib = sum(each.memory_full_info().pss for each in own) / len(own) / 2**20
                print(f"One {role}: {ms:.1f} ms of processor time a window, and {mib:.0f} MiB")
        stored = Counter[bool]()
        for samples in root.glob("data/store-*/samples"):
            with closing(Slots(samples)) as slots:
                for slot in slots.slots:
                    for half, size in slots.state(slot).usage.items():
                        stored[is_standby(half)] += size
        print(f"The standbys add {stored[True] / stored[False]:.1%} to the stores' disks.")


def _cpu_s(processes: list[psutil.Process]) -> float:
    """The mean."""
    return sum(sum(each.cpu_times()[:2]) for each in processes) / len(processes)
