"""Finds the frequencies at which a signal swings, in spectra of ever shorter spans.

A long span places an old swing finely, and only a short one sees a new swing.
"""

from collections.abc import Callable
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Flags, Floats, Singles, hann
from swingwatch.estimator.area.detection.bank import CYCLES, TURNS, gain
from swingwatch.estimator.area.detection.signals import SAMPLES
from swingwatch.estimator.area.detection.sums import spectra
from swingwatch.estimator.tuning.detection import (
    GAP_LEAKAGE,
    LEAKAGE_SHARE,
    LEAST_HALF_CYCLES,
    PEAK_VALLEY_SHARE,
    SWING_OVER_AMBIENT,
)
from swingwatch.native import swings
from swingwatch.native.rows import interpolated

SPANS = [round(SAMPLES * 2 ** (-step / 2)) for step in range(13)]
PADDED = 2048
BINS = np.arange(int(1.15 * TURNS[-1] * PADDED)) / PADDED  # cycles a sample
_HALF_GAINS = gain(BINS) / 2 + 1e-9
_LEAST_GAINS = SWING_OVER_AMBIENT * _HALF_GAINS
_PLACES = np.interp(BINS, TURNS, np.arange(len(TURNS)))  # of the bins, among the filters
_ONE_ROW = np.zeros(len(SPANS), int)
MAIN_LOBE, SIDE_LOBES = 2, 5  # a Hann window's, in cycles a span
_UNSCALED = np.ones(len(BINS), np.float32)


class SpectralPeak(NamedTuple):
    turns: float  # cycles a sample
    width: float  # the same: one over how long it has swung
    is_clearest: Callable[[], bool]  # in its span's spectrum
    is_old: bool  # its span is longer than the last few cycles


def _taper(span: int) -> Singles:
    """[1, sample], over the last so many."""
    taper = np.zeros((1, SAMPLES), np.float32)
    taper[0, -span:] = hann(span) * (2 / (span + 1))
    return taper


_TAPERS = np.concatenate(list(map(_taper, SPANS)))
_LOBES = np.outer(PADDED / np.arange(SAMPLES + 1).clip(1), [MAIN_LOBE, SIDE_LOBES])  # by span


@lru_cache(maxsize=2)  # one for each view
def _spans(reach: int) -> tuple[list[int], Singles, Floats]:
    """Those that so many samples allow, each with its taper and the bins of its lobes."""
    spans, tapers = [reach, *[span for span in SPANS if span < 0.85 * reach]], _TAPERS
    if reach < SAMPLES:
        tapers = np.concatenate([_taper(reach), tapers[len(SPANS) + 1 - len(spans) :]])
    return spans, tapers, _LOBES.take(spans, 0)


def find_peaks(
    changes: Singles, known: Flags, ambient: Floats, low: float, high: float, told: list[float]
) -> list[SpectralPeak]:
    """`ambient` is an amplitude for each filter. The band's ends, and the frequencies of the
    swings that are already `told`, are in cycles a sample."""
    flags = known.tobytes()
    spans, tapers, lobes = _spans(SAMPLES - max(flags.find(1), 0))
    count = sum([2 * high * span > LEAST_HALF_CYCLES for span in spans])  # the rest hold no swing
    if not count:
        return []
    sizes = np.sqrt(spectra(changes, _ONE_ROW[:count], tapers[:count], PADDED, 0, _UNSCALED))
    interpolated(ambient, _PLACES, _LEAST_GAINS, least := np.empty(len(BINS)))  # of these sizes
    # Each top's span, size, bin and offset from that; the higher of the valleys in its main lobe;
    # and the largest size among its side lobes.
    tops, bins = np.empty((sizes.size // 2, 6)), (int(low * PADDED) + 1, int(high * PADDED) + 1)
    tops = tops[: swings.tops(sizes, least, lobes[:count], *bins, tops)]
    if not len(tops):
        return []
    if 0 in flags[-spans[0] :]:  # gaps spread some of the loudest swing to other frequencies
        places, loudness = tops[:, 0].astype(int), tops[:, 1] / _HALF_GAINS[tops[:, 2].astype(int)]
        np.maximum.at(loudest := np.zeros(len(spans)), places, loudness)
        tops = tops[loudness >= (np.minimum(GAP_LEAKAGE * (tapers @ ~known), 1) * loudest)[places]]
    peaks: list[SpectralPeak] = []
    taken = told.copy()
    for row, top, at, offset, valley, largest in sorted(tops.tolist(), key=lambda t: (t[0], -t[1])):
        span, turns = spans[place := int(row)], (at + offset) / PADDED
        stands_out = valley < PEAK_VALLEY_SHARE * top and LEAKAGE_SHARE * largest <= top
        if not stands_out or any(abs(at / PADDED - own) < MAIN_LOBE / span for own in taken):
            continue
        # How many share in the peak. A spike or a step puts all of it into one.
        half_cycles = swings.half_cycles(changes[-span:], tapers[place, -span:], turns)
        if half_cycles > LEAST_HALF_CYCLES:
            clearest = partial(_is_clearest, sizes[place], least, int(at), span)
            is_old = turns * span > 2 * CYCLES
            peaks.append(SpectralPeak(turns, 2 * turns / half_cycles, clearest, is_old))
            taken.append(turns)
    return peaks


def _is_clearest(sizes: Singles, least: Floats, at: int, span: int) -> bool:
    ratios = sizes / least
    return bool(ratios[at] > (1 - LEAKAGE_SHARE) * ratios[PADDED // span :].max())
