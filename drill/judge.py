"""Checks a history against the simulation that fed the cluster, on every core."""

import math
import os
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, lru_cache, partial
from itertools import islice, repeat
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from drill.alarm_checks import alarm_logs, check_alarm_promises
from drill.answer_checks import check_answers
from drill.earlier_release import EarlierRelease
from drill.history import (
    Seen,
    Span,
    Violation,
    check_acknowledged,
    check_records,
    check_samples,
    held_spans,
    key_of,
    of_kind,
)
from drill.observations import Acknowledged, Asked, Observation, Repeats, Replayed, Unfed
from drill.scoring import Score, count_answers, judge_against_honest
from drill.swing_judge import SwingJudgement, judge_swings, stored_swings_reported
from drill.tapped_area import load_had
from drill.truth_checks import check_against_truth
from swingwatch.arrays import LEAD_S, RATE_HZ, WINDOW_S, Floats
from swingwatch.config import load_config
from swingwatch.config.halves import standbys_in
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.turns import AHEAD_S, replay
from swingwatch.record import Record
from swingwatch.simulator.dynamics import BLOCK_S, first_sample, gather
from swingwatch.simulator.setup import Simulation, load_simulation
from swingwatch.system.linux import worker_pool

MOST_WORKERS = 12  # each holds a simulation
LONGEST_RUN = 16  # of records for one worker: neighbours share most of their samples
Held = dict[int, list[Span]]  # each area's acknowledged spans
FitAges = Mapping[int, float | None]  # for one window, by area: see Repeats

_simulation, _had = cache(load_simulation), cache(load_had)
Samples = Callable[[int, Record, int], Floats]  # of an area, for a record, up to a window's end


@dataclass(frozen=True)
class Grade:
    """One record of the window series, against the truth and the honest-only estimate."""

    record: Record
    counts: Counter[str]  # of modes: answerable, answered, compared and tipped
    breaches: list[Violation]


@dataclass(frozen=True)
class Judgement:
    seen: Seen
    grades: list[Grade]
    held: Held
    violations: list[Violation]
    swings: SwingJudgement | None = None  # None where the areas' reports were not written down


def judge(
    root: Path,
    history: Sequence[Observation],
    past_rosters: Sequence[Sequence[int]] = (),
    earlier: EarlierRelease | None = None,
    workers: int = MOST_WORKERS,
) -> Judgement:
    seen, held = Seen(history), held_spans(history)
    violations = check_records(history, load_config(root).area_ids(), *past_rosters)
    violations += check_alarm_promises(history) + check_answers(seen)
    ends = set(seen.watched_ends)
    records = [r for r in seen.records.values() if r.series == "window" and r.window.end in ends]
    repeats = of_kind(history, Repeats)
    workers = min(workers, len(os.sched_getaffinity(0)))
    about_samples = [o for o in history if isinstance(o, Acknowledged | Replayed | Unfed)]
    shares = [[o for o in about_samples if o.area % workers == n] for n in range(workers)]
    ages = [_fit_ages(repeats, record) for record in records]
    # An area that restarts reloads all that it has stored, which may be more or less than this.
    known = held | {half: spans for each in repeats for half, spans in each.stored.items()}
    _simulation(root)
    with worker_pool(workers) as pool:
        frames = pool.map(partial(_check_frames, root), shares)
        run = min(LONGEST_RUN, math.ceil(len(records) / workers) or 1)
        fitted_s = [_fitted_by_s(seen, record) for record in records]
        cases = records, ages, repeat(earlier), fitted_s
        grades = list(pool.map(partial(_grade, root, known), *cases, chunksize=run))
    violations += [breach for grade in grades for breach in grade.breaches]
    violations += [violation for share in frames for violation in share]
    violations += check_acknowledged(history, _simulation(root).world.hostile)
    for _, events in islice(alarm_logs(history), 1):
        violations += check_against_truth(events, _simulation(root))
    swings = judge_swings(root, seen, _simulation(root).world.hostile)
    if swings and of_kind(history, Asked):
        violations += stored_swings_reported(root, _simulation(root), held, seen.watched_ends)
    return Judgement(seen, grades, held, violations + (swings.violations if swings else []), swings)


def _fit_ages(repeats: Sequence[Repeats], record: Record) -> FitAges:
    """A refit votes as its window did, but always has the time."""
    ages_s = {own.area: own.ages_s.get(record.window.end, 0) for own in repeats}
    return ages_s if _fits_version(record) == 1 else {a: s or 0 for a, s in ages_s.items()}


def _fits_version(record: Record) -> int:
    return (record.solver and record.solver.fits_version) or record.version


def _fitted_by_s(seen: Seen, record: Record) -> float | None:
    """A version that only adds notices keeps older fits, which had the samples of their time."""
    solved = seen.first.get(("window", record.window.end, _fits_version(record)))
    return solved.record.decided_at if solved else None


def _check_frames(root: Path, observations: Sequence[Observation]) -> list[Violation]:
    return check_samples(observations, _simulation(root).frames, _simulation(root).streams_of)


def _grade(
    root: Path,
    held: Held,
    record: Record,
    ages_s: FitAges,
    earlier: EarlierRelease | None = None,
    fitted_by_s: float | None = None,
) -> Grade:
    simulation = _simulation(root)
    answers, against_honest = Counter[str](), Score()
    if record.version == 1:
        end_s = record.window.end - simulation.origin_s
        answers = count_answers(record, simulation.world.truth(end_s, record.hostile_budget))
    if record.modes:
        roster = sorted(set(range(simulation.areas)) - simulation.world.hostile)
        heard_s = {area: ages_s.get(area, 0) for area in roster if area not in record.silent}
        fitted = replace(record, decided_at=fitted_by_s or record.decided_at)
        # The stores do not tell which frames came too late for a fit. A drill's areas do.
        for source in partial(_samples, simulation, held), partial(_samples_had, root):
            honest_only = _honest_only(source, fitted, roster, heard_s)
            against_honest = judge_against_honest(record.modes, honest_only)
            if not (against_honest.failures and _had(root)):
                break
        if against_honest.failures and earlier and earlier.may_have_decided(record):
            samples = {a: _samples(simulation, held, a, record, record.window.end) for a in heard_s}
            if earlier.keeps_p4(record, roster, samples, heard_s):
                against_honest = Score()
    breaches = [Violation("P4", f"{key_of(record)} {line}") for line in against_honest.failures]
    return Grade(record, answers + against_honest.counts, breaches)


def _honest_only(samples: Samples, record: Record, roster: list[int], heard_s: FitAges) -> Verdict:
    """The estimator on the honest areas alone, of which the same ones are silent."""
    fits = {area: _fit(samples, area, record, age_s) for area, age_s in heard_s.items()}
    respondents = {area: Participant(fit) for area, fit in fits.items() if fit}
    return solve_in_process("window", roster, record.hostile_budget, respondents)


def _fit(samples: Samples, area: int, record: Record, age_s: float | None) -> LocalFit | None:
    """An area may have fitted just ahead of the close. Against any older votes, it fits afresh."""
    if age_s is None:
        return LocalFit("overloaded")
    samples_until = partial(samples, area, record)
    end = record.window.end
    draft = replay(samples_until, end, age_s) if 0 < age_s <= AHEAD_S else None
    return draft or replay(samples_until, end, 0)


def _samples(simulation: Simulation, held: Held, area: int, record: Record, end: int) -> Floats:
    """What the sensors sent, less what they sent while the area was down.

    A revision may come from an area that was still down at the window's end, and is back since.
    """
    fitted_s = end if _fits_version(record) == 1 else record.decided_at or end
    start, origin_s = end - WINDOW_S - LEAD_S, simulation.origin_s
    first, last = first_sample(start - origin_s), first_sample(end - origin_s)
    samples = gather(partial(_blocks(simulation), area), first, last).astype(np.float64)
    times_s = start + np.arange(samples.shape[1]) / RATE_HZ
    down_from_s = -np.inf
    for from_s, to_s in held.get(~area if area in standbys_in(record) else area, []):
        if from_s < fitted_s:
            samples[:, (times_s >= down_from_s) & (times_s < from_s)] = np.nan
        down_from_s = to_s
    return samples


def _samples_had(root: Path, area: int, record: Record, end: int) -> Floats:
    """What the sensors sent, less what the area lacked at its last fit before the record."""
    samples = _samples(_simulation(root), {}, area, record, end)
    fits = _had(root).get((~area if area in standbys_in(record) else area, end), [])
    before = [each for each in fits if each.at_s <= (record.decided_at or math.inf)]
    return before[-1].blank(samples) if before else samples


@lru_cache(maxsize=1)
def _blocks(simulation: Simulation) -> Callable[[int, int], np.ndarray]:
    """An area's samples by block, in the 32 bits that a frame holds, kept for the next window."""

    @lru_cache(maxsize=simulation.areas * ((WINDOW_S + LEAD_S) // BLOCK_S + 2))
    def block(area: int, number: int) -> np.ndarray:
        start_s = number * BLOCK_S
        return simulation.world.samples(area, start_s, start_s + BLOCK_S).astype(np.float32)

    return block
