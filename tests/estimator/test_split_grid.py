"""The cases of docs/method.md's "A split grid", the two that go wrong included."""

import numpy as np
import pytest
from support.estimates import verdict_of
from support.swings import TIMES_S

from swingwatch.estimator.area.local import fit_window

AREAS, HOSTILE = 40, 4


def split(island_areas, island_mode, main_mode=(0.4, 8)):
    rng, since_s, fits = np.random.default_rng(0), np.maximum(TIMES_S + 4, 0), {}
    for area in range(AREAS):
        hz, pct = island_mode if area < island_areas else main_mode
        fall_hz = 0.3 * (1 - np.exp(-since_s / 2)) * (area < island_areas)
        turn = 2 * np.pi * hz * since_s
        sizes_hz = rng.uniform(0.03, 0.08) * rng.choice([-1, 1]) * rng.uniform(0.8, 1.2, (4, 1))
        swing_hz = sizes_hz * np.exp(-pct / 100 * turn) * np.sin(turn)
        fits[area] = fit_window(60 - fall_hz + swing_hz + rng.normal(0, 5e-4, swing_hz.shape))
    return verdict_of(fits, HOSTILE)


def readings(verdict):
    return [(round(mode.frequency_hz, 2), round(mode.damping_pct)) for mode in verdict.modes]


def test_islands_at_different_frequencies_are_both_published():
    assert readings(split(20, (0.55, 2))) == [(0.4, 8), (0.55, 2)]


@pytest.mark.parametrize(("areas", "hz"), [(10, 0.4), (20, 0.4), (20, 0.415)])
def test_islands_far_apart_in_damping_are_refused_with_a_warning(areas, hz):
    verdict = split(areas, (hz, 2))
    assert verdict.modes == []
    assert any(withheld.may_be_poorly_damped for withheld in verdict.withheld)


def test_a_small_island_is_outvoted_and_not_taken_for_liars():
    verdict = split(5, (0.4, 2))
    assert readings(verdict) == [(0.4, 8)]
    assert verdict.excluded == []


@pytest.mark.parametrize("pct", [2.5, 3])
def test_islands_near_in_damping_are_read_as_one_or_withheld_with_a_warning(pct):
    verdict = split(20, (0.4, pct), main_mode=(0.4, 4))
    (found,) = verdict.modes + verdict.withheld
    assert pct < found.damping_pct < 4 if verdict.modes else found.may_be_poorly_damped
