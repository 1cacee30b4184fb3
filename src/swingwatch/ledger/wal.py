"""How far a stopped member's Raft log goes, read from etcd's write-ahead log files.

A file is a run of frames: an 8-byte length, a protobuf record (1 kind, 2 CRC-32C so far, 3 data),
and padding. The rest of the last file is zeros.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from dpkt import crc32c
from msgspec import DecodeError, Struct

from swingwatch.ledger import keys
from swingwatch.ledger.chain import MAX_APPEND_BYTES, Entry, Mark

METADATA, ENTRY, STATE, SNAPSHOT = 1, 2, 3, 5
ENTRY_DATA, TRANSACTION, SUCCESS, PUT, KEY, VALUE = 4, 6, 2, 2, 1, 2  # fields, from the outside in
CHANGE = 1  # the type of an entry that changes the members
ADD_VOTER, REMOVE, ADD_LEARNER = 0, 1, 3
VOTERS, LEARNERS = 1, 2  # fields of a snapshot's members
LENGTH_BYTES = 8
PADDING_SHIFT = 56
HEAD_BYTES = 256
CHECKED_FRAMES = 64  # a power cut tears only the tail, and this CRC is slow
CHECKED_BYTES = 256 << 10
MOST_LENT_BYTES = 2 * MAX_APPEND_BYTES
GENERATION_TERMS = 1 << 30  # far more than a ledger uses


class LogEnd(Struct, frozen=True, order=True):
    """Ordered as Raft orders logs in an election."""

    term: int
    index: int
    cluster: int

    @property
    def generation(self) -> int:
        """Each `recover` or `restore` begins a later one. Every copy has it, in its terms."""
        return self.term // GENERATION_TERMS


class Voters(Struct, frozen=True, array_like=True):
    ids: frozenset[int]  # empty if they are unknown
    until: int | None = None  # the index of the entry that changes them


class Membership(Struct, frozen=True):
    """Who votes, by one log. etcd goes by that, and not by the configuration."""

    own_id: int
    committed: int  # as saved. etcd stands for election only once it has applied that much
    voters: list[Voters]  # from the log's snapshot on


class _Message(NamedTuple):
    numbers: list[int]  # by field number; the messages here have three or four fields
    data: memoryview


class _Frame(NamedTuple):
    kind: int
    crc: int
    data: memoryview
    end_offset: int


def log_files(folder: Path) -> list[Path]:
    return sorted((folder / "member" / "wal").glob("*.wal"))


def read_log_end(folder: Path) -> LogEnd | None:
    """None if `folder` holds no readable log."""
    cluster, term, index = None, 0, 0
    for path in log_files(folder)[-2:]:  # the last may have no entry yet
        with suppress(IndexError):
            for frame in _frames(path):
                if frame.kind not in (METADATA, ENTRY, SNAPSHOT):
                    continue
                numbers = _parse(frame.data).numbers
                if frame.kind == METADATA:
                    cluster = numbers[2]
                elif frame.kind == ENTRY:  # replaces any earlier entries from its index on
                    term, index = numbers[2], numbers[3]
                elif numbers[1] > index:
                    term, index = numbers[2], numbers[1]
    return None if cluster is None else LogEnd(term, index, cluster)


def read_newest(folder: Path) -> Mark | None:
    """The newest record that the log shows to be committed.

    An append in the log may have been fenced. One that a later append builds on was not.
    """
    built_on = set()
    for path in reversed(log_files(folder)[-2:]):
        for frame in reversed(list(_unchecked_frames(memoryview(path.read_bytes())))):
            with suppress(IndexError, DecodeError, UnicodeDecodeError):
                if frame.kind == ENTRY and (records := _appended(frame.data)):
                    if records[-1].hash in built_on:
                        return records[-1].mark
                    built_on.add(records[0].previous_hash)
    return None


def _appended(entry: memoryview) -> list[Entry]:
    return [
        Entry(0, bytes(_field(put, VALUE)[0]))
        for put in _field(entry, ENTRY_DATA, TRANSACTION, SUCCESS, PUT)
        if bytes(_field(put, KEY)[0]).startswith(keys.RECORDS)
    ]


def _field(message: memoryview, number: int, *inner: int) -> list[memoryview]:
    found = [each for at, each in _fields(message) if at == number and not isinstance(each, int)]
    return [part for each in found for part in _field(each, *inner)] if inner else found


def read_member_id(folder: Path) -> int:
    """From the start of the newest file, or 0."""
    with log_files(folder)[-1].open("rb") as file:
        frames = _unchecked_frames(memoryview(file.read(HEAD_BYTES)))
    return next((_parse(f.data).numbers[1] for f in frames if f.kind == METADATA), 0)


def read_membership(folder: Path) -> Membership:
    """Raises OSError."""
    committed, snapshots, changes = 0, [], list[tuple[int, memoryview]]()
    for path in log_files(folder):
        with suppress(IndexError):
            for frame in _frames(path):
                if frame.kind not in (ENTRY, STATE, SNAPSHOT):
                    continue
                numbers, data = _parse(frame.data)
                if frame.kind == STATE:
                    committed = numbers[3]
                elif frame.kind == SNAPSHOT:
                    snapshots.append((numbers[1], bytes(data)))
                else:
                    while changes and changes[-1][0] >= numbers[3]:
                        changes.pop()
                    if numbers[1] == CHANGE:
                        changes.append((numbers[3], data))
    voters = [Voters(frozenset())]
    with suppress(IndexError, ValueError):
        start, members = max(each for each in snapshots if each[0] <= committed)
        voters = list(_voters(memoryview(members), [each for each in changes if each[0] > start]))
    return Membership(read_member_id(folder), committed, voters)


def _voters(members: memoryview, changes: list[tuple[int, memoryview]]) -> Iterator[Voters]:
    voters, learners = (
        {each for at, each in _fields(members) if at == field and isinstance(each, int)}
        for field in (VOTERS, LEARNERS)
    )
    for index, change in changes:
        before = frozenset(voters)
        (_, _, kind, member, _), context = _parse(change)
        if kind == ADD_LEARNER:
            learners.add(member)
        elif kind == REMOVE:
            voters.discard(member)
            learners.discard(member)
        elif kind == ADD_VOTER and (
            member in learners or b'"isPromote":true' not in bytes(context)
        ):
            voters.add(member)  # etcd ignores the promotion of a learner that has been removed
        if before and before != voters:
            yield Voters(before, index)
    yield Voters(frozenset(voters))


def commit_whole_log(folder: Path, least_term: int = 0) -> None:
    """Marks every entry as committed, for a cluster that is to start from this disk alone.

    etcd would drop the entries past the saved commit index, which trails the acknowledged ones.
    """
    end, path = read_log_end(folder), log_files(folder)[-1]
    assert end is not None
    frames = _frames(path)
    terms = [_parse(frame.data).numbers[1] for frame in frames if frame.kind == STATE]
    _append(
        path, frames[-1], [(STATE, protobuf(max([least_term, end.term, *terms]), 0, end.index))]
    )


def read_entries_after(folder: Path, end: LogEnd) -> list[bytes]:
    """What this log has beyond another. Empty unless it continues that one, whole and sound."""
    entries: dict[int, tuple[int, _Frame, _Frame]] = {}  # by index: term, frame before, own frame
    with suppress(IndexError):
        for path in log_files(folder)[-2:]:
            for before, frame in pairwise(_frames(path)):
                if frame.kind == ENTRY:
                    _, _, term, index, _ = _parse(frame.data).numbers
                    while entries and next(reversed(entries)) >= index:
                        entries.popitem()
                    entries[index] = term, before, frame
                elif frame.kind == SNAPSHOT:
                    _, index, term, _, _ = _parse(frame.data).numbers
                    if index in entries and entries[index][0] != term:
                        entries.clear()  # a leader's copy took their place
        shared = [each for index, each in entries.items() if index >= end.index]
        if (
            end.index in entries
            and entries[end.index][0] == end.term
            and len(shared) == max(entries) + 1 - end.index
            and sum(len(frame.data) for _, _, frame in shared[1:]) <= MOST_LENT_BYTES
            and all(_crc(before.crc, bytes(frame.data)) == frame.crc for _, before, frame in shared)
        ):
            return [bytes(frame.data) for _, _, frame in shared[1:]]
    return []


def append_entries(folder: Path, entries: list[bytes]) -> None:
    """As etcd would take them from a leader. They must continue this log."""
    frames = _frames(path := log_files(folder)[-1])
    states = [_parse(frame.data).numbers for frame in frames if frame.kind == STATE]
    _, own_term, _, committed, _ = states[-1] if states else [0] * 5
    term = _parse(memoryview(entries[-1])).numbers[2]
    raised = [(STATE, protobuf(term, 0, committed))] if term > own_term else []
    _append(path, frames[-1], raised + [(ENTRY, entry) for entry in entries])


def _append(path: Path, last: _Frame, contents: list[tuple[int, bytes]]) -> None:
    crc, written = last.crc, b""
    for kind, data in contents:
        crc = _crc(crc, data)
        record = protobuf(kind, crc) + b"\x1a" + _varint_of(len(data)) + data
        padding = -len(record) % LENGTH_BYTES
        header = len(record) | ((0x80 | padding) << PADDING_SHIFT if padding else 0)
        written += header.to_bytes(LENGTH_BYTES, "little") + record + bytes(padding)
    with path.open("r+b") as file:
        file.seek(last.end_offset)
        file.write(written)
        file.truncate()
        file.flush()
        os.fsync(file.fileno())


def _frames(path: Path) -> list[_Frame]:
    """Up to the first torn one."""
    frames = list(_unchecked_frames(memoryview(path.read_bytes())))
    whole, checked_bytes = len(frames), 0
    for at in range(len(frames) - 1, max(0, len(frames) - CHECKED_FRAMES), -1):
        if _crc(frames[at - 1].crc, bytes(frames[at].data)) != frames[at].crc:
            whole = at
        checked_bytes += len(frames[at].data)
        if checked_bytes > CHECKED_BYTES:
            break
    return frames[:whole]


def _unchecked_frames(content: memoryview) -> Iterator[_Frame]:
    at = 0
    with suppress(IndexError):
        while header := int.from_bytes(content[at : at + LENGTH_BYTES], "little"):
            padding, size = divmod(header, 1 << PADDING_SHIFT)
            start = at + LENGTH_BYTES
            at = start + size + padding % LENGTH_BYTES
            if at > len(content):
                return
            record = _parse(content[start : start + size])
            yield _Frame(record.numbers[1], record.numbers[2], record.data, at)


def _crc(before: int, data: bytes) -> int:
    return int(crc32c.add(before ^ 0xFFFFFFFF, data)) ^ 0xFFFFFFFF


def _parse(message: memoryview) -> _Message:
    """Raises IndexError for anything that etcd would not write."""
    numbers, data = [0] * 5, message[:0]
    for field, value in _fields(message):
        if isinstance(value, int):
            numbers[field] = value
        else:
            data = value
    return _Message(numbers, data)


def _fields(message: memoryview) -> Iterator[tuple[int, int | memoryview]]:
    at = 0
    while at < len(message):
        tag, at = _varint(message, at)
        value, at = _varint(message, at)
        field, wire_type = divmod(tag, 8)
        if not field or wire_type not in (0, 2):
            raise IndexError(f"unexpected tag {tag}")
        yield field, message[at : at + value] if wire_type else value
        at += value if wire_type else 0


def _varint(message: memoryview, at: int) -> tuple[int, int]:
    value = 0
    for count in range(10):
        value |= (message[at + count] & 0x7F) << 7 * count
        if message[at + count] < 0x80:
            return value, at + count + 1
    raise IndexError("a number is too long")


def protobuf(*numbers: int) -> bytes:
    """A message whose fields, from 1 on, are these."""
    return b"".join(bytes([at << 3]) + _varint_of(n) for at, n in enumerate(numbers, 1))


def _varint_of(number: int) -> bytes:
    rest, low = divmod(number, 0x80)
    return bytes([low | 0x80]) + _varint_of(rest) if rest else bytes([low])
