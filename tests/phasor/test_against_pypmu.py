"""pypmu (on PyPI as `synchrophasor`) and its fork pyc37, as a device and as a receiver."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager
from importlib.util import find_spec

import pytest
from support.pmu import drained, reading

from swingwatch.config import C37Output
from swingwatch.gateway.outputs.c37 import ResultServer
from swingwatch.gateway.outputs.points import Snapshot
from swingwatch.net.addresses import free_port
from swingwatch.phasor.codec.data import layout_of

# pypmu uses a name that Python 3.10 removed.
PRELUDE = """
import collections.abc, time
collections.Sequence = collections.abc.Sequence
from {package}.frame import DataFrame
from {package}.pdc import Pdc
from {package}.pmu import Pmu
"""
DEVICE = """
pmu = Pmu(pmu_id=7, port={port})
pmu.set_configuration()
pmu.run()
while True:
    pmu.send(pmu.ieee_data_sample)
    time.sleep(0.05)
"""
RECEIVER = """
pdc = Pdc(pdc_id=1, pmu_port={port})
pdc.logger.disabled = True
pdc.run()
pdc.get_header()
names = pdc.get_config().get_station_name()
pdc.start()
frames = (pdc.get() for _ in range(50))
frame = next(frame for frame in frames if isinstance(frame, DataFrame))
print(names[0].strip(), frame.get_freq()[0], frame.get_digital()[0][0])
"""


@pytest.fixture(params=["synchrophasor", "pyc37"])
def script(request):
    if not find_spec(request.param):
        pytest.skip(f"{request.param} is not installed")
    return lambda body, port: (PRELUDE + body).format(package=request.param, port=port)


@contextmanager
def running(script):
    """Each connection's process spins for ever once we hang up, so the whole group is ended."""
    program = subprocess.Popen([sys.executable, "-c", script], process_group=0)
    try:
        yield
    finally:
        os.killpg(program.pid, signal.SIGKILL)
        program.wait()


@pytest.mark.slow
async def test_its_device_delivers_samples(script):
    port = free_port()
    with running(script(DEVICE, port)):
        async with reading({"port": port}) as reader:
            run, *_ = await drained(reader, 5)
    layout = layout_of(run.configuration)
    assert layout.terminal_names == ("Station A/I1",)
    assert layout.decode(run.frames).frequency_hz[0, 0] == 62.5  # the standard's example frame


async def test_its_receiver_decodes_our_output(script):
    output = C37Output(port=free_port())
    server = ResultServer(output, [], time.time, lambda: Snapshot(None, None, []))
    serving = asyncio.create_task(server.run("127.0.0.1"))
    command = [sys.executable, "-c", script(RECEIVER, output.port)]
    try:
        printed = await asyncio.to_thread(subprocess.check_output, command, timeout=60)
    finally:
        serving.cancel()
    assert printed.split() == [b"ALARMS", b"0.0", b"64"]  # the bit for an overdue window
