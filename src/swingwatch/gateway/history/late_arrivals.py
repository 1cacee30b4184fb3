"""Which estimates reached this gateway late, and how old they were. A restart forgets none."""

import asyncio
import logging
from contextlib import suppress
from sqlite3 import Connection

from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.history.database import Database, DiskTrouble, keep_newest
from swingwatch.gateway.history.rows import checked, insert
from swingwatch.gateway.overdue import OVERDUE_AFTER_S

log = logging.getLogger(__name__)

KEPT_WINDOWS = 10_000
STORE_EVERY_S = 2.0


class LateArrivals:
    def __init__(self, clock: ClusterClock, database: Database) -> None:
        self._clock, self._database = clock, database
        # By their windows' ends. They are on the monotonic clock, so that a correction of the
        # cluster's time corrects them too.
        self._arrivals_s: dict[int, float] = {}
        self._earlier_ages_s: dict[int, float] = {}  # from before this gateway started
        self._grew, self.loaded = asyncio.Event(), asyncio.Event()

    def add(self, end: int) -> None:
        self._arrivals_s[end] = self._clock.now_s() - self._clock.offset_s()
        if len(self._arrivals_s) > KEPT_WINDOWS:
            del self._arrivals_s[next(iter(self._arrivals_s))]
        self._grew.set()

    def age_s(self, end: int) -> float | None:
        if end not in self._arrivals_s:
            return self._earlier_ages_s.get(end)
        return _age_if_late_s(self._arrivals_s[end] + self._clock.offset_s(), end)

    async def run(self) -> None:
        stored: set[int] = set()
        while True:
            self._grew.clear()
            offset_s = self._clock.offset_s()
            ages_s = {e: _age_if_late_s(at_s + offset_s, e) for e, at_s in self._arrivals_s.items()}
            changed = {e: age_s for e, age_s in ages_s.items() if bool(age_s) != (e in stored)}
            try:
                if not self.loaded.is_set():
                    self._earlier_ages_s = await self._database.run(_stored_ages)
                    self.loaded.set()
                if changed:
                    await self._database.run(_store, changed)
                stored = {end for end, age_s in ages_s.items() if age_s}
            except DiskTrouble as error:
                log.warning("the ages of late estimates are not being kept: %s", error)
            with suppress(TimeoutError):
                async with asyncio.timeout(STORE_EVERY_S):
                    await self._grew.wait()


def _age_if_late_s(arrival_s: float, end: int) -> float | None:
    return age_s if (age_s := round(arrival_s - end, 3)) >= OVERDUE_AFTER_S else None


def _stored_ages(connection: Connection) -> dict[int, float]:
    rows = checked(connection.execute("SELECT * FROM late_arrivals"))
    return {end: age_s for end, age_s in rows if age_s is not None}


def _store(connection: Connection, ages_s: dict[int, float | None]) -> None:
    insert(connection, "late_arrivals", ages_s.items(), "REPLACE")
    keep_newest(connection, "late_arrivals", KEPT_WINDOWS)
