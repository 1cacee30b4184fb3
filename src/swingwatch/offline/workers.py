"""Forked processes that work ahead of the one that solves."""

import gc
import multiprocessing
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import cycle
from multiprocessing.connection import Connection
from typing import TypeVar

from swingwatch.errors import UserError
from swingwatch.system.linux import keep_freed_memory, return_freed_memory

Job = TypeVar("Job")
Result = TypeVar("Result")


@contextmanager
def forked(works: Sequence[Callable[[Connection], None]]) -> Iterator[list[Connection]]:
    """Runs each in a process of its own, and gives the other ends of their pipes."""
    context = multiprocessing.get_context("fork")
    pipes: list[Connection] = []
    workers = []
    try:
        for work in works:
            ours, theirs = context.Pipe()
            pipes.append(ours)
            workers.append(context.Process(target=_run, args=(work, theirs, pipes)))
            workers[-1].start()
            theirs.close()
        yield pipes
    finally:
        for worker in workers:
            worker.kill()
            worker.join()
        for pipe in pipes:
            pipe.close()


@contextmanager
def worker_must_live() -> Iterator[None]:
    try:
        yield
    except (EOFError, OSError):
        raise UserError("a worker process died; if memory is short, lower --jobs") from None


@contextmanager
def in_turn(
    jobs: Sequence[Job], work: Callable[[Job], Result], processes: int
) -> Iterator[Iterator[Result]]:
    """Gives the results in order. Each worker is at most one job ahead, so memory is bounded."""
    if processes < 2:
        yield map(work, jobs)
        return

    def serve(share: Sequence[Job], pipe: Connection) -> None:
        for result in map(work, share):
            return_freed_memory()  # it may wait for long
            pipe.recv_bytes()
            pipe.send(result)

    def ask(pipe: Connection) -> Result:
        with worker_must_live():
            pipe.send_bytes(b"")
            result: Result = pipe.recv()
        return result

    with forked([partial(serve, jobs[at::processes]) for at in range(processes)]) as pipes:
        yield map(ask, cycle(pipes))


def _run(
    work: Callable[[Connection], None], pipe: Connection, parents_pipes: list[Connection]
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    gc.freeze()  # the collector would copy every page that it inherited
    keep_freed_memory()
    # With these pipes open, the worker would never notice its parent's death.
    for inherited in parents_pipes:
        inherited.close()
    with suppress(EOFError, ConnectionError):
        work(pipe)
