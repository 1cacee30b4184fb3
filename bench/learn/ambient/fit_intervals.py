"""Fits the interval's network. `estimator/certify/spread.py` names its inputs and outputs."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
from scipy.special import expit

from bench.days.cluster import forge
from bench.learn.ambient.polls import SOURCES, AreaRows, Truth, read_file
from bench.learn.trainer import Plan, fit
from swingwatch.arrays import Floats, Ints
from swingwatch.estimator.area.ambient.groups import VOTES_A_LIAR
from swingwatch.estimator.area.ambient.readings import read_modes
from swingwatch.estimator.area.ambient.votes import answers_of, as_votes
from swingwatch.estimator.certify.spread import INPUTS, LEAST_PCT, summarise
from swingwatch.estimator.certify.witness import Peak, Poll
from swingwatch.estimator.learned import Network
from swingwatch.estimator.model import COLUMNS, MAX_LOCAL_MODES
from swingwatch.estimator.outlooks import ANSWERS
from swingwatch.simulator.grid import damping_pct, frequency_hz

IS_REAL, MINUTE_PCT, NOW_PCT, MEDIAN_PCT, IS_FRESH, IS_SINKING, IS_WIDE, SOURCE = range(8)
PLAN = Plan((-0.35, 0.35, -0.3, 2, -3, -4), (48, 48), 4, steps=2000, jitter=0.2, decay=0.3, bits=8)
TAILS = 0.025, 0.975
# The weights of rows just after a change, of which there are far too many: in the interval's ends,
# and in the farthest error.
FRESH_WEIGHTS = 0.2, 1.0
RECOVERED_WEIGHT = 0.03  # in the second. With so many cures, no poor mode would get a figure
LOCAL_WEIGHT = 0.3  # of a mode that is not inter-area


def examples(votes_network: Network, path: Path) -> tuple[Floats, Floats]:
    """The inputs and the truth of each peak in a file of polls."""
    rng, inputs, truths = np.random.default_rng(int(path.stem)), [], []
    for truth, areas in read_file(path):
        hostile = VOTES_A_LIAR * (len(areas) // 10)
        for votes, answers in _as_cast(votes_network, truth, areas, rng):
            for peak in Poll(votes).peaks(hostile):
                given = answers[peak.areas, peak.votes[:, COLUMNS].astype(int)]
                inputs.append(summarise(peak, given, len(areas), hostile))
                truths.append(_truth_of(peak, truth))
    return np.array(inputs), np.array(truths)


def fit_intervals(inputs: Floats, truths: Floats, jobs: int, plan: Plan = PLAN) -> Network:
    def slopes(outputs: Floats, rows: Ints) -> Floats:
        return _slopes(outputs, truths[rows])

    return fit(INPUTS, inputs, slopes, plan, jobs=jobs)


def _as_cast(
    fitted: Network, truth: Truth, areas: list[AreaRows | None], rng: np.random.Generator
) -> Iterator[tuple[Floats, Floats]]:
    """The votes as the liars' traces left them, and then with the liars' own votes forged too."""
    votes = np.zeros((len(areas), MAX_LOCAL_MODES, COLUMNS + 1))
    answers = np.zeros((len(areas), MAX_LOCAL_MODES, ANSWERS))
    votes[..., COLUMNS] = np.arange(MAX_LOCAL_MODES)
    for area, rows in enumerate(areas):
        if rows:
            _, hz, readings = read_modes(
                rows.centres_hz, answers_of(fitted, rows.inputs.unpacked())
            )
            votes[area, : len(hz), :COLUMNS] = as_votes(hz, readings, rows.known_s)
            answers[area, : len(hz)] = readings
    yield votes, answers
    fakes = rng.random() < 0.4
    if liars := truth.hostile or rng.permutation(len(areas))[: len(areas) // 10].tolist():
        for area in liars:
            cast = np.count_nonzero(votes[area, :, 0])
            forge(votes[area, :cast], answers[area, :cast], fakes)
        yield votes, answers


def _truth_of(peak: Peak, truth: Truth) -> tuple[float, ...]:
    """Of the poles within reach of the peak, an inter-area one is preferred, unless the votes are
    plainly on another."""
    poles = truth.minute
    apart = abs(frequency_hz(poles) - peak.hz) / np.maximum(0.03, -poles.real / (4 * np.pi))
    is_near = (apart <= 1) & (damping_pct(poles) < 35)
    unlike = abs(np.log(damping_pct(poles).clip(LEAST_PCT) / max(peak.median_pct, LEAST_PCT)))
    is_local = np.arange(len(poles)) >= truth.modes
    costs = apart + 0.7 * is_local + 3 * (unlike - 0.5).clip(0)
    costs[truth.fresh] = apart[truth.fresh]  # votes on a mode that has just changed may be far off
    pole = int(np.where(is_near, costs, np.inf).argmin())
    is_fresh = pole in truth.fresh
    return (
        is_near[pole],
        damping_pct(poles)[pole],
        damping_pct(truth.now)[pole],
        max(peak.median_pct, LEAST_PCT),
        is_fresh,
        is_fresh and truth.is_sinking and pole == truth.fresh[0],
        pole < truth.modes,
        SOURCES.index(truth.source),
    )


def _slopes(outputs: Floats, truths: Floats) -> Floats:
    """Of the quantile loss of the first three outputs, and the likelihood of the odds."""
    low, high, farthest, *odds = outputs.T
    is_real, now_pct = truths[:, IS_REAL], truths[:, NOW_PCT]
    error = np.log(truths[:, MINUTE_PCT].clip(0.3) / truths[:, MEDIAN_PCT])
    weights = is_real * np.where(truths[:, IS_WIDE], 1, LOCAL_WEIGHT)
    of_ends, of_farthest = (weights * np.where(truths[:, IS_FRESH], w, 1) for w in FRESH_WEIGHTS)
    has_recovered = (truths[:, MEDIAN_PCT] < 4.5) & (truths[:, MINUTE_PCT] > 5.5)
    of_farthest *= np.where(has_recovered, RECOVERED_WEIGHT, 1)
    of_ends *= 25 / (high - low).clip(0.35, 3)  # or wide intervals would have all the say
    is_poor, has_sunk = (is_real * ((top - now_pct) / 1.5).clip(0, 1) for top in (5.5, 4))
    return np.column_stack(
        [
            of_ends * ((error < low) - TAILS[0]),
            of_ends * ((error < high) - TAILS[1]),
            30 * of_farthest * ((abs(np.expm1(error)) < np.exp(farthest)) - (1 - 1 / 300)),
            expit(odds[0]) - is_real,
            3 * (expit(odds[1]) - is_poor),
            3 * (expit(odds[2]) - has_sunk),
        ]
    )
