"""Writes what an area could do without, so that a disk that hangs holds up nothing else."""

import logging
import threading
from collections.abc import Callable

log = logging.getLogger(__name__)


class SideWriter:
    """One write at a time, on a thread that does not keep the process from ending."""

    def __init__(self, what: str) -> None:
        self._what, self._warned = what, False
        self._thread: threading.Thread | None = None

    @property
    def is_busy(self) -> bool:
        return self._thread is not None and self._thread.is_alive()

    def start(self, write: Callable[[], None]) -> None:
        self._thread = threading.Thread(target=self._try, args=[write], daemon=True)
        self._thread.start()

    def _try(self, write: Callable[[], None]) -> None:
        try:
            write()
        except OSError as error:
            if not self._warned:
                log.warning("a restart would lose %s: %s", self._what, error)
            self._warned = True
