"""Data frames, many at a time. Arrays of values are [station, frame]."""

import struct
from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np
from numpy.typing import ArrayLike, NDArray

from swingwatch.arrays import Floats, Ints
from swingwatch.phasor.codec.channels import (
    WORD_BYTES,
    Channel,
    Frequencies,
    Phasors,
    block_words,
    by_format,
    terminal_name,
)
from swingwatch.phasor.codec.components import main_voltage, metered_currents, voltage_choice
from swingwatch.phasor.codec.configuration import Configuration, decode_configuration
from swingwatch.phasor.codec.framing import (
    CHECKSUM_BYTES,
    HEADER,
    MAX_FRAME_BYTES,
    SYNC,
    VERSION_2005,
    FrameError,
    checksum,
)
from swingwatch.phasor.codec.voltages import Choice, first_live

# Bits of a station's STAT word.
STAT_INVALID = 0xC000  # device error, test mode or absent data
STAT_SYNC_LOST = 0x2000
STAT_SORTED_BY_ARRIVAL = 0x1000
STAT_CONFIGURATION_CHANGE = 0x0400
STAT_TIME_ERROR = 0x01C0  # all three set: over 10 ms, or unknown

# A frame's time-quality byte, and its bits.
TIME_QUALITY_AT = 10
LEAP_OCCURRED = 0x20
LEAP_PENDING = 0x10
CLOCK_CODE = 0x0F


class Layout:
    """Where each value lies in the data frames of one configuration.

    A terminal is a current that is read with one of its station's voltages.
    """

    def __init__(self, configuration: Configuration) -> None:
        self.configuration = configuration
        stations = configuration.stations
        sizes = WORD_BYTES * np.array([block_words(station) for station in stations])
        ends = HEADER.size + sizes.cumsum()
        self._status_words = (ends - sizes) // WORD_BYTES
        self.frame_bytes = int(ends[-1]) + CHECKSUM_BYTES
        if self.frame_bytes > MAX_FRAME_BYTES:
            raise FrameError("the configuration describes data frames too long to exist")
        voltages = [(n, main_voltage(station.phasors)) for n, station in enumerate(stations)]
        self._currents = [
            (n, index)
            for n, station in enumerate(stations)
            for index in metered_currents(station.phasors)
        ]
        self.terminal_stations = np.array([n for n, _ in self._currents], np.int64)
        self.terminal_names = tuple(terminal_name(stations[n], at) for n, at in self._currents)
        read = {phasor: row for row, phasor in enumerate([*voltages, *self._currents])}
        self._choices: dict[
            int, Choice
        ] = {}  # by terminal, wherever there is more than one voltage
        for terminal, (n, current) in enumerate(self._currents):
            places, may_be_low = voltage_choice(stations[n].phasors, current)
            if len(places) > 1:
                rows = [read.setdefault((n, index), len(read)) for index in places]
                self._choices[terminal] = Choice(rows, may_be_low)
        self._row_count = len(read)
        self._phasors = by_format(
            Phasors,
            [self._channel(row, n, index) for (n, index), row in read.items() if index is not None],
        )
        self._frequencies = by_format(
            Frequencies,
            [self._channel(n, n, len(station.phasors)) for n, station in enumerate(stations)],
        )
        self.nominal_hz = np.array([float(station.nominal_hz) for station in stations])
        self._stamp_fields = struct.Struct(f">6xII{self.frame_bytes - HEADER.size}x")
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

    def status(self, frames: bytes) -> NDArray[np.uint16]:
        """[station, frame]: the STAT words."""
        words = np.frombuffer(frames, ">u2").reshape(-1, self.frame_bytes // WORD_BYTES)
        return np.asarray(words.take(self._status_words, axis=1).T, np.uint16)

    def decode(self, frames: bytes) -> "Measurements":
        """Missing values are NaN."""
        words = np.frombuffer(frames, np.uint16).reshape(-1, self.frame_bytes // WORD_BYTES)
        count = len(self.nominal_hz)
        frequency_hz, size, angle = np.full((3, self._row_count, len(words)), np.nan)
        with np.errstate(invalid="ignore"):  # a signalling NaN warns when it is widened
            for frequencies in self._frequencies:
                frequency_hz[frequencies.rows] = frequencies.read(words)
            for phasors in self._phasors:
                size[phasors.rows], angle[phasors.rows] = phasors.read(words)
        volts, voltage_rad = size[self.terminal_stations], angle[self.terminal_stations]
        voltage_rows = np.zeros(volts.shape, np.uint16)
        if rows := list(self._choices):
            chosen = first_live(size, list(self._choices.values())), np.arange(len(words))
            volts[rows], voltage_rad[rows] = size[chosen], angle[chosen]
            voltage_rows[rows] = chosen[0]
        currents = slice(count, count + len(volts))
        return Measurements(
            self.status(frames),
            frequency_hz[:count],
            size[:count],
            angle[:count],
            size[currents],
            angle[currents],
            volts,
            voltage_rad,
            voltage_rows,
        )

    def encode(
        self,
        times_s: ArrayLike,
        frequency_hz: ArrayLike,
        angle_rad: ArrayLike = 0.0,
        magnitude_v: ArrayLike = 132_790.0,
        status: ArrayLike = 0,
        time_quality: ArrayLike = 0,
        rocof_hz_s: ArrayLike = 0.0,
        currents: tuple[Floats, Floats] | None = None,
    ) -> bytes:
        """One frame for each time, back to back. Values broadcast to [station or terminal, frame].

        NaN is sent as the format's mark for a missing value. Angles need not be wrapped. `currents`
        holds amperes and angles. Other phasors repeat the voltage; analogs and digitals are zero.
        """
        times_s, count = np.asarray(times_s, np.float64), len(self.nominal_hz)
        shape = count, len(times_s)
        size, angle = np.empty((2, count + len(self._currents), len(times_s)))
        size[:count], angle[:count] = magnitude_v, angle_rad
        own = self.terminal_stations
        size[count:], angle[count:] = currents or (size[own], angle[own])
        words = np.zeros((len(times_s), self.frame_bytes // WORD_BYTES), np.uint16)
        words.view(">u2")[:, self._status_words] = np.broadcast_to(status, shape).T
        hz, hz_s = np.broadcast_to(frequency_hz, shape), np.broadcast_to(rocof_hz_s, shape)
        for frequencies in self._frequencies:
            frequencies.write(words, hz[frequencies.rows], hz_s[frequencies.rows])
        for phasors in self._every_phasor:
            phasors.write(words, size[phasors.rows], angle[phasors.rows])
        headers = words.reshape(-1).view(self._header)
        self._stamp(headers, times_s, np.asarray(time_quality, np.int64))
        content, length = words.reshape(-1).view(np.uint8).data, self.frame_bytes
        headers["checksum"] = [
            checksum(content[at : at + length - CHECKSUM_BYTES])
            for at in range(0, len(content), length)
        ]
        return words.tobytes()

    @cached_property
    def _every_phasor(self) -> list[Phasors]:
        stations = self.configuration.stations
        rows = {current: row for row, current in enumerate(self._currents, len(stations))}
        channels = [
            self._channel(rows.get((n, index), n), n, index)
            for n, station in enumerate(stations)
            for index in range(len(station.phasors))
        ]
        return by_format(Phasors, channels)

    def _channel(self, row: int, station: int, index: int) -> Channel:
        status_word = int(self._status_words[station])
        return Channel(row, self.configuration.stations[station], index, status_word)

    def _stamp(self, headers: NDArray[np.void], times_s: Floats, time_quality: Ints) -> None:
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
    magnitude_v: Floats  # of the main voltage
    angle_rad: Floats
    current_a: Floats  # [terminal, frame]
    current_rad: Floats
    terminal_v: Floats
    terminal_rad: Floats
    voltage_rows: NDArray[np.uint16]  # changes when a terminal is read with another voltage


@lru_cache(maxsize=64)
def layout_of(configuration: bytes) -> Layout:
    """The layout that configuration frames describe. Raises FrameError."""
    return Layout(decode_configuration(configuration))
