"""Writing files so that a power cut leaves the old content or the new, and keeping them private."""

import os
import stat
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

OWNER_ONLY = 0o600


def write_durably(path: Path, content: bytes, mode: int = 0o644) -> None:
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync_folder(path.parent)


def replace_durably(draft: Path, path: Path) -> None:
    sync_file(draft)
    draft.replace(path)
    sync_folder(path.parent)


def read_at_most(path: Path, limit_bytes: int) -> bytes:
    """For what can be learnt again: a file that cannot be read is empty."""
    try:
        with path.open("rb") as file:
            return file.read(limit_bytes)
    except OSError:
        return b""


def make_private(folder: Path) -> None:
    """Creates it if need be, and leaves it and all that it holds to their owner alone."""
    folder.mkdir(stat.S_IRWXU, parents=True, exist_ok=True)
    _keep_to_owner(folder)


def _keep_to_owner(path: Path | os.DirEntry[str]) -> None:
    """A `Path` for each file would make a backup several times slower beside many old ones."""
    with suppress(FileNotFoundError, PermissionError):  # gone since, or another's: lost+found
        if (mode := stat.S_IMODE(path.stat().st_mode)) & ~stat.S_IRWXU:
            Path(path).chmod(mode & stat.S_IRWXU)
    with suppress(FileNotFoundError, PermissionError):
        for entry in list(os.scandir(path)) if path.is_dir() else ():
            if not entry.is_symlink():
                _keep_to_owner(entry)


def give_to_owner(root: Path, paths: Iterable[Path]) -> None:
    """For what the superuser has written in a cluster's folder, whose owner runs the nodes.

    A link is followed only to what is the owner's.
    """
    if os.geteuid() != 0 or not root.exists() or (owner := root.stat()).st_uid == 0:
        return
    for path in paths:
        with suppress(FileNotFoundError):  # a node may be running
            if path.is_symlink() and path.stat().st_uid != owner.st_uid:
                continue
            if path.lstat().st_uid == 0:
                os.chown(path, owner.st_uid, owner.st_gid, follow_symlinks=False)
            if path.is_dir():
                give_to_owner(root, path.iterdir())


def open_private(path: str, flags: int) -> int:
    """An `opener` for `open`."""
    return os.open(path, flags, OWNER_ONLY)


def sync_file(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_folder(folder: Path) -> None:
    """Its list of names, and not what the files hold."""
    sync_file(folder)


def cache_folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "swingwatch"
