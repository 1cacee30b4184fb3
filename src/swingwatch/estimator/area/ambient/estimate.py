"""From an area's trace, and its partner's, to its votes in the ambient series."""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.estimator.area.ambient.calm import Calm, find_calm
from swingwatch.estimator.area.ambient.checks import Findings, check_span, follow_changes
from swingwatch.estimator.area.ambient.search import find_resonances
from swingwatch.estimator.area.ambient.stretch import Stretch
from swingwatch.estimator.area.ambient.trace import TICK_HZ
from swingwatch.estimator.area.ambient.votes import MeasuredPoles, as_swings, as_votes, with_doubts
from swingwatch.estimator.area.ambient.whittle import Model
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.tuning import ambient as tuning


@dataclass(frozen=True)
class Baseline:
    """The costly part of a fit, which ages slowly: the whole span's resonances, checked."""

    model: Model
    findings: Findings
    known_s: float

    def suits(self, stretch: Stretch) -> bool:
        alike = len(stretch.signals) == self.model.spectrum.areas
        return alike and self.known_s > tuning.MOST_SHARE * stretch.known_s


@dataclass(frozen=True)
class AmbientFit:
    local: LocalFit  # with phases of 0: see `with_phases`
    span_s: float = 0.0  # from the first known sample to the traces' end
    baseline: Baseline | None = None


def fit_traces(
    own: Floats, partner: Floats | None = None, baseline: Baseline | None = None
) -> AmbientFit | None:
    """None if the area knows nothing. With a recent fit's baseline it only looks for changes."""
    if not len(known := np.flatnonzero(np.isfinite(own))):
        return None
    with np.errstate(all="ignore"):  # a step that overflows is not taken
        calm = find_calm(own[known[0] :])
        stretch = _chosen(calm, None if partner is None else find_calm(partner[known[0] :]))
        swings = as_swings([], calm.tones)
        if stretch.known_s < tuning.LEAST_CALM_S or not stretch.is_current:
            is_drowned = len(known) > 2 * tuning.LEAST_CALM_S * TICK_HZ
            local = LocalFit(
                "disturbance_in_progress" if is_drowned else "too_uncertain", swings=swings
            )
            return AmbientFit(local, stretch.span_s)
        try:
            if not (baseline and baseline.suits(stretch)):
                model = find_resonances(stretch.spectrum(), stretch.blur_per_s)
                baseline = Baseline(model, check_span(stretch, model), stretch.known_s)
            findings = follow_changes(stretch, baseline.model, baseline.findings)
        except np.linalg.LinAlgError:
            return AmbientFit(LocalFit("too_uncertain", swings=swings), stretch.span_s)
    readings = with_doubts(list(findings.readings.values()), [*stretch.tones, *findings.tones])
    votes = as_votes(readings)
    local = LocalFit(
        "too_uncertain",
        modes=votes,
        swings=as_swings(readings, [*calm.tones, *findings.tones]),
        problem=MeasuredPoles(votes) if len(votes) else None,
    )
    return AmbientFit(local, stretch.span_s, baseline)


def _chosen(own: Calm, partner: Calm | None) -> Stretch:
    """The area fits alone rather than lose much of its calm to a partner's gaps or noise."""
    alone = Stretch.of([own])
    if partner is None:
        return alone
    pair = Stretch.of([own, partner])
    return pair if pair.is_current and pair.known_s > tuning.MOST_SHARE * alone.known_s else alone
