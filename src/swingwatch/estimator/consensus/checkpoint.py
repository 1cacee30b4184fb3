"""A solve is a pure function of its events, so a standby gets the same state by replay."""

from collections.abc import Sequence

import msgspec

from swingwatch.record import Series

CHECKPOINT_FORMAT = 5  # it changes with the rounds, since a replay must reach the same targets


class Started(msgspec.Struct, tag=0, array_like=True):
    series: Series
    roster: list[int]
    hostile_budget: int
    reports: dict[int, bytes]
    reputation: bytes


class Admitted(msgspec.Struct, tag=1, array_like=True):
    area: int
    report: bytes


class Closed(msgspec.Struct, tag=2, array_like=True):
    replies: dict[int, dict[int, bytes]]  # by round, then by area


Event = Started | Admitted | Closed


class _Checkpoint(msgspec.Struct, array_like=True):
    format: int
    events: list[Event]


def encode_events(events: list[Event]) -> bytes:
    return msgspec.msgpack.encode(_Checkpoint(CHECKPOINT_FORMAT, events))


def decode_events(checkpoints: Sequence[bytes]) -> tuple[Started, list[Event]]:
    """Raises ValueError unless these are one solve's checkpoints from its first on."""
    try:
        parts = [msgspec.msgpack.decode(part, type=_Checkpoint) for part in checkpoints]
    except msgspec.DecodeError as error:
        raise ValueError(f"unreadable checkpoint: {error}") from None
    if any(part.format != CHECKPOINT_FORMAT for part in parts):
        raise ValueError("a checkpoint has another version's format")
    events = [event for part in parts for event in part.events]
    if not events or not isinstance(events[0], Started):
        raise ValueError("the first checkpoint is missing")
    return events[0], events[1:]


def sent_in(events: Sequence[Event]) -> dict[int, bytes]:
    """The reports, by area."""
    reports: dict[int, bytes] = {}
    for event in events:
        if isinstance(event, Started):
            reports |= event.reports
        elif isinstance(event, Admitted):
            reports[event.area] = event.report
    return reports
