"""Whatever f areas send, a swing that an honest area reports is in the record."""

from dataclasses import replace

import numpy as np
import pytest
from support.estimates import fit_of, honest_fits, verdict_of

from swingwatch.estimator.certify.notices import list_notices, tolerance_hz
from swingwatch.estimator.model import (
    GROWING,
    OSCILLATING,
    POORLY_DAMPED,
    SUSTAINED,
    SWING,
    SWING_KINDS,
    LocalFit,
)
from swingwatch.estimator.report import REPORT, LocalEstimates, encode_report
from swingwatch.estimator.solve import Solve
from swingwatch.record import Claim, Window
from swingwatch.signals.swing import same_swing

AREAS, HOSTILE = 100, 10


def swinging(*swings, mean_hz=60.0):
    """Each is Hz, mHz and a kind."""
    rows = [
        (hz, 0.06, mhz, 4 * mhz, np.nan, 6, np.nan, np.nan, kind, np.nan, np.nan)
        for hz, mhz, kind in swings
    ]
    return LocalFit("quiet", swings=np.array(rows, SWING), means_hz=(mean_hz, mean_hz))


def verdict(fits):
    return verdict_of(dict.fromkeys(range(AREAS), swinging()) | fits, HOSTILE)


def random_fit(rng, about_hz):
    swings = np.zeros(rng.integers(1, 5), SWING)
    count = len(swings)
    swings["hz"] = (rng.choice(about_hz, count) + rng.normal(0, 0.03, count)).clip(0.02, 5)
    swings["width_hz"] = rng.choice([0, 0.05, 0.3, 5], count)
    swings["kind"] = rng.integers(0, 4, count)
    for size in ("mhz", "mw", "mvar", "over_ambient"):
        swings[size] = 10 ** rng.uniform(-2, 3, count)
    return LocalFit("quiet", swings=swings)


@pytest.mark.parametrize("seed", range(40))
def test_every_swing_has_a_notice_as_grave_and_as_large(seed):
    rng = np.random.default_rng(seed)
    about_hz = rng.uniform(0.02, 5 if seed % 2 else 0.5, rng.integers(1, 30))
    fits = {area: random_fit(rng, about_hz) for area in range(rng.integers(1, AREAS))}
    result = verdict(fits)
    assert result.reason != "quiet"
    for area, fit in fits.items():
        for swing, within_hz in zip(fit.swings, tolerance_hz(fit.swings), strict=True):
            assert any(
                abs(notice.frequency_hz - swing["hz"]) <= within_hz + 1e-5
                and SWING_KINDS.index(notice.kind) >= swing["kind"]
                and notice.amplitude_mhz >= swing["mhz"]
                and notice.amplitude_mw >= swing["mw"]
                and (notice.confirmed or area in notice.areas)
                for notice in result.notices
            )
    assert all(notice.confirmed == (notice.witnesses > HOSTILE) for notice in result.notices)


def test_decoys_and_faint_copies_hide_nothing_and_confirm_nothing():
    decoys = [[(0.3 + 0.4 * k + 0.03 * a, 900, GROWING) for k in range(3)] for a in range(HOSTILE)]
    fits = {area: swinging(*decoys[area], (2.01, 0.1, SUSTAINED)) for area in range(HOSTILE)}
    notices = verdict(fits | {50: swinging((2.0, 30, GROWING))}).notices
    (real,) = [n for n in notices if 50 in n.areas and n.kind == "growing"]
    assert (real.amplitude_mhz, real.areas, real.confirmed) == (30, [50], False)
    assert not any(notice.confirmed for notice in notices if notice.frequency_hz < 1.9)


def test_liars_can_neither_inflate_nor_aggravate_what_is_confirmed():
    fits = {area: swinging((0.5, 10, 0)) for area in range(HOSTILE, 60)}
    fits |= {area: swinging(*[(0.5, 5000, GROWING)] * 4) for area in range(HOSTILE)}
    confirmed, unconfirmed = verdict(fits).notices
    assert (confirmed.kind, confirmed.confirmed_mhz, confirmed.witnesses) == ("oscillating", 10, 60)
    assert (unconfirmed.kind, unconfirmed.confirmed) == ("growing", False)
    assert sorted(unconfirmed.areas) == list(range(HOSTILE))


def test_a_confirmed_warning_takes_no_size_from_areas_that_call_the_swing_healthy():
    fits = dict.fromkeys(range(30, 80), swinging((0.5, 40, OSCILLATING)))
    fits |= dict.fromkeys([*range(HOSTILE), 90], swinging((0.5, 1, SUSTAINED)))
    assert [(n.kind, n.amplitude_mhz, n.confirmed_mhz) for n in verdict(fits).notices] == [
        ("sustained", 1, 1),
        ("oscillating", 40, 40),
    ]


def test_a_faint_graver_kind_does_not_take_the_place_of_a_large_milder_one():
    fits = dict.fromkeys(range(30, 80), swinging((0.5, 80, SUSTAINED)))
    fits |= dict.fromkeys([*range(HOSTILE), 90], swinging((0.5, 1, GROWING)))
    notices = verdict(fits).notices
    assert [(n.kind, n.confirmed_mhz) for n in notices] == [("growing", 1), ("sustained", 80)]


@pytest.mark.parametrize("kind", [OSCILLATING, GROWING])
@pytest.mark.parametrize("off_hz", [0.01, 0.0251, 0.031, 0.05])
def test_liars_to_each_side_cannot_unconfirm_a_swing(kind, off_hz):
    own_hz = np.linspace(0.496, 0.504, HOSTILE + 1)
    fits = {50 + n: swinging((hz, 80, GROWING)) for n, hz in enumerate(own_hz)}
    sides = [(0.5 - off_hz, 1, kind), (0.5 + off_hz, 1, kind)]
    fits |= dict.fromkeys(range(HOSTILE), swinging(*sides, *sides))
    assert any(
        (n.kind, n.confirmed_mhz) == ("growing", 80) and same_swing(n.frequency_hz, 0.5)
        for n in verdict(fits).notices
    )


@pytest.mark.parametrize("kind", [OSCILLATING, SUSTAINED])
@pytest.mark.parametrize("hz", [0.476, 0.524])
def test_four_copies_of_a_swing_are_one_vote_on_its_frequency(kind, hz):
    fits = dict.fromkeys(range(50, 50 + HOSTILE + 1), swinging((0.5, 80, SUSTAINED)))
    fits |= dict.fromkeys(range(HOSTILE), swinging(*[(hz, 1, kind)] * 4))
    (notice,) = verdict(fits).notices
    assert (notice.frequency_hz, notice.confirmed_mhz) == (0.5, 80)


@pytest.mark.parametrize("kind", [OSCILLATING, POORLY_DAMPED, SUSTAINED])
@pytest.mark.parametrize("off_hz", [0.016, 0.028, 0.0305, 0.04])
def test_loud_copies_to_each_side_confirm_no_second_swing(kind, off_hz):
    own_hz = np.linspace(0.437, 0.439, 2 * HOSTILE + 1)
    fits = {50 + n: swinging((hz, 20 + n, SUSTAINED)) for n, hz in enumerate(own_hz)}
    fits[40] = swinging((0.438, 90, POORLY_DAMPED))
    copies = [(0.438 - off_hz, 500, kind), (0.438 + off_hz, 500, kind)]
    fits |= dict.fromkeys(range(HOSTILE), swinging(*copies))
    confirmed = [notice for notice in verdict(fits).notices if notice.confirmed]
    assert confirmed[0].kind == "sustained" and confirmed[0].confirmed_mhz >= 30
    assert all(0.437 <= notice.frequency_hz <= 0.439 for notice in confirmed)


def test_a_smaller_group_on_the_edge_of_a_large_swing_is_confirmed_at_its_own_size():
    fits = dict.fromkeys(range(40, 100), swinging((0.5, 5, SUSTAINED)))
    own_hz = np.linspace(0.525, 0.535, HOSTILE + 1)
    fits |= {n: swinging((hz, 80, SUSTAINED)) for n, hz in enumerate(own_hz)}
    assert sorted(notice.confirmed_mhz for notice in verdict(fits).notices) == [5, 80]


def test_each_area_keeps_its_own_figures_in_a_warning():
    fits = {0: swinging((3.01, 30, SUSTAINED)), 50: swinging((3.0, 1, SUSTAINED))}
    assert verdict(fits).notices[0].claims == [Claim(0, 3.01, 30, 120, 6), Claim(50, 3, 1, 4, 6)]
    fits |= dict.fromkeys(range(60, 80), swinging((3.0, 5, SUSTAINED)))
    (notice,) = verdict(fits).notices
    others = [Claim(area, 3, 5, 20, 6) for area in range(60, 80)]
    assert notice.confirmed_mhz == 5
    assert notice.claims == [Claim(0, 3.01, 30, 120, 6), *others, Claim(50, 3, 1, 4, 6)]
    assert notice.areas == [0, *range(60, 80), 50]


def test_liars_cannot_lower_a_confirmed_damping():
    honest, lie = swinging((0.5, 9, POORLY_DAMPED)), swinging((0.5, 9, POORLY_DAMPED))
    honest.swings["damping_pct"], lie.swings["damping_pct"] = 2.5, -50
    (notice,) = verdict(dict.fromkeys(range(HOSTILE), lie) | {50: honest}).notices
    assert (notice.confirmed, notice.reported_damping_pct) == (True, 2.5)


def test_uw8_liars_cannot_lift_the_least_damping():
    honest, lie = swinging((0.5, 9, POORLY_DAMPED)), swinging((0.5, 9, POORLY_DAMPED))
    honest.swings["damping_pct"], lie.swings["damping_pct"] = 1.5, 2.9
    (notice,) = verdict(dict.fromkeys(range(HOSTILE), lie) | {50: honest}).notices
    assert (notice.reported_damping_pct, notice.least_damping_pct) == (2.9, 1.5)


def test_liars_cannot_inflate_a_confirmed_split():
    fits = dict.fromkeys(range(HOSTILE), swinging((2.0, 900, GROWING), mean_hz=59.89))
    fits[50] = swinging((0.4, 3, OSCILLATING), mean_hz=59.9)
    (split,) = (n for n in verdict(fits).notices if n.kind == "split")
    assert (split.confirmed, split.frequency_hz, split.confirmed_mhz) == (True, 0.4, 3)
    assert split.offset_mhz == pytest.approx(-100, abs=0.1)


def test_the_record_counts_the_sensors_that_were_not_watched():
    fits = {3: replace(swinging(), unwatched=2), 8: replace(swinging(), unwatched=30)}
    record = verdict(fits).as_record(Window(0, 20))
    assert (record.reason, record.unwatched_sensors, record.unwatched_areas) == (
        "quiet",
        32,
        [3, 8],
    )


def test_a_liars_sharp_frequency_does_not_stand_for_many_areas_young_swing():
    young = swinging((0.75, 20, 0))
    young.swings["width_hz"] = 0.3
    fits = dict.fromkeys(range(HOSTILE), swinging(*[(0.61, 200, 0)] * 4))
    notices = verdict(fits | dict.fromkeys(range(50, 61), young)).notices
    assert [(n.frequency_hz, n.confirmed) for n in notices] == [(0.75, True), (0.61, False)]


def test_a_minority_is_heard_beside_the_published_figure():
    fits = honest_fits(AREAS)
    fits[7] = replace(fits[7], swings=swinging((0.48, 25, GROWING)).swings)
    result = verdict_of(fits, HOSTILE)
    assert len(result.modes) == 3
    assert [(n.kind, n.areas) for n in result.notices] == [("growing", [7])]


def test_a_mode_that_too_few_areas_see_gets_their_own_range():
    fits = {
        area: replace(fit_of([(0.22, pct, 1.0)]), swings=swinging((0.225, 6, 0)).swings)
        for area, pct in enumerate([7.0, 7.5, 11.0])
    }
    result = verdict(fits)
    assert result.modes == result.withheld == []
    assert [notice.damping_range_pct for notice in result.notices] == [(5.54, 11.0)]


def test_poor_damping_that_is_fitted_to_load_noise_is_not_told():
    fits = {area: fit_of([(0.2, -8 + area / 10, 4.0)]) for area in range(AREAS)}
    assert verdict(fits).withheld[0].may_be_poorly_damped
    assert verdict({a: replace(fit, stirred=False) for a, fit in fits.items()}).withheld == []


def test_quiet_needs_every_area_to_be():
    assert verdict({}).reason == "quiet"
    assert verdict({3: swinging((3.0, 2, 0))}).reason == "unmeasured_swing"


@pytest.mark.parametrize("island", [1, 8, 45])
def test_each_island_is_told_with_its_areas_and_its_swing(island):
    fits = {area: swinging((0.41, 20, GROWING), mean_hz=59.9) for area in range(island)}
    fits[99] = swinging(mean_hz=60.3)
    low, high = (n for n in verdict(fits).notices if n.kind == "split")
    assert (low.areas, low.frequency_hz) == (list(range(island)), 0.41)
    assert low.offset_mhz == pytest.approx(-100, abs=0.1)
    assert low.confirmed == (island > HOSTILE)
    assert (high.areas, high.frequency_hz) == ([99], 0)


@pytest.mark.parametrize("means_hz", [(60, 60.14), (59.86, 60), (59.9, 60.1)])
def test_a_shift_of_the_angles_is_no_split(means_hz):
    moved = replace(swinging(), means_hz=means_hz)
    assert verdict(dict.fromkeys(range(30), moved)).notices == []


@pytest.mark.parametrize(
    ("areas", "stray_hz", "is_split"), [(2, 0.0003, False), (2, 0.001, True), (11, 0, True)]
)
@pytest.mark.parametrize("change_hz", [0, 0.008])
def test_a_few_areas_that_follow_the_grid_at_an_offset_have_wrong_clocks(
    areas, stray_hz, is_split, change_hz
):
    later_hz = 60 + change_hz + np.random.default_rng(0).uniform(-0.0003, 0.0003, AREAS)
    fits = {area: replace(swinging(), means_hz=(60, hz)) for area, hz in enumerate(later_hz)}
    shifted = replace(swinging(), means_hz=(59.97, 59.97 + change_hz + stray_hz))
    fits |= dict.fromkeys(range(areas), shifted)
    assert [notice.kind for notice in verdict(fits).notices] == ["split"] * is_split


@pytest.mark.parametrize(
    ("areas", "change_hz", "is_split"), [(2, 0.0085, False), (2, 0.002, True), (11, 0.008, True)]
)
def test_so_do_those_that_follow_it_roughly_while_the_others_agree_exactly(
    areas, change_hz, is_split
):
    fits = dict.fromkeys(range(AREAS), replace(swinging(), means_hz=(60, 60.008)))
    fits |= dict.fromkeys(range(areas), replace(swinging(), means_hz=(59.97, 59.97 + change_hz)))
    assert [notice.kind for notice in verdict(fits).notices] == ["split"] * is_split


def test_liars_who_stray_with_one_honest_area_do_not_pass_an_island_off_as_wrong_clocks():
    later_hz = 60 + np.random.default_rng(0).uniform(-0.0003, 0.0003, AREAS)
    later_hz[:HOSTILE], later_hz[50] = 60.01, 60.005
    fits = {area: replace(swinging(), means_hz=(60, hz)) for area, hz in enumerate(later_hz)}
    fits |= dict.fromkeys((20, 21), replace(swinging(), means_hz=(59.9, 59.906)))
    assert [(n.kind, n.areas) for n in verdict(fits).notices] == [("split", [20, 21])]


def test_liars_cannot_bridge_an_island_to_the_grid():
    fits = {area: swinging(mean_hz=60 - 0.01 * area) for area in range(HOSTILE)}
    fits |= {area: swinging(mean_hz=59.9) for area in range(20, 25)}
    told = {a for n in verdict(fits).notices if n.kind == "split" for a in n.areas}
    assert told >= set(range(20, 25)) and not told & set(range(25, AREAS))


def test_a_swing_out_of_range_is_clipped_by_its_area_and_refused_from_a_liar():
    reports = {area: encode_report(swinging((0.5, 1e9, 0))) for area in range(3)}
    forged = np.frombuffer(reports[0][: REPORT.itemsize], REPORT).copy()
    forged["swings"]["mhz"] = np.nan
    reports[0] = forged.tobytes() + reports[0][REPORT.itemsize :]
    result = Solve("window", range(3), 0, reports).conclude()
    assert [exclusion.area for exclusion in result.excluded] == [0]
    assert [(n.amplitude_mhz, n.witnesses) for n in result.notices] == [(1e4, 2)]


def test_another_releases_report_makes_its_area_silent_and_no_liar():
    reports = {0: b"\x01" + bytes(241), 1: encode_report(swinging())}
    result = Solve("window", range(2), 0, reports).conclude()
    assert (result.silent, result.excluded) == ([0], [])


def test_a_slow_group_is_confirmed_wherever_other_swings_put_the_centres():
    """Two areas have 50 mHz, where one may lie. The others' swings are faint."""
    rng = np.random.default_rng(0)
    for _ in range(400):
        low_hz = rng.uniform(0.03, 0.14)
        high_hz = low_hz + 0.99 * min(0.015, low_hz / 4)
        others = [(hz, 1) for hz in rng.uniform(0.6 * low_hz, 1.5 * high_hz, rng.integers(1, 7))]
        reports = {
            area: encode_report(swinging((hz, mhz, rng.choice([SUSTAINED, GROWING]))))
            for area, (hz, mhz) in enumerate([(low_hz, 50), (high_hz, 50), *others])
        }
        notices = list_notices(LocalEstimates.read(list(reports), reports), list(reports), 1)
        assert any((each.confirmed_mhz or 0) >= 50 for each in notices), (low_hz, others)


@pytest.mark.parametrize("seed", range(20))
def test_claims_of_an_earlier_version_confirm_a_swing_without_their_reports(seed):
    rng = np.random.default_rng(seed)
    sizes = rng.uniform(1, 300, HOSTILE + 1)
    reports = {a: encode_report(swinging((1.13, mhz, GROWING))) for a, mhz in enumerate(sizes)}

    def listed(areas, told=()):
        return list_notices(LocalEstimates.read(areas, reports), areas, HOSTILE, told)

    (at_once,) = listed(list(reports))
    told = listed(list(range(HOSTILE)))
    (added,) = listed([HOSTILE], told)
    assert (added.confirmed, added.witnesses) == (True, HOSTILE + 1)
    assert added.confirmed_mhz == at_once.confirmed_mhz
    assert [claim.area for claim in added.claims] == [HOSTILE]
    assert listed([0], told) == []  # an area's claim and its report are one witness
    assert listed([HOSTILE], [*told, added]) == []
