"""Where a study's work is done: on this machine's cores, or on a Dask cluster."""

import multiprocessing
import os
import signal
import sys
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Executor, Future, ProcessPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import groupby, islice
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path
from typing import Any, TypeVar

from tqdm import tqdm

from swingwatch.config.control_room import import_extra
from swingwatch.errors import UserError
from swingwatch.study.recipe import Recipe, release
from swingwatch.system.linux import die_with, keep_freed_memory

IN_FLIGHT = 1024  # tasks. It is more than a cluster has workers
LOOK_EVERY_S, LOG_EVERY_S = 0.5, 60
BAR = "{desc}: {percentage:3.0f}%|{bar}| {elapsed} so far, {remaining} left"
RESUME = "run the same command again to resume"

Result = TypeVar("Result")
Task = tuple[Callable[[], Result], float]  # A function, and how much work it is.
_done: "Synchronized[float] | None" = None  # in a forked worker: the work that all have done
_kept: dict[Hashable, Any] = {}  # in a worker: what its last task has left for another


def keep_for(key: Hashable, left: object) -> None:
    _kept[key] = left


def kept_for(key: Hashable) -> Any:
    """None if nothing was. Whatever was kept under another key is dropped."""
    left = _kept.pop(key, None)
    _kept.clear()
    return left


def advance(amount: float) -> None:
    """A task tells how far it has come. A Dask worker's progress is known only when it ends."""
    if _done is not None:
        with _done.get_lock():
            _done.value += amount


def cores() -> int:
    return len(os.sched_getaffinity(0))


def check_worker(folder: Path, recipe: Recipe, names: Iterable[str] = ()) -> None:
    """A worker that cannot see the archive must not report its files as bad. `names` are files that
    the command has seen, as a mount point is a folder even with nothing mounted."""
    host = os.uname().nodename
    if not folder.is_dir():
        raise UserError(f"the worker on {host} has no folder {folder}")
    if name := next((name for name in names if not (folder / name).exists()), None):
        raise UserError(
            f"the worker on {host} has no file {folder / name}: mount the archive there"
        )
    if release() != recipe.release:
        raise UserError(f"the worker on {host} has swingwatch {release()}, not {recipe.release}")


@dataclass
class Pool:
    executor: Executor
    advanced: Callable[[], float]  # the sum of what the tasks have told
    shows_progress: bool
    workers: Callable[[], int]

    def results(
        self, title: str, tasks: Iterable[Task[Result]], total: float
    ) -> Iterator[list[Result]]:
        """Yields them as they come, in no order."""
        waiting = enumerate(tasks)
        return self._results(title, total, lambda busy, _: islice(waiting, IN_FLIGHT - busy))

    def results_in_runs(self, title: str, tasks: Sequence[Task[Result]]) -> Iterator[list[Result]]:
        """The same for tasks that are cheaper after the one before them. Each is handed out as that
        one ends, so it mostly goes to the same worker, which is the only one with nothing to do."""
        due = dict(enumerate(tasks))

        def starting(busy: int, ended: list[int]) -> Iterator[tuple[int, Task[Result]]]:
            next_ones = [at + 1 for at in ended if at + 1 in due]
            yield from ((at, due.pop(at)) for at in next_ones)
            free = max(self.workers(), 1) - busy - len(next_ones)
            others = _new_starts([*due], free, is_first=not (busy or next_ones))
            yield from ((at, due.pop(at)) for at in others)

        return self._results(title, sum(amount for _, amount in tasks), starting)

    def _results(
        self,
        title: str,
        total: float,
        starting: Callable[[int, list[int]], Iterable[tuple[int, Task[Result]]]],
    ) -> Iterator[list[Result]]:
        """`starting` is told how many are under way, and the numbers of those that just ended."""
        running, ended = dict[Future[Result], tuple[int, float]](), list[int]()
        finished, before, results = 0.0, self.advanced(), list[Result]()
        with _progress_bar(title, total, self.shows_progress and total > 0) as bar:
            while True:
                for at, (task, amount) in starting(len(running), ended):
                    running[self.executor.submit(task)] = at, amount
                if results:
                    yield results
                if not running:
                    return
                done, _ = wait(running, LOOK_EVERY_S, FIRST_COMPLETED)
                results = [each.result() for each in done]
                ended = [running[each][0] for each in done]
                finished += sum(running.pop(each)[1] for each in done)
                bar.update(min(total, max(finished, self.advanced() - before)) - bar.n)


def _new_starts(due: list[int], free: int, is_first: bool) -> list[int]:
    """For so many workers: evenly spread at first, and later midway in the longest run."""
    if is_first:
        return sorted({due[len(due) * n // free] for n in range(free if due else 0)})
    runs = [[at for _, at in own] for _, own in groupby(enumerate(due), lambda e: e[1] - e[0])]
    return [own[len(own) // 2] for own in sorted(runs, key=len, reverse=True)[: max(free, 0)]]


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
        yield Pool(executor, lambda: done.get_obj().value, shows_progress, lambda: processes)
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
            executor = client.get_executor(pure=False)
            yield Pool(executor, lambda: 0.0, shows_progress, lambda: len(client.nthreads()))
        except (distributed.KilledWorker, distributed.client.CancelledError) as error:
            raise UserError(f"the Dask cluster gave up: {error}; {RESUME}") from None
        finally:
            with suppress(Exception):  # its workers live on, and must not keep files unpacked
                client.run(kept_for, None)
