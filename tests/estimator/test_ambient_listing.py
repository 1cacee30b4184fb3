"""Peaks that are no modes: tones that only some pairs recognise, and stray votes."""

from dataclasses import replace

import numpy as np
import pytest
from support.traces import TIMES_S, changing_swing, fit_trace, swings, trace_of

from swingwatch.estimator.area.ambient.calm import Tone
from swingwatch.estimator.area.ambient.pairs import partners
from swingwatch.estimator.area.ambient.readings import Reading
from swingwatch.estimator.area.ambient.trace import TICK_HZ
from swingwatch.estimator.area.ambient.votes import MeasuredPoles, as_swings, as_votes
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.outlooks import OUTLOOK, encode_outlooks

AREAS, HOSTILE = 40, 4


def area(*modes, suspects_hz=()):
    """Each mode is its frequency, damping and error. All areas see one at 0.8 Hz too."""
    votes = as_votes([Reading(*mode, 1, 0, 1200) for mode in (*modes, (0.8, 9, 1))])
    tones = as_swings([], [Tone(hz, 1, 3.0) for hz in suspects_hz])
    return LocalFit("too_uncertain", votes, MeasuredPoles(votes), tones)


def solved(fits, hostile=HOSTILE, areas=AREAS):
    fits = fits + [area()] * (areas - len(fits))
    return solve_in_process(
        "ambient", range(areas), hostile, dict(enumerate(map(Participant, fits)))
    )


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
    fits = [fit_trace(traces[own], traces[other]) for own, other in partners(range(10)).items()]
    verdict = solved(fits, hostile=1, areas=10)
    assert all(mode.damping_pct > 4 for mode in verdict.modes if mode.frequency_hz < 0.7)
    # The mode at 7% may be in doubt after ten minutes, but never because of the tone.
    doubted = [w for w in verdict.withheld if w.reason == "changing" and not w.may_be_poorly_damped]
    slowest_hz = min(each.frequency_hz for each in [*verdict.modes, *doubted])
    assert slowest_hz == pytest.approx(0.3, abs=0.015)


def test_pairs_that_suspect_a_tone_withhold_a_sharp_mode_and_keep_its_warning():
    sharp = (0.5, 2, 0.3)
    verdict = solved([area(suspects_hz=[0.49])] * 11 + [area(sharp)] * 29)
    (entry,) = verdict.withheld
    assert (entry.reason, entry.may_be_poorly_damped) == ("forced_or_undamped", True)
    assert entry.damping_range_pct[0] <= 0 < 2 < entry.damping_range_pct[1]
    assert (frequencies(verdict.modes), verdict.notices) == ([0.8], [])


@pytest.mark.parametrize(
    ("doubters", "tone_hz", "pct"), [(2 * HOSTILE + 2, 0.5, 2), (AREAS, 0.45, 2), (AREAS, 0.5, 9)]
)
def test_no_mode_is_lost_to_liars_suspicions_or_a_tone_that_it_cannot_be(doubters, tone_hz, pct):
    mode = (0.5, pct, pct / 8)
    fits = [area(mode, suspects_hz=[tone_hz] * (place < doubters)) for place in range(AREAS)]
    assert frequencies(solved(fits).modes) == [0.5, 0.8]


@pytest.mark.parametrize(("strays", "listed"), [(2, []), (3, [0.5])])
def test_liars_and_a_few_stray_votes_list_no_mode(strays, listed):
    verdict = solved([area((0.5, 12, 2))] * (2 * HOSTILE + strays))
    assert frequencies(verdict.withheld) == listed
    assert frequencies(verdict.own_estimates) == [0.5, 0.8]  # which P4 compares with


def test_votes_that_blur_two_modes_list_no_third_between_them():
    parted = [area((0.47, 12, 1), (0.55, 12, 1))] * 24
    blurred = [area((hz, 20, 3)) for hz in np.linspace(0.5, 0.52, 16)]
    verdict = solved(parted + blurred)
    assert frequencies(verdict.own_estimates) == [0.47, 0.51, 0.55, 0.8]
    assert sorted(frequencies([*verdict.modes, *verdict.withheld])) == [0.47, 0.55, 0.8]


@pytest.mark.parametrize(
    ("pct", "error_pct", "listed"), [(20, 9, []), (20, 3, [0.11]), (3, 2, [0.11])]
)
def test_a_few_rough_votes_list_a_mode_only_if_it_reads_low(pct, error_pct, listed):
    assert frequencies(solved([area((0.11, pct, error_pct))] * 14).withheld) == listed


def test_a_few_rough_votes_list_a_mode_that_is_too_fast_to_be_the_grids_common_motion():
    assert frequencies(solved([area((0.6, 20, 9))] * 14).withheld) == [0.6]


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
    fits = [fit_trace(traces[own], traces[other]) for own, other in partners(range(10)).items()]
    published_hz = [mode.frequency_hz for mode in solved(fits, hostile=1, areas=10).modes]
    assert published_hz == pytest.approx([0.42, 0.82], abs=0.03)


def test_a_mode_whose_frequency_is_unsure_gets_only_a_range():
    verdict = solved([area((0.3, 12, 2.5), (1.0, 12, 2.5))] * AREAS)
    assert frequencies(verdict.modes) == [0.3, 0.8]
    assert [(held.frequency_hz, held.reason) for held in verdict.withheld] == [(1, "too_uncertain")]


def test_ly7_liars_cannot_date_a_mode_that_few_areas_see():
    def dated(piece):
        outlooks = np.zeros(2, OUTLOOK)
        outlooks["piece"] = piece
        return replace(area((0.5, 9, 1)), outlooks=encode_outlooks(outlooks))

    (held,) = solved([dated(2**32 - 1)] * HOSTILE + [dated(99)] * 8).withheld
    assert held.describes_until == 1782
