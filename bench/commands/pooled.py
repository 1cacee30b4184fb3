"""Puts the pooled fit beside three rivals, on ringdowns whose modes are known."""

import argparse
import json
import logging
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy.signal import fftconvolve

from bench.accuracy import peers
from bench.blend import fit_blend
from swingwatch.arrays import Complexes, Floats
from swingwatch.errors import UserError
from swingwatch.estimator.model import hz_and_pct
from swingwatch.estimator.pooled import fit_pooled
from swingwatch.offline.pooled import ERRORS_IN_INTERVAL, pool
from swingwatch.offline.signals import Signals
from swingwatch.phasor.recording import open_recording
from swingwatch.simulator.grid import BAND_HZ

RIGHT_HZ, RIGHT_PCT = 0.02, 1.0
WRONG_HZ, WRONG_PCT = 0.03, 2.0  # from every eigenvalue
LEAST_ENERGY_SHARE = 0.05  # for a mode to be wanted


@dataclass(frozen=True)
class Case:
    name: str
    signals_mhz: Floats
    wanted: Floats  # rows of Hz and %
    eigenvalues: Floats


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folders", nargs="+", type=Path, help="of NAME.csv.gz with NAME.json")
    parser.add_argument("--noise-mhz", type=float, default=0, help="added to every sample")
    parser.add_argument("--each", action="store_true", help="print every case's modes")


def _pencil(signals: Floats, modes: int) -> Complexes:
    lags = signals.shape[1] // 3
    hankel = sliding_window_view(signals, lags + 1, axis=1).reshape(-1, lags + 1)
    directions = np.linalg.svd(hankel, full_matrices=False)[2][: 2 * modes + peers.EXTRA_RANK].T
    roots = np.linalg.eigvals(np.linalg.lstsq(directions[:-1], directions[1:])[0])
    return np.asarray(np.log(roots.astype(complex)) / peers.STEP_S)


def _told_the_order(peer: peers.Peer) -> Callable[[Case], Complexes]:
    def fit(case: Case) -> Complexes:
        thin = fftconvolve(case.signals_mhz, peers.LOW_PASS[None], "valid", axes=1)
        thin = thin[:, :: peers.STRIDE] - thin[:, :: peers.STRIDE].mean(axis=0)
        thin -= thin.mean(axis=1, keepdims=True)
        return peers._strong(peer(thin, max(len(case.wanted), 1)), thin)

    return fit


METHODS = {
    "analyze --pooled": lambda case: (fit := fit_pooled(case.signals_mhz)).poles[fit.has_figure],
    "blend": lambda case: fit_blend(case.signals_mhz),
    "matrix pencil": _told_the_order(_pencil),
    "PyDMD BOPDMD": _told_the_order(peers.optimised_dmd),
}


def cases_in(folder: Path, noise_mhz: float) -> Iterator[Case]:
    """Modes over 1.1 Hz are left out, as the peers' filter removes them."""
    for path in sorted(folder.glob("*.json")):
        truth = json.loads(path.read_text())
        if "modes" in truth:
            start_s, every = truth["disturbance_end_s"], truth["modes"]
            wanted = [mode for mode in every if mode["energy_share"] >= LEAST_ENERGY_SHARE]
        elif truth["kind"] in ("trip", "line", "brake"):
            start_s, every, wanted = truth["stop_s"], truth["modes_after"], truth["centrally_found"]
        else:
            continue
        recording = open_recording([path.with_suffix(".csv.gz")])
        signals = pool(Signals(recording, recording.area_ids), start_s + 0.5, None).signals
        signals += np.random.default_rng(0).normal(0, noise_mhz, signals.shape)
        yield Case(path.stem, signals, _in_band(wanted), _in_band(every, np.inf))


def _in_band(modes: list[dict[str, float]], top_hz: float = BAND_HZ[1]) -> Floats:
    rows = [[m["frequency_hz"], m["damping_pct"]] for m in modes if m["frequency_hz"] < top_hz]
    return np.array(rows).reshape(-1, 2)


def score(fit: Callable[[Case], Complexes], cases: list[Case], each: bool = False) -> str:
    right = wrong = reported = 0
    errors, times_s = [], []
    for case in cases:
        began_s = time.process_time()
        found = np.column_stack(hz_and_pct(fit(case)))
        times_s.append(time.process_time() - began_s)
        found = found[found[:, 0] < BAND_HZ[1]]
        if each:
            print(f"  {case.name}:", ", ".join(f"{hz:.3f} Hz {pct:.1f}%" for hz, pct in found))
        for mode in case.wanted:
            off = np.abs(found - mode)
            errors.append(off[off[:, 0] <= RIGHT_HZ, 1].min(initial=np.inf))
            right += errors[-1] <= RIGHT_PCT
        distances = np.abs(found[:, None] - case.eigenvalues) / [WRONG_HZ, WRONG_PCT]
        wrong, reported = wrong + (distances.max(2).min(1) > 1).sum(), reported + len(found)
    return (
        f"{right} of {len(errors)} | {np.median(errors):.2f} | {wrong} of {reported}"
        f" | {1000 * np.median(times_s):.0f}"
    )


def coverage(cases: list[Case]) -> str:
    """Each reported mode is set against the eigenvalue that is nearest to it."""
    held = []
    for case in cases:
        fit = fit_pooled(case.signals_mhz)
        for hz, pct, error_pct in zip(*hz_and_pct(fit.poles), fit.errors_pct, strict=True):
            off = np.abs(case.eigenvalues - [hz, pct])
            nearest = (off / [WRONG_HZ, WRONG_PCT]).max(axis=1).argmin()
            held += [off[nearest, 1] <= ERRORS_IN_INTERVAL * error_pct] * bool(hz < BAND_HZ[1])
    return f"{sum(held)} of {len(held)}"


def run(options: argparse.Namespace) -> None:
    logging.disable(logging.INFO)  # PyDMD logs each fit
    cases = [case for folder in options.folders for case in cases_in(folder, options.noise_mhz)]
    if not cases:
        raise UserError("those folders hold no ringdown with its modes")
    print("| Method | Modes within 1 point | Median error, points | Wrong modes | CPU, ms |")
    print("|---|---|---|---|---|")
    for name, fit in METHODS.items():
        print(f"| {name} | {score(fit, cases, options.each)} |")
    print(f"\nThe intervals of `analyze --pooled` that hold the true damping: {coverage(cases)}")
