"""Gives a recording to any release's `analyze`, in a process of that release."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np

from bench.unseen.grid import RATE, SENSORS
from swingwatch.arrays import Floats

Json = dict[str, Any]
GRID_ALARMS = {
    *("growing", "forced", "sustained", "poorly_damped"),
    *("low_damping", "withheld", "split", "unconfirmed"),
}
PROGRAM = """
import sys, swingwatch, msgspec
found = swingwatch.analyze(sys.argv[1])
sys.stdout.buffer.write(msgspec.json.encode([found.records, found.alarms]))
"""


def analyze(python: str, hz: Floats) -> tuple[list[Json], list[Json]]:
    """The records, and the changes of the alarms about the grid."""
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "case.npz"
        np.savez(path, freq_hz=hz, area_of_sensor=np.arange(len(hz)) // SENSORS, rate=RATE)
        printed = subprocess.check_output([python, "-c", PROGRAM, path], cwd=folder)
    records, changes = json.loads(printed)
    alarms = [change["alarm"] for change in changes]
    return records, [alarm for alarm in alarms if alarm["kind"] in GRID_ALARMS]


def misleads(mode: Json, true_hz: Floats, true_pct: Floats) -> bool:
    near = abs(true_hz - mode["frequency_hz"]) <= 0.03
    off = abs(true_pct - mode["damping_pct"])
    return not (near & (off <= max(1, 3 * mode["standard_error_pct"]))).any()


def share(part: float, whole: float) -> str:
    return f"{100 * part / whole:.2f}% ({part:.0f} of {whole:.0f})" if whole else "none"
