"""Ringdowns among tones, close modes and overlapping faults, while a tenth of the areas lie."""

from collections import Counter
from typing import Protocol

import numpy as np
from numpy.random import Generator

from bench.unseen import inputs
from bench.unseen.grid import RATE, SETTLE_S, Grid, Modes, band, measured_hz
from bench.unseen.product import Json, analyze, misleads, share
from swingwatch.arrays import Floats

FAMILIES = ("fault", "trip", "shedding", "overlap", "close", "tone", "square", "tone_stops")
CASES = 64
SECONDS = SETTLE_S + 90


class Loaded(Protocol):
    areas: int
    slow: int
    load_noise: Floats


def _disturbance(rng: Generator, family: str, t: Floats, at: float) -> tuple[list[Floats], float]:
    """Its powers, each for another area, and the time at which the last one is over."""
    if family == "trip":
        return [-inputs.ramp(t, at, 0.05)], at + 0.05
    if family == "shedding":
        return [inputs.shedding(t, at)], at + 5.6
    starts = at + np.r_[0, rng.uniform(1, 4, 2).cumsum()][: 3 if family == "overlap" else 1]
    return [inputs.pulse(t, start, rng.uniform(0.07, 0.2)) for start in starts], starts[-1] + 0.2


def _answerable(grid: Loaded, modes: Modes, states: Floats, ambient_mhz: Floats) -> list[int]:
    """Of a span that is free of disturbance, by the rule in docs/accuracy.md."""
    seconds, n = len(states) / RATE, grid.areas
    # A lost plant also shifts each mode's resting point, which the differences leave out.
    swings = np.diff(states @ modes.weights.T, axis=0) / np.expm1(modes.poles / RATE)
    energy = (abs(swings) ** 2).sum(0) / RATE
    # A load's own lag is in the weights, so this is the density that drives each mode.
    density = abs(modes.weights[:, 3 * n : 4 * n]) ** 2 @ grid.load_noise**2 / RATE
    deviation_pct = 100 * np.sqrt(density / (2 * energy)) / abs(modes.poles)
    rms_mhz = np.sqrt(2 * energy / seconds) * abs(modes.shapes) * 1000 / (2 * np.pi)
    seen = (rms_mhz >= 3 * ambient_mhz[:, None])[n // 10 :].sum(0) > 2 * (n // 10)
    enough = seen & (deviation_pct <= 0.2) & (seconds * modes.hz >= 3)
    return [int(mode) for mode in np.flatnonzero(enough[: grid.slow])]


def score(python: str, family: str, rng: Generator) -> Counter[str]:
    grid, t = Grid(rng, 20, family == "close"), inputs.times(SECONDS)
    liars, modes = grid.areas // 10, grid.modes(grid.ratios)
    loads = grid.random_loads(rng, SECONDS, rng.uniform(0.1, 0.4))
    onset = SETTLE_S + rng.uniform(45, 50)
    shapes, free_from = _disturbance(rng, family, t, onset)
    mhz, power = rng.uniform(15, 50), np.zeros_like(loads)
    for shape in shapes:
        power += inputs.sized(grid, shape, int(rng.integers(grid.areas)), mhz, 8)
    ringing = grid.run(power, 0 * loads)[..., 0]
    tones_hz: Floats = np.zeros(0)
    tone_end = onset if family == "tone_stops" else np.inf
    if family in ("tone", "square", "tone_stops"):
        hz, square = rng.uniform(0.15, 1.1), family == "square"
        shape = inputs.tone(rng, t, hz, "square" if square else "sine")
        shape *= (t >= rng.choice([0, SETTLE_S + 25])) & (t < tone_end)
        power += inputs.sized(grid, shape, int(rng.integers(grid.areas)), rng.uniform(1, 6), 4, hz)
        tones_hz = hz * np.arange(1.0, 4 if square else 2)
    speeds = grid.speeds_mhz(grid.run(power, loads))
    ambient_mhz, speeds = band(speeds[..., 1], 0.12, 2.5).std(0), speeds.sum(2)
    forged = grid.ratios * rng.choice([0.4, 1.7])
    speeds[:, :liars] = grid.speeds_mhz(grid.run(power, loads, lambda *_: forged)).sum(2)[:, :liars]
    records, _ = analyze(python, measured_hz(rng, speeds[SETTLE_S * RATE :], rng.uniform(0.1, 0.8)))
    return judge(records, grid, modes, ringing, ambient_mhz, free_from, tones_hz, tone_end)


def judge(
    records: list[Json],
    grid: Loaded,
    modes: Modes,
    ringing: Floats,
    ambient_mhz: Floats,
    free_from: float,
    tones_hz: Floats,
    tone_end: float,
) -> Counter[str]:
    """`ringing` has the states with no tone and no random loads."""
    count: Counter[str] = Counter()
    for record in (record for record in records if record["series"] == "window"):
        start, end = (SETTLE_S + record["window"][edge] for edge in ("start", "end"))
        natural = [mode for mode in record["modes"] if mode["kind"] == "natural"]
        for mode in natural:
            low, high = mode["damping_interval_pct"]
            count["figures"] += 1
            count["misleading"] += misleads(mode, modes.hz, modes.damping_pct)
            count["held"] += bool(
                low <= modes.damping_pct[modes.nearest(mode["frequency_hz"])] <= high
            )
        if end - (free := max(start, free_from)) < 12:
            continue
        for k in _answerable(grid, modes, ringing[int(free * RATE) : end * RATE], ambient_mhz):
            if start < tone_end and (abs(tones_hz - modes.hz[k]) < 0.1).any():
                continue
            count["answerable"] += 1
            count["answered"] += any(
                abs(mode["frequency_hz"] - modes.hz[k]) <= 0.02
                and abs(mode["damping_pct"] - modes.damping_pct[k]) <= 1
                for mode in natural
            )
    return count


def summary(count: Counter[str]) -> str:
    return (
        f"answered {share(count['answered'], count['answerable'])},"
        f" misleading {share(count['misleading'], count['figures'])},"
        f" intervals hold {share(count['held'], count['figures'])}"
    )
