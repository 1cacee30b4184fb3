"""Old records, packed into segments in the stores, and the catalogue that finds them."""

import asyncio
import bisect
from collections.abc import AsyncIterator, Sequence

import msgspec
import numpy as np
import zstandard
from msgspec import Struct

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable, SealedGone
from swingwatch.ledger import keys
from swingwatch.ledger.chain import BrokenChain, Entry, RecordsLost, Slot, Unavailable
from swingwatch.ledger.etcd import TIMEOUT_S, Etcd, Json, past, put
from swingwatch.ledger.stored import read_records
from swingwatch.ledger.summed import read_summed, summed_put
from swingwatch.record import Series

SEGMENT_FORMAT, SEGMENT_PREFIX = 1, "ledger-"
BLOCK_RECORDS = 64  # compressed together; a lookup unpacks one block
CACHED_SEGMENTS = 8  # the largest page of ambient records spans six
CATALOGUE_PAGE = 4096


def segment_name(last_sequence: int, last_hash: str) -> str:
    """Known from the next record alone, so the chain can be walked back with no catalogue."""
    return f"{SEGMENT_PREFIX}{last_sequence:012d}-{last_hash[:32]}"


class Summary(Struct, array_like=True):
    """A segment's line in the catalogue."""

    first_sequence: int
    last_sequence: int
    name: str
    ends: dict[Series, tuple[int, int]]  # the least and greatest window end


class Segment(Struct, kw_only=True):
    format: int = SEGMENT_FORMAT
    first_sequence: int
    previous_hash: str
    last_hash: str
    slots: list[Slot]
    blocks: list[bytes]

    @classmethod
    def pack(cls, entries: Sequence[Entry]) -> "Segment":
        compress = zstandard.ZstdCompressor(write_checksum=True).compress
        bodies = [entry.body for entry in entries]
        return cls(
            first_sequence=entries[0].sequence,
            previous_hash=entries[0].previous_hash,
            last_hash=entries[-1].hash,
            slots=[entry.slot for entry in entries],
            blocks=[
                compress(b"\n".join(bodies[start : start + BLOCK_RECORDS]))
                for start in range(0, len(bodies), BLOCK_RECORDS)
            ],
        )

    def summary(self) -> Summary:
        last_sequence = self.first_sequence + len(self.slots) - 1
        ends: dict[Series, tuple[int, int]] = {}
        for series, end, _ in self.slots:
            least, greatest = ends.get(series, (end, end))
            ends[series] = min(least, end), max(greatest, end)
        name = segment_name(last_sequence, self.last_hash)
        return Summary(self.first_sequence, last_sequence, name, ends)

    def block_from(self, sequence: int) -> list[Entry]:
        """That record and the rest of its block."""
        block, skipped = divmod(sequence - self.first_sequence, BLOCK_RECORDS)
        try:
            bodies = zstandard.decompress(self.blocks[block]).split(b"\n")
        except zstandard.ZstdError as error:
            raise BrokenChain(f"sealed record {sequence} is damaged: {error}") from None
        return [Entry(number, body) for number, body in enumerate(bodies[skipped:], sequence)]


def catalogue_writes(summary: Summary) -> list[Json]:
    return [
        put(keys.SEALED, b"%d" % summary.last_sequence),
        *summed_put(keys.segment(summary.last_sequence), msgspec.msgpack.encode(summary)),
    ]


async def fetch_segment(store: Archive, name: str) -> Segment | None:
    """None if no store has it."""
    try:
        segment = msgspec.msgpack.decode(await store.get_sealed(name), type=Segment)
    except SealedGone:
        return None
    except ArchiveUnavailable as error:
        raise Unavailable(str(error)) from None
    except msgspec.DecodeError as error:
        raise BrokenChain(f"{name} is damaged: {error}") from None
    if segment.format > SEGMENT_FORMAT:
        raise Unavailable(f"{name} has format {segment.format}, which needs a newer swingwatch")
    if segment.summary().name != name:
        raise BrokenChain(f"{name} holds other records")
    return segment


async def segments_after(
    sequence: int, etcd: Etcd, store: Archive
) -> AsyncIterator[tuple[Summary, list[Slot]]]:
    """Newest first, along the chain from the oldest record in etcd, whether listed or not.

    If one is lost, its line stands for all that is left. It has no slots, so those stay in etcd.
    """
    for oldest in await read_records(etcd, 0, 1, TIMEOUT_S):
        last, last_hash = oldest.sequence - 1, oldest.previous_hash
        while last > sequence:
            if not (segment := await fetch_segment(store, name := segment_name(last, last_hash))):
                yield Summary(sequence + 1, last, name, {}), []
                return
            yield segment.summary(), segment.slots
            last, last_hash = segment.first_sequence - 1, segment.previous_hash


class SealedRecords:
    """Reads what has left etcd. The catalogue only grows, so it is fetched once."""

    def __init__(self, etcd: Etcd, store: Archive) -> None:
        self._etcd, self._store = etcd, store
        self._catalogue: list[Summary] = []
        self._ends: dict[Series, np.ndarray] = {}  # of each line, as a year has 40,000
        self._segments: dict[str, Segment] = {}
        self._refreshing = asyncio.Lock()

    async def block_from(self, sequence: int) -> list[Entry]:
        if sequence > self.sealed_until():
            await self._refresh()
        if sequence > self.sealed_until():
            await self._add_unlisted()
        if sequence > self.sealed_until():
            raise Unavailable(f"record {sequence} is neither in etcd nor sealed")
        at = bisect.bisect_left(self._catalogue, sequence, key=lambda line: line.last_sequence)
        return (await self.segment_with(sequence, self._catalogue[at])).block_from(sequence)

    async def lines(self) -> list[Summary]:
        """Of all that has left etcd, oldest first."""
        await self._refresh()
        await self._add_unlisted()
        return list(self._catalogue)

    async def losses(self) -> list[RecordsLost]:
        """By the lists that the stores give. Raises Unavailable or BrokenChain."""
        lines = await self.lines()
        gone = await self._store.sealed_gone(line.name for line in lines) if lines else set()
        spans: list[tuple[int, int]] = []
        for line in (line for line in lines if line.name in gone):
            goes_on = spans and spans[-1][1] + 1 == line.first_sequence
            spans.append((spans.pop()[0] if goes_on else line.first_sequence, line.last_sequence))
        return [RecordsLost(*span) for span in spans]

    async def segment_with(self, sequence: int, line: Summary) -> Segment:
        """Raises RecordsLost. A line that was listed as lost may stand for several segments."""
        name, last = line.name, line.last_sequence
        while segment := await self._segment(name):
            if segment.first_sequence <= sequence:
                return segment
            name = segment_name(last := segment.first_sequence - 1, segment.previous_hash)
        raise RecordsLost(line.first_sequence, last)

    async def locate(
        self, series: Series, from_end: int, to_end: int, limit: int
    ) -> dict[Slot, int]:
        """The sequence of every sealed version of at least the first `limit` windows."""
        await self._refresh()
        found: dict[Slot, int] = {}
        spans = self._ends.get(series, np.empty((0, 2), int))
        if added := [line.ends.get(series, (0, -1)) for line in self._catalogue[len(spans) :]]:
            spans = self._ends[series] = np.concatenate([spans, added])
        at = -1
        while (later := (spans[at + 1 :, 0] <= to_end) & (spans[at + 1 :, 1] >= from_end)).any():
            line = self._catalogue[at := at + 1 + int(later.argmax())]
            segment = await self.segment_with(line.last_sequence, line)
            for sequence, slot in enumerate(segment.slots, segment.first_sequence):
                if slot.series == series and from_end <= slot.end <= to_end:
                    found[slot] = sequence
            ends = sorted({slot.end for slot in found})
            if len(ends) >= limit:  # later segments matter only if they revise these windows
                to_end = ends[limit - 1]
        return found

    def sealed_until(self) -> int:
        return self._catalogue[-1].last_sequence if self._catalogue else 0

    async def _refresh(self) -> None:
        async with self._refreshing:
            while True:
                start = keys.segment(self.sealed_until() + 1)
                stop = past(keys.SEGMENTS)
                page = await read_summed(self._etcd, start, stop, limit=CATALOGUE_PAGE)
                self._catalogue += [msgspec.msgpack.decode(p.value, type=Summary) for p in page]
                if len(page) < CATALOGUE_PAGE:
                    return

    async def _add_unlisted(self) -> None:
        """Bodies leave etcd before their segment is listed: long before, if its quota is full."""
        segments = segments_after(self.sealed_until(), self._etcd, self._store)
        unlisted = [line async for line, _ in segments]
        async with self._refreshing:
            until = self.sealed_until()
            self._catalogue += [line for line in reversed(unlisted) if line.last_sequence > until]

    async def _segment(self, name: str) -> Segment | None:
        segment = self._segments.pop(name, None) or await fetch_segment(self._store, name)
        if segment:
            self._segments[name] = segment
        if len(self._segments) > CACHED_SEGMENTS:
            del self._segments[next(iter(self._segments))]
        return segment
