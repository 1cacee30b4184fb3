"""A store of raw samples."""

import asyncio

from swingwatch.archive.placement import centres
from swingwatch.archive.store.legacy import Legacy
from swingwatch.archive.store.server import Store
from swingwatch.config import NodeContext
from swingwatch.nodes.store_marks import Marks
from swingwatch.system.linux import keep_freed_memory


async def run(context: NodeContext, legacy: Legacy | None = None) -> None:
    keep_freed_memory()
    store = Store(context, legacy=legacy)
    try:
        async with asyncio.TaskGroup() as tasks:
            if centres(context.config):
                tasks.create_task(Marks(context, store).run())
            await store.run()
    except* Exception as errors:
        raise errors.exceptions[0] from None
