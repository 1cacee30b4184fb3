"""A replay as a file or a stream of bytes: C37.118 frames, CSV or COMTRADE."""

import asyncio
import io
import tempfile
from collections.abc import (
    AsyncGenerator,
    AsyncIterable,
    Callable,
    Collection,
    Iterator,
)
from contextlib import ExitStack, aclosing
from pathlib import Path
from typing import Literal
from zipfile import ZIP_DEFLATED, ZIP_STORED, ZipFile

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import MissingSpans
from swingwatch.config.halves import Side
from swingwatch.errors import UserError
from swingwatch.phasor.doubts import blanked
from swingwatch.phasor.export import FrameCopy, Piece, as_comtrade, as_csv
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.readers.frames import FrameStore
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.system.files import replace_durably

Format = Literal["c37", "csv", "comtrade"]
Table = Callable[[FrameStore, Collection[int]], Iterator[Piece]]
TABLE_OF_SUFFIX: dict[str, Table | None] = {".c37": None, ".csv": as_csv, ".cfg": as_comtrade}
ZIP_CHUNK_BYTES = 1 << 18


class NoSamples(UserError):
    pass


async def export(runs: AsyncGenerator[RawRun], path: Path, idcodes: Collection[int] = ()) -> None:
    """Writes by suffix, and replaces `path` only when done. If `runs` ends with MissingSpans,
    what it gave is written all the same, with `.partial` before the suffix."""
    if path.suffix.lower() not in TABLE_OF_SUFFIX:
        raise UserError(f"{path} must end in .c37 (frames), .csv or .cfg (COMTRADE)")
    if not path.parent.is_dir():
        raise UserError(f"there is no folder {path.parent}")
    data = path.with_suffix(".DAT" if path.suffix.isupper() else ".dat")
    missing = None
    with tempfile.TemporaryDirectory(prefix=".replay-", dir=path.parent) as folder:
        try:
            table = TABLE_OF_SUFFIX[path.suffix.lower()]
            async for suffix, content in _pieces(runs, table, Scratch(), idcodes):
                with Path(folder, (data if suffix == ".dat" else path).name).open("ab") as draft:
                    draft.write(content)
        except MissingSpans as error:
            missing = error
        for part in Path(folder).iterdir():
            target = path.parent / (partial_name(part) if missing else part).name
            await asyncio.to_thread(replace_durably, part, target)
    if missing:
        raise missing


def partial_name(path: Path) -> Path:
    return path.with_stem(f"{path.stem}.partial")


async def stream_export(
    archive: Archive,
    area: int,
    from_s: float,
    to_s: float,
    kind: Format,
    scratch: Scratch | None = None,
    quarantined: bool = False,
    side: Side | None = None,
) -> AsyncGenerator[bytes]:
    """COMTRADE comes as a zip of its two files. NoSamples is raised before the first chunk, and
    MissingSpans at the end: call `archive.check` first to know of it beforehand."""
    runs = archive.replay(area, from_s, to_s, quarantined, side)
    async with aclosing(named_pieces(archive, area, runs, kind, scratch)) as files:
        chunks = zipped(files) if kind == "comtrade" else (content async for _, content in files)
        async for chunk in chunks:
            yield chunk


async def named_pieces(
    archive: Archive, area: int, runs: AsyncGenerator[RawRun], kind: Format, scratch: Scratch | None
) -> AsyncGenerator[Piece]:
    table = {"c37": None, "csv": as_csv, "comtrade": as_comtrade}[kind]
    async with aclosing(_pieces(runs, table, scratch or Scratch(), archive.idcodes(area))) as own:
        async for suffix, content in own:
            yield f"area-{area}{suffix}", content
    if scratch:
        await asyncio.to_thread(scratch.clear)


async def _pieces(
    runs: AsyncGenerator[RawRun],
    table: Table | None,
    scratch: Scratch,
    idcodes: Collection[int],
) -> AsyncGenerator[Piece]:
    """Frames pass straight on. A table must first see them all, to know its columns.

    Each step of the work is brief, so a slow reader holds no thread, and one that leaves ends it.
    """
    copy, store, missing, is_empty = FrameCopy(idcodes), FrameStore(scratch), None, True
    try:
        async with aclosing(runs):
            async for run in runs:
                is_empty = False
                if table is None:
                    yield ".c37", copy.encode(run)
                elif run.configuration and not run.quarantined:  # or it has no place in a table
                    await asyncio.to_thread(store.add, run.stream, run.configuration, blanked(run))
    except MissingSpans as error:
        missing = error
    if is_empty:
        raise missing or NoSamples("the stores have no samples for that span")
    pieces = table(store, idcodes) if table else iter(())
    while piece := await asyncio.to_thread(next, pieces, None):
        yield piece
    if missing:
        raise missing


class _Pipe(io.BytesIO):
    """It cannot tell its place, so a ZipFile never goes back to what has been taken from it."""

    def tell(self) -> int:
        raise io.UnsupportedOperation

    def take(self) -> bytes:
        content = self.getvalue()
        self.truncate(self.seek(0))
        return content


async def zipped(files: AsyncIterable[Piece]) -> AsyncGenerator[bytes]:
    """Each file's pieces must come together. Frames are mostly noise, and are not deflated."""
    with ZipFile(pipe := _Pipe(), "w", compresslevel=1) as bundle, ExitStack() as writing:
        current = None
        async for name, content in files:
            if name != current:
                writing.close()
                bundle.compression = ZIP_STORED if name.endswith(".c37") else ZIP_DEFLATED
                member = writing.enter_context(bundle.open(current := name, "w", force_zip64=True))
            if bundle.compression == ZIP_STORED:
                member.write(content)
            else:
                await asyncio.to_thread(member.write, content)
            if pipe.seek(0, io.SEEK_CUR) > ZIP_CHUNK_BYTES:
                yield pipe.take()
    yield pipe.take()
