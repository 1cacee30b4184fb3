"""Tells growth from the rise with which a healthy mode takes up a steady tone.

A few cycles of either are one exponential. Their whole courses, from the swing's start, differ.
"""

import math

import numpy as np

from swingwatch.arrays import Floats

DAMPINGS = np.array([0.045, 0.06, 0.08, 0.11, 0.15])  # of that mode
OFFSETS_HZ = np.array([0, 0.02, 0.035, 0.05, 0.07])  # of the tone from it
START_SHARE = 0.25  # of its newest size. The tone began about when the swing last had less
STARTS = np.arange(-3, 2.1, 0.5)  # in hops from that frame
FRAMES_BEFORE = 3  # that one, which are fitted too
WITHIN_FRAME = np.array([-0.75, -0.25, 0.25, 0.75])  # in hops


def is_settling(sizes: Floats, hop_s: float, hz: float, growth_per_s: float) -> bool:
    """Whether such a rise fits its amplitude in each frame, newest first, better than growth does:
    from nothing, from a sudden start, or along a line."""
    faint = np.flatnonzero(sizes < START_SHARE * sizes[0])
    start = faint[0] if len(faint) else len(sizes) + 2  # it may just have left the frames
    ago = np.flatnonzero(np.isfinite(sizes[: start + FRAMES_BEFORE + 1]))
    sizes, hops = sizes[ago], start - ago
    ages_s = hop_s * (hops[:, None] + WITHIN_FRAME - STARTS[:, None, None]).clip(0)
    poles = math.tau * (hz * DAMPINGS[:, None] + 1j * OFFSETS_HZ).reshape(-1, 1, 1, 1)
    growths = growth_per_s * np.array([0.7, 0.85, 1, 1.2, 1.5, 2])[:, None, None]
    growing = np.exp(-growths * hop_s * ago)
    rivals = growing, growing * (ages_s > 0).mean(-1), ages_s.mean(-1)
    settling = abs(np.expm1(-poles * ages_s).mean(-1))
    return _explained(sizes, settling) > max(_explained(sizes, each) for each in rivals)


def _explained(sizes: Floats, shapes: Floats) -> float:
    """The sum of squares that the best of these shapes takes away."""
    return float(((shapes @ sizes) ** 2 / ((shapes**2).sum(-1) + 1e-12)).max())
