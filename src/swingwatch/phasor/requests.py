"""The requests for a stream's configuration that may still be answered."""

import time
from collections import defaultdict, deque

from swingwatch.phasor.codec.framing import Kind

ANSWERED_WITHIN_S = 60.0  # or never. An area dials again after waiting half as long
MAX_REQUESTS = 32


class Requests:
    """An answer does not name its request, so it is taken for that of the oldest one.

    A lost request thus makes later answers seem older than they are, which only costs a round trip.
    """

    def __init__(self) -> None:
        self.awaited: set[Kind] = set()  # asked for since the last answer
        self._sent: dict[Kind, deque[tuple[float, int]]] = defaultdict(deque)

    def add(self, kind: Kind, frames_seen: int) -> None:
        self.awaited.add(kind)
        if len(self._sent[kind]) == MAX_REQUESTS:
            self._sent[kind].popleft()
        self._sent[kind].append((time.monotonic(), frames_seen))

    def answer(self, kind: Kind) -> int | None:
        """How many data frames had come when it was asked for. None if it came unasked."""
        self.awaited.clear()
        while self._sent[kind]:
            sent_at, frames_seen = self._sent[kind].popleft()
            if time.monotonic() - sent_at < ANSWERED_WITHIN_S:
                return frames_seen
        return None
