"""How soon one area names a swing in each band and quantity, how often it names one on a quiet day
or warns of a healthy mode, and whether poor streams hide a swing or invent one."""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from unittest.mock import patch

import numpy as np

from bench.detection import band_trials
from bench.detection.scatter_only import ScatterOnlyEnvelope
from bench.detection.signals import SHAPES, ambient_mhz, level_mhz, rung_by_noise_mhz, watch
from bench.detection.streams import SWING_MHZ, Case, is_calm
from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.area.detection import detector
from swingwatch.estimator.area.detection.envelope import SwingEnvelope
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import OSCILLATING, LocalFit

FREQUENCIES_HZ = (0.025, 0.06, 0.12, 0.25, 0.5, 1.1, 2.3, 4.7)
WARNINGS_HZ = (0.25, 0.5, 1.2, 2.4)
LEARNT_S, NIGHT_S = 300, 3600


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=1000, help="seeds under 1000 were tuned on")
    parser.add_argument("--trials", type=int, default=4, help="of each shape and frequency")
    parser.add_argument("--band-trials", type=int, default=100, help="of each band and quantity")
    parser.add_argument("--hours", type=int, default=24, help="of quiet, each in another area")
    parser.add_argument("--streams", type=int, default=200, help="random mixes of poor streams")
    # It warns sooner of a plant that grows through a ringdown, but gave three times the false
    # warnings, so it is off. Use it only to repeat that comparison: journal/warnings.md.
    parser.add_argument("--scatter-only", action="store_true", help="with that rejected trend")
    parser.add_argument("--jobs", type=int, default=4)


def first_word(shape: str, hz: float, times: float, seed: int) -> float:
    """Seconds from the swing's start to its naming, beyond two cycles. Infinite if never."""
    rng = np.random.default_rng([seed, list(SHAPES).index(shape), round(1000 * hz)])
    start_s = LEARNT_S + rng.uniform(0, 2)
    mhz = ambient_mhz(LEARNT_S + round(8 / hz) + 14, rng)
    first = round(start_s * RATE_HZ)
    time_s = np.arange(mhz.shape[1] - first) / RATE_HZ
    mhz[:, first:] += times * level_mhz(mhz, hz) * SHAPES[shape](time_s, hz, rng)
    within_hz = min(max(0.05, 0.05 * hz), hz / 3)
    for end, fit in watch(mhz, Monitor()):
        if end > start_s and (abs(fit.swings["hz"] - hz) < within_hz).any():
            return end - start_s - 2 / hz
    return np.inf


def quiet_hour(seed: int) -> tuple[int, int, int]:
    """Windows, those with a swing, and those with a warning. Grids are 0.3 to 3 times as loud."""
    rng = np.random.default_rng([seed, NIGHT_S])
    mhz = ambient_mhz(NIGHT_S, rng, loudness=3 ** rng.uniform(-1, 1))
    kinds = [fit.swings["kind"] for _, fit in watch(mhz, Monitor())]
    return (
        len(kinds),
        sum(len(k) > 0 for k in kinds),
        sum(k.max(initial=0).item() > OSCILLATING for k in kinds),
    )


def first_warning(hz: float, seed: int) -> float:
    """Seconds from the start of a tone of 6 times ambient to its warning, among 1,000 areas."""
    mhz = ambient_mhz(LEARNT_S + 120, np.random.default_rng([seed, round(1000 * hz)]))
    tone = np.sin(2 * np.pi * hz * np.arange(120 * RATE_HZ) / RATE_HZ)
    mhz[:, LEARNT_S * RATE_HZ :] += 6 * level_mhz(mhz, hz) * tone
    warned = (end for end, fit in watch(mhz, Monitor(areas=1000)) if fit.swings["kind"].any())
    return next(warned, np.inf) - LEARNT_S


def false_warnings(hz: float, seed: int) -> float:
    """The share of windows with one, while load noise holds a mode of 6% at 12 mHz rms."""
    rng = np.random.default_rng([seed, round(1000 * hz)])
    mhz = ambient_mhz(600, rng) + 12 * rung_by_noise_mhz(600, hz, 6, rng)
    return float(np.mean([fit.swings["kind"].any() for _, fit in watch(mhz, Monitor(areas=40))]))


def poor_streams(seed: int) -> tuple[bool, bool, bool]:
    """Whether the swing was always named, had no false one beside it, and a calm stayed calm."""
    case = Case.draw(seed)
    fits = [fit for end, fit in case.watch(SWING_MHZ, case.due_s + 14) if end >= case.due_s]
    swings = [(fit or LocalFit("quiet")).swings for fit in fits]
    right = [abs(own["hz"] - case.hz) < max(0.05, 0.05 * case.hz) for own in swings]
    return (
        all(
            (own["mhz"][near] > SWING_MHZ / 2).any()
            for own, near in zip(swings, right, strict=True)
        ),
        all(near.all() for near in right),
        all(is_calm(fit) for _, fit in case.watch(0, 70) if fit),
    )


def run(options: argparse.Namespace) -> None:
    band_trials.run(options)
    print("\nIn frequency alone, down to 0.025 Hz:\n")
    seeds = range(options.seed, options.seed + options.trials)
    envelope = ScatterOnlyEnvelope if options.scatter_only else SwingEnvelope
    with (
        patch.object(detector, "SwingEnvelope", envelope),
        ProcessPoolExecutor(options.jobs) as pool,
    ):
        print("| Times ambient | Shape | Named in 2 cycles + 2 s | In 4 cycles + 2 s | Ever |")
        print("|---|---|---|---|---|")
        for times, shape in product((5, 8, 30), SHAPES):
            cases = [(shape, hz, times, seed) for hz, seed in product(FREQUENCIES_HZ, seeds)]
            late_s = np.array(list(pool.map(first_word, *zip(*cases, strict=True))))
            cycles_s = np.array([2 / case[1] for case in cases])
            counts = (late_s <= 2).sum(), (late_s <= 2 + cycles_s).sum(), np.isfinite(late_s).sum()
            print(f"| {times} | {shape} |", " | ".join(f"{n} of {len(cases)}" for n in counts), "|")
        print("\n| Hz | A faint tone's warning, median | False warnings |\n|---|---|---|")
        for hz in WARNINGS_HZ:
            after_s = np.median(list(pool.map(first_warning, [hz] * len(seeds), seeds)))
            share = np.mean(list(pool.map(false_warnings, [hz] * len(seeds), seeds)))
            print(f"| {hz} | {after_s:.0f} s | {share:.1%} |")
        hours = pool.map(quiet_hour, range(options.seed, options.seed + options.hours))
        windows, swings, warnings = np.sum(list(hours), axis=0)
        mixes = pool.map(poor_streams, range(options.seed, options.seed + options.streams))
        named, alone, calm = np.sum([(0, 0, 0), *mixes], axis=0)
    print(f"\nOf {windows} quiet windows, {swings} had a swing and {warnings} a warning.")
    print(
        f"Of {options.streams} mixes of poor streams, {named} named the swing in every window,"
        f" {alone} named no other, and {calm} gave no mode or warning on a calm grid."
    )
