from dataclasses import replace

import numpy as np
import pytest
from support.traces import (
    MODES_HZ,
    MODES_PCT,
    TICKS,
    TIMES_S,
    changing_swing,
    fit_trace,
    pair_with,
    swings,
    trace_of,
    vote_near,
)

from swingwatch.drill.liars import ATTACKS, make_liar
from swingwatch.estimator.area.ambient.calm import find_calm
from swingwatch.estimator.area.ambient.pairs import partners
from swingwatch.estimator.area.ambient.search import find_resonances
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.votes import MeasuredPoles
from swingwatch.estimator.area.ambient.whittle import Model
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import (
    COLUMNS,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    SPAN_H,
    LocalFit,
)
from swingwatch.estimator.outlooks import OUTLOOK, encode_outlooks

AREAS, LIARS = 30, (0, 1, 2)
PAIRS = partners(range(AREAS))


@pytest.mark.parametrize("count", [2, 3, 10, 401])
def test_every_area_is_read_by_exactly_one_other(count):
    pairs = partners(range(7, 7 + 3 * count, 3))
    assert sorted(pairs.values()) == sorted(pairs)
    assert all(reader != giver for reader, giver in pairs.items())
    assert partners([5]) == {}


def test_a_pair_parts_two_modes_that_one_area_blurs():
    true_hz, errors = np.array([0.5, 0.58]), []
    for rng in map(np.random.default_rng, range(8)):
        modal = swings(rng, hz=np.r_[true_hz, 1], pct=np.full(3, 14))[:2]
        own, partner = (trace_of(modal.T @ shape, rng) for shape in ([1, 1], [1, -1]))
        for votes in (fit_trace(own).modes, fit_trace(own, partner).modes):
            nearest = votes[abs(votes[:, HZ] - true_hz[:, None]).argmin(1)]
            errors.append(nearest[:, [HZ, DAMPING_PCT]] - np.c_[true_hz, (14, 14)])
    alone, paired = np.sqrt((np.reshape(errors, (8, 2, 2, 2)) ** 2).mean((0, 2)))
    assert (paired < (0.015, 2.5)).all()
    assert (paired < alone / 1.5).all()


@pytest.mark.parametrize("shared", [0, 0.5, 0.9])
def test_errors_match_the_scatter_however_the_drives_are_correlated(shared):
    scores, votes = [], 0
    for rng in map(np.random.default_rng, range(20)):
        modal = swings(rng, shared=shared)
        fit = fit_trace(*(trace_of(modal.T @ shape, rng) for shape in ([1, 1, 1], [-1, 0.6, 0.3])))
        found = np.array([vote_near(fit, hz) for hz in MODES_HZ])
        scores.append((found[:, DAMPING_PCT] - MODES_PCT) / found[:, ERROR_PCT])
        votes += len(fit.modes)
    assert abs(np.mean(scores)) < 0.5
    assert 0.7 < np.std(scores) < 1.4
    assert votes < 70


def test_the_models_slopes_are_those_of_its_misfit():
    rng = np.random.default_rng(0)
    stretch = Stretch.of([find_calm(trace) for trace in pair_with(rng, swings(rng)[1])])
    fitted = find_resonances(stretch.spectrum(), stretch.blur_per_s)
    flat = fitted.values.flat() + 0.003 * rng.standard_normal(len(fitted.values.flat()))

    def at(flat):
        return Model(fitted.spectrum, fitted.values.shaped(flat), fitted.means, fitted.spreads)

    steps = 1e-6 * np.eye(len(flat))
    measured = [(at(flat - step).misfit - at(flat + step).misfit) / 2e-6 for step in steps]
    assert at(flat).slopes() @ at(flat).residuals.ravel() == pytest.approx(measured, abs=1e-3)


def test_a_partners_clock_may_be_a_sample_or_two_off():
    delay, readings = np.exp(-2j * np.pi * np.fft.rfftfreq(TICKS, TIMES_S[1]) * 0.06), []
    for rng in map(np.random.default_rng, range(8)):
        own, partner = pair_with(rng, swings(rng)[1])
        fit = fit_trace(own, np.fft.irfft(np.fft.rfft(partner) * delay))
        readings.append([vote_near(fit, hz)[DAMPING_PCT] for hz in MODES_HZ])
    assert np.mean(readings, axis=0) == pytest.approx(MODES_PCT, rel=0.1)


@pytest.mark.parametrize("lost", [slice(None), slice(3500, None), slice(2000)])
@pytest.mark.parametrize("value", [np.nan, np.inf, 0.0, 3e38])
def test_an_area_fits_alone_while_its_partner_is_of_no_use(lost, value):
    rng = np.random.default_rng(0)
    own, partner = pair_with(rng, swings(rng)[1])
    partner[lost] = value
    assert np.array_equal(fit_trace(own, partner).modes, fit_trace(own).modes)


@pytest.fixture(scope="module")
def traces():
    rng = np.random.default_rng(6)
    modal = swings(rng)
    return [
        trace_of(modal.T @ (rng.uniform(0.6, 1.4, 3) * rng.choice([-1, 1], 3)), rng)
        for _ in range(AREAS)
    ]


@pytest.fixture(scope="module")
def fits(traces):
    return [fit_trace(traces[area], traces[PAIRS[area]]) for area in range(AREAS)]


@pytest.mark.parametrize("attack", ATTACKS)
def test_liars_cannot_move_or_hide_a_clear_mode_or_get_their_readers_blamed(traces, fits, attack):
    honest = {a: Participant(fits[a]) for a in range(AREAS) if a not in LIARS}
    readers = [area for area in honest if PAIRS[area] in LIARS]
    abstaining = {area: Participant(LocalFit("too_uncertain")) for area in readers}
    expected = solve_in_process("ambient", list(honest), 3, honest | abstaining).modes
    rng = np.random.default_rng(0)
    forged = trace_of(changing_swing(rng, 0.56, 1.0) + changing_swing(rng, 0.3, 25.0), rng)
    deceived = {area: Participant(fit_trace(traces[area], forged)) for area in readers}
    liars = {area: make_liar(attack, None, area, LIARS, 0)(fits[area]) for area in LIARS}
    verdict = solve_in_process("ambient", range(AREAS), 3, honest | deceived | liars)
    for mode, reference, true_pct in zip(verdict.modes, expected, MODES_PCT, strict=True):
        assert abs(mode.damping_pct - reference.damping_pct) <= 1
        assert mode.damping_interval_pct[0] < true_pct < mode.damping_interval_pct[1]
        assert (mode.kind, mode.span_s) == ("natural", 1188)
    assert {exclusion.area for exclusion in verdict.excluded} <= set(LIARS)
    assert not any(held.may_be_poorly_damped for held in verdict.withheld)
    assert not any(n.confirmed and abs(n.frequency_hz - 0.8) > 0.02 for n in verdict.notices)


def solved(votes, hostile=4, absent=()):
    """Each area's damping, error and span at 0.5 Hz, or None. All see a steady mode at 0.8 Hz."""
    areas = {}
    for area, vote in enumerate(votes):
        rows = [(0.8, 9, 1, 1200)] if vote is None else [(0.5, *vote), (0.8, 9, 1, 1200)]
        modes = np.zeros((len(rows), COLUMNS))
        modes[:, [HZ, DAMPING_PCT, ERROR_PCT, SPAN_H]] = np.divide(rows, (1, 1, 1, 3600))
        outlooks = np.zeros(len(rows), OUTLOOK)
        outlooks["fall_margin"] = (5 - modes[:, DAMPING_PCT]) / modes[:, ERROR_PCT] - 3
        outlooks["was_pct"] = 9 * (modes[:, SPAN_H] < 0.2)
        fit = LocalFit(
            "too_uncertain", modes, MeasuredPoles(modes), outlooks=encode_outlooks(outlooks)
        )
        if area not in absent:
            areas[area] = Participant(fit)
    return solve_in_process("ambient", list(areas), hostile, areas)


@pytest.mark.slow
def test_p4_holds_when_liars_choose_their_readers_votes_too():
    """They push from the votes that would have pulled the other way."""
    published = 0
    for rng in map(np.random.default_rng, range(60)):
        pct = np.sort(12 + rng.uniform(0.5, 4) * rng.standard_normal(40)).clip(5)
        votes = [(each, 2, 1200) for each in pct]
        attacked = solved([(25, 2, 1200)] * 4 + [(pct[30], 2, 1200)] * 4 + votes[8:])
        honest = solved([None] * 8 + votes[8:], absent=range(4))
        flipped = solved([(pct[20] - 1.4, 2, 1200)] * 8 + votes[8:])
        for mode in (m for v in (attacked, flipped) for m in v.modes if m.frequency_hz < 0.6):
            published += 1
            assert abs(mode.damping_pct - honest.own_estimates[0].damping_pct) <= 0.9
    assert published > 40


def test_the_votes_that_liars_can_spoil_make_no_mode_and_no_warning():
    verdict = solved([(1, 0.1, 100)] * 8 + [None] * 32)
    assert ([round(mode.frequency_hz, 2) for mode in verdict.modes], verdict.withheld) == (
        [0.8],
        [],
    )
    verdict = solved([(1, 0.1, 100)] * 8 + [(9, 1, 1200)] * 32)
    assert [round(mode.damping_pct) for mode in verdict.modes] == [9, 9]


def test_a_fall_that_a_third_have_noticed_is_a_warning_and_not_a_safe_figure():
    verdict = solved([(2, 0.7, 110)] * 13 + [(9, 1, 1200)] * 27)
    (held,) = verdict.withheld
    assert (held.reason, held.may_be_poorly_damped, held.fell_from_pct) == ("changing", True, 9)
    assert held.damping_range_pct[0] < 2 < 9 < held.damping_range_pct[1]
    assert [round(mode.frequency_hz, 2) for mode in verdict.modes] == [0.8]


def test_a_healthy_modes_chance_swell_is_withheld_without_a_warning():
    (held,) = solved([(3.3, 1, 180)] * 24 + [(6.5, 0.6, 1200)] * 16).withheld
    assert (held.reason, held.may_be_poorly_damped) == ("changing", False)


def test_a_rough_reading_is_no_warning_for_being_low():
    (held,) = solved([(3, 1.5, 1200)] * 40).withheld
    assert (held.reason, held.may_be_poorly_damped) == ("too_uncertain", False)


@pytest.mark.parametrize(
    "tail", [b"\xc0", b"\xc0" + b"\xff" * 700, b"\xc0" + b"\x7c\x00\x7d" * 200]
)
def test_outlooks_that_make_no_sense_cost_only_their_own_areas_places_in_a_shape(fits, tail):
    honest = solve_in_process("ambient", range(AREAS), 3, dict(enumerate(map(Participant, fits))))
    told = [replace(fit, outlooks=tail) if area in LIARS else fit for area, fit in enumerate(fits)]
    verdict = solve_in_process("ambient", range(AREAS), 3, dict(enumerate(map(Participant, told))))
    for mode, reference in zip(verdict.modes, honest.modes, strict=True):
        assert mode.damping_interval_pct == pytest.approx(reference.damping_interval_pct, abs=0.2)
        assert mode.describes_until == reference.describes_until
        assert min(mode.side_confidence[len(LIARS) :]) >= 95
