"""Remembers forced oscillations through a disturbance.

When a disturbance rings a mode that a tone is driving, one window cannot part the two: every area
fits a single root, with too little damping, or even growing if the two began out of phase. The
evidence is the tone that was there before.
"""

from dataclasses import replace

from msgspec import structs

from swingwatch.estimator.certify.candidate import Candidate, quorum
from swingwatch.estimator.certify.shape import amplitude_mhz
from swingwatch.estimator.certify.witness import TOLERANCE_HZ, Peak, Poll
from swingwatch.estimator.consensus.memory import Tone
from swingwatch.estimator.report import STATES, LocalEstimates

REMEMBERED_WINDOWS = 25
MAX_TONES = 8
# A tone that is still building up a resonance reads as growing.
TONE_PCT = (-3.0, 0.8)
FADED_SHARE, OUTGROWN_SHARE = 0.7, 1.15
BLURRED_WITHIN_HZ = 0.03


def tones_heard(estimates: LocalEstimates, candidates: list[Candidate], hostile: int) -> list[Tone]:
    """From certified votes, or else from the notices of as many areas as a mode needs."""
    peaks = [c.peak for c in candidates if c.forced]
    enough = quorum(len(estimates.valid), hostile)
    noticed = Poll(estimates.entries).peaks(enough - 1, MAX_TONES)
    struck = estimates.states == STATES.index("disturbance_in_progress")  # their notices are older
    peaks += [peak for peak in noticed if TONE_PCT[0] <= peak.median_pct <= TONE_PCT[1]]
    return [
        Tone(
            peak.hz,
            amplitude_mhz(peak, hostile),
            REMEMBERED_WINDOWS,
            amplitude_mhz(peak, hostile) if struck[peak.areas].sum() >= enough else 0.0,
        )
        for peak in peaks
    ]


def carried_over(earlier: list[Tone], heard: list[Tone]) -> list[Tone]:
    aged = [structs.replace(tone, windows_left=tone.windows_left - 1) for tone in earlier]
    kept: list[Tone] = []
    for tone in heard + aged:
        if tone.windows_left > 0 and not _same(tone, kept):
            before_mhz = [t.before_blow_mhz for t in (tone, *_same(tone, aged))]
            kept.append(structs.replace(tone, before_blow_mhz=before_mhz[0] or max(before_mhz)))
    return kept[:MAX_TONES]


def _same(tone: Tone, others: list[Tone]) -> list[Tone]:
    return [t for t in others if abs(tone.frequency_hz - t.frequency_hz) <= TOLERANCE_HZ]


def without_blurs(candidates: list[Candidate], tones: list[Tone], hostile: int) -> list[Candidate]:
    """A blur decays or grows towards its tone. What has gone past the tone is a mode of its own."""
    natural = [c.peak for c in candidates if c.certificate and not c.forced]
    blurred: set[int] = set()
    for tone in tones:
        near = [peak for peak in natural if abs(peak.hz - tone.frequency_hz) <= BLURRED_WITHIN_HZ]
        sides = {peak.hz > tone.frequency_hz for peak in near}
        apart = all(abs(peak.hz - tone.frequency_hz) > TOLERANCE_HZ / 2 for peak in near)
        if len(sides) == 2 and apart:
            continue  # it was the beat of these modes, which a short span takes for a steady tone
        blurred |= {peak.tick for peak in near if _is_bound_for(tone, peak, hostile)}
    return [
        replace(c, objection="near_forced_tone")
        if (c.peak.tick in blurred and not c.objection) or _splits_over_a_tone(c, tones)
        else c
        for c in candidates
    ]


def _splits_over_a_tone(candidate: Candidate, tones: list[Tone]) -> bool:
    """Some honest areas vote for the tone and others for its mode, which is no plot."""
    near = any(abs(candidate.peak.hz - t.frequency_hz) <= BLURRED_WITHIN_HZ for t in tones)
    return near and candidate.objection == "second_camp"


def _is_bound_for(tone: Tone, peak: Peak, hostile: int) -> bool:
    if peak.median_pct > 0:
        return amplitude_mhz(peak, hostile) > FADED_SHARE * tone.amplitude_mhz
    return amplitude_mhz(peak, hostile) < OUTGROWN_SHARE * tone.before_blow_mhz
