"""Coordinators and areas as simulated processes."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import count, product
from math import inf

from msgspec.structs import replace

from bench.protocol.ledger import MemoryLedger
from bench.protocol.network import Network, Process
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import ClusterConfig
from swingwatch.config.halves import area_of, half_of, name_of
from swingwatch.estimator.consensus.participant import Respondent
from swingwatch.estimator.report import has_swing
from swingwatch.phasor.clock import EARLY_S
from swingwatch.phasor.streams import GLANCE_S
from swingwatch.protocol.area import Area, Fitted
from swingwatch.protocol.coordinator import Coordinator
from swingwatch.protocol.messages import (
    Duty,
    FromArea,
    FromPeer,
    Health,
    Mailbox,
    Replies,
    Reply,
    Subject,
    Table,
    Target,
    ToArea,
    WindowClosed,
)
from swingwatch.protocol.ready import LedgerRequest
from swingwatch.protocol.tables import Addressee

NOTICE_CUT_S = 3.0
REDIAL_S = 0.5
MACHINES = 3  # as the coordinators group the areas, so that a few are enough for a table


class Cluster:
    """`fits` holds the areas' fits of a few real windows, which repeat."""

    def __init__(
        self,
        config: ClusterConfig,
        fits: Sequence[dict[int, Respondent]],
        network: Network,
        ledger: MemoryLedger,
    ) -> None:
        self.config, self.network, self.ledger, self._fits = config, network, ledger, fits
        self.coordinators = {
            node.name: SimulatedCoordinator(node.name, self)
            for node in config.with_role("coordinator")
        }
        self.areas = {
            half: SimulatedArea(half, self)
            for half in sorted(map(half_of, config.with_role("area", "standby")))
        }
        self.with_relays = [m for m in range(MACHINES) if network.chance.random() < 0.5]
        self._links: set[tuple[str, int]] = set()
        self._keys = count()

    def window_number(self, end: int) -> int:
        return end // STEP_S % len(self._fits)

    def respondent(self, half: int, end: int) -> Respondent | None:
        return (fits := self._fits[self.window_number(end)]).get(half, fits.get(area_of(half)))

    def start(self, process: Process) -> None:
        if not process.alive:
            process.start()
            self.network.after(self.network.chance.uniform(0, REDIAL_S), self.relink)

    def kill(self, process: Process, noticed: bool) -> None:
        """Peers notice a dead process at once, and a dead machine only by its silence."""
        process.alive = False
        self._links = {link for link in self._links if link[0] != process.name}
        self.network.after(0.001 if noticed else NOTICE_CUT_S, self.relink)
        for peer in self.coordinators.values():
            if noticed and process.name in self.coordinators:
                peer.schedule(0.001, lambda p=peer: p.lost_peer(process.name))  # type: ignore[misc]

    def relink(self) -> None:
        for name, coordinator in self.coordinators.items():
            for number, area in self.areas.items():
                cut = self.network.is_cut(name, area.name) or self.network.is_cut(area.name, name)
                up = coordinator.alive and area.alive and not cut
                if up != ((name, number) in self._links):
                    self._links ^= {(name, number)}
                    coordinator.link_changed(number, up)
                    if up:
                        key = next(self._keys).to_bytes(8)
                        area.addressees[name] = Addressee(Mailbox(b"", 0, key))
                if area.alive and not up:
                    area.machine.unlinked(name)

    def leader(self) -> "SimulatedCoordinator | None":
        return self.coordinators.get(self.ledger.head.leader)


class SimulatedCoordinator(Process):
    def __init__(self, name: str, cluster: Cluster) -> None:
        super().__init__(name, cluster.network)
        self._cluster = cluster
        self.last_target_s = -inf
        self._duties: dict[int, Duty] = {}  # the last for each standby

    def start(self) -> None:
        config = self._cluster.config
        nodes = [replace(n, machine=f"{n.role} {n.number % MACHINES}") for n in config.nodes]
        self.machine = Coordinator(self.name, replace(config, nodes=nodes))
        super().start()

    def poll(self) -> float:
        peers = [peer for peer in self._cluster.coordinators if peer != self.name]
        ready = self.machine.poll(self.steady_s, self.wall_s)
        for peer, said in [*ready.to_one_peer, *product(peers, ready.to_all_peers)]:
            self._to_peer(peer, said)
        for area, message in ready.to_areas:
            self._to_area(area, message)
        if ready.to_ledger:
            self._to_ledger(ready.to_ledger)
        return ready.poll_at_s

    def link_changed(self, area: int, up: bool) -> None:
        if self.alive:
            change = self.machine.area_linked if up else self.machine.area_unlinked
            self.schedule(0.0, lambda: change(area, self.steady_s))

    def lost_peer(self, peer: str) -> None:
        self.machine.peer_unlinked(peer, self.steady_s)

    def _to_area(self, area: int, message: ToArea) -> None:
        if isinstance(message, Target) or (isinstance(message, Table) and message.wants_replies):
            self.last_target_s = self.network.now_s
        to = self._cluster.areas[area]
        if isinstance(message, Duty):
            self._duties[area] = message

        def arrive() -> None:
            """A duty holds until the next, so it relies on a link's order."""
            if not isinstance(message, Duty) or message is self._duties[area]:
                to.received(self.name, message)

        self.network.carry(self.name, to, arrive)

    def _to_ledger(self, request: LedgerRequest) -> None:
        machine = self.machine
        self._cluster.ledger.call(
            self.name,
            request,
            lambda answer: (
                self.schedule(0.0, lambda: machine.from_ledger(answer, self.steady_s))
                if machine is self.machine
                else None
            ),
        )

    def _to_peer(self, peer: str, message: FromPeer) -> None:
        to = self._cluster.coordinators[peer]
        self.network.carry(
            self.name, to, lambda: to.machine.from_peer(self.name, message, to.steady_s)
        )


class SimulatedArea(Process):
    def __init__(self, number: int, cluster: Cluster) -> None:
        super().__init__(name_of(number), cluster.network)
        self._number, self._cluster = number, cluster
        self.held_back_s = (inf, inf)  # samples from the first time on arrive at the second
        self._stamps_error_s: float | None = 0.0

    @property
    def stamps_error_s(self) -> float | None:
        """Of its sensors' clocks. None if they are down."""
        return self._stamps_error_s

    @stamps_error_s.setter
    def stamps_error_s(self, error_s: float | None) -> None:
        """The area hears of it as late as it can, which is at the next glance at a UDP port."""
        self._stamps_error_s = error_s
        self.schedule(-self.network.now_s % GLANCE_S, lambda: self.machine.frames_came())

    def start(self) -> None:
        wait_s = self._cluster.config.estimator.sample_wait_s
        self.machine = Area(list(self._cluster.coordinators), wait_s, self, lambda: self.wall_s)
        self.addressees: dict[str, Addressee] = {}
        super().start()

    def poll(self) -> float:
        ready = self.machine.poll(self.steady_s, self.wall_s)
        for coordinator, message in ready.to_coordinators:
            has_relay = area_of(self._number) % MACHINES in self._cluster.with_relays
            if has_relay and isinstance(message, WindowClosed) and coordinator in self.addressees:
                message.mailbox = self.addressees[coordinator].mailbox
            self._send(coordinator, message)
        return ready.poll_at_s

    def received(self, coordinator: str, message: ToArea) -> None:
        if isinstance(message, Table):
            self.hand_out(coordinator, message)
        elif answer := self.machine.received(coordinator, message, self.steady_s, self.wall_s):
            self._send(coordinator, answer)

    def hand_out(self, coordinator: str, table: Table) -> None:
        for half, _, row in table.rows:
            to = self._cluster.areas[half]
            to.schedule(0.0, partial(to.take_row, coordinator, row, self))

    def take_row(self, coordinator: str, row: bytes, relay: "SimulatedArea") -> None:
        own = self.addressees.get(coordinator)
        if own and (message := own.read(row)):
            reply = self.machine.received(coordinator, message, self.steady_s, self.wall_s)
            if isinstance(reply, Reply):
                replies = Replies([(self._number, own.seal.sign(own.number, reply))])
                relay.schedule(0.0, lambda: relay._send(coordinator, replies))

    def complete_until(self, end: int, now_s: float) -> bool:
        if (newest_s := self.newest_s()) is None or newest_s > now_s + EARLY_S:
            return False
        return newest_s >= end - 1 / 30 and self._has_samples(end)

    def fit(self, subject: Subject, now_s: float, late_s: Callable[[], float]) -> Fitted | None:
        usable = subject.series == "window" and self.complete_until(subject.end, now_s)
        respondent = self._cluster.respondent(self._number, subject.end) if usable else None
        return Fitted(respondent, WINDOW_S) if respondent else None

    _rested: tuple[tuple[int, bytes], ...] = ()

    def rest(self, end: int, now_s: float) -> bool:
        has_samples = self.complete_until(end, now_s)
        seen = self._cluster.respondent(self._number, end) if has_samples else None
        self._rested = ((end, seen.report),) if seen and has_swing(seen.report) else ()
        return has_samples

    def whole_sensors(self, end: int) -> int | None:
        return 3

    def newest_s(self) -> float | None:
        return None if self.stamps_error_s is None else self.network.now_s + self.stamps_error_s

    def glance_s(self, now_s: float) -> float | None:
        return self.newest_s()

    def take_late_reports(self) -> list[tuple[int, bytes]]:
        reports, self._rested = self._rested, ()
        return list(reports)

    def take_late_span_s(self) -> tuple[float, float] | None:
        if self.network.now_s < self.held_back_s[1]:
            return None
        span_s, self.held_back_s = self.held_back_s, (inf, inf)
        return span_s

    def health(self) -> Health:
        return Health()

    def _has_samples(self, end: int) -> bool:
        return end <= self.held_back_s[0] or self.network.now_s >= self.held_back_s[1]

    def _send(self, coordinator: str, message: FromArea) -> None:
        to = self._cluster.coordinators[coordinator]
        self.network.carry(
            self.name, to, lambda: to.machine.from_area(self._number, message, to.steady_s)
        )
