"""Question 5: is a swing a natural mode, or forced?

A natural mode keeps one rate of decay, begins when a disturbance rings it along with others, and
tends to be a standing wave. A forced swing levels off, often has harmonics, and travels from its
source.
"""

import math
from dataclasses import replace
from typing import Literal

import numpy as np
from msgspec import structs

from swingwatch.arrays import WINDOW_S
from swingwatch.estimator.certify.candidate import POORLY_DAMPED_PCT, Candidate
from swingwatch.estimator.certify.errors import failed_share
from swingwatch.estimator.certify.shape import amplitude_mhz, quadrature
from swingwatch.estimator.certify.tracks import READINGS, extended
from swingwatch.estimator.consensus.memory import History, Track
from swingwatch.estimator.tuning.certify import (
    CLEAR_ERRORS,
    COMPANION_SHARE,
    MOST_FAILED,
    MOST_FAILED_IN_RINGDOWN,
    SAME_SWING_HZ,
    SHARP_ERROR_PCT,
    STANDING,
    STEADY_PCT,
    TRAVELLING,
)

Kind = Literal["natural", "forced"] | None  # None where the evidence leaves it open
HARMONICS = (2, 3, 1 / 2, 1 / 3)


def classify(
    candidate: Candidate, others: list[Candidate], history: History, hostile: int
) -> tuple[Candidate, Track]:
    """Gives a candidate its kind or an objection, and returns its track too."""
    pct, failed = candidate.peak.median_pct, failed_share(candidate.peak, hostile)
    track = extended(history, candidate, hostile, not candidate.objection and failed <= MOST_FAILED)
    in_company = _has_company(candidate, others, hostile)
    if in_company and history.span_s < WINDOW_S and not track.driven:
        track = structs.replace(track, rung=True)
    kind = _kind(track, candidate, others, hostile)
    # A tone that swells and fades fails the check in few areas, but seldom looks like a ringdown.
    rings_down = pct > (0 if track.rung or in_company else POORLY_DAMPED_PCT) and not track.driven
    # Areas fail whatever lies where a tone was before the disturbance, the tone itself included.
    same_tone = kind == "forced" and track.tone_mhz
    if failed > (MOST_FAILED_IN_RINGDOWN if rings_down else MOST_FAILED) and not same_tone:
        candidate = replace(candidate, objection="model_fails", has_damping=False)
    objection = _objection(candidate, kind, track)
    driven = kind == "forced" or (kind is None and (track.driven or _slackens(track)))
    return (
        replace(candidate, objection=objection, forced=kind == "forced"),
        structs.replace(track, driven=driven, rung=track.rung and not driven),
    )


def _kind(track: Track, candidate: Candidate, others: list[Candidate], hostile: int) -> Kind:
    pct, error_pct = track.readings_pct[-1]
    readings_pct = np.array(track.readings_pct)[:, 0]
    long_seen = len(readings_pct) == READINGS
    if abs(pct) > CLEAR_ERRORS * error_pct:
        held = long_seen and np.ptp(readings_pct) < abs(pct) / CLEAR_ERRORS
        free = not track.driven and not _slackens(track) and (pct > 0 or track.rung)
        return "natural" if free or held else None
    if error_pct > SHARP_ERROR_PCT:
        return None
    harmonic = any(_is_harmonic(other, candidate) for other in others)
    steady = long_seen and abs(readings_pct.mean()) < STEADY_PCT
    if track.rung and not (harmonic or steady or _slackens(track)):
        # The more its phases travel, the further from zero it must be.
        travel = (quadrature(candidate.peak, hostile) - STANDING) / (TRAVELLING - STANDING)
        if travel < 1:
            return "natural" if abs(pct) > CLEAR_ERRORS * max(travel, 0.1) * error_pct else None
    return "forced" if abs(pct) < error_pct else None


def _objection(candidate: Candidate, kind: Kind, track: Track) -> str | None:
    if track.driven and candidate.objection == "second_camp":
        return "near_forced_tone"  # some honest areas vote for the tone, and others for its mode
    if kind or candidate.objection:
        return candidate.objection
    if track.tone_mhz:
        return "near_forced_tone"
    rough = candidate.error_pct > SHARP_ERROR_PCT and candidate.peak.median_pct > 0
    return "too_uncertain" if rough and not track.driven else "forced_or_undamped"


def _has_company(own: Candidate, others: list[Candidate], hostile: int) -> bool:
    """Another mode of like size is ringing down."""
    least_mhz = COMPANION_SHARE * amplitude_mhz(own.peak, hostile)
    return any(
        abs(other.peak.hz - own.peak.hz) > SAME_SWING_HZ
        and other.peak.median_pct > CLEAR_ERRORS * other.error_pct
        and amplitude_mhz(other.peak, hostile) > least_mhz
        for other in others
    )


def _slackens(track: Track) -> bool:
    """It was surely growing, and is now surely growing less, or not at all."""
    pct, error_pct = track.readings_pct[-1]
    return any(
        min(pct, 0) - then_pct > CLEAR_ERRORS * math.hypot(error_pct * (pct < 0), then_error_pct)
        for then_pct, then_error_pct in track.readings_pct[:-1]
    )


def _is_harmonic(other: Candidate, candidate: Candidate) -> bool:
    """At a whole multiple or fraction of its frequency, to within their errors, and as steady."""
    error_pct = math.hypot(other.error_pct, candidate.error_pct)
    off_pct = min(100 * abs(other.peak.hz / candidate.peak.hz / k - 1) for k in HARMONICS)
    return max(off_pct, abs(other.peak.median_pct)) < min(error_pct, SHARP_ERROR_PCT)
