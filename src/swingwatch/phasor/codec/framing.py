"""What all frames share: a 14-byte header, a checksum, and how to find them in a byte stream."""

import struct
from binascii import crc_hqx
from enum import IntEnum
from operator import itemgetter

SYNC = 0xAA
VERSION_2005, VERSION_2011 = 1, 2
HEADER = struct.Struct(">BBHHII")  # sync, kind and version, size, idcode, second, fraction
CHECKSUM_BYTES = 2
MIN_FRAME_BYTES = HEADER.size + CHECKSUM_BYTES
MAX_FRAME_BYTES = 65535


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
head_of = itemgetter(slice(HEAD_BYTES))


def checksum(content: bytes | memoryview) -> int:
    """CRC-CCITT. Over a whole intact frame it is zero."""
    return crc_hqx(content, 0xFFFF)


def kind_of(frame: bytes) -> int:
    return frame[1] >> 4


def idcode_of(frame: bytes) -> int:
    return frame[4] << 8 | frame[5]


def body_of(frame: bytes) -> bytes:
    return frame[HEADER.size : -CHECKSUM_BYTES]


def encode_frame(kind: Kind, idcode: int, body: bytes, second: int = 0, fraction: int = 0) -> bytes:
    size = MIN_FRAME_BYTES + len(body)
    if size > MAX_FRAME_BYTES:
        raise FrameError(f"a frame holds at most {MAX_FRAME_BYTES} bytes, not {size}")
    version = VERSION_2011 if kind == Kind.CFG3 else VERSION_2005
    content = HEADER.pack(SYNC, kind << 4 | version, size, idcode, second, fraction) + body
    return content + checksum(content).to_bytes(CHECKSUM_BYTES)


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
        self._pending = b""
        self._last_size = 0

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
            elif len(frame) < size and (size == self._last_size or not _holds_frames(frame)):
                break
            else:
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
    size, head, frames = len(first), head_of(first), []
    for at in range(start, len(content) - size + 1, size):
        frame = content[at : at + size]
        if not frame.startswith(head) or checksum(frame):
            break
        frames.append(frame)
    return frames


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
