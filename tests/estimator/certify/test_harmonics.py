"""A wide swing's harmonic is no mode, and no true mode is lost to that rule."""

import numpy as np
import pytest
from scipy import signal
from support.estimates import fit_of, verdicts_of
from support.stories import analyzed
from support.tracks import AREAS, FAULT, HOSTILE, QUIET

import swingwatch
from bench.learn.ringdowns import severe

SLOW, FAST = (0.3, 2.5, 0.1, 100.0, 0.0), (0.47, 4.0, 0.1, 80.0, 0.0)
QUARTER_TURN = np.pi / 2


def told_hz(*modes, lie=None):
    """The frequencies that are published or listed, if all areas but the liars read these."""
    fits = {area: fit_of(lie if lie and area < HOSTILE else modes) for area in range(AREAS)}
    verdict = verdicts_of([QUIET, *FAULT, fits], HOSTILE)[-1]
    return sorted(round(each.frequency_hz, 2) for each in [*verdict.modes, *verdict.withheld])


@pytest.mark.usefixtures("stated_errors")
@pytest.mark.parametrize(
    "harmonic",
    [
        (0.6, 2.5, 0.2, 8.0, QUARTER_TURN),
        (0.77, 3.4, 0.2, 6.0, QUARTER_TURN),
        (0.61, 2.5, 0.2, 8.0, QUARTER_TURN),
        (0.6, 2.5, 0.2, 45.0, 0.0),  # a mode nearby has magnified it
        (0.9, 2.5, 0.2, 1.0, 0.0),
    ],
)
def test_a_pole_at_the_sum_of_louder_ones_is_neither_published_nor_listed(harmonic):
    assert told_hz(SLOW, FAST, harmonic) == [0.3, 0.47]


@pytest.mark.usefixtures("stated_errors")
@pytest.mark.parametrize(
    "mode",
    [
        (0.63, 2.5, 0.2, 8.0, QUARTER_TURN),  # beside the multiple
        (0.6, 1.0, 0.2, 8.0, QUARTER_TURN),  # less damped
        (0.6, 7.0, 0.2, 8.0, QUARTER_TURN),  # more damped
        (0.61, 2.5, 0.2, 45.0, QUARTER_TURN),  # too large
        (0.61, 2.5, 0.2, 8.0, 0.0),  # rung by the fault itself
    ],
)
def test_a_mode_that_differs_from_a_harmonic_in_any_way_is_told_whatever_liars_say(mode):
    lie = [(0.3, 2.5, 0.1, 900.0, 0.0), (0.6, 2.5, 9.0, 1.0, QUARTER_TURN)]
    assert told_hz(SLOW, mode) == told_hz(SLOW, mode, lie=lie) == [0.3, mode[0]]


@pytest.mark.usefixtures("stated_errors")
def test_liars_cannot_invent_the_swing_that_a_mode_would_be_the_harmonic_of():
    mode = (0.6, 2.5, 0.2, 8.0, QUARTER_TURN)
    assert told_hz(mode, lie=[SLOW, mode]) == [0.6]


@pytest.mark.usefixtures("stated_errors")
def test_liars_cannot_have_a_harmonic_published():
    lie = [(0.3, 9.0, 0.1, 1.0, 0.0), (0.6, 2.5, 0.2, 900.0, 0.0)]
    assert told_hz(SLOW, (0.6, 2.5, 0.2, 8.0, QUARTER_TURN), lie=lie) == [0.3]


@pytest.mark.slow
def test_ne3_a_severe_fault_gives_no_figure_and_no_alarm_at_its_harmonic(tmp_path):
    _, rows, truths = severe.play(100_005)
    mode_hz = truths[max(truths)].modes[0].hz
    modes = [mode for record in analyzed(tmp_path / "case.npz", rows) for mode in record.modes]
    alarms = [change.alarm for change in swingwatch.analyze(tmp_path / "case.npz").alarms]
    for told in modes, alarms:
        orders = {round(each.frequency_hz / mode_hz, 1) for each in told}
        assert 1 in orders
        assert not orders & {1.9, 2}


@pytest.mark.slow
@pytest.mark.parametrize("loud_hz", [0.21, 0.25])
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
