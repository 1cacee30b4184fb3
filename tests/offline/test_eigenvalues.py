"""Measured modes beside a table of a model's eigenvalues."""

from pathlib import Path

import pandas as pd
import pytest
from support.records import mode, record

import swingwatch
from swingwatch.errors import UserError
from swingwatch.offline.eigenvalues import check_records, read_eigenvalues
from swingwatch.record import Exclusion

ANDES = Path(__file__).parent / "andes"
NAMES = dict(enumerate(["North", "East", "South", "West"]))
NORTH_SOUTH, EAST_WEST = bytes([255, 0, 200, 0, 255, 128, 200, 128]), "1,-1,-1,1"


def table(tmp_path, *lines):
    (path := tmp_path / "model.csv").write_text("\n".join(lines))
    return path


def inter_area(model):
    [found] = swingwatch.analyze(ANDES / "ringdown.csv", compare=model).records
    return min(found.pairs, key=lambda pair: pair.frequency_hz or 99)


def test_the_eigenvalues_of_andes_match_its_own_nonlinear_ringdown():
    pair = inter_area(ANDES / "eigenvalues.csv")
    assert (pair.model_frequency_hz, pair.model_damping_pct) == (0.647, 3.43)
    assert abs(pair.difference_hz) < 0.002 and abs(pair.difference_pct) < 0.1
    assert pair.likeness > 0.9 and pair.finding == "inside the interval"


def test_a_model_with_twice_the_decay_is_said_to_have_too_much_damping(tmp_path):
    model = pd.read_csv(ANDES / "eigenvalues.csv")
    model.assign(real=2 * model.real).to_csv(tmp_path / "hopeful.csv", index=False)
    pair = inter_area(tmp_path / "hopeful.csv")
    assert pair.finding == "too much damping"
    assert pair.difference_pct == pytest.approx(3.4, abs=0.1)


def test_a_shape_tells_close_modes_apart_whatever_each_records_zero_of_phase(tmp_path):
    turned = bytes(byte if at % 2 == 0 else byte + 64 for at, byte in enumerate(NORTH_SOUTH))
    shapes = NORTH_SOUTH, turned
    records = [record(at, mode(0.25, 6, shape=s), series="ambient") for at, s in enumerate(shapes)]
    head = "Name,frequency_hz,damping_pct,north,EAST,South,West"
    rows = f"EW,0.25,6,{EAST_WEST}", "NS,0.27,9,0.7+0.7i,0.6 + 0.6i,(-0.7-0.7j),-0.6-0.6j"
    pair, alone = check_records(records, NAMES, table(tmp_path, head, *rows)).matches
    assert (pair.model, pair.difference_hz, pair.difference_pct) == ("NS", 0.02, 3)
    assert (alone.model, alone.finding) == ("EW", "found only in the model")
    unpaired, _ = check_records(records, NAMES, table(tmp_path, head, rows[0])).matches
    assert unpaired.model is None and "other shapes" in unpaired.finding


def test_an_excluded_areas_part_of_a_shape_is_not_used(tmp_path):
    shape, lying = NORTH_SOUTH[:6] + bytes([255, 0]), [Exclusion(3, "outlier")]
    records = [record(0, mode(shape=shape), contributing=[0, 1, 2], excluded=lying)]
    path = table(tmp_path, "frequency_hz,damping_pct,North,East,South,West", "0.25,8,1,.8,-1,-.8")
    assert check_records(records, NAMES, path).matches[0].likeness == 1


def test_a_pair_by_frequency_alone_says_if_it_is_in_doubt(tmp_path):
    path = table(tmp_path, "frequency_hz,damping_pct", "0.25,8", "0.27,12", "0.26,60")
    [pair] = check_records([record(0, mode())], NAMES, path).matches
    assert "2 of the model's modes are near" in pair.finding


@pytest.mark.parametrize(
    ("lines", "words"),
    [
        (["hz,zeta", "1,2"], "columns real and imag"),
        (["real,imag,G1", "-0.1,2,big", "-0.1,3,1"], "line 2: 'big' under 'g1' is not a number"),
        (["real,imag", "(0.1),2"], "'.0.1.' under 'real' may be negative"),
        (["Case 7", "", "real;imag", "-0,1;big"], "line 4: 'big' under 'imag'"),
        (["real,imag", "-0.1+2j,2"], "must not be complex"),
        (["real,imag (Hz)", "-0.1,2"], "columns real and imag"),
        (["real,imag", "-0.1,nan"], "is not a number"),
        (["real,imag", "-0,1,2,5"], "line 2: it has 4 cells"),
        (["real,imag,G1,g1", "-0.1,2,1,1"], "no heading twice"),
        (["real,imag", "0,0", "-5,0", "", "-0.1,-2"], "has no mode"),
    ],
)
def test_a_bad_table_is_refused_with_the_reason(tmp_path, lines, words):
    with pytest.raises(UserError, match=words):
        read_eigenvalues(table(tmp_path, *lines))


@pytest.mark.parametrize(
    "lines",
    [
        ["name;real;imag;North", "NS;-0,1;2,5;0,3-0,1i"],
        ["name\treal\timag\tNorth", "NS\t-0.1\t2.5\t0.3-0.1j"],
        ["Winter peak", "sep=,", "name,real,imag,North", "  ", " NS\0,-0.1,2.5,(0.3-0.1j)"],
        ["name,real,imag,North,Remarks", "NS,-0.1,2.5,0.3-0.1j,checked"],
        ["State,name,Real,Imag,Damping [%],North", "speed of unit 1,NS,-0.1,2.5,4,0.3-0.1j"],
        ["name,Real (1/s),Imag. [rad/s],North", "NS,\N{MINUS SIGN}0.1,2.5j,0.3-0.1j"],
        ["name,real,imag,North,,", "NS,-0.1,2.5,0.3-0.1j,,,", "Total,-0.1,2.5,,,"],
    ],
    ids=["semicolons", "tabs", "title", "remarks", "ni10_words", "ni10_units_and_j", "ni10_totals"],
)
def test_a_table_is_read_alike_however_a_spreadsheet_has_saved_it(tmp_path, lines):
    plain = read_eigenvalues(table(tmp_path, "name,real,imag,North", "NS,-0.1,2.5,0.3-0.1j"))
    assert read_eigenvalues(table(tmp_path, *lines)) == plain


def test_shape_columns_that_name_no_area_are_named_in_the_finding(tmp_path):
    records = [record(0, mode(0.25, 6, shape=NORTH_SOUTH), series="ambient")]
    model = table(tmp_path, "frequency_hz,damping_pct,Nort,Bus 7,South,West", f"0.25,6,{EAST_WEST}")
    (pair,) = check_records(records, NAMES, model).matches
    assert pair.likeness is None and "paired by frequency alone" in pair.finding
    assert "nort" in pair.finding and "7" in pair.finding and "south" not in pair.finding
