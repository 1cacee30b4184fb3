"""Writes the example recording: twelve simulated stations, and a short circuit at 27 s."""

import argparse
import gzip
from pathlib import Path

import numpy as np
import pandas as pd
from msgspec.structs import replace

from swingwatch.arrays import RATE_HZ
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

STATIONS = "Ash Beech Cedar Elm Fir Hazel Larch Maple Oak Pine Rowan Yew"
SPAN_S = 0, 70


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--out", type=Path, default=Path("examples/ringdown.csv.gz"))
    parser.add_argument("--seed", type=int, default=1)


def run(options: argparse.Namespace) -> None:
    names = STATIONS.split()
    scenario = load_scenario("default")
    fault = replace(scenario.events[0], at_s=27, every_s=1000, size_mhz=25)
    world = World(replace(scenario, events=[fault]), len(names), options.seed)
    columns = {f"{name} (Hz)": world.samples(area, *SPAN_S)[0] for area, name in enumerate(names)}
    times_s = pd.Index(np.arange((SPAN_S[1] - SPAN_S[0]) * RATE_HZ) / RATE_HZ, name="time (s)")
    text = pd.DataFrame(columns, times_s).to_csv(float_format="%.4f")
    options.out.write_bytes(gzip.compress(text.encode(), mtime=0))
    print("Its true modes:")
    for mode in world.true_modes(SPAN_S[0]):
        print(f"{mode.frequency_hz:.3f} Hz {mode.damping_pct:.1f}%")
