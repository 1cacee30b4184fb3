"""A swing that is far larger in one area has one alarm, which names that area and its size."""

import pytest
from support.records import notice

from swingwatch.record import Claim
from tests.alarms.test_evidence import HOSTILE, HZ, LIARS, Grid, each_of

ECHO = each_of([1, *LIARS], 6)  # one honest neighbour, which liars can help to confirm
CONFIRMED, OWN = "raised sustained alert", "raised unconfirmed alert"


@pytest.fixture
def grid():
    grid = Grid()
    assert grid.swing(10, {7: 60} | ECHO) == [CONFIRMED]
    return grid


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_an_area_that_the_alarm_names_with_its_size_gets_no_second_alarm(grid, is_acknowledged):
    if is_acknowledged:
        grid.acknowledge()
    assert grid.swing(100, {7: 90} | ECHO) == []
    (alarm,) = grid.up()
    assert (alarm.amplitude_mhz, alarm.outlier.area, alarm.outlier.amplitude_mhz) == (6, 7, 60)
    assert "Unconfirmed, up to 60.0 mHz in Hydro North." in alarm.text


def test_a_source_that_stands_out_only_in_power_is_named_too():
    claims = [Claim(area, HZ, 8 - area / 10, 80 if area == 7 else 12) for area in (1, 2, 3, 7)]
    sizes = {"amplitude_mw": 80, "confirmed_mhz": 7.7, "confirmed_mw": 12}
    grid, swing = Grid(), notice("sustained", HZ, 7.9, [1, 2, 3, 7], claims=claims, **sizes)
    assert grid.windows(30, swing, hostile_budget=HOSTILE) == [CONFIRMED]
    assert "7.3 mHz, 80 MW in Hydro North." in grid.up()[0].text


def test_an_area_calls_by_itself_at_four_times_the_size_that_was_announced(grid):
    assert grid.swing(10, {7: 250} | ECHO) == [OWN]


def test_an_area_that_an_acknowledged_alarm_names_only_afterwards_calls_by_itself():
    grid = Grid()
    grid.swing(10, ECHO)
    grid.acknowledge()
    said = grid.swing(10, {7: 60} | each_of(ECHO, 13))
    assert sorted(said) == [OWN, "updated sustained alert"]


def test_an_update_does_not_raise_the_size_that_was_acknowledged(grid):
    grid.acknowledge()
    assert grid.swing(40, {7: 200} | each_of(ECHO, 13)) == ["updated sustained alert"]
    assert grid.swing(10, {7: 250} | each_of(ECHO, 13)) == [OWN]


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_an_area_whose_swing_stops_and_returns_calls_again(grid, is_acknowledged):
    if is_acknowledged:
        grid.acknowledge()
    assert grid.swing(40, ECHO) + grid.swing(10, {7: 60} | ECHO) == [OWN]


def test_an_area_whose_swing_starts_to_grow_calls_again(grid):
    grid.acknowledge()
    echo = notice("sustained", HZ, 6, [*ECHO], claims=[Claim(area, HZ, 6) for area in ECHO])
    own = notice("growing", HZ, 60, [7], confirmed=False)
    assert grid.windows(5, echo, own, hostile_budget=HOSTILE) == [OWN]


@pytest.mark.parametrize("liar_mhz", [30, 900])
@pytest.mark.parametrize("liar_first", [False, True])
def test_a_liar_that_stands_out_too_cannot_take_an_honest_areas_place(liar_mhz, liar_first):
    grid, liar = Grid(), {LIARS[0]: liar_mhz}
    grid.swing(10, ECHO | (liar if liar_first else {7: 60}))
    assert grid.swing(5, {7: 60} | ECHO | liar)[0] == OWN
    assert 7 in grid.up()[1].areas


def test_an_area_has_its_own_alarm_as_soon_as_liars_let_the_confirmed_one_end(grid):
    for _ in range(40):
        grid.swing(1, {7: 60})
        assert grid.up()
    assert [(each.kind, each.areas) for each in grid.up()] == [("unconfirmed", [7])]
