"""Finds what an area's earlier processes stored, so that a restart needs nothing from its disk."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator

from swingwatch.archive.batch import Batch, BatchName
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import Find, Found
from swingwatch.archive.spans import ALL_TIME, AREA_LANE, Claim, Span, by_lane, common, without

PAUSES_S = (2.0, 8.0, 30.0, 120.0)  # for a batch's only copy to be repaired, or a store to return
UNLINKED_PAUSE_S = 0.5


async def acknowledged_before(links: StoreLinks, area: int, before_ms: int) -> list[Span]:
    """The area's last ranges before that time. It waits until enough stores have answered."""
    request = Find(area, (before_ms, before_ms), for_successor=True)
    while not links.are_independent(replies := await links.ask_all(request, Found)):
        await asyncio.sleep(PAUSES_S[0])
    return by_lane(claim for found in replies.values() for claim in found.promised)[AREA_LANE]


async def inherit(
    links: StoreLinks, area: int, homes: list[str], before_ms: int
) -> AsyncIterator[tuple[list[Claim], list[Batch]]]:
    """Gives the streams' last ranges before that time where the area's falls short, and each batch
    on two machines with frames beyond those. It has their claims, and no bytes."""
    holders: defaultdict[BatchName, set[str]] = defaultdict(set)
    claims, pauses_s = dict[BatchName, list[Claim]](), list(PAUSES_S)
    while True:
        while not links.are_independent(links.up):
            await asyncio.sleep(UNLINKED_PAUSE_S)
        request = Find(area, (before_ms, before_ms), for_successor=True)
        replies = await links.ask_all(request, Found)
        for store, found in replies.items():
            for name, own in found.untold:
                if not links.are_independent(holders[name]):
                    claims[name] = own
                holders[name].add(store)
        safe = [name for name in claims if links.are_independent(holders[name])]
        told = by_lane(claim for found in replies.values() for claim in found.promised)
        short = without([ALL_TIME], told.pop(AREA_LANE, []))
        ranges = [(lane, *span) for lane, spans in told.items() for span in common(spans, short)]
        yield ranges, [Batch(name, claims.pop(name), b"") for name in safe]
        if not links.are_independent(replies):
            await asyncio.sleep(PAUSES_S[0])
        elif pauses_s and (claims or set(homes) - replies.keys()):
            await asyncio.sleep(pauses_s.pop(0))
        else:
            return
