"""What the gateways have worked out from each stretch of the ledger, sealed in the stores.

A gateway that is behind takes a stretch's checkpoint in place of its records. The file's name has
the hash of the stretch's last record and the versions of the rules, so one that another ledger or
release left is never found. If one is missing or damaged, only its own records must be read.
"""

import asyncio
import logging
from contextlib import suppress
from sqlite3 import Connection

import msgspec
import zstandard
from msgspec import Struct

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import CHECKPOINT_PREFIX
from swingwatch.errors import UserError
from swingwatch.events.tracker import TRACKER_VERSION, Tracker
from swingwatch.gateway.history.database import Database
from swingwatch.gateway.history.rows import Row, bodies, checked
from swingwatch.ledger.chain import Mark, RecordsLost
from swingwatch.ledger.client import Ledger

log = logging.getLogger(__name__)

CHECKPOINT_FORMAT = 1  # raise it when a shared table's columns or their meaning change
STRETCH_RECORDS = 16_384  # about eight hours, and the most that an empty gateway must read
SHARE_EVERY_S = 60.0
# These tables are filled apart from the events, so their rows are chosen by a column of time.
TIMED_TABLES = {"periods": "start", "exclusions": "last", "flows": "start"}
SETTLED_S = 3600  # their newer rows are left to the next checkpoint


class Checkpoint(Struct):
    mark: Mark
    tracker: Tracker
    span: tuple[int, int]  # the newest window's end before the stretch, and after it
    rows: dict[str, list[Row]]  # by table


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
    names = (n for n in await ledger.archive.sealed_names() if n.startswith(CHECKPOINT_PREFIX))
    for sequence, start_of_hash in sorted((name.split("-")[-2:] for name in names), reverse=True):
        with suppress(RecordsLost):
            page = await ledger.page(int(sequence) - 1)
            if page and page[0].hash.startswith(start_of_hash):
                return page[0].mark
    return None


async def keep_sharing(database: Database, archive: Archive) -> None:
    """Checkpoints wait in the database, so neither a restart nor the stores' outage loses one."""
    while True:
        try:
            while found := await database.run(_oldest_unshared):
                await _share(archive, *found)
                await database.run(_forget, found[0])
        except ArchiveUnavailable as error:
            log.warning("a checkpoint is waiting for the stores: %s", error)
        await asyncio.sleep(SHARE_EVERY_S)


async def _share(archive: Archive, mark: Mark, content: bytes) -> None:
    if any(store.alarm_copies is not None for store in (await archive.health()).stores):
        raise ArchiveUnavailable("a store of 0.6.0 would drop a gateway that offered one")
    try:
        await archive.put_sealed(name_of(mark), content, is_urgent=True)
    except ArchiveUnavailable:
        raise
    except (UserError, ValueError) as error:  # another gateway's came first, or it is too large
        log.info("this gateway's checkpoint is dropped: %s", error)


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
