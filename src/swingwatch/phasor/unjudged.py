"""Frames that were quarantined by a clock which nothing had borne out yet."""

import time
from collections import deque

from msgspec.structs import replace

from swingwatch.phasor.clock import ABSURD_S, AGREEMENT_S
from swingwatch.phasor.raw import RawRun

KEPT_BYTES = 32 << 20


class Unjudged:
    """An area that starts cut off has only its machine's clock. If every stream disagrees with
    that, the clock may be the wrong one, so the frames are judged again once a stream agrees."""

    def __init__(self) -> None:
        self._runs = deque[tuple[float, RawRun]]()  # each with its arrival by the monotonic clock
        self._bytes, self._is_borne_out = 0, False

    def cleared(self, runs: list[RawRun], now_s: float) -> list[RawRun]:
        """Takes the newest runs, and gives the earlier frames that prove to have been on time."""
        if self._is_borne_out:
            return []
        steady_s, cleared = time.monotonic(), list[RawRun]()
        if all(run.quarantined for run in runs):
            self._runs.extend((steady_s, run) for run in runs)
            self._bytes += sum(map(_size_bytes, runs))
            while self._bytes > KEPT_BYTES:
                self._bytes -= _size_bytes(self._runs.popleft()[1])
            return []
        self._is_borne_out = True
        while self._runs:
            came_s, run = self._runs.popleft()
            arrival_s = now_s - (steady_s - came_s)
            if (sound := run.between(arrival_s - ABSURD_S, arrival_s + AGREEMENT_S)).times_s:
                cleared.append(replace(sound, arrival_s=now_s, quarantined=False))
        return cleared


def _size_bytes(run: RawRun) -> int:
    return len(run.frames) + 32 * len(run.times_s) + 256
