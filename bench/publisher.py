"""Appends made-up records of a real one's size to a real ledger."""

import asyncio
import time

from msgspec.structs import replace

from bench.ledger_rig import STATE, make_record
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.ledger.client import Head, Ledger
from swingwatch.protocol.timing import latest_end
from swingwatch.record import Record, Window

BATCH = 128
MODES = 4
APPEND_AFTER_S = 0.1


class Publisher:
    """Stands in for the coordinator."""

    def __init__(self, ledger: Ledger, head: Head, areas: int, records: int) -> None:
        self.first_end = latest_end(time.time()) - STEP_S * records
        self.appended_s: dict[int, float] = {}
        self._ledger, self._head, self._areas = ledger, head, areas

    def _record(self, number: int) -> Record:
        end, made = self.first_end + STEP_S * number, make_record(number, self._areas, MODES)
        modes = [
            replace(mode, frequency_hz=0.2 * (k + 1), damping_pct=9, damping_interval_pct=(8, 10))
            for k, mode in enumerate(made.modes)
        ]
        # With no coordinator to hear, a gateway confirms its time by `decided_at`.
        window = Window(end - WINDOW_S, end)
        return replace(made, window=window, modes=modes, decided_at=end + APPEND_AFTER_S)

    def _records_by(self, time_s: float | None) -> int:
        return 0 if time_s is None else (latest_end(time_s) - self.first_end) // STEP_S + 1

    async def catch_up(self, now_s: float | None = None) -> None:
        while due := range(
            *map(self._records_by, (self._head.last_window_end, now_s or time.time()))
        ):
            records = [self._record(number) for number in due[:BATCH]]
            self.appended_s[self._head.sequence + len(records)] = time.time()
            self._head = await self._ledger.append(self._head, records, STATE, timeout_s=30)

    async def keep_up(self) -> None:
        while True:
            await asyncio.sleep(STEP_S - (time.time() - APPEND_AFTER_S) % STEP_S)
            await self.catch_up()
