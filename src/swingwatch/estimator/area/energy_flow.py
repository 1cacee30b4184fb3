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
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.kernels import tapered_sums
from swingwatch.estimator.flows import MAX_FLOWS, MAX_NAME_CHARS, MAX_SIZE, Flow, SwingFlows
from swingwatch.estimator.tuning.sources import JUMP, RECENT_CYCLES, RECENT_SHARE
from swingwatch.native.spans import known_steps

# Where a swing's noise may be read, in cycles a span above it. Below it lies the common fall.
NOISE_BINS, NOISE_READINGS = range(3, 48, 2), 5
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
        draws_power = (terminals.mw.sum(1, where=~np.isnan(terminals.mw)) < 0).tolist()
    largest = np.argsort(-np.abs(flows) - np.abs(wholes), axis=1, kind="stable")[:, :MAX_FLOWS]
    names = terminals.names
    return [
        SwingFlows(
            swing_hz,
            tuple(
                Flow(
                    names[at][:MAX_NAME_CHARS], own[at], draws_power[at], error[at], whole[at], bus
                )
                for at, bus in zip(
                    order, _buses(terminals.angle_rad[order, ::RATE_HZ]), strict=True
                )
                if abs(own[at]) + abs(whole[at]) + error[at] < MAX_SIZE
            ),
        )
        for swing_hz, own, error, whole, order in zip(
            *(each.tolist() for each in (hz, flows, errors, wholes, largest)), strict=True
        )
    ]


def _buses(angles_rad: Floats) -> list[int]:
    """For each terminal, the first that has the same angle for most of the span."""
    phasors = np.exp(1j * angles_rad)
    apart = np.abs(phasors[:, None] - phasors)
    is_same = (apart < SAME_BUS_RAD).sum(-1) > (apart >= SAME_BUS_RAD).sum(-1)
    return [row.index(True) if True in row else own for own, row in enumerate(is_same.tolist())]


def _flows_and_errors(terminals: Terminals, hz: Floats) -> tuple[Floats, Floats, Floats]:
    """Lately, its error, and over the whole span. Each is [swing, terminal], in MW rad/s."""
    parts = (slice(at, at + AT_ONCE) for at in range(0, len(terminals.mw) or 1, AT_ONCE))
    waves = _waves(hz.tolist(), terminals.mw.shape[1] - 1)
    amplitudes = np.concatenate([_amplitudes(_steps(terminals, own), *waves) for own in parts], 1)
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
    given = terminals.mw, terminals.mvar, terminals.angle_rad, terminals.voltage_kv
    mw, mvar, angle_rad, kv = np.array([own[rows] for own in given], np.float64)
    steps = np.empty((5, len(mw), mw.shape[1] - 1))
    known_steps(mw, mvar, angle_rad, np.log(kv), FASTEST_RAD, JUMP, steps)
    return steps


def _waves(hz: list[float], count: int) -> Floats:
    """[length or turns a sample, swing, wave], for so many steps."""
    lengths, turns = [], []
    for own_hz in hz:
        recent = min(max(RECENT_CYCLES * RATE_HZ / own_hz, RECENT_SHARE * count), count)
        swing = own_hz / RATE_HZ
        noise = [swing + bin_ / recent for bin_ in _noise_bins(swing * recent)]
        lengths.append([count, count, *[recent] * (2 + NOISE_READINGS)])
        turns.append([0, swing, 0, swing, *noise])
    return np.array([lengths, turns])


def _amplitudes(steps: Floats, lengths: Floats, turns: Floats) -> Complexes:
    """[quantity, terminal, swing, reading]: over the span, then lately, then at the noise bins."""
    count = steps.shape[-1]
    sums = tapered_sums(steps.reshape(-1, count), lengths.ravel(), turns.ravel())
    sums = sums.reshape(*steps.shape[:2], *turns.shape)
    # The steps' mean is taken out, as far as the known samples let it leak into each wave.
    levels, sums = sums[..., _LEVEL_OF].real, sums[..., ~_IS_LEVEL]
    weights = levels[-1]
    amplitudes = (sums[:-1] - levels[:-1] / weights * sums[-1]) * (2 / weights)
    amplitudes[:, weights < lengths[:, _LEVEL_OF] / np.pi] = np.nan  # under half of the taper
    return np.asarray(amplitudes / np.expm1(2j * np.pi * turns[:, 1:2]))


def _noise_bins(cycles: float) -> list[int]:
    """The nearest that are clear of a swing's odd harmonics, from its cycles a span."""
    apart = 2 * cycles  # from one odd harmonic to the next
    near = [abs(own - apart * max(round(own / apart), 1)) < HARMONIC_REACH for own in NOISE_BINS]
    return [own for _, own in sorted(zip(near, NOISE_BINS, strict=True))[:NOISE_READINGS]]
