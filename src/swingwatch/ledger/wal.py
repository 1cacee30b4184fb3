"""A stopped member's Raft log, read from the write-ahead log files by etcd's own rules.

A file is a run of frames: an 8-byte length, a protobuf record (1 kind, 2 CRC-32C so far, 3 data),
and padding. The rest of the last file is zeros. journal/last-disk.md lists the rules.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import google_crc32c
from msgspec import DecodeError, Struct

from swingwatch.ledger import keys
from swingwatch.ledger.chain import MAX_APPEND_BYTES, Entry, Mark

METADATA, ENTRY, STATE, CRC, SNAPSHOT = 1, 2, 3, 4, 5
ENTRY_DATA, TRANSACTION, SUCCESS, PUT, KEY, VALUE = 4, 6, 2, 2, 1, 2  # fields, from the outside in
CHANGE = 1  # the type of an entry that changes the members
ADD_VOTER, REMOVE, ADD_LEARNER = 0, 1, 3
VOTERS, LEARNERS = 1, 2  # fields of a snapshot's members
LENGTH_BYTES = 8
PADDING_SHIFT = 56
SECTOR_BYTES = 512
MOST_LENT_BYTES = 2 * MAX_APPEND_BYTES
GENERATION_TERMS = 1 << 30  # far more than a ledger uses
SPARE_ENTRIES = 10_000  # more than etcd applies to its database before it has synced them


class DamagedLog(OSError):
    """etcd would refuse to start on it."""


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


class _Entry(NamedTuple):
    term: int
    change: memoryview | None  # to the members
    whole: memoryview


def log_files(folder: Path) -> list[Path]:
    return sorted((folder / "member" / "wal").glob("*.wal"))


class Log:
    """What etcd would start from. Raises OSError, which may be DamagedLog."""

    def __init__(self, folder: Path) -> None:
        self._files = log_files(folder)
        frames = [(frame, _parse(frame.data)) for frame in _frames(self._files)]
        numbers = {frame.kind: said.numbers for frame, said in frames}  # the last of each kind
        if METADATA not in numbers:
            raise DamagedLog(f"{folder} has no log")
        _, self._own_id, cluster, *_ = numbers[METADATA]
        _, self._term, _, self._committed, _ = numbers.get(STATE, [0] * 5)
        self._last_frame = frames[-1][0]
        # A snapshot beyond the saved commit index is one that etcd had not finished taking in.
        snapshots = [said for frame, said in frames if frame.kind == SNAPSHOT]
        self._start, term, self._members = max(
            ((n[1], n[2], bytes(members)) for n, members in snapshots if n[1] <= self._committed),
            default=(0, 0, b""),
        )
        self._entries: dict[int, _Entry] = {}
        last = self._start
        for frame, ((_, kind, entry_term, index, _), data) in frames:
            if frame.kind == ENTRY:  # it replaces any earlier entries from its index on
                if index > last + 1:
                    raise DamagedLog(f"{folder} lacks entry {last + 1}")
                last = index if index > self._start else last
                change = data if kind == CHANGE else None
                self._entries[index] = _Entry(entry_term, change, frame.data)
        # The entries before a snapshot are still this log's, unless a leader's copy replaced them.
        is_own = self._start in self._entries and self._entries[self._start].term == term
        first = 0 if is_own else self._start + 1
        self._entries = {at: each for at, each in self._entries.items() if first <= at <= last}
        self.end = LogEnd(self._entries[last].term if last > self._start else term, last, cluster)

    def membership(self) -> Membership:
        later = ((at, self._entries[at]) for at in range(self._start + 1, self.end.index + 1))
        changes = [(at, entry.change) for at, entry in later if entry.change is not None]
        voters = list(_voters(memoryview(self._members), changes))
        return Membership(self._own_id, self._committed, voters)

    def entries_after(self, end: LogEnd) -> list[bytes]:
        """What this log has beyond another. Empty unless it continues that one."""
        shared = [self._entries.get(at) for at in range(end.index, self.end.index + 1)]
        if not (shared and all(shared) and self._entries[end.index].term == end.term):
            return []
        entries = [bytes(entry.whole) for entry in shared[1:] if entry]
        return entries if sum(map(len, entries)) <= MOST_LENT_BYTES else []

    def append(self, entries: list[bytes]) -> None:
        """As etcd would take them from a leader. They must continue this log."""
        term = _parse(memoryview(entries[-1])).numbers[2]
        raised = [(STATE, protobuf(term, 0, self._committed))] if term > self._term else []
        _append(self._files[-1], self._last_frame, raised + [(ENTRY, each) for each in entries])

    def commit_all(self, least_term: int) -> None:
        """For a copy that is to start alone. etcd would drop the entries past the saved commit
        index, which trails the acknowledged ones. It also needs the log to reach its database,
        which a crash can leave ahead, so empty entries are added."""
        term, last = max(least_term, self._term, self.end.term), self.end.index + SPARE_ENTRIES
        empty = [(ENTRY, protobuf(0, term, at)) for at in range(self.end.index + 1, last + 1)]
        _append(self._files[-1], self._last_frame, [*empty, (STATE, protobuf(term, 0, last))])


def read_log_end(folder: Path) -> LogEnd | None:
    """None if `folder` holds no log that etcd can read."""
    try:
        return Log(folder).end
    except DamagedLog:
        return None


def read_newest(folder: Path) -> Mark | None:
    """The newest record that the log shows to be committed, up to any damage.

    An append in the log may have been fenced. One that a later append builds on was not.
    """
    frames, built_on = [], set()
    with suppress(DamagedLog):
        for frame in _frames(log_files(folder)):
            frames.append(frame)
    for frame in reversed(frames):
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


def _append(path: Path, last: _Frame, contents: list[tuple[int, bytes]]) -> None:
    crc, written = last.crc, bytearray()
    for kind, data in contents:
        crc = google_crc32c.extend(crc, data)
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


def _frames(files: list[Path]) -> Iterator[_Frame]:
    """Up to a write that a power cut tore, where etcd cuts the log. Raises DamagedLog."""
    crc = 0
    for path in files:
        content, at = memoryview(path.read_bytes()), 0
        while header := int.from_bytes(content[at : at + LENGTH_BYTES], "little"):
            padding, size = divmod(header, 1 << PADDING_SHIFT)
            start = at + LENGTH_BYTES
            at = start + size + padding % LENGTH_BYTES
            frame = None
            with suppress(IndexError):
                (_, kind, said, *_), data = _parse(content[start : start + size])
                crc = (crc or said) if kind == CRC else google_crc32c.extend(crc, bytes(data))
                frame = _Frame(kind, crc, data, at) if crc == said and kind else None
            if frame is None or at > len(content):
                if path == files[-1] and _is_torn(content, start, at):
                    return
                raise DamagedLog(f"{path} is damaged at byte {start}")
            yield frame


def _is_torn(content: memoryview, start: int, end: int) -> bool:
    """The frame runs past the file's end, or its part of some sector was never written."""
    if end > len(content):
        return True
    edges = [start, *range(start - start % SECTOR_BYTES + SECTOR_BYTES, end, SECTOR_BYTES), end]
    return not all(any(content[a:b]) for a, b in pairwise(edges))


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
