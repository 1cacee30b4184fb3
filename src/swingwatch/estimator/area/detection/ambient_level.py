"""What each filter of the bank usually reads in this area.

It is the mean power of the windows in which nothing stood out there. A swing that creeps up over
hours would carry that mean along, so it is capped by a multiple of the spectrum's floor. The same
cap is the level before anything has been learnt.
"""

import numpy as np

from swingwatch.arrays import STEP_S, Flags, Floats
from swingwatch.estimator.area.detection.bank import LENGTHS, TURNS
from swingwatch.estimator.tuning.detection import AMBIENT_MEMORY_S, MOST_AMBIENT_OVER_FLOOR

MEAN, MEAN_LOOKS, LOG_FLOOR, FLOOR_LOOKS = range(4)
FLOOR_EVERY_S = 10


class AmbientLevel:
    """For one view. A look is one filter's length of new samples."""

    def __init__(self, channels: int, rate_hz: float) -> None:
        self.table = np.zeros((channels, 4, len(TURNS)))
        self._looks_a_window = np.minimum(STEP_S * rate_hz / LENGTHS, 1)
        # Slow filters need longer than that for enough looks.
        self._most_looks = np.maximum(self._looks_a_window * AMBIENT_MEMORY_S / STEP_S, 30)

    @property
    def has_floor(self) -> bool:
        return bool(self.table[:, FLOOR_LOOKS, -1].all())

    def powers(self) -> Floats:
        """[channel, filter]. The cap counts as one more look, so few looks leave a margin."""
        mean, looks, log_floor, _ = self.table.transpose(1, 0, 2)
        cap = MOST_AMBIENT_OVER_FLOOR**2 * np.exp(log_floor)
        return np.asarray(np.minimum((mean * looks + cap) / (looks + 1), cap))

    def learn_mean(self, powers: Floats, usable: Flags) -> None:
        mean, looks = self.table[:, MEAN], self.table[:, MEAN_LOOKS]
        new = usable * self._looks_a_window
        looks[:] = np.minimum(looks + new, self._most_looks)
        mean += (powers - mean) * new / (looks + 1e-12)

    def learn_floor(self, floors: Floats, seen: Flags, calm: bool) -> None:
        """A disturbance has a floor of its own, so in one the floor may only come down."""
        log_floor, looks = self.table[:, LOG_FLOOR], self.table[:, FLOOR_LOOKS]
        logs = np.log(floors + 1e-12)
        usable = seen[:, None] & (calm | (logs < log_floor) | (looks == 0))
        looks[:] = np.minimum(looks + usable, AMBIENT_MEMORY_S / FLOOR_EVERY_S)
        log_floor += (logs - log_floor) * usable / (looks + 1e-12)

    def keep(self, places: list[int | None]) -> None:
        blank = np.zeros(self.table.shape[1:])
        self.table = np.array([blank if place is None else self.table[place] for place in places])
