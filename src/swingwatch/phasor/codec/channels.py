"""Where a station's channels lie in a data frame, and how each number format holds a value."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Floats, Ints
from swingwatch.native.frames import read_pairs
from swingwatch.phasor.codec.configuration import (
    FLOAT_ANALOGS,
    FLOAT_FREQUENCY,
    FLOAT_PHASORS,
    POLAR,
    Station,
)

MISSING_INTEGER = -0x8000
COUNTS_PER_RAD = 1e4
COUNTS_PER_HZ = 1e3
COUNTS_PER_HZ_S = 1e2
WORD_BYTES = 2  # every field is a whole number of 16-bit words
IN_FLOATS, IN_POLAR, IS_FREQUENCY = 1, 2, 4  # a channel's form, for `read_pairs`

Words = NDArray[np.uint16]  # [frame, word], in the stream's byte order
Group = TypeVar("Group", bound="_Pairs")


def terminal_name(station: Station, current: int) -> str:
    name = station.phasors[current].name
    return name if name.startswith(station.name) else f"{station.name}/{name}"


def block_words(station: Station) -> int:
    """The length of a station's part of a data frame."""
    phasors = 2 * len(station.phasors) * _number_words(station, FLOAT_PHASORS)
    analogs = len(station.analogs) * _number_words(station, FLOAT_ANALOGS)
    frequency = 2 * _number_words(station, FLOAT_FREQUENCY)
    return 1 + phasors + frequency + analogs + station.digital_words


class Channel(NamedTuple):
    """A pair of numbers: a phasor or, after the last of them, frequency and its rate of change."""

    row: int  # in the arrays of values
    station: Station
    place: int  # among the station's pairs
    status_word: int  # where its station starts

    @property
    def first_word(self) -> int:
        return self.status_word + 1 + 2 * self.place * _number_words(self.station, FLOAT_PHASORS)


class ChannelReader:
    """Reads channels of any number formats in one pass. A row that has no channel is NaN."""

    def __init__(self, channels: Iterable[Channel], rows: int, frame_bytes: int) -> None:
        self._places, self._scales = np.full((rows, 2), -1), np.ones((rows, 2))
        self._frame_bytes = frame_bytes
        for channel in channels:
            row, station, place, _ = channel
            if place == len(station.phasors):
                floats, form = bool(station.format & FLOAT_FREQUENCY), IS_FREQUENCY
                self._scales[row] = 1 if floats else COUNTS_PER_HZ, station.nominal_hz
            else:
                floats, own = bool(station.format & FLOAT_PHASORS), station.phasors[place]
                form = IN_POLAR * bool(station.format & POLAR)
                self._scales[row] = own.float_scale if floats else own.scale, own.angle_offset_rad
            self._places[row] = WORD_BYTES * channel.first_word, form + IN_FLOATS * floats

    def read(self, frames: bytes) -> tuple[Floats, Floats]:
        """[row, frame]: magnitudes or frequencies, and angles."""
        shape = len(self._places), len(frames) // self._frame_bytes
        sizes, angles_rad = np.empty(shape), np.empty(shape)
        read_pairs(frames, self._frame_bytes, self._places, self._scales, sizes, angles_rad)
        return sizes, angles_rad


class _Pairs:
    """Channels of one number format, which are written together."""

    def __init__(self, channels: list[Channel], float_bit: int) -> None:
        station = channels[0].station
        self.rows = np.array([channel.row for channel in channels])
        self._floats = bool(station.format & float_bit)
        self._type = np.dtype(">f4" if self._floats else ">i2")
        starts = [channel.first_word for channel in channels]
        self._words = np.add.outer(starts, range(2 * _number_words(station, float_bit))).ravel()

    def _put(self, words: Words, first: NDArray[Any], second: NDArray[Any]) -> None:
        numbers = np.empty((len(words), 2 * len(self.rows)), self._type)
        numbers[:, ::2], numbers[:, 1::2] = first.T, second.T
        words[:, self._words] = numbers.view(np.uint16)


class Frequencies(_Pairs):
    def __init__(self, channels: list[Channel]) -> None:
        super().__init__(channels, FLOAT_FREQUENCY)
        self._nominal_hz = np.array([[channel.station.nominal_hz] for channel in channels])

    def write(self, words: Words, frequency_hz: NDArray[Any], rocof_hz_s: NDArray[Any]) -> None:
        if self._floats:
            self._put(words, frequency_hz, rocof_hz_s)
        else:
            counts = _to_integers((frequency_hz - self._nominal_hz) * COUNTS_PER_HZ)
            self._put(words, counts, _to_integers(rocof_hz_s * COUNTS_PER_HZ_S))


class Phasors(_Pairs):
    def __init__(self, channels: list[Channel]) -> None:
        super().__init__(channels, FLOAT_PHASORS)
        self._polar = bool(channels[0].station.format & POLAR)
        phasors = [channel.station.phasors[channel.place] for channel in channels]
        self._scale = np.array([[p.float_scale if self._floats else p.scale] for p in phasors])
        self._offset_rad = np.array([[phasor.angle_offset_rad] for phasor in phasors])

    def write(self, words: Words, magnitude: Floats, angle_rad: Floats) -> None:
        magnitude, angle_rad = magnitude / self._scale, angle_rad + self._offset_rad
        if not self._polar:
            parts = magnitude * np.cos(angle_rad), magnitude * np.sin(angle_rad)
            self._put(words, *(parts if self._floats else map(_to_integers, parts)))
            return
        angle_rad = angle_rad - 2 * np.pi * np.rint(angle_rad / (2 * np.pi))
        if self._floats:
            self._put(words, magnitude, angle_rad)
        else:
            counts = np.where(np.isnan(magnitude), np.nan, angle_rad * COUNTS_PER_RAD)
            self._put(words, _to_integers(magnitude, highest=0xFFFF), _to_integers(counts))


def by_format(group: Callable[[list[Channel]], Group], channels: list[Channel]) -> list[Group]:
    alike = defaultdict(list)
    for channel in channels:
        alike[channel.station.format].append(channel)
    return [group(members) for members in alike.values()]


def _number_words(station: Station, float_bit: int) -> int:
    return 2 if station.format & float_bit else 1


def _to_integers(values: Floats, highest: int = 0x7FFF) -> Ints:
    counts = np.rint(values).clip(MISSING_INTEGER + 1, highest)
    return np.where(np.isnan(counts), MISSING_INTEGER, counts).astype(np.int64)
