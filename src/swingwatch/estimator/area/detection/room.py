"""Which swings get a report's few places, and what the area says of those that it leaves out."""

from operator import truediv

import numpy as np

from swingwatch.config import GatewaySettings
from swingwatch.estimator.area.detection.envelope import SIZES, SeenSwing
from swingwatch.estimator.model import GROWING, MAX_SWINGS, OSCILLATING, Swings, Watch
from swingwatch.signals.swing import (
    FAST_ABOVE_HZ,
    FAST_STANDS_OUT,
    FASTEST_HZ,
    SLOWEST_HZ,
    SMALL_SHARE,
    mhz_factor,
)

# An area goes by the default limits of alarms, so that the same samples give the same report.
_NOTICEABLE, _LARGE = (
    np.array([getattr(GatewaySettings(), f"{limit}_{size}") for size in SIZES])
    for limit in ("least_uncertified", "large_swing")
)


def share_of_large(swing: SeenSwing) -> float:
    """In the quantity where it is nearest to an emergency's size."""
    shares = map(truediv, (swing.mhz, swing.mw, swing.mvar, swing.voltage_pct), _LARGE.tolist())
    return max(0.0, *shares)  # which passes over each NaN


def within_room(swings: Swings, watch: Watch) -> tuple[Swings, Watch]:
    """Keeps those that are nearest to an alarm, and vouches for no size that it has left out."""
    if len(swings) <= MAX_SWINGS:
        return swings, watch
    urgencies = list(map(_urgency, swings.flat))
    order = sorted(range(len(swings)), key=urgencies.__getitem__, reverse=True)
    left = swings[order[MAX_SWINGS:]]
    mhz, mw, mvar, voltage_pct = (float(np.fmax.reduce(left[size], initial=0)) for size in SIZES)
    return swings[sorted(order[:MAX_SWINGS])], watch._replace(
        mhz=max(watch.mhz, mhz),
        mw=max(watch.mw, mw, mvar),
        voltage_pct=max(watch.voltage_pct, voltage_pct),
    )


def _urgency(swing: np.void) -> tuple[int, float]:
    """Those that would raise an alarm come first, by their size or else by standing out, and then
    other slow warnings. Among equals, each goes by its share of an emergency's size."""
    hz, is_warning = float(swing["hz"]), bool(swing["kind"] != OSCILLATING)
    sizes = np.nan_to_num([float(swing[size]) for size in SIZES]) / [mhz_factor(hz), 1, 1, 1]
    shares = sizes / (_LARGE if hz < SLOWEST_HZ else _NOTICEABLE)
    may_be_mode = SLOWEST_HZ <= hz <= FASTEST_HZ and shares[:2].max() >= SMALL_SHARE
    lesser = 1 if hz <= FAST_ABOVE_HZ else 2 * int(swing["over_ambient"] >= FAST_STANDS_OUT)
    rank = 3 if may_be_mode or shares.max() >= 1 else lesser
    return rank * is_warning, float((shares if swing["kind"] == GROWING else sizes / _LARGE).max())
