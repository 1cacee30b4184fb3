"""A ringdown whose damping falls, and which is too faint for any area to report as a swing."""

import json

import numpy as np
import pytest

from swingwatch.cli.main import dispatch


@pytest.mark.slow
def test_a_faint_mode_that_falls_to_two_percent_raises_its_alarm(tmp_path, capsys):
    chance, times_s = np.random.default_rng(23), np.arange(76 * 30) / 30
    since_s, rad_per_s = (times_s - 22).clip(0), 2 * np.pi * 0.3
    damping = np.interp(since_s, [6, 12], [0.06, 0.02]) * (times_s > 22)
    swing_mhz = 4 * np.exp(-np.cumsum(damping) * rad_per_s / 30) * np.sin(rad_per_s * since_s)
    stations_mhz = [
        swing_mhz * chance.uniform(0.4, 1.2) * (-1) ** (n // 3) + chance.normal(0, 0.02, 76 * 30)
        for n in range(12)
    ]
    table = np.c_[times_s, 60 + 1e-3 * np.transpose(stations_mhz)]
    header = ",".join(["time", *(f"S{n} Frequency" for n in range(12))])
    np.savetxt(file := tmp_path / "fall.csv", table, "%.6f", ",", header=header, comments="")
    dispatch(["analyze", str(file), "--alarms", "--json", "--jobs=1", "--max-hostile=1"])
    levels = [json.loads(line)["alarm"]["level"] for line in capsys.readouterr().out.splitlines()]
    assert "emergency" in levels
