"""A quiet grid for 25 minutes, of which the last 15 are scored."""

from collections import Counter
from functools import cache

import numpy as np
from numpy.random import Generator

from bench.unseen import inputs
from bench.unseen.grid import RATE, SETTLE_S, Grid, Modes, measured_hz
from bench.unseen.product import Json, analyze, misleads, share
from swingwatch.arrays import Floats

FAMILIES = ("steady", "hums", "cycling_load", "close", "fall", "slide")
CASES = 24
SECONDS, SCORED_FROM_S, CHANGE_S = 1500, 600, 900


def _tones(rng: Generator, grid: Grid, family: str, t: Floats) -> Floats:
    power = np.zeros((len(t), grid.areas))
    for _ in range({"hums": 3, "cycling_load": 1}.get(family, 0)):
        hum = family == "hums"
        hz = rng.uniform(0.15, 1.5) if hum else rng.uniform(0.04, 0.15)
        shape = inputs.tone(rng, t, hz, "wandering" if hum else "square")
        shape *= inputs.pulse(t, rng.uniform(0, 900), rng.uniform(300, 1200))
        mhz = rng.uniform(0.1, 0.8) if hum else rng.uniform(1, 4)
        power += inputs.sized(grid, shape, int(rng.integers(grid.areas)), mhz, 1, hz)
    return power


def _range(entry: Json) -> list[float] | None:
    return entry.get("damping_interval_pct") or entry.get("damping_range_pct")


def score(python: str, family: str, rng: Generator) -> Counter[str]:
    grid = Grid(rng, int(rng.choice([12, 20])), family == "close")
    t, weak = inputs.times(SETTLE_S + SECONDS), int(rng.integers(grid.slow))
    loads = grid.random_loads(rng, SETTLE_S + SECONDS, rng.uniform(0.3, 0.9))
    poor, sinking_s = grid.ratios, {"fall": 1, "slide": rng.uniform(180, 400)}.get(family)
    if sinking_s:
        grid.ratios = grid.ratios_for(weak, rng.uniform(7, 11))
        poor = grid.ratios_for(weak, rng.uniform(1, 2))

    def progress(second: float) -> float:
        return round(float(np.clip((second - CHANGE_S) / (sinking_s or np.inf), 0, 1)), 2)

    def ratios(part: float) -> Floats:
        return np.asarray(grid.ratios + part * (poor - grid.ratios))

    @cache
    def modes_at(part: float) -> Modes:
        return grid.modes(ratios(part))

    def last_minute_pct(end: float) -> Floats:
        return np.array([modes_at(progress(end - ago)).damping_pct for ago in range(0, 61, 10)])

    power = _tones(rng, grid, family, t)
    states = grid.run(power, loads, lambda second, _: ratios(progress(second - SETTLE_S)))
    speeds = grid.speeds_mhz(states).sum(2)[SETTLE_S * RATE :]
    records, alarms = analyze(python, measured_hz(rng, speeds, rng.uniform(0.1, 0.6)))

    count: Counter[str] = Counter()
    modes, readings = modes_at(0), []  # each reading is a time, a true mode and a range
    for record in sorted(records, key=lambda record: record["window"]["end"]):
        end = record["window"]["end"]
        natural = [mode for mode in record["modes"] if mode["kind"] == "natural"]
        for entry in record["withheld"] + natural:
            k = modes.nearest(entry["frequency_hz"])
            if (found := _range(entry)) and abs(entry["frequency_hz"] - modes.hz[k]) <= 0.03:
                readings.append((end, k, found))
        for mode in natural if record["series"] == "ambient" and end >= SCORED_FROM_S else ():
            count["figures"] += 1
            count["misleading"] += all(misleads(mode, modes.hz, p) for p in last_minute_pct(end))
    for now in range(SCORED_FROM_S, SECONDS, 2):
        shown = {k: found for end, k, found in readings if now - 60 <= end <= now}
        count["looks"] += grid.slow
        for k, (low, high) in ((k, found) for k, found in shown.items() if k < grid.slow):
            truth = last_minute_pct(now)[:, k]
            holds = bool(low <= truth.max() and truth.min() <= high)
            narrow = bool(high - low <= max(4, truth[0] / 2))
            count["shown"] += 1
            count["held"] += holds
            count["covered"] += holds and (narrow or low >= 5 or high <= 5)
            count["narrow"] += holds and narrow
            count["falsely_safe_s"] += 2 * bool(truth[0] < 3 and low > 5)
    warned = [SECONDS]
    for alarm in (alarm for alarm in alarms if alarm["kind"] in ("low_damping", "withheld")):
        k = modes.nearest(alarm["frequency_hz"])
        if last_minute_pct(alarm["changed_at"])[:, k].min() > 5.5:
            count["cases_with_false_warnings"] = 1
        elif k == weak:
            warned.append(alarm["changed_at"])
    if sinking_s:
        under_3 = next(s for s in range(SECONDS) if modes_at(progress(s)).damping_pct[weak] < 3)
        count.update(sinkings=1, warning_s=round(max(min(warned) - under_3, 0)))
    return count


def summary(count: Counter[str]) -> str:
    sinkings = (
        f", mean warning {count['warning_s'] / n:.0f} s,"
        f" falsely safe for {count['falsely_safe_s'] / n:.0f} s"
        if (n := count["sinkings"])
        else ""
    )
    return (
        f"covered {count['covered'] / count['looks']:.1%},"
        f" narrow {count['narrow'] / count['looks']:.1%},"
        f" hold {count['held'] / max(count['shown'], 1):.1%},"
        f" misleading {share(count['misleading'], count['figures'])},"
        f" cases with false warnings {count['cases_with_false_warnings']}{sinkings}"
    )
