"""Two priors that help to part neighbouring modes. Both have heavy tails: data can overrule them.

One disturbance starts every mode at once, and a swing's shape is nearly real. So, but for their
signs, the modes' first phases lie near a line in frequency, whose slope is the time since the
onset. That halves what a short span has to measure about each mode.

A grid's modes mostly decay at like rates. That only steadies a mode's neighbours: its own share of
the prior is taken out of what is reported, so a poorly damped mode is not drawn to healthy ones.
"""

import cmath
from typing import NamedTuple, TypeVar

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.modes import Modes
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.native import modes as native

PIVOT_RAD_S = 3.0  # where the line's offset is taken: mid-band
TAILS = 3.0  # degrees of freedom of both priors' Student distributions
ONSET_DOUBTS = np.linspace(-3, 3, 25)

Omega = TypeVar("Omega", float, Floats)


def struck(poles: Complexes) -> Flags:
    """Which modes start in line. A tone or a growing mode owes nothing to the disturbance, and a
    fast pole is mostly a blend of local modes, whose phase would tilt the line."""
    slowest, fastest = tuning.SWING_RAD_S
    least = -tuning.LEAST_DECAY_PER_S
    return np.array([slowest < p.imag < fastest and p.real < least for p in poles.tolist()], bool)


class PhaseLine(NamedTuple):
    """A mode's first phase is near turn + ago (ω - PIVOT), and the slight turn of its damping."""

    turn_rad: float
    ago_s: float
    seen_ago_s: float  # when the onset was seen, before the span
    spread_rad: float  # of the phases about it

    @property
    def offset_rad(self) -> float:
        return self.turn_rad - self.ago_s * PIVOT_RAD_S

    def phases(self, poles: Complexes) -> Complexes:
        native.phases(poles, self.offset_rad, self.ago_s, phases := np.empty(len(poles), complex))
        return phases

    def moved(self, turn_rad: float, ago_s: float) -> "PhaseLine":
        """By no more than a pole may step: a line has aliases close by."""
        most = tuning.STEP_RAD_S
        turn_rad, ago_s = min(max(turn_rad, -most), most), min(max(ago_s, -most), most)
        return PhaseLine(self.turn_rad + turn_rad, self.ago_s + ago_s, *self[2:])


def find_line(
    modes: Modes, start_variances: Floats, seen_ago_s: float, spread_rad: float
) -> PhaseLine | None:
    """From a fit with free phases. A line has many aliases, so it is a search."""
    hit = struck(modes.poles)
    if np.count_nonzero(hit) < 2:
        return None
    starts = modes.starts * (1j / np.sign(modes.poles))[:, None]
    doubts = start_variances + spread_rad**2 * squared(starts) + 1e-300
    doubled = (starts * starts / doubts).sum(1) * hit  # twice each phase, times its precision
    agos_s = seen_ago_s + ONSET_DOUBTS * tuning.ONSET_DOUBT_S
    sums = np.exp(-2j * agos_s[:, None] * (modes.poles.imag - PIVOT_RAD_S)) @ doubled
    best = (np.abs(sums) / 4 - ONSET_DOUBTS**2 / 2).argmax()
    return PhaseLine(cmath.phase(sums[best]) / 2, float(agos_s[best]), seen_ago_s, spread_rad)


def hold_phases(
    modes: Modes, hit: Flags, spread_rad: float, variance: float, span_s: float, terms: Floats
) -> None:
    """Sets the ridge of each start's part across the line. Uneven damping mixes in some of each
    neighbour, a quarter turn away, and load noise had set the mode ringing already."""
    own, mixing = (modes.noise_powers, modes.slack, hit), spread_rad**2 / variance
    native.phase_ridge(
        modes.poles, modes.starts, *own, tuning.NEIGHBOURS_RAD_S, mixing, span_s, terms
    )


def decay_trend(omega: Omega) -> Omega:
    """Friction and governors damp all modes alike, and windings and stabilisers the fast more."""
    return 1 + (omega / tuning.TREND_RAD_S) ** 2


def pull_decays_together(modes: Modes, variance: float) -> None:
    """Centres the prior on the weighted median of the swings' rates, about their trend."""
    rates = tuning.TREND_RAD_S, tuning.ROUGH_DECAY_PER_S, tuning.LEAST_DECAY_PER_S
    prior = *tuning.SWING_RAD_S, *rates, tuning.LIKENESS, TAILS
    native.pull_decays(
        modes.poles, modes.decay_variances, variance, *prior, modes.usual_decays, modes.pulls
    )


def own_poles(modes: Modes) -> tuple[Complexes, Floats]:
    """Each pole freed of its own pull, and the variance of its decay rate then."""
    variances = 1 / np.maximum(1 / modes.decay_variances - modes.pulls, tuning.STEP_RAD_S**-2)
    shifts = variances * modes.pulls * (modes.poles.real + modes.usual_decays)
    return modes.poles + shifts, variances
