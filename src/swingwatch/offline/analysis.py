"""The cluster's estimator, run over a recording."""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.solve import Solve
from swingwatch.offline.ambient import AMBIENT_SPAN_S, ambient_solver
from swingwatch.offline.workers import in_turn
from swingwatch.phasor.recording import Recording
from swingwatch.record import Series, Window

EDGE_SLACK_S = 0.05  # a file that lacks its very first or last sample keeps that window
FITS_WORTH_A_PROCESS = 100
AMBIENT_EVERY_S, AMBIENT_FROM_S = 60, 120


@dataclass(frozen=True)
class Job:
    """One record to work out."""

    series: Series
    window: Window


def plan_jobs(recording: Recording) -> list[Job]:
    """Every record of the recording, in the order of printing."""
    windows, jobs = windows_in(recording, WINDOW_S, STEP_S), []
    for window in windows:
        jobs.append(Job("window", window))
        span = Window(max(window.end - AMBIENT_SPAN_S, windows[0].start), window.end)
        is_due = window.end % AMBIENT_EVERY_S == 0 or window is windows[-1]
        if is_due and span.end - span.start >= AMBIENT_FROM_S:
            jobs.append(Job("ambient", span))
    return jobs


def windows_in(recording: Recording, length_s: int, step_s: int) -> list[Window]:
    first = math.ceil((recording.start_s - EDGE_SLACK_S + length_s) / step_s) * step_s
    ends = range(first, math.floor(recording.end_s + EDGE_SLACK_S) + 1, step_s)
    return [Window(end - length_s, end) for end in ends]


def analyze(
    recording: Recording,
    jobs: Sequence[Job],
    roster: Sequence[int],
    hostile_budget: int,
    processes: int = 1,
) -> Iterator[tuple[Job, Verdict]]:
    """Fits run ahead in parallel. Solves take turns, as each needs the last one's reputation."""
    reputations: dict[Series, bytes] = {}
    processes = min(processes, len(jobs), len(jobs) * len(roster) // FITS_WORTH_A_PROCESS)
    windows = [job.window for job in jobs if job.series == "window"]
    spans = [job.window for job in jobs if job.series == "ambient"]
    prepare = partial(_prepare_window, recording, roster, hostile_budget)
    with (
        in_turn(windows, prepare, processes) as solve_window,
        ambient_solver(recording, spans, roster, hostile_budget, processes) as solve_ambient,
    ):
        for job in jobs:
            solve = solve_window if job.series == "window" else solve_ambient
            verdict = solve(reputations.get(job.series, b""))
            reputations[job.series] = verdict.reputation
            yield job, verdict


def _fit_window(recording: Recording, area: int, window: Window) -> LocalFit | None:
    return fit_window(recording.samples(area, window.start - LEAD_S, window.end))


def _prepare_window(
    recording: Recording, roster: Sequence[int], hostile_budget: int, window: Window
) -> Callable[[bytes], Verdict]:
    fits = ((area, _fit_window(recording, area, window)) for area in roster)
    participants = {area: Participant(fit) for area, fit in fits if fit is not None}
    # The plan follows from the reports, so the areas' costly part need not wait its turn.
    reports = {area: participant.report for area, participant in participants.items()}
    if plan := Solve("window", roster, hostile_budget, reports).plan:
        for participant in participants.values():
            participant.quadratic(plan)
    return partial(solve_in_process, "window", roster, hostile_budget, participants)
