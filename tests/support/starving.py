"""Takes the processor away from some nodes of `up`."""

import os
import subprocess
import sys
from contextlib import ExitStack, contextmanager, suppress

import psutil

from swingwatch.cluster.presence import holder

_SPIN = "import time\nend = time.monotonic() + 60\nwhile time.monotonic() < end: pass"
LOWEST_PRIORITY = 19


@contextmanager
def paused(site, *names):
    nodes = [psutil.Process(holder(site.root, name)) for name in names]
    try:
        for node in nodes:
            node.suspend()
        yield
    finally:
        for node in nodes:
            with suppress(psutil.NoSuchProcess):
                node.resume()


@contextmanager
def starved(site, *names, rivals):
    """They share one core with busy processes, each of which counts as about 70 of their own."""
    core = {max(os.sched_getaffinity(0))}
    with ExitStack() as running:
        for name in names:
            for thread in psutil.Process(holder(site.root, name)).threads():
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, core)
                    os.setpriority(os.PRIO_PROCESS, thread.id, LOWEST_PRIORITY)
        for _ in range(rivals):
            rival = running.enter_context(subprocess.Popen([sys.executable, "-c", _SPIN]))
            running.callback(rival.kill)
            os.sched_setaffinity(rival.pid, core)
        yield
