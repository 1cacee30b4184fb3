"""System calls and constants of Linux that Python does not always have.

conda-forge's Python is built for old systems, so it lacks more of them than Debian's does.
"""

import ctypes
import os
import signal
from collections.abc import Collection, Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from multiprocessing import get_context
from pathlib import Path

_libc = ctypes.CDLL(None, use_errno=True)
_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_CHILD_SUBREAPER = 1, 15, 36
_M_TRIM_THRESHOLD, _M_MMAP_MAX = -1, -4
TCP_NOTSENT_LOWAT = 25
KEPT_FREE_BYTES = 1 << 30


def system_call(name: str, *arguments: int | bytes) -> int:
    if (result := getattr(_libc, name)(*arguments)) < 0:
        number = ctypes.get_errno()
        raise OSError(number, f"{name}: {os.strerror(number)}")
    return int(result)


def memory_file(name: str) -> int:
    """A descriptor that lasts through `exec`."""
    return system_call("memfd_create", name.encode(), 0)


def die_with(parent_pid: int) -> None:
    """The kernel kills this process when its parent ends, even if this one is stopped."""
    system_call("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def worker_pool(workers: int) -> ProcessPoolExecutor:
    """Forked workers that cannot be left behind."""
    return ProcessPoolExecutor(workers, get_context("fork"), die_with, (os.getpid(),))


def hold_to(pids: Iterable[int], processors: Collection[int]) -> None:
    """Lets these processes, with all their threads, run on these processors only."""
    for pid in pids:
        with suppress(FileNotFoundError, ProcessLookupError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), processors)


def name_process(name: str) -> None:
    system_call("prctl", _PR_SET_NAME, name.encode())


def keep_freed_memory() -> None:
    """glibc would hand a fit's arrays back to the kernel, and fault them in again for the next."""
    with suppress(AttributeError):  # another C library
        _libc.mallopt(_M_TRIM_THRESHOLD, KEPT_FREE_BYTES)
        _libc.mallopt(_M_MMAP_MAX, 0)


def return_freed_memory() -> None:
    with suppress(AttributeError):  # another C library
        _libc.malloc_trim(0)


def adopt_orphans() -> None:
    """Makes this process the one that waits for its children's children."""
    system_call("prctl", _PR_SET_CHILD_SUBREAPER, 1)
