"""Links to the stores, and requests over them."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Callable, Iterable
from typing import TypeVar

from swingwatch.archive import messages
from swingwatch.archive.messages import GetSealed, PutSealed, Reply, Request
from swingwatch.archive.placement import COPIES_TO_ACKNOWLEDGE, failure_domains
from swingwatch.config import Node, NodeContext
from swingwatch.net.links import Limits, Link, keep_linked

ANSWER_S = 4.0  # a store answers nothing while it syncs, which on a slow disk takes about 2 s
SEALED_S = 20.0
GRACE_S = 0.05  # how long the remaining stores are waited for, once enough have answered
HANDSHAKES_PER_S = 100  # that a returning store gets from areas that can do without it
LOOK_AGAIN_S = 1.0
R = TypeVar("R", bound=messages.StoreMessage)


class StoreLinks:
    """`unasked` gets the replies to what was sent with `tell`, and None when a link comes up."""

    def __init__(
        self,
        context: NodeContext,
        unsent_bytes: int,
        unasked: Callable[[str, Reply | None], None] = lambda store, reply: None,
    ) -> None:
        self.stores = {node.name: node for node in context.config.with_role("store")}
        self._domains = failure_domains(context.config)
        self.up: dict[str, Link] = {}
        self.ids = itertools.count(1)
        self._context, self._unasked = context, unasked
        self._limits = Limits(messages.MAX_MESSAGE_BYTES, 1e12, unsent_bytes)
        self._dialling: dict[str, asyncio.Task[None]] = {}
        self._waiting: dict[int, tuple[Link, asyncio.Future[Reply | None]]] = {}
        self._linked = asyncio.Event()

    def dial(self, stores: Iterable[Node]) -> None:
        for node in stores:
            if node.name not in self._dialling:
                linking = keep_linked(self._context, node, self, self._limits, pause=self._pause)
                self._dialling[node.name] = asyncio.create_task(linking)

    async def _pause(self, least_s: float) -> None:
        await asyncio.sleep(least_s)

    async def close(self) -> None:
        for task in self._dialling.values():
            task.cancel()
        await asyncio.gather(*self._dialling.values(), return_exceptions=True)

    def are_independent(self, stores: Iterable[str]) -> bool:
        """Whether they are on two machines, or in two sites where a whole site may be lost."""
        return len({self._domains.get(name, name) for name in stores}) >= COPIES_TO_ACKNOWLEDGE

    def tell(self, store: str, payload: bytes) -> bool:
        return store in self.up and self.up[store].send(payload)

    async def ask(
        self, store: str, request: Request, timeout_s: float | None = None
    ) -> Reply | None:
        """None if there is no answer in time. Waits for a link that is being dialled."""
        number, is_large = next(self.ids), isinstance(request, PutSealed | GetSealed)
        try:
            async with asyncio.timeout(timeout_s or (SEALED_S if is_large else ANSWER_S)):
                while store in self._dialling and store not in self.up:
                    await self._linked.wait()
                if (link := self.up.get(store)) is None:
                    return None
                answer: asyncio.Future[Reply | None] = asyncio.get_running_loop().create_future()
                self._waiting[number] = link, answer
                request.id = number
                return (
                    await answer if await link.send_when_ready(messages.encode(request)) else None
                )
        except TimeoutError:
            return None
        finally:
            self._waiting.pop(number, None)

    async def ask_all(
        self,
        request: Request,
        kind: type[R],
        enough: Callable[[dict[str, R]], bool] = lambda replies: False,
        timeout_s: float | None = None,
    ) -> dict[str, R]:
        """The replies of that kind, in the order in which they came. It dials if nobody has."""
        if not self._dialling:
            self.dial(self.stores.values())
        replies: dict[str, R] = {}
        unanswered = set(self._dialling)
        settled = asyncio.Event()

        async def ask_one(store: str) -> None:
            if isinstance(reply := await self.ask(store, request, timeout_s), kind):
                replies[store] = reply
            unanswered.discard(store)
            if not unanswered or enough(replies):
                settled.set()

        tasks = {store: asyncio.create_task(ask_one(store)) for store in unanswered}
        try:
            if tasks:
                await settled.wait()
            if stragglers := [tasks[store] for store in unanswered if store in self.up]:
                await asyncio.wait(stragglers, timeout=GRACE_S)
            return dict(replies)
        finally:
            for task in tasks.values():
                task.cancel()

    def link_up(self, link: Link) -> None:
        self.up[link.peer] = link
        self._linked.set()
        self._linked.clear()
        self._unasked(link.peer, None)

    def received(self, link: Link, payload: bytes) -> None:
        reply = messages.reply_decoder.decode(payload)
        if waiting := self._waiting.get(reply.id):
            with contextlib.suppress(asyncio.InvalidStateError):  # its asker was just cancelled
                waiting[1].set_result(reply)
        else:
            self._unasked(link.peer, reply)

    def link_down(self, link: Link) -> None:
        self.up.pop(link.peer, None)
        for asked, answer in self._waiting.values():
            if asked is link and not answer.done():
                answer.set_result(None)


class AreaLinks(StoreLinks):
    """Reconnects slowly unless `urgent`: a thousand handshakes at once stall a store for seconds,
    and repair makes the copies that it misses meanwhile."""

    urgent = True

    async def _pause(self, least_s: float) -> None:
        spread_s = 2 * len(self._context.config.area_ids()) / HANDSHAKES_PER_S
        due_s = time.monotonic() + random.uniform(0, spread_s)
        await asyncio.sleep(least_s)
        while not self.urgent and time.monotonic() < due_s:
            await asyncio.sleep(random.uniform(0.2, 1) * LOOK_AGAIN_S)
