"""The frames that an area received and no store will get."""

import math
import time

from swingwatch.archive.backlog import SPANS_TOLD, Backlog
from swingwatch.archive.spans import Span, in_seconds, merged, without

BEHIND_S = 10.0  # of samples that wait. With slow disks they are acknowledged after 8 s
DROPPING_S, DROPS_SHOWN_S = 30.0, 3600.0


class Drops:
    def __init__(self) -> None:
        self._newest: list[Span] = []
        self._total_ms, self._last_at_s = 0, -math.inf

    def add(self, spans: list[Span]) -> None:
        self._total_ms += sum(end - start for start, end in without(spans, self._newest))
        self._newest = merged(self._newest + spans)[-SPANS_TOLD:]
        self._last_at_s = time.monotonic()

    def backlog(self, waiting_s: float) -> Backlog:
        since_s = time.monotonic() - self._last_at_s
        return Backlog(
            waiting_s,
            waiting_s > BEHIND_S or since_s < DROPPING_S,
            self._total_ms / 1000,
            tuple(in_seconds(self._newest)) if since_s < DROPS_SHOWN_S else (),
        )
