"""Finds the moment at which the grid became another one, so that a model starts from there.

That is when a line is switched and frequencies move, or when other loads become the restless ones.
A mode's fall and a tone change only a narrow band, and are the tracker's business.
"""

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS
from swingwatch.estimator.tuning import ambient as tuning

_HZ = np.arange(PIECE_TICKS // 2 + 1) / PIECE_S
_BAND = (tuning.BAND_HZ[0] < _HZ) & (tuning.BAND_HZ[1] > _HZ)
LEAST_PIECES = 8  # on each side
_WHITE_TICKS = 800
_BLENDS = np.array([(1, 0), (0, 1), (0.5**0.5, 0.5**0.5), (0.5**0.5, -(0.5**0.5))])


def find_break(errors: Floats, calm: Flags) -> int:
    """The first tick after it, or 0, by a likelihood ratio of the spectra on each side."""
    errors = (errors * calm).T.reshape(-1, PIECE_TICKS, len(errors))
    pieces = np.flatnonzero(errors.all((1, 2)))
    swings = np.fft.rfft(errors[pieces], axis=1)[:, _BAND]
    # Loads that all grow alike change nothing.
    swings /= np.sqrt(np.median(np.vecdot(swings, swings).real, axis=1))[:, None, None]
    products = swings[..., None] * swings[..., None, :].conj()
    split = len(products) > 2 * LEAST_PIECES and _best_split(products)
    return int(pieces[split]) * PIECE_TICKS if split else 0


def is_white(errors: Floats, weights: Floats) -> bool:
    """Whether a predictor's latest errors show nothing new, in any narrow or wide band."""
    swings = np.fft.rfft((errors * np.sqrt(weights))[:, -_WHITE_TICKS:], _WHITE_TICKS)[:, 20:276]
    powers = abs(_BLENDS @ swings if len(swings) == 2 else swings) ** 2
    levels = [powers.reshape(-1, bins).mean(1) / powers.mean() for bins in (1, 8, 32)]
    gains = [powers.size / len(own) * (own - 1 - np.log(own))[own.argmax()] for own in levels]
    return bool(max(gains) < tuning.NEWS_GAIN)


def find_shift(turns: Floats) -> tuple[int, float, Flags]:
    """The first piece after the likeliest jump of frequencies, its log likelihood, and its modes.

    `turns` are those of `turns_of`, which show it far sooner than a spectrum does.
    """
    # A loud tone swamps every mode's regression, so no piece counts for much more than usual.
    usual = 3 * np.sort(turns[:, 1:], axis=0)[(len(turns) - 1) * 3 // 5] + 1e-9
    turns = turns / (turns[:, 1:] / usual).max(2, keepdims=True, initial=1) ** 2
    (pulls, owns), known = turns.cumsum(0).swapaxes(0, 1), turns[:, 1].any(1).cumsum()
    before, after = owns + 1, owns[-1] - owns + 1
    squares = ((pulls[-1] - pulls) / after - pulls / before) ** 2 / 2
    variances = 1 / before + 1 / after
    # A tone pulls the mode beside it, so one mode alone says only so much, unless it lasts.
    most = tuning.LONE_SHIFT_GAIN * (1 + (known[-1] - known) * PIECE_S / tuning.LONE_SHIFT_S)
    gains = np.minimum(squares / (variances + tuning.SHIFT_BY_DRIFT**2) - 0.5, most[:, None])
    best = gains[gains.sum(1).argmax()]
    is_common = best.sum() - best.max() > tuning.COMMON_SHIFT_GAIN
    return (
        int((squares / variances).sum(1).argmax()) + 1,
        best.sum(),
        (best == best.max()) | is_common,
    )


def since_move_s(turns: Floats, shifts: Floats) -> Floats:
    """[mode]: the seconds since its frequency seems to have left its shift, or else infinity.

    A well damped mode is as wide as a move, which so takes minutes to prove. A hint is enough to
    end its span, which stays too short for a figure while the hint lasts.
    """
    pulls, weights = turns[::-1][: tuning.MOVE_PIECES, ..., None].swapaxes(0, 1)
    tried = shifts[:, None] + 2 * np.pi * tuning.MOVE_HZ * np.array([0, -1, 1])
    gains = tried * (pulls - weights * tried / 2)
    gains = np.log(np.exp(gains - gains.max(2, keepdims=True)) + tuning.FLUKE)
    leads = (gains[..., 1:] - gains[..., :1]).cumsum(0).max(2)
    since_s = np.minimum((leads.argmax(0) + 1) * PIECE_S, tuning.LEAST_SPAN_S - PIECE_S)
    return np.where(leads.max(0) > tuning.MOVE_GAIN, since_s, np.inf)


def turns_of(pieces: Floats) -> Floats:
    """[piece, pull or weight, mode]: what a predictor's evidence says of the frequencies."""
    return np.stack([pieces[:, 0, 2::2], np.diagonal(pieces, 0, 1, 2)[:, 2::2]], 1)


def _best_split(products: np.ndarray) -> int:
    count, unknowns = len(products), products.shape[2] ** 2 * (products.shape[1] - 2)
    counts = np.arange(LEAST_PIECES, count - LEAST_PIECES + 1)
    before, whole = products.cumsum(0)[counts - 1], products.sum(0, keepdims=True)

    def misfits(sums: np.ndarray, pieces: np.ndarray) -> Floats:
        return np.asarray(
            pieces[:, None] * np.linalg.slogdet(sums / pieces[:, None, None, None])[1]
        )

    gains = misfits(whole, np.array([count])) - misfits(before, counts)
    gains -= misfits(whole - before, count - counts)
    broad = gains.sum(1) - (gains[:, 1:] + gains[:, :-1]).max(1)
    drift = tuning.BREAK_GAIN_S * PIECE_S * counts * (count - counts) / count
    margins = broad - unknowns / 2 - tuning.BREAK_GAIN - drift
    return int(counts[broad.argmax()]) if margins.max() > 0 else 0
