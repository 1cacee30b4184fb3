"""Follows what a live stream's angles show of currents that may be lines or phases."""

from functools import lru_cache
from itertools import filterfalse
from math import inf

from swingwatch.phasor.codec.configuration import is_map, map_frames
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import FrameSplitter
from swingwatch.phasor.codec.trios import UNKNOWN, Trios
from swingwatch.phasor.raw import UNCONFIRMED, RawRun

LOOK_EVERY_S = 1
REST_S = 10  # after a change, as an area keeps the samples of only a few configurations
LOOKS_TO_CHANGE = 5  # in a row. A fault, or an open pole, turns the currents only briefly


class StreamTrios:
    def __init__(self) -> None:
        self._verdicts: dict[str, tuple[int, int]] = {}  # each with the looks that went against it
        self._looked_at: tuple[Trios | None, float] = None, -inf
        self._pause_s = LOOK_EVERY_S
        self._trios = lru_cache(maxsize=4)(lambda configuration: Trios(layout_of(configuration)))
        self._framed = lru_cache(maxsize=4)(self._with_rows)

    def look(self, run: RawRun) -> None:
        if not run.configuration or not run.frames or max(run.doubts, default=0) > UNCONFIRMED:
            return
        trios, (last, last_s) = self._trios(run.configuration), self._looked_at
        if not trios.names or (trios is last and abs(run.times_s[-1] - last_s) < self._pause_s):
            return
        settled = self.settled(run.configuration)
        self._looked_at, before, self._verdicts = (trios, run.times_s[-1]), self._verdicts, {}
        shown = trios.verdicts(run.frames[-trios.layout.frame_bytes :])[:, 0].tolist()
        for name, new in zip(trios.names, shown, strict=True):
            old, against = before.get(name, (UNKNOWN, 0))
            against = 0 if new in (old, UNKNOWN) else against + 1
            gives_way = old == UNKNOWN or against == LOOKS_TO_CHANGE
            self._verdicts[name] = (new, 0) if gives_way else (old, against)
        has_changed = trios is last and settled != self.settled(run.configuration)
        self._pause_s = REST_S if has_changed else LOOK_EVERY_S

    def settled(self, configuration: bytes) -> bytes:
        """The same frames, with the verdicts in their map."""
        if not (configuration and self._verdicts):
            return configuration
        names = self._trios(configuration).names
        return self._framed(configuration, *(self._verdicts.get(n, (UNKNOWN,))[0] for n in names))

    def _with_rows(self, configuration: bytes, *verdicts: int) -> bytes:
        own = self._trios(configuration).settled(verdicts)
        if own == layout_of(configuration).configuration:
            return configuration
        frames = filterfalse(is_map, FrameSplitter().feed(configuration))
        return b"".join(frames) + map_frames(own.idcode, own.signal_map)
