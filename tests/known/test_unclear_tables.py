"""Open bugs in tables that can be read in two ways."""

import numpy as np
import pytest
from support.forms import SOURCE, T, metered, write_csv
from support.known import xfail_always

from swingwatch.errors import UserError
from swingwatch.phasor.recording import open_recording

ASH = metered(SOURCE)


@xfail_always(reason="IN120: a few steady volts without a unit pass for a generator's kV")
def test_in120_an_open_line_that_reads_a_steady_ten_volts(tmp_path):
    columns = {"time": T, "Ash:F": ASH["f"]}
    for bus, share in ("East", 10 / np.median(ASH["vm"])), ("West", 1):
        columns |= {f"Ash:{bus} VM": share * ASH["vm"], f"Ash:{bus} VA (deg)": ASH["va"]}
    columns |= {"Ash:North IM (A)": ASH["im"], "Ash:North IA (deg)": ASH["ia"]}
    mw = open_recording([write_csv(tmp_path / "a.csv", columns)]).terminals(0, 0, 60).mw
    assert np.allclose(mw, ASH["mw"], atol=0.5)


@xfail_always(reason="IN122: three decimals after the table's other mark pass for thousands")
def test_in122_a_small_power_with_points_beside_decimal_commas(tmp_path):
    rows = zip(T, ASH["f"], mw := 5 + np.sin(T), strict=True)
    lines = (f"{t:.4f};{hz:.5f};".replace(".", ",") + f"{power:.3f}" for t, hz, power in rows)
    (path := tmp_path / "a.csv").write_text("\n".join(["time;Ash F;Ash MW", *lines]))
    assert np.allclose(open_recording([path]).terminals(0, 0, 60).mw, mw, atol=0.01)


@xfail_always(reason="IN99: Data Valid is 0 or 1 for a good sample, and the more common one wins")
def test_in99_data_valid_that_is_mostly_bad(tmp_path):
    columns = {"time": T, "Ash:F": ASH["f"], "DataValid": 1 * (T < 20)}
    recording = open_recording([write_csv(tmp_path / "a.csv", columns)])
    assert (np.isnan(recording.samples(0, 0, 60)[0]) == (T >= 20)).all()


@pytest.mark.xfail(reason="IN143: an unused load such as 38,976 is refused", raises=UserError)
def test_in143_a_systems_load_with_a_thousands_separator(tmp_path):
    rows = (f'{t:.4f},{hz:.5f},"{39000 + t:,.0f}"' for t, hz in zip(T, ASH["f"], strict=True))
    (path := tmp_path / "a.csv").write_text("\n".join(["time,Ash F,System Load MW", *rows]))
    assert np.allclose(open_recording([path]).samples(0, 0, 60), ASH["f"], atol=1e-4)
