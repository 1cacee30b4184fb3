"""Links to the stores, and requests over them."""

import asyncio
import itertools
import math
import random
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

from swingwatch.archive import messages
from swingwatch.archive.messages import GetSealed, PutSealed, Reply, Request
from swingwatch.archive.placement import CopyRule
from swingwatch.config import Node, NodeContext
from swingwatch.net.links import Limits, Link, keep_linked

ANSWER_S = 4.0  # of silence. A store says nothing while it syncs, which may take about 2 s
SEALED_S = 20.0
GRACE_S = 0.05  # how long the remaining stores are waited for, once enough have answered
HOPE_S = 1.0  # and how long, while those that matter most are still missing
HANDSHAKES_PER_S = 100  # that a returning store gets from areas that can do without it
RANGES_BYTES = 4 << 20  # that a lying area's ranges can take in a reply, for each day of them
LOOK_AGAIN_S = 1.0
FETCH_STRIPES = 32
R = TypeVar("R", bound=messages.StoreMessage)


@dataclass
class _Asked:
    link: Link
    answer: asyncio.Future[Reply | None]
    at_s: float
    is_fetch: bool  # its answer may be paced, and is then overtaken by all but those of its kind
    overtaken_s: float = math.inf  # when a later request was answered, so this may never be

    def silent_for_s(self) -> float:
        return time.monotonic() - max(self.at_s, min(self.link.heard_at_s, self.overtaken_s))


class StoreLinks:
    """`unasked` gets the replies to what was sent with `tell`, and None when a link comes up."""

    def __init__(
        self,
        context: NodeContext,
        unsent_bytes: int,
        unasked: Callable[[str, Reply | None], None] = lambda store, reply: None,
        may_stripe: bool = False,
    ) -> None:
        self.stores = {node.name: node for node in context.config.with_role("store")}
        self.rule = CopyRule(context.config)
        self.up: dict[str, Link] = {}
        self.ids = itertools.count(1)
        self._context, self._unasked, self._may_stripe = context, unasked, may_stripe
        self._node = next(
            (each for each in context.config.nodes if each.name == context.name), None
        )
        days = context.config.archive.retention_s // 86_400
        self._limits = Limits(messages.MAX_MESSAGE_BYTES + days * RANGES_BYTES, 1e12, unsent_bytes)
        self._dialling: dict[str, asyncio.Task[None]] = {}
        self._waiting: dict[int, _Asked] = {}
        self._linked = asyncio.Event()

    def dial(self, stores: Iterable[Node]) -> None:
        for node in stores:
            if node.name not in self._dialling:
                linking = keep_linked(
                    self._context, node, self, self._limits, self._pause, self._may_stripe
                )
                self._dialling[node.name] = asyncio.create_task(linking)

    async def _pause(self, least_s: float) -> None:
        await asyncio.sleep(least_s)

    async def close(self) -> None:
        for task in self._dialling.values():
            task.cancel()
        await asyncio.gather(*self._dialling.values(), return_exceptions=True)

    def are_independent(self, stores: Iterable[str]) -> bool:
        """Whether they are on two machines, or in two sites where a whole site may be lost."""
        return self.rule.may_acknowledge(stores)

    def is_far(self, store: str) -> bool:
        """Whether it is in another site, or at the end of a long link."""
        is_elsewhere = self._node is not None and self.stores[store].site != self._node.site
        return is_elsewhere or (store in self.up and self.up[store].is_long)

    def has_lost_far_stores(self) -> bool:
        """Whether it reaches none of another site's, and cannot do without them."""
        far = [store for store in self.stores if self.is_far(store)]
        return bool(far) and self.up.keys().isdisjoint(far) and not self.are_independent(self.up)

    def widen(self, store: str) -> None:
        """Before samples are fetched over a long link."""
        if (link := self.up.get(store)) and link.stripes:
            link.stripes.widen(FETCH_STRIPES)

    def tell(self, store: str, payload: bytes) -> bool:
        return store in self.up and self.up[store].send(payload)

    async def ask(
        self, store: str, request: Request, timeout_s: float | None = None
    ) -> Reply | None:
        """None once the store has been silent for `timeout_s`, however slowly an answer comes.

        Waits as long for a link that is being dialled.
        """
        is_large = isinstance(request, PutSealed | GetSealed)
        patience_s, at_s = timeout_s or (SEALED_S if is_large else ANSWER_S), time.monotonic()
        number = 0
        try:
            async with asyncio.timeout(patience_s):
                while store in self._dialling and store not in self.up:
                    await self._linked.wait()
                if (link := self.up.get(store)) is None:
                    return None
                request.id = number = next(self.ids)
                answer = asyncio.get_running_loop().create_future()
                asked = _Asked(link, answer, at_s, isinstance(request, messages.Fetch))
                self._waiting[number] = asked
                if not await link.send_when_ready(messages.encode(request)):
                    return None
            while not asked.answer.done() and (left_s := patience_s - asked.silent_for_s()) > 0:
                await asyncio.wait([asked.answer], timeout=left_s)
            return asked.answer.result() if asked.answer.done() else None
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
        hoped_for: Callable[[dict[str, R]], bool] = lambda replies: True,
    ) -> dict[str, R]:
        """The replies of that kind, in the order in which they came. It dials if nobody has."""
        if not self._dialling:
            self.dial(self.stores.values())
        replies: dict[str, R] = {}
        unanswered = set(self._dialling)
        settled, satisfied = asyncio.Event(), asyncio.Event()

        async def ask_one(store: str) -> None:
            if isinstance(reply := await self.ask(store, request, timeout_s), kind):
                replies[store] = reply
            unanswered.discard(store)
            if not unanswered or enough(replies):
                settled.set()
            if unanswered.isdisjoint(self.up) or hoped_for(replies):
                satisfied.set()

        tasks = {store: asyncio.create_task(ask_one(store)) for store in unanswered}
        try:
            if tasks:
                await settled.wait()
                with suppress(TimeoutError):
                    async with asyncio.timeout(HOPE_S):
                        await satisfied.wait()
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
        if isinstance(reply, messages.Alone):
            if reply.is_alone:
                self.rule.alone.add(link.peer)
            else:
                self.rule.alone.discard(link.peer)
            self._unasked(link.peer, None)  # as on a new link, so that what waits is sent again
            return
        may_overtake = link.stripes and not isinstance(reply, messages.Fetched)
        for number, asked in self._waiting.items():
            if number < reply.id and asked.link is link and not (asked.is_fetch and may_overtake):
                asked.overtaken_s = min(asked.overtaken_s, link.heard_at_s)
        if waiting := self._waiting.pop(reply.id, None):
            waiting.answer.set_result(reply)
        else:
            self._unasked(link.peer, reply)

    def link_down(self, link: Link) -> None:
        self.up.pop(link.peer, None)
        self.rule.alone.discard(link.peer)
        for asked in self._waiting.values():
            if asked.link is link and not asked.answer.done():
                asked.answer.set_result(None)


class AreaLinks(StoreLinks):
    """Reconnects slowly unless `urgent`: a thousand handshakes at once stall a store for seconds,
    and repair makes the copies that it misses meanwhile."""

    urgent = True

    def widen(self, store: str) -> None:
        """The sender fits an area's stripes to its rate, and the stores pace no answer to it."""

    async def _pause(self, least_s: float) -> None:
        spread_s = 2 * len(self._context.config.area_ids()) / HANDSHAKES_PER_S
        due_s = time.monotonic() + random.uniform(0, spread_s)
        await asyncio.sleep(least_s)
        while not self.urgent and time.monotonic() < due_s:
            await asyncio.sleep(random.uniform(0.2, 1) * LOOK_AGAIN_S)
