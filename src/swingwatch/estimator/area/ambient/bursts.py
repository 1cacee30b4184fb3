"""Finds bursts: faint tones that come and go, which make no sharp line and pass for a sharp mode.

The search runs on the swing, the trace's complex envelope about one frequency.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.ambient.calm import Tone
from swingwatch.estimator.area.ambient.trace import TICK_HZ, gain

STEP_TICKS = 32  # so the swing covers 0.05 Hz either way
STEP_S = STEP_TICKS / TICK_HZ
SHORTEST_STEPS, BRIEF_STEPS, RINGING_STEPS, CURRENT_STEPS = 6, 20, 2, 10
REACH_HZ, DRIFT_HZ = 0.02, 0.002  # of the first burst from the mode, and of the others from it
MAX_BURSTS = 4
LEAST_SHARE = 0.15  # of the swing's power; a fainter burst moves damping by less than its error
MOST_LEFT = 1.6  # power that a tone leaves behind, over that at other times


@dataclass(frozen=True)
class Bursts:
    """One or more, of one tone."""

    tone: Tone
    count: int
    is_current: bool
    spectrum_without: Complexes


def find_bursts(spectrum: Complexes, weights: Floats, near_hz: float) -> Iterator[Bursts]:
    """The strongest burst, then the two strongest, and so on. Noise alone yields some too."""
    for longest_steps in (len(weights), BRIEF_STEPS):  # brief ones in step pass for a long one
        yield from _one_by_one(spectrum, weights, near_hz, longest_steps)


def _one_by_one(
    spectrum: Complexes, weights: Floats, near_hz: float, longest_steps: int
) -> Iterator[Bursts]:
    size = 2 * (len(spectrum) - 1)
    centre, count = round(near_hz / TICK_HZ * size), size // STEP_TICKS
    bins = centre + np.fft.ifftshift(np.arange(count) - count // 2)
    known = weights[::STEP_TICKS]
    swing, is_on = np.fft.ifft(spectrum[bins])[: len(known)], np.zeros(len(known), np.bool_)
    tone, band_hz = None, (-REACH_HZ, REACH_HZ)
    for number in range(1, 1 + MAX_BURSTS):
        on, offset_hz = _strongest(swing, known, band_hz, longest_steps)
        if is_on[on].any():  # bursts with no pause between them are a sharp mode's wandering
            return
        wave = np.zeros_like(swing)
        wave[on] = _wave(offset_hz, len(swing))[on]
        amplitude = np.vdot(wave, swing) / known[on].sum()
        if not abs(amplitude) ** 2 * known[on].sum() > LEAST_SHARE * np.vdot(swing, swing).real:
            return
        if tone is None:
            hz = centre / size * TICK_HZ + offset_hz
            tone = Tone(hz, float(2 * abs(amplitude) / STEP_TICKS / gain(np.asarray(hz))))
            band_hz = (offset_hz - DRIFT_HZ, offset_hz + DRIFT_HZ)
        swing -= (burst := amplitude * wave * known)
        spectrum = spectrum.copy()
        spectrum[bins] -= np.fft.fft(burst, count)
        is_on[max(on.start - RINGING_STEPS, 0) : on.stop + RINGING_STEPS] = True
        # A mode that has lost its damping swings more too, but no steady tone explains that away.
        since = np.logical_or.accumulate(is_on)
        if not (_is_louder(swing, known, is_on) or _is_louder(swing, known, since)):
            yield Bursts(tone, number, bool(is_on[-CURRENT_STEPS:].any()), spectrum)


def _strongest(
    swing: Complexes, known: Floats, band_hz: tuple[float, float], longest_steps: int
) -> tuple[slice, float]:
    """The steps and frequency at which a steady tone explains most: roughly, and then exactly."""
    known_by = np.r_[0, known.cumsum()]
    best, length = (0.0, 0, len(swing), 0.0), SHORTEST_STEPS
    while length < min(2 * len(swing), longest_steps):
        steps = min(length, len(swing))
        starts = np.arange(0, len(swing) - steps + 1, steps // 3)
        hz, power = _power_in(sliding_window_view(swing, steps)[starts], band_hz, 4 * steps)
        power /= (known_by[starts + steps] - known_by[starts] + 1)[:, None]
        row, column = np.unravel_index(power.argmax(), power.shape)
        best = max(best, (power[row, column], starts[row], starts[row] + steps, hz[column]))
        length *= 2
    _, start, end, offset_hz = best
    for _ in range(2):
        sums = np.r_[0, (swing * _wave(-offset_hz, len(swing))).cumsum()]
        before = slice(max(end - longest_steps, 0), end - SHORTEST_STEPS + 1)
        start = before.start + _best_edge(
            sums[end] - sums[before], known_by[end] - known_by[before]
        )
        after = slice(start + SHORTEST_STEPS, start + longest_steps + 1)
        end = after.start + _best_edge(sums[after] - sums[start], known_by[after] - known_by[start])
        hz, power = _power_in(swing[start:end], band_hz, 8 * len(swing))
        offset_hz = float(hz[power.argmax()])
    return slice(start, end), offset_hz


def _power_in(
    stretches: Complexes, band_hz: tuple[float, float], size: int
) -> tuple[Floats, Floats]:
    hz = np.fft.fftfreq(size, STEP_S).astype(np.float64)
    inside = (hz >= band_hz[0] - hz[1] / 2) & (hz <= band_hz[1] + hz[1] / 2)
    return hz[inside], np.asarray(abs(np.fft.fft(stretches, size)[..., inside]) ** 2, np.float64)


def _best_edge(sums: Complexes, steps: Floats) -> int:
    return int((abs(sums) ** 2 / (steps + 1)).argmax())


def _wave(hz: float, steps: int) -> Complexes:
    return np.asarray(np.exp(2j * np.pi * hz * STEP_S * np.arange(steps)))


def _is_louder(swing: Complexes, known: Floats, inside: Flags) -> bool:
    """False if too little lies outside to compare with."""
    power, outside_steps = abs(swing) ** 2, known[~inside].sum()
    if outside_steps < 2 * SHORTEST_STEPS:
        return False
    usual = power[~inside].sum() / outside_steps
    return bool(power[inside].sum() > MOST_LEFT * usual * known[inside].sum())
