"""One bounded log a node. The supervisor trims them, so they also bound what etcd prints."""

import logging
import os
from contextlib import suppress
from pathlib import Path

LOG_BYTES = 1 << 20


def configure() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")


def log_path(root: Path, name: str) -> Path:
    return root / "logs" / f"{name}.log"


def redirect_output(path: Path) -> None:
    path.parent.mkdir(exist_ok=True)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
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
