"""Compares a study with one long run over the same simulated files, for several lengths of lead.

The hour turns, and so the study's parts meet, at a random time in the recording's second half.
"""

import argparse
import sys
import tempfile
from itertools import groupby, product
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from bench.commands.analyze import EPOCH, FILE_S, WRITERS
from bench.stages import judged_at_once
from swingwatch import make_study
from swingwatch.arrays import STEP_S
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.signals.swing import same_swing
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World
from swingwatch.study import parts
from swingwatch.study.changes import lives_of
from swingwatch.study.findings import Findings, survey

SECONDS = 1800
COLUMNS = "events", "same events", "other events", "alarms", "same alarms", "other alarms"
Told = tuple[object, float, float, float]  # what it is, its frequency, its start and its end


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=10)
    add("--sensors", type=int, default=3, help="in each area")
    add("--scenarios", nargs="+", default=["default", "forced", "limit-cycle", "false-alarms"])
    add("--seeds", type=int, nargs="+", default=[1, 2])
    add("--leads", type=int, nargs="+", default=[parts.LEAD_S], help="in seconds")


def run(options: argparse.Namespace) -> None:
    print(f"After the seam. The same ones begin and end within {STEP_S} s.\n")
    print("| Scenario | Seed | Lead, s |", " | ".join(COLUMNS), "| Baselines differ by, points |")
    print("|---" * (len(COLUMNS) + 4) + "|")
    for name, seed in product(options.scenarios, options.seeds):
        scenario = load_scenario(name)
        grid = replace(scenario.grid, sensors_per_area=options.sensors)
        world = World(replace(scenario, grid=grid), options.areas, seed)
        epoch = EPOCH - STEP_S * int(np.random.default_rng(seed).integers(450, 600))
        with tempfile.TemporaryDirectory() as folder:
            (files := Path(folder, "files")).mkdir()
            for at_s in range(0, SECONDS, FILE_S):
                WRITERS["parquet"](world, FILE_S, files / f"{at_s}.parquet", at_s, epoch)
            area_map = (files / "areas.csv").rename(Path(folder, "areas.csv"))
            whole = _one_long_run(files, area_map)
            for lead_s in options.leads:
                with patch.object(parts, "LEAD_S", lead_s):
                    study = make_study(files, Path(folder, str(lead_s)), area_map=area_map, jobs=1)
                print(
                    f"| {name} | {seed} | {lead_s} | {_compared(whole, study.findings)} |",
                    flush=True,
                )


def _one_long_run(files: Path, area_map: Path) -> Findings:
    run = Analyzer([sorted(files.iterdir())], Options(area_map=area_map))
    records = [record for record, _ in run.records(run.plan())]
    periods = groupby(records, lambda record: (record.window.end - 1) // FILE_S * FILE_S)
    found = survey(((start, list(own)) for start, own in periods), run.recording.spans, {})
    judged = judged_at_once(records, run.recording.area_names)
    return replace(found, events=judged.events + judged.after[1], alarms=judged.alarms)


def _compared(whole: Findings, study: Findings) -> str:
    counts = [*_matches(_events(whole), _events(study)), *_matches(_alarms(whole), _alarms(study))]
    apart = [
        min((abs(own[3] - one[3]) for own in study.readings if _is_same(one, own)), default=np.inf)
        for one in whole.readings
    ]
    return f"{' | '.join(map(str, counts))} | {max(apart, default=0):.2f}"


def _is_same(one: tuple[float, ...], other: tuple[float, ...]) -> bool:
    return one[:2] == other[:2] and same_swing(one[2], other[2])


def _events(found: Findings) -> list[Told]:
    return [((e.kind, e.confirmed), e.frequency_hz, e.start, e.end or 1e11) for e in found.events]


def _alarms(found: Findings) -> list[Told]:
    lives = [(life.gravest, life.ended_at) for life in lives_of(found.alarms)]
    return [((a.kind, a.level), a.frequency_hz or 0, a.raised_at, end or 1e11) for a, end in lives]


def _matches(whole: list[Told], study: list[Told]) -> tuple[int, int, int]:
    """How many the long run has, how many of them the study has too, and how many others it has."""
    wanted, spare = ([each for each in own if each[3] > EPOCH] for own in (whole, study))
    same = 0
    for what, hz, start, end in wanted:
        alike = (e for e in spare if e[0] == what and same_swing(e[1], hz))
        if found := next(
            (e for e in alike if max(abs(e[2] - start), abs(e[3] - end)) <= STEP_S), None
        ):
            spare.remove(found)
            same += 1
        else:
            print("only the long run has", what, hz, start - EPOCH, end - EPOCH, file=sys.stderr)
    for what, hz, start, end in spare:
        print("only the study has", what, hz, start - EPOCH, end - EPOCH, file=sys.stderr)
    return len(wanted), same, len(spare)
