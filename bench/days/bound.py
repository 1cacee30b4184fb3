"""How soon any test could tell a fall to 2%, or a slide, at one false warning a week.

It is Page's test on each mode by itself, with no other mode, no sensor noise and no delay. It
tests 2% against the least healthy damping, as it must ignore every change above that.
"""

import numpy as np
from scipy.linalg import solve_triangular
from scipy.signal import lfilter

from bench.days.score import PASSES_3_S
from bench.days.script import CHANGE_AT_S, HEALTHY_PCT, SLIDE_S, healthy_plant
from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.trace import TICK_HZ, ticks
from swingwatch.estimator.model import poles_of

WEEK_S, WATCHED_S, FALLS, FALLEN_PCT = 7 * 86400, 600, 100, 2.0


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


def least_missed(hz: float, over_s: float, seen_s: float, shown: float) -> float:
    """A mode sinks from 10% to 1.5% over some seconds, of which `seen_s` have been sampled.

    Whatever an estimator shows of a steady 10% mode for the share `shown` of the time, it must show
    of this one at least so often. That is the Neyman-Pearson bound, for a test that is told both
    courses, the size of the load noise, and the mode's own swing without noise.
    """
    times_s = np.arange(-ticks(30), ticks(seen_s)) / TICK_HZ

    def response(pcts: Floats) -> Floats:
        logs = (poles_of(np.full(len(pcts), hz), pcts) / TICK_HZ).cumsum()
        return np.asarray(np.tril(np.exp(np.tril(logs[:, None] - logs)).real))

    steady, sinking = (response(np.interp(times_s, (0, over_s), (10, pct))) for pct in (10, 1.5))
    loads = np.random.default_rng(0).standard_normal((len(times_s), 10_000))

    def gains(swings: Floats) -> Floats:
        old, new = (solve_triangular(each, swings, lower=True) for each in (steady, sinking))
        return np.asarray((old**2 - new**2).sum(0))

    return float(np.mean(gains(sinking @ loads) <= np.quantile(gains(steady @ loads), shown)))


def least_falsely_safe_s(hz: float, shown: float) -> float:
    """The mean time for which an old figure must stand after a sudden fall, with no delay."""
    seen_s = np.arange(0.0, 121, 8)
    missed = [shown, *(least_missed(hz, 0.1, each, shown) for each in seen_s[1:])]
    return float(np.trapezoid(missed, seen_s))


def _sums(
    rng: np.random.Generator, pole: complex, decays: list[float], shape: tuple[int, ...]
) -> Floats:
    """Page's sums for the mode's complex amplitude, once a second, with those decays in turn."""
    noise = rng.standard_normal((*shape[:-1], shape[-1] + 1, 2)) @ np.array([1, 1j]) / 2**0.5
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
