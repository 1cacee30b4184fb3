"""Where a study's work is done: on this machine's cores, or on a Dask cluster."""

import multiprocessing
import os
import signal
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Executor, Future, ProcessPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import Any, TypeVar

from tqdm import tqdm

from swingwatch.control_room import import_extra
from swingwatch.errors import UserError
from swingwatch.linux import die_with, keep_freed_memory
from swingwatch.study.recipe import Recipe, release

IN_FLIGHT = 1024  # tasks. It is more than a cluster has workers
LOOK_EVERY_S, LOG_EVERY_S = 0.5, 60
BAR = "{desc}: {percentage:3.0f}%|{bar}| {elapsed} so far, {remaining} left"
RESUME = "run the same command again to resume"

Result = TypeVar("Result")
Task = tuple[Callable[[], Result], float]  # with how much work it is


class Stopped(BaseException):
    """The worker's task is no longer wanted."""


class _Shared:
    """Between this process and its forked workers."""

    def __init__(self) -> None:
        self.done = multiprocessing.Value("d", 0.0)
        self.stopped = multiprocessing.Event()


_shared: _Shared | None = None  # in a forked worker


def advance(amount: float) -> None:
    """A task tells how far it has come. A Dask worker's progress is known only when it ends."""
    if _shared is not None:
        if _shared.stopped.is_set():
            raise Stopped
        with _shared.done.get_lock():
            _shared.done.value += amount


def cores() -> int:
    return len(os.sched_getaffinity(0))


def check_worker(folder: Path, recipe: Recipe) -> None:
    """A worker that cannot see the archive must not report its files as bad."""
    host = os.uname().nodename
    if not folder.is_dir():
        raise UserError(f"the worker on {host} has no folder {folder}")
    if release() != recipe.release:
        raise UserError(f"the worker on {host} has swingwatch {release()}, not {recipe.release}")


@dataclass
class Pool:
    executor: Executor
    shared: _Shared
    shows_progress: bool

    def results(
        self, title: str, tasks: Iterable[Task[Result]], total: float
    ) -> Iterator[list[Result]]:
        """Yields them as they come, in no order."""
        waiting, running = iter(tasks), dict[Future[Result], float]()
        finished, before = 0.0, self.shared.done.value
        with _progress_bar(title, total, self.shows_progress and total > 0) as bar:
            while True:
                for task, amount in islice(waiting, IN_FLIGHT - len(running)):
                    running[self.executor.submit(task)] = amount
                if not running:
                    return
                done, _ = wait(running, LOOK_EVERY_S, FIRST_COMPLETED)
                finished += sum(running.pop(each) for each in done)
                bar.update(min(total, max(finished, self.shared.done.value - before)) - bar.n)
                if results := [each.result() for each in done]:
                    yield results


def _progress_bar(title: str, total: float, is_shown: bool) -> "tqdm[Any]":
    return tqdm(
        desc=title,
        total=total,
        disable=not is_shown,
        bar_format=BAR,
        smoothing=0,
        miniters=0,
        mininterval=LOOK_EVERY_S if sys.stderr.isatty() else LOG_EVERY_S,
        maxinterval=LOG_EVERY_S,
    )


def _begin(parent_pid: int, shared: _Shared) -> None:
    global _shared
    _shared = shared
    die_with(parent_pid)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    keep_freed_memory()


@contextmanager
def local_pool(processes: int, shows_progress: bool) -> Iterator[Pool]:
    shared, context = _Shared(), multiprocessing.get_context("fork")
    executor = ProcessPoolExecutor(processes, context, _begin, (os.getpid(), shared))
    try:
        yield Pool(executor, shared, shows_progress)
    except BrokenProcessPool:
        raise UserError(f"a worker died. If memory is short, lower --jobs; {RESUME}") from None
    finally:
        shared.stopped.set()
        executor.shutdown(cancel_futures=True)


@contextmanager
def dask_pool(address: str, shows_progress: bool) -> Iterator[Pool]:
    """Dask gives a lost worker's tasks to the others."""
    distributed = import_extra("distributed", "dask")
    try:
        client = distributed.Client(address, set_as_default=False)
    except (OSError, ValueError) as error:
        raise UserError(f"--dask: cannot use {address}: {error}") from None
    with client:
        try:
            yield Pool(client.get_executor(pure=False), _Shared(), shows_progress)
        except (distributed.KilledWorker, distributed.client.CancelledError) as error:
            raise UserError(f"the Dask cluster gave up: {error}; {RESUME}") from None
