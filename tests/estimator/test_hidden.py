"""What a ringdown hides: later steps of power, further faults, and the tones beneath it."""

from functools import cache

import numpy as np
import pytest
from support.swings import TIMES_S, assert_finds, estimate_near, swings, tone

from bench.learn.ringdowns import machines
from swingwatch.arrays import LEAD_S, RATE_HZ, WINDOW_S
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.model import AMPLITUDE_MHZ, DAMPING_PCT, HZ
from swingwatch.estimator.report import LocalEstimates, encode_report


@cache
def fits_on_machines(seed, end_s):
    _, rows, truths = machines.play(seed)
    window = slice((end_s - WINDOW_S - LEAD_S) * RATE_HZ, end_s * RATE_HZ)
    return [fit_window(own[:, window]) for own in rows], truths[end_s]


@pytest.mark.parametrize(
    ("seed", "end_s"), [(569, 46), (629, 42), (525, 44)], ids=["shedding", "steps", "faults"]
)
def test_co14_hidden_disturbances_do_not_bend_the_areas_median(seed, end_s):
    fits, truth = fits_on_machines(seed, end_s)
    answerable = [mode for mode in truth.modes if mode.is_answerable]
    assert answerable
    votes = np.vstack([fit.modes for fit in fits])
    for mode in answerable:
        own = votes[abs(votes[:, HZ] - mode.hz) < 0.03]
        assert len(own) > len(fits) / 4  # a quorum
        assert np.median(own[:, DAMPING_PCT]) == pytest.approx(mode.pct, abs=0.6)


def test_a_plain_ringdown_seldom_loses_its_first_seconds():
    fits = (fit_window(swings({2: 60}, seed=seed)) for seed in range(30))
    assert sum(fit.problem.ringdown.spectrum.span_s < 17 for fit in fits) <= 2


def test_the_coordinator_hears_which_areas_found_a_hidden_disturbance():
    fits = [fit_window(swings({1: 60})), *fits_on_machines(569, 46)[0]]
    reports = dict(enumerate(map(encode_report, fits)))
    plain, *shed = LocalEstimates.read(list(reports), reports).struck_again
    assert not plain
    assert np.mean(shed) > 0.5


def test_modes_are_read_between_a_tone_and_its_harmonics():
    samples = swings({6: 60}, ambient_mhz=0.1) + tone(0.35, 12) + tone(0.7, 4) + tone(1.05, 2)
    fit = fit_window(samples)
    assert_finds(fit, within_pct=0.3)
    assert estimate_near(fit.modes, 0.35)[AMPLITUDE_MHZ] == pytest.approx(12, rel=0.1)


def test_a_tone_that_stopped_with_the_fault_gets_no_vote():
    fit = fit_window(swings({6: 60}, ambient_mhz=0.1) + tone(0.4, 12) * (TIMES_S < 6))
    assert_finds(fit, within_pct=0.3)
    assert abs(fit.modes[:, HZ] - 0.4).min() > 0.05
