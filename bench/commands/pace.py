"""Whether an area vouches for sensors whose rows are filled, and refuses to for live ones."""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from scipy.signal import lfilter

from swingwatch.arrays import LEAD_S, WINDOW_S, Floats, Readings
from swingwatch.estimator.area.mending import mend
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import LocalFit
from swingwatch.phasor.frequency import in_absolute_hz

SPAN_S, SETTLING_S = LEAD_S + WINDOW_S, 60
LIVE = "live", "pulsed"
KINDS = (
    *LIVE,
    "frozen",
    "outage on a line",
    "slow, held",
    "slow, lines",
    "rare, held",
    "rare, lines",
)
DECIMALS = 2, 3, 4, 6


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=10_000, help="lower seeds were tuned on")
    parser.add_argument("--trials", type=int, default=100, help="of each kind and rounding")
    parser.add_argument("--jobs", type=int, default=4)


def _grid_hz(rate: int, rng: np.random.Generator) -> Floats:
    """Three sensors. Two grids in five have no noise, and three in ten have a ringdown."""
    count, loudness = (SETTLING_S + SPAN_S) * rate, 10 ** rng.uniform(-0.7, 0.2)
    mhz = rng.choice([0, 0, 0.1, 0.5, 1.5]) * rng.normal(size=(3, count))
    kick = (np.arange(count) == rng.integers(50 * rate, 85 * rate)) * (rng.random() < 0.3)
    for hz, ratio in zip(
        [0.03, *rng.uniform([0.2, 0.4, 0.65], [0.35, 0.6, 1])], [0.5, 0.07, 0.06, 0.05], strict=True
    ):
        pole = [1, -np.exp(2 * np.pi * hz * (1j - ratio) / rate)]
        mode = lfilter([1], pole, rng.normal(size=count)).real
        mode *= loudness * (3 if hz < 0.1 else 0.6) / mode.std()
        mode += lfilter([1], pole, kick * rng.uniform(5, 40) * (hz > 0.1)).imag
        mhz += np.outer(rng.normal(1, 0.1, 3), mode)
    return np.asarray(60 + rng.normal(0, 0.01) + mhz[:, -SPAN_S * rate :] / 1000)


def is_wrong(case: tuple[str, int, int]) -> bool:
    kind, decimals, seed = case
    rng = np.random.default_rng([seed, KINDS.index(kind), decimals])
    rate = int(rng.choice([10, 15, 25, 30, 30, 50, 60]))
    hz, time_s = _grid_hz(rate, rng), np.arange(SPAN_S * rate) / rate
    if kind == "pulsed":
        hz += rng.uniform(0.008, 0.06) * (time_s * rng.uniform(0.4, 2) % 1 < rng.choice([0.1, 0.5]))
    elif "," in kind:
        per_s = rng.choice([1, 2, 3, 4] if "slow" in kind else [0.5, 0.25, 0.1])
        given_s = np.arange(-1, (SPAN_S + 1) * per_s + 1) / per_s
        at_s = np.floor(time_s * per_s + 1e-9) / per_s if "held" in kind else time_s
        hz = np.array([np.interp(at_s, given_s, np.interp(given_s, time_s, own)) for own in hz])
    elif kind != "live":
        first, slope = rng.integers(2 * rate, 22 * rate), rng.normal(0, 3e-4) * (kind != "frozen")
        hz[:, first:] = hz[:, first, None] + slope * time_s[: len(time_s) - first]
    samples = in_absolute_hz(hz.round(decimals), None, rate)
    own = Readings(rate, ("A", "B", "C"), (), hz.round(decimals), None, None, hz[:0], hz[:0])
    fit = Monitor().observe(SPAN_S, samples, None, lambda _: LocalFit("quiet"), [own])
    if kind in LIVE:
        return not fit or fit.unwatched > 0 or mend(samples).measured[:, rate:].mean() < 0.97
    if not fit or fit.unwatched == len(hz):
        return False
    return bool(fit.watch.up_to_hz > 0.6 * per_s) if "," in kind else not len(fit.swings)


def run(options: argparse.Namespace) -> None:
    seeds = range(options.seed, options.seed + options.trials)
    cases = [(kind, decimals, seed) for kind in KINDS for decimals in DECIMALS for seed in seeds]
    with ProcessPoolExecutor(options.jobs) as pool:
        found = zip(cases, pool.map(is_wrong, cases, chunksize=50), strict=True)
        wrong = Counter(case[:2] for case, own in found if own)
    print(f"| Wrong, of {len(seeds)} |", *(f"{decimals} decimals |" for decimals in DECIMALS))
    print("|---" * (len(DECIMALS) + 1) + "|")
    for kind in KINDS:
        print(f"| {kind} |", *(f"{wrong[kind, decimals]} |" for decimals in DECIMALS))
