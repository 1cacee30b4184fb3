"""How files show that a frame's layout is in doubt."""

import numpy as np

from swingwatch.phasor.codec.channels import block_words
from swingwatch.phasor.codec.configuration import FLOAT_FREQUENCY, FLOAT_PHASORS
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import HEADER, Kind, body_of, encode_frame
from swingwatch.phasor.raw import UNCONFIRMED, UNREADABLE, RawRun

_TEXT = b"swingwatch: doubts "
ABSENT, NOT_A_NUMBER = 0x8000, 0xFFFF


def labelled(run: RawRun) -> bytes:
    """Its frames, between header frames if they are in doubt. The first has a digit for each
    station, and the second has none."""
    if not run.doubts:
        return run.frames
    levels = run.levels.clip(max=UNREADABLE) if run.configuration else [UNREADABLE]
    idcode, digits = int.from_bytes(run.frames[4:6]), "".join(map(str, levels)).encode()
    opening, closing = (encode_frame(Kind.HEADER, idcode, _TEXT + own) for own in (digits, b""))
    return opening + run.frames + closing


def label_in(header: bytes) -> bytes | None:
    if not (body := body_of(header)).startswith(_TEXT):
        return None
    return bytes(min((digit - ord("0")) % 256, UNREADABLE) for digit in body.removeprefix(_TEXT))


def blanked(run: RawRun) -> bytes:
    """Its frames, with the standard's marks for absent data wherever a value may be misread."""
    if max(run.doubts, default=0) <= UNCONFIRMED:
        return run.frames
    words = np.frombuffer(run.frames, ">u2").reshape(len(run.times_s), -1).copy()
    at, stations = HEADER.size // 2, layout_of(run.configuration).configuration.stations
    for station, level in zip(stations, run.levels, strict=True):
        block, at = words[:, at : at + block_words(station)], at + block_words(station)
        if level > UNCONFIRMED:
            is_float = station.format & FLOAT_PHASORS
            frequency_at = 1 + len(station.phasors) * (4 if is_float else 2)
            block[:, 0], block[:, 1:frequency_at] = ABSENT, NOT_A_NUMBER if is_float else ABSENT
            block[:, frequency_at:] = NOT_A_NUMBER if station.format & FLOAT_FREQUENCY else ABSENT
    return words.tobytes()
