"""Makes the files of tests/offline/andes from Kundur's two-area case, as ANDES ships it.

    python bench/andes_case.py FOLDER [MINUTES]

Run it where `andes` is installed. With MINUTES, it also writes the linear model's ambient swings.
The function `eigenvalues` is the recipe for a planner's own case.
"""

import sys
from importlib import import_module
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from scipy import linalg

andes = import_module("andes")
NAMES, RATE, EPOCH = ["G1", "G2", "G3", "G4"], 30, 1_780_300_800


def case() -> Any:
    system = andes.load(andes.get_case("kundur/kundur_full.xlsx"), setup=False, no_output=True)
    system.Toggle.u.v[0] = 0  # the case's own trip of a line would change the modes
    system.add("Fault", {"bus": 7, "tf": 2.0, "tc": 2.05, "xf": 0.05})
    system.setup()
    system.PFlow.run()
    return system


def eigenvalues(system: Any) -> pd.DataFrame:
    system.EIG.run()
    poles, vectors = np.linalg.eig(np.array(system.EIG.As))
    shapes = pd.DataFrame(vectors[_speeds(system)].T, columns=NAMES)
    return shapes.assign(real=poles.real, imag=poles.imag)


def _speeds(system: Any) -> list[int]:
    names = list(system.EIG.x_name)
    return [names.index(system.dae.x_name[at]) for at in system.GENROU.omega.a]


def recording(times_s: Any, speeds_pu: Any) -> pd.DataFrame:
    hz = 60 * speeds_pu + np.random.default_rng(0).normal(0, 1e-4, speeds_pu.shape)
    columns = [f"{name} frequency (Hz)" for name in NAMES]
    return pd.DataFrame(hz, pd.Index(EPOCH + times_s, name="Time"), columns)


def ringdown(system: Any) -> pd.DataFrame:
    system.TDS.config.tf, system.TDS.config.tstep = 25, 1 / 120
    system.TDS.run()
    times_s, run = np.arange(25 * RATE) / RATE, system.dae.ts
    speeds = [np.interp(times_s, run.t, run.x[:, at]) for at in system.GENROU.omega.a]
    return recording(times_s, np.transpose(speeds))


def ambient(system: Any, minutes: int) -> pd.DataFrame:
    step, speeds = linalg.expm(np.array(system.EIG.As) / RATE), _speeds(system)
    state, pushes = np.zeros(len(step)), np.random.default_rng(1)
    rows = np.empty((minutes * 60 * RATE, len(speeds)))
    for row in rows:
        state = step @ state
        state[speeds] += pushes.normal(0, 3e-6, len(speeds))
        row[:] = 1 + state[speeds]
    return recording(np.arange(len(rows)) / RATE, rows)


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    eigenvalues(linear := case()).round(5).to_csv(folder / "eigenvalues.csv", index=False)
    ringdown(case()).to_csv(folder / "ringdown.csv", float_format="%.5f")
    for minutes in sys.argv[2:]:
        ambient(linear, int(minutes)).to_csv(folder / "ambient.csv", float_format="%.5f")
