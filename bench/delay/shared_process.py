"""A design that lost: one process serves many areas. journal/shared-process.md has the figures.

Each area keeps its own certificate, links and disk, so the rest of the cluster sees no difference.
"""

import asyncio
from collections.abc import Mapping

from swingwatch.config import NodeContext
from swingwatch.nodes.lying_area import LyingArea, Script


async def run(scripts: Mapping[int, Script | None], host: NodeContext) -> None:
    """`scripts` has every area of this process."""
    async with asyncio.TaskGroup() as tasks:
        for area, script in scripts.items():
            context = NodeContext(host.root, host.config, f"area-{area}")
            tasks.create_task(LyingArea(context, script).run())
