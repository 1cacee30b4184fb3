"""How soon one area names a swing in each band and quantity, what it reports on ordinary days with
tap changes and switching, and what watching fast swings and voltages costs."""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from typing import Literal

import numpy as np

from bench.detection.bands import LEAST, Day
from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.raw import RawRun
from swingwatch.signals.swing import FAST_ABOVE_HZ
from swingwatch.simulator.scenario import GridSettings, Scenario
from swingwatch.simulator.setup import Simulation

BANDS_HZ = {"0.1 to 5 Hz": (0.1, 5.0), "over 5 Hz": (5.0, 120.0)}
RATES = (10, 25, 30, 50, 60, 120, 240)
SIMULATED_RATES: tuple[Literal[30, 60], ...] = 30, 60
SHAPES = ("steady", "growing", "noisy", "wandering", "beating")
LEARNT_S, DAY_S, TIMES_AMBIENT = 300, 900, 5


def first_word(band: str, quantity: str, seed: int) -> tuple[bool, bool, bool, float]:
    """Whether it is named ever, and within two cycles and 4 s; whether a window is quiet after the
    first 4 s or two cycles, other than in the null of a beat; and the seconds until its warning."""
    rng = np.random.default_rng([seed, list(LEAST).index(quantity), list(BANDS_HZ).index(band)])
    low_hz, high_hz = BANDS_HZ[band]
    rate = int(rng.choice([each for each in RATES if each > 3 * low_hz]))
    hz = low_hz * (min(high_hz, 0.46 * rate) / low_hz) ** rng.random()
    start_s = LEARNT_S + rng.uniform(0, STEP_S)
    day = Day.draw(LEARNT_S + round(6 / hz) + 20, rate, rng, switching=False)
    shape = rng.choice(SHAPES)
    day.add(quantity, TIMES_AMBIENT * day.level(quantity, hz), hz, start_s, shape)
    named_s, quiet_s, warned_s = [np.inf], [0.0], [np.inf]
    for end, fit in day.watch(WINDOW_S if high_hz <= FAST_ABOVE_HZ else LEARNT_S):
        near = fit.swings[abs(fit.swings["hz"] - hz) < max(0.05, 0.05 * hz)]
        if end > start_s:
            named_s += [end - start_s] * len(near)
            warned_s += [end - start_s] * int(near["kind"].any())
            quiet_s += [end - start_s] * (not len(fit.swings) and shape != "beating")
    first_s = min(named_s)
    return first_s < np.inf, first_s <= 2 / hz + 4, max(quiet_s) > max(4, 2 / hz), min(warned_s)


def ordinary_day(seed: int) -> tuple[int, int, int]:
    """Windows, those with a swing, and those with a warning."""
    rng = np.random.default_rng([seed, DAY_S])
    day = Day.draw(DAY_S, int(rng.choice(RATES[1:5])), rng, switching=True)
    kinds = [fit.swings["kind"] for _, fit in day.watch()]
    return len(kinds), sum(len(own) > 0 for own in kinds), sum(bool(own.any()) for own in kinds)


def quiet_window_ms(rate: Literal[30, 60]) -> list[float]:
    """The median, from the buffer to the report and what is learnt, for 30 sensors: without
    voltages and the fast band, and with them. They take turns, so that a busy host slows both."""
    grid = GridSettings(frames_per_s=rate, voltage_noise_pct=0.01)
    simulation = Simulation.of(Scenario(grid=grid), areas=12, seed=0, origin_s=0)
    area = int(abs(simulation.world.sensor_counts - 30).argmin())
    layout, took_s = simulation.layout(area), []
    rivals = [(SampleBuffer(60), Monitor(), is_watched) for is_watched in (False, True)]
    configuration = encode_configuration(layout.configuration)
    for end in range(STEP_S, 400, STEP_S):
        frames = simulation.frames(area, end - STEP_S, end)
        for buffer, monitor, is_watched in rivals:
            buffer.add(RawRun("a", configuration, end, frames, layout.stamps_s(frames)))
            span, began_s = (end - WINDOW_S - LEAD_S, end), time.perf_counter()
            samples, terminals = buffer.samples(*span), buffer.terminals(*span)
            readings = buffer.readings(*span) if is_watched else ()
            monitor.observe(end, samples, terminals, readings=readings)
            monitor.detector.learn()
            took_s.append(time.perf_counter() - began_s)
    return [1000 * float(np.median(took_s[100 + turn :: 2])) for turn in range(2)]


def run(options: argparse.Namespace) -> None:
    seeds = range(options.seed, options.seed + options.band_trials)
    with ProcessPoolExecutor(options.jobs) as pool:
        print("| Band | Quantity | Named | In 2 cycles + 4 s | Quiet at times | Warning, median |")
        print("|---|---|---|---|---|---|")
        for band, quantity in product(BANDS_HZ, LEAST) if seeds else ():
            *counts, warned_s = np.array(
                list(pool.map(first_word, *zip(*product([band], [quantity], seeds), strict=True)))
            ).T
            cells = " | ".join(f"{int(each.sum())} of {len(seeds)}" for each in counts)
            print(f"| {band} | {quantity} | {cells} | {np.median(warned_s):.1f} s |", flush=True)
        days = range(options.seed, options.seed + options.hours * 3600 // DAY_S)
        windows, swings, warnings = np.sum([(0, 0, 0), *pool.map(ordinary_day, days)], axis=0)
    print(f"\nOf {windows} ordinary windows, {swings} had a swing and {warnings} a warning.")
    for rate in SIMULATED_RATES:
        before, after = np.median([quiet_window_ms(rate) for _ in range(3)], axis=0)
        print(f"A quiet window at {rate} frames a second takes {after:.2f} ms, for {before:.2f}.")
