"""Posts each alarm event at least once, and usually exactly once.

The gateway that logged an event sends it and then logs that it did. Another takes over if that
note does not appear."""

import asyncio
import logging
import time
from collections.abc import Sequence
from contextlib import suppress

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


class Webhook:
    def __init__(
        self,
        url: str,
        token: str | None,
        alarm_log: AlarmLog,
        unlogged: Sequence[AlarmEvent],
        gateway: str,
    ) -> None:
        self.is_failing = False
        self._url, self._log, self._unlogged, self._gateway = url, alarm_log, unlogged, gateway
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._first_seen_s: dict[str, float] = {}
        self._sent: set[str] = set()

    async def run(self) -> None:
        timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
        async with aiohttp.ClientSession(timeout=timeout) as session, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_sending(session))
            tasks.create_task(self._keep_noting())

    async def _keep_sending(self, session: aiohttp.ClientSession) -> None:
        pause_s = RETRY_S[0]
        while True:
            event = self._next_due()
            if event is None:
                self.is_failing = False
                await asyncio.sleep(TICK_S)
            elif await self._post(session, event):
                self._sent.add(event.id)
                self.is_failing = False
                pause_s = RETRY_S[0]
            else:
                self.is_failing = True
                await asyncio.sleep(pause_s)
                pause_s = min(2 * pause_s, RETRY_S[1])

    def _next_due(self) -> AlarmEvent | None:
        """In the log's order, so that `cleared` does not overtake `raised`."""
        waiting = {key: (owed.event, owed.gateway) for key, owed in self._log.book.owed.items()}
        waiting |= {event.id: (event, self._gateway) for event in self._unlogged}
        now_s = time.monotonic()
        self._first_seen_s = {key: self._first_seen_s.get(key, now_s) for key in waiting}
        self._sent &= waiting.keys()
        for key, (event, gateway) in waiting.items():
            if key not in self._sent:
                abandoned = now_s - self._first_seen_s[key] > TAKE_OVER_AFTER_S
                return event if gateway == self._gateway or abandoned else None
        return None

    async def _post(self, session: aiohttp.ClientSession, event: AlarmEvent) -> bool:
        try:
            async with session.post(
                self._url,
                data=msgspec.json.encode(event),
                headers=self._headers | {"Idempotency-Key": event.id},
                allow_redirects=False,
            ) as response:
                if 200 <= response.status < 300:
                    return True
                trouble = f"HTTP {response.status}"
        except (aiohttp.ClientError, OSError, ValueError) as error:
            trouble = type(error).__name__  # its text may hold the URL, and the URL a secret
        log.warning("the webhook did not take %s, which will be sent again: %s", event.id, trouble)
        return False

    async def _keep_noting(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            if self._next_note(self._log.book):
                with suppress(Unavailable):
                    await self._log.commit(self._next_note)

    def _next_note(self, book: Book) -> Delivered | None:
        return next((Delivered(key) for key in book.owed if key in self._sent), None)
