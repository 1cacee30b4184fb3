import numpy as np
import pytest
from support.known import seeds, xfail_always
from support.loud_grid import kinds_by_age
from support.tones import settling_mhz, switched_day, words

import swingwatch
from bench.detection.band_trials import first_word
from bench.detection.signals import ambient_mhz, rung_by_noise_mhz, watch
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.certify.sources import find_source
from swingwatch.estimator.flows import Flow
from swingwatch.estimator.model import GROWING


@xfail_always(reason="SG2: no PMU meters the line from the source")
def test_sg2_an_area_that_is_fed_over_an_unmetered_line_is_not_named():
    """Area 4 feeds 3 and 2, and 2 passes that on. Nobody meters the line from 4 to 2."""
    readings = {0: {2: -0.9}, 1: {2: -0.8}, 2: {0: 0.9, 1: 0.8}, 3: {4: -1.0}, 4: {5: 0.0}}
    flows = {
        area: tuple(Flow(f"to {far}", flow, False) for far, flow in own.items())
        for area, own in readings.items()
    }
    source = find_source(flows, {})
    assert source is None or source.area == 4


@xfail_always(reason="SG3: it reads under four times the learnt level")
def test_sg3_a_slow_swing_of_five_times_ambient_is_never_quiet():
    _, _, is_quiet_at_times, _ = first_word("0.1 to 5 Hz", "mhz", 31053)
    assert not is_quiet_at_times


def alarms_of(folder, mhz):
    """Each sensor is an area."""
    path = folder / "a.npz"
    np.savez(path, freq_hz=60 + mhz / 1000, area_of_sensor=range(len(mhz)), rate=30)
    return [each.alarm for each in swingwatch.analyze(path).alarms]


@xfail_always(reason="JE41: under noise, the first cycles of a slow rise hide that it levels off")
def test_je41_a_tone_that_a_slow_mode_takes_up_is_not_growing():
    assert not any(own["kind"] == GROWING for _, own in words(settling_mhz(0.3, 9)))


@pytest.mark.slow
@xfail_always(reason="JE15: with under ten areas, one witness confirms")
def test_je15_one_faulty_pmu_among_nine_areas_raises_no_emergency(tmp_path):
    mhz = np.random.default_rng(0).normal(0, 0.5, (9, 50 * 30))
    mhz[0] += 30 * np.sin(2 * np.pi * 0.6 * np.arange(50 * 30) / 30)
    assert not any(alarm.level == "emergency" for alarm in alarms_of(tmp_path, mhz))


@pytest.mark.slow
@xfail_always(reason="JE29: a calm frequency in two decimals looks frozen")
def test_je29_a_calm_grid_in_two_decimals_raises_no_alarm(tmp_path):
    mhz = ambient_mhz(100, np.random.default_rng(0), loudness=0.3) + 1
    assert not alarms_of(tmp_path, mhz.round(-1))


@pytest.mark.slow
@xfail_always(reason="JE22: within 40 mHz, a small island may be a clock that goes wrong")
def test_je22_a_small_island_near_the_grids_frequency_is_confirmed_within_30_s(tmp_path):
    time_s = np.arange(60 * 30) / 30
    mhz = np.random.default_rng(0).normal(0, 0.5, (10, len(time_s))) + 3 * np.sin(time_s / 9)
    mhz[:2] += (time_s > 30) * (30 + 3 * np.sin(time_s / 7) - 3 * np.sin(time_s / 9))
    assert any(alarm.kind == "split" for alarm in alarms_of(tmp_path, mhz))


@pytest.mark.slow
@xfail_always(reason="VS2: growth is doubted until the swing is far over the mode's usual size")
def test_vs2_a_loud_mode_that_turns_unstable_is_growing_by_twice_the_large_size():
    kinds = kinds_by_age(77, 0.25, 6, lambda age_s: 4 * np.exp(0.03 * age_s), 1)  # up to 40 mHz
    assert GROWING in kinds.values()


@pytest.mark.slow
@seeds(2073, failing=1156, reason="JE6: a healthy mode's first swell can be a growing one's")
def test_je6_the_first_swell_of_a_loud_healthy_mode_is_not_growing(seed):
    rng = np.random.default_rng([seed, 77])
    hz = 0.25 * rng.uniform(0.92, 1.1)
    mhz = ambient_mhz(130, rng) + 6 * rung_by_noise_mhz(530, hz, 6, rng)[: 130 * 30]
    assert not any(GROWING in fit.swings["kind"] for _, fit in watch(mhz, Monitor(areas=12)))


@seeds(9, failing=83, reason="JE20: a few random switchings can be as even as a square wave's")
def test_je20_a_load_that_switches_at_random_never_warns(seed):
    day = switched_day(seed)
    assert not any(fit.swings["kind"].any() for _, fit in day.watch())
