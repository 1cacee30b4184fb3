"""Each machine of a local cluster as a `swingwatch node` of its own, and what its nodes use."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Self

import psutil
from msgspec import Struct

from drill import SWINGWATCH
from swingwatch.cluster.presence import holder
from swingwatch.config import NodeContext


class ProcessUse(Struct):
    name: str
    role: str
    pid: int
    memory_bytes: int  # resident and in no file, so that a neighbour's restart does not change it
    open_files: int
    threads: int
    cpu_s: float


class Machines:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._running: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        for machine in dict.fromkeys(node.machine for node in self._context.config.nodes):
            self.start(machine)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._running.values():
            process.terminate()
        for process in self._running.values():
            process.wait()

    def start(self, machine: str) -> None:
        root = self._context.root
        with (root / f"{machine}.out").open("ab") as output:
            command = [*SWINGWATCH, "node", f"--dir={root}", machine]
            self._running[machine] = subprocess.Popen(command, stdout=output, stderr=output)

    def stop(self, machine: str) -> None:
        self._running[machine].terminate()
        self._running[machine].wait()

    def kill(self, *machines: str) -> None:
        """All at once. The kernel ends their nodes with them."""
        for machine in machines:
            self._running[machine].kill()
        for machine in machines:
            self._running[machine].wait()

    def uses(self) -> Iterator[ProcessUse]:
        for name, role, pid in self._processes():
            with suppress(psutil.Error):
                process = psutil.Process(pid)
                memory, cpu_s = process.memory_info(), sum(process.cpu_times()[:2])
                counts = process.num_fds(), process.num_threads()
                yield ProcessUse(name, role, pid, memory.rss - memory.shared, *counts, cpu_s)

    def _processes(self) -> Iterator[tuple[str, str, int]]:
        for machine, process in list(self._running.items()):
            yield machine, "supervisor", process.pid
        for node in self._context.config.nodes:
            if pid := holder(self._context.root, node.name):
                yield node.name, node.role, pid
                with suppress(psutil.Error):
                    for child in psutil.Process(pid).children(recursive=True):
                        role = "etcd" if node.role == "ledger" else f"{node.role}'s child"
                        yield node.name, role, child.pid


def disk_use(root: Path) -> dict[str, tuple[int, int]]:
    """Files and bytes, by folder down to `data/NODE/PART`."""
    found: dict[str, tuple[int, int]] = {}
    for folder, _, names in os.walk(root):
        part = "/".join(Path(folder).relative_to(root).parts[:3])
        for name in names:
            with suppress(OSError):
                files, size = found.get(part, (0, 0))
                found[part] = files + 1, size + 512 * Path(folder, name).lstat().st_blocks
    return found
