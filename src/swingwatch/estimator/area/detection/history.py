"""What a swing has done over its last 28 cycles, as the inputs of the network that judges it.

Time is counted in the swing's own cycles, and size in shares of its present size. So one network
serves every frequency and quantity.
"""

import math

import numpy as np

from swingwatch.arrays import RATE_HZ, Complexes, Floats, Singles
from swingwatch.estimator.area.detection.envelope import EnvelopeTrend
from swingwatch.estimator.area.detection.signals import (
    FAST,
    RATES_HZ,
    SAMPLES,
    SLOW,
    SLOWER,
    Signals,
)

SPAN, PER_CYCLE = 28, 8  # cycles, and the values that each is resampled to
SLOW_LAG = 1.03  # of the slow view behind the fast one, in its own samples
SLOW_UP_TO_HZ = 1.2  # its filter leaves too little of a faster swing
SPACING = 1.04  # the ratio of neighbouring frequencies
# The envelope is read through windows of several lengths: (cycles long, cycles ago that each ends).
ENVELOPES = (
    (1.5, np.r_[0:1.1:0.25]),
    (2, np.r_[0:8:0.5, 8:17]),
    (4, np.r_[0:14, 14:25:2]),
    (8, np.r_[0:21:2]),
    (16, np.r_[0:13:3]),
)
# The spectrum around it: (cycles long, cycles ago, steps of SPACING to each side).
NEIGHBOURS = (
    (3, 0, (2, 5, 9, 14, 20)),
    (6, 0, (2, 4, 6, 9, 13)),
    (12, 0, (1, 2, 3, 4, 6, 8, 12, 17.7, 28)),
    (24, 0, (0.5, 1, 1.5, 2, 3, 4, 6)),
    (12, 12, (1, 2, 4, 7)),
)
KICKS_AGO = np.r_[0:4:0.5, 4:12]  # a disturbance shows for a moment at three times the frequency
# The stretches over which decay is fitted: (which envelope, its hop in cycles, readings).
STRETCHES = (1, 0.5, (3, 5, 7, 10, 16)), (2, 1, (3, 6, 10, 14)), (3, 2, (4, 7, 11))
HEALTHY_RATIO = 0.06  # the damping ratio that a steady swing is compared with
PAST_QUANTILES = 0.1, 0.3, 0.5, 0.75, 0.95, 1


def _kernel(cycles: float, ago: float, ratio: float = 1) -> Complexes:
    """Gives the complex amplitude in a Hann window, whatever the signal's level and slope."""
    time = (np.arange(-SPAN * PER_CYCLE, 0) + 0.5) / PER_CYCLE
    place = (time + ago) / cycles + 0.5
    window = np.where(abs(place) < 0.5, np.cos(np.pi * place) ** 2, 0)
    wave, line = np.exp(-2j * np.pi * ratio * time), np.array([place**0, place])
    taps = window * (wave - np.linalg.solve(line * window @ line.T, line * window @ wave) @ line)
    return np.asarray(2 * taps / (taps @ wave.conj()) / np.sinc(ratio / PER_CYCLE))


_READINGS = [
    *((cycles, ago, 1) for cycles, agos in ENVELOPES for ago in agos),
    *(
        (cycles, ago, SPACING ** (side * step))
        for cycles, ago, steps in NEIGHBOURS
        for step in steps
        for side in (-1, 1)
    ),
    *((1, ago, 3) for ago in KICKS_AGO),
]
_KERNELS = np.array([_kernel(*each) for each in _READINGS]).T.copy().view(float)
_REACHES = np.array([cycles + ago for cycles, ago, _ in _READINGS])
_ENDS = np.cumsum([0, *(len(agos) for _, agos in ENVELOPES)])
_PAST_KERNEL = _kernel(3, 0)[-3 * PER_CYCLE :]
# Pairs of neighbouring readings of one envelope, each given by the place of its newer one.
_PAIRS = np.setdiff1d(np.arange(_ENDS[-1]), _ENDS - 1)
_PAIRS_ENVELOPE = np.searchsorted(_ENDS, _PAIRS, side="right") - 1
_IN_NEWEST = np.array([(first <= _PAIRS) & (first + 4 > _PAIRS) for first in _ENDS[:-1]], float)
_FITS = [(_ENDS[which], hop, count) for which, hop, counts in STRETCHES for count in counts]
_IN_FIT = np.array([(at <= _PAIRS) & (at + count - 1 > _PAIRS) for at, _, count in _FITS], float)
_HOPS = np.array([hop for _, hop, _ in _FITS])

INPUTS = (
    *(f"size of reading {at}" for at in range(len(_READINGS))),
    *(f"turn of envelope {at}" for at in range(len(ENVELOPES))),
    *(f"slip after reading {at}" for at in _PAIRS),
    *(f"{name} of fit {at}" for name in ("decay", "misfit", "lead") for at in range(len(_FITS))),
    *(f"past size at {share}" for share in PAST_QUANTILES),
    *("past cycles", "frequency", "over ambient", "known cycles", "known lately", "known"),
    *("is frequency", "is voltage", "trend", "trend's error", "trend's cycles"),
)


def describe(
    signals: Signals, row: int, hz: float, size: float, over_ambient: float, trend: EnvelopeTrend
) -> Floats:
    """The INPUTS of a swing that has this size in this row."""
    fast = _by_cycle(signals.changes[FAST, row], RATE_HZ / hz, 0, SPAN)
    readings = (fast @ _KERNELS).view(complex)
    known_s, past = np.count_nonzero(signals.known[FAST, row]) / RATE_HZ, fast
    if hz < SLOW_UP_TO_HZ:
        known_s = max(known_s, np.count_nonzero(signals.known[SLOW, row]) / RATES_HZ[SLOW])
        cycles = max(int(known_s * hz), SPAN)
        past = _by_cycle(signals.changes[SLOW, row], RATES_HZ[SLOW] / hz, SLOW_LAG, cycles)
        past /= _slow_gain(hz)
        slow = (past[-SPAN * PER_CYCLE :] @ _KERNELS).view(complex)
        readings = np.where(_REACHES * RATE_HZ / hz > SAMPLES, slow, readings)
    readings /= size
    lately = signals.known[FAST, row, -min(round(3 * RATE_HZ / hz), SAMPLES) :]
    pct_a_rate = 100 / (math.tau * hz)
    plain = (
        math.log(hz),
        math.log(min(max(over_ambient, 1), 100)),
        math.log(min(known_s * hz, SPAN) + 0.5),
        lately.mean(),
        signals.known[FAST, row].mean(),
        row < signals.sensors,
        row >= signals.first_voltage,
        math.asinh(trend.growth_per_s * pct_a_rate) if trend.span_s else 0,
        math.log(min(trend.error_per_s * pct_a_rate, 20) + 0.02),
        math.log(trend.span_s * hz + 1),
    )
    sizes = np.log(abs(readings) + 0.01)
    return np.concatenate([sizes, *_course(readings), _past(past / size, known_s * hz), plain])


def _by_cycle(changes: Singles, period: float, lag: float, cycles: int) -> Floats:
    """A signal's mean in each eighth of so many last cycles. Before its start, it is level."""
    values = changes.cumsum(dtype=float)
    sums = np.concatenate([[0], values.cumsum(), [values.sum() + values[-1] * SAMPLES]])
    places = np.append(np.arange(SAMPLES + 1), 2 * SAMPLES)
    edges = SAMPLES + lag + np.arange(-cycles * PER_CYCLE, 1) * (period / PER_CYCLE)
    return np.asarray(np.diff(np.interp(edges, places, sums)) * (PER_CYCLE / period))


def _slow_gain(hz: float) -> float:
    """Of the slow view's filter, which is four moving means."""
    return float(np.sinc(hz * SLOWER / RATE_HZ) ** 4)


def _course(readings: Complexes) -> list[Floats]:
    """How its phase has turned. Then, for each stretch, the fit of `next = gain * last + noise`:
    the damping, the noise, and how much better a steady swing fits than a healthy one."""
    new, old = readings[_PAIRS], readings[_PAIRS + 1]
    turns = new * old.conj()
    usual = _IN_NEWEST @ turns
    slips = np.arcsinh(5 * np.angle(turns * usual[_PAIRS_ENVELOPE].conj()))
    power = _IN_FIT @ abs(old) ** 2 + 1e-9
    gain = abs(_IN_FIT @ turns) / power
    misfit = np.maximum(_IN_FIT @ abs(new) ** 2 / power - gain**2, 0) + 1e-5
    healthy = np.exp(-math.tau * HEALTHY_RATIO * _HOPS)
    lead = _IN_FIT.sum(1) * ((gain - healthy) ** 2 - (gain - 1) ** 2) / misfit
    damping_pct = -100 * np.log(gain + 1e-6) / (math.tau * _HOPS)
    return [np.angle(usual), slips, np.arcsinh(damping_pct / 3), np.log(misfit), np.arcsinh(lead)]


def _past(values: Floats, known_cycles: float) -> Floats:
    """How large it has been, before its last three cycles. A loud, healthy mode comes and goes."""
    count = min(int(known_cycles), len(values) // PER_CYCLE)
    if count < 6:
        return np.zeros(len(PAST_QUANTILES) + 1)
    cycles = values[-count * PER_CYCLE : -3 * PER_CYCLE].reshape(-1, PER_CYCLE)
    parts = cycles @ _PAST_KERNEL.reshape(3, PER_CYCLE).T
    sizes = np.sort(abs(parts[:-2, 0] + parts[1:-1, 1] + parts[2:, 2]))
    ranks = np.multiply(PAST_QUANTILES, len(sizes) - 1).astype(int)
    return np.asarray(np.log(np.append(sizes[ranks] + 0.01, min(count, 60))))
