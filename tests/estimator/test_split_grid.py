"""An island is told as such, and its poor damping is never hidden behind the main grid's."""

import numpy as np
import pytest
from support.estimates import verdict_of
from support.swings import TIMES_S

from swingwatch.estimator.area.monitor import Monitor

AREAS, HOSTILE = 40, 4


def split(island_areas, island_mode, main_mode=(0.4, 8)):
    rng, since_s, fits = np.random.default_rng(0), np.maximum(TIMES_S + 4, 0), {}
    for area in range(AREAS):
        hz, pct = island_mode if area < island_areas else main_mode
        fall_hz = 0.3 * (1 - np.exp(-since_s / 2)) * (area < island_areas)
        turn = 2 * np.pi * hz * since_s
        sizes_hz = rng.uniform(0.03, 0.08) * rng.choice([-1, 1]) * rng.uniform(0.8, 1.2, (4, 1))
        swing_hz = sizes_hz * np.exp(-pct / 100 * turn) * np.sin(turn)
        samples = 60 - fall_hz + swing_hz + rng.normal(0, 5e-4, swing_hz.shape)
        fits[area] = Monitor().observe(20, samples, None)
    return verdict_of(fits, HOSTILE)


def readings(verdict):
    return [(round(mode.frequency_hz, 2), round(mode.damping_pct)) for mode in verdict.modes]


@pytest.mark.parametrize("areas", [1, 3, 5, 10, 20])
@pytest.mark.parametrize(
    ("island_mode", "main_pct"), [((0.4, 2), 8), ((0.415, 2), 8), ((0.55, 2), 8), ((0.4, 2.5), 4)]
)
def test_an_island_is_named_with_its_own_damping(areas, island_mode, main_pct):
    verdict = split(areas, island_mode, (0.4, main_pct))
    notices = {notice.kind: notice for notice in verdict.notices}
    assert notices["split"].areas == list(range(areas))
    warning = notices["poorly_damped"]
    assert warning.frequency_hz == pytest.approx(island_mode[0], abs=0.025)
    assert warning.reported_damping_pct == pytest.approx(island_mode[1], abs=0.3)
    assert (warning.witnesses, verdict.excluded) == (areas, [])
    truths_pct = island_mode[1], main_pct
    for mode in verdict.modes:
        assert min(abs(mode.damping_pct - pct) for pct in truths_pct) < 0.3


def test_islands_at_different_frequencies_are_both_published():
    assert readings(split(20, (0.55, 2))) == [(0.4, 8), (0.55, 2)]


def test_the_main_grid_keeps_its_figure_beside_a_small_island():
    assert readings(split(5, (0.4, 2))) == [(0.4, 8)]


@pytest.mark.parametrize(("areas", "hz"), [(10, 0.4), (20, 0.4), (20, 0.415)])
def test_large_islands_far_apart_in_damping_are_refused_with_a_warning(areas, hz):
    verdict = split(areas, (hz, 2))
    assert verdict.modes == []
    assert any(withheld.may_be_poorly_damped for withheld in verdict.withheld)


def test_a_median_between_two_islands_is_withheld_with_a_range_over_both():
    (withheld,) = split(20, (0.4, 2.5), (0.4, 4)).withheld
    low_pct, high_pct = withheld.damping_range_pct
    assert (withheld.reason, withheld.may_be_poorly_damped) == ("split_grid", True)
    assert low_pct < 2.5 and high_pct > 4
