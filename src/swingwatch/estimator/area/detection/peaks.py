"""Finds the frequencies at which a signal swings, in spectra of ever shorter spans.

A long span places an old swing finely, and only a short one sees a new swing.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from scipy import fft

from swingwatch.arrays import Flags, Floats, Ints, hann
from swingwatch.estimator.area.detection.bank import CYCLES, TURNS, gain
from swingwatch.estimator.area.detection.signals import SAMPLES, Singles
from swingwatch.estimator.tuning.detection import (
    GAP_LEAKAGE,
    LEAKAGE_SHARE,
    LEAST_HALF_CYCLES,
    PEAK_VALLEY_SHARE,
    SWING_OVER_AMBIENT,
)

SPANS = np.rint(SAMPLES * 2 ** (-np.arange(13) / 2)).astype(np.int64)
PADDED = 2048
BINS = np.arange(int(1.15 * TURNS[-1] * PADDED)) / PADDED  # cycles a sample
_HALF_GAINS = gain(BINS) / 2 + 1e-9
MAIN_LOBE, SIDE_LOBES = 2, 5  # a Hann window's, in cycles a span
_TIME = np.arange(SAMPLES, dtype=np.float32)


class SpectralPeak(NamedTuple):
    turns: float  # cycles a sample
    width: float  # the same: one over how long it has swung
    is_clearest: bool  # in its span's spectrum
    is_old: bool  # its span is longer than the last few cycles


def _tapers(spans: Ints) -> Singles:
    tapers = np.zeros((len(spans), SAMPLES), np.float32)
    for taper, span in zip(tapers, spans.tolist(), strict=True):
        taper[-span:] = hann(span) * (2 / (span + 1))
    return tapers


_TAPERS = _tapers(SPANS)


def find_peaks(
    changes: Singles, known: Flags, ambient: Floats, band: Floats, told: list[float]
) -> list[SpectralPeak]:
    """`ambient` is an amplitude for each filter. The band, and the frequencies of the swings that
    are already `told`, are in cycles a sample."""
    spans, tapers = SPANS, _TAPERS
    if (reach := SAMPLES - int(known.argmax())) < SAMPLES:
        shorter = 0.85 * reach > SPANS
        spans = np.append(reach, SPANS[shorter])
        tapers = np.vstack([_tapers(spans[:1]), _TAPERS[shorter]])
    count = np.count_nonzero(2 * band[1] * spans > LEAST_HALF_CYCLES)  # shorter ones hold no swing
    spans, tapers = spans[:count], tapers[:count]
    centred = changes - (tapers @ changes)[:, None]
    sizes = np.abs(fft.rfft(tapers * centred, PADDED)[:, : len(BINS)])
    usual = _HALF_GAINS * np.interp(BINS, TURNS, ambient)  # of these sizes
    first, last = int(band[0] * PADDED) + 1, int(band[1] * PADDED) + 1
    inner = sizes[:, first:last]
    tops = (inner > sizes[:, first - 1 : last - 1]) & (inner >= sizes[:, first + 1 : last + 1])
    tops &= inner > SWING_OVER_AMBIENT * usual[first:last]
    if not known.all():  # gaps spread some of the loudest swing to other frequencies
        swings = inner / _HALF_GAINS[first:last] * tops
        tops &= swings >= (np.minimum(GAP_LEAKAGE * (tapers @ ~known), 1) * swings.max(1))[:, None]
    peaks: list[SpectralPeak] = []
    taken = told.copy()
    for place, at in _loudest_first(inner, tops, first):
        span, size = int(spans[place]), sizes[place]
        if any(abs(at / PADDED - turns) < MAIN_LOBE / span for turns in taken):
            continue
        if _stands_out(size, at, PADDED / span):
            below, top, above = size[at - 1 : at + 2].tolist()
            turns = (at + (above - below) / (2 * (2 * top - below - above))) / PADDED
            if (half_cycles := _half_cycles(centred[place, -span:], turns)) > LEAST_HALF_CYCLES:
                ratios = size / usual
                clearest = ratios[at] > (1 - LEAKAGE_SHARE) * ratios[PADDED // span :].max()
                is_old = turns * span > 2 * CYCLES
                peaks.append(SpectralPeak(turns, 2 * turns / half_cycles, clearest, is_old))
                taken.append(turns)
    return peaks


def _loudest_first(sizes: Singles, tops: Flags, first: int) -> Iterator[tuple[int, int]]:
    places, bins = np.divmod(np.flatnonzero(tops), tops.shape[1])
    order = np.lexsort((-sizes[places, bins], places))
    return zip(places[order].tolist(), (bins[order] + first).tolist(), strict=True)


def _stands_out(sizes: Singles, at: int, bins_a_cycle: float) -> bool:
    lobe, lobes = round(MAIN_LOBE * bins_a_cycle), round(SIDE_LOBES * bins_a_cycle)
    top = float(sizes[at])
    return bool(
        sizes[max(at - lobe, 1) : at + 1].min() < PEAK_VALLEY_SHARE * top
        and sizes[at : at + lobe + 1].min() < PEAK_VALLEY_SHARE * top
        and LEAKAGE_SHARE * sizes[max(at - lobes, 0) : at + lobes].max() <= top
    )


def _half_cycles(changes: Singles, turns: float) -> float:
    """How many half cycles share in the peak. A spike or a step puts all of it into one."""
    phases = 2 * math.pi * turns * _TIME[: len(changes)]
    phases -= math.atan2(changes @ np.sin(phases), changes @ np.cos(phases))
    halves = (phases / math.pi + 1.5).astype(np.int64)
    shares = np.bincount(halves, changes * np.cos(phases))
    return float(shares.sum() ** 2 / (shares @ shares))
