"""The swings that were not dying away at the last disturbance, and that its ringdown now hides.

The coordinator misses those that were too faint for any fit, or began while it heard nobody.
"""

from swingwatch.estimator.area.detection.detector import HISTORY_S
from swingwatch.estimator.model import MARKED_S, SUSTAINED, LocalFit, Swings


class Prelude:
    """One area's. Give it each window in order."""

    def __init__(self) -> None:
        self._end, self._ends, self._was_disturbed = 0, range(0), False
        self._lasting_hz: tuple[float, ...] = ()  # in the last window
        self._latest_hz: tuple[float, ...] = ()  # at the last disturbance
        self._hidden_hz: tuple[float, ...] = ()  # by the ringdown in which that one came

    def tones_hz(self, end: int, found: LocalFit, swings: Swings) -> tuple[float, ...]:
        if not 0 <= self._end - end < HISTORY_S:  # or else it is a revision
            is_disturbed = found.state == "disturbance_in_progress"
            if is_disturbed and not self._was_disturbed:
                self._hidden_hz = self._latest_hz if end in self._ends else ()
                self._latest_hz, self._ends = self._lasting_hz, range(end, end + MARKED_S)
            self._lasting_hz = tuple(swings["hz"][swings["kind"] >= SUSTAINED].tolist())
            self._end, self._was_disturbed = end, is_disturbed
        return self._latest_hz + self._hidden_hz if end in self._ends else ()
