"""Chooses the sensors that a fit can use, and weights each by its noise."""

from dataclasses import dataclass
from statistics import median

import numpy as np

from swingwatch.arrays import GOLDEN_RATIO, RATE_HZ, WINDOW_S, Flags, Floats, Ints, bridged
from swingwatch.estimator.area.algebra import lower_median
from swingwatch.estimator.area.kernels import Bends, bends
from swingwatch.estimator.area.mending import Mended, long_gaps, mend
from swingwatch.estimator.model import AMPLITUDE_MHZ
from swingwatch.estimator.tuning import fit as tuning
from swingwatch.native.swings import coverage
from swingwatch.signals.pace import LEAST_RATE

WINDOW = WINDOW_S * RATE_HZ
MAX_SENSORS = 64  # more add cost, and nothing to a few channels
MAX_GAP_PATTERNS = 12  # each costs a linear solve
MAX_BRIDGED, MAX_BRIDGED_AT_AN_END = 15, 2  # samples; a longer gap is a hole
MIN_KNOWN = 10 * RATE_HZ
NEWEST_S = 4  # a sensor speaks for the present if it has measured half of the last so many seconds
_NEWEST = np.array([NEWEST_S * RATE_HZ])
FROZEN = 30  # more samples without a bend than the liveliest sensor has
RESOLUTION_HZ = 1e-7
BRIDGE_REACH = 30


@dataclass(frozen=True)
class Conditioned:
    deviations_hz: Floats  # [sensor, sample]; inside a hole, a straight line
    weights: Floats  # [sensor], 1 for a sensor no noisier than most
    holes: Flags  # [sample]
    bridged_share: float = 0.0  # of its samples, which were filled in across short gaps

    def clear_of_bridges(self, modes: Floats) -> Floats:
        """Bridges err a little in step with the loudest mode, which looks like further modes."""
        amplitudes = modes[:, AMPLITUDE_MHZ]
        return np.asarray(modes[amplitudes >= self.bridged_share / 2 * amplitudes.max(initial=0)])


def condition(samples: Floats) -> Conditioned | None:
    """None if no sensor knows enough of the window, and of its end."""
    return choose_current(mend(samples))


def is_current(mended: Mended) -> Flags:
    """[sensor]: whether it measures often enough for the band, and up to the window's end."""
    newest = np.empty(len(mended.measured), np.float32)
    coverage(mended.measured, _NEWEST, newest)
    return np.asarray((newest >= 0.5) & (mended.rates_hz >= LEAST_RATE))


def choose_current(mended: Mended) -> Conditioned | None:
    usable = is_current(mended)
    return choose(mended if 0 not in usable.tobytes() else mended.of(usable))


def choose(mended: Mended) -> Conditioned | None:
    deviations, known = mended.deviations_hz, mended.known
    if not known.size:
        return None
    holes, bridged_share = np.zeros(known.shape[1], np.bool_), 0.0
    if 0 in known.tobytes():
        rows = _best_covered(known)
        usable, holes = _coverage(known[rows])
        if (~holes[-WINDOW:]).sum() < MIN_KNOWN:
            return None
        rows, deviations = _bridged(deviations, known, rows[usable], holes)
        bridged_share = np.count_nonzero(~(known[rows] | holes)) / deviations.size
    elif len(known) > MAX_SENSORS:
        deviations = deviations[_best_covered(known)]
    own = mended.bends if deviations is mended.deviations_hz else bends(deviations)
    sound = _sound(own)
    noise_hz = own.sums[sound] / own.sizes.shape[1] + RESOLUTION_HZ
    weights = np.minimum(1, lower_median(noise_hz) / noise_hz)
    kept = deviations if 0 not in sound.tobytes() else deviations[sound]
    return Conditioned(kept, weights, holes, bridged_share)


def _best_covered(known: Flags) -> Ints:
    """MAX_SENSORS of them. Ties are spread over the list, as neighbours in it see much the same."""
    if len(known) <= MAX_SENSORS:
        return np.arange(len(known))
    scattered = np.arange(len(known)) * GOLDEN_RATIO % 1
    return np.sort((scattered - np.count_nonzero(known, axis=1)).argsort()[:MAX_SENSORS])


def _coverage(known: Flags) -> tuple[Flags, Flags]:
    """The sensors that know about as much as the best one, and where any of them has a hole."""
    holes = long_gaps(known, MAX_BRIDGED + 1, MAX_BRIDGED_AT_AN_END + 1)
    if holes.tobytes() == holes[0].tobytes() * len(holes):  # as those of one stream are
        return np.ones(len(holes), np.bool_), holes[0]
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


def _bridged(deviations: Floats, known: Flags, rows: Ints, holes: Flags) -> tuple[Ints, Floats]:
    """The best known of these rows, with the likeliest values in their short gaps.

    A straight line there would look like a disturbance.
    """
    patterns: dict[bytes, list[int]] = {}
    flags, count = (known[rows] | holes).tobytes(), len(holes)
    for at, row in enumerate(rows.tolist()):
        patterns.setdefault(flags[at * count : (at + 1) * count], []).append(row)
    fullest = [patterns[own] for own in sorted(patterns, key=lambda own: own.count(0))]
    parts = []
    for own in fullest[:MAX_GAP_PATTERNS]:
        lines, given = deviations[own], known[own[0]] & ~holes
        if np.count_nonzero(holes):
            lines = bridged(lines, given)
        if len(gaps := np.flatnonzero(~(given | holes))):
            lines[:, gaps] -= _curve(lines, gaps)
        parts.append(lines)
    return np.concatenate(fullest[:MAX_GAP_PATTERNS]), (
        parts[0] if len(parts) == 1 else np.concatenate(parts)
    )


def _curve(lines: Floats, gaps: Ints) -> Floats:
    reach = np.arange(-BRIDGE_REACH, BRIDGE_REACH + 1)
    near = np.clip(gaps[:, None] + reach, 0, lines.shape[1] - 1)
    pull = (lines[:, near] - lines[:, gaps, None]) @ BRIDGE_KERNEL[np.abs(reach)]
    return np.linalg.solve(BRIDGE_KERNEL[np.abs(gaps[:, None] - gaps)], pull.T).T


def _sound(own: Bends) -> Flags:
    """Leaves out sensors that froze, or leapt, while the others did not."""
    sound: Flags = own.zeros <= 2 * min(own.zeros.tolist()) + FROZEN
    sizes, last = own.sizes, own.sizes.shape[1] - 1
    means = own.sums / (last + 1)
    if not np.count_nonzero(own.largest > tuning.SPIKE * means):
        return sound
    rows, at = np.divmod((sizes > tuning.SPIKE * means[:, None]).ravel().nonzero()[0], last + 1)
    moments = np.bincount(at).nonzero()[0]
    around = sizes.take(moments[:, None] + np.arange(-3, 4), 1, mode="clip")[sound]
    others = np.sort(around.max(2), axis=0)[(len(around) - 1) // 2]
    leaps = sizes[rows, at] > tuning.LEAP * others[moments.searchsorted(at)]
    if not np.count_nonzero(leaps):
        return sound
    # A leap is over at once. A swing that starts sharply at one plant goes on bending.
    rows, after = rows[leaps], np.minimum(at[leaps, None] + np.arange(3, RATE_HZ), last)
    is_calm = sizes[rows[:, None], after] < tuning.LEAP * median(means[sound].tolist())
    is_over = 2 * is_calm.sum(1) > after.shape[1]
    steady = sound.copy()
    steady[rows[is_over]] = False
    return steady if steady.any() else sound
