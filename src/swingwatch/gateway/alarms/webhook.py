"""Posts each change of an alarm at least once, and in that alarm's order.

A post is one change of the log, and its id always names the same bytes. A change that the receiver
cannot read is carried by its alarm's next, under `earlier`, in a post with an id of its own. So it
holds up no later one, and none is lost or overtaken. The gateway that logged a change sends it,
and then logs that it did. Another takes over if that note does not come.
"""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

import aiohttp
import msgspec

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.book import Book, Delivered
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.alarms.outbox import Outbox
from swingwatch.ledger.client import Unavailable

log = logging.getLogger(__name__)

TICK_S = 0.1
REQUEST_TIMEOUT_S = 3.0
TAKE_OVER_AFTER_S = 8.0
RETRY_S = (0.5, 15.0)
ROUND_S = 0.5  # a backlog is sent in rounds, so that a new alarm need not wait for all of it
MOST_IN_A_POST = 50  # changes
TAKEN, UNREADABLE = range(200, 300), (400, 422)  # statuses
REFUSALS_TO_CARRY = 3
LONGEST_DOUBT_S = 300.0  # whether the receiver is down, or fails on repeats. Escalations wait


@dataclass
class Delivery:
    event: AlarmEvent
    due_s: float
    since_s: float
    failures: int = 0
    refusals: int = 0  # failures while the receiver was up
    taken_before: int | None = None  # the count of all posts that were taken, at its last failure
    is_done: bool = False


class Webhook:
    def __init__(
        self,
        url: str,
        token: str | None,
        alarm_log: AlarmLog,
        outboxes: Sequence[Outbox],
        gateway: str,
    ) -> None:
        self._url, self._log, self._outboxes, self._gateway = url, alarm_log, outboxes, gateway
        self._taken = 0  # posts
        self._carried = deque[list[AlarmEvent]](maxlen=100)  # these are repeated only whole
        self.token = token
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
            for line in self._due_lines():
                is_taken = await self._send(session, line)
                if not is_taken or time.monotonic() > until_s:
                    break
            if not is_taken:
                await asyncio.sleep(TICK_S)

    def _due_lines(self) -> list[list[Delivery]]:
        """Each alarm's changes in their order. Lines that have failed least come first."""
        waiting = {key: (owed.event, owed.gateway) for key, owed in self._log.book.owed.items()}
        for box in self._outboxes:
            waiting |= {e.id: (e, box.taken_from.get(e.id, self._gateway)) for e in box.events}
        now_s, known = time.monotonic(), self._deliveries
        self._deliveries = {
            key: known.get(key)
            or Delivery(event, now_s + TAKE_OVER_AFTER_S * (by != self._gateway), now_s)
            for key, (event, by) in waiting.items()
        }
        for box in self._outboxes:
            for key in (event.id for event in box.events):
                if self._deliveries[key].is_done or key in box.posted:
                    self._deliveries[key].is_done = True
                    box.posted.add(key)
        lines: dict[str, list[Delivery]] = {}
        for key, each in self._deliveries.items():
            if not each.is_done:
                (line := lines.setdefault(each.event.alarm.id, [])).append(each)
                if key not in known and line[0].failures:  # news waits out no long interval
                    line[0].due_s = min(line[0].due_s, each.due_s)
        due = (line for line in lines.values() if line[0].due_s <= now_s)
        return sorted(due, key=lambda line: (line[0].failures, not line[-1].event.alarm.confirmed))

    async def _send(self, session: aiohttp.ClientSession, line: list[Delivery]) -> bool:
        """The oldest change always goes first and alone, for a receiver that has come back."""
        oldest, *later = line = line[:MOST_IN_A_POST]
        status = await self._deliver(session, [oldest])
        if oldest.is_done:
            return True
        wait_s = min(RETRY_S[0] * 2 ** min(oldest.failures, 16), RETRY_S[1])
        oldest.failures, oldest.due_s = oldest.failures + 1, time.monotonic() + wait_s
        oldest.refusals += status in UNREADABLE or oldest.taken_before not in (None, self._taken)
        oldest.taken_before = self._taken
        if later and (carriers := await self._carriers(session, line, status)):
            carrier = min(carriers, key=lambda each: each.failures)
            await self._deliver(session, line[: line.index(carrier) + 1])
            carrier.failures += 1
            if not carriers[-1].failures:
                oldest.due_s = time.monotonic()
        return oldest.is_done

    async def _carriers(
        self, session: aiohttp.ClientSession, line: list[Delivery], status: int | None
    ) -> list[Delivery]:
        """The changes that may carry the oldest, which has just failed. Most statuses do not say
        whether the receiver is down or cannot read it. A repeat of another change does."""
        oldest, *later = line
        repeat = self._harmless_repeat(oldest.event.alarm.id)
        if status in UNREADABLE or (repeat and await self._post(session, repeat) in TAKEN):
            if oldest.refusals >= REFUSALS_TO_CARRY:
                return later
            oldest.due_s = time.monotonic() + RETRY_S[0]
            return []
        is_in_doubt = not repeat or time.monotonic() - oldest.since_s > LONGEST_DOUBT_S
        has_waited = is_in_doubt and oldest.failures >= REFUSALS_TO_CARRY
        return [each for each in later if has_waited and each.event.event == "escalated"]

    def _harmless_repeat(self, stuck_alarm: str) -> list[AlarmEvent]:
        """The last that the receiver has had of an alarm. Another gateway may be sending more of
        those that have changes waiting."""
        waiting = {key: each.event for key, each in self._deliveries.items() if not each.is_done}
        busy = {event.alarm.id for event in waiting.values()} - {stuck_alarm}
        unsent = waiting.keys() | (self._log.book.owed.keys() - self._deliveries.keys())
        had = (each for each in reversed(self._log.history) if each.id not in unsent)
        last = next((each for each in had if each.alarm.id not in busy), None)
        return next((post for post in self._carried if post[-1] == last), [last]) if last else []

    async def _deliver(self, session: aiohttp.ClientSession, post: list[Delivery]) -> int | None:
        status = await self._post(session, [each.event for each in post])
        for each in post:
            each.is_done = status in TAKEN
        return status

    async def _post(self, session: aiohttp.ClientSession, events: list[AlarmEvent]) -> int | None:
        *earlier, newest = map(self._log.as_logged, events)
        newest["id"] += f".with.{len(earlier)}" if earlier else ""
        headers = {"Content-Type": "application/json", "Idempotency-Key": newest["id"]}
        try:
            async with session.post(
                self._url,
                data=msgspec.json.encode(newest | {"earlier": earlier}),
                headers=headers | ({"Authorization": f"Bearer {self.token}"} if self.token else {}),
                allow_redirects=False,
            ) as response:
                status, trouble = response.status, f"HTTP {response.status}"
        except (aiohttp.ClientError, OSError, ValueError) as error:
            status, trouble = None, type(error).__name__  # its text may hold a secret URL
        if status in TAKEN:
            self._taken += 1
            self._carried += [events] if earlier and events not in self._carried else []
        else:
            log.warning("the webhook did not take %s: %s", newest["id"], trouble)
        return status

    async def _keep_noting(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            with suppress(Unavailable):
                await self._log.commit(self._next_note)

    def _next_note(self, book: Book) -> Delivered | None:
        done = {key for key, each in self._deliveries.items() if each.is_done}
        return next((Delivered(key) for key in book.owed if key in done), None)
