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
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.kernels import tapered_sums
from swingwatch.estimator.flows import MAX_FLOWS, MAX_NAME_CHARS, MAX_SIZE, Flow, SwingFlows
from swingwatch.estimator.tuning.sources import JUMP, RECENT_CYCLES, RECENT_SHARE

# Where a swing's noise may be read, in cycles a span above it. Below it lies the common fall.
NOISE_BINS, NOISE_READINGS = np.arange(3, 48, 2), 5
HARMONIC_REACH = 1.9  # in cycles a span. A square wave's harmonics are no noise
FASTEST_RAD = 1.05  # a sample, or 5 Hz off nominal. An angle that turns faster is no measurement
SAME_BUS_RAD = 0.01  # what C37.118 allows a PMU's angle to be wrong by
AT_ONCE = 32  # terminals, whose steps then stay in the processor's cache
# A swing's waves: a level and the swing over the whole span, then the same and the noise lately.
_WAVES = np.arange(4 + NOISE_READINGS)
_IS_RECENT, _IS_LEVEL = _WAVES >= 2, np.isin(_WAVES, [0, 2])
_LEVEL_OF = 2 * _IS_RECENT[~_IS_LEVEL]


def energy_flows(terminals: Terminals | None, swings_hz: Sequence[float]) -> list[SwingFlows]:
    """The largest at each frequency, largest first. A terminal needs half of the span."""
    if terminals is None or not len(swings_hz):
        return []
    hz = np.array(swings_hz)
    with np.errstate(all="ignore"):
        flows, errors, wholes = _flows_and_errors(terminals, hz)
        draws_power = (np.nansum(terminals.mw, axis=1) < 0).tolist()
    largest = np.argsort(-np.abs(flows) - np.abs(wholes), axis=1, kind="stable")[:, :MAX_FLOWS]
    names = [name[:MAX_NAME_CHARS] for name in terminals.names]
    return [
        SwingFlows(
            swing_hz,
            tuple(
                Flow(names[at], own[at], draws_power[at], error[at], whole[at], bus)
                for at, bus in zip(order, _buses(terminals.angle_rad[order]), strict=True)
                if abs(own[at]) + abs(whole[at]) + error[at] < MAX_SIZE
            ),
        )
        for swing_hz, own, error, whole, order in zip(
            *(each.tolist() for each in (hz, flows, errors, wholes, largest)), strict=True
        )
    ]


def _buses(angles_rad: Floats) -> list[int]:
    """For each terminal, the first that has the same angle for most of the span."""
    phasors = np.exp(1j * angles_rad[:, ::RATE_HZ])
    apart = np.abs(phasors[:, None] - phasors)
    is_same = (apart < SAME_BUS_RAD).sum(-1) > (apart >= SAME_BUS_RAD).sum(-1)
    return [int(np.argmax(row)) if row.any() else own for own, row in enumerate(is_same)]


def _flows_and_errors(terminals: Terminals, hz: Floats) -> tuple[Floats, Floats, Floats]:
    """Lately, its error, and over the whole span. Each is [swing, terminal], in MW rad/s."""
    parts = (slice(at, at + AT_ONCE) for at in range(0, len(terminals.mw) or 1, AT_ONCE))
    amplitudes = np.hstack([_amplitudes(_steps(terminals, rows), hz) for rows in parts])
    whole, lately = _flow(amplitudes[..., :2]).transpose(2, 0, 1)
    powers = squared(amplitudes[..., 1:])
    p2, q2, angle2, log_v2 = powers[..., 0]
    p_noise, q_noise, angle_noise, log_v_noise = np.sort(powers[..., 1:])[..., NOISE_READINGS // 2]
    variances = (p2 * angle_noise + angle2 * p_noise) / 2 + q2 * log_v_noise + log_v2 * q_noise
    return (np.pi * hz * lately).T, (np.pi * hz * np.sqrt(variances)).T, (np.pi * hz * whole).T


def _flow(amplitudes: Complexes) -> Floats:
    """The module's formula, but for its factor of ω / 2."""
    p, q, angle, log_v = amplitudes
    return np.asarray((p * (1j * angle).conj() + q * ((1 + 1j) * log_v).conj()).real)


def _steps(terminals: Terminals, rows: slice) -> Floats:
    """[MW, Mvar, angle, log of voltage, or 1; terminal; sample]: each one's change to the next.

    Steps do not wander as the values do. All five are 0 in a gap, or at a jump of the angle.
    """
    mw, log_v = terminals.mw[rows], np.log(terminals.voltage_kv[rows], dtype=np.float64)
    values = mw, terminals.mvar[rows], terminals.angle_rad[rows], log_v
    steps = np.empty((len(values) + 1, len(mw), mw.shape[1] - 1))
    for own, into in zip(values, steps, strict=False):
        np.subtract(own[:, 1:], own[:, :-1], out=into)
    known = np.isfinite(steps[:-1].sum(0))
    turns = np.where(known, steps[2], 0)
    turns -= 2 * np.pi * np.rint(turns / (2 * np.pi))
    known &= np.abs(turns) < FASTEST_RAD
    turning = np.abs(turns - _mean(turns, known))
    known &= turning <= JUMP * _mean(turning, known)
    steps[2], steps[-1] = turns, 1
    np.copyto(steps, 0, where=~known)
    return steps


def _amplitudes(steps: Floats, hz: Floats) -> Complexes:
    """[quantity, terminal, swing, reading]: over the span, then lately, then at the noise bins."""
    count = steps.shape[-1]
    recent = np.minimum(np.maximum(RECENT_CYCLES * RATE_HZ / hz, RECENT_SHARE * count), count)
    lengths = np.where(_IS_RECENT, recent[:, None], count)
    bins = np.pad(_noise_bins(hz * recent / RATE_HZ), ((0, 0), (4, 0)))
    turns = np.where(_IS_LEVEL, 0, hz[:, None] / RATE_HZ + bins / lengths)
    sums = tapered_sums(steps.reshape(-1, count), lengths.ravel(), turns.ravel())
    sums = sums.reshape(*steps.shape[:2], *turns.shape)
    # The steps' mean is taken out, as far as the known samples let it leak into each wave.
    levels, sums = sums[..., _LEVEL_OF].real, sums[..., ~_IS_LEVEL]
    weights = levels[-1]
    amplitudes = (sums[:-1] - levels[:-1] / weights * sums[-1]) * (2 / weights)
    amplitudes[:, weights < lengths[:, _LEVEL_OF] / np.pi] = np.nan  # under half of the taper
    return np.asarray(amplitudes / np.expm1(2j * np.pi / RATE_HZ * hz)[:, None])


def _noise_bins(cycles: Floats) -> Floats:
    """[swing, reading]: the nearest that are clear of its odd harmonics, from its cycles a span."""
    apart = 2 * cycles[:, None]  # from one odd harmonic to the next
    gaps = abs(NOISE_BINS - apart * np.maximum(np.rint(NOISE_BINS / apart), 1))
    order = np.argsort(gaps < HARMONIC_REACH, axis=1, kind="stable")
    return np.asarray(NOISE_BINS[order[:, :NOISE_READINGS]], float)


def _mean(values: Floats, known: Flags) -> Floats:
    return np.asarray(np.vecdot(values, known) / known.sum(-1))[..., None]
