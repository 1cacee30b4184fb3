"""A rolling upgrade needs stores of both releases to understand each other."""

import msgspec
import pytest

from swingwatch.archive.messages import Reply

ID = 7
AS_RELEASED = [
    ["Polled", 1.0, 1.0, "incarnation", 0, [], False, {}, True, b"", ID],
    ["StoreStatus", "store-0", True, 0, 0, 0, 0.0, None, [], [], 0, 0, [], ID],
]


@pytest.mark.parametrize("fields", AS_RELEASED, ids=lambda fields: fields[0])
def test_a_reply_of_0_2_0_is_read_and_written_with_its_id_in_place(fields):
    reply = msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=Reply)
    assert reply.id == ID
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(reply))[: len(fields)] == fields
