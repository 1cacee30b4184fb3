"""An area's links to other areas: it reads two traces, and gives its own to two readers.

A message is slots of the trace file, as they are. The giver sends its whole span when a link
opens, and then each new piece and tail, so the reader keeps nothing on disk and never needs to ask.
"""

import asyncio
import logging
import random
from collections.abc import Iterable
from contextlib import closing, suppress
from functools import partial
from itertools import cycle

from swingwatch.config import Node, NodeContext
from swingwatch.estimator.area.ambient.groups import PARTNERS, groups
from swingwatch.estimator.area.ambient.history import SLOT, History
from swingwatch.estimator.area.ambient.trace import PIECE_S
from swingwatch.net.links import Limits, Link, Receiver, dial, serve
from swingwatch.nodes.area_ambient import AreaAmbient

log = logging.getLogger(__name__)

SPAN_BYTES = 3600 // PIECE_S * SLOT.itemsize  # at the longest span that can be configured
GIVER_LIMITS = Limits(message_bytes=SPAN_BYTES, bytes_per_s=1000, unsent_bytes=0)
READER_LIMITS = Limits(message_bytes=0, bytes_per_s=0, unsent_bytes=2 * SPAN_BYTES)
# A trace is renewed only every 8 s, and a partner that keeps dropping the link must cost little.
REDIAL_S = 3.0


async def exchange_traces(context: NodeContext, ambient: AreaAmbient) -> None:
    """Runs until cancelled. The readers of an area without a port do without its trace."""

    def readers() -> list[str]:
        """And their standbys."""
        read, own = groups(context.config.area_ids()), context.node.number
        nodes = context.config.with_role("area", "standby")
        return [node.name for node in nodes if own in read.get(node.number, [])[1:]]

    def givers(place: int) -> list[Node]:
        """Its first or second partner, if it has one, and that area's standby."""
        partners = groups(context.config.area_ids()).get(context.node.number, [])[1:]
        nodes = context.config.with_role("area", "standby")
        return [node for node in nodes if node.number in partners[place : place + 1] and node.port]

    def addresses(place: int) -> object:
        return [(node.name, node.host, node.port) for node in givers(place)]

    async def give() -> None:
        if readers() and context.node.port:
            await _give(context, ambient, readers())

    async def read(place: int) -> None:
        ambient.partners[place].clear()
        await _read(context, ambient.partners[place], givers(place))

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(context.rerun(give, readers))
        for place in range(PARTNERS):
            tasks.create_task(context.rerun(partial(read, place), partial(addresses, place)))


async def _read(context: NodeContext, history: History, givers: list[Node]) -> None:
    """From the partner or from its standby, whichever answers."""
    reading = Receiver(lambda _, slots: history.take(slots))
    for giver in cycle(givers):
        with suppress(OSError), closing(await dial(context, giver, reading, GIVER_LIMITS)) as link:
            await link.wait_closed()
        await asyncio.sleep((REDIAL_S + random.random()) / len(givers))


async def _give(context: NodeContext, ambient: AreaAmbient, readers: list[str]) -> None:
    """A port that is taken costs its readers a trace, and must not cost the area's windows."""
    giving, warned = _Giving(ambient), False
    while True:
        try:
            server = await serve(
                context, context.node.port, giving, {"area": READER_LIMITS}, readers
            )
        except OSError as error:
            if not warned:
                log.warning("cannot give the ambient trace to %s: %s", ", ".join(readers), error)
            warned = True
            await asyncio.sleep(REDIAL_S)
        else:
            try:
                await asyncio.Event().wait()
            finally:
                server.close()
                giving.close()


class _Giving:
    def __init__(self, ambient: AreaAmbient) -> None:
        self._ambient, self._links = ambient, dict[Link, None]()  # in the order that they came
        ambient.share = lambda slots: _send(self._links, slots)

    def link_up(self, link: Link) -> None:
        self._links[link] = None
        _send([link], self._ambient.own.to_bytes())

    def received(self, link: Link, payload: bytes) -> None:
        """Its limits admit no message."""

    def link_down(self, link: Link) -> None:
        self._links.pop(link, None)

    def close(self) -> None:
        for link in list(self._links):
            link.close()


def _send(links: Iterable[Link], slots: bytes) -> None:
    for link in list(links):
        if not link.send(slots):
            link.close()  # the reader gets what it missed when it dials again
