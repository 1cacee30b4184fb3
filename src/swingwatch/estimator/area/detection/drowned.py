"""Steady tones under a ringdown of their own frequency, which adds to them or cancels them."""

import math
from dataclasses import dataclass, replace

from swingwatch.estimator.area.detection.bank import CYCLES
from swingwatch.estimator.area.detection.envelope import SIZES, SeenSwing
from swingwatch.estimator.tuning.detection import LEAST_AMPLITUDE_S
from swingwatch.estimator.tuning.warnings import STEADY_CHANGE, WARNING_MEMORY_S
from swingwatch.swing import same_swing

STEADY_FACTOR = math.exp(STEADY_CHANGE)
HELD_SHARE = 0.95  # of its size a window ago. A healthy ringdown keeps less


@dataclass
class _Drowned:
    tone: SeenSwing  # as it was before
    since: int  # the end of the first window that had more
    end: int  # and of the last
    over_ambient: float  # of that window's whole swing
    has_risen: bool = False  # so it was no ringdown


class DrownedTones:
    def __init__(self) -> None:
        self._drowned: list[_Drowned] = []

    def part_of(self, end: int, swing: SeenSwing, tone: SeenSwing) -> SeenSwing:
        """The tone's part of a swing that a disturbance has enlarged. That is all of it once the
        rest has failed to die away."""
        if not has_outgrown(swing, tone):
            return swing
        self._drowned = [own for own in self._drowned if _is_recent(own, end)]
        if not (own := next((own for own in self._drowned if own.tone is tone), None)):
            self._drowned.append(own := _Drowned(tone, end, end, swing.over_ambient))
        if end > own.end:
            # A ringdown's reading rises until it fills the span over which it is measured.
            is_filled = end - own.since >= max(CYCLES / swing.hz, LEAST_AMPLITUDE_S)
            least = max(HELD_SHARE * own.over_ambient, STEADY_FACTOR**2 * tone.over_ambient)
            own.has_risen |= is_filled and swing.over_ambient > least
            own.end, own.over_ambient = end, swing.over_ambient
        names = *SIZES, "over_ambient"
        sizes = {name: min(getattr(swing, name), getattr(tone, name)) for name in names}
        return swing if own.has_risen else replace(swing, **sizes)

    def is_returning(self, end: int, swing: SeenSwing) -> bool:
        """Whether it may be such a tone, which rises to its old size as the ringdown dies."""
        tones = (own.tone for own in self._drowned if _is_recent(own, end))
        return any(
            same_swing(tone.hz, swing.hz) and not has_outgrown(swing, tone) for tone in tones
        )


def has_outgrown(swing: SeenSwing, tone: SeenSwing) -> bool:
    return swing.over_ambient > STEADY_FACTOR * tone.over_ambient


def _is_recent(drowned: _Drowned, end: int) -> bool:
    return abs(end - drowned.since) <= 2 * WARNING_MEMORY_S
