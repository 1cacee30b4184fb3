"""Refines guessed poles pass by pass, while it learns the noise and which poles the data need."""

import numpy as np

from swingwatch.arrays import Complexes
from swingwatch.estimator.area import order, priors
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.modes import Modes
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.area.spectrum import SpanSpectrum
from swingwatch.estimator.tuning import fit as tuning


def refine(
    spectrum: SpanSpectrum,
    guesses: Complexes,
    onset_ago_s: float | None = None,
    spread_rad: float = 0,
) -> Ringdown:
    """`onset_ago_s` counts back from the span, if one was seen. The modes' first phases lie within
    about `spread_rad` of those that it gives."""
    ringdown = Ringdown(spectrum, np.array([tuning.SLOW_POLE, *guesses.tolist()]))
    ringdown.step(move_poles=False)
    ringdown.noise.begin(ringdown.modes, ringdown.fit)
    ringdown.modes = order.within_room(ringdown)
    ringdown.step()
    if onset_ago_s is not None and spread_rad:
        for _ in range(tuning.FREE_PASSES):
            _pass(ringdown, tuning.NEEDED)
        _find_line(ringdown, onset_ago_s, spread_rad)
    if ringdown.line:
        _seek_modes(ringdown)
    settle(ringdown, 1 if ringdown.line else 2)
    return ringdown


def settle(ringdown: Ringdown, least_passes: int) -> None:
    """Passes until no pole goes or moves, and no pair is left that cannot be told apart."""
    while True:
        due = least_passes
        for _ in range(tuning.FINAL_PASSES):
            due = 1 if _pass(ringdown, tuning.NEEDED_FINAL) else due - 1
            if due <= 0 and ringdown.settled:
                break
        if not (merged := order.without_an_unresolved_pair(ringdown)):
            return
        ringdown.modes, least_passes = merged, 2
        ringdown.step()


def _find_line(ringdown: Ringdown, onset_ago_s: float, spread_rad: float) -> None:
    modes = ringdown.modes
    variances = ringdown.fit.unknowns[1, : 2 * modes.starts.size].reshape(2, *modes.starts.shape)
    since_onset = (modes.decay_variances * onset_ago_s**2)[:, None] * squared(modes.starts)
    doubts = ((variances[0] + variances[1]) / 2 + since_onset) * ringdown.variance
    ringdown.line = priors.find_line(modes, doubts, onset_ago_s, spread_rad)


def _seek_modes(ringdown: Ringdown) -> None:
    """Settles the modes in line with the onset, and adds those that are missing."""
    births, due = tuning.BIRTHS, 2  # a change takes two passes to show
    for number in range(tuning.SEEKING_PASSES):
        at_rest = number >= due and ringdown.settled
        born = order.missing_mode(ringdown) if births and (at_rest or number > due + 2) else None
        if at_rest and not born:
            return
        births -= bool(born)
        if _pass(ringdown, tuning.NEEDED_SOUGHT, born):
            due = number + 2


def _pass(ringdown: Ringdown, needed: float, born: Modes | None = None) -> bool:
    """Learns from the last solve, and solves again. True if the number of modes changed."""
    before = ringdown.modes
    ringdown.noise.learn(before, ringdown.fit)
    priors.pull_decays_together(before, ringdown.variance)
    ringdown.modes = order.pruned(before, ringdown.variance, needed)
    if born:
        ringdown.modes += born
    ringdown.step()
    return ringdown.modes is not before
