"""A coordinator's process. The ledger holds all that must last, so it can do without its disk."""

import asyncio
import gc
import logging
import time
from collections.abc import Iterable
from functools import cache, partial
from math import inf

import msgspec

from swingwatch.arrays import DEADLINE_S
from swingwatch.config import NodeContext
from swingwatch.config.halves import half_of
from swingwatch.estimator import learned
from swingwatch.ledger import keys
from swingwatch.ledger.chain import BrokenChain, Fenced, Slot, Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.stored import index_in
from swingwatch.net.links import Limits, Link, keep_linked, serve
from swingwatch.nodes.poller import Poller
from swingwatch.protocol.clock import Ratchet
from swingwatch.protocol.coordinator import Coordinator, State
from swingwatch.protocol.messages import Ask, FromArea, FromPeer, Reported, ToArea, WindowClosed
from swingwatch.protocol.ready import AppendRecords, Claim, LedgerAnswer, LedgerRequest, ReadHead
from swingwatch.protocol.roster import LIVE_FOR_S
from swingwatch.protocol.status import GatewayAnswer
from swingwatch.protocol.timing import Pace
from swingwatch.record import Record

log = logging.getLogger(__name__)

PEER_LIMITS = Limits(message_bytes=1 << 25, bytes_per_s=1e8, unsent_bytes=1 << 23)
WATCHER_LIMITS = Limits(message_bytes=0, bytes_per_s=0, unsent_bytes=1 << 21)
GATEWAY_LIMITS = Limits(message_bytes=1 << 21, bytes_per_s=1 << 23, unsent_bytes=1 << 21)
LIMITS_BY_ROLE = {
    "area": Limits(message_bytes=1 << 16, bytes_per_s=1 << 16, unsent_bytes=1 << 15),
    "coordinator": PEER_LIMITS,
    "gateway": GATEWAY_LIMITS,
    "operator": WATCHER_LIMITS,
}
STATUS_EVERY_S = 0.5
BATCH_S = (0.001, 0.01)  # how often the leader, and a follower, reads while reports keep coming
RECENT_RECORDS = 256  # more than all the versions of the windows that can be revised
# A window's objects are freed without the collector, whose passes took a fifth of a leader's time.
OBJECTS_BEFORE_COLLECTING = 30_000

_encode = msgspec.msgpack.Encoder().encode
_from_area = msgspec.msgpack.Decoder(FromArea).decode
_from_peer = msgspec.msgpack.Decoder(FromPeer).decode


class PeerLinks:
    """The links that this coordinator dialled. It only sends on them."""

    def __init__(self) -> None:
        self.open: dict[str, Link] = {}

    def link_up(self, link: Link) -> None:
        self.open[link.peer] = link

    def link_down(self, link: Link) -> None:
        del self.open[link.peer]

    def received(self, link: Link, payload: bytes) -> None:
        link.expel("it spoke on a link that is only for listening")


class CoordinatorNode:
    def __init__(self, context: NodeContext, pace: Pace | None = None) -> None:
        self._context = context
        self._coordinator = Coordinator(context.name, context.config, pace)
        self._poller = Poller(self._poll)
        self._started_at_s = time.time()
        self._half_of = {n.name: half_of(n) for n in context.config.with_role("area", "standby")}
        self._areas: dict[int, Link] = {}
        self._peers = PeerLinks()
        self._watchers: dict[Link, Ratchet] = {}  # its monotonic clock, less this machine's
        self._doubts = False
        self._next_batch_s = -inf
        self._ledger_requests: asyncio.Queue[LedgerRequest] = asyncio.Queue(maxsize=1)
        self._roster_checksum = context.config.roster_checksum()
        self._versions: dict[str, int] = {}
        self._checksums: dict[str, int] = {}
        self._successor_at_s: dict[str, float] = {}  # when one was last turned away
        context.follow(lambda: self._coordinator.take_settings(context.config))

    async def run(self) -> None:
        context = self._context
        learned.version()  # which loads the models, or a new leader's first solve would
        gc.set_threshold(OBJECTS_BEFORE_COLLECTING)
        server = await serve(context, context.node.port, self, LIMITS_BY_ROLE, keeps=self._keeps)
        try:
            async with Ledger(context) as ledger, asyncio.TaskGroup() as tasks:
                for node in context.config.with_role("coordinator"):
                    if node.name != context.name:
                        tasks.create_task(keep_linked(context, node, self._peers, PEER_LIMITS))
                tasks.create_task(self._use_ledger(ledger))
                tasks.create_task(ledger.keep_to_the_nearest())
                tasks.create_task(self._report_status())
                tasks.create_task(self._poller.run())
        finally:
            server.close()

    def _poll(self, steady_s: float, wall_s: float) -> float:
        ready = self._coordinator.poll(steady_s, wall_s)
        doubted, self._doubts = self._doubts, self._coordinator.doubts_its_time
        if self._doubts != doubted:  # until they hear, the gateways misjudge which are current
            self._send_status(self._watchers)
        for peer, message in ready.to_one_peer:
            if link := self._peers.open.get(peer):
                link.send(_encode(message))
        for area, target in ready.to_areas:
            self.to_area(area, target)
        for payload in map(_encode, ready.to_all_peers):
            for link in self._peers.open.values():
                link.send(payload)
        if ready.to_ledger:
            self.to_ledger(ready.to_ledger)
        return ready.poll_at_s

    def to_area(self, area: int, message: ToArea) -> None:
        if isinstance(message, Ask):
            message.roster_checksum = self._roster_checksum
        if link := self._areas.get(area):
            link.send(_encode(message))

    def to_ledger(self, request: LedgerRequest) -> None:
        self._ledger_requests.put_nowait(request)

    def _keeps(self, older: Link, newer: Link) -> bool:
        """An area that is being moved runs twice, with two keys. The one that speaks stays."""
        now_s = time.monotonic()
        if stays := older.serial != newer.serial and now_s - older.heard_at_s < LIVE_FOR_S:
            self._successor_at_s[newer.peer] = now_s
        return stays

    def _settings_versions(self) -> dict[str, int]:
        """An area whose successor waits is left out, as only a new bundle has that key."""
        since_s, waiting = time.monotonic() - LIVE_FOR_S, self._successor_at_s
        areas = {n: own for n, own in self._versions.items() if waiting.get(n, -inf) < since_s}
        return areas | {self._context.name: self._context.config.version}

    def link_up(self, link: Link) -> None:
        if link.role == "area":
            self._areas[self._half_of[link.peer]] = link
            self._coordinator.area_linked(self._half_of[link.peer], time.monotonic())
            self._poller.wake()
        elif link.role != "coordinator":
            self._watchers[link] = Ratchet(memory=2)
            self._send_status([link])  # a gateway that starts has no time until it gets one

    def link_down(self, link: Link) -> None:
        if link.role == "area":
            self._versions.pop(link.peer, None)
            del self._areas[self._half_of[link.peer]]
            self._coordinator.area_unlinked(self._half_of[link.peer], time.monotonic())
        elif link.role == "coordinator":
            self._coordinator.peer_unlinked(link.peer, time.monotonic())
        self._watchers.pop(link, None)
        self._poller.wake()

    def received(self, link: Link, payload: bytes) -> None:
        if link.role == "area":
            try:
                message = _from_area(payload)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                return link.expel(f"a malformed message: {error!s:.200}")
            if isinstance(message, WindowClosed):
                self._versions[link.peer] = message.health.settings_version
                self._checksums[link.peer] = message.health.settings_checksum
            return self.from_area(self._half_of[link.peer], message)
        if link.role == "gateway":
            return self._from_gateway(link, msgspec.msgpack.decode(payload, type=GatewayAnswer))
        if link.role == "coordinator" and self._coordinator.from_peer(
            link.peer, _from_peer(payload), time.monotonic()
        ):
            self._poller.wake()
        return None

    def _from_gateway(self, link: Link, answer: GatewayAnswer) -> None:
        if answer.steady_s is not None:
            is_first = self._watchers[link].offset_s is None
            self._watchers[link].add(answer.steady_s - time.monotonic())
            if is_first:  # it is waiting for the time
                self._send_status([link])

    def from_area(self, area: int, message: FromArea) -> None:
        if self._coordinator.from_area(area, message, steady_s := time.monotonic()):
            self._poller.wake()
            self._next_batch_s = -inf
        elif steady_s > self._next_batch_s and isinstance(message, WindowClosed | Reported):
            self._next_batch_s = steady_s + BATCH_S[self._coordinator.state == State.STANDBY]
            asyncio.get_running_loop().call_soon(self._let_reports_gather)

    def _let_reports_gather(self) -> None:
        """To be woken for each report costs more than to read it, and costs its area as much."""
        if (left_s := self._next_batch_s - time.monotonic()) > 0:
            time.sleep(left_s)

    async def _use_ledger(self, ledger: Ledger) -> None:
        while True:
            request = await self._ledger_requests.get()
            try:
                answer = await _perform(ledger, request, self._coordinator.state != State.STANDBY)
            except (Fenced, Unavailable) as error:
                level = logging.DEBUG if isinstance(request, ReadHead) else logging.INFO
                log.log(level, "%s failed: %r", type(request).__name__, error)
                answer = None
            self._coordinator.from_ledger(answer, time.monotonic())
            self._poller.wake()

    async def _report_status(self) -> None:
        while True:
            await asyncio.sleep(STATUS_EVERY_S)
            self._send_status(self._watchers)

    def _send_status(self, links: Iterable[Link]) -> None:
        status_for = cache(partial(self._coordinator.status, steady_s := time.monotonic()))
        for link in links:
            if status := status_for(link.role == "operator"):
                status.started_at = self._started_at_s
                offset_s, lead_s = status.cluster_time_s - steady_s, self._watchers[link].offset_s
                status.most_offset_s = inf if lead_s is None else offset_s - lead_s
                status.settings_versions, status.settings_checksums = {}, {}
                if link.role == "operator":
                    own = {self._context.name: self._context.config.short_checksum()}
                    status.settings_versions = self._settings_versions()
                    status.settings_checksums = self._checksums | own
                link.send(_encode(status))


async def _perform(ledger: Ledger, request: LedgerRequest, leads: bool) -> LedgerAnswer:
    if isinstance(request, ReadHead):
        return await (ledger.soonest_head() if leads else ledger.peek_head())
    if isinstance(request, Claim):
        return await ledger.claim(request.head)
    if isinstance(request, AppendRecords):
        first, wait_s = request.records[0], float(DEADLINE_S)
        if first.modes and (first.series, first.version) == ("window", 1) and first.decided_at:
            wait_s += first.window.end - first.decided_at  # past its deadline, it is not sent again
        return await ledger.append(
            request.head, request.records, request.reputation, timeout_s=wait_s
        )
    return await _read_unsealed(ledger, request.from_end, request.to_end)


async def _read_unsealed(ledger: Ledger, from_end: int, to_end: int) -> list[Record]:
    """Neither the stores nor damage to an old record may hold the leader up."""
    start, stop = (keys.slot(Slot("window", end, 0)) for end in (from_end, to_end + 1))
    try:
        slots = index_in((await ledger.etcd.range(start, stop)).kvs, "window", start, stop)
        first = min((slot.end for slot in slots if slot.version == 1), default=None)
        if first is None:
            return []
        entries = await ledger.between("window", first, to_end, RECENT_RECORDS)
    except BrokenChain as error:
        raise Unavailable(str(error)) from None
    highest = {entry.slot.end: entry for entry in entries}
    return [entry.record() for entry in highest.values()]


async def run(context: NodeContext) -> None:
    await CoordinatorNode(context).run()
