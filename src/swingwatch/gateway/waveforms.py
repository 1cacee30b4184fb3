"""An area's raw samples as the waveforms that a person looks at."""

import asyncio
import warnings
from collections.abc import Iterable, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field
from itertools import islice

import numpy as np

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.arrays import RATE_HZ, WINDOW_S, Floats
from swingwatch.errors import UserError
from swingwatch.gateway.signals import has_samples, phasor_of
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.raw import RawRun

LONGEST_SPAN_S = 600
MOST_BYTES = 16 << 20  # of frames, decoded at once
MOST_TRACES = 64  # stations, and as many lines
AT_ONCE = 2
SHAPE_AREAS = 16


@dataclass
class Waveforms:
    """Every array is at RATE_HZ from `start_s`, and NaN where there is no good sample."""

    area: int
    start_s: int
    frequency_hz: Floats  # the median of all its stations
    stations_hz: dict[str, Floats] = field(default_factory=dict)
    lines_mw: dict[str, Floats] = field(default_factory=dict)
    is_whole: bool = True  # false if acknowledged samples could not be had


class WaveformReader:
    def __init__(self, archive: Archive) -> None:
        self._archive, self._turns = archive, asyncio.Semaphore(AT_ONCE)

    async def read(self, area: int, from_s: int, to_s: int) -> Waveforms:
        """Raises ArchiveUnavailable, or UserError if that is too much to draw."""
        runs, size, is_whole = [], 0, True
        async with self._turns:
            try:
                async with aclosing(self._archive.replay(area, from_s, to_s)) as replay:
                    async for run in replay:
                        runs.append(run)
                        if (size := size + len(run.frames)) > MOST_BYTES:
                            raise UserError(f"area {area} has too many samples for so long a span")
            except MissingSpans:
                is_whole = False
            waveforms = await asyncio.to_thread(_decode, area, runs, from_s, to_s)
        waveforms.is_whole = is_whole
        return waveforms

    async def read_all(self, areas: Iterable[int], from_s: int, to_s: int) -> list[Waveforms]:
        """Those that can be had."""
        read = []
        for area in areas:
            try:
                read.append(await self.read(area, from_s, to_s))
            except ArchiveUnavailable:
                break
            except UserError:
                continue
        return read

    async def shape(self, areas: Iterable[int], hz: float, end: int) -> dict[int, complex]:
        """Each area's swing at that frequency in a window, in mHz, for a swing with no model."""
        return {
            each.area: phasor_of(1000 * each.frequency_hz, hz)
            for each in await self.read_all(areas, end - WINDOW_S, end)
            if has_samples(each.frequency_hz)
        }


def spread_over(roster: Sequence[int], first: Iterable[int]) -> list[int]:
    """The areas whose samples give a shape: these first, and then some from all over the grid."""
    ranked = [*islice(first, SHAPE_AREAS // 2), *roster[:: max(1, 2 * len(roster) // SHAPE_AREAS)]]
    return [area for area in dict.fromkeys(ranked) if area in roster][:SHAPE_AREAS]


def _decode(area: int, runs: list[RawRun], from_s: int, to_s: int) -> Waveforms:
    buffer = SampleBuffer(keep_s=to_s - from_s + 1)
    for run in runs:
        buffer.add(run)
    names, samples_hz = buffer.named_samples(from_s, to_s)
    if not names:
        return Waveforms(area, from_s, np.full((to_s - from_s) * RATE_HZ, np.nan))
    with warnings.catch_warnings(action="ignore"):  # of instants at which no station is good
        median_hz = np.nanmedian(samples_hz, axis=0)
    terminals = buffer.terminals(from_s, to_s)
    lines_mw = _by_name(list(terminals.names), terminals.mw) if terminals else {}
    return Waveforms(area, from_s, median_hz, _by_name(names, samples_hz), lines_mw)


def _by_name(names: list[str], rows: Floats) -> dict[str, Floats]:
    named: dict[str, Floats] = {}
    for number, (name, row) in enumerate(zip(names[:MOST_TRACES], rows, strict=False), 1):
        named[name if name and name not in named else f"{name} #{number}"] = row
    return named
