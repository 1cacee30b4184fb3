"""A swing that every area reports must not hold up a gateway that judges it or starts during it."""

import pytest
from support.alarms import Shift
from support.records import notice

from swingwatch.events.sightings import Sighting
from swingwatch.record import Claim


@pytest.mark.parametrize(("mhz", "level"), [(0.5, None), (8, "alert"), (30, "emergency")])
def test_claims_that_need_no_alarm_of_their_own_are_not_weighed_one_by_one(monkeypatch, mhz, level):
    areas, shift, made = range(1000), Shift(), []
    claims = [Claim(area, 0.6 + area * 1e-6, mhz, None, 50) for area in areas]
    swing = notice("sustained", 0.6, mhz, areas, confirmed_mhz=mhz, claims=claims)
    shift.windows(5, swing, hostile_budget=100)
    assert [alarm.level for alarm in shift.book.active()] == [level] * bool(level)

    def counted(**fields):
        made.append(fields)
        return Sighting(**fields)

    monkeypatch.setattr("swingwatch.events.sightings.Sighting", counted)
    assert shift.windows(1, swing, hostile_budget=100) == []
    assert 0 < len(made) < 10
