"""From what sensors report to frequency deviations that can be believed, for streams and files."""

from collections.abc import Iterator, Sequence
from functools import lru_cache

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from swingwatch.arrays import RATE_HZ, Flags, Floats, Ints, bridged, hann, medians, ranges, reals
from swingwatch.native import frames, spans
from swingwatch.native.rows import whole_steps
from swingwatch.signals.pace import LEAST_RATE, LEVEL, MOST_MOVES, beats, made_up, runs_of
from swingwatch.signals.resampling import in_long_runs, resample

MIN_RATE = 10
MAX_STREAM_RATE = 240
PLAUSIBLE_HZ = 5.0  # from nominal. Dead PMUs report 0 or 65.536 Hz with a good status
WILD_HZ, WILD_S = 0.1, 2  # a PMU that has lost its voltage has more noise than this, for so long
WILD_FLOOR = 0.1  # of its mean power. The noise of an angle's slope is far from white
REPEAT_OVER_NOISE = 8  # the turn that an angle missed, over its usual error
COARSE_STEP_HZ, STEP_SLACK = 0.001, 0.01  # and the share of a step that rounding may leave
TWO_DECIMALS_HZ = 0.01
HELD_S, FROZEN_S = 0.1, 1
SELDOM_STILL = 1 / 3  # of a phasor's samples
SINGLE_SHARE = 3e-7  # of the largest angle: the most that single precision bends a line
FINE_ANGLE_RAD = np.radians(0.01)
LINE_REACHES = 2  # for which an angle must be straight, to a reach on each side
THINNING_HZ = 5  # the usual rates are all multiples of this, so their frames meet so often
THINNING_SHARE = 0.2  # of the variance between a slope and its report. Chance explains far less
SPIKE_FACTOR = 3  # times its mean offset. One report that far off nominal would decide a fit alone
SNAP_TOLERANCE = 0.25  # of the time between samples

Singles = NDArray[np.float32]


def snap(times_s: Floats, rate: int) -> tuple[Ints, Flags]:
    """The nearest sample index for each time, and whether it is near enough."""
    places = times_s * rate
    nearest = np.rint(places)
    return nearest.astype(np.int64), np.abs(places - nearest) <= SNAP_TOLERANCE


def believable(
    deviation_hz: Singles, angle_rad: Singles | None, rate: int, nominal_hz: Floats
) -> Floats:
    """[sensor, sample] deviations from nominal, NaN where they are implausible, wild or held.

    A sensor that reports in steps of 1 mHz or more is read from its angle, if the two agree.
    """
    hz, values = np.ascontiguousarray(deviation_hz, np.float32), np.empty(deviation_hz.shape)
    angles = hz if angle_rad is None else np.ascontiguousarray(angle_rad, np.float32)
    limits = PLAUSIBLE_HZ, 0.99 * WILD_HZ, COARSE_STEP_HZ, STEP_SLACK
    spans.oddities(hz, angles, *limits, values, counts := np.empty((len(hz), 4), np.int64))
    is_odd = counts >= _fewest_oddities(rate, hz.shape[1])
    if not np.count_nonzero(is_odd):
        return values
    is_far, may_be_wild, may_be_held, is_coarse = is_odd.T
    if len(rows := is_far.nonzero()[0]):
        values[rows] = _plausible(values[rows], nominal_hz[rows])
    if len(rows := (is_far | may_be_wild).nonzero()[0]):
        _clear_wild(values, rows, rate)
    if angle_rad is None:
        return values
    if len(rows := (is_far | may_be_held).nonzero()[0]):
        own, still = values[rows], angles[rows, 1:] == angles[rows, :-1]
        # Off nominal, a live sensor's angle must turn.
        repeats = still & (own[:, 1:] == own[:, :-1]) & (own[:, 1:] != 0)
        own[:, 1:][held(repeats, still, rate)] = np.nan
        values[rows] = own
    if len(rows := (is_odd.any(1) & ~is_coarse).nonzero()[0]):  # it may have lost its odd values
        is_coarse[rows] = in_whole_steps(values, COARSE_STEP_HZ)[rows]
    if len(rows := is_coarse.nonzero()[0]):
        values[rows] = _frequency_from_angle(values[rows], angles[rows].astype(float), rate)
    return values


@lru_cache(maxsize=32)
def _fewest_oddities(rate: int, samples: int) -> Ints:
    """With fewer of each, no rule of `believable` could change a row."""
    return np.array([1, WILD_S * rate // 2 - 1, _fewest_held(rate), samples])


def _fewest_held(rate: int) -> int:
    return max(round(HELD_S * rate), 2)


def held(repeats: Flags, still: Flags, rate: int) -> Flags:
    """Which of the repeated values [row, sample] were held, and not measured.

    A few in a row are enough if the phasor is seldom `still`. One that is sent in coarse steps
    often is, and only a long run of repeats tells against it.
    """
    briefly = in_long_runs(repeats, _fewest_held(rate))
    if np.count_nonzero(briefly):
        rows = np.flatnonzero(briefly.any(1))
        rows = rows[still[rows].sum(1) >= SELDOM_STILL * still.shape[1]]
        briefly[rows] = in_long_runs(repeats[rows], FROZEN_S * rate)
    return briefly


def in_absolute_hz(frequency_hz: Floats, angle_rad: Floats | None, rate: int) -> Floats:
    """A file's values over whole seconds, made into what a live area would hold."""
    with np.errstate(over="ignore", invalid="ignore"):
        from_55_hz = (frequency_hz - 55).astype(np.float32)
        is_near = np.abs(from_55_hz) < 2 * PLAUSIBLE_HZ
        on_50_hz = 2 * (is_near & (from_55_hz < 0)).sum(axis=1) > is_near.sum(axis=1)
        nominal_hz = np.where(on_50_hz, 50.0, 60.0)
        deviation_hz = (frequency_hz - nominal_hz[:, None]).astype(np.float32)
        angles = None if angle_rad is None else angle_rad.astype(np.float32)
        believed = believable(deviation_hz, angles, rate, nominal_hz)
    return resampled_hz(believed, rate, nominal_hz)


def resampled_hz(deviation_hz: Floats, rate: int, nominal_hz: Floats) -> Floats:
    """[sensor, sample] deviations over whole seconds, in absolute Hz at RATE_HZ. It may spoil
    them."""
    if rate == RATE_HZ:
        deviation_hz += nominal_hz[:, None]
        return deviation_hz
    # Resampling blurs the steps and corners by which filled rows are known, so they are found here.
    known, runs = np.isfinite(deviation_hz), runs_of(deviation_hz)
    whole = deviation_hz if known.all() else bridged(deviation_hz, known)
    if np.count_nonzero(filled := made_up(deviation_hz, rate, runs)):
        deviation_hz = np.where(filled, np.nan, deviation_hz)
    resampled = resample(deviation_hz, rate)
    changes = (known.shape[1] if whole is deviation_hz else known.sum(1)) - 1
    if len(rows := (runs.counts[LEVEL] > (1 - MOST_MOVES) * changes).nonzero()[0]):
        rows = rows[((np.diff(whole[rows]) != 0).mean(1) < MOST_MOVES) & (runs.steps[rows] > 0)]
        level_hz, step_hz = whole[rows, -1:], runs.steps[rows, None]  # a coarse one stays coarse
        resampled[rows] = level_hz + np.rint((resampled[rows] - level_hz) / step_hz) * step_hz
    rates, corners_s = beats(whole, rate)
    given_s, wanted_s = np.arange(whole.shape[1]) / rate, np.arange(resampled.shape[1]) / RATE_HZ
    for row in np.flatnonzero(rates < LEAST_RATE):
        at_s = np.arange(corners_s[row] % (1 / rates[row]), given_s[-1], 1 / rates[row])
        lines = np.interp(wanted_s, at_s, np.interp(at_s, given_s, whole[row]))
        np.copyto(resampled[row], lines, where=np.isfinite(resampled[row]))
    resampled += nominal_hz[:, None]
    return resampled


def thin(samples: Floats, rates: Sequence[float]) -> None:
    """In place, at RATE_HZ. A signal that a map states to be too slow for a fit keeps only so many
    values, so that no estimator takes the rows between them for measurements."""
    for row, rate in enumerate(rates):
        if rate < LEAST_RATE:
            samples[row, np.arange(samples.shape[1]) % round(RATE_HZ / rate) > 0] = np.nan


def deviation_from_angle(angle_rad: Floats, rate: int) -> Floats:
    """The angle's slope: central differences, and second-order one-sided ones beside a gap."""
    slope = np.empty(angle_rad.shape)
    frames.angle_slopes(np.ascontiguousarray(angle_rad, np.float64), rate, slope)
    return slope


def deviation_from_angle_alone(angle_rad: Floats, rate: int) -> Floats:
    """A rounded line of angles gives a held value, and not the flicker of its rounding."""
    slope = deviation_from_angle(angle_rad, rate)
    for row, line, inner in _lines(np.ascontiguousarray(angle_rad, np.float64), rate):
        slope[row, line] = np.nanmean(slope[row, inner])
    return slope


def _plausible(values: Floats, nominal_hz: Floats) -> Floats:
    """Some senders put the deviation where absolute Hz belongs. Those rows are mended."""
    as_sent = values + nominal_hz[:, None]
    values = np.where(np.abs(values) > PLAUSIBLE_HZ, np.nan, values)
    small = np.abs(as_sent) <= PLAUSIBLE_HZ
    mostly_small = 2 * (small & (as_sent != 0)).sum(axis=1) > np.isfinite(as_sent).sum(axis=1)
    mend = mostly_small & np.isnan(values).all(axis=1)
    values[mend] = np.where(small, as_sent, np.nan)[mend]
    return values


def _clear_wild(values: Floats, rows: Ints, rate: int) -> None:
    """Most changes of such noise are large, unlike a fault's, and so is most of its spectrum,
    unlike a swing's. The stretches beside it go too, as they hold its start and its end."""
    if values.shape[1] <= (length := WILD_S * rate):
        return
    lows, highs, _ = ranges(values)
    if not len(rows := rows[(highs - lows)[rows] > 4 * WILD_HZ]):
        return
    changes = np.diff(bridged(own := values[rows], np.isfinite(own)), prepend=np.nan)
    changes[:, 0] = 0
    stretches = sliding_window_view(changes, length, axis=1)[:, ::rate]
    at, seconds = (medians(abs(stretches)) > WILD_HZ).nonzero()
    powers = abs(np.fft.rfft(stretches[at, seconds] * hann(length))) ** 2
    is_wild = medians(powers) > WILD_FLOOR * powers.mean(1)
    for row, second in zip(rows[at[is_wild]], seconds[is_wild], strict=True):
        values[row, max(second * rate - length, 0) : second * rate + 2 * length] = np.nan


def in_whole_steps(values: Floats, step_hz: float) -> Flags:
    whole_steps(reals(values), step_hz, STEP_SLACK, found := np.empty(len(values), np.bool_))
    return found


def _frequency_from_angle(reported: Floats, angle_rad: Floats, rate: int) -> Floats:
    """An angle may be a placeholder, or taken against another bus. Then the report stands."""
    is_lost = np.isnan(reported) | _repeated(reported, angle_rad, rate)
    timed_rad = _retimed(np.where(is_lost, np.nan, angle_rad), reported, rate)
    derived = deviation_from_angle(timed_rad, rate)
    derived[np.abs(derived) > PLAUSIBLE_HZ] = np.nan
    block = max(rate // 4, 1)  # averaging over it removes the derivative's noise
    frames.agreement(reported, derived, block, figures := np.empty((5, len(reported))))
    covered, turning, swing_hz, error_hz, worst_hz = figures
    agrees = error_hz <= COARSE_STEP_HZ + swing_hz / 2
    # With two decimals, a calm grid's report can rest half a step from the truth for minutes.
    if len(rows := (~agrees & (worst_hz < 0.75 * TWO_DECIMALS_HZ)).nonzero()[0]):
        agrees[rows] = in_whole_steps(reported[rows], TWO_DECIMALS_HZ)
    for row, line, inner in _lines(angle_rad, rate):
        # A rounded line's slope flickers, which would pass for a live sensor's noise.
        changes = np.diff(reported[row, inner])
        is_live = (changes > 0).any() and (changes < 0).any()
        derived[row, line] = reported[row, line] if is_live else np.nan
    if rate < RATE_HZ:
        derived += _lost_in_the_slope(reported, rate)
    stands = ~(agrees & (turning > 0) & (covered >= 0.9))
    derived[stands] = reported[stands]
    return derived


def _lost_in_the_slope(reported: Floats, rate: int) -> Floats:
    """A slope averages over two frames, which shrinks a swing that is fast for their rate. The
    report shows by how much, in the rows where that outgrows its rounding for a second."""
    lost: Floats = np.zeros(reported.shape)
    lost[:, 1:-1] = np.nan_to_num(-np.diff(reported, 2) / 6)
    seconds = abs(lost[:, : lost.shape[1] // rate * rate]).reshape(len(lost), -1, rate)
    steps_hz = np.where(in_whole_steps(reported, TWO_DECIMALS_HZ), TWO_DECIMALS_HZ, COARSE_STEP_HZ)
    return np.asarray(lost * (medians(seconds).max(1, initial=0) > 2 * steps_hz)[:, None])


def _retimed(angle_rad: Floats, reported: Floats, rate: int) -> Floats:
    """A concentrator that makes 25 frames of 60 stamps uneven samples evenly. Their turns are then
    off by shares that repeat. This moves such angles to their stamps, in place."""
    if rate % THINNING_HZ or (count := angle_rad.shape[1]) % rate or count < 4 * rate:
        return angle_rad
    sums = np.empty((3, len(angle_rad), rate // THINNING_HZ))
    spans.timing_sums(angle_rad, reported, rate, SPIKE_FACTOR, sums)
    squares = sums[0] + 1e-18
    shares = sums[1] / squares
    shares -= shares.mean(1, keepdims=True)
    repeats = (shares**2 * squares).sum(1) > THINNING_SHARE * sums[2].sum(1)
    for row in np.flatnonzero(repeats & (abs(shares).max(1) < 1)):
        lags = shares[row].cumsum()
        angle_rad[row] -= 2 * np.pi / rate * reported[row] * np.resize(lags - lags.mean(), count)
    return angle_rad


def _repeated(reported: Floats, angle_rad: Floats, rate: int) -> Flags:
    """The angles that stand still where the frequency would clearly have turned them. In a slope,
    even one is a stop and a jump."""
    turns_rad = np.full(angle_rad.shape, np.nan)
    np.subtract(angle_rad[:, 1:], angle_rad[:, :-1], out=turns_rad[:, 1:])
    still: Flags = turns_rad == 0
    if len(rows := np.flatnonzero(still.any(1))):
        due_rad = reported[rows] * (2 * np.pi / rate)
        errors_rad = medians(abs(turns_rad[rows] - due_rad))
        still[rows] &= abs(due_rad) > REPEAT_OVER_NOISE * errors_rad[:, None]
    return still


def _lines(angle_rad: Floats, rate: int) -> Iterator[tuple[int, slice, slice]]:
    """Each row and stretch where only rounding bends the angle, and that less its blurred ends.

    No grid keeps so straight for 4 s in steps of 0.01 degrees. Coarser steps need longer.
    """
    single_rad = SINGLE_SHARE * np.fmax.reduce(np.abs(angle_rad), axis=1, initial=np.pi)
    steps_rad = np.empty(len(angle_rad))  # NaN if its slope does not flicker
    frames.least_bends(angle_rad, single_rad, 1, steps_rad)  # a larger bend is a wrap
    reaches = np.rint(rate * np.fmax(steps_rad / FINE_ANGLE_RAD, 1) ** 0.5).astype(np.int64)
    is_straight, counts, lags = np.ones(angle_rad.shape, np.bool_), np.empty_like(reaches), reaches
    while lags.any():  # several, as a swing does not show at a lag of whole cycles
        frames.keep_straight(angle_rad, lags, 1.9 * steps_rad + single_rad, is_straight, counts)
        lags = lags // 2 * (counts >= LINE_REACHES * reaches)
    for row in (counts >= LINE_REACHES * reaches).nonzero()[0].tolist():
        edges = np.flatnonzero(np.diff(is_straight[row], prepend=False, append=False))
        for first, end in edges.reshape(-1, 2).tolist():
            if end - first >= LINE_REACHES * (reach := reaches[row]):
                yield row, slice(first - reach, end + reach), slice(first, end)
