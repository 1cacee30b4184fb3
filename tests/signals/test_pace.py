"""A sensor speaks if it really measures five times a second, whatever fills its rows."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter1d
from support.modal_grid import RATE
from support.pmu import ORIGIN_S, configuration, frames, run_of
from support.stories import readings, recorded, ringing
from support.swings import TIMES_S, assert_finds, between, swings, tone

from bench.detection.signals import ambient_mhz, watch
from swingwatch.arrays import Readings
from swingwatch.estimator.area.ambient.trace import make_piece
from swingwatch.estimator.area.detection.envelope import UNKNOWN, SeenSwing
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.area.mending import mend
from swingwatch.estimator.area.monitor import Monitor, _without_images
from swingwatch.estimator.area.rates import Rates
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.frequency import deviation_from_angle_alone, in_absolute_hz
from swingwatch.signals.resampling import resample


def sparse(hz, rows):
    return np.where(np.arange(hz.shape[1]) % rows, np.nan, hz)


def repeated(hz, rows):
    return hz[:, ::rows].repeat(rows, 1)[:, : hz.shape[1]]


def interpolated(hz, rows):
    at = np.arange(hz.shape[1])
    return np.array([np.interp(at, at[::rows], own[::rows]) for own in hz])


def observed(samples):
    return Monitor().observe(28, samples, None)


@pytest.mark.parametrize("fill", [sparse, repeated, interpolated])
@pytest.mark.parametrize("rows", [3, 5, 6])
def test_five_values_a_second_give_the_modes_and_quiet(fill, rows):
    assert_finds(fit_window(fill(swings(), rows)))
    assert observed(fill(swings({}), rows)).state == "quiet"


def test_so_do_samples_of_which_over_half_are_lost():
    samples = swings(sensors=3)
    assert_finds(fit_window(np.where(np.random.default_rng(0).random(840) < 0.55, np.nan, samples)))


@pytest.mark.parametrize("fill", [sparse, repeated, interpolated])
@pytest.mark.parametrize("rows", [10, 15, 30, 120])
def test_fewer_give_no_vote_and_no_quiet(fill, rows):
    assert fit_window(fill(swings(sensors=3), rows)) is None
    assert observed(fill(swings({}, sensors=3), rows)) is None


@pytest.mark.parametrize("digits", [4, 5, 6])
def test_nor_do_straight_lines_that_a_file_has_rounded(digits):
    samples = interpolated(swings({2: 60}, sensors=3), 15).round(digits)
    assert fit_window(samples.astype(np.float32).astype(float)) is None


@pytest.mark.parametrize("fill", [repeated, interpolated])
def test_or_filled_rows_that_were_resampled(fill):
    at_50 = np.array([np.interp(np.arange(1400) * 0.6, np.arange(840), hz) for hz in swings()[:3]])
    assert fit_window(60 + resample(fill(at_50, 25) - 60, 50)) is None


@pytest.mark.parametrize("is_held", [True, False])
@pytest.mark.parametrize(
    ("rate", "per_s"), [(10, 1), (10, 2), (10, 3), (25, 3), (30, 4), (50, 3), (50, 4), (60, 4)]
)
def test_or_a_slow_source_in_a_file_of_any_rate(rate, per_s, is_held):
    rows, given_s = np.arange(28 * rate), np.arange(29 * per_s) / per_s
    values = [np.interp(given_s, TIMES_S + 8, hz) for hz in swings(sensors=3)]
    at_s = given_s[rows * per_s // rate] if is_held else rows / rate
    filled = np.array([np.interp(at_s, given_s, own) for own in values])
    assert fit_window(in_absolute_hz(filled, None, rate)) is None


def streamed(hz, rate):
    config, buffer = configuration(rate=rate), SampleBuffer(60)
    buffer.add(run_of(config, frames(config, 0, 28, frequency_hz=hz)))
    return buffer.samples(ORIGIN_S, ORIGIN_S + 28)


@pytest.mark.parametrize(("rate", "frames_each"), [(10, 5), (12, 6), (15, 5), (15, 15)])
def test_es24_or_a_slow_source_in_a_stream_of_few_frames(rate, frames_each):
    values = swings(sensors=3)[:, :: RATE * frames_each // rate]
    assert fit_window(streamed(values.repeat(frames_each, 1), rate)) is None


@pytest.mark.parametrize("rate", [10, 15])
@pytest.mark.parametrize("digits", [3, 12])
def test_a_stream_of_few_true_values_gives_the_modes_and_quiet(rate, digits):
    ringing, calm = (swings(own, sensors=3, noise_mhz=0)[:, :: RATE // rate] for own in (None, {}))
    assert_finds(fit_window(streamed(ringing.round(digits), rate)))
    assert observed(streamed(calm.round(digits), rate)).state == "quiet"


@pytest.mark.parametrize("digits", [3, 12])
def test_ten_true_values_a_second_give_the_modes_and_quiet(digits):
    ringing, calm = (swings(own, noise_mhz=0)[:, ::3].round(digits) for own in (None, {}))
    assert_finds(fit_window(in_absolute_hz(ringing, None, 10)))
    assert observed(in_absolute_hz(calm, None, 10)).state == "quiet"


def test_a_slow_source_reports_its_swing_without_the_image_and_is_unwatched():
    fit = observed(interpolated(swings({}, sensors=3) + tone(0.5, 150), 15))
    assert fit.swings["hz"].tolist() == pytest.approx([0.5], abs=0.01)
    assert fit.unwatched == 3


def test_a_slow_source_adds_nothing_to_the_ambient_trace():
    samples = swings({}, sensors=3)[:, : 24 * RATE]
    assert np.isfinite(make_piece(lambda *_: samples, 0)).all()
    assert np.isnan(make_piece(lambda *_: interpolated(samples, 30), 0)).all()


def test_a_square_wave_is_still_reported():
    fit = observed(swings({}, sensors=3) + 0.03 * np.sign(tone(0.5, 1)))
    assert abs(fit.swings["hz"] - 0.5).min() < 0.02


@pytest.mark.parametrize("step_hz", [1e-3, 2e-3, 1e-2])
@pytest.mark.parametrize("fault_s", [2, 17])
def test_a_coarse_sensor_is_no_slow_source(step_hz, fault_s):
    samples = swings({fault_s: 120}, sensors=5, noise_mhz=0)
    assert observed((samples / step_hz).round() * step_hz).unwatched == 0


def test_nor_is_one_with_a_spike_in_every_second():
    assert_finds(fit_window(swings(sensors=3) + 0.3 * (np.arange(840) % RATE == 7)))


def pulses(mhz, rows=2, every=RATE):
    return mhz / 1000 * (np.arange(len(TIMES_S)) % every < rows)


PULSED = {
    "pulse": lambda hz: hz + pulses(30),
    "pulse out of step with the rows": lambda hz: hz + pulses(30, 3, 37.3),
    "wide pulse": lambda hz: hz + pulses(100, 8, 60),
    "small square wave": lambda hz: gaussian_filter1d(hz, 2) + pulses(8, 15),
    "coarse steps": lambda hz: (gaussian_filter1d(hz, 2) + pulses(30)).round(3),
}


@pytest.mark.parametrize("case", PULSED)
@pytest.mark.parametrize("disturbances", [{}, {-1: 40}], ids=["calm", "ringing"])
def test_nor_is_one_with_a_regular_pulse(case, disturbances):
    assert observed(PULSED[case](swings(disturbances, sensors=3))).unwatched == 0


def test_a_slow_source_keeps_a_swing_that_lies_at_no_image():
    """A pulse can still pass for a slow source's corners, so the rate is given here."""
    mended = replace(mend(swings({}, sensors=1)), rates_hz=np.array([1.0]))
    sizes_mhz = {0.3: 40, 0.7: 9, 1.2: 25, 1.3: 5}
    others = dict.fromkeys(["mw", "mvar", "voltage_pct", "over_ambient"], np.nan)
    seen = [
        SeenSwing(row=0, hz=hz, width_hz=0.05, mhz=mhz, trend=UNKNOWN, **others)
        for hz, mhz in sizes_mhz.items()
    ]
    assert [swing.hz for swing in _without_images(seen, [], Rates([], mended, None, None))] == [
        0.3,
        1.2,
    ]


def test_a_pulsing_sensor_reports_its_own_swing_beside_a_slower_one():
    samples = swings({}, sensors=3) + tone(0.3, 40)
    samples[0] += tone(1.2, 25) + pulses(60)
    assert abs(observed(samples).swings["hz"] - 1.2).min() < 0.02


@pytest.mark.parametrize("rows", [5, 6])
def test_five_or_six_values_a_second_report_no_image_either(rows):
    fit = observed(repeated(swings({}, sensors=3) + tone(1.1, 80), rows))
    assert fit.swings["hz"].tolist() == pytest.approx([1.1], abs=0.01)


def test_a_whole_sensor_keeps_a_swing_where_such_an_image_would_lie():
    fit = observed(swings({}, sensors=3) + tone(1.1, 80) + tone(3.9, 20))
    assert sorted(fit.swings["hz"]) == pytest.approx([1.1, 3.9], abs=0.01)


@pytest.mark.parametrize("digits", [3, 4, 5, 12])
@pytest.mark.parametrize("to_hz", [60.003, 60.04])
@pytest.mark.parametrize("from_s", [-8, 2, 16])
def test_an_outage_that_is_filled_with_a_line_is_not_quiet(from_s, to_hz, digits):
    samples, out = swings({}, sensors=3), from_s <= TIMES_S
    samples[:, out] = np.linspace(samples[:, out][:, 0], to_hz, out.sum()).T
    assert observed(samples.round(digits).astype(np.float32).astype(float)) is None


def test_nor_is_a_slow_line_that_is_rounded_to_1_mhz():
    assert observed(np.tile(60 + 2e-4 * TIMES_S, (3, 1)).round(3)) is None


@pytest.mark.parametrize("digits", [3, 4, 12])
@pytest.mark.parametrize("step_s", [4, 10, 14])
def test_nor_are_lines_between_values_that_are_many_seconds_apart(step_s, digits):
    samples = interpolated(swings({}, sensors=3) + tone(0.62, 15), step_s * RATE)
    assert observed(samples.round(digits)) is None


@pytest.mark.parametrize("digits", [3, 4])
@pytest.mark.parametrize("hz_per_s", [0, 2e-4, 2e-3])
def test_rounded_sensors_on_a_steady_ramp_are_no_such_line(hz_per_s, digits):
    samples = swings({}, sensors=3, noise_mhz=0) + hz_per_s * TIMES_S
    assert observed(samples.round(digits)) is not None


@pytest.mark.parametrize("ambient_mhz", [0.05, 0.4])
def test_a_smooth_sensor_on_a_steady_ramp_is_no_such_line(ambient_mhz):
    samples = swings({}, sensors=3, ambient_mhz=ambient_mhz, noise_mhz=0) + 2e-4 * TIMES_S
    assert mend(samples).known.all()


@pytest.mark.parametrize("gap_s", [0.3, 1.2, 5])
def test_values_that_are_held_after_a_gap_are_no_measurements(gap_s):
    samples = swings({}, sensors=3)
    samples[:, TIMES_S >= 10] = samples[:, between(9, 10)][:, -1:]
    samples[:, between(10, 10 + gap_s)] = np.nan
    assert observed(samples) is None


@pytest.mark.parametrize("seed", range(5))
def test_nor_are_those_of_smooth_sensors_in_steps_of_1_mhz(seed):
    samples = swings({}, sensors=3, seed=seed, noise_mhz=0).round(3)
    assert observed(samples).state == "quiet"
    samples[:, TIMES_S >= 11] = samples[:, between(10, 11)][:, -1:]
    assert observed(samples) is None


@pytest.mark.parametrize("seed", range(5))
def test_smooth_sensors_in_steps_of_2_mhz_are_frozen_after_8_s(seed):
    step_hz = 2.001e-3  # so that no rounding puts a step under 2 mHz
    samples = (swings({}, sensors=3, seed=seed, ambient_mhz=1, noise_mhz=0) / step_hz).round()
    samples *= step_hz
    assert observed(samples) is not None
    samples[:, TIMES_S >= 11] = samples[:, between(10, 11)][:, -1:]
    assert observed(samples) is None


@pytest.mark.parametrize("kept", [np.arange(840) % 3 == 0, np.arange(840) % 11 > 1])
def test_a_source_with_missing_rows_loses_its_vote_as_soon_after_a_freeze(kept):
    samples = swings(sensors=3)
    samples[:, TIMES_S >= 17] = samples[:, between(16, 17)][:, -1:]
    assert fit_window(np.where(kept, samples, np.nan)) is None


@pytest.mark.parametrize("off_hz", [0.002, 0.004])
def test_an_angle_tells_a_resting_sensor_from_a_dead_one(off_hz):
    hz = swings({}, sensors=3, ambient_mhz=0.1, noise_mhz=0) + off_hz
    angle_rad = np.angle(np.exp(2j * np.pi * (hz - 60).cumsum(1) / RATE))
    assert (hz.round(2) == 60).all()
    assert observed(in_absolute_hz(hz.round(2), angle_rad, RATE)).state == "quiet"
    assert observed(in_absolute_hz(hz.round(2), np.full_like(hz, 0.3), RATE)) is None


def through_an_outage(is_filled, decimals, rate, end_s):
    """A window's frequencies and rounded angles. From 40 s, lines may fill both."""
    hz = 60.003 + ambient_mhz(100, np.random.default_rng(0), noise_mhz=0.5) / 1000
    degrees = 179 + (hz - 60).cumsum(1) * 360 / RATE
    if is_filled:
        for each in hz, degrees:
            each[:, 40 * RATE :] = np.linspace(each[:, 40 * RATE], each[:, -1], 60 * RATE).T
    window = slice((end_s - 28) * RATE, end_s * RATE, RATE // rate)
    return hz[:, window], np.radians(((degrees[:, window] + 180) % 360 - 180).round(decimals))


@pytest.mark.parametrize("is_filled", [True, False])
@pytest.mark.parametrize("hz_decimals", [2, 3, None])
@pytest.mark.parametrize(("decimals", "rate", "end_s"), [(2, 30, 46), (2, 15, 80), (1, 30, 80)])
def test_a_rounded_line_of_angles_is_not_quiet(is_filled, hz_decimals, decimals, rate, end_s):
    hz, angle_rad = through_an_outage(is_filled, decimals, rate, end_s)
    hz = hz.round(hz_decimals) if hz_decimals else 60 + deviation_from_angle_alone(angle_rad, rate)
    assert (observed(in_absolute_hz(hz, angle_rad, rate)) is None) == is_filled


def test_a_frequency_that_is_still_measured_stands_beside_a_line_of_angles():
    hz = swings({}, sensors=3).round(3) + 0.003
    angle_rad = np.radians((np.arange(hz.shape[1]) * 0.0361 + np.zeros((3, 1))).round(2))
    assert in_absolute_hz(hz, angle_rad, RATE) == pytest.approx(hz, abs=1e-5)


def test_an_angle_against_another_bus_does_not_hide_a_swing_of_two_decimals():
    hz = (swings({}, sensors=3) + tone(0.4, 12)).round(2)
    angle_rad = np.random.default_rng(0).normal(0.3, 1e-5, hz.shape)
    assert in_absolute_hz(hz, angle_rad, RATE) == pytest.approx(hz, abs=1e-5)


def test_a_sensor_that_never_moves_cannot_vouch_for_a_calm_grid():
    """In steps of 10 mHz, a calm grid gives the very samples that a dead source gives."""
    calm = swings({}, sensors=3).round(2)
    dead = np.full_like(calm, 60)
    assert np.array_equal(calm, dead) and observed(dead) is None
    wandering = (swings({}, sensors=3) + tone(0.01, 12)).round(2)
    assert observed(wandering) is not None


def frozen(from_s, gap_s=0):
    def change(hz):
        time_s = np.arange(hz.shape[1]) / RATE
        held = np.where(time_s < from_s + gap_s, np.nan, hz[:, round(from_s * RATE), None])
        return np.where(time_s < from_s, hz, held)

    return change


@pytest.mark.slow
def test_a_recording_that_freezes_after_a_gap_is_not_quiet(tmp_path):
    records = recorded(tmp_path, ringing(40, 1.5), frozen(35.5, gap_s=1.2))
    assert not [r.window.end for r in records if r.reason == "quiet" and r.window.end > 40]


@pytest.mark.slow
@pytest.mark.parametrize(("fill", "rows"), [(sparse, 3), (repeated, 5)])
def test_a_recording_of_a_thin_source_has_its_ringdown_published(tmp_path, fill, rows):
    world = ringing()
    assert len(readings(recorded(tmp_path, world, lambda hz: fill(hz, rows)), world)) >= 8


@pytest.mark.slow
def test_a_recording_of_straight_lines_gives_no_mode_that_the_grid_lacks(tmp_path):
    records = recorded(tmp_path, ringing(), lambda hz: interpolated(hz, 15))
    assert not [m for r in records for m in [*r.modes, *r.notices] if m.frequency_hz > 1]


def test_es24_rounded_lines_between_two_values_a_second_in_50_rows_get_no_vote():
    time_s = np.arange(1400) / 50 - 8
    rows = np.array([np.interp(time_s, TIMES_S[::15], hz[::15]) for hz in swings({}, sensors=3)])
    assert Monitor().observe(28, in_absolute_hz(rows.round(4), None, 50), None) is None


def test_os1_a_simulation_without_noise_is_watched():
    """Small steps of load move it slowly, and it is nearly at rest between them."""
    time_s, rng = np.arange(90 * 50) / 50, np.random.default_rng(4)
    hz = np.full(len(time_s), 50.0)
    for at_s, size_hz in zip(rng.uniform(-30, 90, 11), rng.normal(0, 0.003, 11), strict=True):
        since_s = (time_s - at_s).clip(0)
        hz += size_hz * np.exp((0.25j - 0.094) * since_s).imag
        hz += size_hz / 20 * np.exp((5.4j - 0.27) * since_s).imag
    written = hz.astype(np.float32).astype(float).round(6)[None]
    spans = (written[:, (end - 28) * 50 : end * 50] for end in range(28, 90, 2))
    assert all(observed(in_absolute_hz(span, None, 50)) for span in spans)


@pytest.mark.parametrize("step_hz", [2e-3, 5e-3, 1e-2])
@pytest.mark.parametrize("from_s", [10, 15.8])
@pytest.mark.parametrize("hz_per_s", [0, 3e-3])
def test_es43_coarse_sensors_are_silent_4_s_after_they_stop(step_hz, from_s, hz_per_s):
    samples, out = swings({}, sensors=3, seed=1) + tone(0.02, 8), from_s <= TIMES_S
    samples[:, out] = samples[:, ~out][:, -1:] + hz_per_s * (TIMES_S[out] - from_s)
    assert observed((samples / step_hz).round() * step_hz) is None


def test_es43_and_speak_while_they_flicker():
    assert observed((swings({}, sensors=3, noise_mhz=2) + 0.002).round(2)).state == "quiet"


@pytest.mark.parametrize("seed", range(4))
def test_es24_lines_in_steps_of_1_mhz_are_watched_only_up_to_half_of_their_rate(seed):
    live = swings({}, sensors=3, seed=seed)
    assert observed(live.round(3)).watch.up_to_hz == 5
    assert observed(interpolated(live, 15).round(3)).watch.up_to_hz <= 1


@pytest.mark.slow
def test_es24_and_their_records_claim_no_more_and_have_no_image_as_a_mode(tmp_path):
    records = recorded(tmp_path, ringing(), lambda hz: interpolated(hz, 15).round(3))
    quiet = [record for record in records if record.reason == "quiet"]
    assert quiet and max(record.watched.up_to_hz for record in quiet) <= 1
    assert not [m for r in records for m in [*r.modes, *r.notices] if m.frequency_hz > 1]


def test_es24_a_live_voltage_proves_the_rate_of_a_smooth_frequency():
    hz = swings({}, sensors=3, noise_mhz=0, ambient_mhz=1)
    hz, kv = gaussian_filter1d(hz, 4).round(3), np.random.default_rng(0).normal(130, 0.01, hz.shape)

    def up_to_hz(kv):
        own = Readings(RATE, ("A", "B", "C"), (), hz, None, kv, hz[:0], hz[:0])
        return Monitor().observe(28, hz, None, readings=[own]).watch.up_to_hz

    assert up_to_hz(kv) > 14 and up_to_hz(interpolated(kv, 15).round(3)) < 1.5


def test_es36_a_faint_mode_and_a_swing_give_the_same_flicker_so_neither_is_told():
    faint, large = ((60.005 + np.tile(tone(0.41, mhz), (3, 1))).round(2) for mhz in (0.1, 9))
    assert np.array_equal(faint, large) and observed(faint) is None


def test_es36_a_calm_grid_in_two_decimals_has_no_swing():
    mhz = ambient_mhz(200, np.random.default_rng(24), 1, 0.5)
    fits = [fit for _, fit in watch(mhz.round(-1), Monitor())]
    assert fits and not any(len(fit.swings) for fit in fits)
