"""Unpacks one area's batches, a bounded part at a time, and puts their frames in order."""

import asyncio
import itertools
import logging
import math
import time
from collections import OrderedDict, defaultdict, deque
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from swingwatch.archive.additions import Additions
from swingwatch.archive.batch import (
    MAX_CONTENT_BYTES,
    Batch,
    BatchName,
    Contents,
    DamagedBatch,
    Echo,
    check_layouts,
    memory_bytes,
    unpack_without_layouts,
)
from swingwatch.archive.copies import Copies
from swingwatch.archive.echoes import Sources, differing, gist, span_of
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import Found
from swingwatch.archive.pairs import Pair
from swingwatch.archive.spans import ALL_TIME, Claim, Span, claims_within, joined, merged, without
from swingwatch.config.halves import name_of
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.raw import RawRun, ruled

log = logging.getLogger(__name__)

PART_BYTES = 96 << 20  # of frames in memory. A page with more is read in several parts
PAGE_BYTES = 8 << 30  # bounds the work that a liar can cause. An area cannot read as much
# After this much, the rest is read in the order in which it was stored, so that an area that has
# been taken over cannot bury what it stored before. An honest minute must fit on either side.
SOUND_BYTES = PAGE_BYTES // 2
PAGE_S = 120  # of the processor's time to unpack, likewise in two halves. 2,000 PMUs take 5 s
FETCH_COST_BYTES = 1 << 20  # what asking for one more batch counts as


class PageReader:
    """The union of the stores' copies for a span of a minute or less."""

    def __init__(self, links: StoreLinks, area: int, half: int | None = None) -> None:
        """With a `half`, it reads only what that half of a pair had."""
        self.copies = Copies(links, area)
        self.claims: list[Claim] = []
        self._half, self._span, self._part = half, ALL_TIME, Contents([], [])
        self._part_bytes = self._page_bytes = self._bad_batches = 0
        self._page_s = 0.0
        # The latest of a pair's batches, since several of the other half's may echo each.
        self._unpacked = OrderedDict[BatchName, tuple[Contents, int]]()
        self._unpacked_bytes, self._has_echoes = 0, False

    @property
    def is_overfull(self) -> bool:
        return self._page_bytes > PAGE_BYTES or self._page_s > PAGE_S

    @property
    def _is_sound(self) -> bool:
        return self._page_bytes <= SOUND_BYTES and self._page_s <= PAGE_S / 2

    @property
    def settled_ms(self) -> int:
        """No pending batch starts earlier."""
        return min(name.start_ms for name in self.copies.pending)

    async def read(self, span: Span, enough: Callable[[dict[str, Found]], bool]) -> None:
        """Adds to the part. A store that is slower than `enough` others is not waited for."""
        self._span = span
        await self.copies.look(span, enough, lambda name: self._half in (None, name.half))
        await self.read_on()

    async def read_on(self) -> None:
        """Until the part is full, or no batch is pending."""
        copies = self.copies
        while copies.pending and self._part_bytes < PART_BYTES:
            if self.is_overfull:
                copies.unfetched.add(copies.pending.popleft())
            elif batch := await copies.take():
                was_sound = self._is_sound
                await self._unpack(batch)
                if was_sound and not self._is_sound:
                    copies.put_first_stored_first()
                await asyncio.sleep(0)
        self.claims = joined(self.claims)

    def take_part(self) -> Contents:
        part, self._part, self._part_bytes = self._part, Contents([], []), 0
        return part

    async def _unpack(self, batch: Batch) -> None:
        """A bad batch accounts for no time, so a span that rests on it is reported as missing."""
        try:
            own = self._recall(batch.name) or self._unpack_anew(batch)
            echoed, lost = await self._echoed(own.echoes, ~batch.name.half)
            with self._timed():
                check_layouts(contents := replace(own, runs=own.runs + echoed))
        except DamagedBatch as error:
            self._note_bad(batch.name, error)
            return
        self._part.extend(contents)
        self._part_bytes += memory_bytes(contents)
        self.claims += (
            claims_within(batch.claims, without([ALL_TIME], lost)) if lost else batch.claims
        )

    def _note_bad(self, name: BatchName, error: DamagedBatch) -> None:
        if not self._bad_batches:
            log.warning("%s stored a bad batch: %s", name_of(name.half), error)
        self._bad_batches += 1
        self._page_bytes += MAX_CONTENT_BYTES

    def _recall(self, name: BatchName) -> Contents | None:
        if name not in self._unpacked:
            return None
        self._unpacked.move_to_end(name)
        return self._unpacked[name][0]

    @contextmanager
    def _timed(self) -> Iterator[None]:
        """A small batch can be slow to read."""
        started_s = time.thread_time()
        try:
            yield
        finally:
            self._page_s += time.thread_time() - started_s

    def _unpack_anew(self, batch: Batch) -> Contents:
        with self._timed():
            contents = unpack_without_layouts(batch)
        self._page_bytes += (size_bytes := memory_bytes(contents))
        self._has_echoes |= bool(contents.echoes)
        if self._has_echoes:
            self._unpacked[batch.name] = contents, size_bytes
            self._unpacked_bytes += size_bytes
            while self._unpacked_bytes > PART_BYTES:
                self._unpacked_bytes -= self._unpacked.popitem(last=False)[1][1]
        return contents

    async def _source(self, name: BatchName) -> Contents | None:
        if contents := self._recall(name):
            return contents
        self._page_bytes += FETCH_COST_BYTES
        try:
            return self._unpack_anew(batch) if (batch := await self.copies.peek(name)) else None
        except DamagedBatch as error:
            self._note_bad(name, error)
            return None

    async def _echoed(self, echoes: list[Echo], other_half: int) -> tuple[list[RawRun], list[Span]]:
        """The frames that they stand for, and the times of any that are lost."""
        sources, runs, lost = Sources(), list[RawRun](), list[Span]()
        from_s, to_s = (edge_ms / 1000 for edge_ms in self._span)
        echoes = [e for e in echoes if e.last_s >= from_s and e.first_s < to_s]
        for name in {echo.source for echo in echoes}:
            may_read = name.half == other_half and not (sources.is_full or self.is_overfull)
            if may_read and (source := await self._source(name)):
                sources.add_unpacked(name, source)
        self._page_bytes += sources.sifted_bytes
        for echo in echoes:
            runs += (parts := sources.runs_of(echo))
            if not parts:
                lost.append(span_of(echo))
            if sources.echoed_bytes > MAX_CONTENT_BYTES:
                raise DamagedBatch("its echoes stand for more than a batch can hold")
        self._page_bytes += sources.echoed_bytes
        return runs, merged(lost)


class Scan:
    """Reads page after page, one ahead. It waits for a slow store only if a page `lacks` something
    without it, and not again once that has been in vain."""

    def __init__(
        self,
        links: StoreLinks,
        area: int,
        half: int | None,
        prompt: set[str],
        lacks: Callable[[Span, PageReader], bool],
    ) -> None:
        self._links, self._area, self._prompt, self._lacks = links, area, prompt, lacks
        self._half, self._patient = half, True

    async def over(self, pages: Iterable[Span]) -> AsyncGenerator[tuple[Span, PageReader]]:
        """Once for each part, which the caller takes. A page's last part leaves nothing pending."""
        unread = iter(pages)
        reading: deque[tuple[Span, asyncio.Task[PageReader]]] = deque()
        try:
            while True:
                for page in itertools.islice(unread, 2 - len(reading)):
                    reading.append((page, asyncio.create_task(self._read(page))))
                if not reading:
                    return
                page, task = reading.popleft()
                reader = await task
                while reader.copies.pending:
                    yield page, reader
                    await reader.read_on()
                    await self._look_again(page, reader)
                yield page, reader
        finally:
            for _, task in reading:
                task.cancel()

    async def _read(self, page: Span) -> PageReader:
        reader = PageReader(self._links, self._area, self._half)
        await reader.read(page, self._prompt.issubset)
        await self._look_again(page, reader)
        return reader

    async def _look_again(self, page: Span, reader: PageReader) -> None:
        heard = reader.copies.heard
        is_short = heard != set(self._links.stores) and not reader.copies.pending
        if self._patient and is_short and self._lacks(page, reader):
            await reader.read(page, lambda listings: False)
            self._patient = bool(reader.copies.heard - heard)
        self._prompt = set(reader.copies.heard) or self._prompt


class Sorter:
    """Puts a page's frames in order across its parts, by keeping back those that may be early."""

    def __init__(self, additions: Additions | None = None, pair: Pair | None = None) -> None:
        self._pair = pair
        self._waiting, self._additions = Contents([], []), additions
        self.differing: list[Span] = []  # where the halves of a pair do

    def add(self, part: Contents, start_s: float, settled_s: float, end_s: float) -> list[RawRun]:
        """No later part of the page has a frame from before `settled_s`, or a ruling on one."""
        self._waiting.extend(part)
        rulings = [each for each in self._waiting.rulings if each.seconds[1] + 1 > settled_s]
        runs = ruled(self._waiting.runs, self._waiting.rulings)
        added = self._additions.spans(runs) if self._additions else []
        self.differing = merged(self.differing + differing(runs) + added)
        if self._pair:
            self._pair.note(runs)
            runs = self._pair.under_one_map(runs)
            if settled_s >= end_s:
                self._pair.end_page(start_s, end_s)
        if settled_s >= end_s:
            self._waiting = Contents([], [])
            return in_time_order(runs, start_s, end_s)
        settled_s = math.floor(settled_s)  # a ruling may move a frame within its second
        room_bytes, early = PART_BYTES, in_time_order(runs, settled_s, end_s)
        for run in sorted(early, key=lambda run: -run.times_s[-1]):
            if (room_bytes := room_bytes - memory_bytes(Contents([run], []))) < 0:
                # As when a timestamp stands still. The latest are the likeliest to be early.
                settled_s = math.nextafter(run.times_s[-1], math.inf)
                break
        if memory_bytes(Contents([], [], rulings)) > PART_BYTES:  # frames then keep their doubts
            rulings = []
        self._waiting = Contents(in_time_order(early, settled_s, end_s), [], rulings)
        return in_time_order(runs, start_s, settled_s)


def in_time_order(runs: list[RawRun], start_s: float, end_s: float) -> list[RawRun]:
    """Each stream's frames in [start_s, end_s), ascending and once each, without the quarantined.

    An area and its replacement may both have shipped a frame. The surer is kept, or the earlier.
    """
    by_stream = defaultdict(list)
    for run in runs:
        if not run.quarantined:
            inside = start_s <= min(run.times_s) and max(run.times_s) < end_s
            part = run if inside else run.between(start_s, end_s)
            if part.times_s:
                by_stream[run.stream].append(part)
    ordered = []
    for stream_runs in by_stream.values():
        stream_runs.sort(key=lambda run: run.times_s[0])
        times_s = [time_s for run in stream_runs for time_s in run.times_s]
        ascending = all(map(float.__lt__, times_s, times_s[1:]))
        ascending &= all(run.configuration for run in stream_runs)
        ordered += stream_runs if ascending else _untangled(stream_runs)
    return sorted(ordered, key=lambda run: (run.times_s[0], run.stream))


def _untangled(runs: list[RawRun]) -> list[RawRun]:
    # Halves with other maps or scales must not take turns, as that would look like a swing.
    layouts = (layout_of(each) for each in {run.configuration for run in runs} if each)
    is_mixed = len({layout.configuration for layout in layouts}) > 1

    def preference(run: RawRun) -> tuple[bool, int, bool, float]:
        doubt = max(run.doubts, default=0)
        return not run.configuration, doubt, is_mixed and run.by_standby, run.arrival_s

    runs = sorted(runs, key=preference)
    source_of: dict[bytes, tuple[float, int]] = {}
    for index, run in enumerate(runs):
        size = len(run.frames) // len(run.times_s)
        for place, time_s in enumerate(run.times_s):
            source_of.setdefault(run.frames[place * size : (place + 1) * size], (time_s, index))
    if len(source_of) > len({time_s for time_s, _ in source_of.values()}):
        side_of: dict[bytes, bool] = {}  # of two halves' frames with the same values, one is given
        for frame, (_, index) in list(source_of.items()):
            if side_of.setdefault(gist(frame), side := runs[index].by_standby) != side:
                del source_of[frame]
    result = []
    frames_by_time = sorted(source_of, key=lambda frame: source_of[frame][0])
    for index, group in itertools.groupby(frames_by_time, lambda frame: source_of[frame][1]):
        frames = list(group)
        times_s = [source_of[frame][0] for frame in frames]
        result.append(replace(runs[index], frames=b"".join(frames), times_s=times_s))
    return result
