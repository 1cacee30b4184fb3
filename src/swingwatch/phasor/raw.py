"""Raw samples: data frames as received, with the configuration that decodes them."""

from msgspec import Struct

from swingwatch.phasor.codec.framing import HEADER


class RawRun(Struct):
    """Consecutive data frames of one stream that were read at the same moment."""

    stream: str
    configuration: bytes  # the CFG-2 frame, or the CFG-3 frame or fragments. Empty if unknown
    arrival_s: float
    frames: bytes  # whole data frames back to back, all of one size
    times_s: list[float]  # each frame's own timestamp
    quarantined: bool = False  # absurd timestamps, or no configuration: never used for windows

    @property
    def is_unread(self) -> bool:
        return not self.configuration

    def as_unread(self) -> "RawRun":
        times_s = [self.arrival_s] * len(self.times_s)
        return RawRun(self.stream, b"", self.arrival_s, self.frames, times_s, True)

    def between(self, start_s: float, end_s: float) -> "RawRun":
        """The same run with only the frames stamped in [start_s, end_s), which may be none."""
        return self.only([i for i, time_s in enumerate(self.times_s) if start_s <= time_s < end_s])

    def seconds(self) -> list[int]:
        """Each frame's whole second, which can be read without a configuration."""
        if (size := len(self.frames) // max(len(self.times_s), 1)) < HEADER.size:
            return []
        return [HEADER.unpack_from(self.frames, i * size)[4] for i in range(len(self.times_s))]

    def only(self, kept: list[int]) -> "RawRun":
        size = len(self.frames) // max(len(self.times_s), 1)
        frames = b"".join(self.frames[i * size : (i + 1) * size] for i in kept)
        times_s = [self.times_s[i] for i in kept]
        return RawRun(
            self.stream, self.configuration, self.arrival_s, frames, times_s, self.quarantined
        )
