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
BATCHES_PER_STEP, CLAIMS_PER_STEP = 8, 40


async def flood(context: NodeContext) -> None:
    """Noise that does not compress, and ranges that never join."""
    area, links = context.node.number, StoreLinks(context, unsent_bytes=1 << 20)
    links.dial(homes(area, links.stores.values()))
    size = int(0.9 * context.config.archive.area_bytes_per_s / STEPS_PER_S / BATCHES_PER_STEP)
    while True:
        await asyncio.sleep(1 / STEPS_PER_S)
        if not (context.root / SIGNAL_FILE).exists():
            continue
        now_ms = round(time.time() * 1000)
        claims = [(0, now_ms + 4 * n, now_ms + 4 * n + 1) for n in range(CLAIMS_PER_STEP)]
        payloads = [encode(Promise(area, claims))]
        for _ in range(BATCHES_PER_STEP):
            noise = Contents([RawRun("noise", b"", 0.0, os.urandom(size), [0.0])], [])
            payloads.append(encode(Put(make_batch(area, now_ms, now_ms + 1, [], noise).blob, id=1)))
        for store in list(links.up):
            for payload in payloads:
                links.tell(store, payload)
