"""What was true in a window of a generated case, and how one reading compares with that."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from drill.scoring import RIGHT_HZ, RIGHT_PCT, SAME_MODE_HZ

AT_A_TONE_HZ = 0.04


class TrueMode(NamedTuple):
    """Over the window's undisturbed end."""

    hz: float
    pct: float
    hz_range: tuple[float, float]  # a reading anywhere in these two is right
    pct_range: tuple[float, float]
    is_wide: bool = False  # an inter-area mode
    is_answerable: bool = False
    fallen_pct: float = np.nan  # its damping now, if that has fallen
    fall_age_s: float = np.nan

    @classmethod
    def fixed(cls, hz: float, pct: float) -> "TrueMode":
        return cls(float(hz), float(pct), (float(hz),) * 2, (float(pct),) * 2)


class Truth(NamedTuple):
    modes: list[TrueMode]
    tones_hz: list[float]


@dataclass(frozen=True)
class Reported:
    """One case, as its areas reported it."""

    story: str
    areas: int
    ends_s: list[int]
    reports: list[dict[int, bytes]]  # by window, and then by area
    truths: list[Truth]


class Label(NamedTuple):
    no_mode: bool  # within 0.03 Hz
    at_a_tone: bool
    answers: bool  # it is the right answer for an answerable mode
    miss_pct: float = 0.0  # from the truth's range, as `bench accuracy` judges a figure
    error_pct: float = 0.0  # the damping of the mode nearest in frequency, less the reading
    nearest_miss_pct: float = 0.0  # from that mode's range, as it judges an interval
    error_hz: float = 1.5 * SAME_MODE_HZ
    fallen_pct: float = np.nan
    fall_age_s: float = np.nan


def label(hz: float, pct: float, truth: Truth) -> Label:
    def apart_hz(mode: TrueMode) -> float:
        return abs(mode.hz - hz)

    def miss_pct(mode: TrueMode) -> float:
        return min(max(pct, mode.pct_range[0]), mode.pct_range[1]) - pct

    own = min((mode for mode in truth.modes if mode.is_wide), key=apart_hz, default=None)
    answers = bool(
        own and own.is_answerable and apart_hz(own) <= RIGHT_HZ and abs(own.pct - pct) <= RIGHT_PCT
    )
    at_a_tone = any(abs(tone_hz - hz) < AT_A_TONE_HZ for tone_hz in truth.tones_hz)
    near = [m for m in truth.modes if max(m.hz_range[0] - hz, hz - m.hz_range[1]) <= SAME_MODE_HZ]
    if not near:
        return Label(True, at_a_tone, answers)
    best, nearest = min(near, key=lambda mode: abs(miss_pct(mode))), min(near, key=apart_hz)
    fell = best if np.isnan(nearest.fallen_pct) else nearest
    errors = miss_pct(best), nearest.pct - pct, miss_pct(nearest), nearest.hz - hz
    return Label(False, at_a_tone, answers, *errors, fell.fallen_pct, fell.fall_age_s)
