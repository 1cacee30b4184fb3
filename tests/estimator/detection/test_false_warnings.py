"""What one area sees beside a large swing, or in a loud and healthy mode, is no danger."""

import numpy as np
import pytest
from support.alarms import Shift
from support.loud_grid import kinds_by_age

import swingwatch
from bench.detection.signals import ambient_mhz, rung_by_noise_mhz, watch
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.model import GROWING, POORLY_DAMPED, SUSTAINED
from swingwatch.estimator.report import LocalEstimates, encode_report
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

pytestmark = pytest.mark.slow


def test_al44_a_disturbances_onset_is_named_but_is_no_warning():
    scenario, seed, area, hz, until_s = "forced", 302, 22, 0.22, 240
    world, monitor, kinds = World(load_scenario(scenario), 40, seed), Monitor(areas=40), []
    for end in range(20, until_s, 2):
        span = area, end - 28, end
        swings = monitor.observe(end, world.samples(*span), world.terminals(*span)).swings
        kinds += swings["kind"][abs(swings["hz"] - hz) < 0.025].tolist() * (end > until_s - 16)
    assert kinds and not any(kinds)


def test_al44_a_growing_swings_harmonic_in_one_area_has_no_alarm():
    world, monitor = World(load_scenario("unstable"), 40, 305), Monitor(areas=40)
    shift = Shift()
    for end in range(20, 130, 2):
        span = 6, end - 28, end
        report = encode_report(monitor.observe(end, world.samples(*span), world.terminals(*span)))
        notices = list_notices(LocalEstimates.read([6], {6: report}), [6], 4)
        shift.windows(1, *notices, hostile_budget=4)
        assert all(abs(each.frequency_hz - 0.89) > 0.05 for each in shift.book.active())
    assert any(abs(each.frequency_hz - 0.89) < 0.025 for each in notices)
    assert shift.book.active()


@pytest.mark.parametrize("seed", range(3))
def test_je6_a_loud_healthy_mode_is_not_growing_but_a_swing_that_outgrows_it_is(seed):
    rng, since_s = np.random.default_rng(seed), np.arange(-400 * 30, 60 * 30).clip(0) / 30
    mhz = ambient_mhz(460, rng) + 12 * rung_by_noise_mhz(460, 0.25, 6, rng)
    mhz += 10 * np.exp(0.06 * since_s) * np.sin(2 * np.pi * 0.25 * since_s)
    ends = [end for end, fit in watch(mhz, Monitor(areas=12)) if GROWING in fit.swings["kind"]]
    assert 400 < ends[0] <= 450


def test_vs1_a_steady_tone_on_a_loud_mode_is_sustained_and_not_poorly_damped():
    kinds = list(kinds_by_age(180, 0.7, 4, lambda _: 25).values())
    assert kinds.count(SUSTAINED) > 4 * kinds.count(POORLY_DAMPED)


def test_vs2_a_loud_mode_that_turns_unstable_warns_by_twice_the_large_size():
    kinds = kinds_by_age(76, 0.25, 6, lambda age_s: 4 * np.exp(0.03 * age_s))  # up to 40 mHz
    assert max(kinds.values()) >= SUSTAINED


def test_je6_a_loud_healthy_mode_is_not_growing_in_an_areas_first_minute():
    rng = np.random.default_rng(8)
    mhz = ambient_mhz(200, rng) + 12 * rung_by_noise_mhz(200, 0.25, 6, rng)
    fits = watch(mhz[:, : 60 * 30], Monitor(areas=12))
    assert not any(GROWING in fit.swings["kind"] for _, fit in fits)


def test_je10_a_harmonic_that_keeps_step_has_no_alarm_of_its_own(tmp_path):
    turn, rng = 2 * np.pi * np.arange(70 * 30) / 30, np.random.default_rng(0)
    mhz = 60 * np.sin(0.35 * turn) + 12 * np.sin(0.7 * turn) + rng.normal(0, 0.5, (10, len(turn)))
    np.savez(path := tmp_path / "a.npz", freq_hz=60 + mhz / 1000, area_of_sensor=range(10), rate=30)
    (alarm,) = {each.alarm.id: each.alarm for each in swingwatch.analyze(path).alarms}.values()
    assert alarm.frequency_hz == pytest.approx(0.35, abs=0.01)


def test_je10_a_swing_just_beside_a_tones_double_has_an_alarm(tmp_path):
    turn, rng = 2 * np.pi * np.arange(70 * 30) / 30, np.random.default_rng(0)
    mhz = 60 * np.sin(0.35 * turn) + rng.normal(0, 0.5, (10, len(turn)))
    mhz[0] += 22 * np.sin(0.712 * turn)
    np.savez(path := tmp_path / "a.npz", freq_hz=60 + mhz / 1000, area_of_sensor=range(10), rate=30)
    assert any((each.alarm.frequency_hz or 0) > 0.7 for each in swingwatch.analyze(path).alarms)
