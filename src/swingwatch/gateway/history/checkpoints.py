"""What the gateways have worked out from each stretch of the ledger, sealed in the stores.

A gateway that is behind takes a stretch's checkpoint in place of its records. The file's name has
the hash of the stretch's last record and the versions of the rules, so one that another ledger or
release left is never found. If one is missing or damaged, only its own records must be read.
"""

import asyncio
import logging
import re
from collections.abc import Iterable
from contextlib import suppress
from sqlite3 import Connection
from typing import Self

import msgspec
import zstandard
from msgspec import Struct

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import CHECKPOINT_PREFIX
from swingwatch.errors import UserError
from swingwatch.events.tracker import TRACKER_VERSION, Tracker
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.history.database import Database
from swingwatch.gateway.history.rows import Row, bodies, checked
from swingwatch.ledger.chain import Entry, Head, Mark, RecordsLost
from swingwatch.ledger.client import Ledger

log = logging.getLogger(__name__)

CHECKPOINT_FORMAT = 1  # raise it when a shared table's columns or their meaning change
STRETCH_RECORDS = 16_384  # about eight hours, and the most that an empty gateway must read
SHARE_EVERY_S = 60.0
TRACKED_TABLES = ("events", "former_ids")
# These tables are filled apart from the events, so their rows are chosen by a column of time.
TIMED_TABLES = {"periods": "start", "exclusions": "last"}
SETTLED_S = 3600  # their newer rows are left to the next checkpoint
NAME = re.compile(rf"{CHECKPOINT_PREFIX}[0-9.]+-([0-9]+)-([0-9a-f]+)")

Tables = dict[str, list[Row]]


class Checkpoint(Struct):
    mark: Mark
    tracker: Tracker
    span: tuple[int, int]  # the newest window's end before the stretch, and after it
    rows: Tables

    @classmethod
    def of(cls, mark: Mark, tracker: Tracker, from_s: int, added: Iterable[Tables]) -> Self:
        rows: Tables = {table: [] for table in (*TRACKED_TABLES, *TIMED_TABLES)}
        for each in added:
            for table in TRACKED_TABLES:
                rows[table] += each[table]
        return cls(mark, tracker, (from_s, tracker.newest_end.get("window", 0)), rows)


def track(tracker: Tracker, entries: Iterable[Entry]) -> Tables:
    """Gives those records to the tracker, and returns the rows that they make final."""
    rows: Tables = {table: [] for table in TRACKED_TABLES}
    for entry in entries:
        for e in tracker.add(decode_record(entry.body)):
            body = msgspec.json.encode(e)
            rows["events"].append((e.id, e.start, e.end, e.kind, e.confirmed, body))
        rows["former_ids"] += [(*each, entry.slot.end) for each in tracker.renamed]
    return rows


def name_of(mark: Mark) -> str:
    rules = f"{CHECKPOINT_FORMAT}.{TRACKER_VERSION}"
    return f"{CHECKPOINT_PREFIX}{rules}-{mark.sequence:012d}-{mark.hash[:32]}"


def stretch_end(sequence: int) -> int:
    """The last record of the stretch that this one is in."""
    return sequence + -sequence % STRETCH_RECORDS


def packed(checkpoint: Checkpoint) -> bytes:
    compress = zstandard.ZstdCompressor(write_checksum=True).compress
    return compress(msgspec.msgpack.encode((name_of(checkpoint.mark), checkpoint)))


async def fetch(archive: Archive, mark: Mark) -> Checkpoint | None:
    """None unless a store that answers has a sound one."""

    def unpacked(content: bytes) -> tuple[str, Checkpoint]:
        return msgspec.msgpack.decode(zstandard.decompress(content), type=tuple[str, Checkpoint])

    name = name_of(mark)
    try:
        own_name, checkpoint = await asyncio.to_thread(unpacked, await archive.get_sealed(name))
    except ArchiveUnavailable:
        return None
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        log.error("the checkpoint %s is damaged, and is not used: %s", name, error)
        return None
    return checkpoint if own_name == name else None


async def newest(ledger: Ledger) -> Mark | None:
    """The newest record that still has the hash which a checkpoint's name gives for it."""
    named = map(NAME.fullmatch, await ledger.archive.sealed_names())
    for sequence, start_of_hash in sorted((each.groups() for each in named if each), reverse=True):
        with suppress(RecordsLost):
            page = await ledger.page(int(sequence) - 1)
            if page and page[0].hash.startswith(start_of_hash):
                return page[0].mark
    return None


async def write_missing(ledger: Ledger, head: Head) -> None:
    """Run before an upgrade, this spares the new gateways the reading of every record."""
    made = Checkpoint(Head().newest, Tracker(), (0, 0), {})
    for sequence in range(STRETCH_RECORDS, head.sequence + 1, STRETCH_RECORDS):
        mark = (await ledger.page(sequence - 1))[0].mark
        if not (found := await fetch(ledger.archive, mark)):
            ends = (Head(sequence=each.sequence, hash=each.hash) for each in (made.mark, mark))
            added = [track(made.tracker, [entry]) async for entry in ledger.verified(*ends)]
            found = Checkpoint.of(mark, made.tracker, made.span[1], added)
            await ledger.archive.put_sealed(name_of(mark), packed(found), is_urgent=True)
        made = found


async def keep_sharing(database: Database, archive: Archive) -> None:
    """Checkpoints wait in the database, so neither a restart nor the stores' outage loses one."""
    while True:
        try:
            while found := await database.run(_oldest_unshared):
                await share(archive, name_of(found[0]), found[1])
                await database.run(_forget, found[0])
        except ArchiveUnavailable as error:
            log.warning("a checkpoint is waiting for the stores: %s", error)
        await asyncio.sleep(SHARE_EVERY_S)


async def share(archive: Archive, name: str, content: bytes) -> None:
    try:
        await archive.put_sealed(name, content, is_urgent=True)
    except ArchiveUnavailable:
        raise
    except (UserError, ValueError) as error:  # another gateway's came first, or it is too large
        log.info("this gateway's copy is dropped: %s", error)


def _oldest_unshared(connection: Connection) -> tuple[Mark, bytes] | None:
    oldest = connection.execute("SELECT * FROM unshared ORDER BY sequence LIMIT 1").fetchall()
    for checkpoint in bodies(oldest, msgspec.msgpack.Decoder(Checkpoint).decode):
        span = [end - end % SETTLED_S - SETTLED_S for end in checkpoint.span]
        for table, column in TIMED_TABLES.items():
            select = f"SELECT * FROM {table} WHERE {column} >= ? AND {column} < ?"
            checkpoint.rows[table] = list(checked(connection.execute(select, span)))
        return checkpoint.mark, packed(checkpoint)
    return None


def _forget(connection: Connection, mark: Mark) -> None:
    connection.execute("DELETE FROM unshared WHERE sequence = ?", (mark.sequence,))
