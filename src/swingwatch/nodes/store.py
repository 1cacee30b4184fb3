"""A store of raw samples."""

import asyncio
import gc

from swingwatch.archive.placement import centres
from swingwatch.archive.store.legacy import Legacy
from swingwatch.archive.store.server import Store
from swingwatch.config import NodeContext
from swingwatch.nodes.store_marks import Marks
from swingwatch.system.linux import keep_freed_memory

OBJECTS_BEFORE_COLLECTING = 30_000  # more than a thousand areas bring between two syncs


async def run(context: NodeContext, legacy: Legacy | None = None) -> None:
    keep_freed_memory()
    gc.set_threshold(OBJECTS_BEFORE_COLLECTING)
    store = Store(context, legacy=legacy)
    try:
        async with asyncio.TaskGroup() as tasks:
            if centres(context.config):
                tasks.create_task(Marks(context, store).run())
            await store.run()
    except* Exception as errors:
        raise errors.exceptions[0] from None
