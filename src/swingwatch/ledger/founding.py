"""What the stores know of an earlier ledger. Empty disks in new bundles cannot show one."""

from typing import NamedTuple

from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import MAX_MESSAGE_BYTES, ListSealed, SealedNames
from swingwatch.config import NodeContext

STORES_S = 2.0  # for their answers, before the keeper looks at the other keepers again


class StoresWord(NamedTuple):
    has_history: bool
    awaited: list[str]  # the silent stores. Each counts, as all the others may have new disks


async def ask_stores(context: NodeContext) -> StoresWord:
    links = StoreLinks(context, MAX_MESSAGE_BYTES)
    try:
        listings = await links.ask_all(ListSealed(), SealedNames, timeout_s=STORES_S)
    finally:
        await links.close()
    silent = sorted(links.stores.keys() - listings.keys())
    has_history = any(listing.names for listing in listings.values())
    return StoresWord(has_history, silent)
