"""When an area's swing becomes a warning, and how long that stands."""

import math

import numpy as np
import pytest
from support.tones import ringdown_mhz, tone_mhz, words

from bench.detection.signals import ambient_mhz, level_mhz, rung_by_noise_mhz, watch
from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.area.detection import kinds
from swingwatch.estimator.area.detection.envelope import (
    UNKNOWN,
    SeenSwing,
    SwingEnvelope,
)
from swingwatch.estimator.area.detection.kinds import Classifier, Odds
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    MODEL_HOLDS,
    SUSTAINED,
    SWING_KINDS,
    LocalFit,
)


def warnings(mhz, areas):
    """The window's end and the frequency of each."""
    fits = watch(mhz, Monitor(areas=areas))
    return [(end, own["hz"]) for end, fit in fits for own in fit.swings if own["kind"]]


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


NO_FIT = LocalFit("quiet")


@pytest.fixture
def called(monkeypatch):
    """The kinds of one swing in consecutive windows, if the network gave it these odds."""

    def by_odds(dangers, areas=12, mhz=8, hz=1.2, lead=0, may_decay=False, fit=NO_FIT):
        sizes = {"mhz": mhz, "mw": math.nan, "mvar": math.nan, "voltage_pct": math.nan}
        seen = SeenSwing(hz=hz, width_hz=0.05, over_ambient=9, trend=UNKNOWN, history=[], **sizes)
        classifier, odds = Classifier(areas), iter(dangers)

        def odds_of(_):
            return [Odds(danger := next(odds), danger + lead, may_decay, SUSTAINED, 1, True)]

        monkeypatch.setattr(kinds, "odds_of", odds_of)
        found = (classifier.swings(2 * at, [seen], fit) for at in range(len(dangers)))
        return "".join(SWING_KINDS[own["kind"][0]][0] for own in found)

    return by_odds


def test_a_warning_begins_at_sure_odds_and_goes_on_at_lower_ones(called):
    assert called([3, 4, 1, -1, 1]) == "ossos"
    assert called([4.5, *[-1] * 15, 1]) == "s" + "o" * 16


def test_a_swing_that_is_surely_not_well_damped_warns_once_a_danger_is_likely(called):
    assert called([-1, 0, 1], lead=6) == "oos"


@pytest.mark.parametrize(
    ("pct", "error_pct", "holds", "may_decay", "word"),
    [
        (2.8, 0.4, 1, True, "p"),
        (2.8, 0.7, 1, True, "o"),
        (3.2, 0.1, 1, True, "o"),
        (0.3, 0.1, 1, True, "o"),
        (2.8, 0.4, 0, True, "o"),
        (2.8, 0.4, 1, False, "o"),
    ],
)
def test_a_sharp_fit_under_3_percent_warns_unless_the_odds_rule_it_out(
    called, pct, error_pct, holds, may_decay, word
):
    modes = np.zeros((1, NO_FIT.modes.shape[1]))
    modes[0, [HZ, DAMPING_PCT, ERROR_PCT, MODEL_HOLDS]] = 1.2, pct, error_pct, holds
    assert called([-1], may_decay=may_decay, fit=LocalFit("ringdown", modes=modes)) == word


def test_a_slow_warning_lasts_for_a_cycle_unless_the_swing_is_surely_healthy(called):
    assert called([5, -1, -1, -1], hz=0.2) == "ssso"
    assert called([5, -4, -1], hz=0.2) == "soo"


def test_among_many_areas_a_warning_needs_higher_odds(called):
    assert called([5.5, 7], areas=1000) == "os"


def test_a_swing_that_stays_large_is_sustained_whatever_its_odds(called):
    assert called([-9] * 17, mhz=25) == "o" * 15 + "ss"
    assert called([-9] * 17, mhz=15) == "o" * 17


@pytest.mark.parametrize("hz", [0.3, 0.5, 0.9])
def test_a_healthy_ringdown_is_no_warning(hz):
    said = words(ringdown_mhz(hz, 6))
    assert said and not any(own["kind"] for _, own in said)


def test_a_tone_that_has_stopped_hands_no_warning_on_to_the_next_ringdown():
    said = words(tone_mhz(lambda age_s: 10 * (age_s < 30), 0) + ringdown_mhz(0.5, 7))
    assert {end > 40 for end, own in said if own["kind"]} == {False}
