"""A small replicated log beside the records, for alarms and operators' actions."""

from collections.abc import AsyncGenerator
from contextlib import aclosing
from functools import partial

from msgspec import Struct

from swingwatch.ledger import keys
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import TIMEOUT_S, Etcd, Json, Pair, insist, past, put, read, written
from swingwatch.ledger.summed import read_summed, summed_delete, summed_put

KEPT_EVENTS = 5000
MAX_EVENT_BYTES = 512 << 10
TRIMMED_AT_ONCE = 1000
ALL_EVENTS = keys.EVENTS, past(keys.EVENTS)


class LoggedEvent(Struct, frozen=True):
    position: int  # rises in the order of writing, with gaps
    key: str
    value: bytes


def _event(pair: Pair) -> LoggedEvent:
    return LoggedEvent(
        pair.create_revision, pair.key.removeprefix(keys.EVENTS).decode(), pair.value
    )


def event_writes(key: str, value: bytes) -> list[Json]:
    return [put(keys.LAST_EVENT, b""), *summed_put(keys.EVENTS + key.encode(), value)]


class EventLog:
    """Keeps the newest KEPT_EVENTS. A key is written once while it is kept."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd

    async def add(self, key: str, value: bytes, *, timeout_s: float = TIMEOUT_S) -> LoggedEvent:
        """Returns the event that holds the key: this one, or an earlier one. Safe to repeat."""
        place = keys.EVENTS + key.encode()
        if len(key.encode()) + len(value) > MAX_EVENT_BYTES:
            raise ValueError(f"an event takes at most {MAX_EVENT_BYTES} bytes")
        steps = [*event_writes(key, value), read(place)]
        outcome = await self._etcd.transact(steps, [written(place, 0)], [read(place)], timeout_s)
        held = outcome.pairs(-1)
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
            self._etcd, *ALL_EVENTS, timeout_s, min_create_revision=position + 1
        )
        return sorted(map(_event, found), key=lambda event: event.position)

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
        if (await self._etcd.range(*ALL_EVENTS, count_only=True)).count > kept:
            pairs = (await self._etcd.agreed([read(*ALL_EVENTS, keys_only=True)])).pairs(0)
            oldest = sorted(pairs, key=lambda pair: pair.create_revision)[:-kept][:TRIMMED_AT_ONCE]
            await self._etcd.transact([step for pair in oldest for step in summed_delete(pair.key)])
