"""Fits the votes' network. `estimator/outlooks.py` names its outputs."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from scipy.special import expit

from bench.learn.ambient import rows as label
from bench.learn.trainer import Plan, fit
from swingwatch.arrays import Floats, Ints
from swingwatch.estimator import outlooks as told
from swingwatch.estimator.learned import Network

PLAN = Plan(
    [0.0] * told.ANSWERS,
    (144,) * 4,
    members=3,
    steps=13000,
    batch=2048,
    decay=0.1,
    jitter=0.12,
    bits=8,
)
FRESH_WEIGHT = 0.2  # in the figure, of rows just after a change. The rows have far too many
LOCAL_WEIGHT = 0.35  # of a mode that is not inter-area


def fit_votes(paths: Sequence[Path], jobs: int, plan: Plan = PLAN) -> Network:
    table, labels = read_rows(paths)

    def slopes(outputs: Floats, rows: Ints) -> Floats:
        return _slopes(outputs, labels[rows].astype(float))

    return fit([f"feature {n}" for n in range(table.shape[1])], table, slopes, plan, jobs=jobs)


def refine_votes(votes: Network, paths: Sequence[Path], jobs: int) -> Network:
    """A few small steps more. journal/ambient-collapses.md says why they are few."""
    return fit_votes(paths, jobs, replace(PLAN, steps=1000, pace=0.0012, refines=votes))


def read_rows(paths: Sequence[Path]) -> tuple[Floats, Floats]:
    table, labels = map(np.concatenate, zip(*map(label.read_file, paths), strict=True))
    return table, labels


def _slopes(outputs: Floats, labels: Floats) -> Floats:
    """Of a sum of likelihoods: Student's for each quantity, and Bernoulli's for each chance."""
    is_mode, now_pct = labels[:, label.IS_MODE], labels[:, label.NOW_PCT]
    levels = np.log(labels.clip(0.3, 40) / 10)
    as_drawn = np.where(is_mode, 1, label.MODES_KEPT / label.OTHERS_KEPT)
    usual = is_mode * np.where(labels[:, label.IS_FRESH], FRESH_WEIGHT, 1)
    usual *= np.where(labels[:, label.IS_WIDE], 1, LOCAL_WEIGHT)
    slopes = np.zeros_like(outputs)
    for column, truth, weights in (
        (told.MODE_ODDS, is_mode, 0.7 * as_drawn),
        (told.POOR_ODDS, is_mode * ((5.3 - now_pct) / 1.3).clip(0, 1), 2 + 2 * is_mode),
        (told.UNDER_3_ODDS, is_mode * (now_pct < 3), 1 + 2 * is_mode),
        (told.TONE_ODDS, labels[:, label.IS_TONE], 0.5 * as_drawn),
        (told.WIDE_ODDS, labels[:, label.IS_WIDE], 0.3 * is_mode),
    ):
        slopes[:, column] = weights * (expit(outputs[:, column]) - truth)
    for middle, spread, truth, weights, freedom in (
        (told.OFFSET, told.OFFSET_SPREAD, 10 * labels[:, label.OFFSET], 0.4 * is_mode, 6),
        (told.LEVEL, told.SPREAD, levels[:, label.MINUTE_PCT], 3 * usual, 6),
        (told.WARY_LEVEL, told.WARY_SPREAD, levels[:, label.NOW_PCT], 0.7 * is_mode, 12),
    ):
        error = np.exp(outputs[:, spread].clip(-3, 3) - told.SPREAD_SHIFT)
        miss = (outputs[:, middle] - truth) / error
        pull = (freedom + 1) * miss / (freedom + miss**2)
        slopes[:, middle], slopes[:, spread] = weights * pull / error, weights * (1 - pull * miss)
    miss = outputs[:, told.WAS_LEVEL] - levels[:, label.WAS_PCT]
    slopes[:, told.WAS_LEVEL] = 0.5 * is_mode * (miss / 0.2).clip(-1, 1)
    return slopes
