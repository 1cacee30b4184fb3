"""From what sensors report to frequency deviations that can be believed, for streams and files."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import RATE_HZ, Flags, Floats, Ints, bridged
from swingwatch.pace import LEAST_RATE, MOST_MOVES, beats, made_up, steps_of
from swingwatch.resampling import in_long_runs, resample

MIN_RATE = 10
MAX_STREAM_RATE = 240
PLAUSIBLE_HZ = 5.0  # from nominal. Dead PMUs report 0 or 65.536 Hz with a good status
COARSE_STEP_HZ = 0.001
TWO_DECIMALS_HZ = 0.01
HELD_S, FROZEN_S = 0.1, 1
SELDOM_STILL = 1 / 3  # of a phasor's samples
SINGLE_SHARE = 3e-7  # of the largest angle: the most that single precision bends a line
FINE_ANGLE_RAD = np.radians(0.01)
LINE_REACHES = 2  # for which an angle must be straight, to a reach on each side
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
    """[sensor, sample] deviations from nominal, NaN where they are implausible or held.

    A sensor that reports in steps of 1 mHz or more is read from its angle, if the two agree.
    """
    values = deviation_hz.astype(np.float64)
    implausible = np.abs(deviation_hz) > PLAUSIBLE_HZ
    if implausible.any():
        _clear_implausible(values, implausible, nominal_hz)
    if angle_rad is None:
        return values
    if (still := angle_rad[:, 1:] == angle_rad[:, :-1]).any():
        # Off nominal, a live sensor's angle must turn.
        repeats = still & (values[:, 1:] == values[:, :-1]) & (values[:, 1:] != 0)
        values[:, 1:][held(repeats, still, rate)] = np.nan
    coarse = _coarse_rows(values)
    if len(coarse):
        values[coarse] = _finer(values[coarse], angle_rad[coarse].astype(np.float64), rate)
    return values


def held(repeats: Flags, still: Flags, rate: int) -> Flags:
    """Which of the repeated values [row, sample] were held, and not measured.

    A few in a row are enough if the phasor is seldom `still`. One that is sent in coarse steps
    often is, and only a long run of repeats tells against it.
    """
    if not (repeats[:, 1:] & repeats[:, :-1]).any():
        return np.zeros_like(repeats)
    seldom = np.count_nonzero(still, axis=1) < SELDOM_STILL * still.shape[1]
    briefly = in_long_runs(repeats & seldom[:, None], max(round(HELD_S * rate), 2))
    return briefly | in_long_runs(repeats, FROZEN_S * rate)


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
    """[sensor, sample] deviations over whole seconds, in absolute Hz at RATE_HZ."""
    if rate == RATE_HZ:
        return deviation_hz + nominal_hz[:, None]
    # Resampling blurs the steps and corners by which filled rows are known, so they are found here.
    known, filled = np.isfinite(deviation_hz), made_up(deviation_hz, rate)
    whole = deviation_hz if known.all() else bridged(deviation_hz, known)
    resampled = resample(
        np.where(filled, np.nan, deviation_hz) if filled.any() else deviation_hz, rate
    )
    for row in np.flatnonzero((np.diff(whole) != 0).mean(1) < MOST_MOVES):
        if step_hz := steps_of(deviation_hz[row : row + 1])[0]:  # a coarse sensor stays coarse
            level_hz = whole[row, -1]
            resampled[row] = level_hz + np.rint((resampled[row] - level_hz) / step_hz) * step_hz
    rates, corners_s = beats(whole, rate)
    given_s, wanted_s = np.arange(whole.shape[1]) / rate, np.arange(resampled.shape[1]) / RATE_HZ
    for row in np.flatnonzero(rates < LEAST_RATE):
        at_s = np.arange(corners_s[row] % (1 / rates[row]), given_s[-1], 1 / rates[row])
        lines = np.interp(wanted_s, at_s, np.interp(at_s, given_s, whole[row]))
        np.copyto(resampled[row], lines, where=np.isfinite(resampled[row]))
    return resampled + nominal_hz[:, None]


def deviation_from_angle(angle_rad: Floats, rate: int) -> Floats:
    """The angle's slope: central differences, and second-order one-sided ones beside a gap."""
    turns = np.diff(angle_rad, axis=1) / (2 * np.pi)
    steps = np.pad((turns - np.rint(turns)) * rate, ((0, 0), (2, 2)), constant_values=np.nan)
    earlier, before, after, later = steps[:, :-3], steps[:, 1:-2], steps[:, 2:-1], steps[:, 3:]
    slope = (before + after) / 2
    slope = np.where(np.isnan(slope), 1.5 * before - 0.5 * earlier, slope)
    return np.where(np.isnan(slope), 1.5 * after - 0.5 * later, slope)


def deviation_from_angle_alone(angle_rad: Floats, rate: int) -> Floats:
    """A rounded line of angles gives a held value, and not the flicker of its rounding."""
    slope = deviation_from_angle(angle_rad, rate)
    for row, own_rad in enumerate(angle_rad):
        for line, inner in _lines(own_rad, rate):
            slope[row, line] = np.nanmean(slope[row, inner])
    return slope


def _clear_implausible(values: Floats, implausible: Flags, nominal_hz: Floats) -> None:
    """Some senders put the deviation where absolute Hz belongs. Those rows are mended."""
    rows = np.flatnonzero(implausible.any(axis=1))
    as_sent = values[rows] + nominal_hz[rows, None]
    values[implausible] = np.nan
    small = np.abs(as_sent) <= PLAUSIBLE_HZ
    mostly_small = 2 * (small & (as_sent != 0)).sum(axis=1) > np.isfinite(as_sent).sum(axis=1)
    mend = mostly_small & np.isnan(values[rows]).all(axis=1)
    values[rows[mend]] = np.where(small, as_sent, np.nan)[mend]


def _coarse_rows(values: Floats) -> Ints:
    rows = np.flatnonzero(_in_whole_steps(values[:, ::32], COARSE_STEP_HZ))
    return rows[_in_whole_steps(values[rows], COARSE_STEP_HZ)] if len(rows) else rows


def _in_whole_steps(values: Floats, step_hz: float) -> Flags:
    steps = values / step_hz
    return np.asarray(~(np.abs(steps - np.rint(steps)) > 0.01).any(axis=1))


def _finer(reported: Floats, angle_rad: Floats, rate: int) -> Floats:
    """An angle may be a placeholder, or taken against another bus. Then the report stands."""
    derived = deviation_from_angle(np.where(np.isnan(reported), np.nan, angle_rad), rate)
    derived[np.abs(derived) > PLAUSIBLE_HZ] = np.nan
    known = np.isfinite(derived) & np.isfinite(reported)
    count = known.sum(axis=1)
    reported_or_0 = np.where(known, reported, 0)
    mean = reported_or_0.sum(axis=1) / count.clip(1)
    swing = np.where(known, np.abs(reported - mean[:, None]), 0).sum(axis=1) / count.clip(1)
    block = max(rate // 4, 1)  # averaging over it removes the derivative's noise
    starts = np.arange(0, reported.shape[1], block)
    errors = np.add.reduceat(np.where(known, derived - reported, 0), starts, axis=1)
    agrees = np.abs(errors).sum(axis=1) / count.clip(1) <= COARSE_STEP_HZ + swing / 2
    # With two decimals, a calm grid's report can rest half a step from the truth for minutes.
    is_rounding = np.abs(errors).max(axis=1) / block < 0.75 * TWO_DECIMALS_HZ
    agrees |= is_rounding & _in_whole_steps(reported, TWO_DECIMALS_HZ)
    turns = (known & (derived != 0)).any(axis=1)
    covers = count >= 0.9 * np.isfinite(reported).sum(axis=1)
    is_taken = agrees & turns & covers
    for row in np.flatnonzero(is_taken):
        for line, inner in _lines(angle_rad[row], rate):
            # A rounded line's slope flickers, which would pass for a live sensor's noise.
            changes = np.diff(reported[row, inner])
            is_live = (changes > 0).any() and (changes < 0).any()
            derived[row, line] = reported[row, line] if is_live else np.nan
    return np.where(is_taken[:, None], derived, reported)


def _lines(angle_rad: Floats, rate: int) -> Iterator[tuple[slice, slice]]:
    """Each stretch where only rounding bends the angle, and that stretch less its blurred ends.

    No grid keeps so straight for 4 s in steps of 0.01 degrees. Coarser steps need longer.
    """
    single_rad = SINGLE_SHARE * np.fmax.reduce(np.abs(angle_rad), initial=np.pi)
    bends_rad = np.abs(np.diff(angle_rad, 2))
    bends_rad = bends_rad[(bends_rad > single_rad) & (bends_rad < 1)]  # and so is no wrap
    if not len(bends_rad):
        return  # its slope does not flicker
    step_rad = bends_rad.min()
    reach = round(rate * max(step_rad / FINE_ANGLE_RAD, 1) ** 0.5)
    is_straight, lag = np.ones(len(angle_rad), np.bool_), reach
    while lag:  # several, as a swing does not show at a lag of whole cycles
        is_straight &= _bends_rad(angle_rad, lag) < 1.9 * step_rad + single_rad
        if np.count_nonzero(is_straight) < LINE_REACHES * reach:
            return
        lag //= 2
    runs = np.flatnonzero(np.diff(is_straight, prepend=False, append=False)).reshape(-1, 2)
    for first, end in runs.tolist():
        if end - first >= LINE_REACHES * reach:
            yield slice(first - reach, end + reach), slice(first, end)


def _bends_rad(angle_rad: Floats, lag: int) -> Floats:
    """Second differences over so many samples, whatever the wrapping. NaN near the ends."""
    bends = np.full(len(angle_rad), np.nan)
    bends[lag:-lag] = angle_rad[: -2 * lag] - 2 * angle_rad[lag:-lag] + angle_rad[2 * lag :]
    return np.asarray(np.abs(bends - 2 * np.pi * np.rint(bends / (2 * np.pi))))
