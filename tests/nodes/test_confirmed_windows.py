"""CL6: while a change bit is up, a window waits until the device has confirmed its layout."""

import asyncio
from contextlib import AsyncExitStack
from itertools import count

import msgspec
import numpy as np
import pytest
from support.pmu import ORIGIN_S, Device, configuration, frames, until

from swingwatch.cluster.description import OneServer
from swingwatch.cluster.local import install_local, lay_out_server
from swingwatch.config import NodeContext
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.nodes.splitter import Splitter
from swingwatch.phasor.codec.configuration import POLAR, Phasor
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.framing import Command

OLD, RESCALED = (
    configuration(2, format=POLAR, phasors=(Phasor(scale=scale), Phasor("I", True, 0.1)))
    for scale in (10.0, 20.0)
)


@pytest.mark.slow
@pytest.mark.parametrize("stations", [[], [1]], ids=["direct", "through a splitter"])
async def test_cl6_no_window_reads_a_second_change_with_the_layout_from_before(tmp_path, stations):
    async def keep_sending():
        """The bit rises at 1 s, and the scale changes under it at 3 s."""
        for tick in count():
            device.config = OLD if tick < 90 else RESCALED
            values = {"magnitude_v": 1e5, "angle_rad": tick / 1e3, "currents": (500, tick / 1e3)}
            span_s = tick / 30, (tick + 1) / 30
            device.send(frames(device.config, *span_s, status=BIT * (tick >= 30), **values))
            await asyncio.sleep(1 / 30)

    async def mw_as_it_closes(end):
        await until(lambda: area.complete_until(ORIGIN_S + end, ORIGIN_S + end))
        return area._buffer.terminals(ORIGIN_S, ORIGIN_S + end).mw

    device = Device(OLD)
    async with device.on_tcp() as port, AsyncExitStack() as stack:
        stream = {"host": "127.0.0.1", "port": port, "idcode": 7, "stations": stations}
        server = msgspec.convert({"areas": [{"id": 0, "streams": [stream]}]}, OneServer)
        config = install_local(tmp_path, lay_out_server(server, None, None))
        area = AreaSamples(NodeContext(tmp_path, config, "area-0"), Participant)
        splitters = [Splitter(NodeContext(tmp_path, config, "splitter-0")) for _ in stations]
        for node in (*splitters, area.reader):
            stack.callback(asyncio.create_task(node.run()).cancel)
        await until(lambda: Command.START in device.commands and all(s._links for s in splitters))
        stack.callback(asyncio.create_task(keep_sending()).cancel)
        assert np.isfinite(await mw_as_it_closes(2)).all()
        mw = await mw_as_it_closes(4)
        np.testing.assert_allclose(mw[np.isfinite(mw)], 150, rtol=0.01)
