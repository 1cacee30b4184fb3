"""Plays a stored case's reports again, from some of its areas and with a tenth of those lying."""

import numpy as np

from bench.learn.ringdowns.truth import Reported
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    MODEL_HOLDS,
    PHASE_RAD,
)
from swingwatch.estimator.report import REPORT, STATES, STRUCK_AGAIN

MIXED = ("spoiled", "garbled", "slight", "calm", "calmer", "honest", "honest", "silent", "quiet")
ALIKE = ("honest", "honest", "honest", "spoiled", "slight", "low", "veto", "assured")
SHIFTS_PCT = {"spoiled": 8, "slight": 0.8, "calm": 2, "calmer": 10, "low": -2, "assured": 0.6}


def attacked(
    case: Reported, seed: int, take: int, lie: str | None = None
) -> tuple[int, list[dict[int, bytes]]]:
    """The roster's size, and each window's reports.

    Take 0 has every area, and mixed lies. Others may have fewer areas, whose liars all do the same.
    """
    rng, size = np.random.default_rng([seed, take, 5]), case.areas
    if take:
        size = int(rng.integers(min(size, 3 if rng.random() < 0.25 else 10), size + 1))
    kept = rng.permutation(case.areas)[:size].tolist()
    lies = rng.choice(MIXED, size // 10).tolist()
    if take or lie:
        lies = [lie or str(rng.choice(ALIKE))] * len(lies)
    windows = []
    for number, sent in enumerate(case.reports):
        reports = {row: sent[area] for row, area in enumerate(kept) if area in sent}
        for row, own in enumerate(lies):
            if (report := reports.pop(row, None)) and own != "silent":
                reports[row] = _false(report, own, number)
        windows.append(reports)
    return size, windows


def _false(report: bytes, lie: str, window: int) -> bytes:
    if lie == "garbled":
        return bytes([9]) * REPORT.itemsize
    table = np.frombuffer(report, REPORT, 1).copy()
    modes = table["modes"][0]
    used = modes[:, HZ] > 0
    modes[used, DAMPING_PCT] += SHIFTS_PCT.get(lie, 0)
    if lie == "spoiled":
        modes[used, HZ] += 0.01
        modes[used, AMPLITUDE_MHZ] = 1e4
    if lie in ("spoiled", "assured"):  # they push the model's signs towards trust
        modes[used, ERROR_PCT], modes[used, MODEL_HOLDS] = 0.01, 1
    if lie == "veto":  # it pushes every sign towards doubt, and the median to and fro
        modes[used, DAMPING_PCT] += 8 * (-1) ** window
        modes[used, ERROR_PCT], modes[used, MODEL_HOLDS], table["flags"] = 99, 0, STRUCK_AGAIN
        modes[used, PHASE_RAD] += np.pi / 2
        if count := min(used.sum(), (~used).sum()):
            modes[-count:] = modes[:count]
            modes[-count:, HZ] = (modes[:count, HZ] + 0.1).clip(max=1.99)
    if lie == "quiet":
        modes[:], table["state"], table["flags"] = 0, STATES.index("quiet"), 0
    return table.tobytes() + report[REPORT.itemsize :]
