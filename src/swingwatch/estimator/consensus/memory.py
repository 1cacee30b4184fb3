"""What one window's solve hands to the next. It can cost a mode or an area its place, no more."""

import msgspec
from msgspec import Struct, field

from swingwatch.arrays import WINDOW_S

MEMORY_FORMAT = 6
MOST_REPEATS = 3  # windows in a row for which an honest area may repeat one fit's votes


class SwingTrack(Struct, array_like=True, frozen=True):
    """One swing, followed from window to window."""

    frequency_hz: float
    # Its damping and standard error in the latest windows since the last disturbance, oldest first.
    readings_pct: tuple[tuple[float, float], ...] = ()
    amplitude_mhz: float = 0.0  # at the end of the last window that saw it
    rung: bool = False  # it began in a ringdown of other modes
    driven: bool = False  # it has been steady, or has grown ever more slowly
    tone_mhz: float = 0.0  # its amplitude when a disturbance came, if it was driven then
    windows_unseen: int = 0
    ran_away: bool = False  # it has grown as an unstable mode does, so it may be a limit cycle


class SwingHistory(Struct, array_like=True, frozen=True):
    tracks: list[SwingTrack] = []
    span_s: int = WINDOW_S  # that the next window has free of disturbance


class Memory(Struct, array_like=True):
    format: int = MEMORY_FORMAT
    suspicion: dict[int, int] = {}  # by area; absent means none
    history: SwingHistory = field(default_factory=SwingHistory)
    repeats: bytes = b""  # by row of the roster: for how many windows it has repeated its votes

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)


def decode_memory(stored: bytes) -> Memory:
    """One that cannot be read is a clean slate: no promise rests on it."""
    try:
        memory = msgspec.msgpack.decode(stored, type=Memory)
    except msgspec.DecodeError:
        return Memory()
    return memory if memory.format == MEMORY_FORMAT else Memory()
