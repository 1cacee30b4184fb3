"""The head and the records as etcd stores them. etcd does not check what it reads from its disk,
so whatever decodes them here raises BrokenChain if they are damaged."""

from itertools import pairwise

import msgspec
from msgspec.structs import asdict, replace

from swingwatch.archive.batch import digest_of
from swingwatch.arrays import STEP_S
from swingwatch.ledger import keys
from swingwatch.ledger.chain import BrokenChain, Entry, Head, Slot
from swingwatch.ledger.etcd import Etcd, Json, Outcome, Pair, exists, past, put, read
from swingwatch.record import Series

HEAD_KEYS = keys.HASH, past(keys.HEADS)
READ_HEAD = read(*HEAD_KEYS)
NO_CHECKSUM = bytes(len(digest_of(b"")))


def leader_mark(name: str, instance: str, epoch: int) -> bytes:
    return f"{name} {instance} {epoch}".encode()


def head_writes(head: Head) -> list[Json]:
    """The head's last field is a checksum of the bytes before it."""
    content = msgspec.msgpack.encode(asdict(head) | {"checksum": NO_CHECKSUM})[: -len(NO_CHECKSUM)]
    return [put(keys.HEAD, content + digest_of(content)), put(keys.HASH, head.hash.encode())]


def record_writes(entries: list[Entry], slots: list[Slot]) -> list[Json]:
    steps = []
    for entry, slot in zip(entries, slots, strict=True):
        steps.append(put(keys.record(entry.sequence), entry.body))
        steps.append(put(keys.slot(slot), b"%d" % entry.sequence))
    return steps


def head_in(pairs: list[Pair]) -> Head:
    """Checks all that a writer's fences compare. A member that judged those differently from the
    others would go its own way."""
    by_key = {pair.key: pair for pair in pairs}
    leader, stored, newest = (by_key.get(key) for key in (keys.LEADER, keys.HEAD, keys.HASH))
    try:
        head = _decode_head(stored.value) if stored else Head()
        name, _, *said = leader.value.decode().split() if leader else ("", "")
    except (msgspec.DecodeError, ValueError) as error:
        raise BrokenChain(f"the head is damaged: {error}") from None
    epoch = leader.version if leader else 0
    if (newest.value if newest else Head().hash.encode()) != head.hash.encode():
        raise BrokenChain("the head's two copies of the newest hash differ")
    if epoch < head.epoch or said not in ([], [str(epoch)]):  # 0.5.0 does not repeat the epoch
        raise BrokenChain("the head's epoch is damaged")
    return replace(head, epoch=epoch, leader=name)


def _decode_head(value: bytes) -> Head:
    checksum = msgspec.msgpack.decode(value, type=dict).get("checksum")  # 0.5.0 writes none
    if checksum not in (None, digest_of(value[: -len(NO_CHECKSUM)])):
        raise ValueError("its checksum is wrong")
    return msgspec.msgpack.decode(value, type=Head)


def entries_in(pairs: list[Pair]) -> list[Entry]:
    try:
        return [Entry(keys.sequence_of(pair.key), pair.value) for pair in pairs]
    except ValueError:
        raise BrokenChain("a record's key is damaged") from None


def index_in(pairs: list[Pair], series: Series, start: bytes, stop: bytes) -> dict[Slot, int]:
    """Each slot's sequence, from a read between those keys. Only the records can confirm it."""
    try:
        index = {keys.slot_of(series, pair.key): int(pair.value) for pair in pairs}
    except ValueError:
        index = {}
    named = [keys.slot(slot) for slot in sorted(index) if slot.end % STEP_S == 0]
    if named != [pair.key for pair in pairs] or not all(start <= key < stop for key in named):
        raise BrokenChain(f"the index is damaged after {start.decode()}")
    return index


def vouched(pairs: list[Pair], head: Head, first: int, count: int) -> list[Entry]:
    """Of up to `count` + 1 records from `first` on. The next one vouches for each, and the head
    for the newest."""
    entries = entries_in(pairs)
    for one, after in pairwise(entries):
        if after.sequence != one.sequence + 1 or one.hash.encode() not in after.body:
            raise BrokenChain(f"record {one.sequence} or the next is damaged")
    newest = [(entry.sequence, entry.hash) for entry in entries[-1:]]
    expected = [(head.sequence, head.hash)] if head.sequence >= max(first, 1) else []
    if len(entries) <= count and newest != expected:
        raise BrokenChain(f"record {head.sequence} does not have the hash in the head")
    return entries[:count]


async def read_records(etcd: Etcd, first: int, count: int, timeout_s: float) -> list[Entry]:
    """The first `count` that etcd has from `first` on, from a member that has them whole."""

    def check(outcome: Outcome) -> list[Entry]:
        return vouched(outcome.pairs(0), head_in(outcome.pairs(1)), first, count)

    # etcd counts every key in a range, whatever its limit, so the range ends early if it can.
    start, last = keys.record(first), keys.record(first + count)
    body = {
        "compare": [exists(start), exists(last)],
        "success": [read(start, last + b"\0"), READ_HEAD],
        "failure": [read(start, past(keys.RECORDS), limit=count + 1), READ_HEAD],
    }
    return await etcd.checked("kv/txn", body, Outcome, check, timeout_s)
