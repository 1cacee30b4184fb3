"""Whoever adds a field that an area can send must say how much work it can cause."""

import re
from pathlib import Path
from typing import get_args

import msgspec
from msgspec import inspect as types

from swingwatch.archive.batch import Contents, _Body
from swingwatch.archive.store.server import REQUESTS_BY_ROLE
from swingwatch.protocol.messages import FromArea, Health
from swingwatch.protocol.status import MOST_STATUS_BYTES

TABLE = Path(__file__).parents[2] / "journal/what-an-area-can-cost.md"


def parts_of(kind):
    yield kind
    inner = [field.type for field in getattr(kind, "fields", ())]
    inner += [*getattr(kind, "types", ()), *getattr(kind, "item_types", ())]
    inner += [getattr(kind, n) for n in ("item_type", "key_type", "value_type") if hasattr(kind, n)]
    for each in inner:
        yield from parts_of(each)


def test_every_field_that_an_area_can_send_has_a_stated_bound():
    messages = [*get_args(FromArea), *REQUESTS_BY_ROLE["area"], _Body, Contents]
    parts = (part for kind in types.multi_type_info(messages) for part in parts_of(kind))
    structs = (part for part in parts if isinstance(part, types.StructType))
    sent = {(each.cls.__name__, field.name) for each in structs for field in each.fields}
    rows = re.findall(
        r"^\| `(\w+)` \| (.+?) \| \S.*? \| \S.*? \|$", TABLE.read_text(), re.MULTILINE
    )
    stated = {(name, field) for name, fields in rows for field in re.findall(r"`(\w+)`", fields)}
    assert len(sent) > 100 and not sent - stated, f"give each of these a row in {TABLE.name}"


def largest(kind):
    match kind:
        case types.StructType():
            own = {field.name: largest(field.type) for field in kind.fields}
            return list(own.values()) if kind.array_like else own
        case types.ListType() | types.VarTupleType():
            return [largest(kind.item_type)] * kind.max_length
        case types.TupleType():
            return list(map(largest, kind.item_types))
        case types.StrType():
            return "\U0001f600" * kind.max_length
        case types.BytesType():
            return bytes(kind.max_length)
    return 0.5


def test_a_status_has_room_for_a_thousand_areas_that_say_all_that_they_may():
    shown = "problems", "ailing", "streams", "backlog", "band_sizes"
    said = [largest(field.type) for field in types.type_info(Health).fields if field.name in shown]
    assert 1000 * (len(msgspec.msgpack.encode(said)) + 500) < MOST_STATUS_BYTES
