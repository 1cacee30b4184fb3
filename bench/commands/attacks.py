"""Sets each lying area, and an adversary that searches, against the product and textbook ADMM."""

import argparse
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from typing import get_args

import numpy as np

from bench.accuracy.cases import Case
from bench.accuracy.report import table
from bench.consensus import windows
from bench.consensus.adversary import Goal, largest_shift, search
from bench.textbook import TextbookSolve
from drill.scoring import RIGHT_HZ, RIGHT_PCT
from swingwatch.arrays import Flags
from swingwatch.estimator.certify.notices import tolerance_hz
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Participant, Respondent
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import AMPLITUDE_MHZ, SWING_KINDS, LocalFit, Swings
from swingwatch.record import Notice
from swingwatch.simulator.liars import ATTACKS, make_liar
from swingwatch.simulator.truth import WindowMode, WindowTruth

ROUNDING_HZ = 1e-5
WEAKER = [("slow_poisoning", 0.01), *(("informed_poisoning", points) for points in (1, 2, 4))]
LIES: list[tuple[str, float | None]] = [
    ("slow_poisoning", 0),  # honest after all: how much a tenth of the areas matters anyway
    *((attack, None) for attack in ATTACKS),
    *WEAKER,
]


@dataclass(frozen=True)
class Harm:
    attack: str
    answerable: int
    answered: int
    shift_pct: float
    shift_hz: float
    named: float
    framed: float
    swings: int
    told: int
    textbook_shift_pct: float = np.nan


def add_arguments(parser: argparse.ArgumentParser) -> None:
    windows.add_arguments(parser, grids=24)
    parser.add_argument("--trials", type=int, default=60, help="strategies tried in each search")


def run(options: argparse.Namespace) -> int:
    """Exits with 1 if P4 was breached, or an honest area's swing went untold."""
    harms = windows.over_grids(partial(_harms, options.trials), options)
    attacks = list(dict.fromkeys(harm.attack for harm in harms))
    print(f"{len(harms) // len(attacks)} windows; the loudest tenth of {options.areas} areas lie\n")
    header = ["Attack", "Textbook ADMM moves, median", "Ours moves, median", "most"]
    header += ["Answered", "Liars named", "Honest excluded", "Honest swings told"]
    print(table(header, [[a, *_row([h for h in harms if h.attack == a])] for a in attacks]))
    breached = any(harm.shift_pct > RIGHT_PCT or harm.shift_hz > RIGHT_HZ for harm in harms)
    return int(breached or any(harm.told < harm.swings for harm in harms))


def _harms(trials: int, case: Case) -> list[Harm]:
    return [
        harm for window in windows.ringdowns(case) for harm in _attack(*window, case.seed, trials)
    ]


def _attack(
    fits: dict[int, LocalFit], truth: WindowTruth, seed: int, trials: int
) -> Iterator[Harm]:
    answerable = [mode for mode in truth.modes if mode.answerable]
    loudest = sorted(fits, key=lambda area: -fits[area].modes[:, AMPLITUDE_MHZ].sum())
    hostile = loudest[: len(fits) // 10]
    honest = {area: Participant(fit) for area, fit in fits.items() if area not in hostile}
    solve = partial(solve_in_process, "window", hostile_budget=len(hostile))
    reference = solve(sorted(honest), respondents=honest)
    plain_reference = solve(sorted(honest), respondents=honest, solver=TextbookSolve)

    def harm(name: str, verdict: Verdict, textbook_shift_pct: float = np.nan) -> Harm:
        swings = np.concatenate([fits[a].swings for a in honest if a not in verdict.silent])
        out = {exclusion.area for exclusion in verdict.excluded}
        return Harm(
            name,
            len(answerable),
            sum(_is_answered(true, verdict) for true in answerable),
            *largest_shift(verdict, reference),
            len(out.intersection(hostile)) / len(hostile),
            len(out.difference(hostile)) / len(honest),
            len(swings),
            int(_told(swings, verdict.notices).sum()),
            textbook_shift_pct,
        )

    def with_liars(attack: str, strength: float | None) -> Mapping[int, Respondent]:
        return honest | {a: make_liar(attack, strength, a, hostile, seed)(fits[a]) for a in hostile}

    for attack, strength in LIES:
        ours = solve(sorted(fits), respondents=with_liars(attack, strength))
        plain = solve(sorted(fits), respondents=with_liars(attack, strength), solver=TextbookSolve)
        name = attack if strength is None else f"{attack}, strength {strength:g}"
        name = "none" if strength == 0 else name
        yield harm(name, ours, largest_shift(plain, plain_reference)[0])
    unlucky = np.random.default_rng(seed).permutation(sorted(honest))
    for count in (len(hostile) // 2, len(hostile)):
        heard = dict(with_liars("spoiled_ballots", None))
        for area in unlucky[:count]:
            del heard[area]
        yield harm(
            f"spoiled_ballots, and {count} more silent", solve(sorted(fits), respondents=heard)
        )
    for goal in get_args(Goal):
        yield harm(f"search for {goal}", search(honest, hostile, goal, trials, seed).verdict)


def _is_answered(true: WindowMode, verdict: Verdict) -> bool:
    return any(
        abs(mode.frequency_hz - true.frequency_hz) <= RIGHT_HZ
        and abs(mode.damping_pct - true.damping_pct) <= RIGHT_PCT
        for mode in verdict.modes
    )


def _told(swings: Swings, notices: list[Notice]) -> Flags:
    """Which have a notice at their frequency, as grave and as large."""
    told, within_hz = np.zeros(len(swings), np.bool_), tolerance_hz(swings) + ROUNDING_HZ
    for notice in notices:
        if notice.kind in SWING_KINDS:
            near = abs(swings["hz"] - notice.frequency_hz) <= within_hz
            grave = swings["kind"] <= SWING_KINDS.index(notice.kind)
            told |= near & grave & (swings["mhz"] <= notice.amplitude_mhz)
    return told


def _row(harms: list[Harm]) -> list[str]:
    textbook = np.median([harm.textbook_shift_pct for harm in harms])
    shifts = [harm.shift_pct for harm in harms]
    return [
        "-" if np.isnan(textbook) else f"{textbook:.2f}",
        f"{np.median(shifts):.2f}",
        f"{max(shifts):.2f}",
        f"{sum(h.answered for h in harms) / sum(h.answerable for h in harms):.1%}",
        f"{np.mean([harm.named for harm in harms]):.0%}",
        f"{np.mean([harm.framed for harm in harms]):.2%}",
        f"{sum(h.told for h in harms) / max(sum(h.swings for h in harms), 1):.1%}",
    ]
