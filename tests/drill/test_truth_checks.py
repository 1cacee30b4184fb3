"""The checks against the simulated grid pass right alarms, and name wrong ones."""

import pytest
from msgspec.structs import replace

from drill.truth_checks import check_against_truth
from swingwatch.alarms.alarm import Alarm, alarm_event, ended
from swingwatch.simulator.scenario import (
    DampingChange,
    Forced,
    GridSettings,
    LimitCycle,
    Scenario,
    ShortCircuit,
)
from swingwatch.simulator.setup import Simulation

FORCED = Forced(at_s=10, for_s=100, frequency_hz=0.5, size_mhz=20)
ALARM = Alarm(
    id="swing", kind="forced", text="", level="alert", raised_at=30, changed_at=30, frequency_hz=0.5
)
RAISED = alarm_event("raised", 30, ALARM)


def grid(*events):
    settings = GridSettings(least_damping_pct=7, ambient_mhz=0.25)
    return Simulation.of(Scenario(grid=settings, events=list(events)), 4, 1, 0)


def promises(events, simulation):
    return [each.promise for each in check_against_truth(events, simulation)]


@pytest.mark.parametrize("how", ["cleared", "lapsed"])
def test_an_alarm_may_end_only_once_its_forcing_has(how):
    assert promises([RAISED, ended(how, ALARM, 80)], grid(FORCED)) == ["promise 50"]
    assert promises([RAISED, ended(how, ALARM, 130)], grid(FORCED)) == []


def test_an_alarm_may_not_end_during_a_limit_cycle():
    cycling = grid(LimitCycle(at_s=0, for_s=200, mode=0, damping_pct=-5))
    alarm = replace(ALARM, frequency_hz=cycling.world.true_modes(0)[0].frequency_hz)
    assert promises([ended("cleared", alarm, 150)], cycling) == ["promise 50"]


@pytest.mark.parametrize(("at_s", "broken"), [(22, []), (150, ["promise 50"])])
def test_a_ringdown_neither_passes_for_a_young_limit_cycle_nor_excuses_a_grown_one(at_s, broken):
    cycling = grid(LimitCycle(at_s=0, for_s=200, mode=0), ShortCircuit(at_s=at_s - 5, size_mhz=90))
    assert all(cycling.world.truth(end).modes[0].amplitude_mhz > 5 for end in (at_s, at_s + 10))
    alarm = replace(ALARM, frequency_hz=cycling.world.true_modes(0)[0].frequency_hz)
    assert promises([ended("cleared", alarm, at_s)], cycling) == broken


def test_an_alarm_may_end_if_it_is_shelved_or_another_takes_its_place():
    heir = alarm_event("raised", 80, replace(ALARM, id="heir"))
    assert promises([RAISED, ended("cleared", ALARM, 80), heir], grid(FORCED)) == []
    lesser = alarm_event("raised", 80, replace(ALARM, id="heir", kind="unconfirmed"))
    assert promises([RAISED, ended("cleared", ALARM, 80), lesser], grid(FORCED)) == ["promise 50"]
    assert promises([RAISED, ended("shelved", ALARM, 80)], grid(FORCED)) == []


def test_a_confirmed_alarm_needs_a_cause_in_the_grid():
    assert promises([RAISED], grid()) == ["P7"]
    assert promises([RAISED], grid(DampingChange(at_s=10, damping_pct=2))) == []


def test_only_a_damping_from_before_a_limit_cycle_may_be_cleared_during_it():
    cycling = grid(LimitCycle(at_s=50, for_s=200, mode=0, damping_pct=-5))
    hz = cycling.world.true_modes(0)[0].frequency_hz
    before = replace(ALARM, kind="low_damping", frequency_hz=hz, seen_at=40)
    own = alarm_event("raised", 208, replace(ALARM, id="own", kind="sustained", frequency_hz=hz))
    assert promises([ended("cleared", before, 200), own], cycling) == []
    assert promises([ended("cleared", before, 200)], cycling) == ["promise 50"]
    assert promises([ended("lapsed", before, 200), own], cycling) == ["promise 50"]
    for alarm in replace(before, seen_at=60), replace(before, kind="sustained"):
        assert promises([ended("cleared", alarm, 200), own], cycling) == ["promise 50"]
