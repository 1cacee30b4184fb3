"""An area's log: data frames as they came, and later rulings on how they are to be read."""

from collections.abc import Iterable
from itertools import groupby
from typing import Final

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import second_of

# How far a station's values are in doubt, because its layout may have changed.
SURE: Final = 0
UNCONFIRMED: Final = 1  # a change bit is up, and no configuration has come since. It is read
SCALE_IN_DOUBT: Final = 2  # only its frequency is read
UNREADABLE: Final = 3


class RawRun(Struct, omit_defaults=True):
    """Consecutive data frames of one stream that were read at the same moment."""

    stream: str
    configuration: bytes  # the CFG-2 frame, or the CFG-3 frame or fragments. Empty if none fits
    arrival_s: float
    frames: bytes  # whole data frames back to back, all of one size
    times_s: list[float]  # each frame's own timestamp. In whole seconds without a configuration
    quarantined: bool = False  # its timestamps cannot be right, so it is filed by its arrival
    doubts: bytes = b""  # one of the levels above for each station. Empty if all are sure
    stretch: int = 0  # by which a ruling finds it, if one is to come
    by_standby: bool = False  # which half of a pair stored it. Its batch says so, not the run

    @property
    def is_unreadable(self) -> bool:
        return not self.configuration or min(self.doubts, default=SURE) == UNREADABLE

    @property
    def is_doubted(self) -> bool:
        return bool(self.doubts) or not self.configuration

    @property
    def levels(self) -> NDArray[np.uint8]:
        """Each station's doubt, however many a liar or a file has given."""
        stations = len(layout_of(self.configuration).configuration.stations)
        return np.resize(np.frombuffer(self.doubts, np.uint8), stations)

    def between(self, start_s: float, end_s: float) -> "RawRun":
        """The same run with only the frames stamped in [start_s, end_s), which may be none."""
        return self.only([i for i, time_s in enumerate(self.times_s) if start_s <= time_s < end_s])

    def only(self, kept: list[int]) -> "RawRun":
        size = len(self.frames) // max(len(self.times_s), 1)
        frames = b"".join(self.frames[i * size : (i + 1) * size] for i in kept)
        return replace(self, frames=frames, times_s=[self.times_s[i] for i in kept])


class Ruling(Struct, frozen=True):
    """What the configurations on both sides of a stretch of frames show of it."""

    stretch: int
    seconds: tuple[int, int]  # of its earliest and its latest stamp, by which this is filed
    configuration: bytes  # empty if the frames keep the one that they came with
    doubts: bytes
    is_final: bool
    arrival_s: float = 0.0


def new_run(stream: str, configuration: bytes, frames: list[bytes]) -> RawRun:
    content = b"".join(frames)
    if configuration:
        return RawRun(stream, configuration, 0, content, layout_of(configuration).stamps_s(content))
    return RawRun(stream, b"", 0, content, [float(second_of(frame)) for frame in frames])


def joined(runs: Iterable[RawRun]) -> list[RawRun]:
    """Neighbours that are read alike become one."""
    result = []
    for _, alike in groupby(runs, lambda r: (r.stream, r.configuration, r.doubts, r.stretch)):
        own = list(alike)
        frames, times_s = b"".join(r.frames for r in own), [t for r in own for t in r.times_s]
        result.append(replace(own[0], frames=frames, times_s=times_s))
    return result


def ruled(runs: Iterable[RawRun], rulings: Iterable[Ruling]) -> list[RawRun]:
    """The runs as the last ruling on each has it. One that has none keeps its doubts.

    Windows, replays, audits and captures all read frames through this.
    """
    last = {each.stretch: each for each in sorted(rulings, key=lambda r: (r.is_final, r.arrival_s))}
    return [_as_ruled(run, last[run.stretch]) if run.stretch in last else run for run in runs]


def _as_ruled(run: RawRun, ruling: Ruling) -> RawRun:
    if ruling.configuration:
        layout = layout_of(ruling.configuration)
        if len(run.frames) != layout.frame_bytes * len(run.times_s):  # only a liar's does not fit
            return run
        run = replace(run, configuration=ruling.configuration, times_s=layout.stamps_s(run.frames))
    return replace(run, doubts=ruling.doubts, stretch=0 if ruling.is_final else run.stretch)
