"""Question 5: is a swing a natural mode, or forced?

A natural mode keeps one rate of decay, begins when a disturbance rings it along with others, and
tends to be a standing wave. A forced swing levels off, often has harmonics, and travels from its
source. One window shows little of that, so each swing is followed as a track.
"""

import math
from dataclasses import replace

import numpy as np
from msgspec import structs

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.shape import amplitude_mhz, quadrature
from swingwatch.estimator.consensus.memory import Track
from swingwatch.estimator.tuning.certify import (
    CLEAR_ERRORS,
    COMPANION_SHARE,
    FADED_SHARE,
    SAME_SWING_HZ,
    SHARP_ERROR_PCT,
    STANDING,
    STEADY_PCT,
    TRAVELLING,
)
from swingwatch.record import Notice

READINGS = WINDOW_S // STEP_S + 1  # so the oldest and the newest share no sample
FIRST_SPAN_S = 8  # of the first fit after a disturbance
MAX_TRACKS = 16
HARMONICS = (2, 3, 1 / 2, 1 / 3)


def interrupted(tracks: list[Track]) -> list[Track]:
    """A disturbance has come. What was driven until then is presumed to go on beneath it."""
    return [
        structs.replace(t, readings_pct=(), tone_mhz=t.tone_mhz or t.amplitude_mhz * t.driven)
        for t in tracks
        if t.driven or t.rung
    ]


def with_sustained(tracks: list[Track], notices: list[Notice]) -> list[Track]:
    """A tone too faint to fit is still heard with no model, and can still blur a ringdown."""
    for notice in notices:
        if notice.confirmed_mhz and notice.kind == "sustained":
            track = _nearest(tracks, notice.frequency_hz)
            decays = any(pct > CLEAR_ERRORS * error for pct, error in track.readings_pct[-1:])
            if not (track.rung or track.tone_mhz or decays):
                heard = structs.replace(
                    track, driven=True, amplitude_mhz=notice.confirmed_mhz, windows_unseen=0
                )
                tracks = [heard, *(other for other in tracks if other is not track)]
    return tracks[:MAX_TRACKS]


def classify(
    candidates: list[Candidate], earlier: list[Track], hostile: int
) -> tuple[list[Candidate], list[Track]]:
    """Gives each candidate its kind or an objection, and carries the tracks on."""
    judged, tracks = [], []
    for candidate in candidates:
        if candidate.objection != "too_few_witnesses":
            track = _extended(_nearest(earlier, candidate.peak.hz), candidate, candidates, hostile)
            kind = _kind(track, candidate, candidates, hostile)
            tracks.append(structs.replace(track, driven=_is_driven(track, kind)))
            candidate = _with_kind(candidate, kind, track)
        judged.append(candidate)
    unseen = [
        structs.replace(track, windows_unseen=track.windows_unseen + 1)
        for track in earlier
        if track.windows_unseen < READINGS // 2
        and all(abs(track.frequency_hz - t.frequency_hz) > SAME_SWING_HZ for t in tracks)
    ]
    return judged, (tracks + unseen)[:MAX_TRACKS]


def _nearest(tracks: list[Track], hz: float) -> Track:
    near = [track for track in tracks if abs(track.frequency_hz - hz) <= SAME_SWING_HZ]
    return min(near, key=lambda track: abs(track.frequency_hz - hz), default=Track(hz))


def _extended(track: Track, candidate: Candidate, others: list[Candidate], hostile: int) -> Track:
    peak = candidate.peak
    start_mhz = amplitude_mhz(peak, hostile)
    span_s = min(FIRST_SPAN_S + STEP_S * len(track.readings_pct), WINDOW_S)
    end_mhz = start_mhz * math.exp(-2 * math.pi * peak.hz * peak.median_pct / 100 * span_s)
    if candidate.objection is None and end_mhz < FADED_SHARE * track.tone_mhz:
        track = Track(peak.hz, track.readings_pct)
    in_company = span_s < WINDOW_S and any(
        abs(other.peak.hz - peak.hz) > SAME_SWING_HZ
        and other.peak.median_pct > CLEAR_ERRORS * other.error_pct
        and amplitude_mhz(other.peak, hostile) > COMPANION_SHARE * start_mhz
        for other in others
    )
    reading = round(peak.median_pct, 3), round(candidate.error_pct, 3)
    return structs.replace(
        track,
        frequency_hz=peak.hz,
        readings_pct=(*track.readings_pct, reading)[-READINGS:],
        amplitude_mhz=end_mhz,
        rung=not track.driven and (track.rung or in_company),
        windows_unseen=0,
    )


def _kind(track: Track, candidate: Candidate, others: list[Candidate], hostile: int) -> str | None:
    """None where the evidence leaves it open."""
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
    travel = (quadrature(candidate.peak, hostile) - STANDING) / (TRAVELLING - STANDING)
    if track.rung and travel < 1 and not (harmonic or steady or _slackens(track)):
        return "natural" if abs(pct) > CLEAR_ERRORS * max(travel, 0.1) * error_pct else None
    return "forced" if abs(pct) < error_pct else None


def _slackens(track: Track) -> bool:
    """It was surely growing, and is now surely growing less."""
    pct, error_pct = track.readings_pct[-1]
    return any(
        min(pct, 0) - then_pct > CLEAR_ERRORS * math.hypot(error_pct, then_error_pct)
        or (-then_pct > CLEAR_ERRORS * then_error_pct and pct > 0)
        for then_pct, then_error_pct in track.readings_pct[:-1]
    )


def _is_driven(track: Track, kind: str | None) -> bool:
    return kind == "forced" or (kind is None and (track.driven or _slackens(track)))


def _is_harmonic(other: Candidate, candidate: Candidate) -> bool:
    """At a whole multiple or fraction of its frequency, to within their errors, and as steady."""
    error_pct = math.hypot(other.error_pct, candidate.error_pct)
    off_pct = min(100 * abs(other.peak.hz / candidate.peak.hz / k - 1) for k in HARMONICS)
    return max(off_pct, abs(other.peak.median_pct)) < min(error_pct, SHARP_ERROR_PCT)


def _with_kind(candidate: Candidate, kind: str | None, track: Track) -> Candidate:
    if kind:
        return replace(candidate, forced=kind == "forced")
    if track.tone_mhz and candidate.objection in (None, "second_camp"):
        # Some honest areas vote for the tone and others for its mode, which is no plot.
        return replace(candidate, objection="near_forced_tone")
    rough = candidate.error_pct > SHARP_ERROR_PCT and candidate.peak.median_pct > 0
    doubt = "too_uncertain" if rough and not track.driven else "forced_or_undamped"
    return replace(candidate, objection=candidate.objection or doubt)
