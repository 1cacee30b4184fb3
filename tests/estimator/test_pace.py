"""A sensor speaks if it really measures five times a second, whatever fills its rows."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter1d
from support.modal_grid import RATE
from support.stories import readings, recorded, ringing
from support.swings import TIMES_S, assert_finds, between, swings, tone

from swingwatch.estimator.area.ambient.trace import make_piece
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.area.mending import mend
from swingwatch.estimator.area.monitor import Monitor, _without_images
from swingwatch.phasor.resample import resample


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
    mended = replace(mend(swings({}, sensors=1)), slow_rates_hz=np.array([1.0]))
    sizes_mhz = {0.3: 40, 0.7: 9, 1.2: 25, 1.3: 5}
    seen = [SimpleNamespace(row=0, hz=hz, mhz=mhz) for hz, mhz in sizes_mhz.items()]
    assert [swing.hz for swing in _without_images(seen, mended)] == [0.3, 1.2]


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


@pytest.mark.parametrize("digits", [5, 12])
@pytest.mark.parametrize("from_s", [-8, 2, 16])
def test_an_outage_that_is_filled_with_a_line_is_not_quiet(from_s, digits):
    samples, out = swings({}, sensors=3), from_s <= TIMES_S
    samples[:, out] = np.linspace(samples[:, out][:, 0], 60.003, out.sum()).T
    assert observed(samples.round(digits).astype(np.float32).astype(float)) is None


@pytest.mark.parametrize("step_s", [4, 10, 14])
def test_nor_are_lines_between_values_that_are_many_seconds_apart(step_s):
    assert observed(interpolated(swings({}, sensors=3) + tone(0.62, 15), step_s * RATE)) is None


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
