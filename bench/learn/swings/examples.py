"""What an area's detector finds in a simulated case, beside the truth about it."""

import math
from collections.abc import Iterator

import numpy as np

from bench.learn.swings.families import make_case
from bench.learn.swings.grid import MHZ, MW, SECONDS, VOLTAGE_PCT, Array, Case
from swingwatch.arrays import LEAD_S, RATE_HZ, STEP_S, WINDOW_S, Terminals
from swingwatch.estimator.area.detection.detector import LEAST_SIZE, Detector
from swingwatch.estimator.area.detection.envelope import SeenSwing
from swingwatch.estimator.area.detection.history import INPUTS
from swingwatch.estimator.area.detection.voltage import Voltages
from swingwatch.estimator.area.mending import mend
from swingwatch.signals.swing import POORLY_DAMPED_PCT, WELL_DAMPED_PCT

# What is known of each example. Its damping is infinite if it is well damped.
TRUTH = "damping_pct", "log_share", "age_s", "case"
LEAST_SHARE = 0.15  # of what an area measures. A danger with less is not the swing that it sees


def examples(seed: int, number: int) -> tuple[Array, Array]:
    """[example, input] and [example, column of TRUTH]."""
    case, rng = make_case(seed, number), np.random.default_rng([seed, number, 1])
    start_s = STEP_S * int(rng.integers(40, 90)) * (rng.random() < 0.5)  # of the monitor
    is_frequency = case.quantity == MHZ
    motion = np.nanvar(np.diff(case.values[is_frequency, :: RATE_HZ // 5]), axis=1)
    motion += 1e-12  # a calm grid in two decimals may never move
    # A case costs far less than watching it, and its areas all teach much the same.
    area = int(rng.choice(len(motion), p=motion / motion.sum()))
    inputs, truth = [], []
    for end, signal, swing in _sightings(case, area, start_s):
        inputs.append(swing.history)
        truth.append([*_truth(case, end, signal, swing), number])
    table = np.array(inputs, np.float16).reshape(-1, len(INPUTS))
    return table, np.array(truth, np.float32).reshape(-1, len(TRUTH))


def _sightings(case: Case, area: int, start_s: int) -> Iterator[tuple[int, int, SeenSwing]]:
    """Each swing of each window, with the window's end and the case's signal that shows it."""
    mhz, mw, kv = (
        np.flatnonzero((case.area == area) & (case.quantity == each))
        for each in (MHZ, MW, VOLTAGE_PCT)
    )
    signals, names = np.concatenate([mhz, mw, mw, kv]), tuple(map(str, range(len(mw))))
    values = np.pad(case.values, ((0, 0), (LEAD_S * RATE_HZ, 0)))
    values[:, : (start_s + LEAD_S) * RATE_HZ] = np.nan
    detector = Detector()
    for end in range(start_s + WINDOW_S, SECONDS, STEP_S):
        own = values[:, (end - WINDOW_S) * RATE_HZ : (end + LEAD_S) * RATE_HZ]
        unknown = np.nan * own[mw]
        terminals = Terminals(names, 500 + own[mw], unknown, unknown, unknown) if names else None
        voltages = Voltages(("bus",), 100 + own[kv]) if len(kv) else None
        seen = detector.look(end, mend(60 + own[mhz] / 1000), terminals, lambda: False, voltages)
        yield from ((end, signals[s.row], s) for s in seen.swings if s.history is not None)


def _truth(case: Case, end: int, signal: int, seen: SeenSwing) -> tuple[float, float, float]:
    """By the danger that is nearest in frequency: its damping, the log of its share of the swing's
    size, and the time for which it has been seen to be a danger."""
    found, nearest = (math.inf, 0.0, 0.0), 2.0
    for hz, damping_pct, amplitudes in case.swings:
        gap = abs(seen.hz - hz[end]) / max(0.07 * hz[end], min(0.03, 0.15 * hz[end]))
        share = amplitudes[signal, end] / max(seen.row_size, LEAST_SIZE)
        is_poor = damping_pct < POORLY_DAMPED_PCT
        rank = gap + (not is_poor[end])  # a danger comes before a mode that is only under 5%
        if (
            gap < 1
            and rank < nearest
            and damping_pct[end] < WELL_DAMPED_PCT
            and share > LEAST_SHARE
        ):
            is_on = is_poor & (amplitudes[signal] > amplitudes[signal, end] / 4)
            found, nearest = (damping_pct[end], math.log(share), is_on[:end].sum()), rank
    return found
