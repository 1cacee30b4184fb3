"""One grid's ambient record, under attack, against the truth."""

from dataclasses import dataclass
from functools import partial

import numpy as np

from bench.ambient.cases import Case, limit_pct, seen_by
from swingwatch.arrays import Floats
from swingwatch.drill.liars import ATTACKS, make_liar
from swingwatch.drill.scoring import judge_against_honest
from swingwatch.estimator.area.ambient.estimate import fit_trace
from swingwatch.estimator.area.ambient.trace import PIECE_S, TICK_HZ, make_piece
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Participant, Respondent
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import LocalFit
from swingwatch.record import Mode
from swingwatch.simulator.grid import damping_pct, frequency_hz

SPAN_S = 1200 // PIECE_S * PIECE_S
SAME_MODE_HZ, SAME_MODE_WIDTHS = 0.03, 0.5


@dataclass(frozen=True)
class Recorded:
    case: Case
    traces: Floats  # [area, tick]
    poles: list[complex]  # every swing below 2 Hz, the inter-area modes first
    seen: list[bool]  # for each inter-area mode: by more than 2f honest areas
    hostile: list[int]


@dataclass(frozen=True)
class Match:
    error_pct: float
    limit_pct: float
    claimed_pct: float
    covered: bool


@dataclass(frozen=True)
class Outcome:
    seen: int
    answered: int
    matches: list[Match]
    misleading: list[str]
    breaches: list[str]


def record(case: Case, span_s: int = SPAN_S) -> Recorded:
    world, numbers = case.world(), range(1, 1 + span_s // PIECE_S)
    traces = [
        np.concatenate([make_piece(partial(world.samples, area), number) for number in numbers])
        for area in range(case.areas)
    ]
    poles = np.r_[world.events.poles(np.array([float(span_s)]))[:, 0], world.grid.local_poles]
    swings = poles[(frequency_hz(poles) > 0.1) & (frequency_hz(poles) < 2)]
    seen = [count > 2 * len(world.hostile) for count in seen_by(world)]
    return Recorded(case, np.array(traces), swings.tolist(), seen, sorted(world.hostile))


def latest(recorded: Recorded, span_s: int) -> Floats:
    return recorded.traces[:, -round(span_s * TICK_HZ) :]


def attacked(recorded: Recorded, span_s: int = SPAN_S) -> Outcome:
    """The attack is picked by the seed. P4 is checked against the honest areas' own solve."""
    fits = [fit_trace(trace) for trace in latest(recorded, span_s)]
    hostile, seed = recorded.hostile, recorded.case.seed
    attack = ATTACKS[seed % len(ATTACKS)]
    areas: dict[int, Respondent] = {area: Participant(fit) for area, fit in enumerate(fits)}
    areas |= {area: make_liar(attack, None, area, hostile, seed)(fits[area]) for area in hostile}
    modes = solve_in_process("ambient", list(areas), len(hostile), areas).modes
    breaches = judge_against_honest(modes, solve_honest(recorded, fits)).failures
    return judge(recorded, modes, span_s, breaches)


def solve_honest(recorded: Recorded, fits: list[LocalFit]) -> Verdict:
    areas = {a: Participant(fit) for a, fit in enumerate(fits) if a not in recorded.hostile}
    return solve_in_process("ambient", list(areas), len(recorded.hostile), areas)


def judge(recorded: Recorded, modes: list[Mode], span_s: int, breaches: list[str]) -> Outcome:
    poles = np.array(recorded.poles)
    true_hz, true_pct = frequency_hz(poles), damping_pct(poles)
    reach_hz = np.maximum(SAME_MODE_HZ, SAME_MODE_WIDTHS * true_hz * true_pct / 100)
    matches: dict[int, Match] = {}
    misleading = []
    for mode in modes:
        true = int(abs(true_hz - mode.frequency_hz).argmin())
        error_pct, (low, high) = mode.damping_pct - true_pct[true], mode.damping_interval_pct
        is_near = abs(true_hz[true] - mode.frequency_hz) <= reach_hz[true]
        # Of several estimates of one mode, the best counts, which is kind to the rivals.
        if is_near and (true not in matches or abs(error_pct) < abs(matches[true].error_pct)):
            limit, covered = limit_pct(poles[true], span_s), low <= true_pct[true] <= high
            matches[true] = Match(error_pct, limit, mode.standard_error_pct, covered)
        if not is_near or abs(error_pct) > max(1, 3 * mode.standard_error_pct):
            misleading.append(
                f"{recorded.case}: {mode.frequency_hz:.3f} Hz {mode.damping_pct:.1f}%"
                f" ±{mode.standard_error_pct:.1f};"
                f" true {true_hz[true]:.3f} Hz {true_pct[true]:.1f}%"
            )
    answered = sum(seen and true in matches for true, seen in enumerate(recorded.seen))
    return Outcome(sum(recorded.seen), answered, list(matches.values()), misleading, breaches)


HEADER = ["Seen", "Published", "Error, rms points", "Error / limit", "Covered", "Misleading"]


def summary(outcomes: list[Outcome]) -> list[str]:
    seen, answered = sum(o.seen for o in outcomes), sum(o.answered for o in outcomes)
    matches = [match for outcome in outcomes for match in outcome.matches]
    counts = [str(seen), f"{answered / max(seen, 1):.0%}"]
    misleading = str(sum(len(outcome.misleading) for outcome in outcomes))
    if not matches:
        return [*counts, "", "", "", misleading]
    errors = np.array([(match.error_pct, match.error_pct / match.limit_pct) for match in matches])
    points, limits = np.sqrt((errors**2).mean(0))
    covered = f"{sum(match.covered for match in matches)} of {len(matches)}"
    return [*counts, f"{points:.2f}", f"{limits:.1f}", covered, misleading]
