"""Powers of over a thousand, as spreadsheets write them."""

import csv

import numpy as np
import pytest
from support.forms import SWING_HZ, T

from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options

SWING_MW = 60 * np.sin(4 * T) + np.random.default_rng(0).standard_normal(len(T))
HZ = 60 + SWING_HZ[0]


def written(values, form, marks):
    """`marks` are those for thousands and for decimals."""
    return [format(value, form).translate(dict(zip(b",.", marks, strict=True))) for value in values]


def read_mw(folder, head, columns, delimiter=";", **options):
    with (folder / "a.csv").open("w", newline="") as file:
        csv.writer(file, delimiter=delimiter).writerows([head, *zip(*columns, strict=True)])
    return Analyzer([folder / "a.csv"], Options(**options)).recording.terminals(0, 0, 60).mw[0]


@pytest.mark.parametrize(
    "level", [1200, 1000, -1200, 900 + 3 * T], ids=["over", "at", "minus", "later"]
)
@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize("marks", [",.", ".,", " ,", "'."])
def test_in88_whole_powers_with_thousands(tmp_path, marks, delimiter, level):
    mw = (level + SWING_MW).round()
    columns = written(T, ".4f", marks), written(HZ, ".3f", marks), written(mw, ",.0f", marks)
    table, told = (tmp_path, ["time", "Ash F", "Ash MW"], columns, delimiter), None
    if marks[0] in ",." and abs(mw[:100]).min() >= 1000:  # no value shows what the mark is for
        with pytest.raises(UserError, match="--decimal"):
            read_mw(*table)
        told = {".": "point", ",": "comma"}[marks[1]]
    np.testing.assert_allclose(read_mw(*table, decimal=told), mw)


def test_in88_thousands_in_rows_of_tags(tmp_path):
    mw = (1200 + SWING_MW).round()
    values = written(HZ, ".4f", ",.") + written(mw, ",.0f", ",.") + written(mw + 99, ",.0f", ",.")
    tags = np.repeat(["Ash:F", "Ash:North MW", "Ash:South MW"], len(T))
    order = np.argsort(times := np.tile(T, 3), kind="stable")
    columns = written(times[order], ".4f", ",."), tags[order], np.array(values)[order]
    np.testing.assert_allclose(read_mw(tmp_path, ["time", "tag", "value"], columns), mw)


@pytest.mark.parametrize(
    ("hz_marks", "mw_marks", "level"),
    [(".,", ".,", 5), (",.", ",.", 5), (".,", ",.", 400), (",.", ".,", 400), (",.", ".,", 0)],
)
def test_three_decimals_are_no_thousands(tmp_path, hz_marks, mw_marks, level):
    mw = (level + SWING_MW / 30).round(3)
    columns = written(T, ".4f", ",."), written(HZ, ".3f", hz_marks), written(mw, ".3f", mw_marks)
    np.testing.assert_allclose(read_mw(tmp_path, ["time", "Ash F", "Ash MW"], columns), mw, 1e-6)


def test_in88_a_comma_that_nothing_explains_is_refused(tmp_path):
    columns = [written(v, form, ",.") for v, form in [(1000 * T, ".0f"), (1000 * HZ, ".0f")]]
    with pytest.raises(UserError, match=r"thousands.*or decimals"):
        head = ["time (ms)", "Ash F (mHz)", "Ash MW"]
        read_mw(tmp_path, head, [*columns, written(1200 + SWING_MW, ",.0f", ",.")])
