"""What a coordinator asks of the process, or the simulation, around it."""

from dataclasses import dataclass, field
from math import inf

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


@dataclass
class Ready:
    """Messages may be lost. A ledger request must get exactly one answer."""

    to_peers: list[tuple[str | None, FromPeer]] = field(default_factory=list)  # None: to all
    to_areas: list[tuple[int, ToArea]] = field(default_factory=list)
    to_ledger: LedgerRequest | None = None
    poll_at_s: float = inf  # monotonic; also poll after any event
