"""Follows the other gateways' heartbeats, and ends the `no_records` of one that is gone."""

import asyncio
import time
from contextlib import suppress

from swingwatch.alarms.alarm import AlarmEvent, ended
from swingwatch.alarms.book import Book
from swingwatch.config import NodeContext
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.feed import Feed
from swingwatch.ledger.client import Unavailable
from swingwatch.ledger.presence import Heartbeat, read_heartbeats

LOOK_EVERY_S = 2.0
LISTEN_S = 10.0  # after an outage of the ledger, every heartbeat is old
LOST_AFTER_S, REMOVED_AFTER_S = 1800, 60  # unheard, if it is still configured and if it is not


class Peers:
    def __init__(self, context: NodeContext, feed: Feed, alarm_log: AlarmLog) -> None:
        self._feed, self._log, self._name = feed, alarm_log, context.name
        self._others = {node.name for node in context.config.with_role("gateway")} - {context.name}
        self._beats: dict[str, Heartbeat] = {}
        self._has_listened = False

    async def run(self) -> None:
        while True:
            with suppress(Unavailable):
                await self._listen()
            await asyncio.sleep(LOOK_EVERY_S)

    def any_serves(self) -> bool:
        since_s = self._feed.clock.now_s() - LISTEN_S
        others = (beat for name, beat in self._beats.items() if name != self._name)
        return any(beat.is_serving and beat.at > since_s for beat in others)

    async def _listen(self) -> None:
        since_s, etcd = time.monotonic(), self._feed.ledger.etcd
        while True:
            self._beats = await read_heartbeats(etcd)
            self._has_listened = time.monotonic() - since_s >= LISTEN_S
            if self._next_lapse(self._log.book):
                await self._log.commit(self._next_lapse)
            await asyncio.sleep(LOOK_EVERY_S)

    def _next_lapse(self, book: Book) -> AlarmEvent | None:
        for alarm in book.active():
            if alarm.gateway and self._is_gone(alarm.gateway, alarm.raised_at):
                return ended("lapsed", alarm, round(self._feed.clock.now_s()))
        return None

    def _is_gone(self, name: str, since_s: float) -> bool:
        beat = self._beats.get(name)
        unheard_s = self._feed.clock.now_s() - max(since_s, beat.at if beat else 0)
        is_removed = name not in self._others and unheard_s > REMOVED_AFTER_S
        is_lost = self._has_listened and unheard_s > LOST_AFTER_S
        return name != self._name and (is_removed or is_lost)
