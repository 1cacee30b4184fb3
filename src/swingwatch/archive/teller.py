"""Tells the stores which ranges an area has acknowledged. `ranges.py` decides which those are."""

import asyncio
from collections import deque
from collections.abc import Iterable

from swingwatch.archive.limits import ITEMS_PER_MESSAGE
from swingwatch.archive.messages import Done, Promise, encode
from swingwatch.archive.ranges import Ranges
from swingwatch.archive.sender import Sender
from swingwatch.archive.spans import AREA_LANE, Claim, joined

PROMISES_REPEATED = 40
STREAMS_REPEATED = 3  # of those, with their streams' lanes, which each cost a store a search
CLAIMS_PROMISED = 128  # in one message, which keeps within what a store lets an area ask of it


class Teller:
    def __init__(self, sender: Sender, ranges: Ranges, area: int) -> None:
        self._sender, self._links, self._ranges, self._area = sender, sender.links, ranges, area
        self._recent: deque[list[Claim]] = deque(maxlen=PROMISES_REPEATED)  # a list for each batch
        self._untold = 0  # the newest of those, which no promise has had
        self._owed: set[str] = set()  # the stores that the next promise goes to
        self._round: asyncio.Task[None] | None = None  # of the streams' ranges

    def tell(self, claims: list[Claim], stores: Iterable[str]) -> None:
        self._recent.append(claims)
        self._promise(stores)

    def greet(self, store: str) -> None:
        """A new link gets all that is recent."""
        self._untold = PROMISES_REPEATED
        self._promise([store])

    def next_round(self) -> None:
        """Once for each shipment."""
        if (not self._round or self._round.done()) and (claims := self._ranges.next_round()):
            self._round = asyncio.create_task(self.tell_of_streams(claims))

    def stop(self) -> None:
        if self._round:
            self._round.cancel()

    async def tell_of_streams(self, claims: list[Claim]) -> None:
        """These may be many, so they are answered, and not repeated."""
        self._sender.charge(1 + len(claims) / ITEMS_PER_MESSAGE)
        is_told, untold = self._links.are_independent, claims
        try:
            if is_told(await self._links.ask_all(Promise(self._area, claims), Done, is_told)):
                untold = []
        finally:
            self._ranges.put_back(untold)

    def _promise(self, stores: Iterable[str]) -> None:
        """Replies come in bunches, and one message answers them all."""
        if not self._owed:
            asyncio.get_running_loop().call_soon(self._send)
        self._owed.update(stores)
        self._untold += 1
        if self._untold >= PROMISES_REPEATED // 2:  # a burst of answers would push them out
            self._send()

    def _send(self) -> None:
        """Repeats the latest acknowledgements too, which makes up for a link that dropped one."""
        newest = self._untold + STREAMS_REPEATED
        stores, self._owed, self._untold = self._owed, set(), 0
        recent = ((age, c) for age, claims in enumerate(reversed(self._recent)) for c in claims)
        if claims := joined(c for age, c in recent if age < newest or c[0] == AREA_LANE):
            claims.sort(key=lambda claim: (claim[0] == AREA_LANE, claim[2]))
            claims = claims[-CLAIMS_PROMISED:]
            payload = encode(Promise(self._area, claims))
            for store in stores:
                self._links.tell(store, payload)
            self._sender.charge(1 + len(claims) / ITEMS_PER_MESSAGE, stores)
