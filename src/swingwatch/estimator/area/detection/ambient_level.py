"""What each filter of the bank usually reads in this area.

It is the mean power of the windows in which nothing stood out there. A swing that creeps up over
hours would carry that mean along, so it is capped by a multiple of the spectrum's floor, which a
narrow swing cannot lift. A grid that grows noisier all at once would never teach it again, so it
is also never below that floor. If the floor falls far, all is learnt afresh.

Until it is learnt, a default stands in.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from swingwatch.arrays import STEP_S, Flags, Floats, Ints, Readings
from swingwatch.estimator.area.detection.bank import LENGTHS, TURNS
from swingwatch.estimator.area.detection.dead_voltages import LiveLevels
from swingwatch.estimator.area.detection.signals import FAST, RATES_HZ, SLOW, VOLTAGE
from swingwatch.estimator.tuning.detection import (
    AMBIENT_MEMORY_S,
    DEFAULT_AMBIENT_MHZ,
    DEFAULT_LOOKS,
    LEAST_AMBIENT_MHZ,
    LEAST_AMBIENT_MW,
    LEAST_AMBIENT_VOLTAGE_PCT,
    LOUDEST_AMBIENT_MHZ,
    MOST_AMBIENT_OVER_FLOOR,
    NOISE_BAND_HZ,
    QUIETER,
    TERMINAL_DEFAULT_LOOKS,
    WANDER_HZ,
)

LEVELS_FORMAT = 1
MEAN, MEAN_LOOKS, LOG_FLOOR, FLOOR_LOOKS = range(4)
FLOOR_EVERY_S = 10  # and a third as often once it is learnt
YOUNG_LOOKS = 4
MOST_FLOOR_LOOKS = AMBIENT_MEMORY_S / FLOOR_EVERY_S

# These are [view, 1, filter]. A look is one filter's length of new samples.
FILTERS_HZ = np.reshape(RATES_HZ, (-1, 1, 1)) * TURNS
_LOOKS_A_WINDOW = np.minimum(STEP_S * np.reshape(RATES_HZ, (-1, 1, 1)) / LENGTHS, 1)
_MOST_LOOKS = _LOOKS_A_WINDOW * AMBIENT_MEMORY_S / STEP_S
FIRST_NOISE_FILTER = int(FILTERS_HZ[FAST, 0].searchsorted(NOISE_BAND_HZ))
_WANDER = np.maximum(WANDER_HZ / FILTERS_HZ, 1)
# A real grid's ambient falls so steeply past its main modes that they tower over the floor.
_USUAL_POWERS = (DEFAULT_AMBIENT_MHZ * np.minimum(WANDER_HZ / FILTERS_HZ, 1)) ** 2
# A loud mode's skirts lift the floor, and a multiple of that would hide the mode however large.
_LOUDEST_POWERS = np.where(FILTERS_HZ > WANDER_HZ, LOUDEST_AMBIENT_MHZ**2, np.inf)


class _StoredLevels(msgspec.Struct):
    format: int
    channels: tuple[str, ...]
    tables: tuple[bytes, bytes]  # for each view, [channel, part, filter]
    live_kv: dict[str, float] = {}


class AmbientLevel:
    """Its arrays are [view, channel, filter]."""

    def __init__(self, stored: bytes) -> None:
        self.names, self._table, live_kv = _restored(stored)  # the table has four such parts
        self._live = LiveLevels(live_kv)
        self._noise_powers = np.zeros(FILTERS_HZ.shape)  # of the frequency's sensors
        self._powers: Floats | None = None
        self.follow(self.names)

    def powers(self) -> Floats:
        """They are kept until more is learnt, and must not be written to."""
        if self._powers is None:
            mean, looks = self._table[MEAN], self._table[MEAN_LOOKS]
            learnt = (mean * looks + self._default_sum) / (looks + self._default_looks)
            self._powers = np.maximum(np.minimum(learnt, self._most), self._least)
        return self._powers

    def without_dead(self, readings: Sequence[Readings], is_new: bool) -> list[Readings]:
        """A voltage's level is a share of what it was while it was learnt, and of nothing else."""
        readings, moved = self._live.without_dead(readings, is_new)
        if moved:
            self._forget(np.isin(self.names, [VOLTAGE + name for name in moved]))
        return readings

    def floor_is_due(self, end: int) -> bool:
        is_learnt = self._table[FLOOR_LOOKS, 0, 0, 0] >= MOST_FLOOR_LOOKS / 3
        return end % (FLOOR_EVERY_S * (3 if is_learnt else 1)) == 0

    def is_young(self, channels: Ints) -> Flags:
        """Whether one floor can still decide each one's level. The frequency's has a default."""
        return np.asarray(
            (self._table[FLOOR_LOOKS, FAST, channels, 0] < YOUNG_LOOKS) & (channels > 0)
        )

    def learn_mean(self, powers: Floats, usable: Flags) -> None:
        mean, looks = self._table[MEAN], self._table[MEAN_LOOKS]
        new, self._powers = usable * _LOOKS_A_WINDOW, None
        np.minimum(looks + new, _MOST_LOOKS, out=looks)
        mean += (powers - mean) * new / (looks + 1e-12)

    def learn_floor(self, view: int, channels: Ints, floors: Floats, noise: Floats) -> None:
        looks = np.minimum(self._table[FLOOR_LOOKS, view, channels] + 1, MOST_FLOOR_LOOKS)
        log_floor, self._table[FLOOR_LOOKS, view, channels] = self._table[LOG_FLOOR, view], looks
        log_floor[channels] += (np.log(floors + 1e-12) - log_floor[channels]) / looks
        self._noise_powers[view] = noise
        self._bound(view)

    def forget_if_quieter(self, channels: Ints, floors: Floats) -> None:
        """Starts each channel afresh whose newest floors are far below the learnt.

        Only the fast filters are compared: they have many bins, and mostly read the sensors' noise.
        """
        falls = self._table[LOG_FLOOR, FAST, channels, FIRST_NOISE_FILTER:] - np.log(floors + 1e-12)
        if len(quieter := channels[falls.sum(1) > 2 * math.log(QUIETER) * falls.shape[1]]):
            self._forget(quieter)

    def _forget(self, channels: Ints | Flags) -> None:
        self._table[:, :, channels] = 0
        for view in FAST, SLOW:
            self._bound(view)

    def follow(self, names: tuple[str, ...]) -> list[int | None]:
        """Takes on these channels, and returns each one's old place if it had one."""
        old = {name: place for place, name in enumerate(self.names)}
        padded = np.pad(self._table, ((0, 0), (0, 0), (0, 1), (0, 0)))
        self.names, self._table = names, padded[:, :, [old.get(name, -1) for name in names]].copy()
        is_voltage = [[name.startswith(VOLTAGE)] for name in names]
        least = np.where(is_voltage, LEAST_AMBIENT_VOLTAGE_PCT, LEAST_AMBIENT_MW)
        self._default_looks = np.full((len(names), len(TURNS)), TERMINAL_DEFAULT_LOOKS)
        least[0], self._default_looks[0] = LEAST_AMBIENT_MHZ, DEFAULT_LOOKS
        self._least_ever = (least * _WANDER) ** 2
        self._most, self._least, self._default_sum = np.empty((3, *self._least_ever.shape))
        for view in FAST, SLOW:
            self._bound(view)
        return [old.get(name) for name in names]

    def stored(self) -> bytes:
        fast, slow = (view.astype("<f4").tobytes() for view in self._table.transpose(1, 2, 0, 3))
        stored = _StoredLevels(LEVELS_FORMAT, self.names, (fast, slow), self._live.levels_kv)
        return msgspec.msgpack.encode(stored)

    def _bound(self, view: int) -> None:
        self._powers = None
        floor, looks = np.exp(self._table[LOG_FLOOR, view]), self._table[FLOOR_LOOKS, view, :, :1]
        most = floor * (MOST_AMBIENT_OVER_FLOOR * (1 + 1 / np.maximum(looks, 1))) ** 2
        noise = np.maximum(floor[0], 2 * self._noise_powers[view, 0])
        most[0] = np.minimum(most[0], np.maximum(noise, _LOUDEST_POWERS[view, 0]))
        most[0] = np.maximum(most[0], _USUAL_POWERS[view, 0])
        least = np.maximum(floor * (looks / MOST_FLOOR_LOOKS) ** 2, self._least_ever[view])
        self._most[view], self._least[view] = most, least
        self.lacks_floor: Flags = self._table[FLOOR_LOOKS, ..., -1] == 0
        if view == FAST:  # the channels whose floor may have lifted their level above the least
            self.is_lifted = (most > least)[:, FIRST_NOISE_FILTER:].any(1) & ~self.lacks_floor[FAST]
        at_first = np.maximum(DEFAULT_AMBIENT_MHZ**2, 2 * self._noise_powers[view, 0])
        most[0] = np.minimum(most[0], at_first)
        self._default_sum[view] = most * self._default_looks


def _restored(content: bytes) -> tuple[tuple[str, ...], Floats, dict[str, float]]:
    """Levels that cannot be read are learnt again."""
    try:
        stored = msgspec.msgpack.decode(content, type=_StoredLevels)
        shape = len(stored.channels), 4, len(TURNS)
        table = np.array([np.frombuffer(view, "<f4").reshape(shape) for view in stored.tables])
        if stored.format == LEVELS_FORMAT and stored.channels and np.isfinite(table).all():
            table = table.transpose(2, 0, 1, 3).astype(np.float64, order="C")
            return stored.channels, table, stored.live_kv
    except (msgspec.DecodeError, ValueError):
        pass
    return ("frequency",), np.zeros((4, len(RATES_HZ), 1, len(TURNS))), {}
