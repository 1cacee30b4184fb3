"""Reads one area's batches from whichever stores have them, and puts their frames in order."""

import asyncio
import itertools
import logging
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable, Iterable
from contextlib import suppress

from swingwatch.archive.batch import Batch, BatchName, Contents, DamagedBatch, contents_of, verify
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import Fetch, Fetched, Find, Found
from swingwatch.archive.spans import Claim, Span
from swingwatch.phasor.raw import RawRun

log = logging.getLogger(__name__)

PAGE_BYTES = 96 << 20  # of frames; an area within its rate stays far below


async def fetch(
    links: StoreLinks, store: str, names: list[BatchName]
) -> AsyncGenerator[list[Batch]]:
    """Leaves out those that the store has lost. Raises OSError if it stops answering."""
    while names:
        reply = await links.ask(store, Fetch(names))
        if not isinstance(reply, Fetched) or not reply.blobs:
            raise OSError(f"{store} gave no samples")
        batches = []
        for name, blob in zip(names, reply.blobs, strict=False):
            with suppress(DamagedBatch):
                batches.append(verify(blob, name))
        yield batches
        names = names[len(reply.blobs) :]


class PageReader:
    """The union of the stores' copies for a span of a minute or less."""

    def __init__(self, links: StoreLinks, area: int) -> None:
        self.batches: dict[BatchName, tuple[list[Claim], Contents]] = {}
        self.heard: set[str] = set()
        self._links, self._area = links, area
        self._room_bytes = PAGE_BYTES

    async def read(self, span: Span, enough: Callable[[dict[str, Found]], bool]) -> None:
        """Adds to `batches`. A store that is slower than `enough` others is not waited for."""
        listings = await self._links.ask_all(Find(self._area, span), Found, enough)
        self.heard = set(listings)
        for store, found in listings.items():
            wanted = [name for name in found.names if name not in self.batches]
            try:
                async for batches in fetch(self._links, store, wanted):
                    for batch in batches:
                        if self._room_bytes <= 0:
                            return
                        self._take(batch)
            except OSError:
                self.heard.discard(store)

    def claims(self) -> list[Claim]:
        return [claim for claims, _ in self.batches.values() for claim in claims]

    def contents(self) -> Contents:
        batches = [contents for _, contents in self.batches.values()]
        runs = [run for contents in batches for run in contents.runs]
        return Contents(runs, [mark for contents in batches for mark in contents.marks])

    def _take(self, batch: Batch) -> None:
        try:
            contents = contents_of(batch)
        except DamagedBatch as error:
            log.warning("area %d stored a bad batch: %s", self._area, error)
            self._room_bytes -= PAGE_BYTES // 64
            return
        self._room_bytes -= sum(
            len(run.frames) + len(run.configuration) + 32 * len(run.times_s) + 256
            for run in contents.runs
        ) + 128 * len(contents.marks)
        self.batches[batch.name] = batch.claims, contents


class Scan:
    """Reads page after page, one ahead. It waits for a slow store only if a page `lacks` something
    without it, and not again once that has been in vain."""

    def __init__(
        self,
        links: StoreLinks,
        area: int,
        prompt: set[str],
        lacks: Callable[[Span, list[Claim]], bool],
    ) -> None:
        self._links, self._area, self._prompt, self._lacks = links, area, prompt, lacks
        self._patient = True

    async def over(self, pages: Iterable[Span]) -> AsyncGenerator[tuple[Span, PageReader]]:
        reading: deque[asyncio.Task[tuple[Span, PageReader]]] = deque()
        try:
            for page in pages:
                reading.append(asyncio.create_task(self._read(page)))
                if len(reading) > 1:
                    yield await reading.popleft()
            while reading:
                yield await reading.popleft()
        finally:
            for task in reading:
                task.cancel()

    async def _read(self, page: Span) -> tuple[Span, PageReader]:
        reader = PageReader(self._links, self._area)
        await reader.read(page, self._prompt.issubset)
        heard = reader.heard
        if (
            self._patient
            and heard != set(self._links.stores)
            and self._lacks(page, reader.claims())
        ):
            await reader.read(page, lambda listings: False)
            self._patient = bool(reader.heard - heard)
        self._prompt = reader.heard or self._prompt
        return page, reader


def in_time_order(runs: list[RawRun], start_s: float, end_s: float) -> list[RawRun]:
    """Each stream's frames in [start_s, end_s), ascending and once each, without the quarantined.

    An area and its replacement may both have shipped a frame. The earlier arrival is kept.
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
        ordered += stream_runs if ascending else _untangled(stream_runs)
    return sorted(ordered, key=lambda run: (run.times_s[0], run.stream))


def _untangled(runs: list[RawRun]) -> list[RawRun]:
    runs = sorted(runs, key=lambda run: run.arrival_s)
    source_of: dict[tuple[float, bytes], int] = {}
    for index, run in enumerate(runs):
        size = len(run.frames) // len(run.times_s)
        for place, time_s in enumerate(run.times_s):
            source_of.setdefault((time_s, run.frames[place * size : (place + 1) * size]), index)
    result = []
    frames_by_time = sorted(source_of, key=lambda frame: frame[0])
    for index, group in itertools.groupby(frames_by_time, source_of.__getitem__):
        times_s, frames = zip(*group, strict=True)
        run = runs[index]
        result.append(
            RawRun(run.stream, run.configuration, run.arrival_s, b"".join(frames), list(times_s))
        )
    return result
