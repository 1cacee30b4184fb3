"""Which of a model's modes is which measured one."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from scipy.optimize import linear_sum_assignment

# Two modes are one only if their frequencies are this near, and their shapes this much alike.
NEAR_SHARE, LEAST_LIKENESS = 0.2, 0.5
LEAST_SHAPED = 3  # places with the same name in both


class Shaped(NamedTuple):
    frequency_hz: float
    shape: Mapping[str, complex]  # by folded name


def partners(measured: Sequence[Shaped], model: Sequence[Shaped]) -> dict[int, int]:
    """By their places in those lists."""
    costs = np.reshape([cost(a, b) for a in measured for b in model], (len(measured), len(model)))
    best = zip(*linear_sum_assignment(costs), strict=True)
    return {int(at): int(other) for at, other in best if costs[at, other] < 0}


def cost(measured: Shaped, model: Shaped) -> float:
    """Below zero if they may be one mode. Close modes are told apart by their shapes."""
    apart = abs(model.frequency_hz / measured.frequency_hz - 1) / NEAR_SHARE
    alike = LEAST_LIKENESS if (own := likeness(measured, model)) is None else own
    return 0 if apart >= 1 or alike < LEAST_LIKENESS else apart - 1 - 2 * alike


def likeness(one: Shaped, other: Shaped) -> float | None:
    """From 0 to 1: the modal assurance criterion."""
    if len(names := [name for name in one.shape if name in other.shape]) < LEAST_SHAPED:
        return None
    a, b = (np.array([each.shape[name] for name in names]) for each in (one, other))
    return round(
        float(abs(np.vdot(a, b)) / (np.linalg.norm(a) * np.linalg.norm(b) + 1e-30)) ** 2, 2
    )
