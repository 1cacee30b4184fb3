"""Machines and processes in virtual time. Each process has an ordinary event loop of its own.

A loop runs until it would wait. The kernel then jumps to the next moment at which anything is due.
"""

import asyncio
import concurrent.futures
import gc
import heapq
import itertools
import random
import selectors
from collections import defaultdict
from collections.abc import Callable, Coroutine
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from math import inf
from typing import Any, Protocol
from unittest.mock import patch
from weakref import WeakSet

from swingwatch.system.side_threads import HandOver, Work, thread_starter

ORIGIN_S = 1_700_000_000  # the true Unix time at which every run begins
TURN_S = 2e-6  # of a loop, so that time passes even for one that never waits
THREAD_S = 2e-4  # for a piece of work on another thread
COLLECT_EVERY_S = 10.0


@dataclass
class Machine:
    name: str
    host: str
    booted_s: float  # where its monotonic clock starts
    clock_error_s: float = 0.0
    is_on: bool = True
    is_full: bool = False
    disk_hangs_until_s: float = 0.0
    syncs: int = 0


@dataclass
class Thread:
    busy_until_s: float = 0.0


class Descriptor(Protocol):
    def events(self) -> int: ...

    def close(self) -> None: ...


class Kernel:
    def __init__(self) -> None:
        self.now_s = 0.0  # since ORIGIN_S
        self.chance = random.Random()
        self.current: Process | None = None
        self.thread: Thread | None = None  # while the current process works beside its loop
        self.numbers = itertools.count(1 << 20)  # above every real descriptor
        self.graves: list[object] = []  # so that the collector runs no dead process's `finally`
        self._due: list[tuple[float, int, Callable[[], object]]] = []

    @property
    def process(self) -> "Process":
        assert self.current
        return self.current

    def at(self, when_s: float, action: Callable[[], object]) -> None:
        heapq.heappush(self._due, (when_s, next(self.numbers), action))

    def every(self, period_s: float, action: Callable[[], object]) -> None:
        def repeat() -> None:
            action()
            self.at(self.now_s + period_s, repeat)

        self.at(self.now_s + period_s, repeat)

    def has_due(self) -> bool:
        return bool(self._due) and self._due[0][0] <= self.now_s

    def run_until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            when_s, _, action = heapq.heappop(self._due)
            self.now_s = max(self.now_s, when_s)
            action()

    def wall_s(self) -> float:
        return ORIGIN_S + self.now_s + (self.current.machine.clock_error_s if self.current else 0)

    def steady_s(self, _clock: int = 0) -> float:
        return self.now_s - (self.current.machine.booted_s if self.current else 0)

    def sleep(self, for_s: float) -> None:
        """It returns at once. The thread then stands still, once its piece of work is done."""
        sleeper = self.thread or self.process
        sleeper.busy_until_s = max(sleeper.busy_until_s, self.now_s) + for_s

    def install(self, seed: int, undo: ExitStack) -> None:
        """Must come before swingwatch is imported, since some defaults bind a clock."""
        self.chance.seed(seed)
        random.seed(seed)
        entropy = random.Random(f"entropy {seed}").randbytes
        stand_ins: dict[str, object] = {
            "time.time": self.wall_s,
            "time.time_ns": lambda: round(self.wall_s() * 1e9),
            "time.monotonic": self.steady_s,
            "time.clock_gettime": self.steady_s,
            "time.perf_counter": self.steady_s,
            "time.thread_time": self.steady_s,
            "time.process_time": self.steady_s,
            "time.sleep": self.sleep,
            "os.urandom": entropy,
            "random._urandom": entropy,
            "os.getpid": lambda: self.current.pid if self.current else 1,
            "os.nice": lambda _: 0,
            "os.sched_setscheduler": lambda *_: None,
            # Last, as it imports aiohttp, which binds the clock.
            "aiohttp.client_proto.ResponseHandler.__hash__": _numbered,
            "aiohttp.connector._TransportPlaceholder.__hash__": lambda _: 0,  # in the same set
        }
        for name, stand_in in stand_ins.items():
            undo.enter_context(patch(name, stand_in))
        thread_starter.set(_side_thread)
        gc.disable()  # finalizers then run at the same moments in every run
        self.every(COLLECT_EVERY_S, lambda: gc.collect(1))


kernel = Kernel()


def _numbered(connection: object) -> int:
    """aiohttp closes a set of connections, whose order would otherwise go by their addresses."""
    return int(vars(connection).setdefault("_number", next(kernel.numbers)))


class _WouldWait(BaseException):
    """Leaves `run_forever` between two turns of the loop."""


class _Selector(selectors.SelectSelector):
    def __init__(self, process: "Process") -> None:
        super().__init__()
        self._process = process

    def register(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        key = super().register(fileobj, events, data)
        self._process.watched[key.fd], self._process.stirred[key.fd] = key, None
        return key

    def unregister(self, fileobj: Any) -> selectors.SelectorKey:
        key = super().unregister(fileobj)
        del self._process.watched[key.fd]
        return key

    def modify(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        self.unregister(fileobj)
        return self.register(fileobj, events, data)

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        process, ready = self._process, []
        if process.has_turned and (kernel.has_due() or process.busy_until_s > kernel.now_s):
            process.wake()
            raise _WouldWait
        for number in list(process.stirred):
            key, descriptor = process.watched.get(number), process.descriptors.get(number)
            if key and descriptor and (events := key.events & descriptor.events()):
                ready.append((key, events))
            else:
                del process.stirred[number]
        if not ready and (timeout is None or timeout > TURN_S):
            process.wake(inf if timeout is None else timeout)
            raise _WouldWait
        kernel.now_s, process.has_turned = kernel.now_s + TURN_S, True
        return ready


class _Task(asyncio.Task[Any]):
    """asyncio keeps tasks in sets, whose order would otherwise go by their addresses."""

    def __init__(self, loop: Any, coroutine: Any, **options: Any) -> None:
        self._number = next(kernel.numbers)
        super().__init__(coroutine, loop=loop, **options)
        loop.tasks.add(self)

    def __hash__(self) -> int:
        return self._number


class _Loop(asyncio.SelectorEventLoop):
    def __init__(self, process: "Process") -> None:
        self._process, self._threads = process, defaultdict[object, Thread](Thread)
        self.tasks = WeakSet[_Task]()
        super().__init__(_Selector(process))
        self.set_task_factory(_Task)

    def time(self) -> float:
        return kernel.now_s - self._process.machine.booted_s

    def run_in_executor(self, executor: Any, func: Any, *args: Any) -> Any:  # type: ignore[override]
        """While the disk hangs, so does a thread of one's own, and any other work that syncs."""
        future, machine = self.create_future(), self._process.machine
        thread = self._threads[executor] if executor else Thread()

        def work() -> None:
            syncs, done = machine.syncs, concurrent.futures.Future[Any]()
            kernel.thread = thread
            try:
                done.set_result(func(*args))
            except Exception as error:
                done.set_exception(error)
            kernel.thread = None
            hang_s = (machine.disk_hangs_until_s - kernel.now_s) * (machine.syncs > syncs)
            self.call_later(max(hang_s, 0), _copy_outcome, done, future)

        hangs_until_s = machine.disk_hangs_until_s if executor else 0.0
        thread.busy_until_s = max(kernel.now_s, thread.busy_until_s, hangs_until_s) + THREAD_S
        self.call_later(thread.busy_until_s - kernel.now_s, work)
        return future


def _side_thread() -> HandOver:
    def hand_over(work: Work) -> None:
        kernel.process.loop.run_in_executor(hand_over, work)

    return hand_over


def _copy_outcome(done: concurrent.futures.Future[Any], future: asyncio.Future[Any]) -> None:
    if future.cancelled():
        return
    if error := done.exception():
        future.set_exception(error)
    else:
        future.set_result(done.result())


class Process:
    def __init__(
        self, name: str, machine: Machine, main: Callable[[], Coroutine[Any, Any, Any]]
    ) -> None:
        self.name, self.machine, self.pid = name, machine, next(kernel.numbers)
        self.is_alive, self.has_turned, self.pauses = True, False, 0
        self.busy_until_s, self._due_s = 0.0, inf
        self.descriptors: dict[int, Descriptor] = {}
        self.watched: dict[int, selectors.SelectorKey] = {}
        self.stirred: dict[int, None] = {}  # the descriptors that may be ready, in order
        self.at_exit = ExitStack()
        parent, kernel.current = kernel.current, self
        self.loop = _Loop(self)
        kernel.current = parent
        self.task = self.loop.create_task(main())
        self.wake()

    @property
    def is_running(self) -> bool:
        return self.is_alive and not self.pauses

    def wake(self, after_s: float = 0.0) -> None:
        if (when_s := max(kernel.now_s + after_s, self.busy_until_s)) < self._due_s:
            self._due_s = when_s
            kernel.at(when_s, self._run)

    def stir(self, number: int) -> None:
        if (key := self.watched.get(number)) and key.events & self.descriptors[number].events():
            self.stirred[number] = None
            self.wake()

    def call(self, action: Callable[[], object]) -> None:
        """From outside the process, as a signal would come."""
        self.loop.call_soon(action)
        self.wake()

    def kill(self) -> None:
        """It runs nothing more, not even a `finally`."""
        if self.is_alive:
            self.is_alive = False
            kernel.graves += [self, *self.loop.tasks]
            for descriptor in list(self.descriptors.values()):
                descriptor.close()
            self.at_exit.close()

    def _run(self) -> None:
        if kernel.now_s < self._due_s:  # it was woken sooner, and has asked anew since
            return
        self._due_s, self.has_turned = inf, False
        if self.is_running:
            kernel.current = self
            with suppress(_WouldWait):
                self.loop.run_forever()
            kernel.current = None
