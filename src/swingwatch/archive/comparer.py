"""Holds a half's batches until they have been compared with what the other half has stored.

Frames that are the same are then replaced by echoes (`echoes.py`). A standby compares every batch,
and the first half only its backlog. The other half may lie, so a worker process unpacks them.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import Collection
from functools import partial

from swingwatch.archive.batch import LONGEST_READ_S, Batch, BatchName
from swingwatch.archive.copies import Copies
from swingwatch.archive.echoes import SOURCE_BYTES, shortened
from swingwatch.archive.limits import AREA_NAMES, ITEMS_PER_MESSAGE
from swingwatch.archive.sender import Sender, Shipment
from swingwatch.archive.spans import Span, clipped, merged
from swingwatch.config.halves import area_of
from swingwatch.system.workers import Workers

log = logging.getLogger(__name__)

ECHO_AFTER_S = 3.2  # by when an area has stored the frames that its standby has just packed
COMPARED_MS = 300_000  # of samples at once, which is about as much as a store lists
APART_MS = 20_000  # batches with more between them are compared separately
COMPARE_S = 3.0  # after which the frames that are not matched yet are sent as they are
SHORTENED_BYTES_PER_S = 1e6  # of its own batches, at least. A core does over ten times as much
STORED_TWICE = "cannot compare with the other half, so frames are stored twice"
LOOK_AGAIN_S = 0.2
CROSSING_S = 90.0  # for which the other half's batches may be on their way from another site
SMALL_BACKLOG_MS = 30_000  # is then sent whole, and does not wait until a store has been rebuilt
RETRY_S = (1.0, 10.0)  # while they are: a quarter of their age, within these bounds


class Comparer:
    def __init__(self, sender: Sender, half: int, spooled: Collection[BatchName]) -> None:
        self._sender, self._links, self._half = sender, sender.links, half
        self._spooled, self._retry_at_s = spooled, 0.0
        self._task: asyncio.Task[None] | None = None
        self._workers = Workers()
        self._shortening: asyncio.Task[None] | None = None

    def wake(self) -> None:
        if self._held() and (not self._task or self._task.done()):
            self._task = asyncio.create_task(self._run())

    def stop(self) -> None:
        """What it holds is sent as it is."""
        for task in filter(None, (self._task, self._shortening)):
            task.cancel()
        self._workers.close()
        for each in self._held():
            each.is_held = False

    def _held(self) -> list[Shipment]:
        return [each for each in self._sender.shipments.values() if each.is_held]

    async def _run(self) -> None:
        """The newest and the oldest take turns, since a large area always has new ones due."""
        turns = itertools.cycle([_newest, _oldest])
        while held := self._held():
            now_s = time.monotonic()
            due = [each for each in held if max(each.since_s, each.compare_at_s) <= now_s]
            has_stores = self._links.are_independent(self._links.up)
            if due and has_stores and self._sender.may_ask():
                await self._compare(next(turns)(due))
                self._sender.send()
                continue
            if not has_stores and any(each.since_s < now_s - RETRY_S[0] for each in due):
                self._sender.dial_all()
            wait_s = min(each.since_s for each in held) - now_s
            await asyncio.sleep(max(wait_s, LOOK_AGAIN_S))

    async def _compare(self, due: list[Shipment]) -> None:
        copies, sources, room_bytes = Copies(self._links, area_of(self._half)), [], SOURCE_BYTES
        names = [each.batch.name for each in due]
        span = min(name.start_ms for name in names), max(name.end_ms for name in names)
        self._sender.charge(1 + AREA_NAMES / ITEMS_PER_MESSAGE)
        try:
            ready = None
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(COMPARE_S):
                    enough = self._links.are_independent
                    await copies.look(span, enough, self._is_others, self._has_homes)
                    ready = self._not_crossing(due, copies)
                    copies.keep_only(merged(_span_of(each) for each in ready))
                    while copies.pending and room_bytes > 0:
                        if batch := await copies.take():
                            sources.append(batch)
                            room_bytes -= len(batch.blob)
            due = self._not_behind_slow_links(due) if ready is None else ready
            blobs = await self._shorten([each.batch for each in due], sources)
        except Exception:  # whatever the other half has stored, it must not hold these up
            log.exception(STORED_TWICE)
            blobs = [each.batch.blob for each in due]
        self._sender.charge(copies.names_asked / ITEMS_PER_MESSAGE)
        for each, blob in zip(due, blobs, strict=True):
            each.is_held, each.shortened, each.since_s = False, blob, time.monotonic()

    async def _shorten(self, batches: list[Batch], sources: list[Batch]) -> list[bytes]:
        """Those that are not done in time stay whole. The job then goes on, since the next is quick
        once the worker knows the layouts."""
        blobs: list[bytes] = []
        wait_s = COMPARE_S + sum(len(each.blob) for each in batches) / SHORTENED_BYTES_PER_S

        async def run(*given: list[Batch]) -> None:
            job = partial(shortened, *given)
            try:
                async for blob in self._workers.stream(self._half, job, wait_s + LONGEST_READ_S):
                    blobs.append(blob)
            except Exception as error:
                log.warning("%s: %r", STORED_TWICE, error)

        if batches and sources and (not self._shortening or self._shortening.done()):
            await run([], [])  # which starts the worker, if need be
            self._shortening = asyncio.create_task(run(batches, sources))
            await asyncio.wait([self._shortening], timeout=wait_s)
        return blobs + [each.blob for each in batches[len(blobs) :]]

    def _is_others(self, name: BatchName) -> bool:
        return name.half != self._half

    def _has_homes(self, stores: Collection[str]) -> bool:
        """Other stores usually hold nothing, so their listings alone make no source safe."""
        return self._links.are_independent(home for home in self._sender.homes if home in stores)

    def _not_crossing(self, due: list[Shipment], copies: Copies) -> list[Shipment]:
        """Puts off those whose sources are on their way from another site, and gives the others.

        The same frames must not cross a slow link again because they are late. Stores bring over
        all that any of them has, so a lying half cannot make a batch wait for ever.
        """
        far = set(filter(self._links.is_far, copies.heard))
        has_near_home = not all(map(self._links.is_far, self._sender.homes))
        near = copies.heard - far if has_near_home else set()  # or nothing would ever come there
        crossing = copies.keep_only_safe(near or copies.heard)
        spans = merged((name.start_ms, name.end_ms) for name in crossing if far)
        is_coming = copies.catching_up & near and not self._is_small_and_overdue(due)
        patience_s = math.inf if is_coming else CROSSING_S
        late = [each for each in due if clipped(spans, _span_of(each))]
        return self._without_put_off(due, late, patience_s)

    def _is_small_and_overdue(self, due: list[Shipment]) -> bool:
        totals_ms = itertools.accumulate(name.end_ms - name.start_ms for name in self._spooled)
        is_overdue = any(time.monotonic() - each.since_s >= CROSSING_S for each in due)
        return is_overdue and all(each <= SMALL_BACKLOG_MS for each in totals_ms)

    def _not_behind_slow_links(self, due: list[Shipment]) -> list[Shipment]:
        """After too few stores have answered. A link that is that slow needs no more to carry."""
        if not any(map(self._links.is_far, self._links.up)):
            return due
        self._sender.dial_all()
        return self._without_put_off(due, due, CROSSING_S)

    def _without_put_off(
        self, due: list[Shipment], late: list[Shipment], patience_s: float
    ) -> list[Shipment]:
        """Puts off the late ones that are not too old for that. All that wait are tried again
        together, since each try costs every store a listing."""
        now_s, late = time.monotonic(), [each for each in late if _age_s(each) < patience_s]
        if late and self._retry_at_s <= now_s:
            oldest_s = max(map(_age_s, late + self._held()))
            self._retry_at_s = now_s + min(max(oldest_s / 4, RETRY_S[0]), RETRY_S[1])
        for each in late:
            each.compare_at_s = self._retry_at_s
        return [each for each in due if each.compare_at_s <= now_s]


def _span_of(shipment: Shipment) -> Span:
    return shipment.batch.name.start_ms, shipment.batch.name.end_ms


def _age_s(shipment: Shipment) -> float:
    return max(time.monotonic() - shipment.since_s, time.time() - shipment.batch.name.end_ms / 1000)


def _newest(due: list[Shipment]) -> list[Shipment]:
    """And those near to it in time."""
    newest_ms = max(each.batch.name.start_ms for each in due)
    since_ms = max(_runs(due)[-1][0], newest_ms - COMPARED_MS + 1)
    return [each for each in due if each.batch.name.start_ms >= since_ms]


def _oldest(due: list[Shipment]) -> list[Shipment]:
    start_ms, end_ms = _runs(due)[0]
    until_ms = min(end_ms, start_ms + COMPARED_MS)
    return [each for each in due if each.batch.name.start_ms < until_ms]


def _runs(due: list[Shipment]) -> list[Span]:
    return merged((each.batch.name.start_ms, each.batch.name.end_ms + APART_MS) for each in due)
