"""A real coordinator with a ledger in memory, and areas whose every message is scripted."""

import heapq
import itertools
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec import structs

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import ClusterConfig, Node
from swingwatch.estimator.area.ambient.votes import MeasuredPoles
from swingwatch.estimator.consensus.participant import Participant, Respondent, answer
from swingwatch.estimator.flows import SwingFlows
from swingwatch.estimator.model import COLUMNS, SWING, LocalFit
from swingwatch.ledger.chain import Head, plan_append
from swingwatch.protocol.coordinator import Coordinator
from swingwatch.protocol.messages import (
    Ask,
    FromArea,
    Health,
    Reply,
    Reported,
    Subject,
    Target,
    ToArea,
    WindowClosed,
)
from swingwatch.protocol.ready import AppendRecords, Claim, LedgerAnswer, LedgerRequest, ReadRecent
from swingwatch.record import Record

START = 1_800_000_000  # the end of window 0
WARM_UP_WINDOWS, LAST_WORD_WINDOWS = 3, 9  # before window 0, and after the last one
PROMPT_S = 0.01
QUIET = Participant(LocalFit("quiet"))
AMBIENT_MHZ = 0.5


def fit_of(
    swings: Iterable[tuple[float, float, int]] = (),
    votes: Iterable[tuple[float, float, float, float]] = (),
    flows: Iterable[SwingFlows] = (),
    log_odds: float = 0,
) -> LocalFit:
    """A swing is (Hz, mHz, kind), and a vote is (Hz, damping, error, mHz)."""
    rows = [
        (hz, 0.05, mhz, np.nan, np.nan, mhz / AMBIENT_MHZ, log_odds, np.nan, kind, np.nan, np.nan)
        for hz, mhz, kind in swings
    ]
    modes = np.array([(*vote, 0.0, 1.0) for vote in sorted(votes)]).reshape(-1, COLUMNS)
    return LocalFit(
        "ringdown" if len(modes) else "quiet",
        modes,
        MeasuredPoles(modes) if len(modes) else None,
        np.array(rows, SWING),
        stirred=bool(rows or len(modes)),
        flows=list(flows),
    )


@dataclass(frozen=True)
class Conduct:
    """What one area does about one window."""

    respondent: Respondent | None = QUIET  # None: it sends nothing
    delay_s: float = PROMPT_S
    has_late_samples: bool = False  # for the windows before, so it asks for a refit
    refit: Respondent | None = None  # if it differs
    refit_delay_s: float = PROMPT_S
    late_reports: Sequence[tuple[int, bytes]] = ()  # by how many windows earlier they are for


Script = Callable[[int, int], Conduct]  # by area and window number


@dataclass
class Outcome:
    records: list[Record] = field(default_factory=list)  # of the window series, as appended
    refits: int = 0

    def standing(self) -> list[Record]:
        return list({record.window.end: record for record in self.records}.values())


def play(roster: Sequence[int], hostile: int, script: Script, windows: int) -> Outcome:
    """The script goes on until every revision of the last window has had its time."""
    return _Cluster(roster, hostile, script).run(windows)


class _Cluster:
    def __init__(self, roster: Sequence[int], hostile: int, script: Script) -> None:
        nodes = [
            Node(name=f"area-{a}", role="area", number=a, machine="m", host="") for a in roster
        ]
        self._leader = Coordinator(
            "coordinator-0", ClusterConfig(nodes=nodes, hostile_budget=hostile)
        )
        self._roster, self._script = roster, script
        self._conducts: dict[tuple[int, int], Conduct] = {}
        self._on_the_way: list[tuple[float, int, int, FromArea]] = []
        self._order, self._head, self._records = itertools.count(), Head(), list[Record]()
        self._asked: set[Subject] = set()

    def run(self, windows: int) -> Outcome:
        now_s = START - STEP_S * WARM_UP_WINDOWS - 1.0
        for area in self._roster:
            self._leader.area_linked(area, now_s)
            for number in range(-WARM_UP_WINDOWS, windows + LAST_WORD_WINDOWS):
                self._close(area, number)
        while now_s < START + STEP_S * (windows + LAST_WORD_WINDOWS) - 0.5:
            while self._on_the_way and self._on_the_way[0][0] <= now_s:
                self._leader.from_area(*heapq.heappop(self._on_the_way)[2:], now_s)
            ready = self._leader.poll(now_s, now_s)
            for area, message in ready.to_areas:
                self._answer(area, message, now_s)
            if ready.to_ledger:
                self._leader.from_ledger(self._ledger(ready.to_ledger), now_s)
            else:
                arrival_s = self._on_the_way[0][0] if self._on_the_way else np.inf
                now_s = max(now_s + 0.001, min(ready.poll_at_s, arrival_s))
        ends = range(START, START + STEP_S * windows)
        records = [r for r in self._records if r.series == "window" and r.window.end in ends]
        return Outcome(records, sum(subject.series == "window" for subject in self._asked))

    def _close(self, area: int, number: int) -> None:
        end = START + STEP_S * number
        conduct = self._conducts[area, end] = (
            self._script(area, number) if number >= 0 else Conduct()
        )
        if conduct.respondent:
            late_span_s = (end - 3.0, end - 2.5) if conduct.has_late_samples else None
            at_s = end + conduct.delay_s
            said = WindowClosed(end, conduct.respondent.report, at_s, end, late_span_s, Health())
            if conduct.late_reports:
                said.late_reports = [(end - STEP_S * n, each) for n, each in conduct.late_reports]
            self._send(area, said, at_s)

    def _answer(self, area: int, message: ToArea, now_s: float) -> None:
        if not isinstance(message, Ask | Target):
            return
        subject = message.subject
        conduct = self._conducts.get((area, subject.end), Conduct(None))
        respondent = (conduct.refit if subject.attempt else None) or conduct.respondent
        if isinstance(message, Ask):
            self._asked.add(subject)
            report = respondent.report if respondent and subject.series == "window" else b""
            self._send(area, Reported(subject, report, WINDOW_S), now_s + conduct.refit_delay_s)
        elif respondent and (
            reply := answer(respondent, message.plan, message.target, message.probes)
        ):
            self._send(area, Reply(message.epoch, subject, message.round, reply), now_s + PROMPT_S)

    def _send(self, area: int, message: FromArea, at_s: float) -> None:
        heapq.heappush(self._on_the_way, (at_s, next(self._order), area, message))

    def _ledger(self, request: LedgerRequest) -> LedgerAnswer:
        if isinstance(request, ReadRecent):
            return [record for record in self._records if record.series == "window"]
        if isinstance(request, Claim):
            epoch = self._head.epoch + 1
            self._head = structs.replace(self._head, epoch=epoch, leader=self._leader.name)
        elif isinstance(request, AppendRecords):
            self._head = plan_append(request.head, request.records, request.reputation).after
            self._records += request.records
        return self._head
