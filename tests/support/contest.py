"""The recordings of the 2021 IEEE-NASPI Oscillation Source Location Contest.

They state no licence, so the project keeps no copy. Set SWINGWATCH_CONTEST to a clone of
https://github.com/Bugsydor/Energy-Senior-Project, which holds them.
"""

import csv
import os
import re
import subprocess

import numpy as np
import pytest

import swingwatch

CLONE = os.environ.get("SWINGWATCH_CONTEST")
CASES = "77255fe:2021_IEEE_NASPI_OSL_Contest_Data_Set"
SAME_PLACE = {"INTERM1G": "INTERMT", "SJUAN G4": "SAN JUAN", "NAVAJO 2": "NAVAJO"}
BASE_KVA = 1e5

MARKS = [pytest.mark.slow, pytest.mark.skipif(not CLONE, reason="SWINGWATCH_CONTEST is unset")]


def read(case, name):
    command = ["git", "-C", CLONE, "show", f"{CASES}/Case{case}/{name}.txt"]
    head, *rows = subprocess.check_output(command, text=True).splitlines()
    return dict(zip(re.findall("'([^']*)'", head), np.loadtxt(rows).T, strict=True))


def events_near(case, hz, folder):
    """The four per-unit files become one table of terminals, with an area for each substation."""
    va, vm, ia, im = (read(case, n) for n in ("BusVolAng", "BusVolMag", "LinCurAng", "LinCurMag"))
    columns, areas = [("Time", "T", "sec", *va.pop("Time"))], {}
    place = {bus: SAME_PLACE.get(bus[5:17].strip(), bus[5:17].strip()) for bus in va}
    for bus in va:
        kv = float(bus[17:])
        for line in [line for line in ia if line.startswith(bus)] or [None]:
            name = "B" + "-".join(line.split("|")[::2]).strip() if line else "B" + bus[:4]
            areas[name] = min(other[:4] for other in va if place[other] == place[bus])
            columns += [(name, "VM", "KV", *vm[bus] * kv / 3**0.5), (name, "VA", "DEG", *va[bus])]
            if line:
                amperes = im[line] * BASE_KVA / 3**0.5 / kv
                columns += [(name, "IM", "A", *amperes), (name, "IA", "DEG", *ia[line])]
    with (folder / "case.csv").open("w", newline="") as file:
        csv.writer(file).writerows(zip(*columns, strict=True))
    events = swingwatch.analyze(folder / "case.csv", area_map=areas).events
    return [event for event in events if abs(event.frequency_hz - hz) <= 0.05]
