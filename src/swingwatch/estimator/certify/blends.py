"""A fit can blend two modes into one between them, and all areas then misread it alike.

The votes do not show that, but sharper readings of the same grid do. Those had a quorum, so liars
can neither add one nor move it far. These rules only withhold a figure.
"""

from swingwatch.arrays import STEP_S
from swingwatch.estimator.certify.tracks import FIRST_SPAN_S
from swingwatch.estimator.consensus.memory import SwingHistory, SwingTrack
from swingwatch.estimator.tuning.certify import BLENDED_CYCLES, MOVED_HZ


def may_be_a_blend(track: SwingTrack, history: SwingHistory) -> bool:
    """`track` has this window's reading."""
    return _has_moved(track) or _lies_between_modes(track.readings[-1].hz, history)


def _has_moved(track: SwingTrack) -> bool:
    """A free decay keeps its frequency, so one of two such readings is wrong."""
    sharpest = min(track.readings, key=lambda reading: reading.error_pct)
    return abs(track.readings[-1].hz - sharpest.hz) > MOVED_HZ


def _lies_between_modes(hz: float, history: SwingHistory) -> bool:
    """The disturbance may have moved the modes, so only its first estimates are held to them."""
    if history.free_s > FIRST_SPAN_S + STEP_S:
        return False
    gaps_hz = [own_hz - hz for own_hz in history.modes_hz]
    near_hz = [gap_hz for gap_hz in gaps_hz if abs(gap_hz) * history.span_s < BLENDED_CYCLES]
    is_between = min(near_hz, default=0) < 0 < max(near_hz, default=0)
    return is_between and min(map(abs, near_hz)) > MOVED_HZ
