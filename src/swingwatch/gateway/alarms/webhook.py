"""Posts each alarm event at least once, and usually exactly once.

The gateway that logged an event sends it and then logs that it did. Another takes over if that
note does not appear. Each alarm's events wait in a line of their own, so none holds up another
alarm's. An event is given up only if the receiver refuses it both before and after it takes a later
change of the same alarm, which shows that the receiver is up and that the event is at fault."""

import asyncio
import logging
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal

import aiohttp
import msgspec

from swingwatch.gateway.alarms.alarm import AlarmEvent
from swingwatch.gateway.alarms.book import Book, Delivered
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.ledger.client import Unavailable

log = logging.getLogger(__name__)

TICK_S = 0.1
REQUEST_TIMEOUT_S = 3.0
TAKE_OVER_AFTER_S = 8.0
RETRY_S = (0.5, 15.0)
REFUSALS_TO_PASS = 3
ROUND_S = 0.5  # a backlog is sent in rounds, so that a new alarm need not wait for all of it
DOWN_STATUSES = frozenset({408, 429, 502, 503, 504})

Outcome = Literal["taken", "refused", "down"]


@dataclass
class Delivery:
    event: AlarmEvent
    due_s: float
    failures: int = 0
    refusals: int = 0
    is_done: bool = False


class Webhook:
    def __init__(
        self,
        url: str,
        token: str | None,
        alarm_log: AlarmLog,
        unlogged: Sequence[AlarmEvent],
        gateway: str,
    ) -> None:
        self._url, self._log, self._unlogged, self._gateway = url, alarm_log, unlogged, gateway
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._deliveries: dict[str, Delivery] = {}  # in the log's order

    @property
    def is_failing(self) -> bool:
        return any(each.failures and not each.is_done for each in self._deliveries.values())

    async def run(self) -> None:
        timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
        async with aiohttp.ClientSession(timeout=timeout) as session, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_sending(session))
            tasks.create_task(self._keep_noting())

    async def _keep_sending(self, session: aiohttp.ClientSession) -> None:
        while True:
            lines, until_s = self._due_lines(), time.monotonic() + ROUND_S
            outcome = None
            for line in lines:
                outcome = await self._send(session, line)
                if outcome != "taken" or time.monotonic() > until_s:
                    break
            if outcome != "taken":
                await asyncio.sleep(TICK_S)

    def _due_lines(self) -> list[list[Delivery]]:
        """Each alarm's events in their order. Lines that have failed least come first."""
        waiting = {key: (owed.event, owed.gateway) for key, owed in self._log.book.owed.items()}
        waiting |= {event.id: (event, self._gateway) for event in self._unlogged}
        now_s, known = time.monotonic(), self._deliveries
        self._deliveries = {
            key: known.get(key)
            or Delivery(event, now_s + TAKE_OVER_AFTER_S * (by != self._gateway))
            for key, (event, by) in waiting.items()
        }
        lines: dict[str, list[Delivery]] = {}
        for each in self._deliveries.values():
            if not each.is_done:
                lines.setdefault(each.event.alarm.id, []).append(each)
        due = (line for line in lines.values() if line[0].due_s <= now_s)
        return sorted(due, key=lambda line: (line[0].failures, not line[-1].event.alarm.confirmed))

    async def _send(self, session: aiohttp.ClientSession, line: list[Delivery]) -> Outcome:
        """Tries the first of the line, and then the next if the first is refused again and again.
        Otherwise an event that the receiver cannot read would hold its alarm's others for ever."""
        passed: list[Delivery] = []
        for each in line:
            outcome = await self._try(session, each)
            if outcome != "refused" or each.refusals < REFUSALS_TO_PASS:
                break
            passed.append(each)
        for each in passed if outcome == "taken" else ():
            if await self._try(session, each) == "refused":
                log.error("gave up %s, as the webhook took a later change instead", each.event.id)
                each.is_done = True
        return outcome

    async def _try(self, session: aiohttp.ClientSession, delivery: Delivery) -> Outcome:
        outcome, trouble = await self._post(session, delivery.event)
        delivery.is_done = outcome == "taken"
        if not delivery.is_done:
            log.warning("the webhook did not take %s: %s", delivery.event.id, trouble)
            pause_s = min(RETRY_S[0] * 2 ** min(delivery.failures, 16), RETRY_S[1])
            delivery.due_s = time.monotonic() + pause_s
            delivery.failures += 1
            delivery.refusals += outcome == "refused"
        return outcome

    async def _post(self, session: aiohttp.ClientSession, event: AlarmEvent) -> tuple[Outcome, str]:
        try:
            async with session.post(
                self._url,
                data=msgspec.json.encode(event),
                headers=self._headers | {"Idempotency-Key": event.id},
                allow_redirects=False,
            ) as response:
                status = response.status
        except (aiohttp.ClientError, OSError, ValueError) as error:
            # Some servers hang up when their handler fails. An error's text may hold a secret URL.
            is_absent = isinstance(error, aiohttp.ClientConnectorError | TimeoutError)
            return "down" if is_absent else "refused", type(error).__name__
        if 200 <= status < 300:
            return "taken", ""
        return "down" if status in DOWN_STATUSES else "refused", f"HTTP {status}"

    async def _keep_noting(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            with suppress(Unavailable):
                await self._log.commit(self._next_note)

    def _next_note(self, book: Book) -> Delivered | None:
        done = {key for key, each in self._deliveries.items() if each.is_done}
        return next((Delivered(key) for key in book.owed if key in done), None)
