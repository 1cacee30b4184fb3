"""Who is running in a cluster's folder. Kernel locks tell, so no pid is ever stale."""

import fcntl
import os
import struct
from pathlib import Path

_FLOCK = struct.Struct("hhqqi4x")  # type, whence, start, length, pid


def claim(root: Path, name: str) -> bool:
    """Holds `name` until this process ends. False if another process holds it."""
    path = _lock_path(root, name)
    path.parent.mkdir(parents=True, exist_ok=True)
    # A disk that has turned read-only allows only a shared lock, so claims take turns to look.
    descriptor = os.open(path, os.O_RDONLY | os.O_CREAT, 0o644)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    if _holder_of(descriptor) is not None:
        os.close(descriptor)
        return False
    fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    return True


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
