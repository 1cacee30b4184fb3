"""What clients sent and received. A history is a list of these; its file has one a line."""

from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from swingwatch.errors import UserError
from swingwatch.record import Series

HISTORY_FORMAT = 1


class Observed(Struct, tag=True):
    """Times are by the client's clock. A source is a gateway, or whatever stands for one."""


class Watched(Observed):
    """Every window that ends in this span is owed a word in time, and a record in the end."""

    from_s: float
    to_s: float


class Listening(Observed):
    """This source was connected and alive throughout, so it owes those words by itself."""

    source: str
    from_s: float
    to_s: float


class Streamed(Observed):
    source: str
    at_s: float
    body: bytes
    is_late: bool = False  # it came as event `late`
    connected_s: float = 0.0  # when its connection first said anything


class SaidOverdue(Observed):
    source: str
    at_s: float
    window_end: int


class LookedUp(Observed):
    """`body` is None if the source said that there is no such record."""

    source: str
    asked_s: float
    at_s: float
    series: Series
    window_end: int | Literal["latest"]
    version: int | None
    body: bytes | None


class ReadBack(Observed):
    """The whole ledger from its first record, read once the faults were over."""

    source: str
    asked_s: float
    bodies: list[bytes]


class AlarmsReadBack(Observed):
    """The alarms' log, read once the faults were over."""

    source: str
    body: bytes


class Asked(Observed):
    """Any other request to a gateway. `status` is None if no answer came."""

    source: str
    path: str
    asked_s: float
    at_s: float
    status: int | None
    body: bytes


class Receiving(Observed):
    """The webhook's receiver noted every post up to this time."""

    to_s: float


class Posted(Observed):
    at_s: float
    body: bytes
    is_taken: bool = True  # false if the receiver answered with an error


class Acknowledged(Observed):
    area: int
    at_s: float
    ranges: list[tuple[float, float]]


class Fed(Observed):
    """The area ran, got its frames and kept its disk, so this span is owed an acknowledgement."""

    area: int
    from_s: float
    to_s: float


class Unfed(Observed):
    """A fault kept frames from the area. Its ranges need not show a gap of under a second here."""

    area: int
    from_s: float
    to_s: float


class Repeats(Observed):
    """By a window's end, the age of the fit whose votes the area repeated, as its marks give it.

    None: it had no time to fit. A window that is not listed was fitted afresh.
    """

    area: int
    ages_s: dict[int, float | None]
    stored: dict[int, list[tuple[float, float]]] = {}  # by half, acknowledged or not


class Replayed(Observed):
    """The SHA-256 of the data frames of [from_s, to_s), or why they could not be had."""

    area: int
    asked_s: float
    from_s: float
    to_s: float
    digest: str | None
    failure: str = ""
    stream: int | None = None  # if the span was acknowledged for this one alone
    stamped: dict[int, list[tuple[float, float]]] = {}  # by stream, the spans of its frames


class Fault(Observed):
    """The injector's own note. It labels the report, and excuses nothing."""

    kind: str
    target: str
    from_s: float
    to_s: float
    mid_solve: bool = False
    several_machines: bool = False
    unrecovered: str | None = None  # what was still amiss long after the fault was undone


class _Header(Observed):
    format: int


Observation = (
    Watched
    | Listening
    | Streamed
    | SaidOverdue
    | LookedUp
    | ReadBack
    | AlarmsReadBack
    | Asked
    | Receiving
    | Posted
    | Acknowledged
    | Fed
    | Unfed
    | Repeats
    | Replayed
    | Fault
)


class HistoryFile:
    """Written as it happens, so that a long recording takes no memory."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("wb")
        self._file.write(msgspec.json.encode(_Header(HISTORY_FORMAT)) + b"\n")

    def add(self, observation: Observation) -> None:
        self._file.write(msgspec.json.encode(observation) + b"\n")
        self._file.flush()

    def close(self) -> None:
        self._file.close()


def load_history(path: Path) -> list[Observation]:
    header, _, lines = path.read_bytes().partition(b"\n")
    try:
        if msgspec.json.decode(header, type=_Header).format > HISTORY_FORMAT:
            raise UserError(f"{path} needs a newer swingwatch")
        history: list[Observation] = msgspec.json.Decoder(Observation).decode_lines(lines)
    except msgspec.DecodeError as error:
        raise UserError(f"{path} is not a whole drill history: {error}") from None
    return history
