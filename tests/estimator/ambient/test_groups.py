from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from support.known import xfail_always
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

from bench.days.score import entries
from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.area.ambient.groups import VOTES_A_LIAR, groups
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    LocalFit,
)
from swingwatch.estimator.outlooks import ANSWERS, MARK
from swingwatch.simulator.liars import ATTACKS, make_liar

AREAS, LIARS = 30, (0, 1, 2)
READ = groups(range(AREAS))


@pytest.mark.parametrize("count", [1, 2, 3, 4, 10, 401])
def test_an_areas_trace_is_in_no_more_votes_than_the_proof_allows_for(count):
    read = groups(range(7, 7 + 3 * count, 3))
    votes = Counter(area for group in read.values() for area in group)
    assert set(votes.values()) == {min(count, VOTES_A_LIAR)}
    assert all(group[0] == area and len(set(group)) == len(group) for area, group in read.items())


def test_a_pair_parts_two_modes_that_one_area_blurs():
    true_hz, errors = np.array([0.5, 0.58]), []
    for rng in map(np.random.default_rng, range(8)):
        modal = swings(rng, hz=np.r_[true_hz, 1], pct=np.full(3, 14))[:2]
        own, partner = (trace_of(modal.T @ shape, rng) for shape in ([1, 1], [1, -1]))
        for votes in (fit_trace(own).modes, fit_trace(own, partner).modes):
            nearest = votes[abs(votes[:, HZ] - true_hz[:, None]).argmin(1)]
            errors.append(nearest[:, [HZ, DAMPING_PCT]] - np.c_[true_hz, (14, 14)])
    alone, paired = np.sqrt((np.reshape(errors, (8, 2, 2, 2)) ** 2).mean((0, 2)))
    assert (paired < (0.015, 3)).all()
    assert paired[0] < alone[0] / 1.5


READS_LOW = xfail_always(reason="JE5: votes read low where one load drives all modes")


@pytest.mark.parametrize("shared", [0, 0.5, pytest.param(0.9, marks=READS_LOW)])
def test_errors_match_the_scatter_however_the_drives_are_correlated(shared):
    scores, votes = [], 0
    for rng in map(np.random.default_rng, range(20)):
        modal = swings(rng, shared=shared)
        fit = fit_trace(*(trace_of(modal.T @ shape, rng) for shape in ([1, 1, 1], [-1, 0.6, 0.3])))
        found = np.array([vote_near(fit, hz) for hz in MODES_HZ])
        scores.append((found[:, DAMPING_PCT] - MODES_PCT) / found[:, ERROR_PCT])
        votes += len(fit.modes)
    assert abs(np.mean(scores)) < 0.6
    assert 0.6 < np.std(scores) < 1.4
    assert votes <= (80 if shared < 0.9 else 120)  # of which 60 are true


def test_a_partners_clock_may_be_a_sample_or_two_off():
    delay, readings = np.exp(-2j * np.pi * np.fft.rfftfreq(TICKS, TIMES_S[1]) * 0.06), []
    for rng in map(np.random.default_rng, range(8)):
        own, partner = pair_with(rng, swings(rng)[1])
        fits = fit_trace(own, partner), fit_trace(own, np.fft.irfft(np.fft.rfft(partner) * delay))
        readings.append([[vote_near(fit, hz)[DAMPING_PCT] for hz in MODES_HZ] for fit in fits])
    on_time, late = np.mean(readings, axis=0)
    assert late == pytest.approx(on_time, rel=0.05)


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
    read = READ.values()
    return [fit_traces(*(traces[area] for area in group), newest=65).local for group in read]


@pytest.mark.parametrize("attack", ATTACKS)
def test_liars_cannot_move_or_hide_a_clear_mode_or_get_their_readers_blamed(traces, fits, attack):
    honest = {a: Participant(fits[a]) for a in range(AREAS) if a not in LIARS}
    readers = [area for area in honest if {*READ[area]} & {*LIARS}]
    abstaining = {area: Participant(LocalFit("too_uncertain")) for area in readers}
    expected = solve_in_process("ambient", list(honest), 3, honest | abstaining).modes
    rng = np.random.default_rng(0)
    forged = trace_of(changing_swing(rng, 0.56, 1.0) + changing_swing(rng, 0.3, 25.0), rng)
    given = [forged if area in LIARS else trace for area, trace in enumerate(traces)]
    deceived = {a: Participant(fit_trace(*(given[each] for each in READ[a]))) for a in readers}
    liars = {area: make_liar(attack, None, area, LIARS, 0)(fits[area]) for area in LIARS}
    verdict = solve_in_process("ambient", range(AREAS), 3, honest | deceived | liars)
    for mode, reference, true_pct in zip(verdict.modes, expected, MODES_PCT, strict=True):
        assert abs(mode.damping_pct - reference.damping_pct) <= 1
        assert mode.damping_interval_pct[0] < true_pct < mode.damping_interval_pct[1]
        assert (mode.kind, mode.span_s) == ("natural", 1183)
    assert {exclusion.area for exclusion in verdict.excluded} <= set(LIARS)
    assert not any(held.may_be_poorly_damped for held in verdict.withheld)
    assert not any(n.confirmed and abs(n.frequency_hz - 0.8) > 0.02 for n in verdict.notices)


@pytest.mark.parametrize(
    "tail",
    [
        mark + rest
        for mark in (b"\xc0", MARK)
        for rest in (b"", b"\xff" * 700, b"\x7c\x00\x7d" * 200)
    ],
    ids=range(6),
)
def test_outlooks_that_make_no_sense_cost_only_their_own_areas_places_in_a_shape(fits, tail):
    honest = solve_in_process("ambient", range(AREAS), 3, dict(enumerate(map(Participant, fits))))
    told = [replace(fit, outlooks=tail) if area in LIARS else fit for area, fit in enumerate(fits)]
    verdict = solve_in_process("ambient", range(AREAS), 3, dict(enumerate(map(Participant, told))))
    for mode, reference in zip(verdict.modes, honest.modes, strict=True):
        assert mode.damping_interval_pct == pytest.approx(reference.damping_interval_pct, abs=0.5)
        assert mode.describes_until == reference.describes_until
        assert min(mode.side_confidence[len(LIARS) :]) >= 95


def as_of_release_0_8_0(fit, margin):
    """Its outlooks began with four numbers of their own, of which the third calls for a warning."""
    rows = np.frombuffer(fit.outlooks, np.uint8, offset=1).reshape(len(fit.modes), -1)
    first = np.array([4, 10, margin, 9], "<f2").tobytes()
    old = b"".join(first + row[2 * ANSWERS :].tobytes() for row in rows)
    return replace(fit, outlooks=b"\xc0" + old + bytes(6 * len(rows)))


@pytest.mark.parametrize(("old", "has_figures"), [(10, True), (20, False), (AREAS, False)])
def test_a_half_upgraded_fleet_keeps_its_modes_with_their_dates_and_sides(fits, old, has_figures):
    def verdict(told):
        return solve_in_process("ambient", range(AREAS), 3, dict(enumerate(map(Participant, told))))

    new = verdict(fits)
    mixed = verdict([as_of_release_0_8_0(fit, -5) for fit in fits[:old]] + fits[old:])
    assert bool(mixed.modes) == has_figures
    listed = sorted(entries(mixed), key=lambda entry: entry.hz)
    for entry, true_pct in zip(listed, MODES_PCT, strict=True):
        assert 0 < entry.low < true_pct < entry.high < 3 * true_pct
        assert entry.listed.describes_until in {mode.describes_until for mode in new.modes}
        assert min(entry.listed.side_confidence) >= 95


def test_areas_of_release_0_8_0_still_warn_of_a_fall(fits):
    told = {area: Participant(as_of_release_0_8_0(fit, 1)) for area, fit in enumerate(fits)}
    withheld = solve_in_process("ambient", range(AREAS), 3, told).withheld
    assert [(held.may_be_poorly_damped, held.fell_from_pct) for held in withheld] == [(True, 9)] * 3
