"""What the stores know of an earlier ledger. Empty disks in new bundles cannot show one."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import NamedTuple

from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import MAX_MESSAGE_BYTES, ListSealed, SealedNames
from swingwatch.config import NodeContext
from swingwatch.net.porter import QUEUED_S

STORES_S = 2.0  # for their answers, before the keeper looks at the other keepers again


class StoresWord(NamedTuple):
    has_history: bool
    awaited: list[str]  # the silent stores. Each counts, as all the others may have new disks


async def ask_stores(context: NodeContext, patience_s: float = STORES_S) -> StoresWord:
    links = StoreLinks(context, MAX_MESSAGE_BYTES)
    try:
        listings = await links.ask_all(ListSealed(), SealedNames, _show_history, patience_s)
    finally:
        await links.close()
    silent = sorted(links.stores.keys() - listings.keys())
    return StoresWord(_show_history(listings), silent)


def _show_history(listings: dict[str, SealedNames]) -> bool:
    return any(listing.names for listing in listings.values())


class StoresQuestion:
    """Stays open between a keeper's looks, since a crowd of areas may be before it in the line."""

    def __init__(self, ask: Callable[[float], Coroutine[None, None, StoresWord]]) -> None:
        self._ask = ask
        self._asking: asyncio.Task[StoresWord] | None = None
        self._unsettled: StoresWord | None = None  # the last word, if it awaited some

    async def word(self) -> StoresWord:
        if not self._asking:
            self._asking = asyncio.create_task(self._ask(QUEUED_S if self._unsettled else STORES_S))
        await asyncio.wait([self._asking], timeout=STORES_S if self._unsettled else None)
        if self._unsettled and not self._asking.done():
            return self._unsettled
        word, self._asking = self._asking.result(), None
        self._unsettled = word if word.awaited and not word.has_history else None
        return word

    def withdraw(self) -> None:
        """An answer holds only for the wait at the gate in which it was asked for."""
        if self._asking:
            self._asking.cancel()
        self._asking = self._unsettled = None
