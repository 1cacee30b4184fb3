"""Stands in for the worker processes. A job runs in its node's own loop, and takes no time."""

from collections import defaultdict
from collections.abc import AsyncGenerator
from contextlib import ExitStack
from typing import Any
from unittest.mock import patch

from bench.simulation.kernel import Process, kernel


def install(undo: ExitStack) -> None:
    from swingwatch.archive import readers  # only once the clocks are the kernel's
    from swingwatch.system.workers import Job, Workers

    def stream(workers: Workers, area: int, job: Job[Any], _: float) -> AsyncGenerator[Any]:
        workers.used_s[area] += 0
        return job()

    kept, of = defaultdict[Process, Any](readers.KeptArchive), readers.KeptArchive.of
    undo.enter_context(patch.object(Workers, "stream", stream))
    undo.enter_context(patch.object(readers._kept, "of", lambda c: of(kept[kernel.process], c)))
