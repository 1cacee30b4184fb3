"""A heartbeat in the ledger, for gateways: it is the one place that all of them can reach."""

import msgspec
from msgspec import Struct

from swingwatch.ledger.etcd import Etcd, past, put, read

PRESENCE = b"1/presence/"


class Heartbeat(Struct):
    at: float  # cluster time
    started_at: float


async def exchange_heartbeats(
    etcd: Etcd, name: str, own: Heartbeat, timeout_s: float
) -> dict[str, Heartbeat]:
    """Leaves ours, and returns everyone's last. Raises Unavailable."""
    steps = [
        put(PRESENCE + name.encode(), msgspec.json.encode(own)),
        read(PRESENCE, past(PRESENCE)),
    ]
    pairs = (await etcd.transact(steps, timeout_s=timeout_s)).pairs(-1)
    decode = msgspec.json.Decoder(Heartbeat).decode
    return {pair.key.removeprefix(PRESENCE).decode(): decode(pair.value) for pair in pairs}
