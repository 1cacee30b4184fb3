"""Brackets in a heading may hold a unit, a name, or a form of the signal."""

import pytest
from support.forms import SOURCE, T, metered

from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.signal_map import parse_map

ASH = metered(SOURCE)


def read(columns, **options):
    return Analyzer([{"time": T} | columns], Options(**options)).recording


@pytest.mark.parametrize("names", ["ABCD", "NSEW"])
def test_vi9_a_station_whose_letter_is_a_unit_is_read(names):
    columns = {}
    for at, name in enumerate(names):
        columns |= {f"Frequency ({name})": metered(at)["f"], f"MW ({name})": metered(at)["mw"]}
    recording = read(columns)
    assert "".join(recording.area_names.values()) == names
    assert [len(recording.terminal_names(area)) for area in range(4)] == [1] * 4


def beside_the_plain_heading(text, **options):
    columns = {"Ash F": ASH["f"], "Elm F": metered(0)["f"], "Ash MW": ASH["mw"]}
    return len(read(columns | {f"Ash MW ({text})": 300 + T // 4}, **options).terminal_names(0))


@pytest.mark.parametrize(
    "form",
    [
        "target",
        "SP",
        "AGC setpoint",
        "high limit",
        "5 min avg",
        "target 1",
        "SP2",
        "plan B",
        "tie schedule",
        "from SCADA",
    ],
)
def test_vx2_a_bracket_beside_the_plain_heading_is_no_line_unless_a_map_says_so(form, caplog):
    assert beside_the_plain_heading(form) == 1
    assert f"Ash MW ({form})" in caplog.text and "--map" in caplog.text
    assert beside_the_plain_heading(form, map=parse_map("channel,quantity\n*),mw")) == 2


@pytest.mark.parametrize(
    "name",
    ["Line 2", "to Oak", "Elm", "G1", "Elm 2", "from Elm", "Oak tie", "Unit 3", "B", "Oak line 2A"],
)
def test_vx2_a_bracket_that_names_a_line_is_one(name):
    assert beside_the_plain_heading(name) == 2


@pytest.mark.parametrize("heading", ["P", "Ash_Q", "POWR 101 TO 999 CKT 1", "VARS 101"])
def test_ou12_the_warning_for_a_power_with_no_unit_says_how_to_read_it(heading, caplog):
    read({"Ash F": ASH["f"], heading: ASH["mw"]})
    assert "may be a power" in caplog.text and "--map" in caplog.text
