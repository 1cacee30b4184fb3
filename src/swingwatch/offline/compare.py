"""`--compare`: a planning model's ringdown beside the measured one."""

import cmath
import math
from dataclasses import dataclass, replace

import numpy as np
from msgspec import Struct
from scipy.optimize import linear_sum_assignment

from swingwatch.errors import UserError
from swingwatch.offline.pooled import Pooled, PooledMode, after_steepest_change, damping_words, pool
from swingwatch.offline.signals import Signals
from swingwatch.phasor.names import folded
from swingwatch.phasor.recording import Recording

NEAR_SHARE, LEAST_LIKENESS = 0.2, 0.5  # of frequency, and of shape. Beyond them it is another mode
DISTURBED_WITHIN_S = 15  # of the measured span's start
LEAST_SHAPED = 3  # signals with the same name in both


class Pair(Struct):
    measured: PooledMode | None
    model: PooledMode | None
    likeness: float | None = None  # of their shapes, from 0 to 1: the modal assurance criterion
    finding: str = ""


@dataclass(frozen=True)
class Comparison:
    measured: Pooled
    model: Pooled

    def pairs(self) -> list[Pair]:
        ours, theirs = (each.record.by_frequency() for each in (self.measured, self.model))
        costs = np.reshape([[_cost(a, b) for b in theirs] for a in ours], (len(ours), len(theirs)))
        best = zip(*linear_sum_assignment(costs), strict=True)
        partners = {at: theirs[other] for at, other in best if costs[at, other] < 0}
        pairs = [_pair(mode, partners.get(at)) for at, mode in enumerate(ours)]
        alone = (mode for mode in theirs if mode not in partners.values())
        return pairs + [Pair(None, mode, finding="found only in the model") for mode in alone]

    def as_json(self) -> bytes:
        fits = {"measured": self.measured.record, "model": self.model.record}
        return self.measured.as_json({"series": "comparison", **fits, "pairs": self.pairs()})

    def lines(self) -> list[str]:
        def figures(mode: PooledMode | None) -> str:
            if mode is None:
                return " " * len(heading)
            return f"{mode.frequency_hz:7.3f}  {damping_words(mode):13} {mode.amplitude:7.2f}"

        heading = f"     Hz  damping, %    {self.measured.unit:>7}"
        lines = [f"Measured: {self.measured.headline()}", f"Model: {self.model.headline()}", ""]
        lines += f"  {'MEASURED':{len(heading)}}MODEL", f"{heading}{heading}  shapes"
        for pair in self.pairs():
            likeness = "" if pair.likeness is None else f"{pair.likeness:.2f}"
            lines.append(
                f"{figures(pair.measured)}{figures(pair.model)}  {likeness:6}  {pair.finding}"
            )
        return lines


def model_fit(model: Recording, start_s: float | None, chosen: Signals, measured: Pooled) -> Pooled:
    """Over a span as long as the measured one, and by default as long after the disturbance."""
    own, span = replace(chosen, recording=model, roster=model.area_ids), measured.record.window
    try:
        if start_s is None:
            before_s, after_s = span.start - DISTURBED_WITHIN_S, span.start + DISTURBED_WITHIN_S
            delay_s = span.start - after_steepest_change(chosen, before_s, after_s)
            start_s = after_steepest_change(own, -math.inf, math.inf) + delay_s
        return pool(own, start_s, start_s + span.end - span.start)
    except UserError as error:
        raise UserError(f"in the model, {error}") from None


def _cost(measured: PooledMode, model: PooledMode) -> float:
    """Below zero if they may be one mode. Close modes are told apart by their shapes."""
    apart = abs(model.frequency_hz / measured.frequency_hz - 1) / NEAR_SHARE
    likeness = LEAST_LIKENESS if (own := _likeness(measured, model)) is None else own
    return 0 if apart >= 1 or likeness < LEAST_LIKENESS else apart - 1 - 2 * likeness


def _likeness(*modes: PooledMode) -> float | None:
    one, other = (
        {folded(s.station): cmath.rect(s.amplitude, math.radians(s.phase_deg)) for s in mode.shares}
        for mode in modes
    )
    if len(names := [name for name in one if name in other]) < LEAST_SHAPED:
        return None
    a, b = (np.array([shape[name] for name in names]) for shape in (one, other))
    return round(
        float(abs(np.vdot(a, b)) / (np.linalg.norm(a) * np.linalg.norm(b) + 1e-30)) ** 2, 2
    )


def _pair(measured: PooledMode, model: PooledMode | None) -> Pair:
    if model is None:
        return Pair(measured, None, finding="not found in the model")
    (low, high), (model_low, model_high) = measured.damping_interval_pct, model.damping_interval_pct
    finding = "the intervals overlap"
    if model_low > high or model_high < low:
        finding = f"the model has too {'much' if model_low > high else 'little'} damping"
    return Pair(measured, model, _likeness(measured, model), finding)
