"""A lying area that asks as much of the stores as it can without losing its links."""

import asyncio
import os
import time

from swingwatch.archive.batch import Contents, make_batch
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.messages import Promise, Put, encode
from swingwatch.archive.placement import homes
from swingwatch.config import NodeContext
from swingwatch.phasor.raw import RawRun

SIGNAL_FILE = "flood"  # in the cluster's folder, for as long as the flood should last
STEPS_PER_S = 5
MOST_BYTES_PER_S = 4e6  # forty of them offer a store twice what it takes
BATCHES_PER_STEP, CLAIMS_PER_STEP = 8, 40


async def flood(context: NodeContext) -> None:
    """Noise that does not compress, and ranges that never join."""
    area, links = context.node.number, StoreLinks(context, unsent_bytes=1 << 20)
    links.dial(homes(area, links.stores.values()))
    rate = min(0.9 * context.config.archive.area_bytes_per_s, MOST_BYTES_PER_S)
    size = int(rate / STEPS_PER_S / BATCHES_PER_STEP)
    while True:
        await asyncio.sleep(1 / STEPS_PER_S)
        if not (context.root / SIGNAL_FILE).exists():
            continue
        now_ms = round(time.time() * 1000)
        claims = [(0, now_ms + 4 * n, now_ms + 4 * n + 1) for n in range(CLAIMS_PER_STEP)]
        payloads = [encode(Promise(area, claims))]
        is_read = any(link.unsent_bytes() < size for link in links.up.values())
        for _ in range(BATCHES_PER_STEP * is_read):
            noise = Contents([RawRun("noise", b"", 0.0, os.urandom(size), [0.0])], [])
            payloads.append(encode(Put(make_batch(area, now_ms, now_ms + 1, [], noise).blob, id=1)))
        for store in list(links.up):
            for payload in payloads:
                links.tell(store, payload)
