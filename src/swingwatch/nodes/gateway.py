"""A gateway: the HTTP API, the alarms and the console."""

from swingwatch.archive.client import Archive
from swingwatch.config import NodeContext
from swingwatch.gateway.api.app import serve
from swingwatch.gateway.service import Gateway
from swingwatch.ledger.client import Ledger


async def run(context: NodeContext) -> None:
    async with Ledger(context) as ledger, Archive(context) as archive:
        await serve(Gateway(context, ledger, archive))
