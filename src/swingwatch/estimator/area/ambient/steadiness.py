"""How steady the swing near each frequency is. This is what tells a tone from a poor mode.

Both give a sharp peak. But load noise makes a mode swell, fade and lose its phase, and a tone keeps
its size and its phase.
"""

import numpy as np
from scipy import fft

from swingwatch.arrays import Complexes, Flags, Floats
from swingwatch.estimator.area.ambient.trace import TICK_HZ

LENGTH, STEPS = 12288, 512  # of the padded traces in ticks, and of an envelope in steps of 7.2 s
SPANS = (12, 25, 50, 125, 500)  # in steps. All end now
LAG = 4  # steps over which a wandering tone still keeps its phase
HALF_BAND_HZ, HALF_BAND_SHARE = 0.012, 0.02  # these add. The share is of the centre's frequency
WIDE_HZ = 0.055  # half of a second band, in which a tone that wanders still keeps its size
_LINE_HZ = TICK_HZ / LENGTH
_LINES = np.rint(fft.fftfreq(STEPS) * STEPS).astype(int)
_WIDE = np.exp(-0.5 * (_LINES * _LINE_HZ / WIDE_HZ) ** 8).astype(np.float32)


def steadiness(signals: Floats, known: Flags, centres_hz: Floats, blends: Complexes) -> Floats:
    """[row, feature]. `signals` are [trace, tick], and `blends` are [row, trace]."""
    newest_first = signals[:, ::-1].astype(np.float32)
    lines = np.rint(centres_hz / _LINE_HZ).astype(int)[:, None] + _LINES
    spectra = fft.rfft(newest_first, LENGTH)[:, lines]
    apart = _LINES * _LINE_HZ / (HALF_BAND_HZ + HALF_BAND_SHARE * centres_hz[:, None])
    # Turning time round conjugates a spectrum, and so the blend that applies to it.
    blended = np.einsum("rt,trl->rl", blends.astype(np.complex64), spectra)
    shares = np.zeros(LENGTH, np.float32)
    shares[: len(known)] = known[::-1][:LENGTH]
    is_known = shares.reshape(STEPS, -1).mean(1) > 0.7
    passed = np.exp(-0.5 * np.square(np.square(apart.astype(np.float32))).clip(max=40))
    swings = fft.ifft(blended * passed) * is_known
    sizes = abs(swings) + np.float32(1e-9)
    usual = np.median(sizes[:, is_known], axis=1) if is_known.any() else sizes[:, 0]
    turns = swings / sizes  # so that a ringdown counts for no more than any other moment
    wide = abs(fft.ifft(blended * _WIDE)) * is_known + np.float32(1e-9)
    features = []
    for span in SPANS:
        count = max(is_known[:span].sum(), 1)
        own = np.array([sizes[:, :span], wide[:, :span]])
        means = own.sum(2) / count
        scatters = abs(own - means[..., None]) @ is_known[:span] / count / means
        line = abs(fft.fft(turns[:, :span], fft.next_fast_len(2 * span))).max(1) / count
        pairs = max((is_known[LAG:span] & is_known[: span - LAG]).sum(), 1)
        kept = abs(np.vecdot(turns[:, LAG:span], turns[:, : span - LAG])) / pairs
        features += [np.log(means[0] / usual).clip(-4), np.log(means[1] / means[0])]
        features += list(np.log(scatters + 0.02))
        features += [-np.log(1.01 - line), -np.log(1.01 - kept)]
    return np.array(features).T
