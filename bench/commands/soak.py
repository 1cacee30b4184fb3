"""Runs a cluster for hours with short retention and rolling restarts: does anything grow?"""

import argparse
from pathlib import Path

from bench.soak.report import report
from bench.soak.run import NOTES, prepare, soak
from swingwatch.errors import UserError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="a new folder, or an earlier run's to report on")
    add("--areas", type=int, default=10)
    add("--duration", type=float, default=7200, metavar="S")
    add("--retention", type=int, default=600, metavar="S")
    add("--restart-every", type=float, default=131, metavar="S")
    add("--seed", type=int, default=1000)
    add("--port", type=int, help="the first gateway's")


def run(options: argparse.Namespace) -> int:
    if not (options.dir / NOTES).exists():
        options.dir.mkdir(parents=True, exist_ok=True)
        if any(options.dir.iterdir()):
            raise UserError(f"{options.dir} is neither empty nor an earlier soak's")
        context = prepare(options.dir, options.areas, options.retention, options.seed, options.port)
        soak(context, options.duration, options.restart_every)
    return report(options.dir)
