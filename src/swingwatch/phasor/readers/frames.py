"""C37.118 frames on disk: raw files, and what captures and exports share with them."""

import logging
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import groupby
from pathlib import Path

import numpy as np

from swingwatch.arrays import Floats, Ints, Readings
from swingwatch.phasor.codec.configuration import Configuration
from swingwatch.phasor.codec.data import Layout, layout_of
from swingwatch.phasor.codec.framing import UNREAD_VERSION, FrameSplitter, idcode_of
from swingwatch.phasor.codec.proposal import DRAFTED_FRAMES, stream_signals
from swingwatch.phasor.codec.trios import settled_by
from swingwatch.phasor.copies import Angles, Copies, Pmu, pmu_of
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.doubts import blanked
from swingwatch.phasor.frequency import MAX_STREAM_RATE, MIN_RATE
from swingwatch.phasor.liveness import levels_kv
from swingwatch.phasor.raw import UNCONFIRMED
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.source import (
    BadFile,
    Sensor,
    SensorSource,
    open_binary,
)
from swingwatch.phasor.readers.spans import SpanReader
from swingwatch.phasor.readers.timeline import SURVEYED_ROWS, stretches
from swingwatch.phasor.signal_map import SignalMap
from swingwatch.phasor.track import SensorKey, Track, renames, sensor_keys
from swingwatch.phasor.twins import twin_named
from swingwatch.phasor.validity import SampleFault, faults
from swingwatch.phasor.waiting import settled_runs

COMPARED_S = 3  # on each side
READ_BYTES = 1 << 16
MAX_STREAMS = 2000  # counting each configuration of a stream

log = logging.getLogger(__name__)


class StoredFrames:
    """The data frames of one stream under one configuration."""

    def __init__(self, stream: str, layout: Layout, scratch: Scratch) -> None:
        self.stream, self.layout, self._scratch = stream, layout, scratch
        self._stamps_s, self._offsets = array("d"), array("q")

    def add(self, frames: bytes) -> None:
        start = self._scratch.size
        self._stamps_s.extend(self.layout.stamps_s(frames))
        self._offsets.extend(range(start, start + len(frames), self.layout.frame_bytes))
        self._scratch.write(frames)

    @cached_property
    def times_s(self) -> Floats:
        """In order."""
        return np.sort(self._stamps_s)

    @cached_property
    def _offsets_by_time(self) -> Ints:
        return np.array(self._offsets)[np.argsort(self._stamps_s, kind="stable")]

    def between(self, start_s: float, end_s: float) -> bytes:
        """In the order in which they came, which shows a clock that steps back."""
        offsets = self._offsets_by_time[slice(*np.searchsorted(self.times_s, [start_s, end_s]))]
        return self._scratch.read(sorted(offsets.tolist()), self.layout.frame_bytes)

    def angles(self, start_s: int, end_s: int) -> Angles:
        """For finding copies."""
        rate, pmus = self.layout.configuration.rate, [*map(pmu_of, sensor_keys(self.layout))]
        if not (MIN_RATE <= rate <= MAX_STREAM_RATE and (frames := self.between(start_s, end_s))):
            return Angles(self.stream, pmus, np.full((3, len(pmus), end_s - start_s), np.nan), 1)
        (track := Track(self.layout, end_s - start_s)).add(frames)
        return Angles(self.stream, pmus, track.values(start_s, end_s), rate)

    def in_time_order(self, first: int, stop: int) -> bytes:
        """The frames at those places of `times_s`."""
        offsets = self._offsets_by_time[first:stop]
        return self._scratch.read(offsets.tolist(), self.layout.frame_bytes)


class FrameStore:
    """Sorts data frames by stream and configuration."""

    def __init__(self, scratch: Scratch) -> None:
        self._scratch = scratch
        self.parts: dict[tuple[str, Configuration], StoredFrames] = {}

    def add(self, stream: str, configuration: bytes, frames: bytes) -> None:
        layout = layout_of(configuration)
        if (key := (stream, layout.configuration)) not in self.parts:
            if len(self.parts) == MAX_STREAMS:
                raise BadFile(f"it has more than {MAX_STREAMS} streams and configurations")
            self.parts[key] = StoredFrames(stream, layout, self._scratch)
        self.parts[key].add(frames)


def station_names(configuration: Configuration) -> list[str]:
    """Names that are blank or repeated get the station's position."""
    counts = Counter(station.name for station in configuration.stations)
    return [
        station.name
        if station.name and counts[station.name] == 1
        else f"{station.name or f'stream {configuration.idcode}'} #{position}"
        for position, station in enumerate(configuration.stations, 1)
    ]


def sources_of(
    name: str,
    arrivals: Iterable[tuple[str, list[bytes]]],
    scratch: Scratch,
    signal_map: SignalMap,
    heeds_change_bit: bool,
) -> list[SensorSource]:
    """`arrivals` are (sender, frames) in the order of sending."""
    store, decoders, lost = FrameStore(scratch), dict[str, StreamDecoder](), 0
    for run in settled_runs(arrivals, decoders, heeds_change_bit):
        if max(run.doubts, default=0) > UNCONFIRMED:
            lost += len(run.times_s)
        if not run.is_unreadable:
            store.add(run.stream, run.configuration, blanked(run))
    stored = list(store.parts.values())
    if not stored:
        errors = [decoder.error for decoder in decoders.values() if decoder.error]
        raise BadFile(
            f"its {lost} data frames come without a CFG-2 or CFG-3 frame that decodes them"
            + (f" ({errors[0]})" if errors else "")
            if lost
            else "it holds no C37.118 data frames"
        )
    if lost:
        log.warning(
            "%s: left out all or part of %d data frames whose layout is in doubt: their size or"
            " their change bit shows a configuration that was not captured",
            *(name, lost),
        )
    usable = [p for p in stored if MIN_RATE <= p.layout.configuration.rate <= MAX_STREAM_RATE]
    slow = f"rate is outside {MIN_RATE} to {MAX_STREAM_RATE} frames a second"
    if not usable:
        raise BadFile(f"its {slow}")
    if len(usable) < len(stored):
        log.warning("%s: left out %d streams whose %s", name, len(stored) - len(usable), slow)
    # A capture's sender may have another port in the next file.
    layouts = defaultdict(list)
    for part in usable:
        if signal_map.rows:
            part.layout = Layout(part.layout.configuration, signal_map)
        places = range(0, len(part.times_s), len(part.times_s) // SURVEYED_ROWS + 1)
        settled = settled_by(part.layout, (part.in_time_order(at, at + 1) for at in places))
        if settled != part.layout.configuration:
            part.layout = Layout(settled, signal_map)
        if signal_map.draft is not None:
            signal_map.draft += stream_signals(part.layout, part.in_time_order(0, DRAFTED_FRAMES))
        layouts[part.stream].append(sensor_keys(part.layout))
    renamed = {stream: renames(own) for stream, own in layouts.items()}
    usable = [part for part in usable if not all(own.is_dropped for own in part.layout.mapped)]
    if not usable:
        raise BadFile("the map drops all its stations")
    is_named, originals = not heeds_change_bit, _originals(usable)
    return [
        _FrameSource(name, part, is_named, renamed[part.stream], originals, signal_map)
        for part in usable
    ]


def _originals(parts: list[StoredFrames]) -> dict[tuple[str, Pmu], str]:
    """The station of which another stream's is a copy, as their noise shows midway."""
    if len({part.stream for part in parts}) < 2:
        return {}
    midway_s = int(np.median([part.times_s[len(part.times_s) // 2] for part in parts]))
    sent = [part.angles(midway_s - COMPARED_S, midway_s + COMPARED_S) for part in parts]
    (copies := Copies()).recognise(sent)
    names = dict[Pmu, str]()
    for part, own in zip(parts, sent, strict=True):
        names = dict(zip(own.pmus, station_names(part.layout.configuration), strict=True)) | names
    firsts = {(s, pmu): copies.first_of(s, pmu) for s, pmus, *_ in sent for pmu in pmus}
    return {key: names[first] for key, first in firsts.items() if first != key[1]}


class _FrameSource(SensorSource):
    """The stations of one stream under one configuration."""

    def __init__(
        self,
        name: str,
        stored: StoredFrames,
        is_named: bool,
        renamed: dict[SensorKey, SensorKey],
        originals: dict[tuple[str, Pmu], str],
        signal_map: SignalMap,
    ) -> None:
        stream = stored.stream.rpartition("/")[0] if is_named else ""
        configuration = stored.layout.configuration
        channel = f"{configuration.rate}/s"
        self.sensors, layout = [], stored.layout
        self._reader = SpanReader(name, stored.between, layout, range(len(layout.mapped)))
        keys = sensor_keys(layout)
        self._rows = [row for row, own in enumerate(layout.mapped) if not own.is_dropped]
        names = station_names(configuration)
        for row, station in ((row, names[row]) for row in self._rows):
            terminals = tuple(layout.terminal_names[at] for at in self._reader.rows_of([row])[1])
            earlier = ""
            if keys[row] in renamed:
                earlier, (_, station, _, _) = station, renamed[keys[row]][0]
                terminals = tuple(own.replace(earlier, station, 1) for own in terminals)
            stated, said = configuration.stations[row], layout.mapped[row].frequency
            found_as = originals.get((stored.stream, pmu_of(keys[row])), "")
            self.sensors.append(
                Sensor(
                    said.station or station,
                    channel,
                    terminals=terminals,
                    stream=stream,
                    idcode=stated.idcode,
                    sender=configuration.idcode if stated.name == (earlier or station) else None,
                    alias=earlier,
                    area=said.area,
                    same_as=layout.mapped[row].original or found_as,
                )
            )
        found = stretches(f"{name}, idcode {configuration.idcode}", stored.times_s)
        self.spans = [(first_s, last_s + 1 / configuration.rate) for first_s, last_s in found]
        self.summary = f"C37.118 frames of idcode {configuration.idcode}; {channel[:-2]} a second"
        self._stored, self._signal_map = stored, signal_map
        midway_s = (found[0][0] + found[0][1]) / 2
        if frames := stored.between(midway_s, midway_s + 1):
            self._reader.name_problems(layout.unread(measured := layout.decode(frames)))
            levels = levels_kv(measured.magnitude_v / 1000, measured.magnitude_v.shape[1])
            self._reader.highest_kv = float(levels.max())
            worst = faults(measured, layout.time_quality(frames)).min(axis=1)
            for fault, count in Counter(worst[worst > 0].tolist()).items():
                self.summary += (
                    f"; flagged: {SampleFault(fault).name.lower().replace('_', ' ')} ({count})"
                )

    def keep_to(self, rows: Sequence[int]) -> None:
        places = sorted(self._rows[row] for row in rows)
        layout = Layout(self._stored.layout.configuration, self._signal_map, places)
        self._reader = self._reader.narrowed(layout, places)

    def samples(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        return self._reader.samples(start_s, end_s).take(self._places(rows)[0], axis=0)

    def readings(self, rows: Sequence[int], start_s: float, end_s: float) -> Readings:
        return self._reader.readings(start_s, end_s).of(*self._places(rows))

    def terminals(self, rows: Sequence[int], start_s: float, end_s: float) -> Floats:
        return self._reader.terminals(start_s, end_s).take(self._places(rows)[1], axis=1)

    def _places(self, rows: Sequence[int]) -> tuple[list[int], list[int]]:
        return self._reader.rows_of([self._rows[row] for row in rows])


def frames_in_file(path: Path) -> Iterator[tuple[str, list[bytes]]]:
    splitter, twins = FrameSplitter(), dict[int, str]()

    def sender_of(frame: bytes) -> str:
        if (twin := twin_named(frame)) is not None:
            twins[idcode_of(frame)] = twin
        return twins.get(idcode_of(frame), "")

    def by_sender(frames: list[bytes]) -> Iterator[tuple[str, list[bytes]]]:
        return ((sender, list(own)) for sender, own in groupby(frames, sender_of))

    with open_binary(path) as file:
        while content := file.read(READ_BYTES):
            yield from by_sender(splitter.feed(content))
    yield from by_sender(splitter.finish())
    if splitter.has_version_3:
        log.warning("%s: its %s", path.name, UNREAD_VERSION)
    elif splitter.skipped_bytes:
        log.warning("%s: skipped %d damaged bytes", path.name, splitter.skipped_bytes)
