"""An area's raw samples as the waveforms that a person looks at."""

import math
from collections import Counter
from collections.abc import AsyncIterator, Hashable, Iterable, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

import numpy as np

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.archive.readers import Readers
from swingwatch.arrays import RATE_HZ, WINDOW_S, Floats
from swingwatch.errors import UserError
from swingwatch.gateway.signals import has_samples, phasor_of
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import FrameError
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.track import SensorKey, renames
from swingwatch.signals.swing import FAST_ABOVE_HZ

LONGEST_SPAN_S = 600
PIECE_S, EDGE_S = 30, 1  # decoded at once at most, and more on each side for the filters
MOST_BYTES = 128 << 20  # for a piece. The shortest holds 3,000 PMUs of 12 phasors at 60 frames/s
MOST_TRACES = 64  # stations, and as many lines
MOST_NAMES = 50_000  # likewise, of those that are only listed. 2,000 PMUs have under 20,000 lines
# Of the processor's time: for a read, and at most for each second of it. 2,000 PMUs take 1.7 s.
READ_S = (20.0, 4.0)
SECOND_S = (0.2, 0.004)  # for each second of an area whose `pmus` are given, and more for each PMU
SHAPE_AREAS = 16
TOPS_HZ = {RATE_HZ: FAST_ABOVE_HZ, 60: 25, 120: 50, 240: 120}  # by each rate that can be drawn


class TooMuch(UserError):
    pass


@dataclass
class Traces:
    """An area's stations or its lines. MOST_TRACES of them are kept, from the place `first` on."""

    first: int
    samples: int
    places: dict[str, int] = field(default_factory=dict)  # of all, kept or not
    kept: dict[str, Floats] = field(default_factory=dict)
    _names: dict[Hashable, str] = field(default_factory=dict)

    def put(
        self, keys: Sequence[Hashable], names: Sequence[str], rows: Floats, span: slice
    ) -> None:
        """A key is the same in every piece, whichever others are there."""
        counts = Counter(names)
        for key, given, row in zip(keys, names, rows, strict=True):
            if (name := self._names.get(key)) is None:
                if len(self.places) >= MOST_NAMES:
                    raise UserError("it has too many stations or lines to draw")
                name = given if given and counts[given] == 1 else f"{given} #{len(self.places) + 1}"
                while name in self.places:
                    name += f" #{len(self.places) + 1}"
                self._names[key], self.places[name] = name, len(self.places)
            if 0 <= self.places[name] - self.first < MOST_TRACES:
                trace = self.kept.setdefault(name, np.full(self.samples, np.nan))
                trace[span] = np.fmax(trace[span], row)

    def rename(self, key: Hashable, new_key: Hashable, name: str) -> None:
        """The trace keeps its place."""
        if (old := self._names.pop(key, None)) is None:
            return
        while not name or (name in self.places and name != old):
            name += f" #{self.places[old] + 1}"
        self._names[new_key] = name
        self.places = {name if each == old else each: at for each, at in self.places.items()}
        self.kept = {name if each == old else each: row for each, row in self.kept.items()}


@dataclass
class Waveforms:
    """Every array is at `rate` from `start_s`, and NaN where there is no good sample."""

    area: int
    start_s: int
    frequency_hz: Floats  # the median of all its stations
    stations_hz: Traces
    lines_mw: Traces
    stations_kv: Traces  # phase to neutral
    lines_mvar: Traces
    rate: int = RATE_HZ
    is_whole: bool = True  # false if acknowledged samples could not be had
    layouts: dict[str, list[list[SensorKey]]] = field(default_factory=dict)  # by stream and piece


class WaveformReader:
    def __init__(self, readers: Readers) -> None:
        self._readers = readers

    async def read(
        self,
        area: int,
        from_s: int,
        to_s: int,
        first_station: int = 0,
        first_line: int = 0,
        rate: int = RATE_HZ,
    ) -> Waveforms:
        """Raises ArchiveUnavailable, or UserError if its frames cannot be drawn."""
        samples = (to_s - from_s) * rate
        hz, mw, kv, mvar = (Traces(first, samples) for first in (first_station, first_line) * 2)
        read = Waveforms(area, from_s, np.full(samples, np.nan), hz, mw, kv, mvar, rate)
        return await self._filled(read, to_s)

    async def _filled(self, read: Waveforms, to_s: int) -> Waveforms:
        pmus = self._readers.pmus(read.area) or math.inf
        second_s = min(READ_S[1], SECOND_S[0] + SECOND_S[1] * pmus)
        limit_s = READ_S[0] + second_s * (to_s - read.start_s)
        return await self._readers.read(read.area, partial(_from_stores, read, to_s), limit_s)

    async def read_all(
        self, areas: Iterable[int], from_s: int, to_s: int, rate: int = RATE_HZ
    ) -> list[Waveforms]:
        """Leaves out the areas whose frames cannot be drawn. Raises ArchiveUnavailable."""
        read = []
        for area in areas:
            try:
                read.append(await self.read(area, from_s, to_s, rate=rate))
            except ArchiveUnavailable:
                raise
            except UserError:
                continue
        return read

    async def shape(self, areas: Iterable[int], hz: float, end: int) -> dict[int, complex]:
        """Each area's swing at that frequency in a window, in mHz, for a swing with no model."""
        rate = rate_for(hz)
        return {
            each.area: phasor_of(1000 * each.frequency_hz, hz * RATE_HZ / rate)
            for each in await self.read_all(areas, end - WINDOW_S, end, rate)
            if has_samples(each.frequency_hz)
        }


async def _from_stores(read: Waveforms, to_s: int, archive: Archive) -> Waveforms:
    start_s, piece_s = read.start_s, PIECE_S
    while piece_s := min(piece_s, to_s - start_s):
        try:
            await _read_piece(archive, read, start_s, start_s + piece_s)
            start_s += piece_s
        except TooMuch:  # a large area is read in shorter pieces
            if not (piece_s := piece_s // 2):
                raise
        except FrameError as error:
            raise UserError(f"area {read.area}'s frames cannot be read: {error}") from None
    read.layouts.clear()
    return read


async def _read_piece(archive: Archive, read: Waveforms, from_s: int, to_s: int) -> None:
    runs, padded = [], (from_s - EDGE_S, to_s + EDGE_S)
    try:
        async for run in bounded_runs(archive, read.area, *padded, read.rate):
            runs.append(run)
    except MissingSpans:
        read.is_whole = False
    _decode_into(read, runs, from_s, to_s)


async def bounded_runs(
    archive: Archive, area: int, from_s: int, to_s: int, rate: int = RATE_HZ
) -> AsyncIterator[RawRun]:
    """An area may lie, so what it would take to decode them is bounded as they come."""
    size_bytes, streams = 0, set()
    async with aclosing(archive.replay(area, from_s, to_s)) as replay:
        async for run in replay:
            if run.is_unreadable:
                continue
            size_bytes += len(run.frames)
            if (stream := (run.stream, run.configuration)) not in streams:
                streams.add(stream)  # it gets room for the whole span, however few it sent
                size_bytes += _bytes_a_second(run, rate) * (to_s - from_s)
            if size_bytes > MOST_BYTES:
                raise TooMuch(f"area {area} sends too much to draw")
            yield run


def rate_for(hz: float) -> int:
    """The least at which a picture shows a swing at its own frequency."""
    return next((rate for rate, top_hz in TOPS_HZ.items() if hz <= top_hz), max(TOPS_HZ))


def spread_over(roster: Sequence[int], first: Iterable[int]) -> list[int]:
    """The areas whose samples give a shape: these first, and then some from all over the grid."""
    ranked = [*islice(first, SHAPE_AREAS // 2), *roster[:: max(1, 2 * len(roster) // SHAPE_AREAS)]]
    return [area for area in dict.fromkeys(ranked) if area in roster][:SHAPE_AREAS]


def _bytes_a_second(run: RawRun, rate: int) -> int:
    layout = layout_of(run.configuration)
    return layout.frame_bytes * max(rate, layout.configuration.rate)


def _decode_into(read: Waveforms, runs: list[RawRun], from_s: int, to_s: int) -> None:
    buffer, padded = SampleBuffer(keep_s=PIECE_S + 3 * EDGE_S), (from_s - EDGE_S, to_s + EDGE_S)
    for run in runs:
        buffer.add(run)
    sensors, samples_hz = buffer.keyed_samples(*padded)
    if not sensors:
        return
    (own_hz, kv), power = buffer.traces(*padded, rate := read.rate)
    samples_hz = samples_hz if rate == RATE_HZ else own_hz
    inner = np.s_[:, EDGE_S * rate : -EDGE_S * rate]
    span = slice((from_s - read.start_s) * rate, (to_s - read.start_s) * rate)
    known = np.isfinite(samples_hz[inner]).any(axis=0)
    read.frequency_hz[span][known] = np.nanmedian(samples_hz[inner][:, known], axis=0)
    # A station whose rate changes keeps its trace.
    keys = [(stream, ((idcode, name, 0, 0), n)) for stream, ((idcode, name, _, _), n) in sensors]
    for stream in dict(keys):
        layouts = read.layouts.setdefault(stream, [])
        layouts.append(list(dict.fromkeys(key for own, key in keys if own == stream)))
        for old, new in renames(layouts).items():
            for traces in read.stations_hz, read.stations_kv:
                traces.rename((stream, old), (stream, new), new[0][1])
    for traces, values in (read.stations_hz, samples_hz), (read.stations_kv, kv):
        traces.put(keys, [key[0][1] for _, key in keys], values[inner], span)
    if metered := buffer.keyed_terminals(*padded):
        lines, terminals = metered
        mw, mvar = (terminals.mw, terminals.mvar) if rate == RATE_HZ else power
        read.lines_mw.put(lines, terminals.names, mw[inner], span)
        read.lines_mvar.put(lines, terminals.names, mvar[inner], span)
