"""Candidate modes, and the rules that both series apply to them."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.estimator.certify.backing import backed
from swingwatch.estimator.certify.witness import TOLERANCE_HZ, Certificate, Peak, Poll
from swingwatch.estimator.consensus.memory import SwingHistory
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, model_holds
from swingwatch.estimator.report import MAX_DAMPING_PCT, LocalEstimates
from swingwatch.signals.swing import WELL_DAMPED_PCT

ERRORS_IN_95 = 1.96
ERRORS_IN_QUARTILES = 1.35


class Candidate(Struct, frozen=True, kw_only=True):
    peak: Peak
    certificate: Certificate | None
    objection: str | None  # why it may not be published
    error_pct: float
    voted_error_pct: float | None = None  # the votes' own, once the error model has replaced it
    margins_pct: tuple[float, float]  # of the 95% interval, below the damping and above it
    may_be_poorly_damped: bool
    is_open_below: bool = False  # there are signs that it has no damping, whatever the votes say
    forced: bool = False
    is_steady: bool = False  # it would be published as forced, if its phases travelled
    falling_from_pct: float | None = None  # its certified damping, if only a fall withholds it
    is_listed: bool = True  # when withheld: false if the votes do not show that there is a mode
    may_warn: bool = True  # false if only a rough reading is low, since those run low
    span_s: int | None = None  # of the samples, where modes differ in that
    ambient_fields: dict[str, Any] = {}  # of its Mode or Withheld


class Root(NamedTuple):
    """A candidate that may be published, and where the rounds have put it."""

    candidate: Candidate
    hz: float
    pct: float


@dataclass(frozen=True, kw_only=True)
class Survey:
    """What the local estimates alone say of one window."""

    poll: Poll
    # Best attended first. Those that the votes alone rule out may not have been followed yet.
    outline: list[Candidate]
    hostile: int  # the votes that liars can spoil
    silent: int  # the honest votes that may be missing
    judges_areas: bool = True  # each vote is its area's own, so the area answers for it
    is_settled: bool = True  # false just after a disturbance, when honest fits still stray far
    fitted_s: int | None = None  # the window's last seconds, to which one ringdown was fitted
    finish: Callable[[], tuple[list[Candidate], SwingHistory]] | None = None

    @property
    def candidates(self) -> list[Candidate]:
        """The outline is enough for the rounds, so only the record waits for these."""
        return self._finished[0]

    @property
    def history(self) -> SwingHistory:
        """For the next window."""
        return self._finished[1]

    @cached_property
    def _finished(self) -> tuple[list[Candidate], SwingHistory]:
        return self.finish() if self.finish else (self.outline, SwingHistory())

    def damping_range_pct(self, candidate: Candidate) -> tuple[float, float]:
        """Holds the honest areas' own estimate, and the truth 95 times in 100."""
        low, high = self.poll.median_bounds(candidate.peak, self.hostile, self.silent)
        median = candidate.peak.median_pct
        below, above = candidate.margins_pct
        low = max(min(low, median - below), -MAX_DAMPING_PCT)
        high = min(max(high, median + above, self._backed_top_pct(candidate)), MAX_DAMPING_PCT)
        return math.floor(100 * low) / 100, math.ceil(100 * high) / 100

    def low_votes_pct(self, candidate: Candidate) -> float | None:
        """Liars who dispute a mode can lift the top of its range, but cannot lift this."""
        is_disputed = candidate.objection in ("witnesses_disagree", "second_camp")
        if not (is_disputed and self.hostile and self.judges_areas and self.is_settled):
            return None
        votes = candidate.peak.votes[model_holds(candidate.peak.votes)]
        tops_pct = votes[:, DAMPING_PCT] + ERRORS_IN_95 * votes[:, ERROR_PCT]
        top_pct = -float(backed(-tops_pct, self.hostile))
        return None if math.isnan(top_pct) else math.ceil(100 * top_pct) / 100

    def _backed_top_pct(self, candidate: Candidate) -> float:
        """Alarms go by a range's top, so an honest vote's own interval must lie below it (P7).
        Among few witnesses, liars set the median and its error, and nothing checks the model."""
        votes = candidate.peak.votes
        tops_pct = votes[:, DAMPING_PCT] + ERRORS_IN_95 * votes[:, ERROR_PCT]
        if not self.judges_areas:  # a pair's interval is far wider than that of all the pairs
            tops_pct = np.minimum(tops_pct, np.maximum(votes[:, DAMPING_PCT], WELL_DAMPED_PCT))
        elif candidate.objection == "too_few_witnesses":
            tops_pct[~model_holds(votes)] = MAX_DAMPING_PCT
        return -float(backed(-tops_pct, self.hostile))


def quorum(roster_size: int, hostile: int) -> int:
    """Witnesses that a mode needs. With no hostile budget, one area's fancy is still not enough."""
    return max(2 * hostile + 1, min(2, roster_size), roster_size // 8)


def hears_too_few(estimates: LocalEstimates, hostile: int) -> bool:
    """To say that anything is there, or that nothing is."""
    heard = int(np.count_nonzero(estimates.valid))
    is_outnumbered = heard <= estimates.unknown(hostile) + hostile
    return is_outnumbered or heard < quorum(len(estimates.valid), hostile)


def apply_witness_rule(
    poll: Poll, peak: Peak, estimates: LocalEstimates, hostile: int
) -> tuple[Certificate | None, str | None]:
    """A certificate, or else why there is none."""
    if len(peak.areas) < quorum(len(estimates.valid), hostile):
        return None, "too_few_witnesses"
    silent = estimates.unknown(hostile)
    if certificate := poll.certify(peak, hostile, silent):
        return certificate, None
    for_want_of_votes = silent and poll.certify(peak, hostile, 0)
    return None, "too_few_areas" if for_want_of_votes else "witnesses_disagree"


def may_be_poorly_damped(peak: Peak, hostile: int) -> bool:
    """Liars who call the mode calm cannot lift this rank above the honest votes' median.

    That holds if more than `hostile` honest areas vote, as they must to list the peak alone.
    """
    lowest = peak.ranked[DAMPING_PCT]
    surely_honest = max(len(lowest) - hostile, hostile + 1)
    return bool(lowest[(surely_honest - 1) // 2] < WELL_DAMPED_PCT)


def open_below(candidate: Candidate) -> Candidate:
    """With a range that reaches down to zero, and a warning."""
    below_pct, above_pct = candidate.margins_pct
    margins = max(below_pct, candidate.peak.median_pct), above_pct
    return replace(candidate, margins_pct=margins, is_open_below=True)


def without_rivals(candidates: list[Candidate]) -> list[Candidate]:
    """Two modes within the tolerance could be taken for each other, so neither is published."""
    certified = [c.peak for c in candidates if c.certificate]

    def has_rival(peak: Peak, certificate: Certificate) -> bool:
        low, high = certificate.ticks
        return any(
            abs(other.hz - peak.hz) <= TOLERANCE_HZ and not low <= other.tick <= high
            for other in certified
        )

    return [
        replace(c, objection="modes_too_close")
        if c.certificate and not c.objection and has_rival(c.peak, c.certificate)
        else c
        for c in candidates
    ]
