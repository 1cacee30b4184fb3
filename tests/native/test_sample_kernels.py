"""Holds the kernels of the front end to plain numpy, on seeded signals with every kind of flaw."""

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view as around
from numpy.testing import assert_allclose, assert_array_equal

from swingwatch.arrays import bridged, low_pass_taps
from swingwatch.native import frames, samples
from swingwatch.phasor.codec.channels import Channel, ChannelReader, block_words
from swingwatch.phasor.codec.configuration import (
    FLOAT_FREQUENCY,
    FLOAT_PHASORS,
    POLAR,
    Phasor,
    Station,
)
from swingwatch.phasor.frequency import deviation_from_angle
from swingwatch.phasor.power import mend_spikes, power_of, unwrapped
from swingwatch.signals.pace import FINEST, SAME, runs_of
from swingwatch.signals.resampling import in_long_runs, resample

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
ROWS = 24


@pytest.fixture(params=range(6))
def rng(request):
    return np.random.default_rng(request.param)


def signals(rng, count, gaps=True):
    """Rings in noise. Some rows are rounded, and some have spikes, a hold, a line or gaps."""
    at = np.arange(count)
    rows = 0.03 * np.sin(at * rng.uniform(0.02, 0.3, (ROWS, 1))) * (at > rng.integers(count))
    rows += rng.normal(size=rows.shape) * 10 ** rng.uniform(-5, -2, (ROWS, 1))
    for row in rows:
        first, last = np.sort(rng.integers(count, size=2))
        flaws = rng.random(6) < 0.3
        row[rng.integers(count, size=5)] += flaws[0] * rng.normal(size=5)
        row[[0, -1]] += flaws[1] * rng.normal(size=2)
        if flaws[2]:
            row[first:last] = np.linspace(row[first], row[rng.choice([first, last])], last - first)
        if flaws[3]:
            row[:] = row.round(3)
        row[(rng.random(count) < 0.05 * flaws[4]) & gaps] = np.nan
        row[(at < first) & flaws[5] & gaps] = np.nan
    rows[0] += np.nan if gaps else 0
    return rows


def wrapped(rad):
    return rad - 2 * np.pi * np.rint(rad / (2 * np.pi))


def runs_in(flags):
    return np.flatnonzero(np.diff(flags, prepend=False, append=False)).reshape(-1, 2)


def test_gaps_are_bridged_by_lines(rng):
    values = signals(rng, rng.integers(1, 99))
    known, at = np.isfinite(values), np.arange(values.shape[1])
    lines = [
        np.interp(at, at[k], v[k]) if k.any() else 0 * at
        for v, k in zip(values, known, strict=True)
    ]
    assert_allclose(bridged(values, known), lines, atol=1e-14)


def test_long_runs_are_marked(rng):
    flags, shortest, margin = rng.random((ROWS, 50)) < 0.6, rng.integers(1, 6), rng.integers(4)
    marked = np.zeros_like(flags)
    for row, own in enumerate(flags):
        for start, end in runs_in(own):
            marked[row, max(start - margin, 0) : end + margin] |= end - start >= shortest
    assert_array_equal(in_long_runs(flags, shortest, margin), marked)


@pytest.mark.parametrize("rates", [(60, 30), (50, 30), (10, 30), (239, 30), (240, 30), (30, 100)])
@pytest.mark.parametrize("kind", [np.float32, np.float64])
def test_resampling_is_a_windowed_sinc_over_the_reflected_signal(rng, rates, kind):
    (rate, to), seconds = rates, rng.integers(1, 4)
    values = signals(rng, seconds * rate)
    values[-5:] = wrapped(values[-5:] + 9 / rate * np.arange(seconds * rate))
    found = resample(values := values.astype(kind), rate, to, angles=5)
    whole = np.vstack([values[:-5], unwrapped(values[-5:].astype(float))])
    whole = np.pad(
        bridged(whole, np.isfinite(whole)), ((0,), (rate - 1,)), "reflect", reflect_type="odd"
    )
    offsets = np.arange(1 - rate, seconds * rate + rate - 1) - np.c_[: seconds * to] * rate / to
    expected = whole @ low_pass_taps(offsets, min(rates) / rate / 2, 4 * rate / min(rates), 8).T
    assert found.dtype == kind and np.nanmax(abs(found[-5:])) <= np.pi + 1e-6
    assert np.nanmax(abs(wrapped(found - expected))) < 1e3 * np.finfo(kind).eps
    assert np.isfinite(found[np.isfinite(values).all(1)]).all() and np.isnan(found[0]).all()


def test_runs_are_counted(rng):
    values = signals(rng, rng.integers(3, 300))
    bends = abs(np.diff(changes := np.diff(values)))
    sizes = np.hstack([abs(changes), bends])
    steps = np.nan_to_num(np.where(sizes > FINEST, sizes, np.inf).min(1), posinf=0)
    straight = bends <= np.maximum(1.5 * steps, FINEST)[:, None]
    level = [abs(np.diff(row[~np.isnan(row)])) < SAME for row in values]
    kinds, found = [level, changes > -SAME, changes < SAME, straight], runs_of(values)
    assert_array_equal(found.steps, steps)
    assert_array_equal(found.counts, [[row.sum() for row in kind] for kind in kinds])
    assert_array_equal(
        found.longest, [[np.diff(runs_in(r)).max(initial=0) for r in k] for k in kinds]
    )


def test_rests_are_counted(rng):
    values = signals(rng, 200, gaps=False)
    samples.rests(values, 30, 5, SAME, FINEST, 1.5, 0.07, found := np.empty((6, ROWS)))
    bends = abs(np.diff(changes := np.diff(values[:, -152:])))
    steps, seconds = np.where(bends > FINEST, bends, np.inf).min(1), bends.reshape(ROWS, 5, 30)
    is_level = abs(changes[:, 1:]) < SAME
    flags = [
        (seconds <= 0.07 * seconds.max(2, keepdims=True)).reshape(ROWS, -1),
        (bends <= np.maximum(1.5 * steps, FINEST)[:, None]) | is_level,
        is_level,
        changes[:, 1:] * changes[:, :-1] < -(SAME**2),
    ]
    assert_allclose(found, [steps, bends.max(1) / steps, *np.mean(flags, 2)])


def test_a_spike_in_power_gets_the_median_of_its_neighbours(rng):
    values = signals(rng, 300).astype(np.float32)
    steps = abs(np.diff(values))
    usual = np.nanmean(np.minimum(steps, 3 * np.nanmean(steps, 1, keepdims=True)), 1, keepdims=True)
    is_rough = np.nanmax(steps, 1) > 6 * np.nanmean(steps, 1)
    medians = np.sort(around(np.pad(values, ((0,), (3,)), "reflect"), 7, 1))[..., 3]
    nearby = np.sort(around(np.pad(np.nan_to_num(steps), ((0,), (10,)), "reflect"), 20, 1))[..., 10]
    spikes = (abs(values - medians) > np.maximum(6 * usual, 3 * nearby)) & is_rough[:, None]
    mend_spikes(found := values.copy())
    assert spikes.any()
    assert_array_equal(found, np.where(spikes, medians, values))


def test_a_spike_in_frequency_gets_the_median_midpoint(rng):
    values, rough = signals(rng, 300, gaps=False), rng.random(ROWS) < 0.8
    values += rng.normal(0, 1e-9, values.shape)  # so that rounding decides no tie
    known = rng.random(values.shape) < 0.7
    padded, bends = np.pad(values, ((0,), (8,)), "edge"), abs(np.diff(values, 2))
    usual = np.sort(bends)[:, bends.shape[1] * 3 // 4, None]
    nearby = np.sort(around(abs(np.diff(padded, 2)), 15, 1))[:, 1:-1, 5]
    near, beside = around(padded[:, 6:-6], 7, 1), around(np.pad(known, ((0,), (2,)), "edge"), 7, 1)
    middles = np.median(near[..., 2::-1] + near[..., 4:], 2) / 2
    off = abs(values[:, 1:-1] - middles)
    spikes = (bends > 3 * usual) & (2 * off > 7 * np.maximum(nearby, usual / 2))
    spikes &= off > 0.75 * abs(np.median(near[..., 4:], 2) - np.median(near[..., :3], 2))
    spikes &= beside[..., :3].any(2) & beside[..., 4:].any(2)
    wild = bends[:, [0, -1]] > 7 * np.maximum(bends[:, [1, -2]], usual)
    ends = np.where(wild, values[:, [1, -2]], values[:, [0, -1]])
    mended = np.c_[ends[:, 0], np.where(spikes, middles, values[:, 1:-1]), ends[:, 1]]
    count = samples.level_frequency_spikes(found := values.copy(), known, rough, 3, 7, 0.75)
    assert count == spikes[rough].sum() + wild[rough].sum() > 0
    assert_array_equal(found, np.where(rough[:, None], mended, values))


@pytest.mark.parametrize("form", range(16))
def test_any_bytes_are_read_as_their_number_format_says(rng, form):
    phasor = Phasor("V", scale=3.0, float_scale=2.0, angle_offset_rad=0.1)
    station = Station("ASH", 1, format=form, phasors=(phasor,))
    words = rng.choice(
        [0x8000, 0xFFFF, 0, *rng.integers(1 << 16, size=20)], (99, block_words(station))
    )
    words, width = words.astype(">u2"), 4 if form & FLOAT_PHASORS else 2

    def numbers(columns, are_floats):
        own = columns.copy().view(">f4" if are_floats else ">i2").T.astype(float)
        return own if are_floats else np.where(own == -0x8000, np.nan, own)

    size, angle = numbers(words[:, 1 : 1 + width], form & FLOAT_PHASORS)
    if not form & POLAR:
        size, angle = np.sqrt(size**2 + angle**2), np.arctan2(angle, size)
    elif not form & FLOAT_PHASORS:
        size, angle = words[:, 1] + 0 * angle, angle / 1e4
    hz = numbers(words[:, 1 + width :], form & FLOAT_FREQUENCY)[0]
    hz = hz if form & FLOAT_FREQUENCY else station.nominal_hz + hz / 1000
    reader = ChannelReader(
        [Channel(0, station, 0, 0), Channel(2, station, 1, 0)], 3, words[0].nbytes
    )
    sizes, angles = reader.read(words.tobytes())
    assert_allclose(sizes, [size * (2 if form & FLOAT_PHASORS else 3), size * np.nan, hz], 1e-14)
    assert_allclose(angles[0], angle - 0.1, 1e-14, 1e-14)


def test_the_raised_bits_of_some_words_are_gathered(rng):
    words, places = (1 << rng.integers(16, size=(3, 9))).astype(">u2"), np.array([0, 8])
    assert frames.raised_bits(words.tobytes(), 18, places) == np.bitwise_or.reduce(
        words[:, places], None
    )


def test_power_is_voltage_times_current(rng):
    volts, amperes = rng.choice([0, -1, 2e7, np.inf, 1e5, 2e5], (2, ROWS, 40))
    turned, lagged = 99 * signals(rng, 40), 99 * signals(rng, 40)
    mva = 3e-6 * volts * amperes * np.exp(1j * (turned - lagged))
    is_sound = (abs(mva.real) < 1e6) & (volts > 0) & (volts < 1e7)
    expected = np.where(is_sound, [mva.real, mva.imag, volts / 1000, turned], np.nan)
    assert_allclose(power_of(volts, turned, amperes, lagged), expected)


def test_a_phasor_that_stands_still_is_found(rng):
    volts, amperes = 1e5 * (2 + np.tanh(signals(rng, 200))), 400 * (2 + signals(rng, 200).round(2))
    turned, lagged = wrapped(3.1 + signals(rng, 200)), signals(rng, 200).round(2)
    power = power_of(volts, turned, amperes.clip(1), lagged).astype(np.float32)
    still = (np.diff(amperes.clip(1)) == 0) & (np.diff(lagged) == 0) | ~np.diff(power[2:]).any(0)
    found = np.empty((ROWS, 199), bool)
    assert not frames.still_phasors(power, 2e-6, found)
    assert_array_equal(found, still & np.isfinite(np.diff(power[0])))
    power[0, 1, :3] = 0
    assert found.any() and frames.still_phasors(power, 2e-6, found) == 3


def test_an_angles_slope_is_central_or_else_one_sided(rng):
    angles = wrapped(signals(rng, 99) + np.arange(99))
    steps = np.pad(
        wrapped(np.diff(angles)) * 30 / (2 * np.pi), ((0,), (2,)), constant_values=np.nan
    )
    earlier, before, after, later = around(steps, 99, 1).transpose(1, 0, 2)
    slopes = (before + after) / 2
    for sided in 1.5 * before - earlier / 2, 1.5 * after - later / 2:
        slopes = np.where(np.isnan(slopes), sided, slopes)
    assert_allclose(deviation_from_angle(angles, 30), slopes, atol=1e-12)


def test_agreement_is_measured_where_both_are_known(rng):
    reported, derived = signals(rng, 99), signals(rng, 99)
    frames.agreement(reported, derived, 7, found := np.empty((5, ROWS)))
    known = np.isfinite(both := reported + 0 * derived)
    errors = abs(np.add.reduceat(np.nan_to_num(derived - reported), range(0, 99, 7), 1))
    expected = [
        known.sum(1) / np.isfinite(reported).sum(1),
        (known & (derived != 0)).sum(1),
        np.nanmean(abs(both - np.nanmean(both, 1, keepdims=True)), 1),
        errors.sum(1) / known.sum(1),
        errors.max(1) / 7,
    ]
    assert_allclose(found, np.nan_to_num(expected), atol=1e-12)


def test_bends_of_angles_are_measured(rng):
    angles, limits = wrapped(signals(rng, 99) + np.arange(99)), rng.uniform(1e-4, 1e-2, ROWS)
    frames.least_bends(angles, limits, 1, least := np.empty(ROWS))
    bends = abs(np.diff(angles, 2))
    assert_array_equal(
        least, np.nanmin(np.where((bends > limits[:, None]) & (bends < 1), bends, np.nan), 1)
    )
    lags, before = rng.integers(1, 60, ROWS), rng.random(angles.shape) < 0.9
    frames.keep_straight(angles, lags, limits, found := before.copy(), counts := 0 * lags)
    for row, lag in enumerate(lags):
        own = np.pad(angles[row], lag, constant_values=np.nan)
        before[row] &= (
            abs(wrapped(own[: -2 * lag] - 2 * angles[row] + own[2 * lag :])) < limits[row]
        )
    assert_array_equal(found, before)
    assert_array_equal(counts, before.sum(1))
