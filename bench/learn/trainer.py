"""Fits a network of `estimator/learned.py` to rows of inputs, given the slope of a loss."""

from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from multiprocessing import get_context
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Floats, Ints, Singles
from swingwatch.estimator.learned import Layer, Network, adds

# Each is given the outputs [row, output] of a batch, and the numbers of its rows in the table.
Loss = Callable[[Floats, Ints], Floats]  # [row]
Slopes = Callable[[Floats, Ints], Floats]  # [row, output]: of each row's loss, in its outputs

RANGE = 0.001, 0.999  # the quantiles of each input that bound the trained range
SAMPLED_ROWS = 200_000  # enough to find them
REFINED_SHARE = 0.3  # of a refinement's change. The whole of it adds too much noise
ADAM_SHARE = 0.2  # of the pace, for the offsets and the last layer


@dataclass(frozen=True)
class Plan:
    start: Sequence[float]  # a first guess of each output
    hidden: Sequence[int] = (48, 48)  # widths. Equal neighbours are joined by a skip
    members: int = 1
    steps: int = 4000
    batch: int = 1024
    pace: float = 0.015
    decay: float = 0.05  # of the weights, for each unit of pace
    jitter: float = 0.0  # noise on the inputs, in their standard deviations
    bits: int = 16  # of a hidden layer's weights. With 8, a weight takes one byte of the file
    seed: int = 0
    refines: Network | None = None  # it starts from this one, and keeps its range of inputs


def slopes_of(loss: Loss, step: float = 1e-4) -> Slopes:
    """By differences, at the price of one more call of `loss` for each output."""

    def slopes(outputs: Floats, rows: Ints) -> Floats:
        moved = [loss(outputs + nudge, rows) for nudge in step * np.eye(outputs.shape[1])]
        return (np.column_stack(moved) - loss(outputs, rows)[:, None]) / step

    return slopes


def fit(
    names: Sequence[str],
    table: NDArray[np.floating[Any]],
    slopes: Slopes,
    plan: Plan,
    *,
    used: Ints | None = None,
    jobs: int = 1,
) -> Network:
    """`table` is [row, input], in any precision. Batches are drawn from the rows in `used`, where a
    row may stand more than once. `jobs` members are fitted at a time."""
    used = np.arange(len(table)) if used is None else used
    sample = table[used[:: max(len(used) // SAMPLED_ROWS, 1)]].astype(float)
    least, most = np.nanquantile(sample, RANGE, axis=0)
    sample = sample.clip(least, most)
    mean, spread = np.nanmean(sample, axis=0), np.nanstd(sample, axis=0)
    limits = least, most, mean, np.where(spread > 1e-9, spread, 1)
    if old := plan.refines:
        limits = old.least, old.most, old.mean, old.spread
    task = _Task(table, used, np.array(limits, np.float32), slopes, plan)
    if jobs == 1:
        members = [task.member(number) for number in range(plan.members)]
    else:  # a fork shares the table, and lets `slopes` be a closure
        with ProcessPoolExecutor(jobs, get_context("fork"), _TASKS.append, (task,)) as pool:
            members = list(pool.map(_member, range(plan.members)))
    bits = [plan.bits] * len(plan.hidden) + [16]
    layers = tuple(map(_rounded, map(np.array, zip(*members, strict=True)), bits))
    return Network(tuple(names), *limits, layers, probe=np.empty(0))


@dataclass(frozen=True)
class _Task:
    table: NDArray[np.floating[Any]]
    used: Ints
    limits: Singles
    slopes: Slopes
    plan: Plan

    def member(self, number: int) -> list[Singles]:
        """Its layers, each with its offsets as a last row. Hidden weights move by Muon's method,
        which needs several times fewer steps than Adam's, and the rest by Adam's."""
        plan, rng = self.plan, np.random.default_rng([self.plan.seed, number])
        sizes = self.table.shape[1], *plan.hidden, len(plan.start)
        layers = [rng.normal(0, a**-0.5, (a + 1, b)).astype("f4") for a, b in pairwise(sizes)]
        layers[-1] *= 0.1
        layers[-1][-1] = plan.start
        first = _layers_of(plan.refines, number) if plan.refines else []
        layers = [each.copy() for each in first] or layers
        means, squares = ([np.zeros_like(layer) for layer in layers] for _ in range(2))
        for step in range(1, plan.steps + 1):
            pace = plan.pace * min(step / 60, 1.2 * (1 - step / plan.steps), 1)
            for n, slope in enumerate(self._gradients(layers, rng)):
                means[n] += 0.07 * (slope - means[n])
                squares[n] += 0.005 * (slope * slope - squares[n])
                move = ADAM_SHARE * means[n] / (np.sqrt(squares[n] / (1 - 0.995**step)) + 1e-8)
                if n < len(plan.hidden):
                    move[:-1] = _orthogonal(0.93 * means[n][:-1] + 0.07 * slope[:-1])
                move[:-1] += plan.decay * layers[n][:-1]
                layers[n] -= pace * move
        for old, layer in zip(first, layers, strict=False):
            layer -= (1 - REFINED_SHARE) * (layer - old)
        return layers

    def _gradients(self, layers: list[Singles], rng: np.random.Generator) -> list[Singles]:
        """Of the mean loss of a random batch, for each layer."""
        rows = self.used[rng.integers(len(self.used), size=self.plan.batch)]
        least, most, mean, spread = self.limits
        inputs = np.nan_to_num((self.table[rows].astype("f4").clip(least, most) - mean) / spread)
        if self.plan.jitter:
            inputs += self.plan.jitter * rng.standard_normal(inputs.shape, np.float32)
        values, are_on = [inputs], []
        for n, layer in enumerate(layers[:-1]):
            new = np.maximum(values[n] @ layer[:-1] + layer[-1], 0)
            are_on.append(new > 0)
            values.append(values[n] + new if adds(n, *layer[:-1].shape) else new)
        outputs = values[-1] @ layers[-1][:-1] + layers[-1][-1]
        back = (self.slopes(outputs.astype(float), rows) / len(rows)).astype("f4")
        gradients = []
        for n, layer in reversed(list(enumerate(layers))):
            is_hidden = n < len(are_on)
            own = back * are_on[n] if is_hidden else back
            gradients.append(np.vstack([values[n].T @ own, own.sum(axis=0)]))
            if n:
                skipped = back if is_hidden and adds(n, *layer[:-1].shape) else 0
                back = own @ layer[:-1].T + skipped
        return gradients[::-1]


_TASKS: list[_Task] = []  # in a worker, the one that it serves


def _member(number: int) -> list[Singles]:
    return _TASKS[0].member(number)


def _orthogonal(matrix: Singles) -> Singles:
    """The matrix with all its singular values near 1, by Newton and Schulz's iteration."""
    is_tall = matrix.shape[0] > matrix.shape[1]
    wide = (matrix.T if is_tall else matrix) / (np.linalg.norm(matrix) + 1e-12)
    for _ in range(4):
        square = wide @ wide.T
        wide = 3.4445 * wide + (2.0315 * square @ square - 4.775 * square) @ wide
    return np.asarray(wide.T if is_tall else wide)


def _layers_of(fitted: Network, member: int) -> list[Singles]:
    """The reverse of `_rounded`, for one member."""
    return [np.vstack([w[member] * s[member], o[member]], dtype="f4") for w, s, o in fitted.layers]


def _rounded(members: Singles, bits: int) -> Layer:
    """From one layer of every member, as [member, input and then offset, output]."""
    weights, offsets = members[:, :-1], members[:, -1:]
    scales = (abs(weights).max(axis=1, keepdims=True) + 1e-12) / (2 ** (bits - 1) - 1)
    return Layer(*(each.astype(float) for each in (np.rint(weights / scales), scales, offsets)))
