"""Reads the archive. An answer is complete, or it says what is or may be missing."""

import asyncio
import math
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator, Mapping
from contextlib import aclosing, suppress
from typing import Self

import msgspec
from msgspec import Struct

from swingwatch.archive import messages
from swingwatch.archive.batch import (
    MAX_CLAIMS,
    MAX_EXTENT_MS,
    SLOT_MS,
    Batch,
    BatchName,
    Contents,
    digest_of,
)
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans, UncertainRanges
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import Described, Done, Refused, StoreStatus
from swingwatch.archive.placement import COPIES, COPIES_TO_ACKNOWLEDGE, writable_stores
from swingwatch.archive.reader import Scan, fetch, in_time_order
from swingwatch.archive.spans import (
    ALL_TIME,
    AREA_LANE,
    Claim,
    Span,
    by_lane,
    clipped,
    in_seconds,
    joined,
    merged,
    unmet,
    without,
)
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.phasor.raw import RawRun

HEALTH_S = 2.5  # a store that is down costs all of it
PAGE_MS = 60_000


class ArchiveHealth(Struct):
    stores: list[StoreStatus]  # of those that answered
    unreachable: list[str]
    acknowledging: bool  # stores on two machines are up and have room
    problems: list[str]


class Archive:
    def __init__(self, context: NodeContext) -> None:
        self._config = context.config
        self._areas = set(context.config.area_ids())
        self._links = StoreLinks(context, unsent_bytes=1 << 20)

    async def __aenter__(self) -> Self:
        self._links.dial(self._links.stores.values())
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._links.close()

    async def acknowledged(self, area: int) -> list[tuple[float, float]]:
        """Half-open spans, in Unix seconds. Raises UncertainRanges if there may be more."""
        descriptions = await self._describe(area, ALL_TIME)
        bounds = _unexpired(descriptions, ALL_TIME)
        known = {
            store: clipped(by_lane(description.promised)[AREA_LANE], bounds)
            for store, description in descriptions.items()
        }
        spans = merged(span for spans in known.values() for span in spans)
        if doubt := self._doubt(descriptions):
            message = f"area {area} may have acknowledged more than can be shown: {doubt}"
            raise UncertainRanges(message, in_seconds(spans))
        await self._write_back(area, spans, known)
        return in_seconds(spans)

    async def replay(
        self, area: int, from_s: float, to_s: float, quarantined: bool = False
    ) -> AsyncGenerator[RawRun]:
        """All that can be had, and then MissingSpans if that was not all that is acknowledged.

        With `quarantined`, gives instead the frames with absurd times that arrived in the span.
        """
        async with aclosing(self.pages(area, from_s, to_s)) as pages:
            async for start_s, end_s, contents in pages:
                if quarantined:
                    runs = [run for run in contents.runs if run.quarantined]
                    runs = [run for run in runs if start_s <= run.arrival_s < end_s]
                    runs.sort(key=lambda run: run.arrival_s)
                else:
                    runs = in_time_order(contents.runs, start_s, end_s)
                for run in runs:
                    yield run

    async def check(self, area: int, from_s: float, to_s: float) -> None:
        """Raises what a replay would, for those who must know before they start to answer."""
        async for _ in self.pages(area, from_s, to_s):
            pass

    async def pages(
        self, area: int, from_s: float, to_s: float
    ) -> AsyncGenerator[tuple[float, float, Contents]]:
        """For each minute, the whole of each batch that touches it. Raises as `replay` does."""
        asked = _span_of(from_s, to_s)
        descriptions = await self._describe(area, asked)
        bounds = _unexpired(descriptions, asked)
        promised = joined(claim for reply in descriptions.values() for claim in reply.promised)
        slots = {slot for reply in descriptions.values() for slot in reply.slots}
        found: list[Claim] = []
        answering = descriptions
        scan = Scan(
            self._links,
            area,
            set(descriptions),
            lambda page, claims: bool(unmet(promised, claims, (max(page[0], bounds[0]), page[1]))),
        )
        async with aclosing(scan.over(_pages(asked, slots))) as pages:
            async for (start_ms, end_ms), reader in pages:
                found = joined(found + reader.claims())
                if unmet(promised, found, (max(start_ms, bounds[0]), end_ms)):
                    answering = {store: answering[store] for store in reader.heard & set(answering)}
                yield max(from_s, start_ms / 1000), min(to_s, end_ms / 1000), reader.contents()
        if self._doubt(descriptions):
            bounds = asked  # whatever has expired may be held
            promised.append((AREA_LANE, *bounds))
        if missing := unmet(promised, found, bounds):
            raise MissingSpans(area, in_seconds(missing), self._doubt(answering))

    async def inventory(self, area: int) -> tuple[list[Claim], set[int]]:
        """What is promised and has not expired, and the slots that any store has."""
        descriptions = await self._describe(area, ALL_TIME)
        if doubt := self._doubt(descriptions):
            raise ArchiveUnavailable(f"area {area}'s samples cannot all be listed: {doubt}")
        since_ms, _ = _unexpired(descriptions, ALL_TIME)
        claims = (claim for reply in descriptions.values() for claim in reply.promised)
        promised = joined((lane, max(start, since_ms), end) for lane, start, end in claims)
        return promised, {slot for reply in descriptions.values() for slot in reply.slots}

    async def batches(
        self, area: int, slot: int, is_wanted: Callable[[BatchName], bool]
    ) -> AsyncGenerator[list[Batch]]:
        """Those that start in that slot, as they are stored, and each once."""
        request = messages.Find(area, (slot * SLOT_MS, (slot + 1) * SLOT_MS))
        listings = await self._links.ask_all(
            request, messages.Found, lambda found: found.keys() >= self._links.up.keys()
        )
        had: set[BatchName] = set()
        for store, found in listings.items():
            names = [n for n in found.names if n.slot == slot and n not in had and is_wanted(n)]
            with suppress(OSError):  # another store may have the rest
                async for batches in fetch(self._links, store, names):
                    had.update(batch.name for batch in batches)
                    yield batches

    async def health(self) -> ArchiveHealth:
        replies = await self._links.ask_all(messages.GetStatus(), StoreStatus, timeout_s=HEALTH_S)
        stores = [replies[name] for name in self._links.stores if name in replies]
        unreachable = [name for name in self._links.stores if name not in replies]
        writable = {node.name for node in writable_stores(self._config)}
        roomy = [store.name for store in stores if store.name in writable and store.room_bytes > 0]
        acknowledging = self._links.are_independent(roomy)
        problems = []
        if not acknowledging:
            problems.append(
                "no raw samples are being acknowledged: that needs stores on two machines "
                "(in two sites, if there are three) that are up and have room"
            )
        problems += [f"{name} does not answer" for name in unreachable]
        problems += [f"{store.name}: {problem}" for store in stores for problem in store.problems]
        for name in self._config.archive.retiring:
            done = {s.name for s in stores if name in s.caught_up_with and name in s.retiring}
            state = "can now be removed" if done >= writable else "is still needed"
            problems.append(f"{name} is retiring, and {state}")
        return ArchiveHealth(stores, unreachable, acknowledging, problems)

    async def retain(
        self,
        name: str,
        from_s: float,
        to_s: float,
        areas: Iterable[int] | None = None,
        rank: int = 0,
    ) -> None:
        """Keeps up to half an hour of samples beyond the retention, within `archive.held_bytes`.

        Calls with one name add up, so it is safe to repeat. The lowest rank is released first.
        Returns once two machines have synced it, and raises ArchiveUnavailable if they do not.
        """
        msgspec.convert(name, messages.SealedName)
        named = None if areas is None else sorted(self._areas.intersection(areas))
        hold = messages.Hold(name, *_span_of(from_s, to_s), named, rank)
        done = await self._links.ask_all(messages.PutHold(hold), Done, self._links.are_independent)
        if not self._links.are_independent(done):
            raise ArchiveUnavailable(f"fewer than two machines have recorded the hold of {name}")

    async def holds(self) -> list[messages.Hold]:
        """As each store lists them, so with repeats. Raises ArchiveUnavailable."""
        listings = await self._links.ask_all(
            messages.ListHolds(), messages.Held, self._links.are_independent
        )
        if not listings:
            raise ArchiveUnavailable("no store says which samples are held")
        return [hold for listing in listings.values() for hold in listing.holds]

    async def put_sealed(self, name: str, content: bytes, *, is_urgent: bool = False) -> None:
        """Returns once three machines have synced it and read it back, or two independent ones
        if it is urgent. Safe to repeat."""
        msgspec.convert(name, messages.SealedName)
        if len(content) > messages.MAX_SEALED_BYTES:
            raise ValueError(f"{name} is over {messages.MAX_SEALED_BYTES} bytes")
        machines = {node.name: node.machine for node in writable_stores(self._config)}
        needed = max(COPIES_TO_ACKNOWLEDGE, min(COPIES, len(set(machines.values()))))
        needed = COPIES_TO_ACKNOWLEDGE if is_urgent else needed

        def copies(replies: Mapping[str, messages.StoreMessage]) -> int:
            done = {store for store, reply in replies.items() if isinstance(reply, Done)}
            copied = {machines[store] for store in done if store in machines}
            return len(copied) if self._links.are_independent(done) else min(1, len(copied))

        request = messages.PutSealed(name, content)
        replies = await self._links.ask_all(
            request, messages.StoreMessage, lambda replies: copies(replies) >= needed
        )
        if any(isinstance(r, Refused) and r.reason == "conflict" for r in replies.values()):
            raise UserError(f"{name} is already sealed, with other content")
        if copies(replies) < needed:
            raise ArchiveUnavailable(
                f"only {copies(replies)} of {needed} copies of {name} were made"
            )

    async def has_sealed(self, timeout_s: float) -> bool:
        """Whether any store that answers in that time holds sealed records."""
        listings = await self._links.ask_all(
            messages.ListSealed(), messages.SealedNames, timeout_s=timeout_s
        )
        return any(listing.names for listing in listings.values())

    async def get_sealed(self, name: str) -> bytes:
        msgspec.convert(name, messages.SealedName)
        listings = await self._links.ask_all(
            messages.ListSealed(only=name),
            messages.SealedNames,
            lambda listings: any(name in listing.names for listing in listings.values()),
        )
        for store in (store for store, listing in listings.items() if name in listing.names):
            reply = await self._links.ask(store, messages.GetSealed(name))
            if isinstance(reply, messages.Sealed) and digest_of(reply.content) == reply.digest:
                return reply.content
        raise ArchiveUnavailable(f"none of the {len(listings)} stores that answer can give {name}")

    async def _describe(self, area: int, span: Span) -> dict[str, Described]:
        if area not in self._areas:
            raise UserError(f"the cluster has no area {area}")
        for attempt in range(5):  # stores that have just started are current within moments
            await asyncio.sleep(0.1 * attempt)
            descriptions = await self._links.ask_all(
                messages.Describe(area, span), Described, lambda r: not self._doubt(r)
            )
            if not self._doubt(descriptions) or self._links.stores.keys() - descriptions.keys():
                break
        if not descriptions:
            raise ArchiveUnavailable("no store answers: is the cluster running?")
        return descriptions

    def _doubt(self, descriptions: dict[str, Described]) -> str:
        """Each promise is on two independent stores, so it takes two such to hide one."""
        stores = set(self._links.stores).union(*(reply.stores for reply in descriptions.values()))
        silent = sorted(stores - descriptions.keys())
        behind = sorted(store for store, reply in descriptions.items() if not reply.current)
        if not self._links.are_independent(silent + behind):
            return ""
        causes = [f"no answer from {', '.join(silent)}"] if silent else []
        causes += [f"{', '.join(behind)} not caught up since starting"] if behind else []
        return "; ".join(causes)

    async def _write_back(self, area: int, spans: list[Span], known: dict[str, list[Span]]) -> None:
        """Puts `spans` on two machines, so that a range once shown is never taken back."""
        holders = {store for store, held in known.items() if not without(spans, held)}

        def enough(done: Mapping[str, Done]) -> bool:
            return self._links.are_independent(holders | done.keys())

        if not spans or enough({}):
            return
        lacking = merged(span for held in known.values() for span in without(spans, held))
        for first in range(0, len(lacking), MAX_CLAIMS):
            claims = [(AREA_LANE, *span) for span in lacking[first : first + MAX_CLAIMS]]
            done = await self._links.ask_all(messages.Promise(area, claims), Done, enough)
            if not enough(done):
                raise ArchiveUnavailable(f"area {area}'s ranges are recorded on only one machine")


def _span_of(from_s: float, to_s: float) -> Span:
    if not from_s < to_s:
        raise UserError("a span must end after it starts")
    first_s, last_s = (bound / 1000 for bound in ALL_TIME)
    # Rounding first keeps a range's own ends, which are whole milliseconds, from growing by one.
    start, end = (round(min(max(t, first_s), last_s - 1) * 1000, 2) for t in (from_s, to_s))
    return math.floor(start), math.ceil(end)


def _unexpired(descriptions: dict[str, Described], span: Span) -> Span:
    return max(span[0], *(reply.expired_before_ms for reply in descriptions.values())), span[1]


def _pages(span: Span, slots: set[int]) -> Iterator[Span]:
    reaches = ((slot * SLOT_MS, (slot + 1) * SLOT_MS + MAX_EXTENT_MS) for slot in slots)
    for start, end in clipped(reaches, span):
        for page_start in range(start, end, PAGE_MS):
            yield page_start, min(end, page_start + PAGE_MS)
