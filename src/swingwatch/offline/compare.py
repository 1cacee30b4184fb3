"""`--compare`: a planning model's ringdown beside the measured one."""

import cmath
import math
from dataclasses import dataclass, replace

from msgspec import Struct

from swingwatch.errors import UserError
from swingwatch.offline.pairing import Shaped, likeness, partners
from swingwatch.offline.pooled import Pooled, PooledMode, after_steepest_change, damping_words, pool
from swingwatch.offline.signals import Signals
from swingwatch.phasor.names import folded
from swingwatch.phasor.recording import Recording

DISTURBED_WITHIN_S = 15  # A disturbance must lie this near to the start of the measured span.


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
        paired = partners([*map(shaped, ours)], [*map(shaped, theirs)])
        pairs = [
            _pair(m, theirs[paired[at]] if at in paired else None) for at, m in enumerate(ours)
        ]
        alone = (mode for at, mode in enumerate(theirs) if at not in paired.values())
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


def shaped(mode: PooledMode) -> Shaped:
    shape = {
        folded(s.station): cmath.rect(s.amplitude, math.radians(s.phase_deg)) for s in mode.shares
    }
    return Shaped(mode.frequency_hz, shape)


def _pair(measured: PooledMode, model: PooledMode | None) -> Pair:
    if model is None:
        return Pair(measured, None, finding="not found in the model")
    (low, high), (model_low, model_high) = measured.damping_interval_pct, model.damping_interval_pct
    finding = "the intervals overlap"
    if model_low > high or model_high < low:
        finding = f"the model has too {'much' if model_low > high else 'little'} damping"
    return Pair(measured, model, likeness(shaped(measured), shaped(model)), finding)
