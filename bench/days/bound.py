"""How soon any test could tell a fall to 2%, at one false warning a week.

It is Page's test on each mode by itself, with no other mode, no sensor noise and no delay. It
tests 2% against the least healthy damping, as it must ignore every change above that.
"""

import numpy as np
from scipy.signal import lfilter

from bench.days.script import HEALTHY_PCT, healthy_plant
from swingwatch.arrays import Floats

WEEK_S, WATCHED_S, FALLS, FALLEN_PCT = 7 * 86400, 600, 100, 2.0


def delays_s(seeds: range, areas: int) -> Floats:
    """Each grid is watched for a week to set the threshold, and then has so many falls."""
    rng, peaks, falls = np.random.default_rng(seeds.start), [], []
    for seed in seeds:
        plant = healthy_plant(seed, areas)
        poles = plant.poles[: plant.modes]
        week = np.max([_sums(rng, pole, -pole.real, (WEEK_S,)) for pole in poles], axis=0)
        peaks += week.reshape(-1, WATCHED_S).max(1).tolist()
        pole = poles[plant.widest]
        falls.append(_sums(rng, pole, FALLEN_PCT / 100 * pole.imag, (FALLS, WATCHED_S)))
    has_passed = np.concatenate(falls) > sorted(peaks)[-len(seeds)]
    return np.where(has_passed.any(1), has_passed.argmax(1) + 1, np.inf)


def _sums(rng: np.random.Generator, pole: complex, decay: float, shape: tuple[int, ...]) -> Floats:
    """Page's sums for the mode's complex amplitude, once a second, when it has that decay."""
    noise = rng.standard_normal((*shape[:-1], shape[-1] + 1, 2)) @ np.array([1, 1j]) / 2**0.5
    noise[..., 0] /= np.sqrt(-np.expm1(2 * pole.real))
    swing = lfilter([1], [1, -np.exp(-decay)], noise)
    healthy, fallen = (
        abs(swing[..., 1:] - np.exp(-pct / 100 * pole.imag) * swing[..., :-1]) ** 2
        for pct in (HEALTHY_PCT[0], FALLEN_PCT)
    )
    totals = np.cumsum(healthy - fallen, -1)
    return np.asarray(totals - np.minimum(np.minimum.accumulate(totals, -1), 0))
