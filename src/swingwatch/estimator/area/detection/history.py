"""What a swing has done over its last 28 cycles, as the inputs of the network that judges it.

Time is counted in the swing's own cycles, and size in shares of its present size. So one network
serves every frequency and quantity.
"""

import math

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats, Singles
from swingwatch.estimator.area.detection.envelope import EnvelopeTrend
from swingwatch.estimator.area.detection.signals import (
    FAST,
    RATES_HZ,
    SAMPLES,
    SLOW,
    SLOWER,
    Signals,
)
from swingwatch.native import history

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
NEWEST_STEPS = 4  # of an envelope, which give its usual turn
LEAST_SHARE = 0.01  # is added to each size before its log is taken
HEALTHY_RATIO = 0.06  # the damping ratio that a steady swing is compared with
PAST_QUANTILES = 0.1, 0.3, 0.5, 0.75, 0.95, 1


def _kernel(cycles: float, ago: float, ratio: float = 1) -> Singles:
    """[real or imaginary, value]: gives the complex amplitude in a Hann window, whatever the
    signal's level and slope."""
    time = (np.arange(-SPAN * PER_CYCLE, 0) + 0.5) / PER_CYCLE
    place = (time + ago) / cycles + 0.5
    window = np.where(abs(place) < 0.5, np.cos(np.pi * place) ** 2, 0)
    wave, line = np.exp(-2j * np.pi * ratio * time), np.array([place**0, place])
    taps = window * (wave - np.linalg.solve(line * window @ line.T, line * window @ wave) @ line)
    taps = (2 * taps / (taps @ wave.conj()) / np.sinc(ratio / PER_CYCLE))[window > 0]
    return np.array([taps.real, taps.imag], np.float32)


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
_KERNELS = np.concatenate([_kernel(*each) for each in _READINGS], None)
_SPANS = np.rint([[PER_CYCLE * (n + ago), PER_CYCLE * n] for n, ago, _ in _READINGS]).astype(int)
_ENDS = np.cumsum([0, *(len(agos) for _, agos in ENVELOPES)])
_ENVELOPES = np.column_stack([_ENDS[:-1], np.diff(_ENDS)])
_PAST_KERNEL = _kernel(3, 0)
# Pairs of neighbouring readings of one envelope, each given by the place of its newer one.
_PAIRS = np.setdiff1d(np.arange(_ENDS[-1]), _ENDS - 1)
_FITS = np.array([(_ENDS[which], count) for which, _, counts in STRETCHES for count in counts])
_RADIANS = np.array([math.tau * hop for _, hop, counts in STRETCHES for _ in counts])

INPUTS = (
    *(f"size of reading {at}" for at in range(len(_READINGS))),
    *(f"turn of envelope {at}" for at in range(len(ENVELOPES))),
    *(f"slip after reading {at}" for at in _PAIRS),
    *(f"{name} of fit {at}" for name in ("decay", "misfit", "lead") for at in range(len(_FITS))),
    *(f"past size at {share}" for share in PAST_QUANTILES),
    *("past cycles", "frequency", "over ambient", "known cycles", "known lately", "known"),
    *("is frequency", "is voltage", "trend", "trend's error", "trend's cycles"),
)
_TURNS_AT, _FITS_AT, _PAST_AT = (
    INPUTS.index(name) for name in ("turn of envelope 0", "decay of fit 0", "past size at 0.1")
)


def describe(
    signals: Signals, row: int, hz: float, size: float, over_ambient: float, trend: EnvelopeTrend
) -> Floats:
    """The INPUTS of a swing that has this size in this row."""
    period, known = RATE_HZ / hz, signals.known[FAST, row].tobytes()
    fast = past = _by_cycle(signals.changes[FAST, row], period, 0, SPAN, size)
    known_s = known.count(1) / RATE_HZ
    if hz < SLOW_UP_TO_HZ:
        known_s = max(known_s, signals.known[SLOW, row].tobytes().count(1) / RATES_HZ[SLOW])
        cycles, unit = max(int(known_s * hz), SPAN), size * _slow_gain(hz)
        past = _by_cycle(signals.changes[SLOW, row], period / SLOWER, SLOW_LAG, cycles, unit)
    inputs, readings = np.empty(len(INPUTS)), np.empty(len(_READINGS), complex)
    reach = SAMPLES * PER_CYCLE / period
    history.readings(fast, past, reach, _KERNELS, _SPANS, LEAST_SHARE, readings, inputs)
    history.slips(readings, _ENVELOPES, NEWEST_STEPS, inputs[_TURNS_AT:])
    history.decays(readings, _FITS, _RADIANS, HEALTHY_RATIO, inputs[_FITS_AT:])
    lately = known[-min(round(3 * period), SAMPLES) :]
    pct_a_rate = 100 / (math.tau * hz)
    inputs[_PAST_AT:] = (
        *_past(past, known_s * hz),
        math.log(hz),
        math.log(min(max(over_ambient, 1), 100)),
        math.log(min(known_s * hz, SPAN) + 0.5),
        lately.count(1) / len(lately),
        known.count(1) / SAMPLES,
        row < signals.sensors,
        row >= signals.first_voltage,
        math.asinh(trend.growth_per_s * pct_a_rate) if trend.span_s else 0,
        math.log(min(trend.error_per_s * pct_a_rate, 20) + 0.02),
        math.log(trend.span_s * hz + 1),
    )
    return inputs


def _by_cycle(changes: Singles, period: float, lag: float, cycles: int, unit: float) -> Floats:
    """A signal's mean in each eighth of so many last cycles. Before its start, it is level."""
    means = np.empty(cycles * PER_CYCLE)
    history.by_cycle(changes, period / PER_CYCLE, lag, 1 / unit, means)
    return means


def _slow_gain(hz: float) -> float:
    """Of the slow view's filter, which is four moving means."""
    radians = math.pi * hz * SLOWER / RATE_HZ
    return (math.sin(radians) / radians) ** 4


def _past(values: Floats, known_cycles: float) -> list[float]:
    """How large it has been, before its last three cycles. A loud, healthy mode comes and goes."""
    count = min(int(known_cycles), len(values) // PER_CYCLE)
    if count < 6:
        return [0] * (len(PAST_QUANTILES) + 1)
    sizes = np.empty(count - 5)
    history.moving_sizes(values[-count * PER_CYCLE :], _PAST_KERNEL, PER_CYCLE, sizes)
    rising = sorted(sizes.tolist())
    ranked = [rising[int(share * (count - 6))] + LEAST_SHARE for share in PAST_QUANTILES]
    return list(map(math.log, [*ranked, min(count, 60)]))
