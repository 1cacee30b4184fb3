"""One swing has one alarm, whose kind and size a gap, a fault or a stray notice leaves alone."""

import random

import pytest
from support.alarms import Shift
from support.records import mode, notice, record

from swingwatch.record import Claim

FORCED = mode(0.566, 0.0, kind="forced")


class CountingShift(Shift):
    most_active = 0

    def see(self, seen, age_s=None):
        said = super().see(seen, age_s)
        self.most_active = max(self.most_active, len(self.book.active()))
        return said


def levels(shift):
    return [alarm.level for alarm in shift.book.active()]


def confirmed(kind, hz, mhz):
    return notice(kind, hz, mhz, confirmed_mhz=mhz)


def test_a_certified_forced_swing_keeps_one_alarm_while_its_notices_stray():
    shift = CountingShift()
    shift.windows(6, FORCED, confirmed("sustained", 0.585, 10))
    shift.windows(60, FORCED, confirmed("sustained", 0.550, 10))
    assert shift.most_active == 1, [alarm.text for alarm in shift.book.active()]


def test_a_certified_forced_swing_takes_over_the_alarm_of_its_rough_notice():
    shift = CountingShift()
    shift.windows(6, confirmed("sustained", 0.60, 10))
    shift.windows(30, FORCED, confirmed("sustained", 0.57, 10))
    assert shift.most_active == 1, list(shift.book.alarms)


@pytest.mark.slow
def test_one_forced_swing_has_one_alarm_however_its_notices_stray():
    doubled = []
    for seed in range(40):
        chance, shift = random.Random(seed), CountingShift()
        for _ in range(60):
            rough = confirmed("sustained", 0.566 + chance.uniform(-0.024, 0.024), 10)
            shift.windows(1, rough, *[FORCED] * (chance.random() < 0.7))
        doubled += [seed] * (shift.most_active > 1)
    assert not doubled


@pytest.mark.slow
def test_an_alarm_lapses_although_one_window_in_ten_is_missed():
    shift = CountingShift()
    shift.windows(3, mode(damping=4.0))
    assert levels(shift) == ["alert"]
    for number in range(2700):  # 81 minutes of seeing the grid
        shift.windows(1, reason="missed_deadline" if number % 10 == 0 else "quiet")
        if shift.end % 8 == 0:
            shift.see(record(shift.end, series="ambient", reason="too_uncertain"))
    assert not levels(shift)


def test_a_certified_tone_does_not_take_over_the_alarm_of_a_swing_that_goes_on_beside_it():
    shift, other = Shift(), notice("sustained", 0.61, 10, areas=[5, 6])
    shift.windows(6, other)
    shift.windows(30, other, FORCED, confirmed("sustained", 0.566, 10))
    assert sorted(alarm.frequency_hz for alarm in shift.book.active()) == [0.566, 0.61]


def test_a_tone_that_takes_over_an_alarm_from_beside_it_must_be_acknowledged():
    shift = Shift()
    shift.windows(6, confirmed("sustained", 0.61, 10))
    shift.acknowledge()
    assert shift.windows(30, FORCED, confirmed("sustained", 0.566, 10)) == [
        "escalated forced alert"
    ]


def test_a_tones_size_leaves_out_a_faults_moment_and_follows_a_lasting_step():
    shift = Shift()
    shift.windows(10, FORCED, confirmed("sustained", 0.566, 25))
    shift.acknowledge()
    for mhz in 150, 80, 4, 25, 25, 25:
        assert shift.windows(1, FORCED, confirmed("sustained", 0.566, mhz)) == []
    said = shift.windows(3, FORCED, confirmed("sustained", 0.566, 150))
    assert said == ["updated forced emergency"]


@pytest.mark.parametrize("missed", [0, 5, 40])
def test_growth_keeps_its_name_and_acknowledgement_through_a_gap(missed):
    shift = Shift()
    shift.windows(5, confirmed("growing", 0.6, 25))
    shift.acknowledge()
    said = shift.windows(missed, reason="missed_deadline")
    said += shift.windows(10, confirmed("sustained", 0.6, 30))
    shown = shift.judge.statements(shift.book)[shift.book.active()[0].id]
    assert (shown.kind, shown.text[:38]) == ("growing", "Growing oscillation: 0.60 Hz, 30.0 mHz")
    said += shift.windows(5, confirmed("growing", 0.6, 40))
    assert [each for each in said if "blind" not in each] == []


def test_growth_that_has_levelled_off_is_renamed_and_announced_when_it_starts_again():
    shift = Shift()
    shift.windows(5, confirmed("growing", 0.6, 25))
    shift.acknowledge()
    assert shift.windows(15, confirmed("sustained", 0.6, 30)) == ["updated sustained emergency"]
    assert shift.windows(2, confirmed("growing", 0.6, 40)) == ["escalated growing emergency"]


def reported(hz, mhz, areas):
    claims = [Claim(area, hz, mhz, None, 50) for area in areas]
    return notice("sustained", hz, mhz, confirmed_mhz=mhz, areas=areas, claims=claims)


@pytest.mark.parametrize("is_acknowledged", [True, False])
@pytest.mark.parametrize("areas", [[8, 9], [0, 1]], ids=["other areas", "the tone's areas"])
def test_a_forced_alarm_does_not_hide_a_far_larger_swing_beside_it(areas, is_acknowledged):
    shift, tone = Shift(), (FORCED, reported(0.566, 25, [0, 1, 2]))
    shift.windows(10, *tone)
    if is_acknowledged:
        shift.acknowledge()
    assert shift.windows(5, *tone, reported(0.608, 300, areas)) == ["raised sustained emergency"]
    assert shift.windows(30, *tone, reported(0.608, 300, areas)) == []


@pytest.mark.parametrize("hz", [0.566, 0.59])
def test_a_faults_moment_in_a_tones_areas_raises_nothing(hz):
    shift, tone = Shift(), reported(0.566, 25, [0, 1, 2])
    shift.windows(10, FORCED, tone)
    shift.acknowledge()
    for _ in range(3):
        said = shift.windows(2, FORCED, reported(hz, 150, [0, 1, 2]))
        assert said + shift.windows(16, FORCED, tone) == []


@pytest.mark.parametrize(("silent", "expected"), [([5, 6, 7], [0.566, 0.61]), ([5], [0.566])])
def test_a_tone_does_not_take_over_the_alarm_of_areas_that_fell_silent(silent, expected):
    shift, grid = Shift(), {"hostile_budget": 1, "contributing": list(range(8, 40))}
    shift.windows(6, reported(0.61, 10, [5, 6, 7]), **grid)
    shift.windows(30, FORCED, reported(0.566, 10, [0, 1]), silent=silent, **grid)
    assert sorted(a.frequency_hz for a in shift.book.active() if a.kind != "unseen") == expected


def test_es62_a_growing_alarm_has_all_the_size_that_is_confirmed_of_its_swing():
    shift = Shift()
    shift.windows(6, confirmed("growing", 0.38, 3), confirmed("sustained", 0.38, 12))
    (alarm,) = shift.book.active()
    assert (alarm.kind, alarm.level, alarm.amplitude_mhz) == ("growing", "alert", 12)


def test_je21_a_wandering_swing_keeps_one_alarm():
    shift, said = Shift(), []
    for hz in [1.0] * 10 + [1.0 + 0.02 * step for step in range(8)] + [1.16] * 10:
        said += shift.windows(1, notice("sustained", hz, 30))
    assert [each for each in said if each.startswith("raised")] == ["raised sustained emergency"]


def test_je21_so_does_a_tone_that_wanders_off_from_where_a_model_placed_it():
    shift = CountingShift()
    shift.windows(10, mode(1.0, 0.0, amplitude=30, kind="forced"), notice("sustained", 1.0, 30))
    for step in range(1, 25):
        shift.windows(1, notice("sustained", 1.0 + 0.007 * step, 30))
    assert shift.most_active == 1
    assert shift.book.active()[0].frequency_hz > 1.13


@pytest.mark.parametrize(("hz", "alarms"), [(0.704, 1), (0.712, 2)])
def test_je10_a_swing_just_beside_a_steady_tones_double_is_another_swing(hz, alarms):
    shift = CountingShift()
    shift.windows(10, tone := notice("sustained", 0.35, 60))
    shift.windows(10, tone, notice("sustained", hz, 22))
    assert shift.most_active == alarms
