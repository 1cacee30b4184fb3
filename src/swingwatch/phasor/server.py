"""The device's end of C37.118 over TCP, with bounds on what clients can cost."""

import asyncio
from contextlib import suppress
from typing import cast

from swingwatch.phasor.codec.framing import Command, FrameError, FrameSplitter, Kind, decode_command

MAX_UNSENT_BYTES = 1 << 20
MAX_COMMAND_BYTES_PER_S = 2048  # over a hundred commands
CONFIGURATION_KINDS: dict[int, Kind] = {
    Command.SEND_CFG1: Kind.CFG1,
    Command.SEND_CFG2: Kind.CFG2,
    Command.SEND_CFG3: Kind.CFG3,
}


class StreamClient(asyncio.Protocol):
    """One connection. It is dropped if it stops reading, or floods the server."""

    def __init__(self) -> None:
        self._splitter = FrameSplitter()
        self._second = self._bytes_this_second = 0

    def obey(self, idcode: int, command: int) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, received: bytes) -> None:
        if (second := int(asyncio.get_running_loop().time())) != self._second:
            self._second, self._bytes_this_second = second, 0
        self._bytes_this_second += len(received)
        if self._bytes_this_second > MAX_COMMAND_BYTES_PER_S:
            self.transport.abort()
            return
        for frame in self._splitter.feed(received):
            with suppress(FrameError):
                self.obey(*decode_command(frame))

    def send(self, content: bytes) -> None:
        if self.transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            self.transport.abort()
        elif content and not self.transport.is_closing():
            self.transport.write(content)
