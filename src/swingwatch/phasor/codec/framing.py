"""What all frames share: a 14-byte header, a checksum, and how to find them in a byte stream."""

import struct
from enum import IntEnum
from operator import itemgetter

from swingwatch.native.signals import checksum as checksum
from swingwatch.native.signals import intact_frames

SYNC = 0xAA
VERSION_2005, VERSION_2011, VERSION_2024 = 1, 2, 3
UNREAD_VERSION = "frames of version 3 (C37.118.2-2024) cannot be read: have it send version 1 or 2"
HEADER = struct.Struct(">BBHHII")  # sync, kind and version, size, idcode, second, fraction
CHECKSUM_BYTES = 2
MIN_FRAME_BYTES = HEADER.size + CHECKSUM_BYTES
MAX_FRAME_BYTES = 65535
ONLY_FRAGMENT, FIRST_FRAGMENT, LAST_FRAGMENT = 0, 1, 0xFFFF  # CFG-3's CONT_IDX
FRAGMENT_HEAD_BYTES = HEADER.size + 2
MAX_FRAGMENTS = 32


class FrameError(ValueError):
    """A frame whose checksum is right but whose content makes no sense."""


class Kind(IntEnum):
    DATA = 0
    HEADER = 1
    CFG1 = 2
    CFG2 = 3
    COMMAND = 4
    CFG3 = 5


class Command(IntEnum):
    STOP = 1
    START = 2
    SEND_HEADER = 3
    SEND_CFG1 = 4
    SEND_CFG2 = 5
    SEND_CFG3 = 6


_SECOND_BYTES = frozenset(kind << 4 | version for kind in Kind for version in (1, 2))

HEAD_BYTES = 6  # a frame's kind, size and idcode, which are the same in all of a stream's data
IDCODE_BYTES = slice(4, 6)
head_of = itemgetter(slice(HEAD_BYTES))
second_field = itemgetter(slice(6, 10))


def kind_of(frame: bytes) -> int:
    return frame[1] >> 4


def idcode_of(frame: bytes) -> int:
    return frame[4] << 8 | frame[5]


def second_of(frame: bytes) -> int:
    return int.from_bytes(second_field(frame))


def body_of(frame: bytes) -> bytes:
    return frame[HEADER.size : -CHECKSUM_BYTES]


def encode_frame(kind: Kind, idcode: int, body: bytes, second: int = 0, fraction: int = 0) -> bytes:
    size = MIN_FRAME_BYTES + len(body)
    if size > MAX_FRAME_BYTES:
        raise FrameError(f"a frame holds at most {MAX_FRAME_BYTES} bytes, not {size}")
    version = VERSION_2011 if kind == Kind.CFG3 else VERSION_2005
    content = HEADER.pack(SYNC, kind << 4 | version, size, idcode, second, fraction) + body
    return content + checksum(content).to_bytes(CHECKSUM_BYTES)


def fragment_index(frame: bytes) -> int:
    is_cfg3 = kind_of(frame) == Kind.CFG3
    return int.from_bytes(frame[HEADER.size : FRAGMENT_HEAD_BYTES]) if is_cfg3 else ONLY_FRAGMENT


def fragment_indexes(count: int) -> list[int]:
    return [ONLY_FRAGMENT] if count == 1 else [*range(FIRST_FRAGMENT, count), LAST_FRAGMENT]


def encode_fragments(idcode: int, body: bytes, second: int) -> list[bytes]:
    """A CFG-3 frame, in as many fragments as it takes."""
    room = MAX_FRAME_BYTES - FRAGMENT_HEAD_BYTES - CHECKSUM_BYTES
    parts = [body[at : at + room] for at in range(0, len(body), room)]
    return [
        encode_frame(Kind.CFG3, idcode, index.to_bytes(2) + part, second)
        for index, part in zip(fragment_indexes(len(parts)), parts, strict=True)
    ]


def encode_command(idcode: int, command: Command, second: int = 0) -> bytes:
    return encode_frame(Kind.COMMAND, idcode, command.to_bytes(2), second)


def decode_command(frame: bytes) -> tuple[int, int]:
    """The idcode that a command frame addresses, and its command word."""
    if kind_of(frame) != Kind.COMMAND or len(frame) < MIN_FRAME_BYTES + 2:
        raise FrameError("not a command frame")
    return idcode_of(frame), int.from_bytes(body_of(frame)[:2])


class FrameSplitter:
    """Cuts a byte stream into intact frames, the same ones however the bytes arrive.

    A damaged length field could promise 65 kB, which is half a minute of a small PMU. So a frame
    of a size not seen before is given up once two intact frames lie back to back inside it.
    """

    def __init__(self) -> None:
        self.skipped_bytes = 0
        self.has_version_3 = False  # among the skipped bytes
        self._pending = b""
        self._last_size = 0

    @property
    def pending_bytes(self) -> int:
        return len(self._pending)

    def feed(self, received: bytes) -> list[bytes]:
        content = self._pending + received
        frames = []
        at = 0
        patience_bytes = 16 * (MAX_FRAME_BYTES + len(content))  # bounds the work on garbage
        while len(content) - at >= MIN_FRAME_BYTES:
            size = _declared_size(content, at)
            frame = content[at : at + size]
            if size and len(frame) == size and checksum(frame) == 0:
                frames += (alike := [frame, *_frames_like(frame, content, at + size)])
                at += size * len(alike)
                if kind_of(frame) == Kind.DATA:
                    self._last_size = size
            elif (len(frame) < size and (size == self._last_size or not _holds_frames(frame))) or (
                end := _end_under_one_checksum(content, at)
            ) > len(content):
                break
            elif end and (fragments := _with_own_checksums(content[at:end])):
                frames += fragments
                at = end
            else:
                if content[at] == SYNC and content[at + 1] & 15 == VERSION_2024:
                    frame = content[at : at + int.from_bytes(content[at + 2 : at + 4])]
                    self.has_version_3 |= len(frame) >= MIN_FRAME_BYTES and not checksum(frame)
                patience_bytes -= max(end - at, 0)
                patience_bytes -= len(frame)
                resume = content.find(SYNC, at + 1) if patience_bytes > 0 else -1
                resume = len(content) if resume < 0 else resume
                self.skipped_bytes += resume - at
                at = resume
        self._pending = content[at:]
        return frames

    def finish(self) -> list[bytes]:
        """The frames left behind one that will never be completed: a file or datagram ended."""
        frames = []
        while self._pending:
            rest, self._pending = self._pending[1:], b""
            self.skipped_bytes += 1
            frames += self.feed(rest)
        return frames


def _frames_like(first: bytes, content: bytes, start: int) -> list[bytes]:
    """The intact frames with the same head as `first` that lie back to back from `start`."""
    size = len(first)
    end = start + size * intact_frames(memoryview(content)[start:], size, head_of(first))
    return [content[at : at + size] for at in range(start, end, size)]


def _end_under_one_checksum(content: bytes, start: int) -> int:
    """Where the CFG-3 fragments that start here end, which may be past the content; or 0.

    Concentrators built on GPA's library give a fragment no checksum of its own.
    """
    at = start
    for number in range(FIRST_FRAGMENT, MAX_FRAGMENTS + 1):
        head = content[at : at + FRAGMENT_HEAD_BYTES]
        if len(head) < FRAGMENT_HEAD_BYTES:
            return len(content) + 1
        size, index = _declared_size(content, at), fragment_index(head)
        is_last = index == LAST_FRAGMENT and at > start
        if not size or not (index == number or is_last):
            return 0
        if at + size > len(content) and _holds_frames(content[at:]):
            return 0
        at += size
        if is_last:
            return at
    return 0


def _with_own_checksums(content: bytes) -> list[bytes]:
    """The same configuration in the standard's fragments, or none if the one checksum is wrong."""
    whole, at = content[:FRAGMENT_HEAD_BYTES], 0
    while size := _declared_size(content, at):
        whole += content[at + FRAGMENT_HEAD_BYTES : at + size]
        at += size
    _, _, _, idcode, second, _ = HEADER.unpack_from(whole)
    body = whole[FRAGMENT_HEAD_BYTES:-CHECKSUM_BYTES]
    return [] if checksum(whole) else encode_fragments(idcode, body, second)


def _declared_size(content: bytes, at: int) -> int:
    """The size of the frame that starts here, or 0 if none can."""
    if len(content) - at < 4 or content[at] != SYNC or content[at + 1] not in _SECOND_BYTES:
        return 0
    size = content[at + 2] << 8 | content[at + 3]
    return size if size >= MIN_FRAME_BYTES else 0


def _intact_size(content: bytes, at: int) -> int:
    size = _declared_size(content, at)
    whole = size and at + size <= len(content)
    return size if whole and checksum(content[at : at + size]) == 0 else 0


def _holds_frames(content: bytes) -> bool:
    at = 0
    patience_bytes = 16 * MAX_FRAME_BYTES
    while (at := content.find(SYNC, at + 1)) >= 0:
        patience_bytes -= min(_declared_size(content, at), len(content) - at)
        size = _intact_size(content, at)
        if patience_bytes < 0 or (size and _intact_size(content, at + size)):
            return True
    return False
