"""Has each period looked at, and keeps its flows for ever, beside its modes."""

import asyncio
import math
from contextlib import suppress
from functools import partial
from sqlite3 import Connection

import msgspec
import numpy as np

from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.gateway.aside import done_aside
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.history.database import Database
from swingwatch.gateway.history.digest import (
    KEPT_S,
    PERIOD_S,
    READING,
    REVISED_WITHIN_S,
    Digest,
    Readings,
    start_of,
)
from swingwatch.gateway.history.looks import (
    LOOK_EVERY_S,
    LOOK_S,
    LOOKS,
    Flows,
    look_at,
    look_times,
    while_running,
)
from swingwatch.gateway.history.rows import Row, checked, insert, is_sound
from swingwatch.ledger.chain import RecordsLost
from swingwatch.ledger.client import Unavailable

STORED_WITHIN_S = 10
FIRST_RECORD_S = 3.0
PERIODS_AT_ONCE, LONGEST_S = 6, 600.0
AREA_PERIODS_AT_ONCE = 500  # so a large grid saves each period as soon as it is done
UNCOUNTED_LOOKS = PERIOD_S // LOOK_EVERY_S  # so a mean of 0.8.0 yields only to a whole one
FROM_A_BACKUP = None  # as a row's `settled`. It is surveyed again, and loses no path by that


class Survey:
    def __init__(
        self, context: NodeContext, feed: Feed, digest: Digest, database: Database
    ) -> None:
        self._context, self._feed, self._digest, self._database = context, feed, digest, database
        self._turn, self._drafts = asyncio.Lock(), dict[int, list[int]]()
        self._outdated = set[int]()  # the periods that have had samples since their survey
        self._first_end: int | None = None
        self.unread: dict[str, str] = {}  # as in Flows

    async def run(self) -> None:
        """Reads each period once, when it has settled. Only a request has a draft made."""
        while True:
            await asyncio.sleep(PERIOD_S)
            with suppress(Unavailable):  # the next pass makes up for it
                while await self.catch_up(self._settled_s()):
                    pass

    async def catch_up(self, before_s: float = math.inf) -> bool:
        """Surveys the newest few periods that are due and start before that time, and returns
        whether there are more. If none is due, it does not wait for a pass over later ones."""
        if before_s < self._settled_s() and not await self._due(self._settled_s(), before_s):
            return False
        async with self._turn:
            due = list((await self._due(settled_s := self._settled_s(), before_s)).items())
            known, areas = self._outdated, len(self._context.config.area_ids())
            count = max(1, min(PERIODS_AT_ONCE, AREA_PERIODS_AT_ONCE // max(1, areas)))
            if due:
                await self._survey(dict(due[-count:]), settled_s)
            return len(due) > count or bool(self._outdated - known)

    async def lacking(self) -> list[tuple[int, int]]:
        """The spans that it has yet to read or to survey."""
        unread, due = await self._digest.lacking(), await self._due(self._settled_s())
        return sorted(unread + [(at, at + PERIOD_S) for at in due.keys() - self._drafts.keys()])

    def _settled_s(self) -> int:
        return start_of(int(self._feed.clock.now_s()) - REVISED_WITHIN_S)

    async def _due(self, settled_s: int, before_s: float = math.inf) -> dict[int, list[int]]:
        """A period that has not settled is only a draft, and is done again when it has grown."""
        if not self._feed.sequence or self._feed.doubt():
            return {}
        first_end, now_s = await self._read_first_end(), int(self._feed.clock.now_s())
        kept_s = min(self._context.config.archive.retention_s * 9 // 10, KEPT_S - 2 * PERIOD_S)
        from_s, to_s = max(first_end, now_s - kept_s), now_s - STORED_WITHIN_S - LOOK_S
        done = await self._database.run(_settled, from_s - PERIOD_S)
        done -= {start for start in self._outdated if start >= now_s - kept_s}
        lacking, due = await self._digest.lacking(), {}
        for start in range(start_of(from_s), to_s, PERIOD_S):
            times_s = [at_s for at_s in look_times(start) if from_s <= at_s < to_s]
            is_done = start in done or (start >= settled_s and self._drafts.get(start) == times_s)
            is_unread = any(a < start + PERIOD_S and start < b for a, b in lacking)
            if times_s and start < before_s and not is_done and not is_unread:
                due[start] = times_s
        return due

    async def _read_first_end(self) -> int:
        """Of the ledger's first record. Raises Unavailable, as a request may be waiting."""
        if self._first_end is None:
            try:
                async with asyncio.timeout(FIRST_RECORD_S):
                    self._first_end = (await anext(self._feed.records(0)))[1].window.end
            except TimeoutError:
                raise Unavailable("the ledger did not answer in time") from None
        return self._first_end

    async def _survey(self, times_s: dict[int, list[int]], settled_s: int) -> None:
        running_s = {start: await self._while_running(own) for start, own in times_s.items()}
        answer = await done_aside(partial(look_at, self._context, running_s), LONGEST_S)
        found, outdated = msgspec.msgpack.decode(answer, type=tuple[dict[int, Flows], set[int]])
        readings, rows = await self._digest.readings(), list[Row]()
        for start, flows in found.items():
            modes = readings[readings["start"] == start].tobytes()
            rows.append((start, int(start < settled_s), modes, msgspec.msgpack.encode(flows.mw)))
        await self._database.run(_replace, rows)
        self._outdated = outdated
        self._drafts = dict(sorted((self._drafts | times_s).items())[-PERIODS_AT_ONCE:])
        if max(times_s) == max(self._drafts):
            self.unread = flows.unread

    async def _while_running(self, times_s: list[int]) -> list[int]:
        running_s: list[int] = []
        for at_s in times_s:  # the other windows of a period would be 20 MB at 1,000 areas
            with suppress(RecordsLost):
                async for page in self._feed.standing("window", at_s, at_s + STEP_S - 1):
                    running_s += while_running([at_s], page)
        return running_s

    async def readings(self, from_s: int, to_s: int) -> Readings:
        """The modes of the periods that start in that span, which may be older than the digest."""
        return await self._database.run(_readings, from_s, to_s)

    async def flows(self, path: str, from_s: int) -> tuple[Readings, dict[int, float]]:
        """The modes in the periods in which that path's flow is known, and those flows."""
        return await self._database.run(_flows, path, from_s)


def joined_flows(row: Row, other: Row | None) -> Row:
    """With each path that the other has from more looks, since their samples may be gone."""
    if other is None:
        return row
    mw, more = (msgspec.msgpack.decode(each[3]) for each in (row, other))
    for path in (name for name in more if not name.startswith(LOOKS)):
        own, others = (each.get(LOOKS + path, UNCOUNTED_LOOKS) for each in (mw, more))
        if path not in mw or own < others:
            mw.pop(LOOKS + path, None)
            mw |= {name: more[name] for name in (path, LOOKS + path) if name in more}
    return row[0], row[1] or other[1], row[2] or other[2], msgspec.msgpack.encode(mw)


def fill_in(connection: Connection, rows: list[Row]) -> None:
    """Adds only what this gateway has not worked out itself from as many looks."""
    joined = [joined_flows(_row(connection, row[0]) or row, row) for row in rows]
    insert(connection, "flows", joined, "REPLACE")


def _replace(connection: Connection, rows: list[Row]) -> None:
    """Nothing is kept of its own drafts, as a path may have failed for most of the period."""
    for row in rows:
        old = _row(connection, row[0])
        kept = old if old and old[1] in (True, FROM_A_BACKUP) else None
        insert(connection, "flows", [joined_flows(row, kept)], "REPLACE")


def _row(connection: Connection, start: int) -> Row | None:
    rows = connection.execute("SELECT * FROM flows WHERE start = ?", (start,)).fetchall()
    return next(checked(filter(is_sound, rows)), None)


def _settled(connection: Connection, from_s: int) -> set[int]:
    rows = connection.execute("SELECT start FROM flows WHERE start >= ? AND settled", (from_s,))
    return {start for (start,) in rows}


def _readings(connection: Connection, from_s: int, to_s: int) -> Readings:
    rows = connection.execute("SELECT * FROM flows WHERE start >= ? AND start < ?", (from_s, to_s))
    return np.frombuffer(b"".join(modes for _, _, modes, _ in checked(rows)), READING)


def _flows(connection: Connection, path: str, from_s: int) -> tuple[Readings, dict[int, float]]:
    readings, flows_mw = [], {}
    rows = connection.execute("SELECT * FROM flows WHERE start >= ?", (from_s,))
    for start, _, modes, by_path in checked(rows):
        if (mw := msgspec.msgpack.decode(by_path).get(path)) is not None:
            readings.append(modes)
            flows_mw[start] = mw
    return np.frombuffer(b"".join(readings), READING), flows_mw
