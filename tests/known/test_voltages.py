"""Open bugs in the choice of a voltage, where the names do not show which is a line's."""

import numpy as np
import pytest
from support.forms import SOURCE, T, metered, write_csv
from support.known import xfail_always

from swingwatch.phasor.codec.components import voltage_choice
from swingwatch.phasor.codec.configuration import Phasor
from swingwatch.phasor.codec.voltages import first_live
from swingwatch.phasor.recording import open_recording

ASH = metered(SOURCE)


def assert_power_beside(folder, first_share):
    """The line's voltage is the station's second."""
    columns = {"time": T, "Ash:F": ASH["f"]}
    for bus, share in ("East", first_share), ("West", 1):
        columns |= {f"Ash:{bus} VM (V)": share * ASH["vm"], f"Ash:{bus} VA (deg)": ASH["va"]}
    columns |= {"Ash:North IM (A)": ASH["im"], "Ash:North IA (deg)": ASH["ia"]}
    mw = open_recording([write_csv(folder / "a.csv", columns)]).terminals(0, 0, 60).mw
    assert np.allclose(mw, ASH["mw"], atol=0.5)


@xfail_always(reason="CL54: an open line with a large induced voltage passes for a lower level")
def test_cl54_an_open_line_that_reads_a_tenth(tmp_path):
    assert_power_beside(tmp_path, 0.1)


@xfail_always(reason="IN97: a current whose name matches no voltage takes the first")
def test_in97_two_levels_that_no_name_tells_apart(tmp_path):
    assert_power_beside(tmp_path, 500 / 230)


@xfail_always(reason="CL54: a dead voltage of a few kV and a live one look the same")
@pytest.mark.parametrize(
    ("names", "volts"),
    [(("EAST V1", "BUS V1"), (1500, 132_790)), (("BUS V1", "EAST V1"), (132_790, 2400))],
    ids=["dead", "live"],
)
def test_cl54_a_lines_own_voltage_of_a_few_kv(names, volts):
    choice = voltage_choice((*map(Phasor, names), Phasor("EAST I1", is_current=True)), 2)
    assert first_live(np.array(volts, float)[:, None], [choice]).item() == 1
