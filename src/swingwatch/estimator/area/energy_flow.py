"""How much energy a swing sends through each of an area's terminals.

Dissipating energy flow (Chen, Min and Hu 2013) is the mean rate of

    ∫ ΔP dθ + ΔQ d(ln V)

Whatever merely responds to a swing absorbs it, so it leaves the source. An exciter, though, can
force the grid while its own machine absorbs. It shows in a second term, ω ΔQ Δ(ln V): a passive
machine meets a rise in voltage by giving fewer Mvar, and a forcing exciter raises the voltage by
giving more. Both terms are negative for a passive plant, and a flow is their sum.
"""

from collections.abc import Sequence

import numpy as np

from swingwatch.arrays import RATE_HZ, Complexes, Floats, Terminals
from swingwatch.estimator.flows import MAX_FLOWS, MAX_NAME_CHARS, MAX_SIZE, Flow, SwingFlows
from swingwatch.estimator.tuning.sources import JUMP


def energy_flows(terminals: Terminals | None, swings_hz: Sequence[float]) -> list[SwingFlows]:
    """The largest at each frequency, largest first. A terminal needs half of the span."""
    if terminals is None or not len(swings_hz):
        return []
    hz = np.array(swings_hz)
    with np.errstate(all="ignore"):
        log_v = np.log(terminals.voltage_kv)
        steps = np.diff([terminals.mw, terminals.mvar, terminals.angle_rad, log_v])
        steps[2] -= 2 * np.pi * np.rint(steps[2] / (2 * np.pi))
        p, q, angle, log_v = _phasors(steps, hz)
        flows = np.pi * hz * (p * (1j * angle).conj() + q * ((1 + 1j) * log_v).conj()).real
        draws_power = (np.nansum(terminals.mw, axis=1) < 0).tolist()
    largest = np.argsort(-np.abs(flows), axis=0, kind="stable")[:MAX_FLOWS]
    return [
        SwingFlows(
            swing_hz,
            tuple(
                Flow(terminals.names[at][:MAX_NAME_CHARS], own[at], draws_power[at])
                for at in order
                if abs(own[at]) < MAX_SIZE
            ),
        )
        for swing_hz, own, order in zip(
            hz.tolist(), flows.T.tolist(), largest.T.tolist(), strict=True
        )
    ]


def _phasors(steps: Floats, hz: Floats) -> Complexes:
    """[quantity, terminal, swing] amplitudes, from steps between samples: those do not wander."""
    count = steps.shape[-1]
    taper = np.sin(np.pi * (np.arange(count) + 0.5) / count)
    known = np.isfinite(steps).all(axis=0)
    steps[:, ~known] = 0
    turning = np.abs(steps[2] - _mean(steps[2], known * taper))
    known &= turning <= JUMP * _mean(turning, known * taper)
    weights, step_rad = known * taper, 2 * np.pi * hz / RATE_HZ
    waves = np.exp(-1j * np.outer(np.arange(count), step_rad)).view(np.float64)
    sums = (((steps - _mean(steps, weights)) * weights) @ waves).view(np.complex128)
    amplitudes = 2 * sums / weights.sum(-1, keepdims=True) / np.expm1(1j * step_rad)
    return np.where(2 * known.sum(-1, keepdims=True) >= count, amplitudes, np.nan)


def _mean(values: Floats, weights: Floats) -> Floats:
    return np.asarray(np.vecdot(values, weights) / weights.sum(-1))[..., None]
