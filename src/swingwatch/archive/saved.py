"""Reads the samples of a backup, which may be their only copy, without changing any file."""

import os
import sqlite3
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from itertools import chain
from operator import attrgetter
from pathlib import Path

import msgspec
from msgspec import Struct

from swingwatch.archive.batch import (
    MAX_EXTENT_MS,
    SLOT_MS,
    Batch,
    DamagedBatch,
    checked,
    verify,
    with_checksum,
)
from swingwatch.archive.errors import MissingSpans
from swingwatch.archive.messages import Hold
from swingwatch.archive.spans import (
    ALL_TIME,
    Claim,
    Span,
    claims_within,
    clipped,
    in_seconds,
    joined,
    unmet,
)
from swingwatch.archive.store.database import copy_of, require_format
from swingwatch.archive.store.expiry import Backlogs, Note
from swingwatch.archive.store.holds import joined_by_name, read_holds
from swingwatch.archive.store.log import BatchLog
from swingwatch.archive.store.promises import rows_in
from swingwatch.system.files import OWNER_ONLY, write_durably

CHECKLIST_FILE = "checklist"
WRITE_BYTES = 16 << 20  # of batches between two syncs, into a backup or out of one
JOINED_EVERY = 64  # batches of an area, which keeps a tally's claims few
IndexRow = tuple[int, bytes, int, int]  # a batch's area and digest, and its offset and size


class Checklist(Struct, kw_only=True):
    """What a backup must contain. It is written last, and repeats the small files."""

    head_hash: str | None = None  # of the records that the last finished run copied
    copied_until: tuple[int, str] | None = None  # the newest record's sequence and hash, by any run
    batches: dict[int, dict[int, int]] = {}  # how many, by slot and area
    promised: dict[int, list[Claim]] = {}  # by area
    holds: list[Hold] = []
    setup: dict[str, bytes] = {}  # the digest of each file of the configuration and the keys
    authority: bytes = b""  # the digest of the cluster's, as of the last run
    # What the logs held when they had these sizes, so that the next run need not read them.
    log_bytes: dict[int, int] = {}  # by slot
    found: dict[int, list[Claim]] = {}  # by area
    # The newest acknowledged time when a run last copied all samples. 0 if none has, and None in
    # a backup of 0.8.0 or earlier.
    all_until_ms: int | None = None
    backlogs: list[Note] = []
    sealed: set[str] = set()  # the names of the sealed files
    sealed_lost: set[str] = set()  # of those: a run has said that nothing can replace them

    def save(self, folder: Path) -> None:
        content = with_checksum(msgspec.msgpack.encode(self))
        write_durably(folder / CHECKLIST_FILE, content, OWNER_ONLY)


class SavedArchive:
    """Backups of 0.5.0 have no checklist, so one is made from their other files."""

    def __init__(self, folder: Path) -> None:
        require_format(folder)
        self.folder, self._samples = folder, folder / "samples"
        self.damaged: list[Path] = []  # files without which a loss may go unnoticed
        self.logs = logs_in(self._samples)
        content = None
        if (path := folder / CHECKLIST_FILE).exists() and not (content := read_checked(path)):
            self.damaged.append(path)
        self.has_checklist = content is not None
        self.checklist = (
            msgspec.msgpack.decode(content, type=Checklist) if content else self._infer_checklist()
        )
        with suppress(OSError):  # a run that was cut short has its holds only in this file
            newer = read_holds(folder / "holds") or []
            self.checklist.holds = joined_by_name([*self.checklist.holds, *newer])
        self.backlogs = Backlogs(folder)
        self.backlogs.merge(self.checklist.backlogs)
        self.slots = self.logs.keys() | self.checklist.batches.keys()

    def allow_for_older_run(self) -> None:
        """Release 0.5.0 has added to the backup since its checklist was written."""
        listed, inferred = self.checklist, self._infer_checklist()
        for area, claims in inferred.promised.items():
            listed.promised[area] = joined(listed.promised.get(area, []) + claims)
        for slot, counts in inferred.batches.items():
            listed.batches[slot] = Counter(counts) | Counter(listed.batches.get(slot, {}))
        listed.setup = {}  # it copied those files afresh
        self.slots |= listed.batches.keys()

    def sealed(self, name: str) -> bytes | None:
        return read_checked(self.folder / "sealed" / name)

    def sealed_names(self) -> list[str]:
        """Those that it has, or should have."""
        present = (path.name for path in (self.folder / "sealed").glob("[!.]*"))
        return sorted(self.checklist.sealed.union(present))

    def batches(self, slot: int) -> Iterator[Batch]:
        """Those that pass their checksum, each once. Either the log's separators or its index
        is enough to find them."""
        seen: set[bytes] = set()
        for path in map(Path, self.logs.get(slot, [])):
            with suppress(OSError), closing(BatchLog(path, is_read_only=True)) as log:
                scanned = chain.from_iterable(log.whole_batches())
                for batch in chain(scanned, self._indexed(slot, log, seen)):
                    if batch.name.digest not in seen:
                        seen.add(batch.name.digest)
                        yield batch

    def _indexed(self, slot: int, log: BatchLog, seen: set[bytes]) -> Iterator[Batch]:
        for _, digest, at, size in self.index(slot):
            if digest not in seen:
                with suppress(DamagedBatch):
                    yield verify(log.read(at, size) or b"")

    def index(self, slot: int) -> list[IndexRow]:
        """Empty if it cannot be read."""
        try:
            with (
                copy_of(self._samples / f"{slot}.sqlite") as path,
                closing(sqlite3.connect(path)) as db,
            ):
                rows = db.execute("SELECT area, digest, at, size FROM batches")
                return msgspec.convert(rows.fetchall(), list[IndexRow])
        except (OSError, sqlite3.Error, ValueError):
            return []

    def _infer_checklist(self) -> Checklist:
        checklist = Checklist()
        if not any(self.folder.glob("format-*")):
            self.damaged.append(self.folder)
        for path in self._samples.glob("[0-9]*.sqlite"):
            rows = self.index(slot := int(path.stem))
            checklist.batches[slot] = Counter(row[0] for row in rows)
        if (holds := read_holds(self.folder / "holds")) is None:
            self.damaged.append(self.folder / "holds")
        checklist.holds = holds or []
        ranges = None
        with suppress(OSError):
            ranges = rows_in(self.folder / "promises.sqlite")
        if ranges is None:
            self.damaged.append(self.folder / "promises.sqlite")
        for area, lane, start, end in ranges or []:
            checklist.promised.setdefault(area, []).append((lane, start, end))
        return checklist


class Tally:
    """The batches that were found, to be compared with a checklist."""

    def __init__(self) -> None:
        self.counts: defaultdict[int, Counter[int]] = defaultdict(Counter)  # by slot and area
        self.claims: defaultdict[int, list[Claim]] = defaultdict(list)  # by area

    def add(self, batch: Batch) -> None:
        area, counts = batch.name.area, self.counts[batch.name.slot]
        counts[area] += 1
        self.claims[area] += batch.claims
        if counts[area] % JOINED_EVERY == 1:
            self.claims[area] = joined(self.claims[area])

    def losses(
        self, checklist: Checklist, slots: Iterable[int], spans_of: Callable[[int], list[Span]]
    ) -> list[str]:
        """In those slots, and in those spans of each area."""
        missing = {
            area: unmet(claims_within(claims, spans_of(area)), self.claims[area], ALL_TIME)
            for area, claims in sorted(checklist.promised.items())
        }
        losses = [str(MissingSpans(a, in_seconds(spans))) for a, spans in missing.items() if spans]
        for slot in sorted(slots):
            reach = (slot * SLOT_MS, (slot + 1) * SLOT_MS + MAX_EXTENT_MS)
            for area, count in sorted(checklist.batches.get(slot, {}).items()):
                lost = count - self.counts[slot][area]
                if lost > 0 and not clipped(missing.get(area, []), reach):
                    losses.append(
                        f"area {area}: {lost} batches of the ten minutes from "
                        f"{reach[0] // 1000} are damaged or missing"
                    )
        return losses


def logs_in(samples: Path) -> defaultdict[int, list[os.DirEntry[str]]]:
    """By slot, with those that were set aside as damaged. A `Path` for each would cost more than
    all else that a backup does for an old slot."""
    logs: defaultdict[int, list[os.DirEntry[str]]] = defaultdict(list)
    with suppress(FileNotFoundError), os.scandir(samples) as entries:
        for entry in sorted(entries, key=attrgetter("name")):
            name = entry.name
            if name.endswith((".log", ".damaged")) and (stem := name.partition(".")[0]).isdecimal():
                logs[int(stem)].append(entry)
    return logs


def read_checked(path: Path) -> bytes | None:
    try:
        return checked(path.read_bytes())
    except OSError:
        return None
