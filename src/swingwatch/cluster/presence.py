"""Who is running in a cluster's folder. Kernel locks tell, so no pid is ever stale."""

import errno
import fcntl
import os
import struct
from contextlib import suppress
from pathlib import Path

_FLOCK = struct.Struct("hhqqi4x")  # type, whence, start, length, pid


def claim(root: Path, name: str) -> bool:
    """Holds `name` until this process ends. False if another process holds it."""
    path = _lock_path(root, name)
    path.parent.mkdir(parents=True, exist_ok=True)
    try:
        descriptor, kind = os.open(path, os.O_RDWR | os.O_CREAT, 0o644), fcntl.LOCK_EX
    except OSError as error:
        if error.errno != errno.EROFS:
            raise
        descriptor, kind = os.open(path, os.O_RDONLY), fcntl.LOCK_SH  # all that such a disk allows
    with suppress(BlockingIOError, PermissionError):
        fcntl.lockf(descriptor, kind | fcntl.LOCK_NB)
        if _holder_of(descriptor) is None:
            return True
    os.close(descriptor)
    return False


def holder(root: Path, name: str) -> int | None:
    """The pid that holds `name`. The holder must not ask: closing the file would release it."""
    try:
        with _lock_path(root, name).open("rb") as file:
            return _holder_of(file.fileno())
    except FileNotFoundError:
        return None


def _holder_of(descriptor: int) -> int | None:
    answer = fcntl.fcntl(descriptor, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    kind, *_, pid = _FLOCK.unpack(answer)
    return None if kind == fcntl.F_UNLCK else int(pid)


def _lock_path(root: Path, name: str) -> Path:
    return root / "run" / f"{name}.lock"
