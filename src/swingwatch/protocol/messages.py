"""What areas and coordinators send each other. The sender is known from its certificate.

Tags and the order of fields are the wire format. A new field goes last, and has a default.
"""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import astuple

from swingwatch.alarms.band_sizes import MOST_BYTES
from swingwatch.archive.backlog import Backlog
from swingwatch.phasor.delivery import Delivery
from swingwatch.phasor.fingerprints import FINGERPRINT, MAX_FINGERPRINTS
from swingwatch.phasor.shared_maps import MARK_BYTES, MAX_MARKS
from swingwatch.record import LateWindow, NoticeKind, Series
from swingwatch.signals.swing import same_swing

Count = Annotated[int, Meta(ge=0, le=10**6)]
Time = Annotated[float, Meta(ge=0, le=1e11)]
End = Annotated[int, Meta(ge=0, le=10**11)]
Figure = Annotated[float, Meta(ge=0, le=1e6)]
MAX_PROBLEMS, MAX_PROBLEM_CHARS = 8, 200
MAX_LATE_REPORTS = 6
MAX_LATE_WINDOWS = 15  # of one old swing
MAX_HANDED_OVER = 180  # reports in one message
MAX_AILING, MAX_NAME_CHARS = 32, 32
MAX_STREAMS = 32
MAX_ROWS, MAX_REPLY_ROW_BYTES = 32, 512  # of a table
KEY_BYTES = 16
Name = Annotated[str, Meta(max_length=MAX_NAME_CHARS)]


class Message(Struct, array_like=True, tag=True):
    pass


class Subject(Struct, array_like=True, frozen=True):
    """One solve's input. Each attempt has its own, because an area may refit in between."""

    series: Series
    end: int
    version: int = 1
    attempt: tuple[int, int] | None = None  # epoch and count; None for a window as it closes


class Health(Struct, array_like=True):
    sensors: Count = 0
    usable_sensors: Count = 0
    problems: Annotated[
        list[Annotated[str, Meta(max_length=MAX_PROBLEM_CHARS)]], Meta(max_length=MAX_PROBLEMS)
    ] = []
    ailing: Annotated[list[tuple[Name, Name]], Meta(max_length=MAX_AILING)] = []  # sensor, state
    streams: Annotated[list[Delivery], Meta(max_length=MAX_STREAMS)] = []  # the worst first
    backlog: Backlog = Backlog()
    settings_version: Count = 0
    map_marks: Annotated[bytes, Meta(max_length=MARK_BYTES * MAX_MARKS)] | None = None
    settings_checksum: Annotated[int, Meta(ge=0, lt=1 << 32)] = 0
    nominal_hz: Count = 0  # of its stations, if it knows
    fingerprints: Annotated[bytes, Meta(max_length=FINGERPRINT.itemsize * MAX_FINGERPRINTS)] = b""
    band_sizes: Annotated[bytes, Meta(max_length=MOST_BYTES)] = b""  # of terminals with limits


class OldSwing(Struct, array_like=True, frozen=True):
    """An `EarlierSwing`, as its area tells it."""

    first_end: End
    last_end: End
    kind: NoticeKind
    frequency_hz: Figure
    amplitude_mhz: Figure
    amplitude_mw: Figure | None = None
    amplitude_mvar: Figure | None = None
    amplitude_voltage_pct: Figure | None = None
    # Their claims name area 0, since the sender is known from its certificate.
    windows: Annotated[tuple[LateWindow, ...], Meta(max_length=MAX_LATE_WINDOWS)] = ()

    def __post_init__(self) -> None:
        for each in self.windows:
            claim = each.claim
            figures = (abs(own or 0) for own in (*astuple(claim), each.damping_pct))
            sizes = claim.amplitude_mhz, claim.amplitude_mw, claim.amplitude_mvar
            is_signed = any((own or 0) < 0 for own in (*sizes, claim.amplitude_voltage_pct))
            is_own = self.first_end <= each.end <= self.last_end and each.claim.area == 0
            is_own &= same_swing(each.claim.frequency_hz, self.frequency_hz)
            if is_signed or not (is_own and all(own <= 1e6 for own in figures)):
                raise ValueError("an old swing has a window that is not its own")


class Mailbox(Struct, array_like=True, frozen=True):
    """Where an area takes its rows of a `Table`."""

    name: Annotated[bytes, Meta(max_length=KEY_BYTES)]
    network: int  # its namespace, since containers on one machine do not share their sockets
    key: Annotated[bytes, Meta(max_length=KEY_BYTES)]  # a new one for each link


class WindowClosed(Message):
    """An area tells every coordinator this every 2 s, whether or not it has samples."""

    end: int
    report: bytes  # empty if it lacks the data to fit
    wall_s: Time
    newest_sample_s: Time | None
    late_span_s: tuple[Time, Time] | None  # of samples that came after their window had closed
    health: Health
    # For earlier windows in which late samples show a swing: its end and a report, once each.
    late_reports: Annotated[list[tuple[int, bytes]], Meta(max_length=MAX_LATE_REPORTS)] = []
    is_behind: bool = False  # its machine was too busy for it to do all its work in time
    kept_s: Time | None = None  # unused, and here for the order of the fields
    owed_since: int | None = None  # likewise
    old_swing: OldSwing | None = None  # one that its own windows cannot take
    steady_s: Time | None = None  # its monotonic clock, for `ClusterTime.most_offset_s`
    is_resting: bool = False  # a standby that has the samples, and makes no report unless called
    mailbox: Mailbox | None = None
    whole_sensors: Count | None = None  # of a half of a pair: those that it has had with no break


class Duty(Message):
    """To an area's standby. It holds until the next, or until the link breaks."""

    may_rest: bool


class Receipt(Message):
    """The ledger has these swings."""

    reports: list[tuple[int, bool]]  # as in `HandedOver`
    old_swing: OldSwing | None
    turned_away: list[tuple[int, bool]] = []  # reports that their windows cannot take, or not soon


class HandedOver(Message):
    """An area's earlier reports that had a swing, and have no `Receipt` yet."""

    # The window's end, whether it is the report that closed the window, and the report.
    reports: Annotated[list[tuple[int, bool, bytes]], Meta(max_length=MAX_HANDED_OVER)]


class Ask(Message):
    """The leader wants a report for a revision or for the ambient series."""

    epoch: int
    subject: Subject
    roster_checksum: int | None = None
    votes_a_liar: int = 2  # the ambient votes that this leader allows one liar to spoil


class Reported(Message, tag="Opened"):
    subject: Subject
    report: bytes
    span_s: Count  # how far back its samples reach


class Target(Message):
    epoch: int
    subject: Subject
    round: int
    plan: bytes
    target: bytes
    probes: bytes = b""  # further targets, whose replies are to follow the first one's


class Reply(Message):
    epoch: int
    subject: Subject
    round: int
    reply: bytes


class Table(Message):
    """For a relay to hand out (`tables.py`)."""

    rows: list[tuple[int, bytes, bytes]]  # a half, the name of its mailbox, and its row
    wants_replies: bool


class Replies(Message):
    rows: Annotated[list[tuple[int, bytes]], Meta(max_length=MAX_ROWS)]  # a half and its row


class ClusterTime(Message):
    time_s: float
    hand_over_since_s: float | None = None  # on a new link, it asks for `HandedOver`
    is_confirmed: bool = False
    most_offset_s: float | None = None  # cluster time less the area's monotonic clock, at most


class Beat(Message):
    """From one coordinator to the others."""

    wall_s: float
    leading_epoch: int  # 0 from a follower
    last_window_end: int | None
    reach: int  # the fewest areas that it has lately heard; 0 if it cannot reach the ledger
    waits_for_ledger: bool = False  # a leader that has decided, and needs nothing else
    time_s: float | None = None  # cluster time, once it is confirmed
    unheard: list[int] = []  # from the leader: the areas whose swings it wants `PassedOn`
    awaits_reports: bool = False  # a leader waits for no more areas than liars can explain
    keeps_earlier_swings: bool = True  # unused, and here for the order of the fields
    receipts: dict[int, Receipt] = {}  # for the followers to give to `unheard` areas
    reached_s: float | None = None  # by the samples of more than f areas, and run on since
    steady_s: float | None = None  # its monotonic clock
    leads_s: dict[str, float] = {}  # each peer's last `steady_s` less its own, for the round trip
    furthest_s: float | None = None  # the longest round trip to a peer, once it knows two


class Checkpoint(Message):
    epoch: int
    end: int
    index: int
    delta: bytes


class PassedOn(Message):
    """A follower's reports with swings, from areas that the leader does not hear."""

    reports: list[tuple[int, int, bool, bytes]]  # the area, and then as in `HandedOver`
    old_swings: dict[int, OldSwing] = {}  # by area
    is_standby: bool = False  # which half of its pair sent them


FromArea = WindowClosed | HandedOver | Reported | Reply | Replies
ForArea = Ask | Target | ClusterTime | Receipt | Duty  # and not for its neighbours
ToArea = ForArea | Table
FromPeer = Beat | Checkpoint | PassedOn
