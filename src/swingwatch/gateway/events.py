"""The event stream's wire format (server-sent events), in both directions."""

import hashlib
from collections.abc import AsyncIterable, AsyncIterator
from functools import lru_cache
from typing import NamedTuple

import msgspec

from swingwatch.gateway.overdue import Overdue
from swingwatch.gateway.positions import Position

_TIME_COMMENT = b": time "
COUNTED_LISTS = ("contributing", "excluded", "silent", "unwatched_areas", "unfitted_areas")


class StreamEvent(NamedTuple):
    name: str  # record, late, their brief forms, overdue, or time for the heartbeat comment
    data: bytes
    id: int | None = None  # the record's sequence
    hash: str = ""  # the rest of its id, if it has more


def record_event(
    position: Position | int, body: bytes, *, is_late: bool = False, is_brief: bool = False
) -> bytes:
    name = b"late" if is_late else b"record"
    if is_brief:
        name, body = b"brief-" + name, _brief(body)
    return b"event: %b\nid: %b\ndata: %b\n\n" % (name, str(position).encode(), body)


@lru_cache(maxsize=64)
def _brief(body: bytes) -> bytes:
    """Names what it leaves out, so that the notices and any field of a later release stay."""
    record = msgspec.json.decode(body)
    for mode in (*record.get("modes", ()), *record.get("withheld", ())):
        mode.pop("shape", None)
        mode.pop("side_confidence", None)
    record["counts"] = {name: len(record.pop(name, ())) for name in COUNTED_LISTS}
    record["brief_of"] = hashlib.sha256(body).hexdigest()
    return msgspec.json.encode(record)


def overdue_event(notice: Overdue) -> bytes:
    return b"event: overdue\ndata: %b\n\n" % msgspec.json.encode(notice)


def heartbeat(cluster_time_s: float) -> bytes:
    """A comment, so that clients which know only the events skip it."""
    return b"%b%.3f\n\n" % (_TIME_COMMENT, cluster_time_s)


async def parse_events(lines: AsyncIterable[bytes]) -> AsyncIterator[StreamEvent]:
    """Reads what the functions above write. An event that was cut short is never yielded."""
    fields: dict[bytes, bytes] = {}
    async for line in lines:
        if not line.endswith(b"\n"):
            return
        if line.startswith(_TIME_COMMENT):
            yield StreamEvent("time", line.removeprefix(_TIME_COMMENT).strip())
        elif line.strip():
            name, _, value = line.partition(b":")
            if name in (b"event", b"data", b"id"):
                fields[name] = value.strip()
        elif fields:
            position = Position.read(fields[b"id"].decode()) if b"id" in fields else ()
            yield StreamEvent(
                fields.get(b"event", b"").decode(), fields.get(b"data", b""), *position
            )
            fields = {}
