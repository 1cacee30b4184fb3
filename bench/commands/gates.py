"""Takes each of the coordinator's gates away in turn, and counts the readings that it removes.

The areas fit each window once, and only the coordinator's side is played again.
"""

import argparse
import os
from collections import Counter
from contextlib import nullcontext
from dataclasses import replace
from unittest.mock import patch

from msgspec import structs

from bench.accuracy.cases import FIRST_END_S, GRIDS, NO_ATTACK, STORIES, Case
from bench.accuracy.report import table
from bench.accuracy.trial import SimulatedCluster
from bench.commands.accuracy import in_parallel
from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S
from swingwatch.drill.scoring import judge
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.tracks import interrupted
from swingwatch.estimator.consensus.memory import SwingHistory
from swingwatch.record import Window

EVERY_GATE = "every gate"


def _without_tones(history: SwingHistory) -> SwingHistory:
    return structs.replace(interrupted(history), tones=[])


def _always_natural(candidate: Candidate, track: object, *_: object) -> tuple[Candidate, object]:
    return replace(candidate, forced=False), track


# What to replace in `estimator/certify/`, and with what, to take each gate away.
GATES: dict[str, tuple[str, object]] = {
    "Too uncertain": ("survey.is_too_uncertain", lambda *_: False),
    "The areas' check": ("survey.fails_check", lambda *_: False),
    "The check for a fall": ("survey.is_falling", lambda *_: False),
    "Weak signs of a fall": ("survey.may_be_falling", lambda *_: False),
    "A sideband of a louder swing": ("survey.is_a_sideband", lambda *_: False),
    "Passing a steady ringdown whose check fails": ("survey.bears_out", lambda *_: False),
    "A fading swing that strays": ("survey.strayed_pct", lambda *_: 0.0),
    "A blur of two neighbours": ("survey.is_a_blur", lambda *_: False),
    "Forced or natural": ("survey.classify", _always_natural),
    "A tone beneath a ringdown": ("survey.interrupted", _without_tones),
    "A swing that came after the disturbance": ("kind._has_risen", lambda _: False),
    "Phases that travel": ("tracks.quadrature", lambda *_: 0.0),
    "Modes too close": ("survey.without_rivals", lambda candidates: candidates),
    "A second camp": ("survey.with_dissent", lambda candidates, *_: candidates),
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--grids", type=int, default=72)
    parser.add_argument("--areas", type=int, default=40)
    parser.add_argument("--seed", type=int, default=0, help="added to every seed")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> None:
    families, stories = list(GRIDS), list(STORIES)
    cases = [
        Case(
            families[(turn // len(stories) + turn) % len(families)],
            stories[turn % len(stories)],
            options.areas,
            options.seed + turn,
        )
        for turn in range(options.grids)
    ]
    results = in_parallel(count_readings, [(case,) for case in cases], options.jobs)
    totals = {name: sum((each[name] for each in results), Counter[str]()) for name in results[0]}
    kinds, kept = ("answered", "right", "misleading"), totals.pop(EVERY_GATE)
    rows = [[name, *(counts[k] - kept[k] for k in kinds)] for name, counts in totals.items()]
    rows.append(["Published with every gate", *(kept[k] for k in kinds)])
    print(table(["Removed by", "Answerable and right", "Right", "Misleading"], rows))


def count_readings(case: Case) -> dict[str, Counter[str]]:
    """With every gate, and then without each."""
    areas = SimulatedCluster(case, NO_ATTACK)
    ends_s = range(WINDOW_S + LEAD_S, case.last_end_s + 1, STEP_S)
    windows = [(end_s, areas.observe(areas.roster, end_s)) for end_s in ends_s]
    truths = {end_s: areas.world.truth(end_s) for end_s in ends_s if end_s >= FIRST_END_S}
    counts: dict[str, Counter[str]] = {}
    for name in (EVERY_GATE, *GATES):
        cluster, counts[name] = SimulatedCluster(case, NO_ATTACK, areas.world.grid), Counter()
        target, stand_in = GATES.get(name, ("", None))
        with patch(f"swingwatch.estimator.certify.{target}", stand_in) if target else nullcontext():
            for end_s, fits in windows:
                record = cluster.solve(end_s, fits).as_record(Window(end_s - WINDOW_S, end_s))
                if end_s in truths:
                    counts[name].update(judge(record, truths[end_s]).counts)
    return counts
