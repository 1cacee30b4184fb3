"""Two rules hold whatever the network says: a long, large swing warns, and a rung one waits."""

import math

import numpy as np
import pytest
from scipy import signal

import swingwatch
from bench.detection.signals import ambient_mhz, rung_by_noise_mhz, watch
from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.area.detection import kinds
from swingwatch.estimator.area.detection.envelope import UNKNOWN, SeenSwing
from swingwatch.estimator.area.detection.kinds import Classifier, Odds
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import (
    COLUMNS,
    DAMPING_PCT,
    ERROR_PCT,
    GROWING,
    HZ,
    MODEL_HOLDS,
    SUSTAINED,
    LocalFit,
)

CALM, STRUCK = LocalFit("quiet"), LocalFit("disturbance_in_progress")


def seen(hz, mhz):
    sizes = {"mhz": mhz, "mw": math.nan, "mvar": math.nan, "voltage_pct": math.nan}
    return SeenSwing(hz=hz, width_hz=0.05, over_ambient=9, trend=UNKNOWN, history=[], **sizes)


@pytest.fixture
def warned(monkeypatch):
    """Each warning's window, frequency and size, if the network gave every swing these odds."""

    def by_odds(danger, windows, fits=None, kind=SUSTAINED, ends=None):
        odds, classifier = Odds(danger, danger, False, kind, 1, True), Classifier(12)
        monkeypatch.setattr(kinds, "odds_of", lambda swings: [odds] * len(swings))
        ends, fits = ends or range(2, 2 * len(windows) + 1, 2), fits or [CALM] * len(windows)
        return [
            (at, round(float(own["hz"]), 3), float(own["mhz"]))
            for at, (end, swings, fit) in enumerate(zip(ends, windows, fits, strict=True))
            for own in classifier.swings(end, [seen(*each) for each in swings], fit)
            if own["kind"]
        ]

    return by_odds


def test_ne2_a_swing_that_is_large_on_average_warns_although_it_dips(warned):
    told = warned(-9, [[(1.3, mhz)] for mhz in [40, 30, 15, 12, 30] * 12])
    assert {at for at, _, _ in told} >= set(range(40, 60))


def test_a_swing_that_is_large_only_at_times_does_not_warn(warned):
    assert not warned(-9, [[(1.3, mhz)] for mhz in [30, 22, 15, 12, 14] * 30])


def test_qg6_modes_that_take_turns_at_being_large_do_not_add_up(warned):
    turns = [(30, 14, 12), (26, 17, 8), (12, 30, 14), (10, 12, 30), (16, 15, 14)] * 16
    assert not warned(-9, [[*zip((0.6, 0.72, 0.86), mhz, strict=True)] for mhz in turns])


def test_a_mode_that_is_large_on_average_warns_although_its_neighbour_is_often_larger(warned):
    turns = [(40, 12), (34, 8), (12, 16), (30, 9), (14, 17)] * 16
    told = warned(-9, [[*zip((0.8, 1.0), mhz, strict=True)] for mhz in turns])
    assert {hz for _, hz, _ in told} == {0.8}


def test_a_swing_that_is_large_on_average_warns_although_it_strays_and_dips(warned):
    course = 0.8 * 1.2 ** np.sin(np.arange(60) / 4)
    told = warned(-9, [[each] for each in zip(course, [30, 28, 15, 14, 28] * 12, strict=True)])
    assert {at for at, _, _ in told} >= set(range(45, 60))


def test_one_huge_ringdown_does_not_make_a_swing_large_on_average(warned):
    sizes = [12] * 40 + [2000 * math.exp(-0.05 * math.tau * 2 * at) + 12 for at in range(20)]
    assert not warned(-9, [[(1.0, mhz)] for mhz in sizes])


def test_a_ringdown_does_not_revive_a_large_swing_that_has_died_away(warned):
    told = warned(-9, [[(0.45, 90)]] * 50 + [[]] * 10 + [[(0.45, mhz)] for mhz in (60, 40, 25, 15)])
    assert max(at for at, _, _ in told) == 49


def test_ne6_a_large_swing_that_strays_warns_at_one_frequency(warned):
    told = warned(-9, [[(hz, 60)] for hz in [0.6, 0.52, 0.6, 0.7] * 10])
    assert told == [(at, 0.6, 60) for at in range(14, 40)]


def test_a_ringdown_beside_a_large_tone_adds_no_warning_and_no_size(warned):
    told = warned(-9, [[(0.5, 25)]] * 30 + [[(0.5, 25), (0.6, 90)]] * 3 + [[(0.6, 90)]])
    assert {(hz, round(mhz)) for _, hz, mhz in told} == {(0.5, 25)}
    assert [at for at, _, _ in told if at >= 30] == [30, 31, 32, 33]


def test_a_window_counts_once_however_often_it_is_revised(warned):
    assert not warned(-9, [[(0.6, 60)]] * 40, ends=[2] * 40)


def test_a_swing_before_a_long_pause_does_not_count(warned):
    assert not warned(-9, [[(0.6, 60)], [(0.7, 60)]] * 8, ends=[*range(2, 30, 2), 9000, 9002])


def first_warning(warned, fits, **more):
    return warned(9, [[(0.25, 30)]] * len(fits), fits, **more)[0][0]


def test_ne1_a_young_swing_is_not_sustained_while_a_disturbance_can_explain_it(warned):
    assert first_warning(warned, [CALM] * 12) == 0
    assert first_warning(warned, [STRUCK] + [CALM] * 11) == 8


def test_further_disturbances_do_not_prolong_the_wait(warned):
    assert first_warning(warned, [STRUCK] * 12) == 8


def test_the_slowest_swing_waits_no_longer_than_one_of_a_quarter_of_a_hertz(warned):
    assert warned(9, [[(0.08, 30)]] * 30, [STRUCK] * 30)[0][0] == 8


def test_a_growing_swing_does_not_wait(warned):
    assert first_warning(warned, [STRUCK] * 12, kind=GROWING) == 0


@pytest.mark.parametrize(("error_pct", "first"), [(0.5, 1), (1.5, 8)])
def test_a_fit_that_is_sure_of_no_damping_ends_the_wait(warned, error_pct, first):
    modes = np.zeros((1, COLUMNS))
    modes[0, [HZ, DAMPING_PCT, ERROR_PCT, MODEL_HOLDS]] = 0.25, 0.1, error_pct, 1
    assert first_warning(warned, [STRUCK] + [LocalFit("ringdown", modes)] * 11) == first


def rung_mhz(seconds, at_s, hz, pct, mhz):
    ages_s = np.arange(seconds * RATE_HZ) / RATE_HZ - at_s
    return (mhz * np.exp(math.tau * hz * (1j - pct / 100) * ages_s.clip(0)) * (ages_s >= 0)).real


def any_warning(mhz):
    return any(fit.swings["kind"].any() for _, fit in watch(mhz, Monitor(areas=20)))


@pytest.mark.parametrize(("hz", "pct"), [(0.15, 7), (0.25, 6)])
def test_ne1_a_swing_that_passes_from_one_close_mode_to_another_is_no_warning(hz, pct):
    mhz = ambient_mhz(80, np.random.default_rng(0), noise_mhz=0.3) + rung_mhz(80, 40, 0.83, 10, 12)
    assert not any_warning(
        mhz + rung_mhz(80, 40, hz, pct, 50) - rung_mhz(80, 40, hz + 0.03, pct, 50)
    )


def test_ne5_three_trips_a_cycle_apart_are_no_warning():
    mhz = ambient_mhz(80, np.random.default_rng(1), noise_mhz=0.3)
    for at_s in 40, 44.4, 48.8:
        mhz += rung_mhz(80, at_s, 0.25, 7, -40j) + rung_mhz(80, at_s, 0.48, 9, -10j)
        mhz += 40 * np.expm1(-(np.arange(80 * RATE_HZ) / RATE_HZ - at_s).clip(0) / 4)
    assert not any_warning(mhz)


def test_ne2_a_large_swing_is_not_learnt_as_the_ambient_level():
    rng = np.random.default_rng(0)
    mhz = ambient_mhz(200, rng, noise_mhz=0.3) + 26 * rung_by_noise_mhz(200, 1.6, 2.2, rng)
    late = [fit.swings for end, fit in watch(mhz, Monitor(areas=10)) if end > 140]
    assert sum(swings["kind"].any() for swings in late) > len(late) / 2


@pytest.mark.slow
@pytest.mark.parametrize("rms_hz", [0.008, 0.012])
def test_qg6_loud_healthy_modes_are_not_sustained(rms_hz):
    rng, times = np.random.default_rng(9), np.arange(7200) / 30
    hz = rng.normal(60, 5e-4, (10, len(times)))
    for order, mode_hz in enumerate([0.6, 0.75, 0.9]):
        pole = np.exp(2 * np.pi * mode_hz * (1j - 0.08) / 30)
        swing = signal.lfilter([1], [1, -pole], rng.normal(size=len(times))).real
        shape = np.cos(np.pi * (order + 1) * (np.arange(10) + 0.5) / 10 + 0.2)
        hz += np.outer(shape, rms_hz * swing / swing.std())
    table = {"time (s)": times[:3900]} | {f"S{n} (Hz)": own[:3900] for n, own in enumerate(hz)}
    notices = (each for own in swingwatch.analyze(table, jobs=1).records for each in own.notices)
    assert sum(each.kind == "sustained" for each in notices) < 5  # which an alarm needs
