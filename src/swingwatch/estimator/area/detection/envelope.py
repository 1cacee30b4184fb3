"""A swing's amplitude over time, and whether it is growing, steady or dying."""

from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.detection.bank import CYCLES, gain
from swingwatch.estimator.tuning.detection import ENVELOPE_AMBIENTS, ENVELOPE_SHARE

LEAST_FRAME_S = 4.0
HOPS_A_FRAME = 4
LOOK_BACK_FRAMES = 7
HEARD = 2.0  # times the ambient amplitude; below it, an envelope is the noise's own


class Trend(NamedTuple):
    """The longest recent stretch over which the envelope is one exponential."""

    growth_per_s: float
    error_per_s: float
    span_s: float  # between the middles of its first and last frames
    frames: float  # the same, in frame lengths


UNKNOWN = Trend(0.0, np.inf, 0.0, 0.0)


def frame_length(turns: float, rate_hz: float, known: int) -> int:
    return min(round(max(CYCLES / turns, LEAST_FRAME_S * rate_hz)), known)


def demodulator(turns: float, length: int) -> Floats:
    """[sample, 2]: weights on changes that give a swing's cosine and sine, whatever the drift."""
    taper = np.sin(np.pi / length * (np.arange(length) + 0.5)) ** 2
    wave = np.exp(2j * np.pi * turns * np.arange(length))
    weights = taper * (wave - taper @ wave / (length / 2)) * (4 / length / gain(turns))
    return np.asarray(weights.view(np.float64).reshape(-1, 2))


def trend_of(
    changes: Floats, known: Floats, weights: Floats, ambient: float, rate_hz: float
) -> Trend:
    length = len(weights)
    hop = length // HOPS_A_FRAME
    starts = np.arange(len(changes) - length, -1, -hop)[: HOPS_A_FRAME * LOOK_BACK_FRAMES]
    if not known.all():
        counted = np.r_[0, known.cumsum()]
        starts = starts[counted[starts + length] - counted[starts] > 0.9 * length]
    if len(starts) < 3:
        return UNKNOWN
    envelope = np.hypot(*(changes[starts[:, None] + np.arange(length)] @ weights).T) + 1e-12
    return _longest_exponential(starts / rate_hz, envelope, ambient, length / rate_hz)


def _longest_exponential(time_s: Floats, envelope: Floats, ambient: float, frame_s: float) -> Trend:
    """Newest first. Each stretch from the newest frame back gets a weighted line through logs."""
    time_s, logs = time_s - time_s[0], np.log(envelope)
    weights = 1 / ((ambient / envelope) ** 2 / 2 + (ENVELOPE_SHARE / 4) ** 2)
    terms = weights * np.array([time_s**0, time_s, time_s**2, logs, time_s * logs])
    total, by_time, by_square, by_log, by_both = terms.cumsum(1)
    spreads = by_square - by_time**2 / total + 1e-12
    slopes = (by_both - by_time * by_log / total) / spreads
    lines = ((by_log - slopes * by_time) / total)[:, None] + slopes[:, None] * time_s
    fitted = np.exp(lines.clip(max=30))
    within = abs(envelope - fitted) < ENVELOPE_AMBIENTS * ambient + ENVELOPE_SHARE * fitted
    holds = (within | ~np.tri(len(logs), dtype=bool)).all(1) & (envelope > HEARD * ambient)
    if not holds[2:].any():
        return UNKNOWN
    last = int(np.flatnonzero(holds)[-1])
    # Frames overlap, so about two of them make one independent reading.
    misfit = weights[: last + 1] @ (logs - lines[last])[: last + 1] ** 2 / (last - 1)
    error = np.sqrt(HOPS_A_FRAME / 2 * max(misfit, 1) / spreads[last])
    span_s = float(-time_s[last])
    return Trend(float(slopes[last]), float(error), span_s, span_s / frame_s)
