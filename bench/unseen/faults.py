"""Ringdowns on the AC network, after short circuits and trips, while a tenth of the areas lie."""

from collections import Counter

import numpy as np
from numpy.random import Generator

from bench.unseen import inputs, ringdowns
from bench.unseen.grid import RATE, SETTLE_S, Complexes, band
from bench.unseen.network import STEPS, Admittances, Network, measured_hz
from bench.unseen.product import analyze
from swingwatch.arrays import Floats

FAMILIES = (
    "fault",
    "line",
    "reclose",
    "trip",
    "runback",
    "cascade",
    "close",
    "tone",
    "cycling",
    "shaken",
)
CASES = 80
AREAS = 20

summary = ringdowns.summary


def _network(rng: Generator, wants_close_modes: bool) -> Network:
    while True:
        grid = Network(rng, AREAS)
        modes = grid.modes(grid.start.ravel(), grid.buses())
        gap_hz, least_pct = np.diff(modes.hz[: grid.slow]).min(), modes.damping_pct.min()
        is_wanted = 0.04 < gap_hz < 0.08 if wants_close_modes else gap_hz > 0.08
        if is_wanted and least_pct > 3.5 and modes.hz[0] > 0.18:
            return grid


def _disturbance(
    rng: Generator, grid: Network, family: str, t: Floats, at: float, size: float
) -> tuple[Floats, Admittances, float]:
    """The turbines' powers, the network, and the time at which the last change is over."""
    power, (area, other) = np.zeros((len(t), AREAS)), rng.choice(AREAS, 2, replace=False)
    later, before = at + rng.uniform(0.8, 5), grid.buses()
    if family in ("trip", "runback", "cascade"):
        seconds = rng.uniform(0.5, 1.5) if family == "runback" else 0.03
        power[:, area] = -0.2 * size * inputs.ramp(t, at, seconds)
        if family == "cascade":
            power[:, other] = size * rng.uniform(-0.15, 0.1) * inputs.ramp(t, later, 0.03)
        return power, lambda _: before, later if family == "cascade" else at + seconds
    own = [n for n, (a, b, y) in enumerate(grid.lines) if area in (a, b) and abs(y) > 1]
    after = grid.buses(int(rng.choice(own))) if family in ("line", "reclose") else before
    faulted = before + np.diag(np.arange(AREAS) == area) * size * (0.5 - 4j)
    starts, seconds = [at, later][: 2 if family == "reclose" else 1], rng.uniform(0.06, 0.15)

    def buses(now: float) -> Complexes:
        if any(start <= now < start + seconds for start in starts):
            return np.asarray(faulted)
        return after if now >= at else before

    return power, buses, starts[-1] + seconds


def score(python: str, family: str, rng: Generator) -> Counter[str]:
    grid, t = _network(rng, family == "close"), inputs.times(ringdowns.SECONDS)
    loads = rng.normal(size=(len(t), AREAS)) * grid.load_noise * 1e-3
    ambient_mhz = band(grid.speeds_mhz(grid.run(0 * loads, loads)[0]), 0.12, 2.5).std(0)
    louder = rng.uniform(0.1, 0.4) / np.median(ambient_mhz)
    loads, ambient_mhz = loads * louder, ambient_mhz * louder
    grid.load_noise *= 1e-3 * louder
    onset = SETTLE_S + rng.uniform(45, 50)
    power, buses, free_from = _disturbance(rng, grid, family, t, onset, rng.uniform(0.6, 2))
    ringing = grid.run(power, 0 * loads, buses)[0]
    modes = grid.modes(ringing[-10 * RATE :].mean(0), buses(t[-1]))
    tones_hz: Floats = np.zeros(0)
    if family in ("tone", "cycling", "shaken"):  # the fault itself starts the last of these
        hz, is_cycling = rng.uniform(0.12, 1.2), family == "cycling"
        shape = inputs.tone(
            rng, t, hz, "square" if is_cycling else str(rng.choice(["sine", "wandering"]))
        )
        shape *= t >= (onset if family == "shaken" else rng.uniform(0, onset - 10))
        tone = 1e-3 * np.outer(shape, np.arange(AREAS) == rng.integers(AREAS))
        swings_mhz = band(grid.speeds_mhz(grid.run(tone, 0 * loads)[0]), 0.7 * hz, 1.4 * hz)
        power = power + tone * rng.uniform(1, 4) / np.sort(swings_mhz[-20 * RATE :].std(0))[-5]
        tones_hz = hz * np.arange(1.0, 4 if is_cycling else 2)
    angles, liars = grid.run(power, loads, buses)[1], AREAS // 10
    angles[:, :liars] = grid.run(power, loads, buses, rng.choice([0.5, 1.8]))[1][:, :liars]
    recorded = measured_hz(rng, angles[SETTLE_S * RATE * STEPS :], rng.uniform(0.15, 0.9))
    records, _ = analyze(python, recorded[:, :-RATE])  # the filters wrap round in the last second
    return ringdowns.judge(records, grid, modes, ringing, ambient_mhz, free_from, tones_hz, np.inf)
