"""Tells an operator of sealed records that no store has."""

import asyncio
import logging
from contextlib import suppress

from swingwatch.config import NodeContext
from swingwatch.ledger.chain import BrokenChain, Unavailable
from swingwatch.ledger.client import Ledger

log = logging.getLogger(__name__)

PATIENCE_S = 2.0
MOST_NAMED = 10


async def warn_of_losses(context: NodeContext) -> None:
    """Says nothing if the ledger or a store does not answer, which `status` shows by itself."""
    with suppress(Unavailable, BrokenChain, TimeoutError):
        async with Ledger(context) as ledger, asyncio.timeout(PATIENCE_S):
            losses = await ledger.sealed.losses()
        for loss in losses[:MOST_NAMED]:
            log.warning("%s", loss)
        if losses[MOST_NAMED:]:
            log.warning("%d more spans are lost, which `audit` names", len(losses[MOST_NAMED:]))
