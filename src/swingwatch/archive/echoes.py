"""How a pair stores its frames once, and how it shows where its halves differ.

Each half keeps a whole log of its own. Where the other has already stored the very same frames, an
echo takes their place. A batch never changes, so a liar can do nothing to frames that are echoed.
"""

import math
from collections import defaultdict
from collections.abc import AsyncGenerator, Iterable, Set
from functools import lru_cache

from swingwatch.archive.batch import (
    MAX_BATCH_BYTES,
    MAX_CLAIMS,
    MAX_CONTENT_BYTES,
    Batch,
    BatchName,
    Contents,
    DamagedBatch,
    Echo,
    contents_of,
    make_batch,
    memory_bytes,
    unpack_without_layouts,
)
from swingwatch.archive.spans import Span, claims_within, merged, without
from swingwatch.phasor.codec.data import CLOCK_CODE, TIME_QUALITY_AT, layout_of
from swingwatch.phasor.codec.excerpt import Excerpt
from swingwatch.phasor.codec.framing import CHECKSUM_BYTES, checksum, kind_of
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.validity import WORST_USABLE_CLOCK_CODE

SOURCE_BYTES = 64 << 20  # read for one comparison, which bounds what a lying half can cost
MOST_SOURCES = 4096  # of one batch. A half is shown only a few hundred at a time
Frames = dict[tuple[str, float], dict[bytes, RawRun]]  # by stream and time, each with its run


class Sources:
    """The frames of some batches that may be echoed: those that no ruling can change."""

    def __init__(self) -> None:
        self.read_bytes = 0
        self.sifted_bytes = 0  # what the work of adding counts as, apart from unpacking
        self.echoed_bytes = 0  # what `runs_of` has given, and its work counted likewise
        self._runs: defaultdict[str, dict[BatchName, list[RawRun]]] = defaultdict(dict)
        self._sizes: dict[BatchName, int] = {}  # in memory and as stored, which readers both limit

    @property
    def is_full(self) -> bool:
        return self.read_bytes > SOURCE_BYTES

    def add(self, batch: Batch) -> None:
        try:
            contents = unpack_without_layouts(batch)
        except DamagedBatch:
            self.read_bytes += MAX_CONTENT_BYTES
            return
        self.add_unpacked(batch.name, contents)
        self._sizes[batch.name] = max(memory_bytes(contents), len(batch.blob))

    def add_unpacked(self, name: BatchName, contents: Contents) -> None:
        self.read_bytes += memory_bytes(contents)
        self.sifted_bytes += 256 * len(contents.runs)
        for run in filter(_is_plain, contents.runs):
            self._runs[run.stream].setdefault(name, []).append(run)

    def runs_of(self, echo: Echo) -> list[RawRun]:
        """As the half that wrote the echo had them."""
        runs = self._runs[echo.stream].get(echo.source, [])
        parts = [part for run in runs if (part := _part(run, echo)).times_s]
        self.echoed_bytes += sum(256 + 32 * len(run.times_s) for run in runs)
        self.echoed_bytes += sum(len(part.frames) for part in parts)
        for part in parts:
            part.arrival_s, part.by_standby = echo.arrival_s, not part.by_standby
        return parts

    def shorten(self, batch: Batch) -> Batch:
        """The same batch, with echoes wherever they give its very frames. It stays whole if the
        other half has made them cost more than a reader will spend."""
        if not self._runs:
            return batch
        contents, name, self.echoed_bytes = contents_of(batch), batch.name, 0
        rests = [self._rest(run, contents.echoes) for run in contents.runs]
        source_bytes = sum(self._sizes[each] for each in {e.source for e in contents.echoes})
        if source_bytes >= SOURCE_BYTES or self.echoed_bytes > MAX_CONTENT_BYTES:
            return batch
        contents.runs = [run for run in rests if run.times_s]
        span = name.start_ms, name.end_ms
        return make_batch(name.half, *span, batch.claims, contents, len(batch.blob))

    def _rest(self, run: RawRun, echoes: list[Echo]) -> RawRun:
        """Adds to `echoes`, and gives the frames that they do not stand for."""
        for name, others in self._runs[run.stream].items() if _is_plain(run) else ():
            # A source is kept for as long as the times in its name are.
            first_s = max(min(min(each.times_s) for each in others), name.start_ms / 1000)
            last_s = min(max(max(each.times_s) for each in others), name.end_ms / 1000)
            if shared := [time_s for time_s in run.times_s if first_s <= time_s <= last_s]:
                echo = Echo(name, run.stream, min(shared), max(shared), run.arrival_s)
                if _are_same(_part(run, echo), self.runs_of(echo)):
                    echoes.append(echo)
                    rest = (i for i, t in enumerate(run.times_s) if not first_s <= t <= last_s)
                    run = run.only(list(rest))
        return run


def span_of(echo: Echo) -> Span:
    return math.floor(echo.first_s * 1000), math.floor(echo.last_s * 1000) + 1


async def shortened(batches: list[Batch], others: list[Batch]) -> AsyncGenerator[bytes]:
    """Each batch with echoes of those others. It is a job for a worker process."""
    sources = _sources(others)
    for batch in batches:
        yield sources.shorten(batch).blob


def _sources(batches: list[Batch]) -> Sources:
    sources = Sources()
    for batch in batches:
        if not sources.is_full:
            sources.add(batch)
    return sources


def sources_of(batch: Batch) -> list[BatchName]:
    """Those of the other half's batches that it echoes."""
    try:
        names = {echo.source for echo in contents_of(batch).echoes}
    except DamagedBatch:
        return []
    return [name for name in names if name.half == ~batch.name.half][:MOST_SOURCES]


def echoed_frames(batch: Batch, others: list[Batch]) -> list[Batch]:
    """A further batch of that half, with the frames of those others that it echoes."""
    name, echoes, sources = batch.name, contents_of(batch).echoes, _sources(others)
    runs, found, lost = list[RawRun](), list[Span](), list[Span]()
    for echo in echoes:
        runs += (parts := sources.runs_of(echo))
        (found if parts else lost).append(span_of(echo))
        if sources.echoed_bytes > MAX_CONTENT_BYTES:
            return []
    if not runs:
        return []
    claims = claims_within(batch.claims, without(merged(found), merged(lost)))[:MAX_CLAIMS]
    made = make_batch(name.half, name.start_ms, name.end_ms, claims, Contents(runs, []))
    return [made] if len(made.blob) <= MAX_BATCH_BYTES else []


def _is_plain(run: RawRun) -> bool:
    return bool(run.configuration) and not (run.doubts or run.stretch or run.quarantined)


def _part(run: RawRun, echo: Echo) -> RawRun:
    return run.between(echo.first_s, math.nextafter(echo.last_s, math.inf))


def _are_same(run: RawRun, parts: list[RawRun]) -> bool:
    return (
        run.times_s == [time_s for part in parts for time_s in part.times_s]
        and run.frames == b"".join(part.frames for part in parts)
        and all(len(p.frames) * len(run.times_s) == len(run.frames) * len(p.times_s) for p in parts)
        and all(_read_alike(run.configuration, part.configuration) for part in parts)
    )


@lru_cache(maxsize=1024)
def _read_alike(configuration: bytes, other: bytes) -> bool:
    """Each answer of a device has another timestamp. Padding could make `other` slow to read."""
    if len(other) > 2 * len(configuration):
        return False
    return layout_of(configuration).configuration == layout_of(other).configuration


def frames_by_half(runs: Iterable[RawRun]) -> tuple[Frames, Frames]:
    """Both are empty unless each half has some."""
    usable = [run for run in runs if run.configuration and not run.quarantined]
    if len({run.by_standby for run in usable}) < 2:
        return {}, {}
    first, standby = (defaultdict[tuple[str, float], dict[bytes, RawRun]](dict) for _ in range(2))
    for run in usable:
        size, own = len(run.frames) // len(run.times_s), standby if run.by_standby else first
        for place, time_s in enumerate(run.times_s):
            own[run.stream, time_s][run.frames[place * size : (place + 1) * size]] = run
    return first, standby


def differing(runs: Iterable[RawRun]) -> list[Span]:
    """The whole seconds in which the two halves have different frames for one stream and time."""
    first, standby = frames_by_half(runs)
    shared = first.keys() & standby.keys()
    seconds = {math.floor(key[1]) for key in shared if _disagree(first[key], standby[key])}
    return merged((1000 * second, 1000 * second + 1000) for second in seconds)


def _disagree(frames: dict[bytes, RawRun], others: dict[bytes, RawRun]) -> bool:
    """Another scale changes what a frame means, unless its layout is in doubt anyway."""
    run, other = (next(iter(each.values())) for each in (frames, others))
    excerpts, is_rescaled = _common_stations(run.configuration, other.configuration)
    if run.doubts or other.doubts or not excerpts:
        return are_unlike(frames.keys(), others.keys()) or (
            is_rescaled and not run.doubts + other.doubts
        )
    return is_rescaled or are_unlike(
        set(map(excerpts[0].frames, frames)), set(map(excerpts[1].frames, others))
    )


def are_unlike(frames: Set[bytes], others: Set[bytes]) -> bool:
    return frames != others and set(map(gist, frames)) != set(map(gist, others))


def gist(frame: bytes) -> bytes:
    """The frame without the grade of a usable clock, which each concentrator gives for its own."""
    at = TIME_QUALITY_AT
    if len(frame) <= at or frame[at] & CLOCK_CODE > WORST_USABLE_CLOCK_CODE or checksum(frame):
        return frame
    content = frame[:at] + bytes([frame[at] & ~CLOCK_CODE]) + frame[at + 1 : -CHECKSUM_BYTES]
    return content + checksum(content).to_bytes(CHECKSUM_BYTES)


@lru_cache(maxsize=1024)
def _common_stations(*configurations: bytes) -> tuple[list[Excerpt], bool]:
    """What cuts two halves' frames down to those, if need be, and whether they are read otherwise.

    While new bundles are installed, honest halves have other `stations` and other signal maps.
    A CFG-3 says more than a CFG-2.
    """
    both = [layout_of(each).configuration.stations for each in configurations]
    common = set.intersection(*({(s.idcode, s.name) for s in own} for own in both))
    kept = [{at: s for at, s in enumerate(own) if (s.idcode, s.name) in common} for own in both]
    is_comparable = len(set(map(kind_of, configurations))) == 1
    is_rescaled = is_comparable and list(kept[0].values()) != list(kept[1].values())
    if not common or list(map(len, kept)) == list(map(len, both)):
        return [], is_rescaled
    return list(map(Excerpt, configurations, map(list, kept))), is_rescaled
