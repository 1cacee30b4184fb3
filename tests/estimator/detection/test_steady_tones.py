"""A steady tone keeps its kind and size as it starts, and while a ringdown passes over it."""

import msgspec
import numpy as np
import pytest
from support.tones import ringdown_mhz, settling_mhz, switched_day, tone_mhz, words

import swingwatch
from bench.detection.band_trials import ordinary_day
from bench.detection.bands import Day
from swingwatch.estimator.model import GROWING, SUSTAINED
from swingwatch.simulator.scenario import Scenario
from swingwatch.simulator.world import World


@pytest.mark.parametrize("seed", [0, 2, 3])
def test_je41_a_tone_that_a_healthy_mode_takes_up_is_sustained_and_not_growing(seed):
    assert max(own["kind"] for _, own in words(settling_mhz(0.5, 6), seed)) == SUSTAINED


@pytest.mark.parametrize(
    "size_mhz", [lambda age_s: 0.8 * age_s, lambda age_s: 6 * np.exp(0.04 * age_s)]
)
def test_a_tone_that_starts_and_keeps_rising_warns_within_12_s_and_grows_within_22(size_mhz):
    said = words(tone_mhz(size_mhz))
    assert any(own["kind"] for end, own in said if end <= 52)
    assert any(own["kind"] == GROWING for end, own in said if end <= 62)


def test_a_tone_that_is_turned_up_warns_as_large_within_8_s_and_at_its_new_size_within_16():
    said = words(tone_mhz(lambda _: 12, 0) + tone_mhz(lambda _: 30))
    for mhz, first in (20, 48), (35, 56):
        ends = {end for end, own in said if own["kind"] and own["mhz"] > mhz}
        assert ends >= set(range(first, 80, 2))


@pytest.mark.parametrize(("hz", "other_hz"), [(1.0, 1.08), (0.6, 0.65)])
def test_je32_a_tone_that_beats_with_a_larger_one_is_reported_after_20_s(hz, other_hz):
    said = words(tone_mhz(lambda _: 30, 0, hz) + tone_mhz(lambda _: 15, hz=other_hz))
    ends = {end for end, own in said if abs(own["hz"] - other_hz) + own["width_hz"] < 0.06}
    assert ends >= set(range(60, 82, 2))


def test_je35_a_swing_near_half_of_a_slow_sources_rate_has_its_whole_size():
    day = Day.draw(40, 10, np.random.default_rng(0), switching=False)
    for quantity, size in (sizes := {"mhz": 25, "mw": 60, "voltage_pct": 2.5}).items():
        day.add(quantity, size, 4.4, 25)
    (swing,) = dict(day.watch())[40].swings
    assert {quantity: swing[quantity] for quantity in sizes} == pytest.approx(sizes, rel=0.05)


@pytest.mark.parametrize("seed", [3, 7])
def test_je20_a_load_that_switches_at_random_is_no_sustained_swing(seed):
    day = switched_day(seed)
    assert not any(fit.swings["kind"].any() for _, fit in day.watch())


def test_sg4_a_run_of_small_tap_changes_is_no_warning():
    _, _, warnings = ordinary_day(31085)
    assert not warnings


def test_yd2_a_poorly_damped_ringdown_on_a_tone_warns_at_its_own_size():
    said = words(tone_mhz(lambda _: 12, 0) + ringdown_mhz(0.49, 2.5))
    assert {end for end, own in said if own["kind"] and own["mhz"] > 20} >= set(range(44, 54, 2))


def test_je24_a_ringdown_is_not_counted_into_the_warning_of_a_tone_that_sags():
    mhz = tone_mhz(lambda age_s: 16 - (age_s - 20).clip(0, 20) * 0.35, 0) + ringdown_mhz(0.49, 8)
    assert max(own["mhz"] for _, own in words(mhz) if own["kind"]) < 20


def test_je32_the_larger_of_two_close_tones_warns_at_its_own_size():
    said = words(tone_mhz(lambda _: 30, 0, 1.0) + tone_mhz(lambda _: 15, hz=1.08))
    sizes = [own["mhz"] for end, own in said if end > 62 and own["kind"] and own["hz"] < 1.03]
    assert len(sizes) == 9 and min(sizes) > 25 and max(sizes) < 35


def test_a_tone_that_beats_with_another_of_its_size_is_a_warning_at_its_own_size():
    """A fault test had these two in an area that was cut off. The second raised no alarm."""
    said = words(tone_mhz(lambda _: 18, 0, 2.17) + tone_mhz(lambda _: 27, hz=2.43))
    own = ((end, each) for end, each in said if abs(each["hz"] - 2.43) < 0.06 and each["kind"])
    assert {end for end, each in own if 22 < each["mhz"] < 32} >= set(range(50, 82, 2))


def test_je32_the_smaller_of_two_close_tones_warns_at_its_own_size_and_neither_grows():
    said = words(tone_mhz(lambda _: 30, 0, 1.0) + tone_mhz(lambda _: 15, hz=1.08))
    own = ((end, each) for end, each in said if abs(each["hz"] - 1.08) < 0.01 and each["kind"])
    assert {end for end, each in own if 12 < each["mhz"] < 18} >= set(range(62, 82, 2))
    assert max(each["kind"] for _, each in said) == SUSTAINED


@pytest.mark.slow
def test_sp3_a_steady_tone_under_a_ringdown_is_no_natural_mode(tmp_path):
    events = [{"kind": "short_circuit", "at_s": 7, "every_s": 36, "size_mhz": 60}]
    tones = (99, 80, 0.561, 20, 15), (333, 40, 0.561, 12, 27), (423, 50, 0.959, 9, 18)
    for tone in (*tones, (495, 150, 0.561, 8, 8)):  # as in the run that found it
        names = "at_s", "for_s", "frequency_hz", "size_mhz", "area"
        events.append({"kind": "forced", **dict(zip(names, tone, strict=True))})
    grid = {"least_damping_pct": 5.8, "ambient_mhz": 0.25}
    scenario = {"grid": grid, "events": events}
    world = World(msgspec.convert(scenario, Scenario), 40, 9107)
    areas = sorted(set(range(40)) - {35, 36, 37, 39})
    hz = [world.samples(area, 480, 530) for area in areas]
    owners = np.repeat(areas, [len(own) for own in hz])
    np.savez(path := tmp_path / "a.npz", freq_hz=np.vstack(hz), area_of_sensor=owners, rate=30)
    modes = (
        mode for each in swingwatch.analyze(path, max_hostile=4).records for mode in each.modes
    )
    assert not any(abs(m.frequency_hz - 0.561) < 0.02 and m.kind == "natural" for m in modes)
