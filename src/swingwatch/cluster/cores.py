"""How many cores a machine needs for its nodes, and whether it has them."""

import math
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from swingwatch.archive.placement import COPIES, writable_stores
from swingwatch.config import ClusterConfig, Node

# In a ringdown, on the processors of docs/performance.md.
AREAS_A_CORE = 40
PMUS_A_CORE = 3000  # Each has 12 phasors, at 60 frames a second.
SERVICES_A_CORE = 16
HALVES_A_CORE = 4000  # The areas and standbys that send to a store, with some time to catch up.
CPU_QUOTA = Path("/sys/fs/cgroup/cpu.max")  # of the container, if this is one


def cores_needed(config: ClusterConfig, nodes: Iterable[Node]) -> int:
    return math.ceil(sum(_share_of_a_core(config, node) for node in nodes))


def _share_of_a_core(config: ClusterConfig, node: Node) -> float:
    if node.role == "store":
        share = COPIES / max(COPIES, len(writable_stores(config)))
        halves = share * len(config.with_role("area", "standby"))
        return max(1 / SERVICES_A_CORE, halves / HALVES_A_CORE)
    if node.is_area_or_standby:
        return 1 / AREAS_A_CORE + node.pmus / PMUS_A_CORE
    return 1 / SERVICES_A_CORE


def cores_here() -> float:
    cores: float = len(os.sched_getaffinity(0))
    with suppress(OSError, ValueError):  # no quota
        quota_us, period_us = map(int, CPU_QUOTA.read_text().split())
        cores = min(cores, quota_us / period_us)
    return cores


def shortage(config: ClusterConfig, nodes: Iterable[Node]) -> str | None:
    """A warning, if this machine has too few cores to run these nodes."""
    needed, cores = cores_needed(config, nodes), cores_here()
    if cores >= needed:
        return None
    return (
        f"this machine has {cores:g} of the {needed} cores that its nodes need in a ringdown, "
        "so it may then give notices without a damping"
    )
