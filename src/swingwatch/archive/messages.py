"""What stores are asked and what they answer. A reply repeats its request's id.

Fields are sent by position, so a new one goes last and has a default, for rolling upgrades.
"""

from typing import Annotated, Final, Literal

import msgspec
from msgspec import Meta, Struct

from swingwatch.archive.batch import BatchName, Claims, Millisecond
from swingwatch.archive.spans import Claim, Span

MAX_SEALED_BYTES: Final = 24 << 20
CHECKPOINT_PREFIX: Final = "history-"  # of the only names that a gateway may seal
MAX_MESSAGE_BYTES: Final = MAX_SEALED_BYTES + 4096
MAX_NAMES: Final = 4096
MAX_HOLDS: Final = 2000
MAX_HOLD_MS: Final = 1_800_000

Count = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]
SealedName = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9._-]{0,127}\Z")]
Refusal = Literal["full", "over_share", "out_of_time", "busy", "disk_error", "absent", "conflict"]


class StoreMessage(Struct, array_like=True, tag=True, kw_only=True):
    """`id` follows the positional fields, so a field that is added later must be keyword-only."""

    id: Count = 0  # 0 asks for no reply


class Done(StoreMessage):
    """What was sent is on the disk, synced."""


class Refused(StoreMessage):
    reason: Refusal


class Alone(StoreMessage):
    """Unasked: whether the store goes on without the other control centre."""

    is_alone: bool


class _PutAsReleased(StoreMessage):
    blob: bytes


class Put(_PutAsReleased, kw_only=True):
    clock_ms: Millisecond | None = None  # the area's wall clock, as it sends this


class Promise(StoreMessage):
    """These spans are acknowledged. From the area, or from a reader that is about to show them."""

    area: Count
    claims: Claims


class _AboutSpan(StoreMessage):
    area: Count
    span: tuple[Millisecond, Millisecond]


class Describe(_AboutSpan, kw_only=True):
    with_areas: bool = False


class _DescribedAsReleased(StoreMessage):
    promised: list[Claim]
    slots: list[int]
    expired_before_ms: int
    current: bool  # it has every promise that was made before it started
    stores: list[str]  # as it knows them, which exposes a reader with an old configuration


class Described(_DescribedAsReleased, tag="Description", kw_only=True):
    # If asked for: the cluster's, and those that have left it but still have samples. None until it
    # has looked at its whole disk.
    areas: list[int] | None = []
    held: list[Span] | None = None  # kept beyond the retention. None if it cannot say
    has_left: bool = False  # the area is not in its configuration
    stops: list[Span] = []  # unused, and here for the order of the fields
    perhaps_held: list[Span] = []  # by its own list, until the other stores have confirmed that
    backlogs: list[tuple[int, int, int]] = []  # the area's notes, as in `store/expiry.py`


class Find(_AboutSpan, kw_only=True):
    after: BatchName | None = None  # the last of a listing that was full
    # For a new process of an area: `store/untold.py`, in place of a listing. 0.8.0 ignores it.
    for_successor: bool = False


class _FoundAsReleased(StoreMessage):
    names: list[BatchName]


class Found(_FoundAsReleased, kw_only=True):
    sequences: list[int] = []  # when the store took each, in microseconds
    promised: list[Claim] = []  # for a successor: its half's last ranges,
    untold: list[tuple[BatchName, list[Claim]]] = []  # and the batches that claim more
    is_catching_up: bool = False  # it is still copying what it missed from another site


class Fetch(StoreMessage):
    names: Annotated[list[BatchName], Meta(max_length=MAX_NAMES)]


class Fetched(StoreMessage):
    blobs: list[bytes]  # for the first so many names, and empty for one that is not held


class PeerPoll(StoreMessage, tag="Poll"):
    """From another store, about once a second."""

    incarnation: str  # of the store polled, as last heard
    after_change: Count


class _PolledAsReleased(StoreMessage):
    clock_s: float
    trusted_clock_s: float  # unused, and here for the order of the fields
    incarnation: str
    last_change: int
    promises: list[tuple[int, int, int, int]]  # an area and a claim
    more_promises: bool
    tips: dict[int, int]  # the last sequence number in each slot
    surveyed: bool  # `tips` has every slot
    sealed_digest: bytes


class Polled(_PolledAsReleased, kw_only=True):
    holds_digest: bytes = b""
    sampled_areas: list[Span] | None = None  # the ids of those of which it has samples, as ranges
    retiring: list[str] = []  # as in its own settings
    held_bytes: int = 0  # likewise
    stops: list[Span] = []  # unused, and here for the order of the fields
    greedy_areas: list[int] = []  # they have used up their share of its disk
    current: bool = False  # as in `Described`
    backlogs: list[tuple[int, int, int]] = []  # likewise, for all areas
    wants_to_be_alone: bool = False  # or is: it may have samples that the other centre has not
    cannot_write: bool = False  # its disk is full, or fails
    held_usage: dict[int, int] = {}  # bytes by half, once it has counted them for these holds
    can_vouch: bool = False  # it answers `Vouch`, which a store of 0.8.0 takes for nonsense
    area_needs: dict[int, int] = {}  # bytes for a whole retention, at the rates that it measures
    restored_ms: int = 0  # when the cluster was last restored, as far as it knows


class Tail(StoreMessage):
    slot: Count
    after: Count
    until: Count


class Tailed(StoreMessage):
    names: list[BatchName]
    reached: int


class Vouch(StoreMessage):
    """From a store that is about to delete its own copies of these."""

    names: Annotated[list[BatchName], Meta(max_length=MAX_NAMES)]


class Vouched(StoreMessage):
    count: Count  # the first so many belong on this store, which has just read and checked them


class PutSealed(StoreMessage):
    name: SealedName
    content: bytes


class GetSealed(StoreMessage):
    name: SealedName


class Sealed(StoreMessage):
    content: bytes
    digest: bytes


class ListSealed(StoreMessage):
    only: str | None = None  # to ask whether it has this one


class SealedNames(StoreMessage):
    names: list[str]


class Hold(Struct, array_like=True):
    """A span whose samples are kept beyond the retention."""

    name: SealedName
    from_ms: Millisecond
    to_ms: Millisecond
    areas: list[Count] | None  # None: all
    rank: int  # the lowest are released first, and of those the oldest
    released: bool = False
    released_areas: list[Span] = []  # the ids of those for which it is released, as ranges
    released_halves: list[int] = []  # of pairs whose other half still has it


class PutHold(StoreMessage):
    hold: Hold


class ListHolds(StoreMessage):
    pass


class Held(StoreMessage):
    holds: list[Hold]


class GetStatus(StoreMessage):
    pass


class _StatusAsReleased(StoreMessage):
    name: str
    current: bool
    linked_areas: int
    stored_bytes: int
    room_bytes: int  # free space above the reserve; none left means no acknowledgements
    ingest_bytes_per_s: float
    oldest_s: float | None
    caught_up_with: list[str]  # stores from which it has copied all that it should
    retiring: list[str]  # by its settings or another store's, which decides what it should copy
    repaired_batches: int
    damaged_batches: int
    problems: list[str]


class StoreStatus(_StatusAsReleased, kw_only=True):
    started_at: float | None = None  # its process, in Unix seconds by its machine's clock
    held_bytes: int | None = None  # beyond the retention
    clock_s: float | None = None  # its machine's wall clock
    alarm_copies: list[bytes] | None = None  # unused, and here for the order of the fields
    needed_bytes: int = 0  # for a whole retention at the samples' present rate, once it knows that
    settings_version: int = 0
    differing_areas: list[int] = []  # their two halves have lately stored different frames
    cannot_write: bool = False  # as in `Polled`
    settings_checksum: int = 0
    unlinked_areas: int = 0  # the areas and standbys that should send to it, and have no link


Request = (
    Put | Promise | Describe | Find | Fetch | PeerPoll | Tail | Vouch
    | PutSealed | GetSealed | ListSealed | GetStatus | PutHold | ListHolds
)  # fmt: skip
Reply = (
    Done | Refused | Described | Found | Fetched | Polled | Tailed | Vouched
    | Sealed | SealedNames | StoreStatus | Held | Alone
)  # fmt: skip

encode = msgspec.msgpack.Encoder().encode
request_decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
reply_decoder: msgspec.msgpack.Decoder[Reply] = msgspec.msgpack.Decoder(Reply)
