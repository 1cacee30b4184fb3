"""Every sensor's frequency as a whole signal: gaps and filled rows are bridged, spikes removed."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import RATE_HZ, Flags, Floats, bridged
from swingwatch.estimator.area import kernels
from swingwatch.estimator.area.channels import frames
from swingwatch.estimator.area.pace import SAME_HZ, covered, filled_lines, slow_rates_hz
from swingwatch.estimator.tuning import fit as tuning

PLAUSIBLE_HZ = (40.0, 70.0)  # a dead sensor often reads 0
HELD_CHANCE = 1e-9  # a sensor that repeats itself for less likely a time has stopped measuring
LEAST_HELD = 3  # repeats in a row


@dataclass(frozen=True)
class Mended:
    """Arrays are [sensor, sample]."""

    deviations_hz: Floats  # from `last_hz`; a straight line across each gap
    last_hz: Floats  # [sensor]
    known: Flags
    bends_hz: Floats  # twice each inner sample's distance from the line between its neighbours
    measured: Flags  # known, or in a gap that is too short to hide a swing
    slow_rates_hz: Floats  # [sensor]: values a second, if those are too few. Or else infinite

    def of(self, sensors: Flags) -> "Mended":
        return Mended(*(part[sensors] for part in vars(self).values()))

    def live_s(self, last_s: int) -> Floats:
        """[sensor]: the time that it has measured, of the last so many seconds.

        One that has never moved may have frozen before these samples begin, and so has none.
        """
        moves = (abs(self.deviations_hz) > SAME_HZ).any(1)
        return np.asarray(moves * self.measured[:, -last_s * RATE_HZ :].sum(1) / RATE_HZ)


def mend(samples: Floats) -> Mended:
    known = (samples > PLAUSIBLE_HZ[0]) & (samples < PLAUSIBLE_HZ[1])
    with np.errstate(invalid="ignore", over="ignore"):
        lines = filled_lines(samples)
    _drop_held(samples, known)
    known &= ~lines
    if not known.all():
        samples = bridged(samples, known)
    deviations = samples - samples[:, -1:]
    bends, sums, largest, _ = kernels.bends(deviations)
    rough = largest > tuning.SPIKE / bends.shape[1] * sums
    given_bends = bends.copy() if rough.any() else bends
    if rough.any():
        deviations[rough] = _without_spikes(deviations[rough], bends[rough], known[rough])
        bends[rough] = bends_of(deviations[rough])
    rates_hz = slow_rates_hz(given_bends, bends, known)
    return Mended(deviations, samples[:, -1], known, bends, covered(known), rates_hz)


def bends_of(deviations: Floats) -> Floats:
    return kernels.bends(deviations).sizes


def _drop_held(samples: Floats, known: Flags) -> None:
    """Marks as unknown each run of repeats that the sensor's earlier samples make too unlikely.

    A noisy sensor hardly ever repeats a value. A coarse or noiseless one often does.
    """
    values = samples.ravel() if known.all() else samples[known]  # so that a gap ends no run
    repeats = abs(np.diff(values)) < SAME_HZ
    if not (runs := np.flatnonzero(repeats[2:] & repeats[1:-1] & repeats[:-2])).size:
        return
    ends = np.count_nonzero(known, axis=1).cumsum()
    for row in np.flatnonzero(np.diff(runs.searchsorted(ends), prepend=0)):
        given = np.flatnonzero(known[row])
        known[row, given[_held(samples[row, given])]] = False


def _held(values: Floats) -> Flags:
    repeats, held, dropped = abs(np.diff(values)) < SAME_HZ, np.zeros(len(values), np.bool_), 0
    edges = np.flatnonzero(np.diff(repeats, prepend=False, append=False)).reshape(-1, 2)
    changes = (~repeats).cumsum()
    for start, end in edges[edges[:, 1] - edges[:, 0] >= LEAST_HELD].tolist():
        # The share of its samples that repeat must make it unlikely: so far, and lately too.
        if (1 - changes[start] / (start + 1 - dropped)) ** (end - start) >= HELD_CHANCE:
            continue
        before = slice(max(start - RATE_HZ, 0), start)
        is_unlikely = (np.count_nonzero(repeats[before]) / RATE_HZ) ** (end - start) < HELD_CHANCE
        # One that only flickered between two values has come to rest on one of them.
        if is_unlikely and len(np.unique(values[before][~held[before]])) > 2:
            held[start + 1 : end + 1] = True
            dropped += end - start
    return held


def _without_spikes(deviations: Floats, bends: Floats, known: Flags) -> Floats:
    """A spike stands out from its own second, which the fast swings after a fault do not."""
    rank = bends.shape[1] * 3 // 4
    usual = np.partition(bends, rank, axis=1)[:, rank].copy()
    rows, at = np.divmod((bends > 3 * usual[:, None]).ravel().nonzero()[0], bends.shape[1])
    at += 1
    # A ringdown has thousands of these, so each is gathered only as far as it is needed.
    padded = deviations.take(np.arange(-8, deviations.shape[1] + 8), axis=1, mode="clip")
    nearby = frames(bends_of(padded), 15)[rows, at]
    nearby.sort()
    nearby = np.maximum(nearby[:, 5], usual[rows] / 2)
    near = frames(padded, 7)[rows, at + 5]
    expected = np.sort(near[:, 2::-1] + near[:, 4:], axis=1)[:, 1] / 2
    far = 2 * np.abs(near[:, 3] - expected) > tuning.SPIKE * nearby
    rows, at, near, expected = rows[far], at[far], near[far], expected[far]
    # The two samples at a leap also stand out, but the levels on each side of them differ more.
    before, after = np.sort(near[:, :3])[:, 1], np.sort(near[:, 4:])[:, 1]
    spike = np.abs(near[:, 3] - expected) > 0.75 * np.abs(after - before)
    if not known.all():  # so does the corner where the line across a gap begins
        beside = known[rows[:, None], (at[:, None] + np.arange(-3, 4)).clip(0, bends.shape[1] + 1)]
        spike &= beside[:, :3].any(1) & beside[:, 4:].any(1)
    deviations[rows[spike], at[spike]] = expected[spike]
    for end, inward in ((0, 1), (-1, -1)):
        wild = bends[:, end] > tuning.SPIKE * np.maximum(bends[:, end + inward], usual)
        deviations[wild, end] = deviations[wild, end + inward]
    return deviations
