"""Open bugs in trios of currents, tables of several rates, and a pair's two reports."""

import numpy as np
import pandas as pd
from support.forms import EPOCH, T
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


@xfail_always(reason="XI5: unclear angles leave it to the names, which say phases")
def test_xi5_three_lines_that_add_up_to_nothing_stay_lines():
    phasors = Phasor("V1"), *(Phasor(f"LINE {mark}", True) for mark in "ABC")
    station = Station("ASH", 1, format=FLOAT_PHASORS | FLOAT_FREQUENCY, phasors=phasors)
    blank = (layout := Layout(Configuration(1, (station,)))).encode([EPOCH], 60)
    values = np.array([1e5, 200, -150 + 110j, -50 - 110j], ">c8").tobytes()
    assert len(Layout(settled_by(layout, [blank[:16] + values + blank[-10:]])).terminal_names) == 3


@xfail_always(reason="XI8: a faster MW between the frequency's stamps is not filtered")
def test_xi8_a_faster_power_off_the_grid_gains_no_slow_swing(tmp_path):
    noise = np.random.default_rng(0).normal(0, 1, len(T))
    mw = 300 + noise / 10 + 40 * np.sin(2 * np.pi * 9.3 * T)
    parts = (
        pd.DataFrame({"time": EPOCH + T, "tag": "Ash:Frequency", "value": 60 + noise / 1e3})[::3],
        pd.DataFrame({"time": EPOCH + T + 0.012, "tag": "Ash:MW", "value": mw}),
    )
    pd.concat(parts).sort_values("time").to_csv(path := tmp_path / "a.csv", index=False)
    (found,) = Study([path], Options()).recording.terminals(0, EPOCH + 10, EPOCH + 30).mw
    assert 2 * abs(np.mean((found - 300) * np.exp(2j * np.pi * 0.7 * T[:600]))) < 2


@xfail_always(reason="XI9: a report does not say how few samples it rests on")
def test_xi9_a_starting_standbys_rough_reading_is_an_echo():
    starting, whole = np.zeros((2, 1), SWING)
    starting["hz"], starting["width_hz"], starting["mw"] = 0.66, 0.3, 46
    whole["hz"], whole["width_hz"], whole["mw"] = 0.7, 0.05, 40
    assert are_told(starting, whole, NOTABLY_LARGER)
