"""A CFG-3 may scale what a CFG-2 does not, so frames that came without it are ruled on."""

import asyncio

import numpy as np
import pytest
from support.pmu import Device, drained, frames, reading

from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind
from swingwatch.phasor.decoder import UNASKED_CFG3_DUE_S, StreamDecoder
from swingwatch.phasor.probe import probe
from swingwatch.phasor.raw import SCALE_IN_DOUBT, SURE, ruled


def scaled(*scales):
    phasors = ((Phasor("V1", float_scale=own),) for own in scales)
    return Configuration(7, tuple(Station(f"P{n}", n, phasors=p) for n, p in enumerate(phasors, 1)))


class Sending(Device):
    def hear(self, frame):
        super().hear(frame)
        if self.commands[-1] == Command.START:
            self.send(frames(self.config, 0, 3))


async def test_qb6_a_voltage_alone_has_the_scale_of_cfg3():
    async with Sending(scaled(2000), (Command.SEND_CFG2, Command.SEND_CFG3)).on_tcp() as port:
        shown, _ = await asyncio.to_thread(probe, "127.0.0.1", port, 7)
        async with reading({"port": port}) as reader:
            run, *_ = await drained(reader, 30)
    for own in shown, run.configuration:
        assert np.allclose(layout_of(own).decode(run.frames).magnitude_v, 132_790)


def as_ruled(*sent):
    decoder = StreamDecoder(heeds_gaps=True, is_asked=False)
    return ruled(*decoder.feed(FrameSplitter().feed(b"".join(sent))))


@pytest.mark.parametrize("scale", [1, 2])
@pytest.mark.parametrize("before_s", [0, 1], ids=["after_cfg2", "before_cfg2_too"])
def test_qb7_frames_before_a_late_cfg3_are_in_doubt_where_it_has_another_scale(scale, before_s):
    own = scaled(1, scale)
    cfg2, cfg3 = (encode_configuration(own, kind) for kind in (Kind.CFG2, Kind.CFG3))
    early = frames(own, 0, 1) * before_s, cfg2, frames(own, 1, 61), cfg2
    *earlier, last = as_ruled(*early, cfg3, frames(own, 61, 62))
    levels = {(*run.levels.tolist(), run.stretch) for run in earlier}
    assert levels == {(SURE, SCALE_IN_DOUBT * (scale > 1), 0)}
    assert (last.configuration, last.doubts, last.stretch) == (cfg3, b"", 0)


def test_a_device_with_no_cfg3_has_all_its_frames_settled_as_sure():
    runs = as_ruled(encode_configuration(scaled(1)), frames(scaled(1), 0, UNASKED_CFG3_DUE_S + 1))
    assert {(run.doubts, run.stretch) for run in runs} == {(b"", 0)}
