"""A swing's amplitude over time, and whether it is growing, steady or dying."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats, Singles, hann
from swingwatch.estimator.area.detection.bank import CYCLES, gain
from swingwatch.estimator.model import GROWING, OSCILLATING, SUSTAINED
from swingwatch.estimator.tuning.detection import (
    DYING_PER_S,
    ENVELOPE_AMBIENTS,
    ENVELOPE_SHARE,
    GROWING_FRAMES,
    LASTING_FRAMES,
    LEAST_AMPLITUDE_S,
    LEAST_FRAME_S,
    LEAST_TREND_S,
    YOUNG_DECAY,
)
from swingwatch.estimator.tuning.warnings import STEADY_CHANGE
from swingwatch.native import history, swings
from swingwatch.signals.swing import WELL_DAMPED_PCT, same_swing

SIZES = "mhz", "mw", "mvar", "voltage_pct"
MOST_FRAMES = 28
# Each is longer than the last, and so deafer to neighbouring swings and blinder to a jump.
SMOOTHINGS = [hann(length) * 2 / (length + 1) for length in (1, 3, 7)]
LAGS = 2, 3, 5  # for each smoothing, the hops after which a frame has mostly new samples
# A well-damped mode falls to 1/e in so many. Smoothed over more, any noise looks poorly damped.
DECAY_CYCLES = 100 / (2 * math.pi * WELL_DAMPED_PCT)
KEPT_VARIANCE = 2 / 3  # of a random walk's step over one frame, after the frames' averaging


class EnvelopeTrend(NamedTuple):
    """Over a recent stretch in which the envelope is one exponential."""

    growth_per_s: float
    error_per_s: float
    span_s: float
    hz: float = math.nan  # by its phase


UNKNOWN = EnvelopeTrend(math.nan, math.inf, 0.0)


@dataclass(frozen=True, kw_only=True)
class SeenSwing:
    hz: float
    width_hz: float
    mhz: float  # amplitudes are the loudest sensor's or terminal's
    mw: float  # NaN where it is not measured, like the next two
    mvar: float
    voltage_pct: float
    over_ambient: float
    trend: EnvelopeTrend
    row: int = -1  # the slow signal that it was found in
    history: Floats | None = field(default=None, compare=False)  # in that row: history.INPUTS
    row_size: float = math.nan
    image_hz: float = math.nan
    kind: int = OSCILLATING  # of a fast one, by `lasting_kind`. A slow one goes by its history

    def but(self, **changes: object) -> "SeenSwing":
        """As `LocalFit.but`."""
        changed = object.__new__(SeenSwing)
        vars(changed).update(vars(self), **changes)
        return changed

    def exceeds(self, other: "SeenSwing", times: float = 1.0) -> bool:
        """In any quantity."""
        return any(getattr(self, size) > times * getattr(other, size) for size in SIZES)


def lasting_kind(sizes: Floats, hop_s: float, ambient: float) -> int:
    """From its amplitude in each frame, newest first. It may beat and wander, but must not die."""
    level = np.fmax.reduce(sizes[: LASTING_FRAMES - 1], initial=0)
    is_on = sizes > max(ENVELOPE_AMBIENTS * ambient, level / 8)
    sizes = sizes[: np.flatnonzero(is_on).max(initial=0)]  # the oldest holds its start
    sizes = sizes[np.isfinite(sizes)]
    if len(sizes) < LASTING_FRAMES or sizes[:2].max() < level / 2:
        return OSCILLATING
    half = len(sizes) // 2
    change = math.log(np.linalg.norm(sizes[:half]) / np.linalg.norm(sizes[-half:]))
    if change < -DYING_PER_S * hop_s * (len(sizes) - half):
        return OSCILLATING
    rises = -np.diff(np.log([part.mean() for part in np.array_split(sizes, 4)]))
    is_rising = rises.min() > max(STEADY_CHANGE / 4, rises.max() / 3)
    return GROWING if is_rising and len(sizes) >= GROWING_FRAMES else SUSTAINED


def amplitude_span(turns: float, rate_hz: float, most: int) -> int:
    """The samples in the last three cycles or 4 s, but `most` at most."""
    return min(round(max(CYCLES / turns, LEAST_AMPLITUDE_S * rate_hz)), most)


def amplitudes(changes: Singles, turns: float, length: int) -> Floats:
    """Each row's, over its last `length` samples, less their mean and under a Hann taper."""
    sizes = np.empty(len(changes))
    swings.amplitudes(changes, turns, length, 2 / length / math.sin(math.pi * turns), sizes)
    return sizes


def amplitudes_beside(changes: Singles, turns: float, other: float, length: int) -> Floats:
    """The same, fitted together with a steady swing of `other` turns, so as not to hear that."""
    phases = 2 * np.pi * np.outer([turns, other], np.arange(length))
    terms = np.vstack([np.cos(phases), np.sin(phases), np.ones(length)])
    weighted = terms * np.sin(np.pi / length * (np.arange(length) + 0.5)) ** 2
    weights = np.linalg.solve(weighted @ terms.T, weighted)[[0, 2]]
    return np.asarray(np.hypot(*(weights @ changes[:, -length:].T)) / gain(turns))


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
        frame = math.ceil(LEAST_FRAME_S * rate_hz * turns) / turns
        self._hz, self._hop_s = turns * rate_hz, frame / 2 / rate_hz
        length = min(len(changes) - int(known.argmax()), math.ceil(MOST_FRAMES * frame))
        halves = int((length + 1e-9) / (frame / 2))
        self._phasors: Complexes = np.empty(max(halves - 1, 0), np.complex128)
        # Frames have sharp edges, which would let in noise and hum from far above the swing.
        swings.phasors(changes, hann(round(0.25 / turns)), turns, length, frame / 2, self._phasors)
        self._phasors /= frame * math.sin(math.pi * turns)
        if 0 in known[-length:].tobytes():
            # These are the sums of a wave that does not turn.
            shares = np.empty_like(self._phasors)
            swings.phasors(known.astype(np.float32), hann(1), 0, length, frame / 2, shares)
            self._phasors[shares.real < 0.9 * frame] = np.nan

    def is_over(self, least: float) -> bool:
        """Whether it has stayed below `least` for three frames, which a beat does not."""
        recent = self._phasors[: 2 * CYCLES + 1].tolist()
        smooth = (abs(sum(recent[at : at + 3], recent[at + 1])) / 4 for at in range(2 * CYCLES - 1))
        return len(recent) > 2 * CYCLES and all(size < least for size in smooth)

    def trend(self, ambient: float, most_s: float) -> EnvelopeTrend:
        """A stretch must be two of its frames long, so that a jump within it shows in full.

        Load noise moves a mode's phase as much as the log of its amplitude, each in a random walk.
        The scatter of their steps says how far that walk may have tilted the trend.
        """
        strays = ambient, ENVELOPE_AMBIENTS * ambient, ENVELOPE_SHARE
        hop_s, trends = self._hop_s, [UNKNOWN]
        phasors = self._phasors[: max(int(most_s / hop_s) - 1, 0)]
        for smoothing, lag in zip(SMOOTHINGS, LAGS, strict=True):
            least = max(2 * len(smoothing) + 2, round(LEAST_TREND_S / hop_s))
            is_too_smooth = len(smoothing) > 1 and self._hz * lag * hop_s > DECAY_CYCLES
            if is_too_smooth or len(phasors) < least + len(smoothing):
                break
            if history.exponential(phasors, smoothing, *strays, least, lag, best := np.empty(4)):
                growth, turns, variance, hops = best.tolist()
                # Frames are short, so they also hear a louder swing at another frequency.
                if same_swing(self._hz, hz := self._hz + turns / hop_s):
                    rates = growth / hop_s, math.sqrt(variance / KEPT_VARIANCE) / hop_s
                    trends.append(EnvelopeTrend(*rates, hops * hop_s, hz))
            if trends[-1].growth_per_s < -self._hz / DECAY_CYCLES:
                break  # it is well damped, and needs no finer reading
        return min(trends, key=lambda trend: trend.error_per_s)
