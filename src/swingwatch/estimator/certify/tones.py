"""Remembers the tones that were sounding at a disturbance, since its ringdown hides them.

Every area fits a mode and a tone beneath it as one pole, with a small error and a wrong damping.
"""

import math
from dataclasses import replace

from msgspec import structs

from swingwatch.arrays import WINDOW_S
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.errors import margins_pct
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.consensus.memory import SwingTrack, Tone
from swingwatch.estimator.tuning.certify import FADED_SHARE, MAX_ERROR_PCT, TONE_BIAS
from swingwatch.swing import same_swing

RESOLUTION_HZ = 1 / WINDOW_S  # a window tells swings apart that differ by this


def tones_at_a_disturbance(tracks: list[SwingTrack], earlier: list[Tone]) -> list[Tone]:
    """The sure ones come first, and of two at one frequency, the newer."""
    heard = [Tone(track.frequency_hz, track.end_mhz, _is_sure(track)) for track in tracks]
    kept: list[Tone] = []
    for tone in sorted(heard + earlier, key=lambda tone: not tone.is_sure):
        if not any(same_swing(tone.frequency_hz, other.frequency_hz) for other in kept):
            kept.append(tone)
    return kept


def aged(tones: list[Tone], seen: list[SwingTrack]) -> list[Tone]:
    """After a window. A swing that is seen at a tone's frequency may hide it."""
    kept = []
    for tone in tones:
        hiding = [track for track in seen if _apart(tone, track) < 1]
        if not hiding:
            kept.append(structs.replace(tone, windows_unseen=tone.windows_unseen + 1))
        elif not all(_has_stopped(tone, track) for track in hiding):
            kept.append(structs.replace(tone, windows_unseen=0))
    return kept


def is_over_a_tone(track: SwingTrack, tones: list[Tone]) -> bool:
    return any(tone.is_sure for tone in _beneath(track, tones))


def with_tones(candidate: Candidate, track: SwingTrack, tones: list[Tone]) -> Candidate:
    """Withholds what may be a blend with a sure tone, and allows for a doubtful one's bias."""
    pct, objection = candidate.peak.median_pct, candidate.objection
    is_over = is_over_a_tone(track, tones)
    if objection == "second_camp" and (is_over or track.origin == "driven"):
        objection = None  # some honest areas vote for the tone, and others for its mode
        is_over = True
    if is_over:
        below_pct, above_pct = candidate.margins_pct
        margins = max(below_pct, pct), above_pct  # the range reaches down to the tone's zero
        return replace(candidate, objection=objection or "near_forced_tone", margins_pct=margins)
    tone_mhz = max((tone.mhz for tone in _beneath(track, tones)), default=0)
    size_mhz = max(track.readings[-1].start_mhz, track.end_mhz, 1e-9)
    error_pct = math.hypot(candidate.error_pct, TONE_BIAS * pct * tone_mhz / size_mhz)
    # A tone that stops rings the modes beside it again, and no area sees that as a disturbance.
    is_beside = any(tone.is_sure and 1 <= _apart(tone, track) < 2 for tone in tones)
    if (is_beside and error_pct > TOLERANCE_PCT) or (tone_mhz and error_pct > MAX_ERROR_PCT):
        objection = objection or "near_forced_tone"
    margins = margins_pct(error_pct) if tone_mhz else candidate.margins_pct
    return replace(candidate, objection=objection, error_pct=error_pct, margins_pct=margins)


def _is_sure(track: SwingTrack) -> bool:
    return track.origin == "driven" or track.readings[-1].error_pct < MAX_ERROR_PCT / 2


def _apart(tone: Tone, track: SwingTrack) -> float:
    """In the least distances at which a window tells two swings apart."""
    return abs(tone.frequency_hz - track.frequency_hz) / RESOLUTION_HZ


def _beneath(track: SwingTrack, tones: list[Tone]) -> list[Tone]:
    return [tone for tone in tones if _apart(tone, track) < 1 and not _has_stopped(tone, track)]


def _has_stopped(tone: Tone, track: SwingTrack) -> bool:
    """The ringdown fell well below it within one window. A tone that fades takes longer."""
    last = track.readings[-1]
    # What the fit took for noise could be the tone, and the error tells how large that is.
    noise_mhz = last.start_mhz * last.error_pct / max(last.damping_pct, 1e-9)
    return last.start_s == 0 and track.end_mhz + noise_mhz < FADED_SHARE * tone.mhz
