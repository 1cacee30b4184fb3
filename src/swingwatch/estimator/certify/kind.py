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
from swingwatch.estimator.consensus.memory import SwingHistory, SwingTrack
from swingwatch.estimator.tuning.certify import (
    CLEAR_ERRORS,
    COMPANION_SHARE,
    MOST_FAILED,
    MOST_FAILED_IN_RINGDOWN,
    SAME_TRACK_HZ,
    SHARP_ERROR_PCT,
    STANDING,
    STEADY_PCT,
    TRAVELLING,
)

Kind = Literal["natural", "forced"] | None  # None where the evidence leaves it open
HARMONICS = (2, 3, 1 / 2, 1 / 3)


def classify(
    candidate: Candidate, others: list[Candidate], history: SwingHistory, hostile: int
) -> tuple[Candidate, SwingTrack]:
    """Gives a candidate its kind or an objection, and returns its track too."""
    pct, failed = candidate.peak.median_pct, failed_share(candidate.peak, hostile)
    track = extended(history, candidate, hostile, not candidate.objection and failed <= MOST_FAILED)
    company = _company(candidate, others, hostile)
    in_company, is_new = company > 1, len(track.readings_pct) == 1
    # Where nobody saw the disturbance, as at the start of a recording, the others must show it.
    if not track.driven and (in_company if history.span_s < WINDOW_S else is_new and company > 2):
        track = structs.replace(track, rung=True)
    kind = _kind(track, candidate, others, hostile)
    if track.rung and history.span_s < WINDOW_S and _roughly_decays(candidate):
        kind = "natural"
    # A tone that swells and fades fails the check in few areas, but seldom looks like a ringdown.
    rings = track.rung or (pct > (0 if in_company else POORLY_DAMPED_PCT) and not track.driven)
    # Areas fail whatever lies where a tone was before the disturbance, the tone itself included.
    same_tone = kind == "forced" and track.tone_mhz
    if failed > (MOST_FAILED_IN_RINGDOWN if rings else MOST_FAILED) and not same_tone:
        candidate = replace(candidate, objection="model_fails", has_damping=False)
    objection = _objection(candidate, kind, track)
    driven = kind == "forced" or (kind is None and (track.driven or _slackens(track)))
    return (
        replace(candidate, objection=objection, forced=kind == "forced"),
        structs.replace(track, driven=driven, rung=track.rung and not driven),
    )


def _kind(track: SwingTrack, candidate: Candidate, others: list[Candidate], hostile: int) -> Kind:
    pct, error_pct = track.readings_pct[-1]
    readings_pct = np.array(track.readings_pct)[:, 0]
    long_seen = len(readings_pct) == READINGS
    if abs(pct) > CLEAR_ERRORS * error_pct:
        if track.driven or _slackens(track):
            return None
        if pct > 0:
            quickens = any(then + error < pct / 2 for then, error in track.readings_pct)
            # A tone that swells and fades slowly reads, for a while, as a rough, slow decay.
            sure = pct > min(POORLY_DAMPED_PCT / 2, 2 * CLEAR_ERRORS * error_pct)
            return "natural" if track.rung or (sure and not quickens) else None
        held = long_seen and np.ptp(readings_pct) < -pct / 2
        return "natural" if track.rung or held else None
    if error_pct > SHARP_ERROR_PCT:
        return None
    mean_pct = abs(readings_pct.mean()) if long_seen else math.inf
    harmonic = any(_is_harmonic(other, candidate) for other in others)
    if track.rung and not (harmonic or mean_pct < STEADY_PCT / 2 or _slackens(track)):
        # The more its phases travel, the further from zero it must be.
        travel = (quadrature(candidate.peak, hostile) - STANDING) / (TRAVELLING - STANDING)
        if travel < 1 or long_seen:  # by then, noise may scatter a mode's phases
            clear = abs(pct) > CLEAR_ERRORS * max(travel, 0.1) * error_pct
            return "natural" if clear and mean_pct > STEADY_PCT else None
    return "forced" if abs(pct) < error_pct else None


def _roughly_decays(candidate: Candidate) -> bool:
    """Just after a disturbance even a loud mode is rough, so its range is enough to go by."""
    below_pct, _ = candidate.range_margins_pct or candidate.margins_pct
    return candidate.error_pct > SHARP_ERROR_PCT and candidate.peak.median_pct > below_pct


def _objection(candidate: Candidate, kind: Kind, track: SwingTrack) -> str | None:
    if track.driven and candidate.objection == "second_camp":
        return "near_forced_tone"  # some honest areas vote for the tone, and others for its mode
    if kind or candidate.objection:
        return candidate.objection
    if track.tone_mhz:
        return "near_forced_tone"
    rough = candidate.error_pct > SHARP_ERROR_PCT and candidate.peak.median_pct > 0
    return "too_uncertain" if rough and not track.driven else "forced_or_undamped"


def _company(own: Candidate, others: list[Candidate], hostile: int) -> float:
    """How clearly another mode of like size is ringing down: over 1 if it clearly is."""
    least_mhz = COMPANION_SHARE * amplitude_mhz(own.peak, hostile)
    return max(
        (
            other.peak.median_pct / (CLEAR_ERRORS * other.error_pct + 1e-9)
            for other in others
            if abs(other.peak.hz - own.peak.hz) > SAME_TRACK_HZ
            and amplitude_mhz(other.peak, hostile) > least_mhz
        ),
        default=0,
    )


def _slackens(track: SwingTrack) -> bool:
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
