"""A heartbeat in the ledger, for gateways: it is the one place that all of them can reach."""

from contextlib import suppress

import msgspec
from msgspec import Struct

from swingwatch.ledger.etcd import TIMEOUT_S, Etcd, Json, past, put, read

PRESENCE = b"1/presence/"


class Heartbeat(Struct):
    at: float  # cluster time
    started_at: float
    is_serving: bool | None = None  # as /healthz says. Releases before 0.6.0 leave it out


async def exchange_heartbeats(
    etcd: Etcd, name: str, own: Heartbeat, timeout_s: float
) -> dict[str, Heartbeat]:
    """Leaves ours, and returns everyone's last. Raises Unavailable."""
    return await read_heartbeats(
        etcd, put(PRESENCE + name.encode(), msgspec.json.encode(own)), timeout_s=timeout_s
    )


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
            beats[name] = msgspec.json.decode(pair.value, type=Heartbeat)
    return beats
