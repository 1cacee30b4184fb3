"""Open bugs in trios of currents, tables of several rates, and a pair's two reports."""

import numpy as np
from support.forms import EPOCH
from support.known import xfail_always

from swingwatch.estimator.model import SWING, are_told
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


@xfail_always(reason="XI5: a nearly balanced line gives the same values")
def test_xi5_three_lines_that_add_up_to_nothing_stay_lines():
    phasors = Phasor("V1"), *(Phasor(f"LINE {mark}", True) for mark in "ABC")
    station = Station("ASH", 1, format=FLOAT_PHASORS | FLOAT_FREQUENCY, phasors=phasors)
    blank = (layout := Layout(Configuration(1, (station,)))).encode([EPOCH], 60)
    values = np.array([1e5, 200, -110 + 170j, -90 - 170j], ">c8").tobytes()
    assert len(Layout(settled_by(layout, [blank[:16] + values + blank[-10:]])).terminal_names) == 3


@xfail_always(reason="XI9: a report does not say how few samples it rests on")
def test_xi9_a_starting_standbys_rough_reading_is_an_echo():
    starting, whole = np.zeros((2, 1), SWING)
    starting["hz"], starting["width_hz"], starting["mw"] = 0.66, 0.3, 46
    whole["hz"], whole["width_hz"], whole["mw"] = 0.7, 0.05, 40
    assert are_told(starting, whole, NOTABLY_LARGER)
