"""The newest events, for a gateway whose index cannot give them.

After an upgrade or on a new disk, the index may read old records for longer than samples are kept.
The samples of the events that happen meanwhile must still be held.
"""

import asyncio
import math
import time
from collections import deque

from swingwatch.archive.messages import MAX_HOLDS
from swingwatch.events import Event
from swingwatch.events.tracker import Tracker, in_order
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.history.database import DiskTrouble
from swingwatch.gateway.history.event_index import Behind, EventIndex, Query
from swingwatch.ledger.chain import Entry, RecordsLost

PATIENCE_S = 60.0  # for the index, which alone knows when a long event began
READ_BACK = 1000  # records, or about half an hour: longer than a gateway's restart takes


class RecentEvents:
    def __init__(self, index: EventIndex, feed: Feed) -> None:
        self._index, self._feed = index, feed
        self._tracker: Tracker | None = None  # only while the index cannot answer
        self._sequence, self._behind_since_s = 0, math.inf
        self._final: deque[Event] = deque(maxlen=MAX_HOLDS)

    async def find(self, query: Query) -> list[Event]:
        """Raises as the index does, but Behind and DiskTrouble only for a short while."""
        try:
            found = await self._index.find(query)
        except (Behind, DiskTrouble):
            self._behind_since_s = min(self._behind_since_s, time.monotonic())
            if time.monotonic() < self._behind_since_s + PATIENCE_S:
                raise
            newest = {event.id: event for event in await self._followed()}
            found = sorted(filter(query.matches, newest.values()), key=in_order)
            return (found[::-1] if query.newest_first else found)[: query.limit]
        self._tracker, self._behind_since_s = None, math.inf
        return found

    async def _followed(self) -> list[Event]:
        last = self._feed.sequence
        if self._tracker is None:
            self._tracker, self._sequence = Tracker(), max(0, last - READ_BACK)
            self._final.clear()
        while self._sequence < last:
            try:
                page = await self._feed.page(self._sequence)
            except RecordsLost as loss:
                self._sequence = loss.last
            else:
                await asyncio.to_thread(self._add, self._tracker, page)
        return [*self._final, *await asyncio.to_thread(self._tracker.unsettled)]

    def _add(self, tracker: Tracker, page: list[Entry]) -> None:
        for entry in page:
            self._final += tracker.add(decode_record(entry.body))
            self._sequence = entry.sequence
