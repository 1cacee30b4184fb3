"""Reads a connection that an earlier process left in the locker."""

import socket
from contextlib import suppress

from swingwatch.phasor.codec.framing import FrameSplitter
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.raw import UNREADABLE, RawRun, joined
from swingwatch.phasor.transport import read_connection
from swingwatch.system.locker import Note


class LeftConnection:
    def __init__(self, note: Note, connection: socket.socket, reads: list[bytes]) -> None:
        """`reads` are the last bytes that the earlier process took out of it."""
        (self._stream, configuration, _), self.connection = note, connection
        self._parts, self._given = [configuration, *reads], 0

    def read(self) -> list[RawRun]:
        """The frames since the last call. Nobody will confirm their layout, so those that need
        it are unreadable."""
        with suppress(OSError):
            self.connection.setblocking(False)
            read_connection(self.connection, lambda received, _: self._parts.append(received))
        splitter = FrameSplitter()
        frames = splitter.feed(b"".join(self._parts)) + splitter.finish()
        own = [frame for frame in frames if frame[4:6] == self._parts[0][4:6]]  # by IDCODE
        runs, is_sure = joined(StreamDecoder(self._stream, heeds_gaps=True).feed(own)[0]), True
        new, count = [], 0
        for run in runs:
            if not (is_sure := is_sure and not run.is_doubted):
                run.doubts = bytes([UNREADABLE])
            run.stretch = 0
            if kept := range(max(0, self._given - count), len(run.times_s)):
                new.append(run.only(list(kept)))
            count += len(run.times_s)
        self._given = count
        return new
