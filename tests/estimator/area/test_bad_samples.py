import numpy as np
import pytest
from support.swings import TIMES_S, assert_finds, between, swings, tone

from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.model import (
    BAND_HZ,
    ERROR_PCT,
    HZ,
    MAX_LOCAL_MODES,
    poles_of,
)

LATE = between(9, 20)
FAULTS = {
    "missing": lambda hz, rng: hz * np.nan,
    "infinite": lambda hz, rng: np.where(LATE, np.inf, hz),
    "zeroed": lambda hz, rng: hz * ~LATE,
    "frozen": lambda hz, rng: np.full_like(hz, 60.013),
    "freezes": lambda hz, rng: np.where(LATE, hz[..., LATE][..., :1], hz),
    "leaps": lambda hz, rng: hz + 0.05 * LATE,
    "spiking": lambda hz, rng: (
        hz + 0.5 * rng.standard_normal(hz.shape) * (rng.random(hz.shape) < 0.01)
    ),
    "quantised": lambda hz, rng: np.round(hz, 2),
    "noisy": lambda hz, rng: hz + 0.02 * rng.standard_normal(hz.shape),
    "lossy": lambda hz, rng: np.where(rng.random(hz.shape) < 0.1, np.nan, hz),
    "clock off": lambda hz, rng: np.roll(hz, 5, axis=-1),
    "clock far off": lambda hz, rng: np.roll(hz, 200, axis=-1),
    "clock steps": lambda hz, rng: np.where(LATE, np.roll(hz, 9, axis=-1), hz),
    "invents a mode": lambda hz, rng: hz + tone(0.4, 300),
}


@pytest.mark.parametrize("sensors", [3, 30])
@pytest.mark.parametrize("fault", FAULTS)
def test_one_bad_sensor_never_costs_its_area(fault, sensors):
    samples = swings({2: 60}, sensors=sensors)
    samples[1] = FAULTS[fault](samples[1], np.random.default_rng(1))
    fit = fit_window(samples)
    assert_finds(fit)


@pytest.mark.parametrize("sensors", [1, 30])
@pytest.mark.parametrize("fault", ["spiking", "lossy", "quantised"])
def test_a_fault_of_every_sensor_is_repaired(fault, sensors):
    samples = swings({2: 100}, sensors=sensors)
    assert_finds(fit_window(FAULTS[fault](samples, np.random.default_rng(1))))


@pytest.mark.parametrize("sensors", [1, 30])
@pytest.mark.parametrize(
    "hole_s", [(-8, 0), (-3, 2), (3, 3.4), (3, 5), (6, 11), (12, 17), (18, 20), (19.9, 20)]
)
def test_the_fit_goes_around_an_outage(hole_s, sensors):
    samples = swings({-4: 120}, sensors=sensors)
    samples[:, between(*hole_s)] = np.nan
    assert_finds(fit_window(samples))


def test_a_large_area_uses_the_few_sensors_that_work():
    samples = swings(sensors=300)
    samples[:295, LATE] = np.nan
    fit = fit_window(samples)
    assert_finds(fit)
    assert fit.problem.ringdown.spectrum.span_s == 20


def test_a_disturbance_during_an_outage_is_not_fitted_across():
    samples = swings({4: 80})
    samples[:, between(3, 6)] = np.nan
    assert_finds(fit_window(samples))


def test_a_50_hz_grid_gives_the_same_modes():
    assert_finds(fit_window(swings() - 10))


@pytest.mark.parametrize("filler", [np.nan, np.inf, 0.0, -1e300])
def test_an_area_that_lacks_half_its_window_is_silent(filler):
    assert fit_window(np.where(between(4, 15), filler, swings())) is None
    assert fit_window(np.full((3, len(TIMES_S)), filler)) is None


def test_an_area_without_sensors_is_silent():
    assert fit_window(np.empty((0, len(TIMES_S)))) is None


def test_a_constant_signal_is_quiet():
    assert fit_window(np.full((2, len(TIMES_S)), 60.0)).state == "quiet"


def wild_samples(rng):
    sensors = rng.choice([1, 2, 5])
    sizes = 10.0 ** rng.uniform(-8, 1, 5) * (rng.random(5) < 0.6)
    hz = 60 + sizes[0] * rng.standard_normal((sensors, len(TIMES_S)))
    hz += sizes[1] * rng.standard_normal(hz.shape).cumsum(1)
    hz += tone(
        rng.choice([rng.uniform(0, 15), 0.5, 2.0]), 1000 * sizes[2], rng.choice([0, -1, 0.3])
    )
    hz += sizes[3] * between(*np.sort(rng.uniform(-8, 20, 2))) + sizes[4] * TIMES_S / 20
    for _ in range(rng.integers(4)):
        from_s = rng.uniform(-8, 20)
        hz[rng.integers(sensors) :, between(from_s, from_s + rng.exponential(2))] = np.nan
    hz[rng.random(hz.shape) < rng.choice([0, 0, 0.05, 0.7])] = np.nan
    return hz


@pytest.mark.slow
@pytest.mark.filterwarnings("error")
def test_any_samples_give_a_well_formed_fit():
    plan, with_votes = poles_of(np.array([0.3, 0.5]), np.array([5.0, 0.0])), 0
    for seed in range(400):
        fit = fit_window(wild_samples(np.random.default_rng(seed)))
        if fit is None:
            continue
        assert len(fit.modes) <= MAX_LOCAL_MODES
        assert np.isfinite(fit.modes).all()
        assert ((fit.modes[:, HZ] > BAND_HZ[0]) & (fit.modes[:, HZ] < BAND_HZ[1])).all()
        assert (fit.modes[:, ERROR_PCT] > 0).all()
        if fit.problem:
            hessian, gradient = fit.problem.quadratic(plan)
            assert np.isfinite(gradient).all()
            assert np.linalg.eigvalsh(hessian)[0] >= -1e-9 * hessian.trace()
        with_votes += bool(len(fit.modes))
    assert with_votes > 20
