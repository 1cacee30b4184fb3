"""The terminals of one sensor, over files that may list other ones, or in another order."""

import numpy as np

from swingwatch.phasor.readers.overlaps import DIFFERING_SHARE, shared_pieces
from swingwatch.phasor.readers.source import SensorSource

SAME_MW = 0.6  # as exports round them


class LineEnds:
    def __init__(self) -> None:
        self.names: list[str] = []
        # A source, its sensor, and the place in `names` of each of that sensor's terminals.
        self.parts: list[tuple[SensorSource, int, list[int]]] = []

    def add(self, source: SensorSource, index: int) -> None:
        """Where files overlap, the powers say which are one line. Elsewhere the names do."""
        if not (names := source.sensors[index].terminals):
            return
        agreeing, differing = self._compared(source, index)
        places: list[int] = []
        for own, name in enumerate(names):
            named = [at for at, known in enumerate(self.names) if known == name]
            fitting = [at for at in named if (own, at) not in differing]
            fitting += [at for at in range(len(self.names)) if (own, at) in agreeing - differing]
            places.append(next((at for at in fitting if at not in places), len(self.names)))
            self.names += [name] * (places[-1] == len(self.names))
        self.parts.append((source, index, places))

    def _compared(
        self, source: SensorSource, index: int
    ) -> tuple[set[tuple[int, int]], set[tuple[int, int]]]:
        """Pairs of one of its terminals and a place, in the first, middle and last shared piece."""
        agreeing, differing = set[tuple[int, int]](), set[tuple[int, int]]()
        start_s, end_s = source.spans[0][0], source.spans[-1][1]
        for other, row, places in self.parts:
            if other.spans[-1][1] <= start_s or end_s <= other.spans[0][0]:
                continue
            pieces = list(shared_pieces(source, other))
            for piece in {pieces[at] for at in (0, len(pieces) // 2, -1) if pieces}:
                own_mw, their_mw = source.terminals([index], *piece), other.terminals([row], *piece)
                apart_mw = np.abs(own_mw[0][:, None] - their_mw[0])
                known, far = np.isfinite(apart_mw).sum(axis=2), (apart_mw > SAME_MW).sum(axis=2)
                for own, at in np.argwhere(known).tolist():
                    is_apart = far[own, at] > DIFFERING_SHARE * known[own, at]
                    (differing if is_apart else agreeing).add((own, places[at]))
        return agreeing, differing
