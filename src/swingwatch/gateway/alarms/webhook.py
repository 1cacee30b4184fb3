"""Posts each alarm event at least once, and usually exactly once.

The gateway that logged an event sends it and then logs that it did. Another takes over if that
note does not appear. An event that the receiver refuses holds up no other alarm's, and its own
alarm's only for a few tries."""

import asyncio
import logging
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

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


@dataclass
class Delivery:
    event: AlarmEvent
    due_s: float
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
        self._is_answering = True
        self._url, self._log, self._unlogged, self._gateway = url, alarm_log, unlogged, gateway
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._deliveries: dict[str, Delivery] = {}  # in the log's order

    @property
    def is_failing(self) -> bool:
        waiting = [each for each in self._deliveries.values() if not each.is_done]
        return any(each.refusals or not self._is_answering for each in waiting)

    async def run(self) -> None:
        timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
        async with aiohttp.ClientSession(timeout=timeout) as session, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_sending(session))
            tasks.create_task(self._keep_noting())

    async def _keep_sending(self, session: aiohttp.ClientSession) -> None:
        pause_s = RETRY_S[0]
        while True:
            if (due := self._next_due()) is None:
                await asyncio.sleep(TICK_S)
                continue
            status = await self._post(session, due.event)
            self._is_answering = status is not None
            if status is None:
                await asyncio.sleep(pause_s)
            elif 200 <= status < 300:
                self._note_taken(due)
            else:
                due.due_s = time.monotonic() + min(
                    RETRY_S[0] * 2 ** min(due.refusals, 16), RETRY_S[1]
                )
                due.refusals += 1
            pause_s = min(2 * pause_s, RETRY_S[1]) if status is None else RETRY_S[0]

    def _next_due(self) -> Delivery | None:
        waiting = {key: (owed.event, owed.gateway) for key, owed in self._log.book.owed.items()}
        waiting |= {event.id: (event, self._gateway) for event in self._unlogged}
        now_s, known = time.monotonic(), self._deliveries
        self._deliveries = {
            key: known.get(key)
            or Delivery(event, now_s + TAKE_OVER_AFTER_S * (by != self._gateway))
            for key, (event, by) in waiting.items()
        }
        held_up = set()  # alarms, so that `cleared` does not overtake `raised`
        for each in self._deliveries.values():
            if not each.is_done and each.event.alarm.id not in held_up:
                if each.due_s <= now_s:
                    return each
                if each.refusals < REFUSALS_TO_PASS:
                    held_up.add(each.event.alarm.id)
        return None

    def _note_taken(self, taken: Delivery) -> None:
        """It holds the whole alarm, so an earlier change of that alarm must not follow it."""
        for each in self._deliveries.values():
            if each is taken:
                break
            if each.event.alarm.id == taken.event.alarm.id and not each.is_done:
                log.error("gave up %s, as the webhook took a later change instead", each.event.id)
                each.is_done = True
        taken.is_done = True

    async def _post(self, session: aiohttp.ClientSession, event: AlarmEvent) -> int | None:
        """The answer's status, if there was one."""
        status: int | None
        try:
            async with session.post(
                self._url,
                data=msgspec.json.encode(event),
                headers=self._headers | {"Idempotency-Key": event.id},
                allow_redirects=False,
            ) as response:
                status, trouble = response.status, f"HTTP {response.status}"
        except (aiohttp.ClientError, OSError, ValueError) as error:
            status, trouble = None, type(error).__name__  # its text may hold a secret URL
        if status is None or not 200 <= status < 300:
            log.warning("the webhook did not take %s, to be sent again: %s", event.id, trouble)
        return status

    async def _keep_noting(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            with suppress(Unavailable):
                await self._log.commit(self._next_note)

    def _next_note(self, book: Book) -> Delivered | None:
        done = {key for key, each in self._deliveries.items() if each.is_done}
        return next((Delivered(key) for key in book.owed if key in done), None)
