"""Ordinary names that a rule for rarer ones must leave alone."""

import numpy as np
import pandas as pd
import pytest
from support.forms import SOURCE, T, metered

from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.codec.components import wire
from swingwatch.phasor.codec.configuration import Phasor
from swingwatch.phasor.readers.labels import read_label

ASH = metered(SOURCE)


def read(columns):
    return Analyzer([{"time": T} | columns], Options()).recording


@pytest.mark.parametrize("heading", ["Va_Bus1_kV", "Ash_Vph1_kV", "Ash Voltage Phase 1 kV"])
def test_vi1_a_numbered_phase_in_kv_is_a_voltage(heading):
    assert read_label(heading).quantity == "voltage"


@pytest.mark.parametrize("marks", ["L1 L2 L3", "R S T", "R Y B"])
def test_vi2_a_feeders_three_phases_are_one_line(marks):
    names = [f"{head} {mark}" for head in ("U BUS", "I FEEDER") for mark in marks.split()]
    assert len(wire(tuple(Phasor(name, name[0] == "I") for name in names)).lines) == 1


def test_vi5_two_forms_of_a_frequency_are_one_station():
    both = {"Frequency (raw)": ASH["f"], "Frequency (filtered)": ASH["f"].round(4)}
    recording = read(both | {"MW": ASH["mw"]})
    assert any(recording.terminal_names(area) for area in recording.area_ids)


def test_vi6_a_set_point_is_no_line():
    recording = read({"Ash F": ASH["f"], "Ash MW": ASH["mw"], "Ash MW (setpoint)": 300 + T // 4})
    assert len(recording.terminal_names(0)) == 1


@pytest.mark.parametrize("heading", ["GPS Signal Power (dBm)", "Total Power (kVA)"])
def test_vi7_a_power_in_another_unit_does_not_refuse_the_file(heading):
    try:
        lines = read({"F": ASH["f"], "MW": ASH["mw"], heading: 120 + np.sin(T)}).terminal_names(0)
    except UserError:
        lines = ()
    assert len(lines) == 1


def test_vi10_a_sheet_of_currents_gives_no_voltage(tmp_path):
    sheets = {"Frequency": {"Ash Frequency": ASH["f"]}, "Current": {"Ash Magnitude": ASH["im"]}}
    with pd.ExcelWriter(path := tmp_path / "a.xlsx") as book:
        for title, columns in sheets.items():
            pd.DataFrame({"time": T} | columns).to_excel(book, sheet_name=title, index=False)
    found = Analyzer([path], Options()).recording.readings(0, 0, 20)
    assert all(own.voltage_kv is None for own in found)


@pytest.mark.parametrize("heading", ["Orange_VA1_kV", "Philadelphia_VA1_kV", "Va_Shanghai1_kV"])
def test_vx1_a_places_name_makes_no_angle_of_a_voltage(heading):
    assert read_label(heading).quantity == "voltage"
