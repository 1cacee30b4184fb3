"""Every sensor's frequency as a whole signal: gaps and filled rows are bridged, spikes removed."""

from dataclasses import dataclass

import numpy as np
from scipy.ndimage import maximum_filter1d, minimum_filter1d

from swingwatch.arrays import RATE_HZ, Flags, Floats, bridged
from swingwatch.estimator.area import kernels
from swingwatch.estimator.area.channels import frames
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.pace import LEAST_RATE, SAME, coarse_steps, made_up, value_rates

PLAUSIBLE_HZ = (40.0, 70.0)  # a dead sensor often reads 0
LONGEST_STEP = int(RATE_HZ / LEAST_RATE)  # rows from one value to the next


@dataclass(frozen=True)
class Mended:
    """Arrays are [sensor, sample]."""

    deviations_hz: Floats  # from `last_hz`; a straight line across each gap
    last_hz: Floats  # [sensor]
    known: Flags
    bends_hz: Floats  # twice each inner sample's distance from the line between its neighbours
    measured: Flags  # known, or in a gap that is too short to hide a swing
    rates_hz: Floats  # [sensor]: the values that it really gives in a second
    steps_hz: Floats  # [sensor]: of one that is coarse

    @property
    def slow_rates_hz(self) -> Floats:
        """The same where those are too few for a fit, and infinite elsewhere."""
        return np.where(self.rates_hz < LEAST_RATE, self.rates_hz, np.inf)

    def of(self, sensors: Flags) -> "Mended":
        return Mended(*(part[sensors] for part in vars(self).values()))

    def live_s(self, last_s: int) -> Floats:
        """[sensor]: the time that it has measured, of the last so many seconds.

        One that has never moved may have frozen before these samples begin, and so has none.
        """
        moves = (abs(self.deviations_hz) > SAME).any(1)
        return np.asarray(moves * self.measured[:, -last_s * RATE_HZ :].sum(1) / RATE_HZ)


def mend(samples: Floats) -> Mended:
    known = (samples > PLAUSIBLE_HZ[0]) & (samples < PLAUSIBLE_HZ[1])
    filled = made_up(samples if known.all() else np.where(known, samples, np.nan), RATE_HZ)
    if not known.all():
        samples = bridged(samples, known)
    rates_hz = value_rates(samples, RATE_HZ)
    if filled.any():
        known &= ~filled
        samples = bridged(samples, known)
    deviations = samples - samples[:, -1:]
    steps_hz = coarse_steps(np.diff(samples), known[:, 1:])  # its flicker may pass for spikes
    bends, sums, largest, _ = kernels.bends(deviations)
    rough = largest > tuning.SPIKE / bends.shape[1] * sums
    if rough.any():
        deviations[rough] = _without_spikes(deviations[rough], bends[rough], known[rough])
        bends[rough] = bends_of(deviations[rough])
    return Mended(deviations, samples[:, -1], known, bends, _covered(known), rates_hz, steps_hz)


def bends_of(deviations: Floats) -> Floats:
    return kernels.bends(deviations).sizes


def _covered(known: Flags) -> Flags:
    """The known samples, and the rows between two that are close enough together."""
    if known.all():
        return known
    padded = np.pad(known, ((0, 0), (LONGEST_STEP, LONGEST_STEP)))
    closed = minimum_filter1d(maximum_filter1d(padded, LONGEST_STEP), LONGEST_STEP, origin=-1)
    return np.asarray(closed[:, LONGEST_STEP:-LONGEST_STEP])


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
