"""An area's own estimate for one window: which modes, and does the model hold?

docs/local-fit.md gives the method.
"""

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area import check
from swingwatch.estimator.area.channels import STEP_HZ
from swingwatch.estimator.area.conditioning import Conditioned, condition
from swingwatch.estimator.area.estimates import worth_a_vote
from swingwatch.estimator.area.jumps import last_jump_end
from swingwatch.estimator.area.onsets import last_onset
from swingwatch.estimator.area.prony import PronyProblem
from swingwatch.estimator.area.refine import settle
from swingwatch.estimator.area.span import GLANCE, Signals, SpanFit
from swingwatch.estimator.model import ERROR_PCT, HZ, MAX_LOCAL_MODES, MODEL_HOLDS, LocalFit
from swingwatch.estimator.tuning import fit as tuning

SHORTEST = 8 * STEP_HZ  # known steps that a damping needs
BLIND = 2 * STEP_HZ  # steps at the lead's start, in which an onset has nothing to stand out from


def fit_window(samples: Floats) -> LocalFit | None:
    """`samples` is [sensor, sample] in Hz, the window with its lead. None: too little data."""
    conditioned = condition(samples)
    return None if conditioned is None else fit_conditioned(conditioned)


def fit_conditioned(conditioned: Conditioned, *, has_time: bool = True) -> LocalFit:
    """Without time, it stops after the search for an onset, which is cheap."""
    try:
        # Where a fit runs away its figures overflow, and no such estimate is worth a vote.
        with np.errstate(all="ignore"):
            return _fit(Signals(conditioned), has_time)
    except np.linalg.LinAlgError:
        return LocalFit("too_uncertain")


def _fit(signals: Signals, has_time: bool) -> LocalFit:
    if not signals.stirs(slice(max(signals.window_start - GLANCE // 3, 0), None)):
        return LocalFit("quiet")
    onsets = (find(signals.steps, signals.spoilt) for find in (last_onset, last_jump_end))
    first_onset = max((onset for onset in onsets if onset is not None), default=None)
    span = _span_after(signals, first_onset)
    if span is None:
        return LocalFit("disturbance_in_progress")
    if not has_time:
        return LocalFit("overloaded")
    fitted = signals.fit(span, first_onset)
    if fitted is None:
        return LocalFit("quiet")
    fitted, onset = _past_hidden_disturbance(signals, fitted, first_onset)
    estimates, ringing = fitted.estimates()
    voting = worth_a_vote(estimates)
    if onset is None and not (voting & ringing).any():
        return LocalFit("quiet")
    if not voting.any():
        return LocalFit("too_uncertain")
    estimates[:, MODEL_HOLDS] = 1 / (1 + _misfits(signals, fitted, estimates, first_onset))
    votes = estimates[voting]
    votes = votes[votes[:, ERROR_PCT].argsort()[:MAX_LOCAL_MODES]]
    return LocalFit(
        "ringdown", votes[votes[:, HZ].argsort()], problem=PronyProblem(fitted.ringdown)
    )


def _span_after(signals: Signals, onset: int | None) -> slice | None:
    calm = 0 if onset is None else onset + tuning.AFTER_ONSET
    return signals.known(max(calm, signals.window_start), signals.end, SHORTEST)


def _past_hidden_disturbance(
    signals: Signals, whole: SpanFit, onset: int | None
) -> tuple[SpanFit, int | None]:
    """A fit that holds, and its onset: the part after a hidden disturbance if that is much
    quieter, or else the whole span with every mode free to start afresh there."""
    ringdown = whole.ringdown
    suspect = check.any_disturbance(ringdown)
    if suspect.surprise > tuning.SUSPECTED:
        hidden = whole.span.start + round(suspect.at_s * STEP_HZ)
        span = _span_after(signals, hidden)
        later = span and signals.fit(span, hidden)
        if later and later.ringdown.noise_density() * tuning.QUIETER < ringdown.noise_density():
            return later, hidden
    if not (suspect.surprise > tuning.SUSPECTED and suspect.at_s > tuning.SOONEST_RESTART_S):
        suspect = check.same_disturbance(ringdown)
    if suspect.surprise > tuning.SUSPECTED_AGAIN and suspect.at_s > tuning.SOONEST_RESTART_S:
        ringdown.restart_at(suspect.at_s)
        ringdown.step()
        settle(ringdown, 2)
    return whole, onset


def _misfits(signals: Signals, fitted: SpanFit, estimates: Floats, onset: int | None) -> Floats:
    """For each mode, the worse of how it drifts and how it disagrees with what came before."""
    ringdown = fitted.ringdown
    misfits = check.drift_misfits(ringdown, tuning.NEEDED_DRIFT)
    first = int(signals.spoilt.argmin())  # a recording, or a restart, may begin within the lead
    if onset is None and (
        span := signals.known(min(first + BLIND, fitted.span.start), signals.end, SHORTEST)
    ):
        with_lead = signals.spectrum(span, fitted.blends)
        guesses = signals.guesses(span, fitted.blends, struck=True)
        misfits = np.maximum(misfits, check.lead_misfits(ringdown, with_lead, guesses))
    if onset is not None and (before := _fit_before(signals, onset)):
        earlier = before.estimates()[0], before.ringdown.spectrum.span_s
        misfits = np.maximum(
            misfits, check.tone_misfits(estimates, ringdown.spectrum.span_s, *earlier)
        )
    return np.asarray(np.fmin(misfits, 1e3).clip(0))


def _fit_before(signals: Signals, onset: int) -> SpanFit | None:
    """It ends a second early, as a far disturbance is seen late."""
    span = signals.known(0, max(onset - STEP_HZ, 0), GLANCE)
    return signals.fit(span, None) if span and signals.stirs(span) else None
