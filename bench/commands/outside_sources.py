"""How often energy flow names the source of recorded forced swings, told their frequency."""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from swingwatch.arrays import LEAD_S, RATE_HZ, WINDOW_S, Floats, Terminals
from swingwatch.errors import UserError
from swingwatch.estimator.area.energy_flow import energy_flows
from swingwatch.estimator.certify.sources import find_source
from swingwatch.phasor.recording import open_recording

SPAN_S, LENGTH_S = LEAD_S + WINDOW_S, 84
ENDS_S = range(56, LENGTH_S + 1, 4)
OUTCOMES = "right", "wrong", "nobody"
PLANTS_IN_AN_AREA = 3

Areas = dict[int, Floats]  # [quantity, terminal, sample]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, help="of NAME.csv.gz with NAME.json, with currents")


def run(options: argparse.Namespace) -> None:
    truths = {path: json.loads(path.read_text()) for path in sorted(options.folder.glob("*.json"))}
    brakes = {t["grid"]: (path, t) for path, t in truths.items() if t["kind"] == "brake"}
    ringdowns = {grid: _change(_read(path)[1], t["start_s"]) for grid, (path, t) in brakes.items()}
    tallies: dict[str, Counter[str]] = defaultdict(Counter)
    for path, truth in truths.items():
        if truth["forced_hz"]:
            stations, readings = _read(path)
            source = stations.index(truth["source_station"])
            for case, areas, area in _cases(readings, source, ringdowns.get(truth["grid"])):
                for end_s in ENDS_S:
                    named = _named(areas, truth["forced_hz"], end_s)
                    tallies[case][OUTCOMES[2 if named is None else named != area]] += 1
    if not tallies:
        raise UserError(f"{options.folder} holds no forced swing with its source")
    print("| Case | " + " | ".join(OUTCOMES) + " |\n|---|---|---|---|")
    for case, tally in tallies.items():
        print(f"| {case} | " + " | ".join(str(tally[outcome]) for outcome in OUTCOMES) + " |")


def _read(answer: Path) -> tuple[list[str], Floats]:
    recording = open_recording([answer.with_suffix(".csv.gz")])
    metered = {a: t for a in recording.area_ids if (t := recording.terminals(a, 0, LENGTH_S))}
    rows = [[t.mw[0], t.mvar[0], t.voltage_kv[0], t.angle_rad[0]] for t in metered.values()]
    readings = np.reshape(rows, (len(rows), 4, LENGTH_S * RATE_HZ)).swapaxes(0, 1)
    return [recording.area_names[area] for area in metered], readings


def _change(readings: Floats, start_s: float) -> Floats:
    """What an event added to each reading. The grid is nearly linear, so events can be summed."""
    if not readings.size:
        return readings
    readings[3], first = np.unwrap(readings[3]), round(start_s * RATE_HZ) - 10
    change = readings - readings[..., first - 90 : first].mean(-1, keepdims=True)
    change[..., :first] = 0
    return np.asarray(np.nan_to_num(change))


def _cases(
    readings: Floats, source: int, ringdown: Floats | None
) -> Iterator[tuple[str, Areas, int]]:
    def plants(readings: Floats, without: int = -1) -> Areas:
        return {at: readings[:, at : at + 1] for at in range(readings.shape[1]) if at != without}

    yield "as recorded", plants(readings), source
    yield "the source has no PMU", plants(readings, source), source
    if ringdown is not None and ringdown.shape == readings.shape:
        yield "a brake rings the modes", plants(readings + ringdown), source
        yield "both", plants(readings + ringdown, source), source
    mixed = readings.copy()
    mixed[:2, np.random.default_rng(source).random(readings.shape[1]) < 0.5] *= -1
    yield "half of the currents are counted inwards", plants(mixed), source
    firsts = range(0, readings.shape[1], PLANTS_IN_AN_AREA)
    grouped = {at: readings[:, at : at + PLANTS_IN_AN_AREA] for at in firsts}
    yield "three plants make an area", grouped, source - source % PLANTS_IN_AN_AREA


def _named(areas: Areas, hz: float, end_s: int) -> int | None:
    span = slice((end_s - SPAN_S) * RATE_HZ, end_s * RATE_HZ)
    flows = {
        area: energy_flows(Terminals(("unit",) * own.shape[1], *own[..., span]), [hz])[0].flows
        for area, own in areas.items()
    }
    source = find_source(flows, {})
    return source.area if source else None
