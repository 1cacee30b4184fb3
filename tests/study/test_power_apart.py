"""A study whose powers are in files of their own."""

import numpy as np
import pytest
from support.archives import HOUR, table, write

from swingwatch import make_study


def gaps_with_a_line(folder, from_s, to_s, name="Beech Line 1 MW", blank_from_s=np.inf):
    power = table(from_s, to_s, stations=())
    power[name] = np.random.default_rng(1).normal(300, 0.2, len(power))
    power.loc[power["Time"] >= HOUR + blank_from_s, name] = np.nan
    power.to_csv(folder / "in/power.csv", index=False)
    return make_study(folder / "in", folder / "out", jobs=1).findings.gaps


def test_qf3_a_line_in_a_file_of_its_own_is_no_gap(tmp_path):
    write(tmp_path / "in/frequency.csv", 0, 24)
    assert not gaps_with_a_line(tmp_path, 0, 24)


def test_such_a_line_is_a_gap_while_it_is_blank(tmp_path):
    write(tmp_path / "in/frequency.csv", 0, 90)
    (gap,) = gaps_with_a_line(tmp_path, 0, 90, blank_from_s=40)
    assert HOUR + 40 <= gap.start < gap.end == HOUR + 90


@pytest.mark.parametrize("name", ["Beech Line 1 MW", "Beech MW"])
def test_a_line_does_not_hide_that_its_stations_frequency_is_lost(tmp_path, name):
    write(tmp_path / "in/early.csv", 0, 30)
    write(tmp_path / "in/late.csv", 30, 90, stations=("Ash", "Cedar"))
    gaps = gaps_with_a_line(tmp_path, 0, 90, name)
    assert gaps
    assert all(gap.start >= HOUR + 30 for gap in gaps)
