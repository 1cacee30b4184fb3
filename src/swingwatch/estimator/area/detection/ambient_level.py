"""What each filter of the bank usually reads in this area.

It is the mean power of the windows in which nothing stood out there. A swing that creeps up over
hours would carry that mean along, so it is capped by a multiple of the spectrum's floor, which a
narrow swing cannot lift. A grid that grows noisier all at once would never teach it again, so it
is also never below that floor. Until it is learnt, a default stands in.
"""

import numpy as np

from swingwatch.arrays import STEP_S, Flags, Floats, Ints
from swingwatch.estimator.area.detection.bank import LENGTHS, TURNS
from swingwatch.estimator.area.detection.signals import MHZ
from swingwatch.estimator.tuning.detection import (
    AMBIENT_MEMORY_S,
    DEFAULT_AMBIENT_MHZ,
    DEFAULT_LOOKS,
    LEAST_AMBIENT_MHZ,
    LEAST_AMBIENT_MW,
    LEAST_MEMORY_LOOKS,
    MOST_AMBIENT_OVER_FLOOR,
    WANDER_HZ,
)

MEAN, MEAN_LOOKS, LOG_FLOOR, FLOOR_LOOKS = range(4)
FLOOR_EVERY_S = 10
MOST_FLOOR_LOOKS = AMBIENT_MEMORY_S / FLOOR_EVERY_S


class AmbientLevel:
    """For one view. A look is one filter's length of new samples."""

    def __init__(self, rate_hz: float) -> None:
        self.table = np.zeros((0, 4, len(TURNS)))
        self._looks_a_window = np.minimum(STEP_S * rate_hz / LENGTHS, 1)
        memory = self._looks_a_window * AMBIENT_MEMORY_S / STEP_S
        self._most_looks = np.maximum(memory, LEAST_MEMORY_LOOKS)
        self.noise_powers = np.zeros(len(TURNS))  # of the frequency's sensors
        slowness = WANDER_HZ / (TURNS * rate_hz)
        self._wander = np.maximum(slowness, 1)
        # A real grid's ambient falls so steeply past its main modes that they tower over the floor.
        self._usual_powers = (DEFAULT_AMBIENT_MHZ * np.minimum(slowness, 1)) ** 2

    @property
    def lacks_floor(self) -> Flags:
        return np.asarray(self.table[:, FLOOR_LOOKS, -1] == 0)

    def amplitudes(self, quantities: Ints) -> Floats:
        """[channel, filter], in each channel's unit."""
        mean, looks, log_floor, floor_looks = self.table.transpose(1, 0, 2)
        floor = np.exp(log_floor)
        cap = floor * (MOST_AMBIENT_OVER_FLOOR * (1 + 1 / np.maximum(floor_looks, 1))) ** 2
        cap[0] = np.maximum(cap[0], self._usual_powers)
        default = cap.copy()
        default[0] = np.minimum(cap[0], np.maximum(DEFAULT_AMBIENT_MHZ**2, 2 * self.noise_powers))
        powers = np.minimum((mean * looks + default * DEFAULT_LOOKS) / (looks + DEFAULT_LOOKS), cap)
        powers = np.maximum(powers, floor * (floor_looks / MOST_FLOOR_LOOKS) ** 2)
        least = np.where(quantities == MHZ, LEAST_AMBIENT_MHZ, LEAST_AMBIENT_MW)
        return np.asarray(np.maximum(np.sqrt(powers), least[:, None] * self._wander))

    def learn_mean(self, powers: Floats, usable: Flags) -> None:
        mean, looks = self.table[:, MEAN], self.table[:, MEAN_LOOKS]
        new = usable * self._looks_a_window
        looks[:] = np.minimum(looks + new, self._most_looks)
        mean += (powers - mean) * new / (looks + 1e-12)

    def learn_floor(self, floors: Floats, seen: Flags, calm: bool) -> None:
        """A disturbance has a floor of its own, so in one the floor rises only slowly."""
        log_floor, looks = self.table[:, LOG_FLOOR], self.table[:, FLOOR_LOOKS]
        rises = np.log(floors + 1e-12) - log_floor
        if not calm:
            rises = np.where(looks > 0, np.minimum(rises, 1), rises)
        looks[seen] = np.minimum(looks[seen] + 1, MOST_FLOOR_LOOKS)
        log_floor[seen] += rises[seen] / looks[seen]

    def keep(self, places: list[int | None]) -> None:
        blank = np.zeros(self.table.shape[1:])
        self.table = np.array([blank if place is None else self.table[place] for place in places])
