"""When an area fits a ringdown: in every window, and just ahead of its close.

Such a draft votes only if it predicts the samples that have come since. Areas that are late with
their work fit only in turns, and then not at all, so that their swings are reported.

No area repeats an earlier window's votes. Release 0.5.0 did, and `replay` recomputes those too.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import GOLDEN_RATIO, RATE_HZ, STEP_S, WINDOW_S, Floats
from swingwatch.estimator.area.channels import STEP_HZ, filtered
from swingwatch.estimator.area.conditioning import Conditioned, condition
from swingwatch.estimator.area.estimates import worth_a_vote
from swingwatch.estimator.area.kernels import inverse_root
from swingwatch.estimator.area.local import SETTLED, SHORTEST, fit_conditioned, fit_window
from swingwatch.estimator.area.prony import PronyProblem
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    PHASE_RAD,
    LocalFit,
)

TURNS = 4  # a late area fits one window in this many
AHEAD_S = 0.4  # a draft leaves out the window's last samples, so it can be ready before the close
OLDEST_FIT_S = (TURNS - 1) * STEP_S + AHEAD_S  # that release 0.5.0 repeated
FEWEST_AREAS = 16  # fewer can all fit after the close, with little delay
MOST_SENSORS = 200  # with more, cutting the window out a second time costs far more than the fit
# How late an area may begin a fit: in its turn, and out of turn, when all the others may too.
LATEST_IN_TURN_S, LATEST_OUT_OF_TURN_S = 1.5, 1.0
PROMPT_S = 0.6  # a later area makes no draft, and leaves the time to those that have no fit at all

BLOCK_HZ = 5  # the forecast is of block means, since no mode is over 2 Hz
_BLOCK_CHANGE = np.repeat([-1.0, 1.0], RATE_HZ // BLOCK_HZ)
LEARNT_S = 12  # a fit to a shorter span seldom forecasts a whole window
RIDGE = 1e-5  # poles that lie close together are nearly dependent
WORST_FORECAST = 2.0  # its error, over the error on the samples that the fit has seen


class _Draft(NamedTuple):
    samples: bytes  # that it has fitted
    fit: LocalFit | None
    standing: "_Standing | None"


class Turns:
    """One area's. Give it each window in order."""

    def __init__(self, area: int, areas: int) -> None:
        # Not in the order of their numbers, by which they are often dealt out to machines.
        self._turn = int(area * GOLDEN_RATIO % 1 * TURNS)
        self._drafts = areas >= FEWEST_AREAS
        self._last, self._fitted_end, self._ahead_s = LocalFit("quiet"), 0, 0.0
        self._sensors = 0  # in the last window that it fitted
        self._draft: _Draft | None = None

    def wants_draft(self, end: int) -> bool:
        """Whether a ringdown is under way, and the area is not too large."""
        last, age_s = self._last, self._age_s(end)
        is_under_way = last.state == "disturbance_in_progress" or last.problem is not None
        is_under_way &= last.free_s + age_s - AHEAD_S >= SHORTEST / STEP_HZ
        is_recent = 0 < end - self._fitted_end <= TURNS * STEP_S
        return self._drafts and self._sensors <= MOST_SENSORS and is_under_way and is_recent

    def draft(self, samples: Floats) -> LocalFit | None:
        """Fits all but the last AHEAD_S of a window. Calling it early changes no result."""
        return self._drafted(samples).fit

    def _drafted(self, samples: Floats) -> _Draft:
        early = _without_last(samples, AHEAD_S).tobytes()
        if not (self._draft and self._draft.samples == early):
            fit = _fit_ahead(samples, AHEAD_S)
            self._draft = _Draft(early, fit, _standing(fit, AHEAD_S) if fit else None)
        return self._draft

    def fit(
        self,
        end: int,
        samples: Floats,
        conditioned: Conditioned,
        late_s: Callable[[], float] = lambda: 0.0,
    ) -> LocalFit:
        """`late_s` tells how long ago this window's work was due."""
        if end <= self._fitted_end:
            return fit_conditioned(conditioned)
        is_its_turn, so_late_s = self._is_its_turn(end), late_s()
        has_time = so_late_s < (LATEST_IN_TURN_S if is_its_turn else LATEST_OUT_OF_TURN_S)
        can_spare = so_late_s < PROMPT_S or self._draft is not None
        may_draft = can_spare and self.wants_draft(end)
        draft, self._draft = self._drafted(samples) if may_draft else None, None
        self._fitted_end, self._sensors = end, len(samples)
        if draft and draft.fit and draft.standing and draft.standing.forecast.holds(conditioned):
            self._last, self._ahead_s = draft.fit, AHEAD_S
            return draft.standing.votes
        self._last, self._ahead_s = fit_conditioned(conditioned, has_time=has_time), 0.0
        return self._last

    def _age_s(self, end: int) -> float:
        return end - self._fitted_end + self._ahead_s

    def _is_its_turn(self, end: int) -> bool:
        return (end // STEP_S + self._turn) % TURNS == 0


def age_of(fit: LocalFit | None) -> float | None:
    """What `replay` needs to be told. None if the area had no time to fit."""
    return 0.0 if fit is None else None if fit.state == "overloaded" else fit.age_s


def replay(
    samples_until: Callable[[int], Floats], end: int, age_s: float | None
) -> LocalFit | None:
    """An area's votes, from the samples of its windows and the age that it gave for its fit.

    None if its samples are too few, or do not bear out a fit of that age.
    """
    if (conditioned := condition(samples_until(end))) is None:
        return None
    if not age_s:
        return fit_conditioned(conditioned, has_time=age_s is not None)
    if not _is_young(age_s):
        return None
    windows, ahead_s = divmod(age_s, STEP_S)
    earlier = _fit_ahead(samples_until(end - int(windows) * STEP_S), ahead_s)
    return earlier and confirmed(earlier, age_s, conditioned)


def confirmed(fit: LocalFit, age_s: float, conditioned: Conditioned) -> LocalFit | None:
    """The votes of a fit that is `age_s` old, if they may stand for this window."""
    own = _standing(fit, age_s)
    return own.votes if own and own.forecast.holds(conditioned) else None


class _Standing(NamedTuple):
    """All of a fit's confirmation that needs no later sample."""

    forecast: "_Forecast"
    votes: LocalFit  # if that holds


def _standing(fit: LocalFit, age_s: float) -> _Standing | None:
    forecast = _forecast(fit, age_s) if _may_repeat(fit, age_s) else None
    return forecast and _Standing(forecast, repeated(fit, age_s))


def _may_repeat(fit: LocalFit, age_s: float) -> bool:
    """An early estimate has far too few samples to stand for a later window."""
    return bool(fit.problem) and _is_young(age_s) and (fit.state == "ringdown" or age_s < STEP_S)


def _is_young(age_s: float) -> bool:
    return 0 < age_s <= OLDEST_FIT_S


def _fit_ahead(samples: Floats, ahead_s: float) -> LocalFit | None:
    """Whether it is an early estimate goes by the span that the whole window will have."""
    fit = fit_window(_without_last(samples, ahead_s))
    is_settled = fit and round((_span_s(fit) + ahead_s) * STEP_HZ) >= SETTLED
    return fit.but(state="ringdown") if fit and is_settled else fit


def _without_last(samples: Floats, seconds: float) -> Floats:
    return samples[:, : samples.shape[1] - round(seconds * BLOCK_HZ) * RATE_HZ // BLOCK_HZ]


def predicts(fit: LocalFit, age_s: float, conditioned: Conditioned) -> bool:
    """Whether the poles of a fit that is `age_s` old forecast the area's mean frequency since."""
    forecast = _forecast(fit, age_s)
    return forecast is not None and forecast.holds(conditioned)


class _Forecast(NamedTuple):
    """Of the changes from block to block, as the frequency's slow wander would hide the swings."""

    seen_axes: Floats  # [wave, change], for those that the fit has seen
    axes: Floats  # and for them all

    def holds(self, conditioned: Conditioned) -> bool:
        (waves, seen), count = self.seen_axes.shape, self.axes.shape[1]
        samples = (count + 1) * RATE_HZ // BLOCK_HZ
        if np.count_nonzero(conditioned.holes[-samples:]):
            return False
        mean = conditioned.weights @ conditioned.deviations_hz[:, -samples:]
        changes = filtered(mean, _BLOCK_CHANGE, RATE_HZ // BLOCK_HZ)
        old, whole = _misfit(self.seen_axes, changes[:seen]), _misfit(self.axes, changes)
        # Chow's test. A draft's two new errors scatter far more than ten would, so count as ten.
        new = (whole - old) / max(count - seen, STEP_S * BLOCK_HZ)
        return bool(new < WORST_FORECAST**2 * old / (seen - waves))


def _forecast(fit: LocalFit, age_s: float) -> _Forecast | None:
    """None if it has seen too little."""
    assert isinstance(fit.problem, PronyProblem)
    ringdown = fit.problem.ringdown
    free_s = ringdown.spectrum.span_s - max(ringdown.restarts_s, default=0.0)
    seen, poles = min(int(free_s), LEARNT_S) * BLOCK_HZ - 1, [*ringdown.modes.poles.tolist(), 0]
    if free_s < SHORTEST / STEP_HZ or seen <= 2 * len(poles):
        return None
    times_s = np.arange(seen + round(age_s * BLOCK_HZ)) / BLOCK_HZ
    waves = np.exp(times_s[:, None] * poles).view(np.float64)
    return _Forecast(_axes(waves[:seen]), _axes(waves))


def _axes(waves: Floats) -> Floats:
    gram = waves.T @ waves
    return np.asarray(inverse_root(gram, RIDGE * gram.diagonal() + 1e-9) @ waves.T)


def _misfit(axes: Floats, changes: Floats) -> float:
    explained = axes.dot(changes)
    return float(changes.dot(changes) - explained.dot(explained))


def repeated(fit: LocalFit, age_s: float) -> LocalFit:
    """The same votes, for a window that ends `age_s` later.

    The samples that have left the window were the largest, so a vote may claim only the precision
    that the others give, and a mode that has died away gets none.
    """
    rows, gone_s = fit.modes.tolist(), max(0, _span_s(fit) + age_s - WINDOW_S)
    for row in rows:
        rad_s, ratio = math.tau * row[HZ], row[DAMPING_PCT] / 100
        remaining = math.exp(-rad_s * ratio / math.sqrt(1 - ratio**2) * gone_s)
        row[AMPLITUDE_MHZ] *= remaining
        row[ERROR_PCT] /= min(remaining, 1)
        row[PHASE_RAD] = math.remainder(row[PHASE_RAD] + rad_s * age_s, math.tau)
    modes = np.array(rows).reshape(fit.modes.shape)
    return fit.but(modes=modes[worth_a_vote(modes)], age_s=age_s)


def _span_s(fit: LocalFit) -> float:
    return fit.problem.ringdown.spectrum.span_s if isinstance(fit.problem, PronyProblem) else 0.0
