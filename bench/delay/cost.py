"""What a running cluster's processes use, and how that changes as it runs."""

import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import psutil

from swingwatch.arrays import STEP_S
from swingwatch.cluster.presence import holder
from swingwatch.config import NodeContext
from swingwatch.protocol.timing import latest_end

MOST_READINGS = 12
SHORTEST_GAP_S = 60.0
QUIET_S = (0.6, 1.8)  # after a window's end. Reading a process's memory map slows the process


@dataclass
class Usage:
    """By role. etcd counts as a role of its own."""

    at_s: float = field(default_factory=time.monotonic)
    cpu_s: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    memory_bytes: Counter[str] = field(default_factory=Counter)  # proportional set size


def measure(context: NodeContext) -> Usage:
    usage, processes = Usage(), processes_by_role(context)
    for role, process in processes:
        with suppress(psutil.Error):
            times = process.cpu_times()
            usage.cpu_s[role] += times.user + times.system
    for role, process in processes:
        _wait_for_quiet()
        with suppress(psutil.Error):
            usage.memory_bytes[role] += process.memory_full_info().pss
    return usage


def follow(context: NodeContext, until_s: float) -> list[Usage]:
    """Readings at even gaps from now, without one at either end."""
    from_s = time.time()
    gaps = min(MOST_READINGS, int((until_s - from_s) // SHORTEST_GAP_S))
    readings = []
    for number in range(1, gaps):
        time.sleep(max(0.0, from_s + (until_s - from_s) * number / gaps - time.time()))
        readings.append(measure(context))
    return readings


def describe(readings: Sequence[Usage], areas: int) -> str:
    first, last = readings[0], readings[-1]
    cores = {r: (s - first.cpu_s[r]) / (last.at_s - first.at_s) for r, s in last.cpu_s.items()}
    service = sum(share for role, share in cores.items() if role != "sensors")
    minutes = "".join(f"{(usage.at_s - first.at_s) / 60:7.1f}" for usage in readings)
    lines = [f"{'MiB at minute':<18}{minutes}"]
    for role in last.memory_bytes:
        label, unit_bytes = (
            ("one area", 2**20 * areas) if role == "area" else (f"all {role}", 2**20)
        )
        sizes = "".join(f"{usage.memory_bytes[role] / unit_bytes:7.1f}" for usage in readings)
        lines.append(f"  {label:<16}{sizes}")
    shares = ", ".join(f"{role} {share:.2f}" for role, share in cores.items())
    return "\n".join([*lines, f"cores: {service:.2f} without the sensors ({shares})"])


def processes_by_role(context: NodeContext) -> list[tuple[str, psutil.Process]]:
    found: list[tuple[str, psutil.Process]] = []
    parents: set[int] = set()
    for node in context.config.nodes:
        if pid := holder(context.root, node.name):
            with suppress(psutil.Error):
                found.append((node.role, process := psutil.Process(pid)))
                if node.role == "ledger":
                    found += [("etcd", child) for child in process.children()]
                parents.add(process.ppid())
    for pid in parents:
        with suppress(psutil.Error):
            found.append(("supervisor", psutil.Process(pid)))
    return found


def _wait_for_quiet() -> None:
    now_s = time.time()
    since_end_s = now_s - latest_end(now_s)
    if not QUIET_S[0] <= since_end_s < QUIET_S[1]:
        time.sleep((QUIET_S[0] - since_end_s) % STEP_S)
