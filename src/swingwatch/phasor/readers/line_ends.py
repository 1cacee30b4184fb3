"""The terminals of one sensor, over files that may list other ones, or in another order."""

import numpy as np

from swingwatch.arrays import RATE_HZ
from swingwatch.phasor.readers.overlaps import shared_pieces
from swingwatch.phasor.readers.source import SensorSource

SAME_MW = 0.6  # as exports round them
PIECE_S = 300


class LineEnds:
    def __init__(self) -> None:
        self.names: list[str] = []
        # A source, its sensor, and the place in `names` of each of that sensor's terminals.
        self.parts: list[tuple[SensorSource, int, list[int]]] = []

    def add(self, source: SensorSource, index: int, station: str) -> None:
        """A line goes by its name, unless a file that overlaps gives another power under it.
        `station` is the first file's name for the sensor, which a copy may have changed."""
        if not (sensor := source.sensors[index]).terminals:
            return
        differing, places = self._differing(source, index), list[int]()
        for own, written in enumerate(sensor.terminals):
            name = written.replace(sensor.station, station, 1) if sensor.station else written
            named = (at for at, known in enumerate(self.names) if known == name)
            free = (at for at in named if (own, at) not in differing and at not in places)
            places.append(next(free, len(self.names)))
            self.names += [name] * (places[-1] == len(self.names))
        self.parts.append((source, index, places))

    def _differing(self, source: SensorSource, index: int) -> set[tuple[int, int]]:
        """Pairs of one of its terminals and a place."""
        found, (start_s, _), (_, end_s) = set[tuple[int, int]](), source.spans[0], source.spans[-1]
        for other, row, places in self.parts:
            if other.spans[-1][1] <= start_s or end_s <= other.spans[0][0]:
                continue
            for piece in shared_pieces(source, other, PIECE_S):
                own_mw, their_mw = source.terminals([index], *piece), other.terminals([row], *piece)
                far = (np.abs(own_mw[0][:, None] - their_mw[0]) > SAME_MW).sum(axis=2)
                found |= {(own, places[at]) for own, at in np.argwhere(far > RATE_HZ).tolist()}
        return found
