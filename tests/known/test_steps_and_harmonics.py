"""Swings that pass for a faulty signal, a harmonic or a danger."""

import numpy as np
import pytest
from scipy import signal
from support.known import xfail_always

import swingwatch
from tests.alarms.test_limits_on_streams import pmu, stream, watch


@xfail_always(reason="QG4: the load's steps are taken for a source with one value a second")
def test_qg4_a_load_that_steps_each_second_is_watched():
    steps = np.random.default_rng(1).normal(0, 60, 60).repeat(30)
    (values := pmu(1.4, 8))[2] += steps / 0.3
    assert watch(stream(values), band=(1, 5))[0]


@pytest.mark.slow
@pytest.mark.parametrize(
    "loud_hz", [0.21, pytest.param(0.25, marks=xfail_always(reason="QG5: it passes as a harmonic"))]
)
def test_qg5_a_weak_mode_at_twice_a_healthy_one_is_published(loud_hz):
    rng, times = np.random.default_rng(6), np.arange(2700) / 30
    since_s, hz = np.maximum(times - 40, 0), rng.normal(60, 5e-4, (10, len(times)))
    for order, (mode_hz, damping, size_hz) in enumerate(
        [(loud_hz, 0.055, 0.2), (0.5, 0.043, 0.03)]
    ):
        pole = 2 * np.pi * mode_hz * (1j - damping)
        ambient = signal.lfilter([1], [1, -np.exp(pole / 30)], rng.normal(size=len(times))).real
        swing = 1e-3 * ambient / ambient.std() + size_hz * np.exp(pole * since_s).imag
        hz += np.outer(np.cos(np.pi * (order + 1) * (np.arange(10) + 0.5) / 10 + 0.2), swing)
    table = {"time (s)": times} | {f"S{n} (Hz)": own for n, own in enumerate(hz)}
    modes = (mode for each in swingwatch.analyze(table, jobs=1).records for mode in each.modes)
    assert any(abs(mode.frequency_hz - 0.5) < 0.02 and mode.damping_pct < 5 for mode in modes)


@pytest.mark.slow
@pytest.mark.parametrize(
    "rms_hz",
    [0.008, pytest.param(0.012, marks=xfail_always(reason="QG6: together they are large"))],
)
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
