"""A mode that is withheld as its damping falls alarms no later than its figure would have."""

import pytest
from support.estimates import FALLING, swinging
from support.scenes import alarms_of, records_of
from support.tracks import AREAS, FAULT, HOSTILE, HZ, QUIET, STANDING, rung, swing

from swingwatch.estimator.model import MODEL_HOLDS


def ringing(pct, mhz, error, mark=None, marking=AREAS, left_mhz=0, seeing=AREAS):
    """The first `seeing` areas report that the swing still has `left_mhz`."""
    windows = [rung(pct, mhz, error) for _ in range(8)]
    for fits in windows if left_mhz else ():
        fits |= swinging({area: fits[area] for area in range(seeing)})
        for area in range(seeing):
            fits[area].swings["mhz"] = left_mhz
    for fits in windows if mark else ():
        for area in range(marking):
            modes = fits[area].modes
            modes[modes[:, 0] == HZ, MODEL_HOLDS] = mark
    return records_of([QUIET, *FAULT, *windows], AREAS)


def levels(records):
    return [(each.at, each.alarm.level) for each in alarms_of(records) if each.event != "updated"]


@pytest.mark.parametrize(
    ("pct", "mhz", "error", "level"),
    [(4.6, 30, 0.3, "alert"), (4.0, 10, 0.1, "alert"), (2.0, 10, 0.1, "emergency")],
    ids=["large, with a range beyond 5%", "after three windows", "an emergency that is not large"],
)
def test_a_fall_neither_delays_nor_lowers_an_alarm(pct, mhz, error, level):
    steady, falling = ringing(pct, mhz, error), ringing(pct, mhz, error, FALLING)
    assert not any(abs(m.frequency_hz - HZ) < 0.02 for each in falling for m in each.modes)
    assert levels(steady)[-1][1] == level
    assert levels(falling) == levels(steady)


def test_a_fall_that_only_liars_claim_raises_no_alarm():
    assert levels(ringing(5.2, 30, 0.1, FALLING, marking=HOSTILE, left_mhz=30)) == []


@pytest.mark.parametrize(
    ("left_mhz", "seeing"),
    [(0, AREAS), (3, AREAS), (30, HOSTILE)],
    ids=["it has gone", "it is faint by now", "only liars still see it"],
)
def test_va2_a_claimed_fall_of_a_swing_that_has_died_away_raises_no_alarm(left_mhz, seeing):
    records = ringing(5.2, 30, 0.1, FALLING, left_mhz=left_mhz, seeing=seeing)
    assert [mode.reason for mode in records[-1].withheld] == ["model_fails"]
    assert levels(records) == []


@pytest.mark.parametrize(("mhz", "alerts"), [(30, 1), (3, 0)])
def test_je3_a_fall_that_honest_areas_see_is_an_alert_before_it_is_measured(mhz, alerts):
    records = ringing(5.2, mhz, 0.1, FALLING, left_mhz=mhz)
    ends = [r.window.end for r in records if [m.reason for m in r.withheld] == ["model_fails"]]
    assert levels(records) == [(ends[3], "alert")] * alerts


@pytest.mark.parametrize(
    ("error", "marking"),
    [(4, range(AREAS)), (0.1, range(2 * HOSTILE))],
    ids=["too imprecise as well", "too few witnesses"],
)
def test_only_a_figure_that_would_be_certified_counts(error, marking):
    everyone = [swing(4.0, error=error, lag_rad=STANDING) for _ in range(8)]
    windows = [swinging({area: fits[area] for area in marking}) for fits in everyone]
    for fit in (fit for fits in windows for fit in fits.values()):
        fit.modes[:, MODEL_HOLDS] = FALLING
    withheld = records_of([QUIET, *FAULT, *windows], AREAS)[-1].withheld
    assert {mode.falling_from_pct for mode in withheld} == {None}


def test_an_escalation_gives_the_falling_range_and_not_the_last_published_figure():
    falling = [rung(pct) for pct in (3.0, 2.7, 2.4, 2.1, 2.0, 2.0)]
    for fit in (fit for fits in falling for fit in fits.values()):
        fit.modes[:, MODEL_HOLDS] = FALLING
    events = alarms_of(records_of([QUIET, *FAULT, *[rung(3.3)] * 5, *falling], AREAS))
    (escalated,) = (each.alarm for each in events if each.event == "escalated")
    assert escalated.damping_pct is None
    assert escalated.damping_range_pct[1] < 3
