"""A warning alarms in one window if more than f areas are sure of it."""

import numpy as np
import pytest
from support.alarms import Shift
from support.records import record

from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.model import SUSTAINED, SWING, LocalFit
from swingwatch.estimator.report import HAS_ODDS, LocalEstimates, encode_report

ROSTER, HOSTILE = list(range(10)), 1


def report(log_odds, mhz=8):
    swings = np.array(
        [(0.6, 0.05, mhz, *[np.nan] * 2, 20, log_odds, 0, SUSTAINED, *[np.nan] * 2)], SWING
    )
    return encode_report(LocalFit("quiet", swings=swings))


def windows_to_alarm(reports):
    estimates = LocalEstimates.read(ROSTER, dict(enumerate(reports)))
    notices, shift = list_notices(estimates, ROSTER, HOSTILE), Shift()
    said = (shift.see(record(2 * at, *notices, hostile_budget=HOSTILE)) for at in range(1, 20))
    return next(at for at, own in enumerate(said, 1) if any("sustained" in each for each in own))


@pytest.mark.parametrize(
    ("odds", "windows"), [((5, 5), 1), ((10, 3, 3), 5), ((5, 5, -10), 1), ((np.nan, np.nan), 5)]
)
def test_one_area_can_neither_hurry_nor_delay_an_alarm_by_its_odds(odds, windows):
    assert windows_to_alarm([report(each) for each in odds]) == windows


def test_a_small_swing_waits_for_its_windows_however_sure_it_is():
    assert windows_to_alarm([report(9, mhz=2)] * 3) == 5


def test_the_growth_that_release_080_sends_is_not_taken_for_odds():
    old = bytearray(report(5))
    old[2] &= ~HAS_ODDS
    assert windows_to_alarm([bytes(old)] * 3) == 5
