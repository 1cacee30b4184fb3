"""Open bugs that the fixes of streams and readers left. Most tests first try a clean input."""

import asyncio

import pytest
from msgspec.structs import replace
from support.pmu import Device, configuration, drained, frames, reading, until

from swingwatch.phasor.codec.configuration import Component, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind, kind_of
from swingwatch.phasor.decoder import StreamDecoder


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=False)


@known("IN34: one lost request leaves a stream on CFG-2, and on the wrong phasor")
async def test_in34_a_stream_returns_to_cfg3_after_a_lost_request():
    phasors = Phasor("CH1", component=Component.ZERO), Phasor("CH2", component=Component.POSITIVE)
    both = Command.SEND_CFG2, Command.SEND_CFG3
    device = Device(configuration(1, phasors=phasors), both)
    async with device.on_udp() as port, reading({"port": port, "transport": "udp"}) as reader:
        async with asyncio.timeout(15):
            await until(lambda: Command.START in device.commands)
            changed = replace(device.config.stations[0], change_count=2)
            device.config = replace(device.config, stations=(changed,))
            for step in range(16):  # the bit is up for the first second
                if step == 4:
                    device.answers, device.commands = both[:1], []
                elif Command.SEND_CFG3 in device.commands:
                    device.answers = both
                device.send(
                    frames(device.config, step / 4, (step + 1) / 4, status=BIT * (step < 4))
                )
                await asyncio.sleep(0.25)
            runs = await drained(reader, 1)
    assert kind_of(runs[-1].configuration) == Kind.CFG3


@known("IN35: a burst of late datagrams, or two wrong stamps, blind a udp-listen stream")
@pytest.mark.parametrize("strays", [[(10, 15)], [(-3600, -3599.9), (-60, -59.9)]])
def test_in35_several_stray_frames_are_no_gap(strays):
    config = configuration(rate=10)
    for spans in ([], strays):
        decoder = StreamDecoder(heeds_gaps=True, is_asked=False)
        late = b"".join(frames(config, *span) for span in spans)
        sent = encode_configuration(config) + frames(config, 0, 22) + late + frames(config, 22, 30)
        decoder.feed(FrameSplitter().feed(sent))
        assert decoder.held_frames == 0
