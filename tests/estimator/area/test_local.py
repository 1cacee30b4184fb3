import json
from pathlib import Path

import numpy as np
import pytest
from support.swings import MODES, TIMES_S, assert_finds, between, estimate_near, swings, tone

from swingwatch.estimator.area.channels import to_steps
from swingwatch.estimator.area.jumps import last_jump_end
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.area.onsets import last_onset
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    PHASE_RAD,
    hz_and_pct,
    poles_of,
    roots,
)

RINGDOWNS = Path(__file__).parents[4] / "shared" / "data" / "ringdowns"


@pytest.mark.parametrize("sensors", [1, 2, 30, 400])
@pytest.mark.parametrize("onset_s", [-6, -0.5, 0.5, 4, 7.5])
def test_a_ringdown_is_measured_wherever_it_begins(sensors, onset_s):
    assert_finds(fit_window(swings({onset_s: 80}, sensors=sensors)))


@pytest.mark.parametrize(
    "modes",
    [
        ((0.3, 6.0), (0.6, 3.0), (0.64, 5.0)),
        ((0.25, 20.0), (0.7, 14.0)),
        ((0.35, -2.0), (0.7, 5.0)),
        ((0.13, 8.0), (1.02, 3.0), (1.9, 4.0)),
        ((0.3, 12.0), (0.5, 1.0), (0.8, 10.0)),
    ],
    ids=["close", "damped", "growing", "band edges", "one unlike the rest"],
)
def test_hard_modes_are_measured(modes):
    assert_finds(fit_window(swings({0.5: 150}, modes)), modes)


def test_a_smooth_disturbance_under_a_loud_tone_is_found():
    far = ((0.3, 6.0), (0.45, 5.0))  # they start opposed, so the swing swells from nothing
    samples = swings({5: 25}, far, ambient_mhz=0.1) + tone(0.7, 40)
    assert fit_window(samples).problem.ringdown.spectrum.span_s == pytest.approx(15, abs=1)
    assert last_onset(to_steps(samples), np.zeros(280, bool)) == pytest.approx(130, abs=10)


@pytest.mark.parametrize("sensors", [1, 30])
def test_the_span_begins_at_a_sharp_disturbance(sensors):
    for onset_s in np.linspace(5, 5.1, 4):
        fit = fit_window(swings({onset_s: 80}, sensors=sensors))
        assert fit.problem.ringdown.spectrum.span_s == pytest.approx(20 - onset_s, abs=0.15)


def test_the_span_begins_before_a_far_disturbance_is_seen():
    """Its modes cancel at first, so for half a second the area hardly moves."""
    since_s = np.maximum(TIMES_S - 5, 0)
    far_hz = 0.1 * np.exp(-0.15 * since_s) * np.sin(1.2 * since_s) ** 6
    onsets = [
        last_onset(to_steps(swings({}, seed=s) + far_hz), np.zeros(280, bool)) for s in range(9)
    ]
    assert np.median(onsets) == pytest.approx(130, abs=2)


def test_a_trips_fall_is_no_jump_of_the_angle():
    fall_hz = np.interp(TIMES_S, (5, 6.2), (0, -0.3))
    assert last_jump_end(to_steps(swings({5: 5}) + fall_hz), np.zeros(280, bool)) is None


def test_a_large_excursion_does_not_bias_the_modes():
    since_s = np.maximum(TIMES_S - 2, 0)
    fall_hz = -0.4 * (1 - np.exp(-since_s / 3)) + 0.15 * (1 - np.exp(-since_s / 12))
    assert_finds(fit_window(swings({2: 50}) + fall_hz))


@pytest.mark.parametrize("second_mhz", [12, 30, 120])
def test_the_fit_starts_after_a_second_disturbance(second_mhz):
    fits = [fit_window(swings({-3: 90, 5: second_mhz}, seed=seed)) for seed in range(7)]
    assert np.median([fit.problem.ringdown.spectrum.span_s for fit in fits]) == pytest.approx(
        14.5, abs=1
    )
    for hz, pct in MODES:
        votes = [fit.modes[np.abs(fit.modes[:, HZ] - hz).argmin(), DAMPING_PCT] for fit in fits]
        assert np.median(votes) == pytest.approx(pct, abs=0.7)


@pytest.mark.parametrize("onset_s", [16, 19])
def test_a_recent_disturbance_is_a_disturbance_in_progress(onset_s):
    fit = fit_window(swings({onset_s: 40}))
    assert fit.state == "disturbance_in_progress"
    assert not len(fit.modes)


@pytest.mark.parametrize("sensors", [1, 30])
def test_ambient_data_is_quiet_and_claims_nothing(sensors):
    fits = [fit_window(swings({}, sensors=sensors, seed=seed)) for seed in range(100)]
    assert sum(fit.state == "quiet" for fit in fits) >= 70
    assert not any((fit.modes[:, ERROR_PCT] < 0.5).any() for fit in fits)


def test_errors_are_honest():
    scores = []
    for seed in range(100):
        estimates = fit_window(swings({-1: 25}, seed=seed)).modes
        for hz, pct in MODES:
            mode = estimates[np.abs(estimates[:, HZ] - hz).argmin()]
            scores.append((mode[DAMPING_PCT] - pct) / mode[ERROR_PCT])
    assert 0.88 < np.mean(np.abs(scores) < 1.96) < 0.98
    assert 0.75 < np.std(scores) < 1.4
    assert abs(np.mean(scores)) < 0.3


@pytest.mark.parametrize("hz", [0.4, 0.425, 0.9])  # 0.4 and 0.9 Hz fall exactly on a bin
def test_a_tone_is_steady_with_its_amplitude_and_phase(hz):
    mode = estimate_near(fit_window(swings({}) + tone(hz, 20)).modes, hz)
    assert abs(mode[DAMPING_PCT]) < 0.3
    assert mode[AMPLITUDE_MHZ] == pytest.approx(20, rel=0.05)
    assert abs(np.angle(np.exp(1j * (mode[PHASE_RAD] - 2 * np.pi * hz * 10)))) < 0.05


@pytest.mark.parametrize("hz", [1.12, 1.38, 1.5, 1.95])
@pytest.mark.parametrize("growth_per_s", [0, 0.05])
def test_a_fast_tone_is_measured_and_leaves_the_modes_alone(hz, growth_per_s):
    fit = fit_window(swings() + tone(hz, 25, growth_per_s))
    pct = estimate_near(fit.modes, hz)[DAMPING_PCT]
    assert pct == pytest.approx(-100 * growth_per_s / (2 * np.pi * hz), abs=0.15)
    assert_finds(fit)


@pytest.mark.parametrize("hz", [2.05, 2.49, 4.4, 5.3, 8.2, 9.4, 10.35, 11.5])
def test_a_loud_tone_above_the_band_does_not_fold_into_it(hz):
    fit = fit_window(swings() + tone(hz, 25 if hz < 8 else 120))
    assert_finds(fit)
    sure = fit.modes[fit.modes[:, ERROR_PCT] < 1]
    assert sure[:, HZ] == pytest.approx([hz for hz, _ in MODES], abs=0.01)
    assert (fit_window(swings({}, ambient_mhz=0.2) + tone(hz, 120)).modes[:, ERROR_PCT] > 1).all()


@pytest.mark.parametrize("noise_mhz", [0.5, 2.0])
def test_a_faint_ringdown_on_a_common_fall_is_measured(noise_mhz):
    modes = ((0.25, 7.0), (0.6, 5.0))
    fall_hz = -0.04 * (1 - np.exp(-np.maximum(TIMES_S - 4, 0) / 3))
    areas = [swings({4: 12}, modes, 1, seed, 0.3, noise_mhz) + fall_hz for seed in range(20)]
    estimates = np.vstack([fit_window(samples).modes for samples in areas])
    for hz, pct in modes:
        votes = estimates[np.abs(estimates[:, HZ] - hz) < 0.02]
        assert len(votes) >= 15
        assert np.median(votes[:, DAMPING_PCT]) == pytest.approx(pct, abs=1)


@pytest.mark.parametrize(("off_hz", "off_pct"), [(0.003, 0.5), (0.008, 1.5)])
def test_the_areas_joint_prediction_problem_corrects_a_wrong_plan(off_hz, off_pct):
    hz, pct = np.array(MODES[:2]).T  # and the plan lacks the third mode
    plan = poles_of(hz + off_hz, pct + off_pct)
    parts = [fit_window(swings(seed=seed)).problem.quadratic(plan) for seed in range(8)]
    hessian, gradient = (sum(part) for part in zip(*parts, strict=True))
    found_hz, found_pct = hz_and_pct(roots(plan, np.linalg.solve(hessian, gradient)))
    assert found_hz == pytest.approx(hz, abs=0.001)
    assert found_pct == pytest.approx(pct, abs=0.3)


def test_the_fit_is_a_pure_function_of_the_samples():
    samples = swings()
    samples[3, 400] = 61
    before = samples.copy()
    assert np.array_equal(fit_window(samples).modes, fit_window(samples).modes)
    assert np.array_equal(samples, before)


@pytest.mark.parametrize("onset_s", [-8, -1, 6])
def test_another_machines_rounding_gives_the_same_fit(onset_s):
    for seed in range(15):
        samples = swings({onset_s: 40}, seed=seed)
        rounded = samples + 1e-14 * np.random.default_rng(seed).normal(size=samples.shape)
        assert fit_window(rounded).modes == pytest.approx(fit_window(samples).modes, abs=1e-3)


@pytest.mark.skipif(not RINGDOWNS.is_dir(), reason="the real ringdowns are absent")
@pytest.mark.parametrize("case", ["kundur_fault", "ieee39_load", "npcc_load"])
@pytest.mark.parametrize("end_s", [20, 24])
def test_noise_free_ringdowns_of_another_simulator(case, end_s):
    buses = np.loadtxt(RINGDOWNS / f"{case}.csv.gz", delimiter=",", skiprows=1)[:, 1:].T[::3]
    buses = np.hstack([np.full((len(buses), between(-8, 0).sum()), np.nan), buses])
    window = slice((end_s - 20) * 30, (end_s + 8) * 30)
    estimates = np.vstack([fit_window(bus[None, window]).modes for bus in buses])
    modes = json.loads((RINGDOWNS / f"{case}.json").read_text())["modes"]
    for mode in (mode for mode in modes if mode["energy_share"] > 0.09):
        votes = estimates[np.abs(estimates[:, HZ] - mode["frequency_hz"]) < 0.01]
        assert len(votes) > len(buses) / 2
        error_pct = abs(np.median(votes[:, DAMPING_PCT]) - mode["damping_pct"])
        assert error_pct < min(0.3, 2 * np.median(votes[:, ERROR_PCT]))


def test_an_early_estimate_comes_while_the_disturbance_is_still_in_progress():
    fit = fit_window(swings({13: 40}))
    assert (fit.state, fit.after_onset) == ("disturbance_in_progress", True)
    for hz, pct in MODES:
        estimate = estimate_near(fit.modes, hz)
        assert abs(estimate[DAMPING_PCT] - pct) < min(1.5, 3 * estimate[ERROR_PCT])


def test_a_broad_faint_pair_is_not_claimed_precisely():
    pair = swings({-0.1: 6}, ((0.33, 15.0), (0.345, 12.0)), 1, ambient_mhz=0, noise_mhz=0)
    loud = swings({-0.1: 60}, ((0.65, 4.0),), 1, ambient_mhz=0, noise_mhz=0)
    estimates = fit_window(loud + pair - 60).modes
    assert estimate_near(estimates, 0.65)[ERROR_PCT] < 0.2
    assert (estimates[estimates[:, HZ] < 0.5, ERROR_PCT] > 1).all()
