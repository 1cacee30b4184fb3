"""Runs a cluster for hours with short retention and rolling restarts: does anything grow?"""

import argparse
from pathlib import Path

from bench.soak.run import prepare, soak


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
    context = prepare(options.dir, options.areas, options.retention, options.seed, options.port)
    soak(context, options.duration, options.restart_every)
    return 0
