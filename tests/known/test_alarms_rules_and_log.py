"""Each swing should have one alarm, and the log should give each change as it was made."""

import pytest
from support.alarms import Shift
from support.estimates import swinging
from support.known import xfail_always
from support.records import notice
from support.scenes import alarms_of, records_of
from support.tracks import AREAS, FAULT, HOSTILE, QUIET, STANDING, swing

from tests.gateway.test_alarm_restarts import receiver  # noqa: F401


def rises(said):
    return [each for each in said if each.startswith("raised") and "blind" not in each]


@xfail_always(reason="JE8: liars can hide an alarm that rests on a damping that few areas measure")
def test_je8_forged_votes_do_not_lower_the_alarm_of_a_regional_mode():
    def gravest(liars):
        honest = range(HOSTILE, 2 * HOSTILE + 1)
        true, forged = (swing(pct, lag_rad=STANDING) for pct in (3.5, 8.0))
        fits = {area: true[area] for area in honest} | {area: forged[area] for area in liars}
        records = records_of([QUIET, *FAULT, *[swinging(fits)] * 8], AREAS)
        return max((each.alarm.rank for each in alarms_of(records)), default=0)

    if not (owed := gravest([])):
        pytest.fail("the honest areas raise no alarm")
    assert gravest(range(HOSTILE)) >= owed


@xfail_always(reason="UW20: the harmonics of a square wave get alarms of their own")
def test_uw20_a_square_wave_has_one_alarm():
    tones = [notice("sustained", 0.4 * order, 60 / order) for order in (1, 3, 5)]
    assert len(rises(Shift().windows(20, *tones))) == 1


@xfail_always(reason="JE21: a swing whose frequency steps gets a second alarm")
def test_je21_a_swing_whose_frequency_steps_keeps_one_alarm():
    shift = Shift()
    said = shift.windows(10, notice("sustained", 1.0, 30))
    assert len(rises(said + shift.windows(10, notice("sustained", 1.07, 30)))) == 1
