"""A design that lost: an area's own ambient modes as a prior on its ringdown's frequencies.

journal/known-tones-and-modes.md has its figures. `bench replay --ambient-prior` runs it.
"""

from contextlib import AbstractContextManager
from functools import partial
from unittest.mock import patch

import numpy as np

from swingwatch.arrays import RATE_HZ, Complexes, Floats
from swingwatch.estimator.area import refine
from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.area.ambient.trace import MARGIN_S, PIECE_S, make_piece
from swingwatch.estimator.area.priors import TAILS
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.area.spectrum import SpanSpectrum
from swingwatch.estimator.model import ERROR_PCT, HZ, no_modes
from swingwatch.simulator.world import World

PIECES = range(10, 60)  # a quarter of an hour
SENSORS = 6
DOUBT = 2.0  # times the ambient reading's own error
REACH_RAD_S = 0.35


def ambient_modes(calm: World, area: int) -> Floats:
    """From its own trace alone. With a partner's, a liar could move an honest vote."""
    from_s = PIECES.start * PIECE_S - MARGIN_S
    whole = calm.samples(area, from_s, PIECES.stop * PIECE_S + MARGIN_S)[:SENSORS]

    def samples(start_s: float, end_s: float) -> Floats:
        return whole[:, round((start_s - from_s) * RATE_HZ) : round((end_s - from_s) * RATE_HZ)]

    trace = np.concatenate([make_piece(samples, number) for number in PIECES])
    fit = fit_traces(trace, newest=PIECES.stop - 1)
    return fit.local.modes if fit else no_modes()


def knowing(modes: Floats) -> AbstractContextManager[object]:
    return patch.object(refine, "Ringdown", partial(_Informed, modes))


class _Informed(Ringdown):
    """Each known mode draws the nearest pole. The prior is Student's, so data can overrule it."""

    def __init__(self, known: Floats, spectrum: SpanSpectrum, guesses: Complexes) -> None:
        super().__init__(spectrum, guesses)
        self._omegas = 2 * np.pi * known[:, HZ]
        self._spreads = DOUBT * np.hypot(self._omegas * known[:, ERROR_PCT] / 100, 0.01)

    def _set_step_priors(self, terms: Floats, first: int) -> None:
        super()._set_step_priors(terms, first)
        (ridge, bias), omegas = terms, self.modes.poles.imag
        for omega, spread in zip(self._omegas, self._spreads, strict=True):
            mode = abs(omegas - omega).argmin()
            apart = omega - omegas[mode]
            if mode and abs(apart) <= min(REACH_RAD_S, abs(self._omegas - omegas[mode]).min()):
                unlike = max(apart**2 - self.modes.decay_variances[mode] * self.variance, 0)
                pull = (TAILS + 1) / (TAILS * spread**2 + unlike)
                ridge[mode - len(omegas)] += pull
                bias[mode - len(omegas)] += pull * apart
