"""Plants a swing in one channel of a table, at any rate, beside dead and noisy channels."""

import argparse
import logging
import tempfile
from collections import Counter
from pathlib import Path

from bench.planted import draw, verdict


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seeds", type=int, nargs=2, default=[1000, 1200], metavar=("FROM", "TO"))


def run(options: argparse.Namespace) -> None:
    logging.getLogger("swingwatch").propagate = False  # every table has warnings
    counts = Counter[str]()
    with tempfile.TemporaryDirectory() as folder:
        for seed in range(*options.seeds):
            found = verdict(case := draw(seed, is_planted=seed % 4 > 0), Path(folder))
            is_right = found in ("sized", "named", "calm")
            counts[found if is_right else "wrong"] += 1
            if not is_right:
                print(f"seed {seed}: {case.words}: {found}", flush=True)
    print(", ".join(f"{count} {word}" for word, count in counts.most_common()))
