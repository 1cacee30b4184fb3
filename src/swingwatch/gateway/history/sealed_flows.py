"""Keeps the flows in the stores too, since the samples that they come from expire.

They are not in the checkpoints, which a release with other rules for events leaves behind.
"""

import asyncio
import logging
from sqlite3 import Connection

import msgspec

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import CHECKPOINT_PREFIX
from swingwatch.gateway.history.checkpoints import SHARE_EVERY_S, share
from swingwatch.gateway.history.database import Database
from swingwatch.gateway.history.rows import checked, insert
from swingwatch.gateway.history.survey import fill_in

log = logging.getLogger(__name__)

PREFIX = f"{CHECKPOINT_PREFIX}flows-"  # then a span's start, a dot, and its count of periods
LAST_PREFIX = f"{CHECKPOINT_PREFIX}last-flows-"  # then a rising number: `last_flows.py`
SPAN_S = 6 * 3600
EXCHANGE_EVERY_S = 3600.0  # newer flows can still be had from the samples


async def keep_exchanging(database: Database, archive: Archive) -> None:
    while True:
        try:
            await exchange(database, archive, names := await archive.sealed_names())
        except ArchiveUnavailable as error:
            log.warning("the flows' copies are waiting for the stores: %s", error)
            names = set()
        await asyncio.sleep(EXCHANGE_EVERY_S if names else SHARE_EVERY_S)


async def exchange(database: Database, archive: Archive, names: set[str]) -> None:
    """Each span goes from the side that has more of its periods to the other."""
    sealed, own = counts_in(names), await database.run(_counts)
    for start in sorted(sealed.keys() | own.keys(), reverse=True):
        if sealed.get(start, 0) > own.get(start, 0):
            content = await archive.get_sealed(f"{PREFIX}{start}.{sealed[start]}")
            await database.run(insert, "flows", msgspec.msgpack.decode(content), "REPLACE")
        elif own[start] > sealed.get(start, 0):
            content = await database.run(_packed, start)
            await share(archive, f"{PREFIX}{start}.{own[start]}", content)
    if last := last_in(names):
        await database.run(fill_in, msgspec.msgpack.decode(await archive.get_sealed(last)))


def counts_in(names: set[str]) -> dict[int, int]:
    """The most periods that a file has, for each span."""
    parts = (name.removeprefix(PREFIX).split(".") for name in names if name.startswith(PREFIX))
    return dict(sorted((int(start), int(count)) for start, count in parts))


def last_in(names: set[str]) -> str:
    """The newest file that a backup has made, or else the empty name."""
    return max((name for name in names if name.startswith(LAST_PREFIX)), default="")


def _counts(connection: Connection) -> dict[int, int]:
    select = "SELECT start - start % ?, count(*) FROM flows WHERE settled GROUP BY 1"
    return dict(connection.execute(select, (SPAN_S,)))


def _packed(connection: Connection, start: int) -> bytes:
    select = "SELECT * FROM flows WHERE settled AND start >= ? AND start < ?"
    return msgspec.msgpack.encode([*checked(connection.execute(select, (start, start + SPAN_S)))])
