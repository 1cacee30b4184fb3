"""A firewall may forget the idle command link of a `tcp+udp` stream."""

import ctypes
import socket
import struct

import pytest
from support import pmu

from swingwatch.net.addresses import free_port
from swingwatch.phasor import streams
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE
from swingwatch.phasor.codec.framing import Command

SO_ATTACH_FILTER, DROP_ALL = 26, struct.pack("HBBI", 6, 0, 0, 0)


class Device(pmu.Device):
    async def serve(self, reader, writer):
        self.socket = writer.get_extra_info("socket")
        await super().serve(reader, writer)

    def lose_packets(self):
        program = ctypes.create_string_buffer(DROP_ALL)
        option = struct.pack("HP", 1, ctypes.addressof(program))
        self.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, option)


@pytest.mark.slow
async def test_wc6_a_link_that_does_not_deliver_a_command_is_dialled_again(monkeypatch):
    for name in "SILENCE_S", "CONFIGURATION_S":  # so that nothing else ends the connection
        monkeypatch.setattr(streams, name, 3600)
    device, port = Device(config := pmu.configuration()), free_port()
    async with (
        device.on_tcp() as commands,
        pmu.reading({"port": commands, "transport": "tcp+udp", "listen_port": port}),
    ):
        await pmu.until(lambda: Command.START in device.commands)
        device.lose_packets()
        pmu.send_datagram(port, pmu.frames(config, 0, 1))
        pmu.send_datagram(port, pmu.frames(config, 1, 2, status=STAT_CONFIGURATION_CHANGE))
        await pmu.until(lambda: device.connections > 1)
