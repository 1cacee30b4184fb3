"""Two priors that help to part neighbouring modes. Both have heavy tails: data can overrule them.

One disturbance starts every mode at once, and a swing's shape is nearly real. So, but for their
signs, the modes' first phases lie near a line in frequency, whose slope is the time since the
onset. That halves what a short span has to measure about each mode.

A grid's modes mostly decay at like rates. That only steadies a mode's neighbours: its own share of
the prior is taken out of what is reported, so a poorly damped mode is not drawn to healthy ones.
"""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.modes import Modes
from swingwatch.estimator.tuning import fit as tuning

PIVOT_RAD_S = 3.0  # where the line's offset is taken: mid-band
TAILS = 3  # degrees of freedom of both priors' Student distributions
ONSET_DOUBTS = np.linspace(-3, 3, 25)


def swings(poles: Complexes) -> Flags:
    """Slower poles are the governors', and faster ones mostly local."""
    return (poles.imag > tuning.SWING_RAD_S[0]) & (poles.imag < tuning.SWING_RAD_S[1])


def struck(poles: Complexes) -> Flags:
    """A tone or a growing mode owes nothing to the disturbance."""
    return (poles.imag > tuning.SWING_RAD_S[0]) & (poles.real < -tuning.LEAST_DECAY_PER_S)


@dataclass(frozen=True)
class PhaseLine:
    """A mode's first phase is near turn + ago (ω - PIVOT), and the slight turn of its damping."""

    turn_rad: float
    ago_s: float
    seen_ago_s: float  # when the onset was seen, before the span

    def turns_rad(self, poles: Complexes) -> Floats:
        return np.asarray(self.ago_s * poles.imag + (self.turn_rad - self.ago_s * PIVOT_RAD_S))

    def phases(self, poles: Complexes) -> Complexes:
        return np.asarray(np.exp(1j * self.turns_rad(poles)) * np.sign(-1j * poles))

    def moved(self, turn_rad: float, ago_s: float) -> "PhaseLine":
        """By no more than a pole may step: a line has aliases close by."""
        most = tuning.STEP_RAD_S
        turn_rad, ago_s = (min(max(change, -most), most) for change in (turn_rad, ago_s))
        return PhaseLine(self.turn_rad + turn_rad, self.ago_s + ago_s, self.seen_ago_s)


def find_line(modes: Modes, start_variances: Floats, seen_ago_s: float) -> PhaseLine | None:
    """From a fit with free phases. A line has many aliases, so it is a search."""
    hit = struck(modes.poles)
    if np.count_nonzero(hit) < 2:
        return None
    starts = modes.starts * (1j / np.sign(modes.poles))[:, None]
    doubts = start_variances + tuning.PHASE_SPREAD_RAD**2 * squared(starts) + 1e-300
    doubled = (starts * starts / doubts).sum(1) * hit  # twice each phase, times its precision
    agos_s = seen_ago_s + ONSET_DOUBTS * tuning.ONSET_DOUBT_S
    sums = np.exp(-2j * agos_s[:, None] * (modes.poles.imag - PIVOT_RAD_S)) @ doubled
    best = (np.abs(sums) / 4 - ONSET_DOUBTS**2 / 2).argmax()
    return PhaseLine(float(np.angle(sums[best])) / 2, agos_s[best], seen_ago_s)


def phase_precisions(modes: Modes, hit: Flags, variance: float, span_s: float) -> Floats:
    """Of each start's part across the line, [mode, channel]. Uneven damping mixes in some of each
    neighbour, a quarter turn away, and load noise had set the mode ringing already."""
    poles, sizes = modes.poles, squared(modes.starts)
    near = hit / (1 + squared((poles[:, None] - poles) / tuning.NEIGHBOURS_RAD_S))
    mixed = tuning.PHASE_SPREAD_RAD**2 / variance * (near @ sizes)
    memories = 1 / np.maximum(-span_s * poles.real, 1)  # of each mode, as a share of the span
    ambient = 2 * modes.noise_powers * memories / (sizes.sum(1) + 1e-300)
    return np.asarray(hit[:, None] / (mixed + ambient[:, None] * sizes + 1e-40))


def let_strays_go(modes: Modes, hit: Flags, strays: Floats, freedoms: Floats) -> None:
    """Student's weights. `strays` are the squares across the line, over the prior's variance, and
    `freedoms` say how far the data set each."""
    slack = (TAILS - 1 + strays) / (TAILS - 1 + freedoms)
    modes.slack = np.where(hit[:, None], slack.reshape(modes.slack.shape), 1)


def decay_trend(omega: Floats) -> Floats:
    """Friction and governors damp all modes alike, and windings and stabilisers the fast more."""
    return 1 + (omega / tuning.TREND_RAD_S) ** 2


def pull_decays_together(modes: Modes, variance: float) -> None:
    """Centres the prior on the weighted median of the swings' rates, about their trend."""
    decays, swing, trend = -modes.poles.real, swings(modes.poles), decay_trend(modes.poles.imag)
    doubts, rates = modes.decay_variances * variance, decays / trend
    order = rates.argsort()
    votes = (swing / (doubts + tuning.ROUGH_DECAY_PER_S**2))[order].cumsum()
    median = rates[order[votes.searchsorted(votes[-1] / 2)]]
    usual = modes.usual_decays = max(median, tuning.LEAST_DECAY_PER_S) * trend
    unlike = np.maximum((decays - usual) ** 2 - doubts, 0)
    modes.pulls = swing * (TAILS + 1) / (TAILS * tuning.LIKENESS**2 * usual**2 + unlike)


def own_poles(modes: Modes) -> tuple[Complexes, Floats]:
    """Each pole freed of its own pull, and the variance of its decay rate then."""
    variances = 1 / np.maximum(1 / modes.decay_variances - modes.pulls, tuning.STEP_RAD_S**-2)
    shifts = variances * modes.pulls * (modes.poles.real + modes.usual_decays)
    return modes.poles + shifts, variances
