"""What a coordinator asks of the process, or the simulation, around it."""

from dataclasses import dataclass, field
from math import inf

from swingwatch.ledger.chain import Head
from swingwatch.protocol.messages import Beat, Checkpoint, PassedOn, ToArea
from swingwatch.record import Record


@dataclass(frozen=True)
class ReadHead:
    pass


@dataclass(frozen=True)
class Claim:
    head: Head


@dataclass(frozen=True)
class AppendRecords:
    head: Head
    records: list[Record]
    reputation: bytes


@dataclass(frozen=True)
class ReadRecent:
    """At least the highest version of each 20 s window of the span, unless it has been sealed."""

    from_end: int
    to_end: int


LedgerRequest = ReadHead | Claim | AppendRecords | ReadRecent
LedgerAnswer = Head | list[Record] | None  # None: fenced, or the outcome is unknown


@dataclass
class Ready:
    """The most urgent come first. Messages may be lost; a ledger request gets one answer."""

    to_one_peer: list[tuple[str, PassedOn]] = field(default_factory=list)
    to_areas: list[tuple[int, ToArea]] = field(default_factory=list)
    to_all_peers: list[Beat | Checkpoint] = field(default_factory=list)
    to_ledger: LedgerRequest | None = None
    poll_at_s: float = inf  # monotonic; also poll after any event, unless it says that it can wait
