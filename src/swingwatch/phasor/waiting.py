"""Keeps one stream's runs in memory until they are ruled on, for those who read as frames come."""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import NamedTuple

from swingwatch.phasor.codec.framing import idcode_of
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.raw import RawRun, Ruling, ruled

LONGEST_S = 130  # a `udp-listen` device sends its configuration each minute, and one may be lost
MOST_BYTES = 32 << 20


class Outcome(NamedTuple):
    readable: list[RawRun]  # for the first time
    revised: list[RawRun]  # they were readable before, and may now be in more doubt
    settled: list[RawRun]  # no later call will give them


class Waiting:
    def __init__(self) -> None:
        self.runs: deque[RawRun] = deque()
        self._bytes = 0

    def add(self, runs: list[RawRun], rulings: list[Ruling]) -> Outcome:
        outcome, earlier = Outcome([], [], []), list(self.runs) if rulings else []
        if rulings:
            self.runs, self._bytes = deque(), 0
        for at, run in enumerate(ruled(earlier + runs, rulings)):
            if at < len(earlier) and not earlier[at].is_unreadable:
                outcome.revised.extend([run] if run.doubts != earlier[at].doubts else [])
            elif not run.is_unreadable:
                outcome.readable.append(run)
            (self.runs if run.stretch else outcome.settled).append(run)
            self._bytes += len(run.frames) if run.stretch else 0
        while self.runs and (
            self._bytes > MOST_BYTES or self.runs[-1].arrival_s - self.runs[0].arrival_s > LONGEST_S
        ):
            outcome.settled.append(self.runs.popleft())
            self._bytes -= len(outcome.settled[-1].frames)
        return outcome


def settled_runs(
    arrivals: Iterable[tuple[str, list[bytes]]], decoders: dict[str, StreamDecoder], is_live: bool
) -> Iterator[RawRun]:
    """A recording's (sender, frames), read as an area would. `is_live` is false for a file that
    puts each configuration before its frames. It fills `decoders`."""
    waiting = defaultdict[str, Waiting](Waiting)
    for sender, frames in arrivals:
        for idcode, alike in groupby(frames, idcode_of):
            if (stream := f"{sender}/{idcode}") not in decoders:
                decoders[stream] = StreamDecoder(stream, heeds_change_bit=is_live)
            yield from waiting[stream].add(*decoders[stream].feed(list(alike))).settled
    for own in waiting.values():
        yield from own.runs
