"""The downloads of raw samples. Worker processes make them, and the gateway passes the bytes on."""

from collections.abc import AsyncGenerator, Callable, Iterable, Iterator
from contextlib import aclosing
from functools import partial

from swingwatch.archive.client import Archive
from swingwatch.archive.export import Format, stream_export, zipped
from swingwatch.archive.many_areas import Ending, files_of, with_list
from swingwatch.archive.readers import Readers
from swingwatch.config.halves import Side
from swingwatch.gateway.spools import Spool, Spools, closed_aside
from swingwatch.phasor.export import Piece

# Of the processor's time, for one area: for a download, and for each second of its span. A table of
# 2,000 PMUs takes a few seconds for each.
DOWNLOAD_S = (600.0, 10.0)
# At once, at least and at most. An area could otherwise wake the gateway for each frame.
PASSED_BYTES = (1 << 16, 1 << 20)

Span = tuple[float, float]
Noted = tuple[list[str], list[str]]  # the streams whose layout is in doubt, and the remarks


async def one_area(
    readers: Readers,
    spools: Spools,
    area: int,
    span: Span,
    kind: Format,
    quarantined: bool,
    side: Side | None,
    note: Callable[[Noted], None],
) -> AsyncGenerator[bytes]:
    """Raises before the first bytes if they would not be whole."""
    with spools.place() as spool:
        work = partial(_checked_export, area, span, kind, quarantined, side, spool)
        async with aclosing(readers.stream(area, work, _limit_s(span))) as results:
            async for result in results:
                if isinstance(result, bytes):
                    yield result
                else:
                    note(result)


async def many_areas(
    readers: Readers, spools: Spools, areas: Iterable[int], span: Span, kind: Format
) -> AsyncGenerator[bytes]:
    """As a zip file."""

    async def read(area: int) -> AsyncGenerator[Piece | Ending]:
        with spools.place() as spool:
            work = partial(_files, area, span, kind, spool)
            async with aclosing(readers.stream(area, work, _limit_s(span))) as results:
                async for result in results:
                    yield result

    async with aclosing(with_list((area, read(area)) for area in areas)) as files:
        async for chunk in zipped(files):
            yield chunk


def _limit_s(span: Span) -> float:
    return DOWNLOAD_S[0] + DOWNLOAD_S[1] * (span[1] - span[0])


async def _checked_export(
    area: int,
    span: Span,
    kind: Format,
    quarantined: bool,
    side: Side | None,
    spool: Spool,
    archive: Archive,
) -> AsyncGenerator[Noted | bytes]:
    remarks = await archive.check(area, *span, side)
    yield remarks.doubted, remarks.lines()
    with closed_aside(spool.close):
        chunks = stream_export(archive, area, *span, kind, spool, quarantined, side)
        async with aclosing(chunks):
            gathered, least_bytes = bytearray(), 0  # the headers wait for the first
            async for chunk in chunks:
                gathered += chunk
                for part in _taken(gathered, least_bytes):
                    yield part
                least_bytes = PASSED_BYTES[0]
            yield bytes(gathered)


def _taken(gathered: bytearray, least_bytes: int) -> Iterator[bytes]:
    while gathered and len(gathered) >= least_bytes:
        yield bytes(gathered[: PASSED_BYTES[1]])
        del gathered[: PASSED_BYTES[1]]


async def _files(
    area: int, span: Span, kind: Format, spool: Spool, archive: Archive
) -> AsyncGenerator[Piece | Ending]:
    name, gathered = "", bytearray()
    with closed_aside(spool.close):
        async with aclosing(files_of(archive, area, *span, kind, spool)) as results:
            async for result in results:
                if name and (isinstance(result, Ending) or result[0] != name):
                    yield name, bytes(gathered)
                    gathered.clear()
                if isinstance(result, Ending):
                    yield result
                    continue
                name = result[0]
                gathered += result[1]
                for part in _taken(gathered, PASSED_BYTES[0]):
                    yield name, part
