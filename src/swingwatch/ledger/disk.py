"""One member's folder."""

import shutil
from pathlib import Path

from swingwatch.files import sync_folder, write_durably
from swingwatch.ledger.wal import LogEnd, log_files, read_log_end

ROOM_BYTES = 160 << 20  # etcd allocates two log files of 64 MB as it starts
FOUNDING_TERM = 1  # entries of this term are written at the first start, before any election


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.etcd = folder / "etcd"
        self._set_aside = folder / "set-aside"
        self._joining = folder / "joining"
        self._draft = folder / ".restoring"
        self.restored = self.etcd / "restored"  # marks a disk made from a backup, until it starts

    def inspect(self) -> tuple[LogEnd | None, bool]:
        """The end of a voter's log, and whether the disk shows that there has been a leader."""
        if self._joining.exists():
            return None, True
        try:
            log = read_log_end(self.etcd)
        except OSError:
            return None, True
        if log is None:
            return None, self._set_aside.exists() or (self.etcd / "member" / "wal").exists()
        return log, log.term > FOUNDING_TERM

    def identity(self) -> int | None:
        """Changes when the log's folder is removed or replaced under a running etcd."""
        try:
            return (self.etcd / "member" / "wal").stat().st_ino
        except FileNotFoundError:
            return None

    def fingerprint(self) -> list[tuple[int, int, int]]:
        """Changes with any write to the log, even one that restores the modification time."""
        stats = [path.stat() for path in log_files(self.etcd)]
        return [(stat.st_ino, stat.st_size, stat.st_ctime_ns) for stat in stats]

    def has_room(self) -> bool:
        nearest = next(path for path in (self.folder, *self.folder.parents) if path.exists())
        return shutil.disk_usage(nearest).free >= ROOM_BYTES

    def clear(self) -> None:
        _remove(self.etcd)

    def begin_join(self) -> None:
        """Keeps the last voter's folder until the join is complete, if there is room for both."""
        self.folder.mkdir(parents=True, exist_ok=True)
        if not self._joining.exists() and self.etcd.exists():
            _remove(self._set_aside)
            self.etcd.rename(self._set_aside)
        self.clear()
        if not self.has_room():
            _remove(self._set_aside)
        write_durably(self._joining, b"")

    def finish_join(self) -> None:
        self._joining.unlink(missing_ok=True)
        sync_folder(self.folder)
        _remove(self._set_aside)

    def begin_restore(self) -> Path:
        """Gives the folder for etcd to fill. Until it is complete, the keeper does not see it."""
        _remove(self._draft)
        return self._draft

    def finish_restore(self) -> None:
        write_durably(self._draft / self.restored.name, b"")
        self._draft.rename(self.etcd)
        sync_folder(self.folder)


def _remove(folder: Path) -> None:
    if folder.exists():
        shutil.rmtree(folder)
