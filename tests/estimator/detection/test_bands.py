"""Swings above 5 Hz, and in voltage, are never quiet."""

from dataclasses import replace

import numpy as np
import pytest

import swingwatch
from bench.detection.band_trials import first_word
from bench.detection.bands import Day
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import GROWING, HZ, OSCILLATING, SUSTAINED
from swingwatch.simulator.metering import spoil
from swingwatch.simulator.scenario import SensorFault

SIZES = {"mhz": 300, "voltage_pct": 1, "mw": 20, "mvar": 20}


def calm(rate=60, seconds=50, seed=0, switching=False):
    return Day.draw(seconds, rate, np.random.default_rng(seed), switching)


def observed(day, *readings, end=50):
    samples, terminals, own = day.window(end)
    return Monitor().observe(end, samples, terminals, readings=readings or [own])


@pytest.mark.parametrize("quantity", SIZES)
@pytest.mark.parametrize(("rate", "hz"), [(15, 6.5), (30, 14), (60, 8), (60, 23), (240, 95)])
def test_us1_a_fast_swing_is_a_warning_within_6_s_at_its_own_size(quantity, rate, hz):
    day = calm(rate)
    day.add(quantity, SIZES[quantity], hz, 40.3)
    fits = dict(day.watch(first_end=38))
    assert not len(fits[40].swings) and len(fits[44].swings) == 1
    (swing,) = fits[46].swings
    assert swing["kind"] == SUSTAINED and swing["hz"] == pytest.approx(hz, abs=0.05)
    assert swing[quantity] == pytest.approx(SIZES[quantity], rel=0.1)
    assert swing["image_hz"] == pytest.approx(rate - hz, abs=0.05)


@pytest.mark.parametrize(("rate", "hz"), [(10, 0.63), (30, 0.63), (50, 2.2)])
def test_us2_so_is_a_swing_in_voltage_alone_within_8_s(rate, hz):
    day = calm(rate)
    day.add("voltage_pct", 4, hz, 40)
    (swing,) = dict(day.watch())[48].swings
    assert swing["kind"] == SUSTAINED and swing["hz"] == pytest.approx(hz, rel=0.03)
    assert swing["voltage_pct"] == pytest.approx(4, rel=0.1) and swing["mhz"] < 2


@pytest.mark.parametrize("seed", [31039, 31077, 31082])
def test_a_faint_swing_that_has_been_named_stays_named(seed):
    is_named, _, is_quiet_at_times, _ = first_word("0.1 to 5 Hz", "mhz", seed)
    assert is_named and not is_quiet_at_times


@pytest.mark.slow
@pytest.mark.parametrize("hz", [0.025, 0.042])
def test_je23_a_voltage_that_hunts_slowly_in_steps_is_a_swing(hz):
    day = calm(30, seconds=260)
    day.add("voltage_pct", 3, hz, 40, "square")
    for own in [fit.swings for _, fit in day.watch()][-15:]:
        assert own["voltage_pct"][abs(own["hz"] / hz - 1) < 0.1].max(initial=0) > 3


def test_a_square_wave_in_voltage_is_no_switching():
    day = calm()
    day.add("voltage_pct", 2, 0.3, 20, "square")
    assert abs(observed(day).swings["hz"] - 0.3).min() < 0.02


@pytest.mark.parametrize(("per_s", "kind"), [(0.15, GROWING), (-0.15, OSCILLATING)])
def test_a_fast_swing_that_dies_away_is_no_warning(per_s, kind):
    day, time_s = calm(), np.arange(8 * 60) / 60
    day.signals["mw"][1, -len(time_s) :] += 30 * np.exp(per_s * time_s) * np.sin(120 * time_s)
    assert observed(day).swings["kind"].tolist() == [kind]


@pytest.mark.parametrize("hz", [8.6, 11.3, 19.4, 21.0])
def test_a_fast_swing_is_never_fitted_as_a_mode(hz):
    day = calm()
    day.signals["mhz"] *= 0.1
    day.signals["mhz"] += 300 * np.sin(2 * np.pi * hz * np.arange(50 * 60) / 60)
    for _, fit in day.watch(first_end=40):
        assert not (abs(fit.modes[:, HZ] - abs(hz - round(hz, -1))) < 0.02).any()
        assert fit.swings["hz"].tolist() == pytest.approx([hz], abs=0.05)


def test_a_tiny_turn_of_the_angle_alone_is_named_but_is_no_warning():
    day = calm()
    day.add("mhz", 20, 11, 20)
    assert observed(day).swings["kind"].tolist() == [OSCILLATING]
    day.add("mw", 15, 11, 20)
    assert observed(day).swings["kind"].tolist() == [SUSTAINED]


def test_two_fast_swings_are_both_told():
    day = calm()
    day.add("mhz", 80, 8, 20)
    day.add("mhz", 15, 19, 20)
    assert observed(day).swings["hz"].tolist() == pytest.approx([8, 19], abs=0.05)


def test_sx6_a_tone_that_many_signals_show_hides_no_other_fast_swing():
    day = calm()
    day.add("mhz", 80, 19, 20)
    day.signals["voltage_pct"][1] += 0.6 * np.sin(2 * np.pi * 8 * np.arange(3000) / 60)
    swings = observed(day, day.window(50)[2].of([0] * 40 + [1], [])).swings
    assert sorted(swings["hz"]) == pytest.approx([8, 19], abs=0.05)


def test_sx7_harmless_tones_leave_a_place_for_an_alarm_and_the_rest_are_admitted():
    day = calm()
    for hz in 11, 14, 17, 21, 26:
        day.add("mhz", 80, hz, 20)
    day.add("voltage_pct", 0.4, 8, 20)
    day.add("mw", 30, 0.9, 34)
    fit = dict(day.watch())[50]
    assert sorted(fit.swings["hz"])[:2] == pytest.approx([0.9, 8], abs=0.05)
    assert len(fit.swings) == 4 and fit.watch.mhz == pytest.approx(80, rel=0.05)


def test_a_faster_stream_settles_which_image_is_true():
    slow, fast = calm(30), calm(60)
    for day in slow, fast:
        day.add("mhz", 40, 19, 20)
    assert observed(slow).swings[["hz", "image_hz"]].tolist() == [pytest.approx((11, 19), abs=0.05)]
    both = observed(slow, slow.window(50)[2], fast.window(50)[2])
    assert both.swings["hz"].tolist() == pytest.approx([19], abs=0.05)


@pytest.mark.parametrize("hz", [11, 19])
def test_and_so_does_an_angle(hz):
    day, time_s = calm(30), np.arange(22 * 30, 50 * 30) / 30
    day.add("mhz", 40, hz, 20)
    angle_rad = np.tile(-0.04 / hz * np.cos(2 * np.pi * hz * time_s), (3, 1))
    fit = observed(day, replace(day.window(50)[2], angle_rad=angle_rad))
    assert fit.swings[["hz", "image_hz"]].tolist() == [pytest.approx((hz, 30 - hz), abs=0.05)]


def test_rows_that_repeat_a_slower_source_give_no_image_and_say_what_they_cover():
    day = calm(20)
    day.add("mhz", 200, 1.3, 20)
    held = Day(60, {name: own.repeat(3, 1) for name, own in day.signals.items()})
    fit = observed(held)
    assert fit.swings["hz"].tolist() == pytest.approx([1.3], abs=0.02)
    assert fit.watch.up_to_hz == pytest.approx(9.6, abs=0.1)


def test_a_late_stream_with_lost_frames_still_shows_its_fast_swing():
    day = calm()
    day.add("voltage_pct", 1, 17, 20)
    own, lost = day.window(50)[2], np.random.default_rng(0).random(28 * 60) < 0.1
    for values in own.hz, own.voltage_kv, own.mw, own.mvar:
        values[:, lost] = values[:, -7 * 60 :] = np.nan
    assert observed(calm(), own).swings["hz"].tolist() == pytest.approx([17], abs=0.05)


@pytest.mark.parametrize("quantity", ["mw", "voltage_kv"])
def test_a_file_with_one_quantity_and_no_frequency_is_watched(quantity):
    day, fits, monitor = calm(seconds=60), [], Monitor()
    day.add("mw", 30, 0.8, 45)
    day.add("voltage_pct", 2, 0.8, 45)
    for end in range(30, 61, 2):
        samples, terminals, own = day.window(end)
        none = {"hz": None, "mvar": own.mvar * np.nan}
        none |= {"voltage_kv": None} if quantity == "mw" else {"mw": own.mw * np.nan}
        terminals = replace(terminals, mvar=terminals.mvar * np.nan) if quantity == "mw" else None
        fits.append(
            monitor.observe(end, samples * np.nan, terminals, readings=[replace(own, **none)])
        )
    assert not len(fits[0].swings) and not fits[0].unwatched and np.isnan(fits[0].watch.mhz)
    (swing,) = fits[-1].swings
    assert swing["hz"] == pytest.approx(0.8, abs=0.02) and swing["mhz"] == 0
    assert np.isnan(swing["mvar"])


@pytest.mark.parametrize("seed", range(4))
def test_taps_capacitors_faults_and_the_images_of_harmonics_are_no_warning(seed):
    day = calm(seconds=200, seed=seed, switching=True)
    assert not any(fit.swings["kind"].any() for _, fit in day.watch())


@pytest.mark.parametrize(("rate", "up_to_hz"), [(10, 4.8), (60, 28.8)])
def test_an_area_says_what_it_watches(rate, up_to_hz):
    watch = dict(calm(rate, seconds=120).watch())[120].watch
    assert watch.up_to_hz == pytest.approx(up_to_hz)
    assert 1 < watch.mhz < 12 and 2 <= watch.mw < 12 and 0.1 < watch.voltage_pct < 1


def test_ad15_a_start_does_not_vouch_for_swings_that_need_more_history():
    from_hz = {end: fit.watch.from_hz for end, fit in calm(30, seconds=200).watch()}
    assert from_hz[20] == pytest.approx(0.15) and from_hz[200] == 0.02


@pytest.mark.parametrize(("quantity", "size"), [("mw", 98), ("mvar", 40), ("voltage_pct", 5)])
@pytest.mark.parametrize("from_s", [5, 10, 14, 17])
def test_ou4_a_swing_that_starts_in_the_first_window_is_not_its_ambient_level(
    quantity, size, from_s
):
    day = calm(30, seconds=44, seed=from_s)
    day.add(quantity, size, 0.9, from_s)
    fits = [fit for end, fit in day.watch() if end >= from_s + 6]
    assert all((abs(fit.swings["hz"] - 0.9) < 0.05).any() for fit in fits)


def test_os2_a_ringdown_that_is_over_before_the_first_window_ends_is_named():
    day, time_s = calm(30, seconds=20), np.arange(19 * 30) / 30
    day.signals["mhz"][:, 30:] += 75 * np.exp(-0.36 * time_s) * np.sin(2 * np.pi * 2.2 * time_s)
    ((_, fit),) = day.watch()
    assert fit.swings[["hz", "kind"]].tolist() == [pytest.approx((2.2, OSCILLATING), abs=0.05)]


def test_es45_five_values_a_second_give_both_frequencies():
    day = calm(30)
    day.add("mhz", 20, 4.5, 20)
    samples = np.where(np.arange(840) % 6, np.nan, day.window(50)[0])
    swings = Monitor().observe(50, samples, None).swings
    assert swings[["hz", "image_hz"]].tolist() == [pytest.approx((0.5, 4.5), abs=0.05)]


def test_an_npz_file_is_watched_at_its_own_rate(tmp_path):
    day = calm(seconds=40)
    day.add("mhz", 60, 19, 25)
    hz = 60 + day.signals["mhz"] / 1000
    np.savez(tmp_path / "a.npz", freq_hz=hz, area_of_sensor=[0, 1, 2], rate=60)
    first, *_, last = swingwatch.analyze(tmp_path / "a.npz").records
    assert (first.reason, first.watched.up_to_hz, first.watched.least_mw) == ("quiet", 28.8, None)
    (notice,) = last.notices
    assert (notice.kind, round(notice.frequency_hz), notice.areas) == ("sustained", 19, [0])


@pytest.mark.parametrize("kind", ["frozen", "zeroed", "spiking", "quantised", "noisy", "flagged"])
def test_a_faulty_sensor_has_no_fast_swing(kind):
    day, rng = calm(seconds=120), np.random.default_rng(0)
    hz = spoil(SensorFault(kind=kind), 60 + day.signals["mhz"][0, 1800:] / 1000, rng)
    day.signals["mhz"][0, 1800:] = 1000 * (hz - 60)
    assert not any((fit.swings["hz"] > 5).any() for _, fit in day.watch())
