"""Judges the streams' timestamps against the area's own clock, either of which may be wrong."""

import math
from collections.abc import Container, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from swingwatch.phasor.raw import RawRun

ABSURD_S = 900.0
AGREEMENT_S = 5.0
EARLY_S = 2.0  # a frame that comes this long before its stamp enters no window
MEMORY_S = 60.0
RUNNING_S = 3.0  # a stream whose stamps have stood still for this long tells no time
JUMP_FRAMES = 3  # in a row, to show that the stamps have jumped ahead. Fewer are strays


class StreamsClock:
    """The time by the streams' stamps, however far that is from the area's own."""

    def __init__(self) -> None:
        self._newest: dict[str, tuple[float, float]] = {}  # its last stamp, and when that rose
        self._jumped_at_s = -math.inf  # when some stream's stamps last became early
        self._tails_s: dict[str, list[float]] = {}  # the last stamps that were added

    def add(self, run: RawRun) -> None:
        self._newest.setdefault(run.stream, (run.times_s[0], -math.inf))
        self._tails_s[run.stream] = self._see(run.stream, run.times_s, run.arrival_s)

    def glance_s(self, stamps_s: Mapping[str, Sequence[float]], now_s: float) -> float | None:
        """`time_s`, with the last stamps of the frames that have not been added yet."""
        for stream in stamps_s.keys() & self._newest.keys():
            self._see(stream, stamps_s[stream], now_s)
        return self.time_s(now_s)

    def _see(self, stream: str, stamps_s: Sequence[float], now_s: float) -> list[float]:
        """Returns the stream's last stamps."""
        tail_s = [*self._tails_s.get(stream, ()), *stamps_s[-JUMP_FRAMES:]][-JUMP_FRAMES:]
        stamp_s, (before_s, rose_at_s) = tail_s[-1], self._newest[stream]
        if stamp_s - now_s > EARLY_S:
            stamp_s = max((each for each in tail_s if each - now_s <= EARLY_S), default=stamp_s)
        if stamp_s - now_s > EARLY_S >= before_s - rose_at_s:
            self._jumped_at_s = now_s
        self._newest[stream] = stamp_s, now_s if stamp_s > before_s else rose_at_s
        return tail_s

    def time_s(self, now_s: float) -> float | None:
        """That of the running stream which is nearest to `now_s`.

        One that has not moved since another jumped may have died while this machine was paused.
        """
        running_s = [
            stamp_s
            for stamp_s, at_s in self._newest.values()
            if abs(now_s - at_s) < RUNNING_S and not at_s < self._jumped_at_s <= now_s
        ]
        return min(running_s, key=lambda stamp_s: abs(stamp_s - now_s), default=None)


class ClockCheck:
    """Quarantines stamps that are absurd, or in the future of a clock that a stream vouches for.

    When no stream agrees with the area's clock, that clock is as likely to be the wrong one, so
    the frames are filed by their stamps, and the offset is reported. That holds at any offset for
    a stream whose stamps run on unbroken, since then it is the area's clock that has jumped.
    """

    def __init__(self) -> None:
        self._now_s = 0.0
        self._vouched_at_s = -math.inf
        self._offsets_s: dict[str, float] = {}
        self._accepted_s: dict[str, float] = {}
        self._quarantines: dict[str, tuple[float, float]] = {}  # when, and the offset

    def stamp(self, runs: list[RawRun], now_s: float) -> list[RawRun]:
        """Gives them their arrival, and sets apart the frames whose stamps cannot be right."""
        self._now_s = now_s
        for run in runs:
            self._offsets_s[run.stream] = run.times_s[-1] - now_s
            if abs(self._offsets_s[run.stream]) <= AGREEMENT_S:
                self._vouched_at_s = now_s
        return [part for run in runs for part in self._parts(replace(run, arrival_s=now_s))]

    def forget_all_but(self, streams: Container[str]) -> None:
        self._offsets_s = {name: own for name, own in self._offsets_s.items() if name in streams}

    def problems(self) -> list[str]:
        quarantined = {
            stream: offset_s
            for stream, (at_s, offset_s) in self._quarantines.items()
            if abs(self._now_s - at_s) < MEMORY_S
        }
        return [
            f"{stream}: frames stamped {_describe(offset_s)} this machine's clock"
            + (" are quarantined" if stream in quarantined else "")
            for stream, offset_s in (self._offsets_s | quarantined).items()
            if not -AGREEMENT_S <= offset_s <= EARLY_S
        ]

    def _parts(self, run: RawRun) -> list[RawRun]:
        stream, stamps_s = run.stream, run.times_s
        earliest_s, latest_s = self._plausible_span_s()
        if earliest_s <= min(stamps_s) and max(stamps_s) <= latest_s:
            self._accepted_s[stream] = stamps_s[-1]
            return [run]
        times_s = np.array(stamps_s)
        absurd = (times_s < earliest_s) | (times_s > latest_s)
        if not any(abs(offset_s) < AGREEMENT_S / 2 for offset_s in self._offsets_s.values()):
            steps_s = np.diff(times_s, prepend=self._accepted_s.get(stream, math.inf))
            absurd &= ~np.logical_and.accumulate(np.abs(steps_s) < AGREEMENT_S)
        if not absurd.all():
            self._accepted_s[stream] = float(times_s[~absurd][-1])
        if absurd.any():
            self._quarantines[stream] = self._now_s, float(times_s[absurd][-1]) - self._now_s
        sound, stray = (run.only(np.flatnonzero(own).tolist()) for own in (~absurd, absurd))
        # The newest frame comes last, as it tells the stream's time.
        parts = [sound, replace(stray, quarantined=True)][:: 1 if absurd[-1] else -1]
        return [part for part in parts if part.frames]

    def _plausible_span_s(self) -> tuple[float, float]:
        vouched = 0 <= self._now_s - self._vouched_at_s < MEMORY_S
        return self._now_s - ABSURD_S, self._now_s + (AGREEMENT_S if vouched else ABSURD_S)


def _describe(offset_s: float) -> str:
    size_s = abs(offset_s)
    amount = f"{size_s:.1f} s" if size_s < 2 * 86400 else f"{size_s / 86400:.0f} days"
    return f"{amount} {'ahead of' if offset_s > 0 else 'behind'}"
