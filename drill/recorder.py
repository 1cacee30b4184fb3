"""Behaves as a cluster's clients do, and writes down all that they are told."""

import asyncio
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, asynccontextmanager, suppress
from itertools import chain, cycle, pairwise
from typing import Literal, get_args

import aiohttp
import msgspec
from aiohttp.http_exceptions import HttpProcessingError

from drill import observations as seen
from drill.history import DEADLINE_S, FramesDigest, Key, Span, key_of, merged
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import HalvesDiffer
from swingwatch.cluster.readiness import operator_session
from swingwatch.cluster.survey import gateway_urls
from swingwatch.config import NodeContext
from swingwatch.config.halves import Side, standbys_in
from swingwatch.errors import UserError
from swingwatch.gateway.events import StreamEvent
from swingwatch.gateway.follow import read_stream
from swingwatch.gateway.overdue import Overdue, has_deadline
from swingwatch.ledger.chain import Entry
from swingwatch.ledger.client import Ledger, Unavailable
from swingwatch.ledger.events import KEPT_EVENTS
from swingwatch.phasor.codec.framing import idcode_of
from swingwatch.record import Record, Series

HEARTBEAT_GAP_S = 2.5  # a living gateway says something every 2 s
PROBE_S = 0.25
ANSWER_S = 1.0
RANGE_QUERIES_PER_S = 40
SPOT_REPLAY_S = 5.0
READ_BACK_S = 30.0  # without another record
AREAS_AT_ONCE = 4
EDGE_S = 0.02  # over half of the time between two frames, so that their spans join
CONNECTING_S = 2.0  # a range begins with an area's first stream, and the others follow within this
_FAILURES = (aiohttp.ClientError, HttpProcessingError, OSError, UserError)


class Recorder:
    def __init__(
        self,
        context: NodeContext,
        session: aiohttp.ClientSession,
        archive: Archive,
        note: Callable[[seen.Observation], None],
    ) -> None:
        self.note, self.archive = note, archive
        self.one_failure_at_most = True  # P5 promises replays only then
        self.probe_s = PROBE_S  # between two lookups, and between two replays
        self.honest_sides: dict[int, Side] = {}  # for the areas in which one half forges frames
        self._context, self._session = context, session
        self._urls, self._areas = gateway_urls(context.config), context.config.area_ids()
        areas = context.config.with_role("area")
        self._with_several_streams = {area.number for area in areas if len(area.streams) > 1}
        self._served: list[Key] = []
        self._sides = get_args(Side)[: 1 + bool(context.config.with_role("standby"))]
        self._stood_in: set[tuple[int, int]] = set()  # an area, and a window that its standby had
        self._promised: dict[int, list[Span]] = defaultdict(list)

    @classmethod
    @asynccontextmanager
    async def open(
        cls, context: NodeContext, note: Callable[[seen.Observation], None]
    ) -> AsyncIterator["Recorder"]:
        async with operator_session(context) as session, Archive(context) as archive:
            yield cls(context, session, archive, note)

    @asynccontextmanager
    async def watching(self) -> AsyncIterator[None]:
        jobs = [job(url) for url in self._urls for job in (self._listen, self._look_up)]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(j) for j in [*jobs, self._poll_ranges(), self._spot_check()]]
            from_s = time.time() + ANSWER_S
            yield
            self.note(seen.Watched(from_s, time.time()))
            await asyncio.sleep(DEADLINE_S)
            for task in tasks:
                task.cancel()

    async def read_everything_back(self) -> None:
        """The ledger, directly and through each gateway, the alarms, and every promised frame."""
        with suppress(Unavailable):
            await self._read_ledger_back()
        for url in self._urls:
            status, body = await self._get(url, f"alarms/log?limit={KEPT_EVENTS}", READ_BACK_S)
            if status == 200:
                self.note(seen.AlarmsReadBack(url, body))
        # All ranges come first. Otherwise those of later areas would grow during the replays.
        await self._for_each_area(self._ask_ranges)
        await self._for_each_area(self._read_area_back)

    async def _for_each_area(self, job: Callable[[int], Awaitable[None]]) -> None:
        areas = iter(self._areas)

        async def work() -> None:
            for area in areas:
                await job(area)

        await asyncio.gather(*(work() for _ in range(AREAS_AT_ONCE)))

    async def _read_area_back(self, area: int) -> None:
        for span in self._promised[area]:
            self.note(await self._replay(area, span))
        self.note(await self._read_repeats(area))

    async def _listen(self, url: str) -> None:
        sequence: int | None = None
        while True:
            heard_s: list[float] = []  # the first and last of an unbroken run of events
            connected_s = 0.0
            try:
                async with aclosing(read_stream(self._session, url, sequence)) as events:
                    async for event in events:
                        now_s = time.time()
                        if heard_s and now_s - heard_s[1] > HEARTBEAT_GAP_S:
                            self.note(seen.Listening(url, *heard_s))
                            heard_s = []
                        heard_s = [heard_s[0] if heard_s else now_s, now_s]
                        sequence = event.id or sequence
                        connected_s = connected_s or now_s
                        self._note_event(url, now_s, event, connected_s)
            except _FAILURES:
                pass
            finally:
                if heard_s:
                    self.note(seen.Listening(url, *heard_s))
            await asyncio.sleep(PROBE_S)

    def _note_event(self, url: str, at_s: float, event: StreamEvent, connected_s: float) -> None:
        if event.name in ("record", "late"):
            self.note(seen.Streamed(url, at_s, event.data, event.name == "late", connected_s))
            self._served.append(key_of(record := msgspec.json.decode(event.data, type=Record)))
            if has_deadline(record):
                self._stood_in.update((area, record.window.end) for area in standbys_in(record))
        elif event.name == "overdue":
            end = msgspec.json.decode(event.data, type=Overdue).window.end
            self.note(seen.SaidOverdue(url, at_s, end))

    async def _look_up(self, url: str) -> None:
        """The newest record is the one that a lagging gateway is likeliest to deny."""
        while True:
            await asyncio.sleep(self.probe_s)
            await self._ask(url, "window", "latest", None)
            for series, end, version in self._served[-1:] + _one_of(self._served):
                await self._ask(url, series, end, random.choice([None, version]))

    async def _ask(
        self, url: str, series: Series, end: int | Literal["latest"], version: int | None
    ) -> None:
        asked_s, query = time.time(), f"series={series}" + f"&version={version}" * bool(version)
        status, body = await self._get(url, f"windows/{end}?{query}")
        if status in (200, 404):
            found = body if status == 200 else None
            self.note(seen.LookedUp(url, asked_s, time.time(), series, end, version, found))

    async def _poll_ranges(self) -> None:
        for area in cycle(self._areas):
            await asyncio.sleep(max(1 / RANGE_QUERIES_PER_S, 2 / len(self._areas)))
            await self._ask_ranges(area)

    async def _ask_ranges(self, area: int) -> None:
        for url in random.sample(self._urls, len(self._urls)):
            status, body = await self._get(url, f"areas/{area}/acknowledged")
            if status == 200:
                ranges = msgspec.convert(msgspec.json.decode(body)["ranges"], list[Span])
                if area in self._with_several_streams:
                    ranges = [(a + CONNECTING_S, b) for a, b in ranges if a + CONNECTING_S < b]
                self.note(seen.Acknowledged(area, time.time(), ranges))
                self._promised[area] = merged(self._promised[area] + ranges)
                return

    async def _spot_check(self) -> None:
        """Replays the newest promises while the faults are still in force."""
        while True:
            await asyncio.sleep(self.probe_s)
            area = random.choice(self._areas)
            if self.one_failure_at_most and self._promised[area] and area not in self.honest_sides:
                from_s, to_s = self._promised[area][-1]
                replay = await self._replay(area, (max(from_s, to_s - SPOT_REPLAY_S), to_s))
                if replay.digest or self.one_failure_at_most:
                    self.note(replay)

    async def _replay(self, area: int, span: Span) -> seen.Replayed:
        asked_s, digest = time.time(), FramesDigest()
        try:
            for part, side in await self._parts(area, span):
                async for run in self.archive.replay(area, *part, side=side):
                    digest.add(idcode_of(run.frames), run.frames, run.times_s)
        except UserError as error:
            return seen.Replayed(area, asked_s, *span, None, str(error))
        return seen.Replayed(area, asked_s, *span, digest.text(), stamped=digest.stamped())

    async def _parts(self, area: int, span: Span) -> list[tuple[Span, Side | None]]:
        """As the manual says: where a replay finds that the halves differ, it asks for one."""
        edges = [*span]
        try:
            if area in self.honest_sides:
                await self.archive.check(area, *span)
        except HalvesDiffer as differ:
            edges[1:1] = chain(*differ.spans)
        parts = zip(pairwise(edges), cycle([None, self.honest_sides.get(area)]))
        return [(part, side) for part, side in parts if part[0] < part[1]]

    async def _read_repeats(self, area: int) -> seen.Repeats:
        repeats, spans = seen.Repeats(area, {}), self._promised[area]
        for half, side in zip((area, ~area), self._sides if spans else (), strict=False):
            pages, stored = self.archive.pages(area, spans[0][0], spans[-1][1] + 0.002, side), []
            with suppress(UserError):  # the replay of that span has said so
                async for _, _, page in pages:
                    stored += [(r.times_s[0] - EDGE_S, r.times_s[-1] + EDGE_S) for r in page.runs]
                    repeats.ages_s |= {
                        mark.window_end: mark.whole_age_s
                        for mark in page.marks
                        if mark.version == 1 and mark.whole_age_s != 0
                        if ((area, mark.window_end) in self._stood_in) == (half != area)
                    }
            repeats.stored[half] = merged(stored)
        return repeats

    async def _read_ledger_back(self) -> None:
        asked_s = time.time()
        entries: list[Entry] = []
        async with Ledger(self._context) as ledger:
            while page := await ledger.page(entries[-1].sequence if entries else 0):
                entries += page
        self.note(seen.ReadBack("ledger", asked_s, [entry.body for entry in entries]))
        for url in self._urls:
            self.note(seen.ReadBack(url, asked_s, await self._read_through(url, len(entries))))

    async def _read_through(self, url: str, count: int) -> list[bytes]:
        """Resumes as any client would, so that a cut stream is not taken for lost records."""
        bodies: list[bytes] = []
        give_up_s = time.monotonic() + READ_BACK_S
        while len(bodies) < count and time.monotonic() < give_up_s:
            with suppress(*_FAILURES):
                async with aclosing(read_stream(self._session, url, len(bodies))) as events:
                    async for event in events:
                        if event.id is not None:
                            bodies.append(event.data)
                            give_up_s = time.monotonic() + READ_BACK_S
                        if len(bodies) >= count or time.monotonic() > give_up_s:
                            break
            await asyncio.sleep(PROBE_S)
        return bodies

    async def _get(self, url: str, path: str, wait_s: float = ANSWER_S) -> tuple[int | None, bytes]:
        with suppress(*_FAILURES):
            async with asyncio.timeout(wait_s), self._session.get(f"{url}/v1/{path}") as response:
                return response.status, await response.read()
        return None, b""


def _one_of(keys: list[Key]) -> list[Key]:
    return [random.choice(keys)] if keys else []
