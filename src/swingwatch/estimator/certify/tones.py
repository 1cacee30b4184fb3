"""Remembers the tones that were sounding at a disturbance, since its ringdown hides them.

Every area fits a mode and a tone beneath it as one pole, with a small error and a wrong damping.
"""

from collections.abc import Callable

import numpy as np
from msgspec import structs

from swingwatch.arrays import STEP_S, WINDOW_S, Floats
from swingwatch.estimator.certify.candidate import ERRORS_IN_95
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.consensus.memory import SwingHistory, SwingTrack, Tone
from swingwatch.estimator.tuning.certify import (
    DWARFED,
    FADED_SHARE,
    FAINT_MHZ,
    MAX_ERROR_PCT,
    RISEN,
    SUSPECT_S,
    WANDER_PCT,
)
from swingwatch.signals.swing import POORLY_DAMPED_PCT, same_swing

RESOLUTION_HZ = 1 / WINDOW_S  # a window tells swings apart that differ by this


def with_suspicion(track: SwingTrack, struck: bool, another_rings: bool) -> SwingTrack:
    """After a reading. A swing that is too large for load noise, and that nothing rang, is suspect.

    A tone that swells and fades reads as a decay for half of the time, and may sink out of sight.
    """
    if track.origin not in ("unknown", "swelling"):
        return structs.replace(track, suspect_s=0)
    is_loud = track.end_mhz > FAINT_MHZ and (_is_sharp(track) or not struck)
    # A brisk decay, or a swing among other modes that ring, is a ringdown whose onset was missed.
    is_ringdown = another_rings or track.readings[-1].damping_pct > POORLY_DAMPED_PCT
    is_suspect = is_loud and not is_ringdown and not _dies_steadily(track)
    suspect_s = SUSPECT_S if is_suspect else max(track.suspect_s - STEP_S, 0)
    return structs.replace(track, suspect_s=suspect_s)


def _dies_steadily(track: SwingTrack) -> bool:
    """It has only ever decayed, clearly and at one rate. A tone that comes and goes does not."""
    sharpest = min(track.readings, key=lambda reading: reading.error_pct)
    pct = sharpest.damping_pct
    return (
        not track.suspect_s
        and pct > ERRORS_IN_95 * sharpest.error_pct
        and all(abs(r.damping_pct - pct) < ERRORS_IN_95 * r.error_pct for r in track.readings)
    )


def tones_at_a_disturbance(tracks: list[SwingTrack], earlier: list[Tone]) -> list[Tone]:
    """The sure ones come first, and of two at one frequency, the newer."""
    heard = [
        Tone(t.frequency_hz, _size_mhz(t), _is_sure(t), wanders=_wanders(t), most_mhz=_most_mhz(t))
        for t in tracks
    ]
    kept: list[Tone] = []
    for tone in sorted(heard + earlier, key=lambda tone: not tone.is_sure):
        if not any(same_swing(tone.frequency_hz, other.frequency_hz) for other in kept):
            kept.append(tone)
    return kept


def has_faded(tone: Tone, tracks: list[SwingTrack]) -> bool:
    """Whether all that was last read at its frequency lay well below it."""
    sizes_mhz = [track.end_mhz for track in tracks if track.readings and _apart(tone, track) < 1]
    return bool(sizes_mhz) and max(sizes_mhz) < min(FADED_SHARE * tone.mhz, FAINT_MHZ)


def aged(
    tones: list[Tone], seen: list[SwingTrack], may_sound: Callable[[float], bool]
) -> list[Tone]:
    """After a window. A swing that is seen at a tone's frequency may hide it."""
    kept = []
    for tone in tones:
        hiding = [track for track in seen if _apart(tone, track) < 1]
        if not hiding:
            unseen = tone.windows_unseen + (not may_sound(tone.frequency_hz))
            kept.append(structs.replace(tone, windows_unseen=unseen))
        elif not all(_has_stopped(tone, track) for track in hiding):
            kept.append(structs.replace(tone, windows_unseen=0))
        else:  # it has no size any more, but its end is still in the window
            kept.append(structs.replace(tone, mhz=0.0, windows_unseen=tone.windows_unseen + 1))
    return kept


def is_over_a_tone(
    track: SwingTrack, history: SwingHistory, named_hz: Floats, hostile: int
) -> bool:
    """Whether a sure tone lies beneath it, by the history or by those that areas name [area, slot].

    That takes a quorum, so that the liars and one honest area's hum cannot take away an emergency.
    """
    beneath = _beneath(track, history.tones)
    if any(tone.is_sure and not _is_dwarfed(tone, track) for tone in beneath):
        return True
    hz = track.frequency_hz
    is_named = np.count_nonzero((abs(named_hz - hz) < RESOLUTION_HZ).any(1)) > 2 * hostile
    return bool(is_named) and all(abs(hz - each) > 2 * RESOLUTION_HZ for each in history.known_hz)


def is_beside_a_tone(track: SwingTrack, history: SwingHistory) -> bool:
    """One that has just stopped counts too."""
    return any(tone.is_sure and _apart(tone, track) < 2 for tone in history.tones)


def tone_bias_pct(track: SwingTrack, history: SwingHistory) -> float:
    """How far a tone that is doubtful, or small beside the ringdown, could move its damping."""
    last, beneath = track.readings[-1], _beneath(track, history.tones)
    tone_mhz = max((tone.most_mhz if tone.is_sure else tone.mhz for tone in beneath), default=0)
    return last.damping_pct * tone_mhz / max(last.start_mhz, track.end_mhz, 1e-9)


def _is_sure(track: SwingTrack) -> bool:
    return track.origin == "driven" or track.suspect_s > 0 or _is_sharp(track)


def _is_sharp(track: SwingTrack) -> bool:
    return track.readings[-1].error_pct < MAX_ERROR_PCT / 2


def _size_mhz(track: SwingTrack) -> float:
    return max(track.end_mhz, FAINT_MHZ) if track.suspect_s else track.end_mhz


def _most_mhz(track: SwingTrack) -> float:
    return max(_size_mhz(track), *(reading.start_mhz for reading in track.readings))


def _is_dwarfed(tone: Tone, track: SwingTrack) -> bool:
    """Load noise keeps a poorly damped mode swinging as a wandering tone would."""
    last = track.readings[-1]
    is_clear = last.error_pct < TOLERANCE_PCT and last.start_mhz > DWARFED * tone.most_mhz > 0
    return tone.wanders and is_clear


def _wanders(track: SwingTrack) -> bool:
    return _is_sure(track) and any(abs(r.damping_pct) > WANDER_PCT for r in track.readings[-3:])


def _apart(tone: Tone, track: SwingTrack) -> float:
    """In the least distances at which a window tells two swings apart."""
    return abs(tone.frequency_hz - track.frequency_hz) / RESOLUTION_HZ


def _beneath(track: SwingTrack, tones: list[Tone]) -> list[Tone]:
    return [tone for tone in tones if _apart(tone, track) < 1 and not _has_stopped(tone, track)]


def _has_stopped(tone: Tone, track: SwingTrack) -> bool:
    """A ringdown fell well below it within one window. A steady tone that fades takes longer.

    One that wanders can fade as fast, so the ringdown must also have begun well above it.
    """
    last = track.readings[-1]
    # What the fit took for noise could be the tone, and the error tells how large that is.
    noise_mhz = last.start_mhz * last.error_pct / max(last.damping_pct, 1e-9)
    was_rung = last.start_s == 0 and (not tone.wanders or last.start_mhz > RISEN * tone.mhz)
    is_over = tone.is_sure and not tone.mhz
    return is_over or (was_rung and track.end_mhz + noise_mhz < FADED_SHARE * tone.mhz)
