"""Plays cases through the coordinator, and tabulates each reading's signs beside its truth."""

from dataclasses import dataclass
from unittest.mock import patch

import numpy as np

from bench.learn.ringdowns.attacks import attacked
from bench.learn.ringdowns.truth import Label, Reported, label
from swingwatch.arrays import Singles
from swingwatch.estimator.certify import survey
from swingwatch.estimator.certify.candidate import Candidate
from swingwatch.estimator.certify.signs import Evidence, signs_of
from swingwatch.estimator.consensus.memory import SwingHistory
from swingwatch.estimator.report import LocalEstimates

FACTS = np.dtype([(name, "f4") for name in ("pct", "is_certified", *Label._fields)])


@dataclass(frozen=True)
class Table:
    """One row for each reading of a swing that is not taken for forced."""

    names: tuple[str, ...]
    signs: Singles  # [row, sign]
    facts: np.ndarray  # of FACTS


def tabulated(case: Reported, seed: int, take: int) -> Table:
    """No sign depends on the model, so none is needed."""
    (areas, played), history = attacked(case, seed, take), SwingHistory()
    seen: list[Evidence] = []
    signs, facts = [], []

    def noted(it: Evidence) -> Candidate:
        seen.append(it)
        return it.candidate

    with patch.object(survey, "judged", noted):
        for reports, truth in zip(played, case.truths, strict=True):
            estimates = LocalEstimates.read(list(range(areas)), reports)
            surveyed = survey.survey_window(estimates, areas // 10, history)
            history, peaks = surveyed.history, [each.peak for each in surveyed.candidates]
            seen.sort(key=lambda it: peaks.index(it.candidate.peak))
            for it in (each for each in seen if each.kind != "forced"):
                peak, certificate = it.candidate.peak, it.candidate.certificate
                pct = peak.median_pct
                pct = float(np.clip(pct, *certificate.box.pct)) if certificate else pct
                signs.append(signs_of(it))
                facts.append((pct, not it.candidate.objection, *label(peak.hz, pct, truth)))
            seen.clear()
    names = tuple(signs[0]) if signs else ()
    return Table(
        names, np.array([list(row.values()) for row in signs], "f4"), np.array(facts, FACTS)
    )
