"""The window series of a recording. Each worker plays its own share of the areas throughout."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from multiprocessing.connection import Connection

from swingwatch.arrays import LEAD_S
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.certify.sources import Lines
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Participant, answer
from swingwatch.estimator.solve import Solve
from swingwatch.estimator.turns import Turns
from swingwatch.offline.recorded import Samples
from swingwatch.offline.workers import forked, worker_must_live
from swingwatch.record import Window

Round = (
    tuple[bytes, dict[int, bytes], bytes] | None
)  # a plan and its targets; None opens the next window
Answers = dict[int, bytes]
WINDOWS_AHEAD = 3  # a worker's share of the fits changes from window to window


class _Share:
    def __init__(
        self,
        recording: Samples,
        windows: Sequence[Window],
        areas: Sequence[int],
        roster_size: int,
    ) -> None:
        self._recording = recording
        self._monitors = {area: Monitor(areas=roster_size) for area in areas}
        self._turns = {area: Turns(area, len(recording.area_ids)) for area in areas}
        self._due = ((window, area) for window in windows for area in areas)
        self._open: dict[int, Participant] = {}
        self._ahead: deque[tuple[int, Participant | None]] = deque()

    def work_ahead(self) -> bool:
        """Observes one more area's next window. False if there is none, or no room for it."""
        is_full = len(self._ahead) == WINDOWS_AHEAD * len(self._monitors)
        if is_full or not (due := next(self._due, None)):
            return False
        window, area = due
        span = area, window.start - LEAD_S, window.end
        samples, terminals = self._recording.samples(*span), self._recording.terminals(*span)
        in_turn = partial(self._turns[area].fit, window.end, samples)
        readings = self._recording.readings(*span)
        fit = self._monitors[area].observe(window.end, samples, terminals, in_turn, readings)
        # It learns now, since every area would otherwise keep its window's signals in memory.
        self._monitors[area].detector.learn()
        self._ahead.append((area, Participant(fit) if fit else None))
        return True

    def answer(self, round_: Round) -> Answers:
        if round_ is None:
            while len(self._ahead) < len(self._monitors) and self.work_ahead():
                pass
            observed = [self._ahead.popleft() for _ in self._monitors]
            self._open = {area: own for area, own in observed if own}
            return {area: own.report for area, own in self._open.items()}
        plan, targets, probe = round_
        asked = sorted(targets.keys() & self._open.keys())
        replies = ((a, answer(self._open[a], plan, targets[a], probe)) for a in asked)
        return {area: reply for area, reply in replies if reply is not None}

    def serve(self, pipe: Connection) -> None:
        self._recording.keep_to(self._monitors)
        while True:
            while not pipe.poll() and self.work_ahead():
                pass
            pipe.send(self.answer(pipe.recv()))


@contextmanager
def window_solver(
    recording: Samples,
    windows: Sequence[Window],
    roster: Sequence[int],
    hostile_budget: int,
    processes: int,
    lines: Lines,
) -> Iterator[Callable[[bytes], Verdict]]:
    """Gives a function that solves the next window, from the last one's reputation."""
    solve = partial(_solve, roster, hostile_budget, lines)
    if processes < 2:
        yield partial(solve, _Share(recording, windows, roster, len(roster)).answer)
        return
    shares = [
        _Share(recording, windows, roster[at::processes], len(roster)) for at in range(processes)
    ]
    with forked([share.serve for share in shares]) as pipes:
        yield partial(solve, partial(_ask_all, pipes))


def _ask_all(pipes: list[Connection], round_: Round) -> Answers:
    with worker_must_live():
        for pipe in pipes:
            pipe.send(round_)
        return dict(sorted(pair for pipe in pipes for pair in pipe.recv().items()))


def _solve(
    roster: Sequence[int],
    hostile_budget: int,
    lines: Lines,
    ask: Callable[[Round], Answers],
    reputation: bytes,
) -> Verdict:
    solve = Solve("window", roster, hostile_budget, ask(None), reputation)
    while not solve.done:
        probe = b"" if solve.round else solve.probes
        for area, reply in ask((solve.plan, solve.targets(), probe)).items():
            solve.accept(area, solve.round, reply)
        solve.advance()
    return solve.conclude(lines)
