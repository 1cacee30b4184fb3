"""Finds an area's batches on all the stores, and fetches each from whichever store can give it."""

import asyncio
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable
from contextlib import suppress
from itertools import islice

from swingwatch.archive.batch import Batch, BatchName, DamagedBatch, verify
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import MAX_NAMES, Fetch, Fetched, Find, Found
from swingwatch.archive.spans import Span, clipped

NAMES_A_FETCH = 256
THREADED_BYTES = 1 << 19  # a reply of this size is checked in a thread, while the next arrives
MOST_LISTED = 100 * MAX_NAMES  # more than a store lets an area send in an hour


async def fetch(
    links: StoreLinks, store: str, names: list[BatchName]
) -> AsyncGenerator[list[Batch]]:
    """Leaves out those that the store has lost. Raises OSError if it stops answering."""
    while names:
        batches, answered = await fetch_some(links, store, names[:NAMES_A_FETCH])
        yield batches
        names = names[answered:]


async def fetch_some(
    links: StoreLinks, store: str, names: list[BatchName], timeout_s: float | None = None
) -> tuple[list[Batch], int]:
    """The sound ones in one reply, and how many of the names it answers."""
    reply = await links.ask(store, Fetch(names), timeout_s)
    if not isinstance(reply, Fetched) or not reply.blobs:
        raise OSError(f"{store} gave no samples")
    if sum(map(len, reply.blobs)) < THREADED_BYTES:
        return _sound(names, reply.blobs), len(reply.blobs)
    return await asyncio.to_thread(_sound, names, reply.blobs), len(reply.blobs)


def _sound(names: list[BatchName], blobs: list[bytes]) -> list[Batch]:
    batches = []
    for name, blob in zip(names, blobs, strict=False):
        with suppress(DamagedBatch):
            batches.append(verify(blob, name))
    return batches


class Copies:
    """The union of the stores' batches, oldest first and each once."""

    def __init__(self, links: StoreLinks, area: int) -> None:
        self.heard: set[str] = set()  # stores that listed all theirs, and have answered ever since
        self.pending: deque[BatchName] = deque()
        self.unfetched: set[BatchName] = set()  # listed, but then no store gave them
        self.names_asked = 0  # in all its fetches
        self.catching_up: set[str] = set()  # stores that still copy from another site
        self._links, self._area = links, area
        self._failed: set[str] = set()
        self._names_a_fetch = NAMES_A_FETCH
        self._holders: dict[BatchName, list[str]] = {}
        self._stored_us: dict[BatchName, int] = {}  # when a store first took each
        self._arrived: dict[BatchName, Batch] = {}
        self._given: set[BatchName] = set()

    async def look(
        self,
        span: Span,
        enough: Callable[[dict[str, Found]], bool],
        is_wanted: Callable[[BatchName], bool] = lambda name: True,
        hoped_for: Callable[[dict[str, Found]], bool] = lambda listings: True,
    ) -> None:
        """Sets `pending`. Once `enough` have answered, it waits only briefly for more."""
        request = Find(self._area, span)
        listings = await self._links.ask_all(request, Found, enough, hoped_for=hoped_for)
        self.heard, self._failed, self._holders = set(listings), set(), defaultdict(list)
        self.catching_up = {store for store, found in listings.items() if found.is_catching_up}
        for store in sorted(listings, key=self._links.is_far):  # the order in which they are asked
            for name in await self._all_names(store, span, listings[store]):
                if name not in self._given and is_wanted(name):
                    self._holders[name].append(store)
        self.pending = deque(sorted(self._holders, key=_order))

    def put_first_stored_first(self) -> None:
        self.pending = deque(sorted(self.pending, key=lambda name: self._stored_us.get(name, 0)))

    def keep_only(self, spans: list[Span]) -> None:
        """Those that have some of these times."""
        self.pending = deque(n for n in self.pending if clipped(spans, (n.start_ms, n.end_ms)))

    def keep_only_safe(self, stores: set[str]) -> list[BatchName]:
        """Those that are on enough stores to be acknowledged, and on one of these, from which they
        are then fetched. Gives the others."""
        listed, self.pending, others = self.pending, deque(), list[BatchName]()
        for name in listed:
            is_safe = self._links.are_independent(self._holders[name])
            self._holders[name] = [store for store in self._holders[name] if store in stores]
            (self.pending if is_safe and self._holders[name] else others).append(name)
        return others

    async def peek(self, name: BatchName) -> Batch | None:
        """Any batch, pending or not."""
        stores = sorted(self.heard, key=lambda store: (self._links.is_far(store), store))
        for store in stores if name not in self._arrived else ():
            try:
                if batches := (await fetch_some(self._links, store, [name]))[0]:
                    return batches[0]
            except OSError:
                self.heard.discard(store)
        return self._arrived.get(name)

    async def take(self) -> Batch | None:
        """The first of `pending`, or None if no store gives it."""
        name = self.pending[0]
        while name not in self._arrived:
            if not (stores := [each for each in self._holders[name] if each not in self._failed]):
                self.unfetched.add(self.pending.popleft())
                return None
            await self._fetch_from(stores[0])
        self._given.add(self.pending.popleft())
        self.unfetched.discard(name)
        return self._arrived.pop(name)

    async def _fetch_from(self, store: str) -> None:
        soon = islice(self.pending, self._names_a_fetch)
        names = [n for n in soon if store in self._holders[n] and n not in self._arrived]
        self.names_asked += len(names)
        self._links.widen(store)
        try:
            batches, answered = await fetch_some(self._links, store, names)
        except OSError:
            self.heard.discard(store)
            self._failed.add(store)
            return
        # A reply holds few large batches, and an area pays for every name that it asks for.
        fitting = answered if answered < len(names) else self._names_a_fetch
        self._names_a_fetch = min(2 * fitting, NAMES_A_FETCH)
        self._arrived.update((batch.name, batch) for batch in batches)
        for name in names[:answered]:
            self._holders[name].remove(store)

    async def _all_names(self, store: str, span: Span, found: Found) -> list[BatchName]:
        """A listing that is full goes on in the next."""
        names = found.names
        self._note_stored(found)
        while len(found.names) == MAX_NAMES:
            more = await self._links.ask(store, Find(self._area, span, after=names[-1]))
            if not isinstance(more, Found) or len(names) > MOST_LISTED:
                self.heard.discard(store)
                break
            found, names = more, names + more.names
            self._note_stored(found)
        return names

    def _note_stored(self, found: Found) -> None:
        for name, at_us in zip(found.names, found.sequences, strict=True):
            self._stored_us[name] = min(at_us, self._stored_us.get(name, at_us))


def _order(name: BatchName) -> tuple[int, int, bytes]:
    return name.start_ms, name.end_ms, name.digest
