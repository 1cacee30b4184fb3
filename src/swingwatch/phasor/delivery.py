"""How well each stream delivers: its latency, and its share of good frames."""

import math
from collections import defaultdict
from statistics import median
from typing import Annotated

from msgspec import Meta, Struct

from swingwatch.phasor.codec.data import CLOCK_CODE, TIME_QUALITY_AT, layout_of
from swingwatch.phasor.frequency import SNAP_TOLERANCE
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.validity import WORST_USABLE_CLOCK_CODE, status_faults

SPAN_S = 60
STALLED_S = 3.0  # after this long without a frame, those that are due count as lost
MAX_NAME_CHARS = 80


class Delivery(Struct):
    """Over the last minute."""

    name: Annotated[str, Meta(max_length=MAX_NAME_CHARS)]
    latency_ms: Annotated[int, Meta(ge=-(10**7), le=10**7)] | None  # None while nothing comes
    good_pct: Annotated[float, Meta(ge=0, le=100)]  # of the frames due from each of its stations
    is_redundant: bool = False  # another of the area's streams carries the same PMUs


class DeliveryMeter:
    """One stream's. Frames are read in bunches, so latency is the age of a bunch's newest."""

    def __init__(self, name: str) -> None:
        self._name = name[:MAX_NAME_CHARS]
        self._good: dict[int, float] = defaultdict(float)  # the share of each second of stamps
        self._counted: dict[int, int] = defaultdict(int)  # a bit for each instant of the second
        self._ages_s: dict[int, float] = {}
        self._first_second = math.inf
        self._newest_s = self.arrival_s = -math.inf
        self._front = 0.0, 0.0  # the last stamp that began a new second, and its arrival
        self._first_asked_s = math.inf

    def is_connecting(self, now_s: float) -> bool:
        """Whether it is too new for a lack of frames to mean anything."""
        self._first_asked_s = min(self._first_asked_s, now_s)
        return not self._ages_s and now_s - self._first_asked_s <= STALLED_S

    def add(self, run: RawRun) -> None:
        layout = layout_of(run.configuration)
        if run.quarantined or (rate := layout.configuration.rate) < 1:
            return
        clocks = run.frames[TIME_QUALITY_AT :: layout.frame_bytes]
        shares = [1.0] * len(clocks)
        if layout.raised_bits(run.frames):
            shares = (status_faults(layout.heeded_status(run.frames)) == 0).mean(0).tolist()
        counted, good = self._counted, self._good
        for time_s, share, clock in zip(run.times_s, shares, clocks, strict=True):
            index = int(place := time_s * rate + 0.5)
            second, instant = index // rate, 1 << index % rate
            if second not in counted:
                self._front = time_s, run.arrival_s
            if (
                not counted[second] & instant
                and -SNAP_TOLERANCE <= place - index - 0.5 <= SNAP_TOLERANCE
                and clock & CLOCK_CODE <= WORST_USABLE_CLOCK_CODE
            ):
                good[second] += share / rate
                counted[second] |= instant
        self._newest_s, self.arrival_s = run.times_s[-1], run.arrival_s
        self._first_second = min(self._first_second, int(run.times_s[0]) + 1)
        self._ages_s[int(self._newest_s)] = self.arrival_s - self._newest_s
        for by_second in (self._good, self._counted, self._ages_s):
            if len(by_second) > 2 * SPAN_S:
                for second in [s for s in by_second if abs(s - self._newest_s) > SPAN_S + 1]:
                    del by_second[second]

    def read(self, now_s: float) -> Delivery:
        if not self._ages_s:
            return Delivery(self._name, None, 0.0)
        silent_s = now_s - self.arrival_s
        is_stalled = silent_s > STALLED_S
        end = int(self._newest_s + silent_s * is_stalled)
        ages_s = [age_s for second, age_s in self._ages_s.items() if second > end - SPAN_S]
        front_s, reached_s = self._front
        if self.arrival_s - reached_s > STALLED_S:  # frames come, but their stamps do not move on
            end, ages_s = int(front_s + now_s - reached_s), [self.arrival_s - self._newest_s]
        seconds = range(int(max(self._first_second, end - SPAN_S)), end)
        shares = [min(self._good.get(second, 0), 1) for second in seconds] or [1]
        latency_ms = None if is_stalled else round(1000 * min(max(median(ages_s), -1e4), 1e4))
        return Delivery(self._name, latency_ms, round(100 * sum(shares) / len(shares), 1))
