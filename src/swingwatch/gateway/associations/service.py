"""A gateway's associations. They are worked out beside it, and kept for an hour."""

import asyncio
from functools import partial
from pathlib import Path
from typing import BinaryIO

import msgspec

from swingwatch.config import NamedMode, NodeContext
from swingwatch.gateway.aside import Busy, done_aside
from swingwatch.gateway.associations import terminals
from swingwatch.gateway.associations.found import Associations
from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.history.digest import Digest, Readings

KEPT_S, PARTIAL_KEPT_S = 3600, 60
WAIT_S, LONGEST_S = 5.0, 900.0


class Associator:
    def __init__(self, context: NodeContext, digest: Digest, clock: ClusterClock) -> None:
        self._context, self._digest, self._clock = context, digest, clock
        self._work: asyncio.Task[Associations] | None = None
        self._newest: Associations | None = None
        self._due_s, self._version = 0.0, context.config.version

    async def read(self) -> Associations:
        """Gives the last answer while the next takes long. Raises Busy if there is none."""
        loop, version = asyncio.get_running_loop(), self._context.config.version
        is_due = loop.time() >= self._due_s or version != self._version
        if self._work is None or (self._work.done() and is_due):
            self._due_s, self._version = 0.0, version
            self._work = asyncio.create_task(self._work_out())
            self._work.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.wait([work := self._work], timeout=WAIT_S)
        if work.done():
            return work.result()
        if self._newest is None:
            raise Busy("this gateway is still working out the associations")
        return self._newest

    async def _work_out(self) -> Associations:
        config, end = self._context.config, int(self._clock.now_s())
        lacking, readings = await self._digest.lacking(), await self._digest.readings()
        if lacking and not len(readings):
            raise Busy("this gateway has not read the modes of the last 30 days yet")
        self._due_s = asyncio.get_running_loop().time() + PARTIAL_KEPT_S  # even if it then fails
        names = {node.number: node.label for node in config.with_role("area")}
        work = partial(_rank, readings, self._context.data_dir, [*config.gateway.modes], names, end)
        found = msgspec.json.decode(await done_aside(work, LONGEST_S), type=Associations)
        if lacking:
            found.problems.append("This gateway has not read all the records of that span.")
        self._due_s += 0 if lacking else KEPT_S - PARTIAL_KEPT_S
        self._newest = found
        return found


def _rank(
    readings: Readings,
    folder: Path,
    named: list[NamedMode],
    names: dict[int, str],
    end: int,
    output: BinaryIO,
) -> None:
    from swingwatch.gateway.associations.ranking import associations  # the gateway needs no pandas

    periods = partial(terminals.saved, folder / terminals.FOLDER)
    output.write(msgspec.json.encode(associations(readings, periods, folder, named, names, end)))
