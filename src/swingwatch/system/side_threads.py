"""Threads for writes that nobody waits for. They do not keep the process from ending."""

import threading
from collections.abc import Callable
from contextvars import ContextVar
from queue import SimpleQueue

Work = Callable[[], None]
HandOver = Callable[[Work], None]  # returns at once, and the work is done in the order given


def _start_thread() -> HandOver:
    waiting = SimpleQueue[Work]()

    def serve() -> None:
        while True:
            waiting.get()()

    threading.Thread(target=serve, daemon=True).start()
    return waiting.put


# A simulation sets this, so that the work is done in its own time and order.
thread_starter = ContextVar[Callable[[], HandOver]]("thread_starter", default=_start_thread)


def side_thread() -> HandOver:
    """The thread stays, as starting one costs more than a write."""
    return thread_starter.get()()
