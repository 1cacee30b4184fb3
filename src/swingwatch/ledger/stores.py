"""The stores, as the place for sealed records."""

from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from swingwatch.archive.client import Archive
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger.chain import Unavailable


class ArchivedSegments:
    """Dials the stores when they are first needed, and leaves `exits` to close the links."""

    def __init__(self, context: NodeContext, exits: AsyncExitStack) -> None:
        self._context, self._exits = context, exits
        self._archive: Archive | None = None

    async def put(self, name: str, content: bytes) -> None:
        async with self._stores() as archive:
            await archive.put_sealed(name, content)

    async def get(self, name: str) -> bytes:
        async with self._stores() as archive:
            return await archive.get_sealed(name)

    @asynccontextmanager
    async def _stores(self) -> AsyncIterator[Archive]:
        if self._archive is None:
            self._archive = await self._exits.enter_async_context(Archive(self._context))
        try:
            yield self._archive
        except UserError as error:
            raise Unavailable(str(error)) from None
