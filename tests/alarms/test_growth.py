"""An unconfirmed alarm follows its swing as that grows."""

import pytest
from support.alarms import Shift
from support.records import notice, withheld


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
        ({"silent": [0, 1]}, 6, []),
        ({"silent": [0]}, 6, ["escalated growing emergency"]),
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


def reading(kind, mhz, pct, areas=(0, 1)):
    return notice(kind, 0.6, mhz, areas=areas, confirmed_mhz=mhz, reported_damping_pct=pct)


@pytest.mark.parametrize(
    ("pause", "is_announced"),
    [
        pytest.param([(29, 0.0)] * 5, True, id="steady for 10 s"),
        pytest.param([(29, -0.1), (30, 0.1)] * 7, True, id="steady for 28 s"),
        pytest.param([(29, 0.0)] * 3, False, id="steady for 6 s"),
        pytest.param([(29, -1.9)] * 12, False, id="a gap, in which the last reading stands"),
        pytest.param([(mhz, -0.3) for mhz in (40, 80, 110, 90, 70, 50, 40)], False, id="a fault"),
    ],
)
def test_growth_after_a_steady_stretch_must_be_acknowledged(pause, is_announced):
    shift = Shift()
    shift.windows(5, reading("growing", 29, -2))
    for mhz, pct in pause:
        shift.windows(1, reading("sustained", mhz, pct))
    shift.acknowledge()
    said = shift.windows(3, reading("growing", 40, -2), withheld(0.6, 30, (-2.4, -1.8)))
    assert said == ["escalated growing emergency"] * is_announced
    shift.acknowledge()
    assert shift.windows(20, reading("growing", 40, -2)) == []


@pytest.mark.parametrize(
    ("areas", "silent", "goes_on_in", "is_announced"),
    [
        ([0, 1, 2, 3], [0], None, True),
        ([0, 1, 2, 3], [0, 1], None, True),
        ([0, 1], [0], None, True),
        ([0, 1], [0], 1, False),
        ([0, 1], [0, 1], None, False),
    ],
)
def test_a_silent_area_does_not_hide_a_second_growth(areas, silent, goes_on_in, is_announced):
    shift, swing = Shift(), reading("growing", 25, -2, areas)
    shift.windows(5, swing, hostile_budget=1)
    shift.acknowledge()
    rest = [notice("growing", 0.6, 25, areas=[1], confirmed=False)] if goes_on_in else []
    shift.windows(6, *rest, silent=silent, hostile_budget=1)
    said = shift.windows(3, swing, hostile_budget=1)
    assert said == ["escalated growing emergency"] * is_announced
