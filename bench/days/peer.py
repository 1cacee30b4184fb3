"""The best central peer: subspace identification with canonical weights, on all areas' traces.

It trusts every area. Its settings were tuned on other grids, for spans of 10 to 20 minutes.
"""

from collections.abc import Iterator

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy.signal import lfilter

from bench.days.script import WATCHED_S, Day
from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.trace import TICK_HZ, ticks
from swingwatch.estimator.model import hz_and_pct
from swingwatch.record import Mode, Record, Window

CHANNELS, LAGS, ORDERS = 12, 12, range(22, 45, 2)
NEAR, SHARE, ALIKE = 0.04, 0.6, 0.8  # of a pole that recurs: its place, the orders, its shape
ERROR_OVER_BOUND, EVERY_S = 1.5, 24


def records(day: Day, span_s: int) -> Iterator[Record]:
    for end in range(*WATCHED_S[day.kind], EVERY_S):
        modes = [_mode(pole, span_s) for pole in poles_at(day, end, span_s)]
        window = Window(end - span_s, end)
        yield Record(
            series="ambient", window=window, status="estimate", hostile_budget=0, modes=modes
        )


def poles_at(day: Day, end: int, span_s: int) -> list[complex]:
    traces = np.nan_to_num(day.traces[:, ticks(max(end - span_s, 0)) : ticks(end - 3)])
    return list(_recurring(_diagram(traces)))


def _mode(pole: complex, span_s: int) -> Mode:
    hz, pct = map(float, hz_and_pct(np.asarray(pole)))
    error_pct = ERROR_OVER_BOUND * 100 * (max(pct, 0.5) / 100 / pole.imag / span_s) ** 0.5
    return Mode(
        frequency_hz=hz,
        damping_pct=pct,
        damping_interval_pct=(pct - 1.96 * error_pct, pct + 1.96 * error_pct),
        standard_error_pct=error_pct,
        amplitude_mhz=0,
        kind="natural",
        witnesses=0,
    )


def _diagram(traces: Floats) -> list[tuple[Complexes, Complexes]]:
    """The poles of each order, and their shapes."""
    signals = lfilter([1], [1, -0.9], traces)
    signals = (signals - signals.mean(1, keepdims=True)) / signals.std(1, keepdims=True)
    y = np.linalg.eigh(signals @ signals.T)[1][:, ::-1][:, :CHANNELS].T @ signals
    rows = sliding_window_view(y, 2 * LAGS, 1).transpose(1, 2, 0).reshape(-1, 2 * LAGS * len(y))
    gram, half = rows.T @ rows, LAGS * len(y)
    past, future = np.linalg.cholesky(gram[:half, :half]), np.linalg.cholesky(gram[half:, half:])
    tied = np.linalg.solve(future, np.linalg.solve(past, gram[:half, half:]).T)
    left = future @ np.linalg.svd(tied)[0][:, : ORDERS[-1]]
    q, r = np.linalg.qr(left[: -len(y)])
    moved, diagram = q.T @ left[len(y) :], []
    for n in ORDERS:
        roots, vectors = np.linalg.eig(np.linalg.solve(r[:n, :n], moved[:n, :n]))
        poles = TICK_HZ * np.log(roots.astype(complex) + 1e-300)
        kept = (poles.imag > 0.6) & (poles.imag < 7) & (abs(poles.real) < 0.4 * poles.imag)
        shapes = (left[: len(y), :n] @ vectors)[:, kept]
        diagram.append((poles[kept], (shapes / np.linalg.norm(shapes, axis=0)).T))
    return diagram


def _recurring(diagram: list[tuple[Complexes, Complexes]]) -> Iterator[complex]:
    poles, shapes = (np.concatenate(part) for part in zip(*diagram, strict=True))
    of_order = np.repeat(np.eye(len(diagram)), [len(own) for own, _ in diagram], 0)
    alike = abs(poles[:, None] - poles) < NEAR * (abs(poles) + 1.5)
    alike &= abs(shapes @ shapes.conj().T) ** 2 >= ALIKE
    free = np.ones(len(poles), bool)
    while free.any():
        counts = ((alike & free) @ of_order > 0).sum(1) * free
        if counts.max() < SHARE * len(diagram):
            return
        members = alike[counts.argmax()] & free
        yield complex(np.median(poles[members].real), np.median(poles[members].imag))
        free &= ~alike[members].any(0)
