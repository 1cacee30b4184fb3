"""An unconfirmed alarm follows its swing as that grows."""

import pytest
from support.alarms import Shift
from support.records import notice


def lone(kind, mhz, area=0):
    return notice(kind, 0.8, mhz, areas=[area], confirmed=False)


@pytest.mark.parametrize("onset_windows", [0, 6])
def test_an_acknowledged_swing_is_announced_again_when_it_starts_to_grow(onset_windows):
    shift = Shift()
    shift.windows(onset_windows, lone("growing", 25))
    shift.windows(15, lone("sustained", 25))
    shift.acknowledge()
    said = [shift.windows(1, lone("growing", 25 * 1.22**n)) for n in range(1, 15)]
    assert said[:4] == [[], [], [], ["escalated unconfirmed alert"]]
    assert [each for window in said[4:] for each in window] == ["updated unconfirmed alert"] * 2
    assert shift.book.active()[0].acknowledged_by is None


def test_growth_that_goes_on_keeps_its_acknowledgement():
    shift = Shift()
    shift.windows(4, lone("growing", 25))
    shift.acknowledge()
    assert shift.windows(200, lone("growing", 25)) == []


def test_a_size_that_has_doubled_is_posted():
    shift = Shift()
    shift.windows(10, lone("sustained", 25))
    assert shift.windows(5, lone("sustained", 49)) == []
    assert shift.windows(5, lone("sustained", 51)) == ["updated unconfirmed alert"]


def test_a_liars_growth_does_not_use_up_an_honest_areas():
    shift, lie = Shift(), lone("growing", 500, area=1)
    shift.windows(10, lie, lone("sustained", 25))
    shift.acknowledge()
    assert shift.windows(10, lie, lone("growing", 30)) == ["escalated unconfirmed alert"]


def test_a_liar_who_starts_to_grow_again_and_again_is_announced_every_two_minutes():
    shift, said = Shift(), []
    for _ in range(30):  # ten minutes
        said += shift.windows(4, lone("growing", 25)) + shift.windows(6, lone("sustained", 25))
    assert len(said) <= 5


@pytest.mark.parametrize("calm_windows", [6, 15, 50])
def test_a_second_growth_after_a_calm_must_be_acknowledged(calm_windows):
    shift = Shift()
    shift.windows(8, lone("growing", 25))
    shift.acknowledge()
    shift.windows(calm_windows)
    assert shift.windows(15, lone("growing", 30)) == ["escalated unconfirmed alert"]


@pytest.mark.parametrize("gap", [{"silent": [0]}, {"reason": "missed_deadline"}])
def test_growth_that_goes_on_while_its_area_is_unheard_keeps_its_acknowledgement(gap):
    shift = Shift()
    shift.windows(8, lone("growing", 25))
    shift.acknowledge()
    shift.windows(8, **gap)
    shift.windows(2)
    assert not any("unconfirmed" in each for each in shift.windows(15, lone("growing", 30)))


@pytest.mark.parametrize("confirmed", [True, False])
def test_megawatts_that_have_doubled_are_posted(confirmed):
    def swing(mw):
        return notice("sustained", 0.8, 25, areas=[0], confirmed=confirmed, amplitude_mw=mw)

    shift = Shift()
    shift.windows(10, swing(1))
    assert shift.windows(5, swing(9)) == []
    for mw in 30, 400:
        assert [each.split()[0] for each in shift.windows(5, swing(mw))] == ["updated"]


def test_a_liar_cannot_fill_the_log_by_trading_one_size_for_the_other():
    shift, said = Shift(), []
    for mhz, mw in [(100, 0), (1, 250)] * 50:
        lie = notice("sustained", 0.8, mhz, areas=[0], confirmed=False, amplitude_mw=mw)
        said += shift.windows(1, lie)
    assert said == ["raised unconfirmed alert"]


@pytest.mark.parametrize(
    ("between", "count", "expected"),
    [
        ({}, 6, ["escalated growing emergency"]),
        ({}, 3, []),
        ({"silent": [0]}, 6, []),
        ({"reason": "missed_deadline"}, 6, []),
    ],
)
def test_a_confirmed_swing_that_stops_and_grows_again_must_be_acknowledged(
    between, count, expected
):
    shift, swing = Shift(), notice("growing", 0.8, 25)
    shift.windows(10)
    shift.windows(3, swing)
    shift.acknowledge()
    assert shift.windows(3, swing) + shift.windows(count, **between) == []
    assert shift.windows(3, swing) == expected
    shift.acknowledge()
    assert shift.windows(20, swing) == []
