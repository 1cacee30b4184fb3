"""A new key should cost no sample and no window."""

import asyncio
from contextlib import AsyncExitStack

from support.known import xfail_live
from support.pmu import Device, drained, frames, until

from swingwatch.cluster.local import install_local
from swingwatch.config import NodeContext
from swingwatch.nodes.splitter import AreaStreams, Splitter
from swingwatch.phasor.codec.framing import Command
from tests.cluster.test_splitter import CONFIG, laid_out


@xfail_live(reason="ZX1: frames that come while an area dials its splitter again come late")
async def test_zx1_an_area_that_dials_its_splitter_again_misses_no_frame(tmp_path):
    device = Device(CONFIG)
    async with device.on_tcp() as port, AsyncExitStack() as stack:
        install_local(tmp_path, config := laid_out({"stations": [1]}, port=port))
        area = AreaStreams(NodeContext(tmp_path, config, "area-0"))
        splitter = Splitter(NodeContext(tmp_path, config, "splitter-0"))
        for node in area, splitter:
            stack.push_async_callback(asyncio.wait, [task := asyncio.create_task(node.run())])
            stack.callback(task.cancel)
        await until(lambda: Command.START in device.commands)
        await until(lambda: "not connected yet" in area.problems()[0])
        device.send(frames(CONFIG, 0, 1))
        await drained(area, 30)
        (old := splitter._links["area-0"]).close()  # as when its key is revoked
        device.send(frames(CONFIG, 1, 3))
        await until(lambda: splitter._links.get("area-0", old) is not old)
        await asyncio.sleep(0.2)
        assert not area.left
        assert await drained(area, 60)
