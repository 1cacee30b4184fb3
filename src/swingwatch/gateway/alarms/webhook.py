"""Posts each change of an alarm at least once, and in that alarm's order.

A change that the receiver did not take is also carried by its alarm's newest, under `earlier`. So
one that it cannot read holds up no later one, and none is lost or overtaken. The gateway that
logged a change sends it, and then logs that it did. Another takes over if that note does not come.
"""

import asyncio
import logging
import math
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

import aiohttp
import msgspec

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.book import Book, Delivered
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.ledger.client import Unavailable

log = logging.getLogger(__name__)

TICK_S = 0.1
REQUEST_TIMEOUT_S = 3.0
TAKE_OVER_AFTER_S = 8.0
RETRY_S = (0.5, 15.0)
ROUND_S = 0.5  # a backlog is sent in rounds, so that a new alarm need not wait for all of it
MOST_IN_A_POST = 50  # changes
TRIES_IN_ORDER = 3  # of a change alone, before a later one may carry it
LAST_TRIES = 3  # of a change that another has carried, for a receiver that does not read `earlier`


@dataclass
class Delivery:
    event: AlarmEvent
    due_s: float
    failures: int = 0
    is_done: bool = False
    tries_left: float = math.inf
    carrier: "Delivery | None" = None
    suffix: str = ""  # of its id, once it has to be the last word again


class Webhook:
    def __init__(
        self,
        url: str,
        token: str | None,
        alarm_log: AlarmLog,
        unlogged: Sequence[AlarmEvent],
        gateway: str,
        unrecorded: Sequence[AlarmEvent] = (),
    ) -> None:
        self._unrecorded = unrecorded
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
            is_taken, until_s = False, time.monotonic() + ROUND_S
            for post in self._due_posts():
                is_taken = await self._send(session, post)
                if not is_taken or time.monotonic() > until_s:
                    break
            if not is_taken:
                await asyncio.sleep(TICK_S)

    def _due_posts(self) -> list[list[Delivery]]:
        """One for each alarm. Those that have failed least come first."""
        waiting = {key: (owed.event, owed.gateway) for key, owed in self._log.book.owed.items()}
        waiting |= {each.id: (each, self._gateway) for each in (*self._unlogged, *self._unrecorded)}
        now_s, known = time.monotonic(), self._deliveries
        self._deliveries = {
            key: known.get(key)
            or Delivery(event, now_s + TAKE_OVER_AFTER_S * (by != self._gateway))
            for key, (event, by) in waiting.items()
        }
        lines: dict[str, list[Delivery]] = {}
        for each in (each for each in self._deliveries.values() if not each.is_done):
            lines.setdefault(each.event.alarm.id, []).append(each)
        posts = (_next_post(line[:MOST_IN_A_POST]) for line in lines.values())
        due = (post for post in posts if len(post) > 1 or post[0].due_s <= now_s)
        return sorted(due, key=lambda post: (post[-1].failures, not post[-1].event.alarm.confirmed))

    async def _send(self, session: aiohttp.ClientSession, post: list[Delivery]) -> bool:
        *earlier, newest = (
            msgspec.to_builtins(each.event) | {"id": each.event.id + each.suffix} for each in post
        )
        try:
            async with session.post(
                self._url,
                data=msgspec.json.encode(newest | {"earlier": earlier}),
                headers=self._headers | {"Idempotency-Key": newest["id"]},
                allow_redirects=False,
            ) as response:
                trouble = "" if 200 <= response.status < 300 else f"HTTP {response.status}"
        except (aiohttp.ClientError, OSError, ValueError) as error:
            trouble = type(error).__name__  # its text may hold a secret URL
        if trouble:
            log.warning("the webhook did not take %s: %s", newest["id"], trouble)
        (_note_failed if trouble else _note_taken)(post)
        return not trouble

    async def _keep_noting(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            with suppress(Unavailable):
                await self._log.commit(self._next_note)

    def _next_note(self, book: Book) -> Delivered | None:
        done = {key for key, each in self._deliveries.items() if each.is_done}
        carried = (each.carrier for each in self._deliveries.values() if not each.is_done)
        done -= {carrier.event.id for carrier in carried if carrier}
        return next((Delivered(key) for key in book.owed if key in done), None)


def _next_post(line: list[Delivery]) -> list[Delivery]:
    """An alarm's oldest change. If that is stuck, all that wait follow each try, or any news."""
    oldest, has_news = line[0], not (line[-1].failures or line[-1].carrier or line[-1].suffix)
    is_turn_of_all = oldest.failures % 2 and not oldest.carrier
    is_stuck = oldest.failures >= TRIES_IN_ORDER or (oldest.failures and oldest.carrier)
    return line if is_stuck and (is_turn_of_all or has_news) else [oldest]


def _note_failed(post: list[Delivery]) -> None:
    wait_s = min(RETRY_S[0] * 2 ** min(post[-1].failures, 16), RETRY_S[1])
    post[-1].tries_left -= 1
    for each in post:
        each.failures += 1
        each.is_done, each.due_s = not each.tries_left, time.monotonic() + wait_s


def _note_taken(post: list[Delivery]) -> None:
    *earlier, newest = post
    newest.is_done = True
    for each in earlier:
        each.carrier, each.tries_left, each.failures, each.due_s = newest, LAST_TRIES, 0, 0
    if (carrier := newest.carrier) and carrier.is_done:
        carrier.is_done, carrier.suffix, carrier.failures, carrier.due_s = False, ".again", 0, 0
