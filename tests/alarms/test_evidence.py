"""Taking evidence away never clears or lowers an alarm, and whatever gets worse calls again."""

import random

import pytest
from support.alarms import Shift
from support.records import mode, notice, withheld

from swingwatch.alarms.book import ShelvedBand
from swingwatch.alarms.rules import LAPSE_WINDOWS
from swingwatch.record import Claim

HZ, HOSTILE, LIARS = 0.7, 2, (18, 19)


class Grid(Shift):
    """Twenty areas, of which two may lie. It gives only the changes of swings' alarms."""

    def see(self, seen, age_s=None):
        said = super().see(seen, age_s)
        return [each for each in said if each.split()[1] not in ("unseen", "blind")]

    def swing(self, count, sizes, kind="sustained", hz=HZ, **fields):
        """`sizes` has the mHz that each area reports."""
        areas = sorted(sizes, key=sizes.get, reverse=True)
        sure = sizes[areas[HOSTILE]] if len(areas) > HOSTILE else None
        claims = [Claim(a, hz, sizes[a], None, 10 * sizes[a]) for a in areas]
        figures = {"confirmed_mhz": sure, "claims": claims * (kind == "sustained")}
        listed = [notice(kind, hz, sizes[a], areas, bool(sure), **figures) for a in areas[:1]]
        return self.windows(count, *listed, hostile_budget=HOSTILE, **fields)

    def shelve(self, seconds):
        times = {"at": self.end, "until": self.end + seconds, "by": "day"}
        self.book.apply(ShelvedBand(from_hz=0.6, to_hz=0.8, **times))

    def up(self):
        return [a for a in self.book.active() if a.kind not in ("unseen", "blind")]


def each_of(areas, mhz=40):
    return dict.fromkeys(areas, mhz)


@pytest.fixture
def grid():
    return Grid()


@pytest.mark.parametrize("areas", [[0], [0, 1, 2, 3]])
@pytest.mark.parametrize("lack", ["reason", "silent", "unwatched_areas"])
def test_uw1_wb1_an_alarm_outlasts_a_gap_and_the_windows_that_tell_no_kind(grid, areas, lack):
    assert len(grid.swing(10, each_of(areas))) == 1
    said = grid.swing(130, {}, **{lack: "too_few_areas" if lack == "reason" else areas})
    said += grid.swing(5, each_of(areas), "oscillating") + grid.swing(10, each_of(areas))
    assert said == []
    assert [each.split()[0] for each in grid.swing(62, {})] == ["cleared"]


@pytest.mark.parametrize(("kind", "hz"), [("split", 0), ("sustained", 0.1)])
def test_uw1_an_island_or_a_slow_swing_gets_time_to_show_again(grid, kind, hz):
    grid.swing(10, each_of(range(4)), kind, hz)
    said = grid.swing(30, {}, reason="too_few_areas") + grid.swing(8, {})
    assert said + grid.swing(10, each_of(range(4)), kind, hz) == []


def test_a_sensor_that_its_area_did_not_need_keeps_no_alarm_up(grid):
    areas = [0, 1, 2, 3]
    grid.swing(10, each_of(areas))
    grid.swing(30, each_of(areas), unwatched_areas=areas)
    assert grid.swing(16, {}, unwatched_areas=areas) == ["cleared sustained emergency"]


def test_a_sensor_that_fails_well_after_the_swing_keeps_no_alarm_up(grid):
    grid.swing(10, each_of(range(4)))
    grid.swing(12, {})
    assert grid.swing(4, {}, unwatched_areas=[0]) == ["cleared sustained emergency"]


@pytest.mark.parametrize("faint", [{1: 1.1}, {}])
def test_ly2_liars_and_a_faint_witness_cannot_speak_for_a_silent_area(grid, faint):
    grid.swing(10, each_of([0, *LIARS]) | each_of([1, 2], 1.1))
    assert grid.swing(100, faint, silent=[0]) == ["eased unconfirmed alert"]
    assert [each.areas for each in grid.up()] == [[0]]


@pytest.mark.parametrize("windows_between", [2, 40])
def test_ly2_witnesses_that_fall_silent_in_turn_all_count(grid, windows_between):
    grid.swing(10, each_of([*range(6), *LIARS]))
    said = grid.swing(windows_between, each_of([5, *LIARS]), silent=[*range(5)])
    assert said + grid.swing(40, {}, silent=[*range(6)]) == []


def test_an_emergency_does_not_ease_because_its_loudest_areas_are_silent(grid):
    far = each_of(range(4, 12), 6)
    grid.swing(10, each_of(range(4)) | far)
    assert grid.swing(40, far, silent=[*range(4)]) == []
    assert grid.swing(3, each_of(range(4), 6) | far) == ["eased sustained alert"]


def test_many_witnesses_can_speak_for_a_silent_one(grid):
    grid.swing(10, each_of(range(10)))
    assert grid.swing(16, {}, silent=[0]) == ["cleared sustained emergency"]


@pytest.mark.slow
@pytest.mark.parametrize("areas", [[0], [0, 1, 2, 3]])
def test_an_alarm_whose_sensors_never_return_lapses(grid, areas):
    grid.swing(10, each_of(areas))
    assert grid.swing(LAPSE_WINDOWS - 1, {}, unwatched_areas=areas) == []
    assert [each.split()[0] for each in grid.swing(2, {}, unwatched_areas=areas)] == ["lapsed"]


@pytest.mark.parametrize("is_measured_first", [True, False])
@pytest.mark.parametrize("is_ended_early", [True, False])
def test_uw7_a_low_damping_alarms_when_its_shelving_ends(grid, is_measured_first, is_ended_early):
    grid.windows(3 * is_measured_first, mode(HZ, 2))
    grid.windows(20)
    grid.shelve(9999 if is_ended_early else 60)
    grid.windows(3, *[mode(HZ, 2)] * (not is_measured_first))
    grid.windows(26)
    assert not grid.up()
    if is_ended_early:
        grid.shelve(0)
    assert grid.windows(1) == ["raised low_damping emergency"]
    assert grid.windows(40) == []
    assert grid.windows(3, mode(HZ, 8)) == ["cleared low_damping emergency"]


def test_uw7_an_ambient_fall_alarms_when_its_shelving_ends(grid):
    grid.shelve(60)
    assert grid.ambient(1, withheld(HZ, 0.3, (1, 7), fell_from_pct=8.0)) == []
    assert grid.windows(40) == ["raised low_damping alert"]


def test_uw7_a_damping_that_has_recovered_under_a_shelving_raises_nothing(grid):
    grid.windows(3, mode(HZ, 2))
    grid.shelve(80)
    assert grid.windows(3, mode(HZ, 8)) + grid.windows(60) == ["shelved low_damping emergency"]


def test_uw7_an_alarm_whose_areas_are_silent_returns_after_a_shelving(grid):
    grid.swing(10, each_of(range(4), 8))
    grid.shelve(60)
    said = grid.swing(60, {}, silent=[*range(4)])
    assert said == ["shelved sustained alert", "raised sustained alert"]


@pytest.mark.parametrize(("calm_windows", "returns"), [(0, True), (20, False)])
def test_si3_a_shelving_that_ends_while_the_monitor_is_blind_hides_no_swing(
    grid, calm_windows, returns
):
    grid.swing(10, each_of(range(4), 8))
    grid.shelve(100)
    grid.swing(2, each_of(range(4), 8))
    grid.windows(calm_windows)
    said = grid.windows(60, reason="too_few_areas", silent=[*range(40)])
    assert ("raised sustained alert" in said) == returns


@pytest.mark.parametrize("calm_windows", [0, 4, 20])
def test_a_swing_that_few_areas_saw_returns_from_a_shelving_unless_it_would_have_cleared(
    grid, calm_windows
):
    for each in grid, (never_shelved := Grid()):
        each.windows(20)
        each.swing(10, each_of(range(4), 8), reason="too_few_areas", silent=[*range(4, 20)])
        if each is grid:
            each.shelve(100)
        each.windows(calm_windows)
        each.windows(60, reason="too_few_areas", silent=[*range(20)])
    assert len(grid.up()) == len(never_shelved.up()) == (calm_windows < 20)


def test_uw18_a_tone_does_not_ease_the_low_damping_beneath_it(grid):
    grid.windows(5, mode(HZ, 2))
    grid.windows(3, mode(HZ, 2, error=0.9, amplitude=3))
    grid.windows(40)
    grid.swing(30, each_of(range(4), 25))
    grid.windows(40)
    assert [(each.kind, each.level) for each in grid.up()] == [("low_damping", "emergency")]


@pytest.mark.parametrize("steps", [[130], [30, 45, 65, 95, 130]])
def test_uw11_a_local_swing_that_outgrows_its_acknowledgement_calls_again(grid, steps):
    grid.swing(10, {0: 25})
    grid.acknowledge()
    said = [each for mhz in steps for each in grid.swing(20, {0: mhz})]
    assert said.count("escalated unconfirmed alert") == 1
    grid.acknowledge()
    assert grid.swing(40, {0: 130}) == []


@pytest.mark.parametrize(("lie", "steps"), [({18: 900}, [130]), ({}, [45, 65, 95, 130])])
def test_uw11_a_louder_liar_in_the_same_alarm_does_not_mute_that(grid, lie, steps):
    grid.swing(10, {0: 25, 18: 900})
    grid.acknowledge()
    grid.swing(65, {0: 25} | lie)
    said = [each for mhz in steps for each in grid.swing(20, {0: mhz} | lie)]
    assert "escalated unconfirmed alert" in said


def test_uw19_an_alarm_whose_kind_rises_calls_again(grid):
    grid.windows(5, mode(HZ, 3.6))
    grid.acknowledge()
    assert grid.swing(20, each_of(range(4), 6)) == ["escalated sustained alert"]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_one_swing_keeps_one_alarm_whatever_is_taken_away(grid, seed):
    chance = random.Random(seed)
    loud = range(chance.choice([1, 2, 3, 6]))
    truth = each_of(loud) | each_of(range(8, 8 + chance.choice([0, 1, 6])), 0.5)
    grid.swing(10, truth)
    (alarm,) = grid.up()
    for _ in range(8):
        if chance.random() < 0.3:
            grid.acknowledge()
        lost = [area for area in truth if chance.random() < 0.7]
        heard = {area: mhz for area, mhz in truth.items() if area not in lost}
        lies = each_of(LIARS, chance.choice([0.5, 6, 40, 900])) if chance.random() < 0.5 else {}
        lack = chance.choice(["silent", "unwatched_areas", "reason"])
        count = chance.choice([1, 10, 20, 70])
        if lack == "reason":
            grid.swing(count, {}, reason="too_few_areas")
        else:
            grid.swing(count, heard | lies, **{lack: lost})
        grid.swing(chance.randrange(6), truth, "oscillating")
        assert grid.book.alarms.get(alarm.id) in grid.up()
        assert grid.book.alarms[alarm.id].rank >= alarm.rank
        grid.swing(chance.choice([1, 8]), truth)
    grid.swing(65, {})
    assert not grid.up()


def test_va1_an_emergency_ends_when_all_but_one_of_its_areas_see_a_quiet_grid():
    shift = Shift()
    swing = notice("sustained", 0.4, 80, areas=[0, 1, 2, 3])
    assert shift.windows(10, swing, hostile_budget=0) == ["raised sustained emergency"]
    shift.windows(5, notice("sustained", 0.4, 80, areas=[0, 1, 2]), silent=[3], hostile_budget=0)
    shift.windows(60, silent=[3], hostile_budget=0)
    assert not [each for each in shift.book.active() if each.frequency_hz]


@pytest.mark.parametrize(("honest", "said"), [(8, []), (9, ["cleared sustained emergency"])])
def test_va1_it_takes_a_clear_majority_to_speak_for_more_than_f_areas(grid, honest, said):
    grid.swing(10, each_of([*range(honest), *LIARS]))
    assert grid.swing(100, {}, silent=[0, 1, 2]) == said
