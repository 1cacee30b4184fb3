"""The cluster's estimator, run over a recording."""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.estimator.certify.sources import Lines
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.offline.ambient import AMBIENT_SPAN_S, Pieces, ambient_solver
from swingwatch.offline.recorded import Samples
from swingwatch.offline.windows import window_solver
from swingwatch.phasor.recording import Recording
from swingwatch.record import Series, Window

EDGE_SLACK_S = 0.05  # a file that lacks its very first or last sample keeps that window
FITS_WORTH_A_PROCESS = 100
AMBIENT_EVERY_S, AMBIENT_FROM_S = 8, 120  # a cluster has that pace too


@dataclass(frozen=True)
class Job:
    """One record to work out."""

    series: Series
    window: Window


def plan_jobs(recording: Recording) -> list[Job]:
    """Every record of the recording, in the order of printing. Long pauses get none."""
    return jobs_in(recording.spans)


def jobs_in(spans: Iterable[tuple[float, float]]) -> list[Job]:
    jobs = []
    for start_s, end_s in spans:
        windows = _windows_in(start_s, end_s)
        for window in windows:
            jobs.append(Job("window", window))
            span = Window(max(window.end - AMBIENT_SPAN_S, windows[0].start), window.end)
            is_due = window.end % AMBIENT_EVERY_S == 0 or window is windows[-1]
            if is_due and span.end - span.start >= AMBIENT_FROM_S:
                jobs.append(Job("ambient", span))
    return jobs


def _windows_in(start_s: float, end_s: float) -> list[Window]:
    first = math.ceil((start_s - EDGE_SLACK_S + WINDOW_S) / STEP_S) * STEP_S
    ends = range(first, math.floor(end_s + EDGE_SLACK_S) + 1, STEP_S)
    return [Window(end - WINDOW_S, end) for end in ends]


def analyze(
    recording: Samples,
    jobs: Sequence[Job],
    roster: Sequence[int],
    hostile_budget: int,
    processes: int = 1,
    lines: Lines | None = None,
    pieces: Pieces | None = None,
) -> Iterator[tuple[Job, Verdict]]:
    """Areas work ahead in parallel. Solves take turns, as each needs the last one's reputation."""
    reputations: dict[Series, bytes] = {}
    processes = min(processes, len(roster), len(jobs) * len(roster) // FITS_WORTH_A_PROCESS)
    windows = [job.window for job in jobs if job.series == "window"]
    spans = [job.window for job in jobs if job.series == "ambient"]
    with (
        window_solver(
            recording, windows, roster, hostile_budget, processes, lines or {}
        ) as solve_window,
        ambient_solver(
            recording, spans, roster, hostile_budget, processes, pieces
        ) as solve_ambient,
    ):
        for job in jobs:
            solve = solve_window if job.series == "window" else solve_ambient
            verdict = solve(reputations.get(job.series, b""))
            reputations[job.series] = verdict.reputation
            yield job, verdict
