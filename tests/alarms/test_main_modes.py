"""Which ambient modes raise alarms, whatever liars say of their amplitudes."""

import numpy as np
import pytest
from support.alarms import Shift
from support.records import mode, withheld
from support.scenes import alarms_of, voting
from support.traces import as_ambient

from bench.notices.cluster import START
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.record import Window


def test_liars_cannot_hide_the_ambient_emergency_of_a_mode_that_all_areas_certify():
    """400 areas see modes of 8% and 2%. The 40 liars change nothing but their own amplitudes."""
    shape = np.linspace(0.01, 1, 400)[np.random.default_rng(1).permutation(400)]

    def levels(lie_mhz: tuple[float, float] | None) -> list[str]:
        sent = {}
        for area, size in enumerate(shape):
            healthy_mhz, poor_mhz = lie_mhz if lie_mhz and area < 40 else (size, 0.85 * size)
            votes = [(0.3, 8, 0.8, healthy_mhz, 0, 1 / 3), (0.6, 2, 0.3, poor_mhz, 0, 1 / 3)]
            sent[area] = Participant(as_ambient(voting(votes)))
        verdict = solve_in_process("ambient", range(400), 40, sent)
        assert [round(mode.damping_pct) for mode in verdict.modes] == [8, 2]
        ends = range(START, START + 800, 8)
        records = [verdict.as_record(Window(end - 1200, end)) for end in ends]
        return [event.alarm.level for event in alarms_of(records)]

    assert levels(None) == ["emergency"]
    assert levels((9, 0)) == ["emergency"]


def test_a_faint_mode_that_falls_from_8_to_1_percent_raises_an_alarm():
    """Under the same load noise, it grows by the root of the ratio of its dampings."""
    shift, loud = Shift(), mode(0.16, 7, amplitude=1.2)
    shift.ambient(20, loud, mode(0.6, 8, amplitude=0.2))
    assert shift.ambient(60, loud, mode(0.6, 1, amplitude=0.2 * 8**0.5))


def test_the_margin_for_an_unseen_slide_does_not_hide_that_a_mode_was_well_damped():
    shift, loud = Shift(), mode(0.16, 7, amplitude=1.2)
    healthy = mode(0.6, 8, amplitude=0.2)
    healthy.damping_interval_pct = (4.1, 10.5)
    shift.ambient(100, loud, healthy)
    assert shift.ambient(30, loud, withheld(0.6, 0.3, backed=(2, 4.5)))


def test_a_faint_peak_that_was_never_certified_or_well_damped_raises_none():
    shift, loud = Shift(), mode(0.16, 7, amplitude=1.2)
    shift.ambient(20, loud)
    assert shift.ambient(60, loud, withheld(0.6, 0.55, backed=(0.4, 1.6))) == []


@pytest.mark.parametrize(("figures", "ranges"), [(1, 9), (3, 7), (7, 30)])
def test_nor_does_one_that_is_certified_only_now_and_then(figures, ranges):
    shift, loud = Shift(), mode(0.16, 7, amplitude=1.2)
    shift.ambient(20, loud)
    for _ in range(4):
        assert shift.ambient(ranges, loud, withheld(0.6, 0.55, backed=(0.4, 1.6))) == []
        assert shift.ambient(figures, loud, mode(0.6, 1, amplitude=0.55)) == []


@pytest.mark.parametrize(("pct", "level"), [(1.5, "emergency"), (4, "alert")])
def test_je9_a_certified_poor_mode_alarms_beside_a_far_louder_one(pct, level):
    shift, modes = Shift(), (mode(0.16, 7, amplitude=1.2), mode(0.6, pct, amplitude=0.1))
    assert shift.ambient(15, *modes) == []
    assert shift.ambient(10, *modes) == [f"raised low_damping {level}"]


def test_je9_so_does_one_whose_figure_comes_and_goes():
    shift, loud, said = Shift(), mode(0.16, 7, amplitude=1.2), []
    for _ in range(3):
        said += shift.ambient(8, loud, mode(0.6, 1.5, amplitude=0.1))
        said += shift.ambient(2, loud, withheld(0.6, 0.1, backed=(0.6, 2.6)))
    assert said == ["raised low_damping emergency"]


def test_a_faint_mode_whose_withheld_range_falls_raises_one_once_it_is_all_under_5_percent():
    shift, loud = Shift(), mode(0.16, 7, amplitude=1.2)
    shift.ambient(100, loud, mode(0.6, 8, amplitude=0.2))
    assert shift.ambient(25, loud, withheld(0.6, 0.3, backed=(1, 7))) == []
    said = shift.ambient(25, loud, withheld(0.6, 0.55, backed=(0.2, 2.5)))
    assert said == ["raised low_damping emergency"]
