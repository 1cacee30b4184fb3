"""A heartbeat in the ledger, for gateways: it is the one place that all of them can reach."""

import msgspec
from msgspec import Struct

from swingwatch.ledger.etcd import Etcd, past, put, read

PRESENCE = b"1/presence/"


class Heartbeat(Struct):
    at: float  # cluster time
    started_at: float


class Presence:
    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd

    async def exchange(self, name: str, own: Heartbeat, timeout_s: float) -> dict[str, Heartbeat]:
        """Leaves ours, and returns everyone's last. Raises Unavailable."""
        steps = [
            put(PRESENCE + name.encode(), msgspec.json.encode(own)),
            read(PRESENCE, past(PRESENCE)),
        ]
        outcome = await self._etcd.transact(steps, timeout_s=timeout_s)
        return {
            pair.key.removeprefix(PRESENCE).decode(): msgspec.json.decode(
                pair.value, type=Heartbeat
            )
            for pair in outcome.pairs(-1)
        }
