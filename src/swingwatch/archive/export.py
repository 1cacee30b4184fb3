"""A replay as a file or a stream of bytes: C37.118 frames, CSV or COMTRADE."""

import asyncio
import concurrent.futures
import io
import tempfile
import threading
import zipfile
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable, Iterator
from contextlib import aclosing
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, Literal, TypeVar

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import MissingSpans
from swingwatch.errors import UserError
from swingwatch.phasor.export import write_c37, write_comtrade, write_csv
from swingwatch.phasor.raw import RawRun

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

Format = Literal["c37", "csv", "comtrade"]
FORMAT_OF_SUFFIX: dict[str, Format] = {".c37": "c37", ".csv": "csv", ".cfg": "comtrade"}
CHUNK_BYTES = 1 << 18
RUNS_AT_ONCE = 64
T = TypeVar("T")


class NoSamples(UserError):
    pass


async def export(runs: AsyncGenerator[RawRun], path: Path) -> None:
    """Writes by suffix, and replaces `path` only when done. If `runs` ends with MissingSpans,
    what it gave is written all the same, with `.partial` before the suffix."""
    if (kind := FORMAT_OF_SUFFIX.get(path.suffix.lower())) is None:
        raise UserError(f"{path} must end in .c37 (frames), .csv or .cfg (COMTRADE)")
    if not path.parent.is_dir():
        raise UserError(f"there is no folder {path.parent}")
    with tempfile.TemporaryDirectory(prefix=".replay-", dir=path.parent) as folder:
        draft = Path(folder) / path.name

        def write(some: Iterable[RawRun]) -> None:
            if kind == "comtrade":
                write_comtrade(some, draft)
            else:
                with draft.open("wb") as file:
                    _write(kind, some, file)

        missing = await _Worker().convert(runs, write)
        for part in Path(folder).iterdir():
            part.replace(path.parent / (partial_name(part) if missing else part).name)
    if missing:
        raise missing


def partial_name(path: Path) -> Path:
    return path.with_stem(f"{path.stem}.partial")


async def stream_export(
    archive: Archive, area: int, from_s: float, to_s: float, kind: Format
) -> AsyncGenerator[bytes]:
    """COMTRADE comes as a zip of its two files. NoSamples is raised before the first chunk, and
    MissingSpans after the last: call `archive.check` first to know of it beforehand."""
    worker, chunks = _Worker(), asyncio.Queue[bytes](maxsize=2)

    def write(runs: Iterable[RawRun]) -> None:
        sink = _Sink(lambda chunk: worker.on_loop(chunks.put(chunk)))
        with io.BufferedWriter(sink, CHUNK_BYTES) as file:
            _write(kind, runs, file, f"area-{area}")

    converting = asyncio.create_task(worker.convert(archive.replay(area, from_s, to_s), write))
    try:
        while not (converting.done() and chunks.empty()):
            getting = asyncio.create_task(chunks.get())
            try:
                await asyncio.wait([converting, getting], return_when=asyncio.FIRST_COMPLETED)
            finally:
                getting.cancel()
            if getting.done():
                yield getting.result()
        if missing := converting.result():
            raise missing
    finally:
        converting.cancel()
        await asyncio.gather(converting, return_exceptions=True)


def _write(kind: Format, runs: Iterable[RawRun], file: BinaryIO, stem: str = "") -> None:
    if kind == "c37":
        write_c37(runs, file)
    elif kind == "csv":
        write_csv(runs, file)
    else:
        with tempfile.TemporaryDirectory(prefix="swingwatch-") as folder:
            write_comtrade(runs, Path(folder) / f"{stem}.cfg")
            with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as bundle:
                for part in sorted(Path(folder).iterdir()):
                    bundle.write(part, part.name)


class _Sink(io.RawIOBase):
    def __init__(self, deliver: Callable[[bytes], None]) -> None:
        self._deliver = deliver

    def writable(self) -> bool:
        return True

    def write(self, content: "ReadableBuffer") -> int:
        self._deliver(chunk := bytes(content))
        return len(chunk)


class _Worker:
    """Runs a blocking writer in a thread, and feeds it from the event loop at its own pace."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._lock, self._reading = threading.Lock(), asyncio.Lock()
        self._abandoned = False
        self._awaited: concurrent.futures.Future[Any] | None = None
        self._missing: MissingSpans | None = None

    async def convert(
        self, runs: AsyncGenerator[RawRun], write: Callable[[Iterable[RawRun]], None]
    ) -> MissingSpans | None:
        async with aclosing(runs):
            if not (first := await self._some(runs)):
                raise self._missing or NoSamples("the stores have no samples for that span")

            def all_runs() -> Iterator[RawRun]:
                some = first
                while some:
                    yield from some
                    some = self.on_loop(self._some(runs))

            # A thread of its own: it waits on a slow reader, and would use up the shared ones.
            thread = concurrent.futures.ThreadPoolExecutor(1)
            writing = self._loop.run_in_executor(thread, write, all_runs())
            thread.shutdown(wait=False)
            try:
                await asyncio.shield(writing)
            finally:
                with self._lock:
                    self._abandoned = True
                    if self._awaited:
                        self._awaited.cancel()
                await asyncio.gather(writing, return_exceptions=True)
                await self._reading.acquire()  # a generator cannot be closed while it runs
        return self._missing

    def on_loop(self, work: Coroutine[Any, Any, T]) -> T:
        """Called from the thread, which gets CancelledError once nobody wants its output."""
        with self._lock:
            if self._abandoned:
                work.close()
                raise concurrent.futures.CancelledError
            awaited = asyncio.run_coroutine_threadsafe(work, self._loop)
            self._awaited = awaited
        return awaited.result()

    async def _some(self, runs: AsyncGenerator[RawRun]) -> list[RawRun]:
        some: list[RawRun] = []
        try:
            async with self._reading:
                while len(some) < RUNS_AT_ONCE and (run := await anext(runs, None)):
                    some.append(run)
        except MissingSpans as error:
            self._missing = error
        return some
