"""The samples that have come since an area's last fit."""

import numpy as np
import pytest
from support import quiet_grid
from support.traces import TIMES_S, pair_with, sensors, swings

from bench.ambient.paced import link
from swingwatch.estimator import outlooks as told
from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.area.ambient.features import describe
from swingwatch.estimator.area.ambient.groups import groups
from swingwatch.estimator.area.ambient.history import History
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS, TICK_HZ, after_piece
from swingwatch.estimator.model import HZ
from swingwatch.nodes.area_ambient import AreaAmbient

FITTED = 60 * PIECE_TICKS


@pytest.fixture(scope="module")
def samples():
    return sensors(swings(np.random.default_rng(7), 30, 30 * 400).sum(0))[1]


def tails_s(samples, first_end, late_s=0.0):
    """For each record of three linked areas: its end, and how far the first's tails reached."""
    areas = {area: AreaAmbient(area, 1200, None, samples) for area in range(3)}
    link(areas, groups(areas))
    for end in range(100, 330, 2):
        for area in areas.values():
            area.tend(end + 0.3, settled_s=end + 0.2 - late_s)
        if end + 2 >= first_end and (end + 2 - first_end) % 8 == 0:
            for area in areas.values():
                area.fit(end + 2)
            (traces,) = areas[0].traces
            known_s = min(traces.sums[6::2]) / TICK_HZ
            yield end + 2, round((traces.newest + 1) * PIECE_S + known_s)


@pytest.mark.parametrize("first_end", [240, 242, 244, 246])
def test_a_vote_has_all_three_traces_up_to_8_seconds_before_its_record(samples, first_end):
    ages_s = [end - until_s for end, until_s in tails_s(samples, first_end)][1:]
    assert len(ages_s) >= 9 and min(ages_s) >= 5 and max(ages_s) <= 8


def test_a_tail_ends_before_the_frames_that_may_still_come(samples):
    ages_s = [end - until_s for end, until_s in tails_s(samples, 240, late_s=2)][1:]
    assert min(ages_s) >= 7 and max(ages_s) <= 10


def test_a_tail_is_neither_kept_nor_taken_for_a_piece():
    giver, reader, tail = History(600), History(600), np.arange(60.0)
    reader.take(giver.set_tail(1806, tail))
    assert giver.to_bytes() == reader.to_bytes() == History(600).to_bytes()
    until_s, given = reader.tail(99)
    assert after_piece(given, until_s, 99, 1812)[:21] == pytest.approx(
        [*tail[40:], np.nan], nan_ok=True
    )
    assert [reader.tail(piece)[0] for piece in (98, 100)] == [0, 0]


def odds_of_a_fall(votes):
    answers = told.decode_outlooks([votes.outlooks], len(votes.modes))[0]["answers"]
    return answers[abs(votes.modes[:, HZ] - 0.5).argmin(), told.UNDER_3_ODDS]


def test_a_fall_shows_in_a_tail_before_the_next_fit():
    gains, pct = [], np.where(TIMES_S < FITTED / TICK_HZ - 5, 12, 1)
    for seed in range(8):
        traces = quiet_grid.traces(seed, pct)[[0, 4, 7]]
        fit = fit_traces(*traces[:, :FITTED])
        later = fit.votes(*traces[:, FITTED:][:, :PIECE_TICKS])
        gains.append(odds_of_a_fall(later) - odds_of_a_fall(fit.local))
    assert np.median(gains) > 1


@pytest.mark.parametrize("value", [np.nan, np.inf, 0.0, 7.0])
def test_a_partners_tail_that_is_missing_or_frozen_costs_only_the_tail(value):
    rng = np.random.default_rng(0)
    traces = np.array(pair_with(rng, swings(rng)[1]))
    fit = fit_traces(*traces[:, :FITTED])
    votes = fit.votes(traces[0, FITTED:][:PIECE_TICKS], np.full(PIECE_TICKS, value))
    assert len(votes.modes) == 3 and np.array_equal(votes.modes, fit.local.modes)


def test_the_rows_that_training_chooses_have_the_inputs_that_a_vote_gives_them():
    traces = quiet_grid.traces(0, 8)[[0, 4, 7]]
    fitted, tails = traces[:, :FITTED], traces[:, FITTED:][:, :30]
    every, some = describe(fitted), describe(fitted, lambda centres_hz, _: centres_hz > 0.45)
    assert 0 < len(some.centres_hz) < len(every.centres_hz)
    wanted = every.inputs(tails)[every.centres_hz > 0.45]
    np.testing.assert_allclose(some.inputs(tails), wanted, atol=0.01)
