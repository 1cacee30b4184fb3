"""Follows each swing from window to window, since one window shows little of what kind it is."""

import math

from msgspec import structs

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.shape import amplitude_mhz
from swingwatch.estimator.consensus.memory import SwingHistory, SwingTrack
from swingwatch.estimator.tuning.certify import (
    CLEAR_ERRORS,
    FADED_SHARE,
    SAME_TRACK_HZ,
    SHARP_ERROR_PCT,
)
from swingwatch.record import Notice

READINGS = WINDOW_S // STEP_S + 1  # so the oldest and the newest share no sample
FIRST_SPAN_S = 8  # of the first fit after a disturbance
MAX_TRACKS = 16


def interrupted(history: SwingHistory) -> SwingHistory:
    """A disturbance has come. What was not dying away is presumed to go on beneath it."""
    kept = []
    for track in history.tracks:
        undamped = any(pct < SHARP_ERROR_PCT for pct, _ in track.readings_pct[-1:])
        if track.driven or (undamped and not track.rung):
            tone_mhz = track.tone_mhz or track.amplitude_mhz
            kept.append(SwingTrack(track.frequency_hz, driven=True, tone_mhz=tone_mhz))
        elif track.rung:
            kept.append(SwingTrack(track.frequency_hz, rung=True))
    return SwingHistory(kept, FIRST_SPAN_S)


def extended(
    history: SwingHistory, candidate: Candidate, hostile: int, is_sound: bool
) -> SwingTrack:
    """The candidate's track, with this window's reading."""
    peak, track = candidate.peak, _nearest(history.tracks, candidate.peak.hz)
    decay_per_s = 2 * math.pi * peak.hz * peak.median_pct / 100
    end_mhz = amplitude_mhz(peak, hostile) * math.exp(-decay_per_s * history.span_s)
    if is_sound and end_mhz < FADED_SHARE * track.tone_mhz:  # so the tone has stopped
        track = SwingTrack(peak.hz, track.readings_pct)
    reading = round(peak.median_pct, 3), round(candidate.error_pct, 3)
    return structs.replace(
        track,
        frequency_hz=peak.hz,
        readings_pct=(*track.readings_pct, reading)[-READINGS:],
        amplitude_mhz=end_mhz,
        windows_unseen=0,
    )


def carried_on(
    history: SwingHistory, seen: list[SwingTrack], notices: list[Notice]
) -> SwingHistory:
    """A track outlives its swing by half a window."""
    tracks = seen + [
        structs.replace(track, windows_unseen=track.windows_unseen + 1)
        for track in history.tracks
        if track.windows_unseen < READINGS // 2
        and all(abs(track.frequency_hz - t.frequency_hz) > SAME_TRACK_HZ for t in seen)
    ]
    for notice in notices:  # a tone too faint to fit can still blur a ringdown
        if notice.confirmed_mhz and notice.kind == "sustained":
            track = _nearest(tracks, notice.frequency_hz)
            decays = any(pct > CLEAR_ERRORS * error for pct, error in track.readings_pct[-1:])
            if not (track.rung or track.tone_mhz or decays):
                heard = structs.replace(
                    track, driven=True, amplitude_mhz=notice.confirmed_mhz, windows_unseen=0
                )
                tracks = [heard, *(other for other in tracks if other is not track)]
    return SwingHistory(tracks[:MAX_TRACKS], min(history.span_s + STEP_S, WINDOW_S))


def _nearest(tracks: list[SwingTrack], hz: float) -> SwingTrack:
    near = [track for track in tracks if abs(track.frequency_hz - hz) <= SAME_TRACK_HZ]
    return min(near, key=lambda track: abs(track.frequency_hz - hz), default=SwingTrack(hz))
