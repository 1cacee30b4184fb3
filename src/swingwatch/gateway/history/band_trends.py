"""Each limited terminal's size in each band, ten minutes at a time.

Each gateway keeps what it has heard. They fill each other's gaps through files that they seal in
the stores, which a backup takes too."""

import asyncio
import logging
from collections.abc import Callable
from sqlite3 import Connection

import msgspec
from msgspec import Struct
from msgspec.structs import astuple

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import CHECKPOINT_PREFIX
from swingwatch.arrays import STEP_S
from swingwatch.gateway.history.checkpoints import share
from swingwatch.gateway.history.database import Database, DiskTrouble
from swingwatch.gateway.history.digest import PERIOD_S, start_of
from swingwatch.gateway.history.rows import Row, checked, insert

log = logging.getLogger(__name__)

KEPT_DAYS = 400
SAVE_EVERY_S = 10.0
PREFIX = f"{CHECKPOINT_PREFIX}bands-"  # then a span's start, a dot, and its watched seconds
SPAN_S = 6 * 3600
EXCHANGE_EVERY_S = 600.0
MOST_UNSAVED = 100_000  # periods, while the disk fails


class Period(Struct):
    start: int
    watched_s: int = 0
    over_s: int = 0  # with a size that had lasted over a limit of that time, shelved or not
    mean: float = 0.0
    largest: float = 0.0  # that lasted, as an alarm needs

    def add(self, other: "Period") -> None:
        self.watched_s, self.over_s = self.watched_s + other.watched_s, self.over_s + other.over_s
        self.mean += (other.mean - self.mean) * other.watched_s / self.watched_s
        self.largest = max(self.largest, other.largest)


class BandTrends:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._unsaved: dict[tuple[str, int], Period] = {}

    def add(self, name: str, end: int, size: float, lasting: float, is_over: bool) -> None:
        if len(self._unsaved) < MOST_UNSAVED:
            start = start_of(end)
            period = self._unsaved.setdefault((name, start), Period(start))
            period.add(Period(start, STEP_S, STEP_S * is_over, size, lasting))

    async def read(self, name: str, from_s: int, to_s: int) -> list[Period]:
        await self.save()
        return await self._database.run(_read, name, start_of(from_s), to_s)

    async def save(self) -> None:
        """Raises DiskTrouble. What may not have been saved is dropped, and so shows as unwatched,
        since saving it again could count it twice."""
        if unsaved := self._unsaved:
            self._unsaved = {}
            await self._database.run(_add, unsaved)

    async def run(self, archive: Archive, now_s: Callable[[], float]) -> None:
        while True:
            for _ in range(round(EXCHANGE_EVERY_S / SAVE_EVERY_S)):
                await asyncio.sleep(SAVE_EVERY_S)
                await self.save()
            try:
                await self.exchange(archive, int(now_s()))
            except (ArchiveUnavailable, DiskTrouble) as error:
                log.warning("the copies of the terminals' trends are waiting: %s", error)

    async def exchange(self, archive: Archive, now_s: int) -> None:
        """A span that has ended is joined with its fullest file, and sealed if that is fuller."""
        names = (n.removeprefix(PREFIX) for n in await archive.sealed_names() if PREFIX in n)
        sealed = dict(sorted((int(a), int(b)) for a, b in (name.split(".") for name in names)))
        own = await self._database.run(_watched)
        newest = min(now_s, max(sealed | own, default=0))  # so that a wrong clock deletes nothing
        oldest = (newest - KEPT_DAYS * 86_400) // SPAN_S * SPAN_S
        await self._database.run(_drop_before, min(oldest, min(own, default=0) + SPAN_S))
        for start in sorted(sealed.keys() | own.keys(), reverse=True):
            if not oldest <= start < now_s - SPAN_S - 60 or sealed.get(start) == own.get(start):
                continue
            if start in sealed:
                content = await archive.get_sealed(f"{PREFIX}{start}.{sealed[start]}")
                await self._database.run(_fill_in, msgspec.msgpack.decode(content))
            rows = await self._database.run(_span, start)
            if (watched_s := sum(row[2] for row in rows)) > sealed.get(start, 0):
                await share(archive, f"{PREFIX}{start}.{watched_s}", msgspec.msgpack.encode(rows))


def _read(connection: Connection, name: str, from_s: int, to_s: int) -> list[Period]:
    select = "SELECT * FROM band_sizes WHERE name = ? AND start BETWEEN ? AND ? ORDER BY start"
    return [Period(*row[1:]) for row in checked(connection.execute(select, (name, from_s, to_s)))]


def _add(connection: Connection, periods: dict[tuple[str, int], Period]) -> None:
    for (name, start), period in periods.items():
        for before in _read(connection, name, start, start):
            period.add(before)
        period.watched_s = min(period.watched_s, PERIOD_S)
    rows = [(name, *astuple(period)) for (name, _), period in periods.items()]
    insert(connection, "band_sizes", rows, "REPLACE")


def _fill_in(connection: Connection, rows: list[Row]) -> None:
    """Of two accounts of a period, the one that watched for longer stands."""

    def is_fuller(row: Row) -> bool:
        return all(row[2] > own.watched_s for own in _read(connection, row[0], row[1], row[1]))

    insert(connection, "band_sizes", list(filter(is_fuller, rows)), "REPLACE")


def _watched(connection: Connection) -> dict[int, int]:
    select = "SELECT start - start % ?, sum(watched_s) FROM band_sizes GROUP BY 1"
    return dict(connection.execute(select, (SPAN_S,)))


def _span(connection: Connection, start: int) -> list[Row]:
    select = "SELECT * FROM band_sizes WHERE start >= ? AND start < ? ORDER BY name, start"
    return list(checked(connection.execute(select, (start, start + SPAN_S))))


def _drop_before(connection: Connection, start: int) -> None:
    connection.execute("DELETE FROM band_sizes WHERE start < ?", (start,))
