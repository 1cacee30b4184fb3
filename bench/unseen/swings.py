"""How soon a dangerous swing gets its alarm, and whether harmless trouble gets one."""

from collections import Counter

import numpy as np
from numpy.random import Generator
from scipy.signal import hilbert

from bench.unseen import inputs
from bench.unseen.grid import RATE, SETTLE_S, Dampings, Grid, band, measured_hz
from bench.unseen.product import analyze
from swingwatch.arrays import Floats

TONES = ("wandering", "sawtooth", "square", "slow", "local", "throbbing", "after_a_fault")
HARMLESS = ("reclosing", "shedding", "loud_mode", "furnace", "hums")
FAMILIES = (*TONES, "limit_cycle", "poor_ringdown", *HARMLESS)
CASES = 84
SECONDS, ONSET_S, MISS_S = SETTLE_S + 200, SETTLE_S + 100, 60
NOTICEABLE_MHZ, LARGE_MHZ = 5, 20
LEVELS = ("advisory", "alert", "emergency")


def _forcing(rng: Generator, grid: Grid, family: str, t: Floats) -> tuple[Floats, float]:
    hz = rng.uniform(*{"slow": (0.085, 0.14), "local": (1.2, 2.2)}.get(family, (0.16, 1.0)))
    shape = inputs.tone(rng, t, hz, family) * inputs.ramp(t, ONSET_S, rng.uniform(0.1, 3))
    if family == "throbbing":
        shape *= 1 + 0.15 * np.sin(2 * np.pi * hz / 9 * t)
    mhz = rng.uniform(8, 13) if rng.random() < 0.5 else rng.uniform(32, 60)
    power = inputs.sized(grid, shape, int(rng.integers(grid.areas)), mhz, grid.areas // 10, hz)
    if family == "after_a_fault":
        power += inputs.sized(grid, inputs.pulse(t, ONSET_S - 1, 0.1), 0, mhz, 1)
    return power, hz


def _harmless(rng: Generator, grid: Grid, family: str, t: Floats) -> Floats:
    area = int(rng.integers(grid.areas))
    if family == "reclosing":
        starts = ONSET_S + np.r_[0, rng.uniform(0.5, 2), rng.uniform(9, 16), rng.uniform(30, 50)]
        shape = np.sum([inputs.pulse(t, start, 0.1) for start in starts], axis=0)
        return inputs.sized(grid, shape, area, rng.uniform(15, 60), 1)
    if family == "shedding":
        return inputs.sized(grid, inputs.shedding(t, ONSET_S), area, rng.uniform(15, 50), 1)
    if family == "furnace":
        switched = np.cumsum(rng.random(len(t)) < 1 / (RATE * rng.uniform(4, 15))) % 2
        return inputs.sized(grid, switched * (t > ONSET_S), area, rng.uniform(4, 10), 1)
    hz = rng.uniform(0.2, 2)
    hum = inputs.tone(rng, t, hz, "wandering") * (t > ONSET_S)
    return inputs.sized(grid, hum, area, rng.uniform(0.3, 0.9) * (family == "hums"), 0, hz)


def _poor_mode(
    rng: Generator, grid: Grid, family: str, t: Floats
) -> tuple[Floats, float, Dampings]:
    k, unstable = int(rng.integers(grid.slow)), family == "limit_cycle"
    # A ringdown that is over within 20 s needs no alarm, so a fast mode gets less damping.
    pct = -rng.uniform(1, 3) if unstable else min(rng.uniform(0.8, 2), 0.5 / grid.hz[k])
    poor, even, limit_mhz = grid.ratios_for(k, pct), grid.ratios_for(k, 0), rng.uniform(30, 80)

    def dampings(second: int, speeds_mhz: Floats) -> Floats:
        saturation = (speeds_mhz.std(1).max() / limit_mhz) ** 2 if unstable else 0
        return grid.ratios if second < ONSET_S - 1 else poor + saturation * (even - poor)

    hz = float(grid.modes(poor).hz[k])
    # This push has the mode's own shape, so that the mode's size is known.
    power = np.outer(inputs.pulse(t, ONSET_S, 0.1), grid.shapes[:, k] * grid.inertia)
    peaks = abs(grid.speeds_mhz(grid.run(power, 0 * power))[..., 0]).max(0)
    mhz = 3 if unstable else rng.uniform(45, 80)
    return power * mhz / np.sort(peaks)[-1 - grid.areas // 10], hz, dampings


def score(python: str, family: str, rng: Generator) -> Counter[str]:
    grid, t = Grid(rng, int(rng.integers(10, 15))), inputs.times(SECONDS)
    grid.ratios = np.maximum(grid.ratios, 0.07)
    ambient_mhz = rng.uniform(1.5, 3) if family == "loud_mode" else rng.uniform(0.15, 0.7)
    loads, dampings, hz = grid.random_loads(rng, SECONDS, ambient_mhz), None, 0.0
    if family in TONES:
        power, hz = _forcing(rng, grid, family, t)
    elif family in HARMLESS:
        power = _harmless(rng, grid, family, t)
    else:
        power, hz, dampings = _poor_mode(rng, grid, family, t)
    states = grid.run(power, loads, dampings)
    speeds = grid.speeds_mhz(states)[SETTLE_S * RATE :]
    _, alarms = analyze(python, measured_hz(rng, speeds.sum(2), rng.uniform(0.1, 1)))
    if family in HARMLESS:
        return Counter(harmless=1, false=len({alarm["id"] for alarm in alarms}))

    envelopes = abs(hilbert(band(speeds.sum(2), 0.7 * hz, 1.4 * hz), axis=0))
    size = np.sort(envelopes, axis=1)[:, -1 - grid.areas // 10]
    size[: (ONSET_S - SETTLE_S) * RATE] = 0
    large = family not in TONES or np.median(size[-60 * RATE :]) >= LARGE_MHZ
    due = np.argmax(size >= (LARGE_MHZ if large and family != "limit_cycle" else NOTICEABLE_MHZ))
    confirmed = [alarm for alarm in alarms if alarm["kind"] != "unconfirmed"]
    own = [alarm for alarm in confirmed if abs(alarm["frequency_hz"] - hz) <= 0.03 + 0.06 * hz]
    level = "emergency" if large else "alert"
    right = [a["changed_at"] for a in own if LEVELS.index(a["level"]) >= LEVELS.index(level)]
    delay_s = float(np.clip(min(right, default=np.inf) - due / RATE, 0, MISS_S))
    return Counter(
        dangers=1,
        delay_ms=round(1000 * delay_s),
        missed=int(delay_s == MISS_S),
        false=int(not large and any(alarm["level"] == "emergency" for alarm in confirmed)),
        doubled=int(len({alarm["id"] for alarm in confirmed}) > 1),
    )


def summary(count: Counter[str]) -> str:
    delay = (
        f"{count['delay_ms'] / 1000 / n:.1f} s to the right alarm, {count['missed']} of {n} missed,"
        f" {count['doubled']} with several alarms, "
        if (n := count["dangers"])
        else ""
    )
    return f"{delay}{count['false']} false alarms"
