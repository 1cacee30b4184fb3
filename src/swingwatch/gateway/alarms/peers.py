"""Ends the `no_records` of a gateway that is gone."""

import asyncio
import time
from contextlib import suppress
from functools import partial

from swingwatch.alarms.alarm import AlarmEvent, ended
from swingwatch.alarms.book import Book
from swingwatch.config import NodeContext
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.alarms.silence import no_records
from swingwatch.gateway.feed import Feed
from swingwatch.ledger.client import Unavailable
from swingwatch.ledger.presence import Heartbeat, read_heartbeats

LOOK_EVERY_S = 2.0
LISTEN_S = 10.0  # after an outage of the ledger, every heartbeat is old
LOST_AFTER_S, REMOVED_AFTER_S = 1800, 60  # unheard, if it is still configured and if it is not
GONE = "is gone, and so has no records."


class Peers:
    def __init__(self, context: NodeContext, feed: Feed, alarm_log: AlarmLog) -> None:
        self._feed, self._log, self._name = feed, alarm_log, context.name
        self._others = {node.name for node in context.config.with_role("gateway")} - {context.name}
        self._beats: dict[str, Heartbeat] = {}

    async def run(self) -> None:
        while True:
            with suppress(Unavailable):
                await self._listen()
            await asyncio.sleep(LOOK_EVERY_S)

    async def _listen(self) -> None:
        since_s, listening_since = time.monotonic(), self._feed.clock.now_s()
        while True:
            self._beats = await read_heartbeats(self._feed.ledger.etcd)
            has_listened = time.monotonic() - since_s >= LISTEN_S
            lapse = partial(self._next_lapse, has_listened, listening_since)
            if lapse(self._log.book):
                await self._log.commit(lapse)
            await asyncio.sleep(LOOK_EVERY_S)

    def _next_lapse(self, has_listened: bool, since: float, book: Book) -> AlarmEvent | None:
        """A gateway that is gone cannot end its own `no_records`, nor one that it may have posted
        under its reserved id and never logged."""
        now_s = round(self._feed.clock.now_s())
        reserved = {
            alarm_id: no_records(alarm_id, name, round(since), f"{name} {GONE}", found_later=True)
            for name, alarm_id in self._log.notes.reserved.items()
            if alarm_id not in book.alarms
        }
        for alarm in *book.active(), *(each.alarm for each in reserved.values()):
            if alarm.gateway is not None and alarm.gateway != self._name:
                beat = self._beats.get(alarm.gateway)
                unheard_s = now_s - max(alarm.raised_at, beat.at if beat else 0)
                is_removed = alarm.gateway not in self._others and unheard_s > REMOVED_AFTER_S
                if is_removed or (has_listened and unheard_s > LOST_AFTER_S):
                    return reserved.get(alarm.id) or ended("lapsed", alarm, now_s)
        return None
