"""Brief looks at the stored samples, for the paths' flows and the PMUs' availability."""

import asyncio
import random
from collections import defaultdict
from contextlib import aclosing
from dataclasses import dataclass
from typing import BinaryIO, NamedTuple

import msgspec
import numpy as np

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.config import NodeContext
from swingwatch.gateway.waveforms import MOST_BYTES
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.framing import FrameError
from swingwatch.phasor.names import folded, numbered

LOOK_S, LOOK_EVERY_S = 2, 60
PMUS_EVERY = 5  # looks. The others read only the paths' areas
MOST_PMUS, MOST_STREAMS = 4000, 1000  # of one area, which may lie
# A PMU's share of usable samples in a period is a byte: its percentage, or one of these.
ABSENT, UNKNOWN = 254, 255

Pmu = tuple[int, str]  # its area and its name


class Period(NamedTuple):
    start: int
    flows_mw: dict[str, float]  # by path
    shares: bytes  # by PMU, in the order in which they were first seen


class Findings(NamedTuple):
    periods: list[Period]
    new_pmus: list[Pmu]
    unread: dict[str, str]  # by path, a terminal that had no power in the last look


class _Look(NamedTuple):
    usable: dict[str, float]  # by PMU
    mw: dict[str, float]  # by terminal


def look_times(start: int, end: int) -> range:
    """Each period has another second of the minute, so a fault that recurs cannot always hide."""
    return range(start + random.Random(start).randrange(LOOK_EVERY_S - LOOK_S), end, LOOK_EVERY_S)


@dataclass
class Looks:
    """The work, for a process beside the gateway."""

    context: NodeContext
    times_s: dict[int, list[int]]  # by each period's start
    pmus: list[Pmu]

    def __call__(self, output: BinaryIO) -> None:
        async def periods() -> list[Period]:
            async with Archive(self.context) as archive:
                return [await self._period(archive, start) for start in self.times_s]

        known, self._unread = len(self.pmus), dict[str, str]()
        self._places: dict[int, dict[str, int]] = defaultdict(dict)
        for place, (area, name) in enumerate(self.pmus):
            self._places[area][name] = place
        found = Findings(asyncio.run(periods()), self.pmus[known:], self._unread)
        output.write(msgspec.msgpack.encode(found))

    async def _period(self, archive: Archive, start: int) -> Period:
        times_s, paths = self.times_s[start], self.context.config.gateway.paths
        metering, shares = {end.area for path in paths for end in path.terminals}, dict[int, int]()
        powers: dict[int, list[dict[str, float]]] = defaultdict(lambda: [{}] * len(times_s))
        for area in self.context.config.area_ids():
            own_s = times_s if area in metering else times_s[::PMUS_EVERY]
            looks = await asyncio.gather(*(_look(archive, area, at_s) for at_s in own_s))
            powers[area] = [look.mw if look else {} for look in looks]
            shares |= self._shares(area, [look.usable for look in looks if look])
        flows_mw, self._unread = {}, {}
        for path in paths:
            total_mw = np.zeros(len(times_s))
            for end in path.terminals:
                mw = np.array([look.get(folded(end.terminal), np.nan) for look in powers[end.area]])
                total_mw += end.sign * mw
                if np.isnan(mw[-1]):
                    self._unread[path.name] = f"{end.terminal} in area {end.area}"
            if 2 * np.isfinite(total_mw).sum() >= len(times_s):
                flows_mw[path.name] = round(float(np.nanmean(total_mw)), 1)
        return Period(start, flows_mw, bytes(shares.get(n, UNKNOWN) for n in range(len(self.pmus))))

    def _shares(self, area: int, looks: list[dict[str, float]]) -> dict[int, int]:
        places, seen = self._places[area], {name: None for look in looks for name in look}
        for name in seen:
            if name not in places and len(places) < MOST_PMUS:
                places[name] = len(self.pmus)
                self.pmus.append((area, name))
        return {
            place: round(100 * sum(look.get(name, 0) for look in looks) / len(looks))
            if name in seen
            else ABSENT
            for name, place in places.items()
            if looks
        }


async def _look(archive: Archive, area: int, at_s: int) -> _Look | None:
    """None if that is not known. Raises ArchiveUnavailable, unless this area alone is at fault."""
    buffer, span, size_bytes, streams = SampleBuffer(LOOK_S + 1), (at_s, at_s + LOOK_S), 0, set()
    try:
        async with aclosing(archive.replay(area, *span)) as runs:
            async for run in runs:
                size_bytes += len(run.frames)
                streams.add((run.stream, run.configuration))
                if size_bytes > MOST_BYTES or len(streams) > MOST_STREAMS:
                    return None
                buffer.add(run)
    except (MissingSpans, FrameError) as error:
        if isinstance(error, MissingSpans) and error.doubt.startswith("no answer"):
            raise ArchiveUnavailable(str(error)) from None
        return None
    keys, samples = buffer.keyed_samples(*span)
    names = numbered([key[0][1] for _, key in keys])
    look = _Look(dict(zip(names, np.isfinite(samples).mean(axis=1).tolist(), strict=True)), {})
    if terminals := buffer.terminals(*span):
        for name, mw in zip(map(folded, terminals.names), terminals.mw, strict=True):
            is_clear = name not in look.mw and np.isfinite(mw).any()  # two may have one name
            look.mw[name] = float(np.nanmean(mw)) if is_clear else np.nan
    return look
