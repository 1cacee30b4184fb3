"""Open bugs in trios of currents, tables of several rates, and a pair's two reports."""

import numpy as np
import pandas as pd
from msgspec.structs import replace
from support.forms import EPOCH, T, comtrade, metered
from support.known import xfail_always

from swingwatch.estimator.model import SWING, are_told
from swingwatch.offline.study import Options, Study
from swingwatch.phasor.codec.configuration import (
    FLOAT_FREQUENCY,
    FLOAT_PHASORS,
    Configuration,
    Phasor,
    Station,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.trios import settled_by
from swingwatch.protocol.heard import NOTABLY_LARGER
from tests.phasor.test_copies import FIRST, SECOND, sent, table_of
from tests.phasor.test_table_phases import FREQUENCY, TURNS, mw_in, phasor


@xfail_always(reason="XI5: unclear angles leave it to the names, which say phases")
def test_xi5_three_lines_that_add_up_to_nothing_stay_lines():
    phasors = Phasor("V1"), *(Phasor(f"LINE {mark}", True) for mark in "ABC")
    station = Station("ASH", 1, format=FLOAT_PHASORS | FLOAT_FREQUENCY, phasors=phasors)
    blank = (layout := Layout(Configuration(1, (station,)))).encode([EPOCH], 60)
    values = np.array([1e5, 200, -150 + 110j, -50 - 110j], ">c8").tobytes()
    assert len(Layout(settled_by(layout, [blank[:16] + values + blank[-10:]])).terminal_names) == 3


@xfail_always(reason="XI9: a report does not say how few samples it rests on")
def test_xi9_a_starting_standbys_rough_reading_is_an_echo():
    starting, whole = np.zeros((2, 1), SWING)
    starting["hz"], starting["width_hz"], starting["mw"] = 0.66, 0.3, 46
    whole["hz"], whole["width_hz"], whole["mw"] = 0.7, 0.05, 40
    assert are_told(starting, whole, NOTABLY_LARGER)


@xfail_always(reason="XI8: a faster current is thinned with no filter")
def test_xi8_a_faster_current_gains_no_slow_swing(tmp_path):
    ash = metered(0)
    ash["im"] = 800 + 100 * np.sin(2 * np.pi * 9.7 * T)
    tags = {"f": "F", "vm": "VM (V)", "va": "VA (deg)", "im": "IM (A)", "ia": "IA (deg)"}
    parts = (
        pd.DataFrame({"time": EPOCH + T, "tag": f"Ash {tag}", "value": ash[key]})[
            :: 1 if "i" in key else 3
        ]
        for key, tag in tags.items()
    )
    pd.concat(parts).sort_values("time").to_csv(path := tmp_path / "a.csv", index=False)
    (found,) = Study([path], Options()).recording.terminals(0, EPOCH + 10, EPOCH + 30).mw
    assert 2 * abs(np.mean((found - found.mean()) * np.exp(2j * np.pi * 0.3 * T[:600]))) < 5


@xfail_always(reason="YA3: only A, B, C and their pairs are known as phases")
def test_ya3_a_current_of_l2_does_not_go_with_a_voltage_of_l1(tmp_path):
    channels = [FREQUENCY, *phasor("Voltage", 1, "L1"), *phasor("Current", 300 * TURNS[1], "L2")]
    assert mw_in(comtrade(tmp_path / "a.cfg", channels)) in ([], [300])


@xfail_always(reason="YR3: two PMUs with one voltage input are one station in a table")
def test_yr3_a_line_stays_under_its_own_stations_name_in_a_table():
    def next_bay(station):
        voltage, *lines = station.phasors
        lines = [replace(line, name=f"{line.name} UNIT4") for line in lines]
        return replace(station, name=f"B {station.name}", phasors=(voltage, *lines))

    other = replace(SECOND, stations=tuple(map(next_bay, FIRST.stations)))
    headings, *_ = table_of(sent(FIRST, "a"), sent(other, "b"))
    assert {each[:2] for each in headings if "UNIT4" in each} == {"B "}
