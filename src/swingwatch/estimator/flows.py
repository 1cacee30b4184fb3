"""An area's energy flows on the wire. They follow the fixed part of its report."""

from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

MAX_FLOWS = 8  # for each swing
MAX_NAME_CHARS = 64
MAX_SIZE = 1e9
MAX_FLOW_BYTES = 2900


class Flow(Struct, array_like=True, frozen=True):
    """As the terminal's current is counted. Coordinators know which way that is."""

    terminal: Annotated[str, Meta(max_length=MAX_NAME_CHARS)]
    mw_rad_s: Annotated[float, Meta(ge=-MAX_SIZE, le=MAX_SIZE)]
    draws_power: bool  # its mean MW is negative
    # The standard error, from the noise and the other swings beside this one.
    error_mw_rad_s: Annotated[float, Meta(ge=0, le=MAX_SIZE)] = 0.0
    # Over the whole span, and not its last seconds. None if the report does not say.
    whole_mw_rad_s: Annotated[float, Meta(ge=-MAX_SIZE, le=MAX_SIZE)] | None = None
    # The same for terminals whose voltages have one angle. None if the report does not say.
    bus: Annotated[int, Meta(ge=0, lt=MAX_FLOWS)] | None = None


Flows = Annotated[tuple[Flow, ...], Meta(max_length=MAX_FLOWS)]


class SwingFlows(Struct, array_like=True, frozen=True):
    hz: float
    flows: Flows


_decode = msgspec.msgpack.Decoder(list[SwingFlows]).decode


def encode_flows(swings: Sequence[SwingFlows]) -> bytes:
    """The first swings that fit."""
    while len(content := msgspec.msgpack.encode(swings)) > MAX_FLOW_BYTES:
        swings = swings[:-1]
    return content if swings else b""


def decode_flows(content: bytes) -> list[SwingFlows]:
    """What cannot be read says nothing."""
    try:
        return _decode(content) if content else []
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return []
