"""Designs that lost to the ring of pairs. Run it with `python -m bench.days.designs`.

Each gets fresh fits at three moments of the same ordinary days, and the product's own certificate.
journal/ambient-groups.md has the outcome.
"""

import os
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from unittest.mock import patch

import numpy as np
from msgspec import structs

from bench.accuracy.report import table
from bench.days import cluster, peer
from bench.days.score import Score, score, summary
from bench.days.script import Day, make_day
from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.area.ambient.pairs import partners
from swingwatch.estimator.area.ambient.trace import PIECE_S, ticks
from swingwatch.estimator.area.ambient.votes import MeasuredPoles
from swingwatch.estimator.certify import ambient
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    MAX_LOCAL_MODES,
    LocalFit,
    hz_and_pct,
)
from swingwatch.estimator.outlooks import decode_outlooks, encode_outlooks
from swingwatch.estimator.tuning.certify import OWN_PCT
from swingwatch.record import Record

AREAS, SPAN_S, SEEDS, ENDS = 20, 3600, range(30), (2412, 4194, 5994)
PAIRS = partners(range(AREAS))


def merged(fits: list[LocalFit]) -> LocalFit:
    """One vote for each mode, weighted by precision. Its shape is not kept."""
    votes = np.concatenate([fit.modes for fit in fits])
    sources, slots = np.nonzero(np.arange(MAX_LOCAL_MODES) < [[len(fit.modes)] for fit in fits])
    outlooks = decode_outlooks([fit.outlooks for fit in fits], MAX_LOCAL_MODES)[sources, slots]
    hz, pct, groups = votes[:, HZ], votes[:, DAMPING_PCT], list[list[int]]()
    weights = (pct / votes[:, ERROR_PCT]) ** 4
    for row in np.argsort(-weights).tolist():
        free = (group for group in groups if sources[row] not in sources[group])
        apart_hz, group = min(((abs(hz[g[0]] - hz[row]), g) for g in free), default=(np.inf, []))
        if apart_hz > max(0.02, hz[row] * pct[row] / 200):
            groups.append(group := [])
        group.append(row)
    for group in groups:
        factor = np.average(pct[group], weights=weights[group]) / pct[best := group[0]]
        votes[best, HZ] = np.average(hz[group], weights=weights[group])
        votes[best, [DAMPING_PCT, ERROR_PCT]] *= factor
        for end in ("low_pct", "high_pct"):
            outlooks[end][best] *= factor
    kept = sorted((group[0] for group in groups[:MAX_LOCAL_MODES]), key=lambda row: hz[row])
    problem = MeasuredPoles(votes[kept]) if kept else None
    return LocalFit("too_uncertain", votes[kept], problem, outlooks=encode_outlooks(outlooks[kept]))


def with_pooled_figures(record: Record, poles: Complexes) -> Record:
    """Each figure moves towards the pooled fit's with its interval, as far as any box allows."""
    (hz, pct), modes = hz_and_pct(poles), []
    for mode in record.modes:
        apart_hz, (low, high) = abs(hz - mode.frequency_hz), mode.damping_interval_pct
        step = (pct[apart_hz.argmin()] - mode.damping_pct) * (apart_hz.min() < 0.03)
        step = float(np.clip(step, -OWN_PCT, OWN_PCT))
        moved = structs.replace(mode, damping_interval_pct=(low + step, high + step))
        modes.append(structs.replace(moved, damping_pct=mode.damping_pct + step))
    return structs.replace(record, modes=modes)


def records(day: Day, second: Day, end: int) -> dict[str, Record]:
    def fitted(own: Floats, other: Floats) -> cluster.Fits:
        span = slice(ticks(max(end - SPAN_S, 0)), ticks(end))
        fits = {
            a: fit_traces(own[a, span], other[a, span], None, end // PIECE_S - 1) for a in PAIRS
        }
        return {area: fit.local for area, fit in fits.items() if fit}

    def solved(spoiled: int, *fits: cluster.Fits) -> Record:
        votes = {area: merged([each[area] for each in fits]) for area in PAIRS}
        with patch.object(ambient, "VOTES_A_LIAR", spoiled):
            return cluster.solved(day, end + 8, SPAN_S, votes)

    givers = list(PAIRS.values())
    pairs = fitted(day.traces, day.traces[givers])
    nexts = {area: pairs[giver] for area, giver in PAIRS.items()}
    return {
        "pairs": (plain := solved(2, pairs)),
        "threes": solved(3, pairs, nexts),
        "fours": solved(4, pairs, nexts, {area: nexts[giver] for area, giver in PAIRS.items()}),
        "two channels": solved(
            2, pairs, fitted(day.traces, second.traces), fitted(day.traces, second.traces[givers])
        ),
        "pooled": with_pooled_figures(plain, np.array(peer.poles_at(day, end, SPAN_S // 2))),
        "told the truth": with_pooled_figures(plain, day.poles(end)),
    }


def scores(seed: int) -> dict[str, Score]:
    day, second = (make_day("ordinary", seed, AREAS, contrasts=flag) for flag in (False, True))
    by_end = [records(day, second, end) for end in ENDS]
    return {name: score(day, [each[name] for each in by_end]) for name in by_end[0]}


def main() -> None:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("spawn")) as pool:
        days = list(pool.map(scores, SEEDS))
    columns = {name: summary([day[name] for day in days]) for name in days[0]}
    rows = list(columns["pairs"])[:10]
    print(table(["", *columns], [[row, *(own[row] for own in columns.values())] for row in rows]))


if __name__ == "__main__":
    main()
