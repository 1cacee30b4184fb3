"""Areas take turns to fit a ringdown. In between, each confirms its last fit on the new samples.

A vote is repeated only if the fit behind it predicts every sample that has come since. An area
that is late with its work fits less, and then not at all, so that its swings are still reported.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from swingwatch.arrays import GOLDEN_RATIO, RATE_HZ, STEP_S, WINDOW_S
from swingwatch.estimator.area.conditioning import Conditioned
from swingwatch.estimator.area.estimates import worth_a_vote
from swingwatch.estimator.area.local import fit_conditioned
from swingwatch.estimator.area.prony import PronyProblem
from swingwatch.estimator.consensus.memory import MOST_REPEATS
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    PHASE_RAD,
    LocalFit,
    poles_of,
)
from swingwatch.swing import POORLY_DAMPED_PCT

TURNS = MOST_REPEATS + 1  # an area fits one window in this many
OLDEST_FIT_S = MOST_REPEATS * STEP_S
SPAN_GROWTH = 1 / 3  # a fit is worth renewing once it could be this much longer
FEWEST_AREAS = 16  # fewer cost little, and each one's vote counts for more
# How late an area may begin a fit: in its turn, and out of turn, when all the others may too.
LATEST_IN_TURN_S, LATEST_OUT_OF_TURN_S = 1.5, 1.0

BLOCK_HZ = 5  # the forecast is of block means, since no mode is over 2 Hz
LEARNT_S = 12
WORST_FORECAST = 2.0  # its error, over the error on the samples that the fit has seen


class Turns:
    """One area's. Give it each window in order."""

    def __init__(self, area: int, areas: int) -> None:
        # Not in the order of their numbers, by which they are often dealt out to machines.
        self._turn = int(area * GOLDEN_RATIO % 1 * TURNS)
        self._takes_turns = areas >= FEWEST_AREAS
        self._last, self._fitted_end = LocalFit("quiet"), 0

    def fit(
        self,
        end: int,
        conditioned: Conditioned,
        late_s: Callable[[], float] = lambda: 0.0,
        *,
        afresh: bool = False,
    ) -> LocalFit:
        """`late_s` tells how long ago this window's work was due. A revision fits `afresh`."""
        age_s = end - self._fitted_end
        if afresh or age_s <= 0:
            return fit_conditioned(conditioned)
        is_its_turn = (end // STEP_S + self._turn) % TURNS == 0
        has_time = late_s() < (LATEST_IN_TURN_S if is_its_turn else LATEST_OUT_OF_TURN_S)
        is_wanted = is_its_turn or not self._takes_turns or _is_poorly_damped(self._last)
        is_wanted |= age_s > SPAN_GROWTH * _span_s(self._last)
        may_repeat = age_s <= OLDEST_FIT_S and not (is_wanted and has_time)
        if may_repeat and predicts(self._last, age_s, conditioned):
            return repeated(self._last, age_s)
        fit = fit_conditioned(conditioned, has_time=has_time)
        self._last, self._fitted_end = fit, end
        return fit

    def age_s(self, end: int, fit: LocalFit | None) -> int | None:
        """Of the fit behind this window's votes, for `audit`. None if there was no time for one."""
        if fit and fit.state == "overloaded":
            return None
        return end - self._fitted_end if fit and fit.repeated else 0


def predicts(fit: LocalFit, age_s: int, conditioned: Conditioned) -> bool:
    """Whether the poles of a fit that is `age_s` old forecast the area's mean frequency since."""
    if not isinstance(fit.problem, PronyProblem) or fit.problem.ringdown.restarts_s:
        return False
    if fit.state != "ringdown":  # an early estimate has far too few samples to stand for later ones
        return False
    ringdown = fit.problem.ringdown
    count = (min(int(ringdown.spectrum.span_s), LEARNT_S) + age_s) * RATE_HZ
    if conditioned.holes[-count:].any():
        return False
    mean = conditioned.weights @ conditioned.deviations_hz[:, -count:]
    blocks = mean.reshape(-1, RATE_HZ // BLOCK_HZ).sum(1)
    changes = blocks[1:] - blocks[:-1]  # the frequency's slow wander would hide the swings
    times_s = np.arange(len(changes)) / BLOCK_HZ
    waves = np.exp(times_s[:, None] * np.append(ringdown.modes.poles, 0)).view(np.float64)
    seen = len(changes) - age_s * BLOCK_HZ
    gram = waves[:seen].T @ waves[:seen]
    gram.flat[:: len(gram) + 1] = gram.diagonal() * (1 + 1e-3) + 1e-9
    errors = changes - waves @ np.linalg.solve(gram, changes[:seen] @ waves[:seen])
    old, new = errors[:seen], errors[seen:]
    spare = seen - len(gram)
    usual = WORST_FORECAST**2 * (old @ old) / max(spare, 1)
    return spare > 0 and bool(new @ new / len(new) < usual)


def repeated(fit: LocalFit, age_s: int) -> LocalFit:
    """The same votes, for a window that ends `age_s` later.

    The samples that have left the window were the largest, so a vote may claim only the precision
    that the others give, and a mode that has died away gets none.
    """
    modes = fit.modes.copy()
    poles = poles_of(modes[:, HZ], modes[:, DAMPING_PCT])
    remaining = np.exp(poles.real * max(0, _span_s(fit) + age_s - WINDOW_S))
    modes[:, AMPLITUDE_MHZ] *= remaining
    modes[:, ERROR_PCT] /= remaining.clip(max=1)
    modes[:, PHASE_RAD] = (modes[:, PHASE_RAD] + poles.imag * age_s + np.pi) % (2 * np.pi) - np.pi
    return replace(fit, modes=modes[worth_a_vote(modes)], repeated=True)


def _span_s(fit: LocalFit) -> float:
    return fit.problem.ringdown.spectrum.span_s if isinstance(fit.problem, PronyProblem) else 0.0


def _is_poorly_damped(fit: LocalFit) -> bool:
    """Whether its largest mode is. Such a swing is told from a forced one by how it changes."""
    modes = fit.modes
    return (
        len(modes) > 0 and modes[modes[:, AMPLITUDE_MHZ].argmax(), DAMPING_PCT] < POORLY_DAMPED_PCT
    )
