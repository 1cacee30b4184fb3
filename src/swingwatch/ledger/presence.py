"""A heartbeat in the ledger, for gateways: it is the one place that all of them can reach."""

import zlib
from contextlib import suppress

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.ledger.etcd import TIMEOUT_S, Etcd, Json, past, put, read

PRESENCE = b"1/presence/"


class Heartbeat(Struct):
    at: float  # cluster time
    started_at: float
    is_serving: bool | None = None  # as /healthz says. Releases before 0.6.0 leave it out
    checksum: int | None = None  # likewise
    settings_version: int = 0
    settings_checksum: int = 0


def _summed(name: str, beat: Heartbeat) -> Heartbeat:
    content = msgspec.json.encode([name, float(beat.at), float(beat.started_at), beat.is_serving])
    return replace(beat, checksum=zlib.crc32(content))


async def exchange_heartbeats(
    etcd: Etcd, name: str, own: Heartbeat, timeout_s: float
) -> dict[str, Heartbeat]:
    """Leaves ours, and returns everyone's last. Raises Unavailable."""
    value = msgspec.json.encode(_summed(name, own))
    return await read_heartbeats(etcd, put(PRESENCE + name.encode(), value), timeout_s=timeout_s)


async def read_heartbeats(
    etcd: Etcd, *steps_before: Json, timeout_s: float = TIMEOUT_S
) -> dict[str, Heartbeat]:
    """Skips a damaged one, as a live gateway soon writes another. Raises Unavailable."""
    steps = [*steps_before, read(PRESENCE, past(PRESENCE))]
    pairs = (await etcd.transact(steps, timeout_s=timeout_s)).pairs(-1)
    beats = {}
    for pair in pairs:
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            name = pair.key.removeprefix(PRESENCE).decode()
            beat = msgspec.json.decode(pair.value, type=Heartbeat)
            if beat.checksum in (None, _summed(name, beat).checksum):
                beats[name] = replace(beat, checksum=None)
    return beats
