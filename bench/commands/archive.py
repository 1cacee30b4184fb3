"""Measures the stores of raw samples: under load and faults, over an accelerated day, and beside
other ways to compress and file samples."""

import argparse
import tempfile
from pathlib import Path
from unittest.mock import patch

import uvloop

from bench.archive.alternatives import compare_engines
from bench.archive.codecs import compare_codecs
from bench.archive.crowd import run_crowd
from bench.archive.day import Day
from bench.archive.integers import compare_integers
from bench.archive.load import run_load
from bench.archive.pairs import run_pairs
from bench.archive.refill import LargeAreas, Refill
from bench.archive.refill_designs import fetch_and_check_in_thread
from bench.archive.repeated_backup import measure_backups
from bench.archive.shares import compare_shares
from bench.archive.stream_ranges import measure_ranges
from bench.archive.traffic import Traffic
from swingwatch.archive.copies import fetch


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parts = ["load", "refill", "day", "codecs", "integers", "shares", "ranges", "backup", "engines"]
    parser.add_argument("part", nargs="?", choices=[*parts, "crowd", "pairs"], default="load")
    parser.add_argument("--areas", type=int, default=400, help="of the load")
    parser.add_argument("--seconds", type=float, default=20, help="of each phase of the load")
    parser.add_argument("--pmus", type=int, help="real ones in each area, for the refill")
    parser.add_argument("--streams", type=int, default=1, help="in each area, for the pairs")
    parser.add_argument("--minutes", type=int, default=10, help="of samples to refill")
    parser.add_argument("--design", choices=["threads", "workers"], help="another, for the refill")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to be measured")


def run(options: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory(prefix="swingwatch-", dir=options.scratch) as name:
        folder = Path(name)
        traffic = Traffic(folder, options.seed)
        if options.part == "load":
            return run_load(folder, traffic, options.areas, options.seconds, options.seed)
        if options.part == "refill":
            frames = LargeAreas(options.pmus, options.seed) if options.pmus else traffic
            sizes = options.areas, options.seconds, options.minutes
            fetcher = fetch_and_check_in_thread if options.design == "threads" else fetch
            with patch("swingwatch.archive.store.repair.fetch", fetcher):
                return Refill(folder, frames, *sizes, options.design == "workers").run()
        if options.part == "day":
            uvloop.run(Day(folder, traffic).run())
        elif options.part == "crowd":
            run_crowd(folder, traffic, options.areas, options.seconds)
        elif options.part == "pairs":
            run_pairs(folder, traffic, options.areas, options.seconds, options.streams)
        elif options.part == "codecs":
            compare_codecs(options.seed)
        elif options.part == "integers":
            compare_integers(options.seed)
        elif options.part == "shares":
            compare_shares(options.seed)
        elif options.part == "ranges":
            measure_ranges(folder, traffic, options.areas, options.seed)
        elif options.part == "backup":
            uvloop.run(measure_backups(folder, traffic, options.areas))
        else:
            compare_engines(folder, traffic)
    return 0
