"""How much energy a swing sends through each of an area's terminals.

Dissipating energy flow (Chen, Min and Hu 2013) is the mean rate of

    ∫ ΔP dθ + ΔQ d(ln V)

Whatever merely responds to a swing absorbs it, so it leaves the source. An exciter, though, can
force the grid while its own machine absorbs. It shows in a second term, ω ΔQ Δ(ln V): a passive
machine meets a rise in voltage by giving fewer Mvar, and a forcing exciter raises the voltage by
giving more. Both terms are negative for a passive plant, and a flow is their sum.
"""

from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from swingwatch.arrays import RATE_HZ, Complexes, Floats, Terminals
from swingwatch.estimator.tuning.sources import JUMP

MAX_FLOWS = 8
MAX_NAME_CHARS = 64
MAX_SIZE = 1e9

Finite = Annotated[float, Meta(ge=-MAX_SIZE, le=MAX_SIZE)]


class Flow(Struct, array_like=True, frozen=True):
    """Both figures are positive the way that the terminal's current is counted."""

    terminal: Annotated[str, Meta(max_length=MAX_NAME_CHARS)]
    mw_rad_s: Finite
    mean_mw: Finite


Flows = Annotated[tuple[Flow, ...], Meta(max_length=MAX_FLOWS)]


def energy_flows(terminals: Terminals | None, hz: float) -> Flows:
    """The largest at this frequency, largest first. A terminal needs half of the span."""
    if terminals is None or terminals.mw.shape[1] < 2:
        return ()
    with np.errstate(invalid="ignore", divide="ignore"):
        log_v = np.log(terminals.voltage_kv)
        steps = np.diff([terminals.mw, terminals.mvar, terminals.angle_rad, log_v])
        steps[2] -= 2 * np.pi * np.rint(steps[2] / (2 * np.pi))
        p, q, angle, log_v = _phasors(steps, hz)
        flows = np.pi * hz * (p * (1j * angle).conj() + q * ((1 + 1j) * log_v).conj()).real
    usable = np.flatnonzero(np.abs(flows) < MAX_SIZE)
    largest = usable[np.argsort(-np.abs(flows[usable]), kind="stable")[:MAX_FLOWS]]
    means_mw = np.nanmean(terminals.mw[largest], axis=1).clip(-MAX_SIZE, MAX_SIZE)
    return tuple(
        Flow(terminals.names[at][:MAX_NAME_CHARS], float(flows[at]), float(mean_mw))
        for at, mean_mw in zip(largest, means_mw, strict=True)
    )


def _phasors(steps: Floats, hz: float) -> Complexes:
    """[quantity, terminal] amplitudes, from steps between samples: those do not wander."""
    count = steps.shape[-1]
    taper = np.sin(np.pi * (np.arange(count) + 0.5) / count)
    known = np.isfinite(steps).all(axis=0)
    steps[:, ~known] = 0

    def centred(weights: Floats) -> Floats:
        return np.asarray(steps - ((steps * weights).sum(-1) / weights.sum(-1))[..., None])

    turning = np.abs(centred(known * taper)[2]) * known
    known &= turning <= JUMP * turning.sum(-1, keepdims=True) / known.sum(-1, keepdims=True)
    weights, step_rad = known * taper, 2 * np.pi * hz / RATE_HZ
    wave = np.exp(-1j * step_rad * np.arange(count))
    amplitudes = 2 * (centred(weights) * weights) @ wave / weights.sum(-1) / np.expm1(1j * step_rad)
    return np.where(2 * known.sum(-1) >= count, amplitudes, np.nan)
