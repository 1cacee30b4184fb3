"""An island is told as such, and its poor damping is never hidden behind the main grid's."""

import numpy as np
import pytest
from scipy.signal import lfilter
from support.estimates import verdict_of
from support.swings import TIMES_S

from swingwatch.estimator.area.monitor import MEAN_TAPER, Monitor
from swingwatch.estimator.certify.split import count_strays, split_notices
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.report import LocalEstimates, encode_report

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


@pytest.mark.slow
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


def are_confirmed(windows_hz):
    """For each window's means, whether a split is confirmed."""
    roster, strayed = list(range(AREAS)), {}
    for means_hz in windows_hz:
        estimates = LocalEstimates.read(roster, {})
        estimates.means_hz[:] = means_hz
        yield any(each.confirmed for each in split_notices(estimates, roster, HOSTILE, (), strayed))
        strayed = count_strays(estimates, roster, HOSTILE, strayed)


def splits_of(swing_hz, is_island, windows=60):
    """Areas 0 to 4 step by 100 mHz. A slow swing leaks into the means of the others."""
    rng, windows_hz = np.random.default_rng(0), []
    for number in range(windows):
        grid_hz, own_hz = 60 + rng.normal(0, 0.002, (2, 2))
        apart_hz = (own_hz if is_island else grid_hz) + [0.035 if number < 5 else 0.1, 0.1]
        leak_hz = swing_hz * np.sin(1.85 * number + np.array([0, 2]))
        means_hz = [apart_hz] * 5 + [grid_hz + leak_hz * (-1) ** area for area in range(5, AREAS)]
        windows_hz.append(means_hz + rng.normal(0, 0.0002, (AREAS, 2)))
    return list(are_confirmed(windows_hz))


@pytest.mark.parametrize("swing_hz", [0, 0.002, 0.007])
def test_an_island_stays_confirmed_while_the_grid_swings_slowly(swing_hz):
    assert all(splits_of(swing_hz, is_island=True))


def test_clocks_that_go_wrong_in_a_step_are_soon_no_island():
    assert not any(splits_of(0, is_island=False)[30:])


def confirmed_at_30_mhz(is_island, until_s=1000):
    """From 40 s, six areas are 30 mHz off. For each window from 24 s."""
    rng = np.random.default_rng(0)
    grid_hz, own_hz = lfilter([1], [1, -0.9], rng.normal(0, 0.001, (2, 200)))
    hz = 60 + grid_hz + rng.normal(0, 0.0006, (AREAS, 200))
    hz[:6, 40:until_s] += (0.03 + is_island * own_hz)[40:until_s]
    stretches = (hz[:, end - 24 : end].reshape(AREAS, 2, 12) for end in range(24, 200, 2))
    return list(are_confirmed(each @ MEAN_TAPER for each in stretches))


@pytest.mark.parametrize("until_s", [70, 130, 1000])
def test_clocks_that_go_wrong_and_are_put_right_are_never_confirmed(until_s):
    assert not any(confirmed_at_30_mhz(is_island=False, until_s=until_s))


def test_an_island_that_is_no_further_off_than_a_clock_is_confirmed_and_stays_so():
    assert all(confirmed_at_30_mhz(is_island=True)[40:])


@pytest.mark.parametrize("apart_hz", [0.02, 0.026, 0.3])
@pytest.mark.parametrize("lower", [7, 8, 9, 10, 11])
def test_ly1_no_two_liars_hide_a_grid_that_has_split_near_its_middle(lower, apart_hz):
    rng, areas = np.random.default_rng(lower), list(range(20))
    sides = set(range(lower)), set(range(lower, 18))
    for _ in range(40):
        shares = np.repeat([[0.0] * 3, [1] * 3], [lower, 20 - lower], axis=0)
        shares[18:] = rng.choice([-3, 0.3, 0.5, 0.7, 4, np.nan], (rng.integers(1, 3), 3))
        said_hz = 60 + apart_hz * shares + rng.normal(0, 1e-4, shares.shape)
        fits = (LocalFit("quiet", means_hz=(a, b), newest_hz=c) for a, b, c in said_hz)
        estimates = LocalEstimates.read(areas, dict(enumerate(map(encode_report, fits))))
        confirmed = [n for n in split_notices(estimates, areas, 2) if n.confirmed]
        assert [set(n.areas) - {18, 19} in sides for n in confirmed] == [True]
