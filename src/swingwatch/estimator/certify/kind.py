"""Question 5: is a swing a natural mode, or forced?

A natural mode begins when a disturbance rings it, keeps one rate of decay, and tends to be a
standing wave. A forced swing levels off, and travels from its source.
"""

import math
from dataclasses import replace
from typing import Literal

import numpy as np
from msgspec import structs

from swingwatch.arrays import STEP_S
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.shape import amplitude_mhz, quadrature
from swingwatch.estimator.certify.tracks import READINGS, RESOLUTION_HZ, sharpest_decay
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.consensus.memory import SwingTrack
from swingwatch.estimator.tuning.certify import (
    CLEAN_ERRORS,
    CLEAR_ERRORS,
    COMPANION_SHARE,
    SHARP_ERROR_PCT,
    STANDING,
    STEADY_ERRORS,
    STEADY_PCT,
    TRAVELLING,
)

Kind = Literal["natural", "forced"] | None  # None where the evidence leaves it open


def classify(
    candidate: Candidate, track: SwingTrack, others: list[Candidate], struck: bool, hostile: int
) -> tuple[Candidate, SwingTrack]:
    """Gives a candidate its kind or an objection. `struck`: it follows a disturbance."""
    # From 0 for a mode's usual phases to 1 for a tone's.
    travel = (quadrature(candidate.peak, hostile) - STANDING) / (TRAVELLING - STANDING)
    driven = track.driven or _slackens(track)
    is_new = len(track.readings_pct) < 3
    rung = track.rung or (
        (struck or is_new) and _is_rung(candidate, others, struck, travel, hostile)
    )
    ran_away = track.ran_away or _runs_away(track)
    track = structs.replace(track, rung=rung and not driven, driven=driven, ran_away=ran_away)
    kind = _kind(track, travel)
    if kind == "forced" and struck and is_new and not driven:
        kind = None  # the other modes still blur its phases
    if kind == "forced":
        track = structs.replace(track, rung=False, driven=True)
    objection = _objection(candidate, kind, track)
    return replace(candidate, objection=objection, forced=kind == "forced"), track


def _is_rung(
    candidate: Candidate, others: list[Candidate], struck: bool, travel: float, hostile: int
) -> bool:
    """Whether a disturbance set it ringing. A tone that switches on is a disturbance too."""
    in_company = _has_company(candidate, others, hostile)
    if struck:
        is_building_up = candidate.peak.median_pct < -candidate.error_pct
        return (
            in_company
            or (travel < 1 and _decays(candidate))
            or (travel < 0.5 and not is_building_up)
        )
    # Where nobody saw one, as when a recording opens on a ringdown, it could be a fading tone.
    is_standing = travel < 0 and (in_company or _decays(candidate, 2 * CLEAR_ERRORS))
    return is_standing or _decays(candidate, CLEAN_ERRORS)


def _kind(track: SwingTrack, travel: float) -> Kind:
    pct, error_pct = track.readings_pct[-1]
    earlier = structs.replace(track, readings_pct=track.readings_pct[:-1])
    if error_pct > TOLERANCE_PCT and travel > 2 and not sharpest_decay(earlier):
        return None  # in its first seconds, a new tone and the modes beside it blur into a decay
    if abs(pct) > CLEAR_ERRORS * error_pct:
        # A tone that has just switched on beside a mode builds up, and may have rung others.
        rings = track.rung and (pct > 0 or travel < 1)
        return "natural" if rings or (_has_held(track) and not track.driven) else None
    if error_pct > SHARP_ERROR_PCT:
        # A reading this rough rules a tone out more easily if a sharper one already has.
        needed = 1 if sharpest_decay(track) else 1.5
        return "natural" if track.rung and pct > needed * error_pct else None
    if track.rung:
        # The more its phases travel, the further from zero it must be.
        readings_pct, errors_pct = np.array(track.readings_pct).T
        mean_pct = np.average(readings_pct, weights=errors_pct**-2)
        least_pct = max(1.25 * travel, STEADY_ERRORS) * errors_pct.min()
        # A tone that came with the disturbance may build up too gently for `_slackens` to be sure.
        is_levelling_off = np.median(readings_pct) < min(2 * pct, 0) - error_pct
        if travel < 1 and not is_levelling_off and min(abs(mean_pct), 2 * abs(pct)) > least_pct:
            return "natural"
        is_steady = math.hypot(mean_pct, STEADY_ERRORS * errors_pct.min()) < STEADY_PCT
        if travel < 1 and not (is_steady and len(readings_pct) > READINGS / 2):
            return None
    return "forced" if abs(pct) < error_pct and not track.ran_away else None


def _objection(candidate: Candidate, kind: Kind, track: SwingTrack) -> str | None:
    if track.driven and candidate.objection == "second_camp":
        return "near_forced_tone"  # some honest areas vote for the tone, and others for its mode
    if kind or candidate.objection:
        return candidate.objection
    if track.tone_mhz:
        return "near_forced_tone"
    rough = candidate.error_pct > SHARP_ERROR_PCT and candidate.peak.median_pct > 0
    return "too_uncertain" if rough and not track.driven else "forced_or_undamped"


def _decays(candidate: Candidate, errors: float = CLEAR_ERRORS) -> bool:
    return candidate.peak.median_pct > errors * candidate.error_pct


def _has_company(own: Candidate, others: list[Candidate], hostile: int) -> bool:
    """Whether a separate mode of like size is ringing down."""
    least_mhz = COMPANION_SHARE * amplitude_mhz(own.peak, hostile)
    return any(
        abs(other.peak.hz - own.peak.hz) > 1.5 * RESOLUTION_HZ
        and _decays(other)
        and amplitude_mhz(other.peak, hostile) > least_mhz
        for other in others
    )


def _has_held(track: SwingTrack) -> bool:
    """It has kept one rate, since a window that shares no sample with this one."""
    readings_pct = np.array(track.readings_pct)[:, 0]
    return len(readings_pct) == READINGS and np.ptp(readings_pct) < abs(readings_pct[-1]) / 2


def _slackens(track: SwingTrack) -> bool:
    """It was surely growing, and is now surely growing less, or not at all."""
    pct, error_pct = track.readings_pct[-1]
    return any(
        min(pct, 0) - then_pct > CLEAR_ERRORS * math.hypot(error_pct * (pct < 0), then_error_pct)
        for then_pct, then_error_pct in track.readings_pct[:-1]
    )


def _runs_away(track: SwingTrack) -> bool:
    """It has grown by half, and kept over half its rate of growth, as an unstable mode does.

    If it then levels off, it may be a limit cycle or a tone that was turned up slowly.
    """
    pct, error_pct = track.readings_pct[-1]
    growth = 1.0
    for then_pct, _ in reversed(track.readings_pct[:-1]):
        if not 2 * pct < then_pct < 0:
            break
        growth *= math.exp(-2 * math.pi * track.frequency_hz * then_pct / 100 * STEP_S)
    return growth > 1.5 and pct < -CLEAR_ERRORS * error_pct
