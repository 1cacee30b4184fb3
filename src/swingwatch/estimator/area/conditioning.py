"""From raw frequency samples to finite deviations that are weighted by each sensor's noise."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Flags, Floats, Ints
from swingwatch.estimator.area.algebra import lower_median
from swingwatch.estimator.tuning import fit as tuning

WINDOW = WINDOW_S * RATE_HZ
PLAUSIBLE_HZ = (40.0, 70.0)  # a dead sensor often reads 0
MAX_SENSORS = 64  # more add cost, and nothing to a few channels
GOLDEN_RATIO = 1.618034
MAX_GAP_PATTERNS = 12  # each costs a linear solve
MAX_BRIDGED = 15  # samples; a longer gap is a hole
MIN_KNOWN = 10 * RATE_HZ
FROZEN = 30  # more samples without a bend than the liveliest sensor has
RESOLUTION_HZ = 1e-7
BRIDGE_REACH = 30


@dataclass(frozen=True)
class Conditioned:
    deviations_hz: Floats  # [sensor, sample]; inside a hole, a straight line
    weights: Floats  # [sensor], 1 for a sensor no noisier than most
    holes: Flags  # [sample]


def condition(samples: Floats) -> Conditioned | None:
    """None if no sensor knows enough of the window."""
    known = (samples > PLAUSIBLE_HZ[0]) & (samples < PLAUSIBLE_HZ[1])
    holes = np.zeros(samples.shape[1], np.bool_)
    if not known.size:
        return None
    if len(known) > MAX_SENSORS:
        chosen = _best_covered(known)
        samples, known = samples[chosen], known[chosen]
    if known.all():
        deviations = samples - samples[:, -1:]
    else:
        usable, holes = _coverage(known)
        if (~holes[-WINDOW:]).sum() < MIN_KNOWN:
            return None
        deviations = _bridged(samples[usable], known[usable] & ~holes, holes)
    bends = _bends(deviations)
    spiky = np.flatnonzero(bends.max(1) > tuning.SPIKE * bends.mean(1))
    if len(spiky):
        deviations[spiky] = _without_spikes(deviations[spiky], bends[spiky])
        bends[spiky] = _bends(deviations[spiky])
    sound = _sound(bends, spiky)
    noise_hz = bends.mean(1)[sound] + RESOLUTION_HZ
    weights = np.minimum(1, lower_median(noise_hz) / noise_hz)
    return Conditioned(deviations if sound.all() else deviations[sound], weights, holes)


def _best_covered(known: Flags) -> Ints:
    """MAX_SENSORS of them. Ties are spread over the list, as neighbours in it see much the same."""
    scattered = np.arange(len(known)) * GOLDEN_RATIO % 1
    return np.sort((scattered - np.count_nonzero(known, axis=1)).argsort()[:MAX_SENSORS])


def _coverage(known: Flags) -> tuple[Flags, Flags]:
    """The sensors that know about as much as the best one, and where any of them has a hole."""
    holes = np.zeros_like(known)
    padded = np.pad(known, ((0, 0), (1, 1)), constant_values=True)
    rows, edges = np.nonzero(padded[:, 1:] != padded[:, :-1])
    starts, ends = edges[::2], edges[1::2]
    at_edge = (starts == 0) | (ends == known.shape[1])
    long = (ends - starts > MAX_BRIDGED) | (at_edge & (ends - starts > 2))
    for row, start, end in zip(rows[::2][long], starts[long], ends[long], strict=True):
        holes[row, start:end] = True
    best = holes[holes[:, -WINDOW:].sum(1).argmin()]
    usable = ~(holes & ~best)[:, -WINDOW:].any(1)
    if usable.sum() > 2 * (whole := usable & ~(holes & ~best).any(1)).sum():
        return usable, holes[usable].any(0)
    return whole, best


def _bridge_kernel() -> Floats:
    """The inverse covariance of swings below 1.5 Hz that stand 40 dB above white noise."""
    hz = np.fft.rfftfreq(1024, 1 / RATE_HZ)
    kernel = np.fft.irfft(1 / (1 + 1e4 / (1 + (hz / 1.2) ** 8) + 1e2 / (hz**2 + 1e-4)))
    return np.concatenate([kernel[:512], np.zeros(1024)])


BRIDGE_KERNEL = _bridge_kernel()


def _bridged(samples: Floats, known: Flags, holes: Flags) -> Floats:
    """Short gaps get their likeliest values. A straight line would look like a disturbance."""
    time = np.arange(samples.shape[1])
    deviations = []
    patterns: dict[bytes, list[int]] = {}
    for row, pattern in enumerate(known):
        patterns.setdefault(pattern.tobytes(), []).append(row)
    fullest = sorted(patterns.values(), key=lambda rows: -np.count_nonzero(known[rows[0]]))
    for rows in fullest[:MAX_GAP_PATTERNS]:
        given = time[known[rows[0]]]
        values = samples[rows][:, given]
        values -= values[:, -1:]
        place = np.interp(time, given, np.arange(len(given)))
        below = place.astype(np.int64)
        above = np.minimum(below + 1, len(given) - 1)
        lines = values[:, below] + (values[:, above] - values[:, below]) * (place - below)
        gaps = time[~known[rows[0]] & ~holes]
        if len(gaps):
            lines[:, gaps] -= _curve(lines, gaps)
        deviations.append(lines)
    return np.concatenate(deviations)


def _curve(lines: Floats, gaps: Ints) -> Floats:
    reach = np.arange(-BRIDGE_REACH, BRIDGE_REACH + 1)
    near = np.clip(gaps[:, None] + reach, 0, lines.shape[1] - 1)
    pull = (lines[:, near] - lines[:, gaps, None]) @ BRIDGE_KERNEL[np.abs(reach)]
    return np.linalg.solve(BRIDGE_KERNEL[np.abs(gaps[:, None] - gaps)], pull.T).T


def _bends(deviations: Floats) -> Floats:
    """Twice each sample's distance from the line between its neighbours."""
    slopes = deviations[:, 1:] - deviations[:, :-1]
    bends = slopes[:, 1:] - slopes[:, :-1]
    return np.abs(bends, out=bends)


def _without_spikes(deviations: Floats, bends: Floats) -> Floats:
    """A spike stands out from its own second, which the fast swings after a fault do not."""
    rank = bends.shape[1] * 3 // 4
    usual = np.partition(bends, rank, axis=1)[:, rank]
    rows, at = np.nonzero(bends > 3 * usual[:, None])
    at += 1
    near = deviations[rows[:, None], (at[:, None] + np.arange(-8, 9)).clip(0, bends.shape[1] + 1)]
    expected = np.sort(near[:, 7:4:-1] + near[:, 9:12], axis=1)[:, 1] / 2
    nearby = np.maximum(np.sort(_bends(near), axis=1)[:, 5], usual[rows] / 2)
    spike = 2 * np.abs(near[:, 8] - expected) > tuning.SPIKE * nearby
    # The two samples at a leap also stand out, but the levels on each side of them differ more.
    before, after = np.sort(near[:, 5:8])[:, 1], np.sort(near[:, 9:12])[:, 1]
    spike &= np.abs(near[:, 8] - expected) > 0.75 * np.abs(after - before)
    deviations[rows[spike], at[spike]] = expected[spike]
    for end, inward in ((0, 1), (-1, -1)):
        wild = bends[:, end] > tuning.SPIKE * np.maximum(bends[:, end + inward], usual)
        deviations[wild, end] = deviations[wild, end + inward]
    return deviations


def _sound(bends: Floats, spiky: Ints) -> Flags:
    """Leaves out sensors that froze, or leapt, while the others did not."""
    flat = np.count_nonzero(bends == 0, axis=1)
    sound: Flags = flat <= 2 * flat.min() + FROZEN
    rough = bends[spiky]
    rows, at = np.nonzero(rough > tuning.SPIKE * rough.mean(1, keepdims=True))
    if len(at):
        moments = np.unique(at)
        around = (moments[:, None] + np.arange(-3, 4)).clip(0, bends.shape[1] - 1)
        others = np.sort(bends[sound][:, around].max(2), axis=0)[(sound.sum() - 1) // 2]
        leaps = rough[rows, at] > tuning.LEAP * others[moments.searchsorted(at)]
        # A leap is over at once. A swing that starts sharply at one plant goes on bending.
        after = (at[:, None] + np.arange(3, RATE_HZ)).clip(0, bends.shape[1] - 1)
        usual = np.median(bends[sound].mean(1))
        leaps &= np.median(rough[rows[:, None], after], axis=1) < tuning.LEAP * usual
        steady = sound.copy()
        steady[spiky[rows[leaps]]] = False
        if steady.any():
            return steady
    return sound
