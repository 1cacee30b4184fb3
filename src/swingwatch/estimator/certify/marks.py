"""Remembers the tones that areas saw before a disturbance, and that no track has.

Such a tone was too faint for any fit, or began while nobody was heard. It takes more than 2f areas
to mark one, so that the liars and one honest area's hum cannot take away an emergency.
"""

from collections.abc import Iterable

from msgspec import structs

from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S
from swingwatch.estimator.certify.candidate import Candidate, hears_too_few
from swingwatch.estimator.certify.tones import RESOLUTION_HZ
from swingwatch.estimator.certify.tracks import FIRST_SPAN_S, MAX_TRACKS
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.consensus.memory import Mark, SwingHistory
from swingwatch.estimator.report import TONE_REACH_HZ, LocalEstimates

MARKED_S = LEAD_S + WINDOW_S  # for which an area marks a tone, from the disturbance


def explained_hz(before: SwingHistory, after: SwingHistory) -> list[float]:
    """At a disturbance, what the areas may rightly mark: sure tones, and modes that still ring."""
    ringing_hz = [
        track.frequency_hz
        for track in before.tracks
        if track.origin in ("rung", "unstable")
        and not track.windows_unseen
        and any(reading.error_pct < TOLERANCE_PCT for reading in track.readings[-1:])
    ]
    tones_hz = [tone.frequency_hz for tone in after.tones if tone.is_sure]
    earlier_hz = before.explained_hz if before.free_s <= MARKED_S else []
    return list(dict.fromkeys(ringing_hz + tones_hz + earlier_hz))[:MAX_TRACKS]


def with_marks(
    history: SwingHistory, measured: list[Candidate], estimates: LocalEstimates, hostile: int
) -> SwingHistory:
    """An area does not mark its tone anew at a fault in a ringdown, so marks are kept longer."""
    read_hz = [each.peak.hz for each in measured]
    is_hidden = history.span_s <= FIRST_SPAN_S + STEP_S or hears_too_few(estimates, hostile)

    def may_sound(hz: float) -> bool:
        return is_hidden or _is_near(hz, read_hz) or estimates.swinging_at(hz) > hostile

    def is_marked(hz: float) -> bool:
        if history.gap_s >= FIRST_SPAN_S:  # the history may have missed any tone, however loud
            return estimates.heard_a_tone_near(hz) > 2 * hostile
        is_explained = _is_near(hz, history.explained_hz, TONE_REACH_HZ)
        return estimates.heard_a_tone_within(RESOLUTION_HZ, hz) > 2 * hostile and not is_explained

    new_hz = list(filter(is_marked, read_hz))
    marks = [Mark(hz, MARKED_S) for hz in new_hz] + [
        Mark(hz, left_s - STEP_S)
        for hz, left_s in history.marks
        if left_s and may_sound(hz) and not _is_near(hz, new_hz)
    ]
    return structs.replace(history, marks=marks[:MAX_TRACKS])


def _is_near(hz: float, others_hz: Iterable[float], reach_hz: float = RESOLUTION_HZ) -> bool:
    return any(abs(hz - other) < reach_hz for other in others_hz)
