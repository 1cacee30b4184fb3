"""Finds bursts: faint tones that come and go, which make no line and pass for a sharp mode."""

from collections.abc import Iterator

import numpy as np

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.ambient.envelope import STEP_S, Envelope, window
from swingwatch.estimator.tuning import ambient as tuning

BLOCK_STEPS = 4  # a burst is first placed to the nearest of these
SHORTEST_BLOCKS, MAX_BURSTS = 3, 4
OFFSETS_HZ = np.linspace(-0.5, 0.5, 25) * tuning.TONE_REACH_HZ


def find_bursts(envelope: Envelope) -> Iterator[tuple[int, Complexes]]:
    """The strongest, then the two strongest, and so on. Noise alone yields some too.

    Each comes as their count, and their transform as [area, the envelope's bin].
    """
    passed = np.sqrt(window(envelope.offsets_hz, 2 * tuning.TONE_REACH_HZ))
    steps = len(envelope.known) // BLOCK_STEPS * BLOCK_STEPS
    known, by_area = envelope.known[:steps], np.fft.ifft(envelope.band)[:, :steps]
    waves = np.exp(2j * np.pi * STEP_S * np.outer(OFFSETS_HZ, np.arange(steps)))
    tried: list[list[slice]] = []
    for longest_s in tuning.LONGEST_BURSTS_S:  # brief ones in step pass for a long one
        swing, is_on = envelope.filtered(passed)[:steps], np.zeros(steps, np.bool_)
        bursts = np.zeros_like(by_area)
        ons: list[slice] = []
        while len(ons) < MAX_BURSTS:
            on, wave = _strongest(swing, known, waves, round(longest_s / STEP_S / BLOCK_STEPS))
            unit = wave[on] * known[on] / np.linalg.norm(known[on])
            size = np.vdot(unit, swing[on])
            # Bursts with no pause between them are a sharp mode's wandering.
            touches = is_on[max(on.start - 1, 0) : on.stop + 1].any()
            if touches or not abs(size) ** 2 > tuning.BURST_SHARE * np.vdot(swing, swing).real:
                break
            swing[on] -= size * unit
            bursts[:, on] = np.outer(by_area[:, on] @ unit.conj(), unit)  # a tone has its own shape
            is_on[on], ons = True, [*ons, on]
            # A mode that has lost its damping swings more too. It has not stopped, or else no tone
            # explains it away.
            is_over = ons[0].stop < steps - BLOCK_STEPS or len(ons) > 1
            is_louder = any(_is_louder(swing, known, f) for f in (is_on, is_on.cumsum() > 0))
            if is_over and not is_louder and ons not in tried:
                tried.append(ons)
                yield len(ons), np.fft.fft(bursts, len(envelope.bins))


def _strongest(
    swing: Complexes, known: Floats, waves: Complexes, longest_blocks: int
) -> tuple[slice, Complexes]:
    """The steps, and the wave, with which a steady tone explains most."""
    sums = (swing * waves.conj()).reshape(len(waves), -1, BLOCK_STEPS).sum(2)
    sums = np.pad(sums.cumsum(1), ((0, 0), (1, 0)))
    counts = np.r_[0, known.cumsum()[BLOCK_STEPS - 1 :: BLOCK_STEPS]]
    starts, ends = np.triu_indices(len(counts), SHORTEST_BLOCKS)
    starts, ends = (edges[ends - starts <= longest_blocks] for edges in (starts, ends))
    powers = np.array([abs(row[ends] - row[starts]) ** 2 for row in sums])
    powers /= counts[ends] - counts[starts] + 1
    row, best = np.unravel_index(powers.argmax(), powers.shape)
    # Then each edge to the nearest step.
    sums, counts = np.r_[0, (swing * waves[row].conj()).cumsum()], np.r_[0, known.cumsum()]
    near = np.arange(1 - BLOCK_STEPS, BLOCK_STEPS)
    starts, ends = ((BLOCK_STEPS * e[best] + near).clip(0, len(known)) for e in (starts, ends))
    powers = abs(sums[ends] - sums[starts, None]) ** 2 / (counts[ends] - counts[starts, None] + 1)
    start, end = np.unravel_index(powers.argmax(), powers.shape)
    return slice(starts[start], ends[end]), waves[row]


def _is_louder(swing: Complexes, known: Floats, inside: Flags) -> bool:
    """False if too little lies outside to compare with."""
    power, outside_steps = abs(swing) ** 2, known[~inside].sum()
    if outside_steps * STEP_S < tuning.LEAST_CALM_S:
        return False
    usual = power[~inside].sum() / outside_steps
    return bool(power[inside].sum() > tuning.BURST_LEAVES * usual * known[inside].sum())
