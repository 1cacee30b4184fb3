"""Follows each swing from window to window, since one window shows little of what it is.

Only candidates with a quorum are read into a track. Each reading is then a median that lies among
honest votes, so liars can neither start a track nor bend one. A track only ever decides what is
withheld, and never moves a figure.
"""

import math
from itertools import pairwise

from msgspec import structs

from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.shape import amplitude_mhz
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.consensus.memory import SwingHistory, SwingTrack
from swingwatch.estimator.tuning.certify import (
    CLEAR_ERRORS,
    FADED_SHARE,
    FADING_ERRORS,
    MAX_ERROR_PCT,
)
from swingwatch.swing import same_swing

READINGS = WINDOW_S // STEP_S + 1  # so the oldest and the newest share no sample
FIRST_SPAN_S = 6  # of the first fit after a disturbance
RESOLUTION_HZ = 1 / WINDOW_S
MAX_TRACKS = 16


def interrupted(history: SwingHistory) -> SwingHistory:
    """A disturbance has come. What was not dying away is presumed to go on beneath it."""
    kept = []
    for track in history.tracks:
        undamped = any(pct < error < MAX_ERROR_PCT / 2 for pct, error in track.readings_pct[-1:])
        if track.driven or (undamped and not track.rung):
            tone_mhz = track.tone_mhz or track.amplitude_mhz
            kept.append(
                SwingTrack(
                    track.frequency_hz, driven=True, tone_mhz=tone_mhz, ran_away=track.ran_away
                )
            )
        elif track.rung and (undamped or not track.readings_pct):
            kept.append(SwingTrack(track.frequency_hz, rung=True))
    return SwingHistory(kept, FIRST_SPAN_S)


def track_of(history: SwingHistory, hz: float, rivals_hz: list[float]) -> SwingTrack:
    """A track goes on with the candidate nearest to it. Others of that swing share its kind."""
    near = [track for track in history.tracks if abs(track.frequency_hz - hz) < RESOLUTION_HZ]
    track = min(near, key=lambda track: abs(track.frequency_hz - hz), default=SwingTrack(hz))
    if all(abs(track.frequency_hz - hz) <= abs(track.frequency_hz - other) for other in rivals_hz):
        return track
    if same_swing(track.frequency_hz, hz):
        return structs.replace(track, frequency_hz=hz, readings_pct=())
    return SwingTrack(hz)


def extended(track: SwingTrack, candidate: Candidate, span_s: int, hostile: int) -> SwingTrack:
    """With this window's reading. A fading swing keeps the frequency of its sharper readings."""
    peak, error_pct = candidate.peak, candidate.error_pct
    start_mhz = amplitude_mhz(peak, hostile)
    end_mhz = start_mhz * math.exp(-2 * math.pi * peak.hz * peak.median_pct / 100 * span_s)
    # What the fit took for noise could be the tone, and the error tells how large that is.
    noise_mhz = start_mhz * error_pct / max(peak.median_pct, 1e-9)
    if not candidate.objection and end_mhz + noise_mhz < FADED_SHARE * track.tone_mhz:
        track = SwingTrack(peak.hz, track.readings_pct)  # the tone has stopped
    reading = round(peak.median_pct, 3), max(round(error_pct, 3), 0.001)
    return structs.replace(
        track,
        frequency_hz=track.frequency_hz if strayed_pct(track, candidate) else peak.hz,
        readings_pct=(*track.readings_pct, reading)[-READINGS:],
        amplitude_mhz=end_mhz,
        windows_unseen=0,
    )


def strayed_pct(track: SwingTrack, candidate: Candidate) -> float:
    """How far a fading swing's pole has strayed from its sharpest reading. 0 if it is not fading.

    As a ringdown slides out of the window, what is left is more and more load noise, and noise that
    happens to sustain it reads as too little damping. A mode that has truly lost its damping stays
    large, and so is still read sharply.
    """
    if not (sharpest := sharpest_decay(track)):
        return 0.0
    pct, error_pct = sharpest
    if candidate.error_pct <= max(TOLERANCE_PCT, FADING_ERRORS * error_pct):
        return 0.0
    sideways_pct = 100 * (track.frequency_hz / candidate.peak.hz - 1)
    return math.hypot(candidate.peak.median_pct - pct, sideways_pct)


def is_a_blur(history: SwingHistory, track: SwingTrack, candidate: Candidate) -> bool:
    """Whether it is rough and new, and lies between two modes that were told apart before.

    As two neighbours fade, most areas take them for one mode, and those votes make a peak.
    """
    if candidate.error_pct <= TOLERANCE_PCT or sharpest_decay(track):
        return False
    apart_hz = [t.frequency_hz - candidate.peak.hz for t in history.tracks if sharpest_decay(t)]
    return len({hz > 0 for hz in apart_hz if abs(hz) < 2 * RESOLUTION_HZ}) == 2


def bears_out(track: SwingTrack, candidate: Candidate) -> bool:
    """Whether a ringdown's damping has hardly moved in each of the last three windows."""
    latest_pct = [*(pct for pct, _ in track.readings_pct[-3:]), candidate.peak.median_pct]
    steps_pct = [abs(later - earlier) for earlier, later in pairwise(latest_pct)]
    return track.rung and len(steps_pct) == 3 and max(steps_pct) < TOLERANCE_PCT / 2


def sharpest_decay(track: SwingTrack) -> tuple[float, float] | None:
    """Of its readings that clearly show it ringing down."""
    decays = [(pct, error) for pct, error in track.readings_pct if pct > CLEAR_ERRORS * error]
    return min(decays, key=lambda reading: reading[1], default=None)


def carried_on(history: SwingHistory, seen: list[SwingTrack]) -> SwingHistory:
    """A track outlives its swing by half a window."""
    tracks = seen + [
        structs.replace(track, windows_unseen=track.windows_unseen + 1)
        for track in history.tracks
        if track.windows_unseen < READINGS // 2
        and not any(same_swing(track.frequency_hz, other.frequency_hz) for other in seen)
    ]
    tracks.sort(key=lambda track: not track.driven)  # so that no crowd of rough peaks ousts a tone
    return SwingHistory(tracks[:MAX_TRACKS], min(history.span_s + STEP_S, WINDOW_S))
