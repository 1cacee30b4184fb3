"""What one window's solve hands to the next. It can cost a mode or an area its place, no more."""

import msgspec
from msgspec import Struct

MEMORY_FORMAT = 4


class Tone(Struct, array_like=True, frozen=True):
    """A forced oscillation that was seen lately."""

    frequency_hz: float
    amplitude_mhz: float
    windows_left: int
    before_blow_mhz: float = 0.0  # its amplitude before the last disturbance, if heard then


class Memory(Struct, array_like=True):
    format: int = MEMORY_FORMAT
    suspicion: dict[int, int] = {}  # by area; absent means none
    tones: list[Tone] = []

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)


def decode_memory(stored: bytes) -> Memory:
    """One that cannot be read is a clean slate: no promise rests on it."""
    try:
        memory = msgspec.msgpack.decode(stored, type=Memory)
    except msgspec.DecodeError:
        return Memory()
    return memory if memory.format == MEMORY_FORMAT else Memory()
