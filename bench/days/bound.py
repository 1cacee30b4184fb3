"""How soon any test could tell a fall to 2%, or a slide, at one false warning a week.

It is Page's test on each mode by itself, with no other mode, no sensor noise and no delay. It
tests 2% against the least healthy damping, as it must ignore every change above that.
"""

import numpy as np
from scipy.signal import lfilter

from bench.days.score import PASSES_3_S
from bench.days.script import CHANGE_AT_S, HEALTHY_PCT, SLIDE_S, healthy_plant
from swingwatch.arrays import Complexes, Floats
from swingwatch.simulator.grid import damping_pct

WEEK_S, WATCHED_S, FALLS, FALLEN_PCT = 7 * 86400, 600, 100, 2.0
DRAWS = 2000


def delays_s(seeds: range, areas: int) -> dict[str, Floats]:
    """Each grid is watched for a week to set the threshold, and then has so many falls."""
    rng, peaks, falls, slides = np.random.default_rng(seeds.start), [], [], []
    for seed in seeds:
        plant = healthy_plant(seed, areas)
        poles = plant.poles[: plant.modes]
        week = np.max([_sums(rng, pole, [-pole.real], (WEEK_S,)) for pole in poles], axis=0)
        peaks += week.reshape(-1, WATCHED_S).max(1).tolist()
        pole = poles[plant.widest]
        falls.append(_sums(rng, pole, [FALLEN_PCT / 100 * pole.imag], (FALLS, WATCHED_S)))
        sliding = np.linspace(0.08, 0.005, SLIDE_S // 5) * pole.imag
        slides.append(_sums(rng, pole, sliding.tolist(), (FALLS, SLIDE_S)))

    def first_s(sums: list[Floats]) -> Floats:
        has_passed = np.concatenate(sums) > sorted(peaks)[-len(seeds)]
        return np.where(has_passed.any(1), has_passed.argmax(1) + 1, np.inf)

    return {"a fall": first_s(falls), "3% in a slide": first_s(slides) + CHANGE_AT_S - PASSES_3_S}


def must_stand(seeds: range, areas: int, shown: float) -> dict[str, Floats]:
    """For each second since a mode passed 3%: the least share of grids that still show it as safe.

    Whatever an estimator shows of the healthy mode for the share `shown` of the time, it must show
    of the sunken one at least so often. That is the Neyman-Pearson bound, for a test that is told
    both courses, the size of the load noise, and the mode's own swing, with no noise and no delay.
    """
    rng, falls, slides = np.random.default_rng(seeds.start), [], []
    for plant in (healthy_plant(seed, areas) for seed in seeds):
        pole = plant.poles[plant.widest]
        healthy_pct = max(float(damping_pct(pole)), 8)
        falls.append(_missed(rng, pole.imag, healthy_pct, np.full(200, FALLEN_PCT), shown))
        sliding = _missed(rng, pole.imag, 8, np.linspace(8, 0.5, SLIDE_S), shown)
        slides.append(sliding[round(PASSES_3_S - CHANGE_AT_S) :])
    return {"a fall": np.mean(falls, axis=0), "3% in a slide": np.mean(slides, axis=0)}


def _missed(
    rng: np.random.Generator, rad_s: float, healthy_pct: float, pcts: Floats, shown: float
) -> Floats:
    """[second], if the damping takes those values in turn."""
    old, missed, gains = np.exp(-healthy_pct / 100 * rad_s), [], np.zeros((2, DRAWS))
    swings = _noise(rng, gains.shape) / np.sqrt(1 - old**2)  # a healthy mode's, and the other's
    for new in np.exp(-pcts / 100 * rad_s):
        before, swings = swings, swings * [[old], [new]] + _noise(rng, gains.shape)
        gains += abs(swings - old * before) ** 2 - abs(swings - new * before) ** 2
        missed.append(np.mean(gains[1] <= np.quantile(gains[0], shown)))
    return np.array(missed)


def _noise(rng: np.random.Generator, shape: tuple[int, ...]) -> Complexes:
    return np.asarray(rng.standard_normal((*shape, 2)) @ np.array([1, 1j]) / 2**0.5)


def _sums(
    rng: np.random.Generator, pole: complex, decays: list[float], shape: tuple[int, ...]
) -> Floats:
    """Page's sums for the mode's complex amplitude, once a second, with those decays in turn."""
    noise = _noise(rng, (*shape[:-1], shape[-1] + 1))
    noise[..., 0] /= np.sqrt(-np.expm1(2 * pole.real))
    swing = noise[..., :1]
    for decay, own in zip(decays, np.split(noise[..., 1:], len(decays), -1), strict=True):
        rung = lfilter([1], [1, -np.exp(-decay)], own, zi=np.exp(-decay) * swing[..., -1:])[0]
        swing = np.concatenate([swing, rung], -1)
    healthy, fallen = (
        abs(swing[..., 1:] - np.exp(-pct / 100 * pole.imag) * swing[..., :-1]) ** 2
        for pct in (HEALTHY_PCT[0], FALLEN_PCT)
    )
    totals = np.cumsum(healthy - fallen, -1)
    return np.asarray(totals - np.minimum(np.minimum.accumulate(totals, -1), 0))
