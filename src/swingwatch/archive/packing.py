"""Packs a run's frames and times without loss, close to the entropy of their noise.

The frames are a table with a column for each 16-bit word or float. `native/columns.c` writes each
column in whole bytes, lowest bit first: one byte of form, and its first value. Unless it never
changes, the number of a straight line follows, a float's top exponent, and for each further value
a Rice code of how far it is from that line. Floats that repeat may name an earlier value instead.
So reading needs no configuration, and any bytes at all can be packed.
"""

import struct
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from swingwatch.native import columns
from swingwatch.phasor.codec.configuration import FLOAT_ANALOGS, FLOAT_FREQUENCY, FLOAT_PHASORS
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import HEADER, FrameError
from swingwatch.phasor.raw import RawRun

SHAPE = struct.Struct(">III")  # frames, the bytes of each, and the packed bytes of their times
TIME_BYTES = 8
WORD, FLOAT = b"\2", b"\4"


def packed(run: RawRun) -> RawRun:
    """Its times go into its frames. Byte differences serve for frames that no configuration
    describes, and release 0.6.0 wrote nothing else."""
    widths, row_bytes = _widths(run.configuration)
    if len(run.frames) != row_bytes * (rows := len(run.times_s)):
        return replace(run, frames=byte_differences(run))
    times = _packed_table(struct.pack(f">{rows}d", *run.times_s), WORD * (TIME_BYTES // 2))
    parts = SHAPE.pack(rows, row_bytes, len(times)), times, _packed_table(run.frames, widths)
    return replace(run, frames=b"".join(parts), times_s=[])


def unpack_run(run: RawRun, most_bytes: int) -> int:
    """In place. Gives its size, and raises ValueError for one that is larger or ill formed."""
    if run.times_s:
        run.frames = _from_byte_differences(run)
        return len(run.frames)
    rows, row_bytes, times_bytes = SHAPE.unpack_from(run.frames.ljust(SHAPE.size))
    if (size_bytes := rows * (row_bytes + TIME_BYTES)) > most_bytes or not row_bytes:
        raise ValueError("it is too large when unpacked, or empty")
    rest = memoryview(run.frames)[SHAPE.size :]
    columns.unpack(rest[:times_bytes], times := bytearray(rows * TIME_BYTES), rows)
    columns.unpack(rest[times_bytes:], frames := bytearray(rows * row_bytes), rows)
    run.frames, run.times_s = bytes(frames), list(struct.unpack(f">{rows}d", times))
    return int(size_bytes)


def _packed_table(table: bytes, widths: bytes) -> memoryview:
    room = np.empty(3 * len(table) + 8, np.uint8).data
    return room[: columns.pack(table, widths, room)]


@lru_cache(maxsize=1024)
def _widths(configuration: bytes) -> tuple[bytes, int]:
    """Of a frame's columns, and their sum. That is -1 if the configuration cannot be read."""
    try:
        stations = layout_of(configuration).configuration.stations
    except FrameError:
        return b"", -1
    widths = bytearray(WORD * (HEADER.size // 2))
    for station in stations:
        phasor, frequency, analog = (
            FLOAT if station.format & bit else WORD
            for bit in (FLOAT_PHASORS, FLOAT_FREQUENCY, FLOAT_ANALOGS)
        )
        widths += WORD + phasor * 2 * len(station.phasors) + frequency * 2
        widths += analog * len(station.analogs) + WORD * station.digital_words
    return bytes(widths + WORD), sum(widths + WORD)


def byte_differences(run: RawRun) -> bytes:
    """Each byte position down the frames: most change slowly or never."""
    rows = np.frombuffer(run.frames, np.uint8).reshape(len(run.times_s), -1)
    steps = rows.copy()
    steps[1:] -= rows[:-1]
    return steps.T.tobytes()


def _from_byte_differences(run: RawRun) -> bytes:
    """A running sum by doubling, which is three times as fast as `cumsum` on bytes."""
    rows = np.frombuffer(run.frames, np.uint8).reshape(-1, len(run.times_s)).T.copy()
    for power in range((len(rows) - 1).bit_length()):
        rows[1 << power :] += rows[: -(1 << power)].copy()
    return rows.tobytes()
