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
from multiprocessing.sharedctypes import Synchronized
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
_done: "Synchronized[float] | None" = None  # in a forked worker: the work that all have done


def advance(amount: float) -> None:
    """A task tells how far it has come. A Dask worker's progress is known only when it ends."""
    if _done is not None:
        with _done.get_lock():
            _done.value += amount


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
    advanced: Callable[[], float]  # the sum of what the tasks have told
    shows_progress: bool

    def results(
        self, title: str, tasks: Iterable[Task[Result]], total: float
    ) -> Iterator[list[Result]]:
        """Yields them as they come, in no order."""
        waiting, running = iter(tasks), dict[Future[Result], float]()
        finished, before = 0.0, self.advanced()
        with _progress_bar(title, total, self.shows_progress and total > 0) as bar:
            while True:
                for task, amount in islice(waiting, IN_FLIGHT - len(running)):
                    running[self.executor.submit(task)] = amount
                if not running:
                    return
                done, _ = wait(running, LOOK_EVERY_S, FIRST_COMPLETED)
                results = [each.result() for each in done]
                finished += sum(running.pop(each) for each in done)
                bar.update(min(total, max(finished, self.advanced() - before)) - bar.n)
                if results:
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


def _begin(parent_pid: int, done: "Synchronized[float]") -> None:
    global _done
    _done = done
    die_with(parent_pid)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    keep_freed_memory()


@contextmanager
def local_pool(processes: int, shows_progress: bool) -> Iterator[Pool]:
    context, others = multiprocessing.get_context("fork"), multiprocessing.active_children()
    done = context.Value("d", 0.0)
    executor = ProcessPoolExecutor(processes, context, _begin, (os.getpid(), done))
    try:
        # Without the lock, which a dead worker may hold.
        yield Pool(executor, lambda: done.get_obj().value, shows_progress)
    except BrokenProcessPool:
        raise UserError(f"a worker died. If memory is short, lower --jobs; {RESUME}") from None
    except BaseException:
        for worker in set(multiprocessing.active_children()).difference(others):
            worker.kill()  # its task may have minutes to go
        raise
    finally:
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
            yield Pool(client.get_executor(pure=False), lambda: 0.0, shows_progress)
        except (distributed.KilledWorker, distributed.client.CancelledError) as error:
            raise UserError(f"the Dask cluster gave up: {error}; {RESUME}") from None
