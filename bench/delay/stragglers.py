"""Areas whose messages to and from the coordinators are late."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

from swingwatch.config import NodeContext
from swingwatch.net.links import Link
from swingwatch.nodes.lying_area import LyingArea, Script
from swingwatch.protocol.messages import FromArea

FLOOR_S, TAIL_P99_S, SLOW_S = 0.005, 0.040, 0.300
SLOW_SHARE, DEAD_SHARE = 0.02, 0.01


@dataclass(frozen=True)
class Casting:
    slow: set[int]
    dead: set[int]


def cast(honest: list[int], areas: int, seed: int) -> Casting:
    """Among the honest areas, where it costs the most."""
    slow, dead = round(SLOW_SHARE * areas), round(DEAD_SHARE * areas)
    drawn = Random(seed).sample(honest, slow + dead)
    return Casting(set(drawn[:slow]), set(drawn[slow:]))


class Straggler(LyingArea):
    def __init__(self, context: NodeContext, script: Script | None, slow: bool) -> None:
        super().__init__(context, script)
        self._floor_s = FLOOR_S + SLOW_S * slow
        self._chance = Random(context.name)
        self._clear_at_s: dict[tuple[str, str], float] = {}
        if slow:  # or a neighbour's relay would spare it its slow link
            self._inbox._network = -context.node.number - 1

    def send(self, coordinator: str, message: FromArea) -> None:
        self._delay((coordinator, "out"), partial(super().send, coordinator, message))

    def received(self, link: Link, payload: bytes) -> None:
        self._delay((link.peer, "in"), partial(super().received, link, payload))

    def _delay(self, lane: tuple[str, str], deliver: Callable[[], None]) -> None:
        """As on TCP, a message also waits for the one before it."""
        loop = asyncio.get_running_loop()
        delay_s = self._floor_s + self._chance.expovariate(math.log(100) / TAIL_P99_S)
        self._clear_at_s[lane] = max(self._clear_at_s.get(lane, 0), loop.time() + delay_s)
        loop.call_at(self._clear_at_s[lane], deliver)


async def run(script: Script | None, slow: bool, context: NodeContext) -> None:
    await Straggler(context, script, slow).run()
