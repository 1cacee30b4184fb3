"""Scores several releases' `analyze` on the same recordings, with a tenth of the areas forged."""

import argparse
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bench.accuracy import cases
from bench.accuracy.report import table
from bench.commands.analyze import WRITERS
from bench.scoring import judge
from swingwatch.record import Record
from swingwatch.simulator.world import World

COLUMNS = ("answerable", "answered", "published", "misleading")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("releases", nargs="*", metavar="PYTHON", help="of each other release's installation")
    add("--areas", type=int, default=40)
    add("--grids", type=int, default=55, help="the core families and stories, in turn")
    add("--seed", type=int, default=1000, help="of the first grid")


def run(options: argparse.Namespace) -> None:
    totals = {python: Counter[str]() for python in [sys.executable, *options.releases]}
    families = list(cases.FAMILIES)
    for turn in range(options.grids):
        lap, place = divmod(turn, len(cases.PLAIN_STORIES))
        family, story = families[(lap + place) % len(families)], cases.PLAIN_STORIES[place]
        case = cases.Case(family, story, options.areas, options.seed + turn)
        # A recording has no rounds to lie in, so every hostile area forges its samples.
        world = World(replace(case.scenario(cases.MIXED), liars=[]), case.areas, case.seed)
        with tempfile.TemporaryDirectory() as folder:
            arguments = WRITERS["npz"](world, case.last_end_s, Path(folder, "recording.npz"))
            for python, total in totals.items():
                counts = _counts(python, arguments, world)
                total.update(counts)
                print(case, python, *(counts[name] for name in COLUMNS), file=sys.stderr)
    rows = [[python, *(str(total[name]) for name in COLUMNS)] for python, total in totals.items()]
    print(table(["", *COLUMNS], rows))


def _counts(python: str, arguments: list[str], world: World) -> Counter[str]:
    command = [python, "-m", "swingwatch", "analyze", "--json", *arguments]
    counts = Counter[str]()
    for line in subprocess.run(command, capture_output=True, check=True).stdout.splitlines():
        record = msgspec.json.decode(line, type=Record)
        if record.series == "window" and record.window.end >= cases.FIRST_END_S:
            counts.update(judge(record, world.truth(record.window.end)).counts)
    return counts
