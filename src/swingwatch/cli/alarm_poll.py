"""Asks every gateway for the alarms, so that one that hangs delays none of them."""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from math import inf
from pathlib import Path

import aiohttp
import msgspec

from swingwatch.alarms.alarm import Alarm, AlarmEvent, most_pressing_first
from swingwatch.config import Table
from swingwatch.gateway.follow import learning, open_session
from swingwatch.ledger.events import KEPT_EVENTS

log = logging.getLogger(__name__)

EVENTS_A_POLL = 8
# These count polls. Gateways can differ for a moment, so it stays with one while that answers.
LEFT_AFTER, LOG_MISSED_AFTER = 1.5, 5
UNREAD_AFTER = 10  # a gateway that is starting cannot answer yet
NO_ANSWER = aiohttp.ClientError, OSError, msgspec.DecodeError


class _Alarms(msgspec.Struct):
    alarms: list[Alarm]  # the most pressing first


class _Log(msgspec.Struct):
    events: list[AlarmEvent]  # the oldest first


class AlarmPoll:
    def __init__(
        self, show: Callable[[Sequence[Alarm], Sequence[AlarmEvent]], None], every_s: float
    ) -> None:
        self._show, self._every_s = show, every_s
        self._alarms: list[Alarm] = []
        self._last: list[AlarmEvent] | None = None  # the newest that was shown, if there is one
        self._source, self._shown_s = "", -inf
        self._unlogged_s = self._logged_s = time.monotonic()

    async def run(self, urls: Sequence[str], token: str | None, authority: Path | None) -> None:
        async with learning(urls, authority), open_session(token, authority) as self._session:
            polls = self._poll_logged, self._poll_unlogged
            jobs = self._warn(), *(poll(url.rstrip("/")) for url in urls for poll in polls)
            tasks = list(map(asyncio.create_task, jobs))
            try:
                await asyncio.gather(*tasks)  # a task group would wrap the error of a closed pipe
            finally:
                for task in tasks:
                    task.cancel()

    async def _poll_logged(self, url: str) -> None:
        while True:
            with suppress(*NO_ANSWER):
                asked_s, events = time.monotonic(), await self._new_events(url)
                alarms = (await self._get(f"{url}/v1/alarms", _Alarms)).alarms
                if self._takes_turn(url, asked_s):
                    self._show(alarms, [] if self._last is None else events)
                    self._last, self._alarms = events[-1:] or self._last or [], alarms
                    self._logged_s = time.monotonic()
            await asyncio.sleep(self._every_s)

    async def _poll_unlogged(self, url: str) -> None:
        """Without the ledger, a gateway knows its own alarms, but not whether others have ended.
        Every gateway's are shown, since one that is cut off hears of no swing."""
        while True:
            await asyncio.sleep(self._every_s)
            if not self._is_past(self._logged_s, LOG_MISSED_AFTER):
                continue
            with suppress(*NO_ANSWER):
                asked_s, read = time.monotonic(), await self._get(f"{url}/v1/overview", _Alarms)
                own = [a for a in read.alarms if a.gateway or not a.recorded or self._last is None]
                if own and asked_s >= self._logged_s:
                    oldest_first = sorted(self._alarms + own, key=lambda each: each.changed_at)
                    newest = {each.id: each for each in oldest_first}.values()
                    self._alarms = sorted(newest, key=most_pressing_first)
                    self._unlogged_s = time.monotonic()
                    self._show(self._alarms, [])

    async def _warn(self) -> None:
        warned_for_s = None
        while True:
            await asyncio.sleep(self._every_s)
            since_s = max(self._unlogged_s, self._shown_s)
            if self._is_past(since_s, UNREAD_AFTER) and warned_for_s != since_s:
                warned_for_s = since_s
                log.warning("no gateway gives the alarms, so changes to them are not shown")

    def _takes_turn(self, url: str, asked_s: float) -> bool:
        is_wanted = url == self._source or self._is_past(self._shown_s, LEFT_AFTER)
        if takes := is_wanted and asked_s >= self._shown_s:
            self._source, self._shown_s = url, time.monotonic()
        return takes

    def _is_past(self, since_s: float, polls: float) -> bool:
        return time.monotonic() - since_s > polls * self._every_s

    async def _new_events(self, url: str) -> list[AlarmEvent]:
        if self._last is None:
            return (await self._get(f"{url}/v1/alarms/log?limit=1", _Log)).events
        last = next(iter(self._last), None)
        for limit in (EVENTS_A_POLL, KEPT_EVENTS):
            events = (await self._get(f"{url}/v1/alarms/log?limit={limit}", _Log)).events
            if last in events:
                return events[len(events) - events[::-1].index(last) :]
            if len(events) < limit:
                break
        return [event for event in events if last is None or event.at > last.at]

    async def _get(self, url: str, shape: type[Table]) -> Table:
        async with self._session.get(url, raise_for_status=True) as response:
            return msgspec.json.decode(await response.read(), type=shape)
