"""Reduces an area's sensors to its trace: one slow signal, cheap enough to keep for minutes.

The trace is the change of frequency from one tick to the next, in mHz. It has no level, so pieces
that were made apart, even from different sensors, join without a step. A piece is kept. Until it
is complete, a **tail** stands in for it, which is made in the same way but ends sooner.
"""

from collections.abc import Callable

import numpy as np

from swingwatch.arrays import LATE_S, LEAD_S, RATE_HZ, STEP_S, WINDOW_S, Flags, Floats
from swingwatch.estimator.area.algebra import middle
from swingwatch.estimator.area.channels import STEP_HZ, frames, low_pass, to_steps
from swingwatch.estimator.area.conditioning import choose
from swingwatch.estimator.area.mending import mend

TICK_HZ = 10 / 3
STRIDE = round(STEP_HZ / TICK_HZ)
PIECE_S = 18
TAIL_STEP_S = 3  # a tail ends at a multiple of this, where a second and a tick begin together
MARGIN_S = 3  # whole seconds, as a resampled stream is unsure at the edges of any other span
PIECE_TICKS = round(PIECE_S * TICK_HZ)
TAPS = 1000 * np.convolve(low_pass(50, TICK_HZ / 2, 7), [-1, 0, 0, 1])
SPARE = RATE_HZ // 2  # samples of each margin that the taps do not reach
LEAST_WEIGHT = 0.5

Samples = Callable[[float, float], Floats]  # [sensor, sample] in Hz, from one time to another


def make_piece(samples: Samples, number: int) -> Floats:
    """The trace from `number * PIECE_S` on, and NaN where it is unknown."""
    return make_tail(samples, (number + 1) * PIECE_S)


def make_tail(samples: Samples, until_s: int) -> Floats:
    """The last PIECE_S of the trace before that time."""
    span = samples(until_s - PIECE_S - MARGIN_S, until_s + MARGIN_S)
    if not span.size:
        return np.full(PIECE_TICKS, np.nan)
    mended = mend(span[:, SPARE:-SPARE])
    conditioned = choose(mended.of(mended.slow_rates_hz > TICK_HZ))  # or images would be modes
    if conditioned is None:
        return np.full(PIECE_TICKS, np.nan)
    steps = to_steps(conditioned.deviations_hz)[conditioned.weights >= LEAST_WEIGHT]
    piece = middle(frames(steps, len(TAPS), STRIDE) @ TAPS)
    if conditioned.holes.any():
        holes = to_steps(conditioned.holes[None].astype(np.float64))
        piece[frames(holes, len(TAPS), STRIDE)[0].any(1)] = np.nan
    return piece


def is_measuring(samples: Samples, end_s: float) -> bool:
    """Whether the area may vote. Without new samples, its trace tells only of the past."""
    span = samples(end_s - WINDOW_S - LEAD_S, end_s)
    return bool(span.size and mend(span).live_s(LATE_S).any())


def newest_piece(now_s: float) -> int:
    """The last piece whose samples all lie before this time."""
    return int((now_s - MARGIN_S) // PIECE_S) - 1


def newest_tail_s(now_s: float, piece: int) -> int:
    """The end of the longest tail after that piece whose samples all lie before this time."""
    return min(int((now_s - MARGIN_S) // TAIL_STEP_S) * TAIL_STEP_S, (piece + 2) * PIECE_S)


def after_piece(tail: Floats, until_s: int, piece: int, end: int) -> Floats:
    """The next piece, as far as this tail gives it and as a record that ends at `end` may use it.

    Tails are made one window ahead, so that they reach their readers in time.
    """
    start_s, known = (piece + 1) * PIECE_S, np.full(PIECE_TICKS, np.nan)
    if start_s < until_s <= start_s + PIECE_S:
        used = max(ticks(min(until_s, newest_tail_s(end - STEP_S, piece)) - start_s), 0)
        known[:used] = tail[-ticks(until_s - start_s) :][:used]
    return known


def gain(hz: Floats) -> Floats:
    """A swing's size in the trace over its size in frequency, below the filter's cut-off."""
    return 2 * np.sin(np.pi * hz / TICK_HZ)


def ticks(seconds: float) -> int:
    return round(seconds * TICK_HZ)


def all_known(traces: Floats) -> Flags:
    """[tick]: where each of these traces is known."""
    return np.asarray(np.isfinite(traces).all(0))
