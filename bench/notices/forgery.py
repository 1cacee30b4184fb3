"""Reports that pass validation, with every field as odd as validation allows."""

from collections.abc import Sequence

import numpy as np

from swingwatch.estimator.flows import MAX_FLOWS, MAX_SIZE, Flow, SwingFlows
from swingwatch.estimator.model import BAND_HZ, MAX_LOCAL_MODES, MAX_SWINGS, SWING, LocalFit
from swingwatch.estimator.report import (
    MAX_AMPLITUDE_MHZ,
    MAX_DAMPING_PCT,
    MAX_ERROR_PCT,
    OPTIONAL_SWING_LIMITS,
    STATES,
    SWING_LIMITS,
)

LEAST_FLOATS = (0.0, 5e-324, -5e-324, 1e-45, 1e-300)  # of both widths
VOTE_LIMITS = (
    BAND_HZ,
    (-MAX_DAMPING_PCT, MAX_DAMPING_PCT),
    (0, MAX_ERROR_PCT),
    (0, MAX_AMPLITUDE_MHZ),
    (-12.5, 12.5),
    (0, 1),
)


def odd_number(rng: np.random.Generator, low: float, high: float) -> float:
    """A limit, next to nothing, of any order of magnitude, or anywhere between the limits."""
    any_size = rng.choice([-1, 1]) * 10 ** rng.uniform(-3, 4)
    choices = [low, high, rng.choice(LEAST_FLOATS), any_size, rng.uniform(low, high)]
    return float(np.clip(choices[rng.integers(len(choices))], low, high))


def odd_flows(rng: np.random.Generator, at_hz: Sequence[float]) -> list[SwingFlows]:
    def flow(number: int) -> Flow:
        return Flow(f"line {number}", odd_number(rng, -MAX_SIZE, MAX_SIZE), rng.random() < 0.5)

    return [
        SwingFlows(hz, tuple(map(flow, range(rng.choice([1, 1, 2, MAX_FLOWS]))))) for hz in at_hz
    ]


def odd_fit(rng: np.random.Generator, about_hz: Sequence[float]) -> LocalFit:
    """Most of its votes and swings lie at or beside those frequencies, where they count."""

    def aimed(hz: float) -> float:
        off_hz = rng.choice([0, 0.002, 0.02]) * rng.normal()
        return float(rng.choice(about_hz) + off_hz) if rng.random() < 0.7 else hz

    modes = np.zeros((rng.integers(1, MAX_LOCAL_MODES + 1), len(VOTE_LIMITS)))
    for vote in modes:
        vote[:] = [odd_number(rng, *limits) for limits in VOTE_LIMITS]
        vote[0] = np.clip(aimed(vote[0]), BAND_HZ[0] + 1e-6, BAND_HZ[1])
    swings = np.zeros(rng.integers(MAX_SWINGS + 1), SWING)
    for swing in swings:
        for name, limits in (SWING_LIMITS | OPTIONAL_SWING_LIMITS).items():
            is_unknown = name in OPTIONAL_SWING_LIMITS and rng.random() < 0.3
            swing[name] = np.nan if is_unknown else odd_number(rng, *limits)
        swing["hz"] = aimed(swing["hz"])
    mean_hz = rng.choice([np.nan, 60, 60 + odd_number(rng, -1, 1), odd_number(rng, -99, 99)])
    return LocalFit(
        STATES[rng.integers(len(STATES))],  # type: ignore[arg-type]
        modes,
        swings=swings,
        stirred=rng.random() < 0.5,
        means_hz=(mean_hz, mean_hz),
        flows=odd_flows(rng, swings["hz"].tolist()),
    )
