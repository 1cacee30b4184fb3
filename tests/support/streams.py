"""Clients of a gateway's event stream."""

import asyncio
from contextlib import aclosing, asynccontextmanager

from support.gateway import until


@asynccontextmanager
async def collected(source):
    items = []

    async def collect():
        async with aclosing(source):
            async for item in source:
                items.append(item)

    task = asyncio.create_task(collect())
    try:
        yield items
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


async def subscribed(rig, *numbers):
    await until(lambda: all(rig.gateways[number].feed.subscribers.all for number in numbers))
