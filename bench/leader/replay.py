"""One coordinator's state machine on a made-up clock, with no sockets."""

import heapq
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import count
from math import inf
from random import Random

import msgspec
from msgspec.structs import replace

from bench.delay.timeline import target_in
from bench.leader.crowd import CYCLE_S, Crowd
from swingwatch.arrays import STEP_S
from swingwatch.cluster.local import lay_out
from swingwatch.ledger.chain import Head, plan_append
from swingwatch.protocol.area import RESTING_PHASE_S
from swingwatch.protocol.coordinator import Coordinator, State
from swingwatch.protocol.messages import FromArea, ToArea
from swingwatch.protocol.ready import AppendRecords, Claim, LedgerAnswer, LedgerRequest, ReadRecent
from swingwatch.protocol.timing import EARLY_S, latest_end
from swingwatch.record import Record

NAME = "coordinator-0"
START_S = 50_000_000 * CYCLE_S
ROUND_TRIP_S, LEDGER_S = (0.002, 0.008), 0.004
STATUS_EVERY_S = 0.5
SOCKET_S = 2e-5  # to read a message and decrypt it
# Each begins when the leader first does that. The last runs until the next window's reports.
STAGES = ("gathers", "opens the solve", "round 0", "round 1", "appends", "between windows")

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(FromArea).decode


class Replay:
    def __init__(
        self, crowd: Crowd, areas: int, is_timed: bool = False, standbys: bool = False
    ) -> None:
        """The leader's computing moves the clock only if `is_timed`. Otherwise each run gives the
        same records."""
        self.records: list[Record] = []
        self.appended_at_s: dict[int, float] = {}  # by end, of its first version
        self.used: defaultdict[int, Counter[str]] = defaultdict(Counter)  # by end, then by stage
        self._crowd, self._areas, self._is_timed, self._chance = crowd, areas, is_timed, Random(0)
        self._machine = Coordinator(NAME, lay_out(areas, "127.0.0", 0, standbys))
        self._has_standbys = standbys
        self._now_s, self._poll_at_s, self._head = START_S - 1.0, -inf, Head()
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._numbers, self._stage = count(), STAGES[-1]
        for half in range(-areas * standbys, areas):
            crowd.link_up(NAME, half, half.to_bytes(8, signed=True))
            self._machine.area_linked(half, self._now_s)
        self._at(START_S - EARLY_S, self._close)
        self._at(START_S + 0.3, self._tell_status)

    def run(self, for_s: float) -> None:
        until_s = self._now_s + for_s
        while self._now_s < until_s:
            if max(self._poll_at_s, self._now_s) < self._events[0][0]:
                self._now_s = max(self._now_s + 1e-6, self._poll_at_s)
                self._poll()
            else:
                at_s, _, happen = heapq.heappop(self._events)
                self._now_s = max(self._now_s, at_s)
                happen()

    def _at(self, at_s: float, happen: Callable[[], object]) -> None:
        heapq.heappush(self._events, (at_s, next(self._numbers), happen))

    @contextmanager
    def counted(self) -> Iterator[None]:
        began_s = time.thread_time()
        yield
        used_s, stage = time.thread_time() - began_s, self._stage
        self._now_s += used_s * self._is_timed
        if stage == "gathers" and self._machine.state in (State.SOLVING, State.RECORDING):
            stage = self._stage = "opens the solve"
        self.used[latest_end(self._now_s + EARLY_S + 1e-3)][stage] += used_s  # type: ignore[assignment]

    def _close(self) -> None:
        end, self._stage = latest_end(self._now_s + 2 * EARLY_S), STAGES[0]
        for area in range(self._areas):
            halves = {area: self._crowd.closed(area, end)}
            if self._has_standbys and end > START_S:  # one that began first would be the speaker
                halves[~area] = self._crowd.resting(halves[area])
            for half, said in halves.items():
                at_s = end + self._crowd.lag_s() + RESTING_PHASE_S * said.is_resting
                said.wall_s = said.steady_s = at_s
                payload = _encode(self._crowd.address(NAME, half, said))
                self._at(at_s, partial(self._deliver, half, payload))
        self._at(end + STEP_S - EARLY_S, self._close)

    def _tell_status(self) -> None:
        with self.counted():
            _encode(self._machine.status(self._now_s))
        self._at(self._now_s + STATUS_EVERY_S, self._tell_status)

    def _deliver(self, area: int, payload: bytes) -> None:
        with self.counted():
            self._now_s += SOCKET_S * self._is_timed
            if self._machine.from_area(area, _decode(payload), self._now_s):
                self._poll_at_s = -inf

    def _poll(self) -> None:
        with self.counted():
            ready = self._machine.poll(self._now_s, self._now_s)
            for message in (*(each for _, each in ready.to_areas), *ready.to_all_peers):
                _encode(message)
        self._poll_at_s = ready.poll_at_s
        for area, message in ready.to_areas:
            self._send(area, message)
        if request := ready.to_ledger:
            self._at(self._now_s + LEDGER_S, partial(self._answer, self._perform(request)))

    def _send(self, area: int, message: ToArea) -> None:
        if (target := target_in(message)) and target.subject.attempt is None:
            self._stage = f"round {target.round}"
        if answer := self._crowd.received(NAME, area, message):
            at_s = self._now_s + self._chance.uniform(*ROUND_TRIP_S)
            self._at(at_s, partial(self._deliver, area, _encode(answer)))

    def _perform(self, request: LedgerRequest) -> LedgerAnswer:
        if isinstance(request, ReadRecent):
            return [r for r in self.records if request.from_end <= r.window.end <= request.to_end]
        if isinstance(request, Claim):
            self._head = replace(self._head, epoch=self._head.epoch + 1, leader=NAME)
        if isinstance(request, AppendRecords):
            first = request.records[0]
            is_due = (first.series, first.version) == ("window", 1)
            self._stage = "appends" if is_due else self._stage
            with self.counted():
                append = plan_append(request.head, request.records, request.reputation)
            self._head, self._stage = append.after, STAGES[-1] if is_due else self._stage
            if is_due:
                self.appended_at_s[first.window.end] = self._now_s
            self.records += [entry.record() for entry in append.entries]
        return self._head

    def _answer(self, answer: LedgerAnswer) -> None:
        with self.counted():
            self._machine.from_ledger(answer, self._now_s)
        self._poll_at_s = -inf
