"""Each gateway leaves the time of its next `no_records` in the ledger. The rise follows from that
time alone, so whoever finds it can log the very change that the gateway may have posted."""

from contextlib import suppress

import msgspec

from swingwatch.alarms.alarm import Alarm, AlarmEvent, alarm_event
from swingwatch.ledger.etcd import Etcd, Json, past, put, read

RESERVED = b"1/reserved/"


def no_records(gateway: str, at: int) -> AlarmEvent:
    alarm = Alarm(
        id=f"no_records-{at}-{gateway}",
        kind="no_records",
        level="alert",
        text=f"No records are reaching {gateway} in time, so it cannot see the grid.",
        gateway=gateway,
        raised_at=at,
        changed_at=at,
    )
    return alarm_event("raised", at, alarm)


async def reserve(etcd: Etcd, gateway: str, times: list[int]) -> None:
    """Raises Unavailable."""
    await reservations(etcd, put(RESERVED + gateway.encode(), msgspec.json.encode(times)))


async def reservations(etcd: Etcd, *steps_before: Json) -> dict[str, list[int]]:
    """Skips a damaged one. Raises Unavailable."""
    found = {}
    for pair in (await etcd.transact([*steps_before, read(RESERVED, past(RESERVED))])).pairs(-1):
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            gateway = pair.key.removeprefix(RESERVED).decode()
            found[gateway] = msgspec.json.decode(pair.value, type=list[int])
    return found
