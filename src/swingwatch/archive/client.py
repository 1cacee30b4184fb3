"""Reads the archive. An answer is complete, or it says what is or may be missing."""

import asyncio
import math
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator, Mapping
from contextlib import aclosing, contextmanager
from dataclasses import dataclass
from functools import reduce
from typing import Self

import msgspec
from msgspec import Struct

from swingwatch.archive import messages
from swingwatch.archive.additions import Additions
from swingwatch.archive.batch import (
    MAX_CLAIMS,
    MAX_EXTENT_MS,
    SLOT_MS,
    Batch,
    BatchName,
    Contents,
    digest_of,
)
from swingwatch.archive.copies import Copies
from swingwatch.archive.coverage import streams_by_lane
from swingwatch.archive.errors import (
    ArchiveUnavailable,
    HalvesDiffer,
    MissingSpans,
    OutOfOrder,
    SealedGone,
    Seconds,
    UncertainRanges,
    UnknownArea,
)
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import Described, Done, Refused, StoreStatus
from swingwatch.archive.pairs import Pair
from swingwatch.archive.placement import COPIES, COPIES_TO_ACKNOWLEDGE, writable_stores
from swingwatch.archive.reader import PAGE_BYTES, PageReader, Scan, Sorter
from swingwatch.archive.remarks import Remarks
from swingwatch.archive.sequence import SequenceCheck
from swingwatch.archive.spans import (
    ALL_TIME,
    AREA_LANE,
    Claim,
    Span,
    by_lane,
    claims_within,
    clipped,
    common,
    in_seconds,
    is_lane_of,
    joined,
    merged,
    unmet,
    without,
)
from swingwatch.config import ClusterConfig, NodeContext
from swingwatch.config.halves import Side
from swingwatch.errors import UserError
from swingwatch.phasor.raw import RawRun

HEALTH_S = 2.5  # a store that is down costs all of it
PAGE_MS = 60_000
NO_STORE = "no store answers: is the cluster running?"
Lanes = Mapping[int, list[Span]]


class Acknowledged(Struct):
    """Half-open spans, in Unix seconds."""

    ranges: list[Seconds]  # every frame that the area received for these times is stored
    streams: dict[str, list[Seconds]]  # and every frame of that stream for these, which lie outside


class ArchiveHealth(Struct):
    stores: list[StoreStatus]  # of those that answered
    unreachable: list[str]
    acknowledging: bool  # stores on two machines are up and have room
    problems: list[str]


@dataclass
class Inventory:
    """What the stores should have of one area."""

    promised: list[Claim]  # within `kept`
    kept: list[Span]  # the times that have not expired, or are held
    expired_before_ms: int
    slots: set[int]  # that any store has
    has_left: bool  # the area is no longer in the cluster
    backlogs: list[tuple[int, int, int]]  # as in `Described`


class Archive:
    def __init__(self, context: NodeContext) -> None:
        context.follow(lambda: self._take_settings(context.config))
        is_gateway = any(node.name == context.name for node in context.config.with_role("gateway"))
        self._links = StoreLinks(context, unsent_bytes=1 << 20, may_stripe=is_gateway)
        self._prompt = set(self._links.stores)  # those that `batches` waits for
        self._doubts: list[str] | None = None

    def _take_settings(self, config: ClusterConfig) -> None:
        self._config, self._areas = config, set(config.area_ids())

    async def __aenter__(self) -> Self:
        self._links.dial(self._links.stores.values())
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._links.close()

    def idcodes(self, area: int) -> list[int]:
        """Of each of the area's streams."""
        nodes = (node for node in self._config.with_role("area") if node.number == area)
        return [stream.idcode for node in nodes for stream in node.streams]

    async def acknowledged(self, area: int) -> list[Seconds]:
        """The area's own ranges."""
        return (await self.all_acknowledged(area)).ranges

    async def all_acknowledged(self, area: int) -> Acknowledged:
        """Raises UncertainRanges if there may be more."""
        descriptions = await self._describe(area, ALL_TIME)
        bounds = _unexpired(descriptions, ALL_TIME)
        known = {store: by_lane(reply.promised) for store, reply in descriptions.items()}
        lanes = by_lane(claim for reply in descriptions.values() for claim in reply.promised)
        whole = clipped(lanes[AREA_LANE], bounds)
        if doubt := self._doubt(descriptions):
            message = f"area {area} may have acknowledged more than can be shown: {doubt}"
            raise UncertainRanges(message, in_seconds(whole))
        shown, streams = {AREA_LANE: whole}, defaultdict[str, list[Span]](list)
        for lane, name in self._streams_by_lane(area).items():
            if beyond := without(clipped(lanes[lane], bounds), whole):
                shown[lane] = beyond
                streams[name] = merged(streams[name] + beyond)
        await self._write_back(area, shown, known)
        return Acknowledged(in_seconds(whole), {n: in_seconds(streams[n]) for n in sorted(streams)})

    def _streams_by_lane(self, area: int) -> dict[int, str]:
        nodes = [n for n in self._config.with_role("area", "standby") if n.number == area]
        streams = [s for n in nodes for s in n.streams] + self._config.former_streams.get(area, [])
        names = {stream.name for stream in streams}
        return streams_by_lane(names, area) | streams_by_lane(names, ~area)

    async def replay(
        self,
        area: int,
        from_s: float,
        to_s: float,
        quarantined: bool = False,
        side: Side | None = None,
        remarks: Remarks | None = None,
    ) -> AsyncGenerator[RawRun]:
        """All that can be had, and then MissingSpans if that was not all that is acknowledged.

        Frames whose layout is in doubt say so. With `quarantined`, gives instead the frames with
        absurd times that arrived in the span. With a `side`, gives only what that half of a pair
        had. Without one, it raises HalvesDiffer at the end if the two had different frames.
        Each stream's frames come in order and once, or it raises OutOfOrder at the end.
        """
        nodes = [n for n in self._config.with_role("area", "standby") if n.number == area]
        streams, pair = nodes[0].streams if nodes else [], None
        if len(nodes) > 1 and not side:
            pair = Pair(streams, remarks or Remarks())
        if remarks and not quarantined:
            remarks.begin(from_s, to_s, (stream.name for stream in streams))
        sorter, given = Sorter(Additions(self._config, area), pair), set[tuple[str, float, int]]()
        sequence = SequenceCheck()
        async with aclosing(self._parts(area, from_s, to_s, side)) as parts:
            async for start_s, settled_s, end_s, part in parts:
                if not quarantined:
                    runs = sorter.add(part, start_s, settled_s, end_s)
                    for run in sequence.passed(runs, ends_page=settled_s >= end_s):
                        if remarks:
                            remarks.note(run)
                        yield run
                    continue
                given = {key for key in given if key[1] >= start_s}
                for run in sorted(part.runs, key=lambda run: run.arrival_s):
                    key = run.stream, run.arrival_s, hash(run.frames)  # a restart may repeat it
                    if run.quarantined and start_s <= run.arrival_s < end_s and key not in given:
                        given.add(key)
                        yield run
        if remarks:
            remarks.end()
        if spans := clipped(sequence.disordered, _span_of(from_s, to_s)):
            raise OutOfOrder(area, in_seconds(spans))
        if spans := clipped(sorter.differing, _span_of(from_s, to_s)):
            raise HalvesDiffer(area, in_seconds(spans))

    async def check(
        self, area: int, from_s: float, to_s: float, side: Side | None = None
    ) -> Remarks:
        """Raises what a replay would, for those who must know before they start to answer."""
        remarks = Remarks()
        async with aclosing(self.replay(area, from_s, to_s, side=side, remarks=remarks)) as runs:
            async for _ in runs:
                pass
        return remarks

    async def pages(
        self, area: int, from_s: float, to_s: float, side: Side | None = None
    ) -> AsyncGenerator[tuple[float, float, Contents]]:
        """For each minute, the whole of each batch that touches it. A large minute comes in
        several parts. Raises as `replay` does."""
        async with aclosing(self._parts(area, from_s, to_s, side)) as parts:
            async for start_s, _, end_s, contents in parts:
                yield start_s, end_s, contents

    async def require(self, area: int, from_s: float, to_s: float) -> None:
        """Raises as `pages` does. What only one half of a pair lacks, it never had."""
        async with aclosing(self._parts(area, from_s, to_s, None)) as parts:
            async for _ in parts:
                pass

    async def _parts(
        self, area: int, from_s: float, to_s: float, side: Side | None
    ) -> AsyncGenerator[tuple[float, float, float, Contents]]:
        """Each has its page's start, the time until which that page is now whole, and its end."""
        asked = _span_of(from_s, to_s)
        descriptions = await self._describe(area, asked)
        inventory, half = _inventory(descriptions), None
        if side:
            half = ~area if side == "standby" else area
            inventory.promised = [c for c in inventory.promised if is_lane_of(c[0], half != area)]

        def unproven(page: Span, copies: Copies) -> list[Claim]:
            """Earlier releases kept no ranges of held samples, so only the listings vouch there."""
            is_unheard = self._silence(copies.heard)
            spans = [page] if is_unheard else [(n.start_ms, n.end_ms) for n in copies.unfetched]
            expired = (page[0], min(page[1], inventory.expired_before_ms))
            return [(AREA_LANE, *span) for span in clipped(spans, expired)]

        def lacks(page: Span, reader: PageReader) -> bool:
            expected = inventory.promised + unproven(page, reader.copies)
            return bool(unmet(expected, reader.claims, page))

        expected, found = list(inventory.promised), list[Claim]()
        if doubt := self._doubt(descriptions):
            expected.append((AREA_LANE, *asked))
        scan = Scan(self._links, area, half, set(descriptions), lacks)
        async with aclosing(scan.over(_pages(asked, inventory.slots))) as parts:
            async for page, reader in parts:
                start_s, end_s = max(from_s, page[0] / 1000), min(to_s, page[1] / 1000)
                if reader.copies.pending:
                    settled_s = max(start_s, reader.settled_ms / 1000)
                    yield start_s, settled_s, end_s, reader.take_part()
                    continue
                found = joined(found + reader.claims)
                expected += unproven(page, reader.copies)
                if reader.is_overfull:
                    doubt = f"it stored over {PAGE_BYTES >> 30} GiB for one minute, or slow batches"
                elif lacks(page, reader):
                    doubt = self._silence(reader.copies.heard) or doubt
                yield start_s, end_s, end_s, reader.take_part()
        if missing := unmet(expected, found, asked):
            raise MissingSpans(area, in_seconds(missing), doubt)

    @contextmanager
    def noting_doubts(self) -> Iterator[list[str]]:
        """Within it, a listing that may be partial gives what it has, and its doubt goes here."""
        self._doubts = []
        try:
            yield self._doubts
        finally:
            self._doubts = None

    def _distrust(self, doubt: str) -> None:
        if self._doubts is None:
            raise ArchiveUnavailable(doubt)
        self._doubts.append(doubt)

    async def areas(self) -> list[int]:
        """Those of this configuration and of the stores', and any others that have left samples."""
        descriptions = await self._descriptions(messages.Describe(0, (0, 0), with_areas=True))
        if not descriptions:
            raise ArchiveUnavailable(NO_STORE)
        if doubt := self._doubt(descriptions):
            self._distrust(f"the stores' areas cannot all be listed: {doubt}")
        return sorted(self._areas.union(*(reply.areas or [] for reply in descriptions.values())))

    async def inventory(self, area: int) -> Inventory:
        descriptions = await self._describe(area, ALL_TIME)
        if doubt := self._doubt(descriptions):
            self._distrust(f"area {area}'s samples cannot all be listed: {doubt}")
        return _inventory(descriptions)

    async def batches(
        self, area: int, slot: int, is_wanted: Callable[[BatchName], bool]
    ) -> AsyncGenerator[Batch]:
        """Those that start in that slot, as they are stored, and each once. Then raises
        ArchiveUnavailable if too few stores answered, or MissingSpans for any that none gave."""
        copies, span = Copies(self._links, area), (slot * SLOT_MS, (slot + 1) * SLOT_MS)
        for awaited in (self._prompt, set(self._links.stores)):
            await copies.look(span, awaited.issubset, lambda n: n.slot == slot and is_wanted(n))
            while copies.pending:
                if batch := await copies.take():
                    yield batch
            if not copies.heard:
                raise ArchiveUnavailable(f"area {area}'s samples cannot all be listed: {NO_STORE}")
            self._prompt = set(copies.heard)
            if not (doubt := self._silence(copies.heard)) and not copies.unfetched:
                return
            if doubt and self._doubts:  # waiting for the same stores again would take hours in all
                break
        if doubt:
            self._distrust(f"area {area}'s samples cannot all be listed: {doubt}")
            return
        spans = merged((name.start_ms, name.end_ms) for name in copies.unfetched)
        raise MissingSpans(area, in_seconds(spans))

    async def health(self) -> ArchiveHealth:
        replies = await self._links.ask_all(messages.GetStatus(), StoreStatus, timeout_s=HEALTH_S)
        stores = [replies[name] for name in self._links.stores if name in replies]
        unreachable = [name for name in self._links.stores if name not in replies]
        told = set(self._config.archive.retiring).union(*(store.retiring for store in stores))
        retiring = told & self._links.stores.keys()
        writable = self._links.stores.keys() - retiring
        roomy = {s.name for s in stores if s.room_bytes > 0 and not s.cannot_write} & writable
        acknowledging = self._links.are_independent(roomy)
        problems = []
        if not acknowledging:
            problems.append(
                "no raw samples are being acknowledged: that needs stores on two machines "
                "(in two sites, unless one centre goes on alone) that are up and have room"
            )
        if alone := sorted(self._links.rule.alone):
            problems.append(f"going on without the other centre: {', '.join(alone)}")
        problems += [f"{name} does not answer" for name in unreachable]
        problems += [f"{store.name}: {problem}" for store in stores for problem in store.problems]
        for name in sorted(retiring):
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

        def is_done(replies: Mapping[str, messages.StoreMessage]) -> bool:
            return self._links.are_independent(s for s in replies if isinstance(replies[s], Done))

        replies = await self._links.ask_all(messages.PutHold(hold), messages.StoreMessage, is_done)
        if not is_done(replies):
            is_full = any(isinstance(r, Refused) and r.reason == "full" for r in replies.values())
            why = f": {messages.MAX_HOLDS} others come before it" * is_full
            raise ArchiveUnavailable(
                f"fewer than two machines have recorded the hold of {name}{why}"
            )

    async def holds(self) -> list[messages.Hold]:
        """As each store lists them, so with repeats. Raises ArchiveUnavailable."""
        listings = await self._links.ask_all(
            messages.ListHolds(), messages.Held, lambda listings: not self._silence(listings)
        )
        if doubt := self._silence(listings):
            self._distrust(f"the holds cannot all be listed: {doubt}")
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

    async def sealed_names(self) -> set[str]:
        """Those of every store that answers."""
        listings = await self._links.ask_all(messages.ListSealed(), messages.SealedNames)
        return {name for listing in listings.values() for name in listing.names}

    async def sealed_gone(self, names: Iterable[str]) -> set[str]:
        """Those that no store has. None is known to be gone unless every store answers."""
        listings = await self._links.ask_all(messages.ListSealed(), messages.SealedNames)
        if any(store not in listings for store in self._links.stores):
            return set()
        return set(names).difference(*(listing.names for listing in listings.values()))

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
        if all(s in listings and name not in listings[s].names for s in self._links.stores):
            raise SealedGone(f"no store has {name}")
        raise ArchiveUnavailable(f"none of the {len(listings)} stores that answer can give {name}")

    async def _describe(self, area: int, span: Span) -> dict[str, Described]:
        """An area that has left the cluster can be read for as long as the stores keep it."""
        unknown = f"the cluster has no area {area}"
        if not 0 <= area < 1 << 32:
            raise UnknownArea(unknown)
        is_stranger = area not in self._areas
        descriptions = await self._descriptions(
            messages.Describe(area, span, with_areas=is_stranger)
        )
        if is_stranger and not any(area in (reply.areas or []) for reply in descriptions.values()):
            if doubt := self._silence(n for n, r in descriptions.items() if r.areas is not None):
                raise ArchiveUnavailable(f"{unknown}, but may have had one: {doubt}")
            raise UnknownArea(unknown)
        if not descriptions:
            raise ArchiveUnavailable(NO_STORE)
        return descriptions

    async def _descriptions(self, request: messages.Describe) -> dict[str, Described]:
        for attempt in range(5):  # stores that have just started are current within moments
            await asyncio.sleep(0.1 * attempt)
            descriptions = await self._links.ask_all(
                request, Described, lambda replies: not self._doubt(replies)
            )
            if not self._doubt(descriptions) or self._links.stores.keys() - descriptions.keys():
                break
        return descriptions

    def _silence(self, heard: Iterable[str]) -> str:
        """Names the other stores, if they are enough to have something that these have not."""
        silent = sorted(self._links.stores.keys() - set(heard))
        is_enough = self._links.rule.may_hide(silent) or len(silent) == len(self._links.stores)
        return f"no answer from {', '.join(silent)}" if is_enough else ""

    def _doubt(self, descriptions: dict[str, Described]) -> str:
        """Each promise is on two independent stores, so it takes two such to hide one."""
        stores = set(self._links.stores).union(*(reply.stores for reply in descriptions.values()))
        silent = sorted(stores - descriptions.keys())
        behind = sorted(
            name for name, r in descriptions.items() if not r.current or r.areas is None
        )
        if not self._links.rule.may_hide(silent + behind):
            return ""
        causes = [f"no answer from {', '.join(silent)}"] if silent else []
        causes += [f"{', '.join(behind)} not caught up since starting"] if behind else []
        return "; ".join(causes)

    async def _write_back(self, area: int, shown: Lanes, known: Mapping[str, Lanes]) -> None:
        """Puts `shown` on two machines at least, so that a range once shown is never taken back.
        It waits for all but one machine, on which a store that starts relies."""
        lacks = {
            store: [(lane, *s) for lane in shown for s in without(shown[lane], held.get(lane, []))]
            for store, held in known.items()
        }
        holders = {store for store, claims in lacks.items() if not claims}

        def enough(done: Mapping[str, Done]) -> bool:
            return self._links.are_independent(holders | done.keys())

        def is_everywhere(done: Mapping[str, Done]) -> bool:
            return enough(done) and not self._silence(holders | done.keys())

        if not any(shown.values()) or is_everywhere({}):
            return
        lacking = joined(claim for claims in lacks.values() for claim in claims)
        for first in range(0, len(lacking), MAX_CLAIMS):
            claims = lacking[first : first + MAX_CLAIMS]
            done = await self._links.ask_all(messages.Promise(area, claims), Done, is_everywhere)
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


def _inventory(descriptions: dict[str, Described]) -> Inventory:
    replies, unexpired = descriptions.values(), _unexpired(descriptions, ALL_TIME)
    if confirmed := [reply.held for reply in replies if reply.held is not None]:
        held = reduce(common, confirmed)  # one may know of a release
    else:
        held = [span for reply in replies for span in reply.perhaps_held]
    kept = merged([unexpired, *held])
    promised = claims_within((claim for reply in replies for claim in reply.promised), kept)
    slots = {slot for reply in replies for slot in reply.slots}
    notes = [note for reply in replies for note in reply.backlogs]
    return Inventory(promised, kept, unexpired[0], slots, all(r.has_left for r in replies), notes)


def _pages(span: Span, slots: set[int]) -> Iterator[Span]:
    reaches = ((slot * SLOT_MS, (slot + 1) * SLOT_MS + MAX_EXTENT_MS) for slot in slots)
    for start, end in clipped(reaches, span):
        for page_start in range(start, end, PAGE_MS):
            yield page_start, min(end, page_start + PAGE_MS)
