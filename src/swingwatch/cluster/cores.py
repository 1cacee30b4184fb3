"""How many cores a machine needs for its nodes, and whether it has them."""

import math
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from swingwatch.config import Node

# In a ringdown, on the processors of docs/performance.md.
AREAS_A_CORE = 40
PMUS_A_CORE = 3000  # Each has 12 phasors, at 60 frames a second.
SERVICES_A_CORE = 16
CPU_QUOTA = Path("/sys/fs/cgroup/cpu.max")  # of the container, if this is one


def cores_needed(nodes: Iterable[Node]) -> int:
    return math.ceil(sum(map(_share_of_a_core, nodes)))


def _share_of_a_core(node: Node) -> float:
    if node.is_area_or_standby:
        return 1 / AREAS_A_CORE + node.pmus / PMUS_A_CORE
    return 1 / SERVICES_A_CORE


def cores_here() -> float:
    cores: float = len(os.sched_getaffinity(0))
    with suppress(OSError, ValueError):  # no quota
        quota_us, period_us = map(int, CPU_QUOTA.read_text().split())
        cores = min(cores, quota_us / period_us)
    return cores


def shortage(nodes: Iterable[Node]) -> str | None:
    """A warning, if this machine has too few cores to run these nodes."""
    needed, cores = cores_needed(nodes), cores_here()
    if cores >= needed:
        return None
    return (
        f"this machine has {cores:g} of the {needed} cores that its nodes need in a ringdown, "
        "so it may then give notices without a damping"
    )
