"""Neither a swing nor a fault makes a PMU dead, but an opened line is dead while it still rings."""

import numpy as np
import pytest
from scipy import signal

from swingwatch.phasor.liveness import Ratings, find_dead

TIMES = np.arange(28 * 30) / 30
UNRATED = Ratings(np.array([np.nan]), np.array([False]), np.zeros(1))


def dead_seconds(kv, hz):
    dead = find_dead(kv[None], hz[None], 30, UNRATED, lambda: 290.0)
    return TIMES[dead.frequency[0]] if dead else TIMES[:0]


@pytest.mark.parametrize("kv", [2.4, 0], ids=["noisy", "zeros"])
@pytest.mark.parametrize("lost", [0, 0.05])
@pytest.mark.parametrize(
    "hz, size, growth",
    [(1, 0.06, 0), (0.3, 0.4, 0), (1.4, 0.2, 0.15), (8, 0.05, 0), (2, 0.01, -0.1)],
)
def test_ni4_a_frequency_that_swings_is_not_noise(kv, lost, hz, size, growth):
    rng = np.random.default_rng(1)
    swing = size * np.exp(growth * (TIMES - 28)) * np.sin(2 * np.pi * hz * TIMES)
    values = np.array([kv * rng.normal(1, 0.002, 840), swing + rng.normal(0, 1e-3, 840)])
    values[:, rng.random(840) < lost] = np.nan
    assert not len(dead_seconds(*values))


@pytest.mark.parametrize("order, band_hz", [(1, 0.3), (2, 1), (4, 3), (1, 14)])
@pytest.mark.parametrize("size", [0.1, 0.5])
def test_a_frequency_of_coloured_noise_is_dead_with_its_voltage(order, band_hz, size):
    rng = np.random.default_rng(2)
    noise = signal.lfilter(*signal.butter(order, band_hz, fs=30), rng.normal(size=840))
    assert len(dead_seconds(0.03 * rng.normal(1, 0.1, 840), size * noise / noise.std())) == 840


def phasor_of(volts):
    return abs(volts), np.gradient(np.unwrap(np.angle(volts))) * 30 / (2 * np.pi)


@pytest.mark.parametrize("opens_s", [-1.5, 10.3, 25])
@pytest.mark.parametrize("off_hz, decay_s", [(-1, 1), (-2, 2.5), (-4, 10), (1.5, 5)])
def test_ni5_an_opened_line_is_dead_while_it_rings(opens_s, off_hz, decay_s):
    since_s = np.maximum(TIMES - opens_s, 0)
    volts = 290 * np.exp((-1 / decay_s + 2j * np.pi * off_hz) * since_s) + 2 * (since_s > 0)
    dead_s = dead_seconds(*phasor_of(volts))
    assert {*TIMES[opens_s < TIMES]} <= {*dead_s}
    assert dead_s[0] > opens_s - 2


@pytest.mark.parametrize(
    "volts",
    [
        (1 - 0.8 * (abs(TIMES - 10.5) < 0.4)) * np.exp(1j * (TIMES > 10.1)),
        (1 - 0.005 * TIMES) * np.exp(-2j * np.pi * 0.04 * TIMES**2),
        0.6 + 0.4 * np.exp(2j * np.pi * 0.7 * np.maximum(TIMES - 10, 0)),
        (0.6 * np.exp(2j * np.pi * 0.8 * np.maximum(TIMES - 10, 0)) + 0.4),
    ],
    ids=["fault", "falling_frequency", "pole_slips", "slipping_side"],
)
def test_a_grid_in_trouble_is_live(volts):
    assert not len(dead_seconds(*phasor_of(290 * volts)))


@pytest.mark.parametrize("parts_s", [3, 10.3, 22])
@pytest.mark.parametrize("off_hz", [-1.5, 2])
@pytest.mark.parametrize("sag, settles_s", [(0.13, 2), (0.2, 0.1), (0.3, 1)])
def test_qg1_an_island_whose_voltage_sags_and_settles_is_live(parts_s, off_hz, sag, settles_s):
    since_s, rng = np.maximum(TIMES - parts_s, 0), np.random.default_rng(3)
    kv = 290 * (1 + sag * np.expm1(-since_s / settles_s)) * rng.normal(1, 1e-4, 840)
    assert not len(dead_seconds(kv, -off_hz * np.expm1(-since_s / 1.5)))
