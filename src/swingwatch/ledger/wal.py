"""A stopped member's Raft log, read from the write-ahead log files by etcd's own rules.

A file is a run of frames: an 8-byte length, a protobuf record (1 kind, 2 CRC-32C so far, 3 data),
and padding. The rest of the last file is zeros. journal/last-disk.md lists the rules.
"""

import os
from bisect import bisect
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import google_crc32c
import numpy as np
from msgspec import DecodeError, Struct

from swingwatch.arrays import Ints
from swingwatch.ledger import keys
from swingwatch.ledger.chain import MAX_APPEND_BYTES, Entry, Mark
from swingwatch.native import raft_log

METADATA, ENTRY, STATE, CRC, SNAPSHOT = 1, 2, 3, 4, 5
ENTRY_DATA, TRANSACTION, SUCCESS, PUT, KEY, VALUE = 4, 6, 2, 2, 1, 2  # fields, from the outside in
CHANGE = 1  # the type of an entry that changes the members
ADD_VOTER, REMOVE, ADD_LEARNER = 0, 1, 3
VOTERS, LEARNERS = 1, 2  # fields of a snapshot's members
# The columns of a table of frames. The last three are the fields of an entry.
KIND, STATED_CRC, TRUE_CRC, DATA_START, DATA_STOP, END, TYPE, TERM, INDEX = range(COLUMNS := 9)
FRAMES_PER_SCAN = 1 << 14  # other threads wait meanwhile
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


class _Tail(NamedTuple):
    """What the next frame of a file continues."""

    crc: int = 0
    offset: int = 0


class _Frames:
    """A log's frames, up to any damage, or to a write that a power cut tore, where etcd cuts it.

    A day's log has half a million, so they are rows of a table, and no loop here visits each.
    """

    def __init__(self, files: list[Path]) -> None:
        self.tail, self.damage = _Tail(), ""
        self._contents: list[memoryview] = []
        self._first_rows: list[int] = []
        tables = [np.empty((0, COLUMNS), np.int64)]
        for path in files:
            self._contents.append(memoryview(content := path.read_bytes()))
            self._first_rows.append(sum(map(len, tables)))
            tables += self._sound_frames(content)
            start = self.tail.offset + LENGTH_BYTES
            if header := int.from_bytes(content[self.tail.offset : start], "little"):
                padding, size = divmod(header, 1 << PADDING_SHIFT)
                end = start + size + padding % LENGTH_BYTES
                if not (path == files[-1] and _is_torn(content, start, end)):
                    self.damage = f"{path} is damaged at byte {start}"
                break
        self.table = np.concatenate(tables)

    def _sound_frames(self, content: bytes) -> Iterator[Ints]:
        self.tail, count = _Tail(self.tail.crc), FRAMES_PER_SCAN
        while count == FRAMES_PER_SCAN:
            rows: Ints = np.empty((FRAMES_PER_SCAN, COLUMNS), np.int64)
            rows = rows[: raft_log.scan(content, self.tail.offset, self.tail.crc, rows)]
            # The oldest file states the CRC of those that have been deleted.
            is_opening = (rows[:, KIND] == CRC) & (rows[:, TRUE_CRC] == 0)
            fits = is_opening | (rows[:, TRUE_CRC] == rows[:, STATED_CRC])
            is_known = (rows[:, KIND] >= METADATA) & (rows[:, KIND] <= SNAPSHOT)  # no CRC covers it
            if count := int(np.append(fits & is_known, False).argmin()):
                self.tail = _Tail(*rows[count - 1, [STATED_CRC, END]].tolist())
                yield rows[:count]

    def rows_of(self, kind: int) -> Ints:
        return np.flatnonzero(self.table[:, KIND] == kind)

    def data(self, row: int) -> memoryview:
        content = self._contents[bisect(self._first_rows, row) - 1]
        return content[self.table[row, DATA_START] : self.table[row, DATA_STOP]]

    def last_numbers(self, kind: int) -> list[int] | None:
        rows = self.rows_of(kind)
        return _parse(self.data(rows[-1])).numbers if len(rows) else None


def log_files(folder: Path) -> list[Path]:
    return sorted((folder / "member" / "wal").glob("*.wal"))


class Log:
    """What etcd would start from. Raises OSError, which may be DamagedLog."""

    def __init__(self, folder: Path) -> None:
        self._files = log_files(folder)
        self._frames = frames = _Frames(self._files)
        if frames.damage or not (metadata := frames.last_numbers(METADATA)):
            raise DamagedLog(frames.damage or f"{folder} has no log")
        _, self._own_id, cluster, *_ = metadata
        _, self._term, _, self._committed, _ = frames.last_numbers(STATE) or [0] * 5
        # A snapshot beyond the saved commit index is one that etcd had not finished taking in.
        snapshots = [_parse(frames.data(row)) for row in frames.rows_of(SNAPSHOT)]
        self._start, term, self._members = max(
            ((n[1], n[2], bytes(members)) for n, members in snapshots if n[1] <= self._committed),
            default=(0, 0, b""),
        )
        self._start_term = term
        rows = frames.rows_of(ENTRY)
        indexes = frames.table[rows, INDEX]
        reached = np.append(self._start, indexes[indexes > self._start])
        for before in reached[:-1][np.diff(reached) > 1]:
            raise DamagedLog(f"{folder} lacks entry {before + 1}")
        last = int(reached[-1])
        # An entry replaces any earlier ones from its index on.
        self._indexes, newest = np.unique(indexes[::-1], return_index=True)
        self._rows = rows[::-1][newest]
        # The entries before a snapshot are still this log's, unless a leader's copy replaced them.
        is_own = frames.table[self._entries(self._start, self._start), TERM].tolist() == [term]
        self._first = 0 if is_own else self._start + 1
        if last > self._start:
            term = frames.table[self._entries(last, last), TERM].item()
        self.end = LogEnd(term, last, cluster)

    def _entries(self, first: int, last: int) -> Ints:
        """The rows of those that it has, from one index to another."""
        return self._rows[(first <= self._indexes) & (self._indexes <= last)]

    def committed_end(self) -> LogEnd:
        """What follows it may be the last entries of a leader that was cut off."""
        index = min(self._committed, self.end.index)
        terms = self._frames.table[self._entries(index, index), TERM]
        term = terms.item() if index > self._start else self._start_term
        return LogEnd(term, index, self.end.cluster)

    def membership(self) -> Membership:
        later, table = self._entries(self._start + 1, self.end.index), self._frames.table
        changes = [
            (int(table[row, INDEX]), _parse(self._frames.data(row)).data)
            for row in later[table[later, TYPE] == CHANGE]
        ]
        voters = list(_voters(memoryview(self._members), changes))
        return Membership(self._own_id, self._committed, voters)

    def entries_after(self, end: LogEnd, *, in_parts: bool = False) -> list[bytes]:
        """What this log has beyond another. Empty unless it continues that one, and if they are
        too many to lend at once. `in_parts` then gives the first of them."""
        shared = self._entries(max(self._first, end.index), self.end.index)
        is_whole = 0 < len(shared) == self.end.index + 1 - end.index
        if not (is_whole and self._frames.table[shared[0], TERM] == end.term):
            return []
        table, rows = self._frames.table, shared[1:]
        fits = np.cumsum(table[rows, DATA_STOP] - table[rows, DATA_START]) <= MOST_LENT_BYTES
        return [bytes(self._frames.data(row)) for row in rows[fits]] * bool(in_parts or fits.all())

    def write_for(self, member_id: int, folder: Path, further: list[bytes]) -> None:
        """Writes this log from its snapshot on, as a new member's. `further` entries replace its
        own from their first on."""
        last = end_after(self.end, further[:1]).index - bool(further)
        own = self._entries(self._start + 1, last)
        entries = [bytes(self._frames.data(row)) for row in own] + further
        snapshot = protobuf(self._start, self._start_term)
        snapshot += (b"\x1a" + _varint_of(len(self._members)) + self._members) * bool(self._members)
        term = max(self._term, end_after(self.end, further).term)
        (path := folder / "member" / "wal" / f"{0:016x}-{0:016x}.wal").parent.mkdir(0o700)
        path.touch(0o600)
        opening = [(CRC, b""), (METADATA, protobuf(member_id, self.end.cluster))]
        contents = [(SNAPSHOT, snapshot), *((ENTRY, each) for each in entries)]
        _append(path, _Tail(), [*opening, *contents, (STATE, protobuf(term, 0, self._committed))])

    def append(self, entries: list[bytes]) -> None:
        """As etcd would take them from a leader. They must continue this log."""
        term = end_after(self.end, entries).term
        raised = [(STATE, protobuf(term, 0, self._committed))] if term > self._term else []
        _append(self._files[-1], self._frames.tail, raised + [(ENTRY, each) for each in entries])

    def commit_all(self, least_term: int) -> None:
        """For a copy that is to start alone. etcd would drop the entries past the saved commit
        index, which trails the acknowledged ones. It also needs the log to reach its database,
        which a crash can leave ahead, so empty entries are added."""
        term, last = max(least_term, self._term, self.end.term), self.end.index + SPARE_ENTRIES
        empty = [(ENTRY, protobuf(0, term, at)) for at in range(self.end.index + 1, last + 1)]
        _append(self._files[-1], self._frames.tail, [*empty, (STATE, protobuf(term, 0, last))])


def end_after(end: LogEnd, entries: list[bytes]) -> LogEnd:
    """Of a log that is continued by these."""
    if not entries:
        return end
    _, _, term, index, _ = _parse(memoryview(entries[-1])).numbers
    return LogEnd(term, index, end.cluster)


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
    frames, built_on = _Frames(log_files(folder)), set()
    for entry in map(frames.data, frames.rows_of(ENTRY)[::-1]):
        if keys.RECORDS not in bytes(entry):
            continue
        with suppress(IndexError, DecodeError, UnicodeDecodeError):
            if records := _appended(entry):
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


def _append(path: Path, last: _Tail, contents: list[tuple[int, bytes]]) -> None:
    crc, written = last.crc, bytearray()
    for kind, data in contents:
        crc = google_crc32c.extend(crc, data)
        record = protobuf(kind, crc) + b"\x1a" + _varint_of(len(data)) + data
        padding = -len(record) % LENGTH_BYTES
        header = len(record) | ((0x80 | padding) << PADDING_SHIFT if padding else 0)
        written += header.to_bytes(LENGTH_BYTES, "little") + record + bytes(padding)
    with path.open("r+b") as file:
        file.seek(last.offset)
        file.write(written)
        file.truncate()
        file.flush()
        os.fsync(file.fileno())


def _is_torn(content: bytes, start: int, end: int) -> bool:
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
