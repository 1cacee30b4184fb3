"""An area's two links to other areas: it reads one trace, and gives its own to one reader.

A message is slots of the trace file, as they are. The giver sends its whole span when a link
opens, and then each new piece, so the reader keeps nothing on disk and never needs to ask.
"""

import asyncio
import logging

from swingwatch.config import Node, NodeContext
from swingwatch.estimator.area.ambient.history import SLOT
from swingwatch.estimator.area.ambient.pairs import partners
from swingwatch.estimator.area.ambient.trace import PIECE_S
from swingwatch.net.links import Limits, Link, Receiver, keep_linked, serve
from swingwatch.nodes.area_ambient import AreaAmbient

log = logging.getLogger(__name__)

SPAN_BYTES = 3600 // PIECE_S * SLOT.itemsize  # at the longest span that can be configured
GIVER_LIMITS = Limits(message_bytes=SPAN_BYTES, bytes_per_s=1000, unsent_bytes=0)
READER_LIMITS = Limits(message_bytes=0, bytes_per_s=0, unsent_bytes=2 * SPAN_BYTES)
# A piece is renewed only every 6 s, and a partner that keeps dropping the link must cost little.
REDIAL_S = 3.0


async def exchange_traces(context: NodeContext, ambient: AreaAmbient) -> None:
    """Runs until cancelled. An area without a port is read by nobody, and its reader fits alone."""

    def neighbours() -> tuple[list[str], list[Node]]:
        """Its reader and its partner, if it has them."""
        nodes = {node.number: node for node in context.config.with_role("area")}
        pairs, own = partners(nodes).items(), context.node.number
        readers = [nodes[reader].name for reader, giver in pairs if giver == own]
        return readers, [nodes[giver] for reader, giver in pairs if reader == own]

    async def give() -> None:
        for reader in neighbours()[0] if context.node.port else ():
            await _give(context, ambient, reader)

    async def read() -> None:
        ambient.partner.clear()
        reading = Receiver(lambda _, slots: ambient.partner.take(slots))
        for partner in (node for node in neighbours()[1] if node.port):
            await keep_linked(context, partner, reading, GIVER_LIMITS, pause=_pause)

    def partners_address() -> object:
        return [(node.name, node.host, node.port) for node in neighbours()[1]]

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(context.rerun(give, lambda: neighbours()[0]))
        tasks.create_task(context.rerun(read, partners_address))


async def _pause(seconds: float) -> None:
    await asyncio.sleep(seconds + REDIAL_S)


async def _give(context: NodeContext, ambient: AreaAmbient, reader: str) -> None:
    """A port that is taken costs the pair's vote, and must not cost the area's windows."""
    giving, warned = _Giving(ambient), False
    while True:
        try:
            server = await serve(
                context, context.node.port, giving, {"area": READER_LIMITS}, {reader}
            )
        except OSError as error:
            if not warned:
                log.warning("cannot give the ambient trace to %s: %s", reader, error)
            warned = True
            await _pause(0)
        else:
            try:
                await asyncio.Event().wait()
            finally:
                server.close()
                giving.close()


class _Giving:
    def __init__(self, ambient: AreaAmbient) -> None:
        self._ambient = ambient
        self._link: Link | None = None
        ambient.share = self._send

    def link_up(self, link: Link) -> None:
        self._link = link
        self._send(self._ambient.own.to_bytes())

    def received(self, link: Link, payload: bytes) -> None:
        """Its limits admit no message."""

    def link_down(self, link: Link) -> None:
        self._link = None

    def close(self) -> None:
        if self._link:
            self._link.close()

    def _send(self, slots: bytes) -> None:
        if self._link and not self._link.send(slots):
            self._link.close()  # the reader gets what it missed when it dials again
