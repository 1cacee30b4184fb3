"""Keeps what the looks find: flows for ever, beside the modes, and availability for a month."""

import asyncio
import logging
import zlib
from sqlite3 import Connection

import msgspec
import numpy as np

from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.aside import Busy, detached, done_aside
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.history.database import Database, DiskTrouble
from swingwatch.gateway.history.digest import (
    KEPT_S,
    PERIOD_S,
    READING,
    REVISED_WITHIN_S,
    Digest,
    Readings,
    start_of,
)
from swingwatch.gateway.history.looks import LOOK_S, Findings, Looks, Pmu, look_times
from swingwatch.gateway.history.rows import checked, insert

log = logging.getLogger(__name__)

STORED_WITHIN_S = 10
PERIODS_AT_ONCE, LONGEST_S = 6, 300.0


class Survey:
    def __init__(
        self, context: NodeContext, feed: Feed, digest: Digest, database: Database
    ) -> None:
        self._context, self._feed, self._digest, self._database = context, feed, digest, database
        self._turn, self._drafts = asyncio.Lock(), dict[int, list[int]]()
        self.unread: dict[str, str] = {}  # as in Findings

    async def run(self) -> None:
        while True:
            await asyncio.sleep(PERIOD_S)
            while await self.catch_up():
                pass

    async def catch_up(self) -> bool:
        """Surveys the newest few periods that are due, and returns whether there are more."""
        try:
            async with self._turn:
                settled_s = start_of(int(self._feed.clock.now_s()) - REVISED_WITHIN_S)
                due = list((await self._due(settled_s)).items())
                if due:
                    await self._survey(dict(due[-PERIODS_AT_ONCE:]), settled_s)
                return len(due) > PERIODS_AT_ONCE
        except (UserError, Busy) as error:
            log.warning("the flows and the PMUs' availability must wait: %s", error)
            return False

    async def _due(self, settled_s: int) -> dict[int, list[int]]:
        """A period that has not settled is only a draft, and is done again when it has grown."""
        if not self._feed.sequence or self._feed.doubt():
            return {}
        (_, first), now_s = await anext(self._feed.records(0)), int(self._feed.clock.now_s())
        kept_s = min(self._context.config.archive.retention_s * 9 // 10, KEPT_S - 2 * PERIOD_S)
        from_s, to_s = max(first.window.end, now_s - kept_s), now_s - STORED_WITHIN_S - LOOK_S
        done, lacking, due = await self._database.run(_settled), await self._digest.lacking(), {}
        for start in range(start_of(from_s), to_s, PERIOD_S):
            times_s = [
                at_s for at_s in look_times(start, start + PERIOD_S) if from_s <= at_s < to_s
            ]
            is_done = start in done or (start >= settled_s and self._drafts.get(start) == times_s)
            if times_s and not is_done and not any(a <= start < b for a, b in lacking):
                due[start] = times_s
        return due

    async def _survey(self, times_s: dict[int, list[int]], settled_s: int) -> None:
        pmus = await self._database.run(_pmus)
        answer = await done_aside(Looks(detached(self._context), times_s, [*pmus]), LONGEST_S)
        found, readings = (
            msgspec.msgpack.decode(answer, type=Findings),
            await self._digest.readings(),
        )
        await self._database.run(_store, found, len(pmus), readings, settled_s)
        if max(times_s) >= max(self._drafts, default=0):
            self._drafts, self.unread = times_s, found.unread

    async def flows(self, path: str, from_s: int) -> tuple[Readings, dict[int, float]]:
        """The modes in the periods in which that path's flow is known, and those flows."""
        return await self._database.run(_flows, path, from_s)

    async def availability(self, to_s: int) -> tuple[list[Pmu], dict[int, bytes]]:
        """The PMUs, and their compressed shares in each period before that time."""
        return await self._database.run(lambda own: (_pmus(own), _shares(own, to_s)))


def _settled(connection: Connection) -> set[int]:
    return {start for (start,) in connection.execute("SELECT start FROM shares WHERE settled")}


def _pmus(connection: Connection) -> list[Pmu]:
    """As far as none is lost, since a share is found by its PMU's place."""
    pmus: list[Pmu] = []
    for first, body in checked(connection.execute("SELECT * FROM pmus ORDER BY first")):
        pmus += msgspec.msgpack.decode(body, type=list[Pmu]) if first == len(pmus) else []
    return pmus


def _shares(connection: Connection, to_s: int) -> dict[int, bytes]:
    rows = checked(connection.execute("SELECT * FROM shares WHERE start < ?", (to_s,)))
    return {start: body for start, _, body in rows}


def _flows(connection: Connection, path: str, from_s: int) -> tuple[Readings, dict[int, float]]:
    readings, flows_mw = [], {}
    for start, own, body in checked(
        connection.execute("SELECT * FROM flows WHERE start >= ?", (from_s,))
    ):
        if (mw := msgspec.msgpack.decode(body).get(path)) is not None:
            readings.append(own)
            flows_mw[start] = mw
    return np.frombuffer(b"".join(readings), READING), flows_mw


def _store(
    connection: Connection, found: Findings, known: int, modes: Readings, settled_s: int
) -> None:
    if len(_pmus(connection)) != known:
        raise DiskTrouble("this gateway's list of PMUs has just been set aside")
    if found.new_pmus:
        connection.execute("DELETE FROM pmus WHERE first >= ?", (known,))
        insert(connection, "pmus", [(known, msgspec.msgpack.encode(found.new_pmus))])
    for start, flows_mw, shares in found.periods:
        insert(
            connection,
            "shares",
            [(start, int(start < settled_s), zlib.compress(shares))],
            "REPLACE",
        )
        if flows_mw:
            row = start, modes[modes["start"] == start].tobytes(), msgspec.msgpack.encode(flows_mw)
            insert(connection, "flows", [row], "REPLACE")
    connection.execute("DELETE FROM shares WHERE start < ?", (settled_s - KEPT_S,))
