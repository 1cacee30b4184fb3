"""Two priors that help to part neighbouring modes. Both have heavy tails: data can overrule them.

One disturbance starts every mode at once, and a swing's shape is nearly real. So, but for their
signs, the modes' first phases lie near a line in frequency, whose slope is the time since the
onset. That halves what a short span has to measure about each mode.

A grid's modes mostly decay at like rates. That only steadies a mode's neighbours: its own share of
the prior is taken out of what is reported, so a poorly damped mode is not drawn to healthy ones.
"""

import cmath
from bisect import bisect_left
from itertools import accumulate
from typing import NamedTuple, TypeVar

import numpy as np

from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.modes import Modes
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.native import ringdown as native

PIVOT_RAD_S = 3.0  # where the line's offset is taken: mid-band
TAILS = 3  # degrees of freedom of both priors' Student distributions
ONSET_DOUBTS = np.linspace(-3, 3, 25)

Omega = TypeVar("Omega", float, Floats)


def swings(pole: complex) -> bool:
    """Slower poles are the governors', and faster ones mostly local."""
    return tuning.SWING_RAD_S[0] < pole.imag < tuning.SWING_RAD_S[1]


def struck(poles: list[complex]) -> list[bool]:
    """A tone or a growing mode owes nothing to the disturbance."""
    slowest, least = tuning.SWING_RAD_S[0], tuning.LEAST_DECAY_PER_S
    return [pole.imag > slowest and pole.real < -least for pole in poles]


class PhaseLine(NamedTuple):
    """A mode's first phase is near turn + ago (ω - PIVOT), and the slight turn of its damping."""

    turn_rad: float
    ago_s: float
    seen_ago_s: float  # when the onset was seen, before the span

    def turn_at(self, omega: float) -> float:
        return self.turn_rad + self.ago_s * (omega - PIVOT_RAD_S)

    def phases(self, poles: list[complex]) -> Complexes:
        return np.array([cmath.rect(1 / abs(p), self.turn_at(p.imag)) * p * -1j for p in poles])

    def moved(self, turn_rad: float, ago_s: float) -> "PhaseLine":
        """By no more than a pole may step: a line has aliases close by."""
        most = tuning.STEP_RAD_S
        turn_rad, ago_s = min(max(turn_rad, -most), most), min(max(ago_s, -most), most)
        return PhaseLine(self.turn_rad + turn_rad, self.ago_s + ago_s, self.seen_ago_s)


def find_line(modes: Modes, start_variances: Floats, seen_ago_s: float) -> PhaseLine | None:
    """From a fit with free phases. A line has many aliases, so it is a search."""
    hit = struck(modes.poles.tolist())
    if sum(hit) < 2:
        return None
    starts = modes.starts * (1j / np.sign(modes.poles))[:, None]
    doubts = start_variances + tuning.PHASE_SPREAD_RAD**2 * squared(starts) + 1e-300
    doubled = (starts * starts / doubts).sum(1) * hit  # twice each phase, times its precision
    agos_s = seen_ago_s + ONSET_DOUBTS * tuning.ONSET_DOUBT_S
    sums = np.exp(-2j * agos_s[:, None] * (modes.poles.imag - PIVOT_RAD_S)) @ doubled
    best = (np.abs(sums) / 4 - ONSET_DOUBTS**2 / 2).argmax()
    return PhaseLine(cmath.phase(sums[best]) / 2, float(agos_s[best]), seen_ago_s)


def phase_precisions(modes: Modes, hit: list[bool], variance: float, span_s: float) -> list[float]:
    """Of each start's part across the line, [mode, channel]. Uneven damping mixes in some of each
    neighbour, a quarter turn away, and load noise had set the mode ringing already."""
    squares, spread = np.empty((2, *modes.starts.shape)), tuning.PHASE_SPREAD_RAD**2 / variance
    native.neighbours(modes.poles, modes.starts, bytes(hit), tuning.NEIGHBOURS_RAD_S, squares)
    columns = hit, modes.poles.tolist(), modes.noise_powers.tolist(), *squares.tolist()
    precisions = []
    for is_hit, pole, noise_power, own, near in zip(*columns, strict=True):
        memory = 1 / max(-span_s * pole.real, 1.0)  # as a share of the span
        ambient = 2 * noise_power * memory / (sum(own) + 1e-300)
        for channel, size in enumerate(own):
            precisions.append(is_hit / (spread * near[channel] + ambient * size + 1e-40))
    return precisions


def slacks(
    sizes: list[float],
    variances: list[float],
    precisions: list[float],
    ridge: list[float],
    noise: float,
) -> list[float]:
    """Student's weights, which let strays go. They set the square of each size across the line,
    over the prior's variance, against how far the data set it."""
    return [
        (TAILS - 1 + size * size * prior / noise) / (TAILS - own * variance) if prior else 1.0
        for size, variance, prior, own in zip(sizes, variances, precisions, ridge, strict=True)
    ]


def decay_trend(omega: Omega) -> Omega:
    """Friction and governors damp all modes alike, and windings and stabilisers the fast more."""
    return 1 + (omega / tuning.TREND_RAD_S) ** 2


def pull_decays_together(modes: Modes, variance: float) -> None:
    """Centres the prior on the weighted median of the swings' rates, about their trend."""
    columns, votes, rough = [], [], tuning.ROUGH_DECAY_PER_S**2
    for pole, own in zip(modes.poles.tolist(), modes.decay_variances.tolist(), strict=True):
        swing, trend, doubt = swings(pole), decay_trend(pole.imag), own * variance
        columns.append((-pole.real, swing, trend, doubt))
        votes.append((-pole.real / trend, swing / (doubt + rough)))
    votes.sort()
    counts = list(accumulate([weight for _, weight in votes]))
    rate = max(votes[bisect_left(counts, counts[-1] / 2)][0], tuning.LEAST_DECAY_PER_S)
    spread = TAILS * tuning.LIKENESS**2
    for mode, (decay, swing, trend, doubt) in enumerate(columns):
        usual = modes.usual_decays[mode] = rate * trend
        unlike = max((decay - usual) ** 2 - doubt, 0.0)
        modes.pulls[mode] = swing * (TAILS + 1) / (spread * usual * usual + unlike)


def own_poles(modes: Modes) -> tuple[Complexes, Floats]:
    """Each pole freed of its own pull, and the variance of its decay rate then."""
    variances = 1 / np.maximum(1 / modes.decay_variances - modes.pulls, tuning.STEP_RAD_S**-2)
    shifts = variances * modes.pulls * (modes.poles.real + modes.usual_decays)
    return modes.poles + shifts, variances
