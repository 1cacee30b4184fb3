"""Tells apart, within one file of frames, streams that have the same IDCODE and configuration.

A header frame says whose frames follow. Any other file has no such frame.
"""

import re

from swingwatch.phasor.codec.framing import Kind, body_of, encode_frame, kind_of

_TEXT = re.compile(rb"swingwatch: stream (\d{1,6}) of this IDCODE")


def twin_header(idcode: int, number: int) -> bytes:
    return encode_frame(Kind.HEADER, idcode, b"swingwatch: stream %d of this IDCODE" % number)


def twin_named(frame: bytes) -> int | None:
    match = _TEXT.fullmatch(body_of(frame)) if kind_of(frame) == Kind.HEADER else None
    return int(match[1]) if match else None
