"""When an area's swing becomes a warning, and how long that stands."""

import math

import numpy as np
import pytest

from bench.detection.signals import ambient_mhz, level_mhz, rung_by_noise_mhz, watch
from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.area.detection.envelope import (
    UNKNOWN,
    EnvelopeTrend,
    SeenSwing,
    SwingEnvelope,
)
from swingwatch.estimator.area.detection.kinds import Classifier
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import SWING_KINDS, LocalFit, no_modes

STEADY, DECAYING = EnvelopeTrend(0.0, 0.01, 8.0), EnvelopeTrend(-0.5, 0.01, 8.0)


def swing(mhz, trend=STEADY):
    sizes = {"mhz": mhz, "mw": math.nan, "mvar": math.nan, "over_ambient": mhz}
    return SeenSwing(hz=1.2, width_hz=0.05, voltage_pct=math.nan, trend=trend, **sizes)


def kinds(areas, swings, modes=None, state="ringdown", calm=0):
    """Of one swing in consecutive windows, after so many calm ones."""
    classifier, fit = Classifier(areas), LocalFit(state, np.array(modes or no_modes()))
    for at in range(1, calm + 1):
        classifier.swings(2 * at, [], LocalFit("quiet"))
    found = (classifier.swings(2 * at, [each], fit) for at, each in enumerate(swings, calm + 1))
    return [SWING_KINDS[own["kind"][0]] for own in found]


def warnings(mhz, areas):
    """The window's end and the frequency of each."""
    fits = watch(mhz, Monitor(areas=areas))
    return [(end, own["hz"]) for end, fit in fits for own in fit.swings if own["kind"]]


def test_a_rough_trend_is_a_warning_among_few_areas_but_not_among_many():
    rough = swing(30, EnvelopeTrend(0.0, 0.07, 8.0))
    assert kinds(4, [rough], calm=4) + kinds(1000, [rough], calm=4) == ["sustained", "oscillating"]


def test_at_an_areas_start_a_clean_trend_warns_at_once_and_a_rough_one_within_two_minutes():
    assert kinds(4, [swing(30)]) == ["sustained"]
    assert kinds(4, [swing(30, EnvelopeTrend(0.0, 0.07, 8.0))] * 61)[-1] == "sustained"


def test_a_chance_warning_is_not_handed_on_to_the_ringdown_that_follows():
    rough = swing(5, EnvelopeTrend(0.0, 0.07, 8.0))
    assert set(kinds(400, [rough, *[swing(300, UNKNOWN)] * 5], calm=4)) == {"oscillating"}


@pytest.mark.parametrize("hz", [1.2, 2.3])
def test_a_faint_tone_is_a_warning_within_12_s_among_1000_areas(hz):
    mhz = ambient_mhz(80, np.random.default_rng(0), noise_mhz=0.5)
    mhz[:, 60 * RATE_HZ :] += 6 * np.sin(2 * np.pi * hz * np.arange(20 * RATE_HZ) / RATE_HZ)
    assert [end for end, _ in warnings(mhz, 1000)][-5:] == [72, 74, 76, 78, 80]


def test_a_tone_that_is_placed_roughly_gets_the_frequency_of_its_phase():
    changes = np.diff(20 * np.sin(2 * np.pi * 2.0 * np.arange(841) / RATE_HZ)).astype(np.float32)
    rough, far = (SwingEnvelope(changes, changes < 99, hz / RATE_HZ, RATE_HZ) for hz in (1.95, 1.8))
    assert rough.trend(1, 28).hz == pytest.approx(2.0, abs=0.002)
    assert far.trend(1, 28) is UNKNOWN


def test_a_faint_slow_tone_is_a_warning_once_it_has_lasted():
    mhz = ambient_mhz(220, np.random.default_rng(2))
    time_s = np.arange(220 * RATE_HZ) / RATE_HZ
    mhz += 6 * level_mhz(mhz, 0.2) * np.sin(2 * np.pi * 0.2 * time_s) * (time_s > 80)
    assert {end for end, _ in warnings(mhz, 400)} >= set(range(160, 220, 2))


@pytest.mark.slow
@pytest.mark.parametrize("hz", [0.5, 1.2])
def test_a_healthy_mode_that_loud_load_noise_keeps_ringing_is_seldom_a_warning(hz):
    rng = np.random.default_rng(0)
    mhz = ambient_mhz(1200, rng) + 12 * rung_by_noise_mhz(1200, hz, 6, rng)
    assert len(warnings(mhz, 40)) < 0.05 * 600


def test_a_burst_of_broadband_noise_is_no_warning():
    rng = np.random.default_rng(0)
    mhz = ambient_mhz(400, rng, noise_mhz=0.5)[:1]
    mhz[:, 200 * RATE_HZ :] += rng.normal(0, 10, 200 * RATE_HZ)
    assert warnings(mhz, 1) == []


@pytest.mark.parametrize("seed", range(4))
def test_the_ringdown_after_a_tone_stops_is_no_warning(seed):
    rng, time_s = np.random.default_rng(seed), np.arange(130 * RATE_HZ) / RATE_HZ
    mhz = ambient_mhz(130, rng, loudness=0.5)
    mhz += 25 * np.sin(2 * np.pi * 0.262 * time_s) * (time_s < 100)
    for hz, pct in (0.178, 10.5), (0.345, 6.3):
        turns = 2 * np.pi * hz * np.maximum(time_s - 100, 0)
        mhz += 35 * np.exp(-pct / 100 * turns) * np.sin(turns + rng.uniform(0, 7)) * (turns > 0)
    told = warnings(mhz, 1000)
    assert len(told) > 30
    assert all(abs(hz - 0.262) < 0.04 and end < 112 for end, hz in told)


def test_a_warning_outlasts_a_disturbance_but_not_a_sure_decay():
    trends = [swing(30), swing(60, UNKNOWN), swing(30, DECAYING), swing(30, UNKNOWN)]
    assert kinds(400, trends) == ["sustained", "sustained", "oscillating", "oscillating"]


def test_a_swing_that_has_halved_hands_no_warning_on_to_the_next_ringdown():
    trends = [swing(30), swing(10, UNKNOWN), swing(300, UNKNOWN)]
    assert kinds(400, trends) == ["sustained", "oscillating", "oscillating"]


def test_a_healthy_fit_overrules_the_envelope_unless_a_poor_mode_lies_beside_it():
    healthy, poor_and_failed = (1.21, 8, 0.5, 10, 0, 1), (1.2, 0, 0.2, 30, 0, 0.3)
    assert kinds(40, [swing(30)], [healthy]) == ["oscillating"]
    assert kinds(40, [swing(30)], [poor_and_failed, healthy]) == ["sustained"]


def test_a_fit_of_the_first_seconds_after_a_disturbance_is_no_warning():
    unknown, poor = [swing(30, UNKNOWN)], [(1.2, 1, 0.2, 30, 0, 1)]
    assert kinds(40, unknown, poor) == ["poorly_damped"]
    assert kinds(40, unknown, poor, "disturbance_in_progress") == ["oscillating"]


def test_je6_one_rough_window_of_a_mode_that_may_be_loud_does_not_stand_for_more():
    rough, unseen = swing(30, EnvelopeTrend(0.0, 0.03, 8.0)), [swing(30, UNKNOWN)] * 4
    assert kinds(4, [rough, *unseen]) == ["sustained"] + ["oscillating"] * 4
    assert kinds(4, [rough] * 3 + unseen) == ["sustained"] * 7
    assert kinds(4, [rough, *unseen], calm=4) == ["sustained"] * 5


def test_je6_nor_do_two_smooth_cycles_of_it_begin_a_warning():
    short = [swing(30, EnvelopeTrend(0.3, 0.02, 2 / 1.2))]
    assert kinds(4, short) + kinds(4, short, calm=4) == ["oscillating", "growing"]


def test_vs2_a_loud_mode_is_growing_once_the_fit_bears_that_out():
    def kind(modes):
        classifier = Classifier(4)
        for at, seen in enumerate([[]] * 5 + [[swing(60, UNKNOWN)], []], 1):
            classifier.swings(2 * at, seen, LocalFit("quiet"))
        rising = swing(30, EnvelopeTrend(0.15, 0.05, 4.0))
        (found,) = classifier.swings(16, [rising], LocalFit("ringdown", np.array(modes)))
        return SWING_KINDS[found["kind"]]

    assert [kind(no_modes()), kind([(1.2, -2, 0.7, 30, 0, 1)])] == ["oscillating", "growing"]
