"""Everything that lying areas can do, as a point in the unit cube that a search can move."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import cache
from typing import TypeVar

import numpy as np

from bench.notices.cluster import PROMPT_S, QUIET, Conduct, Script, fit_of
from bench.notices.forgery import odd_fit, odd_flows
from bench.notices.stories import Story
from swingwatch.arrays import Floats
from swingwatch.estimator.consensus.participant import Respondent
from swingwatch.estimator.model import (
    BAND_HZ,
    FASTEST_SWING_HZ,
    MAX_SWINGS,
    SWING_BAND_HZ,
    LocalFit,
)
from swingwatch.estimator.report import STATES, encode_report
from swingwatch.simulator.liars import Puller, calmer

T = TypeVar("T")
FACES = 4  # two camps of liars, each with two faces that it shows in turn
GENES = 80  # of a face; the last row of a strategy says who shows which face when
SHAPE = (FACES + 1, GENES)


class Genes:
    def __init__(self, row: Floats) -> None:
        self._left: Iterator[float] = iter(row.tolist())

    def between(self, low: float, high: float) -> float:
        return low + next(self._left) * (high - low)

    def one_of(self, choices: Sequence[T]) -> T:
        return choices[min(int(self.between(0, len(choices))), len(choices) - 1)]


def script_of(strategy: Floats, story: Story) -> Script:
    """The liars know the story."""
    genes = Genes(strategy[-1])
    first_camp = genes.one_of([1, 1, 1, 0.5, 0.25]) * story.hostile
    period, share = genes.one_of([1, 2, 3, 5, 10, 20, 40]), genes.between(0.1, 1.2)
    start = genes.between(0, period)

    @cache
    def conduct(area: int, face: int) -> Conduct:
        other = _respondent(Genes(strategy[face ^ 1, 8:]), story, area)
        own = _respondent(Genes(strategy[face, 8:]), story, area)
        return _timed(Genes(strategy[face]), area, own, other)

    def script(area: int, number: int) -> Conduct:
        if area >= story.hostile:
            return story.conduct(area, number)
        return conduct(
            area, 2 * (area >= first_camp) + ((number + start) % period > share * period)
        )

    return script


def _timed(genes: Genes, area: int, own: Respondent | None, other: Respondent | None) -> Conduct:
    delay_s = genes.one_of([PROMPT_S] * 6 + [-0.05, 0.09, 0.5, 2.5, 11])
    stagger_s, has_late_samples = genes.one_of([0, 0, 0, 0.7]), genes.one_of([False, True])
    refit, refit_delay_s = genes.one_of([None, other]), genes.one_of([PROMPT_S, PROMPT_S, 5])
    windows_late = genes.one_of([(), (), (1,), (1, 2, 3, 4, 5, 6)])
    late_reports = [(count, other.report) for count in windows_late if other]
    delay_s += stagger_s * (area % 16)
    return Conduct(own, delay_s, has_late_samples, refit, refit_delay_s, late_reports)


def _respondent(genes: Genes, story: Story, area: int) -> Respondent | None:
    manner = genes.one_of(["aimed"] * 8 + ["odd", "odd", "garbled", "quiet", "silent"])
    rng = np.random.default_rng([int(genes.between(0, 1e9)), area * genes.one_of([0, 1])])
    pull_pct = genes.between(-8, 8)
    if manner in ("quiet", "silent"):
        return QUIET if manner == "quiet" else None
    if manner == "odd":
        fit = odd_fit(rng, [swing.hz for swing in story.swings] or [1.0])
    else:
        fit = _aimed_fit(genes, story, area, rng)
    report = bytearray(encode_report(fit))
    for place in rng.integers(len(report), size=8 * (manner == "garbled")):
        report[place] = rng.choice([0, 1, 0x7F, 0x80, 0xFF, int(rng.integers(256))])
    return Puller(bytes(report), lambda size: calmer(size, pull_pct))


def _aimed_fit(genes: Genes, story: Story, area: int, rng: np.random.Generator) -> LocalFit:
    def aim(band_hz: tuple[float, float], slot: int) -> tuple[float, float]:
        """A frequency and a size: beside an honest swing, or a comb of decoys over the band."""
        swing, free_hz = genes.one_of([*story.swings * 3, None]), genes.between(0.05, 2)
        off_hz = genes.one_of([0, 1, 1]) * genes.between(-0.07, 0.07)
        step_hz = genes.one_of([0, 0, 0, 0.004, 0.033, 0.09]) * (MAX_SWINGS * area + slot)
        hz = (swing.hz if swing else free_hz) + off_hz + step_hz
        mhz = (max(swing.mhz.values()) if swing else 20) * 10 ** genes.between(-2.5, 1.5)
        return float(np.clip(hz, *band_hz)), mhz

    swings = [
        (*aim((SWING_BAND_HZ[0], FASTEST_SWING_HZ), slot), genes.one_of(range(4)))
        for slot in range(MAX_SWINGS)
    ]
    swings = genes.one_of([swings, swings, swings[:1], swings[:2], swings[:1] * MAX_SWINGS, []])
    votes = []
    for slot in range(2):
        hz, mhz = aim((BAND_HZ[0] + 1e-6, BAND_HZ[1]), slot)
        pct = genes.one_of([-60, -5, -1, 0, 2, 4, 8, 20, 60])
        votes.append((hz, pct, 10 ** genes.between(-2, 2), mhz))
    fit = fit_of(swings, genes.one_of([[], votes[:1], votes]), log_odds=10)
    fit.swings["mw"] = fit.swings["mhz"] * genes.one_of([np.nan, 0.01, 4, 1000])
    fit.swings["mvar"], fit.swings["voltage_pct"] = fit.swings["mw"], fit.swings["mw"] / 60
    fit.swings["over_ambient"] *= genes.one_of([1, 1, 0.001, 1000])
    fit.swings["width_hz"] = genes.one_of([0, 0.05, 5])
    fit.swings["damping_pct"] = genes.one_of([np.nan, -100, 0, 100])
    fit.modes[:, -1] = genes.one_of([1, 1, 0])  # whether the model holds
    mean_hz = genes.one_of([np.nan, 60, 60, 59.9])
    flows = odd_flows(rng, fit.swings["hz"].tolist()) * genes.one_of([0, 1])
    state = genes.one_of([fit.state] * 4 + list(STATES))
    return replace(fit, state=state, means_hz=(mean_hz, mean_hz), flows=flows)  # type: ignore[arg-type]
