"""Ends a computation that takes too long, and lets the process go on."""

import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

LOOK_S = 0.1


class OutOfTime(BaseException):
    """It is no Exception, so that no handler inside the computation can swallow it."""


@contextmanager
def time_limit(limit_s: float) -> Iterator[None]:
    """Counts this thread's processor time. Python gives signals only to the main thread, so any
    other has no limit. The code inside must not await."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    until_s, is_running = time.thread_time() + limit_s, True

    def look(*_: object) -> None:
        nonlocal until_s
        if is_running and time.thread_time() > until_s:
            # Python drops an error that meets a finalizer, so it may have to be raised again.
            until_s = time.thread_time() + limit_s / 2
            raise OutOfTime

    signal.signal(signal.SIGVTALRM, look)
    try:
        signal.setitimer(signal.ITIMER_VIRTUAL, LOOK_S, LOOK_S)
        yield
    finally:
        is_running = False
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
