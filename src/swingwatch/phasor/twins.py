"""Tells apart, in replays, streams that have the same IDCODE and maybe the same layout.

A header frame says whose frames follow. A file of streams with IDCODEs of their own has none.
A table has the stream in each station's name. Where an area's streams have different IDCODEs, its
table ends with a column for each station, which holds its stream's.
"""

import re

from swingwatch.phasor.codec.framing import Kind, body_of, encode_frame, kind_of

SENDER = "StreamIDCODE"  # ends the heading of such a column
SAME_PMU = "PmuID"  # stations that have one number in such a column are one PMU
_TEXT = b"swingwatch: stream "


def with_stream(station: str, stream: str) -> str:
    return f"{station} at {stream}"


def without_stream(station: str) -> str:
    return re.sub(r" at \S+:\d+/\d+$", "", station)


def twin_header(idcode: int, stream: str) -> bytes:
    """An empty name goes back to the stream with which the file began."""
    return encode_frame(Kind.HEADER, idcode, _TEXT + stream.encode()[:1024])


def twin_named(frame: bytes) -> str | None:
    if kind_of(frame) != Kind.HEADER or not (body := body_of(frame)).startswith(_TEXT):
        return None
    return body.removeprefix(_TEXT).decode(errors="replace")
