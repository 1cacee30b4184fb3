"""Other ways to use the same traces. The two subspace fits have no defence, and meet no liars."""

from dataclasses import replace

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from bench.ambient import trial
from bench.ambient.cases import limit_pct
from bench.ambient.trial import SPAN_S, Outcome, Recorded
from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.trace import TICK_HZ
from swingwatch.estimator.model import LocalFit, hz_and_pct
from swingwatch.record import Mode, Withheld
from swingwatch.simulator.grid import Grid

# The best of a small search on the tuning grids.
CENTRAL_CHANNELS, CENTRAL_LAGS, CENTRAL_ORDER = 6, 16, 24
POOLED_LAGS, POOLED_ORDER = 20, 16
ASSUMED_LIMITS = 2.0  # these methods give no error, so they are lent this multiple of the limit


def compare(recorded: Recorded) -> dict[str, Outcome]:
    case, hostile, traces = recorded.case, recorded.hostile, np.nan_to_num(recorded.traces)
    opposite = {area: (area + case.areas // 2) % case.areas for area in range(case.areas)}

    def judged(modes: list[Mode], withheld: list[Withheld]) -> Outcome:
        return trial.judge(str(case), recorded.truth, modes, withheld, SPAN_S)

    def self_reliant(fits: list[LocalFit]) -> Outcome:
        """A liar then spoils one vote, which the ambient rule allows for at half the budget."""
        verdict = trial.solve_attacked(fits, hostile, case.seed, -(-len(hostile) // 2))
        return judged(verdict.modes, verdict.withheld)

    far_ends = traces[_far_ends(case.world().grid)]
    return {
        "a ring of pairs": trial.attacked(recorded),
        "the same with no sensor noise": trial.attacked(trial.record(replace(case, noisy=False))),
        "disjoint pairs": trial.attacked(recorded, pairs=opposite),
        "each area alone": self_reliant(list(map(trial.fit, traces))),
        "each area and its best line": self_reliant(list(map(trial.fit, traces, far_ends))),
        "pooled covariances": judged(_picked(pooled_covariances(traces), recorded), []),
        "central subspace": judged(_picked(central_subspace(traces), recorded), []),
    }


def _far_ends(grid: Grid) -> list[int]:
    """A line's flow, measured perfectly, gives the frequency at its far end. Ties come first."""
    return [
        max(grid.neighbours(area).tolist(), key=lambda far: grid.region[far] != grid.region[area])
        for area in range(grid.areas)
    ]


def pooled_covariances(traces: Floats) -> Complexes:
    """What consensus would converge to: one predictor of every area's own covariances.

    The areas' traces never meet, so it knows nothing of who swings against whom.
    """
    rows = sliding_window_view(traces / traces.std(1, keepdims=True), 2 * POOLED_LAGS, 1)
    grams = rows.mT @ rows
    past = np.linalg.cholesky(grams[:, :POOLED_LAGS, :POOLED_LAGS])
    hankels = np.linalg.solve(past, grams[:, :POOLED_LAGS, POOLED_LAGS:])
    stacked = hankels.reshape(-1, POOLED_LAGS)
    return _poles(np.linalg.svd(stacked, full_matrices=False)[2][:POOLED_ORDER].T, 1)


def central_subspace(traces: Floats) -> Complexes:
    """Covariance-driven, with canonical weights, on the traces' principal components."""
    channels = np.linalg.svd(traces, full_matrices=False)[2][:CENTRAL_CHANNELS]
    rows = sliding_window_view(channels, 2 * CENTRAL_LAGS, 1).transpose(1, 2, 0)
    rows = rows.reshape(len(rows), -1)
    gram, half = rows.T @ rows, rows.shape[1] // 2
    past, future = np.linalg.cholesky(gram[:half, :half]), np.linalg.cholesky(gram[half:, half:])
    weighted = np.linalg.solve(future, np.linalg.solve(past, gram[:half, half:]).T)
    return _poles(future @ np.linalg.svd(weighted)[0][:, :CENTRAL_ORDER], len(channels))


def _poles(observability: Floats, channels: int) -> Complexes:
    step = np.linalg.lstsq(observability[:-channels], observability[channels:])[0]
    return np.asarray(TICK_HZ * np.log(np.linalg.eigvals(step).astype(complex)))


def _picked(poles: Complexes, recorded: Recorded) -> list[Mode]:
    """The truth picks the nearest to each mode that is seen, which makes these ceilings."""
    modes = []
    for true, seen in zip(recorded.truth.poles, recorded.truth.seen, strict=False):
        hz, pct = map(float, hz_and_pct(poles[abs(poles - true).argmin()]))
        error_pct = ASSUMED_LIMITS * limit_pct(true, SPAN_S)
        modes += seen * [
            Mode(
                frequency_hz=hz,
                damping_pct=pct,
                damping_interval_pct=(pct - 1.96 * error_pct, pct + 1.96 * error_pct),
                standard_error_pct=error_pct,
                amplitude_mhz=0,
                kind="natural",
                witnesses=0,
            )
        ]
    return modes
