"""Writes what an area could do without, so that a disk that hangs holds up nothing else."""

import logging
from collections.abc import Callable
from functools import cached_property, partial

from swingwatch.system.side_threads import HandOver, side_thread

log = logging.getLogger(__name__)


class SideWriter:
    """One write at a time, on a thread that does not keep the process from ending."""

    def __init__(self, what: str) -> None:
        self._what, self._warned, self.is_busy = what, False, False

    def start(self, write: Callable[[], None]) -> None:
        self.is_busy = True
        self._hand_over(partial(self._attempt, write))

    @cached_property
    def _hand_over(self) -> HandOver:
        return side_thread()

    def _attempt(self, write: Callable[[], None]) -> None:
        try:
            write()
        except Exception as error:  # any, or it would stay busy and never write again
            if not self._warned:
                log.warning("a restart would lose %s: %s", self._what, error)
            self._warned = True
        self.is_busy = False
