import random

import numpy as np
import pytest
from msgspec.structs import replace
from support.pmu import ORIGIN_S, configuration, frames, run_of, swing

from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import POLAR
from swingwatch.phasor.codec.data import LEAP_OCCURRED, LEAP_PENDING
from swingwatch.phasor.codec.framing import FrameError

CONFIG = configuration()
TIMES_S = np.arange(600) / 30
TRUTH = 60 + swing(TIMES_S)[0]
OTHERS = configuration(first_idcode=4)
ABSENT = [(f"PMU {number}", "absent") for number in range(3)]
NEW_YEAR_S = 1_483_228_800  # a second was inserted before it


def buffer_of(*runs):
    buffer = SampleBuffer(60)
    for run in runs:
        buffer.add(run)
    return buffer


def window(config=CONFIG, **overrides):
    buffer = buffer_of(run_of(config, frames(config, 0, 20, **overrides)))
    return buffer.samples(ORIGIN_S, ORIGIN_S + 20)


def assert_close(samples, truth, hz=1e-5):
    np.testing.assert_allclose(samples, truth, rtol=0, atol=hz)


@pytest.mark.parametrize("rate", [10, 12, 15, 20, 25, 30, 50, 60, 100, 120])
@pytest.mark.parametrize("nominal_hz", [50, 60])
def test_every_rate_gives_the_same_swing_from_the_windows_own_frames(rate, nominal_hz):
    samples = window(configuration(rate=rate, nominal_hz=nominal_hz))
    truth = TRUTH - 60 + nominal_hz
    assert_close(samples[:, 12:-12], truth[:, 12:-12])
    assert_close(samples, truth, hz=0.0025 if rate < 30 else 0.0001)


@pytest.mark.parametrize(("rate", "tone_hz"), [(60, 29.5), (100, 30.4), (120, 59.3), (120, 29.3)])
def test_a_fast_tone_does_not_alias_into_the_band(rate, tone_hz):
    tone = 60 + 0.1 * np.cos(2 * np.pi * tone_hz * np.arange(20 * rate) / rate)
    assert_close(window(configuration(rate=rate), frequency_hz=tone)[:, 4:-4], 60, hz=2e-5)


def test_a_gap_at_another_rate_stays_a_gap_and_does_not_bend_its_neighbours():
    config = configuration(rate=50)
    spans = (0, 5), (5.02, 10), (11, 20)
    buffer = buffer_of(*(run_of(config, frames(config, *span)) for span in spans))
    samples = buffer.samples(ORIGIN_S, ORIGIN_S + 20)
    known = np.isfinite(samples[0])
    assert not known[300:330].any()
    assert known.sum() >= 600 - 30 - 6
    assert_close(samples[:, known], TRUTH[:, known], hz=1e-4)


@pytest.mark.parametrize("number_format", [0, POLAR, 3, 15])
def test_the_angle_stands_in_for_a_frequency_in_whole_millihertz(number_format):
    deviation, angle = swing(TIMES_S, amplitude_hz=0.0004)
    config = configuration(format=number_format)
    samples = window(config, frequency_hz=np.round(60 + deviation, 3), angle_rad=angle)
    by_third_seconds = (samples - 60 - deviation).reshape(3, -1, 10).mean(axis=2)
    assert by_third_seconds.std() < 2e-5  # the frequency field alone is constant: 2.5e-4


@pytest.mark.parametrize("angle", [0.0, np.nan, swing(TIMES_S, hz=0.3)[1]])
def test_an_angle_that_contradicts_the_frequency_is_not_used(angle):
    assert_close(window(configuration(format=3), angle_rad=angle), TRUTH, hz=5.1e-4)


def test_float_frequency_is_absolute_but_a_deviation_is_recognised():
    assert_close(window(), TRUTH)
    assert_close(window(frequency_hz=TRUTH - 60), TRUTH)


@pytest.mark.parametrize(
    ("name", "bad", "good", "words"),
    [
        ("status", 0x8000, 0, "marked invalid"),
        ("status", 0x4000, 0, "marked invalid"),
        ("status", 0xFFFF, 0, "marked invalid"),
        ("status", 0x2000, 0, "not synchronised"),
        ("status", 0x21F0, 0, "not synchronised"),
        ("status", 0x1000, 0, "not synchronised"),
        ("magnitude_v", 0, 1e5, "no voltage"),
        ("frequency_hz", 65.536, TRUTH, "no plausible frequency"),
        ("frequency_hz", 0, TRUTH, "no plausible frequency"),
        ("frequency_hz", np.nan, TRUTH, "no plausible frequency"),
        ("frequency_hz", np.inf, TRUTH, "no plausible frequency"),
    ],
)
def test_a_bad_station_is_blanked_counted_and_named(name, bad, good, words):
    spoiled = np.zeros((3, 600), bool)
    spoiled[1, 300:] = True
    content = frames(CONFIG, 0, 20, **{name: np.where(spoiled, bad, good)})
    buffer = buffer_of(run_of(CONFIG, content))
    assert_close(buffer.samples(ORIGIN_S, ORIGIN_S + 20), np.where(spoiled, np.nan, TRUTH))
    sensors, [problem], [(ailing, _)] = buffer.quality()
    assert (sensors, ailing) == (3, "PMU 1")
    assert words in problem and "PMU 1" in problem


@pytest.mark.parametrize("status", [0x0800, 0x0400, 0x0200, 0x0180, 0x2000 | 3 << 6 | 0x10])
def test_harmless_status_bits_are_no_fault(status):
    assert_close(window(status=status), TRUTH)


def test_os12_a_time_error_of_over_10_ms_is_a_fault_though_sync_is_claimed():
    assert np.isnan(window(status=0x01C0)).all()


def test_a_failed_clock_blanks_the_stream_and_holdover_does_not():
    assert np.isnan(window(time_quality=0x0F)).all()
    assert_close(window(time_quality=0x06), TRUTH)


def test_a_frozen_sensor_is_blanked():
    deviation, angle = swing(TIMES_S)
    deviation[0, 200:300], angle[0, 200:300] = deviation[0, 199], angle[0, 199]
    expected = TRUTH.copy()
    expected[0, 200:300] = np.nan
    assert_close(window(frequency_hz=60 + deviation, angle_rad=angle), expected)


@pytest.mark.parametrize("number_format", [3, 15])
def test_values_that_a_concentrator_held_or_interpolated_are_no_measurements(number_format):
    deviation, angle = swing(TIMES_S)
    deviation[0, 200:209], angle[0, 200:209] = deviation[0, 199], angle[0, 199]  # with no mark
    modified = np.zeros((3, 600), bool)
    modified[1, 300:309] = True
    modified[2] = True  # as by a scale factor
    config = configuration(format=number_format)
    samples = window(config, frequency_hz=60 + deviation, angle_rad=angle, status=0x0200 * modified)
    assert np.argwhere(np.isnan(samples)).tolist() == [
        *([0, at] for at in range(200, 209)),
        *([1, at] for at in range(300, 309)),
    ]


def freeze_both(hz, angle):
    hz[1, 400:], angle[1, 400:] = hz[1, 399], angle[1, 399]


def freeze_frequency(hz, angle):
    hz[1, 250:] = 60.0


def spike(hz, angle):
    hz[1, [100, 350, 351, 500]] += 0.05


def fault_and_clearing(hz, angle):
    hz[:, [300, 301, 310, 311]] += 0.5


def short_circuit(hz, angle):
    since_s = TIMES_S[200:] - TIMES_S[200]
    hz[:, 200:] += 0.4 * np.exp(-1.5 * since_s) * np.cos(2 * np.pi * 2.5 * since_s)


def loud_plant(hz, angle):
    hz[1] += 0.3 * np.sin(2 * np.pi * 4 * TIMES_S)


def whole_millihertz(hz, angle):
    hz[:], angle[:] = 60.013, np.nan
    hz[:, ::90] = 60.014


@pytest.mark.parametrize(
    ("spoil", "state"),
    [
        (freeze_both, "frozen"),
        (freeze_frequency, "frozen"),
        (spike, "spiking"),
        (fault_and_clearing, None),
        (short_circuit, None),
        (loud_plant, None),
        (whole_millihertz, None),
    ],
)
def test_frozen_and_spiking_sensors_are_named_and_healthy_ones_are_not(spoil, state):
    hz, angle = swing(TIMES_S, amplitude_hz=0.005)
    hz += 60
    spoil(hz, angle)
    run = run_of(CONFIG, frames(CONFIG, 0, 20, frequency_hz=hz, angle_rad=angle))
    expected = ([f"a: {state}: PMU 1"], [("PMU 1", state)]) if state else ([], [])
    assert buffer_of(run).quality() == (3, *expected)


@pytest.mark.parametrize("rate", [10, 30, 120])
@pytest.mark.parametrize(("times", "ailing"), [(4, []), (50, [("PMU 0", "noisy")])])
def test_a_sensor_far_noisier_than_those_of_other_streams_is_named(rate, times, ailing):
    def run(stream, config, noise_hz):
        deviation, _ = swing(np.arange(20 * config.rate) / config.rate, len(config.stations))
        hz = np.random.default_rng(0).normal(60 + deviation, noise_hz)
        return run_of(config, frames(config, 0, 20, frequency_hz=hz), stream)

    runs = run("a", CONFIG, 0.0005), run("b", configuration(1, rate), times * 0.0005)
    assert buffer_of(*runs).quality().ailing == ailing


def test_the_sensors_of_a_stream_that_stopped_or_never_came_are_counted_as_absent():
    stopped = run_of(OTHERS, frames(CONFIG, 0, 5), "b")
    buffer = buffer_of(run_of(CONFIG, frames(CONFIG, 0, 40)), stopped)
    assert buffer.absent_sensors(dict.fromkeys("abc", ()), ORIGIN_S + 12, ORIGIN_S + 40) == 3 + 1


def test_jittered_stamps_snap_and_stamps_off_the_grid_are_a_clock_fault():
    jitter_s = np.random.default_rng(0).uniform(-0.005, 0.005, 600)
    assert_close(window(times_s=ORIGIN_S + TIMES_S + jitter_s), TRUTH)
    drifting = frames(CONFIG, 0, 20, times_s=ORIGIN_S + np.arange(600) / 29.75)
    assert "clock fault" in " ".join(buffer_of(run_of(CONFIG, drifting)).quality().problems)


@pytest.mark.parametrize(
    ("step_s", "at_s", "flagged"), [(-1, 0, True), (-1, 1, True), (1, -1, True), (-1, 0, False)]
)
def test_samples_from_both_sides_of_a_leap_second_are_never_joined(step_s, at_s, flagged):
    leapt = at_s <= TIMES_S - 10
    stamps_s = NEW_YEAR_S - 10 + TIMES_S + step_s * leapt
    quality = np.where(leapt, LEAP_OCCURRED, LEAP_PENDING) * flagged
    buffer = buffer_of(
        run_of(CONFIG, frames(CONFIG, 0, 20, times_s=stamps_s, time_quality=quality))
    )
    samples = buffer.samples(NEW_YEAR_S - 10, NEW_YEAR_S + 9)
    assert np.isnan(samples[:, :300]).all()
    assert_close(samples[:, 360:], TRUTH[:, 360 - 30 * step_s : 570 - 30 * step_s])


def test_the_leap_flag_is_harmless_for_the_rest_of_its_day():
    origin_s = NEW_YEAR_S + 86400 - 10
    run = run_of(CONFIG, frames(CONFIG, 0, 20, origin_s, time_quality=LEAP_OCCURRED))
    assert_close(buffer_of(run).samples(origin_s, origin_s + 20), TRUTH)


def test_a_sensor_keeps_its_row_when_a_station_is_added_but_rates_are_never_mixed():
    first = run_of(CONFIG, frames(CONFIG, 0, 10))
    grown, faster = configuration(stations=4), configuration(rate=60)
    samples = buffer_of(first, run_of(grown, frames(grown, 10, 20))).samples(
        ORIGIN_S, ORIGIN_S + 20
    )
    assert len(samples) == 4
    assert_close(samples[:3], TRUTH)
    mixed = buffer_of(first, run_of(faster, frames(faster, 10, 20))).samples(
        ORIGIN_S, ORIGIN_S + 20
    )
    assert not (np.isfinite(mixed[:, 100]) & np.isfinite(mixed[:, 500])).any()


@pytest.mark.parametrize("seed", range(5))
def test_samples_depend_only_on_the_frames_in_the_span(seed):
    configs = {"a": CONFIG, "b": configuration(rate=50, format=0), "c": configuration(stations=5)}
    runs = [
        run_of(config, frames(config, second, second + 1), stream.replace("c", "a"))
        for stream, config in configs.items()
        for second in range(*{"a": (0, 55), "b": (0, 75), "c": (55, 75)}[stream])
        if second != 47
    ]
    runs += [runs[50], run_of(CONFIG, frames(CONFIG, 52, 52.1, frequency_hz=60.1))]
    span = ORIGIN_S + 42, ORIGIN_S + 70
    live = buffer_of(*runs)
    random.Random(seed).shuffle(runs)
    for replayed in (buffer_of(*runs), buffer_of(*(run.between(*span) for run in runs))):
        np.testing.assert_array_equal(replayed.samples(*span), live.samples(*span))
        assert sum(track.frames_in(*span) for _, track in replayed._tracks_in(*span)) == 27 * 80


def test_a_window_waits_for_live_streams_only():
    buffer = SampleBuffer(60)
    assert buffer.newest_s is None and not buffer.complete_until(ORIGIN_S)
    assert buffer.samples(ORIGIN_S, ORIGIN_S + 20).shape == (0, 600)
    buffer.add(run_of(CONFIG, frames(CONFIG, 0, 10), "a"))
    buffer.add(run_of(OTHERS, frames(CONFIG, 0, 10 - 1 / 30), "b"))
    assert not buffer.complete_until(ORIGIN_S + 10)
    buffer.add(run_of(OTHERS, frames(CONFIG, 10 - 1 / 30, 10), "b"))
    assert buffer.complete_until(ORIGIN_S + 10)
    buffer.add(run_of(CONFIG, frames(CONFIG, 10, 14), "a"))
    assert buffer.complete_until(ORIGIN_S + 14)
    assert buffer.quality() == (6, ["b: its newest frame is 4 s behind the others"], [])
    assert buffer.quality(ORIGIN_S + 18).ailing == 2 * ABSENT
    buffer.add(run_of(CONFIG, frames(CONFIG, 14, 22), "a"))
    assert buffer.quality() == (6, ["b: its newest frame is 12 s behind the others"], ABSENT)


@pytest.mark.parametrize("offset_s", [-37, 18])
def test_one_stream_with_a_wrong_clock_does_not_set_the_time(offset_s):
    wrong = run_of(CONFIG, frames(CONFIG, 0, 10, ORIGIN_S + offset_s), "b", ORIGIN_S + 10)
    buffer = buffer_of(wrong, run_of(CONFIG, frames(CONFIG, 0, 10)))
    assert buffer.newest_s == pytest.approx(ORIGIN_S + 10 - 1 / 30, abs=1e-3)
    assert buffer.complete_until(ORIGIN_S + 10) and not buffer.complete_until(ORIGIN_S + 12)


def test_a_rate_too_low_for_the_band_is_reported():
    slow = configuration(rate=1)
    assert buffer_of(run_of(slow, frames(slow, 0, 10))).quality() == (
        3,
        ["a: its rate is outside 10 to 240 frames a second"],
        ABSENT,
    )


def test_stored_bytes_that_are_not_whole_frames_are_a_frame_error():
    run = run_of(CONFIG, frames(CONFIG, 0, 1))
    run.frames = run.frames[:-2]
    with pytest.raises(FrameError, match="whole"):
        buffer_of(run)


@pytest.mark.parametrize(
    ("before", "after", "whole", "sensors"),
    [
        ("1a 2b 3c", "1x 2b 3c", "xbc", 3),
        ("1a 2b 3c", "3z 1x 2y", "xyz", 3),
        ("1a 2b 3c", "4a 2b 3c", "bc", 4),
        ("1a 2b 3c", "2a 1b 3c", "c", 5),
        ("1a 1b 3c", "1b 1x 3c", "bc", 4),
    ],
)
def test_cl52_a_renamed_station_stays_one_sensor(before, after, whole, sensors):
    runs = []
    for from_s, words in ((0, before), (10, after)):
        stations = (replace(CONFIG.stations[0], idcode=int(n), name=x) for n, x in words.split())
        config = replace(CONFIG, stations=tuple(stations))
        runs.append(run_of(config, frames(config, from_s, from_s + 10)))
    keys, values = buffer_of(*runs).keyed_samples(ORIGIN_S, ORIGIN_S + 20)
    names = [
        key[0][1] for (_, key), row in zip(keys, values, strict=True) if np.isfinite(row).all()
    ]
    assert ("".join(sorted(names)), len(keys)) == ("".join(sorted(whole)), sensors)


@pytest.mark.parametrize(
    ("lates_s", "due_s", "wait_s", "named"),
    [
        ([0.05, 0.3], 0.3 - 1 / 30, 0.5, 0),
        ([0.05, 0.1, 1.2], 0.1 - 1 / 30, 0.5, 1),
        ([0.05, 1.1, 1.2], 1.2 - 1 / 30, 1.3, 0),
        ([3.0], 1.8, 1.8, 1),
        ([4.5], 0.5, 0.5, 1),
    ],
)
def test_sc4_windows_wait_as_long_as_most_sensors_need(lates_s, due_s, wait_s, named):
    buffer = SampleBuffer(60)
    for second in range(10):
        for stream, late_s in enumerate(lates_s):
            config = configuration(first_idcode=10 * stream)
            run = run_of(config, frames(config, second, second + 1), str(stream))
            run.arrival_s += late_s + 0.7 * (second == 8)  # a stall is no latency
            buffer.add(run if second < 9 or late_s < wait_s else run.only([0]))
    assert buffer.wait_s(0.5) == pytest.approx((due_s, wait_s), abs=1e-5)
    assert len(buffer.too_late(wait_s)) == named
    assert buffer.complete_until(ORIGIN_S + 10, wait_s) == (min(lates_s) < wait_s)


@pytest.mark.parametrize(("hz", "is_told"), [(60.01, True), (60.0137, False)])
def test_je29_a_frozen_frequency_in_two_decimals_is_named_with_its_cure(hz, is_told):
    config = configuration(1)
    (buffer := SampleBuffer(60)).add(
        run_of(config, frames(config, 0, 25, frequency_hz=hz, angle_rad=0.0))
    )
    problems = "".join(buffer.quality().problems)
    assert "frozen: " in problems and ("send a third" in problems) == is_told
