"""Whether a PMU is on an energised line, for streams and files alike.

A line that is switched out goes on sending an induced voltage, and a frequency that is taken from
its noisy angle. The voltage decides, and the PMU's other signals follow.
journal/dead-lines.md has the trials behind the limits.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from operator import truediv
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import fft

from swingwatch.arrays import INDUCED_KV, LIVE_SHARE, Flags, Floats, bridged, hann, ranges

RATED_SHARE = 1 / 3  # of a voltage's rating. Under it, the line is dead
NEIGHBOUR_SHARE = 0.04  # the same without a rating, of the highest voltage beside it
MOST_KV = 1000.0  # a higher one is garbage, and no level to compare with
MOST_NOISE = 0.01  # of a live voltage. It is all the error that the standard allows a PMU
STEADY = 1 + 4 * MOST_NOISE  # noise spreads over four times its deviation, or more
LOW_NOISE = 0.001  # the same, of one that is suspect for being so low
# A frequency that moves by less from sample to sample, and in all, is not taken from noise.
SMOOTH_STEP_HZ, SMOOTH_RANGE_HZ = 0.003, 0.5
# The same for its steps' spectrum, at a rank that coloured noise reaches but no swing does.
SMOOTH_FLOOR_HZ, FLOOR_QUANTILE = 0.0056, 0.8
TONE_BINS = 7  # a swing has most of its power in so many
# An open line rings with its reactors so far from nominal, or jumps there as no grid can.
RINGING_HZ, JUMP_HZ = 0.5, 0.7
FADED, FADING, RECOVERS = 0.5, 0.9, 0.1  # of its voltage's level
STILL_FALLING = 0.95  # of the second before. An island's voltage sags too, but then settles
DEAD_STATIONS = (
    "stations are unwatched while their voltage is dead or noise (if a low one is live, give its"
    " rated_kv in a map)"
)


@dataclass(frozen=True)
class Ratings:
    """What is known of each PMU's voltage, beyond the samples in hand."""

    rated_kv: Floats  # to neutral, by the map. NaN where it gives none
    has_spare: Flags  # it has a second voltage, from which its frequency may be taken
    level_kv: Floats  # the highest that it keeps up elsewhere in a file, or 0

    @cached_property
    def surely_live_kv(self) -> float:
        """No steady voltage over this is dead, which spares most windows a closer look."""
        limits_kv = np.fmax(RATED_SHARE * self.rated_kv, LIVE_SHARE * self.level_kv)
        return float(limits_kv.max(initial=INDUCED_KV))


class Dead(NamedTuple):
    """[PMU, sample]"""

    voltage: Flags
    frequency: Flags  # and its angle
    power: Flags


def to_neutral_kv(rated_kv: str) -> float:
    """From a map's cell."""
    return float(rated_kv or "nan") / 3**0.5


def lowest_rating_kv(cells: Sequence[str]) -> float:
    """Of voltages that may each serve as a PMU's main one. NaN if the first has no rating. Another
    that has none is taken to be live above what lines induce."""
    ratings_kv = (to_neutral_kv(own) if own else INDUCED_KV / RATED_SHARE for own in cells)
    return min(ratings_kv) if cells[0] else math.nan


def levels_kv(kv: NDArray[Any], rate: int) -> Floats:
    """[PMU]: the highest voltage that it keeps up for most of a second, or 0."""
    middles = _by_second(kv, rate)
    return np.asarray(np.where(middles < MOST_KV, middles, 0).max(1, initial=0), np.float64)


def _by_second(values: NDArray[Any], rate: int) -> NDArray[Any]:
    """[row, second]: the median of the known samples."""
    seconds = np.sort(values.reshape(len(values), -1, rate))  # NaN comes last
    middle = np.isfinite(seconds).sum(2, keepdims=True) // 2
    return np.take_along_axis(seconds, middle, 2)[..., 0]


def find_dead(
    kv: NDArray[Any],
    hz: NDArray[Any] | None,
    rate: int,
    ratings: Ratings,
    highest_kv: Callable[[], float],
) -> Dead | None:
    """From [PMU, sample] over whole seconds. None if all are live.

    `highest_kv` gives the highest voltage in the area or file, and is seldom called.
    """
    lows, highs, _ = (figures := ranges(kv)).tolist()
    is_high = ratings.surely_live_kv < min([*lows, MOST_KV]) and max([*highs, 0]) < MOST_KV
    if is_high and max(map(truediv, highs, lows), default=1) < STEADY:
        return None
    lows, highs = figures[0].clip(0, MOST_KV), np.maximum(figures[1], 0)
    is_suspect = (lows < RATED_SHARE * ratings.rated_kv) | (lows < LIVE_SHARE * ratings.level_kv)
    is_suspect |= lows == 0
    is_suspect |= highs - lows > 4 * lows * np.where(lows < INDUCED_KV, LOW_NOISE, MOST_NOISE)
    if not np.count_nonzero(is_suspect):
        return None
    dead = Dead(*np.zeros((3, *kv.shape), np.bool_))
    for row in is_suspect.nonzero()[0].tolist():
        own = kv[row].astype(np.float64)
        if np.isfinite(rated_kv := ratings.rated_kv[row]):
            is_off, is_low = own < RATED_SHARE * rated_kv, np.zeros(len(own), np.bool_)
        else:
            level_kv = max(ratings.level_kv[row], levels_kv(own[None], rate)[0])
            is_low = own < LIVE_SHARE * level_kv
            is_off = is_low & (own < INDUCED_KV)
        if hz is not None:
            is_off |= _is_ringing(own, hz[row], rate)
        is_off &= own > 0  # exactly 0 may only stand for a lost value
        rest = (own > 0) & (own < np.inf) & ~is_off
        is_noise = (own == 0) | _are_noise(own, rest & is_low, LOW_NOISE)
        if np.isnan(rated_kv) and highs[row] < INDUCED_KV:
            is_rough = _are_noise(own, rest, LOW_NOISE)
            is_noise |= is_rough & (is_rough.any() and highs[row] < NEIGHBOUR_SHARE * highest_kv())
        is_noise |= _are_noise(own, rest & ~is_noise, MOST_NOISE)
        dead.voltage[row] = is_dead = _with_the_gaps(is_off | is_noise, np.isnan(own), rate)
        # A noisy voltage may be a live one from a bad transformer. Only a sound frequency shows it.
        is_sure = is_off.any() and not ratings.has_spare[row]
        if is_sure or hz is None or not _is_smooth(np.where(is_dead, hz[row], np.nan)):
            dead.frequency[row] = is_dead
            dead.power[row] = is_dead & ~ratings.has_spare[row]
    return dead if dead.voltage.any() else None


def _are_noise(kv: Floats, among: Flags, most: float) -> Flags:
    """Those samples, or none. Most of noise's changes are large, unlike a fault's, and so is most
    of its spectrum, unlike a swing's."""
    given, none = np.flatnonzero(among), np.zeros(len(kv), np.bool_)
    if len(given) < 10:
        return none
    shares = kv[given] / np.median(kv[given])
    if np.median(abs(np.diff(shares))) < most:
        return none
    line = bridged(kv, among)[given[0] : given[-1] + 1] / np.median(kv[given])
    floor = np.median(powers := _spectrum(line))
    # Lost frames spread a little of a large swing over the whole spectrum.
    is_whole = len(given) == len(line)
    return among if floor > most**2 and (is_whole or floor > powers.mean() / 3) else none


def _with_the_gaps(is_dead: Flags, is_missing: Flags, rate: int) -> Flags:
    """A voltage with fewer rows than its frequency speaks for the second after each."""
    if not is_missing.any():
        return is_dead
    at = np.arange(len(is_dead))
    latest = np.maximum.accumulate(np.where(is_missing, is_missing.argmin(), at))
    return np.asarray(is_dead[latest] & (abs(at - latest) <= rate))


def _is_ringing(kv: Floats, hz: NDArray[Any], rate: int) -> Flags:
    """The seconds in which an opened line's voltage fades at a frequency of its own, and the two
    beside them. A live voltage that dips, even in a pole slip, comes back."""
    levels, own_hz = _by_second(np.array([kv, hz]), rate)
    found, level = np.zeros(len(levels), np.bool_), levels_kv(kv[None], rate)[0]
    with np.errstate(all="ignore"):  # garbage may overflow
        is_apart = abs(own_hz[:, None] - [0, 50, 60]).min(1) > RINGING_HZ
        is_faded = levels < FADED * level
        edges = np.flatnonzero(np.diff(is_apart | is_faded, prepend=False, append=False))
        for first, end in edges.reshape(-1, 2).tolist():
            own, before = levels[first:end], max(first - 1, 0)
            if len(own) < 2 or (own - np.fmin.accumulate(own) > RECOVERS * level).any():
                continue
            has_jumped = abs(own_hz[first + 1] - own_hz[before]) > JUMP_HZ and is_apart[first]
            is_fading = own[-1] < FADING * level and own[-1] < own[0]
            is_fading &= is_faded[end - 1] or own[-1] < STILL_FALLING * own[-2]
            has_faded = is_apart[first] and is_faded[end - 1] and own[-1] < FADING * own[0]
            found[before : end + 1] |= has_faded or (has_jumped and is_fading)
    return found.repeat(rate)


def _is_smooth(hz: NDArray[Any]) -> bool:
    """A swing takes large steps too, but leaves most of their spectrum low."""
    if len(given := np.flatnonzero(known := np.isfinite(hz))) < 2:
        return True
    with np.errstate(all="ignore"):  # garbage may overflow
        is_near = np.ptp(hz[given]) < SMOOTH_RANGE_HZ
        if is_near and np.median(abs(np.diff(hz[given]))) < SMOOTH_STEP_HZ:
            return True
        powers = _spectrum(np.diff(bridged(hz, known)[given[0] : given[-1] + 1]))
        is_tone = np.sort(powers)[-TONE_BINS:].sum() > powers.sum() / 2
        # Lost frames spread a little of a large swing over the whole spectrum.
        lost = 1 - len(given) / (given[-1] + 1 - given[0])
        spread = is_tone * min(8 * lost, 0.5) * powers.mean()
        is_clean = np.quantile(powers, FLOOR_QUANTILE) < SMOOTH_FLOOR_HZ**2 + spread
        return bool(len(powers) > 4 * TONE_BINS and is_clean and (is_near or is_tone))


def _spectrum(values: Floats) -> Floats:
    """White noise has its variance in each bin."""
    taper = hann(len(values))
    return np.asarray(abs(fft.rfft((values - values.mean()) * taper)) ** 2 / (taper @ taper))
