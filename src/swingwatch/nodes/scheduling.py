"""Who gets a core when a window closes, and every area on the machine wants one at once."""

import ctypes
import os
import platform
import struct
from contextlib import suppress

FIT_SLICE_S = 0.05
URGENT_NICENESS = -15
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}  # the C library has no wrapper before 2.41
_SCHED_ATTR = struct.Struct("IIQiIQQQ")


def run_to_completion() -> None:
    """For areas. Fits that take turns all finish last, and each turn refills the core's cache.

    A batch process that wakes also leaves the core to the coordinator that woke it.
    """
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    if number := _SCHED_SETATTR.get(platform.machine()):
        niceness, slice_ns = os.nice(0), round(FIT_SLICE_S * 1e9)
        wish = _SCHED_ATTR.pack(_SCHED_ATTR.size, os.SCHED_BATCH, 0, niceness, 0, slice_ns, 0, 0)
        ctypes.CDLL(None).syscall(number, 0, wish, 0)  # Linux before 6.12 ignores the slice


def go_first() -> None:
    """For the few processes that every area waits on. It needs the right to raise a priority."""
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, URGENT_NICENESS)
