"""Ringdowns of three large grids, from the simulators ANDES and TOPS.

The script that runs them is outside this repository, and takes half a minute for a recording.
So each recording serves many cases: a few of its stations, with new sensor noise, and sometimes
with another recording of the same grid added as a second fault.
"""

import json
import subprocess
import sys
from functools import lru_cache
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.signal import resample_poly

from bench.learn.ringdowns.truth import TrueMode, Truth
from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.cli.checkout import CHECKOUT
from swingwatch.estimator.area.estimates import MAX_DAMPING_PCT

SCRIPT = CHECKOUT.parent / "shared" / "field" / "make_cases.py"
BUSES = {
    "nordic44": "3000 3115 3245 3249 3300 3359 5100 5300 5400 5500 5600 6000 6100 6500 "
    "6700 7000 7100 8500",
    "wecc": "3 5 8 10 12 14 17 29 34 35 39 42 44 46 64 69 76 78 102 111 115 117 137 "
    "139 143 147 148 158 161",
    "npcc": "21 22 23 24 25 26 27 36 42 47 48 50 51 53 54 55 56 57 60 61 65 68 71 "
    "72 78 79 80 82 86 91 92 97 98 101 115 119",
}
BRAKE_MW = {"nordic44": 400, "wecc": 700, "npcc": 300}
SECONDS = 56
# The seeds of the recordings. Cases from FIRST_NEW_CASE on use those that no model is fitted to.
FITTED, NEW, FIRST_NEW_CASE = range(1018, 1074), range(1000, 1018), 900_000


def _stem(seed: int, folder: Path) -> Path:
    return folder / f"{list(BUSES)[seed % 3]}-{seed}"


def simulate(seed: int, folder: Path) -> None:
    """A brake or a trip at a drawn bus. It leaves no file if the grid loses its synchronism."""
    rng, grid, stem = np.random.default_rng(seed), list(BUSES)[seed % 3], _stem(seed, folder)
    bus, start_s = rng.choice(BUSES[grid].split()), round(rng.uniform(24, 26), 1)
    event = "trip"
    if rng.random() < 0.8:
        mw, for_s = BRAKE_MW[grid] * 5 ** rng.uniform(-0.2, 1), rng.choice([0.1, 0.2, 0.5, 0.5])
        event = f"brake --size {mw:.0f} --stop {start_s + for_s:.1f}"
    words = f"{grid} {event} --at {bus} --start {start_s} --seconds {SECONDS} --seed {seed}"
    if not stem.with_suffix(".json").exists():
        subprocess.run([sys.executable, SCRIPT, *words.split(), "--out", stem], check=False)


@lru_cache(256)
def _recording(stem: Path) -> tuple[Floats, list[TrueMode], str]:
    """Each station's frequency, the modes and the event. One that a trip moves has two values."""
    told = json.loads(stem.with_suffix(".json").read_text())
    table = pd.read_csv(stem.with_suffix(".csv.gz"), header=[0, 1, 2]).xs("F", axis=1, level=1)
    hz = table.to_numpy().T
    if len(hz[0]) > SECONDS * RATE_HZ:  # 50 frames a second
        hz = resample_poly(hz - hz[:, :1], 3, 5, axis=1, padtype="line") + hz[:, :1]
    modes = told["modes_after"] + told["modes_before"] * (told["kind"] != "brake")
    modes = [TrueMode.fixed(mode["frequency_hz"], mode["damping_pct"]) for mode in modes]
    modes = [mode for mode in modes if mode.pct < MAX_DAMPING_PCT]  # the others do not swing
    return hz - np.round(hz.mean()), modes, told["kind"]


def mixed(seed: int, folder: Path) -> tuple[str, list[Floats], Truth, int]:
    """A story's name, each area's samples, the truth of every window, and the last one's end."""
    rng, seeds = np.random.default_rng([seed, 4]), NEW if seed >= FIRST_NEW_CASE else FITTED
    stems = [_stem(each, folder) for each in seeds if each % 3 == seed % 3]
    stems = [stem for stem in stems if stem.with_suffix(".json").exists()]
    hz, modes, story = _recording(stems[seed // 3 % len(stems)])
    other_hz, _, other = _recording(stems[rng.integers(len(stems))])
    if rng.random() < 0.4 and story == other == "brake":
        delay = int(rng.uniform(0, 8) * RATE_HZ)
        later_hz = np.pad(other_hz, ((0, 0), (delay, 0)), "reflect")[:, : hz.shape[1]]
        hz, story = hz + rng.choice([-1, 1]) * rng.uniform(0.3, 1) * later_hz, "two brakes"
    hz = hz + rng.normal(0, 1e-3 * rng.uniform() ** 3, hz.shape) + 60
    each = int(rng.choice([1, 1, 1, 2, 3]))
    areas = min(len(hz) // each, int(rng.choice([10, 12, 20, 50])))
    if each == 1:
        hz = rng.permutation(hz)
    rows = [hz[each * area : each * (area + 1)] for area in range(areas)]
    return f"{list(BUSES)[seed % 3]}/{story}", rows, Truth(modes, []), SECONDS - 2
