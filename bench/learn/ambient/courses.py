"""How the frequencies and dampings of a grid's inter-area modes move through an hour."""

from dataclasses import dataclass

import numpy as np
from numpy.random import Generator
from scipy.signal import lfilter

from bench.days.plant import Plant
from bench.learn.ambient.plants import between, several_between
from swingwatch.arrays import Floats
from swingwatch.simulator.grid import damping_pct, frequency_hz

HELD_S, WARM_S = 5, 60  # a pole is held for the first. The traces begin after the second
EVENTS = {  # and their shares of the hours
    "none": 0.14,
    "fall": 0.18,
    "slide": 0.17,
    "drop": 0.06,  # to a damping that is still healthy
    "switching": 0.05,  # frequencies jump
    "cure": 0.04,
    "poor": 0.07,  # all through the hour
    "restless": 0.05,  # some loads
    "tone": 0.13,  # beside a mode
    "cycling": 0.08,  # a load that switches on and off, and so has many harmonics
    "trips": 0.03,
}
RARE_EVENTS = {  # which have hours of their own, or the networks would see too few
    "shaken": 0.3,  # by large blows at short or regular intervals
    "spell": 0.2,  # that too, and a mode is poorly damped for a minute or so
    "wandering": 0.15,  # a mode's frequency, and often that mode is poor
    "moving fall": 0.1,  # its frequency jumps as it falls
    "poor": 0.1,
    "tone": 0.15,
}
LOOKALIKES = {  # in which a healthy mode looks poor. They have hours of their own too
    "past tone": 0.45,  # at a mode's frequency, in up to three bursts
    "new tone": 0.25,  # a faint one there
    "shared loads": 0.3,  # so that the modes swell together, and their peaks are skewed
}
# A fall to almost no damping, often within minutes of the first samples. It looks much like a tone.
COLLAPSES = {"collapse": 1.0}
SINKING = ("fall", "slide", "spell", "moving fall", "collapse")
CHANGES = (*SINKING, "drop", "switching", "cure")


@dataclass(frozen=True)
class Course:
    event: str
    at_s: float
    lasts_s: float
    changed: list[int]  # the modes that the event changes, the chief one first
    held_s: Floats  # when each pole begins
    hz: Floats  # [mode, HELD_S]
    pct: Floats
    told_pct: Floats  # what liars show: they hide a fall, or else invent some


def draw_event(rng: Generator, shares: dict[str, float]) -> str:
    return str(rng.choice(list(shares), p=list(shares.values())))


def wander(rng: Generator, rows: int, count: int, memory_s: float, deviation: float) -> Floats:
    """[row, HELD_S]"""
    keep, steps = np.exp(-HELD_S / memory_s), rng.standard_normal((rows, count))
    steps[:, 1:] *= np.sqrt(1 - keep**2)
    return np.asarray(lfilter([deviation], [1, -keep], steps))


def make_course(plant: Plant, rng: Generator, seconds: int, event: str) -> Course:
    held_s, modes = np.arange(-WARM_S, seconds + 3 * HELD_S, HELD_S, dtype=float), plant.modes
    hz, pct = frequency_hz(plant.poles[:modes]), _first_pct(plant, rng).clip(1.5, 26)
    hz = hz[:, None] * np.exp(wander(rng, modes, len(held_s), 3600, rng.uniform(0, 0.018)))
    pct = pct[:, None] * np.exp(wander(rng, modes, len(held_s), 3600, rng.uniform(0, 0.22)))
    for first in held_s.searchsorted(rng.uniform(0, seconds, rng.poisson(seconds / 7000))):
        stepped = rng.integers(modes)
        pct[stepped, first:] *= rng.uniform(5.5, 20) / pct[stepped, first]
    at_s, lasts_s = rng.uniform(max(300, seconds - 2200), seconds - 500), between(rng, 200, 1400)
    if event == "collapse" and rng.random() < 0.6:
        at_s = rng.uniform(150, 700)
    first, mode = held_s.searchsorted(at_s), int(rng.integers(modes))
    own, changed = pct[mode], [mode]
    if event in SINKING:
        own *= max(rng.uniform(6, 9) / own[first], 1)
    if event == "spell":
        lasts_s = between(rng, 30, 200)
    told_pct = pct.copy()
    if event in ("fall", "spell", "moving fall"):
        own[first:] *= rng.choice([rng.uniform(0.3, 4), rng.uniform(1, 3)]) / own[first]
        if rng.random() < 0.4 or event == "spell":
            own[held_s > at_s + lasts_s] = told_pct[mode, held_s > at_s + lasts_s]
    elif event == "collapse":
        own[first:] *= between(rng, 0.2, 2.5) / own[first]
    elif event == "slide":
        own *= np.interp(held_s, [at_s, at_s + lasts_s], [1, rng.uniform(0.3, 3.5) / own[first]])
    elif event == "drop":
        own[:first] *= max(rng.uniform(9, 20) / own[first], 1)
        own[first:] *= rng.uniform(5.5, 8) / own[first]
    elif event == "cure":
        own[:first] *= rng.uniform(1, 4.5) / own[first]
    elif event == "poor" or (event == "wandering" and rng.random() < 0.65):
        own *= rng.uniform(0.5, 4) / own[first]
    may_move = event in ("fall", "cure", "drop")
    if event in ("switching", "moving fall") or (may_move and rng.random() < 0.25):
        changed += [other for other in range(modes) if other != mode] * (rng.random() < 0.5)
        moves = rng.choice([-1, -1, 1]) * rng.uniform(0.02, 0.22, (len(changed), 1))
        hz[changed, first:] *= 1 + moves
    # Its frequency may wander within minutes.
    if rng.random() < {"wandering": 1, "poor": 0.45}.get(event, 0.07):
        waves = np.sin(2 * np.pi * (held_s / between(rng, 150, 900) + rng.random()))
        walk = wander(rng, 1, len(held_s), between(rng, 60, 400), 0.6)[0]
        hz[mode] *= 1 + rng.uniform(0.01, 0.1) * (waves if rng.random() < 0.5 else walk)
    if event not in SINKING and rng.random() < 0.5:
        told_pct[mode, held_s % 1500 > 900] = 1
    return Course(event, at_s, lasts_s, changed, held_s, hz, *np.clip([pct, told_pct], 0.2, 32))


def _first_pct(plant: Plant, rng: Generator) -> Floats:
    if (kind := rng.random()) < 0.45:
        return rng.uniform(5, 21, plant.modes)
    if kind < 0.65:
        return 10 * np.exp(rng.normal(0, 0.35) + rng.normal(0, 0.25, plant.modes))
    if kind < 0.83:
        return several_between(rng, 3.5, 25, plant.modes)
    return damping_pct(plant.poles[: plant.modes]) * np.exp(rng.normal(0, 0.3, plant.modes))
