"""What the coordinators say about the cluster: its time, its leader and its areas."""

import asyncio
import logging
import time

import msgspec

from swingwatch.config import NodeContext
from swingwatch.gateway.clock import ClusterClock
from swingwatch.net.links import Limits, Link, keep_linked
from swingwatch.protocol.status import (
    MOST_STATUS_BYTES,
    AreaStatus,
    CoordinatorStatus,
    GatewayAnswer,
)
from swingwatch.record import Record

log = logging.getLogger(__name__)

STATUS_LIFETIME_S = 2.0
AREAS_LIFETIME_S = 6.0
_LIMITS = Limits(MOST_STATUS_BYTES, bytes_per_s=2 * MOST_STATUS_BYTES, unsent_bytes=1 << 21)


class Coordinators:
    def __init__(self, context: NodeContext, clock: ClusterClock) -> None:
        self._context, self._clock = context, clock
        self.differing: set[int] = set()  # the areas whose halves differ, as the stores say
        self._statuses: dict[str, tuple[float, CoordinatorStatus]] = {}
        self._areas: tuple[float, list[AreaStatus]] = (0.0, [])
        self._unrecorded: dict[str, tuple[float, CoordinatorStatus]] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for node in self._context.config.with_role("coordinator"):
                tasks.create_task(keep_linked(self._context, node, self, _LIMITS))

    def statuses(self) -> dict[str, CoordinatorStatus]:
        """Returns the status of each coordinator that is being heard."""
        since_s = time.monotonic() - STATUS_LIFETIME_S
        return {name: status for name, (at_s, status) in self._statuses.items() if at_s > since_s}

    def areas(self) -> dict[int, AreaStatus]:
        """Returns no area once the leader's last report is stale."""
        heard_s, areas = self._areas
        fresh = time.monotonic() - heard_s < AREAS_LIFETIME_S
        return {status.area: status for status in areas} if fresh else {}

    def unrecorded(self) -> Record | None:
        """Returns the newest refusal that cannot be recorded, from whoever hears the most areas."""
        since_s = time.monotonic() - AREAS_LIFETIME_S
        fresh = (status for at_s, status in self._unrecorded.values() if at_s > since_s)
        best = max(fresh, key=lambda status: status.areas_connected, default=None)
        return best.unrecorded_window if best else None

    def received(self, link: Link, payload: bytes) -> None:
        try:
            status = msgspec.msgpack.decode(payload, type=CoordinatorStatus)
        except msgspec.DecodeError as error:
            log.warning("unreadable status from %s: %s", link.peer, error)
            return
        if not status.is_time_confirmed:
            self._clock.guess(link.peer, status.cluster_time_s)
        else:
            self._clock.report(link.peer, status.cluster_time_s, status.most_offset_s)
        self._statuses[link.peer] = (time.monotonic(), status)
        self._note_dispute()
        if status.areas is not None:
            for area in status.areas:
                area.halves_differ = area.area in self.differing
            self._areas = (time.monotonic(), status.areas)
            self._unrecorded[link.peer] = (time.monotonic(), status)
        link.send(msgspec.msgpack.encode(GatewayAnswer(steady_s=time.monotonic())))

    def _note_dispute(self) -> None:
        """One coordinator that hears only a few areas cannot blind the monitor."""
        heard = self.statuses().values()
        judges = [status for status in heard if status.is_time_confirmed] or heard
        samples_s = [
            status.cluster_time_s + status.samples_ahead_s
            for status in judges
            if status.samples_ahead_s is not None
        ]
        self._clock.said_behind = 2 * sum(each.may_be_behind for each in judges) > len(judges)
        is_disputed = bool(samples_s) and 2 * len(samples_s) >= len(judges)
        self._clock.samples_ahead_s = max(samples_s) - self._clock.now_s() if is_disputed else None

    def link_up(self, link: Link) -> None:
        log.info("connected to %s", link.peer)

    def link_down(self, link: Link) -> None:
        self._statuses.pop(link.peer, None)
        self._note_dispute()
        log.info("lost the connection to %s", link.peer)
