"""What a coordinator's state machine needs of the process, or the simulation, around it."""

from dataclasses import dataclass
from typing import Protocol

from swingwatch.ledger.chain import Head
from swingwatch.protocol.messages import FromPeer, ToArea
from swingwatch.record import Record


@dataclass(frozen=True)
class ReadHead:
    pass


@dataclass(frozen=True)
class Claim:
    head: Head


@dataclass(frozen=True)
class Append:
    head: Head
    records: list[Record]
    reputation: bytes


@dataclass(frozen=True)
class ReadRecent:
    """Every version of each 20 s window that ends then or later."""

    from_end: int
    to_end: int


LedgerRequest = ReadHead | Claim | Append | ReadRecent
LedgerAnswer = Head | list[Record] | None  # None: fenced, or the outcome is unknown


class Outbox(Protocol):
    """Nothing here waits. Messages may be lost; a ledger request always gets one answer."""

    def to_area(self, area: int, message: ToArea) -> None: ...

    def to_peers(self, message: FromPeer) -> None: ...

    def to_peer(self, peer: str, message: FromPeer) -> None: ...

    def nearby_peers(self) -> list[str]:
        """Those so close that a detour through them costs less than it saves."""

    def to_ledger(self, request: LedgerRequest) -> None: ...
