"""One member's folder."""

import errno
import hashlib
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from swingwatch.archive.batch import checked, digest_of, with_checksum
from swingwatch.config import NodeContext
from swingwatch.ledger.chain import Mark
from swingwatch.ledger.wal import DamagedLog, Log, LogEnd, log_files, read_log_end, read_newest
from swingwatch.system.files import read_at_most, sync_folder, write_durably

ROOM_BYTES = 160 << 20  # etcd allocates two log files of 64 MB as it starts
FOUNDING_TERM = 1  # entries of this term are written at the first start, before any election
NEWEST_FILE = "newest"  # a record that the copy was made with, as its log may show none
NEWEST_BYTES = 256


class Holdings(NamedTuple):
    """What a copy holds, as far as can be told without starting etcd on it."""

    cluster: int | None = None  # None if it has never had a leader
    newest: Mark | None = None


class Disk:
    def __init__(self, context: NodeContext) -> None:
        self.folder = folder = context.data_dir
        self.etcd = folder / "etcd"
        self._set_aside = folder / "set-aside"
        self._joining = folder / "joining"
        self._left = folder / "left"  # the log's end when this member gave up its vote
        self._proved = self.etcd / "proved"  # marks a learner's copy that may have been promoted
        self._draft = folder / ".restoring"
        self._approved = folder / "approved"  # a verified draft, about to take the copy's place
        self.trial = folder / ".trial"  # for an empty etcd, which shows whether any can start here
        self.restored = self.etcd / "restored"  # marks a disk made from a backup, until it starts
        self.recovering = self.etcd / "recovering"  # left by a recovery of 0.6.0 that was cut short
        self.alone = self.etcd / "alone"  # marks the only voter, from then or from a recovery on
        # It is outside the data, so that it outlasts a volume that is lost or not mounted.
        self.founded = context.root / "founded" / context.name
        self._synced_ns = 0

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

    def log_damage(self, least_index: int) -> str:
        """Of a running member's log, as it is on the disk. etcd reads that only at a start."""
        try:
            for path in log_files(self.etcd):
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            last = Log(self.etcd).end.index
        except OSError as error:  # etcd may just have deleted an old file
            return str(error) if isinstance(error, DamagedLog) or error.errno == errno.EIO else ""
        return f"its log breaks off at entry {last}" if last < least_index else ""

    def is_mid_join(self) -> bool:
        return self._joining.exists() or (self._set_aside.exists() and not self.etcd.exists())

    def set_aside_log(self) -> LogEnd | None:
        with suppress(OSError):
            return read_log_end(self._set_aside) if self.is_mid_join() else None
        return None

    def set_aside_committed(self) -> LogEnd:
        return Log(self._set_aside).committed_end()

    def left_at(self, *, is_refused: bool = False) -> LogEnd | None:
        """Once it has begun to rejoin: no later entry can have been committed by its vote.

        A log that has grown since is a voter's again, unless etcd refuses it as removed.
        """
        with suppress(OSError):
            if content := checked(read_at_most(self._left, NEWEST_BYTES)):
                left = msgspec.msgpack.decode(content, type=LogEnd)
                if self.is_mid_join() and not self._proved.exists():
                    return left
                own = read_log_end(self.etcd)
                if own and (self.is_mid_join() or is_refused or own <= left):
                    return max(left, own)
        return None

    def note_left(self, left_at: LogEnd) -> None:
        try:
            self.folder.mkdir(parents=True, exist_ok=True)
            write_durably(self._left, with_checksum(msgspec.msgpack.encode(left_at)))
        except OSError:  # a full disk must still be able to rejoin
            self._left.unlink(missing_ok=True)

    def holdings(self) -> Holdings:
        """Of the copy that last voted. One that cannot be read holds nothing."""
        folder = self._set_aside if self.is_mid_join() else self.etcd
        noted, log, logged = _noted(folder), None, None
        with suppress(OSError):
            log, logged = read_log_end(folder), read_newest(folder)
        newest = max(filter(None, (noted, logged)), default=None)
        if newest and not newest.sequence and not (folder / self.restored.name).exists():
            newest = None  # its log may hold a first append
        return Holdings(log.cluster if log and log.term > FOUNDING_TERM else None, newest)

    def note_newest(self, newest: Mark, folder: Path | None = None) -> None:
        content = with_checksum(msgspec.msgpack.encode(newest))
        write_durably((folder or self.etcd) / NEWEST_FILE, content)

    def note_founded(self, generation: int | None = None) -> None:
        """From now on, only an operator's order founds a ledger, or goes back a generation."""
        if not self.founded.exists() or generation not in (None, self.generation()):
            self.founded.parent.mkdir(exist_ok=True)
            write_durably(self.founded, with_checksum(b"%d" % (generation or 0)))
            sync_folder(self.founded.parent.parent)

    def generation(self) -> int:
        return int(checked(read_at_most(self.founded, NEWEST_BYTES)) or 0)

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

    def log_digest(self) -> bytes:
        """Of the newest file, which has the last entries, term and vote. Raises OSError."""
        for path in log_files(self.etcd)[-1:]:
            with path.open("rb") as file:
                return hashlib.file_digest(file, "sha256").digest()
        raise FileNotFoundError(f"{self.etcd} has no log")

    def has_room(self, database_bytes: int = 0, *, counting_copies: bool = False) -> bool:
        nearest = next(path for path in (self.folder, *self.folder.parents) if path.exists())
        room_bytes = shutil.disk_usage(nearest).free
        for folder in (self.etcd, self._set_aside) if counting_copies else ():
            room_bytes += sum(path.stat().st_blocks * 512 for path in folder.rglob("*"))
        return room_bytes >= ROOM_BYTES + database_bytes

    def is_writable(self) -> bool:
        paths = (self.etcd, *self.etcd.rglob("*"))
        return self.has_room() and all(os.access(path, os.W_OK) for path in paths)

    def lack_of_room(self) -> str:
        return f"the disk that holds {self.folder} is full"

    def clear(self) -> None:
        _remove(self.etcd)

    def begin_join(self) -> None:
        """Keeps the last voter's folder until the join is complete."""
        self.folder.mkdir(parents=True, exist_ok=True)
        if not self._joining.exists() and self.etcd.exists():
            _remove(self._set_aside)
            self.etcd.rename(self._set_aside)
        self.clear()

    def sync_renames(self) -> None:
        """etcd before 3.5.37 renames its database after a defragmentation or a received copy, and
        leaves that unsynced. A power cut could then bring the old file back."""
        folder = self.etcd / "member" / "snap"
        with suppress(FileNotFoundError):
            if (changed_ns := folder.stat().st_mtime_ns) != self._synced_ns:
                sync_folder(folder)
                self._synced_ns = changed_ns

    def note_proved(self) -> None:
        self.sync_renames()
        write_durably(self._proved, b"")

    def is_proved(self) -> bool:
        """Half-way through a join, with a copy that may have voted."""
        return self.is_mid_join() and self._proved.exists()

    def begin_copy(self) -> None:
        write_durably(self._joining, b"")

    def reuse_set_aside(self, member_id: int, further: list[bytes]) -> None:
        """Makes the learner's copy from the old one, with a log that bears its new identity."""
        state = Path("member", "snap")
        self.etcd.mkdir(0o700)
        (self.etcd / state.parent).mkdir(0o700)
        shutil.copytree(self._set_aside / state, self.etcd / state)
        Log(self._set_aside).write_for(member_id, self.etcd, further)
        for path in (*self.etcd.rglob("*"), self.etcd):
            sync_folder(path)

    def finish_join(self) -> None:
        self._joining.unlink(missing_ok=True)
        self._left.unlink(missing_ok=True)
        sync_folder(self.folder)
        self.drop_set_aside()

    def drop_set_aside(self) -> None:
        _remove(self._set_aside)

    def keep_set_aside(self, damage: str) -> Path | None:
        """For good, but only one copy for each damage."""
        kept = self.folder / f"kept-{digest_of(damage.encode()).hex()[:8]}"
        if kept.exists() or not self._set_aside.exists():
            return None
        return self._set_aside.rename(kept)

    def undo_join(self) -> None:
        if self.is_mid_join():
            self.clear()
            self._joining.unlink(missing_ok=True)
            self._set_aside.rename(self.etcd)
            sync_folder(self.folder)

    def has_room_for_draft(self) -> bool:
        return self.has_room(sum(path.stat().st_size for path in self.etcd.rglob("*")))

    def begin_draft(self) -> Path:
        """A copy to start alone from. It has none of the marks of work that is to be done."""
        _remove(self._draft)
        unwanted = shutil.ignore_patterns("*.tmp", self.restored.name, self.recovering.name)
        return shutil.copytree(self.etcd, self._draft, ignore=unwanted)

    def sync_draft(self) -> None:
        (self._draft / self.alone.name).touch()
        for path in (*self._draft.rglob("*"), self._draft):
            sync_folder(path)

    def approve_draft(self) -> None:
        self._draft.rename(self._approved)
        sync_folder(self.folder)

    def settle_draft(self) -> None:
        """Puts an approved one in place, and drops any other. It can be cut short and repeated."""
        if self._approved.exists():
            self.clear()
            self._approved.rename(self.etcd)
            sync_folder(self.folder)
        shutil.rmtree(self._draft, ignore_errors=True)

    def is_only_restored(self) -> bool:
        """True if `restore` wrote all that is here, and so may write it again."""
        return self.restored.exists() and list(self.folder.glob("[!.]*/")) == [self.etcd]

    def begin_restore(self) -> Path:
        """Gives the folder for etcd to fill. Until it is complete, the keeper does not see it."""
        _remove(self._draft)
        if self.is_only_restored():
            self.etcd.rename(self._draft)
            _remove(self._draft)
        return self._draft

    def finish_restore(self, newest: Mark) -> None:
        self.note_newest(newest, self._draft)
        write_durably(self._draft / self.restored.name, b"")
        self._draft.rename(self.etcd)
        sync_folder(self.folder)


def _noted(folder: Path) -> Mark | None:
    content = checked(read_at_most(folder / NEWEST_FILE, NEWEST_BYTES))
    return msgspec.msgpack.decode(content, type=Mark) if content else None


def _remove(folder: Path) -> None:
    if folder.exists():
        shutil.rmtree(folder)
