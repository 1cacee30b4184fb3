"""How steady the swing near each frequency is. This is what tells a tone from a poor mode.

Both give a sharp peak. But load noise makes a mode swell, fade and lose its phase, and a tone keeps
its size and its phase.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy import fft

from swingwatch.arrays import Complexes, Flags, Floats, Singles, medians
from swingwatch.estimator.area.ambient.trace import TICK_HZ

LENGTH, STEPS = 12288, 512  # of the padded traces in ticks, and of an envelope in steps of 7.2 s
SPANS = (12, 25, 50, 125, 500)  # in steps. All end now
LAG = 4  # steps over which a wandering tone still keeps its phase
HALF_BAND_HZ, HALF_BAND_SHARE = 0.012, 0.02  # these add. The share is of the centre's frequency
WIDE_HZ = 0.055  # half of a second band, in which a tone that wanders still keeps its size
_LINE_HZ = TICK_HZ / LENGTH
_APART_HZ = np.arange(-STEPS // 2, STEPS // 2, dtype=np.float32) * _LINE_HZ  # from a band's centre
_WIDE = np.exp(-0.5 * (_APART_HZ / WIDE_HZ) ** 8).astype(np.complex64)


def steadiness(signals: Singles, known: Flags, centres_hz: Floats, blends: Complexes) -> Floats:
    """[row, feature]. `signals` are [trace, tick], the newest first. `blends` are [row, trace]."""
    bands = sliding_window_view(fft.rfft(signals, LENGTH), STEPS, 1)
    firsts = np.rint(centres_hz / _LINE_HZ).astype(int) - STEPS // 2
    both = np.zeros((2, len(firsts), STEPS), np.complex64)  # the narrow band, and the wide one
    # Turning time round conjugates a spectrum, and so the blend that applies to it.
    for band, shares in zip(bands, blends.T.astype(np.complex64), strict=True):
        both[1] += band[firsts] * shares[:, None]
    apart = _APART_HZ / (HALF_BAND_HZ + HALF_BAND_SHARE * centres_hz[:, None]).astype(np.float32)
    both[0] = both[1] * np.exp(-0.5 * np.square(np.square(apart)).clip(max=40))
    both[1] *= _WIDE
    padded = np.zeros(LENGTH, np.float32)
    padded[: len(known)] = known[::-1][:LENGTH]
    is_known = padded.reshape(STEPS, -1).mean(1) > 0.7
    swings, ones = fft.ifft(both, overwrite_x=True), is_known.astype(np.float32)
    sizes = abs(swings) * ones + np.float32(1e-9)
    usual = medians(sizes[0].compress(is_known, 1)) if is_known.any() else sizes[0, :, 0]
    turns = swings[0] * (
        ones / sizes[0]
    )  # so that a ringdown counts for no more than other moments
    features = []
    for span in SPANS:
        count = max(np.count_nonzero(is_known[:span]), 1)
        own = sizes[..., :span]
        means = own.sum(2) / count
        scatters = abs(own - means[..., None]) @ ones[:span] / count / means
        line = abs(fft.fft(turns[:, :span], fft.next_fast_len(2 * span))).max(1) / count
        pairs = max(np.count_nonzero(is_known[LAG:span] & is_known[: span - LAG]), 1)
        kept = abs(np.vecdot(turns[:, LAG:span], turns[:, : span - LAG])) / pairs
        features += [np.log(means[0] / usual).clip(-4), np.log(means[1] / means[0])]
        features += list(np.log(scatters + 0.02))
        features += [-np.log(1.01 - line), -np.log(1.01 - kept)]
    return np.array(features).T
