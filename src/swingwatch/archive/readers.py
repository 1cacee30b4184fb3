"""Reads areas' samples in worker processes, so that a lying area can spoil only its own part."""

import asyncio
import pickle
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from functools import lru_cache, partial
from typing import TypeVar

from swingwatch.archive.client import Acknowledged, Archive
from swingwatch.archive.errors import ArchiveUnavailable, TooCostly, Unreadable, own_part
from swingwatch.config import NodeContext
from swingwatch.net.tls import reload_certificates
from swingwatch.system.workers import Overrun, Workers

AT_ONCE = 3  # reads, each of another area

Result = TypeVar("Result")
Stream = Callable[[Archive], AsyncGenerator[Result]]  # it is pickled, and so are its results


class Readers:
    def __init__(self, context: NodeContext, shared_fds: Sequence[int] = ()) -> None:
        self._context, self._workers = context, Workers(shared_fds)
        self._running: set[int] = set()
        self._waiting: dict[asyncio.Event, int] = {}  # with the area of each
        self._pickled: tuple[object, bytes] = None, b""  # the settings, and the context with them

    @property
    def used_s(self) -> float:
        """The processor time of all its work so far."""
        return sum(self._workers.used_s.values())

    def pmus(self, area: int) -> int:
        """As the description gives them, or 0."""
        return sum(n.pmus for n in self._context.config.with_role("area") if n.number == area)

    def close(self) -> None:
        self._workers.close()

    async def read(
        self, area: int, work: Callable[[Archive], Awaitable[Result]], limit_s: float
    ) -> Result:
        """As `stream`, for one result. It waits for the area's turn."""
        async with self._turn(area):
            (result,) = [each async for each in self.stream(area, partial(_once, work), limit_s)]
        return result

    async def stream(
        self, area: int, work: Stream[Result], limit_s: float
    ) -> AsyncGenerator[Result]:
        """Raises the work's UserError, and Unreadable for any other failure of it. The caller
        limits how many run at once. `limit_s` is processor time."""
        try:
            async with aclosing(self._run(area, partial(_guarded, area, work), limit_s)) as results:
                async for result in results:
                    yield result
        except Overrun:
            raise TooCostly(f"area {area}'s samples take too long to read") from None
        except ChildProcessError as error:
            raise Unreadable(f"area {area}'s samples cannot be read: {error}") from None
        except OSError as error:
            raise ArchiveUnavailable(f"samples cannot be read just now: {error}") from None

    def _run(self, area: int, work: Stream[Result], limit_s: float) -> AsyncGenerator[Result]:
        if self._pickled[0] is not self._context.config:  # it takes 20 ms at 1,000 areas
            self._pickled = self._context.config, pickle.dumps(self._context)
        return self._workers.stream(area, partial(_with_archive, self._pickled[1], work), limit_s)

    @asynccontextmanager
    async def _turn(self, area: int) -> AsyncGenerator[None]:
        self._waiting[turn := asyncio.Event()] = area
        try:
            self._give_turns()
            await turn.wait()
            yield
        finally:
            if self._waiting.pop(turn, None) is None:
                self._running.remove(area)
            self._give_turns()

    def _give_turns(self) -> None:
        """The areas that have cost least go first."""
        used_s = self._workers.used_s
        for turn, area in sorted(self._waiting.items(), key=lambda each: used_s[each[1]]):
            if len(self._running) < AT_ONCE and area not in self._running:
                del self._waiting[turn]
                self._running.add(area)
                turn.set()


async def acknowledged_by(area: int, archive: Archive) -> Acknowledged:
    """As work for a reader, since an area chooses how many ranges it has."""
    return await archive.all_acknowledged(area)


async def _once(
    work: Callable[[Archive], Awaitable[Result]], archive: Archive
) -> AsyncGenerator[Result]:
    yield await work(archive)


async def _guarded(area: int, work: Stream[Result], archive: Archive) -> AsyncGenerator[Result]:
    with own_part(area):
        async with aclosing(work(archive)) as results:
            async for result in results:
                yield result


class KeptArchive:
    """A worker keeps its links to the stores from one job to the next."""

    def __init__(self) -> None:
        self._closing, self._settings = AsyncExitStack(), object()

    async def of(self, context: NodeContext) -> Archive:
        if (settings := (context.bundle, context.name, context.config)) != self._settings:
            reload_certificates()  # the node's key may have been replaced
            await self._closing.aclose()
            self._archive = await self._closing.enter_async_context(Archive(context))
            self._settings = settings
        return self._archive


_kept, _unpickled = KeptArchive(), lru_cache(maxsize=1)(pickle.loads)


async def _with_archive(context: bytes, work: Stream[Result]) -> AsyncGenerator[Result]:
    async with aclosing(work(await _kept.of(_unpickled(context)))) as results:
        async for result in results:
            yield result
