"""How much energy a swing sends through each of an area's terminals.

Dissipating energy flow (Chen, Min and Hu 2013) is the mean rate of

    ∫ ΔP dθ + ΔQ d(ln V)

Whatever merely responds to a swing absorbs it, so it leaves the source. An exciter, though, can
force the grid while its own machine absorbs. It shows in a second term, ω ΔQ Δ(ln V): a passive
machine meets a rise in voltage by giving fewer Mvar, and a forcing exciter raises the voltage by
giving more. Both terms are negative for a passive plant, and a flow is their sum.
"""

import math
from collections.abc import Sequence

import numpy as np

from swingwatch.arrays import RATE_HZ, Complexes, Flags, Floats, Terminals
from swingwatch.estimator.flows import MAX_FLOWS, MAX_NAME_CHARS, MAX_SIZE, Flow, SwingFlows
from swingwatch.estimator.tuning.sources import JUMP, RECENT_CYCLES, RECENT_SHARE

# Where a swing's noise is read, in cycles a span above it. Below it lies the common fall.
NOISE_BINS = 3, 5, 7, 9, 11


def energy_flows(terminals: Terminals | None, swings_hz: Sequence[float]) -> list[SwingFlows]:
    """The largest at each frequency, largest first. A terminal needs half of the span."""
    if terminals is None or not len(swings_hz):
        return []
    hz = np.array(swings_hz)
    with np.errstate(all="ignore"):
        flows, errors = _flows_and_errors(terminals, hz)
        draws_power = (np.nansum(terminals.mw, axis=1) < 0).tolist()
    largest = np.argsort(-np.abs(flows), axis=1, kind="stable")[:, :MAX_FLOWS]
    return [
        SwingFlows(
            swing_hz,
            tuple(
                Flow(terminals.names[at][:MAX_NAME_CHARS], own[at], draws_power[at], error[at])
                for at in order
                if abs(own[at]) + error[at] < MAX_SIZE
            ),
        )
        for swing_hz, own, error, order in zip(
            hz.tolist(), flows.tolist(), errors.tolist(), largest.tolist(), strict=True
        )
    ]


def _flows_and_errors(terminals: Terminals, hz: Floats) -> tuple[Floats, Floats]:
    """Both are [swing, terminal], in MW rad/s."""
    log_v = np.log(terminals.voltage_kv)
    steps = np.diff([terminals.mw, terminals.mvar, terminals.angle_rad, log_v])
    steps[2] -= 2 * np.pi * np.rint(steps[2] / (2 * np.pi))
    count = steps.shape[-1]
    known = np.asarray(np.isfinite(steps).all(axis=0))
    steps[:, ~known] = 0
    turning = np.abs(steps[2] - _mean(steps[2], known))
    known &= turning <= JUMP * _mean(turning, known)
    steps *= known
    recent = (RECENT_CYCLES * RATE_HZ / hz).clip(RECENT_SHARE * count, count)
    to_values = 1 / np.expm1(2j * np.pi * hz / RATE_HZ)
    whole = _phasors(steps, known, hz, np.full(len(hz), count))[..., 0] * to_values
    recently = _phasors(steps, known, hz, recent, NOISE_BINS) * to_values[:, None]
    lately = _flow(recently[..., 0])
    # A short circuit sends out energy too, but only once.
    flows = np.clip(_flow(whole), np.fmin(lately, 0), np.fmax(lately, 0))
    powers = np.abs(recently) ** 2
    p2, q2, angle2, log_v2 = powers[..., 0]
    p_noise, q_noise, angle_noise, log_v_noise = np.sort(powers[..., 1:])[..., len(NOISE_BINS) // 2]
    variances = (p2 * angle_noise + angle2 * p_noise) / 2 + q2 * log_v_noise + log_v2 * q_noise
    return (np.pi * hz * flows).T, (np.pi * hz * np.sqrt(variances)).T


def _flow(amplitudes: Complexes) -> Floats:
    """The module's formula, but for its factor of ω / 2."""
    p, q, angle, log_v = amplitudes
    return np.asarray((p * (1j * angle).conj() + q * ((1 + 1j) * log_v).conj()).real)


def _phasors(
    steps: Floats, known: Flags, hz: Floats, lengths: Floats, bins: Sequence[int] = ()
) -> Complexes:
    """Amplitudes of the last `lengths` steps, which do not wander as the values do.

    They are [quantity, terminal, swing, bin]: at each swing, and then at `bins` above it.
    """
    count = math.ceil(lengths.max())
    steps, known = steps[..., -count:], known[:, -count:]
    ages = np.arange(count, 0, -1)[:, None] - 0.5
    tapers = np.sin(np.pi * np.minimum(ages / lengths, 1))
    turns = ages[..., None] * (hz[:, None] / RATE_HZ + np.array([0, *bins]) / lengths[:, None])
    angles = (2 * np.pi * turns).astype(np.float32)  # whose sines cost a tenth as much
    waves = (tapers[..., None] * (np.cos(angles) + 1j * np.sin(angles))).reshape(count, -1)
    sums, gains = (
        (rows @ waves.view(np.float64)).view(np.complex128).reshape(*rows.shape[:-1], len(hz), -1)
        for rows in (steps, known)
    )
    weights = (known @ tapers)[..., None]
    sums -= (steps @ tapers)[..., None] / weights * gains
    return np.where(2 * weights >= tapers.sum(axis=0)[:, None], 2 * sums / weights, np.nan)


def _mean(values: Floats, known: Flags) -> Floats:
    return np.asarray(np.vecdot(values, known) / known.sum(-1))[..., None]
