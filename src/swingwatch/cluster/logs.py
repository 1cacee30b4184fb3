"""One bounded log a node. The supervisor trims them, so they also bound what etcd prints."""

import logging
import os
import queue
import threading
import time
from contextlib import suppress
from pathlib import Path

LOG_BYTES = 1 << 20
FORMAT = "%(asctime)s %(levelname)s %(message)s"
MOST_WAITING = 1000  # lines
LAST_WORDS_S = 2.0


def configure() -> None:
    logging.basicConfig(level=logging.INFO, format=FORMAT)


class SideLog(logging.Handler):
    """Writes from a thread, so that a disk that hangs holds up nothing else."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor, self._dropped = descriptor, 0
        self._lines: queue.Queue[str] = queue.Queue(MOST_WAITING)
        threading.Thread(target=self._keep_writing, daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        gap = f"{self._dropped} lines were dropped, as the log was too slow\n" * bool(self._dropped)
        try:
            self._lines.put_nowait(f"{gap}{self.format(record)}\n")
            self._dropped = 0
        except queue.Full:
            self._dropped += 1
        except Exception:
            self.handleError(record)

    def flush(self) -> None:
        until_s = time.monotonic() + LAST_WORDS_S
        while self._lines.unfinished_tasks and time.monotonic() < until_s:
            time.sleep(0.005)

    def _keep_writing(self) -> None:
        while True:
            line = self._lines.get()
            with suppress(OSError):  # a full disk
                os.write(self._descriptor, line.encode(errors="backslashreplace"))
            self._lines.task_done()


def write_aside() -> None:
    """For a node. `logging.shutdown` gives its last lines a moment to reach the disk."""
    logging.basicConfig(level=logging.INFO, format=FORMAT, handlers=[SideLog(2)], force=True)


def log_path(root: Path, name: str) -> Path:
    return root / "logs" / f"{name}.log"


def redirect_output(path: Path) -> None:
    try:
        path.parent.mkdir(exist_ok=True)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    except OSError as error:
        logging.getLogger(__name__).warning("%s is logged here: %s", path.stem, error)
        return
    os.dup2(descriptor, 1)
    os.dup2(descriptor, 2)
    os.close(descriptor)


def trim(path: Path) -> None:
    """Moves the end of an overlong log to NAME.log.1. Its writers append, so they carry on."""
    with suppress(OSError):  # a full disk or a deleted log must not stop the supervisor
        if path.stat().st_size > LOG_BYTES:
            kept = _tail(path, LOG_BYTES)
            os.truncate(path, 0)
            path.with_suffix(".log.1").write_bytes(kept)


def last_line(path: Path) -> str:
    with suppress(OSError):
        return _tail(path, 400).decode(errors="replace").strip().rpartition("\n")[2]
    return ""


def _tail(path: Path, size: int) -> bytes:
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - size))
        return file.read(size)
