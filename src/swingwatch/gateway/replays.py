"""The downloads of raw samples. Worker processes make them, and the gateway passes the bytes on."""

from collections.abc import AsyncGenerator, Callable, Iterable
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
PASSED_BYTES = 1 << 16  # at least, at once. An area could otherwise wake the gateway for each frame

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
            yield await anext(chunks, b"")  # at once, since the headers wait for it
            gathered = bytearray()
            async for chunk in chunks:
                gathered += chunk
                if len(gathered) >= PASSED_BYTES:
                    yield bytes(gathered)
                    gathered.clear()
            yield bytes(gathered)


async def _files(
    area: int, span: Span, kind: Format, spool: Spool, archive: Archive
) -> AsyncGenerator[Piece | Ending]:
    name, gathered = "", bytearray()
    with closed_aside(spool.close):
        async with aclosing(files_of(archive, area, *span, kind, spool)) as results:
            async for result in results:
                is_more = not isinstance(result, Ending) and result[0] == name
                if name and (not is_more or len(gathered) >= PASSED_BYTES):
                    yield name, bytes(gathered)
                    gathered.clear()
                if isinstance(result, Ending):
                    yield result
                else:
                    name = result[0]
                    gathered += result[1]
