"""Nodes of two releases talk during a rolling upgrade, so 0.2.0's messages must keep their form."""

import msgspec
import pytest

from swingwatch.protocol.messages import FromArea, FromPeer, ToArea

SUBJECT = ["window", 100, 1, None]
TARGET = ["Target", 3, SUBJECT, 2, b"plan", b"target"]
REPLY = ["Reply", 3, SUBJECT, 2, b"reply"]


@pytest.mark.parametrize(
    ("kind", "message"),
    [
        (FromArea, ["WindowClosed", 100, b"report", 100.5, 99.9, [90.0, 91.0], [3, 2, ["odd"]]]),
        (FromArea, ["Opened", ["ambient", 100, 1, [3, 7]], b"report", 600]),
        (FromArea, REPLY),
        (ToArea, ["Ask", 3, SUBJECT]),
        (ToArea, TARGET),
        (ToArea, ["ClusterTime", 100.5]),
        (FromPeer, ["Beat", 100.5, 3, 98, 400]),
        (FromPeer, ["Checkpoint", 3, 100, 0, b"delta"]),
    ],
)
def test_an_old_message_is_read_and_written_with_new_fields_last(kind, message):
    decoded = msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=kind)
    assert begins_with(msgspec.msgpack.decode(msgspec.msgpack.encode(decoded)), message)


def begins_with(new, old):
    if isinstance(old, list):
        return len(new) >= len(old) and all(map(begins_with, new, old))
    if isinstance(old, dict):
        return new.keys() == old.keys() and all(begins_with(new[key], old[key]) for key in old)
    return new == old
