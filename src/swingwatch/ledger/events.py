"""A small replicated log beside the records, for alarms and operators' actions."""

import asyncio
import zlib
from collections.abc import AsyncGenerator, Iterator
from contextlib import aclosing, suppress
from functools import partial
from itertools import accumulate, chain

import msgspec
from msgspec import Struct

from swingwatch.archive.batch import digest_of
from swingwatch.config import Node
from swingwatch.ledger import keys
from swingwatch.ledger.chain import BrokenChain, Unavailable
from swingwatch.ledger.etcd import (
    TIMEOUT_S,
    Etcd,
    Json,
    Outcome,
    Pair,
    exists,
    insist,
    past,
    put,
    read,
    written,
)
from swingwatch.ledger.summed import read_summed, summed_delete, summed_put, unmatched

KEPT_EVENTS = 5000
NEWER_SHARE = 1 / 4  # of the ledger's quota. Fewer events are kept if they would take more
FEWEST_EVENTS = 300  # the alarm log needs its last snapshot, and takes one every 256 entries
OVERHEAD_BYTES = 400  # that etcd takes for an event's keys and sum
MAX_EVENT_BYTES = 512 << 10
TRIMMED_AT_ONCE = 1000
BULK_TIMEOUT_S = 60.0
# Older events are compressed in bundles. Each is an event itself, so that a backup, a restore and
# the checksums take it as any other. Its key sorts after theirs, and ends with its size.
BUNDLE = "~"
BUNDLES_SHARE = 1 / 128  # of the ledger's quota
NEWER_EVENTS = keys.EVENTS, keys.EVENTS + BUNDLE.encode()
BUNDLES = NEWER_EVENTS[1], past(keys.EVENTS)


class LoggedEvent(Struct, frozen=True):
    position: int  # rises in the order of writing, with gaps
    key: str
    value: bytes


def _event(pair: Pair) -> LoggedEvent:
    return LoggedEvent(
        pair.create_revision, pair.key.removeprefix(keys.EVENTS).decode(), pair.value
    )


def _place_before(place: bytes) -> Iterator[bytes]:
    series, slash, number = place.removeprefix(keys.EVENTS).rpartition(b"/")
    if slash and number.isdigit() and int(number):
        yield b"%s%s/%d" % (keys.EVENTS, series, int(number) - 1)


def event_writes(key: str, value: bytes) -> list[Json]:
    return [put(keys.LAST_EVENT, b""), *summed_put(keys.EVENTS + key.encode(), value)]


class EventLog:
    """Keeps the newest KEPT_EVENTS, and older ones in bundles. A key is written once while it is
    among the newest."""

    def __init__(self, etcd: Etcd, quota_mib: int) -> None:
        self._etcd, self.bundle_bytes = etcd, BUNDLES_SHARE * (quota_mib << 20)
        self._newer_bytes = NEWER_SHARE * (quota_mib << 20)

    async def add(self, key: str, value: bytes, *, timeout_s: float = TIMEOUT_S) -> LoggedEvent:
        """Returns the event that holds the key: this one, or an earlier one. Safe to repeat.

        A key such as `alarms/7` is written only after `alarms/6`. Otherwise its writer knows events
        that the ledger has lost, and this raises BrokenChain."""
        place = keys.EVENTS + key.encode()
        if len(key.encode()) + len(value) > MAX_EVENT_BYTES:
            raise ValueError(f"an event takes at most {MAX_EVENT_BYTES} bytes")
        steps = [*event_writes(key, value), read(place)]
        only_if = [written(place, 0), *map(exists, _place_before(place))]
        outcome = await self._etcd.transact(steps, only_if, [read(place)], timeout_s)
        if not (held := outcome.pairs(-1)):
            raise BrokenChain(f"the ledger has lost the event before {key}")
        if [(pair.key, pair.value) for pair in held] != [(place, value)]:
            held = await read_summed(self._etcd, place, place + b"\0", timeout_s)
        if not held:
            raise Unavailable(f"the event {key} was dropped while it was read")
        return _event(held[0])

    async def after(self, position: int = 0, *, timeout_s: float = TIMEOUT_S) -> list[LoggedEvent]:
        last = await self._etcd.range(keys.LAST_EVENT, timeout_s=timeout_s)
        if any(pair.mod_revision == position for pair in last.kvs):
            return []  # spares etcd a scan of every event. A mark that is damaged costs that scan
        found = await read_summed(
            self._etcd, *NEWER_EVENTS, timeout_s, min_create_revision=position + 1
        )
        return sorted(map(_event, found), key=lambda event: event.position)

    async def unconfirmed(self) -> list[LoggedEvent]:
        """The newest events as the furthest member has them. It needs no quorum, so it may lack
        some, and nothing may be written on its word. Raises Unavailable."""
        start, stop = NEWER_EVENTS
        spans = (start, stop), (keys.SUMS + start, keys.SUMS + stop)
        body = {"success": [read(*span, serializable=True) for span in spans]}

        async def ask(member: Node) -> list[Pair] | None:
            with suppress(Unavailable, BrokenChain):
                outcome = await self._etcd.ask(member, "kv/txn", body, Outcome)
                unmatched(outcome.pairs(0), outcome.pairs(1))
                return sorted(outcome.pairs(0), key=lambda pair: pair.create_revision)
            return None

        answers = await asyncio.gather(*map(ask, self._etcd.members))
        if not (copies := [each for each in answers if each]):
            raise Unavailable("no member gives its events")
        return list(map(_event, max(copies, key=lambda pairs: pairs[-1].create_revision)))

    async def stored(self) -> list[LoggedEvent]:
        """The bundles and then the events, as a copy of the ledger needs them."""
        newer = await self.after()  # first, so that none is lost between the two
        bundles = await read_summed(self._etcd, *BUNDLES, BULK_TIMEOUT_S)
        return sorted(map(_event, bundles), key=lambda event: event.position) + newer

    async def whole(self) -> Iterator[LoggedEvent]:
        """Every event, oldest first. Some may come twice."""
        return chain.from_iterable(map(_unbundled, await self.stored()))

    async def follow(self, position: int = 0) -> AsyncGenerator[LoggedEvent]:
        """Every kept event after `position`, in order, for ever."""
        async with aclosing(self._etcd.changes(keys.EVENTS)) as changes:
            async for batch in changes:
                if batch and batch[-1].create_revision <= position:
                    continue
                for event in await insist(partial(self.after, position)):
                    position = event.position
                    yield event

    async def trim(self, kept: int = KEPT_EVENTS) -> None:
        """It waits for a twentieth more, as few events do not compress well."""
        if (await self._etcd.range(*NEWER_EVENTS, count_only=True)).count <= kept + kept // 20:
            return
        events = (await self.after(timeout_s=BULK_TIMEOUT_S))[:-kept][:TRIMMED_AT_ONCE]
        for group in _in_groups(events):
            await self._bundle(group)
        pairs = (await self._etcd.agreed([read(*BUNDLES, keys_only=True)])).pairs(0)
        newest_first = sorted(pairs, key=lambda pair: -pair.create_revision)
        sizes = accumulate(int(pair.key.rpartition(b"-")[2]) for pair in newest_first)
        if excess := [
            p for p, size in zip(newest_first, sizes, strict=True) if size > self.bundle_bytes
        ]:
            await self._etcd.transact(
                [step for pair in excess[-TRIMMED_AT_ONCE:] for step in summed_delete(pair.key)]
            )

    async def trim_to_size(self, *, is_full: bool) -> None:
        """A full ledger takes no bundle, so it drops what the oldest bundles would hold."""
        events = await self.after(timeout_s=BULK_TIMEOUT_S)
        sizes = accumulate(len(event.value) + OVERHEAD_BYTES for event in reversed(events))
        kept = max(FEWEST_EVENTS, sum(size <= self._newer_bytes for size in sizes))
        if not is_full:
            await self.trim(kept)
        elif len(events) > kept + kept // 10:  # more than `trim` leaves
            places = [keys.EVENTS + each.key.encode() for each in events[:-kept][:TRIMMED_AT_ONCE]]
            await self._etcd.transact([step for place in places for step in summed_delete(place)])

    async def _bundle(self, events: list[LoggedEvent]) -> None:
        bundle = _bundled(events)
        places = [keys.EVENTS + event.key.encode() for event in events]
        steps = [step for place in places for step in summed_delete(place)]
        # If the first is gone, another keeper has done this.
        await self._etcd.transact(
            [*summed_put(keys.EVENTS + bundle.key.encode(), bundle.value), *steps],
            [exists(places[0])],
        )


def with_dropped(earlier: list[LoggedEvent], stored: list[LoggedEvent]) -> list[LoggedEvent]:
    """Puts what only an earlier copy has before `stored`. It goes in bundles, as it is history."""
    held = {(event.key, event.value) for event in stored}
    gone = [event for event in earlier if (event.key, event.value) not in held]
    bundles = [event for event in gone if event.key.startswith(BUNDLE)]
    loose = {(event.key, event.value): event for event in gone if not event.key.startswith(BUNDLE)}
    for event in chain.from_iterable(map(_unbundled, stored if loose else [])):
        loose.pop((event.key, event.value), None)
    return [*bundles, *map(_bundled, _in_groups(list(loose.values()))), *stored]


def _in_groups(events: list[LoggedEvent]) -> Iterator[list[LoggedEvent]]:
    while events:
        sizes = accumulate(len(event.key) + len(event.value) for event in events)
        count = max(1, sum(size <= MAX_EVENT_BYTES for size in sizes))
        yield events[:count]
        events = events[count:]


def _bundled(events: list[LoggedEvent]) -> LoggedEvent:
    packed = zlib.compress(msgspec.msgpack.encode(events))
    key = f"{BUNDLE}{digest_of(packed).hex()}-{len(packed)}"
    return LoggedEvent(events[-1].position, key, packed)


def _unbundled(event: LoggedEvent) -> list[LoggedEvent]:
    if not event.key.startswith(BUNDLE):
        return [event]
    return msgspec.msgpack.decode(zlib.decompress(event.value), type=list[LoggedEvent])
