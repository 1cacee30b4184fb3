"""Finds the frequencies at which a signal swings, in spectra of ever shorter spans.

A long span places an old swing finely, and only a short one sees a new swing.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Flags, Floats, hann
from swingwatch.estimator.area.detection.bank import CYCLES, TURNS, gain
from swingwatch.estimator.area.detection.signals import SAMPLES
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
_GAINS = gain(BINS) + 1e-9
MAIN_LOBE, SIDE_LOBES = 2, 5  # a Hann window's, in cycles a span
_TIME = np.arange(SAMPLES)


class SpectralPeak(NamedTuple):
    turns: float  # cycles a sample
    width: float  # the same: one over how long it has swung
    is_clearest: bool  # in its span's spectrum
    is_old: bool  # its span is longer than the last few cycles


def _tapers(spans: np.ndarray) -> Floats:
    tapers = np.zeros((len(spans), SAMPLES))
    for taper, span in zip(tapers, spans, strict=True):
        taper[-span:] = hann(span)
    return np.asarray(tapers / tapers.sum(1, keepdims=True))


_TAPERS = _tapers(SPANS)


def find_peaks(changes: Floats, known: Flags, ambient: Floats, band: Floats) -> list[SpectralPeak]:
    """`ambient` is an amplitude for each filter, and `band` is in cycles a sample."""
    spans, tapers = SPANS, _TAPERS
    if (reach := SAMPLES - int(known.argmax())) < SAMPLES:
        spans = np.r_[reach, SPANS[0.85 * reach > SPANS]]
        tapers = _tapers(spans)
    centred = changes - (tapers @ changes)[:, None]
    sizes: Floats = 2 * np.abs(np.fft.rfft(tapers * centred, PADDED)[:, : len(BINS)])
    ratios = sizes / (_GAINS * np.interp(BINS, TURNS, ambient))
    tops = (sizes[:, 1:-1] > sizes[:, :-2]) & (sizes[:, 1:-1] >= sizes[:, 2:])
    tops &= ratios[:, 1:-1] > SWING_OVER_AMBIENT
    tops &= (band[0] <= BINS[1:-1]) & (band[1] >= BINS[1:-1])
    if not known.all():  # gaps spread some of the loudest swing to other frequencies
        swings = sizes[:, 1:-1] / _GAINS[1:-1] * tops
        leaked = np.minimum(GAP_LEAKAGE * (tapers @ ~known), 1) * swings.max(1)
        tops &= swings >= leaked[:, None]
    peaks: list[SpectralPeak] = []
    for place, at in _loudest_first(sizes[:, 1:-1], tops):
        span, size = int(spans[place]), sizes[place]
        if any(abs(at / PADDED - peak.turns) < MAIN_LOBE / span for peak in peaks):
            continue
        if _stands_out(size, at, PADDED / span):
            below, top, above = size[at - 1 : at + 2].tolist()
            turns = (at + (above - below) / (2 * (2 * top - below - above))) / PADDED
            half_cycles = _half_cycles(centred[place, -span:], turns)
            if half_cycles > LEAST_HALF_CYCLES:
                clearest = (
                    ratios[place, at] > (1 - LEAKAGE_SHARE) * ratios[place, PADDED // span :].max()
                )
                peaks.append(
                    SpectralPeak(
                        turns, 2 * turns / half_cycles, clearest, turns * span > 2 * CYCLES
                    )
                )
    return peaks


def _loudest_first(sizes: Floats, tops: np.ndarray) -> Iterator[tuple[int, int]]:
    places, bins = np.nonzero(tops)
    order = np.lexsort((-sizes[places, bins], places))
    return zip(places[order].tolist(), (bins[order] + 1).tolist(), strict=True)


def _stands_out(sizes: Floats, at: int, bins_a_cycle: float) -> bool:
    lobe, lobes = round(MAIN_LOBE * bins_a_cycle), round(SIDE_LOBES * bins_a_cycle)
    if sizes[at] < LEAKAGE_SHARE * sizes[max(at - lobes, 0) : at + lobes].max():
        return False
    valley = max(sizes[max(at - lobe, 1) : at + 1].min(), sizes[at : at + lobe + 1].min())
    return bool(valley < PEAK_VALLEY_SHARE * sizes[at])


def _half_cycles(changes: Floats, turns: float) -> float:
    """How many half cycles share in the peak. A spike or a step puts all of it into one."""
    phases = turns * _TIME[: len(changes)]
    terms = changes * np.exp(-2j * np.pi * phases)
    total = complex(terms.sum())
    halves = (2 * phases + np.angle(total) / np.pi + 1.5).astype(np.int64)
    shares = np.bincount(halves, (terms / total).real)
    return float(1 / (shares @ shares))
