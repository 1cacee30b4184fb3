"""Data frames, many at a time. Arrays of values are [station, frame]."""

import re
import struct
from collections import defaultdict
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from swingwatch.arrays import Floats, Ints
from swingwatch.phasor.codec.configuration import (
    FLOAT_ANALOGS,
    FLOAT_FREQUENCY,
    FLOAT_PHASORS,
    POLAR,
    Configuration,
    Phasor,
    Station,
    decode_configuration,
)
from swingwatch.phasor.codec.framing import (
    CHECKSUM_BYTES,
    HEADER,
    MAX_FRAME_BYTES,
    SYNC,
    VERSION_2005,
    FrameError,
    checksum,
)

# Bits of a station's STAT word.
STAT_INVALID = 0xC000  # device error, test mode or absent data
STAT_SYNC_LOST = 0x2000
STAT_SORTED_BY_ARRIVAL = 0x1000
STAT_TRIGGER = 0x0800
STAT_CONFIGURATION_CHANGE = 0x0400
STAT_MODIFIED = 0x0200
STAT_TIME_ERROR = 0x01C0  # all three set: over 10 ms, or unknown

# A frame's time-quality byte, and its bits.
TIME_QUALITY_AT = 10
LEAP_DELETES = 0x40
LEAP_OCCURRED = 0x20
LEAP_PENDING = 0x10
CLOCK_CODE = 0x0F

MISSING_INTEGER = -0x8000
COUNTS_PER_RAD = 1e4
COUNTS_PER_HZ = 1e3
COUNTS_PER_HZ_S = 1e2
_WORD_BYTES = 2  # every field is a whole number of 16-bit words
_POSITIVE_SEQUENCE = re.compile(r"V1(?!\d)|POS|\+", re.IGNORECASE)

Blocks = NDArray[np.void]


@dataclass(frozen=True)
class _Group:
    """The stations of a frame that share one layout."""

    members: Ints
    words: Ints  # where their blocks lie in a frame
    block: np.dtype[np.void]
    format: int
    voltage: int | None  # which phasor is the main voltage
    nominal_hz: int
    scale: Floats  # [member, phasor]
    angle_offset_rad: Floats


class Layout:
    """Where each value lies in the data frames of one configuration."""

    def __init__(self, configuration: Configuration) -> None:
        self.configuration = configuration
        stations = configuration.stations
        shapes = [_shape(station) for station in stations]
        blocks = {shape: _block(*shape[:4]) for shape in set(shapes)}
        sizes = np.array([blocks[shape].itemsize for shape in shapes])
        ends = HEADER.size + sizes.cumsum()
        self._status_words = (ends - sizes) // _WORD_BYTES
        self.frame_bytes = int(ends[-1]) + CHECKSUM_BYTES
        if self.frame_bytes > MAX_FRAME_BYTES:
            raise FrameError("the configuration describes data frames too long to exist")
        members = defaultdict(list)
        for index, shape in enumerate(shapes):
            members[shape].append(index)
        self._groups = [
            _group(stations, np.array(indexes), ends, blocks[shape])
            for shape, indexes in members.items()
        ]
        self.nominal_hz = np.array([float(station.nominal_hz) for station in stations])
        self._stamp_fields = struct.Struct(f">6xII{self.frame_bytes - HEADER.size}x")
        gaps = "".join(f"H{size - _WORD_BYTES}x" for size in sizes.tolist())
        self._status_fields = struct.Struct(f">{HEADER.size}x{gaps}{CHECKSUM_BYTES}x")
        self._header = np.dtype(
            {
                "names": ["sync", "size", "idcode", "second", "fraction", "checksum"],
                "formats": [">u2", ">u2", ">u2", ">u4", ">u4", ">u2"],
                "offsets": [0, 2, 4, 6, 10, self.frame_bytes - CHECKSUM_BYTES],
            }
        )

    def stamps_s(self, frames: bytes) -> list[float]:
        """Without numpy, whose first calls after a sleep cost more than a second of frames."""
        if len(frames) % self.frame_bytes:
            raise FrameError(f"{len(frames)} bytes are not whole frames of {self.frame_bytes}")
        time_base, fields = self.configuration.time_base, self._stamp_fields.iter_unpack(frames)
        return [second + (fraction & 0xFFFFFF) / time_base for second, fraction in fields]

    def times_s(self, frames: bytes) -> Floats:
        return np.array(self.stamps_s(frames))

    def time_quality(self, frames: bytes) -> NDArray[np.uint8]:
        return np.frombuffer(frames, np.uint8)[TIME_QUALITY_AT :: self.frame_bytes]

    def status_rows(self, frames: bytes) -> list[tuple[int, ...]]:
        """Each frame's STAT words."""
        return list(self._status_fields.iter_unpack(frames))

    def decode(self, frames: bytes) -> "Measurements":
        """Each station's status, frequency and main voltage phasor. Missing values are NaN."""
        words = np.frombuffer(frames, np.uint16).reshape(-1, self.frame_bytes // _WORD_BYTES)
        shape = len(self.nominal_hz), len(words)
        frequency_hz, magnitude_v, angle_rad = np.full((3, *shape), np.nan)
        with np.errstate(invalid="ignore"):  # a signalling NaN warns when it is widened
            for group in self._groups:
                blocks = words.take(group.words, axis=1).view(group.block).T
                frequency_hz[group.members] = _frequency_hz(group, blocks)
                if group.voltage is not None:
                    voltage = _phasor(group, blocks, group.voltage)
                    magnitude_v[group.members], angle_rad[group.members] = voltage
        status = words.take(self._status_words, axis=1).view(">u2").T.astype(np.uint16)
        return Measurements(status, frequency_hz, magnitude_v, angle_rad)

    def encode(
        self,
        times_s: ArrayLike,
        frequency_hz: ArrayLike,
        angle_rad: ArrayLike = 0.0,
        magnitude_v: ArrayLike = 132_790.0,
        status: ArrayLike = 0,
        time_quality: ArrayLike = 0,
        rocof_hz_s: ArrayLike = 0.0,
    ) -> bytes:
        """One frame for each time, back to back. Values broadcast to [station, frame].

        NaN is sent as the format's mark for a missing value. Angles need not be wrapped. All of
        a station's phasors get the same value, and its analogs and digitals are zero.
        """
        times_s = np.asarray(times_s, np.float64)
        shape = len(self.nominal_hz), len(times_s)
        values = [
            np.broadcast_to(value, shape)
            for value in (status, frequency_hz, rocof_hz_s, magnitude_v, angle_rad)
        ]
        words = np.zeros((len(times_s), self.frame_bytes // _WORD_BYTES), np.uint16)
        for group in self._groups:
            blocks = np.zeros((len(times_s), len(group.members)), group.block)
            _fill(group, blocks.T, *(value[group.members] for value in values))
            words[:, group.words] = blocks.view(np.uint16)
        headers = words.reshape(-1).view(self._header)
        self._stamp(headers, times_s, np.asarray(time_quality, np.int64))
        content, size = words.reshape(-1).view(np.uint8).data, self.frame_bytes
        headers["checksum"] = [
            checksum(content[at : at + size - CHECKSUM_BYTES])
            for at in range(0, len(content), size)
        ]
        return words.tobytes()

    def _stamp(self, headers: Blocks, times_s: Floats, time_quality: Ints) -> None:
        time_base = self.configuration.time_base
        seconds = np.floor(times_s)
        carry, ticks = np.divmod(np.rint((times_s - seconds) * time_base), time_base)
        headers["sync"] = SYNC << 8 | VERSION_2005
        headers["size"] = self.frame_bytes
        headers["idcode"] = self.configuration.idcode
        headers["second"] = seconds + carry
        headers["fraction"] = time_quality << 24 | ticks.astype(np.int64)


@dataclass(frozen=True)
class Measurements:
    status: NDArray[np.uint16]
    frequency_hz: Floats  # a float is given as sent, which is absolute Hz by the standard
    magnitude_v: Floats
    angle_rad: Floats


@lru_cache(maxsize=64)
def layout_of(configuration: bytes) -> Layout:
    """The layout that configuration frames describe. Raises FrameError."""
    return Layout(decode_configuration(configuration))


def main_voltage(phasors: tuple[Phasor, ...]) -> int | None:
    """The voltage named as positive sequence or, failing that, the first voltage."""
    voltages = [index for index, phasor in enumerate(phasors) if not phasor.is_current]
    positive = [index for index in voltages if _POSITIVE_SEQUENCE.search(phasors[index].name)]
    return next(iter(positive + voltages), None)


def _shape(station: Station) -> tuple[int, int, int, int, int | None, int]:
    counts = len(station.phasors), len(station.analogs), station.digital_words
    return station.format, *counts, main_voltage(station.phasors), station.nominal_hz


def _block(number_format: int, phasors: int, analogs: int, digital_words: int) -> np.dtype[np.void]:
    def number(float_bit: int) -> str:
        return ">f4" if number_format & float_bit else ">i2"

    return np.dtype(
        [
            ("status", ">u2"),
            ("phasors", number(FLOAT_PHASORS), (phasors, 2)),
            ("frequency", number(FLOAT_FREQUENCY)),
            ("rocof", number(FLOAT_FREQUENCY)),
            ("analogs", number(FLOAT_ANALOGS), (analogs,)),
            ("digitals", ">u2", (digital_words,)),
        ]
    )


def _group(
    stations: tuple[Station, ...], members: Ints, ends: Ints, block: np.dtype[np.void]
) -> _Group:
    first = stations[members[0]]
    phasors = [stations[member].phasors for member in members]
    within = np.arange(-block.itemsize, 0, _WORD_BYTES)
    return _Group(
        members=members,
        words=(ends[members, None] + within).ravel() // _WORD_BYTES,
        block=block,
        format=first.format,
        voltage=main_voltage(first.phasors),
        nominal_hz=first.nominal_hz,
        scale=np.array([[phasor.scale for phasor in row] for row in phasors]),
        angle_offset_rad=np.array([[phasor.angle_offset_rad for phasor in row] for row in phasors]),
    )


def _from_integers(counts: NDArray[Any]) -> Floats:
    return np.where(counts == MISSING_INTEGER, np.nan, counts)


def _to_integers(values: Floats, highest: int = 0x7FFF) -> Ints:
    counts = np.rint(values).clip(MISSING_INTEGER + 1, highest)
    return np.where(np.isnan(counts), MISSING_INTEGER, counts).astype(np.int64)


def _frequency_hz(group: _Group, blocks: Blocks) -> NDArray[Any]:
    if group.format & FLOAT_FREQUENCY:
        return blocks["frequency"]
    return group.nominal_hz + _from_integers(blocks["frequency"]) / COUNTS_PER_HZ


def _phasor(group: _Group, blocks: Blocks, index: int) -> tuple[NDArray[Any], NDArray[Any]]:
    first, second = blocks["phasors"][..., index, 0], blocks["phasors"][..., index, 1]
    if group.format & FLOAT_PHASORS:
        if group.format & POLAR:
            return first, second
        real, imaginary = first.astype(np.float64), second.astype(np.float64)
        return np.hypot(real, imaginary), np.arctan2(imaginary, real)
    if group.format & POLAR:
        angle_rad = _from_integers(second) / COUNTS_PER_RAD
        magnitude = np.where(np.isnan(angle_rad), np.nan, first.astype(np.uint16))
    else:
        real, imaginary = _from_integers(first), _from_integers(second)
        magnitude, angle_rad = np.hypot(real, imaginary), np.arctan2(imaginary, real)
    scale, offset_rad = group.scale[:, index, None], group.angle_offset_rad[:, index, None]
    return magnitude * scale, angle_rad - offset_rad


def _fill(
    group: _Group,
    blocks: Blocks,
    status: NDArray[Any],
    frequency_hz: Floats,
    rocof_hz_s: Floats,
    magnitude_v: Floats,
    angle_rad: Floats,
) -> None:
    blocks["status"] = status
    if group.format & FLOAT_FREQUENCY:
        blocks["frequency"], blocks["rocof"] = frequency_hz, rocof_hz_s
    else:
        blocks["frequency"] = _to_integers((frequency_hz - group.nominal_hz) * COUNTS_PER_HZ)
        blocks["rocof"] = _to_integers(rocof_hz_s * COUNTS_PER_HZ_S)
    pair = _phasor_pair(group, magnitude_v[..., None], angle_rad[..., None])
    blocks["phasors"][..., 0], blocks["phasors"][..., 1] = pair


def _phasor_pair(
    group: _Group, magnitude: Floats, angle_rad: Floats
) -> tuple[NDArray[Any], NDArray[Any]]:
    as_floats = group.format & FLOAT_PHASORS
    if not as_floats:
        magnitude = magnitude / group.scale[:, None]
        angle_rad = angle_rad + group.angle_offset_rad[:, None]
    if not group.format & POLAR:
        real, imaginary = magnitude * np.cos(angle_rad), magnitude * np.sin(angle_rad)
        return (real, imaginary) if as_floats else (_to_integers(real), _to_integers(imaginary))
    angle_rad = angle_rad - 2 * np.pi * np.rint(angle_rad / (2 * np.pi))
    if as_floats:
        return magnitude, angle_rad
    angle_counts = np.where(np.isnan(magnitude), np.nan, angle_rad * COUNTS_PER_RAD)
    return _to_integers(magnitude, highest=0xFFFF), _to_integers(angle_counts)
