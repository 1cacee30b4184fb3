"""Exports whose headings, dates or variables once hid what they hold."""

import numpy as np
import pandas as pd
import pytest
import scipy.io

import swingwatch
from swingwatch.phasor.recording import open_recording

TIMES = np.arange(1200) / 30
HZ = 60 + np.random.default_rng(1).normal(0, 3e-4, 1200)


@pytest.mark.parametrize(
    "heading", ["ASH {kind}{n} {half} {c}MagAng", "ASH_{kind}_{half}_{c}MagAng"]
)
def test_ni6_a_micro_pmus_magnitudes_are_not_read_as_angles(tmp_path, heading):
    columns, rng = {"Timestamp": TIMES, "ASH Frequency": HZ}, np.random.default_rng(2)
    amperes = (200 + 30 * np.sin(2 * np.pi * 1.2 * TIMES)) / 0.4
    for kind, letter, size in ("Voltage", "L", 4e5 / 3), ("Current", "C", amperes):
        for n in range(3):
            own = {"kind": kind, "n": n, "c": f"{letter}{n + 1}"}
            columns[heading.format(half="Angle", **own)] = 4 * TIMES - 120 * n + 120
            columns[heading.format(half="Magnitude", **own)] = size * rng.normal(1, 1e-4, 1200)
    pd.DataFrame(columns).to_csv(tmp_path / "a.csv", index=False)
    [notice] = swingwatch.analyze(tmp_path / "a.csv").records[-1].notices
    assert notice.amplitude_mw == pytest.approx(30, rel=0.1)


@pytest.mark.parametrize("clock", ["09:05:4", "9:5:4"])
def test_ni13_comtrade_keeps_a_start_whose_parts_have_one_digit(tmp_path, clock):
    stamp = f"01/06/2026,{clock}.000000"
    head = "Historian,1,1999\n1,1A,0D\n1,Ash:Frequency,F,,Hz,0.00001,60,0,-99999,99999,1,1,P"
    (tmp_path / "a.cfg").write_text(f"{head}\n60\n1\n30,1200\n{stamp}\n{stamp}\nASCII\n1\n")
    rows = np.c_[1 + np.arange(1200), 1e6 * TIMES, 1e5 * (HZ - 60)]
    np.savetxt(tmp_path / "a.dat", rows, "%d", ",")
    assert open_recording([tmp_path / "a.cfg"]).start_s == 1_780_304_704


def test_ni14_a_longer_matlab_variable_is_named_and_hides_no_other(tmp_path, caplog):
    scipy.io.savemat(tmp_path / "a.mat", {"t": TIMES, "freq": HZ, "state": np.zeros(6001)})
    assert open_recording([tmp_path / "a.mat"]).end_s == pytest.approx(40, abs=0.1)
    assert "'state'" in caplog.text
