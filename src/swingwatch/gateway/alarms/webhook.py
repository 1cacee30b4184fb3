"""Posts each alarm event at least once, and usually exactly once.

The gateway that logged an event sends it and then logs that it did. Another takes over if that
note does not appear. Each alarm's events wait in a line of their own, so none holds up another
alarm's. A later change overtakes an event only where `_may_pass` says so, and the event is given up
only if it fails both before and after the receiver takes that change."""

import asyncio
import logging
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from itertools import takewhile
from typing import Literal

import aiohttp
import msgspec
from msgspec.structs import replace

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.book import Book, Delivered
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.ledger.client import Unavailable

log = logging.getLogger(__name__)

TICK_S = 0.1
REQUEST_TIMEOUT_S = 3.0
TAKE_OVER_AFTER_S = 8.0
RETRY_S = (0.5, 15.0)
FAILURES_TO_PASS = 3
LONGEST_DOUBT_S = 300.0  # whether the receiver or the event is at fault
AGAIN = ".again"  # ends the id of a change that is sent once more, after one that it overtook
ROUND_S = 0.5  # a backlog is sent in rounds, so that a new alarm need not wait for all of it

# `down` says nothing of the event. `failed` is the receiver's own error, which the event may cause.
Outcome = Literal["taken", "refused", "failed", "down"]


@dataclass
class Delivery:
    event: AlarmEvent
    due_s: float
    failures: int = 0
    failing_since_s: float | None = None  # while the receiver could be reached
    failures_while_up: int = 0  # the receiver took something else before each of these
    is_at_fault: bool = False  # the event, and not the receiver
    taken_before: int | None = None  # `Webhook._taken` at its last failure
    is_probed: bool = False  # a repeat can tell whether the receiver is up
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
        self._taken = 0  # requests, so far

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
        for key, each in self._deliveries.items():
            if not each.is_done:
                (line := lines.setdefault(each.event.alarm.id, [])).append(each)
                if key not in known:  # it need not wait out the intervals of those before it
                    for earlier in takewhile(lambda e: e.failures, line):
                        earlier.due_s = min(earlier.due_s, each.due_s)
        due = (line for line in lines.values() if _due_s(line) <= now_s)
        return sorted(due, key=lambda line: (line[0].failures, not line[-1].event.alarm.confirmed))

    async def _send(self, session: aiohttp.ClientSession, line: list[Delivery]) -> Outcome:
        """Tries the first of the line, and then the next if that may pass. Otherwise an event that
        the receiver cannot read would hold its alarm's others for ever."""
        passed: list[Delivery] = []
        for place, each in enumerate(line):
            if (outcome := await self._try(session, each)) in ("taken", "down"):
                break
            if not (later := line[place + 1 :]):
                break
            has_lasted = each.failures >= FAILURES_TO_PASS
            if not each.is_at_fault and (has_lasted or _is_pressing(later)):
                await self._probe(session, each)
            if not (has_lasted and _may_pass(each, later)):
                break
            passed.append(each)
        if outcome != "taken":
            return outcome
        is_last_word = True
        for earlier in passed:
            again = await self._try(session, earlier)
            earlier.is_done = again != "down"
            if again in ("taken", "down"):
                # So the later change is sent again after this one, and must not look like a repeat.
                is_last_word, each.event = False, replace(each.event, id=each.event.id + AGAIN)
                break
            log.error("gave up %s, as the webhook took a later change instead", earlier.event.id)
        each.is_done = is_last_word
        return outcome

    async def _probe(self, session: aiohttp.ClientSession, failing: Delivery) -> None:
        """Finds out whether the receiver is up, by a repeat that cannot put an alarm back."""
        waiting = {key: each.event for key, each in self._deliveries.items() if not each.is_done}
        # Another gateway may be sending these alarms' later changes, or `no_records` unlogged.
        busy = {event.alarm.id for event in waiting.values()} - {failing.event.alarm.id}
        delivered = (
            event
            for event in reversed(self._log.history)
            if event.id not in waiting
            and (event.id in self._deliveries or event.id not in self._log.book.owed)
            and event.alarm.id not in busy
            and event.alarm.kind != "no_records"
        )
        if repeat := next(delivered, None):
            outcome, _ = await self._post(session, repeat)
            failing.is_probed = outcome != "refused"  # some receivers refuse every repeat
            if outcome == "taken":
                failing.due_s = time.monotonic() + RETRY_S[0]

    async def _try(self, session: aiohttp.ClientSession, delivery: Delivery) -> Outcome:
        outcome, trouble = await self._post(session, delivery.event)
        if outcome == "taken":
            return outcome
        log.warning("the webhook did not take %s: %s", delivery.event.id, trouble)
        now_s = time.monotonic()
        delivery.due_s = now_s + min(RETRY_S[0] * 2 ** min(delivery.failures, 16), RETRY_S[1])
        delivery.failures += 1
        if outcome == "down":
            delivery.failing_since_s = delivery.taken_before = None
            delivery.is_at_fault = False
        else:
            delivery.failing_since_s = delivery.failing_since_s or now_s
            delivery.failures_while_up += delivery.taken_before not in (None, self._taken)
            delivery.taken_before = self._taken
            needed = 1 if outcome == "refused" else FAILURES_TO_PASS  # errors may come and go
            delivery.is_at_fault = delivery.failures_while_up >= needed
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
            is_absent = isinstance(error, aiohttp.ClientConnectorError)
            return "down" if is_absent else "failed", type(error).__name__
        if 200 <= status < 300:
            self._taken += 1
            return "taken", ""
        if status == HTTPStatus.TOO_MANY_REQUESTS:
            return "down", f"HTTP {status}"
        is_own_error = status >= 500 or status == HTTPStatus.REQUEST_TIMEOUT
        return "failed" if is_own_error else "refused", f"HTTP {status}"

    async def _keep_noting(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            with suppress(Unavailable):
                await self._log.commit(self._next_note)

    def _next_note(self, book: Book) -> Delivered | None:
        done = {key for key, each in self._deliveries.items() if each.is_done}
        return next((Delivered(key) for key in book.owed if key in done), None)


def _due_s(line: Sequence[Delivery]) -> float:
    """An event that is at fault is tried first, but its long intervals hold up no later one."""
    return min(line[0].due_s, next((each for each in line if not each.is_at_fault), line[0]).due_s)


def _is_pressing(later: Sequence[Delivery]) -> bool:
    return any(each.event.event == "escalated" for each in later)


def _may_pass(failing: Delivery, later: Sequence[Delivery]) -> bool:
    """A receiver that is down may come back at any moment, and would then get the later change
    first. So that waits, unless the event is at fault, or nothing can tell and it cannot wait."""
    if failing.is_at_fault:
        return True
    is_long = time.monotonic() - (failing.failing_since_s or time.monotonic()) > LONGEST_DOUBT_S
    is_pressing = _is_pressing(later)
    # Repeats that fail say that the receiver is down, but some receivers fail on every repeat.
    return (is_long and is_pressing) if failing.is_probed else (is_long or is_pressing)
