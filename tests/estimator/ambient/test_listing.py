"""Peaks that are no modes: faint tones, humps and plain noise."""

import numpy as np
import pytest
from scipy.signal import lfilter
from support.traces import TIMES_S, changing_swing, fit_groups, swings, trace_of

from swingwatch.estimator.area.ambient.trace import TICK_HZ
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process


def solved(traces):
    voters = dict(enumerate(map(Participant, fit_groups(traces))))
    return solve_in_process("ambient", list(voters), 1, voters)


def frequencies(entries):
    return [round(entry.frequency_hz, 2) for entry in entries]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
def test_a_faint_unsteady_tone_beside_a_mode_is_not_published_as_a_sharp_one(seed):
    rng = np.random.default_rng(seed)
    hz = 0.5 + 0.012 * np.interp(TIMES_S, np.arange(0, 1230, 15), rng.standard_normal(82))
    modal = swings(rng)
    modal[1] = changing_swing(rng, 0.55, 7.0) + 1.2 * np.sin(2 * np.pi * hz.cumsum() * TIMES_S[1])
    traces = [
        trace_of(modal.T @ (rng.uniform(0.6, 1.4, 3) * rng.choice([-1, 1], 3)), rng)[:2000]
        for _ in range(10)
    ]
    verdict = solved(traces)
    assert all(mode.damping_pct > 4 for mode in verdict.modes if mode.frequency_hz < 0.7)
    # The mode at 7% may be in doubt after ten minutes, but never because of the tone.
    doubted = [w for w in verdict.withheld if w.reason == "changing" and not w.may_be_poorly_damped]
    slowest_hz = min(each.frequency_hz for each in [*verdict.modes, *doubted])
    assert slowest_hz == pytest.approx(0.3, abs=0.015)


def chain_of_machines(rng, ticks=2000):
    """Ten governed machines under slow load noise. The slowest modes are at 0.42 and 0.82 Hz."""
    s = 2j * np.pi * np.fft.rfftfreq(ticks, 1 / TICK_HZ)[1:, None, None]
    ties = np.diff(np.eye(10), axis=0)
    stiffness = (s + 0.5 + 0.3 / (1 + 2 * s)) * np.eye(10) + 70 * ties.T @ ties / s
    loads = np.fft.rfft(rng.standard_normal((ticks, 10, 1)), axis=0)[1:] / (1 + 5 * s)
    speeds = np.r_[np.zeros((1, 10)), np.linalg.solve(stiffness, loads)[..., 0]]
    return 100 * np.fft.irfft(speeds, ticks, axis=0).T


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_a_chance_hump_in_the_motion_that_all_areas_share_is_not_published_as_a_mode(seed):
    rng = np.random.default_rng(seed)
    traces = [trace_of(mhz, rng) for mhz in chain_of_machines(rng)]
    published_hz = [mode.frequency_hz for mode in solved(traces).modes]
    assert published_hz == pytest.approx([0.42, 0.82], abs=0.03)


@pytest.mark.slow
@pytest.mark.parametrize("keep", [0, 0.9])
def test_plain_noise_lists_no_mode(keep):
    for rng in map(np.random.default_rng, range(4)):
        mhz = lfilter([1], [1, -keep], rng.standard_normal((10, 2000)) + rng.standard_normal(2000))
        verdict = solved([trace_of(own, rng) for own in mhz])
        assert (verdict.modes, verdict.withheld, verdict.notices) == ([], [], [])
