"""A ledger member: etcd, under its keeper."""

import asyncio
from contextlib import suppress

from swingwatch.config import NodeContext
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.keeper import Keeper
from swingwatch.ledger.legacy import Legacy


async def run(context: NodeContext, legacy: Legacy | None = None) -> None:
    binary = find_etcd()
    async with Ledger(context) as ledger:
        keeper = Keeper(context, ledger, binary, legacy)
        running = asyncio.create_task(keeper.run())
        try:
            await asyncio.shield(running)
        except asyncio.CancelledError:
            await keeper.leadership.hand_over("it is stopping")
        finally:  # even if a second signal cuts the hand-over short
            running.cancel()
            with suppress(asyncio.CancelledError):
                await running
        await keeper.leave_word()
