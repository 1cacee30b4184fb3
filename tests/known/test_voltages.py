"""Open bugs in the choice of a voltage, where the names do not show which is a line's."""

import numpy as np
import pytest
from support.forms import SOURCE, T, metered, write_csv
from support.known import xfail_always

from swingwatch.phasor.codec.components import voltage_choice
from swingwatch.phasor.codec.configuration import Phasor
from swingwatch.phasor.codec.voltages import first_live
from swingwatch.phasor.recording import open_recording
from tests.phasor.test_open_lines import NO_CURRENT, as_frames, last_mw_and_hz, live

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


@xfail_always(reason="CL80: a sound stand-in is not used while a line's own voltage comes and goes")
def test_cl80_a_lines_own_voltage_that_is_lost_for_a_quarter_of_the_time(tmp_path):
    volts, amperes = live(ASH)
    phasors = volts, np.where(T % 2 < 0.5, np.nan, volts), NO_CURRENT, amperes
    mw, _ = last_mw_and_hz(
        as_frames(tmp_path, ["BUS V1", "EAST V1", "WEST I1", "EAST I1"], phasors)
    )
    np.testing.assert_allclose(mw, ASH["mw"], atol=0.5)


@xfail_always(reason="CL81: two live voltages of a few kV are both taken for dead")
def test_cl81_a_low_bus_and_its_line_beside_a_high_voltage():
    voltages = map(Phasor, ("BUS V1", "MOTOR V1", "HV V1"))
    choice = voltage_choice((*voltages, Phasor("MOTOR I1", is_current=True)), 3)
    assert first_live(np.array([[2400.0], [2400.0], [132_790.0]]), [choice]).item() != 2
