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

from swingwatch.arrays import RATE_HZ, Complexes, Flags, Floats, Terminals
from swingwatch.estimator.flows import MAX_FLOWS, MAX_NAME_CHARS, MAX_SIZE, Flow, SwingFlows
from swingwatch.estimator.tuning.sources import JUMP, RECENT_CYCLES, RECENT_SHARE


def energy_flows(terminals: Terminals | None, swings_hz: Sequence[float]) -> list[SwingFlows]:
    """The largest at each frequency, largest first. A terminal needs half of the span."""
    if terminals is None or not len(swings_hz):
        return []
    hz = np.array(swings_hz)
    with np.errstate(all="ignore"):
        log_v = np.log(terminals.voltage_kv)
        steps = np.diff([terminals.mw, terminals.mvar, terminals.angle_rad, log_v])
        steps[2] -= 2 * np.pi * np.rint(steps[2] / (2 * np.pi))
        count = steps.shape[-1]
        recent = (RECENT_CYCLES * RATE_HZ / hz).clip(RECENT_SHARE * count, count)
        p, q, angle, log_v = _phasors(steps, np.r_[hz, hz], np.r_[np.full(len(hz), count), recent])
        products = (p * (1j * angle).conj() + q * ((1 + 1j) * log_v).conj()).real
        whole, lately = np.pi * hz * products[:, : len(hz)], np.pi * hz * products[:, len(hz) :]
        # A short circuit sends out energy too, but only once.
        flows = np.clip(whole, np.fmin(lately, 0), np.fmax(lately, 0))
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


def _phasors(steps: Floats, hz: Floats, lengths: Floats) -> Complexes:
    """[quantity, terminal, hz] amplitudes over the last `lengths` steps, as steps do not wander."""
    count = steps.shape[-1]
    ages = np.arange(count, 0, -1)[:, None] - 0.5
    tapers = np.sin(np.pi * np.minimum(ages / lengths, 1))
    known = np.asarray(np.isfinite(steps).all(axis=0))
    steps[:, ~known] = 0
    turning = np.abs(steps[2] - _mean(steps[2], known))
    known &= turning <= JUMP * _mean(turning, known)
    step_rad, weights = 2 * np.pi * hz / RATE_HZ, known @ tapers
    waves = tapers * np.exp(1j * ages * step_rad)
    steps *= known
    sums = (steps @ waves.view(np.float64)).view(np.complex128)
    sums -= steps @ tapers / weights * (known @ waves)
    amplitudes = 2 * sums / weights / np.expm1(1j * step_rad)
    return np.where(2 * weights >= tapers.sum(axis=0), amplitudes, np.nan)


def _mean(values: Floats, known: Flags) -> Floats:
    return np.asarray(np.vecdot(values, known) / known.sum(-1))[..., None]
