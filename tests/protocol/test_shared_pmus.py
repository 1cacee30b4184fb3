"""A PMU that several areas read is named, and liars gain nothing by echoing its fingerprint."""

import numpy as np
import pytest

from swingwatch.phasor.codec.configuration import POLAR
from swingwatch.phasor.fingerprints import fingerprints
from swingwatch.protocol.messages import Health, WindowClosed
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.shared_pmus import REMEMBERED_S
from swingwatch.protocol.timing import Pace
from tests.phasor.test_copies import buffer_of
from tests.phasor.test_same_as import NO_MAP, sent


def prints_of(idcode, text=NO_MAP, **form):
    return buffer_of(sent(f"PMU{idcode}", idcode, until_s=45, text=text, **form)).fingerprints()


def told(prints, budget=1, areas=12, roster=None, now_s=100.0):
    roster = roster or Roster(list(range(areas)), budget, Pace(1.0, 0.1), paired=[0])
    for half, own in prints.items():
        said = WindowClosed(int(now_s), b"", now_s, None, None, Health(fingerprints=own))
        roster.closed(half, said, now_s, now_s)
    roster.compare_pmus(now_s)
    return roster


@pytest.mark.parametrize("form", [{}, {"rate": 10}, {"rate": 50}, {"format": POLAR}])
def test_js16_a_pmu_under_other_labels_in_a_second_area_is_named(form):
    roster = told({0: prints_of(7), 3: prints_of(8) + prints_of(100, noise=7, **form)})
    assert roster.shared_pmus.beyond(1) == ["a PMU that areas 0, 3 all read"]
    assert not roster.shared_pmus.beyond(2)
    problems = {own.area: own.problems for own in roster.statuses({}, 100, 100) if own.problems}
    assert problems.keys() == {0, 3} and "IDCODE 100 here" in problems[3][0]


def test_two_pmus_on_one_bus_and_the_halves_of_a_pair_are_not_shared():
    roster = told({0: prints_of(7), ~0: prints_of(7), 3: prints_of(8)})
    assert not roster.shared_pmus.problems()


def test_the_warning_ends_some_time_after_the_map_has_left_the_pmu_out():
    roster = told({0: prints_of(7), 3: prints_of(100, noise=7)})
    cured = {3: prints_of(100, noise=7, text="channel,quantity\nPMU100/*,unused\n")}
    assert told(cured, roster=roster, now_s=110).shared_pmus.beyond(1)
    assert not told(cured, roster=roster, now_s=102 + REMEMBERED_S).shared_pmus.beyond(1)


def test_sp1_liars_that_read_an_honest_areas_pmu_cannot_raise_the_budget():
    honest = {area: prints_of(area) for area in range(3, 9)}
    invented, stolen = prints_of(50) + b"odd", b"".join(honest.values())
    assert not told(honest | dict.fromkeys(range(3), invented), 3, 30).shared_pmus.beyond(3)
    assert told(honest | dict.fromkeys(range(3), stolen), 3, 30).hostile_budget == 3


def test_an_angle_that_stands_or_turns_steadily_has_no_fingerprint():
    chance, time_s = np.random.default_rng(0), np.arange(120) / 30
    hz = np.r_[0, 0.01, 5, chance.normal(0, 10 ** chance.uniform(-4, 0, 997))][:, None]
    line = chance.uniform(-3, 3, hz.shape) + 2 * np.pi * hz * time_s

    def count(angle_rad):
        values = np.array([hz + 0 * time_s, np.angle(np.exp(1j * angle_rad)), 0 * line], "f")
        return len(fingerprints(values, 30, [1] * len(hz))) // 10

    assert count(line) == 0 and count(line + chance.normal(0, 1e-4, line.shape)) > 900
