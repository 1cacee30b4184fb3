"""Configuration frames, which say how to read a stream's data frames."""

import math
import struct
import zlib
from collections.abc import Mapping, Sequence
from enum import IntEnum
from itertools import filterfalse
from typing import Any

from msgspec import Struct
from msgspec.structs import astuple, replace

from swingwatch.phasor.codec.framing import (
    HEADER,
    FrameError,
    FrameSplitter,
    Kind,
    body_of,
    encode_fragments,
    encode_frame,
    fragment_index,
    fragment_indexes,
    idcode_of,
    kind_of,
    second_of,
)

# The four independent bits of a station's FORMAT word.
POLAR, FLOAT_PHASORS, FLOAT_ANALOGS, FLOAT_FREQUENCY = 1, 2, 4, 8
ALL_FLOAT_POLAR = POLAR | FLOAT_PHASORS | FLOAT_ANALOGS | FLOAT_FREQUENCY

NAME_BYTES = 16
BITS_IN_DIGITAL_WORD = 16
CFG2_SCALE_UNIT = 1e-5
CFG3_CURRENT_FLAG = 0x08
CFG3_COMPONENT_BITS = 0x07
CFG3_COUNTS = struct.Struct(">H16x4H")  # between a station's name and its channels' names
MAP_MARK = b"swingwatch: map "  # begins the header frames that carry a signal map, compressed
MAP_PART_BYTES = 60_000
MAX_MAP_BYTES = 4 << 20  # a row for each of the most phasors that a frame can hold


class Component(IntEnum):
    ZERO = 0
    POSITIVE = 1
    NEGATIVE = 2
    PHASE_A = 4
    PHASE_B = 5
    PHASE_C = 6
    BETWEEN_PHASES = 8  # which CFG-3 has no code for


_COMPONENTS = {component.value: component for component in Component}  # the rest are reserved


class Phasor(Struct, frozen=True):
    name: str = "V1"
    is_current: bool = False
    scale: float = 10.0  # volts or amperes for each count of an integer phasor
    angle_offset_rad: float = 0.0  # CFG-3 only
    float_scale: float = 1.0  # CFG-3 only: the same for a floating-point phasor
    component: Component | None = None  # CFG-3 only

    def __lt__(self, other: "Phasor") -> bool:
        """By its fields. One stream may have both CFG-2 and CFG-3, so None must have a place."""
        own, others = ([-1 if f is None else f for f in astuple(p)] for p in (self, other))
        return own < others


class Station(Struct, frozen=True, order=True):
    """One PMU: a sensor."""

    name: str
    idcode: int
    nominal_hz: int = 60
    format: int = ALL_FLOAT_POLAR
    phasors: tuple[Phasor, ...] = (Phasor(),)
    analogs: tuple[str, ...] = ()
    digital_words: int = 0
    change_count: int = 0
    bit_names: tuple[str, ...] = ()  # of the first digital bits. Sent, but not read


class Configuration(Struct, frozen=True, order=True, cache_hash=True):
    idcode: int
    stations: tuple[Station, ...]
    rate: int = 30  # frames a second or, if negative, seconds a frame
    time_base: int = 1_000_000
    signal_map: str = ""  # its text, if map frames follow the configuration's


def has_phasors(configuration: Configuration) -> bool:
    return any(station.phasors for station in configuration.stations)


def corrected_stations(cfg2: Configuration, cfg3: Configuration) -> list[bool]:
    """Whether a device's CFG-3 scales or turns a phasor in a way that its CFG-2 does not."""
    return [
        any(
            new.angle_offset_rad
            or not (
                new.float_scale == 1
                if station.format & FLOAT_PHASORS
                else math.isclose(old.scale, new.scale, rel_tol=1e-3)
            )
            for old, new in zip(station.phasors, other.phasors, strict=False)
        )
        for station, other in zip(cfg2.stations, cfg3.stations, strict=False)
    ]


def is_corrected(cfg2: Configuration, cfg3: Configuration) -> bool:
    return any(corrected_stations(cfg2, cfg3))


def encode_configuration(
    configuration: Configuration, kind: Kind = Kind.CFG2, second: int = 0
) -> bytes:
    """One CFG-1 or CFG-2 frame, or as many CFG-3 fragments as it takes."""
    encode_station = _encode_cfg3_station if kind == Kind.CFG3 else _encode_cfg2_station
    body = struct.pack(">IH", configuration.time_base, len(configuration.stations))
    body += b"".join(map(encode_station, configuration.stations))
    body += struct.pack(">h", configuration.rate)
    own = _framed(kind, configuration.idcode, body, second)
    return own + map_frames(configuration.idcode, configuration.signal_map)


def map_frames(idcode: int, text: str) -> bytes:
    """A stream's signal map, to follow its configuration wherever that is stored."""
    packed = zlib.compress(text.encode()) if text else b""
    parts = (packed[at : at + MAP_PART_BYTES] for at in range(0, len(packed), MAP_PART_BYTES))
    return b"".join(encode_frame(Kind.HEADER, idcode, MAP_MARK + part) for part in parts)


def is_map(frame: bytes) -> bool:
    return kind_of(frame) == Kind.HEADER and frame.startswith(MAP_MARK, HEADER.size)


def _map_in(frames: Sequence[bytes]) -> str:
    packed = b"".join(body_of(frame)[len(MAP_MARK) :] for frame in frames)
    try:
        text = (unpacker := zlib.decompressobj()).decompress(packed, MAX_MAP_BYTES)
    except zlib.error:
        raise FrameError("its signal map is damaged") from None
    if frames and not unpacker.eof:
        raise FrameError("its signal map is cut short")
    return text.decode(errors="replace")


def decode_configuration(content: bytes) -> Configuration:
    """Reads what `encode_configuration` writes. Raises FrameError."""
    return _parsed(content)[0]


def keep_stations(content: bytes, places: Sequence[int]) -> bytes:
    """The same configuration with only these stations, whose bytes are unchanged."""
    _, (head, *stations, rate) = _parsed(content)
    body = head[:-2] + len(places).to_bytes(2) + b"".join(stations[at] for at in places) + rate
    _, _, _, idcode, second, _ = HEADER.unpack_from(content)
    return _framed(Kind(kind_of(content)), idcode, body, second)


def names_of(configuration: Configuration) -> list[tuple[int, str]]:
    """Of each station and then its phasors, with the station's IDCODE."""
    return [(s.idcode, own.name) for s in configuration.stations for own in _named_parts(s)]


def with_short_names(cfg3: bytes, known: Mapping[tuple[int, str], str]) -> bytes:
    """Those names as CFG-2 gave them, or else as it would cut them. No other field changes."""
    own, (body, *parts, rate) = _parsed(cfg3)
    names = {key: known.get(key, _clipped(key[1], NAME_BYTES).decode()) for key in names_of(own)}
    if all(name == short for (_, name), short in names.items()):
        return cfg3
    for station, cursor in zip(own.stations, map(_Cursor, parts), strict=True):
        for part in _named_parts(station):
            cursor.counted_name()
            name = names[station.idcode, part.name].encode()
            body += bytes([len(name)]) + name + cursor.take(CFG3_COUNTS.size * (part is station))
        body += cursor.rest()
    return _framed(Kind.CFG3, own.idcode, body + rate, second_of(cfg3))


def _named_parts(station: Station) -> list[Station | Phasor]:
    return [station, *station.phasors]


def _framed(kind: Kind, idcode: int, body: bytes, second: int) -> bytes:
    if kind == Kind.CFG3:
        return b"".join(encode_fragments(idcode, body, second))
    return encode_frame(kind, idcode, body, second)


def _parsed(content: bytes) -> tuple[Configuration, list[bytes]]:
    """With the body in parts: what comes before the stations, each station, and the rate."""
    every = FrameSplitter().feed(content)
    frames, signal_map = list(filterfalse(is_map, every)), _map_in(list(filter(is_map, every)))
    if not frames or kind_of(frames[0]) not in (Kind.CFG1, Kind.CFG2, Kind.CFG3):
        raise FrameError("not a configuration frame")
    is_cfg3 = kind_of(frames[0]) == Kind.CFG3
    cursor = _Cursor(_joined(frames) if is_cfg3 else body_of(frames[0]))
    time_base, count = cursor.unpack(">IH")
    time_base &= 0xFFFFFF
    stations, parts = [], [cursor.cut()]
    for _ in range(count):
        stations.append(_read_cfg3_station(cursor) if is_cfg3 else _read_cfg2_station(cursor))
        parts.append(cursor.cut())
    (rate,) = cursor.unpack(">h")
    if not (time_base and rate and stations):
        raise FrameError("the configuration has no time base, no rate or no station")
    configuration = Configuration(
        idcode_of(frames[0]), tuple(stations), rate, time_base, signal_map
    )
    return configuration, [*parts, cursor.cut()]


def _joined(fragments: Sequence[bytes]) -> bytes:
    if list(map(fragment_index, fragments)) != fragment_indexes(len(fragments)):
        raise FrameError("a fragment of the CFG-3 frame is missing")
    return b"".join(body_of(fragment)[2:] for fragment in fragments)


class _Cursor:
    def __init__(self, body: bytes) -> None:
        self._body = body
        self._at = self._cut_at = 0

    def cut(self) -> bytes:
        """What has been read since the last cut."""
        start, self._cut_at = self._cut_at, self._at
        return self._body[start : self._at]

    def rest(self) -> bytes:
        return self._body[self._at :]

    def take(self, size: int) -> bytes:
        self._at += size
        if self._at > len(self._body):
            raise FrameError("the configuration frame is shorter than its counts say")
        return self._body[self._at - size : self._at]

    def unpack(self, layout: str) -> tuple[Any, ...]:
        return struct.unpack(layout, self.take(struct.calcsize(layout)))

    def name(self, size: int) -> str:
        text = self.take(size).partition(b"\0")[0].decode(errors="replace")
        return "".join(filter(str.isprintable, text)).strip()

    def counted_name(self) -> str:
        return self.name(self.take(1)[0])


def _read_cfg2_station(cursor: _Cursor) -> Station:
    name = cursor.name(NAME_BYTES)
    idcode, number_format, phasor_count, analog_count, words = cursor.unpack(">5H")
    phasor_names = [cursor.name(NAME_BYTES) for _ in range(phasor_count)]
    analogs = tuple(cursor.name(NAME_BYTES) for _ in range(analog_count))
    cursor.take(NAME_BYTES * BITS_IN_DIGITAL_WORD * words)
    phasors = tuple(
        Phasor(phasor_name, unit >> 24 == 1, (unit & 0xFFFFFF) * CFG2_SCALE_UNIT)
        for phasor_name, unit in zip(phasor_names, cursor.unpack(f">{phasor_count}I"), strict=True)
    )
    cursor.take(4 * analog_count + 4 * words)
    nominal, changes = cursor.unpack(">2H")
    nominal_hz = 50 if nominal & 1 else 60
    return Station(name, idcode, nominal_hz, number_format & 15, phasors, analogs, words, changes)


def _read_cfg3_station(cursor: _Cursor) -> Station:
    name = cursor.counted_name()
    idcode, number_format, phasor_count, analog_count, words = cursor.unpack(CFG3_COUNTS.format)
    phasor_names = [cursor.counted_name() for _ in range(phasor_count)]
    analogs = tuple(cursor.counted_name() for _ in range(analog_count))
    for _ in range(BITS_IN_DIGITAL_WORD * words):
        cursor.counted_name()
    phasors = []
    scales = [cursor.unpack(">2xBxff") for _ in phasor_names]
    # A device that leaves the component unset seems to send nothing but zero sequences.
    known = _COMPONENTS if any(flags & CFG3_COMPONENT_BITS for flags, *_ in scales) else {}
    for phasor_name, (flags, scale, offset_rad) in zip(phasor_names, scales, strict=True):
        phasor = Phasor(
            phasor_name,
            is_current=bool(flags & CFG3_CURRENT_FLAG),
            angle_offset_rad=offset_rad,
            component=known.get(flags & CFG3_COMPONENT_BITS),
        )
        if number_format & FLOAT_PHASORS:  # a device that has no use for the field may leave it 0
            phasors.append(replace(phasor, float_scale=scale or 1.0))
        else:
            phasors.append(replace(phasor, scale=scale))
    cursor.take(8 * analog_count + 4 * words)
    nominal, changes = cursor.unpack(">21x2H")  # after position, class, window and group delay
    nominal_hz = 50 if nominal & 1 else 60
    return Station(
        name, idcode, nominal_hz, number_format & 15, tuple(phasors), analogs, words, changes
    )


def _clipped(name: str, size: int) -> bytes:
    return name.encode()[:size].decode(errors="ignore").encode()


def _channel_names(station: Station) -> list[str]:
    bits = [""] * (BITS_IN_DIGITAL_WORD * station.digital_words)
    bits[: len(station.bit_names)] = station.bit_names
    return [*(phasor.name for phasor in station.phasors), *station.analogs, *bits]


def _counts(station: Station) -> bytes:
    counts = len(station.phasors), len(station.analogs), station.digital_words
    return struct.pack(">4H", station.format, *counts)


def _encode_cfg2_station(station: Station) -> bytes:
    names = [station.name, *_channel_names(station)]
    name, *channels = (_clipped(name, NAME_BYTES).ljust(NAME_BYTES) for name in names)
    units = (
        phasor.is_current << 24 | round(phasor.scale / CFG2_SCALE_UNIT)
        for phasor in station.phasors
    )
    return b"".join(
        [
            name + station.idcode.to_bytes(2) + _counts(station),
            *channels,
            struct.pack(f">{len(station.phasors)}I", *units),
            struct.pack(">I", 1) * len(station.analogs),
            struct.pack(">2H", 0, 0xFFFF) * station.digital_words,
            struct.pack(">2H", station.nominal_hz == 50, station.change_count),
        ]
    )


def _encode_cfg3_station(station: Station) -> bytes:
    names = (_clipped(name, 255) for name in [station.name, *_channel_names(station)])
    name, *channels = (bytes([len(name)]) + name for name in names)
    scales = (
        struct.pack(
            ">2xBxff",
            CFG3_CURRENT_FLAG * phasor.is_current
            | (Component.POSITIVE if phasor.component is None else phasor.component),
            phasor.float_scale if station.format & FLOAT_PHASORS else phasor.scale,
            phasor.angle_offset_rad,
        )
        for phasor in station.phasors
    )
    unknown_position = math.inf, math.inf, math.inf
    return b"".join(
        [
            name + struct.pack(">H16x", station.idcode) + _counts(station),
            *channels,
            *scales,
            struct.pack(">2f", 1, 0) * len(station.analogs),
            struct.pack(">2H", 0, 0xFFFF) * station.digital_words,
            struct.pack(">3fc2i", *unknown_position, b"M", 0, 0),
            struct.pack(">2H", station.nominal_hz == 50, station.change_count),
        ]
    )
