"""Notices that the two halves of a pair store different frames. A liar would not say so itself."""

import time
from collections import defaultdict
from contextlib import suppress

from swingwatch.archive.batch import Batch, DamagedBatch, damage_if_unreadable, unpack
from swingwatch.archive.echoes import differing
from swingwatch.archive.limits import AREA_NAMES, Allowance
from swingwatch.archive.spans import Span, clipped, merged
from swingwatch.archive.store.slots import Slots
from swingwatch.config.halves import is_standby

# Processor time in a second, and at once. Beyond that, batches go unchecked until a replay.
FOR_A_HALF_S, FOR_ALL_S = (0.0005, 0.02), (0.1, 0.1)
LARGEST_BYTES = 4 << 20  # unpacked, which is about twice an honest batch
SHOWN_S = 600.0
SPANS_KEPT = 64


class Referee:
    def __init__(self, samples: Slots) -> None:
        self._samples = samples
        self._time: defaultdict[int, Allowance] = defaultdict(lambda: Allowance(*FOR_A_HALF_S))
        self._all_time = Allowance(*FOR_ALL_S)
        self._unechoed: defaultdict[int, list[Span]] = defaultdict(list)  # of each area's standby
        self._differed_at_s: dict[int, float] = {}

    def differing_areas(self) -> list[int]:
        since_s = time.monotonic() - SHOWN_S
        return sorted(area for area, at_s in self._differed_at_s.items() if at_s > since_s)

    def look_at(self, batch: Batch) -> None:
        name = batch.name
        span = name.start_ms, name.end_ms
        may_differ = is_standby(name.half) or clipped(self._unechoed.get(name.area, ()), span)
        allowances = self._time[name.half], self._all_time
        if may_differ and all(each.spend(0) for each in allowances):
            started_s = time.thread_time()
            with suppress(DamagedBatch), damage_if_unreadable():
                self._compare(batch, span, started_s + FOR_A_HALF_S[1])
            for each in allowances:
                each.spend(time.thread_time() - started_s, is_owed=True)

    def _compare(self, batch: Batch, span: Span, until_s: float) -> None:
        area = batch.name.area
        if not (runs := unpack(batch, LARGEST_BYTES).runs):
            return
        if is_standby(batch.name.half):
            self._unechoed[area] = merged([*self._unechoed[area], span])[-SPANS_KEPT:]
        for name in self._samples.find(area, span, AREA_NAMES):
            if name.half != batch.name.half and (other := self._samples.get(name)):
                if differing(runs + unpack(other, LARGEST_BYTES).runs):
                    self._differed_at_s[area] = time.monotonic()
                    return
                if time.thread_time() > until_s:
                    return
