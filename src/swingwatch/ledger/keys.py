"""Where things are in etcd. The leading `1/` is the layout's version."""

from swingwatch.ledger.chain import Slot
from swingwatch.record import Series

HEADS = b"1/head/"
LEADER = HEADS + b"leader"  # the epoch is the number of times that this key was put
HEAD = HEADS + b"value"
ALONE = HEADS + b"alone"  # while the newest records may be on a lone voter's disk only
HASH = b"1/hash"  # sorts just before HEADS, so one read gives both
RECORDS = b"1/record/"
SEGMENTS = b"1/segment/"
SEALED = b"1/sealed"  # the last sequence in the catalogue
EVENTS = b"1/event/"
LAST_EVENT = b"1/last-event"  # put with each event
SUMS = b"1/sum/"  # followed by the key of an event or of a segment
PROMOTED = b"1/promoted"  # names the centre that publishes without the other, until that rejoins
NOTHING = b"1/nothing"  # never put
LAST_END = 10**12 - 2


def record(sequence: int) -> bytes:
    return RECORDS + b"%016d" % sequence


def behind(store: str) -> bytes:
    """Present while that store may lack samples which the other centre has acknowledged."""
    return b"1/behind/" + store.encode()


def segment(last_sequence: int) -> bytes:
    return SEGMENTS + b"%016d" % last_sequence


def sequence_of(key: bytes) -> int:
    """Raises ValueError unless it is exactly a record's key."""
    if key != record(sequence := int(key.removeprefix(RECORDS))):
        raise ValueError(f"{key!r} is not a record's key")
    return sequence


def slot(place: Slot) -> bytes:
    """Its value is the record's sequence."""
    return f"1/slot/{place.series}/{place.end:012d}/{place.version:06d}".encode()


def slot_of(series: Series, key: bytes) -> Slot:
    end, version = key.split(b"/")[-2:]
    return Slot(series, int(end), int(version))
