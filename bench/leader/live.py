"""The crowd on real links, in place of a cluster's areas and sensors."""

import asyncio
import os
import time
from collections.abc import Sequence

import msgspec

from bench.leader.crowd import Crowd
from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.net.links import Link, keep_linked
from swingwatch.nodes.area import COORDINATOR_LIMITS
from swingwatch.protocol.messages import KEY_BYTES, ToArea, WindowClosed
from swingwatch.protocol.timing import latest_end

PREPARE_S = 0.7  # before a window's end

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(ToArea).decode


class _Links:
    def __init__(self, crowd: Crowd, area: int) -> None:
        self._crowd, self._area, self._open = crowd, area, dict[str, Link]()

    def link_up(self, link: Link) -> None:
        self._open[link.peer] = link
        self._crowd.link_up(link.peer, self._area, os.urandom(KEY_BYTES))

    def link_down(self, link: Link) -> None:
        del self._open[link.peer]

    def received(self, link: Link, payload: bytes) -> None:
        if answer := self._crowd.received(link.peer, self._area, _decode(payload)):
            link.send(_encode(answer))

    def report(self, said: WindowClosed) -> None:
        said.wall_s, said.steady_s = time.time(), time.monotonic()
        for name, link in self._open.items():
            link.send(_encode(self._crowd.address(name, self._area, said)))


async def run(crowd: Crowd, areas: Sequence[int], host: NodeContext) -> None:
    """`areas` must be whole machines, as the leader sends a machine's targets to one of them."""
    links = {area: _Links(crowd, area) for area in areas}
    async with asyncio.TaskGroup() as tasks:
        for area, own in links.items():
            context = NodeContext(host.root, host.config, f"area-{area}")
            for node in host.config.with_role("coordinator"):
                tasks.create_task(keep_linked(context, node, own, COORDINATOR_LIMITS))
            await asyncio.sleep(0.005)
        while True:
            end = latest_end(time.time() + PREPARE_S) + STEP_S
            await asyncio.sleep(end - PREPARE_S - time.time())
            due = sorted((end + crowd.lag_s(), area, crowd.closed(area, end)) for area in areas)
            for at_s, area, said in due:
                await asyncio.sleep(max(0.0, at_s - time.time()))
                links[area].report(said)
