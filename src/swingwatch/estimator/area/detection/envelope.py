"""A swing's amplitude over time, and whether it is growing, steady or dying."""

import cmath
import math
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats, hann
from swingwatch.estimator.area.detection.bank import CYCLES, gain
from swingwatch.estimator.area.detection.signals import Singles
from swingwatch.estimator.tuning.detection import (
    ENVELOPE_AMBIENTS,
    ENVELOPE_SHARE,
    JUMP_OVER_USUAL,
    LEAST_AMPLITUDE_S,
    LEAST_FRAME_S,
    LEAST_TREND_S,
    YOUNG_DECAY,
)

MOST_FRAMES = 28
# Each is longer than the last, and so deafer to neighbouring swings and blinder to a jump.
SMOOTHINGS = [hann(length) * 2 / (length + 1) for length in (1, 3, 7)]


class EnvelopeTrend(NamedTuple):
    """The longest recent stretch over which the envelope is one exponential."""

    growth_per_s: float
    error_per_s: float
    span_s: float


UNKNOWN = EnvelopeTrend(math.nan, math.inf, 0.0)


def amplitudes(changes: Singles, turns: float, rate_hz: float, most: int) -> Floats:
    """Each row's, over the last three cycles or 4 s, but `most` samples at most."""
    length = min(round(max(CYCLES / turns, LEAST_AMPLITUDE_S * rate_hz)), most)
    taper = np.sin(np.pi / length * (np.arange(length) + 0.5)) ** 2
    wave = np.exp(2j * np.pi * turns * np.arange(length))
    weights = taper * (wave - taper @ wave / (length / 2)) * (4 / length / gain(turns))
    parts = changes[:, -length:] @ weights.astype(np.complex64).view(np.float32).reshape(-1, 2)
    return np.asarray(np.hypot(*parts.T))


def is_alone(changes: Singles, turns: float, ambient: float) -> bool:
    """Whether the last two cycles are those of one swing, which is not dying fast."""
    third = round(1 / 3 / turns)  # a mean over it has no third harmonic, and little noise
    signal = np.convolve(changes[-round(2 / turns) :].cumsum(), np.ones(third) / third, "valid")
    time = np.linspace(-0.5, 0.5, len(signal))
    wave = np.exp(2j * np.pi * turns * np.arange(len(signal)))
    terms = np.array([wave.real, wave.imag, time**0, time])
    cosine, sine, *_ = np.linalg.solve(terms @ terms.T, terms @ signal)
    terms = np.vstack([terms, time * (cosine * wave.real + sine * wave.imag)])
    sizes = np.linalg.lstsq(terms.T, signal)[0]
    left = np.sqrt(2 * np.mean((signal - sizes @ terms) ** 2))
    return bool(
        left < (ENVELOPE_SHARE * np.hypot(*sizes[:2]) + ambient) / 2 and sizes[-1] > -YOUNG_DECAY
    )


class SwingEnvelope:
    """A swing's phasor in frames of whole cycles that overlap by half, newest first."""

    def __init__(self, changes: Singles, known: Flags, turns: float, rate_hz: float) -> None:
        # Frames have sharp edges, which would let in noise and hum from far above the swing.
        taps = hann(round(0.25 / turns))
        smooth = np.convolve(changes, taps / taps.sum())[: len(changes)]
        frame = math.ceil(LEAST_FRAME_S * rate_hz * turns) / turns
        self._hop_s = frame / 2 / rate_hz
        length = min(len(changes) - int(known.argmax()), math.ceil(MOST_FRAMES * frame))
        edges, time = np.arange(0, length + 1e-9, frame / 2), np.arange(length + 1)
        turned = np.full(length + 1, cmath.exp(2j * math.pi * turns)).cumprod()
        turned[0], turned[1:] = 0, turned[1:] * smooth[: -length - 1 : -1]
        sums = np.interp(edges, time, turned.cumsum())
        self._phasors: Complexes = (sums[2:] - sums[:-2]) * (2 / frame / gain(turns))
        if not known[-length:].all():
            counts = np.interp(edges, time, np.r_[0, known[: -length - 1 : -1].cumsum()])
            self._phasors[counts[2:] - counts[:-2] < 0.9 * frame] = np.nan

    def is_over(self, least: float) -> bool:
        """Whether it has stayed below `least` for three frames, which a beat does not."""
        recent = self._phasors[: 2 * CYCLES + 1]
        return len(recent) > 2 * CYCLES and bool(
            abs(np.convolve(recent, SMOOTHINGS[1], "valid")).max() < least
        )

    def trend(self, ambient: float, least_cycles: int, most_s: float = 1e9) -> EnvelopeTrend:
        """A stretch must be two of its frames long, so that a jump within it shows in full."""
        phasors = self._since_jump(ambient)[: max(int(most_s / self._hop_s) - 1, 0)]
        for smoothing in SMOOTHINGS:
            hops = len(smoothing) + 1
            least = max(2 * hops, 2 * least_cycles, round(LEAST_TREND_S / self._hop_s))
            if len(phasors) < least + len(smoothing):
                break
            sizes = np.abs(np.convolve(phasors, smoothing, "valid")).astype(np.float64)
            if trend := _longest_exponential(sizes, ambient, least, max(hops, CYCLES)):
                growth, error, span = trend
                return EnvelopeTrend(growth / self._hop_s, error / self._hop_s, span * self._hop_s)
        return UNKNOWN

    def _since_jump(self, ambient: float) -> Complexes:
        """A disturbance bends the phasor's path far more than is usual for it."""
        bends = abs(np.diff(self._phasors, 2))
        if not len(bends):
            return self._phasors
        usual = np.sort(bends)[len(bends) // 4]
        allowed = ENVELOPE_AMBIENTS * ambient + ENVELOPE_SHARE * abs(self._phasors[1:-1])
        jumps = bends > JUMP_OVER_USUAL * usual + allowed
        return self._phasors[: jumps.argmax() + 2] if jumps.any() else self._phasors


def _longest_exponential(
    sizes: Floats, ambient: float, least: int, alike: int
) -> EnvelopeTrend | None:
    """In hops. Each stretch back from the newest frame gets a weighted line through the logs.

    The errors of `alike` neighbouring frames count as one.
    """
    ago = np.flatnonzero(sizes > 0)  # a gap's frames are NaN
    sizes = sizes[ago]
    if len(ago) <= least or sizes[: least + 1].min() < ENVELOPE_AMBIENTS * ambient:
        return None
    logs, weights = np.log(sizes), 1 / ((ambient / sizes) ** 2 / 2 + (ENVELOPE_SHARE / 4) ** 2)
    terms = weights * np.array([ago**0, ago, ago**2, logs, ago * logs])
    total, by_time, by_square, by_log, by_both = terms.cumsum(1)[:, least:]
    spreads = by_square - by_time**2 / total
    slopes = (by_both - by_time * by_log / total) / spreads
    lines = ((by_log - slopes * by_time) / total)[:, None] + slopes[:, None] * ago
    fitted = np.exp(np.minimum(lines, 30))
    strays = abs(sizes - fitted) > ENVELOPE_AMBIENTS * ambient + ENVELOPE_SHARE * fitted
    strays |= sizes < ENVELOPE_AMBIENTS * ambient
    first_strays = np.where(strays.any(1), strays.argmax(1), len(ago))
    holding = np.flatnonzero(first_strays > least + np.arange(len(slopes)))
    if not len(holding):
        return None
    best, count = int(holding[-1]), least + int(holding[-1]) + 1
    misfit = weights[:count] @ (logs - lines[best])[:count] ** 2 / (count - 2)
    error = math.sqrt(alike * max(misfit, 1) / spreads[best])
    return EnvelopeTrend(-float(slopes[best]), error, float(ago[count - 1]))
