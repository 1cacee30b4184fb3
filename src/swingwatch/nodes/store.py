"""A store of raw samples."""

from swingwatch.archive.store.legacy import Legacy
from swingwatch.archive.store.server import Store
from swingwatch.config import NodeContext


async def run(context: NodeContext, legacy: Legacy | None = None) -> None:
    await Store(context, legacy=legacy).run()
